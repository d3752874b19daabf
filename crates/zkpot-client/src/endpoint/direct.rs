//! The requests of admission, and the channel that carries them.

use std::sync::{Arc, MutexGuard};

use zkpot_ledger::{ConfigurationHash, DirectRequest, DirectResponse};
use zkpot_submission::REQUEST_TIMEOUT;

use super::{Endpoint, RequestError};
use crate::connection::{Attachment, Channel, Link, Path, Usage, post_request};
use crate::slack::timeout_with_slack;

impl Endpoint {
    /// Sends `request` by `POST /v1/direct`, and waits for its response without a timeout.
    pub async fn send_direct_request(
        &self,
        request: &DirectRequest,
    ) -> Result<DirectResponse, RequestError> {
        let mut connection = match self.pool.take_idle_connection() {
            Some(connection) => connection,
            None => self.pool.open_connection().await?,
        };
        let result = post_request(&self.pool, &mut connection, request).await;
        self.finish_request(connection, &result);
        result
    }

    /// Connects the channel now, unless it is connected. It stays so until [`Self::close_channel`].
    pub(crate) fn open_channel(&self, usage: Usage) {
        self.get_channel().open_streams(usage);
    }

    /// Has the channel send padding at `time`, together with those of the other validators.
    pub(crate) fn measure_uplink(&self, time: tokio::time::Instant) {
        self.get_channel().measure_uplink(time);
    }

    /// Returns the newest configuration that the validator knows, if the channel has a stream that may
    /// be pinged, and the validator answers on it.
    pub(crate) async fn probe_channel(&self) -> Option<ConfigurationHash> {
        let answer = self.lock_channel().as_ref()?.probe_configuration();
        let result = timeout_with_slack(REQUEST_TIMEOUT, answer).await;
        // Whatever has dropped the stream has probably dropped the idle connections too.
        if result.is_none() {
            self.close_idle_connections();
        }
        result?.ok()
    }

    /// Closes the channel once its last link is dropped.
    pub(crate) fn close_channel(&self) {
        self.lock_channel().take();
    }

    /// Attaches an attempt to the channel, which connects if it must.
    pub(crate) fn open_link(&self, attachment: Attachment) -> Link {
        self.get_channel().open_link(attachment)
    }

    pub(crate) fn get_path(&self) -> &Path {
        &self.pool.path
    }

    fn get_channel(&self) -> Arc<Channel> {
        let mut channel = self.lock_channel();
        channel.take_if(|channel| channel.is_finished());
        Arc::clone(channel.get_or_insert_with(|| Channel::spawn(Arc::clone(&self.pool)).into()))
    }

    fn lock_channel(&self) -> MutexGuard<'_, Option<Arc<Channel>>> {
        self.channel.lock().expect("the lock is never held across a panic")
    }
}
