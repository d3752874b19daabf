//! The JSON that CatBoost's `save_model` writes.

use serde::Deserialize;
use zkpot_model::{FeatureColumn, FeatureSchema, MAX_CATEGORY_COUNT, MISSING_CODE, Node};

use super::columns::ColumnBinding;
use super::decision::Decision;
use super::error::unsupported;
use super::json::Label;
use super::{ImportError, ImportOptions};
use crate::forest::category_hash::{find_known_hash, hash_category};
use crate::forest::input::{ForestInput, MISSING_SPELLINGS, Operation, is_missing_spelling};
use crate::forest::{ForestBuilder, SourceSplit, SourceTest, SourceTree, find_text_category};
use crate::{InputType, SourceForest, SourceForestError};

/// CatBoost's own limit on the depth of an oblivious tree.
const MAX_DEPTH: usize = 16;
/// The most categories of one feature that may all be absent from the benchmark.
const MAX_RARE_CATEGORY_COUNT: usize = 3;

#[derive(Deserialize)]
struct Document {
    features_info: Features,
    #[serde(default)]
    model_info: Information,
    #[serde(default)]
    oblivious_trees: Vec<ObliviousTree>,
    /// The trees of the other grow policies.
    #[serde(default)]
    trees: Vec<NestedNode>,
    scale_and_bias: Option<(f64, Values)>,
}

#[derive(Deserialize)]
struct Features {
    #[serde(default)]
    float_features: Vec<Feature>,
    #[serde(default)]
    categorical_features: Vec<Feature>,
}

#[derive(Deserialize)]
struct Feature {
    #[serde(default)]
    feature_id: String,
    flat_feature_index: usize,
    nan_value_treatment: Option<String>,
    /// The hashes of the categories that splits test.
    #[serde(default)]
    values: Vec<i32>,
}

#[derive(Default, Deserialize)]
struct Information {
    binclass_probability_threshold: Option<Label>,
    class_params: Option<Classes>,
    params: Option<Parameters>,
}

#[derive(Deserialize)]
struct Classes {
    class_names: Vec<Label>,
}

#[derive(Deserialize)]
struct Parameters {
    loss_function: Option<LossFunction>,
}

#[derive(Deserialize)]
struct LossFunction {
    #[serde(rename = "type")]
    name: String,
}

#[derive(Deserialize)]
struct ObliviousTree {
    /// Split `k` decides bit `k` of the leaf's index.
    splits: Option<Vec<Condition>>,
    leaf_values: Vec<f64>,
}

#[derive(Deserialize)]
struct NestedNode {
    split: Option<Box<Condition>>,
    left: Option<Box<NestedNode>>,
    right: Option<Box<NestedNode>>,
    value: Option<Values>,
}

/// A row that satisfies a condition goes right.
#[derive(Deserialize)]
struct Condition {
    split_type: String,
    float_feature_index: Option<usize>,
    border: Option<f64>,
    cat_feature_index: Option<usize>,
    value: Option<i32>,
}

/// One margin, or one per class.
#[derive(Deserialize)]
#[serde(untagged)]
enum Values {
    Single(f64),
    PerClass(Vec<f64>),
}

impl Values {
    fn to_margin(&self) -> Result<f64, ImportError> {
        match self {
            Self::Single(value) => Ok(*value),
            Self::PerClass(values) => to_margin(values),
        }
    }
}

fn to_margin(values: &[f64]) -> Result<f64, ImportError> {
    match *values {
        [] => Ok(0.0),
        [value] => Ok(value),
        [first, second] => Ok(second - first),
        _ => Err(ImportError::ClassCount { actual: values.len() }),
    }
}

pub(super) fn import_forest(
    text: &[u8],
    schema: &FeatureSchema,
    options: &ImportOptions,
) -> Result<SourceForest, ImportError> {
    let Document { features_info: features, model_info, oblivious_trees, trees, scale_and_bias } =
        serde_json::from_slice(text)?;
    let (scale, bias) = scale_and_bias.unwrap_or((1.0, Values::Single(0.0)));
    let decision = Decision { scale, offset: bias.to_margin()?, ..read_objective(model_info)? };

    let mut all_features =
        Vec::from_iter(features.float_features.iter().chain(&features.categorical_features));
    all_features.sort_by_key(|feature| feature.flat_feature_index);
    if !all_features.iter().zip(0..).all(|(feature, index)| feature.flat_feature_index == index) {
        return Err(ImportError::Malformed { item: "flat_feature_index" });
    }
    let names = Vec::from_iter(all_features.iter().map(|feature| feature.feature_id.clone()));
    let reader =
        TreeReader { columns: ColumnBinding::new(schema, names.len(), &names, options)?, features };
    let mut builder = ForestBuilder::new(schema);
    let mut source_trees = Vec::new();
    for tree in &oblivious_trees {
        source_trees.push(reader.read_oblivious_tree(&mut builder, tree)?);
    }
    for root in &trees {
        source_trees.push(reader.read_nested_tree(&mut builder, root)?);
    }
    decision.build_forest(builder, source_trees, options)
}

fn read_objective(information: Information) -> Result<Decision, ImportError> {
    let loss_function = information.params.and_then(|parameters| parameters.loss_function);
    let classes = match information.class_params.map(|classes| classes.class_names) {
        Some(names) if !names.is_empty() => {
            let names: [Label; 2] = names
                .try_into()
                .map_err(|names: Vec<_>| ImportError::ClassCount { actual: names.len() })?;
            Some(names.map(|label| label.0))
        }
        _ => None,
    };
    // A sum of models has no loss function, and a custom loss is named after its Python interface.
    let is_logit = match loss_function.as_ref().map(|loss_function| loss_function.name.as_str()) {
        None | Some("Logloss" | "CrossEntropy" | "Focal" | "MultiClass") => true,
        Some("PythonUserDefinedPerObject") if classes.is_some() => true,
        Some("MultiClassOneVsAll") => false,
        Some(name) => {
            return Err(ImportError::Objective {
                name: name.into(),
                expected: "loss_function=\"Logloss\"",
            });
        }
    };
    let probability =
        information.binclass_probability_threshold.map_or(Ok(0.5), |label| label.0.parse());
    let probability: f64 = probability
        .map_err(|_| ImportError::Malformed { item: "binclass_probability_threshold" })?;
    Ok(Decision {
        boundary: (probability / (1.0 - probability)).ln(),
        is_logit,
        classes,
        ..Decision::default()
    })
}

struct TreeReader<'a> {
    columns: ColumnBinding<'a>,
    features: Features,
}

impl TreeReader<'_> {
    fn read_oblivious_tree(
        &self,
        builder: &mut ForestBuilder,
        tree: &ObliviousTree,
    ) -> Result<SourceTree, ImportError> {
        let conditions = tree.splits.as_deref().unwrap_or_default();
        let value_count = tree.leaf_values.len();
        if conditions.len() > MAX_DEPTH
            || value_count == 0
            || !value_count.is_multiple_of(1 << conditions.len())
        {
            return Err(ImportError::Malformed { item: "number of leaf values" });
        }
        let class_count = value_count >> conditions.len();
        builder.grow_tree(value_count, (0, 0), |builder, (level, leaf_index): (usize, usize)| {
            match conditions.get(level) {
                None => Ok(Node::Leaf(to_margin(
                    &tree.leaf_values[leaf_index * class_count..][..class_count],
                )?)),
                Some(condition) => self.create_branch(
                    builder,
                    condition,
                    (level + 1, leaf_index),
                    (level + 1, leaf_index | 1 << level),
                ),
            }
        })
    }

    fn read_nested_tree(
        &self,
        builder: &mut ForestBuilder,
        root: &NestedNode,
    ) -> Result<SourceTree, ImportError> {
        builder.grow_tree(usize::MAX, root, |builder, node| match node {
            NestedNode { split: Some(condition), left: Some(left), right: Some(right), .. } => {
                self.create_branch(builder, condition, &**left, &**right)
            }
            NestedNode { value: Some(values), .. } => Ok(Node::Leaf(values.to_margin()?)),
            _ => Err(ImportError::Malformed { item: "node of a tree" }),
        })
    }

    fn create_branch<State>(
        &self,
        builder: &mut ForestBuilder,
        condition: &Condition,
        if_false: State,
        if_true: State,
    ) -> Result<Node<SourceSplit, f64, State>, ImportError> {
        let malformed = || ImportError::Malformed { item: "split" };
        let (features, index, is_categorical) = match condition.split_type.as_str() {
            "FloatFeature" => (&self.features.float_features, condition.float_feature_index, false),
            "OneHotFeature" => {
                (&self.features.categorical_features, condition.cat_feature_index, true)
            }
            "OnlineCtr" => return Err(unsupported::TARGET_STATISTICS),
            _ => return Err(unsupported::ESTIMATED_FEATURES),
        };
        let feature = index.and_then(|index| features.get(index)).ok_or_else(malformed)?;
        let input_index = builder.find_input((feature.flat_feature_index, 0), |builder| {
            let column_index = self.columns.find_column(feature.flat_feature_index)?;
            Ok::<_, ImportError>(if is_categorical {
                ForestInput::new(
                    column_index,
                    [read_hash(builder.get_column(column_index), feature)?],
                )
            } else {
                ForestInput::new(
                    column_index,
                    [Operation::ReadNumber, Operation::Convert(InputType::Float32)],
                )
            })
        })?;
        let (test, is_missing_left, left, right) = if is_categorical {
            let hash = condition.value.ok_or_else(malformed)?;
            (SourceTest::new_set([hash.into()]), false, if_true, if_false)
        } else {
            let border = condition.border.ok_or_else(malformed)? as f32;
            let is_missing_true = feature.nan_value_treatment.as_deref() == Some("AsTrue");
            (SourceTest::AtMost(border.into()), !is_missing_true, if_false, if_true)
        };
        Ok(Node::Branch { split: SourceSplit { input_index, test, is_missing_left }, left, right })
    }
}

/// CatBoost refuses a missing category, so the model knows it by the text that replaced it.
fn read_hash(column: &FeatureColumn, feature: &Feature) -> Result<Operation, SourceForestError> {
    let mut known_hashes = feature.values.clone();
    known_hashes.sort_unstable();
    let spellings = MISSING_SPELLINGS.into_iter().flat_map(|text| {
        let (first, rest) = text.split_at(text.len().min(1));
        [text.into(), first.to_uppercase() + rest, text.to_uppercase()]
    });
    let missing_hash = (spellings.chain(["NaN".into()]))
        .filter(|text| is_missing_spelling(column, text))
        .map(|text| hash_category(&text))
        .find(|hash| known_hashes.binary_search(hash).is_ok());
    // The file has only the categories that splits test, so a few may all be rare. Integers that
    // stand for texts are not.
    let is_known = |text: &str| find_known_hash(text, &known_hashes).is_some();
    let is_any_expected = known_hashes.len() > MAX_RARE_CATEGORY_COUNT
        || find_text_category(column).is_some()
            && (0..MAX_CATEGORY_COUNT).any(|code| is_known(&code.to_string()));
    let can_occur = match column.get_categories() {
        Some(categories) => categories.iter().any(|name| is_known(name)),
        None => (0..MISSING_CODE).any(|code| is_known(&column.decode_value(code).to_string())),
    };
    if is_any_expected && !can_occur {
        return Err(SourceForestError::ForeignCategories { name: column.name.clone() });
    }
    Ok(Operation::ReadHash { known_hashes, missing_hash })
}
