//! The pack of a period: three values for each round, and then the list of its holdouts.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use zkpot_ledger::{
    BenchmarkDigest, FinalHeader, FinalRecord, Period, Record, Round, Signature, SignedHeader,
    Transaction, TransactionId,
};

use super::values::{ValueFileWriter, open_file_value, read_file_value};
use super::{Packs, format_file_name};
use crate::log::encode_value;
use crate::{StorageError, StoredRecord};

/// The name of a pack among its period's files.
pub const PACK_NAME: &str = "pack";

/// The values of a round. The discriminants are part of the storage format.
#[derive(Clone, Copy)]
enum RoundValue {
    Record = 0,
    Header = 1,
    Signatures = 2,
}

const VALUES_PER_ROUND: u64 = 3;

/// Each holdout that has a proof in a period, with the first round of that period that has one.
type Holdouts = BTreeMap<BenchmarkDigest, Round>;

/// A final round without its proofs. The record has the rest of each transaction.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PackedRound {
    /// The round's record, with its certificate.
    pub record: FinalRecord,
    /// The senders' signatures, in the order of the record's entries.
    pub signatures: Vec<Signature>,
}

impl PackedRound {
    /// Returns the transaction of the record's entry at `index`, given its `proof`.
    pub fn build_transaction(&self, index: usize, proof: Bytes) -> Transaction {
        let header = self.record.record.entries[index].header.clone();
        Transaction {
            signed_header: SignedHeader { header, signature: self.signatures[index] },
            proof,
        }
    }
}

#[derive(Default)]
pub(super) struct PackCache {
    /// Audits read one round's transactions after another.
    last_read_round: Mutex<Option<Arc<PackedRound>>>,
    /// The first 8 bytes of the digests in each pack's [`Holdouts`]; empty until the first search.
    holdout_prefixes: Mutex<Option<BTreeMap<Period, Vec<u64>>>>,
}

/// Writes the pack of one period.
pub struct PackWriter<'a> {
    packs: &'a Packs,
    period: Period,
    file: ValueFileWriter,
    remaining_rounds: RangeInclusive<Round>,
    holdouts: Holdouts,
}

impl PackWriter<'_> {
    /// Adds the next round, which the caller has authenticated.
    pub fn add_round(&mut self, packed: &PackedRound) -> Result<(), StorageError> {
        let Record { header, entries } = &packed.record.record;
        let actual = (Some(header.round), packed.signatures.len());
        let expected = (self.remaining_rounds.next(), entries.len());
        if actual != expected {
            let message = format!("(round, signature count) is {actual:?}, expected {expected:?}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message).into());
        }
        if let Some(digest) = find_proved_holdout(&packed.record.record) {
            self.holdouts.entry(digest).or_insert(header.round);
        }
        self.file.add_value(&encode_value(&packed.record))?;
        self.file.add_value(&encode_value(&packed.record.to_final_header()))?;
        Ok(self.file.add_value(&encode_value(&packed.signatures))?)
    }

    /// Stores the pack, replacing any earlier pack of its period.
    pub fn finish(mut self) -> Result<(), StorageError> {
        self.file.add_value(&encode_value(&self.holdouts))?;
        self.file.finish()?;
        if let Some(prefixes) = &mut *self.packs.cache.holdout_prefixes.lock() {
            prefixes.insert(self.period, self.holdouts.keys().map(get_prefix).collect());
        }
        Ok(())
    }
}

impl Packs {
    /// Starts the staged pack of `period`.
    pub fn create_pack(&self, period: Period) -> Result<PackWriter<'_>, StorageError> {
        let name = format_file_name(period, PACK_NAME);
        let value_count = self.periods.get_round_count() * VALUES_PER_ROUND + 1;
        Ok(PackWriter {
            packs: self,
            period,
            file: ValueFileWriter::create(&self.directory, name, value_count)?,
            remaining_rounds: self.periods.get_rounds(period),
            holdouts: Holdouts::new(),
        })
    }

    /// Returns whether the pack of `period` is stored.
    pub fn has_pack(&self, period: Period) -> bool {
        let file = self.directory.open_file(&format_file_name(period, PACK_NAME));
        !file.is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
    }

    /// Returns the earliest packed round that has a proof on the holdout `digest`.
    pub fn find_holdout(&self, digest: BenchmarkDigest) -> Result<Option<Round>, StorageError> {
        let mut cached = self.cache.holdout_prefixes.lock();
        let prefixes = match &mut *cached {
            Some(prefixes) => prefixes,
            empty => empty.insert(self.load_holdout_prefixes()?),
        };
        let candidates = prefixes.iter().filter(|(_, list)| list.contains(&get_prefix(&digest)));
        let periods: Vec<Period> = candidates.map(|(period, _)| *period).collect();
        drop(cached);
        for period in periods {
            if let Some(round) = self.read_holdouts(period)?.get(&digest) {
                return Ok(Some(*round));
            }
        }
        Ok(None)
    }

    /// Reads all that the pack has of `round`, and returns its length in bytes.
    pub fn verify_round(&self, round: Round) -> Result<u64, StorageError> {
        let (period, index) = self.locate_round(round);
        if index == 0 {
            self.read_holdouts(period)?;
        }
        let indexes = index * VALUES_PER_ROUND..(index + 1) * VALUES_PER_ROUND;
        indexes.map(|index| Ok(self.read_pack_bytes(period, index)?.len() as u64)).sum()
    }

    pub(crate) fn read_record(&self, round: Round) -> Result<FinalRecord, StorageError> {
        self.read_round_value(round, RoundValue::Record)
    }

    pub(crate) fn open_record(&self, round: Round) -> io::Result<StoredRecord> {
        let (period, index) = self.locate_round(round);
        let index = index * VALUES_PER_ROUND + RoundValue::Record as u64;
        let (file, slot) =
            open_file_value(&*self.directory, &format_file_name(period, PACK_NAME), index)?;
        Ok(StoredRecord { file, offset: slot.offset, length: slot.length })
    }

    pub(crate) fn read_header(&self, round: Round) -> Result<FinalHeader, StorageError> {
        self.read_round_value(round, RoundValue::Header)
    }

    pub(crate) fn read_round(&self, round: Round) -> Result<PackedRound, StorageError> {
        let signatures = self.read_round_value(round, RoundValue::Signatures)?;
        Ok(PackedRound { record: self.read_record(round)?, signatures })
    }

    /// Fails with [`StorageError::PrunedProof`] for a submission.
    pub(crate) fn read_transaction(
        &self,
        round: Round,
        id: TransactionId,
    ) -> Result<Option<Transaction>, StorageError> {
        let cached = self.cache.last_read_round.lock().clone();
        let packed = match cached.filter(|packed| packed.record.record.header.round == round) {
            Some(packed) => packed,
            None => Arc::new(self.read_round(round)?),
        };
        *self.cache.last_read_round.lock() = Some(Arc::clone(&packed));
        let Some(index) = packed.record.record.find_entry_index(id) else { return Ok(None) };
        let transaction = packed.build_transaction(index, Bytes::new());
        match transaction.get_header().get_submission() {
            Some(_) => Err(StorageError::PrunedProof { round }),
            None => Ok(Some(transaction)),
        }
    }

    pub(crate) fn read_holdouts(&self, period: Period) -> Result<Holdouts, StorageError> {
        self.read_pack_value(period, self.periods.get_round_count() * VALUES_PER_ROUND)
    }

    /// Leaves out a damaged pack, whose replacement adds itself.
    fn load_holdout_prefixes(&self) -> Result<BTreeMap<Period, Vec<u64>>, StorageError> {
        let mut prefixes = BTreeMap::new();
        for (period, _) in self.list_files()?.into_iter().filter(|(_, name)| name == PACK_NAME) {
            match self.read_holdouts(period) {
                Err(StorageError::DamagedFile { .. }) => {}
                result => drop(prefixes.insert(period, result?.keys().map(get_prefix).collect())),
            }
        }
        Ok(prefixes)
    }

    fn read_round_value<T: BorshDeserialize>(
        &self,
        round: Round,
        value: RoundValue,
    ) -> Result<T, StorageError> {
        let (period, index) = self.locate_round(round);
        self.read_pack_value(period, index * VALUES_PER_ROUND + value as u64)
    }

    fn read_pack_value<T: BorshDeserialize>(
        &self,
        period: Period,
        index: u64,
    ) -> Result<T, StorageError> {
        borsh::from_slice(&self.read_pack_bytes(period, index)?).map_err(|error| {
            self.damaged_periods.lock().insert(period);
            StorageError::describe_file_damage(&format_file_name(period, PACK_NAME), error)
        })
    }

    fn read_pack_bytes(&self, period: Period, index: u64) -> Result<Vec<u8>, StorageError> {
        let name = format_file_name(period, PACK_NAME);
        let result = read_file_value(&*self.directory, &name, index).and_then(|value| {
            value.ok_or_else(|| StorageError::describe_file_damage(&name, "it does not exist"))
        });
        if let Err(StorageError::DamagedFile { .. }) = result {
            self.damaged_periods.lock().insert(period);
        }
        result
    }

    /// Returns the period of `round`, and the index of `round` in it.
    fn locate_round(&self, round: Round) -> (Period, u64) {
        let period = self.periods.find_period(round);
        (period, round - self.periods.get_rounds(period).start())
    }
}

/// Returns the benchmark of `record` if it is a holdout, and a proof is on it.
pub(crate) fn find_proved_holdout(record: &Record) -> Option<BenchmarkDigest> {
    let holdout = record.header.benchmark.filter(|entry| entry.get_cutoff_round().is_some())?;
    let has_proof = record.entries.iter().any(|entry| entry.header.get_submission().is_some());
    has_proof.then_some(holdout.digest)
}

fn get_prefix(digest: &BenchmarkDigest) -> u64 {
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}
