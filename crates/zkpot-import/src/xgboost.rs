//! The JSON that XGBoost's `save_model` writes.

use std::collections::HashMap;
use std::str::FromStr;

use serde::Deserialize;
use zkpot_model::{FeatureSchema, Node};
use zkpot_train::{
    ForestBuilder, ForestInput, InputType, Operation, SourceModel, SourceSplit, SourceTest,
    SourceTree,
};

use crate::columns::ColumnBinding;
use crate::decision::{Decision, get_class_sign};
use crate::error::{ImportError, unsupported};
use crate::imported_model::ImportedModel;
use crate::json::{Label, parse_strictly, replace_non_finite_numbers};
use crate::missing_value::MissingValueRecord;
use crate::options::ImportOptions;
use crate::xgboost_categories::FeatureCategories;

/// The releases whose predictions the importer is compared with. Another may change a key's meaning.
const KNOWN_VERSIONS: std::ops::RangeInclusive<[u32; 2]> = [1, 0]..=[3, 5];
/// Earlier versions read a code beyond the last word of a split's bit set as a missing value.
const COMPLETE_SETS_VERSION: [u32; 3] = [1, 7, 3];
/// Earlier versions add the logit of the base score to the margin of `binary:logitraw`.
const RAW_BASE_SCORE_VERSION: [u32; 3] = [1, 3, 1];
const SET_WORD_BITS: usize = 32;

/// Returns whether no prediction depends on `key` in the object `parent`.
fn is_irrelevant(parent: &str, key: &str) -> bool {
    let keys = match parent {
        // Users store their own metadata there.
        "attributes" => return true,
        // The gblinear booster, whose key is `weights`, is refused by name.
        "model" => "iteration_indptr weights boosted_rounds",
        "gbtree_model_param" => "num_trees size_leaf_vector",
        "cats" => "feature_segments sorted_idx",
        "trees" => {
            "base_weights id leaf_child_counts leaf_weights loss_changes parents sum_hessian"
        }
        "tree_param" => "num_deleted num_feature num_nodes",
        "learner_model_param" => "boost_from_average",
        "objective" => "reg_loss_param softmax_multiclass_param",
        _ => "",
    };
    keys.split(' ').any(|known| known == key)
}

/// What is checked before the other keys, because it explains them.
#[derive(Deserialize)]
struct Summary {
    learner: LearnerSummary,
    version: [u32; 3],
}

#[derive(Deserialize)]
struct LearnerSummary {
    learner_model_param: Parameters,
    objective: Objective,
}

#[derive(Deserialize)]
struct Document {
    learner: Learner,
    #[serde(rename = "version")]
    _version: [u32; 3],
}

#[derive(Deserialize)]
struct Learner {
    attributes: Attributes,
    #[serde(default)]
    feature_names: Vec<String>,
    #[serde(default)]
    feature_types: Vec<String>,
    gradient_booster: Booster,
    learner_model_param: Parameters,
    #[serde(rename = "objective")]
    _objective: Objective,
}

#[derive(Deserialize)]
struct Attributes {
    best_iteration: Option<String>,
    /// Releases before 1.6 save this instead of `num_parallel_tree`.
    best_ntree_limit: Option<String>,
    /// The user's statement, if such a release has saved neither.
    num_parallel_tree: Option<String>,
    /// The JSON of a [`Wrapper`], if a scikit-learn estimator saved the model.
    scikit_learn: Option<String>,
}

/// Releases before 2.0 save these parameters of the estimator.
#[derive(Default, Deserialize)]
struct Wrapper {
    /// `Some(None)` is NaN.
    #[serde(default, deserialize_with = "deserialize_present")]
    missing: Option<Option<f64>>,
    #[serde(rename = "classes_")]
    classes: Option<Vec<Label>>,
    num_parallel_tree: Option<u32>,
    n_estimators: Option<u32>,
    /// The estimator's class, before release 1.4.
    #[serde(rename = "type")]
    class_name: Option<String>,
}

impl Wrapper {
    fn get_parallel_tree_count(&self) -> Option<u32> {
        match self.class_name.as_deref() {
            Some("XGBRFClassifier") => self.n_estimators,
            Some("XGBClassifier") => self.num_parallel_tree.or(Some(1)),
            _ => self.num_parallel_tree,
        }
    }
}

fn deserialize_present<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Option<f64>>, D::Error> {
    Option::deserialize(deserializer).map(Some)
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
    /// Release 3.4 moved the weights of dropout here.
    weight_drop: Vec<f64>,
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
    /// 1 for a split on a set of categories.
    #[serde(default)]
    split_type: Vec<u8>,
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
) -> Result<ImportedModel, ImportError> {
    let Summary { learner, version } = serde_json::from_slice(text)?;
    if !KNOWN_VERSIONS.contains(&[version[0], version[1]]) {
        return Err(ImportError::UnknownValue {
            item: "the version",
            actual: version.map(|number| number.to_string()).join("."),
            expected: "XGBoost 1.0 to 3.5",
        });
    }
    let (mut decision, class_count) = read_objective(&learner, version, options)?;
    let is_raw = learner.objective.name == "binary:logitraw";
    let Document { learner, .. } = parse_strictly(text, is_irrelevant)?;
    let wrapper = learner.attributes.scikit_learn.as_ref().map(|json| {
        serde_json::from_slice::<Wrapper>(&replace_non_finite_numbers(json.as_bytes()))
    });
    let wrapper = wrapper.transpose()?.unwrap_or_default();
    let num_parallel_tree = wrapper.get_parallel_tree_count();
    let Wrapper { missing, classes, .. } = wrapper;
    decision.classes = classes.and_then(|labels| super::json::to_texts(labels).try_into().ok());
    let mut ensemble = read_ensemble(learner.gradient_booster)?;
    let tree_count = count_predicting_trees(
        &ensemble,
        &learner.attributes,
        num_parallel_tree,
        class_count,
        options,
    )?;
    ensemble.trees.truncate(tree_count);
    if ensemble.tree_info.iter().any(|&class_index| class_index >= class_count) {
        return Err(ImportError::Malformed { item: "tree_info" });
    }

    let feature_count = parse_parameter(&learner.learner_model_param.num_feature, "num_feature")?;
    let mut reader = TreeReader {
        builder: ForestBuilder::new(schema, &options.missing_categories),
        columns: ColumnBinding::new(schema, feature_count, &learner.feature_names, options)?,
        categories: ensemble.cats.enc,
        feature_types: learner.feature_types,
        has_names: !learner.feature_names.is_empty(),
        version,
    };
    let trees = ensemble.trees.iter().zip(ensemble.tree_info).zip(ensemble.weight_drop).map(
        |((arrays, class_index), weight)| {
            let factor = weight * get_class_sign(class_index, class_count);
            Ok(reader.read_tree(arrays)?.map_leaves(|value| factor * value))
        },
    );
    let trees = trees.collect::<Result<_, ImportError>>()?;
    let mut model = decision.build_forest(reader.builder, &reader.columns, trees, options)?;
    model.is_boundary_assumed =
        is_raw && learner.attributes.scikit_learn.is_none() && options.threshold.is_none();
    model.missing_value_record = match missing {
        None => MissingValueRecord::Omitted,
        // A sparse matrix's zeros are missing in any case.
        Some(_) => MissingValueRecord::Doubtful,
    };
    if let (Some(Some(value)), None, SourceModel::Forest(forest)) =
        (missing, options.missing_value, &model.source)
    {
        model.source = forest.clone().with_missing_value(value).into();
    }
    Ok(model)
}

/// Returns the trees of `booster`, with a weight for each.
fn read_ensemble(booster: Booster) -> Result<Ensemble, ImportError> {
    let mut ensemble =
        match (booster.name.as_str(), booster.model, booster.gbtree, booster.weight_drop) {
            ("gblinear", ..) => return Err(unsupported::LINEAR_BOOSTER),
            ("gbtree" | "dart", Some(model), None, None) => model,
            ("dart", None, Some(inner), Some(weight_drop)) => {
                Ensemble { weight_drop, ..read_ensemble(*inner)? }
            }
            ("gbtree" | "dart", ..) => {
                return Err(ImportError::Malformed { item: "gradient_booster" });
            }
            (name, ..) => {
                let actual = name.into();
                return Err(ImportError::UnknownValue {
                    item: "the booster",
                    actual,
                    expected: "gbtree and dart",
                });
            }
        };
    if ensemble.weight_drop.is_empty() {
        ensemble.weight_drop = vec![1.0; ensemble.trees.len()];
    }
    if [ensemble.weight_drop.len(), ensemble.tree_info.len()] != [ensemble.trees.len(); 2] {
        return Err(ImportError::Malformed { item: "number of trees" });
    }
    Ok(ensemble)
}

/// A classifier stops at the best iteration, and a plain booster does not.
fn count_predicting_trees(
    ensemble: &Ensemble,
    attributes: &Attributes,
    wrapper_parallel_count: Option<u32>,
    class_count: usize,
    options: &ImportOptions,
) -> Result<usize, ImportError> {
    let parse_count = |text: &Option<String>, item| {
        text.as_deref()
            .map(|text| parse_parameter::<u32>(text, item).map(|count| count as usize))
            .transpose()
    };
    let best = parse_count(&attributes.best_iteration, "best_iteration")?.map(|index| index + 1);
    let tree_limit = parse_count(&attributes.best_ntree_limit, "best_ntree_limit")?;
    let parallel_count =
        parse_count(&ensemble.gbtree_model_param.num_parallel_tree, "num_parallel_tree")?
            .or(parse_count(&attributes.num_parallel_tree, "num_parallel_tree")?)
            .or(wrapper_parallel_count.map(|count| count as usize))
            .or(tree_limit.zip(best).map(|(limit, best)| limit / best));
    let iteration_size = parallel_count.unwrap_or(1).max(1) * class_count;
    let actual = ensemble.trees.len().div_ceil(iteration_size);
    let iteration_count = match (options.iteration_count, best) {
        (Some(expected), _) if expected > actual => {
            return Err(ImportError::IterationCount { expected, actual });
        }
        (Some(count), _) => count,
        (None, Some(best)) if best < actual && attributes.scikit_learn.is_none() => {
            return Err(ImportError::UnstatedIterations { best, actual });
        }
        (None, best) => best.unwrap_or(actual).min(actual),
    };
    // Whole iterations of several trees would need a divisor of their number.
    if parallel_count.is_none()
        && (2..=actual / iteration_count.max(1)).any(|divisor| actual.is_multiple_of(divisor))
    {
        return Err(unsupported::XGBOOST_PARALLEL_TREES);
    }
    Ok(iteration_count * iteration_size)
}

fn parse_parameter<T: FromStr>(text: &str, item: &'static str) -> Result<T, ImportError> {
    text.trim().parse().map_err(|_| ImportError::Malformed { item })
}

/// Returns the decision rule and the number of margins.
fn read_objective(
    learner: &LearnerSummary,
    version: [u32; 3],
    options: &ImportOptions,
) -> Result<(Decision, usize), ImportError> {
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
    let to_logit = |score: f64| (score / (1.0 - score)).ln();
    let (offset, boundary, is_logit) =
        match (learner.objective.name.as_str(), class_count, &base_scores[..]) {
            ("binary:logistic" | "reg:logistic", 1, &[score]) => (to_logit(score), 0.0, true),
            // The classifier compares this objective's margin with 0.5, as if it were a probability.
            ("binary:logitraw", 1, &[score]) if version < RAW_BASE_SCORE_VERSION => {
                (to_logit(score), 0.5, true)
            }
            ("binary:logitraw", 1, &[score]) => (score, 0.5, true),
            // A custom objective leaves the default objective's name.
            ("reg:squarederror", 1, &[score]) if options.threshold.is_some() => (score, 0.0, true),
            ("reg:squarederror", ..) => return Err(unsupported::UNKNOWN_SCORE),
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
    feature_types: Vec<String>,
    /// Whether the model was trained on a data frame, whose codes need a list of categories.
    has_names: bool,
    version: [u32; 3],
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
        let mut split_types = arrays.split_type.iter().zip(left_children).enumerate();
        if split_types.any(|(index, (&kind, &left))| {
            left != -1 && kind != u8::from(sets.contains_key(&index))
        }) {
            return Err(ImportError::Malformed { item: "split_type" });
        }
        let Self { builder, columns, categories, feature_types, has_names, version } = self;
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
                    let names = match (
                        columns.get_stated_categories(feature_index),
                        categories.get(feature_index),
                    ) {
                        (Some(stated), _) => stated.cloned().unwrap_or_default(),
                        (None, saved) => {
                            let names = saved.map(|saved| saved.list_names(column, *version));
                            let names = names.transpose()?.unwrap_or_default();
                            let is_categorical = set.is_some()
                                || feature_types.get(feature_index).is_some_and(|kind| kind == "c");
                            if names.is_empty() && is_categorical && *has_names {
                                return Err(ImportError::UnsavedCategories {
                                    name: column.name.clone(),
                                });
                            }
                            names
                        }
                    };
                    // Without names, the codes are the column's own integers, of any size.
                    let fits_one_word = (1..=SET_WORD_BITS).contains(&names.len());
                    if set.is_some() && *version < COMPLETE_SETS_VERSION && !fits_one_word {
                        return Err(unsupported::XGBOOST_SHORT_SETS);
                    }
                    create_input(builder, column_index, &names, set.is_some())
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

fn create_input(
    builder: &mut ForestBuilder,
    column_index: usize,
    names: &[String],
    is_set_tested: bool,
) -> Result<ForestInput, ImportError> {
    if !names.is_empty() {
        return Ok(ForestInput::new(column_index, builder.encode_categories(column_index, names)?));
    }
    let mut operations = vec![Operation::ReadNumber, Operation::Convert(InputType::Float32)];
    operations.extend(is_set_tested.then_some(Operation::Convert(InputType::Integer)));
    Ok(ForestInput::new(column_index, operations))
}
