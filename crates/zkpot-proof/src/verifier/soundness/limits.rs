//! The bounds that the security argument assumes hold for every allowed shape.

use rayon::prelude::*;
use zkpot_model::{
    Architecture, ArchitectureError, InputOptions, MAX_FEATURE_MAGNITUDE,
    MAX_FORMAT_1_FEATURE_COUNT, MAX_INPUT_COUNT, MAX_LAYER_WIDTH, MAX_ROW_COUNT,
};

use crate::MAX_PROOF_LENGTH;
use crate::format::ProofFormat;
use crate::layout::Layout;
use crate::testing::PROOF_VERSIONS;

/// The largest `V` in the specification's table of degrees.
const MAX_VARIABLE_COUNT: usize = 34;

/// Calls `visit_architecture` for each architecture whose hidden layers have one of `widths`.
fn visit_architectures(
    input_count: usize,
    options: InputOptions,
    widths: &[usize],
    visit_architecture: impl Fn(&Architecture),
) {
    let visit_widths =
        |hidden: &[usize]| match Architecture::with_options(input_count, hidden, options) {
            Err(ArchitectureError::VerificationCost { .. }) => {}
            result => visit_architecture(&result.unwrap()),
        };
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
    let is_wide = architecture.get_input_options().is_wide;
    let mut max_input = if is_wide { (1 << 26) - 1 } else { i64::from(MAX_FEATURE_MAGNITUDE) };
    for shape in architecture.get_layer_shapes() {
        let max_sum = shape.input_count.next_power_of_two() as i64
            * max_input
            * if is_wide { 1 << 15 } else { 1 << 7 };
        let bound = 1 << shape.sum_bits;
        // The prover holds `z + 2^(sum_bits + 1)` in an `i64`.
        assert!(max_sum < bound && shape.sum_bits <= 61, "{architecture:?}");
        assert!(shape.sum_bits % 2 == 1 && shape.shift % 2 == 0, "{architecture:?}");
        assert!(shape.shift < shape.sum_bits, "{architecture:?}");
        max_input = (max_sum + bound - 1) >> shape.shift;
    }
}

#[test]
#[ignore = "enumerates 270 million architectures"]
fn widths_hold_for_every_architecture() {
    let widths: Vec<_> = (1..=MAX_LAYER_WIDTH).collect();
    (1..=MAX_FORMAT_1_FEATURE_COUNT).into_par_iter().for_each(|input_count| {
        visit_architectures(
            input_count,
            InputOptions::default(),
            &widths,
            assert_sums_fit_their_digits,
        );
    });
}

/// The widths depend on each dimension only through its logarithm, rounded up. The least
/// dimension with each logarithm is within the cost limit if any is.
#[test]
fn widths_hold_for_every_fan_in_with_any_options() {
    let list_dimensions =
        |max: usize| Vec::from_iter((0..=max.ilog2()).map(|bits| (1 << bits) / 2 + 1));
    for options in (0..InputOptions::COUNT).map(InputOptions::from_bits) {
        for input_count in list_dimensions(MAX_INPUT_COUNT) {
            visit_architectures(
                input_count,
                options,
                &list_dimensions(MAX_LAYER_WIDTH),
                assert_sums_fit_their_digits,
            );
        }
    }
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
    widths.iter().for_each(|&count| {
        visit_architectures(count, InputOptions::default(), &widths, assert_sizes)
    });
    [15, 129, 1024, 2048, 3000, MAX_INPUT_COUNT].into_par_iter().for_each(|count| {
        for options in [1, 4].map(InputOptions::from_bits) {
            visit_architectures(count, options, &[1, 33, 64, 96, MAX_LAYER_WIDTH], assert_sizes);
        }
    });
}
