//! Protects key and model files with a passphrase, and signs with keys in PKCS #11 tokens.
//!
//! An encrypted file is an [age](https://age-encryption.org/v1) file whose plaintext is the ordinary
//! file, so `age --decrypt` reads it too.
//!
//! - A [`Passphrase`] writes such files, and a [`Keyring`] reads both them and plain files.
//! - A [`SecretDirectory`] holds copies that are read and written without a key derivation.
//! - A [`MemberKey`] signs with a key from a file or in a token.

mod directory;
mod encryption;
mod key_cache;
mod keyring;
mod member_key;
mod passphrase;
mod source;
mod token;

pub use directory::SecretDirectory;
pub use key_cache::KeyCache;
pub use keyring::Keyring;
pub use member_key::{KeyError, KeyLocation, MemberKey, TrackedSigner};
pub use passphrase::{MAX_CONCURRENT_DERIVATION_COUNT, Passphrase};
pub use token::{TokenError, has_refused_pin, stop_token_calls};
