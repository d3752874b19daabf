//! The two passes of a level that bind the low and the high bits of the code.
//!
//! A predicate is a sum of a few step functions of a pass's bits. Row `a` of the pass's matrix first
//! collects the histograms that the step at `a` multiplies, and then the rows above it are added.

use std::collections::BTreeMap;

use rayon::prelude::*;
use zkpot_model::Predicate;
use zkpot_simd::{Addend, AddendSum, Backend, FieldVector, LookupTable};

use super::branches::{Branch, LevelBranches, RunLimits};
use super::code_histograms::{
    HIGH_COUNT, HighSums, LOW_COUNT, LowHistograms, get_high_bits, sum_high_histograms,
    sum_low_histograms,
};
use super::level_messages::LevelMessages;
use crate::field::{Field, ZERO};
use crate::forest::layout::{CODE_WIDTHS, POSITION_BITS};
use crate::prover::channel::Channel;
use crate::prover::forest::bitmaps::iter_set_bits;
use crate::prover::phases::report_phase;
use crate::prover::polynomial::build_packed_eq_table;

/// The features of a run share each load of the row weights. Its buckets, about 10 KiB for each term, stay
/// in the L2 cache.
const LOW_RUN_LIMITS: RunLimits =
    RunLimits { feature_bits: 3, max_weight: 48, weigh_branch: |branch| branch.count_terms() };
/// These runs are longer, because each multiplies the row weights again.
const HIGH_RUN_LIMITS: RunLimits =
    RunLimits { feature_bits: 3, max_weight: 256, weigh_branch: |_| 1 };

/// Returns the table of `eq(point, .)`.
pub(super) fn build_lookup_table(point: &[Field]) -> LookupTable {
    LookupTable::new(&build_packed_eq_table(point, 1 << point.len()), 1 << point.len())
}

/// Sends the messages for the code. `addends` are the row `weights` in another form.
pub(super) fn run_code_passes(
    level_branches: &mut LevelBranches,
    columns: &[Vec<u16>],
    (weights, addends): (&FieldVector, &[Addend]),
    messages: &mut LevelMessages,
    channel: &mut dyn Channel,
) {
    let (low_widths, high_widths) = CODE_WIDTHS.split_at(1);
    let matrix = level_branches.sum_matrix(
        LOW_COUNT * LOW_COUNT,
        LOW_RUN_LIMITS,
        |run| sum_low_histograms(run, columns, addends),
        |matrix, branches, features| {
            let lists = features.iter().flat_map(|feature| {
                (0..feature.count_branches()).map(move |index| (feature, index))
            });
            branches
                .iter_mut()
                .zip(lists)
                .for_each(|(branch, list)| add_low_steps(matrix, branch, list));
        },
    );
    let low = StepWeights::new(messages.send_matrix(
        accumulate_rows(matrix, LOW_COUNT),
        low_widths,
        channel,
    ));
    report_phase("low_codes");

    let table = build_lookup_table(&messages.point);
    let matrix = level_branches.sum_matrix(
        HIGH_COUNT * HIGH_COUNT,
        HIGH_RUN_LIMITS,
        |run| sum_high_histograms(run, columns, (weights, addends), &table),
        |matrix, branches, features| {
            let branches = Vec::from_iter(branches.iter().zip(features.iter().flatten()));
            for branches in branches.chunk_by(|left, right| left.0.tree == right.0.tree) {
                add_high_steps(matrix, branches, &low);
            }
        },
    );
    let high = StepWeights::new(messages.send_matrix(
        accumulate_rows(matrix, HIGH_COUNT),
        high_widths,
        channel,
    ));
    let missing_weight = low.get_weight(LOW_COUNT - 1) * high.get_weight(HIGH_COUNT - 1);
    level_branches.branches.par_iter_mut().for_each(|branch| {
        let evaluate_term = |(predicate, is_negative): (Predicate, bool)| {
            let digit = get_high_bits(&predicate);
            let value = low.sum_low_steps(&predicate) * high.get_weight(digit)
                + if predicate.has_lower_blocks { high.0[0] - high.0[digit] } else { ZERO }
                + if predicate.has_missing { missing_weight } else { ZERO };
            if is_negative { -value } else { value }
        };
        branch.value *= branch.iter_terms().map(evaluate_term).sum::<Field>();
    });
    report_phase("high_codes");
}

fn accumulate_rows(mut matrix: Vec<Field>, row_length: usize) -> Vec<Field> {
    for index in row_length..matrix.len() {
        matrix[index] = matrix[index] + matrix[index - row_length];
    }
    matrix
}

/// The extension of each step function at a pass's point, and then 0.
struct StepWeights(Vec<Field>);

impl StepWeights {
    fn new(mut digit_weights: Vec<Field>) -> Self {
        digit_weights.push(ZERO);
        for digit in (1..digit_weights.len()).rev() {
            digit_weights[digit - 1] = digit_weights[digit - 1] + digit_weights[digit];
        }
        Self(digit_weights)
    }

    fn get_weight(&self, digit: usize) -> Field {
        self.0[digit] - self.0[digit + 1]
    }

    fn sum_low_steps(&self, predicate: &Predicate) -> Field {
        iter_low_steps(predicate)
            .map(|(digit, is_down)| if is_down { -self.0[digit] } else { self.0[digit] })
            .sum()
    }
}

/// Iterates over the steps of `predicate` on the codes that have the high bits of its block, without the
/// missing code: at which low bits each is, and whether it goes down.
fn iter_low_steps(predicate: &Predicate) -> impl Iterator<Item = (usize, bool)> + use<> {
    let start = (usize::from(predicate.block_index) << POSITION_BITS) % LOW_COUNT;
    let lower_bits = if predicate.has_lower_blocks { (1 << start) - 1 } else { 0 };
    let accepted_bits = u64::from(predicate.mask) << start | lower_bits;
    iter_set_bits((accepted_bits ^ accepted_bits << 1) as usize)
        .map(move |digit| (digit, accepted_bits >> digit & 1 == 0))
}

fn add_row(matrix: &mut [Field], row: usize, values: &[Field], is_negative: bool) {
    let sums =
        matrix.iter_mut().skip(row * values.len()).zip(values).filter(|(_, value)| **value != ZERO);
    if is_negative {
        sums.for_each(|(sum, value)| *sum -= value);
    } else {
        sums.for_each(|(sum, value)| *sum += value);
    }
}

/// Adds the share of `branch`, which has `index` in `histograms`, and sets its weight sum.
fn add_low_steps(
    matrix: &mut [Field],
    branch: &mut Branch,
    (histograms, index): (&LowHistograms, usize),
) {
    // Summing integers first bounds the conversions of a branch that has many terms.
    let mut steps = BTreeMap::new();
    let mut add_step = |step: (usize, bool), sums: &[AddendSum; LOW_COUNT]| {
        let totals = steps.entry(step).or_insert_with(|| Box::new([AddendSum::ZERO; LOW_COUNT]));
        totals.iter_mut().zip(sums).for_each(|(total, sum)| total.add_sum(sum));
    };
    let sum_rows = |highs| histograms.sum_rows(index, branch, highs);
    for (predicate, is_negative) in branch.iter_terms() {
        let high = get_high_bits(&predicate);
        let sums = sum_rows(high..high + 1);
        iter_low_steps(&predicate)
            .for_each(|(digit, is_down)| add_step((digit, is_down != is_negative), &sums));
        if predicate.has_lower_blocks {
            add_step((0, is_negative), &sum_rows(0..high));
        }
        if predicate.has_missing {
            add_step((LOW_COUNT - 1, is_negative), &sum_rows(HIGH_COUNT - 1..HIGH_COUNT));
        }
    }
    let (backend, mut total) = (Backend::select(), AddendSum::ZERO);
    sum_rows(0..HIGH_COUNT).iter().for_each(|sum| total.add_sum(sum));
    branch.weight_sum = AddendSum::convert_sums(backend, &[total])[0];
    for ((digit, is_negative), sums) in steps {
        add_row(
            matrix,
            digit,
            &AddendSum::convert_multiples(backend, &sums[..], branch.value),
            is_negative,
        );
    }
}

/// Adds the shares of `branches` of one tree. The multiplications are per distinct predicate, so the
/// tree's slots bound them.
fn add_high_steps(matrix: &mut [Field], branches: &[(&Branch, &HighSums)], low: &StepWeights) {
    let mut predicates = BTreeMap::new();
    for (branch, sums) in branches {
        let sums = AddendSum::convert_multiples(Backend::select(), &sums[..], branch.value);
        for (predicate, is_negative) in branch.iter_terms() {
            add_row(
                predicates.entry(predicate).or_insert_with(|| vec![ZERO; HIGH_COUNT]),
                0,
                &sums,
                is_negative,
            );
        }
    }
    for (predicate, sums) in predicates {
        let multiply_sums = |factor: Field| {
            Vec::from_iter(sums.iter().map(|sum| if *sum == ZERO { ZERO } else { factor * sum }))
        };
        let (digit, products) =
            (get_high_bits(&predicate), multiply_sums(low.sum_low_steps(&predicate)));
        add_row(matrix, digit, &products, false);
        add_row(matrix, digit + 1, &products, true);
        if predicate.has_lower_blocks {
            add_row(matrix, 0, &sums, false);
            add_row(matrix, digit, &sums, true);
        }
        if predicate.has_missing {
            add_row(matrix, HIGH_COUNT - 1, &multiply_sums(low.get_weight(LOW_COUNT - 1)), false);
        }
    }
}
