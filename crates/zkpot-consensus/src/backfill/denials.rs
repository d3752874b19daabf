//! Which peers have shown that they lack an admitted transaction of an active round (rule S6).

use std::collections::{BTreeMap, BTreeSet};

use zkpot_ledger::{PublicKey, TransactionId};

/// The requests for one round's transactions. A reply does not name its request, and may be late.
#[derive(Debug, Default)]
pub(super) struct Denials(BTreeMap<PublicKey, RequestCounts>);

#[derive(Debug, Default)]
struct RequestCounts {
    total_count: u64,
    counts_by_id: BTreeMap<TransactionId, u64>,
    empty_reply_count: u64,
}

impl Denials {
    pub fn record_request(&mut self, peer: PublicKey, ids: &[TransactionId]) {
        let counts = self.0.entry(peer).or_default();
        counts.total_count += 1;
        // A request can name an id twice, after a failed verification has queued it again.
        for id in BTreeSet::from_iter(ids) {
            *counts.counts_by_id.entry(*id).or_default() += 1;
        }
    }

    pub fn record_empty_reply(&mut self, peer: PublicKey) {
        self.0.entry(peer).and_modify(|counts| counts.empty_reply_count += 1);
    }

    pub fn has_empty_reply(&self, peer: &PublicKey) -> bool {
        self.0.get(peer).is_some_and(|counts| counts.empty_reply_count > 0)
    }

    /// Returns the number of requests to `peer` that have named `id`.
    pub fn count_requests(&self, peer: &PublicKey, id: &TransactionId) -> u64 {
        self.0.get(peer).and_then(|counts| counts.counts_by_id.get(id)).copied().unwrap_or(0)
    }

    /// Returns whether `peer` has sent more empty replies than it got requests without `id`.
    pub fn has_denied(&self, peer: &PublicKey, id: &TransactionId) -> bool {
        self.0.get(peer).is_some_and(|counts| {
            counts.empty_reply_count + self.count_requests(peer, id) > counts.total_count
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_that_repeats_an_id_is_no_denial() {
        let (peer, id) = (PublicKey([1; 32]), TransactionId([2; 32]));
        let mut denials = Denials::default();
        denials.record_request(peer, &[id, id]);
        assert!(!denials.has_denied(&peer, &id));
        denials.record_empty_reply(peer);
        assert!(denials.has_denied(&peer, &id));
    }

    #[test]
    fn a_late_reply_to_another_request_denies_nothing() {
        let (peer, ids) = (PublicKey([1; 32]), [1, 2].map(|byte| TransactionId([byte; 32])));
        let mut denials = Denials::default();
        ids.iter().for_each(|id| denials.record_request(peer, &[*id]));
        for expected in [false, true] {
            denials.record_empty_reply(peer);
            assert_eq!(ids.map(|id| denials.has_denied(&peer, &id)), [expected; 2]);
        }
    }
}
