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
    unanswered_count: u32,
    retry_at: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct CatchUp {
    sources: BTreeMap<PublicKey, Source>,
    next_request_at: Duration,
    /// The own final round and the time, when a peer was first seen ahead of that round.
    behind_since: Option<(Round, Duration)>,
}

impl CatchUp {
    /// Notes that the records of `peer` extended the ledger.
    pub fn record_progress(&mut self, peer: PublicKey, now: Duration) {
        self.sources.insert(peer, Source { unanswered_count: 0, retry_at: now });
        self.next_request_at = now;
    }

    /// `is_voting` says that the own agreement may decide the next round without a request.
    pub fn advance(&mut self, final_round: Round, is_voting: bool, context: &mut Context) {
        let (now, retry_interval) = (context.clock.get_time(), context.get_retry_interval());
        let request_timeout = context.get_request_timeout();
        let Context { peers, clock, outbox, .. } = context;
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
            || !clock.has_reached(self.next_request_at)
        {
            return;
        }
        let selected = peers_ahead
            .map(|(key, _)| (self.sources.get(&key).copied().unwrap_or_default(), key))
            .filter(|(source, _)| clock.has_reached(source.retry_at))
            .min();
        if let Some((Source { unanswered_count, .. }, key)) = selected {
            let retry_at = now + request_timeout * (1 << unanswered_count);
            let unanswered_count = (unanswered_count + 1).min(4);
            self.sources.insert(key, Source { unanswered_count, retry_at });
            self.next_request_at = now + retry_interval;
            clock.wake_at(self.next_request_at);
            outbox.send([key], Message::RecordRequest(final_round + 1));
        }
    }
}
