//! The branches of one level as terms, in batches whose row lists fit in memory.

use std::sync::Mutex;

use rayon::prelude::*;
use zkpot_model::Predicate;

use super::row_lists::{ALL_ROWS, BLOCK_LENGTH, BlockLists, build_lists};
use super::witness::ForestWitness;
use crate::field::{Field, ZERO};
use crate::prover::forest::rounds::add_polynomials;

/// The limit on the row lists of one batch of terms. The first batch keeps its lists for all passes
/// of a level, and the others build theirs again in each pass.
pub(super) const MAX_BATCH_BYTES: usize = 1 << 29;

/// One predicate of one branch, times the difference of the values of the branch's children.
pub(super) struct Term {
    pub tree: usize,
    pub node: usize,
    /// Most rows reach the branch, so its lists have the other rows.
    pub is_complement: bool,
    /// An estimate of the total length of its lists.
    pub listed_row_count: usize,
    pub predicate: Predicate,
    /// The value of the right child for the first term of a branch, and otherwise 0.
    pub constant: Field,
    /// The value on the unbound codes below the predicate's block.
    pub lower: Field,
    /// The value on the unbound code that contains the block.
    pub value: Field,
    /// The further value on the unbound code that contains the missing code.
    pub missing: Field,
    /// The sum of the weights of the branch's rows.
    pub weight_sum: Field,
    /// The same with the factor `sum_f eq(r_f, f) eq(r_x, code(i, f))`.
    pub lookup_sum: Field,
    /// The same for each value of the digit of the current feature pass.
    pub digit_sums: Vec<Field>,
}

/// The terms of one level, in the order of their features.
pub(super) struct LevelTerms<'a> {
    witness: &'a ForestWitness,
    level: usize,
    row_count: usize,
    pub terms: Vec<Term>,
    batch_lengths: Vec<usize>,
    first_lists: Vec<BlockLists>,
}

/// Consecutive terms of one batch.
pub(super) struct TermRun<'a> {
    pub terms: &'a mut [Term],
    /// The lists of the whole batch, for each block of rows.
    pub lists: &'a [BlockLists],
    /// The index of the first of `terms` in the batch.
    pub first_term: usize,
    row_count: usize,
}

impl TermRun<'_> {
    /// Returns the list of all rows of `block`.
    pub fn get_all_rows(&self, block: usize) -> &'static [u16] {
        &ALL_ROWS[..BLOCK_LENGTH.min(self.row_count - block * BLOCK_LENGTH)]
    }

    pub fn has_complement(&self) -> bool {
        self.terms.iter().any(|term| term.is_complement)
    }

    /// Returns about how many rows the terms list for each row of the benchmark. Terms that list a
    /// complement share a further list of all rows.
    pub fn estimate_density(&self) -> f64 {
        let listed_row_count: usize = self.terms.iter().map(|term| term.listed_row_count).sum();
        listed_row_count as f64 / self.row_count as f64 + f64::from(self.has_complement())
    }
}

impl<'a> LevelTerms<'a> {
    /// `node_values` has the value of each node of each tree below `level`.
    pub fn new(
        witness: &'a ForestWitness,
        sample_count: usize,
        node_values: &[Vec<Field>],
        level: usize,
    ) -> Self {
        let mut terms = Vec::new();
        for (tree_index, tree) in witness.model.trees.iter().enumerate() {
            for (index, node) in
                tree.nodes.iter().enumerate().filter(|(_, node)| node.level == level)
            {
                let Some(children) = node.children else { continue };
                let [left, right] = children.map(|child| node_values[tree_index][child]);
                let row_count = witness.node_row_counts[tree_index][index];
                for (position, &(slot, sign)) in node.terms.iter().enumerate() {
                    let predicate = tree.slots[slot].predicate;
                    let value = if sign < 0 { right - left } else { left - right };
                    terms.push(Term {
                        tree: tree_index,
                        node: index,
                        is_complement: 2 * row_count > sample_count,
                        listed_row_count: row_count.min(sample_count - row_count),
                        predicate,
                        constant: if position == 0 { right } else { ZERO },
                        lower: if predicate.has_lower_blocks { value } else { ZERO },
                        value,
                        missing: if predicate.has_missing { value } else { ZERO },
                        weight_sum: ZERO,
                        lookup_sum: ZERO,
                        digit_sums: Vec::new(),
                    });
                }
            }
        }
        terms.sort_by_cached_key(|term| term.predicate.feature_index);

        let (mut batch_lengths, mut batch_bytes) = (vec![0], 0);
        for term in &terms {
            if batch_bytes > MAX_BATCH_BYTES {
                batch_lengths.push(0);
                batch_bytes = 0;
            }
            batch_bytes += 4 * sample_count.div_ceil(BLOCK_LENGTH) + 2 * term.listed_row_count;
            *batch_lengths.last_mut().expect("there is a batch") += 1;
        }
        let first_lists = build_lists(witness, &terms[..batch_lengths[0]], level);
        Self { witness, level, row_count: sample_count, terms, batch_lengths, first_lists }
    }

    /// Returns a matrix of `entry_count` entries. For each run of at most `max_length` terms whose features
    /// agree above `feature_bits`, `add_terms` adds the run's share, given the result of `sum_rows`.
    pub fn sum_matrix<S>(
        &mut self,
        entry_count: usize,
        (feature_bits, max_length): (usize, usize),
        sum_rows: impl Fn(&TermRun) -> S + Sync,
        add_terms: impl Fn(&mut [Field], &mut [Term], S) + Sync,
    ) -> Vec<Field> {
        // A matrix has up to 2 MiB, so the runs take turns with as few as possible.
        let idle_matrices = Mutex::new(Vec::new());
        let lock_matrices = || idle_matrices.lock().expect("no holder of the lock panics");
        let (mut remainder, row_count) = (&mut self.terms[..], self.row_count);
        for (index, &length) in self.batch_lengths.iter().enumerate() {
            let terms = remainder.split_off_mut(..length).expect("the batches divide the terms");
            let built_lists = (index > 0).then(|| build_lists(self.witness, terms, self.level));
            let lists = built_lists.as_ref().unwrap_or(&self.first_lists);
            let get_group = |term: &Term| term.predicate.feature_index >> feature_bits;
            let groups = terms.chunk_by_mut(|left, right| get_group(left) == get_group(right));
            let runs = groups.flat_map(|terms| {
                terms.chunks_mut(terms.len().div_ceil(terms.len().div_ceil(max_length)))
            });
            let mut end = 0;
            let runs = Vec::from_iter(runs.map(|terms| {
                end += terms.len();
                TermRun { first_term: end - terms.len(), terms, lists, row_count }
            }));
            runs.into_par_iter().with_max_len(1).for_each(|run| {
                let sums = sum_rows(&run);
                let matrix = lock_matrices().pop();
                let mut matrix = matrix.unwrap_or_else(|| vec![ZERO; entry_count]);
                add_terms(&mut matrix, run.terms, sums);
                lock_matrices().push(matrix);
            });
        }
        lock_matrices().drain(..).fold(Vec::new(), add_polynomials)
    }
}

/// Adds `factor * values` to `sums`, and skips the zeros.
pub(super) fn add_multiple(sums: &mut [Field], factor: Field, values: &[Field]) {
    if factor != ZERO {
        let pairs = sums.iter_mut().zip(values).filter(|(_, value)| **value != ZERO);
        pairs.for_each(|(sum, value)| *sum += factor * value);
    }
}
