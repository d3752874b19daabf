//! The position of each series in a table's matrix.

use zkpot_model::Benchmark;

use super::{TableError, TableKind};

/// The widths of the digits of a code, the least significant first.
pub(crate) const DIGIT_WIDTHS: [usize; 5] = [3, 3, 3, 3, 2];
/// A feature has one series for each nonzero value of each digit. Its last series is zero, except for
/// the labels.
pub(crate) const SERIES_PER_FEATURE: usize = 32;
/// The digits of a code fall into a low part of this many bits and a high part, of one byte each.
pub(super) const LOW_CODE_BITS: usize = 6;
/// A table is padded with zero rows to a multiple of the hint's length.
const ROW_ALIGNMENT: usize = 64;

/// The dimensions of a table, which depend on the benchmark and the kind alone.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TableLayout {
    pub kind: TableKind,
    pub series_count: usize,
    pub block_bits: usize,
    /// Every proof has at least this many column bits. They also suffice for the index of a row.
    pub column_bits: usize,
    pub column_count: usize,
}

impl TableLayout {
    /// `input_count` is the number of features for [`TableKind::Codes`].
    pub fn new(kind: TableKind, sample_count: usize, input_count: usize) -> Self {
        let count_bits = |length: usize| length.next_power_of_two().ilog2() as usize;
        let (series_count, extra_bits) = match kind {
            TableKind::Codes => (SERIES_PER_FEATURE * input_count, 7),
            TableKind::Inputs(_) => (1 + input_count, 6),
        };
        let (sample_bits, series_bits) = (count_bits(sample_count), count_bits(series_count));
        let min_bits = (sample_bits + series_bits).div_ceil(2).max(series_bits);
        let column_bits = (sample_bits / 2 + extra_bits).clamp(12, 16).max(min_bits);
        let block_bits = sample_bits.saturating_sub(column_bits);
        let column_count = sample_count.div_ceil(1 << block_bits);
        Self { kind, series_count, block_bits, column_bits, column_count }
    }

    pub fn from_benchmark(kind: TableKind, benchmark: &Benchmark) -> Result<Self, TableError> {
        let input_count = kind.count_inputs(benchmark.get_schema());
        let input_count = input_count.ok_or(TableError::UnsupportedKind(kind))?;
        Ok(Self::new(kind, benchmark.get_row_count(), input_count))
    }

    pub fn get_label_series(&self) -> usize {
        if self.kind == TableKind::Codes { SERIES_PER_FEATURE - 1 } else { 0 }
    }

    pub fn count_rows(&self) -> usize {
        (self.series_count << self.block_bits).next_multiple_of(ROW_ALIGNMENT)
    }
}

#[cfg(test)]
mod tests {
    use zkpot_model::{InputOptions, MAX_FEATURE_COUNT, MAX_INPUT_COUNT};

    use super::*;
    use crate::BenchmarkTable;

    #[test]
    fn every_table_fits_its_columns_and_the_largest_encoding() {
        let inputs = TableKind::Inputs(InputOptions::default());
        let mut max_row_count = 0;
        for (kind, max_count) in [(TableKind::Codes, MAX_FEATURE_COUNT), (inputs, MAX_INPUT_COUNT)]
        {
            let sample_counts = (0..=20).flat_map(|bits| [(1 << bits) / 2 + 1, 1 << bits]);
            for (sample_count, count) in
                sample_counts.flat_map(|n| (1..=max_count).map(move |k| (n, k)))
            {
                let layout = TableLayout::new(kind, sample_count, count);
                let length = layout.count_rows().max(layout.column_count);
                assert!(
                    length <= 1 << layout.column_bits
                        && layout.column_bits
                            <= 17 + usize::from(kind == TableKind::Codes && count > 512),
                    "{layout:?}"
                );
                max_row_count = max_row_count.max(layout.count_rows());
            }
        }
        assert_eq!(47 + 32 * max_row_count, BenchmarkTable::MAX_ENCODED_LENGTH);
    }
}
