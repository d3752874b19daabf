//! The requests of admission, and the channel that carries them.

use std::sync::{Arc, MutexGuard};

use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use zkpot_ledger::{ConfigurationHash, DirectRequest, DirectResponse};
use zkpot_submission::REQUEST_TIMEOUT;

use super::{Endpoint, RequestError};
use crate::connection::{Attachment, Channel, MAX_REUSABLE_SILENCE, Status, post_request};

/// One submission's exclusive use of a channel. Dropping it returns the channel to its endpoint.
#[derive(Debug)]
pub(crate) struct ChannelLease {
    endpoint: Arc<Endpoint>,
    /// `None` once it has been returned.
    channel: Option<Channel>,
    /// Whether the connection may serve another submission. It may not if it has timed out, or if the
    /// validator would wait for the request of a notice.
    is_reusable: bool,
}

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
    pub(crate) fn open_channel(&self) {
        let mut slot = self.lock_channel();
        let channel = slot
            .take()
            .filter(|channel| matches!(channel.get_status(), Status::Idle | Status::Connecting));
        slot.insert(channel.unwrap_or_else(|| self.spawn_channel())).open_connection();
    }

    /// Returns the newest configuration that the validator knows, if the channel is a stream that no
    /// submission uses, and the validator answers on it.
    pub(crate) async fn probe_channel(&self) -> Option<ConfigurationHash> {
        if self.lock_channel().as_ref()?.get_status() == Status::Unresponsive {
            self.open_channel();
        }
        let answer = self.lock_channel().as_ref()?.probe_configuration();
        let probe = async {
            tokio::select! {
                biased;
                result = answer => result,
                Some(repeated_answer) = self.replace_silent_channel() => repeated_answer.await,
            }
        };
        let result = timeout(REQUEST_TIMEOUT, probe).await;
        // Whatever has dropped the stream has probably dropped the idle connections too.
        result.inspect_err(|_| self.close_idle_connections()).ok()?.ok()
    }

    /// Repeats a probe on a new connection, if the idle channel stays unresponsive.
    async fn replace_silent_channel(&self) -> Option<oneshot::Receiver<ConfigurationHash>> {
        // This discards the first probe's answer, so a slow validator gets longer than for a reuse.
        sleep(2 * MAX_REUSABLE_SILENCE).await;
        (self.lock_channel().as_ref()?.get_status() == Status::Unresponsive).then_some(())?;
        self.close_idle_connections();
        self.open_channel();
        Some(self.lock_channel().as_ref()?.probe_configuration())
    }

    pub(crate) fn close_channel(&self) {
        self.lock_channel().take();
    }

    /// Attaches a submission to the idle channel, or else to a new one. A handshake in progress has no
    /// notice, so it is awaited only if `is_deadline_distant`.
    pub(crate) fn lease_channel(
        self: Arc<Self>,
        attachment: Attachment,
        is_deadline_distant: bool,
    ) -> ChannelLease {
        let channel = self.lock_channel().take().filter(|channel| match channel.get_status() {
            Status::Idle => true,
            Status::Connecting => is_deadline_distant,
            Status::Closed | Status::Busy | Status::Unresponsive => false,
        });
        self.attach_channel(channel, attachment)
    }

    /// Attaches a submission to a new channel.
    pub(crate) fn lease_new_channel(self: Arc<Self>, attachment: Attachment) -> ChannelLease {
        self.attach_channel(None, attachment)
    }

    fn attach_channel(
        self: Arc<Self>,
        channel: Option<Channel>,
        attachment: Attachment,
    ) -> ChannelLease {
        let (channel, is_reusable) =
            (channel.unwrap_or_else(|| self.spawn_channel()), attachment.notice.is_none());
        channel.attach_submission(attachment);
        ChannelLease { endpoint: self, channel: Some(channel), is_reusable }
    }

    fn spawn_channel(&self) -> Channel {
        Channel::spawn(Arc::clone(&self.pool))
    }

    fn lock_channel(&self) -> MutexGuard<'_, Option<Channel>> {
        self.channel.lock().expect("the lock is never held across a panic")
    }
}

impl ChannelLease {
    pub fn get_endpoint(&self) -> Arc<Endpoint> {
        Arc::clone(&self.endpoint)
    }

    pub fn send_request(&mut self, request: DirectRequest) {
        self.is_reusable = true;
        self.channel.as_ref().inspect(|channel| channel.send_request(request));
    }

    pub async fn flush_requests(&self) {
        if let Some(channel) = &self.channel {
            channel.flush_requests().await;
        }
    }

    pub fn close_connection(mut self) {
        self.is_reusable = false;
    }
}

impl Drop for ChannelLease {
    fn drop(&mut self) {
        let (channel, mut slot) = (self.channel.take(), self.endpoint.lock_channel());
        if self.is_reusable {
            *slot = channel;
        } else if slot.is_none() && tokio::runtime::Handle::try_current().is_ok() {
            *slot = Some(self.endpoint.spawn_channel());
        }
    }
}
