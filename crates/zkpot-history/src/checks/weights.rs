//! The weight of a transaction toward its sender's limit (rule A8).
//!
//! It restates the verification times of `docs/proof.md` and `docs/tree-proof.md`. The validators' own
//! estimate is not used, so that an error in it does not hide itself.

use zkpot_ledger::Header;
use zkpot_model::{Architecture, ForestShape, ModelShape, ProofVersion};

const MICROSECONDS_PER_WEIGHT: usize = 18_000;
const MAX_WEIGHT: usize = 4;

pub(super) fn compute_weight(header: &Header) -> usize {
    let submission = header.get_submission().filter(|s| s.proof_version >= ProofVersion::V3);
    let Some(submission) = submission else { return 1 };
    let score = submission.score;
    let counts =
        [score.true_positives, score.true_negatives, score.false_positives, score.false_negatives];
    let row_count = counts.into_iter().map(|count| count as usize).sum();
    let time_us = match &submission.shape {
        ModelShape::Network(architecture) => compute_network_time_us(architecture, row_count),
        ModelShape::Forest(shape) => compute_forest_time_us(shape, row_count),
    };
    time_us.div_ceil(MICROSECONDS_PER_WEIGHT).min(MAX_WEIGHT)
}

fn compute_network_time_us(architecture: &Architecture, row_count: usize) -> usize {
    let layers = architecture.get_layer_shapes();
    let (mut plane_count, mut weight_digit_count) = (0, 0);
    for (index, layer) in layers.iter().enumerate() {
        let digit_count = (layer.sum_bits as usize).div_ceil(2) + 1;
        plane_count += if index + 1 < layers.len() {
            layer.output_count.div_ceil(16) * digit_count
        } else {
            digit_count.div_ceil(16)
        };
        weight_digit_count +=
            layer.weight_bits as usize / 2 * layer.input_count * layer.output_count;
    }
    3000 + (16 * row_count * plane_count).isqrt()
        + 8 * plane_count
        + weight_digit_count / 512
        + (row_count * architecture.get_input_count()).isqrt() / 16
}

fn compute_forest_time_us(shape: &ForestShape, row_count: usize) -> usize {
    let (slot_count, depth) = (shape.get_slot_count(), shape.get_depth());
    let digit_count = shape.get_tree_count()
        * (shape.get_leaf_count() * (slot_count + depth + 15) + slot_count * (depth + 52));
    let is_extended = shape.get_feature_count() > 512
        || shape.get_tree_count() > 8192
        || depth > 64
        || shape.get_tree_count() * shape.get_leaf_count().max(slot_count) > 1 << 19;
    let cell_root = (row_count * shape.get_feature_count()).isqrt();
    let matrix_time_us = match is_extended {
        true => digit_count / 32768 + digit_count.isqrt().min(3500) + cell_root / 4,
        false => digit_count / 8192 + cell_root / 3,
    };
    4500 + 100 * depth + row_count / 512 + matrix_time_us
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_documented_times_equal_the_validators_estimates() {
        for row_count in [1, 1024, 50_000, 500_000, 1 << 20] {
            let estimate_time =
                |shape: ModelShape| shape.estimate_verification_time(row_count, ProofVersion::V3);
            for widths in [&[][..], &[16], &[17, 3], &[128, 96, 64]] {
                let architecture = Architecture::new(30, widths).unwrap();
                let expected = compute_network_time_us(&architecture, row_count);
                assert_eq!(estimate_time(architecture.into()) as usize, expected, "{widths:?}");
            }
            for [features, trees, leaves, slots, depth] in [
                [30, 100, 31, 30, 14],
                [512, 2048, 256, 255, 32],
                [513, 16, 16, 8, 8],
                [30, 3700, 256, 255, 100],
            ] {
                let shape = ForestShape::new(features, trees, leaves, slots, depth).unwrap();
                let expected = compute_forest_time_us(&shape, row_count);
                assert_eq!(
                    estimate_time(ModelShape::Forest(shape.clone())) as usize,
                    expected,
                    "{shape:?}"
                );
            }
        }
    }
}
