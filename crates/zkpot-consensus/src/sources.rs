//! Selects the peer for a request whose reply proves itself. A peer that does not deliver only loses
//! its turn to those that do.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use zkpot_ledger::PublicKey;

use crate::clock::{Clock, Timeout};
use crate::timer::Timer;

/// How one peer has served requests. The least value is asked next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Source {
    unanswered_count: usize,
    last_request_at: Duration,
    is_reply_expected: bool,
}

impl Source {
    fn compute_due_time(self, request_timeout: Timeout) -> Duration {
        self.unanswered_count.checked_sub(1).map_or(Duration::ZERO, |failure_count| {
            self.last_request_at + request_timeout.compute_backoff(failure_count)
        })
    }
}

#[derive(Debug, Default)]
pub(crate) struct Sources(BTreeMap<PublicKey, Source>);

impl Sources {
    /// Returns the one of `candidates` to ask now, and counts that request. It returns none before
    /// `earliest_time`.
    pub fn select_source(
        &mut self,
        candidates: impl Iterator<Item = PublicKey>,
        earliest_time: Duration,
        request_timeout: Timeout,
        clock: &mut Clock,
    ) -> Option<PublicKey> {
        let due_sources = candidates.filter_map(|key| {
            let source = self.0.get(&key).copied().unwrap_or_default();
            let due_at = source.compute_due_time(request_timeout).max(earliest_time);
            clock.set_timer(Timer::Fetch, due_at);
            clock.is_past(due_at).then_some((source, key))
        });
        let (source, key) = due_sources.min()?;
        let (unanswered_count, last_request_at) = (source.unanswered_count + 1, clock.get_time());
        self.0.insert(key, Source { unanswered_count, last_request_at, is_reply_expected: true });
        Some(key)
    }

    /// Returns true once for each request to `peer`, so that no other reply costs a check.
    pub fn accept_reply(&mut self, peer: &PublicKey) -> bool {
        self.0.get_mut(peer).is_some_and(|source| mem::take(&mut source.is_reply_expected))
    }

    /// Notes that a reply of `peer` was valid and new.
    pub fn record_progress(&mut self, peer: PublicKey, now: Duration) {
        self.0.insert(peer, Source { last_request_at: now, ..Source::default() });
    }
}
