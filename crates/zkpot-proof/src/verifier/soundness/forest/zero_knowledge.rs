//! Every element that depends on the forest has its own mask.

use std::collections::BTreeSet;

use super::cheating_prover::CheatingProver;
use super::forgery::Forgery;
use crate::field::ONE;
use crate::layout::ELEMENT_LENGTH;
use crate::prover::forest::prove_table;
use crate::testing::{CONTEXT, ForestDimensions, SplitStyle, generate_forest};
use crate::verifier::soundness::support::assert_own_masks;
use crate::{Prover, compute_commitment};

#[test]
fn each_element_of_a_forest_has_its_own_mask() {
    let honest = Forgery::generate();
    let (prover, layout) = (CheatingProver::commit_table(&honest), &honest.layout);
    let table = honest.witness.build_table(layout, &honest.witness.compute_margins(layout));
    let (instance, model_blindings) = (prover.get_instance(), vec![ONE; layout.count_model_rows()]);
    // The histogram's value follows the levels, the samples with their check, and the codes.
    let histogram_index = prover.rows.len()
        + layout.depth
        + (layout.tree_bits + layout.benchmark_bits + layout.depth + 2)
        + (14 + layout.feature_bits);
    let public_indexes = (0..layout.count_model_rows()).chain([histogram_index]);
    assert_own_masks(&instance, public_indexes, |channel| {
        prove_table(&instance, &honest.witness, &table, &model_blindings, channel);
    });
}

#[test]
fn two_proofs_of_one_forest_share_only_the_model_rows() {
    let Forgery { benchmark, model, layout, .. } = Forgery::generate();
    let [first, second] = [(); 2].map(|()| {
        let (_, proof) = Prover::new(benchmark.clone()).prove(&CONTEXT, &model).unwrap();
        BTreeSet::from_iter(proof.as_chunks::<ELEMENT_LENGTH>().0.iter().copied())
    });
    assert_eq!(first.intersection(&second).count(), layout.count_model_rows());
}

/// Most digits of both forests are padding, and their blinding seeds are equal.
#[test]
fn forests_of_one_size_class_have_equal_shapes_and_no_common_element() {
    let benchmark = Forgery::generate().benchmark;
    let dimensions = [(1, 1, 0), (16, 9, 8)];
    let [first, second] = dimensions.map(|(tree_count, leaf_count, depth)| {
        let dimensions =
            ForestDimensions::new(tree_count, leaf_count, depth, SplitStyle::Thresholds);
        let mut model = generate_forest(benchmark.get_schema(), dimensions, 1);
        model.blinding_seed = [1; 32];
        let commitment = compute_commitment(&model, CONTEXT.bank_id);
        model.blinding_seed = [2; 32];
        assert_ne!(compute_commitment(&model, CONTEXT.bank_id), commitment);
        let (statement, proof) = Prover::new(benchmark.clone()).prove(&CONTEXT, &model).unwrap();
        (statement.shape, Vec::from(proof.as_chunks::<ELEMENT_LENGTH>().0))
    });
    assert_eq!((&first.0, first.1.len()), (&second.0, second.1.len()));
    assert!(first.1.iter().all(|element| !second.1.contains(element)));
}
