//! The stored proof of each version still verifies. Ledgers keep proofs for audits, so a change that
//! breaks this test needs a new version.

use std::path::Path;
use std::sync::Arc;

use zkpot_files::FileFormat;
use zkpot_model::Benchmark;
use zkpot_proof::testing::PROOF_VERSIONS;
use zkpot_proof::{Statement, Verifier};

#[test]
fn verifies_stored_proofs() {
    for version in PROOF_VERSIONS {
        let directory =
            Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/vectors/v{version}"));
        let read_file = |name: &str| std::fs::read(directory.join(name)).unwrap();
        let statement: Statement = serde_json::from_slice(&read_file("statement.json")).unwrap();
        assert_eq!(statement.context.proof_version, version);
        let benchmark = Benchmark::decode_file(&read_file("benchmark.bin")).unwrap();
        let (verifier, proof) = (Verifier::new(Arc::new(benchmark)), read_file("proof.bin"));
        assert_eq!(verifier.verify(&statement, &proof), Ok(()));
        assert_eq!(verifier.verify_with_dalek(&statement, &proof), Ok(()));
    }
}
