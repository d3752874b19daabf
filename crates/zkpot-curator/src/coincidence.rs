//! Estimates how likely a row is to equal a known row by coincidence.
//!
//! It reads only distinct rows and leaves out the row's own match, so neither oversampling nor reuse
//! can raise the estimate.

use std::ops::RangeInclusive;

use zkpot_model::MISSING_CODE;

use crate::row_matching::RowIndex;

/// The nearest rows with which a row is compared, and the nearest cells that estimate a rare code.
const NEIGHBOR_COUNT: usize = 8;
/// Rows are filtered in blocks of this size, which the compiler vectorizes.
const BLOCK_LENGTH: usize = 2048;

/// The rows from which the effect of substituting some cells is estimated.
const MAX_SUBSTITUTION_COUNT: usize = 32;

type CodeRange = RangeInclusive<u16>;

/// The distinct rows of one label of a benchmark, in lexicographic order and by column.
pub(crate) struct DistinctRows {
    row_count: usize,
    columns: Vec<Vec<u16>>,
    /// For each column, the number of cells below each code.
    cumulative_counts: Vec<Vec<u32>>,
    /// For each column, the least difference of two codes.
    min_gaps: Vec<usize>,
}

impl DistinctRows {
    pub fn new(index: &RowIndex) -> Self {
        let columns = index.list_distinct_columns();
        let (mut cumulative_counts, mut min_gaps) = (Vec::new(), Vec::new());
        for codes in &columns {
            let mut counts = vec![0; usize::from(MISSING_CODE) + 2];
            codes.iter().for_each(|code| counts[usize::from(*code) + 1] += 1);
            let used_codes = Vec::from_iter((0..counts.len()).filter(|code| counts[*code] > 0));
            min_gaps.push(used_codes.windows(2).map(|pair| pair[1] - pair[0]).min().unwrap_or(1));
            (1..counts.len()).for_each(|code| counts[code] += counts[code - 1]);
            cumulative_counts.push(counts);
        }
        Self { row_count: index.get_repeated_share().total, columns, cumulative_counts, min_gaps }
    }

    /// Returns the probability that one of these rows has all `ranges`. `is_known` says that one does,
    /// and `other` has the rows of the other label.
    ///
    /// A near row splits the columns into those that it shares and the remaining ones. The estimate
    /// is the number of rows with the shared cells, times the frequency of the remaining cells.
    pub fn estimate_chance(&self, other: &Self, ranges: &[CodeRange], is_known: bool) -> f64 {
        let own_count = usize::from(is_known);
        let row_count = (self.row_count - own_count).max(1) as f64;
        let column_indexes = 0..ranges.len();
        let frequencies =
            Vec::from_iter(column_indexes.clone().map(|index| {
                self.estimate_cell_count(index, &ranges[index], own_count) / row_count
            }));
        let mut chance = row_count * frequencies.iter().product::<f64>();
        for rows in [self, other] {
            let is_own = std::ptr::eq(rows, self);
            for (neighbor, shared) in rows.list_neighbors(ranges, is_known && is_own) {
                if chance >= 1.0 {
                    break;
                }
                let remaining =
                    Vec::from_iter(column_indexes.clone().filter(|index| !shared.contains(index)));
                let count_own = |indexes| (self.count_rows(ranges, indexes) - own_count) as f64;
                let count_other = |indexes| other.count_rows(ranges, indexes) as f64;
                let remaining_count = count_own(&remaining);
                let independent: f64 = remaining.iter().map(|index| frequencies[*index]).product();
                let mut frequency = independent.max(remaining_count / row_count);
                let shared_count = count_own(&shared);
                if shared_count > 0.0 && remaining_count > 0.0 && remaining.len() == 1 {
                    frequency =
                        frequency.max(self.estimate_local_frequency(ranges, &shared, &remaining));
                }
                let mut expected_count = shared_count * frequency;
                if remaining_count > 0.0 {
                    // The other label's rows count as far as the remaining cells predict this label.
                    // Then a model needs no memory of the row, as for a fixed amount at any merchant.
                    // Cells that are rarer than the shared ones identify an account instead.
                    let (other_count, remaining_frequency) =
                        (count_other(&shared), remaining_count / row_count);
                    if other_count <= remaining_frequency * other.row_count as f64 {
                        let precision =
                            remaining_count / (remaining_count + count_other(&remaining));
                        expected_count += other_count * precision * remaining_frequency;
                    }
                    // Dependent columns, such as one-hot ones, leave few rows with the shared cells.
                    if is_own && remaining.len() <= shared.len() {
                        let estimate = self.estimate_substitution_chance(
                            ranges,
                            neighbor,
                            &remaining,
                            remaining_count,
                        );
                        expected_count = expected_count.max(estimate);
                    }
                }
                chance = chance.max(expected_count);
            }
        }
        chance.min(1.0)
    }

    /// Returns the frequency of the `remaining` cells among the rows that lack one `shared` cell.
    /// It exceeds their overall frequency at the centre of a cluster.
    fn estimate_local_frequency(
        &self,
        ranges: &[CodeRange],
        shared: &[usize],
        remaining: &[usize],
    ) -> f64 {
        let (mut count, mut total) = (0, 0);
        for start in (0..self.row_count).step_by(BLOCK_LENGTH) {
            let [shared_counts, remaining_counts] = [shared, remaining].map(|indexes| {
                let mut counts = [0; BLOCK_LENGTH];
                indexes.iter().for_each(|index| {
                    self.add_matches(*index, &ranges[*index], start, &mut counts)
                });
                counts
            });
            let pairs =
                shared_counts.into_iter().zip(remaining_counts).take(self.row_count - start);
            for (_, remaining_count) in
                pairs.filter(|(count, _)| usize::from(*count) + 1 == shared.len())
            {
                count += usize::from(usize::from(remaining_count) == remaining.len());
                total += 1;
            }
        }
        count as f64 / (total + 1) as f64
    }

    /// Returns the share of the other rows with the `remaining` cells of `neighbor` that also occur
    /// with those of `ranges`, which `remaining_count` other rows have.
    fn estimate_substitution_chance(
        &self,
        ranges: &[CodeRange],
        neighbor: usize,
        remaining: &[usize],
        remaining_count: f64,
    ) -> f64 {
        let has_cell = |row: usize, index: usize| ranges[index].contains(&self.columns[index][row]);
        // The stride spreads the sample over the sorted rows.
        let stride = (remaining_count as usize).div_ceil(MAX_SUBSTITUTION_COUNT);
        let rows =
            (0..self.row_count).filter(|row| remaining.iter().all(|index| has_cell(*row, *index)));
        let rows = rows.filter(|row| !(0..ranges.len()).all(|index| has_cell(*row, index)));
        let (mut pair_count, mut sample_size) = (0, 0);
        for row in rows.step_by(stride) {
            let mut codes = self.list_codes(row);
            remaining.iter().for_each(|index| codes[*index] = self.columns[*index][neighbor]);
            pair_count += usize::from(self.contains_codes(&codes));
            sample_size += 1;
        }
        if pair_count == 0 {
            return 0.0;
        }
        let cells = Vec::from_iter(self.list_codes(neighbor).into_iter().map(|code| code..=code));
        let pair_fraction = pair_count as f64 / f64::from(sample_size);
        pair_fraction * remaining_count / self.count_rows(&cells, remaining) as f64
    }

    fn list_codes(&self, row: usize) -> Vec<u16> {
        self.columns.iter().map(|codes| codes[row]).collect()
    }

    fn contains_codes(&self, codes: &[u16]) -> bool {
        let mut rows = 0..self.row_count;
        self.columns.iter().zip(codes).all(|(column, code)| {
            let cells = &column[rows.clone()];
            let start = rows.start + cells.partition_point(|cell| cell < code);
            rows = start..rows.start + cells.partition_point(|cell| cell <= code);
            !rows.is_empty()
        })
    }

    /// Returns the number of cells in `range` without `own_count`, or what the nearest cells suggest.
    fn estimate_cell_count(&self, column_index: usize, range: &CodeRange, own_count: usize) -> f64 {
        let (counts, gap) = (&self.cumulative_counts[column_index], self.min_gaps[column_index]);
        let (start, end) = (usize::from(*range.start()), usize::from(*range.end()) + 1);
        let count_cells = |radius: usize| {
            let end = (end + radius).min(counts.len() - 1);
            (counts[end] - counts[start.saturating_sub(radius)]) as usize - own_count
        };
        let min_count = NEIGHBOR_COUNT.min(self.row_count / 2);
        let radius =
            (0..counts.len()).step_by(gap).find(|radius| count_cells(*radius) >= min_count);
        let (radius, width) = (radius.unwrap_or(0), (end - start).max(gap));
        let near_count = count_cells(radius) - count_cells(0);
        let smoothed_count = (near_count * width) as f64 / (2 * radius).max(1) as f64;
        // A rare code is not as frequent as a common neighbour, such as the 0 of a one-hot column.
        smoothed_count.min(min_count as f64).max(count_cells(0) as f64)
    }

    /// Returns the nearest rows and the columns in which each matches, without the first if `is_known`.
    fn list_neighbors(&self, ranges: &[CodeRange], is_known: bool) -> Vec<(usize, Vec<usize>)> {
        let mut nearest = Vec::<(u16, usize)>::new();
        let max_length = NEIGHBOR_COUNT + usize::from(is_known);
        for start in (0..self.row_count).step_by(BLOCK_LENGTH) {
            let mut match_counts = [0; BLOCK_LENGTH];
            (0..ranges.len()).for_each(|index| {
                self.add_matches(index, &ranges[index], start, &mut match_counts);
            });
            for (offset, count) in match_counts.into_iter().enumerate() {
                if count > nearest.get(max_length - 1).map_or(0, |(min_count, _)| *min_count) {
                    let index = nearest.partition_point(|(other_count, _)| *other_count >= count);
                    nearest.insert(index, (count, start + offset));
                    nearest.truncate(max_length);
                }
            }
        }
        let mut lists =
            Vec::from_iter(nearest.iter().skip(usize::from(is_known)).map(|(_, row)| {
                let has_match =
                    |index: &usize| ranges[*index].contains(&self.columns[*index][*row]);
                (*row, Vec::from_iter((0..ranges.len()).filter(has_match)))
            }));
        lists.dedup_by(|left, right| left.1 == right.1);
        lists
    }

    /// Returns the number of rows that match in each of `column_indexes`.
    fn count_rows(&self, ranges: &[CodeRange], column_indexes: &[usize]) -> usize {
        let count_block = |start| {
            let mut match_counts = [0; BLOCK_LENGTH];
            let mut row_count = BLOCK_LENGTH.min(self.row_count - start);
            for (expected, index) in (1..).zip(column_indexes) {
                self.add_matches(*index, &ranges[*index], start, &mut match_counts);
                let flags = match_counts.iter().map(|count| u16::from(*count == expected));
                row_count = flags.sum::<u16>().into();
                if row_count == 0 {
                    break;
                }
            }
            row_count
        };
        (0..self.row_count).step_by(BLOCK_LENGTH).map(count_block).sum()
    }

    /// Increments `counts` for the rows from `start` whose cell is in `range`.
    fn add_matches(
        &self,
        column_index: usize,
        range: &CodeRange,
        start: usize,
        counts: &mut [u16],
    ) {
        let (min_code, width) = (*range.start(), range.end() - range.start());
        for (count, code) in counts.iter_mut().zip(&self.columns[column_index][start..]) {
            *count += u16::from(code.wrapping_sub(min_code) <= width);
        }
    }
}
