//! The leaf that each row reaches, as its rank from the left. A node's leaves have consecutive ranks,
//! so two comparisons yield the node's rows.

use std::cell::OnceCell;
use std::ops::Range;

use zkpot_model::Predicate;
use zkpot_simd::Backend;

use crate::forest::code_bitmaps::{BLOCK_LENGTH, BlockBitmap, CodeBits};
use crate::prover::forest::bitmaps::iter_set_bits;
use crate::prover::forest::tree::SlottedTree;

/// A tree in a compact form, because every block of rows reads all trees.
pub(super) struct RankedTree {
    /// For each node, the ranks of its leaves.
    ranks: Vec<Range<u16>>,
    /// In ascending order of their levels.
    slots: Vec<(u8, Predicate)>,
    /// In ascending order of their levels.
    branches: Vec<RankedBranch>,
    /// The slots of the terms of all branches.
    terms: Vec<u8>,
}

struct RankedBranch {
    node: u16,
    children: [u16; 2],
    term_count: u16,
    level: u8,
    /// The bits in which the first ranks of the children differ.
    rank_difference: u8,
}

impl RankedTree {
    pub fn new(tree: &SlottedTree) -> Self {
        let mut ranks = vec![0u16..1; tree.nodes.len()];
        // A parent precedes its children. The first pass counts the leaves.
        let branches = || {
            tree.nodes.iter().enumerate().filter_map(|(index, node)| Some((index, node.children?)))
        };
        for (index, [left, right]) in branches().rev() {
            ranks[index].end = ranks[left].end + ranks[right].end;
        }
        for (index, [left, right]) in branches() {
            let Range { start, end } = ranks[index];
            let middle = start + ranks[left].end;
            (ranks[left], ranks[right]) = (start..middle, middle..end);
        }
        let (mut branches, mut terms) = (Vec::from_iter(branches()), Vec::new());
        branches.sort_by_key(|&(index, _)| tree.nodes[index].level);
        let convert_branch = |(index, [left, right]): (usize, [usize; 2])| {
            let node = &tree.nodes[index];
            terms.extend(node.terms.iter().map(|&(slot, _)| slot));
            RankedBranch {
                node: index as u16,
                children: [left as u16, right as u16],
                term_count: node.terms.len() as u16,
                level: node.level as u8,
                rank_difference: (ranks[left].start ^ ranks[right].start) as u8,
            }
        };
        let branches = branches.into_iter().map(convert_branch).collect();
        let slots = tree.slots.iter().map(|slot| (slot.level as u8, slot.predicate)).collect();
        Self { ranks, slots, branches, terms }
    }

    pub fn get_range(&self, node: usize) -> Range<usize> {
        self.ranks[node].start.into()..self.ranks[node].end.into()
    }

    /// Returns the number of bits of a rank.
    pub fn count_bits(&self) -> usize {
        self.ranks[0].end.next_power_of_two().ilog2() as usize
    }

    /// Returns the rows that reach `node`, given the `bits` of their ranks.
    #[inline(always)]
    pub fn select_rows(&self, node: usize, bits: &[BlockBitmap]) -> BlockBitmap {
        let Range { start, end } = self.ranks[node];
        let rows = BlockBitmap::compare_numbers(bits, (end - 1).into());
        match start.checked_sub(1) {
            Some(bound) => {
                rows.combine(&BlockBitmap::compare_numbers(bits, bound.into()), |a, b| a ^ b)
            }
            None => rows,
        }
    }
}

/// Runs trees on one block of rows. Padding rows have the code 0.
pub(super) struct BlockEvaluator<'a> {
    columns: &'a [Vec<u16>],
    block: usize,
    /// For each feature that a tree has tested.
    code_bits: Vec<OnceCell<Box<CodeBits>>>,
    slot_rows: Vec<BlockBitmap>,
    node_rows: Vec<BlockBitmap>,
}

impl<'a> BlockEvaluator<'a> {
    pub fn new(columns: &'a [Vec<u16>], block: usize) -> Self {
        let code_bits = columns.iter().map(|_| OnceCell::new()).collect();
        Self { columns, block, code_bits, slot_rows: Vec::new(), node_rows: Vec::new() }
    }

    /// Returns the bits of each row's rank. A row stops at `end_level`, and then has the first rank of its node.
    pub fn compute_rank_bits(&mut self, tree: &RankedTree, end_level: usize) -> Vec<BlockBitmap> {
        let Self { columns, block, code_bits, slot_rows, node_rows } = self;
        slot_rows.resize(slot_rows.len().max(tree.slots.len()), BlockBitmap::EMPTY);
        node_rows.resize(node_rows.len().max(tree.ranks.len()), BlockBitmap::FULL);
        let load_bits = |feature: usize| {
            let build_bits =
                || CodeBits::new(&columns[feature].as_chunks::<BLOCK_LENGTH>().0[*block]).into();
            code_bits[feature].get_or_init(build_bits)
        };
        let mut bits = vec![BlockBitmap::EMPTY; tree.count_bits()];
        Backend::select().run_kernel(
            #[inline(always)]
            || {
                let slots =
                    tree.slots.iter().take_while(|(level, _)| usize::from(*level) < end_level);
                for (rows, (_, predicate)) in slot_rows.iter_mut().zip(slots) {
                    *rows = load_bits(predicate.feature_index.into()).test_predicate(predicate);
                }
                let mut terms = tree.terms.iter();
                for branch in
                    tree.branches.iter().take_while(|branch| usize::from(branch.level) < end_level)
                {
                    // The terms of a branch sum to 0 or 1, so their parity decides.
                    let mut is_left = BlockBitmap::EMPTY;
                    for &slot in terms.by_ref().take(branch.term_count.into()) {
                        is_left = is_left.combine(&slot_rows[usize::from(slot)], |a, b| a ^ b);
                    }
                    let (rows, [left, right]) =
                        (node_rows[usize::from(branch.node)], branch.children.map(usize::from));
                    let right_rows = rows.combine(&is_left, |a, b| a & !b);
                    node_rows[left] = rows.combine(&is_left, |a, b| a & b);
                    node_rows[right] = right_rows;
                    for bit in iter_set_bits(branch.rank_difference.into()) {
                        bits[bit] = bits[bit].combine(&right_rows, |a, b| a ^ b);
                    }
                }
            },
        );
        bits
    }
}
