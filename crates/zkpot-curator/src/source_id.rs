//! Identifies a holdout's file, whose digest changes with the salt whenever the file is read again.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use sha2::{Digest as _, Sha256};
use zkpot_client::{Session, SessionError};
use zkpot_files::{FileError, attach_path, list_directory};
use zkpot_ledger::{Digest, Domain, Signer, compute_hash};

use crate::input_files::iterate_earlier_names;

const READ_BUFFER_LENGTH: usize = 1 << 18;

/// Hashes the content at `path` and the name with which `file_name` arrived. The result must stay
/// secret, because it confirms a guess of the rows. It is `None` if the content cannot be read.
pub(crate) fn hash_source(path: &Path, file_name: &str) -> Option<Digest> {
    let arrival_name = iterate_earlier_names(file_name).nth(1).unwrap_or(file_name);
    let mut paths = if path.is_dir() { list_directory(path).ok()? } else { vec![path.to_owned()] };
    paths.sort();
    let hashes = paths.iter().map(|path| hash_file(path)).collect::<Result<Vec<_>, _>>().ok()?;
    Some(compute_hash(Domain::SourceId, &(arrival_name, hashes)))
}

fn hash_file(path: &Path) -> Result<[u8; 32], FileError> {
    attach_path(path, || {
        let mut reader = BufReader::with_capacity(READ_BUFFER_LENGTH, File::open(path)?);
        let mut hasher = Sha256::new();
        while let bytes @ [_, ..] = reader.fill_buf()? {
            hasher.update(bytes);
            let length = bytes.len();
            reader.consume(length);
        }
        Ok(hasher.finalize().into())
    })
}

/// Returns the public `source_id` of a result of [`hash_source`]. Its secret is a signature that is
/// never sent, which Ed25519 makes deterministic, also in a token.
pub(crate) fn derive_source_id(
    session: &Session,
    source_hash: Digest,
) -> Result<Digest, SessionError> {
    let key = session.get_key()?;
    let secret = key.sign_digest(&compute_hash(Domain::SourceKey, &source_hash));
    key.check_signature(&secret)?;
    Ok(compute_hash(Domain::SourceId, &secret))
}
