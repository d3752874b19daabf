//! A member's signing key, in a file or in a token.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use serde::{Deserialize, Serialize};
use zkpot_files::FileError;
use zkpot_ledger::{Digest, PublicKey, SecretKey, Signature, Signer};
use zkpot_tls::Identity;

use crate::token::{self, TokenKey};
use crate::{Keyring, TokenError};

/// What a token's failure yields. Its scalar is not reduced, so it is invalid for every key.
const FAILED_SIGNATURE: Signature = Signature([0xff; 64]);

/// Why a key is unavailable.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the variants only wrap other errors")]
pub enum KeyError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Token(#[from] TokenError),
}

/// The path of a key file, or the PKCS #11 URI (RFC 7512) of a key in a token.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "PathBuf", into = "PathBuf")]
pub enum KeyLocation {
    /// A plain or encrypted file.
    File(PathBuf),
    /// The URI, which may hold the PIN.
    Token(String),
}

impl KeyLocation {
    /// Resolves the file's path, or those in the URI, against `directory`.
    pub fn resolve_paths(&mut self, directory: &Path) {
        match self {
            Self::File(path) => *path = directory.join(&*path),
            Self::Token(uri) => *uri = token::resolve_uri_paths(uri, directory),
        }
    }

    /// Reads the key file, or logs in to the token.
    pub fn open_key(&self, keyring: &Keyring) -> Result<MemberKey, KeyError> {
        Ok(match self {
            Self::File(path) => keyring.read_file::<SecretKey>(path)?.into(),
            Self::Token(uri) => MemberKey(Storage::Token {
                key: Arc::new(TokenKey::open(uri, keyring.may_prompt())?),
                failure: LastFailure::default(),
            }),
        })
    }
}

impl From<PathBuf> for KeyLocation {
    fn from(path: PathBuf) -> Self {
        match path.to_str().filter(|text| token::is_uri(text)) {
            Some(uri) => Self::Token(uri.to_owned()),
            None => Self::File(path),
        }
    }
}

impl From<KeyLocation> for PathBuf {
    fn from(location: KeyLocation) -> Self {
        match location {
            KeyLocation::File(path) => path,
            KeyLocation::Token(uri) => uri.into(),
        }
    }
}

impl fmt::Debug for KeyLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::File(path) => path.fmt(formatter),
            Self::Token(_) => formatter.write_str("pkcs11:.."),
        }
    }
}

/// Signs transactions and TLS handshakes.
///
/// A [`Signer`] cannot fail, but a token can. It then yields a signature that no validator accepts,
/// so call [`MemberKey::check_signature`] before storing one, and use a [`TrackedSigner`] to explain
/// a refusal.
#[derive(Debug)]
pub struct MemberKey(Storage);

#[derive(Debug)]
enum Storage {
    Memory(Box<SecretKey>),
    Token { key: Arc<TokenKey>, failure: LastFailure },
}

impl MemberKey {
    /// Returns the identity that authenticates TLS connections. A token signs each handshake.
    pub fn create_identity(&self) -> Result<Identity, TokenError> {
        match &self.0 {
            Storage::Memory(key) => Ok(Identity::from_seed(key.expose_seed())),
            Storage::Token { key, .. } => {
                let key = Arc::clone(key);
                Identity::from_signer(key.get_public_key().0, move |message| {
                    key.sign_message(message).map(|signature| signature.0)
                })
            }
        }
    }

    /// Fails if the token has failed to make `signature`.
    pub fn check_signature(&self, signature: &Signature) -> Result<(), TokenError> {
        match &self.0 {
            Storage::Memory(_) => Ok(()),
            Storage::Token { failure, .. } => failure.check_signature(signature),
        }
    }
}

impl From<SecretKey> for MemberKey {
    fn from(key: SecretKey) -> Self {
        Self(Storage::Memory(Box::new(key)))
    }
}

impl Signer for MemberKey {
    fn get_public_key(&self) -> PublicKey {
        match &self.0 {
            Storage::Memory(key) => key.get_public_key(),
            Storage::Token { key, .. } => key.get_public_key(),
        }
    }

    fn sign_digest(&self, digest: &Digest) -> Signature {
        match &self.0 {
            Storage::Memory(key) => key.sign_digest(digest),
            Storage::Token { key, failure } => {
                key.sign_message(&digest.0).unwrap_or_else(|error| failure.record_error(error))
            }
        }
    }
}

/// Signs for one operation, and notes its failures apart from those of concurrent operations.
#[derive(Debug)]
pub struct TrackedSigner<'a> {
    key: &'a MemberKey,
    has_failed: AtomicBool,
}

impl<'a> TrackedSigner<'a> {
    /// Starts without a failure.
    pub fn new(key: &'a MemberKey) -> Self {
        Self { key, has_failed: AtomicBool::new(false) }
    }

    /// Fails if the token has failed to make any signature of this signer.
    pub fn check_signatures(&self) -> Result<(), TokenError> {
        match self.has_failed.load(Ordering::Relaxed) {
            true => self.key.check_signature(&FAILED_SIGNATURE),
            false => Ok(()),
        }
    }
}

impl Signer for TrackedSigner<'_> {
    fn get_public_key(&self) -> PublicKey {
        self.key.get_public_key()
    }

    fn sign_digest(&self, digest: &Digest) -> Signature {
        let signature = self.key.sign_digest(digest);
        self.has_failed.fetch_or(signature == FAILED_SIGNATURE, Ordering::Relaxed);
        signature
    }
}

/// The last error of a token. No check removes it, because several operations may need it.
#[derive(Debug, Default)]
struct LastFailure(Mutex<Option<Arc<TokenError>>>);

impl LastFailure {
    fn record_error(&self, error: TokenError) -> Signature {
        *self.lock_error() = Some(Arc::new(error));
        FAILED_SIGNATURE
    }

    fn check_signature(&self, signature: &Signature) -> Result<(), TokenError> {
        let error = self.lock_error().clone().filter(|_| *signature == FAILED_SIGNATURE);
        error.map(TokenError::Shared).map_or(Ok(()), Err)
    }

    fn lock_error(&self) -> MutexGuard<'_, Option<Arc<TokenError>>> {
        self.0.lock().expect("the lock is never held across a panic")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_failed_signature_is_reported_and_no_other() {
        let failure = LastFailure::default();
        let signatures = [(); 2].map(|()| failure.record_error(TokenError::WrongPin));
        for signature in signatures {
            assert!(failure.check_signature(&Signature([1; 64])).is_ok());
            let error = failure.check_signature(&signature).unwrap_err();
            assert_eq!(error.to_string(), TokenError::WrongPin.to_string());
        }
    }
}
