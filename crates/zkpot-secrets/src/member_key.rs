//! A member's signing key, in a file or in a token.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use serde::{Deserialize, Serialize};
use zkpot_files::FileError;
use zkpot_ledger::{Digest, PublicKey, SecretKey, Signature, Signer};
use zkpot_tls::Identity;

use crate::token::{self, TokenKey};
use crate::{Keyring, TokenError};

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
                failure: Mutex::default(),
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
/// so call [`MemberKey::check_signatures`] before storing one, and to explain a refusal.
#[derive(Debug)]
pub struct MemberKey(Storage);

#[derive(Debug)]
enum Storage {
    Memory(Box<SecretKey>),
    Token { key: Arc<TokenKey>, failure: Mutex<Option<TokenError>> },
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

    /// Fails if the token has failed to sign since the last call.
    pub fn check_signatures(&self) -> Result<(), TokenError> {
        match &self.0 {
            Storage::Memory(_) => Ok(()),
            Storage::Token { failure, .. } => lock_failure(failure).take().map_or(Ok(()), Err),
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
                key.sign_message(&digest.0).unwrap_or_else(|error| {
                    *lock_failure(failure) = Some(error);
                    // Its scalar is not reduced, so it is invalid for every key.
                    Signature([0xff; 64])
                })
            }
        }
    }
}

fn lock_failure(failure: &Mutex<Option<TokenError>>) -> MutexGuard<'_, Option<TokenError>> {
    failure.lock().expect("the lock is never held across a panic")
}
