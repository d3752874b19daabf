//! Provers that take points from a public proof. Section 9.3 of the specification.

use curve25519_dalek::ristretto::CompressedRistretto;

use super::CONTEXT;
use super::cheating_prover::{CheatingProver, REJECTED};
use super::forgery::{Forgery, LINEAR, TWO_LAYERS};
use crate::field::{Field, ONE, ZERO, to_scalar};
use crate::generators::{BLINDING_GENERATOR, derive_column_generator};
use crate::layout::ELEMENT_LENGTH;
use crate::prover::channel::{Channel, ProofWriter};
use crate::prover::draw_constraints;
use crate::statement::hash_model_rows;
use crate::testing::create_verifier;
use crate::transcript::Transcript;
use crate::{Prover, Statement};

const OTHER_BANK_ID: u32 = 9;

fn prove_honestly(honest: &Forgery) -> (Statement, Vec<u8>) {
    Prover::new(honest.benchmark.clone()).prove(&CONTEXT, &honest.model).unwrap()
}

/// Returns the edit that makes `model_row` the commitment of another bank.
fn claim_model_row(
    honest: &Forgery,
    model_row: CompressedRistretto,
) -> impl Fn(&mut Statement) + use<> {
    let (architecture, schema) =
        (honest.model.model.expect_network().get_architecture(), &honest.model.schema_digest);
    let commitment = hash_model_rows(OTHER_BANK_ID, architecture, schema, &[model_row]);
    move |statement| (statement.context.bank_id, statement.commitment) = (OTHER_BANK_ID, commitment)
}

/// Tries every splice of two proofs of one statement, and every element taken from the other proof.
#[test]
fn rejects_mixtures_of_two_valid_proofs() {
    let honest = Forgery::generate(TWO_LAYERS);
    let ((statement, first), (_, second)) = (prove_honestly(&honest), prove_honestly(&honest));
    let verifier = create_verifier(&honest.benchmark, &statement);
    let start = honest.layout.model_plane_count * ELEMENT_LENGTH;
    for offset in (start..first.len()).step_by(ELEMENT_LENGTH) {
        let end = offset + ELEMENT_LENGTH;
        let splice = [&first[..offset], &second[offset..]].concat();
        let swap = [&first[..offset], &second[offset..end], &first[end..]].concat();
        for proof in [splice, swap].into_iter().filter(|proof| *proof != second) {
            let batch = [&first, &proof, &second].map(|proof| (&statement, &proof[..]));
            assert_eq!(
                verifier.verify_batch(&batch),
                [Ok(()), REJECTED, Ok(())],
                "offset {offset}"
            );
        }
    }
}

/// The other bank even knows the model, and lacks only the row's blinding factor.
#[test]
fn rejects_copied_model_row_without_its_blinding_factor() {
    let honest = Forgery::generate(LINEAR);
    let row = CompressedRistretto(prove_honestly(&honest).1.as_chunks().0[0]);
    for (blinding, expected) in [(ZERO, REJECTED), (honest.model_blindings[0], Ok(()))] {
        let forgery = Forgery { model_blindings: vec![blinding], ..honest.clone() };
        let (prover, mut writer) = CheatingProver::commit_table_and_draw(
            &forgery,
            claim_model_row(&honest, row),
            |instance, writer: &mut ProofWriter| {
                let own_rows = std::mem::take(&mut writer.bytes);
                let value_rows =
                    own_rows.as_chunks().0[1..].iter().copied().map(CompressedRistretto);
                writer.transcript = Transcript::new(instance);
                writer.send_points(&Vec::from_iter([row].into_iter().chain(value_rows)));
                draw_constraints(instance, writer)
            },
        );
        let opening = prover.reduce_to_opening(&mut writer);
        assert_eq!(prover.submit_proof(&opening, &mut writer), expected);
    }
}

/// A commitment does not show that its bank knew the model when it made the commitment.
#[test]
fn commitment_derived_from_a_public_proof_opens_with_the_owners_secrets() {
    let mut forgery = Forgery::generate(LINEAR);
    let row =
        CompressedRistretto(prove_honestly(&forgery).1.as_chunks().0[0]).decompress().unwrap();
    // The last column is unused, so it is zero in an honest row.
    let row = row + derive_column_generator(4095) + *BLINDING_GENERATOR * to_scalar(5.into());
    let edit_statement = claim_model_row(&forgery, row.compress());

    *forgery.get_entry_mut((0, 255, 15)) += ONE;
    forgery.model_blindings[0] += Field::from(5);
    let (prover, mut writer) = CheatingProver::commit_table_with(&forgery, edit_statement);
    assert_eq!(prover.submit_proof(&prover.reduce_to_opening(&mut writer), &mut writer), Ok(()));
}
