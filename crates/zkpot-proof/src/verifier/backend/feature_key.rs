//! Freivalds' check of the sums of a network's inputs. Section 8.4 of the specification.

use std::sync::{Arc, OnceLock};

use zkpot_model::{Benchmark, InputGroup, InputOptions, NetworkInputs, WIDE_INPUT_SCALE};
use zkpot_simd::{Backend, ColumnProjection};

use crate::benchmark_sums::{INPUT_LIMB_BITS, compute_input_limbs};
use crate::field::{Field, invert_challenge};
use crate::verifier::secret::{BenchmarkKey, declassify_verdict, fill_secret};

/// The secret with which the feature sums of a proof are checked. Anyone who learns it can forge
/// proofs for this verifier, so it has no `Debug` implementation.
pub(in crate::verifier) struct FeatureKey {
    /// One for each input of each of `strips`.
    pub factors: Vec<u128>,
    strips: Vec<Strip>,
    benchmark: Arc<Benchmark>,
}

/// As many consecutive inputs of one group as one projection holds.
struct Strip {
    group: InputGroup,
    is_wide: bool,
    inputs: NetworkInputs,
    first_factor_index: usize,
    /// One for each limb.
    projections: OnceLock<Vec<ColumnProjection>>,
}

impl BenchmarkKey for FeatureKey {
    fn generate_successor(&self) -> Self {
        let successor = Self::generate(Arc::clone(&self.benchmark));
        for index in self.list_built_strips() {
            successor.load_projections(&successor.strips[index]);
        }
        successor
    }
}

impl FeatureKey {
    /// Returns the indexes of the strips that have their projections.
    pub fn list_built_strips(&self) -> Vec<usize> {
        let is_built = |&index: &usize| self.strips[index].projections.get().is_some();
        (0..self.strips.len()).filter(is_built).collect()
    }

    pub(super) fn generate(benchmark: Arc<Benchmark>) -> Self {
        let schema = benchmark.get_schema();
        let has_options = schema.get_format_version() > 1;
        let options = InputOptions {
            has_missing_flags: has_options,
            has_logarithms: has_options,
            is_wide: false,
        };
        let narrow_groups = options.iter_groups().map(|group| (group, false));
        let (mut strips, mut factor_count) = (Vec::new(), 0);
        for (group, is_wide) in
            narrow_groups.chain(has_options.then_some((InputGroup::Values, true)))
        {
            let inputs = NetworkInputs::from_group(schema, group, is_wide);
            let input_count = inputs.get_inputs().len();
            for start in (0..input_count).step_by(ColumnProjection::MAX_COLUMN_COUNT) {
                let end = input_count.min(start + ColumnProjection::MAX_COLUMN_COUNT);
                let (inputs, first_factor_index) =
                    (inputs.select_inputs(start..end), factor_count + start);
                strips.push(Strip {
                    group,
                    is_wide,
                    inputs,
                    first_factor_index,
                    projections: OnceLock::new(),
                });
            }
            factor_count += input_count;
        }
        let mut factors = vec![0; factor_count];
        fill_secret(&mut factors);
        Self { factors, strips, benchmark }
    }

    /// Builds the projections of all inputs that a network can have, the usual ones first.
    pub(super) fn build_projections(&self) {
        self.strips.iter().for_each(|strip| _ = self.load_projections(strip));
    }

    /// Returns whether `sums` are those of the inputs that a network with `options` has.
    pub(super) fn are_sums_correct(
        &self,
        options: InputOptions,
        point: &[Field],
        mut sums: &[Field],
    ) -> bool {
        let inverse_scale = options.is_wide.then(|| invert_challenge(WIDE_INPUT_SCALE.into()));
        let mut is_correct = true;
        for group in options.iter_groups() {
            // Only the values of a wide network are more than a multiple of the narrow inputs.
            let is_wide = options.is_wide && group == InputGroup::Values;
            for strip in
                self.strips.iter().filter(|strip| (strip.group, strip.is_wide) == (group, is_wide))
            {
                let strip_sums = sums.split_off(..strip.inputs.get_inputs().len());
                let mut strip_sums = strip_sums.expect("there is one sum for each input").to_vec();
                if let Some(scale) = inverse_scale.filter(|_| !is_wide) {
                    strip_sums.iter_mut().for_each(|sum| *sum *= scale);
                }
                is_correct &= match self.load_projections(strip) {
                    [low, high] => {
                        low.are_limb_values_correct(high, INPUT_LIMB_BITS, point, &strip_sums)
                    }
                    projections => projections[0].are_values_correct(point, &strip_sums),
                };
            }
        }
        assert!(sums.is_empty(), "there is one input for each sum");
        declassify_verdict(is_correct)
    }

    fn load_projections<'a>(&self, strip: &'a Strip) -> &'a [ColumnProjection] {
        strip.projections.get_or_init(|| {
            let factors =
                &self.factors[strip.first_factor_index..][..strip.inputs.get_inputs().len()];
            let row_indexes = 0..self.benchmark.get_row_count();
            let limbs = compute_input_limbs(&self.benchmark, &strip.inputs, row_indexes);
            limbs
                .iter()
                .map(|limb| ColumnProjection::new(Backend::select(), limb, factors))
                .collect()
        })
    }
}
