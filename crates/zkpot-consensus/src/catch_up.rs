//! Requests final records from peers that announce a later round (rule R2).
//!
//! Records prove themselves, so any reply is used, however late.

use std::time::Duration;

use zkpot_ledger::{PublicKey, Round};

use crate::Message;
use crate::context::Context;
use crate::fetcher::{Fetcher, MAX_REQUEST_LENGTH};
use crate::timer::Timer;

#[derive(Debug)]
pub(crate) struct CatchUp {
    /// A reply is named by its first round. Each record needs the state before it, so only one is awaited.
    fetcher: Fetcher<Round>,
    /// The own final round and the time, when a peer was first seen ahead of that round.
    behind_since: Option<(Round, Duration)>,
}

impl CatchUp {
    pub fn new(own_key: PublicKey) -> Self {
        Self { fetcher: Fetcher::new(own_key, MAX_REQUEST_LENGTH), behind_since: None }
    }

    /// Notes that a record of `peer` for `round` has extended the ledger.
    pub fn record_progress(&mut self, peer: PublicKey, round: Round, now: Duration) {
        self.fetcher.handle_reply(peer, &[round], MAX_REQUEST_LENGTH, now);
    }

    /// Notes that `peer` has sent an invalid record for `round`.
    pub fn record_failure(&mut self, peer: PublicKey, round: Round) {
        self.fetcher.record_failure(peer, &round);
    }

    /// `is_voting` says that the own agreement may decide the next round without a request.
    pub fn request_records(&mut self, final_round: Round, is_voting: bool, context: &mut Context) {
        let (now, retry_interval) = (context.clock.get_time(), context.get_retry_interval());
        let timing =
            context.get_transfer_timing(retry_interval, context.parameters.request_timeout);
        let peers_ahead = (context.peers.iter())
            .filter(|(_, peer)| peer.is_reachable() && peer.get_final_round() > final_round);
        let Some(highest_round) = peers_ahead.clone().map(|(_, p)| p.get_final_round()).max()
        else {
            return;
        };
        let keys = peers_ahead.map(|(key, _)| key).collect();
        self.behind_since.take_if(|(round, _)| *round != final_round);
        let (_, behind_at) = *self.behind_since.get_or_insert((final_round, now));
        let wait_end = behind_at + retry_interval.get_duration();
        if is_voting && highest_round == final_round + 1 && !context.clock.is_past(wait_end) {
            return context.clock.set_timer(Timer::Fetch, wait_end);
        }
        self.fetcher.cancel_requests(|round| *round <= final_round);
        self.fetcher.advance_time(now, timing);
        if let Some(key) = self.fetcher.poll_single_request(final_round + 1, keys, context) {
            context.effects.send_message([key], Message::RecordRequest(final_round + 1));
        }
    }
}
