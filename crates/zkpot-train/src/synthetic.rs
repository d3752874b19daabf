//! Generated card transactions for demonstrations, workloads and tests.
//!
//! A legitimate row is a vector of correlated normal variables. A fraud is shifted along one of
//! several patterns. The benchmark has every pattern equally often, while each bank has its own
//! mixture, row count and share of unreported frauds, so that the banks' scores differ.

use std::num::NonZeroU32;

use ndarray::{Array1, Array2};
use rand::distr::weighted::WeightedIndex;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;
use zkpot_model::{Benchmark, BenchmarkError, FeatureSchema, MAX_FEATURE_COUNT, SchemaError};
use zkpot_tables::Dataset;

use crate::forest::{ForestSize, train_forest};
use crate::model_file::ModelFile;
use crate::threshold::Threshold;
use crate::trainer::{ClassWeight, TrainError, TrainingOptions, train_model};

const PATTERN_COUNT: usize = 8;
const BENCHMARK_FRAUD_RATE: f64 = 0.05;
const SCHEMA_ROW_COUNT: usize = 4096;
/// Few enough that a bank's model trains in milliseconds.
const BANK_STEP_COUNT: usize = 100;

/// The independent random streams of one seed.
#[derive(Clone, Copy)]
enum Stream {
    Distribution,
    Schema,
    Benchmark,
    Bank,
}

/// The distribution of transactions that a seed determines, with its feature schema.
#[derive(Clone, Debug)]
pub struct SyntheticPopulation {
    distribution: TransactionDistribution,
    schema: FeatureSchema,
}

impl SyntheticPopulation {
    /// Creates the population of `seed`, with 1 to 1,024 features.
    pub fn new(seed: u64, feature_count: usize) -> Result<Self, SchemaError> {
        if !(1..=MAX_FEATURE_COUNT).contains(&feature_count) {
            return Err(SchemaError::FeatureCount { actual: feature_count });
        }
        let distribution = TransactionDistribution::new(seed, feature_count);
        let sample = distribution.generate_public_rows(Stream::Schema, 0, SCHEMA_ROW_COUNT);
        let schema = sample.fit_schema().expect("generated columns are finite and uniquely named");
        Ok(Self { distribution, schema })
    }

    /// Returns the schema of all of this population's benchmarks and models.
    pub fn get_schema(&self) -> &FeatureSchema {
        &self.schema
    }

    /// Returns the rows of a benchmark in their original units. Each index has independent rows.
    pub fn generate_benchmark_rows(&self, benchmark_index: u32, row_count: usize) -> Dataset {
        self.distribution.generate_public_rows(Stream::Benchmark, benchmark_index, row_count)
    }

    /// Returns a benchmark. `salt` is [`Benchmark::PUBLIC_SALT`] or a holdout salt.
    pub fn generate_benchmark(
        &self,
        benchmark_index: u32,
        row_count: usize,
        salt: [u8; 32],
    ) -> Result<Benchmark, BenchmarkError> {
        if row_count > zkpot_model::MAX_ROW_COUNT {
            return Err(BenchmarkError::RowCount { actual: row_count });
        }
        let rows = self.generate_benchmark_rows(benchmark_index, row_count);
        rows.to_benchmark(&self.schema, salt)
    }

    /// Returns a bank's private rows: 1,000 to 4,000, for every 64 features.
    pub fn generate_bank_rows(&self, bank_index: u32) -> Dataset {
        let mut rng = create_rng(self.distribution.seed, Stream::Bank, bank_index);
        let row_count =
            rng.random_range(1000..=4000) * self.schema.get_feature_count().div_ceil(64);
        let mixture = Mixture {
            fraud_rate: rng.random_range(0.04..0.08),
            unreported_share: rng.random_range(0.0..0.2),
            pattern_weights: std::array::from_fn(|_| rng.random_range(0.1f64..1.0).powi(2)),
        };
        self.distribution.generate_rows(&mixture, row_count, &mut rng)
    }

    /// Trains and quantizes a model on a bank's private rows. The weights depend only on the
    /// arguments and the processor type; the blinding seed is random.
    pub fn train_bank_model(
        &self,
        bank_index: u32,
        hidden_widths: &[usize],
        training_seed: u64,
    ) -> Result<ModelFile, TrainError> {
        let rows = self.generate_bank_rows(bank_index).quantize_rows(&self.schema);
        let epoch_count =
            (BANK_STEP_COUNT * crate::trainer::BATCH_SIZE).div_ceil(rows.labels.len());
        let options = TrainingOptions {
            hidden_widths: hidden_widths.to_vec(),
            class_weight: ClassWeight::Ratio(1.0),
            epoch_count: NonZeroU32::new(epoch_count as u32),
            seed: training_seed ^ u64::from(bank_index) << 32,
        };
        Ok(ModelFile::create(train_model(&rows, &options)?, &self.schema))
    }

    /// Trains and quantizes a forest on a bank's private rows. Each `class_weight` gives other trees.
    pub fn train_bank_forest(
        &self,
        bank_index: u32,
        size: ForestSize,
        class_weight: ClassWeight,
    ) -> Result<ModelFile, TrainError> {
        let rows = self.generate_bank_rows(bank_index).quantize_rows(&self.schema);
        let forest = train_forest(&rows, &self.schema, size, class_weight, Threshold::default())?;
        Ok(ModelFile::from_source(forest, &self.schema)
            .expect("a forest on numbers fits the shape of its size"))
    }
}

/// How the frauds of one data set are drawn.
struct Mixture {
    fraud_rate: f64,
    /// The share of frauds that are labelled legitimate.
    unreported_share: f64,
    pattern_weights: [f64; PATTERN_COUNT],
}

#[derive(Clone, Debug)]
struct TransactionDistribution {
    seed: u64,
    /// Each feature's loading on the factor that all features of a row share.
    loadings: Array1<f64>,
    /// The mean of each fraud pattern.
    patterns: Vec<Array1<f64>>,
}

impl TransactionDistribution {
    fn new(seed: u64, feature_count: usize) -> Self {
        let mut rng = create_rng(seed, Stream::Distribution, 0);
        let loadings = Array1::from_shape_simple_fn(feature_count, || rng.random_range(-0.5..0.5));
        // A direction that all patterns share lets a linear model beat the constant classifier.
        let signs =
            Array1::from_shape_fn(feature_count, |index| if index % 2 == 0 { 1.0 } else { -1.0 });
        let patterns = (0..PATTERN_COUNT).map(|_| {
            let direction = signs.mapv(|sign| sign * rng.random_range(0.1f64..1.0).powi(6));
            &direction * (rng.random_range(4.0..6.0) / direction.dot(&direction).sqrt())
        });
        Self { seed, loadings, patterns: patterns.collect() }
    }

    fn generate_public_rows(&self, stream: Stream, index: u32, row_count: usize) -> Dataset {
        let mixture = Mixture {
            fraud_rate: BENCHMARK_FRAUD_RATE,
            unreported_share: 0.0,
            pattern_weights: [1.0; PATTERN_COUNT],
        };
        self.generate_rows(&mixture, row_count, &mut create_rng(self.seed, stream, index))
    }

    fn generate_rows(&self, mixture: &Mixture, row_count: usize, rng: &mut ChaCha8Rng) -> Dataset {
        let fraud_count = (row_count as f64 * mixture.fraud_rate).ceil() as usize;
        let mut labels: Vec<bool> = (0..row_count).map(|index| index < fraud_count).collect();
        labels.shuffle(rng);
        let pattern_indexes =
            WeightedIndex::new(mixture.pattern_weights).expect("weights are positive");
        let mut features = Array2::zeros((row_count, self.loadings.len()));
        for (mut row, label) in features.rows_mut().into_iter().zip(&mut labels) {
            let factor: f64 = rng.sample(StandardNormal);
            row.zip_mut_with(&self.loadings, |value, loading| {
                *value = factor * loading + rng.sample::<f64, _>(StandardNormal);
            });
            if *label {
                row += &self.patterns[rng.sample(&pattern_indexes)];
                *label = !rng.random_bool(mixture.unreported_share);
            }
            // The first feature is a log-normal amount in a currency with two decimals.
            row[0] = ((3.5 + 0.5 * row[0]).exp() * 100.0).round() / 100.0;
        }
        let signal_names = (1..self.loadings.len()).map(|index| format!("signal_{index}"));
        let feature_names = ["amount".to_owned()].into_iter().chain(signal_names).collect();
        let categories = vec![None; self.loadings.len()];
        Dataset {
            feature_names,
            label_name: "is_fraud".into(),
            features,
            categories,
            fills_missing_values: false,
            labels,
        }
    }
}

fn create_rng(seed: u64, stream: Stream, index: u32) -> ChaCha8Rng {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream((stream as u64) << 32 | u64::from(index));
    rng
}
