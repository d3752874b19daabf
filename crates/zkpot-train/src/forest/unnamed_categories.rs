//! Finds the categories that a source forest distinguishes, but that a schema does not name.

use std::collections::{BTreeSet, HashMap};

use rayon::prelude::*;
use zkpot_model::FeatureColumn;

use super::category_hash::find_known_hash;
use super::input::{Cell, ForestInput, Operation};
use super::{SourceForest, SourceSplit, SourceTest};
use crate::category_binder::ANY_NUMBER;

/// Below every real category, as [`Cell::OtherCategory`] is above them.
const LOW_NUMBER: f64 = -1e9;

impl SourceForest {
    /// Returns the indexes of the columns in which the forest tests a cell for equality with a category.
    pub fn list_category_columns(&self) -> BTreeSet<usize> {
        let tests_equality = |operation: &Operation| {
            use Operation::{Equal, Lookup, ReadCategory, ReadHash};
            matches!(operation, ReadCategory | ReadHash { .. } | Lookup { .. } | Equal)
        };
        let set_splits =
            self.iter_splits().filter(|split| matches!(split.test, SourceTest::InSet(_)));
        let inputs = self.inputs.iter().filter(|input| input.operations.iter().any(tests_equality));
        let inputs = inputs.chain(set_splits.map(|split| &self.inputs[split.input_index]));
        inputs.map(|input| input.column_index).collect()
    }

    /// Returns whether an encoder of the column at `column_index` has the number `value` as a key.
    pub fn has_number_key(&self, column_index: usize, value: f64) -> bool {
        let inputs = self.inputs.iter().filter(|input| {
            input.column_index == column_index && input.operations.contains(&Operation::ReadNumber)
        });
        inputs.flat_map(|input| &input.operations).any(|operation| {
            matches!(operation, Operation::Lookup { entries, .. } if entries.iter().any(|entry| entry.0 == value))
        })
    }

    /// Returns the categories outside `column` that some split sends to another side than a
    /// category that the model has never seen. A numeric `column` names none.
    pub fn list_unnamed_categories(
        &self,
        column_index: usize,
        column: &FeatureColumn,
    ) -> BTreeSet<String> {
        let mut splits_by_input = HashMap::<_, Vec<_>>::new();
        for split in self.iter_splits() {
            if self.inputs[split.input_index].column_index == column_index {
                splits_by_input.entry(split.input_index).or_default().push(split);
            }
        }
        let names = column.get_categories().unwrap_or_default();
        let texts = self.category_ids.list_texts();
        let categories = splits_by_input.par_iter().flat_map(|(&input_index, splits)| {
            let input = &self.inputs[input_index];
            let other_value =
                input.compute_value(Cell::OtherCategory, &self.category_ids, &mut Vec::new());
            let candidates = self.list_candidates(input, splits, names, &texts).into_par_iter();
            candidates.filter_map(move |(text, value)| {
                let differs =
                    |split: &&SourceSplit| split.is_left(value) != split.is_left(other_value);
                splits.iter().any(differs).then_some(text)
            })
        });
        categories.collect()
    }

    /// Returns each category outside `names` that `input` or its `splits` mention, with the input's
    /// value for it. `texts` has the text of each category id.
    fn list_candidates(
        &self,
        input: &ForestInput,
        splits: &[&SourceSplit],
        names: &[String],
        texts: &HashMap<u32, &String>,
    ) -> Vec<(String, f64)> {
        let mut stack = Vec::new();
        let mut compute_value = |cell| input.compute_value(cell, &self.category_ids, &mut stack);
        let mut constants = Vec::new();
        for operation in &input.operations {
            match operation {
                Operation::ReadHash { known_hashes, missing_hash } => {
                    let named_hashes =
                        names.iter().filter_map(|name| find_known_hash(name, known_hashes));
                    let named_hashes = BTreeSet::from_iter(named_hashes.chain(*missing_hash));
                    let hashes = known_hashes.iter().filter(|hash| !named_hashes.contains(hash));
                    return hashes.map(|&hash| (format!("hash {hash}"), hash.into())).collect();
                }
                Operation::Lookup { entries, .. } => {
                    constants.extend(entries.iter().map(|entry| entry.0))
                }
                Operation::Push(Some(value)) | Operation::Replace(Some(value), _) => {
                    constants.push(*value)
                }
                _ => {}
            }
        }
        if input.operations.contains(&Operation::ReadCategory) {
            let ids = constants.into_iter().chain(list_members(splits)).filter(|&id| id >= 0.0);
            let texts = BTreeSet::from_iter(ids.filter_map(|id| texts.get(&(id as u32)).copied()));
            let texts = texts.into_iter().filter(|text| !names.contains(text));
            return texts.map(|text| (text.clone(), compute_value(Cell::Category(text)))).collect();
        }
        let named_numbers =
            Vec::from_iter(names.iter().filter_map(|name| Cell::Category(name).to_number()));
        constants.extend(list_members(splits));
        constants.sort_by(f64::total_cmp);
        constants.dedup();
        constants.retain(|&number| {
            !named_numbers.iter().any(|&named| named == number || f64::from(named as f32) == number)
        });
        let low_value = compute_value(Cell::Number(LOW_NUMBER));
        let other_value = compute_value(Cell::OtherCategory);
        if splits.iter().any(|split| split.is_left(low_value) != split.is_left(other_value)) {
            return vec![(ANY_NUMBER.into(), low_value)];
        }
        constants
            .into_iter()
            .map(|number| (number.to_string(), compute_value(Cell::Number(number))))
            .collect()
    }
}

fn list_members<'a>(splits: &'a [&SourceSplit]) -> impl Iterator<Item = f64> + 'a {
    splits.iter().flat_map(|split| match &split.test {
        SourceTest::InSet(members) => members.iter().copied(),
        SourceTest::AtMost(_) => [].iter().copied(),
    })
}
