//! An upper estimate of a proof's verification time, from its public dimensions alone.
//!
//! Validators must agree on it, so it uses only integers. `journal/verification-time.md` has the fit.

use crate::{Architecture, ForestShape, ModelShape, ProofVersion};

/// A bound on [`ModelShape::estimate_verification_time`] in version 3 of any shape whose
/// verification cost is at most 256, the default limit, on any benchmark.
pub const MAX_DEFAULT_VERIFICATION_TIME: u32 = 72_000;

impl ModelShape {
    /// Returns about the most CPU time, in microseconds of one AVX2 core, that a proof of `version`
    /// on `row_count` benchmark rows takes to verify. That is the time of an invalid proof in a batch
    /// of such proofs. A valid proof in a batch takes a fraction of it.
    pub fn estimate_verification_time(&self, row_count: usize, version: ProofVersion) -> u32 {
        let row_count = row_count.min(crate::MAX_ROW_COUNT) as u64;
        let microseconds = match self {
            Self::Network(architecture) => estimate_network_time(architecture, row_count, version),
            Self::Forest(shape) => estimate_forest_time(shape, row_count, version),
        };
        u32::try_from(microseconds).expect("the limits of the dimensions bound it by seconds")
    }
}

/// A matrix of digits costs a point for each row, and one for every 64 columns. Its rows and its columns
/// both grow with the square root of its size, and so do those of the benchmark's table.
fn estimate_network_time(
    architecture: &Architecture,
    row_count: u64,
    version: ProofVersion,
) -> u64 {
    let plane_count = architecture.count_value_planes() as u64;
    let layers = architecture.get_layer_shapes().into_iter();
    let weight_digit_count: usize = layers.map(|layer| layer.count_weight_digits()).sum();
    let cell_count = row_count * architecture.get_input_count() as u64;
    let proof_time = 3000
        + (16 * row_count * plane_count).isqrt()
        + 8 * plane_count
        + weight_digit_count as u64 / 512;
    proof_time + if version.has_tables() { cell_count.isqrt() / 16 } else { cell_count / 2048 }
}

/// The matrix has few columns, so each row of the model and of the margins counts. The wider rows of
/// an extended shape need a longer key, which then covers a part of the table's.
fn estimate_forest_time(shape: &ForestShape, row_count: u64, version: ProofVersion) -> u64 {
    let cell_count = row_count * shape.get_feature_count() as u64;
    let proof_time = 4500
        + 100 * shape.get_depth() as u64
        + row_count / 512
        + u64::from(shape.estimate_row_cost()) / 8192;
    proof_time
        + if shape.is_extended() {
            cell_count.isqrt() / 4 + u64::from(shape.estimate_digit_count().isqrt().min(3500))
        } else if version.has_tables() {
            cell_count.isqrt() / 3
        } else {
            cell_count / 384
        }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{InputOptions, MAX_FEATURE_COUNT, MAX_INPUT_COUNT, MAX_ROW_COUNT};

    fn estimate_time(shape: &ModelShape, row_count: usize) -> u32 {
        shape.estimate_verification_time(row_count, ProofVersion::V3)
    }

    #[test]
    fn estimates_have_their_specified_values() {
        let forest = ModelShape::Forest(ForestShape::new(30, 100, 31, 30, 14).unwrap());
        let network = Architecture::new(30, &[16]).unwrap().into();
        let actual =
            [&forest, &network].map(|shape| [50_000, 500_000].map(|n| estimate_time(shape, n)));
        assert_eq!(actual, [[6670, 8431], [6663, 14_319]]);
    }

    /// Within a group of 16 units or inputs, the last one has the largest estimate and the same planes.
    #[test]
    fn every_shape_of_the_default_cost_limit_is_within_the_default_time() {
        let forests = (0..2 << 16).filter_map(|index: usize| {
            let [trees, leaves, slots, depth] =
                [0, 4, 8, 12].map(|shift| 1 << (index >> shift & 15));
            ForestShape::new(MAX_FEATURE_COUNT >> (index >> 16), trees, leaves, slots, depth).ok()
        });
        let input_counts =
            (1..16).chain((16..=MAX_INPUT_COUNT).step_by(16).flat_map(|n| [n, n + 15]));
        let networks = input_counts.flat_map(|input_count| {
            (0..3 * 9 * 9 * 9).filter_map(move |index: usize| {
                let widths = [1, 9, 81].map(|divisor| index / divisor % 9 * 16);
                let widths = Vec::from_iter(widths.into_iter().filter(|&width| width > 0));
                let options = InputOptions::from_bits([0, 1, 4][index / 729]);
                Architecture::with_options(input_count, &widths, options).ok()
            })
        });
        let shapes = forests.map(ModelShape::Forest).chain(networks.map(ModelShape::Network));
        let admitted_shapes =
            shapes.filter(|shape| shape.estimate_verification_cost(ProofVersion::V3) <= 256);
        let max_time =
            admitted_shapes.map(|shape| estimate_time(&shape, MAX_ROW_COUNT)).max().unwrap();
        let limit = MAX_DEFAULT_VERIFICATION_TIME;
        assert!((limit - 1000..=limit).contains(&max_time), "{max_time}");
    }

    #[test]
    fn row_count_beyond_the_limit_counts_as_the_limit() {
        let shape =
            ModelShape::Forest(ForestShape::new(MAX_FEATURE_COUNT, 2048, 256, 256, 64).unwrap());
        let [actual, expected] = [usize::MAX, MAX_ROW_COUNT]
            .map(|n| shape.estimate_verification_time(n, ProofVersion::V2));
        assert_eq!(actual, expected);
    }
}
