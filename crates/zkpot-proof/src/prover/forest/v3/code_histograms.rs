//! For each branch, the histogram of its rows' weights over the low or the high bits of their codes.

use std::ops::Range;

use zkpot_model::Predicate;
use zkpot_simd::{Addend, AddendSum, Backend, FieldVector, LookupSum, LookupTable, RowListBuffer};

use super::branches::{Branch, BranchRun};
use super::row_lists::ALL_ROWS;
use crate::field::ONE;
use crate::forest::code_bitmaps::BLOCK_LENGTH;
use crate::forest::layout::{CODE_BITS, CODE_WIDTHS, POSITION_BITS};

pub(super) const LOW_BITS: usize = CODE_WIDTHS[0];
/// The numbers of values of the low and of the high bits.
pub(super) const LOW_COUNT: usize = 1 << LOW_BITS;
pub(super) const HIGH_COUNT: usize = 1 << (CODE_BITS - LOW_BITS);

/// A pass over dense lists adds this many blocks before it moves to the next branch's buckets.
const BLOCKS_PER_STEP: usize = 8192 / BLOCK_LENGTH;
/// Below this many listed rows per row, a product for each listed row is faster than one for each row.
pub(crate) const MAX_SPARSE_DENSITY: f64 = 0.8;
const SPARSE_BUFFER_LENGTH: usize = 256;
/// Above this many, a step first loads all its weights in sequence.
const MIN_PREFETCH_DENSITY: f64 = 0.5;
const MIN_CODE_PREFETCH_DENSITY: f64 = 0.02;

/// The sum of the row weights for each value of the low bits, or of the high bits.
pub(super) type LowSums = [AddendSum; LOW_COUNT];
pub(super) type HighSums = [AddendSum; HIGH_COUNT];

/// Returns the high bits of the codes in the block of `predicate`.
pub(super) fn get_high_bits(predicate: &Predicate) -> usize {
    usize::from(predicate.block_index) << POSITION_BITS >> LOW_BITS
}

/// One histogram of the low bits for each of some intervals of the high bits.
struct IntervalHistograms {
    /// For each value of the high bits, the first bucket of its interval.
    first_buckets: [u16; HIGH_COUNT],
    buckets: Vec<AddendSum>,
}

impl IntervalHistograms {
    /// The high bits of the missing code, and those of each predicate of `branches`, are intervals.
    fn new<'a>(branches: impl Iterator<Item = &'a Branch<'a>>) -> Self {
        let mut is_end = [false; HIGH_COUNT];
        let highs =
            branches.flat_map(Branch::iter_terms).map(|(predicate, _)| get_high_bits(&predicate));
        highs
            .chain([HIGH_COUNT - 1])
            .for_each(|high| is_end[high.saturating_sub(1)..=high].fill(true));
        let mut bucket_count = 0;
        let first_buckets = is_end.map(|is_end| {
            let first_bucket = bucket_count as u16;
            bucket_count += if is_end { LOW_COUNT } else { 0 };
            first_bucket
        });
        Self { first_buckets, buckets: vec![AddendSum::default(); bucket_count] }
    }

    fn add_rows(&mut self, rows: &[u16], block: (&[Addend; BLOCK_LENGTH], &[u16; BLOCK_LENGTH])) {
        let first_buckets = &self.first_buckets;
        AddendSum::add_to_buckets(
            Backend::select(),
            &mut self.buckets[..],
            rows,
            block,
            move |code| {
                usize::from(first_buckets[(code >> LOW_BITS) % HIGH_COUNT]) | (code % LOW_COUNT)
            },
        );
    }

    /// Replaces each histogram by the sum of those up to it.
    fn accumulate_intervals(&mut self) {
        for index in LOW_COUNT..self.buckets.len() {
            let previous = self.buckets[index - LOW_COUNT];
            self.buckets[index].add_sum(&previous);
        }
    }

    /// Returns the histogram of the whole intervals `highs`, after [`Self::accumulate_intervals`].
    fn sum_intervals(&self, highs: Range<usize>) -> LowSums {
        let [start, end] = [highs.start, highs.end].map(|high| match high.checked_sub(1) {
            Some(high) => self.buckets[self.first_buckets[high].into()..]
                .first_chunk()
                .expect("an interval has buckets"),
            None => &[AddendSum::ZERO; LOW_COUNT],
        });
        subtract_histogram(*end, start)
    }
}

fn subtract_histogram<const N: usize>(
    mut sums: [AddendSum; N],
    others: &[AddendSum; N],
) -> [AddendSum; N] {
    sums.iter_mut().zip(others).for_each(|(sum, other)| sum.subtract_sum(other));
    sums
}

/// The histograms of the low bits of one feature.
pub(super) struct LowHistograms {
    /// For each list of the feature's run.
    lists: Vec<IntervalHistograms>,
}

impl LowHistograms {
    fn new(run: &BranchRun) -> Self {
        let branches =
            run.branches.iter().map(|branch| IntervalHistograms::new(std::iter::once(branch)));
        let all_rows =
            IntervalHistograms::new(run.branches.iter().filter(|branch| branch.is_complement));
        Self { lists: branches.chain([all_rows]).collect() }
    }

    pub fn count_branches(&self) -> usize {
        self.lists.len() - 1
    }

    /// Returns the histogram of the rows that reach `branch`, which has `index` among those of the feature,
    /// and whose high bits are in `highs`. Each end must be 0, or adjoin the high bits of the missing code
    /// or of a predicate of the branch.
    pub fn sum_rows(&self, index: usize, branch: &Branch, highs: Range<usize>) -> LowSums {
        let sums = self.lists[index].sum_intervals(highs.clone());
        if branch.is_complement {
            return subtract_histogram(
                self.lists[self.count_branches()].sum_intervals(highs),
                &sums,
            );
        }
        sums
    }
}

fn prefetch_next_codes(run: &BranchRun, column: &[[u16; BLOCK_LENGTH]], block: usize) {
    if let Some(codes) = column.get(block + 1)
        && run.get_density() > MIN_CODE_PREFETCH_DENSITY
    {
        Backend::select().prefetch_slice(codes);
    }
}

/// Returns the histograms of each feature of `run`, with the row `weights`.
pub(super) fn sum_low_histograms(
    run: &BranchRun,
    columns: &[Vec<u16>],
    weights: &[Addend],
) -> Vec<LowHistograms> {
    let (runs, weights) = (run.split_features(), weights.as_chunks().0);
    let mut features = Vec::from_iter(runs.iter().map(LowHistograms::new));
    let mut buffer = RowListBuffer::default();
    for blocks in iter_steps(run) {
        if run.get_density() > MIN_PREFETCH_DENSITY {
            Backend::select().prefetch_slice(&weights[blocks.clone()]);
        }
        for (run, feature) in runs.iter().zip(&mut features) {
            let column = get_column(run, columns);
            blocks.clone().for_each(|block| prefetch_next_codes(run, column, block));
            run.visit_lists(blocks.clone(), &mut buffer, |list, block, rows| {
                feature.lists[list].add_rows(rows, (&weights[block], &column[block]));
            });
        }
    }
    features
        .iter_mut()
        .flat_map(|feature| &mut feature.lists)
        .for_each(IntervalHistograms::accumulate_intervals);
    features
}

fn iter_steps(run: &BranchRun) -> impl Iterator<Item = Range<usize>> + use<> {
    let block_count = run.count_blocks();
    (0..block_count)
        .step_by(BLOCKS_PER_STEP)
        .map(move |start| start..block_count.min(start + BLOCKS_PER_STEP))
}

/// Returns the blocks of the column of `run`, which has one feature.
fn get_column<'a>(run: &BranchRun, columns: &'a [Vec<u16>]) -> &'a [[u16; BLOCK_LENGTH]] {
    columns[run.branches[0].feature].as_chunks().0
}

/// Returns, by feature, each branch's histogram of the high bits of its column.
/// A row's weight is its entry of
/// `weights`, which `addends` has in another form, times the entry of `table` for the low bits.
pub(super) fn sum_high_histograms(
    run: &BranchRun,
    columns: &[Vec<u16>],
    (weights, addends): (&FieldVector, &[Addend]),
    table: &LookupTable,
) -> Vec<Vec<HighSums>> {
    let mut features = Vec::from_iter(run.split_features().into_iter().map(HighHistograms::new));
    let (mut sparse_features, dense_features): (Vec<_>, Vec<_>) =
        features.iter_mut().partition(|feature| feature.run.get_density() < MAX_SPARSE_DENSITY);
    for feature in dense_features {
        feature.add_dense_lists(columns, weights, table);
    }
    let density: f64 = sparse_features.iter().map(|feature| feature.run.get_density()).sum();
    let mut buffer = RowListBuffer::default();
    for (block, addends) in addends.as_chunks().0.iter().enumerate() {
        if density > MIN_PREFETCH_DENSITY {
            Backend::select().prefetch_slice(addends);
        }
        for feature in &mut sparse_features {
            feature.add_sparse_lists(columns, addends, table, block, &mut buffer);
        }
    }
    features.into_iter().map(HighHistograms::finish).collect()
}

/// The histograms of the high bits of one feature.
struct HighHistograms<'a> {
    run: BranchRun<'a>,
    /// For each list of the run.
    histograms: Vec<HighSums>,
    buffer: Option<Box<SparseBuffer>>,
}

/// Listed rows whose weights await their multiplication.
struct SparseBuffer {
    addends: [Addend; SPARSE_BUFFER_LENGTH],
    codes: [u16; SPARSE_BUFFER_LENGTH],
    /// For each part of a list, the list and the part's end in the buffer.
    parts: Vec<(usize, usize)>,
}

impl SparseBuffer {
    fn count_rows(&self) -> usize {
        self.parts.last().map_or(0, |&(_, end)| end)
    }

    fn flush(&mut self, table: &LookupTable, histograms: &mut [HighSums]) {
        let (backend, mut start, length) =
            (Backend::select(), 0, self.count_rows().next_multiple_of(16));
        table.multiply_addends(backend, &mut self.addends[..length], &self.codes[..length]);
        for (list, end) in self.parts.drain(..) {
            let (rows, block) =
                (&ALL_ROWS[std::mem::replace(&mut start, end)..end], (&self.addends, &self.codes));
            AddendSum::add_to_buckets(backend, &mut histograms[list], rows, block, |code| {
                code >> LOW_BITS
            });
        }
    }
}

impl<'a> HighHistograms<'a> {
    fn new(run: BranchRun<'a>) -> Self {
        Self { histograms: vec![[AddendSum::default(); _]; run.count_lists()], run, buffer: None }
    }

    /// Multiplies the weights of all rows.
    fn add_dense_lists(
        &mut self,
        columns: &[Vec<u16>],
        weights: &FieldVector,
        table: &LookupTable,
    ) {
        let Self { run, histograms, .. } = self;
        let (backend, column) = (Backend::select(), get_column(run, columns));
        let lookups = LookupSum::new(table, &columns[run.branches[0].feature..][..1], &[ONE]);
        let mut products =
            vec![[Addend::default(); BLOCK_LENGTH]; BLOCKS_PER_STEP.min(run.count_blocks())];
        let mut buffer = RowListBuffer::default();
        for blocks in iter_steps(run) {
            let outputs = products[..blocks.len()].as_flattened_mut();
            weights.write_addends(&lookups, blocks.start * BLOCK_LENGTH, outputs, (0, 1));
            run.visit_lists(blocks, &mut buffer, |list, block, rows| {
                let block = (&products[block % BLOCKS_PER_STEP], &column[block]);
                AddendSum::add_to_buckets(backend, &mut histograms[list], rows, block, |code| {
                    code >> LOW_BITS
                });
            });
        }
    }

    /// Multiplies only the weights of the listed rows of `block`. It must be called for each block, in order.
    fn add_sparse_lists(
        &mut self,
        columns: &[Vec<u16>],
        weights: &[Addend; BLOCK_LENGTH],
        table: &LookupTable,
        block: usize,
        list_buffer: &mut RowListBuffer,
    ) {
        let Self { run, histograms, buffer } = self;
        let create_buffer = || {
            SparseBuffer { addends: [Addend::default(); _], codes: [0; _], parts: Vec::new() }
                .into()
        };
        let (buffer, column) = (buffer.get_or_insert_with(create_buffer), get_column(run, columns));
        prefetch_next_codes(run, column, block);
        run.visit_lists(block..block + 1, list_buffer, |list, block, mut rows| {
            let column = &column[block];
            while !rows.is_empty() {
                let start = buffer.count_rows();
                let end = SPARSE_BUFFER_LENGTH.min(start + rows.len());
                let outputs = buffer.addends[start..end].iter_mut().zip(&mut buffer.codes[start..]);
                for ((addend, code), &row) in outputs.zip(rows) {
                    let row = usize::from(row) % BLOCK_LENGTH;
                    (*addend, *code) = (weights[row], column[row]);
                }
                buffer.parts.push((list, end));
                rows = &rows[end - start..];
                if end == SPARSE_BUFFER_LENGTH {
                    buffer.flush(table, histograms);
                }
            }
        });
        if block + 1 == run.count_blocks() {
            buffer.flush(table, histograms);
        }
    }

    /// Returns the histograms over the rows that reach each branch.
    fn finish(mut self) -> Vec<HighSums> {
        let all_rows = self.histograms.pop().expect("a run has a list of all rows");
        for (buckets, _) in self
            .histograms
            .iter_mut()
            .zip(self.run.branches)
            .filter(|(_, branch)| branch.is_complement)
        {
            *buckets = subtract_histogram(all_rows, buckets);
        }
        self.histograms
    }
}
