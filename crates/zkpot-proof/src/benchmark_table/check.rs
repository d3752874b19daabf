//! Checks supplied commitments against the benchmark's rows, in less time than computing them takes.
//!
//! A random combination of the commitments must commit to the same combination of the table's rows.
//! False commitments pass with a probability below 2^-247.

use std::collections::BTreeMap;
use std::ops::Range;

use ark_ff::PrimeField;
use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use rayon::prelude::*;
use zkpot_model::{Benchmark, InputGroup, NetworkInputs, WIDE_INPUT_SCALE};
use zkpot_simd::{Backend, PointList};

use super::commitment::double_point;
use super::{BenchmarkTable, InputCache, TableForm, TableKind, TableLayout};
use crate::field::{Field, ZERO, reduce_wide_bytes, to_scalar};
use crate::generators::derive_column_generator;
use crate::multilinear::build_eq_table;
use crate::prover::generators::load_generators;

/// The number of terms of one task's multi-scalar multiplication on dalek.
const DALEK_TASK_LENGTH: usize = 4096;

/// The rows of each group of inputs in the first table that has it. The key also has the precision
/// and the block bits.
type GroupRows<'a> = BTreeMap<(u8, bool, usize), &'a [CompressedRistretto]>;

/// Returns the first of `tables` that is found false, with `holds` as the test of a combination. Series
/// that repeat an earlier table's are compared with that table, so the benchmark is read once for them.
pub(super) fn find_false_table<'a>(
    benchmark: &Benchmark,
    tables: &[&'a BenchmarkTable],
    holds: impl Fn(&RowCombination) -> bool,
) -> Option<&'a BenchmarkTable> {
    let (mut tables, mut group_rows) = (tables.to_vec(), GroupRows::new());
    tables.sort_by_key(|table| table.get_kind());
    tables.into_iter().find(|table| {
        let repeated_series = list_repeated_series(benchmark, table, &mut group_rows);
        !holds(&RowCombination::sample(benchmark, table, &repeated_series))
    })
}

/// Returns the series of `table` that follow from `group_rows`, and adds its groups to them.
fn list_repeated_series<'a>(
    benchmark: &Benchmark,
    table: &'a BenchmarkTable,
    group_rows: &mut GroupRows<'a>,
) -> Vec<Range<usize>> {
    let TableLayout { kind: TableKind::Inputs(options), block_bits, .. } = table.layout else {
        return Vec::new();
    };
    let (mut repeated_series, mut end) = (Vec::new(), 1);
    for group in options.iter_groups() {
        let inputs = NetworkInputs::from_group(benchmark.get_schema(), group, options.is_wide);
        let series = end..end + inputs.get_inputs().len();
        end = series.end;
        let rows = &table.rows[series.start << block_bits..series.end << block_bits];
        let get_key = |is_wide| (group as u8, is_wide, block_bits);
        let is_multiple = |narrow_rows: &&[CompressedRistretto]| {
            narrow_rows.par_iter().zip(rows).all(|(narrow_row, row)| {
                let scale_row = |point| double_point(point, WIDE_INPUT_SCALE.ilog2()).compress();
                narrow_row.decompress().map(scale_row) == Some(*row)
            })
        };
        let has_narrow_form = options.is_wide && group != InputGroup::Values;
        if group_rows.insert(get_key(options.is_wide), rows) == Some(rows)
            || (has_narrow_form && group_rows.get(&get_key(false)).is_some_and(is_multiple))
        {
            repeated_series.push(series);
        }
    }
    repeated_series
}

/// The claim `<row_weights, rows> = <column_sums, G>`.
pub(super) struct RowCombination<'a> {
    rows: &'a [CompressedRistretto],
    row_weights: Vec<Field>,
    column_sums: Vec<Field>,
}

impl<'a> RowCombination<'a> {
    /// Gives `skipped_series` the weight 0.
    fn sample(
        benchmark: &Benchmark,
        BenchmarkTable { layout, rows, .. }: &'a BenchmarkTable,
        skipped_series: &[Range<usize>],
    ) -> Self {
        let sample_point = |dimension: usize| -> Vec<Field> {
            let mut bytes = vec![[0; 64]; dimension];
            getrandom::fill(bytes.as_flattened_mut())
                .expect("the operating system provides random bytes");
            bytes.iter().map(reduce_wide_bytes).collect()
        };
        let row_bits = rows.len().next_power_of_two().ilog2() as usize;
        let mut series_weights = build_eq_table(&sample_point(row_bits - layout.block_bits));
        skipped_series.iter().for_each(|series| series_weights[series.clone()].fill(ZERO));
        let sample_point = sample_point(layout.block_bits);
        let form = TableForm { series_weights, series_point: Vec::new(), sample_point };
        let mut row_weights = form.expand_row_weights(layout);
        row_weights.truncate(rows.len());
        let column_sums = form.combine_rows(layout, benchmark, &InputCache::default());
        Self { rows, row_weights, column_sums }
    }

    pub fn holds_on_vectors(&self) -> bool {
        let sum_points = |weights: &[Field], points: &PointList| {
            let terms = weights.iter().map(|weight| weight.into_bigint().0).enumerate();
            points.compute_msms([&Vec::from_iter(terms)])
        };
        PointList::decode_points(Backend::select(), self.rows).is_some_and(|points| {
            sum_points(&self.row_weights, &points)
                == sum_points(&self.column_sums, load_generators(self.column_sums.len()))
        })
    }

    /// Uses no code of `zkpot-simd`.
    pub fn holds_on_dalek(&self) -> bool {
        let row_sum = sum_on_dalek(&self.row_weights, |index| self.rows[index].decompress());
        row_sum == sum_on_dalek(&self.column_sums, |index| Some(derive_column_generator(index)))
    }
}

/// Returns `sum_i weights[i] get_point(i)`, or `None` if a point with a nonzero weight is `None`.
fn sum_on_dalek(
    weights: &[Field],
    get_point: impl Fn(usize) -> Option<RistrettoPoint> + Sync,
) -> Option<RistrettoPoint> {
    let indexes: Vec<_> = (0..weights.len()).filter(|&index| weights[index] != ZERO).collect();
    let sum_task = |indexes: &[usize]| {
        let scalars = indexes.iter().map(|&index| to_scalar(weights[index]));
        RistrettoPoint::optional_multiscalar_mul(scalars, indexes.iter().map(|&i| get_point(i)))
    };
    indexes.par_chunks(DALEK_TASK_LENGTH).map(sum_task).sum()
}
