//! What several fuzz targets share.

use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_files::FileFormat;
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{Committee, Configuration, Digest, PublicKey, Signature, SignatureScheme};

pub mod seeds;

/// The length of a file's magic bytes and version.
pub const PREFIX_LENGTH: usize = 12;

/// The genesis of the fixture of format 3.
pub static GENESIS: LazyLock<Arc<Configuration>> =
    LazyLock::new(|| Configuration::read_file(&get_fixture_path("genesis.zkc")).unwrap().into());

/// A consortium whose rules admit batches.
pub static BATCH_CONSORTIUM: LazyLock<TestConsortium> =
    LazyLock::new(|| TestConsortium::new(1, 4, 3));

/// Its committee of round 1.
pub static BATCH_COMMITTEE: LazyLock<Committee> =
    LazyLock::new(|| Committee::new(1, BATCH_CONSORTIUM.build_genesis(), &AcceptAll));

/// Makes every signature valid, so that an input reaches the code after the signature checks.
#[derive(Debug)]
pub struct AcceptAll;

impl SignatureScheme for AcceptAll {
    fn is_valid(&self, _: &Digest, _: &PublicKey, _: &Signature) -> bool {
        true
    }
}

/// Returns the path of the file `name` in the fixture of format 3, which `run.sh` extracts.
pub fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus/binary_files/format-3").join(name)
}

/// Decodes a prefix of `bytes`, and asserts that the value encodes to that prefix.
pub fn decode_canonical<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    let mut remainder = bytes;
    let value = T::deserialize(&mut remainder).ok()?;
    assert_eq!(borsh::to_vec(&value).unwrap(), bytes[..bytes.len() - remainder.len()]);
    Some(value)
}
