//! A passphrase, with the results of its key derivations.

use std::collections::{HashMap, HashSet};
use std::fmt;
use std::path::Path;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

use age::secrecy::{ExposeSecret, SecretString};
use age::{DecryptError, EncryptError, Identity, Recipient, scrypt};
use age_core::format::{FileKey, Stanza};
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

/// A recipient whose derivation holds a [`DerivationPermit`].
struct LimitedRecipient(scrypt::Recipient);

impl Recipient for LimitedRecipient {
    fn wrap_file_key(
        &self,
        file_key: &FileKey,
    ) -> Result<(Vec<Stanza>, HashSet<String>), EncryptError> {
        let _permit = DerivationPermit::acquire();
        self.0.wrap_file_key(file_key)
    }
}

/// The salt, the work factor and the wrapped key of one file.
type StanzaId = (Vec<String>, Vec<u8>);

/// Encrypts files. It remembers the key of each file that it was tried on, and clones share those.
#[derive(Clone)]
pub struct Passphrase {
    text: SecretString,
    /// `None` marks a file that has another passphrase.
    file_keys: Arc<Mutex<HashMap<StanzaId, Option<FileKey>>>>,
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

    fn create_recipient(&self) -> LimitedRecipient {
        let mut recipient = scrypt::Recipient::new(self.text.clone());
        recipient.set_work_factor(WORK_FACTOR);
        LimitedRecipient(recipient)
    }

    fn lock_file_keys(&self) -> MutexGuard<'_, HashMap<StanzaId, Option<FileKey>>> {
        self.file_keys.lock().expect("the lock is never held across a panic")
    }
}

impl Identity for Passphrase {
    fn unwrap_stanza(&self, stanza: &Stanza) -> Option<Result<FileKey, DecryptError>> {
        let id = (stanza.args.clone(), stanza.body.clone());
        if !self.lock_file_keys().contains_key(&id) {
            let mut identity = scrypt::Identity::new(self.text.clone());
            identity.set_max_work_factor(MAX_WORK_FACTOR);
            let _permit = DerivationPermit::acquire();
            let file_key = match identity.unwrap_stanza(stanza)? {
                Ok(file_key) => Some(file_key),
                Err(DecryptError::DecryptionFailed) => None,
                Err(error) => return Some(Err(error)),
            };
            self.lock_file_keys().insert(id.clone(), file_key);
        }
        let file_keys = self.lock_file_keys();
        Some(Ok(FileKey::new(Box::new(*file_keys[&id].as_ref()?.expose_secret()))))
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
