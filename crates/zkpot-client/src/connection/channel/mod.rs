//! The lasting connections that carry all submissions to one validator.
//!
//! A task owns a channel's *streams*, and any number of [`Link`]s share them. Silence never closes a
//! stream, because a slow validator would only get the same work again. It opens one *spare*, which
//! replaces the stream if it is answered first. See `journal/overload.md`.

mod clock;
mod notice_handshakes;
mod padding;
mod repetitions;
mod silence;
mod stream;
mod task;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;
use zkpot_ledger::{ConfigurationHash, DirectRequest, Notice, PublicKey};
use zkpot_submission::Event;

pub(crate) use self::repetitions::Repetitions;
pub(crate) use self::silence::MAX_REUSABLE_SILENCE;
use self::task::Task;
use super::ConnectionPool;

type LinkId = u64;

/// An event of one [`Link`].
#[derive(Debug)]
pub(crate) struct Message {
    pub validator: PublicKey,
    /// That of the [`Attachment`].
    pub link_number: u64,
    pub event: Event,
    /// With an error response, the newest configuration that the validator knows.
    pub newest_hash: Option<ConfigurationHash>,
}

/// The parameters of a [`Link`].
#[derive(Debug)]
pub(crate) struct Attachment {
    pub messages: mpsc::UnboundedSender<Box<Message>>,
    /// Distinguishes the attempt's links to one validator.
    pub link_number: u64,
    /// The notice of the vote request that follows.
    pub notice: Option<Notice>,
    /// Whether an open stream sends the notice at once, and not with the request.
    pub is_notice_early: bool,
    /// The deadline of the attempt's round.
    pub deadline: Instant,
    /// Shared by the attempt's links to all validators.
    pub repetitions: Arc<Repetitions>,
}

/// Which streams a channel keeps open without links.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Usage {
    Single,
    /// Those for concurrent attempts.
    Shared,
    /// The same, and padding opens their windows.
    SharedAndWarmed,
}

#[derive(Debug)]
enum Command {
    Open(Usage),
    MeasureUplink(Instant),
    Attach(LinkId, Attachment),
    Send(LinkId, Box<DirectRequest>),
    /// The sender is dropped once the link's earlier small requests are written.
    Flush(LinkId, oneshot::Sender<()>),
    Detach(LinkId),
    /// Answered with the newest configuration that the validator knows, or dropped without a stream.
    Probe(oneshot::Sender<ConfigurationHash>),
}

/// Dropping it closes the streams.
#[derive(Debug)]
pub(crate) struct Channel {
    commands: mpsc::UnboundedSender<Command>,
    link_count: AtomicU64,
    task: AbortOnDropHandle<Infallible>,
}

impl Channel {
    /// Creates a channel that connects on demand, or else at a random time.
    pub fn spawn(pool: Arc<ConnectionPool>) -> Self {
        let (commands, receiver) = mpsc::unbounded_channel();
        let task = AbortOnDropHandle::new(tokio::spawn(Task::new(pool, receiver).run()));
        Self { commands, link_count: AtomicU64::new(0), task }
    }

    /// Returns whether the task has ended with its runtime.
    pub fn is_finished(&self) -> bool {
        self.task.is_finished()
    }

    /// Connects the streams that are closed.
    pub fn open_streams(&self, usage: Usage) {
        self.send_command(Command::Open(usage));
    }

    /// Sends padding at `time`, if the channel is then idle and its stream has had none.
    pub fn measure_uplink(&self, time: Instant) {
        self.send_command(Command::MeasureUplink(time));
    }

    pub fn open_link(self: Arc<Self>, attachment: Attachment) -> Link {
        let id = self.link_count.fetch_add(1, Ordering::Relaxed);
        self.send_command(Command::Attach(id, attachment));
        Link { channel: self, id }
    }

    /// Pings the validator, which answers with the newest configuration that it knows.
    pub fn probe_configuration(&self) -> oneshot::Receiver<ConfigurationHash> {
        let (sender, receiver) = oneshot::channel();
        self.send_command(Command::Probe(sender));
        receiver
    }

    fn send_command(&self, command: Command) {
        // Only a runtime that shuts down has dropped the receiver.
        let _ = self.commands.send(command);
    }
}

/// One attempt's use of a channel. It reports [`Event::Connected`], then every response to its vote
/// requests and admissions, and nothing after [`Event::Closed`]. It has no timeout, and dropping it closes
/// no connection.
#[derive(Debug)]
pub(crate) struct Link {
    channel: Arc<Channel>,
    id: LinkId,
}

impl Link {
    /// Queues `request`. It is encoded piece by piece as the stream accepts it, so the requests to all
    /// validators share their proofs. An admission or an intent can overtake a vote request.
    pub fn send_request(&self, request: DirectRequest) {
        self.channel.send_command(Command::Send(self.id, Box::new(request)));
    }

    /// Waits until the earlier admissions and intents have been written, or the link has ended.
    pub async fn flush_requests(&self) {
        let (sender, receiver) = oneshot::channel();
        self.channel.send_command(Command::Flush(self.id, sender));
        let _ = receiver.await;
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.channel.send_command(Command::Detach(self.id));
    }
}
