//! Turns the replica's writes, and repairs, into log frames.

use std::sync::Arc;

use zkpot_consensus::Write;
use zkpot_ledger::{Configuration, FinalRecord, Round, Transaction, TransactionId};

use super::gap_tracker::GapTracker;
use super::index::Index;
use super::index_copy::restore_index_copy;
use super::log::{Frame, Key, LogWriter, encode_value};
use super::replay::{RecordResult, replay_record};
use super::{Packs, PruningState, StorageError, Store, StoreFiles};

/// The log's reserve holds a round's submissions, up to [`MAX_RESERVE_LENGTH`].
const RESERVE_LENGTH_PER_BANK: usize = 16 << 10;
/// A larger round has larger commits, so each submission pays less for the file's growth.
const MAX_RESERVE_LENGTH: usize = 16 << 20;
/// The reserve grows in steps, because a commit may have to wait for one.
const RESERVE_STEP_COUNT: usize = 16;

/// A new copy of damaged data, which the caller has verified.
pub enum Repair {
    /// The ledger state and the journal, from memory. A replay needs nothing before them.
    ReplayCheckpoint,
    /// A final record, and the configuration that it schedules.
    Record(Box<FinalRecord>, Option<Arc<Configuration>>),
    /// Transactions that the record of a final round lists.
    Transactions(Round, Vec<(TransactionId, Transaction)>),
}

/// The only handle that changes a [`Store`]. A failed commit consumes it.
pub struct StoreWriter {
    store: Arc<Store>,
    log: LogWriter,
    /// A copy of the encoded journal entries, because no peer can repair them.
    journal: Vec<(Round, Vec<u8>)>,
}

impl StoreWriter {
    /// Opens the store and replays the log that the index does not cover, or the whole log if the
    /// index is damaged.
    pub fn open(files: StoreFiles, genesis: Arc<Configuration>) -> Result<Self, StorageError> {
        let packs = Arc::new(Packs::open(Arc::clone(&files.packs), genesis.get_periods())?);
        let replay = |index| {
            let (log, boundary) = (&*files.log, PruningState::load(&packs, &index)?.current);
            restore_index_copy(&index, &packs, (log, &files.frame_key), boundary, || true)?;
            let pruning_state = PruningState::load(&packs, &index)?;
            let store =
                Store::open(&files.log, &files.frame_key, &packs, &genesis, index, pruning_state)?;
            Self::replay_log(&files, store)
        };
        match Index::open(Arc::clone(&files.index)).and_then(replay) {
            Err(StorageError::DamagedIndex(cause)) => {
                tracing::warn!(cause, "the index is damaged; rebuilding it from the log");
                replay(Index::create(Arc::clone(&files.index))?)
            }
            result => result,
        }
    }

    fn replay_log(files: &StoreFiles, mut store: Store) -> Result<Self, StorageError> {
        let (log, watermark) = (Arc::clone(&files.log), Arc::clone(&files.watermark));
        let indexed_length = store.head.lock().indexed_length;
        let (indexed_round, _) = store.get_last_record();
        let mut gap_tracker = GapTracker::new(indexed_length);
        let (log, is_intact) = LogWriter::recover(
            log,
            &files.frame_key,
            watermark,
            indexed_length,
            |offset, frame| {
                gap_tracker.observe_frame(offset, frame)?;
                store.replay_frame(offset, frame)
            },
        )?;
        if !is_intact {
            log.sync_watermark()?;
            store.record_open_damage();
            store.note_incomplete_rounds(indexed_round, || true);
            *store.replay_damage_count.lock() += 1;
        }
        let journal = store.read_journal()?;
        let head = store.head.get_mut();
        let final_round = head.max_record_round.max(head.snapshot.ledger.get_round());
        store.has_lost_journal_entries = journal.len() < head.snapshot.journal.len()
            || gap_tracker.may_lack_journal_entries(files.log.get_length()?, final_round);
        store.save_index_copy()?;
        Ok(Self { journal, store: Arc::new(store), log })
    }

    /// Returns the readable side, which shows each completed commit.
    pub fn get_store(&self) -> &Arc<Store> {
        &self.store
    }

    /// Applies `writes` atomically, and calls `acknowledge` as soon as they are durable.
    pub fn commit_writes(
        mut self,
        writes: Vec<Write>,
        acknowledge: impl FnOnce(),
    ) -> Result<Self, StorageError> {
        if !writes.is_empty() {
            // The journal has the first copy, and a failing disk stops the commit.
            if let Err(error) = self.store.write_stop_entries(&writes) {
                tracing::error!(%error, "cannot store the second copy of a stop of reporting");
            }
            let EncodedWrites { mut frame, journal, results } = encode_writes(writes);
            let offset = self.commit_frame(&mut frame)?;
            self.journal.extend(journal);
            let (previous_round, _) = self.store.get_last_record();
            let mut results = results.into_iter();
            self.store.apply_frame(offset, &frame, |_, _| {
                Ok(results.next().expect("encode_writes returns one result per record"))
            })?;
            let (last_round, _) = self.store.get_last_record();
            if last_round > previous_round {
                self.journal.retain(|(round, _)| *round > last_round);
            }
        }
        acknowledge();
        self.log.write_watermark()?;
        Ok(self)
    }

    /// Appends `repair`, whose values replace the earlier copies.
    pub fn commit_repair(mut self, repair: Repair) -> Result<Self, StorageError> {
        let mut frame = Frame::new();
        match repair {
            Repair::ReplayCheckpoint => frame = self.encode_checkpoint(),
            Repair::Record(record, scheduled) => add_record(&mut frame, &record, scheduled),
            Repair::Transactions(round, transactions) => {
                for (id, transaction) in transactions {
                    frame.add_item(Key::Transaction(round, id), &encode_value(&transaction));
                }
            }
        }
        let offset = self.commit_frame(&mut frame)?;
        self.store.apply_frame(offset, &frame, replay_record)?;
        self.log.sync_watermark()?;
        Ok(self)
    }

    /// Returns the bytes that [`Self::extend_reserve`] would add, unless the reserve is complete.
    pub fn find_reserve_step(&self) -> Option<usize> {
        let target = MAX_RESERVE_LENGTH.min(self.store.count_banks() * RESERVE_LENGTH_PER_BANK);
        let step = target / RESERVE_STEP_COUNT;
        (self.log.get_reserve_length() + (step as u64) < target as u64).then_some(step)
    }

    /// Makes later commits faster. It leaves a truncated log to the next commit.
    pub fn extend_reserve(mut self, length: usize) -> Result<Self, StorageError> {
        match self.log.extend_reserve(length) {
            Ok(()) | Err(StorageError::DamagedLog { .. }) => Ok(self),
            Err(error) => Err(error),
        }
    }

    /// Frees the log's preallocated space, after its last commit.
    pub fn close(self) -> Result<(), StorageError> {
        Ok(self.log.discard_reserve()?)
    }

    /// If the log has lost its end, the journal is stored again before `frame`.
    fn commit_frame(&mut self, frame: &mut Frame) -> Result<u64, StorageError> {
        loop {
            match self.log.commit_frame(frame) {
                Err(StorageError::DamagedLog { .. }) => self.store.record_open_damage(),
                result => return result,
            }
            self.log.restore_length()?;
            let mut checkpoint = self.encode_checkpoint();
            let offset = self.log.commit_frame(&mut checkpoint)?;
            self.store.apply_frame(offset, &checkpoint, replay_record)?;
        }
    }

    fn encode_checkpoint(&self) -> Frame {
        let mut frame = Frame::new();
        frame.add_item(Key::ReplayCheckpoint, &encode_value(&self.store.get_checkpoint()));
        self.journal.iter().for_each(|(round, value)| frame.add_item(Key::Journal(*round), value));
        frame
    }
}

struct EncodedWrites {
    frame: Frame,
    journal: Vec<(Round, Vec<u8>)>,
    results: Vec<RecordResult>,
}

fn encode_writes(writes: Vec<Write>) -> EncodedWrites {
    let (mut frame, mut journal, mut results) = (Frame::new(), Vec::new(), Vec::new());
    for write in writes {
        match write {
            Write::Journal(round, entry) => {
                let value = encode_value(&entry);
                frame.add_item(Key::Journal(round), &value);
                journal.push((round, value));
            }
            Write::Transaction(round, id, transaction) => {
                frame.add_item(Key::Transaction(round, id), &encode_value(&transaction))
            }
            Write::ReportingState(reporting_state) => {
                frame.add_item(Key::ReportingState, &encode_value(&reporting_state));
            }
            // A transaction is indexed only if the record lists it, which discards the others.
            Write::Record { record, state, discarded_transactions: _ } => {
                add_record(&mut frame, &record, state.get_scheduled_configuration().cloned());
                results.push((record, state));
            }
            Write::State(state) => frame.add_item(Key::AdoptedState, &encode_value(&state)),
            Write::EarlierRecord { record, scheduled } => {
                add_record(&mut frame, &record, scheduled)
            }
            Write::SkippedRound(round) => frame.add_item(Key::SkippedRound, &encode_value(&round)),
        }
    }
    EncodedWrites { frame, journal, results }
}

fn add_record(frame: &mut Frame, record: &FinalRecord, scheduled: Option<Arc<Configuration>>) {
    let (round, final_header) = (record.record.header.round, record.to_final_header());
    frame.add_value(Key::Record(round), record);
    frame.add_item(Key::Header(round), &encode_value(&final_header));
    if let Some(configuration) = scheduled {
        let key = Key::Transition(configuration.activation_round);
        // The encoding is that of a `ConfigurationTransition`.
        frame.add_item(key, &encode_value(&(final_header, configuration.select_hashed())));
    }
}
