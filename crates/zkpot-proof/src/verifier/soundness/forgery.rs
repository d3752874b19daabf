//! A digit table that a test edits, and a direct evaluation of the constraints on it.

use std::collections::BTreeSet;
use std::sync::Arc;

use ark_ff::PrimeField;
use zkpot_model::{Benchmark, ConfusionMatrix, InputOptions, NetworkInputs, PrivateModel};

use super::CONTEXT;
use super::cheating_prover::FORMAT;
use crate::field::{Field, ZERO, iter_digit_weights};
use crate::layout::{LANE_COUNT, Layout, SLOTS_PER_PLANE};
use crate::prover::derive_model_blindings;
use crate::prover::field_table::FieldTable;
use crate::prover::witness::Witness;
use crate::testing::{
    ValueDistribution, generate_benchmark, generate_model, generate_network, generate_table,
};
use crate::verifier::soundness::support::shift_score;

/// A row count, a feature count and the hidden widths.
pub(super) type Shape = (usize, usize, &'static [usize]);

/// Has two matrix rows in each value plane.
pub(super) const LINEAR: Shape = (257, 5, &[]);
pub(super) const ONE_LAYER: Shape = (17, 30, &[12]);
/// Has two groups in its first layer.
pub(super) const TWO_LAYERS: Shape = (9, 3, &[17, 4]);
/// Has several model planes, and biases and a logit of more than 16 digits.
pub(super) const THREE_LAYERS: Shape = (5, 17, &[4, 40, 17]);
/// Each row count is one more than a power of two, and no width is a multiple of 16.
pub(super) const SHAPES: [Shape; 4] = [LINEAR, ONE_LAYER, TWO_LAYERS, THREE_LAYERS];

/// Every input of a schema of format 2, at either precision.
pub(super) const NARROW_TABLE: InputOptions =
    InputOptions { has_missing_flags: true, has_logarithms: true, is_wide: false };
pub(super) const WIDE_TABLE: InputOptions = InputOptions { is_wide: true, ..NARROW_TABLE };

/// The plane, sample and lane of a table entry.
pub(super) type Position = (usize, usize, usize);

/// A class of constraints. The fields are layer indexes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Violation {
    DigitRange,
    UnitEquation(usize),
    PaddingLane(usize),
    PaddingRow,
    Score,
}

/// A table and the score that the prover claims for it.
#[derive(Clone)]
pub(super) struct Forgery {
    pub benchmark: Arc<Benchmark>,
    /// Gives the architecture. The parameters are those in `table`.
    pub model: PrivateModel,
    pub model_blindings: Vec<Field>,
    pub layout: Layout,
    /// The value planes include the first padding row.
    pub table: FieldTable,
    pub score: ConfusionMatrix,
}

impl Forgery {
    /// Returns the honest table of a random model.
    pub fn generate(shape: Shape) -> Self {
        Self::generate_with(shape, ValueDistribution::Uniform, 2)
    }

    pub fn generate_with(shape: Shape, parameters: ValueDistribution, model_seed: u64) -> Self {
        let (row_count, feature_count, hidden_widths) = shape;
        let benchmark = generate_benchmark(row_count, feature_count, ValueDistribution::Uniform, 1);
        let model = generate_model(benchmark.get_schema(), hidden_widths, parameters, model_seed);
        Self::from_model(benchmark, model)
    }

    /// Equals [`Self::generate`] on a benchmark with categories, missing values and fractions.
    pub fn generate_on_table(shape: Shape, options: InputOptions) -> Self {
        let ((row_count, feature_count, widths), distribution) =
            (shape, ValueDistribution::Uniform);
        let benchmark = generate_table(row_count, feature_count, distribution, 1);
        let model = generate_network(benchmark.get_schema(), widths, options, distribution, 2);
        Self::from_model(benchmark, model)
    }

    /// Returns the honest tables of [`SHAPES`], and of a narrow and a wide network with every input.
    pub fn generate_all() -> Vec<Self> {
        let tables = [(ONE_LAYER, NARROW_TABLE), (TWO_LAYERS, WIDE_TABLE)];
        let tables = tables.map(|(shape, options)| Self::generate_on_table(shape, options));
        SHAPES.map(Self::generate).into_iter().chain(tables).collect()
    }

    fn from_model(benchmark: Benchmark, model: PrivateModel) -> Self {
        let architecture = model.model.expect_network().get_architecture();
        let layout = Layout::new(architecture, benchmark.get_row_count()).select_format(FORMAT);
        let mut table =
            FieldTable::from(Witness::new(&layout, model.model.expect_network(), &benchmark));
        for plane in &mut table.planes[layout.model_plane_count..] {
            plane.push([ZERO; LANE_COUNT]);
        }
        let score = model.model.compute_score(&benchmark).unwrap();
        let model_blindings =
            derive_model_blindings(layout.model_plane_count, &model, CONTEXT.bank_id);
        Self { benchmark: Arc::new(benchmark), model, model_blindings, layout, table, score }
    }

    /// Returns the honest table with a count of true positives that is wrong by one.
    pub fn generate_false_score(shape: Shape) -> Self {
        let mut forgery = Self::generate(shape);
        forgery.shift_score(if forgery.score.false_negatives > 0 { 1 } else { -1 }, 0);
        forgery
    }

    /// Adds to the counts of positive predictions, and keeps the class totals.
    pub fn shift_score(&mut self, true_positives: i32, false_positives: i32) {
        shift_score(&mut self.score, true_positives, false_positives);
    }

    pub fn get_output_index(&self) -> usize {
        self.layout.layers.len() - 1
    }

    /// Returns the digits of a shifted pre-activation, least significant first.
    pub fn locate_value(&self, layer_index: usize, sample: usize, unit: usize) -> Vec<Position> {
        let layer = &self.layout.layers[layer_index];
        if layer_index == self.get_output_index() {
            let list_lanes = |plane| (0..LANE_COUNT).map(move |lane| (plane, sample, lane));
            return layer.get_logit_planes().flat_map(list_lanes).collect();
        }
        let planes = layer.get_group_planes(unit / LANE_COUNT);
        planes.map(|plane| (plane, sample, unit % LANE_COUNT)).collect()
    }

    pub fn locate_prediction(&self, sample: usize) -> Position {
        let (plane, lane) = self.layout.get_output_layer().get_prediction_position();
        (plane, sample, lane)
    }

    pub fn locate_weight(&self, layer_index: usize, unit: usize, input: usize) -> Vec<Position> {
        let layer = &self.layout.layers[layer_index];
        let digit_count = layer.get_weight_digit_count();
        let start = layer.get_weight_slot(input / LANE_COUNT) + unit * digit_count;
        (0..digit_count).map(|digit| locate_slot(start + digit, input % LANE_COUNT)).collect()
    }

    pub fn locate_bias(&self, layer_index: usize, unit: usize) -> Vec<Position> {
        let layer = &self.layout.layers[layer_index];
        let locate_digit =
            |digit| locate_slot(layer.get_bias_slot(digit / LANE_COUNT) + unit, digit % LANE_COUNT);
        (0..layer.get_bias_digit_count()).map(locate_digit).collect()
    }

    pub fn get_entry_mut(&mut self, (plane, sample, lane): Position) -> &mut Field {
        &mut self.table.planes[plane][sample][lane]
    }

    pub fn read_number(&self, digits: &[Position]) -> Field {
        let entries = digits.iter().map(|&(plane, row, lane)| self.table.planes[plane][row][lane]);
        entries.zip(iter_digit_weights()).map(|(entry, weight)| entry * weight).sum()
    }

    /// Writes entries whose base-4 sum is `value`. They are all digits only if `value` is in range.
    pub fn write_number(&mut self, digits: &[Position], value: Field) {
        if let [integer, 0, 0, 0] = value.into_bigint().0 {
            self.write_congruent_number(digits, integer, value);
        } else {
            self.write_congruent_number(digits, 0, ZERO);
            *self.get_entry_mut(digits[0]) = value;
        }
    }

    /// Writes `low_bits` to all entries but the top one, which makes their base-4 sum `value`.
    pub fn write_congruent_number(&mut self, digits: &[Position], low_bits: u64, value: Field) {
        let (&top, low) = digits.split_last().unwrap();
        for (index, &position) in low.iter().enumerate() {
            *self.get_entry_mut(position) = Field::from(low_bits >> (2 * index) & 3);
        }
        *self.get_entry_mut(top) =
            (value - self.read_number(low)) / Field::from(1u64 << (2 * low.len()));
    }

    pub fn add_to_number(&mut self, digits: &[Position], term: i64) {
        self.write_number(digits, self.read_number(digits) + Field::from(term));
    }

    /// Recomputes the layers from `first_layer` on, and the score, from the table's other entries.
    pub fn run_inference(&mut self, first_layer: usize) {
        for layer_index in first_layer..self.layout.layers.len() {
            for sample in 0..self.layout.sample_count {
                for (unit, value) in self.compute_layer(layer_index, sample).into_iter().enumerate()
                {
                    self.write_number(&self.locate_value(layer_index, sample, unit), value);
                }
            }
        }
        self.score = self.count_score();
    }

    /// Evaluates step 4 of the specification's section 9.1, without `crate::constraints`.
    pub fn list_violations(&self) -> Vec<Violation> {
        let mut violations = BTreeSet::new();
        let digits = [0, 1, 2, 3].map(Field::from);
        if !self.table.planes.iter().flatten().flatten().all(|entry| digits.contains(entry)) {
            violations.insert(Violation::DigitRange);
        }
        for (index, layer) in self.layout.layers.iter().enumerate() {
            let is_hidden = index < self.get_output_index();
            let lane_count =
                if is_hidden { layer.get_output_group_count() * LANE_COUNT } else { 1 };
            for sample in 0..=self.layout.sample_count {
                let is_padding_row = sample == self.layout.sample_count;
                let values =
                    if is_padding_row { vec![] } else { self.compute_layer(index, sample) };
                for unit in 0..lane_count {
                    let actual = self.read_number(&self.locate_value(index, sample, unit));
                    violations.extend(match values.get(unit) {
                        Some(&expected) if actual != expected => {
                            Some(Violation::UnitEquation(index))
                        }
                        None if actual != ZERO && is_padding_row => Some(Violation::PaddingRow),
                        None if actual != ZERO => Some(Violation::PaddingLane(index)),
                        _ => None,
                    });
                }
            }
        }
        if self.score != self.count_score() {
            violations.insert(Violation::Score);
        }
        violations.into_iter().collect()
    }

    /// Returns the shifted pre-activation of each unit. Padding lanes count as inputs.
    fn compute_layer(&self, layer_index: usize, sample: usize) -> Vec<Field> {
        let layer = &self.layout.layers[layer_index];
        let inputs: Vec<Field> = match layer_index.checked_sub(1) {
            None => {
                let inputs =
                    NetworkInputs::new(self.benchmark.get_schema(), self.layout.input_options);
                let row = inputs.compute_benchmark_rows(&self.benchmark, sample..sample + 1);
                row.into_iter().map(Field::from).collect()
            }
            Some(previous) => (0..layer.get_input_group_count() * LANE_COUNT)
                .map(|input| self.read_activation(previous, sample, input))
                .collect(),
        };
        let weight_offset = Field::from(layer.shape.get_weight_bound());
        let compute_unit = |unit| {
            let products = inputs.iter().enumerate().map(|(input, value)| {
                let digits = self.locate_weight(layer_index, unit, input);
                (self.read_number(&digits) - weight_offset) * value
            });
            self.read_number(&self.locate_bias(layer_index, unit))
                + Field::from(layer.shape.get_bias_bound())
                + products.sum::<Field>()
        };
        (0..layer.shape.output_count).map(compute_unit).collect()
    }

    fn read_activation(&self, layer_index: usize, sample: usize, unit: usize) -> Field {
        let digits = self.locate_value(layer_index, sample, unit);
        let (low, sign) = digits.split_at(digits.len() - 1);
        let shift = self.layout.layers[layer_index].shape.shift as usize;
        self.read_number(sign) * self.read_number(&low[shift / 2..])
    }

    fn count_score(&self) -> ConfusionMatrix {
        let mut counts = [0u32; 2];
        for (sample, &label) in self.benchmark.get_labels().iter().enumerate() {
            let prediction = self.read_number(&[self.locate_prediction(sample)]);
            counts[usize::from(label)] += u32::try_from(prediction.into_bigint().0[0]).unwrap();
        }
        let [false_positives, true_positives] = counts;
        ConfusionMatrix {
            true_positives,
            true_negatives: (self.benchmark.get_negative_count() as u32)
                .strict_sub(false_positives),
            false_positives,
            false_negatives: (self.benchmark.get_positive_count() as u32)
                .strict_sub(true_positives),
        }
    }
}

fn locate_slot(slot: usize, lane: usize) -> Position {
    (slot / SLOTS_PER_PLANE, slot % SLOTS_PER_PLANE, lane)
}
