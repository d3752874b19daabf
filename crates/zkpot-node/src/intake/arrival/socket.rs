//! One client's socket, when its input arrived, and how far the API has come with it.

use std::collections::VecDeque;
use std::io::{self, Read};
use std::net::TcpStream;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use zkpot_consensus::{MIN_CLIENT_WAIT, Timestamp};
use zkpot_ledger::{Notice, Round, VOTE_TIMEOUT};
use zkpot_tls::read_tcp_info;

use super::LagMonitor;
use super::activity::{Activity, TaskState};
use super::detached_notices::{DetachedNotices, NoticeRules, RecentDelays};
use crate::intake::clock::Clock;

/// Input beyond this many unread samples gets the time of the socket's newest input.
const MAX_SAMPLE_COUNT: usize = 32;
/// How long a client may take in all to follow its notice with the request, unless the notice is lasting.
/// Time in which the validator has work on the connection does not count.
pub(super) const NOTICE_TIMEOUT: Duration = Duration::from_secs(2);
/// Further notices of a ClientHello are ignored.
const MAX_HELLO_NOTICE_COUNT: usize = 256;
/// How often a request checks whether the client's other streams have been read.
const OTHER_STREAMS_INTERVAL: Duration = Duration::from_millis(2);

/// It closes with its last handle.
pub(crate) struct ClientSocket {
    pub(super) stream: TcpStream,
    /// Cancelled once the client is known to be no member, or past its quota. The connection then
    /// runs in the background until it closes, and delays no round.
    pub moved_to_background: CancellationToken,
    pub(super) activity: Arc<Activity>,
    clock: Clock,
    lag: LagMonitor,
    input: Mutex<InputState>,
    /// Those of all streams of the client's key.
    detached_notices: OnceLock<Arc<DetachedNotices>>,
}

#[derive(Default)]
struct InputState {
    /// Consecutive ranges from the start of the unread input: the length, and when all of it had arrived.
    samples: VecDeque<(usize, Timestamp)>,
    /// When the bytes of the last read had arrived.
    last_read_time: Option<Timestamp>,
    /// The notice of the next request, and when it had arrived.
    notice: Option<(Notice, Timestamp)>,
    /// The notices of the ClientHello and their arrival, until the client's key is known.
    hello_notices: Option<(Box<[Notice]>, Timestamp)>,
    /// What the client has left of [`NOTICE_TIMEOUT`].
    notice_allowance: Duration,
    /// When the last [stall](Activity::stalls) ended. A notice that was unread then counts from this time.
    stall_end_time: Option<Timestamp>,
    /// The total time for which the task was idle before the input that it has read arrived.
    client_delay: Duration,
    recent_delays: RecentDelays,
    /// Whether reading pauses until the replica has taken the client's earlier requests.
    is_paused: bool,
}

impl InputState {
    /// Returns the monotonic time of `arrival`, or the end of a later stall, which the client has caused.
    fn find_ready_time(&self, arrival: Timestamp) -> Duration {
        self.stall_end_time.map_or(arrival.monotonic, |time| time.monotonic.max(arrival.monotonic))
    }

    /// Counts a `delay` of the client that ended at `arrival`. Any delay beyond the allowance
    /// postpones the notice, so a long upload that ends soon after the deadline is still on time.
    fn charge_notice(&mut self, delay: Duration, arrival: Timestamp) {
        self.recent_delays.record_delay(delay, arrival.monotonic);
        let excess = delay.saturating_sub(self.notice_allowance);
        self.notice_allowance = self.notice_allowance.saturating_sub(delay);
        match &mut self.notice {
            Some((_, time)) if delay > NOTICE_TIMEOUT => *time = arrival,
            Some((_, time)) if !excess.is_zero() => {
                *time = subtract_age(
                    arrival,
                    arrival.monotonic.saturating_sub(time.monotonic + excess),
                );
            }
            _ => {}
        }
    }
}

fn subtract_age(Timestamp { monotonic, wall_ms }: Timestamp, age: Duration) -> Timestamp {
    let age = age.min(monotonic);
    Timestamp {
        monotonic: monotonic - age,
        wall_ms: wall_ms.saturating_sub(age.as_millis() as u64),
    }
}

/// Why a request with an earlier stamp can still come from a socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PendingInput {
    /// The validator has yet to process its input.
    Unprocessed,
    /// The request of a notice has not arrived, and the connection has been silent for this long.
    AwaitingClient(Duration),
    /// The client is delivering the requests of lasting notices. The cutoff of rule S7 bounds that.
    Delivering,
}

impl ClientSocket {
    pub(super) fn new(stream: TcpStream, clock: Clock, lag: LagMonitor) -> Self {
        let (moved_to_background, input, detached_notices) = Default::default();
        let activity = Activity::new();
        Self { stream, moved_to_background, activity, clock, lag, input, detached_notices }
    }

    /// Lets this connection's requests use the `notices` of the client's other ones, and the reverse.
    pub fn share_notices(self: &Arc<Self>, notices: &Arc<DetachedNotices>, rules: NoticeRules) {
        self.detached_notices.get_or_init(|| Arc::clone(notices));
        notices.add_socket(self);
        let hello_notices = self.input.lock().hello_notices.take();
        if let Some((hello_notices, time)) = hello_notices {
            hello_notices.iter().for_each(|notice| notices.insert_notice(*notice, time, rules));
        }
    }

    /// Returns the arrival time of the request for `round` that has just been read, which `notice` names. It is not
    /// before `deadline_ms` only if no other stream of the client has unprocessed input from before then,
    /// because that may contain the notice.
    ///
    /// Streams cannot wait for each other: each waits only for input that is older than its own.
    pub async fn wait_for_arrival_time(
        &self,
        notice: Notice,
        round: Round,
        deadline_ms: u64,
    ) -> Timestamp {
        // An older stamp also moves a proof ahead in the verifier's queue, so only a late request gets it.
        let get_time = || {
            let time = self.get_arrival_time(Some(notice));
            let notices = self.detached_notices.get().filter(|_| time.wall_ms >= deadline_ms);
            let lasting_time = notices.and_then(|notices| notices.find_lasting_time(notice, round));
            lasting_time.filter(|lasting| lasting.wall_ms < time.wall_ms).unwrap_or(time)
        };
        let is_on_time = || get_time().wall_ms < deadline_ms;
        let is_undecided = || !is_on_time() && self.has_other_input_before(deadline_ms);
        if is_undecided() {
            let wait = async {
                while is_undecided() {
                    tokio::time::sleep(OTHER_STREAMS_INTERVAL).await;
                }
            };
            Box::pin(self.pause_reading(wait)).await;
        }
        get_time()
    }

    fn has_other_input_before(&self, wall_ms: u64) -> bool {
        let sockets = self.detached_notices.get().map(|notices| notices.list_sockets());
        sockets.iter().flatten().any(|socket| {
            !std::ptr::eq(&**socket, self)
                && !socket.moved_to_background.is_cancelled()
                && socket
                    .find_unprocessed_time(&socket.activity.state.lock(), &socket.input.lock())
                    .is_some_and(|time| time.wall_ms < wall_ms)
        })
    }

    /// Wraps `future`, which reads this socket. Every such future must be wrapped.
    pub fn observe_future<F: Future>(&self, future: F) -> impl Future<Output = F::Output> + use<F> {
        Arc::clone(&self.activity).observe_future(Box::pin(future))
    }

    /// Awaits `future`, which waits for the validator itself. Unread input stays pending meanwhile.
    pub async fn pause_reading<F: Future>(&self, future: F) -> F::Output {
        self.charge_stalls().is_paused = true;
        let output = future.await;
        *self.activity.stalls.lock() = None;
        self.input.lock().is_paused = false;
        *self.activity.idle_start_time.lock() = None;
        output
    }

    /// Awaits `future`, which reads this socket, until the client has delayed it by `max_delay`. Unlike a
    /// timeout, it counts no time for which the input waited in the validator.
    pub async fn limit_client_delay<F: Future>(
        &self,
        max_delay: Duration,
        future: F,
    ) -> io::Result<F::Output> {
        let max_total_delay = self.get_client_delay() + max_delay;
        let (mut future, mut remaining) = (pin!(future), max_delay);
        while !remaining.is_zero() {
            if let Ok(output) = timeout(remaining, &mut future).await {
                return Ok(output);
            }
            remaining = max_total_delay.saturating_sub(self.get_client_delay());
        }
        Err(io::ErrorKind::TimedOut.into())
    }

    /// Returns the client's total delay. That before unread input counts once the input is read.
    pub fn get_client_delay(&self) -> Duration {
        let idle_duration = self.get_idle_duration();
        self.input.lock().client_delay + idle_duration
    }

    fn get_idle_duration(&self) -> Duration {
        let is_paused = self.input.lock().is_paused;
        let idle_start_time = self.activity.idle_start_time.lock().filter(|_| !is_paused);
        let idle_start_time = idle_start_time.filter(|_| !self.is_ready(PollFlags::IN));
        idle_start_time.map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Charges the notice for the stalls so far, whenever their input arrived, and returns the locked state.
    fn charge_stalls(&self) -> MutexGuard<'_, InputState> {
        let mut input = self.input.lock();
        if let Some((duration, end_time)) = self.activity.stalls.lock().take() {
            let end_time = subtract_age(self.clock.get_timestamp(), end_time.elapsed());
            input.charge_notice(duration, end_time);
            input.stall_end_time = Some(end_time);
        }
        input
    }

    /// Notes that the input that has been read ends with `notice`, which replaces an earlier one.
    pub fn set_notice(&self, notice: Option<Notice>) {
        let mut input = self.charge_stalls();
        let times = input.last_read_time.into_iter().chain(input.stall_end_time);
        input.notice = notice.zip(times.max_by_key(|time| time.monotonic));
        input.notice_allowance = NOTICE_TIMEOUT;
    }

    /// Notes that the input that has been read ends with a ClientHello. The first of its `notices` is that
    /// of the next request.
    pub fn set_hello_notices(&self, notices: impl Iterator<Item = Notice>) {
        let notices = Box::from_iter(notices.take(MAX_HELLO_NOTICE_COUNT));
        self.set_notice(notices.first().copied());
        let mut input = self.input.lock();
        input.hello_notices = input.notice.map(|(_, time)| (notices, time));
    }

    /// Like [`Self::set_notice`], and remembers the arrival of a lasting `notice` beyond this connection.
    pub fn record_notice(&self, notice: Notice, rules: NoticeRules) {
        self.set_notice(Some(notice));
        if rules.first_lasting_round.is_some()
            && let Some((notices, time)) = self.find_shared_notice(notice)
        {
            notices.insert_notice(notice, time, rules);
        }
    }

    /// Makes the notice, if it came in a frame, apply to a request on any stream of the client.
    pub fn detach_notice(&self, notice: Notice, rules: NoticeRules) {
        if let Some((notices, time)) = self.find_shared_notice(notice) {
            notices.detach_notice(notice, time, rules, self.clock.get_timestamp().monotonic);
        }
    }

    /// Returns the client's shared notices and the arrival of `notice`, if that is the next request's.
    fn find_shared_notice(&self, notice: Notice) -> Option<(&Arc<DetachedNotices>, Timestamp)> {
        let held = self.charge_stalls().notice.filter(|(held, _)| *held == notice);
        self.detached_notices.get().zip(held.map(|(_, time)| time))
    }

    /// Ends the notices, once the request that has just been read has the stamp `arrival`. `notice` names it.
    pub fn end_notices(&self, notice: Option<Notice>, arrival: Timestamp, rules: NoticeRules) {
        if let Some((notices, notice)) = self.detached_notices.get().zip(notice) {
            notices.mark_used(notice, arrival, rules, self.clock.get_timestamp().monotonic);
        }
        self.set_notice(None);
    }

    pub fn has_notice(&self) -> bool {
        self.input.lock().notice.is_some()
    }

    /// Returns when the request that has just been read arrived: with `notice`, which names it,
    /// or else with its last byte.
    pub fn get_arrival_time(&self, notice: Option<Notice>) -> Timestamp {
        let (input, now) = (self.charge_stalls(), self.clock.get_timestamp().monotonic);
        let own_time = input.notice.filter(|held| Some(held.0) == notice).map(|held| held.1);
        let detached_time =
            self.detached_notices.get().zip(notice).and_then(|(notices, notice)| {
                notices.get_arrival_time(
                    notice,
                    input.recent_delays.find_lapse_time(Duration::ZERO, now),
                )
            });
        let times = own_time.into_iter().chain(detached_time).chain(input.last_read_time);
        times.min_by_key(|time| time.monotonic).expect("a request has been read")
    }

    /// Returns the monotonic time since which the input that has just been read has waited for the validator.
    pub fn get_ready_time(&self) -> Duration {
        let input = self.charge_stalls();
        input.find_ready_time(input.last_read_time.expect("a request has been read"))
    }

    /// Returns whether the kernel reports any of `flags`, an error or a hang-up.
    pub fn is_ready(&self, flags: PollFlags) -> bool {
        let mut descriptors = [PollFd::new(&self.stream, flags)];
        poll(&mut descriptors, Some(&Timespec::default())).is_ok_and(|count| count > 0)
    }

    /// Reads without blocking, and not beyond the end of a sample. Returns the length.
    pub(super) fn read_input(&self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut input = self.charge_stalls();
        let max_length =
            input.samples.front().map_or(usize::MAX, |sample| sample.0).min(buffer.len());
        let length = (&self.stream).read(&mut buffer[..max_length])?;
        let arrival = match input.samples.front_mut() {
            Some((unread_length, time)) => {
                *unread_length -= length;
                *time
            }
            None => self.get_newest_input_time(),
        };
        if input.last_read_time.replace(arrival).is_none() {
            input.recent_delays.record_delay(NOTICE_TIMEOUT, arrival.monotonic);
        }
        if let Some(idle_start_time) = self.activity.idle_start_time.lock().take() {
            let idle_duration = idle_start_time.elapsed();
            let input_age = self.clock.get_timestamp().monotonic.saturating_sub(arrival.monotonic);
            let delay = idle_duration.saturating_sub(input_age);
            input.client_delay += delay;
            input.charge_notice(delay, arrival);
        }
        if length > 0 {
            self.record_wait(&input, arrival);
        }
        input.samples.pop_front_if(|(unread_length, _)| *unread_length == 0);
        Ok(length)
    }

    /// Reports how long input that had `arrival` has waited.
    fn record_wait(&self, input: &InputState, arrival: Timestamp) {
        let now = self.clock.get_timestamp().monotonic;
        let duration = now.saturating_sub(input.find_ready_time(arrival));
        if duration >= MIN_CLIENT_WAIT && !self.moved_to_background.is_cancelled() {
            self.lag.record_wait(duration);
        }
    }

    /// Reports how long the unread input has waited, and returns whether there is any.
    pub(super) fn check_unread_input(&self) -> bool {
        let (task, input) = (*self.activity.state.lock(), self.input.lock());
        let oldest_time = input.samples.front().map(|sample| sample.1).or_else(|| {
            (rustix::io::ioctl_fionread(self).unwrap_or(0) > 0)
                .then(|| self.get_newest_input_time())
        });
        let is_stalled = task.is_stalled() || self.activity.stalls.lock().is_some();
        if let Some(time) = oldest_time.filter(|_| input.is_paused || !is_stalled) {
            self.record_wait(&input, time);
        }
        oldest_time.is_some() && !self.moved_to_background.is_cancelled()
    }

    /// Fixes the arrival time of the unread input that has none yet. Returns whether that is all of it.
    pub(super) fn sample_input(&self) -> bool {
        if self.moved_to_background.is_cancelled() {
            return false;
        }
        let samples = &mut self.input.lock().samples;
        let unread_length = rustix::io::ioctl_fionread(self).unwrap_or(0) as usize;
        let length = unread_length.saturating_sub(samples.iter().map(|sample| sample.0).sum());
        if length > 0 && samples.len() < MAX_SAMPLE_COUNT {
            samples.push_back((length, self.get_newest_input_time()));
        }
        length > 0 && samples.len() == 1
    }

    /// Returns why this socket can still yield a request with a stamp before the monotonic `time`.
    pub(super) fn find_pending_input(&self, time: Duration) -> Option<PendingInput> {
        if self.moved_to_background.is_cancelled() {
            return None;
        }
        let detached_notices = self.detached_notices.get();
        let detached_notices = detached_notices.filter(|n| n.has_notice_in(Duration::ZERO..time));
        let is_awaited = detached_notices.is_some() || self.has_notice();
        let idle_duration = if is_awaited { self.get_idle_duration() } else { Duration::ZERO };
        // The lock keeps the task from starting a poll between the observations.
        let (task, input) = (self.activity.state.lock(), self.input.lock());
        let uploaded_notice = input.notice.filter(|_| idle_duration < VOTE_TIMEOUT).map(|n| n.0);
        let is_delivering = self.detached_notices.get().is_some_and(|notices| {
            notices.is_delivering(uploaded_notice, time, self.clock.get_timestamp())
        });
        let has_notice = is_delivering
            || input.notice.is_some_and(|(_, arrival)| arrival.monotonic < time)
            || detached_notices.is_some_and(|notices| {
                let now = self.clock.get_timestamp().monotonic;
                notices.has_notice_in(input.recent_delays.find_lapse_time(idle_duration, now)..time)
            });
        if let Some(oldest_time) = self.find_unprocessed_time(&task, &input) {
            return (has_notice || oldest_time.monotonic < time)
                .then_some(PendingInput::Unprocessed);
        }
        if is_delivering {
            return Some(PendingInput::Delivering);
        }
        let info = has_notice.then(|| read_tcp_info(self))?;
        Some(PendingInput::AwaitingClient(info.input_age.min(info.output_age)))
    }

    /// Returns the earliest stamp that the input can get, if the task has any left to process.
    fn find_unprocessed_time(&self, task: &TaskState, input: &InputState) -> Option<Timestamp> {
        let is_unprocessed = task.is_runnable()
            || input.is_paused
            || !task.awaited_flags.is_empty() && self.is_ready(task.awaited_flags);
        // The buffers of TLS and HTTP may hold more of the last read.
        let oldest_time = input.last_read_time.or(input.samples.front().map(|sample| sample.1));
        is_unprocessed.then(|| oldest_time.unwrap_or_else(|| self.get_newest_input_time()))
    }

    /// Returns a time by which the kernel had received all input so far.
    fn get_newest_input_time(&self) -> Timestamp {
        // In this order, a preemption can only make the result later.
        let age = read_tcp_info(self).input_age;
        subtract_age(self.clock.get_timestamp(), age)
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
