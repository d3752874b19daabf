//! The stored proof of each version still verifies. Ledgers keep proofs for audits, so a change that
//! breaks this test needs a new version.

use std::path::Path;
use std::sync::Arc;

use zkpot_files::FileFormat;
use zkpot_model::Benchmark;
use zkpot_proof::{ProofVersion, Statement, Verifier, compute_commitment};

fn load_vector(name: &str) -> (Benchmark, Statement, Vec<u8>) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/vectors").join(name);
    let read_file = |name: &str| std::fs::read(directory.join(name)).unwrap();
    let statement = serde_json::from_slice(&read_file("statement.json")).unwrap();
    (
        Benchmark::decode_file(&read_file("benchmark.bin")).unwrap(),
        statement,
        read_file("proof.bin"),
    )
}

/// A registered commitment stays provable only while the order of trees, leaves and slots is the same.
#[test]
fn forest_has_its_stored_commitment() {
    let (_, statement, _) = load_vector("forest");
    let model = borsh::from_slice(include_bytes!("vectors/forest/model.bin")).unwrap();
    assert_eq!(compute_commitment(&model, statement.context.bank_id), statement.commitment);
}

#[test]
fn verifies_stored_proofs() {
    for (name, version) in
        [("v1", ProofVersion::V1), ("v2", ProofVersion::V2), ("forest", ProofVersion::V2)]
    {
        let (benchmark, statement, proof) = load_vector(name);
        assert_eq!(statement.context.proof_version, version);
        let verifier = Verifier::new(Arc::new(benchmark));
        assert_eq!(verifier.verify(&statement, &proof), Ok(()));
        assert_eq!(verifier.verify_with_dalek(&statement, &proof), Ok(()));
    }
}
