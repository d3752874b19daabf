//! One client's socket, when its input arrived, and how far the API has come with it.

use std::collections::VecDeque;
use std::io::{self, Read};
use std::net::TcpStream;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio_util::sync::CancellationToken;
use zkpot_consensus::Timestamp;
use zkpot_ledger::Notice;

use super::activity::Activity;
use super::tcp_info::read_tcp_info;
use crate::inbox::Clock;

/// Input beyond this many unread samples gets the time of the socket's newest input.
const MAX_SAMPLE_COUNT: usize = 32;

/// It closes with its last handle.
pub(crate) struct ClientSocket {
    pub(super) stream: TcpStream,
    /// Cancelled once the client is known to be no member, or past its quota. The connection then
    /// runs in the background until it closes, and delays no round.
    pub moved_to_background: CancellationToken,
    pub(super) activity: Arc<Activity>,
    clock: Clock,
    input: Mutex<InputState>,
}

#[derive(Default)]
struct InputState {
    /// Consecutive ranges from the start of the unread input: the length, and when all of it had arrived.
    samples: VecDeque<(usize, Timestamp)>,
    /// When the bytes of the last read had arrived.
    last_read_time: Option<Timestamp>,
    /// The notice of the next request, and when it had arrived.
    notice: Option<(Notice, Timestamp)>,
    /// Whether reading pauses until the replica has taken the client's earlier requests.
    is_paused: bool,
}

/// Why a request with an earlier stamp can still come from a socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PendingInput {
    /// The validator has yet to process its input.
    Unprocessed,
    /// The request of a notice has not arrived, and the connection has been silent for this long.
    AwaitingClient(Duration),
}

impl ClientSocket {
    pub(super) fn new(stream: TcpStream, clock: Clock) -> Self {
        let (moved_to_background, input) = Default::default();
        Self { stream, moved_to_background, activity: Activity::new(), clock, input }
    }

    /// Wraps `future`, which reads this socket. Every such future must be wrapped.
    pub fn observe_future<F: Future>(&self, future: F) -> impl Future<Output = F::Output> + use<F> {
        Arc::clone(&self.activity).observe_future(Box::pin(future))
    }

    /// Awaits `future`, which waits for the validator itself. Unread input stays pending meanwhile.
    pub async fn pause_reading<F: Future>(&self, future: F) -> F::Output {
        self.input.lock().is_paused = true;
        let output = future.await;
        self.input.lock().is_paused = false;
        output
    }

    /// Notes that the input that has been read ends with `notice`, which replaces an earlier one.
    pub fn set_notice(&self, notice: Option<Notice>) {
        let mut input = self.input.lock();
        input.notice = notice.zip(input.last_read_time);
    }

    pub fn has_notice(&self) -> bool {
        self.input.lock().notice.is_some()
    }

    /// Returns when the request that has just been read arrived: with its notice, if `is_named`
    /// accepts that, and otherwise with its last byte.
    pub fn get_arrival_time(&self, is_named: impl FnOnce(Notice) -> bool) -> Timestamp {
        let input = self.input.lock();
        let notice = input.notice.filter(|(notice, _)| is_named(*notice));
        notice.map(|(_, time)| time).or(input.last_read_time).expect("a request has been read")
    }

    /// Returns whether the kernel reports any of `flags`, an error or a hang-up.
    pub fn is_ready(&self, flags: PollFlags) -> bool {
        let mut descriptors = [PollFd::new(&self.stream, flags)];
        poll(&mut descriptors, Some(&Timespec::default())).is_ok_and(|count| count > 0)
    }

    /// Reads without blocking, and not beyond the end of a sample. Returns the length that it has read,
    /// and the length that it asked for.
    pub(super) fn read_input(&self, buffer: &mut [u8]) -> io::Result<(usize, usize)> {
        let mut input = self.input.lock();
        let max_length =
            input.samples.front().map_or(usize::MAX, |sample| sample.0).min(buffer.len());
        let length = (&self.stream).read(&mut buffer[..max_length])?;
        input.last_read_time = Some(match input.samples.front_mut() {
            Some((unread_length, time)) => {
                *unread_length -= length;
                *time
            }
            None => self.get_newest_input_time(),
        });
        input.samples.pop_front_if(|(unread_length, _)| *unread_length == 0);
        Ok((length, max_length))
    }

    /// Fixes the arrival time of the unread input that has none yet.
    pub(super) fn sample_input(&self) {
        if self.moved_to_background.is_cancelled() {
            return;
        }
        let samples = &mut self.input.lock().samples;
        let unread_length = rustix::io::ioctl_fionread(self).unwrap_or(0) as usize;
        let length = unread_length.saturating_sub(samples.iter().map(|sample| sample.0).sum());
        if length > 0 && samples.len() < MAX_SAMPLE_COUNT {
            samples.push_back((length, self.get_newest_input_time()));
        }
    }

    /// Returns why this socket can still yield a request with a stamp before the monotonic `time`.
    pub(super) fn find_pending_input(&self, time: Duration) -> Option<PendingInput> {
        if self.moved_to_background.is_cancelled() {
            return None;
        }
        // The lock keeps the task from starting a poll between the observations.
        let (task, input) = (self.activity.state.lock(), self.input.lock());
        let has_notice = input.notice.is_some_and(|(_, arrival)| arrival.monotonic < time);
        let is_unprocessed = task.is_runnable()
            || input.is_paused
            || !task.awaited_flags.is_empty() && self.is_ready(task.awaited_flags);
        if is_unprocessed {
            // The buffers of TLS and HTTP may hold more of the last read.
            let oldest_time = input.last_read_time.or(input.samples.front().map(|sample| sample.1));
            let oldest_time = oldest_time.unwrap_or_else(|| self.get_newest_input_time());
            return (has_notice || oldest_time.monotonic < time)
                .then_some(PendingInput::Unprocessed);
        }
        let info = has_notice.then(|| read_tcp_info(self))?;
        Some(PendingInput::AwaitingClient(info.input_age.min(info.output_age)))
    }

    /// Returns a time by which the kernel had received all input so far.
    fn get_newest_input_time(&self) -> Timestamp {
        // In this order, a preemption can only make the result later.
        let age = read_tcp_info(self).input_age;
        let Timestamp { monotonic, wall_ms } = self.clock.get_timestamp();
        let age = age.min(monotonic);
        Timestamp {
            monotonic: monotonic - age,
            wall_ms: wall_ms.saturating_sub(age.as_millis() as u64),
        }
    }
}

impl AsFd for ClientSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

impl AsRawFd for ClientSocket {
    fn as_raw_fd(&self) -> RawFd {
        self.stream.as_raw_fd()
    }
}
