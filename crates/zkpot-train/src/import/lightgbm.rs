//! The text that LightGBM's `save_model` writes.

use std::collections::{BTreeSet, HashMap};
use std::str::FromStr;

use zkpot_model::{FeatureSchema, Node};

use super::columns::ColumnBinding;
use super::decision::{Decision, get_class_sign};
use super::error::unsupported;
use super::json::{Label, replace_non_finite_numbers};
use super::{ImportError, ImportOptions};
use crate::forest::input::{ForestInput, Operation};
use crate::forest::{ForestBuilder, SourceSplit, SourceTest, SourceTree, find_text_category};
use crate::{InputType, SourceForest};

/// The flags of a split's `decision_type`. The two bits above them are the missing type.
const CATEGORICAL_FLAG: u8 = 1;
const DEFAULT_LEFT_FLAG: u8 = 2;
const MISSING_TYPE_SHIFT: u8 = 2;
const MISSING_TYPE_NONE: u8 = 0;
const MISSING_TYPE_ZERO: u8 = 1;

/// The most lines in the header or in one tree.
const MAX_SECTION_LINE_COUNT: usize = 64;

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
    fn parse_lines(text: &'a str) -> Self {
        let lines = text.lines().take(MAX_SECTION_LINE_COUNT);
        Self(lines.map(|line| line.split_once('=').unwrap_or((line, ""))).collect())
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
) -> Result<SourceForest, ImportError> {
    let text = String::from_utf8_lossy(text);
    let (body, trailer) = text
        .split_once("\nend of trees")
        .ok_or(ImportError::Malformed { item: "\"end of trees\" line" })?;
    let mut sections = body.split("\nTree=").map(Section::parse_lines);
    let header = sections.next().expect("splitting gives at least one part");
    let (mut decision, class_count) = read_objective(&header)?;

    let feature_count = header.parse_count("max_feature_idx")?.saturating_add(1);
    let columns =
        ColumnBinding::new(schema, feature_count, &header.parse_list("feature_names")?, options)?;
    let categories = assign_pandas_categories(&header, trailer, &columns, schema)?;
    let mut reader = TreeReader { builder: ForestBuilder::new(schema), columns, categories };
    let trees = sections.enumerate().map(|(index, section)| {
        let sign = get_class_sign(index % class_count, class_count);
        Ok(reader.read_tree(&section)?.map_leaves(|value| sign * value))
    });
    let trees: Vec<_> = trees.collect::<Result<_, ImportError>>()?;
    if header.0.contains_key("average_output") {
        decision.scale *= class_count as f64 / trees.len() as f64;
    }
    decision.build_forest(reader.builder, trees, options)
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
    Ok((Decision { scale, is_logit, ..Decision::default() }, class_count))
}

/// Returns the categories of each feature that had pandas' category type.
///
/// The file lists them in the order of the features, without saying which features those are. They
/// include every column of text. Others are categorical features or columns, unless the counts show
/// that such features were plain integers.
fn assign_pandas_categories(
    header: &Section,
    trailer: &str,
    columns: &ColumnBinding,
    schema: &FeatureSchema,
) -> Result<HashMap<usize, Vec<String>>, ImportError> {
    let find_line = |prefix| trailer.lines().rev().find_map(|line| line.strip_prefix(prefix));
    let json = find_line("pandas_categorical:").unwrap_or("null");
    let lists: Option<Vec<Vec<Label>>> =
        serde_json::from_slice(&replace_non_finite_numbers(json.as_bytes()))?;
    let lists = Vec::from_iter(
        lists
            .into_iter()
            .flatten()
            .map(|list| Vec::from_iter(list.into_iter().map(|label| label.0))),
    );
    if lists.is_empty() {
        return Ok(HashMap::new());
    }
    let parameter = find_line("[categorical_feature: ").unwrap_or_default().trim_end_matches(']');
    let declared_indexes = BTreeSet::from_iter(
        parameter.split(',').filter_map(|index| index.trim().parse::<usize>().ok()),
    );
    let descriptions: Vec<String> = header.parse_list("feature_infos")?;
    if descriptions.len() != header.parse_count("max_feature_idx")? + 1 {
        return Err(ImportError::Malformed { item: "feature_infos" });
    }
    let get_column =
        |index| columns.find_column(index).ok().map(|index| &schema.get_columns()[index]);
    let is_text = |index| get_column(index).and_then(find_text_category).is_some();
    let is_categorical_column =
        |index| get_column(index).is_some_and(|column| column.get_categories().is_some());
    // A numeric feature is described by its range, and an unused one as "none".
    let is_categorical_feature = |index: usize| {
        declared_indexes.contains(&index) || !descriptions[index].starts_with(['[', 'n'])
    };
    let rules: [&dyn Fn(usize) -> bool; 4] = [
        &|index| is_text(index) || is_categorical_feature(index),
        &|index| is_categorical_column(index) || is_categorical_feature(index),
        &is_categorical_column,
        &is_text,
    ];
    let mut candidates = rules
        .into_iter()
        .map(|rule| Vec::from_iter((0..descriptions.len()).filter(|&index| rule(index))));
    let feature_indexes = candidates
        .find(|indexes| indexes.len() == lists.len())
        .ok_or(unsupported::PANDAS_CATEGORIES)?;
    Ok(feature_indexes.into_iter().zip(lists).collect())
}

struct TreeReader<'a> {
    builder: ForestBuilder<'a>,
    columns: ColumnBinding<'a>,
    /// The pandas categories by feature index. The model reads a category's index in them.
    categories: HashMap<usize, Vec<String>>,
}

impl TreeReader<'_> {
    fn read_tree(&mut self, section: &Section) -> Result<SourceTree, ImportError> {
        if section.parse_list::<u8>("is_linear")? == [1] {
            return Err(unsupported::LINEAR_LEAVES);
        }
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
        let read_set = |builder: &mut ForestBuilder, index: f64| {
            let words = match set_boundaries.get(index as usize..) {
                Some(&[start, end, ..]) => set_words.get(start..end),
                _ => None,
            };
            let words = words.ok_or(ImportError::Malformed { item: "cat_boundaries" })?;
            builder.add_size(words.len())?;
            let members =
                (0..words.len() * 32).filter(|bit| words[bit / 32] >> (bit % 32) & 1 == 1);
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
                    categories.get(&feature_index),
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
