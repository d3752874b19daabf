//! Requests final records from peers that announce a later round (rule R2).
//!
//! Records prove themselves, so any reply is used, however late. A peer that announces rounds and
//! does not deliver them only loses its turn to those that do.

use std::collections::BTreeMap;
use std::time::Duration;

use zkpot_ledger::{PublicKey, Round};

use crate::Message;
use crate::context::Context;

/// How one peer has served requests. The least value is asked next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Source {
    unanswered_count: usize,
    last_request_at: Duration,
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
        if (may_wait && !clock.has_reached(behind_at + retry_interval))
            || self
                .last_request_at
                .is_some_and(|sent_at| !clock.has_reached(sent_at + retry_interval))
        {
            return;
        }
        let selected = peers_ahead
            .map(|(key, _)| (self.sources.get(&key).copied().unwrap_or_default(), key))
            .filter(|(source, _)| {
                source.unanswered_count.checked_sub(1).is_none_or(|failure_count| {
                    clock.has_reached(
                        source.last_request_at + request_timeout.compute_backoff(failure_count),
                    )
                })
            })
            .min();
        if let Some((Source { unanswered_count, .. }, key)) = selected {
            let source = Source { unanswered_count: unanswered_count + 1, last_request_at: now };
            self.sources.insert(key, source);
            self.last_request_at = Some(now);
            clock.wake_at(now + retry_interval);
            effects.send_message([key], Message::RecordRequest(final_round + 1));
        }
    }
}
