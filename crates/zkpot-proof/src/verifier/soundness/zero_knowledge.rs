//! Every element that depends on the model has its own mask.

use std::collections::BTreeSet;

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::ristretto::CompressedRistretto;
use zkpot_model::{IntegerModel, PrivateModel};

use super::CONTEXT;
use super::cheating_prover::{CheatingProver, ScalarIndexes};
use super::forgery::{Forgery, ONE_LAYER, THREE_LAYERS};
use crate::field::{Field, ZERO};
use crate::generators::derive_column_generator;
use crate::layout::ELEMENT_LENGTH;
use crate::prover::table::DigitTable;
use crate::prover::witness::Witness;
use crate::prover::{derive_model_blindings, prove_table};
use crate::verifier::soundness::support::assert_own_masks;
use crate::{Prover, compute_commitment};

type Element = [u8; ELEMENT_LENGTH];

#[test]
fn each_element_has_its_own_mask() {
    let honest = Forgery::generate(ONE_LAYER);
    let (prover, _) = CheatingProver::commit_table(&honest);
    let (instance, layout) = (prover.get_instance(), &honest.layout);
    let witness = Witness::new(layout, honest.model.model.expect_network(), &honest.benchmark);
    let ScalarIndexes { sums, stated_values, .. } = ScalarIndexes::new(layout);
    let public_indexes = (0..layout.model_plane_count).chain(sums).chain(stated_values);
    assert_own_masks(&instance, public_indexes, |channel| {
        prove_table(&instance, &witness, &honest.model_blindings, channel);
    });
}

#[test]
fn two_proofs_of_one_statement_share_only_the_model_rows() {
    let Forgery { benchmark, model, layout, .. } = Forgery::generate(ONE_LAYER);
    let [first, second] = [(); 2].map(|()| {
        let (_, proof) = Prover::new(benchmark.clone()).prove(&CONTEXT, &model).unwrap();
        proof.as_chunks().0.iter().copied().collect::<BTreeSet<Element>>()
    });
    assert_eq!(first.intersection(&second).count(), layout.model_plane_count);
}

fn commit_model_rows(
    forgery: &Forgery,
    model: &PrivateModel,
    blindings: &[Field],
) -> Vec<RistrettoPoint> {
    let layout = &forgery.layout;
    let mut blindings = blindings.to_vec();
    blindings.resize(layout.iter_rows().count(), ZERO);
    let rows = Witness::new(layout, model.model.expect_network(), &forgery.benchmark)
        .commit_rows(layout, &blindings);
    rows[..layout.model_plane_count].iter().map(|row| row.decompress().unwrap()).collect()
}

#[test]
fn commitment_hides_the_weights() {
    let honest = Forgery::generate(THREE_LAYERS);
    let mut reseeded = honest.model.clone();
    reseeded.blinding_seed[31] ^= 1;
    assert_ne!(compute_commitment(&honest.model, 3), compute_commitment(&reseeded, 3));

    // Each row has its own factor, which is not zero and depends on the seed and on the bank.
    let blindings =
        [(&honest.model, 3), (&reseeded, 3), (&honest.model, 4)].map(|(model, bank_id)| {
            derive_model_blindings(honest.layout.model_plane_count, model, bank_id)
        });
    let distinct: BTreeSet<Field> = blindings.concat().into_iter().chain([ZERO]).collect();
    assert_eq!(distinct.len(), 3 * honest.layout.model_plane_count + 1);
}

/// Under equal blinding factors, the difference of two rows names the digit that differs.
#[test]
fn seed_shared_by_two_models_reveals_no_difference() {
    let honest = Forgery::generate(ONE_LAYER);
    let mut layers = honest.model.model.expect_network().get_layers().to_vec();
    layers[0].weights[0] ^= 1;
    let mut edited = honest.model.clone();
    edited.model =
        IntegerModel::new(edited.model.expect_network().get_architecture().clone(), layers)
            .unwrap()
            .into();
    let original_row = commit_model_rows(&honest, &honest.model, &honest.model_blindings)[0];
    let reveals_digit = |row: RistrettoPoint| {
        [row - original_row, original_row - row].contains(&derive_column_generator(0))
    };
    assert!(reveals_digit(commit_model_rows(&honest, &edited, &honest.model_blindings)[0]));
    let (_, proof) = Prover::new(honest.benchmark.clone()).prove(&CONTEXT, &edited).unwrap();
    assert!(!reveals_digit(CompressedRistretto(proof.as_chunks().0[0]).decompress().unwrap()));
}
