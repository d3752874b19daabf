//! Finds the columns that a forest was trained on as float16.
//!
//! A benchmark has a float16's shortest decimal. A threshold at the exact value separates the two, so
//! such a forest must round the decimal to float16 again.

use std::collections::HashSet;

use half::f16;
use rayon::prelude::*;
use zkpot_model::{FeatureColumn, FeatureSchema};
use zkpot_tables::float16::{classify_number, to_shortest_decimal};
use zkpot_tables::list_observed_values;

use super::input::{Cell, Operation};
use super::{SourceForest, SourceTest};
use crate::input_type::InputType;

const ROUNDING: [Operation; 2] = [Operation::ReadNumber, Operation::Convert(InputType::Float16)];
/// Fewer than one in this many operands of splits equal a float16 by chance.
const OPERANDS_PER_EXACT_VALUE: usize = 32;
/// The inputs of a column that are examined. An encoder can give it thousands.
const MAX_INPUT_COUNT: usize = 4;

impl SourceForest {
    /// Returns the forest that rounds to float16 each column of `schema` that has only the decimals of
    /// float16 values, if its splits are at the exact values.
    pub fn with_float16_columns(mut self, schema: &FeatureSchema) -> Self {
        let mut operands = vec![HashSet::new(); self.inputs.len()];
        for split in self.iter_splits() {
            let values = match &split.test {
                SourceTest::AtMost(threshold) => std::slice::from_ref(threshold),
                SourceTest::InSet(members) => members,
            };
            operands[split.input_index]
                .extend(values.iter().map(|&value| (value as f32).to_bits()));
        }
        let columns = schema.get_columns().par_iter().enumerate();
        let flags: Vec<_> = columns
            .map(|(index, column)| self.has_exact_splits(index, column, &operands))
            .collect();
        for input in self.inputs.iter_mut().filter(|input| flags[input.column_index]) {
            if input.operations.first() == Some(&Operation::ReadNumber) {
                input.operations.splice(..1, ROUNDING);
            }
        }
        self
    }

    /// Returns whether the forest rounds the column at `column_index` to float16.
    pub(crate) fn has_float16_column(&self, column_index: usize) -> bool {
        (self.inputs.iter()).any(|input| {
            input.column_index == column_index && input.operations.starts_with(&ROUNDING)
        })
    }

    /// `operands` has the bits of each input's thresholds and set members, as float32.
    fn has_exact_splits(
        &self,
        column_index: usize,
        column: &FeatureColumn,
        operands: &[HashSet<u32>],
    ) -> bool {
        let inputs = self.inputs.iter().zip(operands).filter(|(input, _)| {
            input.column_index == column_index
                && input.operations.first() == Some(&Operation::ReadNumber)
        });
        let inputs = Vec::from_iter(inputs.take(MAX_INPUT_COUNT));
        if inputs.is_empty() {
            return false;
        }
        let values = list_observed_values(column);
        let classes = Vec::from_iter(values.iter().copied().map(classify_number));
        // One of the values is computed.
        let other_count = classes.iter().filter(|(_, is_decimal)| !is_decimal).count();
        if !classes.contains(&(false, true)) || other_count > 1 {
            return false;
        }
        let (mut matches, mut stack) = ([HashSet::new(), HashSet::new()], Vec::new());
        for value in (0..=u16::MAX).map(f16::from_bits).filter(|value| value.is_finite()) {
            for (index, (input, operands)) in inputs.iter().enumerate() {
                let results = [value.into(), to_shortest_decimal(value)].map(|number| {
                    let result =
                        input.compute_value(Cell::Number(number), &self.category_ids, &mut stack);
                    (result as f32).to_bits()
                });
                for (result, matches) in results.iter().zip(&mut matches) {
                    if results[0] != results[1] && operands.contains(result) {
                        matches.insert((index, *result));
                    }
                }
            }
        }
        let [exact_count, decimal_count] = matches.map(|matches| matches.len());
        let operand_count: usize = inputs.iter().map(|(_, operands)| operands.len()).sum();
        exact_count > decimal_count && exact_count * OPERANDS_PER_EXACT_VALUE > operand_count
    }
}
