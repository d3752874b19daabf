//! The identity and the limits of one connection's client.

use std::sync::Arc;

use hyper::Method;
use zkpot_api::NOTICE_HEADER;
use zkpot_ledger::{ACTIVATION_DELAY, PublicKey};
use zkpot_transport::budget::Holder;

use super::Api;
use crate::intake::arrival::{ClientSocket, NoticeRules};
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
    pub fn record_notice<B>(&self, request: &hyper::Request<B>, api: &Api) {
        if !(request.method() == Method::POST && self.socket.has_notice()) {
            let notice = request.headers().get(NOTICE_HEADER);
            match notice.and_then(|value| value.to_str().ok()?.parse().ok()) {
                Some(notice) => self.socket.record_notice(notice, self.get_notice_rules(api)),
                None => self.socket.set_notice(None),
            }
        }
    }

    /// Only a member's notices are lasting, and only under rules that limit a round's wait (rule S7).
    pub fn get_notice_rules(&self, api: &Api) -> NoticeRules {
        let (sponsor_count, view) = (self.quota.count_sponsors(), api.view.ledger.borrow());
        let ([newest, next], final_round) = (view.get_configurations(), view.ledger.get_round());
        let first_lasting_round = [(next, 0), (newest, final_round + ACTIVATION_DELAY)]
            .into_iter()
            .find(|(configuration, _)| configuration.has_version_4_rules())
            .and_then(|(_, round)| self.quota.member_key.and(Some(round)));
        let is_bank = (self.quota.member_key)
            .is_some_and(|key| [newest, next].iter().any(|each| each.find_bank_id(&key).is_some()));
        NoticeRules { timing: next.timing, first_lasting_round, sponsor_count, is_bank }
    }
}
