//! Tells a value that a damaged index hides from one that the log has lost.
//!
//! Both are a look-up that fails, and only a replay of the log shows which it is. So such a failure
//! counts as damage to the index, unless a replay of this process has not found the value either.
//! See `journal/bug-index-hides-values.md`.

use zkpot_ledger::{FinalRecord, Round, TransactionId};

use super::index::Kind;
use super::log::Key;
use super::{StorageError, Store};

impl Store {
    /// Records that the store lacks a transaction which the backfilled record of `round` lists.
    pub fn report_missing_transaction(&self, round: Round) -> StorageError {
        let error = StorageError::MissingValue { kind: "transaction", round };
        self.record_failure(round, &error);
        error
    }

    /// Marks the index as damaged if `error` names a value that the log may have.
    pub(super) fn suspect_index(&self, error: &StorageError) {
        if let StorageError::MissingValue { round, .. } = error
            && !self.is_packed(*round)
            && self.incomplete_rounds.lock().as_ref().is_some_and(|known| !known.contains(round))
        {
            self.get_index().mark_damaged(error);
        }
    }

    /// Notes the rounds after `after_round` that lack a value, once a replay has indexed them. Stops
    /// early if `may_continue` returns `false`.
    pub(super) fn note_incomplete_rounds(
        &self,
        after_round: Round,
        may_continue: impl Fn() -> bool,
    ) {
        let rounds = after_round.max(self.get_pruned_round()) + 1..=self.get_last_record().0;
        let without_value = (rounds.take_while(|_| may_continue()))
            .filter(|round| self.has_record(*round) && !self.is_complete(*round).unwrap_or(false));
        let without_transition = (self.get_activation_rounds().into_iter())
            .filter(|round| self.find_location(*round, Kind::Transition).is_err());
        let rounds = without_value.chain(without_transition).collect();
        *self.incomplete_rounds.lock() = Some(rounds);
    }

    /// Returns whether the record, the header and each transaction of `round` have a location.
    fn is_complete(&self, round: Round) -> Result<bool, StorageError> {
        let FinalRecord { record, .. } =
            self.read_required(round, Kind::Record, Key::Record(round))?;
        self.find_location(round, Kind::Header)?;
        // An empty round has a list too.
        self.find_transaction(round, TransactionId([0; 32]))?;
        record.entries.iter().try_fold(true, |is_complete, entry| {
            Ok(is_complete && self.find_transaction(round, entry.header.compute_id())?.is_some())
        })
    }
}
