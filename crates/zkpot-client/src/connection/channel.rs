//! The lasting connection that carries submissions to one validator.
//!
//! A task owns it. While no submission is attached, the task pings the validator, and replaces a
//! connection that has ended at a random time, so that a restarted validator meets no burst of
//! handshakes. An attached submission gets a connection at once, and applies its own timeouts.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Poll;
use std::time::Duration;

use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;
use zkpot_ledger::{ConfigurationHash, DirectRequest, Notice, PublicKey};
use zkpot_submission::{Event, REQUEST_TIMEOUT, RequestKind};

use super::ConnectionPool;
use super::transport::{Response, Transport};
use crate::RequestError;

/// A connection is pinged after a silence of at most this long, and at least half as long.
const MAX_PING_INTERVAL: Duration = Duration::from_secs(30);
/// A connection is replaced at most this long after its end, and at least a twentieth as long.
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(20);
/// A connection whose request or ping has been unanswered for this long gets no further submission. A
/// firewall may have dropped it, and a new one costs only two round trips.
pub(crate) const MAX_REUSABLE_SILENCE: Duration = Duration::from_secs(2);

/// An event of one connection of a submission.
#[derive(Debug)]
pub(crate) struct Message {
    pub validator: PublicKey,
    /// Distinguishes the submission's connections to one validator.
    pub connection_number: u64,
    pub event: Event,
    /// With an error response, the newest configuration that the validator knows.
    pub newest_hash: Option<ConfigurationHash>,
}

/// A submission's use of a channel, until the first [`Event::Closed`].
#[derive(Debug)]
pub(crate) struct Attachment {
    pub messages: mpsc::UnboundedSender<Box<Message>>,
    pub connection_number: u64,
    /// The notice of the vote request that follows.
    pub notice: Option<Notice>,
    /// Whether an open stream sends the notice at once, and not with the request.
    pub is_notice_early: bool,
}

#[derive(Debug)]
enum Command {
    Open,
    Attach(Attachment),
    Send(Box<DirectRequest>),
    /// Answered with the newest configuration that the validator knows, or dropped without a stream.
    Probe(oneshot::Sender<ConfigurationHash>),
    /// Dropped once the earlier commands are done.
    Flush(#[allow(dead_code, reason = "its drop is the signal")] oneshot::Sender<()>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Status {
    Closed,
    Connecting,
    Idle,
    /// A write is blocked, or an HTTP response is outstanding.
    Busy,
    /// The validator has owed a response for [`MAX_REUSABLE_SILENCE`], and has sent nothing since.
    Unresponsive,
}

/// What a channel's task publishes.
#[derive(Debug)]
struct SharedState {
    status: Status,
    /// When the first request or ping after the validator's last response was sent.
    silence_start_time: Option<Instant>,
}

fn lock_state(state: &Mutex<SharedState>) -> MutexGuard<'_, SharedState> {
    state.lock().expect("the lock is never held across a panic")
}

/// Runs `operation`, and sets [`Status::Busy`] only once it has to wait. A busy channel is replaced.
async fn report_if_blocked<T>(state: &Mutex<SharedState>, operation: impl Future<Output = T>) -> T {
    let mut operation = pin!(operation);
    if let Poll::Ready(output) = futures::poll!(&mut operation) {
        return output;
    }
    lock_state(state).status = Status::Busy;
    operation.await
}

/// Dropping it closes the connection.
#[derive(Debug)]
pub(crate) struct Channel {
    commands: mpsc::UnboundedSender<Command>,
    state: Arc<Mutex<SharedState>>,
    task: AbortOnDropHandle<Infallible>,
}

impl Channel {
    /// Creates a channel that connects on demand, or else at a random time.
    pub fn spawn(pool: Arc<ConnectionPool>) -> Self {
        let (commands, receiver) = mpsc::unbounded_channel();
        let state =
            Arc::new(Mutex::new(SharedState { status: Status::Closed, silence_start_time: None }));
        let task = Task { pool, commands: receiver, state: Arc::clone(&state), attachment: None };
        Self { commands, state, task: AbortOnDropHandle::new(tokio::spawn(task.run())) }
    }

    pub fn get_status(&self) -> Status {
        // The task ends with its runtime.
        if self.task.is_finished() {
            return Status::Closed;
        }
        let state = lock_state(&self.state);
        match state.silence_start_time {
            Some(time) if time.elapsed() >= MAX_REUSABLE_SILENCE => Status::Unresponsive,
            _ => state.status,
        }
    }

    /// Connects now, unless there is a connection.
    pub fn open_connection(&self) {
        self.send_command(Command::Open);
    }

    pub fn attach_submission(&self, attachment: Attachment) {
        self.send_command(Command::Attach(attachment));
    }

    pub fn send_request(&self, request: DirectRequest) {
        self.send_command(Command::Send(Box::new(request)));
    }

    /// Pings the validator, which answers with the newest configuration that it knows.
    pub fn probe_configuration(&self) -> oneshot::Receiver<ConfigurationHash> {
        let (sender, receiver) = oneshot::channel();
        self.send_command(Command::Probe(sender));
        receiver
    }

    /// Waits until the earlier requests have been written, or the connection has ended.
    pub async fn flush_requests(&self) {
        let (sender, receiver) = oneshot::channel();
        self.send_command(Command::Flush(sender));
        let _ = receiver.await;
    }

    fn send_command(&self, command: Command) {
        // Only a runtime that shuts down has dropped the receiver.
        let _ = self.commands.send(command);
    }
}

struct Task {
    pool: Arc<ConnectionPool>,
    commands: mpsc::UnboundedReceiver<Command>,
    state: Arc<Mutex<SharedState>>,
    attachment: Option<Attachment>,
}

impl Task {
    async fn run(mut self) -> Infallible {
        loop {
            self.wait_for_demand().await;
            let Err(error) = self.serve_connection().await;
            *lock_state(&self.state) =
                SharedState { status: Status::Closed, silence_start_time: None };
            self.report_event(Event::Closed(error), None);
            self.attachment = None;
        }
    }

    async fn wait_for_demand(&mut self) {
        let reconnect_time = draw_time(MAX_RECONNECT_DELAY, 0.05);
        loop {
            tokio::select! {
                biased;
                Some(command) = self.commands.recv() => match command {
                    Command::Open => return,
                    Command::Attach(attachment) => return self.attachment = Some(attachment),
                    // These were meant for the connection that has ended.
                    Command::Send(_) | Command::Probe(_) | Command::Flush(_) => {}
                },
                () = sleep_until(reconnect_time) => return,
            }
        }
    }

    async fn serve_connection(&mut self) -> Result<Infallible, RequestError> {
        self.set_status(Status::Connecting);
        let notice = self.attachment.as_ref().and_then(|attachment| attachment.notice);
        let pool = Arc::clone(&self.pool);
        // The handshake's state would otherwise enlarge the task of every idle connection.
        let mut transport = Box::pin(Transport::connect(&pool, notice)).await?;
        self.report_event(Event::Connected, None);
        let (mut timer, mut is_pinged) = (draw_time(MAX_PING_INTERVAL, 0.5), false);
        let (mut probes, state) = (Vec::new(), Arc::clone(&self.state));
        loop {
            self.set_status(Status::Idle);
            let response = tokio::select! {
                biased;
                result = transport.receive_response() => Some(result?),
                Some(command) = self.commands.recv() => {
                    let execution = self.execute_command(&mut transport, command, &mut probes);
                    report_if_blocked(&state, execution).await?
                }
                () = sleep_until(timer) => {
                    if self.attachment.as_ref().is_some_and(|a| !a.messages.is_closed()) {
                        (timer, is_pinged) = (draw_time(MAX_PING_INTERVAL, 0.5), false);
                        continue;
                    }
                    let describe_silence = || RequestError::Unanswered("a ping timed out".to_owned());
                    if is_pinged {
                        return Err(describe_silence());
                    }
                    (timer, is_pinged) = (Instant::now() + REQUEST_TIMEOUT, true);
                    self.expect_response();
                    let ping = timeout(REQUEST_TIMEOUT, transport.send_ping());
                    report_if_blocked(&state, ping).await.map_err(|_| describe_silence())??
                }
            };
            if let Some(Response { answer, newest_hash, is_announcement }) = response {
                lock_state(&self.state).silence_start_time = None;
                (timer, is_pinged) = (draw_time(MAX_PING_INTERVAL, 0.5), false);
                if let Some(hash) = newest_hash.filter(|_| is_announcement) {
                    // A quorum of other validators may have answered first.
                    probes.drain(..).for_each(|probe| _ = probe.send(hash));
                }
                if let Some((kind, result)) = answer {
                    self.report_event(Event::Response(kind, result), newest_hash);
                }
            }
        }
    }

    async fn execute_command(
        &mut self,
        transport: &mut Transport<'_>,
        command: Command,
        probes: &mut Vec<oneshot::Sender<ConfigurationHash>>,
    ) -> Result<Option<Response>, RequestError> {
        match command {
            Command::Attach(attachment) => {
                let notice = attachment.notice.filter(|_| attachment.is_notice_early);
                self.attachment = Some(attachment);
                transport.start_submission(notice).await?;
                self.report_event(Event::Connected, None);
            }
            Command::Send(request) => {
                if RequestKind::from_request(&request).is_some() {
                    self.expect_response();
                }
                return transport.send_request(*request).await;
            }
            Command::Probe(probe) if transport.is_stream() => {
                probes.retain(|probe| !probe.is_closed());
                probes.push(probe);
                self.expect_response();
                return transport.send_ping().await;
            }
            Command::Open | Command::Probe(_) | Command::Flush(_) => {}
        }
        Ok(None)
    }

    fn report_event(&self, event: Event, newest_hash: Option<ConfigurationHash>) {
        if let Some(Attachment { messages, connection_number, .. }) = &self.attachment {
            let (validator, connection_number) =
                (self.pool.get_validator().public_key, *connection_number);
            // The submission may have ended.
            let _ =
                messages.send(Message { validator, connection_number, event, newest_hash }.into());
        }
    }

    fn set_status(&self, status: Status) {
        lock_state(&self.state).status = status;
    }

    fn expect_response(&self) {
        lock_state(&self.state).silence_start_time.get_or_insert_with(Instant::now);
    }
}

/// Returns a random time between `min_fraction` of `max_delay` and all of it from now.
fn draw_time(max_delay: Duration, min_fraction: f64) -> Instant {
    Instant::now() + max_delay.mul_f64(rand::random_range(min_fraction..1.0))
}
