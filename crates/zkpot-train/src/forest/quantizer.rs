//! Converts a source forest to splits on codes and to integer leaves.

use std::collections::BTreeSet;
use std::convert::Infallible;

use rayon::prelude::*;
use zkpot_model::{FeatureSchema, Forest, ForestShape, ForestShapeError, MARGIN_BITS, Node, Tree};

use super::cutting::{CutError, cut_trees};
use super::error::SourceForestError;
use super::split_quantizer::{QuantizedSplit, SplitQuantizer, list_cells};
use super::work_budget::WorkBudget;
use super::{SourceForest, SourceSplit, SourceTest, SourceTree};

/// The leaves take half of the margin's range, so that the bias can hold any threshold.
const MAX_LEAF_SUM: f64 = ((1 << (MARGIN_BITS - 1)) - 1) as f64;

impl SourceForest {
    /// Returns the provable forest on the codes of `schema`, and the source's value of one unit of
    /// its margin.
    pub(crate) fn quantize_forest(
        &self,
        schema: &FeatureSchema,
    ) -> Result<(Forest, f64), SourceForestError> {
        let mut splits = self.quantize_splits(schema)?.into_iter();
        // The scale depends on how the trees are cut, so until then a leaf holds an index in here.
        let mut leaf_values = vec![0.0];
        let trees = Vec::from_iter(
            self.trees.iter().map(|tree| convert_tree(tree, &mut splits, &mut leaf_values)),
        );
        let trees = self.fit_trees(schema, trees)?;

        let get_value = |index: i32| leaf_values[index as usize];
        let max_sum: f64 = trees
            .iter()
            .map(|tree| find_max_magnitude(tree.iter_leaf_values().map(get_value)))
            .sum();
        // Rounding adds up to half a unit per tree.
        let step = (max_sum / (MAX_LEAF_SUM - trees.len() as f64)).max(f64::MIN_POSITIVE);
        let trees = trees
            .into_iter()
            .map(|tree| tree.map_leaves(|index| (get_value(index) / step).round() as i32));
        let bias = -(self.min_sum / step).ceil().clamp(-MAX_LEAF_SUM, MAX_LEAF_SUM + 1.0);
        Ok((Forest::new(schema.get_feature_count(), trees.collect(), bias as i32)?, step))
    }

    /// Cuts `trees`, which are the source's on the codes of `schema`, so that a shape contains them.
    fn fit_trees(
        &self,
        schema: &FeatureSchema,
        trees: Vec<Tree>,
    ) -> Result<Vec<Tree>, SourceForestError> {
        let tree_count = trees.len();
        let max = match cut_trees(&trees, ForestShape::MAX_DEPTH) {
            Ok(parts) => match ForestShape::fit_trees(1, &parts) {
                Err(ForestShapeError::TooLarge { max, .. }) => Some(max.into()),
                _ => return Ok(parts),
            },
            Err(CutError::PartCount) => Some(ForestShape::MAX_TREE_COUNT),
            Err(CutError::Path) => None,
        };
        let set_splits =
            self.iter_splits().filter(|split| matches!(split.test, SourceTest::InSet(_)));
        let indexes = BTreeSet::from_iter(
            set_splits.map(|split| self.inputs[split.input_index].column_index),
        );
        let columns = indexes.into_iter().map(|index| &schema.get_columns()[index]);
        let numeric_columns = columns.filter(|column| column.get_categories().is_none());
        let set_columns = numeric_columns.map(|column| column.name.clone()).collect();
        Err(match max {
            Some(max) if tree_count > max => SourceForestError::TreeCount { tree_count, max },
            Some(max) => SourceForestError::PartCount { tree_count, max, set_columns },
            None => SourceForestError::Path { set_columns },
        })
    }

    /// Gives the source the threshold of a provable form with `bias` and `step`.
    pub(crate) fn adopt_bias(&mut self, bias: i32, step: f64) {
        // An integer sum stands for the sums within half a step of it.
        self.min_sum = (-f64::from(bias) - 0.5) * step;
    }

    /// Returns the form of each split of `iter_splits`. Each column's codes are decoded once.
    fn quantize_splits(
        &self,
        schema: &FeatureSchema,
    ) -> Result<Vec<QuantizedSplit>, SourceForestError> {
        let mut splits = Vec::from_iter(self.iter_splits().enumerate());
        let get_column_index = |split: &SourceSplit| self.inputs[split.input_index].column_index;
        splits.par_sort_by_key(|(_, split)| (get_column_index(split), split.input_index));
        let (budget, known_values) = (WorkBudget::default(), self.list_known_values(schema)?);
        let columns = splits
            .par_chunk_by(|first, second| get_column_index(first.1) == get_column_index(second.1));
        let results = columns.map(|splits| {
            let column_index = get_column_index(splits[0].1);
            let cells =
                list_cells(&schema.get_columns()[column_index], &known_values[column_index]);
            let mut results = Vec::with_capacity(splits.len());
            for splits in
                splits.chunk_by(|first, second| first.1.input_index == second.1.input_index)
            {
                let input = &self.inputs[splits[0].1.input_index];
                let mut quantizer =
                    SplitQuantizer::new(input, &cells, &self.category_ids, &budget)?;
                for &(index, split) in splits {
                    results.push((index, quantizer.quantize_split(split)?));
                }
            }
            Ok(results)
        });
        let results: Vec<_> = results.collect::<Result<_, SourceForestError>>()?;
        let mut results = Vec::from_iter(results.into_iter().flatten());
        results.par_sort_unstable_by_key(|&(index, _)| index);
        Ok(results.into_iter().map(|(_, split)| split).collect())
    }
}

pub(super) fn find_max_magnitude(values: impl Iterator<Item = f64>) -> f64 {
    values.map(f64::abs).fold(0.0, f64::max)
}

/// Takes the splits of `source` from `splits`, and omits those that decide nothing. Appends each
/// leaf's value to `leaf_values`, and gives the leaf its index there.
fn convert_tree(
    source: &SourceTree,
    splits: &mut impl Iterator<Item = QuantizedSplit>,
    leaf_values: &mut Vec<f64>,
) -> Tree {
    let nodes = source.get_nodes();
    let take_split =
        |node: &Node<_, _>| matches!(node, Node::Branch { .. }).then(|| splits.next())?;
    let mut splits = Vec::from_iter(nodes.iter().map(take_split));
    let Ok(tree) = Tree::grow(0, |mut index: u32| {
        loop {
            let (left, right) = match nodes[index as usize] {
                Node::Branch { left, right, .. } => (left, right),
                Node::Leaf(value) => {
                    leaf_values.push(value);
                    return Ok::<_, Infallible>(Node::Leaf(leaf_values.len() as i32 - 1));
                }
            };
            match splits[index as usize].take().expect("each branch has a split and one parent") {
                QuantizedSplit::Constant { is_left } => index = if is_left { left } else { right },
                QuantizedSplit::Variable { split, is_inverted } => {
                    let (left, right) = if is_inverted { (right, left) } else { (left, right) };
                    return Ok(Node::Branch { split, left, right });
                }
            }
        }
    });
    tree
}
