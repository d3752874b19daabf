//! The rows of a benchmark before quantization: from its stored values, or estimated from its codes.

use ndarray::{Array2, ArrayView1};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use zkpot_model::{
    Benchmark, ColumnEncoding, FeatureColumn, FeatureSchema, MAX_FEATURE_MAGNITUDE, MISSING_CODE,
    to_code,
};
use zkpot_tables::{OriginalValues, view_features};

use crate::shared_codes::{KnownValues, SharedCodes};

/// The codes on each side of a code whose numbers of rows show whether its own rows share a value.
const NEIGHBOUR_COUNT: usize = 8;
/// They do if they exceed this multiple of the neighbours' median, plus one.
const REPETITION_RATIO: usize = 3;
/// A code counts as shared if the estimate gives this share of its rows another than its main value.
const MIN_SHARED_PROBABILITY: f64 = 0.5;

/// The rows of a benchmark in their original units.
pub struct OriginalRows<'a> {
    benchmark: &'a Benchmark,
    source: RowSource<'a>,
}

enum RowSource<'a> {
    Stored(&'a OriginalValues),
    Estimated(Vec<ColumnEstimator<'a>>),
}

impl<'a> OriginalRows<'a> {
    /// Reads `values`, or else estimates them.
    pub fn new(benchmark: &'a Benchmark, values: Option<&'a OriginalValues>) -> Self {
        Self::with_imputer(benchmark, values, |_| None)
    }

    /// Like [`Self::new`], for a model that replaces a missing value of a column by `get_imputed_value`.
    pub(crate) fn with_imputer(
        benchmark: &'a Benchmark,
        values: Option<&'a OriginalValues>,
        get_imputed_value: impl Fn(usize) -> Option<f64> + Sync,
    ) -> Self {
        let source = values.map(RowSource::Stored).unwrap_or_else(|| {
            let columns = benchmark.get_schema().get_columns().par_iter().enumerate();
            let estimators = columns.map(|(index, column)| {
                let imputed_value = get_imputed_value(index);
                ColumnEstimator::new(column, view_features(benchmark).column(index), imputed_value)
            });
            RowSource::Estimated(estimators.collect())
        });
        Self { benchmark, source }
    }

    /// Makes an estimate use the values that `list_known_values` returns for each column, and vary those
    /// that share a code around the column's thresholds.
    pub(crate) fn with_known_values(
        mut self,
        list_known_values: impl FnOnce(&FeatureSchema) -> Vec<KnownValues>,
        list_thresholds: impl Fn(usize) -> Vec<f64> + Sync,
    ) -> Self {
        if let RowSource::Estimated(estimators) = &mut self.source {
            let columns = list_known_values(self.benchmark.get_schema());
            let features = view_features(self.benchmark);
            estimators.par_iter_mut().zip(columns).enumerate().for_each(
                |(index, (estimator, values))| {
                    let thresholds = list_thresholds(index);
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
            RowSource::Stored(stored) => stored.get_categories(column_index),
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
                    values.extend(stored.iter_values(range));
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
