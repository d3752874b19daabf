//! Valid tables under a commitment that belongs to something else, and malformed encodings.

use std::sync::Arc;

use ark_ff::{BigInteger, PrimeField};
use curve25519_dalek::ristretto::CompressedRistretto;
use zkpot_model::{Benchmark, FeatureSchema};

use super::CONTEXT;
use super::cheating_prover::{CheatingProver, FORMAT, REJECTED, ScalarIndexes};
use super::forgery::{Forgery, LINEAR, ONE_LAYER, THREE_LAYERS};
use crate::field::{Field, ONE};
use crate::format::ProofFormat;
use crate::layout::{ELEMENT_LENGTH, Layout};
use crate::statement::{Statement, encode_value};
use crate::testing::{
    PROOF_VERSIONS, ValueDistribution, build_context, create_verifier, generate_benchmark,
};
use crate::{Prover, Verifier, VerifyError, compute_commitment};

/// Asserts that a proof is valid with its own commitment, and invalid after `edit_statement`.
#[track_caller]
fn assert_mismatch(forgery: &Forgery, edit_statement: impl FnOnce(&mut Statement)) {
    let submit = |(prover, mut writer): (CheatingProver, _)| {
        prover.submit_proof(&prover.reduce_to_opening(&mut writer), &mut writer)
    };
    assert_eq!(submit(CheatingProver::commit_table(forgery)), Ok(()));
    let result = submit(CheatingProver::commit_table_with(forgery, edit_statement));
    assert_eq!(result, Err(VerifyError::CommitmentMismatch));
}

#[test]
fn rejects_change_to_each_model_row() {
    let honest = Forgery::generate(THREE_LAYERS);
    let commitment = compute_commitment(&honest.model, CONTEXT.bank_id);
    assert_eq!(honest.layout.model_plane_count, 3);
    for plane in 0..honest.layout.model_plane_count {
        let mut forgery = honest.clone();
        let digit = forgery.get_entry_mut((plane, 0, 0));
        *digit = Field::from(*digit != ONE);
        forgery.run_inference(0);
        assert_mismatch(&forgery, |statement| statement.commitment = commitment);
    }
}

#[test]
fn rejects_model_rows_under_another_architecture() {
    let original = Forgery::generate(ONE_LAYER);
    let commitment = compute_commitment(&original.model, CONTEXT.bank_id);
    for hidden_widths in [&[][..], &[4], &[16]] {
        let mut forgery = Forgery::generate((ONE_LAYER.0, ONE_LAYER.1, hidden_widths));
        forgery.table.planes[0].clone_from(&original.table.planes[0]);
        forgery.model_blindings.clone_from(&original.model_blindings);
        forgery.run_inference(0);
        assert_mismatch(&forgery, |statement| statement.commitment = commitment);
    }
}

#[test]
fn rejects_model_rows_under_another_bank_or_schema() {
    let honest = Forgery::generate(LINEAR);
    assert_mismatch(&honest, |statement| statement.context.bank_id += 1);

    let mut columns = honest.benchmark.get_schema().get_columns().to_vec();
    columns[0].step *= 2.0;
    let schema = FeatureSchema::new(columns, "label".into()).unwrap();
    let (features, labels) = (honest.benchmark.get_features(), honest.benchmark.get_labels());
    let benchmark = Benchmark::new(schema, Benchmark::PUBLIC_SALT, features.into(), labels.into());
    let forgery = Forgery { benchmark: Arc::new(benchmark.unwrap()), ..honest.clone() };
    let commitment = compute_commitment(&honest.model, CONTEXT.bank_id);
    assert_mismatch(&forgery, |statement| statement.commitment = commitment);
}

#[test]
fn one_commitment_serves_every_column_count() {
    let model = Forgery::generate(ONE_LAYER).model;
    for (row_count, column_bits) in [(1, 12), (1025, 14)] {
        let layout = Layout::new(model.model.expect_network().get_architecture(), row_count);
        assert_eq!(layout.column_bits, column_bits);
        let benchmark = generate_benchmark(row_count, ONE_LAYER.1, ValueDistribution::Uniform, 5);
        let benchmark = Arc::new(benchmark);
        let (statement, proof) = Prover::new(benchmark.clone()).prove(&CONTEXT, &model).unwrap();
        assert_eq!(statement.commitment, compute_commitment(&model, CONTEXT.bank_id));
        assert_eq!(create_verifier(&benchmark, &statement).verify(&statement, &proof), Ok(()));
    }
}

/// With 64 features, the proofs of versions 1 and 2 have the same length.
#[test]
fn versions_share_the_commitment_but_no_proof() {
    let Forgery { benchmark, model, .. } = Forgery::generate((9, 64, &[3]));
    let (prover, verifier) = (Prover::new(benchmark.clone()), Verifier::with_all_tables(benchmark));
    let (own_statement, own_proof) = prover.prove(&CONTEXT, &model).unwrap();
    for context in PROOF_VERSIONS.map(build_context) {
        let (statement, proof) = prover.prove(&context, &model).unwrap();
        assert_eq!(statement.commitment, own_statement.commitment);
        let has_table = ProofFormat::new(context.proof_version).has_table;
        assert_eq!(proof.len() == own_proof.len(), has_table == FORMAT.has_table);
        assert_eq!(verifier.verify(&own_statement, &proof).is_ok(), context == CONTEXT);
    }
}

/// The transcript contains the false counts, so the proof itself is valid.
#[test]
fn rejects_false_counts_of_negative_predictions() {
    let edits: [fn(&mut Statement); 3] = [
        |statement| statement.score.true_negatives += 1,
        |statement| statement.score.false_negatives -= 1,
        |statement| {
            statement.score.true_negatives += 1;
            statement.score.false_negatives -= 1;
        },
    ];
    let honest = Forgery::generate(LINEAR);
    for edit in edits {
        let (prover, mut writer) = CheatingProver::commit_table_with(&honest, edit);
        let result = prover.submit_proof(&prover.reduce_to_opening(&mut writer), &mut writer);
        assert!(matches!(result, Err(VerifyError::ClassTotals { .. })), "{result:?}");
    }
}

#[test]
fn rejects_all_zero_proof_under_its_own_commitment() {
    let Forgery { benchmark, model, layout, score, .. } = Forgery::generate(ONE_LAYER);
    let architecture = model.model.expect_network().get_architecture().clone();
    let rows = [CompressedRistretto::default()];
    let commitment =
        crate::statement::hash_model_rows(3, &architecture, &model.schema_digest, &rows);
    let statement = Statement { context: CONTEXT, shape: architecture.into(), commitment, score };
    let proof = vec![0; layout.get_proof_length(FORMAT)];
    assert_eq!(create_verifier(&benchmark, &statement).verify(&statement, &proof), REJECTED);
}

/// Each changed element would decode to the same value if its top bit were ignored, or if a scalar
/// were reduced.
#[test]
fn rejects_second_encoding_of_each_element() {
    let honest = Forgery::generate(LINEAR);
    let (prover, mut writer) = CheatingProver::commit_table(&honest);
    assert_eq!(prover.submit_proof(&prover.reduce_to_opening(&mut writer), &mut writer), Ok(()));
    let elements = writer.bytes.as_chunks::<ELEMENT_LENGTH>().0;
    let row_count = honest.layout.count_rows();
    let scalar_indexes = ScalarIndexes::new(&honest.layout);
    for index in honest.layout.model_plane_count..elements.len() {
        let mut edited = elements.to_vec();
        let expected = if scalar_indexes.contains_index(index) {
            let mut value = Field::from_le_bytes_mod_order(&edited[index]).into_bigint();
            value.add_with_carry(&Field::MODULUS);
            edited[index].copy_from_slice(&value.to_bytes_le());
            VerifyError::InvalidScalar
        } else {
            edited[index][ELEMENT_LENGTH - 1] |= 0x80;
            // A changed row changes `tau`, so any feature sums fail before the row is decoded.
            if index < row_count && honest.layout.count_feature_sums(FORMAT) > 0 {
                VerifyError::EquationFailed
            } else {
                VerifyError::InvalidPoint
            }
        };
        assert_eq!(prover.verify_proof(edited.as_flattened()), Err(expected), "element {index}");
    }
}

/// The number of hidden layers is the only length prefix in a statement, and a proof has none.
#[test]
fn rejects_largest_length_prefix_in_a_statement() {
    let honest = Forgery::generate(ONE_LAYER);
    let mut bytes = encode_value(&CheatingProver::commit_table(&honest).0.statement);
    assert!(borsh::from_slice::<Statement>(&bytes).is_ok());
    let offset = encode_value(&CONTEXT).len() + size_of::<u8>() + size_of::<u16>();
    assert_eq!(bytes[offset..offset + 4], 1u32.to_le_bytes());
    bytes[offset..offset + 4].fill(0xff);
    assert!(borsh::from_slice::<Statement>(&bytes).is_err());
}
