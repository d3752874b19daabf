//! Frees the log, the index and the holdouts of the rounds that packs have replaced.
//!
//! One atomic write, of the file `packs/pruning`, moves the reads of those rounds to the packs.
//! Before it, nothing is deleted; after it, nothing that is deleted is read. A crash at any point
//! therefore loses nothing, and the next call completes the work. See `journal/packs.md`.

use std::collections::BTreeSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_ledger::{BenchmarkDigest, FinalHeader, Period, Round, Settings};

use super::index::{Index, Kind};
use super::log::{Key, encode_value, read_value};
use super::packs::{Packs, find_proved_holdout};
use super::{StorageError, Store};

const PRUNING_FILE: &str = "pruning";
/// The log is freed in steps, because a commit may have to wait for one.
const DISCARD_STEP_LENGTH: u64 = 8 << 20;

/// What [`Store::prune_periods`] needs from the validator.
pub trait PruningHost {
    /// Commits a [`Repair::ReplayCheckpoint`](super::Repair). Returns `None` if the writer has failed.
    fn commit_checkpoint(&mut self) -> Option<()>;
    /// Deletes a holdout durably, if it is stored, and returns the length of its file.
    fn remove_holdout(&mut self, digest: BenchmarkDigest) -> io::Result<u64>;
    /// Limits the rate after `length` bytes were read or freed. Returns `false` to interrupt.
    fn pause_after(&mut self, length: u64) -> bool;
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Boundary {
    /// The last round that is read from a pack.
    pub round: Round,
    /// The first frame of the log. Earlier frames have no value of a later round.
    pub log_offset: u64,
}

/// The content of the pruning file, of which the index has a copy. It only increases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct PruningState {
    pub current: Boundary,
    /// The boundary before which all space has been freed.
    freed: Boundary,
}

impl PruningState {
    /// Returns the later one of the file's state and the index's.
    pub fn load(packs: &Packs, index: &Index) -> Result<Self, StorageError> {
        Ok(Self::read_file(packs)?.max(index.read_pruning_state()?.unwrap_or_default()))
    }

    /// A damaged file counts as absent.
    fn read_file(packs: &Packs) -> Result<Self, StorageError> {
        match packs.read_value_file(PRUNING_FILE) {
            Ok(bytes) => Ok(bytes.map(|bytes| borsh::from_slice(&bytes)).transpose()?),
            Err(error @ StorageError::DamagedFile { .. }) => {
                tracing::error!(%error);
                Ok(None)
            }
            Err(error) => Err(error),
        }
        .map(Option::unwrap_or_default)
    }
}

impl Store {
    /// Returns the last round that is read from a pack, or 0.
    pub fn get_pruned_round(&self) -> Round {
        self.pruning_state.lock().current.round
    }

    /// Deletes the proofs and holdouts of the periods up to `last_period`, and completes any
    /// interrupted call. It fails before any deletion unless packs have all of their stored rounds.
    /// The caller has established that the shards suffice. Only one thread may call it.
    pub fn prune_periods(
        &self,
        last_period: Period,
        host: &mut impl PruningHost,
    ) -> Result<(), StorageError> {
        let round = *self.packs.get_periods().get_rounds(last_period).end();
        if round > self.get_pruned_round() {
            self.verify_packs(round, host)?;
            let log_offset = self.find_first_needed_frame(round, host)?;
            // A replay of the remaining log cannot derive the ledger state from its records.
            host.commit_checkpoint().ok_or_else(describe_interruption)?;
            self.advance_boundary(Boundary { round, log_offset })?;
        }
        self.free_space(host)
    }

    /// Reads the value of a key that [`Kind::get_permanent_key`] returns, from its own file.
    pub(super) fn read_permanent_file(
        &self,
        round: Round,
        kind: Kind,
    ) -> Result<Option<Vec<u8>>, StorageError> {
        self.packs.read_value_file(&format_permanent_name(round, kind))
    }

    fn verify_packs(
        &self,
        last_round: Round,
        host: &mut impl PruningHost,
    ) -> Result<(), StorageError> {
        let first_round = self.get_pruned_round() + 1;
        if let Some(round) = (first_round..=last_round).find(|round| !self.has_record(*round)) {
            return Err(StorageError::MissingValue { kind: "record", round });
        }
        (first_round..=last_round)
            .try_for_each(|round| pause_after(host, self.packs.verify_round(round)?))
    }

    /// Returns the offset of the first frame that has a value of a round after `last_round`. The order
    /// of the log is not that of the rounds, because backfill and repair append old values.
    fn find_first_needed_frame(
        &self,
        last_round: Round,
        host: &mut impl PruningHost,
    ) -> Result<u64, StorageError> {
        let (mut offset, mut end) =
            (self.pruning_state.lock().current.log_offset, self.get_log_length());
        loop {
            let pause_after_read = |length| host.pause_after(length);
            let next = self.create_frame_reader(pause_after_read).read_next_frame(offset..end)?;
            let Some((frame_offset, frame)) = next else { break };
            if frame_offset > offset {
                // A damaged frame can have intact values, which only the index can find.
                end = end.min(self.find_first_needed_value(last_round)?);
                if frame_offset > end {
                    break;
                }
                offset = frame_offset;
            }
            let items = frame.parse_items(frame_offset)?;
            let is_needed = items.iter().any(|item| item.key.get_round() > Some(last_round));
            if is_needed || frame_offset + frame.get_length() > end {
                break;
            }
            offset = frame_offset + frame.get_length();
            pause_after(host, frame.get_length())?;
        }
        Ok(offset)
    }

    /// Returns the lowest offset of a value of a round after `last_round`, apart from the journal.
    fn find_first_needed_value(&self, last_round: Round) -> Result<u64, StorageError> {
        // A location only moves from the open rounds to the index, so this order misses none.
        let open_transactions = self.head.lock().snapshot.open_transactions.clone();
        let open_offsets = open_transactions.values().map(|location| location.offset);
        let mut offset = open_offsets.min().unwrap_or(u64::MAX);
        self.update_index()?;
        self.get_index().visit_locations(last_round + 1..=Round::MAX, |_, _, location| {
            offset = offset.min(location.offset);
        })?;
        Ok(offset)
    }

    /// Copies the permanent values before `boundary` to files, and makes `boundary` the current one.
    fn advance_boundary(&self, boundary: Boundary) -> Result<(), StorageError> {
        self.update_index()?;
        let _guard = self.index_lock.lock();
        let (index, mut permanent_values) = (self.get_index(), Vec::new());
        index.visit_locations(1..=boundary.round, |round, kind, location| {
            let key = kind.get_permanent_key(round);
            permanent_values.extend(key.map(|key| (round, kind, key, location)));
        })?;
        for (round, kind, key, location) in permanent_values {
            match read_value(&*self.log, key, location) {
                Ok(value) => {
                    self.packs.write_value_file(&format_permanent_name(round, kind), &value)?;
                }
                // An interrupted call has copied it, or else the scrub will find it missing.
                Err(StorageError::DamagedLog { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        let freed = self.pruning_state.lock().freed;
        let state = PruningState { current: boundary, freed };
        self.write_pruning_state(state)?;
        index.remove_rounds(state)?;
        // The window's entries fill most of the file, except after a backlog.
        if index.is_sparse()? { index.compact_file() } else { Ok(()) }
    }

    fn free_space(&self, host: &mut impl PruningHost) -> Result<(), StorageError> {
        let PruningState { current, freed } = *self.pruning_state.lock();
        for digest in self.list_unused_holdouts(freed.round, current.round, host)? {
            let length = host.remove_holdout(digest)?;
            pause_after(host, length)?;
        }
        let mut offset = freed.log_offset;
        while offset < current.log_offset {
            let length = DISCARD_STEP_LENGTH.min(current.log_offset - offset);
            offset += length;
            self.log.discard_prefix(offset)?;
            pause_after(host, length)?;
        }
        self.remove_index_copy(current)?;
        let state = PruningState { current, freed: current };
        // This also replaces a damaged file.
        if PruningState::read_file(&self.packs)? != state {
            self.write_pruning_state(state)?;
        }
        Ok(())
    }

    /// Returns the digests that any configuration has scheduled as public benchmarks.
    fn list_public_benchmarks(&self) -> Result<BTreeSet<BenchmarkDigest>, StorageError> {
        let mut digests = BTreeSet::new();
        let mut add_schedule = |settings: &Settings| {
            let public =
                settings.schedule.iter().filter(|entry| entry.get_cutoff_round().is_none());
            digests.extend(public.map(|entry| entry.digest));
        };
        add_schedule(&self.genesis);
        for round in self.get_activation_rounds() {
            add_schedule(&self.read_transition::<(FinalHeader, Settings)>(round)?.1);
        }
        Ok(digests)
    }

    /// Returns the holdouts that have a proof after `freed_round` and up to `pruned_round`, that no
    /// later round has a proof on or may use, and that are no round's public benchmark.
    fn list_unused_holdouts(
        &self,
        freed_round: Round,
        pruned_round: Round,
        host: &mut impl PruningHost,
    ) -> Result<BTreeSet<BenchmarkDigest>, StorageError> {
        let (periods, mut digests) = (self.packs.get_periods(), BTreeSet::new());
        if freed_round == pruned_round {
            return Ok(digests);
        }
        for period in periods.find_period(freed_round + 1)..=periods.find_period(pruned_round) {
            digests.extend(self.packs.read_holdouts(period)?.into_keys());
        }
        let ledger = self.head.lock().snapshot.ledger.clone();
        let next_round = ledger.get_round() + 1;
        let scheduled = [ledger.get_configuration(), ledger.get_newest_configuration()]
            .into_iter()
            .flat_map(|configuration| configuration.get_benchmarks_from(next_round).iter().copied())
            .chain(ledger.get_holdout_queue().0.iter().map(|holdout| holdout.to_scheduled()))
            .chain(ledger.get_benchmark(next_round).map(|benchmark| benchmark.scheduled));
        for entry in scheduled {
            digests.remove(&entry.digest);
        }
        digests = &digests - &self.list_public_benchmarks()?;
        for round in pruned_round + 1..next_round {
            if digests.is_empty() {
                break;
            }
            let Some(final_header) = self.read_header(round)? else { continue };
            if final_header.header.benchmark.is_some_and(|entry| digests.contains(&entry.digest))
                && let Some(final_record) = self.read_record(round)?
                && let Some(digest) = find_proved_holdout(&final_record.record)
            {
                digests.remove(&digest);
            }
            pause_after(host, borsh::object_length(&final_header)? as u64)?;
        }
        Ok(digests)
    }

    fn write_pruning_state(&self, state: PruningState) -> Result<(), StorageError> {
        self.packs.write_value_file(PRUNING_FILE, &encode_value(&state))?;
        *self.pruning_state.lock() = state;
        Ok(())
    }
}

impl Key {
    /// Returns `None` for a value that the next checkpoint replaces.
    pub(super) fn get_round(self) -> Option<Round> {
        match self {
            Self::Journal(_)
            | Self::ReportingState
            | Self::ReplayCheckpoint
            | Self::AdoptedState
            | Self::SkippedRound => None,
            Self::Transaction(round, _)
            | Self::Record(round)
            | Self::Header(round)
            | Self::Transition(round) => Some(round),
        }
    }
}

impl Kind {
    /// Returns the key of a value that is kept for ever in a file of its own, so that the chain of
    /// configurations, which the repair of a pack needs, depends on no pack.
    fn get_permanent_key(self, round: Round) -> Option<Key> {
        match self {
            Self::Transition => Some(Key::Transition(round)),
            Self::Snapshot
            | Self::PruningState
            | Self::Record
            | Self::Header
            | Self::Transactions => None,
        }
    }
}

fn format_permanent_name(round: Round, kind: Kind) -> String {
    format!("{}.{round}", <&str>::from(kind))
}

fn pause_after(host: &mut impl PruningHost, length: u64) -> Result<(), StorageError> {
    if host.pause_after(length) { Ok(()) } else { Err(describe_interruption()) }
}

fn describe_interruption() -> StorageError {
    io::Error::from(io::ErrorKind::Interrupted).into()
}
