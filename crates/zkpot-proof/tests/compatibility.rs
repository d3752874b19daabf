//! A stored proof of format version 1 still verifies. Ledgers keep proofs for audits, so a change
//! that breaks this test needs new version labels.

use std::sync::Arc;

use zkpot_files::FileFormat;
use zkpot_model::Benchmark;
use zkpot_proof::Verifier;

#[test]
fn verifies_stored_proof() {
    let benchmark = Benchmark::decode_file(include_bytes!("vector/benchmark.bin")).unwrap();
    let statement = serde_json::from_str(include_str!("vector/statement.json")).unwrap();
    let verifier = Verifier::new(Arc::new(benchmark));
    assert_eq!(verifier.verify(&statement, include_bytes!("vector/proof.bin")), Ok(()));
}
