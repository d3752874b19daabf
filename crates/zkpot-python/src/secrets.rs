//! The `passphrase` parameters.

use zkpot_bank::{Keyring, Passphrase};

use crate::errors::Error;

/// Returns a keyring that tries `passphrase`, and then the one that the environment names.
pub fn create_keyring(passphrase: Option<String>) -> Result<Keyring, Error> {
    let keyring = Keyring::default();
    if let Some(text) = passphrase {
        keyring.add_passphrase(Passphrase::new(text).map_err(Error::from_input)?);
    }
    Ok(keyring)
}
