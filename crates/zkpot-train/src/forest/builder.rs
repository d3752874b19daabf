//! Assembles a source forest from untrusted nodes, within limits of size.

use std::collections::{BTreeMap, HashMap};

use zkpot_model::{FeatureColumn, FeatureSchema, Node, Tree};

use super::error::SourceForestError;
use super::input::{CategoryIds, Cell, ForestInput, MISSING_ID, Operation};
use super::quantizer::find_max_magnitude;
use super::{SourceForest, SourceSplit, SourceTest, SourceTree};
use crate::category_binder::{CategoryBinder, MissingSupport};

/// No provable forest has as many nodes and set members.
const MAX_SIZE: usize = 1 << 23;
const MAX_INPUT_COUNT: usize = 1 << 14;

/// Collects the inputs and category ids of a [`SourceForest`], within the limits on its size.
pub struct ForestBuilder<'a> {
    /// The columns that the inputs read.
    pub schema: &'a FeatureSchema,
    /// The model's categories.
    pub binder: CategoryBinder<'a>,
    category_ids: CategoryIds,
    inputs: Vec<ForestInput>,
    input_indexes: HashMap<InputKey, usize>,
    size: usize,
}

/// Identifies an input by two numbers of the importer's choice, such as a feature and a variant.
type InputKey = (usize, usize);

impl<'a> ForestBuilder<'a> {
    /// Takes the parameters of [`CategoryBinder::new`].
    pub fn new(
        schema: &'a FeatureSchema,
        missing_categories: &BTreeMap<String, Option<String>>,
    ) -> Self {
        let binder = CategoryBinder::new(schema, missing_categories);
        let (category_ids, inputs, input_indexes) = Default::default();
        Self { schema, binder, category_ids, inputs, input_indexes, size: 0 }
    }

    /// Returns the column of the schema at `column_index`.
    pub fn get_column(&self, column_index: usize) -> &'a FeatureColumn {
        &self.schema.get_columns()[column_index]
    }

    /// Returns the id that [`Operation::ReadCategory`] gives `text` in the column.
    pub fn assign_category_id(&mut self, column_index: usize, text: &str) -> f64 {
        let is_missing_text = self.binder.get_missing_text(column_index) == Some(text);
        if is_missing_text {
            return MISSING_ID;
        }
        self.category_ids.assign_id(self.binder.resolve_text(column_index, text))
    }

    /// Returns the categories that [`Operation::ReadCategory`] must give the id of a missing cell.
    pub fn list_missing_names(&self, column_index: usize) -> Vec<String> {
        let Some(text) = self.binder.get_missing_text(column_index) else { return Vec::new() };
        let aliases = self.binder.list_missing_aliases(column_index).into_iter().cloned();
        // The user may have filled missing cells with a real category.
        let name = self
            .binder
            .can_occur(column_index, text)
            .then(|| self.binder.resolve_text(column_index, text));
        aliases.chain(name).collect()
    }

    /// Returns the operations that give a category its index in `categories`, and others NaN.
    pub fn encode_categories(
        &mut self,
        column_index: usize,
        categories: &[String],
    ) -> Result<Vec<Operation>, SourceForestError> {
        self.add_size(categories.len())?;
        self.binder.check_overlap(column_index, categories)?;
        self.binder.bind_categories(column_index, categories, MissingSupport::Native)?;
        let ids = categories.iter().map(|text| self.assign_category_id(column_index, text));
        let lookup = Operation::new_lookup(ids.zip((0..).map(f64::from)), f64::NAN);
        Ok(vec![Operation::ReadCategory, lookup])
    }

    /// Returns the index of the input with `key`, which `create_input` defines at its first use.
    pub fn find_input<E: From<SourceForestError>>(
        &mut self,
        key: InputKey,
        create_input: impl FnOnce(&mut Self) -> Result<ForestInput, E>,
    ) -> Result<usize, E> {
        if let Some(&index) = self.input_indexes.get(&key) {
            return Ok(index);
        } else if self.inputs.len() == MAX_INPUT_COUNT {
            return Err(SourceForestError::TooLarge { item: "inputs", max: MAX_INPUT_COUNT }.into());
        }
        let mut input = create_input(self)?;
        let names = self.list_missing_names(input.column_index).into_iter();
        let ids = names.map(|name| self.category_ids.assign_id(name));
        let replacements = Vec::from_iter(ids.map(|id| Operation::new_replacement(id, MISSING_ID)));
        for operation in std::mem::take(&mut input.operations) {
            let reads_category = operation == Operation::ReadCategory;
            input.operations.push(operation);
            input.operations.extend(replacements.iter().filter(|_| reads_category).cloned());
        }
        self.add_size(input.count_items())?;
        let column = self.get_column(input.column_index);
        if input.operations.contains(&Operation::ReadNumber)
            && let Some(category) = find_text_category(column)
        {
            let (name, category) = (column.name.clone(), category.clone());
            return Err(SourceForestError::TextColumn { name, category }.into());
        }
        self.input_indexes.insert(key, self.inputs.len());
        self.inputs.push(input);
        Ok(self.inputs.len() - 1)
    }

    /// Counts `size` nodes, set members or steps of a search towards the limit.
    pub fn add_size(&mut self, size: usize) -> Result<(), SourceForestError> {
        self.check_size(size)?;
        self.size += size;
        Ok(())
    }

    /// Fails as [`Self::add_size`] would, so that a caller need not allocate `size` items first.
    pub fn check_size(&self, size: usize) -> Result<(), SourceForestError> {
        if self.size + size > MAX_SIZE {
            return Err(SourceForestError::TooLarge {
                item: "nodes and categories in splits",
                max: MAX_SIZE,
            });
        }
        Ok(())
    }

    /// Grows a tree as [`Tree::grow`] does. More than `max_split_count` splits, which is the number
    /// that the file defines, mean that `expand` has met one twice.
    pub fn grow_tree<State, Value: Copy, E: From<SourceForestError>>(
        &mut self,
        max_split_count: usize,
        root: State,
        mut expand: impl FnMut(&mut Self, State) -> Result<Node<SourceSplit, Value, State>, E>,
    ) -> Result<Tree<SourceSplit, Value>, E> {
        let mut split_count = 0;
        Tree::grow(root, |state| {
            let node = expand(self, state)?;
            self.add_size(1)?;
            if let Node::Branch { split, .. } = &node {
                split_count += 1;
                match &split.test {
                    _ if split_count > max_split_count => Err(SourceForestError::Cycle),
                    SourceTest::AtMost(threshold) if threshold.is_nan() => {
                        Err(SourceForestError::NonFinite)
                    }
                    SourceTest::AtMost(_) => Ok(()),
                    SourceTest::InSet(members) => self.add_size(members.len()),
                }?;
            }
            Ok(node)
        })
    }

    /// Returns the forest that predicts the positive class if `trees` sum to at least `min_sum`.
    pub fn build_forest(
        self,
        trees: Vec<SourceTree>,
        min_sum: f64,
    ) -> Result<SourceForest, SourceForestError> {
        if trees.iter().all(|tree| tree.get_leaf_count() == 1) {
            return Err(SourceForestError::NoSplit);
        }
        let max_sum: f64 =
            trees.iter().map(|tree| find_max_magnitude(tree.iter_leaf_values())).sum();
        if !(min_sum.is_finite() && max_sum < f32::MAX.into())
            || trees.iter().flat_map(Tree::iter_leaf_values).any(f64::is_nan)
        {
            return Err(SourceForestError::NonFinite);
        }
        Ok(SourceForest { category_ids: self.category_ids, inputs: self.inputs, trees, min_sum })
    }
}

/// Returns a category of `column` that is neither a number nor a Boolean.
pub fn find_text_category(column: &FeatureColumn) -> Option<&String> {
    column.get_categories()?.iter().find(|name| Cell::Category(name).to_number().is_none())
}
