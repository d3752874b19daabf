//! Which attempts each transaction has had in one round, and which of them its submitters have finally
//! withdrawn (rule S2).

use std::collections::{BTreeMap, BTreeSet};

use zkpot_ledger::claims::Vote;
use zkpot_ledger::{AttemptId, TransactionId};

/// A transaction with more attempts never counts as withdrawn.
const MAX_ATTEMPT_COUNT: usize = 4;
/// A withdrawal can overtake its request. Beyond this many withdrawals, one that does is ignored.
const MAX_WITHDRAWAL_COUNT: usize = 1 << 16;

#[derive(Debug, Default)]
pub(super) struct Attempts {
    /// `None` if the transaction may have had an attempt that is not listed.
    attempt_ids: BTreeMap<TransactionId, Option<Vec<AttemptId>>>,
    /// An attempt's id covers its submitter's key, so nobody else's intent matches it.
    withdrawn: BTreeSet<(TransactionId, AttemptId)>,
}

impl Attempts {
    pub fn record_attempt(&mut self, Vote { transaction_id, attempt_id }: Vote) {
        let entry = self.attempt_ids.entry(transaction_id).or_insert(Some(Vec::new()));
        if let Some(ids) = entry.as_mut().filter(|ids| !ids.contains(&attempt_id)) {
            ids.push(attempt_id);
        }
        entry.take_if(|ids| ids.len() > MAX_ATTEMPT_COUNT);
    }

    /// Notes that the transaction `id` has had an attempt whose id is not known.
    pub fn record_unknown_attempt(&mut self, id: TransactionId) {
        self.attempt_ids.insert(id, None);
    }

    pub fn withdraw_attempt(&mut self, Vote { transaction_id, attempt_id }: Vote) {
        let is_known = self.get_ids(&transaction_id).is_some_and(|ids| ids.contains(&attempt_id));
        if is_known || self.withdrawn.len() < MAX_WITHDRAWAL_COUNT {
            self.withdrawn.insert((transaction_id, attempt_id));
        }
    }

    /// Rule S2 [M]: another attempt of the transaction `id` may still be owed a receipt.
    pub fn are_all_withdrawn(&self, id: &TransactionId) -> bool {
        let is_withdrawn = |attempt_id: &AttemptId| self.withdrawn.contains(&(*id, *attempt_id));
        self.get_ids(id).is_some_and(|ids| ids.iter().all(is_withdrawn))
    }

    fn get_ids(&self, id: &TransactionId) -> Option<&Vec<AttemptId>> {
        self.attempt_ids.get(id)?.as_ref()
    }
}
