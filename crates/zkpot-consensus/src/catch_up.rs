//! Requests final records from peers that announce a later round (rule R2).
//!
//! Records prove themselves, so any reply is used, however late.

use std::time::Duration;

use zkpot_ledger::{PublicKey, Round};

use crate::Message;
use crate::context::Context;
use crate::sources::Sources;
use crate::timer::Timer;

#[derive(Debug, Default)]
pub(crate) struct CatchUp {
    sources: Sources,
    /// When the last request was sent, unless records have arrived since.
    last_request_at: Option<Duration>,
    /// The own final round and the time, when a peer was first seen ahead of that round.
    behind_since: Option<(Round, Duration)>,
}

impl CatchUp {
    /// Notes that the records of `peer` extended the ledger.
    pub fn record_progress(&mut self, peer: PublicKey, now: Duration) {
        self.sources.record_progress(peer, now);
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
        let keys = peers_ahead.map(|(key, _)| key);
        if let Some(key) = self.sources.select_source(keys, earliest_time, request_timeout, clock) {
            self.last_request_at = Some(now);
            clock.set_timer(Timer::Fetch, now + retry_interval);
            effects.send_message([key], Message::RecordRequest(final_round + 1));
        }
    }
}
