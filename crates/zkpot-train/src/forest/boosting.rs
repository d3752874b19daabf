//! Minimizes the weighted cross-entropy of a forest by gradient boosting, one best leaf at a time.

use std::fmt;

use rayon::prelude::*;
use zkpot_model::{FeatureSchema, ForestShape, ForestShapeError, Node, OTHER_CATEGORY_CODE, Tree};
use zkpot_tables::QuantizedDataset;

use super::builder::ForestBuilder;
use super::error::SourceForestError;
use super::histogram::{BinSplit, BinnedColumn, Derivatives, Histogram};
use super::input::{ForestInput, MISSING_ID, Operation};
use super::{SourceForest, SourceSplit, SourceTest, SourceTree};
use crate::threshold::Threshold;
use crate::trainer::{ClassWeight, TrainError};

/// The learning rate is this divided by the number of trees, within [`LEARNING_RATES`].
const TOTAL_LEARNING_RATE: f64 = 10.0;
const LEARNING_RATES: [f64; 2] = [0.02, 0.5];
/// The limit on a leaf before the learning rate. Without it, a rare class makes training diverge.
const MAX_STEP: f64 = 4.0;
/// The fewest cells for which a parallel task pays.
const MIN_TASK_CELL_COUNT: usize = 1 << 17;

/// Upper bounds on the dimensions of a trained forest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ForestSize {
    /// The number of trees.
    pub tree_count: usize,
    /// The leaves of a tree.
    pub leaf_count: usize,
    /// The splits of a path.
    pub depth: usize,
}

impl ForestSize {
    /// The default of `leaf_count`.
    pub const DEFAULT_LEAF_COUNT: usize = 31;
    /// The default of `depth`.
    pub const DEFAULT_DEPTH: usize = 16;

    /// Returns the shape that contains every forest of this size on `feature_count` numbers.
    pub fn to_shape(self, feature_count: usize) -> Result<ForestShape, ForestShapeError> {
        let Self { tree_count, leaf_count, depth } = self;
        ForestShape::new(feature_count, tree_count, leaf_count, leaf_count.saturating_sub(1), depth)
    }
}

impl fmt::Display for ForestSize {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "trees {}x{}d{}", self.tree_count, self.leaf_count, self.depth)
    }
}

/// Trains a forest on `dataset`, which was quantized by `schema`. The result depends on nothing but
/// the arguments and the processor type.
pub fn train_forest(
    dataset: &QuantizedDataset,
    schema: &FeatureSchema,
    size: ForestSize,
    class_weight: ClassWeight,
    threshold: Threshold,
) -> Result<SourceForest, TrainError> {
    size.to_shape(schema.get_feature_count())?;
    let (prior_odds, positive_weight) = class_weight.weigh_classes(dataset)?;
    let (prior_logit, positive_weight) =
        (f64::from(prior_odds * positive_weight).ln(), f64::from(positive_weight));
    let columns = schema.get_columns().par_iter().enumerate();
    let mut trainer = Trainer {
        builder: ForestBuilder::new(schema, &Default::default()),
        columns: columns
            .map(|(index, column)| BinnedColumn::new(column, dataset.features.column(index)))
            .collect(),
        size,
        margins: vec![prior_logit; dataset.labels.len()],
        derivatives: Vec::new(),
    };
    let mut trees = Vec::new();
    for _ in 0..size.tree_count {
        let rows =
            trainer.margins.par_iter().zip(&dataset.labels).with_min_len(MIN_TASK_CELL_COUNT / 8);
        trainer.derivatives = rows
            .map(|(margin, &label)| {
                let probability = (1.0 + (-margin).exp()).recip();
                let weight = if label { positive_weight } else { 1.0 };
                Derivatives {
                    gradient: weight * (probability - f64::from(label)),
                    hessian: weight * probability * (1.0 - probability),
                    row_count: 1,
                }
            })
            .collect();
        trees.push(trainer.add_tree()?);
    }
    Ok(trainer.builder.build_forest(trees, threshold.to_logit() - prior_logit)?)
}

struct Trainer<'a> {
    builder: ForestBuilder<'a>,
    columns: Vec<BinnedColumn>,
    size: ForestSize,
    /// The current margin of each row, and the derivatives of its loss there.
    margins: Vec<f64>,
    derivatives: Vec<Derivatives>,
}

/// A leaf of the tree that is growing.
struct Leaf {
    node_index: usize,
    level: usize,
    row_indexes: Vec<u32>,
    total: Derivatives,
    histograms: Vec<Histogram>,
    /// A column's index and its split.
    best_split: Option<(usize, BinSplit)>,
}

impl Trainer<'_> {
    /// Grows the next tree, and adds it to the margins.
    fn add_tree(&mut self) -> Result<SourceTree, SourceForestError> {
        let row_indexes = Vec::from_iter(0..self.margins.len() as u32);
        let total = self.derivatives.iter().fold(Derivatives::default(), |sum, &row| sum + row);
        let histograms = self.build_histograms(&row_indexes);
        let mut leaves = vec![self.create_leaf(0, 0, row_indexes, total, histograms)];
        let mut nodes = vec![Node::Leaf(0.0)];
        while leaves.len() < self.size.leaf_count {
            let gains = leaves
                .iter()
                .enumerate()
                .filter_map(|(index, leaf)| Some((index, leaf.best_split.as_ref()?.1.gain)));
            let Some((index, _)) = gains.max_by(|first, second| first.1.total_cmp(&second.1))
            else {
                break;
            };
            let mut parent = leaves.swap_remove(index);
            let (column_index, split) = parent.best_split.take().expect("the leaf has a gain");
            let left = nodes.len() as u32;
            nodes[parent.node_index] = Node::Branch {
                split: self.convert_split(column_index, &split)?,
                left,
                right: left + 1,
            };
            leaves.extend(self.split_leaf(parent, column_index, &split, nodes.len()));
            nodes.extend([Node::Leaf(0.0), Node::Leaf(0.0)]);
        }
        let learning_rate = (TOTAL_LEARNING_RATE / self.size.tree_count as f64)
            .clamp(LEARNING_RATES[0], LEARNING_RATES[1]);
        for leaf in leaves {
            let value = learning_rate * leaf.total.compute_step().clamp(-MAX_STEP, MAX_STEP);
            leaf.row_indexes.iter().for_each(|&index| self.margins[index as usize] += value);
            nodes[leaf.node_index] = Node::Leaf(value);
        }
        Ok(Tree::new(nodes).expect("children are appended after their parent"))
    }

    fn build_histograms(&self, row_indexes: &[u32]) -> Vec<Histogram> {
        let columns =
            self.columns.par_iter().with_min_len(MIN_TASK_CELL_COUNT.div_ceil(row_indexes.len()));
        columns.map(|column| column.build_histogram(row_indexes, &self.derivatives)).collect()
    }

    fn create_leaf(
        &self,
        node_index: usize,
        level: usize,
        row_indexes: Vec<u32>,
        total: Derivatives,
        histograms: Vec<Histogram>,
    ) -> Leaf {
        let columns =
            self.columns.iter().zip(&histograms).enumerate().filter(|_| level < self.size.depth);
        let splits = columns.filter_map(|(index, (column, histogram))| {
            Some((index, column.find_best_split(histogram, total)?))
        });
        let best_split = splits.max_by(|first, second| first.1.gain.total_cmp(&second.1.gain));
        Leaf { node_index, level, row_indexes, total, histograms, best_split }
    }

    /// Only the smaller child's rows are summed. The other's histograms are the remainder.
    fn split_leaf(
        &self,
        parent: Leaf,
        column_index: usize,
        split: &BinSplit,
        left_index: usize,
    ) -> [Leaf; 2] {
        let bins = &self.columns[column_index].bins;
        let (left_rows, right_rows): (Vec<u32>, Vec<u32>) = parent
            .row_indexes
            .iter()
            .partition(|&&index| split.is_left[usize::from(bins[index as usize])]);
        let is_left_smaller = left_rows.len() < right_rows.len();
        let smaller = self.build_histograms(if is_left_smaller { &left_rows } else { &right_rows });
        let mut larger = parent.histograms;
        for (sum, &part) in larger.iter_mut().flatten().zip(smaller.iter().flatten()) {
            *sum = *sum - part;
        }
        let (left, right) = if is_left_smaller { (smaller, larger) } else { (larger, smaller) };
        [
            self.create_leaf(left_index, parent.level + 1, left_rows, split.left_total, left),
            self.create_leaf(
                left_index + 1,
                parent.level + 1,
                right_rows,
                parent.total - split.left_total,
                right,
            ),
        ]
    }

    /// Returns the split on original values that divides the codes as `split` divides the bins.
    fn convert_split(
        &mut self,
        column_index: usize,
        split: &BinSplit,
    ) -> Result<SourceSplit, SourceForestError> {
        let (column, binned) = (self.builder.get_column(column_index), &self.columns[column_index]);
        let input_index = self.builder.find_input((column_index, 0), |builder| {
            let operations =
                column.get_categories().map_or(vec![Operation::ReadNumber], |categories| {
                    let ids = categories
                        .iter()
                        .map(|name| builder.assign_category_id(column_index, name));
                    let entries = ids.zip((0..).map(f64::from)).chain([(MISSING_ID, f64::NAN)]);
                    vec![
                        Operation::ReadCategory,
                        Operation::new_lookup(entries, OTHER_CATEGORY_CODE.into()),
                    ]
                });
            Ok::<_, SourceForestError>(ForestInput::new(column_index, operations))
        })?;
        let (&is_missing_left, is_left) =
            split.is_left.split_last().expect("there is a missing bin");
        let left_codes =
            binned.last_codes.iter().zip(is_left).filter(|bin| *bin.1).map(|bin| *bin.0);
        let test = if binned.is_categorical {
            SourceTest::new_set(left_codes.map(f64::from))
        } else {
            let code = left_codes.max().expect("a split has a bin on its left");
            let [last_value, next_value] = [code, code + 1].map(|code| column.decode_value(code));
            SourceTest::AtMost(if next_value.is_nan() {
                f64::INFINITY
            } else {
                last_value.midpoint(next_value)
            })
        };
        Ok(SourceSplit { input_index, test, is_missing_left })
    }
}
