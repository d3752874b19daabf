//! The JSON that XGBoost's `save_model` writes.

use std::collections::HashMap;
use std::str::FromStr;

use serde::Deserialize;
use zkpot_model::{FeatureColumn, FeatureSchema, Node};

use super::columns::ColumnBinding;
use super::decision::{Decision, get_class_sign};
use super::error::unsupported;
use super::xgboost_categories::FeatureCategories;
use super::{ImportError, ImportOptions};
use crate::forest::input::{ForestInput, Operation};
use crate::forest::{ForestBuilder, SourceSplit, SourceTest, SourceTree};
use crate::{InputType, SourceForest};

/// The first release that saves the categories of a data frame.
const CATEGORIES_VERSION: [u32; 3] = [3, 1, 0];

#[derive(Deserialize)]
struct Document {
    learner: Learner,
    version: [u32; 3],
}

#[derive(Deserialize)]
struct Learner {
    attributes: Attributes,
    #[serde(default)]
    feature_names: Vec<String>,
    gradient_booster: Booster,
    learner_model_param: Parameters,
    objective: Objective,
}

#[derive(Deserialize)]
struct Attributes {
    best_iteration: Option<String>,
}

#[derive(Deserialize)]
struct Parameters {
    base_score: String,
    num_class: String,
    num_feature: String,
    num_target: Option<String>,
}

#[derive(Deserialize)]
struct Objective {
    name: String,
}

#[derive(Deserialize)]
struct Booster {
    name: String,
    model: Option<Ensemble>,
    /// The booster that dart wraps.
    gbtree: Option<Box<Booster>>,
    weight_drop: Option<Vec<f64>>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Ensemble {
    trees: Vec<TreeArrays>,
    /// The class of each tree.
    tree_info: Vec<usize>,
    gbtree_model_param: EnsembleParameters,
    cats: Categories,
}

#[derive(Default, Deserialize)]
struct EnsembleParameters {
    num_parallel_tree: Option<String>,
}

#[derive(Default, Deserialize)]
struct Categories {
    enc: Vec<FeatureCategories>,
}

#[derive(Deserialize)]
struct TreeArrays {
    left_children: Vec<i32>,
    right_children: Vec<i32>,
    split_indices: Vec<usize>,
    /// A threshold, or a leaf's value.
    split_conditions: Vec<Option<f64>>,
    default_left: Vec<Flag>,
    #[serde(default)]
    categories: Vec<f64>,
    #[serde(default)]
    categories_nodes: Vec<usize>,
    #[serde(default)]
    categories_segments: Vec<usize>,
    #[serde(default)]
    categories_sizes: Vec<usize>,
    tree_param: TreeParameters,
}

#[derive(Deserialize)]
struct TreeParameters {
    size_leaf_vector: String,
}

/// Releases before 1.6 write a Boolean.
#[derive(Clone, Copy, Deserialize)]
#[serde(untagged)]
enum Flag {
    Integer(u8),
    Boolean(bool),
}

/// Predicts as `XGBClassifier.predict` does, which stops at the best iteration.
pub(super) fn import_forest(
    text: &[u8],
    schema: &FeatureSchema,
    options: &ImportOptions,
) -> Result<SourceForest, ImportError> {
    let Document { learner, version } = serde_json::from_slice(text)?;
    let (decision, class_count) = read_objective(&learner)?;
    let Booster { name, model, gbtree, weight_drop } = learner.gradient_booster;
    if name == "gblinear" {
        return Err(unsupported::LINEAR_BOOSTER);
    }
    let mut ensemble = model
        .or_else(|| gbtree?.model)
        .ok_or(ImportError::Malformed { item: "gradient_booster" })?;
    let weights = weight_drop.unwrap_or_else(|| vec![1.0; ensemble.trees.len()]);
    if [weights.len(), ensemble.tree_info.len()] != [ensemble.trees.len(); 2] {
        return Err(ImportError::Malformed { item: "number of trees" });
    }
    if let Some(best_iteration) = &learner.attributes.best_iteration {
        let parallel_count =
            ensemble.gbtree_model_param.num_parallel_tree.as_deref().unwrap_or("1");
        let parallel_count: u16 = parse_parameter(parallel_count, "num_parallel_tree")?;
        let iteration_count =
            parse_parameter::<u32>(best_iteration, "best_iteration")? as usize + 1;
        ensemble.trees.truncate(iteration_count * usize::from(parallel_count) * class_count);
    }

    let feature_count = parse_parameter(&learner.learner_model_param.num_feature, "num_feature")?;
    let mut reader = TreeReader {
        builder: ForestBuilder::new(schema),
        columns: ColumnBinding::new(schema, feature_count, &learner.feature_names, options)?,
        categories: ensemble.cats.enc,
        may_lack_categories: version < CATEGORIES_VERSION && !learner.feature_names.is_empty(),
    };
    let trees = ensemble.trees.iter().zip(ensemble.tree_info).zip(weights).map(
        |((arrays, class_index), weight)| {
            let factor = weight * get_class_sign(class_index, class_count);
            Ok(reader.read_tree(arrays)?.map_leaves(|value| factor * value))
        },
    );
    let trees = trees.collect::<Result<_, ImportError>>()?;
    decision.build_forest(reader.builder, trees, options)
}

fn parse_parameter<T: FromStr>(text: &str, item: &'static str) -> Result<T, ImportError> {
    text.trim().parse().map_err(|_| ImportError::Malformed { item })
}

/// Returns the decision rule and the number of margins.
fn read_objective(learner: &Learner) -> Result<(Decision, usize), ImportError> {
    let Parameters { base_score, num_class, num_target, .. } = &learner.learner_model_param;
    let class_count = parse_parameter::<usize>(num_class, "num_class")?.max(1);
    let target_count = parse_parameter(num_target.as_deref().unwrap_or("1"), "num_target")?;
    if class_count > 2 || target_count > 1 {
        return Err(ImportError::ClassCount { actual: class_count.max(target_count) });
    }
    let base_scores = base_score
        .trim_matches(['[', ']'])
        .split(',')
        .map(|score| parse_parameter::<f32>(score, "base_score").map(f64::from));
    let base_scores: Vec<f64> = base_scores.collect::<Result<_, _>>()?;
    let (offset, boundary, is_logit) =
        match (learner.objective.name.as_str(), class_count, &base_scores[..]) {
            ("binary:logistic" | "reg:logistic", 1, &[score]) => {
                ((score / (1.0 - score)).ln(), 0.0, true)
            }
            // The classifier compares this objective's margin with 0.5, as if it were a probability.
            ("binary:logitraw", 1, &[score]) => (score, 0.5, true),
            ("binary:hinge", 1, &[score]) => (score, 0.0, false),
            ("multi:softprob" | "multi:softmax", 2, &[_]) => (0.0, 0.0, true),
            ("multi:softprob" | "multi:softmax", 2, &[first, second]) => {
                (second - first, 0.0, true)
            }
            (name, ..) => {
                return Err(ImportError::Objective {
                    name: name.into(),
                    expected: "objective=\"binary:logistic\"",
                });
            }
        };
    Ok((Decision { offset, boundary, is_logit, ..Decision::default() }, class_count))
}

struct TreeReader<'a> {
    builder: ForestBuilder<'a>,
    columns: ColumnBinding<'a>,
    /// By feature index. The model reads a category's index in its feature's list.
    categories: Vec<FeatureCategories>,
    /// Whether a split's categories may be indexes into a list that the file does not have.
    may_lack_categories: bool,
}

impl TreeReader<'_> {
    fn read_tree(&mut self, arrays: &TreeArrays) -> Result<SourceTree, ImportError> {
        let TreeArrays {
            left_children,
            right_children,
            split_indices,
            split_conditions,
            default_left,
            ..
        } = arrays;
        let node_count = left_children.len();
        if parse_parameter::<usize>(&arrays.tree_param.size_leaf_vector, "size_leaf_vector")? > 1 {
            return Err(unsupported::VECTOR_LEAVES);
        } else if [
            right_children.len(),
            split_indices.len(),
            split_conditions.len(),
            default_left.len(),
        ] != [node_count; 4]
        {
            return Err(ImportError::Malformed { item: "number of nodes in a tree" });
        }
        let sets = arrays.categories_nodes.iter().enumerate().map(|(index, &node_index)| {
            let (start, length) =
                (*arrays.categories_segments.get(index)?, *arrays.categories_sizes.get(index)?);
            Some((node_index, arrays.categories.get(start..)?.get(..length)?))
        });
        let sets: HashMap<usize, &[f64]> = sets
            .collect::<Option<_>>()
            .ok_or(ImportError::Malformed { item: "categories_segments" })?;
        let Self { builder, columns, categories, may_lack_categories } = self;
        builder.grow_tree(node_count / 2, 0, |builder, child: i32| {
            let index = child as usize;
            let condition = split_conditions
                .get(index)
                .ok_or(ImportError::Malformed { item: "child index" })?;
            let condition = f64::from(condition.unwrap_or(f64::NAN) as f32);
            let (left, right) = (left_children[index], right_children[index]);
            if left == -1 {
                return Ok(Node::Leaf(condition));
            }
            let (feature_index, set) = (split_indices[index], sets.get(&index));
            let input_index =
                builder.find_input((feature_index, set.is_some().into()), |builder| {
                    let column_index = columns.find_column(feature_index)?;
                    let column = builder.get_column(column_index);
                    if set.is_some() && *may_lack_categories && !has_index_categories(column) {
                        return Err(ImportError::UnsavedCategories { name: column.name.clone() });
                    }
                    create_input(
                        builder,
                        column_index,
                        categories.get(feature_index),
                        set.is_some(),
                    )
                })?;
            let is_default_left =
                matches!(default_left[index], Flag::Integer(1..) | Flag::Boolean(true));
            // The members of a set go right.
            let (test, is_missing_left, left, right) = match set {
                Some(members) => {
                    (SourceTest::new_set(members.iter().copied()), !is_default_left, right, left)
                }
                None => (SourceTest::AtMost(condition.next_down()), is_default_left, left, right),
            };
            Ok(Node::Branch {
                split: SourceSplit { input_index, test, is_missing_left },
                left,
                right,
            })
        })
    }
}

/// Returns whether the categories of `column` are the integers from 0 up, which are their own indexes.
fn has_index_categories(column: &FeatureColumn) -> bool {
    column.get_categories().is_some_and(|names| {
        names.iter().all(|name| name.parse().is_ok_and(|index: usize| index < names.len()))
    })
}

fn create_input(
    builder: &mut ForestBuilder,
    column_index: usize,
    categories: Option<&FeatureCategories>,
    is_set_tested: bool,
) -> Result<ForestInput, ImportError> {
    let column = builder.get_column(column_index);
    let names = categories.map_or(Ok(Vec::new()), |categories| categories.list_names(column))?;
    if !names.is_empty() {
        return Ok(ForestInput::new(
            column_index,
            builder.encode_categories(column_index, &names)?,
        ));
    }
    let mut operations = vec![Operation::ReadNumber, Operation::Convert(InputType::Float32)];
    operations.extend(is_set_tested.then_some(Operation::Convert(InputType::Integer)));
    Ok(ForestInput::new(column_index, operations))
}
