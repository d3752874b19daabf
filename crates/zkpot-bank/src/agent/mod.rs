//! Registers, proves, submits and checks inclusion in every round, unattended.
//!
//! | Module | Job |
//! | --- | --- |
//! | `supervisor` | follows the ledger once for all banks, and reports their events |
//! | `hosting` | opens and closes the bank of a subdirectory |
//! | `bank_agent` | decides which of one bank's `steps` are due |
//! | `bank_files` | follows one bank's key and model files |
//! | `identity` | chooses the key of the connections |
//!
//! Every step is a task whose polls may block, so one that waits for the validators or for a file delays
//! no other round and no other bank.

mod bank_agent;
mod bank_files;
mod bank_tasks;
mod event;
mod event_sink;
mod hosting;
mod identity;
mod ledger_steps;
mod missed_rounds;
mod state;
mod steps;
mod supervisor;
mod unchecked_rounds;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use zkpot_client::Session;
use zkpot_files::describe_io;
use zkpot_ledger::Round;
use zkpot_secrets::KeyCache;

use self::bank_files::OpenedBank;
pub use self::event::{BankEvent, Event, Step};
use self::event_sink::EventSink;
use self::state::AgentState;
use self::supervisor::Supervisor;
use crate::shared::SharedState;
use crate::{Bank, BankError};

/// The blocking threads that a runtime should allow an [`Agent`]. Each hung file occupies one.
pub const MAX_BLOCKING_THREAD_COUNT: usize = 16_384;

const KEY_CACHE_FILE: &str = "file-keys.age";

enum Banks {
    Lone(Box<OpenedBank>),
    /// The directory with a subdirectory for each, and the keys of their files that have the agent's passphrase.
    Hosted(PathBuf, Option<KeyCache>),
}

/// Starts rayon's global pool, which gets only one attempt. In a round, other threads may have reached the
/// process's limit, and every later proof would then panic.
fn start_global_pool() -> Result<(), BankError> {
    match rayon::ThreadPoolBuilder::new().build_global() {
        // The error of a pool that has already started has no source.
        Err(error) if std::error::Error::source(&error).is_some() => Err(error.into()),
        _ => Ok(()),
    }
}

/// Takes part in every round, for one bank or for all those in a directory.
pub struct Agent {
    session: Arc<Session>,
    shared: Arc<SharedState>,
    banks: Banks,
    unwritten_event_count: Arc<AtomicUsize>,
}

impl Agent {
    /// Creates the agent of `bank`. It reads the model at `model_path`, without connecting.
    pub fn new(bank: Bank, model_path: &Path) -> Result<Self, BankError> {
        start_global_pool()?;
        let (session, shared) = (Arc::clone(&bank.session), Arc::clone(&bank.shared));
        let banks = Banks::Lone(Box::new(OpenedBank::read_files(bank, model_path)?));
        session.get_keyring().disable_prompt();
        Ok(Self { session, shared, banks, unwritten_event_count: Arc::default() })
    }

    /// Creates the agent of every subdirectory of `bank_directory` that has a `bank.key` and a `model.zkm`,
    /// without reading those. `session` may be any member's. It supplies the connections, and stores the
    /// configurations and benchmarks.
    pub fn for_processor(session: Session, bank_directory: &Path) -> Result<Self, BankError> {
        fs::read_dir(bank_directory).map_err(describe_io(bank_directory))?;
        start_global_pool()?;
        session.get_keyring().disable_prompt();
        let key_cache =
            KeyCache::open(session.get_keyring(), session.get_state_path(KEY_CACHE_FILE));
        Ok(Self {
            session: Arc::new(session.into_processor()),
            shared: SharedState::new(true),
            banks: Banks::Hosted(bank_directory.to_owned(), key_cache),
            unwritten_event_count: Arc::default(),
        })
    }

    /// Returns whether it hosts the banks of a directory.
    pub fn is_processor(&self) -> bool {
        self.shared.is_processor
    }

    /// Returns this agent for a `report_event` that queues events, and keeps `count` at the number that
    /// it has yet to write. A result counts as reported only once it is written.
    pub fn with_unwritten_event_count(self, count: Arc<AtomicUsize>) -> Self {
        Self { unwritten_event_count: count, ..self }
    }

    /// Runs until `last_round` is final and checked. A failed step is reported and repeated, so only
    /// a failure of `report_event` ends it earlier, or a key that is still refused one round later.
    pub async fn run_banks<E>(
        self,
        last_round: Round,
        report_event: impl FnMut(BankEvent) -> Result<(), E>,
    ) -> Result<(), E> {
        let (events, receiver) = EventSink::new(self.unwritten_event_count);
        let state = AgentState::new(self.session, self.shared, events, last_round);
        let supervisor = match self.banks {
            Banks::Lone(bank) => Supervisor::start_lone(state, *bank),
            Banks::Hosted(directory, key_cache) => {
                Supervisor::start_hosting(state, directory, key_cache)
            }
        };
        supervisor.run(receiver, report_event).await
    }

    /// Like [`Agent::run_banks`], without the names of hosted banks.
    pub async fn run_rounds<E>(
        self,
        last_round: Round,
        mut report_event: impl FnMut(Event) -> Result<(), E>,
    ) -> Result<(), E> {
        self.run_banks(last_round, |event| report_event(event.event)).await
    }
}
