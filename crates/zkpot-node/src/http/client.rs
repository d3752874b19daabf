//! The identity and the limits of one connection's client.

use std::sync::Arc;

use hyper::Method;
use zkpot_api::NOTICE_HEADER;
use zkpot_ledger::PublicKey;
use zkpot_transport::budget::Holder;

use super::Api;
use crate::intake::arrival::ClientSocket;
use crate::intake::quota::Quota;

/// The other end of a connection.
#[derive(Clone)]
pub(super) struct Client {
    /// The key that it proved to hold in the TLS handshake.
    pub public_key: Option<PublicKey>,
    pub holder: Holder,
    pub quota: Arc<Quota>,
    pub socket: Arc<ClientSocket>,
}

impl Client {
    /// Counts a request or a frame, and moves the connection to the background if that exceeds the quota.
    pub fn charge_request(&self, api: &Api) {
        if !self.quota.charge_request() {
            api.metrics.requests_past_quota.inc();
            self.socket.moved_to_background.cancel();
        }
    }

    /// Notes the notice in the header of `request`. Only a `POST` can use an earlier notice.
    pub fn record_notice<B>(&self, request: &hyper::Request<B>) {
        if !(request.method() == Method::POST && self.socket.has_notice()) {
            let notice = request.headers().get(NOTICE_HEADER);
            let notice = notice.and_then(|value| value.to_str().ok()?.parse().ok());
            self.socket.set_notice(notice);
        }
    }
}
