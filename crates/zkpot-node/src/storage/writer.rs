//! Turns the replica's writes into log frames, and frames into the store's state.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use zkpot_consensus::{ReportingState, Write};
use zkpot_ledger::{
    Configuration, ConfigurationTransition, FinalRecord, LedgerState, TransactionId,
};

use super::index::{Index, IndexChanges, Kind, Snapshot, TransactionLocations};
use super::log::{Frame, Item, Key, LogWriter, encode_value};
use super::{Head, StorageError, Store, StoreFiles, decode_value};

/// The index is updated once it lags by this many bytes of log, even if no round has ended.
const MAX_UNINDEXED_LENGTH: u64 = 256 << 20;

/// The only handle that changes a [`Store`]. A failed commit consumes it.
pub(crate) struct StoreWriter {
    store: Arc<Store>,
    log: LogWriter,
}

impl StoreWriter {
    /// Opens the store and replays the log that the index does not cover.
    pub fn open(files: StoreFiles, genesis: Arc<Configuration>) -> Result<Self, StorageError> {
        let (index, snapshot) = open_index(&files)?;
        let snapshot = snapshot.unwrap_or_else(|| Snapshot {
            log_length: 0,
            ledger: LedgerState::from_genesis(genesis),
            reporting_state: ReportingState::default(),
            journal: Vec::new(),
            open_transactions: BTreeMap::new(),
            activation_rounds: Vec::new(),
        });
        let indexed_length = snapshot.log_length;
        let head =
            Mutex::new(Head { snapshot, unindexed: IndexChanges::default(), indexed_length });
        let store = Arc::new(Store { log: Arc::clone(&files.log), index, head });
        let log =
            LogWriter::recover(files.log, files.watermark, indexed_length, |offset, frame| {
                store.apply_frame(offset, frame, replay_record)?;
                if store.is_index_overdue() { store.update_index() } else { Ok(()) }
            })?;
        Ok(Self { store, log })
    }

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
            let (mut frame, results) = encode_writes(writes);
            let offset = self.log.commit_frame(&mut frame)?;
            let mut results = results.into_iter();
            self.store.apply_frame(offset, &frame, |_, _| {
                Ok(results.next().expect("encode_writes returns one result per record"))
            })?;
        }
        acknowledge();
        self.log.write_watermark()?;
        Ok(self)
    }
}

/// Opens the index. One that cannot be read is emptied, so that the whole log is replayed.
fn open_index(files: &StoreFiles) -> Result<(Index, Option<Snapshot>), StorageError> {
    let open = || {
        let index = Index::open(Arc::clone(&files.index))?;
        let snapshot = index.read_snapshot()?;
        Ok((index, snapshot))
    };
    match open() {
        Err(StorageError::DamagedIndex(cause)) => {
            tracing::warn!(cause, "the index is damaged; rebuilding it from the log");
            files.index.set_length(0)?;
            open()
        }
        result => result,
    }
}

/// A record, with the state after it.
type RecordResult = (Arc<FinalRecord>, LedgerState);

fn encode_writes(writes: Vec<Write>) -> (Frame, Vec<RecordResult>) {
    let (mut frame, mut results) = (Frame::new(), Vec::new());
    for write in writes {
        match write {
            Write::Journal(round, entry) => {
                frame.add_item(Key::Journal(round), &encode_value(&entry));
            }
            Write::Transaction(round, id, transaction) => {
                frame.add_item(Key::Transaction(round, id), &encode_value(&transaction))
            }
            Write::ReportingState(reporting_state) => {
                frame.add_item(Key::ReportingState, &encode_value(&reporting_state));
            }
            // A transaction is indexed only if the record lists it, which discards the others.
            Write::Record { record, state, discarded_transactions: _ } => {
                let (round, final_header) = (state.get_round(), record.to_final_header());
                frame.add_item(Key::Record(round), &encode_value(&record));
                frame.add_item(Key::Header(round), &encode_value(&final_header));
                if final_header.header.scheduled_configuration_hash.is_some() {
                    let configuration = Arc::clone(state.get_newest_configuration());
                    let key = Key::Transition(configuration.activation_round);
                    let transition = ConfigurationTransition { final_header, configuration };
                    frame.add_item(key, &encode_value(&transition));
                }
                results.push((record, state));
            }
        }
    }
    (frame, results)
}

/// The log holds no ledger state, because the records determine it.
fn replay_record(ledger: &LedgerState, item: &Item) -> Result<RecordResult, StorageError> {
    let record: FinalRecord = decode_value(item.value, item.location)?;
    let state = ledger.apply_record(&record.record);
    let state =
        state.map_err(|error| StorageError::describe_damage(item.location.offset, error))?;
    Ok((Arc::new(record), state))
}

impl Store {
    pub(super) fn is_index_overdue(&self) -> bool {
        let head = self.head.lock();
        head.snapshot.log_length - head.indexed_length >= MAX_UNINDEXED_LENGTH
    }

    /// Makes a durable frame visible. A commit and a replay share this code.
    fn apply_frame(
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
                Key::ReportingState => snapshot.reporting_state = decode_value(value, location)?,
                Key::Transaction(round, id) if round > snapshot.ledger.get_round() => {
                    snapshot.open_transactions.insert((round, id), location);
                }
                Key::Transaction(round, id) => {
                    head.unindexed.transactions.entry(round).or_default().insert(id, location);
                }
                Key::Record(round) => {
                    let result = get_result(&snapshot.ledger, item)?;
                    head.finalize_round(result);
                    head.unindexed.locations.insert((round, Kind::Record), location);
                }
                Key::Header(round) => {
                    head.unindexed.locations.insert((round, Kind::Header), location);
                }
                Key::Transition(round) => {
                    snapshot.activation_rounds.push(round);
                    head.unindexed.locations.insert((round, Kind::Transition), location);
                }
            }
        }
        head.snapshot.log_length = offset + frame.get_length();
        Ok(())
    }
}

impl Head {
    /// Moves a round from the snapshot to history.
    fn finalize_round(&mut self, (record, state): RecordResult) {
        let round = state.get_round();
        let later_transactions =
            self.snapshot.open_transactions.split_off(&(round + 1, TransactionId([0; 32])));
        let transactions =
            std::mem::replace(&mut self.snapshot.open_transactions, later_transactions);
        let ids = record.record.entries.iter().map(|entry| entry.header.compute_id());
        let recorded_transactions: TransactionLocations =
            ids.filter_map(|id| Some((id, *transactions.get(&(round, id))?))).collect();
        self.unindexed.transactions.insert(round, recorded_transactions);
        self.snapshot.journal.retain(|(entry_round, _)| *entry_round > round);
        self.snapshot.ledger = state;
    }
}
