//! Finds the passphrase of an encrypted file.

use std::env;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use zeroize::Zeroizing;
use zkpot_files::{FileError, FileErrorKind, FileFormat, attach_path};

use crate::directory::read_identity;
use crate::encryption::{self, Plaintext};
use crate::{Passphrase, SecretDirectory, source};

const PASSPHRASE_CREDENTIAL: &str = "zkpot-passphrase";

/// Reads plain and encrypted files. Clones share their passphrases.
///
/// It tries the passphrases that it knows, then the passphrase file, and then a prompt. Each pair of
/// a file and a passphrase costs one key derivation, however often the file is read.
#[derive(Clone, Debug)]
pub struct Keyring(Arc<Mutex<State>>);

#[derive(Debug)]
struct State {
    passphrase_path: Option<PathBuf>,
    /// A sibling's own passphrase file, which replaces the other one whenever it exists.
    own_path: Option<PathBuf>,
    may_prompt: bool,
    /// The one that was last added or that last matched comes first.
    passphrases: Vec<Passphrase>,
    /// Those that the passphrase file has held.
    file_passphrases: Vec<Passphrase>,
    /// The passphrase that siblings share with its keys. It is tried if there is no passphrase file.
    fallback: Option<Passphrase>,
}

impl Default for Keyring {
    /// Takes the passphrase file from the environment, and never prompts.
    fn default() -> Self {
        Self::new(None, false)
    }
}

impl Keyring {
    /// Creates a keyring without reading anything. `passphrase_path` defaults to the variable
    /// `ZKPOT_PASSPHRASE_FILE`, and then to the systemd credential `zkpot-passphrase`.
    pub fn new(passphrase_path: Option<PathBuf>, may_prompt: bool) -> Self {
        let variable = env::var_os("ZKPOT_PASSPHRASE_FILE").filter(|path| !path.is_empty());
        let passphrase_path = passphrase_path
            .or(variable.map(PathBuf::from))
            .or_else(|| source::find_credential(PASSPHRASE_CREDENTIAL));
        let state = State {
            passphrase_path,
            own_path: None,
            may_prompt,
            passphrases: Vec::new(),
            file_passphrases: Vec::new(),
            fallback: None,
        };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Creates the keyring of another owner, which never prompts. While no file is at `own_path`, it takes
    /// this keyring's passphrase file, or else its last passphrase, once a file needs one.
    pub fn create_sibling(&self, own_path: Option<PathBuf>) -> Self {
        let state = self.lock_state();
        Self(Arc::new(Mutex::new(State {
            passphrase_path: state.passphrase_path.clone(),
            own_path,
            may_prompt: false,
            passphrases: Vec::new(),
            file_passphrases: Vec::new(),
            fallback: state.fallback.as_ref().or(state.passphrases.first()).cloned(),
        })))
    }

    /// Returns the passphrase of the passphrase file, or else the last one. All later siblings share its keys.
    pub(crate) fn share_passphrase(&self) -> Option<Passphrase> {
        let passphrase = self.read_passphrase_file().ok()?.or(self.get_last_passphrase())?;
        Some(self.lock_state().fallback.insert(passphrase.copy_without_keys()).clone())
    }

    /// Returns whether the file at `path` is encrypted, or false if it cannot be read.
    pub fn is_encrypted_file(path: &Path) -> bool {
        let mut prefix = Vec::new();
        File::open(path).and_then(|file| file.take(64).read_to_end(&mut prefix)).is_ok()
            && encryption::is_encrypted(&Zeroizing::new(prefix))
    }

    /// Makes `passphrase` the first that is tried.
    pub fn add_passphrase(&self, passphrase: Passphrase) {
        let State { passphrases, fallback, .. } = &mut *self.lock_state();
        let known = passphrases.extract_if(.., |known| *known == passphrase).next();
        let shared = fallback.clone().filter(|shared| *shared == passphrase);
        passphrases.insert(0, known.or(shared).unwrap_or(passphrase));
    }

    /// Returns the equal passphrase that this keyring tries, and adds it as the last one if there is none.
    pub(crate) fn intern_passphrase(&self, passphrase: Passphrase) -> Passphrase {
        let State { passphrases, fallback, .. } = &mut *self.lock_state();
        passphrases.iter().find(|known| **known == passphrase).cloned().unwrap_or_else(|| {
            let shared =
                fallback.clone().filter(|shared| *shared == passphrase).unwrap_or(passphrase);
            passphrases.push(shared.clone());
            shared
        })
    }

    /// Makes a missing passphrase an error from now on, for a process that runs unattended.
    pub fn disable_prompt(&self) {
        self.lock_state().may_prompt = false;
    }

    /// Returns the passphrase for a new file at `path`: the passphrase file's, or else a prompted one.
    pub fn obtain_new_passphrase(&self, path: &Path) -> Result<Passphrase, FileError> {
        self.read_passphrase_file()?.map_or_else(|| Passphrase::prompt_new(path), Ok)
    }

    /// Reads and parses a plain or encrypted file.
    pub fn read_file<T: FileFormat>(&self, path: &Path) -> Result<T, FileError> {
        encryption::read_file(path, |ciphertext| self.decrypt_bytes(ciphertext, path))
    }

    /// Returns the plaintext of a plain or encrypted file of about `max_length` bytes at most.
    pub fn read_bytes(
        &self,
        path: &Path,
        max_length: u64,
    ) -> Result<Zeroizing<Vec<u8>>, FileError> {
        attach_path(path, || match encryption::read_bytes(path, max_length)? {
            bytes if encryption::is_encrypted(&bytes) => self.decrypt_bytes(&bytes, path),
            bytes => Ok(bytes),
        })
    }

    /// Returns whether a passphrase has been added, or obtained for an encrypted file.
    pub fn has_passphrase(&self) -> bool {
        self.get_last_passphrase().is_some()
    }

    /// Returns whether the option, the variable or the credential names a passphrase file.
    pub fn has_passphrase_file(&self) -> bool {
        self.find_passphrase_path().is_some()
    }

    pub(crate) fn may_prompt(&self) -> bool {
        self.lock_state().may_prompt
    }

    /// Returns the passphrase that was last added, or that last decrypted a file.
    pub fn get_last_passphrase(&self) -> Option<Passphrase> {
        self.lock_state().passphrases.first().cloned()
    }

    pub(crate) fn decrypt_bytes(
        &self,
        ciphertext: &[u8],
        path: &Path,
    ) -> Result<Plaintext, FileErrorKind> {
        let report_failure = |message: &str| Err(FileErrorKind::Encryption(message.into()));
        if !encryption::has_passphrase_recipient(ciphertext) {
            // It may be a copy in a `SecretDirectory`.
            let identity_path = path.with_file_name(SecretDirectory::IDENTITY_FILE);
            if identity_path != path && identity_path.exists() {
                let identity = read_identity(self, identity_path)
                    .map_err(|error| FileErrorKind::Encryption(error.to_string()))?;
                if let Some(plaintext) = encryption::decrypt_bytes(&identity, ciphertext)? {
                    return Ok(plaintext);
                }
            }
            return report_failure("the file is encrypted to an age key, expected a passphrase");
        }
        if let Some(plaintext) = self.try_passphrases(ciphertext)? {
            return Ok(plaintext);
        }
        // The passphrase file may have been replaced together with the encrypted one.
        let passphrase = match self.read_passphrase_file() {
            Ok(None) if self.may_prompt() => {
                let text = source::prompt_secret(&format!("Passphrase for {}", path.display()));
                text.map(Passphrase::new).transpose()?
            }
            Ok(passphrase) => passphrase.or_else(|| self.lock_state().fallback.clone()),
            Err(error) => return report_failure(&format!("cannot read the passphrase: {error}")),
        };
        if let Some(passphrase) = passphrase {
            self.add_passphrase(passphrase);
        }
        match self.try_passphrases(ciphertext)? {
            Some(plaintext) => Ok(plaintext),
            None if self.has_passphrase() => report_failure("wrong passphrase"),
            None => report_failure(&format!(
                "the file is encrypted; supply its passphrase with --passphrase-file, \
                 ZKPOT_PASSPHRASE_FILE or the systemd credential {PASSPHRASE_CREDENTIAL}"
            )),
        }
    }

    fn try_passphrases(&self, ciphertext: &[u8]) -> Result<Option<Plaintext>, FileErrorKind> {
        let passphrases = self.lock_state().passphrases.clone();
        for passphrase in passphrases {
            if let Some(plaintext) = encryption::decrypt_bytes(&passphrase, ciphertext)? {
                self.add_passphrase(passphrase);
                return Ok(Some(plaintext));
            }
        }
        Ok(None)
    }

    /// Returns the passphrase in the file that the option, the variable or the credential names.
    pub fn read_passphrase_file(&self) -> Result<Option<Passphrase>, FileError> {
        let passphrase =
            self.find_passphrase_path().as_deref().map(Passphrase::read_file).transpose()?;
        let known = &mut self.lock_state().file_passphrases;
        known.extend(passphrase.clone().filter(|passphrase| !known.contains(passphrase)));
        Ok(passphrase)
    }

    /// Returns the passphrase that has replaced `passphrase` in the passphrase file, or else that one.
    pub(crate) fn follow_passphrase_file(&self, passphrase: Passphrase) -> Passphrase {
        let is_from_file = self.lock_state().file_passphrases.contains(&passphrase);
        // A pipe cannot be read again.
        let is_readable =
            is_from_file && self.find_passphrase_path().is_some_and(|path| path.is_file());
        is_readable.then(|| self.read_passphrase_file().ok()?).flatten().unwrap_or(passphrase)
    }

    fn find_passphrase_path(&self) -> Option<PathBuf> {
        let own_path = self.lock_state().own_path.clone();
        (own_path.filter(|path| path.symlink_metadata().is_ok()))
            .or_else(|| self.lock_state().passphrase_path.clone())
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("the lock is never held across a panic")
    }
}
