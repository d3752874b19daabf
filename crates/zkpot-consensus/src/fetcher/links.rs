//! Runs a [`Fetcher`] on the replica's links, within the rate that peers serve (rule R7).

use std::time::Duration;

use zkpot_ledger::PublicKey;

use super::{FetchTiming, Fetcher, RequestedItems, SourceLimits};
use crate::clock::{Clock, Timeout};
use crate::context::Context;
use crate::peers::Peers;
use crate::timer::Timer;

impl Context {
    /// Returns the timing for replies of one round trip, which may become overdue early because there
    /// are many of them.
    pub fn get_pipeline_timing(&self) -> FetchTiming {
        let (round_trip, retry_interval) =
            (self.peers.get_quorum_round_trip(), self.parameters.retry_interval);
        FetchTiming { round_trip, hedge_delay: retry_interval + 2 * round_trip, retry_interval }
    }

    /// Returns the timing for one large reply, which is overdue after `timeout`.
    pub fn get_transfer_timing(&self, timeout: Timeout, retry_interval: Duration) -> FetchTiming {
        let round_trip = self.peers.get_quorum_round_trip();
        FetchTiming { round_trip, hedge_delay: timeout.get_duration(), retry_interval }
    }
}

impl<K: Ord + Copy> Fetcher<K> {
    /// Returns the requests that are due to those `sources` that are reachable, and sets the timers.
    pub(crate) fn poll_peer_requests(
        &mut self,
        sources: &[(PublicKey, SourceLimits)],
        peers: &mut Peers,
        clock: &mut Clock,
        mut select_items: impl FnMut(PublicKey, usize, &RequestedItems<K>) -> Vec<K>,
    ) -> Vec<(PublicKey, Vec<K>)> {
        let mut requests = Vec::new();
        loop {
            let candidates = sources.iter().copied().filter(|(key, _)| {
                peers.get_next_request_time(key).is_some_and(|time| {
                    clock.set_timer(Timer::Fetch, time);
                    clock.is_past(time)
                })
            });
            let Some((key, items)) = self.poll_request(candidates, &mut select_items) else {
                break;
            };
            peers.count_own_request(&key, clock.get_time());
            requests.push((key, items));
        }
        clock.set_timer(Timer::Fetch, self.poll_timeout());
        requests
    }

    /// Returns the one of `sources` to ask for `item` now.
    pub(crate) fn poll_single_request(
        &mut self,
        item: K,
        sources: Vec<PublicKey>,
        context: &mut Context,
    ) -> Option<PublicKey> {
        let sources = Vec::from_iter(sources.into_iter().map(|key| (key, SourceLimits::SINGLE)));
        let select_item = |_, _, requested: &RequestedItems<K>| {
            Vec::from_iter((!requested.contains(&item)).then_some(item))
        };
        let Context { peers, clock, .. } = context;
        self.poll_peer_requests(&sources, peers, clock, select_item).pop().map(|(key, _)| key)
    }
}
