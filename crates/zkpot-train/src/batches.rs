//! Converts training rows to the inputs that a network learns from.

use ndarray::{Array2, ArrayView1, ArrayView2, Axis};
use rayon::prelude::*;
use zkpot_model::{InputKind, InputOptions, MISSING_CODE, NetworkInputs, to_feature};
use zkpot_tables::{QuantizedDataset, STEPS_PER_DEVIATION};

/// About the standard deviation of a heavy-tailed column's logarithm, in doublings.
const LOGARITHM_DEVIATION: f64 = 3.0;
/// The number of rows that one task scans for the inputs that are used.
const BLOCK_ROW_COUNT: usize = 1024;

/// Adds missing flags if a number is missing, and logarithms if a column is heavy-tailed.
pub(crate) fn choose_input_options(dataset: &QuantizedDataset) -> InputOptions {
    let columns = dataset.schema.get_columns();
    let has_missing_number = |row: ArrayView1<i16>| {
        let mut cells = row.iter().zip(columns);
        cells.any(|(&feature, column)| {
            feature == to_feature(MISSING_CODE) && column.get_categories().is_none()
        })
    };
    InputOptions {
        has_missing_flags: dataset.features.rows().into_iter().any(has_missing_number),
        has_logarithms: dataset.schema.get_fraction_count() > 0,
        is_wide: false,
    }
}

pub(crate) struct Batch {
    /// The inputs in standard deviations.
    pub inputs: Array2<f32>,
    /// The label and loss weight of each row.
    pub targets: Vec<(f32, f32)>,
}

/// Reads only the inputs that are nonzero in some row, because the others would keep random weights,
/// and only the logarithms of heavy-tailed columns.
pub(crate) struct BatchReader<'a> {
    dataset: &'a QuantizedDataset,
    inputs: NetworkInputs,
    /// The index of each of `inputs` among those of the network.
    input_indexes: Vec<usize>,
    /// Converts each of `inputs` to standard deviations.
    scales: Vec<f32>,
    positive_weight: f32,
}

impl<'a> BatchReader<'a> {
    pub fn new(dataset: &'a QuantizedDataset, options: InputOptions, positive_weight: f32) -> Self {
        let all_inputs = NetworkInputs::new(&dataset.schema, options);
        let candidates = all_inputs.get_inputs().iter().enumerate().filter(|(_, input)| {
            input.kind != InputKind::Logarithm
                || dataset.schema.get_columns()[input.column_index].has_fractions()
        });
        let candidates = Vec::from_iter(candidates.map(|(index, _)| index));
        let used_flags =
            find_nonzero_inputs(&all_inputs.select_inputs(candidates.iter().copied()), dataset);
        let used_indexes = candidates
            .iter()
            .zip(used_flags)
            .filter_map(|(&index, is_used)| is_used.then_some(index));
        let mut input_indexes = Vec::from_iter(used_indexes);
        let has_used_input = !input_indexes.is_empty();
        if !has_used_input {
            input_indexes.push(0);
        }
        let inputs = all_inputs.select_inputs(input_indexes.iter().copied());
        let scales = inputs.get_inputs().iter().map(|input| {
            let deviation =
                if input.kind == InputKind::Logarithm { LOGARITHM_DEVIATION } else { 1.0 };
            (f64::from(has_used_input) / (deviation * STEPS_PER_DEVIATION)) as f32
        });
        Self { dataset, scales: scales.collect(), inputs, input_indexes, positive_weight }
    }

    pub fn get_input_count(&self) -> usize {
        self.input_indexes.len()
    }

    pub fn read_batch(&self, row_indexes: &[usize]) -> Batch {
        let values =
            compute_inputs(&self.inputs, self.dataset.features.select(Axis(0), row_indexes).view());
        let mut inputs = values.mapv(|value| value as f32);
        inputs *= &ndarray::aview1(&self.scales);
        let get_target = |&index: &usize| {
            if self.dataset.labels[index] { (1.0, self.positive_weight) } else { (0.0, 1.0) }
        };
        Batch { inputs, targets: row_indexes.iter().map(get_target).collect() }
    }

    /// Converts the trained `weights` to those of all `input_count` inputs, in the schema's units.
    pub fn convert_weights(&self, weights: &Array2<f64>, input_count: usize) -> Array2<f64> {
        let mut converted_weights = Array2::zeros((input_count, weights.ncols()));
        for ((&index, &scale), row) in
            self.input_indexes.iter().zip(&self.scales).zip(weights.rows())
        {
            converted_weights.row_mut(index).scaled_add(scale.into(), &row);
        }
        converted_weights
    }
}

fn find_nonzero_inputs(inputs: &NetworkInputs, dataset: &QuantizedDataset) -> Vec<bool> {
    let blocks = Vec::from_iter(dataset.features.axis_chunks_iter(Axis(0), BLOCK_ROW_COUNT));
    let bits = blocks.into_par_iter().map(|block| {
        compute_inputs(inputs, block).fold_axis(Axis(0), 0, |bits, value| bits | value)
    });
    bits.reduce_with(|first, second| first | second)
        .iter()
        .flatten()
        .map(|&bits| bits != 0)
        .collect()
}

fn compute_inputs(inputs: &NetworkInputs, features: ArrayView2<i16>) -> Array2<i32> {
    let values = inputs.compute_rows(
        features.as_standard_layout().as_slice().expect("the layout is standard"),
        &[],
    );
    Array2::from_shape_vec((features.nrows(), inputs.get_inputs().len()), values)
        .expect("rows are complete")
}
