//! The votes whose banks may still send an admission (rule S2). A member whose proof is awaited counts like
//! a vote.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zkpot_ledger::claims::Vote;
use zkpot_ledger::{AttemptId, TransactionId, VOTE_TIMEOUT};

use super::open_requests::MAX_WAITING_REQUEST_COUNT;

/// The expiry of a vote that still waits for the disk.
const UNSENT: Duration = Duration::MAX;
/// The expiry of a member whose pieces are expected.
const UNDECODED: Duration = UNSENT.saturating_sub(Duration::from_secs(1));

#[derive(Debug)]
struct OpenVote {
    /// The id of its batch. That covers the submitter's key, so nobody else's intent matches the vote.
    attempt_id: AttemptId,
    expiry: Duration,
}

/// The votes for the latest attempts of each transaction that is not admitted. An expired one can be
/// renewed.
#[derive(Debug, Default)]
pub(super) struct OpenVotes {
    votes: BTreeMap<TransactionId, Vec<OpenVote>>,
    /// The last expiry of each transaction.
    expiries: BTreeSet<(Duration, TransactionId)>,
}

impl OpenVotes {
    /// Returns when the last vote expires, or zero if there is none.
    pub fn get_last_expiry(&self) -> Duration {
        self.expiries.last().map_or(Duration::ZERO, |(expiry, _)| *expiry)
    }

    /// Returns the transaction whose vote expires last.
    pub fn get_last_id(&self) -> Option<TransactionId> {
        self.expiries.last().map(|(_, id)| *id)
    }

    /// Adds a vote that is about to be sent. Returns false if an earlier one is, too.
    pub fn insert_vote(&mut self, Vote { transaction_id, attempt_id }: Vote) -> bool {
        self.update_votes(transaction_id, |votes| {
            let is_first_unsent = votes.iter().all(|vote| vote.expiry != UNSENT);
            replace_vote(votes, OpenVote { attempt_id, expiry: UNSENT });
            is_first_unsent
        })
    }

    /// Keeps the round open for a member until [`Self::remove_undecoded`].
    pub fn insert_undecoded(&mut self, Vote { transaction_id, attempt_id }: Vote) {
        let vote = OpenVote { attempt_id, expiry: UNDECODED };
        self.update_votes(transaction_id, |votes| replace_vote(votes, vote));
    }

    pub fn remove_undecoded(&mut self, id: TransactionId) {
        self.update_votes(id, |votes| votes.retain(|vote| vote.expiry != UNDECODED));
    }

    /// Keeps the round open for a member that has just been answered `missing_proof`.
    pub fn insert_missing(&mut self, Vote { transaction_id, attempt_id }: Vote, now: Duration) {
        let vote = OpenVote { attempt_id, expiry: now + VOTE_TIMEOUT };
        self.update_votes(transaction_id, |votes| replace_vote(votes, vote));
    }

    pub fn start_timeout(&mut self, id: TransactionId, now: Duration) {
        self.update_votes(id, |votes| {
            for vote in votes.iter_mut().filter(|vote| vote.expiry == UNSENT) {
                vote.expiry = now + VOTE_TIMEOUT;
            }
        });
    }

    pub fn renew_vote(&mut self, Vote { transaction_id, attempt_id }: Vote, now: Duration) {
        self.update_votes(transaction_id, |votes| {
            for vote in votes.iter_mut().filter(|vote| vote.attempt_id == attempt_id) {
                vote.expiry = vote.expiry.max(now + VOTE_TIMEOUT);
            }
        });
    }

    pub fn withdraw_vote(&mut self, Vote { transaction_id, attempt_id }: Vote) {
        self.update_votes(transaction_id, |votes| {
            votes.retain(|vote| vote.attempt_id != attempt_id);
        });
    }

    pub fn remove_votes(&mut self, id: TransactionId) {
        self.update_votes(id, Vec::clear);
    }

    fn update_votes<T>(
        &mut self,
        id: TransactionId,
        update: impl FnOnce(&mut Vec<OpenVote>) -> T,
    ) -> T {
        let find_last_expiry = |votes: &[OpenVote]| votes.iter().map(|vote| vote.expiry).max();
        let mut votes = self.votes.remove(&id).unwrap_or_default();
        if let Some(expiry) = find_last_expiry(&votes) {
            self.expiries.remove(&(expiry, id));
        }
        let result = update(&mut votes);
        if let Some(expiry) = find_last_expiry(&votes) {
            self.expiries.insert((expiry, id));
            self.votes.insert(id, votes);
        }
        result
    }
}

fn replace_vote(votes: &mut Vec<OpenVote>, vote: OpenVote) {
    votes.retain(|other| other.attempt_id != vote.attempt_id);
    votes.insert(0, vote);
    votes.truncate(MAX_WAITING_REQUEST_COUNT);
}
