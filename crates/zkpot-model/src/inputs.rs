//! A network's inputs, which are a public function of a row's cells. Section 3.1 of the proof's
//! specification.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{
    Benchmark, CODE_COUNT, ColumnEncoding, FeatureColumn, FeatureSchema, MAX_FEATURE_MAGNITUDE,
    MISSING_CODE, to_code, to_feature,
};

/// The input of a category or missing flag that is set, and of each doubling in a logarithm. It is
/// also one standard deviation of a value, so that all inputs need weights of a similar size.
pub const INPUT_UNIT: i32 = 256;
/// How many times finer the inputs of a wide network are.
pub const WIDE_INPUT_SCALE: i32 = 1 << 10;
/// The magnitude bits of a wide network's inputs, which reach eight times further.
pub const WIDE_INPUT_BITS: u32 = 26;
/// The number of rows whose cells and inputs stay in the L1 cache while the inputs take turns.
const TILE_ROW_COUNT: usize = 128;
const MAX_WIDE_MAGNITUDE: i32 = (MAX_FEATURE_MAGNITUDE as i32) << 13;

/// Which inputs a network has besides the values and the categories, and at what precision.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize, utoipa::ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct InputOptions {
    /// Whether each numeric column has an input that tells whether its value is missing.
    pub has_missing_flags: bool,
    /// Whether each numeric column has its logarithm as an input.
    pub has_logarithms: bool,
    /// Whether inputs have 27 bits instead of 14, and all weights 16 bits instead of 8.
    pub is_wide: bool,
}

impl InputOptions {
    /// The number of distinct values of [`Self::to_bits`].
    pub const COUNT: u16 = 8;

    /// Returns the options as the three low bits of an integer.
    pub fn to_bits(self) -> u16 {
        u16::from(self.has_missing_flags)
            | u16::from(self.has_logarithms) << 1
            | u16::from(self.is_wide) << 2
    }

    /// Returns the options in the three low bits of `bits`.
    pub fn from_bits(bits: u16) -> Self {
        let [has_missing_flags, has_logarithms, is_wide] = [1, 2, 4].map(|bit| bits & bit != 0);
        Self { has_missing_flags, has_logarithms, is_wide }
    }

    /// Returns whether no option is set.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// Returns the factor by which the inputs exceed those of a narrow network.
    pub fn get_scale(self) -> i32 {
        if self.is_wide { WIDE_INPUT_SCALE } else { 1 }
    }

    /// Iterates over the groups of inputs, in the order of the inputs.
    pub fn iter_groups(self) -> impl Iterator<Item = InputGroup> {
        let groups = [
            Some(InputGroup::Values),
            Some(InputGroup::Categories),
            self.has_missing_flags.then_some(InputGroup::MissingFlags),
            self.has_logarithms.then_some(InputGroup::Logarithms),
        ];
        groups.into_iter().flatten()
    }
}

/// The inputs of one kind, from all columns that have it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "`InputKind` documents the variants")]
pub enum InputGroup {
    Values,
    Categories,
    MissingFlags,
    Logarithms,
}

/// The function of one cell that an input is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InputKind {
    /// The distance from the column's centre, in steps; 0 if the value is missing.
    Value,
    /// [`INPUT_UNIT`] if the cell has this code, which may be [`MISSING_CODE`], and otherwise 0.
    Indicator(u16),
    /// [`compute_logarithm`] of the value, less that of the centre; 0 if the value is missing.
    Logarithm,
}

/// One input of a network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Input {
    /// The column of the cell.
    pub column_index: usize,
    /// The function of the cell.
    pub kind: InputKind,
}

/// A list of inputs on one schema, all narrow or all wide.
#[derive(Clone, Debug)]
pub struct NetworkInputs {
    schema: FeatureSchema,
    inputs: Vec<Input>,
    is_wide: bool,
}

impl NetworkInputs {
    /// Returns the inputs of a network that has `options`.
    pub fn new(schema: &FeatureSchema, options: InputOptions) -> Self {
        let inputs = options.iter_groups().flat_map(|group| iter_group(schema, group)).collect();
        Self { schema: schema.clone(), inputs, is_wide: options.is_wide }
    }

    /// Returns only the inputs of `group`.
    pub fn from_group(schema: &FeatureSchema, group: InputGroup, is_wide: bool) -> Self {
        Self { schema: schema.clone(), inputs: iter_group(schema, group).collect(), is_wide }
    }

    /// Returns the inputs at `indexes`.
    pub fn select_inputs(&self, indexes: impl IntoIterator<Item = usize>) -> Self {
        let inputs = indexes.into_iter().map(|index| self.inputs[index]).collect();
        Self { schema: self.schema.clone(), inputs, ..*self }
    }

    /// Returns the inputs in their order.
    pub fn get_inputs(&self) -> &[Input] {
        &self.inputs
    }

    /// Returns whether these are inputs of a wide network.
    pub fn is_wide(&self) -> bool {
        self.is_wide
    }

    /// Returns the inputs of the rows of `benchmark` at `row_indexes`, in row-major order.
    pub fn compute_benchmark_rows(
        &self,
        benchmark: &Benchmark,
        row_indexes: Range<usize>,
    ) -> Vec<i32> {
        let [features, fractions] =
            [benchmark.get_features(), benchmark.get_fractions()].map(|cells| {
                let row_length = cells.len() / benchmark.get_row_count();
                &cells[row_indexes.start * row_length..row_indexes.end * row_length]
            });
        self.compute_rows(features, fractions)
    }

    /// Returns the inputs of whole rows of `features`, in row-major order. Narrow inputs do not read
    /// `fractions`.
    pub fn compute_rows(&self, features: &[i16], fractions: &[i16]) -> Vec<i32> {
        let (feature_count, fraction_count) =
            (self.schema.get_feature_count(), self.schema.get_fraction_count());
        let mut values = vec![0; features.len() / feature_count * self.inputs.len()];
        let tiles = values.chunks_mut(TILE_ROW_COUNT * self.inputs.len().max(1));
        for (index, (values, features)) in
            tiles.zip(features.chunks(TILE_ROW_COUNT * feature_count)).enumerate()
        {
            self.compute_tile(
                values,
                features,
                fractions.get(index * TILE_ROW_COUNT * fraction_count..).unwrap_or_default(),
                fraction_count,
            );
        }
        values
    }

    /// Computes one input after another. `fractions` may continue after the rows.
    fn compute_tile(
        &self,
        values: &mut [i32],
        features: &[i16],
        fractions: &[i16],
        fraction_count: usize,
    ) {
        let (columns, input_count) = (self.schema.get_columns(), self.inputs.len());
        let scale = if self.is_wide { WIDE_INPUT_SCALE } else { 1 };
        for (index, &Input { column_index, kind }) in self.inputs.iter().enumerate() {
            let column = &columns[column_index];
            let codes = features.chunks_exact(columns.len()).map(|row| to_code(row[column_index]));
            let cells = values.chunks_exact_mut(input_count).map(|row| &mut row[index]).zip(codes);
            let (function, scale) = match kind {
                InputKind::Indicator(expected) => {
                    cells.for_each(|(value, code)| {
                        *value = i32::from(code == expected) * INPUT_UNIT * scale
                    });
                    continue;
                }
                InputKind::Value if self.is_wide && column.has_fractions() => {
                    let fraction_index =
                        columns[..column_index].iter().filter(|c| c.has_fractions()).count();
                    let rows = fractions.chunks_exact(fraction_count);
                    assert!(rows.len() >= cells.len(), "rows of fractions");
                    for ((value, code), row) in cells.zip(rows) {
                        *value = CellFunction::WideValue.compute_input(
                            column,
                            code,
                            row[fraction_index],
                        );
                    }
                    continue;
                }
                InputKind::Value if self.is_wide => (CellFunction::WideValue, 1),
                InputKind::Value => (CellFunction::NarrowValue, 1),
                InputKind::Logarithm => (CellFunction::Logarithm, scale),
            };
            let table =
                self.schema.get_input_tables(column_index)[function as usize].get_or_init(|| {
                    (0..CODE_COUNT as u16)
                        .map(|code| function.compute_input(column, code, 0))
                        .collect()
                });
            cells.for_each(|(value, code)| *value = table[usize::from(code)].wrapping_mul(scale));
        }
    }
}

fn iter_group(schema: &FeatureSchema, group: InputGroup) -> impl Iterator<Item = Input> {
    schema.get_columns().iter().enumerate().flat_map(move |(column_index, column)| {
        let (category_count, last_kind) = match (group, column.get_categories()) {
            (InputGroup::Values, None) => (0, Some(InputKind::Value)),
            (InputGroup::Categories, Some(categories)) => {
                (categories.len() as u16, Some(InputKind::Indicator(MISSING_CODE)))
            }
            (InputGroup::MissingFlags, None) => (0, Some(InputKind::Indicator(MISSING_CODE))),
            (InputGroup::Logarithms, None) => (0, Some(InputKind::Logarithm)),
            _ => (0, None),
        };
        let kinds = (0..category_count).map(InputKind::Indicator).chain(last_kind);
        kinds.map(move |kind| Input { column_index, kind })
    })
}

/// The inputs that a numeric column tabulates by code.
#[derive(Clone, Copy)]
pub(crate) enum CellFunction {
    NarrowValue,
    WideValue,
    Logarithm,
}

impl CellFunction {
    pub const COUNT: usize = 3;

    /// Uses only operations that IEEE 754 defines exactly, so every machine gives the same input.
    fn compute_input(self, column: &FeatureColumn, code: u16, fraction: i16) -> i32 {
        let value = match (&column.encoding, self) {
            _ if code == MISSING_CODE => return 0,
            (ColumnEncoding::Numeric { knots, .. }, _) => knots.interpolate_value(code, fraction),
            (_, Self::NarrowValue) => return to_feature(code).into(),
            (_, Self::WideValue) => return i32::from(to_feature(code)) * WIDE_INPUT_SCALE,
            (_, Self::Logarithm) => column.centre + column.step * f64::from(to_feature(code)),
        };
        match self {
            Self::NarrowValue => column.quantize_value(value).into(),
            Self::WideValue if column.step == 0.0 => 0,
            Self::WideValue => {
                let steps = (value - column.centre) / column.step * f64::from(WIDE_INPUT_SCALE);
                (steps.round() as i32).clamp(-MAX_WIDE_MAGNITUDE, MAX_WIDE_MAGNITUDE)
            }
            Self::Logarithm => {
                let limit = i32::from(MAX_FEATURE_MAGNITUDE);
                (compute_logarithm(value) - compute_logarithm(column.centre)).clamp(-limit, limit)
            }
        }
    }
}

/// Returns `256 log2(1 + |value|)`, rounded down by repeated squaring, with the sign of `value`.
pub fn compute_logarithm(value: f64) -> i32 {
    const FRACTION_BITS: u32 = f64::MANTISSA_DIGITS - 1;
    let bits = (1.0 + value.abs()).min(f64::MAX).to_bits();
    let mut logarithm = (bits >> FRACTION_BITS) as i32 - (f64::MAX_EXP - 1);
    let mut mantissa = f64::from_bits(bits & ((1 << FRACTION_BITS) - 1) | 1f64.to_bits());
    for _ in 0..INPUT_UNIT.ilog2() {
        mantissa *= mantissa;
        let bit = i32::from(mantissa >= 2.0);
        (logarithm, mantissa) = (2 * logarithm + bit, mantissa * [1.0, 0.5][bit as usize]);
    }
    if value < 0.0 { -logarithm } else { logarithm }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Knot, Knots, OTHER_CATEGORY_CODE};

    fn build_column(name: &str, centre: f64, step: f64, radius: f64) -> FeatureColumn {
        let knots = [(-radius, 0), (0.0, 8191), (radius, Knots::MAX_CODE)];
        let knots = Knots::new(knots.map(|(value, code)| Knot { value, code }).into()).unwrap();
        let encoding = ColumnEncoding::Numeric { knots, has_fractions: true };
        FeatureColumn { name: name.into(), centre, step, encoding }
    }

    #[test]
    fn inputs_are_values_categories_missing_flags_and_logarithms() {
        let card = FeatureColumn::new_categorical("card", vec!["credit".into(), "debit".into()]);
        let amount = build_column("amount", 3.0, 2.0, 8191.0);
        let schema = FeatureSchema::new(vec![card, amount], "label".into()).unwrap();
        let codes = [[1, 8191 + 15], [OTHER_CATEGORY_CODE, MISSING_CODE], [MISSING_CODE, 8190]];
        let features = Vec::from_iter(codes.as_flattened().iter().map(|&code| to_feature(code)));
        let compute_rows = |bits| {
            NetworkInputs::new(&schema, InputOptions::from_bits(bits))
                .compute_rows(&features, &[1 << 13, 0, 0])
        };
        assert_eq!(compute_rows(0), [[6, 0, 256, 0], [0; 4], [-2, 0, 0, 256]].concat());
        let expected = [[6, 0, 256, 0, 0, 512], [0, 0, 0, 0, 256, 0], [-2, 0, 0, 256, 0, -768]];
        assert_eq!(compute_rows(3), expected.concat());
        // A quarter of a code is an eighth of a step.
        let mut expected = Vec::from_iter(expected.concat().iter().map(|input| input * 1024));
        expected[0] += 128;
        assert_eq!(compute_rows(7), expected);
    }

    /// The proof's widths rest on these bounds, for every schema that decodes.
    #[test]
    fn inputs_stay_within_their_bits_for_extreme_columns() {
        let features = Vec::from_iter((0..=MISSING_CODE).map(to_feature));
        for centre in [f64::MIN, 0.0, 1e-300, f64::MAX] {
            for step in [0.0, 5e-324, 1.0, f64::MAX] {
                let linear = FeatureColumn::new_linear("a", centre, step);
                for column in [linear, build_column("a", centre, step, 1e60)] {
                    let schema = FeatureSchema::new(vec![column], "label".into()).unwrap();
                    for (bits, fraction, bound) in
                        [(3, 0, 1 << 13), (7, i16::MIN, 1 << 26), (7, i16::MAX, 1 << 26)]
                    {
                        let inputs = NetworkInputs::new(&schema, InputOptions::from_bits(bits));
                        let values = inputs.compute_rows(&features, &[fraction; CODE_COUNT]);
                        assert!(values.iter().all(|value| value.abs() < bound), "{centre} {step}");
                    }
                }
            }
        }
    }

    #[test]
    fn logarithm_is_the_rounded_down_real_one() {
        for value in [0.0, 0.01, 1.0, 2.5, 99.99, 1e9, 1e60] {
            let expected = (256.0 * f64::log2(1.0 + value)).floor() as i32;
            assert_eq!([value, -value].map(compute_logarithm), [expected, -expected]);
        }
    }
}
