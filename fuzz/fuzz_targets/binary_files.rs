//! Decodes the input as each binary file and API body. Whatever decodes must encode to the same
//! bytes.
#![no_main]

use borsh::{BorshDeserialize, BorshSerialize};
use libfuzzer_sys::fuzz_target;
use zkpot_api::{BalancesResponse, ClientFrame, ServerFrame, Status};
use zkpot_client::StoredReceipt;
use zkpot_files::FileFormat;
use zkpot_ledger::{Configuration, FinalRecord, SecretKey, SignedChange, Transaction};
use zkpot_model::Benchmark;
use zkpot_train::ModelFile;

const PREFIX_LENGTH: usize = 12;

fn check_content<T: BorshSerialize + BorshDeserialize>(mut remainder: &[u8]) {
    let bytes = remainder;
    if let Ok(value) = T::deserialize(&mut remainder) {
        assert_eq!(borsh::to_vec(&value).unwrap(), bytes[..bytes.len() - remainder.len()]);
    }
}

/// A mutated file fails its checksum, so its content is also decoded without one.
fn check_file<T: FileFormat>(bytes: &[u8]) {
    // A file of an older version is encoded in the current one.
    if let Ok(value) = T::decode_file(bytes)
        && bytes[..PREFIX_LENGTH].ends_with(&T::VERSION.to_le_bytes())
    {
        assert_eq!(value.encode_file(), bytes);
    }
    check_content::<T>(bytes.get(PREFIX_LENGTH..).unwrap_or_default());
}

fuzz_target!(|bytes: &[u8]| {
    check_file::<Benchmark>(bytes);
    check_file::<Configuration>(bytes);
    check_file::<ModelFile>(bytes);
    check_file::<SecretKey>(bytes);
    check_file::<SignedChange>(bytes);
    check_file::<StoredReceipt>(bytes);
    check_file::<Transaction>(bytes);
    check_content::<ClientFrame>(bytes);
    check_content::<ServerFrame>(bytes);
    check_content::<BalancesResponse>(bytes);
    check_content::<FinalRecord>(bytes);
    check_content::<Status>(bytes);
});
