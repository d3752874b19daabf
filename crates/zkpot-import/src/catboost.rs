//! The JSON that CatBoost's `save_model` writes.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use zkpot_model::{ColumnEncoding, FeatureSchema, MAX_CATEGORY_COUNT, MISSING_CODE, Node};
use zkpot_tables::format_numeral;
use zkpot_train::{
    CategoryError, ForestBuilder, ForestInput, InputType, MissingSupport, Operation, PLACEHOLDERS,
    SourceSplit, SourceTest, SourceTree, find_known_hash, find_text_category, hash_category,
    list_spellings,
};

use crate::columns::{ColumnBinding, MAX_MODEL_FEATURE_COUNT};
use crate::decision::Decision;
use crate::error::{ImportError, unsupported};
use crate::imported_model::ImportedModel;
use crate::json::{Label, parse_strictly, to_texts};
use crate::options::ImportOptions;
use crate::unmatched_hash::HashedColumn;

/// CatBoost's own limit on the depth of an oblivious tree.
const MAX_DEPTH: usize = 16;
/// The most categories of one feature that may all be absent from the benchmark.
const MAX_RARE_CATEGORY_COUNT: usize = 3;

/// Returns whether no prediction depends on `key` in the object `parent`. Target statistics, texts
/// and embeddings matter only through splits, which are refused.
fn is_irrelevant(parent: &str, key: &str) -> bool {
    let keys = match parent {
        // These describe the training run, and users store their own metadata beside them.
        "model_info" | "params" | "loss_function" => return true,
        "" => "ctr_data",
        "features_info" => {
            "ctrs cat_features_hash text_features embedding_features estimated_features"
        }
        "float_features" | "categorical_features" => "borders",
        "class_params" | "multiclass_params" => "class_label_type classes_count",
        "splits" | "split" => "split_index ctr_target_border_idx",
        _ => "",
    };
    keys.split(' ').any(|known| known == key)
}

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
    /// The index among the features of its kind, by which splits name it.
    feature_index: usize,
    flat_feature_index: usize,
    #[serde(default)]
    has_nans: bool,
    nan_value_treatment: Option<NanTreatment>,
    /// The hashes of the categories that splits test.
    #[serde(default)]
    values: Vec<i32>,
}

/// Returns the one of `features`, which are in ascending order, whose `feature_index` is `index`.
fn find_feature(features: &[Feature], index: usize) -> Option<&Feature> {
    features.get(features.binary_search_by_key(&index, |feature| feature.feature_index).ok()?)
}

/// The result of comparing NaN with a border. `AsIs` gives false.
#[derive(PartialEq, Deserialize)]
#[allow(clippy::enum_variant_names, reason = "the file has these names")]
enum NanTreatment {
    AsIs,
    AsFalse,
    AsTrue,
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
    /// The index in `class_names` of each output, or its label if there are no names.
    #[serde(default)]
    class_to_label: Vec<f64>,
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
    /// The weight of the training rows in each leaf.
    #[serde(default)]
    leaf_weights: Vec<f64>,
}

#[derive(Deserialize)]
struct NestedNode {
    split: Option<Box<Condition>>,
    left: Option<Box<NestedNode>>,
    right: Option<Box<NestedNode>>,
    value: Option<Values>,
    #[serde(default)]
    weight: f64,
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
) -> Result<ImportedModel, ImportError> {
    let Document { features_info: features, model_info, oblivious_trees, trees, scale_and_bias } =
        parse_strictly(text, is_irrelevant)?;
    options.refuse_iteration_count()?;
    let (scale, bias) = scale_and_bias.unwrap_or((1.0, Values::Single(0.0)));
    let first_leaf = std::iter::successors(trees.first(), |node| node.left.as_deref()).last();
    let has_class_scores = matches!(first_leaf, Some(NestedNode { value: Some(Values::PerClass(values)), .. }) if values.len() > 1)
        || oblivious_trees.first().is_some_and(|tree| {
            tree.leaf_values.len().max(1).ilog2() as usize
                > tree.splits.as_ref().map_or(0, Vec::len)
        });
    let decision = read_objective(model_info, has_class_scores, options)?;
    let decision = Decision { scale, offset: bias.to_margin()?, ..decision };

    let mut all_features =
        Vec::from_iter(features.float_features.iter().chain(&features.categorical_features));
    all_features.sort_by_key(|feature| feature.flat_feature_index);
    let mut names = Vec::new();
    for Feature { flat_feature_index: index, feature_id, .. } in all_features {
        if !(names.len()..MAX_MODEL_FEATURE_COUNT).contains(index) {
            return Err(ImportError::Malformed { item: "flat_feature_index" });
        }
        // `drop_unused_features` leaves gaps.
        names.resize(*index, String::new());
        names.push(feature_id.clone());
    }
    let reader =
        TreeReader { columns: ColumnBinding::new(schema, names.len(), &names, options)?, features };
    let mut builder = ForestBuilder::new(schema, &options.missing_categories);
    let mut source_trees = Vec::new();
    for tree in &oblivious_trees {
        source_trees.push(reader.read_oblivious_tree(&mut builder, tree)?);
    }
    for root in &trees {
        source_trees.push(reader.read_nested_tree(&mut builder, root)?);
    }
    let mut weights = SplitWeights::default();
    oblivious_trees.iter().for_each(|tree| weights.add_oblivious_tree(tree));
    trees.iter().for_each(|root| _ = weights.add_nested_tree(root));
    let hashed_columns = reader.list_hashed_columns(&builder, &weights);
    let model = decision.build_forest(builder, &reader.columns, source_trees, options)?;
    Ok(ImportedModel { hashed_columns, ..model })
}

/// By categorical feature and hash, the training weight that passes its splits and that meets them.
#[derive(Default)]
struct SplitWeights(BTreeMap<usize, BTreeMap<i32, (f64, f64)>>);

impl SplitWeights {
    fn add_split(&mut self, condition: &Condition, passing_weight: f64, total_weight: f64) {
        if let Some((index, hash)) = condition.cat_feature_index.zip(condition.value) {
            let sums = self.0.entry(index).or_default().entry(hash).or_default();
            *sums = (sums.0 + passing_weight, sums.1 + total_weight);
        }
    }

    fn add_oblivious_tree(&mut self, tree: &ObliviousTree) {
        for (level, condition) in tree.splits.iter().flatten().enumerate() {
            let leaves = tree.leaf_weights.iter().enumerate();
            let passing = leaves.filter(|(index, _)| index >> level & 1 == 1).map(|leaf| leaf.1);
            self.add_split(condition, passing.sum(), tree.leaf_weights.iter().sum());
        }
    }

    /// Returns the weight of `node`.
    fn add_nested_tree(&mut self, node: &NestedNode) -> f64 {
        let NestedNode { split: Some(condition), left: Some(left), right: Some(right), .. } = node
        else {
            return node.weight;
        };
        let [left, right] = [left, right].map(|child| self.add_nested_tree(child));
        self.add_split(condition, right, left + right);
        left + right
    }
}

/// A model with a score for each class predicts the larger, and ignores its probability threshold.
fn read_objective(
    information: Information,
    has_class_scores: bool,
    options: &ImportOptions,
) -> Result<Decision, ImportError> {
    let loss_function = information.params.and_then(|parameters| parameters.loss_function);
    let classes = information.class_params.map(read_classes).transpose()?.flatten();
    // A sum of models has no loss function, and a custom loss is named after its Python interface.
    let is_logit = match loss_function.as_ref().map(|loss_function| loss_function.name.as_str()) {
        None if classes.is_none() && options.threshold.is_none() => {
            return Err(unsupported::UNKNOWN_SCORE);
        }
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
    let threshold = information.binclass_probability_threshold.filter(|_| !has_class_scores);
    let probability = threshold.map_or(Ok(0.5), |label| label.0.parse());
    let probability: f64 = probability
        .map_err(|_| ImportError::Malformed { item: "binclass_probability_threshold" })?;
    Ok(Decision {
        boundary: (probability / (1.0 - probability)).ln(),
        is_logit,
        classes,
        ..Decision::default()
    })
}

fn read_classes(
    Classes { class_names, class_to_label }: Classes,
) -> Result<Option<[String; 2]>, ImportError> {
    let names = to_texts(class_names);
    let labels = match class_to_label.len() {
        _ if names.len() > 2 => names,
        0 => names,
        _ if names.is_empty() => class_to_label.iter().map(f64::to_string).collect(),
        _ => {
            let labels = class_to_label.iter().map(|&index| names.get(index as usize).cloned());
            labels
                .collect::<Option<_>>()
                .ok_or(ImportError::Malformed { item: "class_to_label" })?
        }
    };
    match labels.len() {
        0 => Ok(None),
        actual => labels.try_into().map(Some).map_err(|_| ImportError::ClassCount { actual }),
    }
}

struct TreeReader<'a> {
    columns: ColumnBinding<'a>,
    features: Features,
}

impl TreeReader<'_> {
    fn list_hashed_columns(
        &self,
        builder: &ForestBuilder,
        weights: &SplitWeights,
    ) -> Vec<HashedColumn> {
        let columns = weights.0.iter().filter_map(|(index, sums)| {
            let feature_index =
                find_feature(&self.features.categorical_features, *index)?.flat_feature_index;
            let column_index = self.columns.find_column(feature_index).ok()?;
            // Without weights, any frequency is possible.
            let shares = sums.iter().map(|(hash, (passing, total))| {
                (*hash, if *total > 0.0 { passing / total } else { 1.0 })
            });
            self.columns.get_stated_categories(feature_index).flatten().is_none().then(|| {
                HashedColumn {
                    column_index,
                    training_shares: shares.collect(),
                    missing_hash: builder.binder.get_missing_text(column_index).map(hash_category),
                    is_missing_text_stated: builder.binder.is_missing_text_stated(column_index),
                }
            })
        });
        columns.collect()
    }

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
        let feature =
            index.and_then(|index| find_feature(features, index)).ok_or_else(malformed)?;
        let input_index = builder.find_input((feature.flat_feature_index, 0), |builder| {
            let column_index = self.columns.find_column(feature.flat_feature_index)?;
            Ok::<_, ImportError>(if is_categorical {
                let operations = match self
                    .columns
                    .get_stated_categories(feature.flat_feature_index)
                {
                    Some(Some(texts)) => read_stated_hash(builder, column_index, feature, texts)?,
                    _ => read_hash(builder, column_index, feature)?,
                };
                ForestInput::new(column_index, operations)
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
            let is_missing_true =
                feature.has_nans && feature.nan_value_treatment == Some(NanTreatment::AsTrue);
            (SourceTest::AtMost(border.into()), !is_missing_true, if_false, if_true)
        };
        Ok(Node::Branch { split: SourceSplit { input_index, test, is_missing_left }, left, right })
    }
}

/// Returns the operations that give a category the hash of its spelling among the stated `texts`.
fn read_stated_hash(
    builder: &mut ForestBuilder,
    column_index: usize,
    feature: &Feature,
    texts: &[String],
) -> Result<Vec<Operation>, ImportError> {
    builder.binder.check_overlap(column_index, texts)?;
    builder.binder.bind_categories(column_index, texts, MissingSupport::Placeholder)?;
    let missing_text = builder.binder.get_missing_text(column_index).map(str::to_owned);
    let texts = Vec::from_iter(texts.iter().chain(&missing_text));
    let hashes = BTreeSet::from_iter(texts.iter().map(|text| hash_category(text)));
    let count = feature.values.iter().filter(|hash| !hashes.contains(hash)).count();
    if count > 0 {
        let name = builder.get_column(column_index).name.clone();
        return Err(ImportError::UnlistedCategories { name, count });
    }
    let entries = texts
        .into_iter()
        .map(|text| (builder.assign_category_id(column_index, text), hash_category(text).into()));
    Ok(vec![Operation::ReadCategory, Operation::new_lookup(entries, f64::NAN)])
}

/// The file has only the hashes of the categories that splits test, so their texts are found among
/// the spellings of the column's categories and of a missing cell.
fn read_hash(
    builder: &mut ForestBuilder,
    column_index: usize,
    feature: &Feature,
) -> Result<Vec<Operation>, ImportError> {
    let column = builder.get_column(column_index);
    let name = column.name.clone();
    let mut known_hashes = feature.values.clone();
    known_hashes.sort_unstable();
    let is_known = |text: &String| known_hashes.binary_search(&hash_category(text)).is_ok();
    let placeholders = PLACEHOLDERS.into_iter().flat_map(|text| {
        let (first, rest) = text.split_at(text.len().min(1));
        [text.into(), first.to_uppercase() + rest, text.to_uppercase()]
    });
    let categories = column.get_categories().unwrap_or_default();
    let knot_texts = Vec::from_iter((0..MISSING_CODE).filter_map(|code| {
        let ColumnEncoding::Numeric { knots, .. } = &column.encoding else { return None };
        let value = knots.interpolate_value(code, 0);
        knots.has_value(value).then(|| value.to_string())
    }));
    let stated_text = builder.binder.get_missing_text(column_index).map(str::to_owned);
    let names = categories.iter().chain(&knot_texts).chain(&stated_text);
    let spellings = names.flat_map(|name| list_spellings(name));
    let texts =
        BTreeSet::from_iter(spellings.chain(placeholders).chain(["NaN".into()]).filter(is_known));
    let texts = Vec::from_iter(texts);
    builder.binder.bind_categories(column_index, &texts, MissingSupport::Placeholder)?;
    let missing_hash = builder.binder.get_missing_text(column_index).map(hash_category);
    // A hash such as that of `5.000` was found as a spelling of 5, which the other texts rule out.
    let is_grouped = |text: &&String| {
        format_numeral(text).is_some_and(|numeral| {
            let name = builder.binder.resolve_text(column_index, text);
            text.contains('.') && name != numeral && name == text.trim().replace('.', "")
        })
    };
    if let Some(text) = texts.iter().find(is_grouped) {
        return Err(CategoryError::DecimalMark { name, text: text.clone() }.into());
    }

    // A few tested categories may all be rare. Integers that stand for texts are not.
    let is_any_expected = known_hashes.len() > MAX_RARE_CATEGORY_COUNT
        || find_text_category(column).is_some()
            && (0..MAX_CATEGORY_COUNT).any(|code| is_known(&code.to_string()));
    let can_occur = match column.get_categories() {
        Some(_) => texts.iter().any(|text| builder.binder.can_occur(column_index, text)),
        None => (0..MISSING_CODE).any(|code| {
            list_spellings(&column.decode_value(code).to_string()).iter().any(is_known)
        }),
    };
    if is_any_expected && !can_occur {
        let text = format!("hash {}", known_hashes[0]);
        return Err(CategoryError::new_foreign(column, &text).into());
    }
    // A hash without a text and a category without a hash may be two spellings of one category.
    let categories = builder.get_column(column_index).get_categories().unwrap_or_default();
    let find_hash = |category: &String| find_known_hash(category, &known_hashes);
    let hashes = BTreeSet::from_iter(categories.iter().filter_map(find_hash).chain(missing_hash));
    let mut unmatched = categories.iter().filter(|category| find_hash(category).is_none());
    let match_count = hashes.len() - usize::from(missing_hash.is_some());
    let has_few_matches =
        known_hashes.iter().filter(|hash| !hashes.contains(hash)).count() > match_count.max(1);
    if has_few_matches
        && categories.len() < MAX_CATEGORY_COUNT
        && let Some(category) = unmatched.next()
    {
        return Err(ImportError::UnmatchedHashes { name, category: category.clone() });
    }
    if missing_hash.is_some()
        && let Some(&category) = builder.binder.list_missing_aliases(column_index).first()
    {
        return Err(ImportError::UnstatedMarker { name, category: category.clone() });
    }
    Ok(vec![Operation::ReadHash { known_hashes, missing_hash }])
}
