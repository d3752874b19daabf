//! The notices that all connections of one member share.
//!
//! A processor's proofs queue on one stream, so it sends their notices on another one. There a ping
//! follows each notice, which *detaches* it. From rules version 4 on, every notice of a member is
//! *lasting*: it stamps its request however late that follows. How long the round waits for the
//! request is a separate decision. See `journal/bug-notices-lapse.md`.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use zkpot_consensus::Timestamp;
use zkpot_ledger::{Notice, Round, Timing, VOTE_TIMEOUT};

use super::socket::{ClientSocket, NOTICE_TIMEOUT};

/// A further notice replaces the oldest one, and an awaited one only if there is no other.
const MAX_NOTICE_COUNT: usize = 1_024;
/// Each bank that sponsors the client adds this many.
const NOTICES_PER_SPONSOR: usize = 2;
/// Consecutive delays are joined up to this length.
const DELAY_RESOLUTION: Duration = Duration::from_millis(50);

/// What decides how long a client's notices count, and how many.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NoticeRules {
    pub timing: Timing,
    /// The notices that arrive while this round or a later one is open are lasting.
    pub first_lasting_round: Option<Round>,
    pub sponsor_count: usize,
    /// Whether the client's key is a bank's.
    pub is_bank: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// Only its own connection awaits the request.
    Attached,
    Detached,
    /// Its request has been read. A notice that arrives from the monotonic `retry_time` on announces
    /// a repetition of that request, and an earlier one may only have been overtaken by it.
    Used {
        retry_time: Duration,
    },
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    notice: Notice,
    arrival: Timestamp,
    /// The round that was open at `arrival`.
    round: Round,
    /// That round's deadline, if the notice is lasting.
    deadline_ms: Option<u64>,
    state: State,
    /// The monotonic time at which it got `state`.
    state_time: Duration,
}

impl Entry {
    fn new(notice: Notice, arrival: Timestamp, rules: NoticeRules) -> Self {
        let round = rules.timing.get_round_at(arrival.wall_ms);
        let is_lasting = rules.first_lasting_round.is_some_and(|first| round >= first);
        let deadline_ms = is_lasting.then(|| rules.timing.get_deadline_ms(round));
        let (state, state_time) = (State::Attached, arrival.monotonic);
        Self { notice, arrival, round, deadline_ms, state, state_time }
    }

    fn is_used(&self) -> bool {
        matches!(self.state, State::Used { .. })
    }

    fn is_repetition_of(&self, other: &Self) -> bool {
        self.notice == other.notice && self.round == other.round
    }
}

/// One member's notices, and the connections that share them.
#[derive(Debug, Default)]
pub(crate) struct DetachedNotices {
    /// In the order of insertion. A notice that is detached repeatedly has several entries.
    entries: Mutex<VecDeque<Entry>>,
    sockets: Mutex<Vec<Weak<ClientSocket>>>,
    /// Whether the client is a bank or has a sponsor, and could thus also keep a round open with votes.
    is_submitter: AtomicBool,
}

impl DetachedNotices {
    pub(super) fn add_socket(&self, socket: &Arc<ClientSocket>) {
        let mut sockets = self.sockets.lock();
        sockets.retain(|socket| socket.strong_count() > 0);
        sockets.push(Arc::downgrade(socket));
    }

    pub(super) fn list_sockets(&self) -> Vec<Arc<ClientSocket>> {
        self.sockets.lock().iter().filter_map(Weak::upgrade).collect()
    }

    /// Applies the client's current `rules`, and returns the entry of a notice with the locked entries.
    fn create_entry(
        &self,
        notice: Notice,
        arrival: Timestamp,
        rules: NoticeRules,
    ) -> (Entry, MutexGuard<'_, VecDeque<Entry>>) {
        self.is_submitter.store(rules.is_bank || rules.sponsor_count > 0, Ordering::Relaxed);
        (Entry::new(notice, arrival, rules), self.entries.lock())
    }

    /// Adds `notice`, unless it is known from the round of `arrival`.
    pub(super) fn insert_notice(&self, notice: Notice, arrival: Timestamp, rules: NoticeRules) {
        let (entry, mut entries) = self.create_entry(notice, arrival, rules);
        if !entries.iter().rev().any(|other| entry.is_repetition_of(other)) {
            push_entry(&mut entries, entry, rules);
        }
    }

    /// Makes all connections await the request of `notice`, unless that has overtaken it.
    pub(super) fn detach_notice(
        &self,
        notice: Notice,
        arrival: Timestamp,
        rules: NoticeRules,
        now: Duration,
    ) {
        let (entry, mut entries) = self.create_entry(notice, arrival, rules);
        let (mut is_known, state) = (false, State::Detached);
        for other in entries.iter_mut().filter(|other| other.notice == notice) {
            if other.state == State::Attached {
                (other.state, other.state_time) = (state, now);
            }
            is_known |= other.arrival.monotonic == arrival.monotonic
                || matches!(other.state, State::Used { retry_time } if arrival.monotonic < retry_time);
        }
        // The earlier entry of a repetition may have lapsed, or been overtaken.
        if !is_known {
            push_entry(&mut entries, Entry { state, state_time: now, ..entry }, rules);
        }
    }

    /// Returns the first arrival of the detached `notice` from the monotonic `lapse_time` on.
    pub(super) fn get_arrival_time(
        &self,
        notice: Notice,
        lapse_time: Duration,
    ) -> Option<Timestamp> {
        self.find_first_arrival(notice, |entry| {
            entry.state == State::Detached && entry.arrival.monotonic >= lapse_time
        })
    }

    /// Returns the first arrival of the lasting `notice` since `round` opened.
    pub(super) fn find_lasting_time(&self, notice: Notice, round: Round) -> Option<Timestamp> {
        self.find_first_arrival(notice, |entry| entry.deadline_ms.is_some() && entry.round >= round)
    }

    fn find_first_arrival(
        &self,
        notice: Notice,
        is_valid: impl Fn(&Entry) -> bool,
    ) -> Option<Timestamp> {
        let entries = self.entries.lock();
        let entries = entries.iter().filter(|entry| entry.notice == notice && is_valid(entry));
        entries.map(|entry| entry.arrival).min_by_key(|arrival| arrival.monotonic)
    }

    /// Notes that the request of `notice` has got the stamp `arrival`. Its entry stays, because the notice
    /// may yet be read on another connection, and a request that is refused for load is repeated.
    pub(super) fn mark_used(
        &self,
        notice: Notice,
        arrival: Timestamp,
        rules: NoticeRules,
        now: Duration,
    ) {
        let can_overtake = self.sockets.lock().iter().filter(|s| s.strong_count() > 0).count() > 1;
        let retry_time = if can_overtake { now + NOTICE_TIMEOUT } else { now };
        let (entry, mut entries) = self.create_entry(notice, arrival, rules);
        if !entries.iter().rev().any(|other| entry.is_repetition_of(other)) {
            push_entry(&mut entries, entry, rules);
        }
        for other in entries.iter_mut().filter(|other| other.notice == notice) {
            other.state_time = if other.is_used() { other.state_time } else { now };
            other.state = State::Used { retry_time };
        }
    }

    /// Returns whether a notice that awaits its request arrived in the monotonic `range`.
    pub(super) fn has_notice_in(&self, range: std::ops::Range<Duration>) -> bool {
        let is_awaited =
            |e: &Entry| e.state == State::Detached && range.contains(&e.arrival.monotonic);
        self.entries.lock().iter().any(is_awaited)
    }

    /// Returns whether a submitter is still delivering the requests of lasting notices from before the
    /// monotonic `time`, whose deadline has passed. `uploaded_notice` names the next request of a
    /// connection on which a byte has been read within [`VOTE_TIMEOUT`].
    ///
    /// Other traffic does not count as progress. A client sends its requests in about the order of
    /// their notices, so it has dropped one that a much later one has overtaken.
    pub(super) fn is_delivering(
        &self,
        uploaded_notice: Option<Notice>,
        time: Duration,
        now: Timestamp,
    ) -> bool {
        if !self.is_submitter.load(Ordering::Relaxed) {
            return false;
        }
        let entries = self.entries.lock();
        let mut entries = entries.iter().filter(|entry| {
            entry.arrival.monotonic < time && entry.deadline_ms.is_some_and(|ms| ms <= now.wall_ms)
        });
        let (mut last_used_arrival, mut last_use_time) = (Duration::ZERO, Duration::ZERO);
        for entry in entries.clone().filter(|entry| entry.is_used()) {
            last_used_arrival = last_used_arrival.max(entry.arrival.monotonic);
            last_use_time = last_use_time.max(entry.state_time);
        }
        entries.any(|entry| {
            Some(entry.notice) == uploaded_notice
                || entry.state == State::Detached
                    && last_used_arrival <= entry.arrival.monotonic + NOTICE_TIMEOUT
                    && now.monotonic < last_use_time.max(entry.state_time) + VOTE_TIMEOUT
        })
    }
}

fn push_entry(entries: &mut VecDeque<Entry>, entry: Entry, rules: NoticeRules) {
    // The settlement interval of a round ends within the next one.
    while entries.pop_front_if(|first| first.round + 1 < entry.round).is_some() {}
    if entries.len() >= MAX_NOTICE_COUNT + NOTICES_PER_SPONSOR * rules.sponsor_count {
        let index = entries.iter().position(|other| other.state != State::Detached);
        entries.remove(index.unwrap_or(0));
    }
    entries.push_back(entry);
}

/// The last [`NOTICE_TIMEOUT`] for which one connection waited for its client.
#[derive(Debug, Default)]
pub(super) struct RecentDelays {
    /// The length and the monotonic end of each delay, oldest first.
    delays: VecDeque<(Duration, Duration)>,
}

impl RecentDelays {
    pub fn record_delay(&mut self, length: Duration, end_time: Duration) {
        match self.delays.back_mut() {
            Some(last) if last.0 + length < DELAY_RESOLUTION => *last = (last.0 + length, end_time),
            _ => self.delays.push_back((length, end_time)),
        }
        let mut total: Duration = self.delays.iter().map(|delay| delay.0).sum();
        while let Some((first, _)) = self.delays.pop_front_if(|d| total - d.0 >= NOTICE_TIMEOUT) {
            total -= first;
        }
    }

    /// Returns the earliest monotonic time since which the client has delayed the connection by at most
    /// [`NOTICE_TIMEOUT`], if it has now been idle for `idle_duration`. An older notice has lapsed here.
    pub fn find_lapse_time(&self, idle_duration: Duration, now: Duration) -> Duration {
        let mut remaining = NOTICE_TIMEOUT;
        for (length, end_time) in [(idle_duration, now)].iter().chain(self.delays.iter().rev()) {
            if *length >= remaining {
                return end_time.saturating_sub(remaining);
            }
            remaining -= *length;
        }
        now.saturating_sub(NOTICE_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_clients_delays_make_a_notice_lapse() {
        let (mut delays, ms) = (RecentDelays::default(), Duration::from_millis);
        delays.record_delay(NOTICE_TIMEOUT, ms(10_000));
        assert_eq!(delays.find_lapse_time(ms(0), ms(10_000)), ms(8_000));
        // The validator needs 30 s for input that the client delays by 1.5 s in all.
        (1..=300).for_each(|step| delays.record_delay(ms(5), ms(10_000 + 100 * step)));
        assert_eq!(delays.find_lapse_time(ms(0), ms(40_000)), ms(9_500));
        assert_eq!(delays.find_lapse_time(ms(3_000), ms(43_000)), ms(41_000));
        (1..=1_000).for_each(|step| delays.record_delay(ms(10), ms(40_000 + 10 * step)));
        assert_eq!(delays.find_lapse_time(ms(0), ms(50_000)), ms(48_000));
        assert!(delays.delays.len() <= 51);
    }

    const RULES: NoticeRules = NoticeRules {
        timing: Timing { start_time_ms: 0, round_duration_ms: 100_000 },
        first_lasting_round: Some(1),
        sponsor_count: 0,
        is_bank: true,
    };

    fn create_time(seconds: u64) -> Timestamp {
        Timestamp { monotonic: Duration::from_secs(seconds), wall_ms: 1_000 * seconds }
    }

    fn create_notice(index: usize) -> Notice {
        format!("{index:064x}").parse().unwrap()
    }

    impl DetachedNotices {
        fn receive_notice(&self, index: usize, seconds: u64, rules: NoticeRules) {
            let (notice, time) = (create_notice(index), create_time(seconds));
            self.insert_notice(notice, time, rules);
            self.detach_notice(notice, time, rules, time.monotonic);
        }

        fn receive_request(&self, index: usize, seconds: u64) {
            let (notice, now) = (create_notice(index), create_time(seconds));
            let arrival = self.find_lasting_time(notice, 1).unwrap_or(now);
            self.mark_used(notice, arrival, RULES, now.monotonic);
        }

        fn is_round_held_at(&self, seconds: u64) -> bool {
            self.is_delivering(None, create_time(100).monotonic, create_time(seconds))
        }
    }

    #[test]
    fn a_repeated_notice_replaces_one_that_has_lapsed_or_precedes_the_round() {
        let (notices, rules) =
            (DetachedNotices::default(), NoticeRules { first_lasting_round: Some(2), ..RULES });
        for seconds in [90, 99, 150, 201] {
            notices.receive_notice(0, seconds, rules);
            if seconds == 99 {
                let lapse_time = create_time(98).monotonic;
                assert_eq!(
                    notices.get_arrival_time(create_notice(0), lapse_time),
                    Some(create_time(99))
                );
                assert_eq!(notices.find_lasting_time(create_notice(0), 1), None);
            }
        }
        assert_eq!(notices.find_lasting_time(create_notice(0), 2), Some(create_time(150)));
        assert_eq!(notices.entries.lock().len(), 2);
    }

    #[test]
    fn used_notices_evict_no_awaited_one() {
        let notices = DetachedNotices::default();
        notices.receive_notice(0, 90, RULES);
        (1..3 * MAX_NOTICE_COUNT).for_each(|index| notices.receive_request(index, 91));
        assert_eq!(notices.find_lasting_time(create_notice(0), 1), Some(create_time(90)));
        assert_eq!(notices.entries.lock().len(), MAX_NOTICE_COUNT);
    }

    #[test]
    fn only_the_delivery_of_on_time_requests_keeps_a_round_waiting() {
        let notices = DetachedNotices::default();
        (0..3).for_each(|index| notices.receive_notice(index, 97, RULES));
        assert!(notices.is_round_held_at(101));
        notices.receive_request(0, 101);
        notices.receive_request(1, 105);
        notices.receive_request(9, 108);
        assert!(notices.is_round_held_at(109) && !notices.is_round_held_at(110));
    }

    #[test]
    fn only_a_notice_that_arrives_after_its_request_announces_a_retry() {
        let notices = DetachedNotices::default();
        notices.receive_request(0, 99);
        notices.receive_notice(0, 98, RULES);
        assert!(!notices.is_round_held_at(100));
        notices.receive_request(1, 98);
        notices.receive_notice(1, 99, RULES);
        assert!(notices.is_round_held_at(100));
        notices.receive_request(1, 101);
        assert!(!notices.is_round_held_at(101));
    }

    #[test]
    fn a_key_that_is_no_banks_keeps_a_round_waiting_only_with_a_sponsor() {
        for sponsor_count in [0, 1] {
            let notices = DetachedNotices::default();
            notices.receive_notice(0, 99, NoticeRules { is_bank: false, sponsor_count, ..RULES });
            assert_eq!(notices.is_round_held_at(102), sponsor_count > 0);
            assert_eq!(notices.find_lasting_time(create_notice(0), 1), Some(create_time(99)));
        }
    }

    #[test]
    fn a_notice_that_later_requests_have_overtaken_keeps_no_round_waiting() {
        let notices = DetachedNotices::default();
        notices.receive_notice(0, 90, RULES);
        notices.receive_request(1, 99);
        assert!(!notices.is_round_held_at(100));
    }
}
