//! The values of a benchmark before quantization: stored beside it, or estimated from it.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use ndarray::{Array2, ArrayView1};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use zkpot_files::{Access, FileError, FileFormat};
use zkpot_model::{
    Benchmark, ColumnEncoding, FeatureColumn, MAX_FEATURE_COUNT, MAX_FEATURE_MAGNITUDE,
    MAX_ROW_COUNT, MISSING_CODE, to_code,
};

use crate::forest::KnownValues;
use crate::shared_codes::SharedCodes;
use crate::{InputType, SourceForest, SourceModel, SourceNetwork, view_features};

/// The codes on each side of a code whose numbers of rows show whether its own rows share a value.
const NEIGHBOUR_COUNT: usize = 8;
/// They do if they exceed this multiple of the neighbours' median, plus one.
const REPETITION_RATIO: usize = 3;
/// A code counts as shared if the estimate gives this share of its rows another than its main value.
const MIN_SHARED_PROBABILITY: f64 = 0.5;

/// The unrounded features of one benchmark. No digest covers them, and no validator receives them.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct OriginalValues {
    benchmark_digest: [u8; 32],
    /// In row-major order. They are bits because a missing value is NaN, which Borsh refuses.
    value_bits: Vec<u64>,
    /// As [`Dataset::categories`](crate::Dataset::categories).
    categories: Vec<Option<Vec<String>>>,
}

impl OriginalValues {
    pub(crate) fn new(
        benchmark: &Benchmark,
        values: Array2<f64>,
        categories: Vec<Option<Vec<String>>>,
    ) -> Self {
        // The bits reuse the allocation of the values.
        let (values, _) = values.into_flat().into_raw_vec_and_offset();
        let value_bits = values.into_iter().map(f64::to_bits).collect();
        Self { benchmark_digest: benchmark.get_digest(), value_bits, categories }
    }

    /// Returns the path of the file that accompanies the benchmark at `benchmark_path`.
    pub fn get_path(benchmark_path: &Path) -> PathBuf {
        benchmark_path.with_added_extension("values")
    }

    /// Returns `None` if no file accompanies `benchmark_path`, or if it is of another benchmark.
    pub fn read_beside(
        benchmark_path: &Path,
        benchmark: &Benchmark,
    ) -> Result<Option<Self>, FileError> {
        let path = Self::get_path(benchmark_path);
        // The file is owner-only, and other users may read a public benchmark in the same directory.
        if std::fs::File::open(&path).is_err() {
            return Ok(None);
        }
        let values = Self::read_file(&path)?;
        let is_of_benchmark = values.benchmark_digest == benchmark.get_digest()
            && values.value_bits.len() == benchmark.get_features().len()
            && values.categories.len() == benchmark.get_feature_count();
        Ok(is_of_benchmark.then_some(values))
    }
}

impl FileFormat for OriginalValues {
    const NAME: &'static str = "original values";
    const MAGIC: [u8; 8] = *b"ZKPOTORG";
    const MAX_LENGTH: u64 =
        (MAX_ROW_COUNT * MAX_FEATURE_COUNT * size_of::<f64>() + (1 << 30)) as u64;
    const ACCESS: Access = Access::OwnerOnly;
}

/// Returns the rows of `benchmark` as the source `model` reads them: `values`, or else an estimate. A
/// categorical cell is an index into its column's texts, or beyond them if its text is not known.
pub fn list_original_rows(
    benchmark: &Benchmark,
    values: Option<&OriginalValues>,
    model: Option<&SourceModel>,
) -> (Array2<f64>, Vec<Option<Vec<String>>>) {
    let mut rows = OriginalRows::new(benchmark, values, None);
    if let Some(SourceModel::Forest(forest)) = model {
        rows = rows.with_forest(forest);
    }
    let mut cells = rows.select_rows(&Vec::from_iter(0..benchmark.get_row_count()));
    let categories = cells.columns_mut().into_iter().enumerate().map(|(index, mut column)| {
        let mut texts = rows.get_categories(index).map(Vec::from);
        if matches!(model, Some(SourceModel::Forest(forest)) if forest.has_float16_column(index)) {
            let round = |value| InputType::Float16.convert_value(value);
            match &mut texts {
                Some(texts) => texts.iter_mut().for_each(|text| {
                    *text = text.parse().map_or(text.clone(), |value| round(value).to_string());
                }),
                None => column.mapv_inplace(round),
            }
        }
        texts
    });
    let categories = categories.collect();
    (cells, categories)
}

/// The rows of a benchmark in their original units.
pub(crate) struct OriginalRows<'a> {
    benchmark: &'a Benchmark,
    source: RowSource<'a>,
}

enum RowSource<'a> {
    Stored(&'a OriginalValues),
    Estimated(Vec<ColumnEstimator<'a>>),
}

impl<'a> OriginalRows<'a> {
    pub fn new(
        benchmark: &'a Benchmark,
        values: Option<&'a OriginalValues>,
        network: Option<&SourceNetwork>,
    ) -> Self {
        let source = values.map(RowSource::Stored).unwrap_or_else(|| {
            let columns = benchmark.get_schema().get_columns().par_iter().enumerate();
            let estimators = columns.map(|(index, column)| {
                let imputed_value = network.and_then(|network| network.get_imputed_value(index));
                ColumnEstimator::new(column, view_features(benchmark).column(index), imputed_value)
            });
            RowSource::Estimated(estimators.collect())
        });
        Self { benchmark, source }
    }

    /// Makes an estimate use the values that `forest` shows to occur, and vary those that share a code.
    pub fn with_forest(mut self, forest: &SourceForest) -> Self {
        if let RowSource::Estimated(estimators) = &mut self.source {
            // Quantizing the forest reports the error.
            let columns = forest.list_known_values(self.benchmark.get_schema()).unwrap_or_default();
            let features = view_features(self.benchmark);
            estimators.par_iter_mut().zip(columns).enumerate().for_each(
                |(index, (estimator, values))| {
                    let thresholds = forest.list_thresholds(index);
                    estimator.set_known_values(values, &thresholds, features.column(index));
                },
            );
        }
        self
    }

    /// Returns the texts of a categorical column's values, which are indexes. An index beyond them is
    /// a category whose text is not known.
    pub fn get_categories(&self, column_index: usize) -> Option<&'a [String]> {
        match self.source {
            RowSource::Stored(stored) => stored.categories[column_index].as_deref(),
            RowSource::Estimated(_) => {
                self.benchmark.get_schema().get_columns()[column_index].get_categories()
            }
        }
    }

    /// Returns whether the estimate shows `code` to hold several values in the column at `column_index`.
    pub fn is_code_shared(&self, column_index: usize, code: u16) -> bool {
        let RowSource::Estimated(estimators) = &self.source else { return false };
        let codes = estimators[column_index].shared_codes.as_ref();
        codes.is_some_and(|codes| codes.get_probability(code) >= MIN_SHARED_PROBABILITY)
    }

    /// Returns the rows at `row_indexes`. An estimated row depends only on the benchmark and its index.
    pub fn select_rows(&self, row_indexes: &[usize]) -> Array2<f64> {
        let fraction_count = self.benchmark.get_schema().get_fraction_count();
        let feature_count = self.benchmark.get_feature_count();
        let mut values = Vec::with_capacity(row_indexes.len() * feature_count);
        for &index in row_indexes {
            let range = index * feature_count..(index + 1) * feature_count;
            match &self.source {
                RowSource::Stored(stored) => {
                    values.extend(stored.value_bits[range].iter().copied().map(f64::from_bits));
                }
                RowSource::Estimated(estimators) => {
                    let mut rng = ChaCha8Rng::seed_from_u64(index as u64);
                    let mut fractions =
                        self.benchmark.get_fractions()[index * fraction_count..].iter();
                    for (&feature, estimator) in
                        self.benchmark.get_features()[range].iter().zip(estimators)
                    {
                        let fraction = estimator.column.has_fractions().then(|| fractions.next());
                        values.push(estimator.draw_value(
                            feature,
                            fraction.flatten().copied(),
                            &mut rng,
                        ));
                    }
                }
            }
        }
        Array2::from_shape_vec((row_indexes.len(), feature_count), values)
            .expect("rows are complete")
    }
}

/// Draws an original value uniformly from those that quantize to a given feature.
struct ColumnEstimator<'a> {
    column: &'a FeatureColumn,
    /// In format 1, whether the step is below 1 and every feature is a quantized integer, which is then exact.
    is_integer: bool,
    /// In format 1, the share of the features 0 that are filled missing values.
    missing_share: f64,
    known_values: KnownValues,
    shared_codes: Option<SharedCodes<'a>>,
}

impl<'a> ColumnEstimator<'a> {
    fn new(
        column: &'a FeatureColumn,
        features: ArrayView1<i16>,
        imputed_value: Option<f64>,
    ) -> Self {
        let mut estimator = Self {
            column,
            is_integer: false,
            missing_share: 0.0,
            known_values: KnownValues::new(),
            shared_codes: None,
        };
        if column.encoding != ColumnEncoding::Linear {
            return estimator;
        }
        estimator.is_integer = column.step < 1.0
            && features.iter().all(|&feature| {
                [0, MAX_FEATURE_MAGNITUDE].contains(&feature.abs())
                    || estimator.find_integer(feature).is_some()
            });
        // Filled values appear as an excess of 0 over its neighbours. They matter only to an imputer
        // whose value is not the centre.
        if imputed_value.is_some_and(|value| column.quantize_value(value) != 0) {
            let count_features = |magnitude| {
                features.iter().filter(|feature| feature.abs() == magnitude).count() as f64
            };
            estimator.missing_share = (1.0 - count_features(1) / 2.0 / count_features(0)).max(0.0);
        }
        estimator
    }

    /// Keeps the `values` of the codes that have far more `features` than their neighbours. The rows
    /// of other codes vary continuously, and lie on both sides of a threshold.
    fn set_known_values(
        &mut self,
        mut values: KnownValues,
        thresholds: &[f64],
        features: ArrayView1<i16>,
    ) {
        if self.column.get_categories().is_none() && !self.column.has_fractions() {
            let mut counts = vec![0; usize::from(MISSING_CODE) + 1];
            features.iter().for_each(|&feature| counts[usize::from(to_code(feature))] += 1);
            values.retain(|&code, _| {
                let index = usize::from(code);
                let end = (index + NEIGHBOUR_COUNT + 1).min(MISSING_CODE.into());
                let mut window = counts[index.saturating_sub(NEIGHBOUR_COUNT)..end].to_vec();
                window.sort_unstable();
                counts[index] > REPETITION_RATIO * window[window.len() / 2] + 1
            });
            if let ColumnEncoding::Numeric { knots, .. } = &self.column.encoding {
                self.shared_codes = Some(SharedCodes::new(knots, &counts, thresholds));
            }
        }
        self.known_values = values;
    }

    /// Returns a known value of `code`. With a `fraction`, it must be the cell's value as a float32.
    fn draw_known_value(
        &self,
        code: u16,
        fraction: Option<i16>,
        rng: &mut ChaCha8Rng,
    ) -> Option<f64> {
        let values = self.known_values.get(&code)?;
        let (Some(fraction), ColumnEncoding::Numeric { knots, .. }) =
            (fraction, &self.column.encoding)
        else {
            return Some(values[rng.random_range(0..values.len())]);
        };
        let [min, max] = [-1, 1]
            .map(|offset| knots.interpolate_value(code, fraction.saturating_add(offset)) as f32);
        values.iter().copied().find(|&value| (min..=max).contains(&(value as f32)))
    }

    fn find_integer(&self, feature: i16) -> Option<f64> {
        let value = (self.column.centre + self.column.step * f64::from(feature)).round();
        (self.column.quantize_value(value) == feature).then_some(value)
    }

    fn draw_value(&self, feature: i16, fraction: Option<i16>, rng: &mut ChaCha8Rng) -> f64 {
        let code = to_code(feature);
        // The quantizer also takes the known value or the decimal, so neither shows a changed row.
        let shared_codes = self.shared_codes.as_ref();
        let value = (shared_codes.and_then(|codes| codes.draw_value(code, rng)))
            .or_else(|| self.draw_known_value(code, fraction, rng))
            .or_else(|| shared_codes?.draw_main_value(code, rng));
        if let Some(value) = value {
            return value;
        }
        let knots = match &self.column.encoding {
            _ if code == MISSING_CODE => return f64::NAN,
            ColumnEncoding::Linear => return self.draw_linear_value(feature, rng),
            ColumnEncoding::Categorical(_) => return code.into(),
            ColumnEncoding::Numeric { knots, .. } => knots,
        };
        // A short decimal is exact in a column of such, and as good as a random value in any other.
        let decimal = self.column.decode_value(code);
        match fraction {
            Some(fraction) if self.column.encode_cell(decimal).1 == fraction => decimal,
            Some(fraction) => knots.interpolate_value(code, fraction),
            None if decimal != knots.interpolate_value(code, 0) => decimal,
            None => knots.interpolate_value(code, rng.random::<i16>() / 2),
        }
    }

    fn draw_linear_value(&self, feature: i16, rng: &mut ChaCha8Rng) -> f64 {
        if self.is_integer
            && let Some(value) = self.find_integer(feature)
        {
            value
        } else if feature == 0 && rng.random_bool(self.missing_share) {
            f64::NAN
        } else {
            self.column.centre
                + self.column.step * (f64::from(feature) + rng.random_range(-0.5..0.5))
        }
    }
}
