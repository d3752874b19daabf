//! Labelled rows, in their original units or as codes.

use std::io::Write;

use ndarray::{Array2, ArrayView2, Axis};
use rand::seq::IndexedRandom;
use rayon::prelude::*;
use zkpot_model::{
    Benchmark, BenchmarkError, FeatureColumn, FeatureSchema, MAX_CATEGORY_COUNT, SchemaError,
    to_feature,
};

use crate::original_values::OriginalValues;
use crate::schema_fitting::fit_numeric_column;

/// The number of rows that are encoded column by column, while one column's knots are in the cache.
const BLOCK_ROW_COUNT: usize = 256;

/// Labelled rows in their original units.
#[derive(Clone, Debug, PartialEq)]
pub struct Dataset {
    /// The name of each column of `features`.
    pub feature_names: Vec<String>,
    /// The name of the label column.
    pub label_name: String,
    /// One row per label. NaN is a missing value, and a category is its index in `categories`.
    pub features: Array2<f64>,
    /// The categories of each column, starting with those of its schema; `None` for numbers.
    pub categories: Vec<Option<Vec<String>>>,
    /// Whether a missing number is encoded as its column's centre. It stays NaN in `features`, so that
    /// an import is compared with its own imputer.
    pub fills_missing_values: bool,
    /// `true` is the positive class.
    pub labels: Vec<bool>,
}

/// Labelled rows as the features of a [`FeatureSchema`], without fractions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QuantizedDataset {
    /// The schema of `features`.
    pub schema: FeatureSchema,
    /// One row per label.
    pub features: Array2<i16>,
    /// `true` is the positive class.
    pub labels: Vec<bool>,
}

impl Dataset {
    /// Returns the schema that fits the values of each numeric column, and that names the first
    /// [`MAX_CATEGORY_COUNT`] categories of each other column.
    pub fn fit_schema(&self) -> Result<FeatureSchema, SchemaError> {
        let columns = self.feature_names.par_iter().enumerate().map(|(index, name)| {
            match &self.categories[index] {
                Some(categories) => {
                    let named_categories = categories.iter().take(MAX_CATEGORY_COUNT).cloned();
                    FeatureColumn::new_categorical(name, named_categories.collect())
                }
                None => fit_numeric_column(name, self.features.column(index).to_vec()),
            }
        });
        FeatureSchema::new(columns.collect(), self.label_name.clone())
    }

    /// Returns a benchmark of the rows, whose columns must be in the order of `schema`.
    pub fn to_benchmark(
        &self,
        schema: &FeatureSchema,
        salt: [u8; 32],
    ) -> Result<Benchmark, BenchmarkError> {
        let (features, fractions) = self.encode_cells(schema);
        Benchmark::with_fractions(schema.clone(), salt, features, self.labels.clone(), fractions)
    }

    /// Returns the result of [`Self::to_benchmark`] and its unrounded values.
    pub fn into_benchmark(
        self,
        schema: FeatureSchema,
        salt: [u8; 32],
    ) -> Result<(Benchmark, OriginalValues), BenchmarkError> {
        let benchmark = self.to_benchmark(&schema, salt)?;
        let original_values = OriginalValues::new(&benchmark, self.features, self.categories);
        Ok((benchmark, original_values))
    }

    /// Quantizes the rows, whose columns must be in the order of `schema`.
    pub fn quantize_rows(&self, schema: &FeatureSchema) -> QuantizedDataset {
        let features = Array2::from_shape_vec(self.features.dim(), self.encode_cells(schema).0);
        let features = features.expect("each cell has one feature");
        QuantizedDataset { schema: schema.clone(), features, labels: self.labels.clone() }
    }

    /// Returns the features and the fractions, in row-major order.
    fn encode_cells(&self, schema: &FeatureSchema) -> (Vec<i16>, Vec<i16>) {
        let (columns, fraction_count) = (schema.get_columns(), schema.get_fraction_count());
        assert_eq!(self.features.ncols(), columns.len(), "feature count");
        let mut features = vec![0; self.features.len()];
        let blocks = Vec::from_iter(self.features.axis_chunks_iter(Axis(0), BLOCK_ROW_COUNT));
        let blocks = features.par_chunks_mut(BLOCK_ROW_COUNT * columns.len()).zip(blocks);
        let fractions = blocks.map(|(features, block)| {
            let (mut fractions, mut fraction_index) = (vec![0; block.nrows() * fraction_count], 0);
            for (index, column) in columns.iter().enumerate() {
                for (row, &value) in block.column(index).iter().enumerate() {
                    let (code, fraction) = encode_cell(column, value, self.fills_missing_values);
                    features[row * columns.len() + index] = to_feature(code);
                    if column.has_fractions() {
                        fractions[row * fraction_count + fraction_index] = fraction;
                    }
                }
                fraction_index += usize::from(column.has_fractions());
            }
            fractions
        });
        let fractions = fractions.collect::<Vec<_>>().concat();
        (features, fractions)
    }

    /// Writes a header and the rows, with the label in the last column.
    pub fn write_csv(&self, destination: impl Write) -> csv::Result<()> {
        let mut writer = csv::Writer::from_writer(destination);
        writer.write_record(self.feature_names.iter().chain([&self.label_name]))?;
        for (row, &label) in self.features.rows().into_iter().zip(&self.labels) {
            let cells =
                row.iter().zip(&self.categories).map(|(&value, categories)| match categories {
                    Some(categories) if !value.is_nan() => categories[value as usize].clone(),
                    _ => value.to_string(),
                });
            writer.write_record(cells.chain([u8::from(label).to_string()]))?;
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
        Self {
            schema: self.schema.clone(),
            features: self.features.select(Axis(0), &indexes),
            labels,
        }
    }
}

/// Equals [`FeatureColumn::encode_cell`], but may encode a missing number as the column's centre.
pub(crate) fn encode_cell(
    column: &FeatureColumn,
    value: f64,
    fills_missing_values: bool,
) -> (u16, i16) {
    let is_filled = fills_missing_values && value.is_nan() && column.get_categories().is_none();
    column.encode_cell(if is_filled { column.centre } else { value })
}

/// Returns the features of `benchmark` as a matrix.
pub fn view_features(benchmark: &Benchmark) -> ArrayView2<'_, i16> {
    let shape = (benchmark.get_row_count(), benchmark.get_feature_count());
    ArrayView2::from_shape(shape, benchmark.get_features()).expect("a benchmark is rectangular")
}
