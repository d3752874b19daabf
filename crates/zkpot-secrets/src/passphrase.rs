//! A passphrase, with the results of its key derivations.

use std::collections::{HashMap, HashSet};
use std::fmt;
use std::path::Path;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

use age::secrecy::{ExposeSecret, SecretString};
use age::{DecryptError, EncryptError, Identity, Recipient, scrypt};
use age_core::format::{FILE_KEY_BYTES, FileKey, Stanza};
use zkpot_files::{FileError, FileErrorKind, FileFormat, IfExists, attach_path};

use crate::{encryption, source};

/// log2 of scrypt's cost, as the `age` command chooses it. A derivation takes 256 MiB.
const WORK_FACTOR: u8 = 18;
/// A derivation takes 1 GiB.
pub(crate) const MAX_WORK_FACTOR: u8 = 20;

/// The key derivations that one process runs at a time, which bounds their memory.
pub const MAX_CONCURRENT_DERIVATION_COUNT: usize = 4;

static DERIVATION_COUNT: Mutex<usize> = Mutex::new(0);
static DERIVATION_ENDED: Condvar = Condvar::new();

/// Counts toward [`MAX_CONCURRENT_DERIVATION_COUNT`] until it is dropped.
struct DerivationPermit;

impl DerivationPermit {
    fn acquire() -> Self {
        let count = DERIVATION_COUNT.lock().and_then(|count| {
            DERIVATION_ENDED.wait_while(count, |count| *count >= MAX_CONCURRENT_DERIVATION_COUNT)
        });
        *count.expect("the lock is never held across a panic") += 1;
        Self
    }
}

impl Drop for DerivationPermit {
    fn drop(&mut self) {
        *DERIVATION_COUNT.lock().expect("the lock is never held across a panic") -= 1;
        DERIVATION_ENDED.notify_one();
    }
}

/// A recipient whose derivation holds a [`DerivationPermit`], and whose passphrase remembers the result.
struct LimitedRecipient(scrypt::Recipient, Passphrase);

impl Recipient for LimitedRecipient {
    fn wrap_file_key(
        &self,
        file_key: &FileKey,
    ) -> Result<(Vec<Stanza>, HashSet<String>), EncryptError> {
        let _permit = DerivationPermit::acquire();
        let (stanzas, labels) = self.0.wrap_file_key(file_key)?;
        let create_entry =
            |stanza| (get_stanza_id(stanza), Some(copy_key(file_key.expose_secret())));
        self.1.lock_file_keys().used.extend(stanzas.iter().map(create_entry));
        Ok((stanzas, labels))
    }
}

/// The salt, the work factor and the wrapped key of one file.
pub(crate) type StanzaId = (Vec<String>, Vec<u8>);

pub(crate) type FileKeyEntry = (StanzaId, [u8; FILE_KEY_BYTES]);

fn get_stanza_id(stanza: &Stanza) -> StanzaId {
    (stanza.args.clone(), stanza.body.clone())
}

fn copy_key(bytes: &[u8; FILE_KEY_BYTES]) -> FileKey {
    FileKey::new(Box::new(*bytes))
}

#[derive(Default)]
struct FileKeys {
    /// `None` marks a file that has another passphrase.
    used: HashMap<StanzaId, Option<FileKey>>,
    /// Those of an earlier process, until their first use.
    imported: HashMap<StanzaId, FileKey>,
}

/// Encrypts files. It remembers the key of each file that it was tried on, and clones share those.
#[derive(Clone)]
pub struct Passphrase {
    text: SecretString,
    file_keys: Arc<Mutex<FileKeys>>,
}

impl Passphrase {
    /// Fails if `text` is empty.
    pub fn new(text: impl Into<SecretString>) -> Result<Self, FileErrorKind> {
        let text = text.into();
        if text.expose_secret().is_empty() {
            return Err(FileErrorKind::Encryption("the passphrase is empty".into()));
        }
        Ok(Self { text, file_keys: Arc::default() })
    }

    /// Reads the passphrase from a file of one line.
    pub fn read_file(path: &Path) -> Result<Self, FileError> {
        let text = source::read_secret_file(path)?;
        attach_path(path, || Self::new(text))
    }

    /// Asks twice on the terminal for the new passphrase of the file at `path`.
    pub fn prompt_new(path: &Path) -> Result<Self, FileError> {
        attach_path(path, || {
            let prompt = |text: &str| {
                let message =
                    "there is no terminal to ask for the new passphrase; name a file with it";
                Self::new(
                    source::prompt_secret(text).ok_or(FileErrorKind::Encryption(message.into()))?,
                )
            };
            let passphrase = prompt(&format!("New passphrase for {}", path.display()))?;
            if prompt("Repeat the passphrase")? != passphrase {
                return Err(FileErrorKind::Encryption("the two passphrases differ".into()));
            }
            Ok(passphrase)
        })
    }

    /// Writes `value` encrypted, atomically and with mode 0600.
    pub fn write_file(
        &self,
        value: &impl FileFormat,
        path: &Path,
        if_exists: IfExists,
    ) -> Result<(), FileError> {
        encryption::write_file(&self.create_recipient(), value, path, if_exists)
    }

    /// Like [`Self::write_file`], for the bytes of a file.
    pub fn write_bytes(
        &self,
        plaintext: &[u8],
        path: &Path,
        if_exists: IfExists,
    ) -> Result<(), FileError> {
        encryption::write_bytes(&self.create_recipient(), plaintext, path, if_exists)
    }

    pub(crate) fn copy_without_keys(&self) -> Self {
        Self { text: self.text.clone(), file_keys: Arc::default() }
    }

    pub(crate) fn import_file_keys(&self, entries: &[FileKeyEntry]) {
        let entries = entries.iter().map(|(id, bytes)| (id.clone(), copy_key(bytes)));
        self.lock_file_keys().imported.extend(entries);
    }

    /// Returns the keys of the files that this passphrase has decrypted or encrypted.
    pub(crate) fn export_file_keys(&self) -> Vec<FileKeyEntry> {
        let used = &self.lock_file_keys().used;
        used.iter()
            .filter_map(|(id, key)| Some((id.clone(), *key.as_ref()?.expose_secret())))
            .collect()
    }

    pub(crate) fn count_file_keys(&self) -> usize {
        self.lock_file_keys().used.values().flatten().count()
    }

    fn create_recipient(&self) -> LimitedRecipient {
        let mut recipient = scrypt::Recipient::new(self.text.clone());
        recipient.set_work_factor(WORK_FACTOR);
        LimitedRecipient(recipient, self.clone())
    }

    fn lock_file_keys(&self) -> MutexGuard<'_, FileKeys> {
        self.file_keys.lock().expect("the lock is never held across a panic")
    }
}

impl Identity for Passphrase {
    fn unwrap_stanza(&self, stanza: &Stanza) -> Option<Result<FileKey, DecryptError>> {
        let id = get_stanza_id(stanza);
        let is_known = {
            let FileKeys { used, imported } = &mut *self.lock_file_keys();
            used.extend(imported.remove_entry(&id).map(|(id, file_key)| (id, Some(file_key))));
            used.contains_key(&id)
        };
        if !is_known {
            let mut identity = scrypt::Identity::new(self.text.clone());
            identity.set_max_work_factor(MAX_WORK_FACTOR);
            let _permit = DerivationPermit::acquire();
            let file_key = match identity.unwrap_stanza(stanza)? {
                Ok(file_key) => Some(file_key),
                Err(DecryptError::DecryptionFailed) => None,
                Err(error) => return Some(Err(error)),
            };
            self.lock_file_keys().used.insert(id.clone(), file_key);
        }
        let file_keys = self.lock_file_keys();
        Some(Ok(copy_key(file_keys.used[&id].as_ref()?.expose_secret())))
    }
}

impl PartialEq for Passphrase {
    fn eq(&self, other: &Self) -> bool {
        self.text.expose_secret() == other.text.expose_secret()
    }
}

impl fmt::Debug for Passphrase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Passphrase").finish_non_exhaustive()
    }
}
