//! The secret copies of a bank's models, in `models/` of its subdirectory of the state directory.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::File;
use std::path::Path;
use std::sync::{Arc, Mutex};

use zkpot_client::{MODEL_DIRECTORY, Session, TransactionKind, is_same_file, remove_file};
use zkpot_files::{
    Access, FileError, IfExists, describe_io, list_directory, lock_path, write_atomically,
};
use zkpot_ledger::{BankId, Commitment, Header};
use zkpot_proof::compute_commitment;
use zkpot_secrets::SecretDirectory;
use zkpot_train::ModelFile;

/// Starts the name of a copy that only shares a new seed with other processes.
pub(crate) const UNSENT_PREFIX: &str = "unsent-";
/// Ends the name of a copy that only a fork can make admissible again.
pub(crate) const ARCHIVE_SUFFIX: &str = ".archived";
/// The empty file in a bank's subdirectory which says that the shared directory has none of its copies.
const MIGRATION_MARKER: &str = "models.migrated";

/// Returns the name of a model's copy.
pub(crate) fn format_model_name(commitment: Commitment) -> String {
    format!("{commitment}.zkm")
}

/// Returns the commitment of a submission or a registration.
pub(crate) fn find_commitment(header: &Header) -> Option<Commitment> {
    let registered = header.body.get_registration().map(|body| body.commitment);
    registered.or(header.get_submission().map(|body| body.commitment))
}

/// Encrypts the bank's plain copies, if a file of `session` has needed a passphrase.
pub fn encrypt_model_copies(session: &Session) -> Result<(), FileError> {
    ModelStore::new(session).protect_files(session)
}

pub(crate) struct ModelStore {
    /// `models/` of the state directory itself, which all banks shared in releases up to 0.4.
    shared: SecretDirectory,
    opened: Mutex<BTreeMap<BankId, Arc<SecretDirectory>>>,
}

impl ModelStore {
    /// The copies get the passphrase that the keyring of `session` has needed last, so call this before
    /// any model is read.
    pub fn new(session: &Session) -> Self {
        let path = session.get_state_path(MODEL_DIRECTORY);
        Self {
            shared: SecretDirectory::new(path, session.get_keyring().clone()),
            opened: Mutex::default(),
        }
    }

    /// Returns the directory of the bank of `session`, or `None` if no known configuration has its key.
    pub fn open_directory(
        &self,
        session: &Session,
    ) -> Result<Option<Arc<SecretDirectory>>, FileError> {
        let Some(bank_id) = session.get_bank_directories().migrate_files()?.current else {
            return Ok(None);
        };
        let mut opened = self.opened.lock().expect("the lock is never held across a panic");
        Ok(Some(Arc::clone(match opened.entry(bank_id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let directory = self.describe_directory(session, bank_id);
                self.migrate_copies(session, bank_id, &directory)?;
                entry.insert(Arc::new(directory))
            }
        })))
    }

    /// Runs any key derivation that reads and writes of the copies need.
    pub fn unlock(&self, session: &Session) -> Result<(), FileError> {
        self.open_directory(session)?.map_or(Ok(()), |directory| directory.unlock::<ModelFile>())
    }

    /// Encrypts the plain copies under all of the bank's ids, if a passphrase has been needed.
    pub fn protect_files(&self, session: &Session) -> Result<(), FileError> {
        if session.get_keyring().has_passphrase()
            && let Some(directory) = self.open_directory(session)?
        {
            directory.protect_files::<ModelFile>()?;
            for bank_id in &session.get_bank_directories().get_ids().earlier {
                self.describe_directory(session, *bank_id).protect_files::<ModelFile>()?;
            }
        }
        Ok(())
    }

    fn describe_directory(&self, session: &Session, bank_id: BankId) -> SecretDirectory {
        let directory = session.get_bank_directories().get_directory(Some(bank_id));
        self.shared.with_path(directory.join(MODEL_DIRECTORY))
    }

    /// Moves the copies of `bank_id` from the shared directory to `target`, whose identity encrypts them
    /// if they were encrypted. Each is durable there before it is removed, so a crash loses none.
    fn migrate_copies(
        &self,
        session: &Session,
        bank_id: BankId,
        target: &SecretDirectory,
    ) -> Result<(), FileError> {
        let (source, marker_path) =
            (self.shared.get_path(), target.get_path().with_file_name(MIGRATION_MARKER));
        if !source.exists() || is_same_file(source, target.get_path()) || marker_path.exists() {
            return Ok(());
        }
        let _lock = lock_path(target.get_path())?;
        let (send_log, mut last_commitments) = (session.get_send_log(), Vec::new());
        for kind in [TransactionKind::Submission, TransactionKind::Registration] {
            for round in send_log.list_rounds(kind)?.into_iter().rev().take(2) {
                last_commitments
                    .extend(send_log.list_headers(kind, round)?.iter().filter_map(find_commitment));
            }
        }
        // Without a passphrase, a reader cannot encrypt the other banks' plain copies.
        let is_encrypted = source.join(SecretDirectory::IDENTITY_FILE).exists();
        let plain = SecretDirectory::new(source.to_owned(), Default::default());
        let shared = if is_encrypted { &self.shared } else { &plain };
        let paths = match last_commitments.is_empty() {
            // A bank that has sent nothing needs no other bank's passphrase. It may have copies from
            // before a restore of the chain, but not in the subdirectory to which a link leads.
            true if source.is_symlink() || shared.unlock::<ModelFile>().is_err() => Vec::new(),
            _ => shared.unlock::<ModelFile>().and_then(|()| list_directory(source))?,
        };
        for path in paths {
            if let Some(name) = path.file_name().and_then(|name| name.to_str())
                && let Ok(file) = shared.read_file::<ModelFile>(name)
                && is_own_copy(name, &file, bank_id, &last_commitments)
            {
                target.write_file(name, &file)?;
                // Pruning goes by a copy's age.
                copy_modification_time(&path, &target.get_path().join(name))?;
                remove_file(&path)?;
            }
        }
        write_atomically(&marker_path, &[], Access::Public, IfExists::Replace)
    }
}

/// Returns whether the copy `name` belongs to `bank_id`, on which its commitment depends. An agent's last
/// model for a schema has the id in its name. Under the earlier name, it is the one that was sent last.
fn is_own_copy(
    name: &str,
    file: &ModelFile,
    bank_id: BankId,
    last_commitments: &[Commitment],
) -> bool {
    let compute_own = || Commitment(compute_commitment(file.get_private_model(), bank_id));
    let stem = name.trim_start_matches(UNSENT_PREFIX).split('.').next().unwrap_or_default();
    match (stem.parse::<Commitment>(), stem.rsplit_once("-bank-")) {
        (Ok(named), _) => named == compute_own(),
        (_, Some((_, id))) => id.parse() == Ok(bank_id),
        _ => last_commitments.contains(&compute_own()),
    }
}

fn copy_modification_time(source: &Path, target: &Path) -> Result<(), FileError> {
    let time =
        source.metadata().and_then(|metadata| metadata.modified()).map_err(describe_io(source))?;
    File::open(target).and_then(|file| file.set_modified(time)).map_err(describe_io(target))
}
