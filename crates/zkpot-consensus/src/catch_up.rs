//! Requests final records from peers that announce a later round (rule R2).
//!
//! Records prove themselves, so any reply is used, however late. A peer that announces rounds and
//! does not deliver them only loses its turn to those that do.

use std::collections::BTreeMap;
use std::time::Duration;

use zkpot_ledger::{PublicKey, Round};

use crate::Message;
use crate::clock::Timeout;
use crate::context::Context;
use crate::timer::Timer;

/// How one peer has served requests. The least value is asked next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Source {
    unanswered_count: usize,
    last_request_at: Duration,
}

impl Source {
    fn compute_due_time(self, request_timeout: Timeout) -> Duration {
        self.unanswered_count.checked_sub(1).map_or(Duration::ZERO, |failure_count| {
            self.last_request_at + request_timeout.compute_backoff(failure_count)
        })
    }
}

#[derive(Debug, Default)]
pub(crate) struct CatchUp {
    sources: BTreeMap<PublicKey, Source>,
    /// When the last request was sent, unless records have arrived since.
    last_request_at: Option<Duration>,
    /// The own final round and the time, when a peer was first seen ahead of that round.
    behind_since: Option<(Round, Duration)>,
}

impl CatchUp {
    /// Notes that the records of `peer` extended the ledger.
    pub fn record_progress(&mut self, peer: PublicKey, now: Duration) {
        self.sources.insert(peer, Source { unanswered_count: 0, last_request_at: now });
        self.last_request_at = None;
    }

    /// `is_voting` says that the own agreement may decide the next round without a request.
    pub fn request_records(&mut self, final_round: Round, is_voting: bool, context: &mut Context) {
        let (now, retry_interval) =
            (context.clock.get_time(), context.get_retry_interval().get_duration());
        let request_timeout = context.get_request_timeout();
        let Context { peers, clock, effects, .. } = context;
        let peers_ahead = peers
            .iter()
            .filter(|(_, peer)| peer.is_reachable() && peer.get_final_round() > final_round);
        let Some(highest_round) = peers_ahead.clone().map(|(_, p)| p.get_final_round()).max()
        else {
            return;
        };
        self.behind_since.take_if(|(round, _)| *round != final_round);
        let (_, behind_at) = *self.behind_since.get_or_insert((final_round, now));
        let may_wait = is_voting && highest_round == final_round + 1;
        let wait_start = may_wait.then_some(behind_at).max(self.last_request_at);
        let earliest_time = wait_start.map_or(Duration::ZERO, |start| start + retry_interval);
        let mut due_sources = Vec::new();
        for (key, _) in peers_ahead {
            let source = self.sources.get(&key).copied().unwrap_or_default();
            let due_at = source.compute_due_time(request_timeout).max(earliest_time);
            clock.set_timer(Timer::Fetch, due_at);
            due_sources.extend(clock.is_past(due_at).then_some((source, key)));
        }
        let selected = due_sources.into_iter().min();
        if let Some((Source { unanswered_count, .. }, key)) = selected {
            let source = Source { unanswered_count: unanswered_count + 1, last_request_at: now };
            self.sources.insert(key, source);
            self.last_request_at = Some(now);
            clock.set_timer(Timer::Fetch, now + retry_interval);
            effects.send_message([key], Message::RecordRequest(final_round + 1));
        }
    }
}
