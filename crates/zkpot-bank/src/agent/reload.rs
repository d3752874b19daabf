//! Reads the key and model files again. A replaced encrypted file needs a key derivation, which
//! runs in the background while the agent continues with the previous key and model.

use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::timeout;
use zkpot_client::{Session, SessionError};
use zkpot_train::ModelFile;

use crate::{Bank, BankError, read_model_file_with_keyring};

/// Enough for any read without a key derivation.
const READ_TIMEOUT: Duration = Duration::from_millis(100);

pub(super) struct Inputs {
    /// `None` if the key is unchanged.
    pub session: Result<Option<Session>, SessionError>,
    pub model_file: Result<ModelFile, BankError>,
}

pub(super) struct Reloader {
    model_path: PathBuf,
    task: Option<JoinHandle<Inputs>>,
}

impl Reloader {
    pub fn new(model_path: &Path) -> Self {
        Self { model_path: model_path.to_owned(), task: None }
    }

    /// Returns `None` if the read continues in the background. A later call returns its result.
    pub async fn read_inputs(&mut self, bank: &Bank) -> Option<Inputs> {
        let task = self.task.get_or_insert_with(|| {
            let (bank, model_path) = (bank.clone(), self.model_path.clone());
            spawn_blocking(move || Inputs {
                session: bank.session.reopen_if_key_changed(),
                model_file: read_model(&bank, &model_path),
            })
        });
        let result = timeout(READ_TIMEOUT, task).await.ok()?;
        self.task = None;
        Some(result.unwrap_or_else(|error| resume_unwind(error.into_panic())))
    }
}

/// Also unlocks the stored copies, so that no step needs a key derivation.
pub(super) fn read_model(bank: &Bank, path: &Path) -> Result<ModelFile, BankError> {
    let model_file = read_model_file_with_keyring(path, bank.session.get_keyring())?;
    bank.models.unlock::<ModelFile>()?;
    Ok(model_file)
}
