//! The branches of one level, in batches whose row lists fit in memory.

use std::ops::Range;
use std::sync::Mutex;

use rayon::prelude::*;
use zkpot_model::{Predicate, Slot};
use zkpot_simd::RowListBuffer;

use super::row_lists::{ALL_ROWS, BlockLists, build_lists};
use super::witness::ForestWitness;
use crate::field::{Field, ZERO};
use crate::forest::code_bitmaps::BLOCK_LENGTH;
use crate::prover::cancellation::check_cancellation;
use crate::prover::forest::rounds::add_polynomials;
use crate::prover::forest::tree::SlotTerm;

/// A branch of a tree. Its value on a row is `constant` plus `value` times its split.
pub(super) struct Branch<'a> {
    pub tree: usize,
    pub node: usize,
    pub feature: usize,
    /// The slots of the tree.
    slots: &'a [Slot],
    terms: &'a [SlotTerm],
    /// Most rows reach the branch, so its lists have the other rows.
    pub is_complement: bool,
    /// About which share of the rows its lists have.
    pub listed_share: f64,
    /// The value of the right child.
    pub constant: Field,
    /// The difference of the children's values. Each pass from the last over the codes multiplies it by
    /// the split's factor at the new coordinates.
    pub value: Field,
    /// The sum of the weights of the branch's rows.
    pub weight_sum: Field,
    /// The same with the factor `sum_f eq(r_f, f) eq(r_x, code(i, f))`.
    pub lookup_sum: Field,
    /// The same for each value of the digit of the current feature pass.
    pub digit_sums: Vec<Field>,
}

impl Branch<'_> {
    pub fn count_terms(&self) -> usize {
        self.terms.len()
    }

    /// Iterates over the predicates whose sum is the split, and whether each is subtracted.
    pub fn iter_terms(&self) -> impl Iterator<Item = (Predicate, bool)> {
        self.terms.iter().map(|&(slot, sign)| (self.slots[usize::from(slot)].predicate, sign < 0))
    }
}

/// The branches of one level. A batch has those of consecutive trees, in the order of their features and
/// then of their trees.
pub(super) struct LevelBranches<'a> {
    witness: &'a ForestWitness,
    level: usize,
    row_count: usize,
    pub branches: Vec<Branch<'a>>,
    batch_lengths: Vec<usize>,
    /// The lists of the first batch. The others are built in each pass.
    first_lists: Vec<BlockLists>,
}

/// Divides branches into the runs that one task processes.
#[derive(Clone, Copy)]
pub(super) struct RunLimits {
    /// The features of a run agree above this many bits.
    pub feature_bits: usize,
    /// A run exceeds this total of `weigh_branch` by less than one branch.
    pub max_weight: usize,
    pub weigh_branch: fn(&Branch) -> usize,
}

impl RunLimits {
    fn split_branches<'a, 'b>(self, branches: &'a mut [Branch<'b>]) -> Vec<&'a mut [Branch<'b>]> {
        let (mut runs, bits) = (Vec::new(), self.feature_bits);
        for group in
            branches.chunk_by_mut(|left, right| left.feature >> bits == right.feature >> bits)
        {
            let total: usize = group.iter().map(self.weigh_branch).sum();
            let (run_weight, mut weight) = (total.div_ceil(total.div_ceil(self.max_weight)), 0);
            runs.extend(group.split_inclusive_mut(|branch| {
                weight = if weight < run_weight { weight } else { 0 } + (self.weigh_branch)(branch);
                weight >= run_weight
            }));
        }
        runs
    }
}

/// Consecutive branches of one batch.
///
/// A run has one list for each branch. A further list has all rows if a branch lists a complement, and
/// otherwise none.
pub(super) struct BranchRun<'a> {
    pub branches: &'a [Branch<'a>],
    /// The lists of the whole batch, for each block of rows.
    lists: &'a [BlockLists],
    /// The index of the first of `branches` in the batch.
    first_branch: usize,
    row_count: usize,
    has_complement: bool,
    density: f64,
}

impl<'a> BranchRun<'a> {
    fn new(
        branches: &'a [Branch<'a>],
        lists: &'a [BlockLists],
        first_branch: usize,
        row_count: usize,
    ) -> Self {
        let has_complement = branches.iter().any(|branch| branch.is_complement);
        let density = branches.iter().map(|branch| branch.listed_share).sum::<f64>()
            + f64::from(has_complement);
        Self { branches, lists, first_branch, row_count, has_complement, density }
    }

    /// Returns the run of each feature.
    pub fn split_features(&self) -> Vec<Self> {
        let mut end = self.first_branch;
        let features = self.branches.chunk_by(|left, right| left.feature == right.feature);
        let runs = features.map(|branches| {
            end += branches.len();
            Self::new(branches, self.lists, end - branches.len(), self.row_count)
        });
        runs.collect()
    }

    pub fn count_blocks(&self) -> usize {
        self.lists.len()
    }

    pub fn count_lists(&self) -> usize {
        1 + self.branches.len()
    }

    /// Calls `visit(list, block, rows)` for each list that has rows in each of `blocks`, by list.
    #[inline(always)]
    pub fn visit_lists(
        &self,
        blocks: Range<usize>,
        buffer: &mut RowListBuffer,
        mut visit: impl FnMut(usize, usize, &[u16]),
    ) {
        check_cancellation();
        for block in blocks.clone().filter(|_| self.has_complement) {
            visit(
                self.branches.len(),
                block,
                &ALL_ROWS[..BLOCK_LENGTH.min(self.row_count - block * BLOCK_LENGTH)],
            );
        }
        let branches = self.first_branch..self.first_branch + self.branches.len();
        let mut later_steps = self.lists[blocks.end..].chunks(blocks.len());
        later_steps
            .next()
            .unwrap_or_default()
            .iter()
            .for_each(|lists| lists.prefetch_entries(branches.clone()));
        later_steps
            .next()
            .unwrap_or_default()
            .iter()
            .for_each(|lists| lists.prefetch_offsets(branches.clone()));
        for branch in 0..self.branches.len() {
            for block in blocks.clone() {
                match self.lists[block].load_rows(self.first_branch + branch, buffer) {
                    [] => {}
                    rows => visit(branch, block, rows),
                }
            }
        }
    }

    /// Returns about how many of the lists have a row, on average.
    pub fn get_density(&self) -> f64 {
        self.density
    }
}

impl<'a> LevelBranches<'a> {
    /// `node_values` has the value of each node of each tree below `level`.
    pub fn new(
        witness: &'a ForestWitness,
        sample_count: usize,
        node_values: &[Vec<Field>],
        level: usize,
    ) -> Self {
        let mut branches = Vec::new();
        for (tree_index, tree) in witness.model.trees.iter().enumerate() {
            for (index, node) in
                tree.nodes.iter().enumerate().filter(|(_, node)| node.level == level)
            {
                let Some(children) = node.children else { continue };
                let [left, right] = children.map(|child| node_values[tree_index][child]);
                let share = witness.leaves.estimate_share(tree_index, index);
                branches.push(Branch {
                    tree: tree_index,
                    node: index,
                    feature: tree.slots[usize::from(node.terms[0].0)]
                        .predicate
                        .feature_index
                        .into(),
                    slots: &tree.slots,
                    terms: &node.terms,
                    is_complement: share > 0.5,
                    listed_share: share.min(1.0 - share),
                    constant: right,
                    value: left - right,
                    weight_sum: ZERO,
                    lookup_sum: ZERO,
                    digit_sums: Vec::new(),
                });
            }
        }

        let (mut batch_lengths, mut batch_bytes) = (vec![0], 0);
        for branch in &branches {
            if batch_bytes > witness.limits.list_bytes {
                batch_lengths.push(0);
                batch_bytes = 0;
            }
            batch_bytes += BlockLists::estimate_bytes(branch.listed_share, sample_count);
            *batch_lengths.last_mut().expect("there is a batch") += 1;
        }
        let mut start = 0;
        for length in &batch_lengths {
            branches[start..][..*length].sort_by_cached_key(|branch| branch.feature);
            start += length;
        }
        let first_lists = build_lists(witness, sample_count, &branches[..batch_lengths[0]], level);
        Self { witness, level, row_count: sample_count, branches, batch_lengths, first_lists }
    }

    /// Returns a matrix of `entry_count` entries. For each run of branches within `limits`, `add_branches`
    /// adds the run's share, given the result of `sum_rows`.
    pub fn sum_matrix<S>(
        &mut self,
        entry_count: usize,
        limits: RunLimits,
        sum_rows: impl Fn(&BranchRun) -> S + Sync,
        add_branches: impl Fn(&mut [Field], &mut [Branch], S) + Sync,
    ) -> Vec<Field> {
        // A matrix has up to 2 MiB, so the runs take turns with as few as possible.
        let idle_matrices = Mutex::new(Vec::new());
        let lock_matrices = || idle_matrices.lock().expect("no holder of the lock panics");
        let (mut remainder, row_count) = (&mut self.branches[..], self.row_count);
        for (index, &length) in self.batch_lengths.iter().enumerate() {
            let branches =
                remainder.split_off_mut(..length).expect("the batches divide the branches");
            let built_lists =
                (index > 0).then(|| build_lists(self.witness, row_count, branches, self.level));
            let lists = built_lists.as_ref().unwrap_or(&self.first_lists);
            let runs = limits.split_branches(branches).into_iter();
            let mut end = 0;
            let runs = Vec::from_iter(runs.map(|branches| {
                end += branches.len();
                (end - branches.len(), branches)
            }));
            runs.into_par_iter().with_max_len(1).for_each(|(first_branch, branches)| {
                let sums = sum_rows(&BranchRun::new(branches, lists, first_branch, row_count));
                let matrix = lock_matrices().pop();
                let mut matrix = matrix.unwrap_or_else(|| vec![ZERO; entry_count]);
                add_branches(&mut matrix, branches, sums);
                lock_matrices().push(matrix);
            });
        }
        lock_matrices().drain(..).fold(Vec::new(), add_polynomials)
    }
}
