//! Decides whether a value of a final round is read from the log or from `packs/`.

use borsh::BorshDeserialize;
use zkpot_ledger::{Period, Round};

use super::index::Kind;
use super::log::Key;
use super::packs::{PackedRound, Packs};
use super::{StorageError, Store};

impl Store {
    /// Returns the packs and shards of the complete periods.
    pub fn get_packs(&self) -> &Packs {
        &self.packs
    }

    /// Returns `round` from its pack, or else from the log if all of its transactions are verified
    /// and stored there.
    pub fn read_packed_round(&self, round: Round) -> Result<Option<PackedRound>, StorageError> {
        if round > 0 && self.packs.has_pack(self.packs.get_periods().find_period(round)) {
            match self.packs.read_round(round) {
                Err(StorageError::DamagedFile { .. }) if !self.is_packed(round) => {}
                result => return result.map(Some),
            }
        }
        let read_pack = || self.packs.read_round(round).map(Some);
        self.read_log_or_pack(round, || self.collect_round(round), read_pack)
    }

    /// Returns whether the log is not expected to have `round`, so that it is read from its pack.
    pub fn is_packed(&self, round: Round) -> bool {
        (1..=self.get_pruned_round()).contains(&round)
    }

    /// Returns whether the pack of `period` has other records than the log, as it can after a backup
    /// was copied over the directory.
    pub fn has_abandoned_pack(&self, period: Period) -> bool {
        let compare_headers = |round| {
            Some(
                self.read_header(round).ok()??.header != self.packs.read_header(round).ok()?.header,
            )
        };
        // A header has the hash of the previous one.
        self.packs.get_periods().get_rounds(period).rev().find_map(compare_headers) == Some(true)
    }

    /// Pruning may delete a value while `read_log` runs, so that result then does not count.
    pub(super) fn read_log_or_pack<T>(
        &self,
        round: Round,
        read_log: impl FnOnce() -> Result<T, StorageError>,
        read_pack: impl FnOnce() -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        let result = (!self.is_packed(round)).then(read_log).filter(|_| !self.is_packed(round));
        result.unwrap_or_else(read_pack)
    }

    /// Reads a value that pruning copies to a file. A repair of that file is in the log.
    pub(super) fn read_permanent<T: BorshDeserialize>(
        &self,
        round: Round,
        kind: Kind,
        key: Key,
    ) -> Result<T, StorageError> {
        self.read_required(round, kind, key).or_else(|error| {
            let value = self.read_permanent_file(round, kind)?.ok_or(error)?;
            Ok(borsh::from_slice(&value)?)
        })
    }

    fn collect_round(&self, round: Round) -> Result<Option<PackedRound>, StorageError> {
        if round > self.get_backfilled_round() {
            return Ok(None);
        }
        let Some(record) = self.read_record(round)? else { return Ok(None) };
        let mut signatures = Vec::with_capacity(record.record.entries.len());
        for id in record.record.entries.iter().map(|entry| entry.header.compute_id()) {
            let Some(transaction) = self.read_recorded_transaction(round, id)? else {
                return Ok(None);
            };
            signatures.push(transaction.signed_header.signature);
        }
        Ok(Some(PackedRound { record, signatures }))
    }
}
