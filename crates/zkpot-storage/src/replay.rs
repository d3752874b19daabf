//! Turns log frames into the store's state: after a commit, at a start, and for a new index.
//!
//! The frames may have gaps. The ledger then stays before the first missing record, until a copy of
//! that record or a checkpoint follows. The values after the gap are indexed all the same. A pruned
//! log begins with such a gap.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use zkpot_consensus::{HistoryCoverage, ReportingState};
use zkpot_ledger::{ACTIVATION_DELAY, Configuration, FinalRecord, LedgerState, Record, Round};

use super::disk::DiskFile;
use super::frame_tag::FrameKey;
use super::index::{Index, IndexChanges, Kind, Snapshot};
use super::index_copy::restore_index_copy;
use super::items::ReplayCheckpoint;
use super::log::{Frame, Item, Key};
use super::packs::Packs;
use super::pruning::PruningState;
use super::{Head, StorageError, Store, decode_value};

/// The index is updated once it lags by this many bytes of log, even if no round has ended.
const MAX_UNINDEXED_LENGTH: u64 = 256 << 20;

/// A record, with the state after it.
pub(super) type RecordResult = (Arc<FinalRecord>, LedgerState);

/// An intact log needs no ledger state, because the records determine it.
pub(super) fn replay_record(
    ledger: &LedgerState,
    item: &Item,
) -> Result<RecordResult, StorageError> {
    let record: FinalRecord = decode_value(item.value, item.location)?;
    let state = ledger.apply_record(&record.record);
    let state =
        state.map_err(|error| StorageError::describe_damage(item.location.offset, error))?;
    Ok((Arc::new(record), state))
}

impl Store {
    /// Returns the store at the snapshot of `index`.
    pub(super) fn open(
        log: &Arc<dyn DiskFile>,
        frame_key: &FrameKey,
        packs: &Arc<Packs>,
        genesis: &Arc<Configuration>,
        index: Index,
        pruning_state: PruningState,
    ) -> Result<Self, StorageError> {
        let mut snapshot = index.read_snapshot()?.unwrap_or_else(|| Snapshot {
            log_length: 0,
            ledger: LedgerState::from_genesis(Arc::clone(genesis)),
            reporting_state: ReportingState::default(),
            journal: Vec::new(),
            open_transactions: BTreeMap::new(),
            activation_rounds: Vec::new(),
            coverage: HistoryCoverage::default(),
        });
        snapshot.log_length = snapshot.log_length.max(pruning_state.current.log_offset);
        let head = Head {
            indexed_length: snapshot.log_length,
            max_record_round: index.find_max_record_round()?,
            unindexed: IndexChanges::default(),
            snapshot,
        };
        Ok(Self {
            log: Arc::clone(log),
            frame_key: frame_key.clone(),
            packs: Arc::clone(packs),
            pruning_state: pruning_state.into(),
            genesis: Arc::clone(genesis),
            index: Arc::new(index).into(),
            index_lock: Default::default(),
            head: head.into(),
            damaged_rounds: Default::default(),
            incomplete_rounds: Some(BTreeSet::new()).into(),
            is_index_suspected: Default::default(),
            replay_damage_count: Default::default(),
            has_transient_failure: Default::default(),
            has_lost_journal_entries: false,
        })
    }

    /// Replaces a damaged index with one from the whole log, while commits continue. Meanwhile,
    /// reads of indexed values fail. `may_continue` is called after each frame.
    pub fn rebuild_index(&self, may_continue: impl Fn() -> bool) -> Result<(), StorageError> {
        let guard = self.index_lock.lock();
        let index = Index::create(self.get_index().get_file())?;
        let pruning_state = *self.pruning_state.lock();
        let log = (&*self.log, &self.frame_key);
        restore_index_copy(&index, &self.packs, log, pruning_state.current, &may_continue)?;
        let rebuilt = Self::open(
            &self.log,
            &self.frame_key,
            &self.packs,
            &self.genesis,
            index,
            pruning_state,
        )?;
        let range = rebuilt.get_log_length()..self.head.lock().indexed_length;
        let mut reader = self.create_frame_reader(|_| may_continue());
        reader.read_frames(range, |offset, frame| match may_continue() {
            true => rebuilt.replay_frame(offset, frame),
            false => Err(io::Error::from(io::ErrorKind::Interrupted).into()),
        })?;
        rebuilt.update_index()?;
        let head = self.head.lock().clone();
        self.commit_head(&rebuilt.get_index(), head)?;
        *self.incomplete_rounds.lock() = None;
        *self.index.write() = rebuilt.get_index();
        drop(guard);
        self.note_incomplete_rounds(0, &may_continue);
        Ok(())
    }

    pub(super) fn get_checkpoint(&self) -> ReplayCheckpoint {
        let Snapshot { ledger, reporting_state, activation_rounds, coverage, .. } =
            self.head.lock().snapshot.clone();
        ReplayCheckpoint { ledger, reporting_state, activation_rounds, coverage }
    }

    /// Returns whether the log has grown so far past the index that [`Self::update_index`] is due.
    pub fn is_index_overdue(&self) -> bool {
        let head = self.head.lock();
        head.snapshot.log_length - head.indexed_length >= MAX_UNINDEXED_LENGTH
    }

    pub(super) fn replay_frame(&self, offset: u64, frame: &Frame) -> Result<(), StorageError> {
        self.apply_frame(offset, frame, replay_record)?;
        if self.is_index_overdue() { self.update_index() } else { Ok(()) }
    }

    /// Makes a durable frame visible. `get_result` is called for each record that extends the ledger.
    pub(super) fn apply_frame(
        &self,
        offset: u64,
        frame: &Frame,
        mut get_result: impl FnMut(&LedgerState, &Item) -> Result<RecordResult, StorageError>,
    ) -> Result<(), StorageError> {
        let items = frame.parse_items(offset)?;
        let mut head = self.head.lock();
        for item in &items {
            let (snapshot, Item { key, location, value }) = (&mut head.snapshot, *item);
            match key {
                Key::Journal(round) => snapshot.journal.push((round, location)),
                Key::ReportingState => {
                    snapshot.set_reporting_state(decode_value(value, location)?);
                }
                Key::Transaction(round, id) if round > snapshot.ledger.get_round() => {
                    snapshot.open_transactions.insert((round, id), location);
                }
                Key::Transaction(round, id) => {
                    head.unindexed.transactions.entry(round).or_default().insert(id, location);
                }
                Key::Record(round) => {
                    if round == snapshot.ledger.get_round() + 1 {
                        let (record, state) = get_result(&snapshot.ledger, item)?;
                        snapshot.add_activation_round(&record.record);
                        snapshot.ledger = state;
                        head.close_round(&record.record);
                    } else {
                        let FinalRecord { record, .. } = decode_value(value, location)?;
                        if snapshot.coverage.lacks_record(round) {
                            snapshot.coverage.add_record(round);
                            snapshot.add_activation_round(&record);
                        }
                        head.close_round(&record);
                    }
                    head.unindexed.locations.insert((round, Kind::Record), location);
                }
                Key::Header(round) => {
                    head.unindexed.locations.insert((round, Kind::Header), location);
                }
                Key::Transition(round) => {
                    head.unindexed.locations.insert((round, Kind::Transition), location);
                }
                Key::AdoptedState => snapshot.adopt_state(decode_value(value, location)?),
                Key::SkippedRound => {
                    snapshot.coverage.skipped_round = decode_value(value, location)?
                }
                Key::ReplayCheckpoint => head.apply_checkpoint(decode_value(value, location)?),
            }
        }
        head.snapshot.log_length = offset + frame.get_length();
        Ok(())
    }
}

impl Head {
    /// Moves the transactions that `record` lists from the snapshot to history.
    fn close_round(&mut self, record: &Record) {
        let round = record.header.round;
        self.close_transactions(round - 1);
        self.max_record_round = self.max_record_round.max(round);
        let Snapshot { ledger, journal, open_transactions, .. } = &mut self.snapshot;
        let ids = record.entries.iter().map(|entry| entry.header.compute_id());
        let locations = ids.filter_map(|id| Some((id, *open_transactions.get(&(round, id))?)));
        self.unindexed.transactions.entry(round).or_default().extend(locations);
        open_transactions.retain(|(other_round, _), _| *other_round != round);
        // After a gap, the validator may have to open these rounds again, if its peers still have.
        let closed_round = ledger.get_round().max(round.saturating_sub(ACTIVATION_DELAY));
        journal.retain(|(other_round, _)| *other_round > closed_round);
    }

    fn apply_checkpoint(&mut self, checkpoint: ReplayCheckpoint) {
        let (round, snapshot) = (checkpoint.ledger.get_round(), &mut self.snapshot);
        // The run that wrote it may have skipped a record that is readable now.
        if round >= snapshot.ledger.get_round() {
            (snapshot.ledger, snapshot.activation_rounds) =
                (checkpoint.ledger, checkpoint.activation_rounds);
            snapshot.coverage = checkpoint.coverage;
            snapshot.set_reporting_state(checkpoint.reporting_state);
        }
        snapshot.journal.clear();
        self.close_transactions(round);
    }

    /// Removes the transactions up to `last_round` from the open ones. After a gap, a backfilled
    /// transaction is among them although its record preceded it, and it moves to history.
    fn close_transactions(&mut self, last_round: Round) {
        let Snapshot { open_transactions, coverage, .. } = &mut self.snapshot;
        // Only its record can show which transactions of a skipped round to keep.
        let is_closed = |round| round <= last_round && !coverage.lacks_record(round);
        let closed = open_transactions.extract_if(.., |(round, _), _| is_closed(*round));
        for ((round, id), location) in closed {
            if round <= self.max_record_round {
                self.unindexed.transactions.entry(round).or_default().insert(id, location);
            }
        }
    }
}

impl Snapshot {
    pub(super) fn has_record(&self, round: Round) -> bool {
        (1..=self.ledger.get_round()).contains(&round) && !self.coverage.lacks_record(round)
    }

    fn adopt_state(&mut self, state: LedgerState) {
        // The run that wrote it may have skipped records that are readable now.
        if state.get_round() > self.ledger.get_round() {
            self.coverage.add_state(self.ledger.get_round(), &state);
            self.ledger = state;
        }
    }

    fn add_activation_round(&mut self, record: &Record) {
        let activation_round = record.header.round + ACTIVATION_DELAY;
        if record.header.scheduled_configuration_hash.is_some()
            && let Err(index) = self.activation_rounds.binary_search(&activation_round)
        {
            self.activation_rounds.insert(index, activation_round);
        }
    }

    /// After a gap the replica reports from the gap on again, but recovery needs the highest round.
    fn set_reporting_state(&mut self, state: ReportingState) {
        let reported_round = state.reported_round.max(self.reporting_state.reported_round);
        self.reporting_state = ReportingState { reported_round, ..state };
    }
}
