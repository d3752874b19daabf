//! Changes to an honest statement or proof are rejected.

use std::sync::{Arc, LazyLock};

use rayon::prelude::*;
use zkpot_model::{Architecture, Benchmark, ForestShape, ModelShape};
use zkpot_proof::testing::{
    CONTEXT, PROOF_VERSIONS, ValueDistribution, build_context, create_verifier, generate_benchmark,
    generate_forest, generate_model,
};
use zkpot_proof::{ProofVersion, ProveError, Prover, Statement, Verifier, VerifyError};

/// A network's proof of each version, and a forest's of versions 2 and 3.
static HONEST: LazyLock<[(Verifier, Statement, Vec<u8>); 5]> = LazyLock::new(|| {
    let benchmark = Arc::new(generate_benchmark(100, 5, ValueDistribution::Uniform, 1));
    let network = generate_model(benchmark.get_schema(), &[12], ValueDistribution::Uniform, 2);
    let forest = generate_forest(benchmark.get_schema(), "16x9d5".parse().unwrap(), 2);
    let [v1, v2, v3] = PROOF_VERSIONS;
    [(v1, &network), (v2, &network), (v3, &network), (v2, &forest), (v3, &forest)].map(
        |(version, model)| {
            let context = build_context(version);
            let (statement, proof) = Prover::new(benchmark.clone()).prove(&context, model).unwrap();
            (create_verifier(&benchmark, &statement), statement, proof)
        },
    )
});

/// Asserts that all proofs give the same result.
fn verify_changed(change: impl Fn(&mut Statement, &mut Vec<u8>)) -> Result<(), VerifyError> {
    let [first, others @ ..] = HONEST.clone().map(|(verifier, mut statement, mut proof)| {
        change(&mut statement, &mut proof);
        verifier.verify(&statement, &proof)
    });
    assert_eq!(others.to_vec(), vec![first.clone(); others.len()]);
    first
}

/// Returns `Nonce`, `f1` and `f2`, which the hint follows in version 3.
fn get_schnorr_proof<'a>(statement: &Statement, proof: &'a mut [u8]) -> &'a mut [[u8; 32]; 3] {
    let hint_length = if statement.context.proof_version == ProofVersion::V3 { 64 } else { 0 };
    let elements = proof.as_chunks_mut().0;
    elements.split_at_mut(elements.len() - hint_length).0.last_chunk_mut().unwrap()
}

#[test]
fn accepts_unchanged_proof() {
    assert_eq!(verify_changed(|_, _| ()), Ok(()));
}

#[test]
fn rejects_other_chain_round_or_key() {
    let expected = Err(VerifyError::EquationFailed);
    assert_eq!(verify_changed(|statement, _| statement.context.chain_id[0] ^= 1), expected);
    assert_eq!(verify_changed(|statement, _| statement.context.round += 1), expected);
    assert_eq!(verify_changed(|statement, _| statement.context.bank_key[0] ^= 1), expected);
}

#[test]
fn rejects_other_bank_commitment_or_architecture() {
    let expected = Err(VerifyError::CommitmentMismatch);
    assert_eq!(verify_changed(|statement, _| statement.context.bank_id += 1), expected);
    assert_eq!(verify_changed(|statement, _| statement.commitment[0] ^= 1), expected);
    for (verifier, mut statement, proof) in HONEST[..3].iter().cloned() {
        statement.shape = Architecture::new(5, &[13]).unwrap().into();
        assert_eq!(verifier.verify(&statement, &proof), expected);
    }
}

#[test]
fn rejects_other_salt_feature_or_labels() {
    let benchmark = HONEST[0].0.get_benchmark();
    let (features, labels) = (benchmark.get_features().to_vec(), benchmark.get_labels().to_vec());
    let mut cases = [(); 3].map(|()| (Benchmark::PUBLIC_SALT, features.clone(), labels.clone()));
    cases[0].0[0] ^= 1;
    cases[1].1[499] /= 2;
    cases[2].2.rotate_left(1);
    for (salt, features, labels) in cases {
        let changed =
            Benchmark::new(benchmark.get_schema().clone(), salt, features, labels).unwrap();
        let verifier = Verifier::with_all_tables(Arc::new(changed));
        for (_, statement, proof) in &*HONEST {
            assert_eq!(verifier.verify(statement, proof), Err(VerifyError::EquationFailed));
        }
    }
}

#[test]
fn rejects_inflated_score() {
    let result = verify_changed(|statement, _| {
        statement.score.true_positives += 1;
        statement.score.false_negatives -= 1;
    });
    assert_eq!(result, Err(VerifyError::EquationFailed));
}

#[test]
fn rejects_wrong_class_totals() {
    let result = verify_changed(|statement, _| {
        (statement.score.true_negatives, statement.score.false_positives) = (u32::MAX, 48)
    });
    assert!(matches!(result, Err(VerifyError::ClassTotals { .. })), "{result:?}");
}

#[test]
fn rejects_wrong_feature_count() {
    let result = verify_changed(|statement, _| {
        statement.shape = match statement.shape {
            ModelShape::Network(_) => Architecture::new(6, &[12]).unwrap().into(),
            ModelShape::Forest(_) => ModelShape::Forest(ForestShape::new(6, 9, 4, 3, 3).unwrap()),
        }
    });
    assert_eq!(
        result,
        Err(zkpot_model::ModelError::FeatureCount { expected: 6, actual: 5 }.into())
    );
}

#[test]
fn rejects_wrong_length() {
    for (verifier, statement, mut proof) in HONEST.clone() {
        let expected = proof.len();
        for actual in [expected + 32, expected + 1, expected - 32, 0] {
            proof.resize(actual, 0);
            let result = verifier.verify(&statement, &proof);
            assert_eq!(result, Err(VerifyError::ProofLength { expected, actual }));
        }
    }
}

#[test]
fn changed_last_scalar_fails_only_the_equation() {
    let result = verify_changed(|statement, proof| get_schnorr_proof(statement, proof)[2][0] ^= 1);
    assert_eq!(result, Err(VerifyError::EquationFailed));
}

#[test]
fn rejects_invalid_encodings() {
    let result =
        verify_changed(|statement, proof| get_schnorr_proof(statement, proof)[2][31] = 0xff);
    assert_eq!(result, Err(VerifyError::InvalidScalar));
    let result = verify_changed(|statement, proof| get_schnorr_proof(statement, proof)[0][0] |= 1);
    assert_eq!(result, Err(VerifyError::InvalidPoint));
}

/// Zero bytes encode both the identity and the scalar 0, so each changed proof is well-formed.
#[test]
fn rejects_each_element_set_to_zero() {
    for (verifier, statement, proof) in &*HONEST {
        let model_row_count = if matches!(statement.shape, ModelShape::Forest(_)) { 4 } else { 1 };
        for offset in (0..proof.len()).step_by(32) {
            let mut proof = proof.clone();
            proof[offset..offset + 32].fill(0);
            let is_model_row = offset < 32 * model_row_count;
            let expected = if is_model_row {
                VerifyError::CommitmentMismatch
            } else {
                VerifyError::EquationFailed
            };
            assert_eq!(verifier.verify(statement, &proof), Err(expected), "offset {offset}");
        }
    }
}

#[test]
fn rejects_a_flipped_bit_in_each_byte_of_a_forest_proof() {
    let (verifier, statement, proof) = &HONEST[4];
    let flip_bit = |index: usize| {
        let mut proof = proof.clone();
        proof[index] ^= 1 << (index / 32 % 8);
        proof
    };
    (0..proof.len()).into_par_iter().for_each(|index| {
        assert_ne!(verifier.verify(statement, &flip_bit(index)), Ok(()), "byte {index}");
    });
}

#[test]
fn prover_rejects_model_for_another_schema() {
    let benchmark = HONEST[0].0.get_benchmark();
    let mut model = generate_model(benchmark.get_schema(), &[], ValueDistribution::Uniform, 2);
    model.schema_digest[0] ^= 1;
    let result = Prover::new(benchmark.clone()).prove(&CONTEXT, &model);
    assert!(matches!(result, Err(ProveError::SchemaMismatch { .. })));
}
