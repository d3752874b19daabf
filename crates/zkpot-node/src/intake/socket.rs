//! One client's socket, and how far the API has come with its input.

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

/// It closes with its last handle.
#[derive(Debug)]
pub(crate) struct ClientSocket {
    pub(super) stream: TcpStream,
    /// Cancelled once the client is known to be no member, or past its quota. The connection then
    /// runs in the background until it closes, and delays no round.
    pub demoted: CancellationToken,
    pub(super) activity: Arc<Activity>,
    /// The notice of the next attempt, and when the kernel received it.
    notice: Mutex<Option<(Notice, Timestamp)>>,
}

/// Why an attempt with an earlier stamp can still come from a socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PendingInput {
    /// The validator has yet to process its input.
    Unprocessed,
    /// The attempt of a notice has not arrived, and the connection has been silent for this long.
    AwaitingClient(Duration),
}

impl ClientSocket {
    pub(super) fn new(stream: TcpStream) -> Self {
        let (demoted, notice) = Default::default();
        Self { stream, demoted, activity: Activity::new(), notice }
    }

    /// Wraps `future`, which reads this socket. Every such future must be wrapped.
    pub fn observe_future<F: Future>(&self, future: F) -> impl Future<Output = F::Output> + use<F> {
        Arc::clone(&self.activity).observe_future(Box::pin(future))
    }

    /// Notes that the input so far ends with `notice`, which replaces an earlier one.
    pub fn set_notice(&self, notice: Option<Notice>, clock: &Clock) {
        let notice = notice.map(|notice| (notice, self.get_input_time(clock)));
        *self.notice.lock() = notice;
    }

    /// Returns when the request that has just been read arrived: with its notice, if `is_named`
    /// accepts that, and otherwise with its last byte.
    pub fn get_arrival_time(
        &self,
        is_named: impl FnOnce(Notice) -> bool,
        clock: &Clock,
    ) -> Timestamp {
        let notice = self.notice.lock().filter(|(notice, _)| is_named(*notice));
        notice.map_or_else(|| self.get_input_time(clock), |(_, time)| time)
    }

    pub fn has_notice(&self) -> bool {
        self.notice.lock().is_some()
    }

    /// Returns whether the kernel reports any of `flags`, an error or a hang-up.
    pub fn is_ready(&self, flags: PollFlags) -> bool {
        let mut descriptors = [PollFd::new(&self.stream, flags)];
        poll(&mut descriptors, Some(&Timespec::default())).is_ok_and(|count| count > 0)
    }

    /// Returns why this socket can still yield an attempt with a stamp before the monotonic `time`.
    pub(super) fn find_pending_input(&self, time: Duration, clock: &Clock) -> Option<PendingInput> {
        if self.demoted.is_cancelled() {
            return None;
        }
        // The lock keeps the task from starting a poll between the observations.
        let task = self.activity.state.lock();
        let has_notice = self.notice.lock().is_some_and(|(_, arrival)| arrival.monotonic < time);
        let is_unprocessed = task.is_runnable()
            || !task.awaited_flags.is_empty() && self.is_ready(task.awaited_flags);
        if is_unprocessed {
            let is_early = has_notice || self.get_input_time(clock).monotonic < time;
            return is_early.then_some(PendingInput::Unprocessed);
        }
        let info = has_notice.then(|| read_tcp_info(self))?;
        Some(PendingInput::AwaitingClient(info.input_age.min(info.output_age)))
    }

    /// Returns a time by which the kernel had received all input so far.
    fn get_input_time(&self, clock: &Clock) -> Timestamp {
        // In this order, a preemption can only make the result later.
        let age = read_tcp_info(self).input_age;
        let Timestamp { monotonic, wall_ms } = clock.get_timestamp();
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
