//! A bank's model file.

use std::path::Path;

use zkpot_files::{FileErrorKind, FileFormat};
use zkpot_train::ModelFile;

use crate::BankError;

/// Reads the output of `zkpot model train` or `zkpot model import`.
pub fn read_model_file(path: &Path) -> Result<ModelFile, BankError> {
    ModelFile::read_file(path).map_err(|error| match error.kind {
        FileErrorKind::WrongFormat { .. } | FileErrorKind::TooLarge { .. } => {
            BankError::NotModel(error)
        }
        _ => error.into(),
    })
}
