//! Tells a value that a damaged index hides from one that the log has lost.
//!
//! Both are a look-up that fails, so the log is then searched for the missing values. Only if it has
//! one, and no damaged frame, is the index rebuilt, because a new index lacks the intact values of damaged frames.
//! See `journal/bug-index-hides-values.md`.

use std::sync::atomic::Ordering;

use zkpot_ledger::{FinalRecord, Round, TransactionId};

use super::index::Kind;
use super::index_copy::check_interruption;
use super::log::Key;
use super::{StorageError, Store};

impl Store {
    /// Records that the store lacks a transaction which the backfilled record of `round` lists.
    pub fn report_missing_transaction(&self, round: Round) -> StorageError {
        let error = StorageError::MissingValue { kind: "transaction", round };
        self.record_failure(round, &error);
        error
    }

    /// Requests [`Self::verify_suspected_index`] if `error` names a value that the log may have.
    pub(super) fn suspect_index(&self, error: &StorageError) {
        if let StorageError::MissingValue { round, .. } = error
            && !self.is_packed(*round)
            && self.incomplete_rounds.lock().as_ref().is_some_and(|known| !known.contains(round))
        {
            self.is_index_suspected.store(true, Ordering::SeqCst);
        }
    }

    /// After a failed look-up, marks the index as damaged if the log has a value that it lacks. Reads
    /// continue meanwhile. `may_continue` is called after each frame.
    pub fn verify_suspected_index(
        &self,
        may_continue: impl Fn() -> bool,
    ) -> Result<(), StorageError> {
        if !self.is_index_suspected.load(Ordering::SeqCst) {
            return Ok(());
        }
        self.note_incomplete_rounds(0, &may_continue);
        let rounds = self.incomplete_rounds.lock().clone().unwrap_or_default();
        let start_offset = self.pruning_state.lock().current.log_offset;
        let mut reader = self.create_frame_reader(|_| may_continue());
        let mut hidden_key = None;
        let result = reader.read_frames(start_offset..self.get_log_length(), |offset, frame| {
            check_interruption(&may_continue)?;
            for key in frame.parse_items(offset)?.into_iter().map(|item| item.key) {
                if let Some(round) = key.get_round().filter(|round| rounds.contains(round))
                    && hidden_key.is_none()
                    && self.is_hidden(key)
                    && !self.is_packed(round)
                {
                    hidden_key = Some(key);
                }
            }
            Ok(())
        });
        if let (Ok(true), Some(key)) = (&result, hidden_key) {
            self.get_index().mark_damaged(format!("it lacks {key:?}"));
        }
        if let Ok(_) | Err(StorageError::DamagedIndex(_)) = result {
            self.is_index_suspected.store(false, Ordering::SeqCst);
            return Ok(());
        }
        result.map(drop)
    }

    /// Returns whether a value that the log has should have a location, and has none.
    fn is_hidden(&self, key: Key) -> bool {
        match key {
            Key::Record(round) => {
                self.find_location(round, Kind::Record).is_err()
                    || self.find_transaction(round, TransactionId([0; 32])).is_err()
            }
            Key::Header(round) => self.find_location(round, Kind::Header).is_err(),
            Key::Transition(round) => self.find_location(round, Kind::Transition).is_err(),
            // The log also has transactions that no record lists.
            Key::Transaction(round, id) => {
                !matches!(self.find_transaction(round, id), Ok(Some(_)))
                    && (self.read_required(round, Kind::Record, Key::Record(round))).is_ok_and(
                        |stored: FinalRecord| stored.record.find_entry_index(id).is_some(),
                    )
            }
            _ => false,
        }
    }

    /// Notes the rounds after `after_round` that lack a value. Stops early if `may_continue` returns `false`.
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
