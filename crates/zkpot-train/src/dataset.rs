//! Labelled rows, and the rule that derives a feature schema from them.

use std::io::Write;

use ndarray::{Array1, Array2, ArrayView2, Zip};
use rand::seq::IndexedRandom;
use rayon::prelude::*;
use zkpot_model::{
    Benchmark, BenchmarkError, FeatureColumn, FeatureSchema, MAX_FEATURE_MAGNITUDE, SchemaError,
};

use crate::OriginalValues;

/// The share of values at each end of a column that is clamped before its moments are taken.
const WINSORIZED_SHARE: f64 = 0.001;
/// The distance from a column's centre to its largest quantized value, in standard deviations.
const RADIUS_IN_DEVIATIONS: f64 = 32.0;
/// The quantized value of a feature that is one standard deviation above its centre.
pub(crate) const STEPS_PER_DEVIATION: f64 = MAX_FEATURE_MAGNITUDE as f64 / RADIUS_IN_DEVIATIONS;

/// Labelled rows in their original units.
#[derive(Clone, Debug, PartialEq)]
pub struct Dataset {
    /// The name of each column of `features`.
    pub feature_names: Vec<String>,
    /// The name of the label column.
    pub label_name: String,
    /// One row per label. NaN is a missing value.
    pub features: Array2<f64>,
    /// `true` is the positive class.
    pub labels: Vec<bool>,
}

/// Labelled rows in the units of a [`FeatureSchema`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QuantizedDataset {
    /// One row per label.
    pub features: Array2<i16>,
    /// `true` is the positive class.
    pub labels: Vec<bool>,
}

impl Dataset {
    /// Gives each column a range of 32 standard deviations on either side of its mean, both taken
    /// after clamping the column to its 0.1% and 99.9% quantiles.
    pub fn fit_schema(&self) -> Result<FeatureSchema, SchemaError> {
        let columns = self.feature_names.par_iter().enumerate().map(|(index, name)| {
            let mut values = self.features.column(index).to_vec();
            values.retain(|value| !value.is_nan());
            let (centre, deviation) = compute_winsorized_moments(values);
            FeatureColumn::new_linear(name.clone(), centre, deviation / STEPS_PER_DEVIATION)
        });
        FeatureSchema::new(columns.collect(), self.label_name.clone())
    }

    /// Returns a benchmark of the rows, whose columns must be in the order of `schema`, and their
    /// unrounded values.
    pub fn into_benchmark(
        self,
        schema: FeatureSchema,
        salt: [u8; 32],
    ) -> Result<(Benchmark, OriginalValues), BenchmarkError> {
        let benchmark = self.quantize_rows(&schema).into_benchmark(schema, salt)?;
        let original_values = OriginalValues::new(&benchmark, self.features);
        Ok((benchmark, original_values))
    }

    /// Quantizes the rows, whose columns must be in the order of `schema`.
    pub fn quantize_rows(&self, schema: &FeatureSchema) -> QuantizedDataset {
        let columns = schema.get_columns();
        assert_eq!(self.features.ncols(), columns.len(), "feature count");
        let features = Zip::from(&self.features)
            .and_broadcast(ndarray::aview1(columns))
            .map_collect(|&raw_value, column| quantize_feature(column, raw_value));
        QuantizedDataset { features, labels: self.labels.clone() }
    }

    /// Writes a header and the rows, with the label in the last column.
    pub fn write_csv(&self, destination: impl Write) -> csv::Result<()> {
        let mut writer = csv::Writer::from_writer(destination);
        writer.write_record(self.feature_names.iter().chain([&self.label_name]))?;
        for (row, &label) in self.features.rows().into_iter().zip(&self.labels) {
            writer.write_record(row.iter().chain([&f64::from(label)]).map(f64::to_string))?;
        }
        Ok(writer.flush()?)
    }
}

impl QuantizedDataset {
    /// Returns the number of rows with a positive label.
    pub fn get_positive_count(&self) -> usize {
        self.labels.iter().filter(|&&label| label).count()
    }

    /// Draws one in `divisor` rows of each class, rounded up, so that a rare class stays present.
    pub fn sample_rows(&self, divisor: usize, rng: &mut impl rand::Rng) -> Self {
        let mut indexes = Vec::new();
        for label in [false, true] {
            let class = Vec::from_iter((0..self.labels.len()).filter(|&i| self.labels[i] == label));
            indexes.extend(class.sample(rng, class.len().div_ceil(divisor)));
        }
        let labels = indexes.iter().map(|&index| self.labels[index]).collect();
        Self { features: self.features.select(ndarray::Axis(0), &indexes), labels }
    }

    /// Returns a benchmark of these rows, which were quantized by `schema`.
    pub fn into_benchmark(
        self,
        schema: FeatureSchema,
        salt: [u8; 32],
    ) -> Result<Benchmark, BenchmarkError> {
        Benchmark::new(schema, salt, self.features.into_flat().to_vec(), self.labels)
    }
}

/// Quantizes one value. A missing value becomes the column's centre.
pub(crate) fn quantize_feature(column: &FeatureColumn, raw_value: f64) -> i16 {
    if raw_value.is_nan() { 0 } else { column.quantize_value(raw_value) }
}

/// Returns the features of `benchmark` as a matrix.
pub fn view_features(benchmark: &Benchmark) -> ArrayView2<'_, i16> {
    let shape = (benchmark.get_row_count(), benchmark.get_feature_count());
    ArrayView2::from_shape(shape, benchmark.get_features()).expect("a benchmark is rectangular")
}

/// Returns the mean and standard deviation of the clamped values, or of the original values if the
/// clamped ones are constant.
fn compute_winsorized_moments(mut values: Vec<f64>) -> (f64, f64) {
    // Summing in sorted order makes the schema independent of the row order.
    values.sort_unstable_by(f64::total_cmp);
    let (Some(&min), Some(&max)) = (values.first(), values.last()) else {
        return (0.0, 0.0);
    };
    if min == max {
        return (min, 0.0);
    }
    let tail_length = (values.len() as f64 * WINSORIZED_SHARE) as usize;
    let (low, high) = (values[tail_length], values[values.len() - 1 - tail_length]);
    let mut values = Array1::from(values);
    if low < high {
        values.mapv_inplace(|value| value.clamp(low, high));
    }
    (values.sum() / values.len() as f64, values.std(0.0))
}

#[cfg(test)]
mod tests {
    use ndarray::Axis;

    use super::*;

    fn fit_column(values: Vec<f64>) -> FeatureColumn {
        let dataset = Dataset {
            feature_names: vec!["amount".into()],
            label_name: "label".into(),
            labels: vec![false; values.len()],
            features: Array1::from(values).insert_axis(Axis(1)),
        };
        dataset.fit_schema().unwrap().get_columns()[0].clone()
    }

    #[test]
    fn outliers_do_not_widen_the_range() {
        let mut values: Vec<f64> = (0..2000).map(|index| [9.0, 11.0][index % 2]).collect();
        values[..2].copy_from_slice(&[-1e12, 1e12]);
        let column = fit_column(values);
        assert!((column.centre - 10.0).abs() < 1e-9, "{column:?}");
        assert_eq!([11.0, 42.0].map(|value| column.quantize_value(value)), [256, 8191]);
    }

    #[test]
    fn rare_flag_is_not_treated_as_constant() {
        let column = fit_column((0..5000).map(|index| f64::from(index == 7)).collect());
        assert!(column.quantize_value(1.0) > column.quantize_value(0.0) + 8000);
    }

    #[test]
    fn constant_column_has_zero_step_despite_rounding() {
        let column = fit_column(vec![0.1; 1001]);
        assert_eq!((column.centre, column.step), (0.1, 0.0));
    }

    #[test]
    fn missing_values_are_excluded_and_quantize_to_the_centre() {
        let column = fit_column(vec![f64::NAN, 4.0, 6.0]);
        assert_eq!((column.centre, quantize_feature(&column, f64::NAN)), (5.0, 0));
    }
}
