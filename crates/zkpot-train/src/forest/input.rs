//! How a source forest computes each of its inputs from one cell.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_model::FeatureColumn;
use zkpot_tables::to_canonical;

use super::category_hash::find_known_hash;
use crate::input_type::InputType;

/// The id of a category that the model does not name.
pub(super) const UNKNOWN_ID: f64 = -1.0;
/// The id of a missing cell.
pub(crate) const MISSING_ID: f64 = -2.0;
/// The number of a category that has none. No library has it in a set of categories.
pub(super) const UNNAMED_NUMBER: f64 = (1 << 30) as f64;

/// The content of one cell of a table.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cell<'a> {
    /// NaN if the cell is missing.
    Number(f64),
    /// A category whose text is known.
    Category(&'a str),
    /// A category whose text is not known.
    OtherCategory,
}

impl<'a> Cell<'a> {
    /// Interprets `value` as a number, or as an index into `categories` if there are any.
    pub fn new(value: f64, categories: Option<&'a [String]>) -> Self {
        match categories {
            Some(categories) if !value.is_nan() => categories
                .get(value as usize)
                .map_or(Self::OtherCategory, |name| Self::Category(name)),
            _ => Self::Number(value),
        }
    }

    /// Returns the cell that stands for all cells of `column` that have `code`.
    pub fn from_code(column: &'a FeatureColumn, code: u16) -> Self {
        match column.get_categories() {
            Some(categories) if code != zkpot_model::MISSING_CODE => {
                Self::new(code.into(), Some(categories))
            }
            _ => Self::Number(column.decode_value(code)),
        }
    }

    /// Returns the number that the cell has or spells.
    pub fn to_number(self) -> Option<f64> {
        match self {
            Self::Number(value) => Some(value),
            Self::Category("false") => Some(0.0),
            Self::Category("true") => Some(1.0),
            Self::Category(name) => name.parse().ok().filter(|number: &f64| number.is_finite()),
            Self::OtherCategory => None,
        }
    }

    /// Returns the result of `convert` for the cell's text, or the given one if it has none.
    fn convert_text(self, missing: f64, other: f64, convert: impl Fn(&str) -> f64) -> f64 {
        match self {
            Self::Number(value) if value.is_nan() => missing,
            Self::Number(value) if value.fract() != 0.0 => {
                convert(&to_canonical(&value.to_string()))
            }
            // Adding 0 turns -0 into 0.
            Self::Number(value) => convert(&(value + 0.0).to_string()),
            Self::Category(name) => convert(name),
            Self::OtherCategory => other,
        }
    }
}

/// The ids of the categories that a model names.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CategoryIds(BTreeMap<String, u32>);

impl CategoryIds {
    /// Returns the id that [`Operation::ReadCategory`] gives a cell with the category `name`.
    pub fn assign_id(&mut self, name: String) -> f64 {
        let next_id = self.0.len() as u32;
        (*self.0.entry(name).or_insert(next_id)).into()
    }

    /// Returns the category of each id.
    pub fn list_texts(&self) -> HashMap<u32, &String> {
        self.0.iter().map(|(text, &id)| (id, text)).collect()
    }
}

/// A step of a stack machine. Truth values are 0 and 1, and `None` stands for NaN.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the undocumented variants are the arithmetic of their names")]
pub enum Operation {
    ReadNumber,
    /// Pushes the cell's id among the model's categories.
    ReadCategory,
    /// Pushes CatBoost's hash of the cell if it is among the ascending `known_hashes`, or else NaN.
    ReadHash {
        known_hashes: Vec<i32>,
        missing_hash: Option<i32>,
    },
    Push(Option<f64>),

    Convert(InputType),
    /// Replaces a value by its entry. The keys are ascending.
    Lookup {
        entries: Arc<[(f64, Option<f64>)]>,
        missing: Option<f64>,
        default: Option<f64>,
    },
    /// Replaces the first value by the second.
    Replace(Option<f64>, Option<f64>),
    IsMissing,
    Log,
    Exp,
    Absolute,

    Add,
    Subtract,
    Multiply,
    Divide,
    Power,
    Minimum,
    Maximum,
    Equal,
    Less,
    LessOrEqual,

    /// Takes a condition, the value if it holds, and the value otherwise.
    Select,
}

impl Operation {
    /// Returns a [`Self::Lookup`]. Of equal keys the first counts.
    pub fn new_lookup(entries: impl IntoIterator<Item = (f64, f64)>, default: f64) -> Self {
        let (missing, mut entries): (Vec<_>, Vec<_>) = (entries.into_iter())
            .map(|(key, value)| (key + 0.0, to_option(value)))
            .partition(|(key, _)| key.is_nan());
        entries.sort_by(|first, second| first.0.total_cmp(&second.0));
        entries.dedup_by_key(|entry| entry.0);
        let default = to_option(default);
        Self::Lookup {
            entries: entries.into(),
            missing: missing.first().map_or(default, |entry| entry.1),
            default,
        }
    }

    /// Returns the step that pushes `value`.
    pub fn new_constant(value: f64) -> Self {
        Self::Push(to_option(value))
    }

    /// Returns the step that replaces `from` by `to`. Either may be NaN.
    pub fn new_replacement(from: f64, to: f64) -> Self {
        Self::Replace(to_option(from), to_option(to))
    }

    /// Pops the operands from `stack`, and returns the result.
    fn compute_result(&self, cell: Cell, ids: &CategoryIds, stack: &mut Vec<f64>) -> f64 {
        let mut pop = || stack.pop().unwrap_or(f64::NAN);
        let apply_binary: fn(f64, f64) -> f64 = match self {
            Self::ReadNumber => return cell.to_number().unwrap_or(UNNAMED_NUMBER),
            Self::ReadCategory => {
                let get_id = |text: &str| ids.0.get(text).map_or(UNKNOWN_ID, |&id| id.into());
                return cell.convert_text(MISSING_ID, UNKNOWN_ID, get_id);
            }
            Self::ReadHash { known_hashes, missing_hash } => {
                let to_value = |hash: Option<i32>| hash.map_or(f64::NAN, f64::from);
                let find_hash = |text: &str| to_value(find_known_hash(text, known_hashes));
                return cell.convert_text(to_value(*missing_hash), f64::NAN, find_hash);
            }
            Self::Push(value) => return value.unwrap_or(f64::NAN),
            Self::Convert(input_type) => return input_type.convert_value(pop()),
            Self::Lookup { entries, missing, default } => {
                let key = pop() + 0.0;
                let value = match entries.binary_search_by(|entry| entry.0.total_cmp(&key)) {
                    Ok(index) => entries[index].1,
                    Err(_) if key.is_nan() => *missing,
                    Err(_) => *default,
                };
                return value.unwrap_or(f64::NAN);
            }
            Self::Replace(from, to) => {
                let value = pop();
                return if to_option(value) == *from { to.unwrap_or(f64::NAN) } else { value };
            }
            Self::IsMissing => return pop().is_nan().into(),
            Self::Log => return pop().ln(),
            Self::Exp => return pop().exp(),
            Self::Absolute => return pop().abs(),
            Self::Select => {
                let (otherwise, value, condition) = (pop(), pop(), pop());
                return if condition == 0.0 { otherwise } else { value };
            }
            Self::Add => |first, second| first + second,
            Self::Subtract => |first, second| first - second,
            Self::Multiply => |first, second| first * second,
            Self::Divide => |first, second| first / second,
            Self::Power => f64::powf,
            Self::Minimum => {
                |first, second| if first.is_nan() || first < second { first } else { second }
            }
            Self::Maximum => {
                |first, second| if first.is_nan() || first > second { first } else { second }
            }
            Self::Equal => |first, second| (first == second).into(),
            Self::Less => |first, second| (first < second).into(),
            Self::LessOrEqual => |first, second| (first <= second).into(),
        };
        let (second, first) = (pop(), pop());
        apply_binary(first, second)
    }
}

/// Borsh has no encoding of NaN.
fn to_option(value: f64) -> Option<f64> {
    (!value.is_nan()).then_some(value)
}

/// A function of one column, which splits compare with thresholds and sets.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ForestInput {
    /// The index of the column in the schema.
    pub column_index: usize,
    /// In postfix order.
    pub operations: Vec<Operation>,
}

impl ForestInput {
    /// Returns the input that applies `operations` to the column at `column_index`.
    pub fn new(column_index: usize, operations: impl Into<Vec<Operation>>) -> Self {
        Self { column_index, operations: operations.into() }
    }

    /// Returns the number of operations and of entries in them.
    pub fn count_items(&self) -> usize {
        let count_items = |operation: &Operation| match operation {
            Operation::Lookup { entries, .. } => 1 + entries.len(),
            _ => 1,
        };
        self.operations.iter().map(count_items).sum()
    }

    /// Returns the input's value, or NaN for a missing one. `stack` is scratch space.
    pub(crate) fn compute_value(&self, cell: Cell, ids: &CategoryIds, stack: &mut Vec<f64>) -> f64 {
        for operation in &self.operations {
            let result = operation.compute_result(cell, ids, stack);
            stack.push(result);
        }
        let value = stack.pop().unwrap_or(f64::NAN);
        stack.clear();
        value
    }
}
