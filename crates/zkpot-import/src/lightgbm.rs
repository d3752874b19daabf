//! The text that LightGBM's `save_model` writes.

use std::collections::HashMap;
use std::str::FromStr;

use zkpot_model::{FeatureSchema, Node};
use zkpot_train::{
    ForestBuilder, ForestInput, InputType, Operation, SourceSplit, SourceTest, SourceTree,
};

use crate::columns::ColumnBinding;
use crate::decision::{Decision, get_class_sign};
use crate::error::{ImportError, unsupported};
use crate::imported_model::ImportedModel;
use crate::json::{Label, replace_non_finite_numbers, to_texts};
use crate::lightgbm_categories::assign_lists;
use crate::options::ImportOptions;

/// The flags of a split's `decision_type`. The two bits above them are the missing type.
const CATEGORICAL_FLAG: u8 = 1;
const DEFAULT_LEFT_FLAG: u8 = 2;
const MISSING_TYPE_SHIFT: u8 = 2;
const MISSING_TYPE_NONE: u8 = 0;
const MISSING_TYPE_ZERO: u8 = 1;
const MISSING_TYPE_NAN: u8 = 2;

/// The keys that the importer reads, or that no prediction depends on.
const HEADER_KEYS: &str = "version num_class num_tree_per_iteration label_index max_feature_idx \
    objective average_output feature_names monotone_constraints feature_infos tree_sizes";
const TREE_KEYS: &str = "num_leaves num_cat split_feature split_gain threshold decision_type \
    left_child right_child leaf_value leaf_weight leaf_count internal_value internal_weight \
    internal_count cat_boundaries cat_threshold is_linear shrinkage";

/// How a split reads its feature.
#[derive(Clone, Copy)]
enum Reading {
    Plain,
    ZeroAsMissing,
    Truncated,
}

/// The `key=value` lines of the header or of one tree.
struct Section<'a>(HashMap<&'a str, &'a str>);

impl<'a> Section<'a> {
    /// Skips the first line, which is the section's title, and refuses a key outside `known_keys`.
    fn parse_lines(text: &'a str, known_keys: &str) -> Result<Self, ImportError> {
        let lines = text.lines().skip(1).filter(|line| !line.trim().is_empty());
        let entries = lines.map(|line| match line.split_once('=').unwrap_or((line, "")) {
            ("is_linear", value) if value.trim() != "0" => Err(unsupported::LINEAR_LEAVES),
            (key, value) if known_keys.split(' ').any(|known| known == key) => Ok((key, value)),
            (key, _) => Err(ImportError::UnknownKey { key: key.chars().take(60).collect() }),
        });
        entries.collect::<Result<_, _>>().map(Self)
    }

    /// Returns no items if the key is absent.
    fn parse_list<T: FromStr>(&self, key: &'static str) -> Result<Vec<T>, ImportError> {
        let items = self
            .0
            .get(key)
            .into_iter()
            .flat_map(|value| value.split(' '))
            .filter(|item| !item.is_empty());
        items.map(|item| item.parse().map_err(|_| ImportError::Malformed { item: key })).collect()
    }

    fn parse_count(&self, key: &'static str) -> Result<usize, ImportError> {
        self.parse_list(key)?.pop().ok_or(ImportError::Malformed { item: key })
    }
}

pub(super) fn import_forest(
    text: &[u8],
    schema: &FeatureSchema,
    options: &ImportOptions,
) -> Result<ImportedModel, ImportError> {
    let text = String::from_utf8_lossy(text);
    let (body, trailer) = text
        .split_once("\nend of trees")
        .ok_or(ImportError::Malformed { item: "\"end of trees\" line" })?;
    options.refuse_iteration_count()?;
    let mut sections = body.split("\nTree=");
    let header = sections.next().expect("splitting gives at least one part");
    let header = Section::parse_lines(header, HEADER_KEYS)?;
    let version = header.parse_list::<String>("version")?.concat();
    if !["v2", "v3", "v4"].contains(&version.as_str()) {
        return Err(ImportError::UnknownValue {
            item: "the version",
            actual: version,
            expected: "v2 to v4",
        });
    }
    let (mut decision, class_count) = read_objective(&header)?;

    let feature_count = header.parse_count("max_feature_idx")?.saturating_add(1);
    let columns =
        ColumnBinding::new(schema, feature_count, &header.parse_list("feature_names")?, options)?;
    let builder = ForestBuilder::new(schema, &options.missing_categories);
    let descriptions: Vec<String> = header.parse_list("feature_infos")?;
    if descriptions.len() != feature_count {
        return Err(ImportError::Malformed { item: "feature_infos" });
    }
    let categories = match &read_pandas_categories(trailer)?[..] {
        [] => HashMap::new(),
        lists => assign_lists(lists, &descriptions, &columns, &builder)?,
    };
    let mut reader = TreeReader { builder, columns, categories };
    let trees = sections.enumerate().map(|(index, section)| {
        let sign = get_class_sign(index % class_count, class_count);
        Ok(reader
            .read_tree(&Section::parse_lines(section, TREE_KEYS)?)?
            .map_leaves(|value| sign * value))
    });
    let trees: Vec<_> = trees.collect::<Result<_, ImportError>>()?;
    if header.0.contains_key("average_output") {
        decision.scale *= class_count as f64 / trees.len() as f64;
    }
    decision.build_forest(reader.builder, &reader.columns, trees, options)
}

/// Returns the decision rule and the number of trees per iteration.
fn read_objective(header: &Section) -> Result<(Decision, usize), ImportError> {
    let class_count = header.parse_count("num_tree_per_iteration")?;
    let words: Vec<String> = header.parse_list("objective")?;
    let sigmoid =
        words.iter().find_map(|word| word.strip_prefix("sigmoid:")).map_or(Ok(1.0), str::parse);
    let scale = sigmoid.map_err(|_| ImportError::Malformed { item: "objective" })?;
    // A model with a custom objective names none, and its margin is taken as a logit.
    let is_logit = match (words.first().map_or("custom", String::as_str), class_count) {
        ("binary" | "cross_entropy" | "custom", 1) | ("multiclass" | "custom", 2) => true,
        ("multiclassova", 2) => false,
        (_, 0 | 3..) => return Err(ImportError::ClassCount { actual: class_count }),
        (name, _) => {
            return Err(ImportError::Objective {
                name: name.into(),
                expected: "objective=\"binary\"",
            });
        }
    };
    let is_known = |word: &&String| word.starts_with("sigmoid:") || word.starts_with("num_class:");
    if let Some(word) = words.iter().skip(1).find(|word| !is_known(word)) {
        return Err(ImportError::UnknownKey { key: word.clone() });
    }
    Ok((Decision { scale, is_logit, ..Decision::default() }, class_count))
}

/// Returns the categories of the features that had pandas' category type.
fn read_pandas_categories(trailer: &str) -> Result<Vec<Vec<String>>, ImportError> {
    let json = trailer.lines().rev().find_map(|line| line.strip_prefix("pandas_categorical:"));
    let json = replace_non_finite_numbers(json.unwrap_or("null").as_bytes());
    let lists: Option<Vec<Vec<Label>>> = serde_json::from_slice(&json)?;
    Ok(lists.into_iter().flatten().map(to_texts).collect())
}

struct TreeReader<'a> {
    builder: ForestBuilder<'a>,
    columns: ColumnBinding<'a>,
    /// The pandas categories by feature index. The model reads a category's index in them.
    categories: HashMap<usize, Vec<String>>,
}

impl TreeReader<'_> {
    fn read_tree(&mut self, section: &Section) -> Result<SourceTree, ImportError> {
        let features: Vec<usize> = section.parse_list("split_feature")?;
        let thresholds: Vec<f64> = section.parse_list("threshold")?;
        let decision_types: Vec<u8> = section.parse_list("decision_type")?;
        let left_children: Vec<i32> = section.parse_list("left_child")?;
        let right_children: Vec<i32> = section.parse_list("right_child")?;
        let leaf_values: Vec<f64> = section.parse_list("leaf_value")?;
        let set_boundaries: Vec<usize> = section.parse_list("cat_boundaries")?;
        let set_words: Vec<u32> = section.parse_list("cat_threshold")?;
        let split_count = features.len();
        if [thresholds.len(), decision_types.len(), left_children.len(), right_children.len()]
            != [split_count; 4]
            || [leaf_values.len(), section.parse_count("num_leaves")?] != [split_count + 1; 2]
        {
            return Err(ImportError::Malformed { item: "number of nodes in a tree" });
        }
        // Each split has a set of its own, which bounds the time for their words.
        let mut unread_word_count = set_words.len();
        let mut read_set = |builder: &mut ForestBuilder, index: f64| {
            let words = match set_boundaries.get(index as usize..) {
                Some(&[start, end, ..]) => set_words.get(start..end),
                _ => None,
            };
            let words = (words.filter(|words| words.len() <= unread_word_count))
                .ok_or(ImportError::Malformed { item: "cat_boundaries" })?;
            unread_word_count -= words.len();
            builder.check_size(words.iter().map(|word| word.count_ones() as usize).sum())?;
            let used_words = words.iter().enumerate().filter(|(_, word)| **word != 0);
            let members = used_words.flat_map(|(index, word)| {
                (0..32).filter(move |bit| word >> bit & 1 == 1).map(move |bit| 32 * index + bit)
            });
            Ok::<_, ImportError>(SourceTest::new_set(members.map(|member| member as f64)))
        };
        // A negative child is the complement of a leaf's index.
        let root: i32 = if split_count == 0 { !0 } else { 0 };
        let Self { builder, columns, categories } = self;
        builder.grow_tree(split_count, root, |builder, child| {
            let index = child as usize;
            if index >= split_count {
                let value = leaf_values
                    .get(!index)
                    .ok_or(ImportError::Malformed { item: "child index" })?;
                return Ok(Node::Leaf(*value));
            }
            let (threshold, flags) = (thresholds[index], decision_types[index]);
            let (at_most, is_default_left) =
                (SourceTest::AtMost(threshold), flags & DEFAULT_LEFT_FLAG != 0);
            let (reading, test, is_missing_left) = match flags >> MISSING_TYPE_SHIFT {
                missing_type if missing_type > MISSING_TYPE_NAN => {
                    let actual = flags.to_string();
                    return Err(ImportError::UnknownValue {
                        item: "the decision_type",
                        actual,
                        expected: "0 to 11",
                    });
                }
                _ if flags & CATEGORICAL_FLAG != 0 => {
                    (Reading::Truncated, read_set(builder, threshold)?, false)
                }
                MISSING_TYPE_NONE => (Reading::Plain, at_most, 0.0 <= threshold),
                MISSING_TYPE_ZERO => (Reading::ZeroAsMissing, at_most, is_default_left),
                _ => (Reading::Plain, at_most, is_default_left),
            };
            let feature_index = features[index];
            let input_index = builder.find_input((feature_index, reading as usize), |builder| {
                create_input(
                    builder,
                    columns.find_column(feature_index)?,
                    columns
                        .get_stated_categories(feature_index)
                        .unwrap_or(categories.get(&feature_index)),
                    reading,
                )
            })?;
            let split = SourceSplit { input_index, test, is_missing_left };
            Ok(Node::Branch { split, left: left_children[index], right: right_children[index] })
        })
    }
}

fn create_input(
    builder: &mut ForestBuilder,
    column_index: usize,
    categories: Option<&Vec<String>>,
    reading: Reading,
) -> Result<ForestInput, ImportError> {
    let mut operations = match categories {
        Some(categories) => builder.encode_categories(column_index, categories)?,
        None => vec![Operation::ReadNumber],
    };
    match reading {
        Reading::Plain => {}
        Reading::ZeroAsMissing => operations.push(Operation::new_replacement(0.0, f64::NAN)),
        Reading::Truncated => operations.push(Operation::Convert(InputType::Integer)),
    }
    Ok(ForestInput::new(column_index, operations))
}
