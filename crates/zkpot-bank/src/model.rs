//! A bank's model file.

use std::path::Path;

use zkpot_files::FileErrorKind;
use zkpot_secrets::Keyring;
use zkpot_train::ModelFile;

use crate::BankError;

/// Reads the output of `zkpot model train` or `zkpot model import`.
pub fn read_model_file(path: &Path) -> Result<ModelFile, BankError> {
    read_model_file_with_keyring(path, &Keyring::default())
}

/// Like [`read_model_file`], with the `keyring` that decrypts it. To keep its stored copies
/// encrypted too, use the keyring of the [`Bank`](crate::Bank) that registers it.
pub fn read_model_file_with_keyring(
    path: &Path,
    keyring: &Keyring,
) -> Result<ModelFile, BankError> {
    keyring.read_file(path).map_err(|error| match error.kind {
        FileErrorKind::WrongFormat { .. } | FileErrorKind::TooLarge { .. } => {
            BankError::NotModel(error)
        }
        _ => error.into(),
    })
}
