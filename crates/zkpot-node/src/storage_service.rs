//! The threads that perform the replica's writes and reads.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::time::{Duration, Instant};

use zkpot_consensus::{Event, HistoryReader, Read, TransientReadError, Write};
use zkpot_ledger::{FinalHeader, FinalRecord, Round, Settings, Transaction, TransactionId};
use zkpot_storage::{Repair, StorageError, Store, StoreWriter};

use crate::NodeError;
use crate::intake::inbox::Inbox;
use crate::metrics::Metrics;
use crate::process::supervisor::Supervisor;

/// How long after a record the index is updated, so that it does not share the disk with the
/// commits that finality and the next receipts wait for on all validators at once.
const INDEX_DELAY: Duration = Duration::from_secs(2);
/// The log's reserve grows by a step whenever there has been no commit for this long.
const RESERVE_DELAY: Duration = Duration::from_millis(200);
const READER_THREAD_COUNT: usize = 2;

enum Commit {
    Writes(Vec<Write>),
    /// The sender is notified once the repair is durable.
    Repair(Repair, SyncSender<()>),
}

/// A background thread's handle of the writer thread.
pub(crate) struct RepairWriter(SyncSender<Commit>);

impl RepairWriter {
    /// Waits until `repair` is durable. Returns `None` if the writer has failed.
    pub fn commit_repair(&self, repair: Repair) -> Option<()> {
        let (sender, receiver) = mpsc::sync_channel(1);
        self.0.send(Commit::Repair(repair, sender)).ok()?;
        receiver.recv().ok()
    }
}

/// The driver's handle of the storage threads, which end when it is dropped.
pub(crate) struct StorageService {
    batches: SyncSender<Commit>,
    reads: mpsc::Sender<Read>,
}

impl StorageService {
    pub fn start(
        writer: StoreWriter,
        inbox: Inbox,
        metrics: Arc<Metrics>,
        supervisor: &Supervisor,
    ) -> Result<Self, NodeError> {
        let store = Arc::clone(writer.get_store());
        let history = StoredHistory { store: Arc::clone(&store), metrics: Arc::clone(&metrics) };
        // The replica, the repairer and pruning each have one outstanding at most: no send blocks.
        let (batches, batch_receiver) = mpsc::sync_channel(3);
        let (index_requests, index_receiver) = mpsc::sync_channel(1);
        let writer_inbox = inbox.clone();
        supervisor.spawn_thread("storage-writer", move || {
            Ok(run_writer(writer, batch_receiver, &index_requests, &writer_inbox, &metrics)?)
        })?;
        supervisor
            .spawn_thread("storage-index", move || Ok(run_indexer(&store, &index_receiver)?))?;
        let execute =
            move |read: Read| inbox.send_event(Event::ReadCompleted(read.execute(&history)));
        let reads = supervisor.spawn_workers("storage-reader", READER_THREAD_COUNT, execute)?;
        Ok(Self { batches, reads })
    }

    /// Returns `store` as the replica reads it, for another thread that may block.
    pub fn create_history(
        store: Arc<Store>,
        metrics: Arc<Metrics>,
    ) -> impl HistoryReader + Send + Sync {
        StoredHistory { store, metrics }
    }

    /// Starts a commit. If it fails, the validator stops without [`Event::WriteCompleted`].
    pub fn start_write(&self, writes: Vec<Write>) {
        // The writer ends early only after it has reported its failure to the supervisor.
        let _ = self.batches.send(Commit::Writes(writes));
    }

    pub fn create_repair_writer(&self) -> RepairWriter {
        RepairWriter(self.batches.clone())
    }

    pub fn start_read(&self, read: Read) {
        // Likewise for the readers.
        let _ = self.reads.send(read);
    }
}

fn run_writer(
    mut writer: StoreWriter,
    commits: Receiver<Commit>,
    index_requests: &SyncSender<()>,
    inbox: &Inbox,
    metrics: &Metrics,
) -> Result<(), StorageError> {
    loop {
        let step = writer.find_reserve_step();
        let commit = match commits.recv_timeout(step.map_or(Duration::MAX, |_| RESERVE_DELAY)) {
            Ok(commit) => commit,
            Err(RecvTimeoutError::Timeout) => {
                writer = writer.extend_reserve(step.unwrap_or_default())?;
                continue;
            }
            Err(RecvTimeoutError::Disconnected) => break,
        };
        let has_history = match commit {
            Commit::Writes(writes) => {
                let start = Instant::now();
                let has_record = writes.iter().any(|write| {
                    matches!(write, Write::Record { .. } | Write::EarlierRecord { .. })
                });
                writer =
                    writer.commit_writes(writes, || inbox.send_event(Event::WriteCompleted))?;
                metrics.commit_seconds.observe(start.elapsed().as_secs_f64());
                has_record
            }
            Commit::Repair(repair, completion) => {
                writer = writer.commit_repair(repair)?;
                let _ = completion.send(());
                true
            }
        };
        if has_history || writer.get_store().is_index_overdue() {
            // A full channel already holds a request.
            let _ = index_requests.try_send(());
        }
    }
    // This is the last moment at which the journal is in memory.
    if !writer.get_store().is_head_intact()? {
        writer = writer.commit_repair(Repair::ReplayCheckpoint)?;
        let _ = index_requests.try_send(());
    }
    writer.close()
}

fn run_indexer(store: &Store, requests: &Receiver<()>) -> Result<(), StorageError> {
    while requests.recv().is_ok() {
        let due_time = Instant::now() + INDEX_DELAY;
        let get_remaining = || due_time.checked_duration_since(Instant::now());
        while let Some(remaining) = get_remaining() {
            if requests.recv_timeout(remaining) == Err(RecvTimeoutError::Disconnected) {
                break;
            }
        }
        match store.update_index() {
            // The repairer rebuilds it.
            Err(error @ StorageError::DamagedIndex(_)) => tracing::error!(%error),
            result => result?,
        }
    }
    Ok(())
}

/// Tells the operator about a value that cannot be read. The rest of the ledger stays available.
pub(crate) fn report_damage(error: &StorageError, metrics: &Metrics) {
    if error.is_transient() {
        return tracing::warn!(%error, "cannot read from the data directory at present");
    }
    metrics.storage_read_errors.inc();
    tracing::error!(%error, "cannot read from the data directory");
}

#[derive(Clone)]
struct StoredHistory {
    store: Arc<Store>,
    metrics: Arc<Metrics>,
}

impl StoredHistory {
    fn unwrap_or_report<T: Default>(&self, result: Result<T, StorageError>) -> T {
        result.inspect_err(|error| report_damage(error, &self.metrics)).unwrap_or_default()
    }
}

impl HistoryReader for StoredHistory {
    fn read_record(&self, round: Round) -> Option<Arc<FinalRecord>> {
        self.unwrap_or_report(self.store.read_record(round)).map(Arc::new)
    }

    fn read_header(&self, round: Round) -> Option<FinalHeader> {
        self.unwrap_or_report(self.store.read_header(round))
    }

    fn list_activation_rounds(&self) -> Vec<Round> {
        [vec![self.store.get_genesis().activation_round], self.store.get_activation_rounds()]
            .concat()
    }

    fn read_settings(&self, activation_round: Round) -> Option<Settings> {
        let genesis = self.store.get_genesis();
        if activation_round == genesis.activation_round {
            return Some(Settings::clone(genesis));
        }
        let transition = self.store.read_transition::<(FinalHeader, Settings)>(activation_round);
        self.unwrap_or_report(transition.map(|(_, settings)| Some(settings)))
    }

    fn read_transaction(&self, round: Round, id: TransactionId) -> Option<Transaction> {
        self.try_read_transaction(round, id).ok()?
    }

    fn try_read_transaction(
        &self,
        round: Round,
        id: TransactionId,
    ) -> Result<Option<Transaction>, TransientReadError> {
        match self.store.read_transaction(round, id) {
            Err(StorageError::PrunedProof { .. }) => Ok(None),
            Err(error) if error.is_transient() => {
                report_damage(&error, &self.metrics);
                Err(TransientReadError)
            }
            result => Ok(self.unwrap_or_report(result)),
        }
    }
}
