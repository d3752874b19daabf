//! The votes whose banks may still send an admission (rule S2).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zkpot_ledger::claims::Vote;
use zkpot_ledger::{TransactionId, VOTE_TIMEOUT};

/// The expiry of a vote that still waits for the disk.
const UNSENT: Duration = Duration::MAX;

/// The latest vote for each transaction that is not admitted. An expired one can be renewed.
#[derive(Debug, Default)]
pub(super) struct OpenVotes {
    votes: BTreeMap<TransactionId, (Vote, Duration)>,
    expiries: BTreeSet<(Duration, TransactionId)>,
}

impl OpenVotes {
    /// Returns when the last vote expires, or zero if there is none.
    pub fn get_last_expiry(&self) -> Duration {
        self.expiries.last().map_or(Duration::ZERO, |(expiry, _)| *expiry)
    }

    /// Adds a vote that is about to be sent. Returns false if an earlier one is, too.
    pub fn insert_vote(&mut self, claim: Vote) -> bool {
        self.set_expiry(claim, UNSENT) != Some(UNSENT)
    }

    pub fn start_timeout(&mut self, id: TransactionId, now: Duration) {
        if let Some(&(claim, _)) = self.votes.get(&id) {
            self.set_expiry(claim, now + VOTE_TIMEOUT);
        }
    }

    pub fn renew_vote(&mut self, claim: Vote, now: Duration) {
        if let Some(expiry) = self.find_expiry(claim) {
            self.set_expiry(claim, expiry.max(now + VOTE_TIMEOUT));
        }
    }

    pub fn withdraw_vote(&mut self, claim: Vote) {
        if self.find_expiry(claim).is_some() {
            self.remove_vote(&claim.transaction_id);
        }
    }

    /// Returns the expiry of the vote that it removes.
    pub fn remove_vote(&mut self, id: &TransactionId) -> Option<Duration> {
        let (_, expiry) = self.votes.remove(id)?;
        self.expiries.remove(&(expiry, *id));
        Some(expiry)
    }

    /// The claim covers the sender's key, so nobody else's intent matches a vote.
    fn find_expiry(&self, claim: Vote) -> Option<Duration> {
        let (held_claim, expiry) = self.votes.get(&claim.transaction_id)?;
        (*held_claim == claim).then_some(*expiry)
    }

    /// Returns the previous expiry.
    fn set_expiry(&mut self, claim: Vote, expiry: Duration) -> Option<Duration> {
        let previous_expiry = self.remove_vote(&claim.transaction_id);
        self.votes.insert(claim.transaction_id, (claim, expiry));
        self.expiries.insert((expiry, claim.transaction_id));
        previous_expiry
    }
}
