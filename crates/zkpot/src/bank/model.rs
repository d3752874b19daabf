//! A bank's model file, and its commitment.

use std::path::Path;

use anyhow::anyhow;
use zkpot_client::Session;
use zkpot_files::{FileErrorKind, FileFormat};
use zkpot_ledger::{Commitment, Round, Signer};
use zkpot_model::PrivateModel;
use zkpot_proof::compute_commitment;
use zkpot_train::ModelFile;

pub fn read_model(path: &Path) -> anyhow::Result<PrivateModel> {
    Ok(read_model_file(path)?.into_private_model())
}

pub fn read_model_file(path: &Path) -> anyhow::Result<ModelFile> {
    ModelFile::read_file(path).map_err(|error| match error.kind {
        FileErrorKind::WrongFormat { .. } | FileErrorKind::TooLarge { .. } => {
            anyhow!("{error}; expected the output of `zkpot model train` or `zkpot model import`")
        }
        _ => error.into(),
    })
}

/// Returns this bank's commitment to `model`, or `None` if it is not a member in `round`.
pub fn find_commitment(
    session: &Session,
    round: Round,
    model: &PrivateModel,
) -> anyhow::Result<Option<Commitment>> {
    let configuration = session.get_client().get_configuration(round);
    let bank_id = configuration.find_bank_id(&session.get_key()?.get_public_key());
    Ok(bank_id.map(|bank_id| Commitment(compute_commitment(model, bank_id))))
}
