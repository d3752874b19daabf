//! Changes to an honest statement or proof are rejected.

use std::sync::{Arc, LazyLock};

use zkpot_model::Architecture;
use zkpot_proof::testing::{
    CONTEXT, PROOF_VERSIONS, ValueDistribution, build_context, generate_benchmark, generate_model,
};
use zkpot_proof::{ProveError, Prover, Statement, Verifier, VerifyError};

/// One proof of each version.
static HONEST: LazyLock<[(Verifier, Statement, Vec<u8>); 2]> = LazyLock::new(|| {
    let benchmark = Arc::new(generate_benchmark(100, 5, ValueDistribution::Uniform, 1));
    let model = generate_model(benchmark.get_schema(), &[12], ValueDistribution::Uniform, 2);
    PROOF_VERSIONS.map(build_context).map(|context| {
        let (statement, proof) = Prover::new(benchmark.clone()).prove(&context, &model).unwrap();
        (Verifier::new(benchmark.clone()), statement, proof)
    })
});

/// Asserts that both versions give the same result.
fn verify_changed(change: impl Fn(&mut Statement, &mut Vec<u8>)) -> Result<(), VerifyError> {
    let [first, second] = HONEST.clone().map(|(verifier, mut statement, mut proof)| {
        change(&mut statement, &mut proof);
        verifier.verify(&statement, &proof)
    });
    assert_eq!(first, second);
    first
}

fn get_last_scalar(proof: &mut [u8]) -> &mut [u8; 32] {
    proof.last_chunk_mut().unwrap()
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
    let architecture = Architecture::new(5, &[13]).unwrap();
    assert_eq!(
        verify_changed(|statement, _| statement.shape = architecture.clone().into()),
        expected
    );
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
    let result = verify_changed(|statement, _| statement.score.true_negatives = u32::MAX);
    assert!(matches!(result, Err(VerifyError::ClassTotals { .. })), "{result:?}");
}

#[test]
fn rejects_wrong_feature_count() {
    let architecture = Architecture::new(6, &[12]).unwrap();
    let result = verify_changed(|statement, _| statement.shape = architecture.clone().into());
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
    let result = verify_changed(|_, proof| get_last_scalar(proof)[0] ^= 1);
    assert_eq!(result, Err(VerifyError::EquationFailed));
}

#[test]
fn rejects_invalid_encodings() {
    let result = verify_changed(|_, proof| get_last_scalar(proof)[31] = 0xff);
    assert_eq!(result, Err(VerifyError::InvalidScalar));
    let result = verify_changed(|_, proof| proof.last_chunk_mut::<96>().unwrap()[0] |= 1);
    assert_eq!(result, Err(VerifyError::InvalidPoint));
}

/// Zero bytes encode both the identity and the scalar 0, so each changed proof is well-formed.
#[test]
fn rejects_each_element_set_to_zero() {
    for (verifier, statement, proof) in &*HONEST {
        for offset in (32..proof.len()).step_by(32) {
            let mut proof = proof.clone();
            proof[offset..offset + 32].fill(0);
            let result = verifier.verify(statement, &proof);
            assert_eq!(result, Err(VerifyError::EquationFailed), "offset {offset}");
        }
    }
}

#[test]
fn prover_rejects_model_for_another_schema() {
    let benchmark = HONEST[0].0.get_benchmark();
    let mut model = generate_model(benchmark.get_schema(), &[], ValueDistribution::Uniform, 2);
    model.schema_digest[0] ^= 1;
    let result = Prover::new(benchmark.clone()).prove(&CONTEXT, &model);
    assert!(matches!(result, Err(ProveError::SchemaMismatch { .. })));
}
