//! Copies of secret files, which are encrypted if a passphrase is in use.

use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fmt, fs};

use age::secrecy::ExposeSecret;
use age::x25519::Identity;
use zeroize::Zeroizing;
use zkpot_files::{
    Access, FileError, FileErrorKind, FileFormat, IfExists, attach_path, list_directory,
};

use crate::{Keyring, Passphrase, encryption};

const MAX_IDENTITY_LENGTH: u64 = 1_024;

/// A directory whose files are encrypted to one age identity, which is itself stored there under
/// the passphrase. So any number of files cost one key derivation, and a new passphrase changes one
/// file. Without a passphrase the files are plain.
pub struct SecretDirectory {
    path: PathBuf,
    keyring: Keyring,
    /// The passphrase of the owner's key. A model that is read later may have another one.
    owner_passphrase: Option<Passphrase>,
    identity: Mutex<Option<LoadedIdentity>>,
}

/// An identity, with the bytes that its file had.
#[derive(Clone)]
struct LoadedIdentity {
    identity: Arc<Identity>,
    file_bytes: Zeroizing<Vec<u8>>,
}

impl SecretDirectory {
    /// The name of the encrypted identity file.
    pub const IDENTITY_FILE: &str = "identity.age";
    /// The first bytes of its plaintext.
    pub const IDENTITY_PREFIX: &[u8] = b"AGE-SECRET-KEY-1";

    /// Describes the directory `path`, which need not exist.
    pub fn new(path: PathBuf, keyring: Keyring) -> Self {
        Self {
            path,
            owner_passphrase: keyring.get_last_passphrase(),
            keyring,
            identity: Mutex::default(),
        }
    }

    /// Describes another directory of the same owner.
    pub fn with_path(&self, path: PathBuf) -> Self {
        Self {
            owner_passphrase: self.owner_passphrase.clone(),
            ..Self::new(path, self.keyring.clone())
        }
    }

    /// Returns the directory's path.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Runs any key derivation that later calls need. Once the keyring has a passphrase, it
    /// creates the identity and encrypts the existing files of type `T`.
    pub fn unlock<T: FileFormat>(&self) -> Result<(), FileError> {
        self.load_current_identity::<T>().map(drop)
    }

    /// Returns the identity that its file has now. The directory may have been deleted or replaced since the
    /// last call, and a copy that is encrypted to any other identity is lost when this process ends.
    fn load_current_identity<T: FileFormat>(&self) -> Result<Option<Arc<Identity>>, FileError> {
        self.protect_identity()?;
        let (path, mut known) = (self.path.join(Self::IDENTITY_FILE), self.lock_identity().clone());
        let exists = || attach_path(&path, || Ok(fs::exists(&path)?));
        let read_bytes =
            || attach_path(&path, || encryption::read_bytes(&path, MAX_IDENTITY_LENGTH));
        if !exists()? {
            // A backup of the directory has copies for the known identity. The passphrase may have changed.
            let Some(passphrase) = self.select_passphrase()? else {
                *self.lock_identity() = None;
                return Ok(None);
            };
            let result = self.store_identity(
                known.as_ref().map(|known| &*known.identity),
                passphrase,
                &path,
            );
            match result {
                // Another thread or process has created one meanwhile.
                Ok(()) | Err(FileError { kind: FileErrorKind::AlreadyExists, .. }) => {}
                Err(error) => return Err(error),
            }
        }
        let file_bytes = read_bytes()?;
        if known.as_ref().is_none_or(|known| known.file_bytes != file_bytes) {
            // If the file is replaced between the two reads, the next call reads it again.
            let identity = match (read_identity(&self.keyring, path), &known) {
                // `zkpot encrypt` has given it a passphrase that this process lacks so far.
                (Err(_), Some(known)) if self.has_copy_for::<T>(&known.identity) => {
                    Arc::clone(&known.identity)
                }
                (identity, _) => Arc::new(identity?),
            };
            self.encrypt_plain_files::<T>(&identity)?;
            known = Some(LoadedIdentity { identity, file_bytes });
            self.lock_identity().clone_from(&known);
        }
        Ok(known.map(|known| known.identity))
    }

    /// Returns whether `identity` decrypts any file of type `T` in the directory.
    fn has_copy_for<T: FileFormat>(&self, identity: &Identity) -> bool {
        list_directory(&self.path).unwrap_or_default().iter().any(|path| {
            let bytes = encryption::read_bytes(path, T::MAX_LENGTH);
            matches!(
                bytes.and_then(|bytes| encryption::decrypt_bytes(identity, &bytes)),
                Ok(Some(_))
            )
        })
    }

    fn lock_identity(&self) -> MutexGuard<'_, Option<LoadedIdentity>> {
        self.identity.lock().expect("the lock is never held across a panic")
    }

    /// Like [`Self::unlock`], but only if a passphrase has been needed and a file is still plain.
    pub fn protect_files<T: FileFormat>(&self) -> Result<(), FileError> {
        self.protect_identity()?;
        if self.keyring.has_passphrase()
            && list_directory(&self.path)?.iter().any(|path| has_magic(path, T::MAGIC))
        {
            self.unlock::<T>()?;
        }
        Ok(())
    }

    /// Reads the file `name`.
    pub fn read_file<T: FileFormat>(&self, name: &str) -> Result<T, FileError> {
        let (identity, path) = (self.load_current_identity::<T>()?, self.path.join(name));
        encryption::read_file(&path, |ciphertext| {
            // `zkpot encrypt` has been run on the copy itself.
            if encryption::has_passphrase_recipient(ciphertext) {
                return self.keyring.decrypt_bytes(ciphertext, &path);
            }
            let plaintext =
                identity.as_deref().map(|identity| encryption::decrypt_bytes(identity, ciphertext));
            plaintext.transpose()?.flatten().ok_or_else(|| {
                let message = format!("the file is not encrypted to {}", Self::IDENTITY_FILE);
                FileErrorKind::Encryption(message)
            })
        })
    }

    /// Writes or replaces the file `name`, durably.
    pub fn write_file<T: FileFormat>(&self, name: &str, value: &T) -> Result<(), FileError> {
        let load_recipient = || {
            Ok::<_, FileError>(
                self.load_current_identity::<T>()?.map(|identity| identity.to_public()),
            )
        };
        let (path, mut recipient) = (self.path.join(name), load_recipient()?);
        loop {
            self.create_directory()?;
            match &recipient {
                Some(recipient) => {
                    encryption::write_file(recipient, value, &path, IfExists::Replace)
                }
                None => value.write_file(&path, IfExists::Replace),
            }?;
            // The directory may have been replaced during the write.
            if std::mem::replace(&mut recipient, load_recipient()?) == recipient {
                return Ok(());
            }
        }
    }

    /// Returns the passphrase for the identity, if one is in use.
    fn select_passphrase(&self) -> Result<Option<Passphrase>, FileError> {
        Ok(match self.owner_passphrase.clone() {
            // A passphrase file that nothing has needed may be another key's, which other
            // processes that share this directory lack.
            None if self.keyring.has_passphrase() => {
                self.keyring.read_passphrase_file()?.or(self.keyring.get_last_passphrase())
            }
            passphrase => {
                passphrase.map(|passphrase| self.keyring.follow_passphrase_file(passphrase))
            }
        })
    }

    /// Encrypts the identity again, if `zkpot decrypt` has left it plain and a passphrase is in use.
    fn protect_identity(&self) -> Result<(), FileError> {
        let path = self.path.join(Self::IDENTITY_FILE);
        let magic = *Self::IDENTITY_PREFIX.first_chunk().expect("the prefix has 16 bytes");
        if self.keyring.has_passphrase()
            && has_magic(&path, magic)
            && let Some(passphrase) = self.select_passphrase()?
        {
            let text = read_identity(&self.keyring, path.clone())?.to_string();
            passphrase.write_bytes(text.expose_secret().as_bytes(), &path, IfExists::Replace)?;
        }
        Ok(())
    }

    /// Stores the `known` identity, or else a new one.
    fn store_identity(
        &self,
        known: Option<&Identity>,
        passphrase: Passphrase,
        path: &Path,
    ) -> Result<(), FileError> {
        self.create_directory()?;
        #[allow(
            deprecated,
            reason = "a quantum computer needs the public key, which is never stored; age before 1.3 \
                      cannot read the post-quantum type"
        )]
        let text = known.map_or_else(|| Identity::generate().to_string(), Identity::to_string);
        // The keyring's copy remembers the file's key, so the read needs no second derivation.
        let passphrase = self.keyring.intern_passphrase(passphrase);
        passphrase.write_bytes(text.expose_secret().as_bytes(), path, IfExists::Fail)
    }

    fn encrypt_plain_files<T: FileFormat>(&self, identity: &Identity) -> Result<(), FileError> {
        let list_paths = || fs::read_dir(&self.path)?.map(|entry| Ok(entry?.path())).collect();
        let paths: Vec<PathBuf> = attach_path(&self.path, list_paths)?;
        for path in paths.iter().filter(|path| has_magic(path, T::MAGIC)) {
            let bytes = attach_path(path, || encryption::read_bytes(path, T::MAX_LENGTH))?;
            if !encryption::is_encrypted(&bytes) {
                encryption::write_bytes(&identity.to_public(), &bytes, path, IfExists::Replace)?;
            }
        }
        Ok(())
    }

    fn create_directory(&self) -> Result<(), FileError> {
        attach_path(&self.path, || {
            Ok(zkpot_files::create_directory(&self.path, Access::OwnerOnly)?)
        })
    }
}

pub(crate) fn read_identity(keyring: &Keyring, path: PathBuf) -> Result<Identity, FileError> {
    let bytes = keyring.read_bytes(&path, MAX_IDENTITY_LENGTH).map_err(advise_passphrase_change)?;
    let identity = str::from_utf8(&bytes).ok().and_then(|text| text.trim().parse().ok());
    identity.ok_or(FileError { path, kind: FileErrorKind::WrongFormat { expected: "identity" } })
}

fn has_magic(path: &Path, expected: [u8; 8]) -> bool {
    let mut actual = [0; 8];
    let read = fs::File::open(path).and_then(|mut file| file.read_exact(&mut actual));
    read.is_ok() && actual == expected
}

fn advise_passphrase_change(mut error: FileError) -> FileError {
    if let FileErrorKind::Encryption(message) = &mut error.kind {
        *message +=
            "; this file unlocks the stored copies, and `zkpot encrypt` changes its passphrase";
    }
    error
}

impl fmt::Debug for SecretDirectory {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("SecretDirectory").field(&self.path).finish()
    }
}
