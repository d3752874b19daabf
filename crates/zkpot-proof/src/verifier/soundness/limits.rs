//! The bounds that the security argument assumes hold for every allowed shape.

use rayon::prelude::*;
use zkpot_model::{
    Architecture, MAX_FEATURE_MAGNITUDE, MAX_FORMAT_1_FEATURE_COUNT, MAX_LAYER_WIDTH, MAX_ROW_COUNT,
};

use crate::MAX_PROOF_LENGTH;
use crate::format::ProofFormat;
use crate::layout::{Layout, WEIGHT_OFFSET};
use crate::testing::PROOF_VERSIONS;

/// The largest `V` in the specification's table of degrees.
const MAX_VARIABLE_COUNT: usize = 34;

/// Calls `visit_architecture` for each architecture whose hidden layers have one of `widths`.
fn visit_architectures(
    feature_count: usize,
    widths: &[usize],
    visit_architecture: impl Fn(&Architecture),
) {
    let visit_widths =
        |hidden: &[usize]| visit_architecture(&Architecture::new(feature_count, hidden).unwrap());
    visit_widths(&[]);
    for &first in widths {
        visit_widths(&[first]);
        for &second in widths {
            visit_widths(&[first, second]);
            widths.iter().for_each(|&third| visit_widths(&[first, second, third]));
        }
    }
}

/// Propagates the largest possible magnitude through the layers.
fn assert_sums_fit_their_digits(architecture: &Architecture) {
    let mut max_input = i64::from(MAX_FEATURE_MAGNITUDE);
    for shape in architecture.get_layer_shapes() {
        let max_sum = shape.input_count as i64 * max_input * WEIGHT_OFFSET;
        let bound = 1 << shape.sum_bits;
        assert!(max_sum < bound && shape.sum_bits <= 47, "{architecture:?}");
        assert!(shape.sum_bits % 2 == 1 && shape.shift % 2 == 0, "{architecture:?}");
        assert!(shape.shift < shape.sum_bits, "{architecture:?}");
        max_input = (max_sum + bound - 1) >> shape.shift;
    }
}

#[test]
#[ignore = "enumerates 270 million architectures"]
fn widths_hold_for_every_architecture() {
    let widths: Vec<_> = (1..=MAX_LAYER_WIDTH).collect();
    (1..=MAX_FORMAT_1_FEATURE_COUNT).into_par_iter().for_each(|feature_count| {
        visit_architectures(feature_count, &widths, assert_sums_fit_their_digits);
    });
}

#[test]
fn sizes_hold_at_the_boundaries_of_each_dimension() {
    let widths = [1, 16, 17, 33, 65, 113, MAX_LAYER_WIDTH];
    let assert_sizes = |architecture: &Architecture| {
        let powers = (0..=MAX_ROW_COUNT.ilog2()).map(|bits| 1 << bits);
        for row_count in powers.flat_map(|power| [power, power / 2 + 1]) {
            let layout = Layout::new(architecture, row_count);
            assert!(layout.get_variable_count() <= MAX_VARIABLE_COUNT, "{layout:?}");
            for format in PROOF_VERSIONS.map(ProofFormat::new) {
                assert!(layout.get_proof_length(format) <= MAX_PROOF_LENGTH, "{layout:?}");
            }
        }
    };
    widths.iter().for_each(|&count| visit_architectures(count, &widths, assert_sizes));
}
