//! Every element that depends on the model has its own mask.

use std::collections::BTreeSet;

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::ristretto::CompressedRistretto;
use rand::SeedableRng;
use rand::rngs::StdRng;
use zkpot_model::{IntegerModel, PrivateModel};

use super::CONTEXT;
use super::cheating_prover::{CheatingProver, FORMAT, HINT_LENGTH};
use super::forgery::{Forgery, ONE_LAYER, THREE_LAYERS};
use crate::field::{Field, ZERO, encode_field, iter_powers};
use crate::generators::derive_column_generator;
use crate::layout::ELEMENT_LENGTH;
use crate::prover::channel::{Channel, ProofWriter};
use crate::prover::table::DigitTable;
use crate::prover::witness::Witness;
use crate::prover::{derive_model_blindings, prove_table};
use crate::{Prover, compute_commitment};

type Element = [u8; ELEMENT_LENGTH];

/// Keeps the prover's elements out of the transcript, so that the challenges are always the same.
struct FixedChallenges {
    writer: ProofWriter,
    masks: Vec<Field>,
    elements: Vec<Element>,
}

impl FixedChallenges {
    fn record_elements(&mut self, elements: impl Iterator<Item = Element>) {
        for element in elements {
            self.elements.push(element);
            self.writer.send_scalars(&[ZERO]);
        }
    }
}

impl Channel for FixedChallenges {
    fn get_writer(&mut self) -> &mut ProofWriter {
        &mut self.writer
    }

    fn sample_mask(&mut self) -> Field {
        self.masks.remove(0)
    }

    fn send_points(&mut self, points: &[CompressedRistretto]) {
        self.record_elements(points.iter().map(|point| point.0));
    }

    fn send_scalars(&mut self, values: &[Field]) {
        self.record_elements(values.iter().copied().map(encode_field));
    }
}

/// With the witness and the challenges fixed, the map from masks to elements is triangular: each
/// mask changes an element of its own, which no later mask changes.
#[test]
fn each_element_has_its_own_mask() {
    let honest = Forgery::generate(ONE_LAYER);
    let (prover, _) = CheatingProver::commit_table(&honest);
    let (instance, layout) = (prover.get_instance(), &honest.layout);
    let witness = Witness::new(layout, honest.model.model.expect_network(), &honest.benchmark);
    let list_elements = |masks: Vec<Field>| {
        let writer = ProofWriter::new(&instance, StdRng::seed_from_u64(0));
        let mut channel = FixedChallenges { writer, masks, elements: Vec::new() };
        prove_table(&instance, &witness, &honest.model_blindings, &mut channel);
        assert_eq!(channel.masks, [], "unused masks");
        channel.elements
    };

    // `Nonce` is a function of the other elements, but the two responses have a mask each.
    let element_count = layout.get_proof_length(FORMAT) / ELEMENT_LENGTH;
    let hint_end = element_count - 3 - 2 * FORMAT.hint_bits;
    let mut expected: BTreeSet<usize> = (layout.model_plane_count..element_count).collect();
    expected.retain(|index| !(hint_end - HINT_LENGTH..hint_end).contains(index));
    let feature_sums = layout.count_rows()..layout.count_rows() + layout.count_feature_sums(FORMAT);
    expected.retain(|index| !feature_sums.contains(index));
    expected.remove(&(element_count - 3));
    let masks: Vec<Field> = iter_powers(Field::from(u64::MAX)).take(expected.len()).collect();
    let original = list_elements(masks.clone());
    let mut change_sets: Vec<BTreeSet<usize>> = (0..masks.len())
        .map(|index| {
            let mut masks = masks.clone();
            masks[index] += Field::from(5);
            let elements = list_elements(masks);
            expected.iter().copied().filter(|&k| elements[k] != original[k]).collect()
        })
        .collect();

    // Gaussian elimination: remove a mask that changes one remaining element, with that element.
    while let Some(index) =
        change_sets.iter().position(|set| set.intersection(&expected).count() == 1)
    {
        expected = &expected - &change_sets.remove(index);
    }
    assert_eq!(expected, BTreeSet::new(), "elements without a mask of their own");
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
