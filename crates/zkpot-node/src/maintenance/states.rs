//! The ledger state at the end of each period, from which audits start, and the members of its rounds.
//!
//! One thread of low priority derives the states from the stored records. That covers new rounds, the
//! directories of earlier releases, the rounds before an adopted state, and damaged files alike.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use zkpot_files::{Access, FileError, FileErrorKind, FileFormat, IfExists, create_directory};
use zkpot_ledger::{Digest, LedgerState, RecordError, RecordHash, Round, Settings};
use zkpot_storage::Store;

use crate::maintenance::mailbox::Mailbox;
use crate::maintenance::member_log::MemberLog;
use crate::process::supervisor::Supervisor;
use crate::process::threads::{BACKGROUND_NICENESS, lower_thread_priority};
use crate::{NodeError, StorageError};

/// How often the thread looks for a new record.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after a failure.
const RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// A state in the forms in which it is served.
#[derive(BorshDeserialize)]
pub(crate) struct StateFile {
    record_hash: RecordHash,
    pub hash: Digest,
    pub encoding: Vec<u8>,
    /// The members of the period's rounds. A file without any has format version 1, which lacks this.
    members: MemberLog,
}

impl BorshSerialize for StateFile {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        (self.record_hash, self.hash, &self.encoding).serialize(writer)?;
        if self.members.is_empty() { Ok(()) } else { self.members.serialize(writer) }
    }
}

impl FileFormat for StateFile {
    const NAME: &'static str = "ledger state";
    const MAGIC: [u8; 8] = *b"ZKPOTEOP";
    const VERSION: u32 = 2;
    const MAX_LENGTH: u64 = 4 << 30;

    fn get_version(&self) -> u32 {
        if self.members.is_empty() { 1 } else { Self::VERSION }
    }

    fn decode_older_version(_version: u32, content: &[u8]) -> Result<Self, FileErrorKind> {
        let (record_hash, hash, encoding) = borsh::from_slice(content)?;
        Ok(Self { record_hash, hash, encoding, members: MemberLog::default() })
    }
}

#[derive(Debug, thiserror::Error)]
enum DerivationError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Record(#[from] RecordError),
    #[error("cannot create the directory: {0}")]
    Directory(#[from] std::io::Error),
}

pub(crate) struct PeriodStates {
    directory: PathBuf,
    store: Arc<Store>,
    /// Whether a file was removed since the thread last looked for the first missing one.
    has_removed_file: AtomicBool,
    /// The round up to which the thread has written or found every file.
    derived_round: AtomicU64,
    damage_count: AtomicU64,
    /// The members of the period that the thread is replaying.
    members: Mutex<MemberLog>,
}

impl PeriodStates {
    pub fn new(directory: PathBuf, store: Arc<Store>) -> Self {
        Self {
            directory,
            store,
            has_removed_file: false.into(),
            derived_round: 0.into(),
            damage_count: 0.into(),
            members: Mutex::default(),
        }
    }

    /// Returns the state after `round`, if it is stored. A damaged or deleted file is derived again.
    pub fn read_state(&self, round: Round) -> Option<StateFile> {
        let path = self.get_path(round);
        self.store.get_genesis().get_periods().is_last_round(round).then_some(())?;
        let is_derived = (1..=self.derived_round.load(Ordering::SeqCst)).contains(&round);
        if !path.exists() {
            self.damage_count.fetch_add(is_derived.into(), Ordering::Relaxed);
            self.has_removed_file.fetch_or(is_derived, Ordering::SeqCst);
            return None;
        }
        let discard_file = |error: StorageError| {
            if error.is_transient() {
                return tracing::warn!(%error, "cannot read a stored state at present");
            }
            tracing::error!(%error, "a stored state is damaged; deriving it again");
            self.damage_count.fetch_add(1, Ordering::Relaxed);
            self.remove_file(round);
        };
        let file = StateFile::read_file(&path).map_err(|error| discard_file(error.into())).ok()?;
        // A file of another history can remain after a restore of only the log.
        let header = self.store.read_header(round).ok()??.header;
        if header.compute_hash() != file.record_hash {
            self.remove_file(round);
            return None;
        }
        Some(file)
    }

    /// Returns settings with the members of `round`, if they have been derived. The caller compares their hash.
    pub fn rebuild_members(&self, round: Round) -> Option<Settings> {
        let (genesis, replayed) = (self.store.get_genesis(), self.members.lock().clone());
        let round_count = genesis.get_periods().get_round_count();
        let file = self.read_state(round.checked_next_multiple_of(round_count)?);
        file.map_or(replayed, |file| file.members).rebuild_members(genesis, round)
    }

    /// Returns how many reads have found a damaged or deleted file since the last call.
    pub fn take_damage_count(&self) -> u64 {
        self.damage_count.swap(0, Ordering::Relaxed)
    }

    /// Starts the thread, which runs until [`Mailbox::request_stop`].
    pub fn start_thread(
        self: Arc<Self>,
        mailbox: Arc<Mailbox>,
        supervisor: &Supervisor,
    ) -> Result<(), NodeError> {
        supervisor.spawn_thread("storage-states", move || {
            lower_thread_priority(BACKGROUND_NICENESS);
            let (mut state, mut pause) = (None, Duration::ZERO);
            while mailbox.sleep_for(pause).is_some() {
                pause = self.apply_next_record(&mut state).unwrap_or_else(|error| {
                    tracing::error!(%error, "cannot derive the state at the end of a period");
                    state = None;
                    RETRY_INTERVAL
                });
            }
            Ok(())
        })
    }

    /// Advances `state` by one record, and returns the pause before the next call.
    fn apply_next_record(
        &self,
        state: &mut Option<LedgerState>,
    ) -> Result<Duration, DerivationError> {
        if self.has_removed_file.swap(false, Ordering::SeqCst) {
            *state = None;
        }
        let Some(current) = state else {
            *state = self.load_base_state();
            *self.members.lock() = MemberLog::default();
            return Ok(if state.is_some() { Duration::ZERO } else { POLL_INTERVAL });
        };
        self.derived_round.store(current.get_round(), Ordering::SeqCst);
        let (round, periods) = (current.get_round() + 1, self.store.get_genesis().get_periods());
        self.members.lock().add_round(self.store.get_genesis(), round, current.get_configuration());
        // A failed read has told the repairer of the damage.
        let Ok(Some(final_record)) = self.store.read_record(round) else {
            return Ok(POLL_INTERVAL);
        };
        *current = current.apply_record(&final_record.record)?;
        if periods.is_last_round(round) {
            let encoding = borsh::to_vec(current).expect("a state has a total Borsh encoding");
            let file = StateFile {
                record_hash: current.get_record_hash(),
                hash: current.compute_hash(),
                encoding,
                members: self.members.lock().clone(),
            };
            create_directory(&self.directory, Access::OwnerOnly)?;
            file.write_file(&self.get_path(round), IfExists::Replace)?;
            *self.members.lock() = MemberLog::default();
            if self.get_path(round + periods.get_round_count()).exists() {
                *state = None;
            }
        }
        Ok(Duration::ZERO)
    }

    /// Returns the state before the first period that has no file, unless it cannot be read.
    fn load_base_state(&self) -> Option<LedgerState> {
        let genesis = self.store.get_genesis();
        let last_rounds = (0..).map(|period| *genesis.get_periods().get_rounds(period).end());
        let is_stored =
            |round: &Round| self.store.has_record(*round) && self.get_path(*round).exists();
        let Some(round) = last_rounds.take_while(is_stored).last() else {
            return Some(LedgerState::from_genesis(Arc::clone(genesis)));
        };
        borsh::from_slice(&self.read_state(round)?.encoding)
            .inspect_err(|_| self.remove_file(round))
            .ok()
    }

    fn remove_file(&self, round: Round) {
        if fs::remove_file(self.get_path(round)).is_ok() {
            self.has_removed_file.store(true, Ordering::SeqCst);
        }
    }

    fn get_path(&self, round: Round) -> PathBuf {
        self.directory.join(round.to_string())
    }
}
