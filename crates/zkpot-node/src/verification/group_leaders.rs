//! Applies the reward rule's limit on a group's positions while a round's submissions arrive.

use std::collections::{BTreeMap, HashSet};

use zkpot_ledger::{BankId, MetricValue};

/// The banks of one group that its limit leaves a position, or a share of one.
#[derive(Default)]
pub(super) struct GroupLeaders {
    ties: BTreeMap<MetricValue, HashSet<BankId>>,
    bank_count: usize,
}

impl GroupLeaders {
    /// Returns the last score, and by how many its banks exceed `limit`.
    pub fn find_surplus(&self, limit: usize) -> Option<(MetricValue, usize)> {
        Some((*self.ties.first_key_value()?.0, self.bank_count.checked_sub(limit)?))
    }

    /// Replaces the bank's `previous` score, and returns the banks that `limit` now leaves no position.
    pub fn improve_score(
        &mut self,
        (bank_id, value): (BankId, MetricValue),
        previous: Option<MetricValue>,
        limit: usize,
    ) -> Vec<(BankId, MetricValue)> {
        let previous_tie = previous.and_then(|previous| self.ties.get_mut(&previous));
        self.bank_count += usize::from(!previous_tie.is_some_and(|banks| banks.remove(&bank_id)));
        self.ties.entry(value).or_default().insert(bank_id);
        let mut displaced = Vec::new();
        while let Some(last_tie) = self.ties.first_entry()
            && self.bank_count - last_tie.get().len() >= limit
        {
            let (value, banks) = last_tie.remove_entry();
            self.bank_count -= banks.len();
            displaced.extend(banks.into_iter().map(|bank_id| (bank_id, value)));
        }
        displaced
    }
}
