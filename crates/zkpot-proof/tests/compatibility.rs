//! The stored proof of each version still verifies. Ledgers keep proofs for audits, so a change that
//! breaks this test needs a new version.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use zkpot_files::FileFormat;
use zkpot_model::Benchmark;
use zkpot_proof::testing::create_verifier;
use zkpot_proof::{BenchmarkTable, Statement, TableKind, compute_commitment};

fn read_vector_file(vector_name: &str, file_name: &str) -> Vec<u8> {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/vectors").join(vector_name);
    std::fs::read(directory.join(file_name)).unwrap()
}

fn load_vector(name: &str) -> (Benchmark, Statement, Vec<u8>) {
    let read_file = |file_name| read_vector_file(name, file_name);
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

/// The vectors of each family are about one model, and older releases made those of versions 1 and 2.
#[test]
fn registered_commitment_is_the_same_in_every_version() {
    for names in [&["v1", "v2", "v3"][..], &["forest", "forest-v3"]] {
        let commitments: BTreeSet<_> =
            names.iter().map(|name| load_vector(name).1.commitment).collect();
        assert_eq!(commitments.len(), 1, "{names:?}");
    }
}

/// Validators store tables, and serve them to other releases.
#[test]
fn tables_have_their_stored_encodings() {
    for name in ["v3", "forest-v3"] {
        let (benchmark, statement, _) = load_vector(name);
        let table = BenchmarkTable::compute(&benchmark, TableKind::from_shape(&statement.shape));
        assert_eq!(table.unwrap().encode(), read_vector_file(name, "table.bin"), "{name}");
    }
}

#[test]
fn verifies_stored_proofs() {
    for (name, version) in [("v1", 1), ("v2", 2), ("v3", 3), ("forest", 2), ("forest-v3", 3)] {
        let (benchmark, statement, proof) = load_vector(name);
        assert_eq!(u8::from(statement.context.proof_version), version);
        let verifier = create_verifier(&Arc::new(benchmark), &statement);
        assert_eq!(verifier.verify(&statement, &proof), Ok(()));
        assert_eq!(verifier.verify_with_dalek(&statement, &proof), Ok(()));
    }
}
