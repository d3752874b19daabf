//! Finds the codes that a source split sends left.

use std::collections::hash_map::{Entry, HashMap};

use zkpot_model::{FeatureColumn, MISSING_CODE, Split, SplitTest};

use super::error::SourceForestError;
use super::input::{CategoryIds, Cell, ForestInput};
use super::work_budget::WorkBudget;
use super::{SourceSplit, SourceTest};
use crate::shared_codes::KnownValues;

/// The work that a stored code counts as, which bounds the memory.
const WORK_PER_CODE: usize = 16;

/// Returns each code of `column` but the missing one, with the cell that stands for it.
pub(super) fn list_cells<'a>(
    column: &'a FeatureColumn,
    known_values: &KnownValues,
) -> Vec<(u16, Cell<'a>)> {
    let codes = (0..MISSING_CODE).filter(|&code| column.is_valid_code(code));
    let choose_cell = |code| match known_values.get(&code).and_then(|values| values.last()) {
        Some(&value) => Cell::Number(value),
        None => Cell::from_code(column, code),
    };
    codes.map(|code| (code, choose_cell(code))).collect()
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum QuantizedSplit {
    /// Every code goes to one side.
    Constant { is_left: bool },
    /// If `is_inverted`, the left side of `split` is the right side of the source's.
    Variable { split: Split, is_inverted: bool },
}

/// Quantizes the splits on one input.
pub(super) struct SplitQuantizer<'a> {
    feature_index: u16,
    is_categorical: bool,
    /// The last code of each run of numeric codes with one value, or each category's code, and the
    /// input's value there.
    runs: Vec<(u16, f64)>,
    missing_value: f64,
    is_monotone: bool,
    budget: &'a WorkBudget,
    /// The codes found so far, by the encoding of the source split.
    cache: HashMap<Vec<u8>, Vec<u16>>,
}

impl<'a> SplitQuantizer<'a> {
    /// `cells` is the result of [`list_cells`] for the column of `input`.
    pub fn new(
        input: &ForestInput,
        cells: &[(u16, Cell)],
        ids: &CategoryIds,
        budget: &'a WorkBudget,
    ) -> Result<Self, SourceForestError> {
        budget.spend_work(cells.len() * (WORK_PER_CODE + input.operations.len()))?;
        let mut stack = Vec::new();
        let mut compute_value = |cell| input.compute_value(cell, ids, &mut stack);
        let mut runs =
            Vec::from_iter(cells.iter().map(|&(code, cell)| (code, compute_value(cell))));
        let is_categorical = !matches!(cells[0].1, Cell::Number(_));
        if !is_categorical {
            let equal_runs = runs.chunk_by(|first, second| first.1.to_bits() == second.1.to_bits());
            runs = equal_runs.map(|run| run[run.len() - 1]).collect();
        }
        Ok(Self {
            feature_index: input.column_index as u16,
            is_categorical,
            is_monotone: runs.is_sorted_by_key(|run| run.1) || runs.is_sorted_by_key(|run| -run.1),
            runs,
            missing_value: compute_value(Cell::Number(f64::NAN)),
            budget,
            cache: HashMap::new(),
        })
    }

    pub fn quantize_split(
        &mut self,
        source: &SourceSplit,
    ) -> Result<QuantizedSplit, SourceForestError> {
        let is_last_left = source.is_left(self.runs[self.runs.len() - 1].1);
        let is_selected = |value: f64| source.is_left(value) != is_last_left;
        let is_missing_selected = is_selected(self.missing_value);
        if self.is_monotone && !self.is_categorical && matches!(source.test, SourceTest::AtMost(_))
        {
            let run_count = self.runs.partition_point(|run| is_selected(run.1));
            let codes = Vec::from_iter(self.runs[..run_count].last().map(|run| run.0));
            return Ok(self.create_split(codes, is_missing_selected, is_last_left));
        }
        let key = borsh::to_vec(source).map_err(|_| SourceForestError::NonFinite)?;
        let codes = match self.cache.entry(key) {
            Entry::Occupied(entry) => entry.get().clone(),
            Entry::Vacant(entry) => {
                self.budget.spend_work(self.runs.len())?;
                let runs = Vec::from_iter(
                    self.runs.iter().map(|&(code, value)| (code, is_selected(value))),
                );
                let codes = if self.is_categorical {
                    runs.iter().filter(|run| run.1).map(|run| run.0).collect()
                } else {
                    let changes = runs.array_windows().filter(|[lower, upper]| lower.1 != upper.1);
                    changes.map(|[lower, _]| lower.0).collect()
                };
                entry.insert(codes).clone()
            }
        };
        self.budget.spend_work(codes.len() * WORK_PER_CODE)?;
        Ok(self.create_split(codes, is_missing_selected, is_last_left))
    }

    /// Returns the split whose right side has the last code. `codes` are the categories on its left
    /// side, or the last code of each range of numbers but the last.
    fn create_split(
        &self,
        codes: Vec<u16>,
        is_missing_left: bool,
        is_last_left: bool,
    ) -> QuantizedSplit {
        let (test, is_missing_left, is_inverted) = match codes[..] {
            [] if !is_missing_left => return QuantizedSplit::Constant { is_left: is_last_left },
            [] => (SplitTest::AtMost(MISSING_CODE - 1), false, !is_last_left),
            _ if self.is_categorical => (SplitTest::InSet(codes), is_missing_left, is_last_left),
            [operand] => (SplitTest::AtMost(operand), is_missing_left, is_last_left),
            _ => (SplitTest::InRanges(codes), is_missing_left, is_last_left),
        };
        let split = Split { feature_index: self.feature_index, test, is_missing_left };
        QuantizedSplit::Variable { split, is_inverted }
    }
}
