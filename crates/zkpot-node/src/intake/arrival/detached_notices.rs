//! Notices whose requests come on another connection of the same member.
//!
//! A processor's proofs queue on one stream, so it sends their notices on another one. There a ping
//! follows each notice, which *detaches* it.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use zkpot_consensus::Timestamp;
use zkpot_ledger::Notice;

use super::socket::{ClientSocket, NOTICE_TIMEOUT};

/// A further notice replaces the oldest one.
const MAX_NOTICE_COUNT: usize = 512;
/// Consecutive delays are joined up to this length.
const DELAY_RESOLUTION: Duration = Duration::from_millis(50);

/// A notice, with its arrival time until its request is read.
type Entry = (Notice, Option<Timestamp>);

/// One member's notices, and the streams that share them.
#[derive(Debug, Default)]
pub(crate) struct DetachedNotices {
    /// Oldest first.
    entries: Mutex<VecDeque<Entry>>,
    sockets: Mutex<Vec<Weak<ClientSocket>>>,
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

    /// Adds `notice`, unless it is known.
    pub(super) fn insert_notice(&self, notice: Notice, time: Timestamp) {
        let mut entries = self.entries.lock();
        if !entries.iter().rev().any(|entry| entry.0 == notice) {
            push_entry(&mut entries, (notice, Some(time)));
        }
    }

    pub(super) fn get_arrival_time(&self, notice: Notice) -> Option<Timestamp> {
        self.entries.lock().iter().rfind(|entry| entry.0 == notice)?.1
    }

    /// Notes that the request of `notice` has been stamped. If `can_follow`, another thread may insert
    /// the notice at any moment, so one lock covers both the search and the new entry.
    pub(super) fn mark_used(&self, notice: Notice, can_follow: bool) {
        let mut entries = self.entries.lock();
        match entries.iter_mut().rfind(|entry| entry.0 == notice) {
            Some(entry) => entry.1 = None,
            None if can_follow => push_entry(&mut entries, (notice, None)),
            None => {}
        }
    }

    /// Returns whether a notice that awaits its request arrived in the monotonic `range`.
    pub(super) fn has_notice_in(&self, range: std::ops::Range<Duration>) -> bool {
        self.entries
            .lock()
            .iter()
            .filter_map(|entry| entry.1)
            .any(|time| range.contains(&time.monotonic))
    }
}

fn push_entry(entries: &mut VecDeque<Entry>, entry: Entry) {
    if entries.len() == MAX_NOTICE_COUNT {
        entries.pop_front();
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
}
