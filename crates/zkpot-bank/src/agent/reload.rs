//! Reads the key and model files again. A replaced encrypted file needs a key derivation, which
//! runs in the background while the agent continues with the previous key and model.

use std::os::unix::fs::MetadataExt;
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
    /// `None` if the file is unchanged. The time of its decoding depends on a forest's secret size.
    pub model_file: Result<Option<ModelFile>, BankError>,
    /// That of the model file, if it could be read.
    model_version: Option<FileVersion>,
}

/// A file's inode number, length and time of the last change, in seconds and nanoseconds.
type FileVersion = (u64, u64, i64, i64);

fn read_file_version(path: &Path) -> Option<FileVersion> {
    path.metadata().ok().map(|file| (file.ino(), file.len(), file.ctime(), file.ctime_nsec()))
}

pub(super) struct Reloader {
    model_path: PathBuf,
    model_version: Option<FileVersion>,
    task: Option<JoinHandle<Inputs>>,
}

impl Reloader {
    pub fn new(model_path: &Path) -> Self {
        Self { model_path: model_path.to_owned(), model_version: None, task: None }
    }

    /// Returns `None` if the read continues in the background. A later call returns its result.
    pub async fn read_inputs(&mut self, bank: &Bank) -> Option<Inputs> {
        let task = self.task.get_or_insert_with(|| {
            let (bank, model_path) = (bank.clone(), self.model_path.clone());
            let previous_version = self.model_version;
            spawn_blocking(move || {
                let (session, version) =
                    (bank.session.reopen_if_key_changed(), read_file_version(&model_path));
                let model_file = if version.is_some() && version == previous_version {
                    // A new key may have needed a passphrase.
                    bank.models.unlock(&bank.session).map(|()| None).map_err(BankError::from)
                } else {
                    read_model(&bank, &model_path).map(Some)
                };
                Inputs {
                    session,
                    model_version: version.filter(|_| model_file.is_ok()),
                    model_file,
                }
            })
        });
        let result = timeout(READ_TIMEOUT, task).await.ok()?;
        let inputs = result.unwrap_or_else(|error| resume_unwind(error.into_panic()));
        (self.task, self.model_version) = (None, inputs.model_version);
        Some(inputs)
    }
}

/// Also unlocks the stored copies, so that no step needs a key derivation.
pub(super) fn read_model(bank: &Bank, path: &Path) -> Result<ModelFile, BankError> {
    let model_file = read_model_file_with_keyring(path, bank.session.get_keyring())?;
    bank.models.unlock(&bank.session)?;
    Ok(model_file)
}
