//! The rows of a scenario: generated from its seed, or read from the workload's CSV files.

use anyhow::ensure;
use rand::{Rng, RngExt};
use sha2::{Digest, Sha256};
use zkpot_model::Benchmark;
use zkpot_tables::{QuantizedDataset, TableOptions, read_dataset, read_quantized_dataset};
use zkpot_train::{
    ClassWeight, ModelFile, SyntheticPopulation, Threshold, TrainingOptions, train_forest,
    train_model,
};

use crate::model_kind::ModelKind;
use crate::scenario::create_rng;
use crate::sparse_rows::SparsePopulation;
use crate::workload::{DataFiles, Workload};

/// A bank trains on one in this many rows of each class of the training file.
const SAMPLING_DIVISOR: usize = 10;
/// The generated rows that stand for that file if the rows are sparse.
const SPARSE_TRAINING_ROW_COUNT: usize = 50_000;

/// The source of the benchmarks and of the banks' private rows.
#[allow(clippy::large_enum_variant, reason = "a scenario has one")]
pub enum Population {
    Synthetic {
        population: SyntheticPopulation,
        row_count: usize,
    },
    Files {
        benchmark: Box<Benchmark>,
        training_rows: QuantizedDataset,
        seed: u64,
        name: String,
    },
    Sparse {
        population: SparsePopulation,
        row_count: usize,
        training_rows: QuantizedDataset,
        seed: u64,
    },
}

impl Population {
    pub fn new(workload: &Workload) -> anyhow::Result<Self> {
        let &Workload { seed, benchmark_rows: row_count, feature_count, .. } = workload;
        if workload.has_sparse_rows {
            ensure!(workload.data.is_none(), "[data] replaces sparse_rows");
            let (population, rng) =
                (SparsePopulation::new(seed, feature_count)?, &mut create_rng(seed, "sparse", 0));
            let training_rows =
                population.generate_training_rows(SPARSE_TRAINING_ROW_COUNT, rng)?;
            return Ok(Self::Sparse { population, row_count, training_rows, seed });
        }
        let Some(DataFiles { benchmark: path, training, label_column }) = &workload.data else {
            let population = SyntheticPopulation::new(seed, feature_count)?;
            return Ok(Self::Synthetic { population, row_count });
        };
        let options = TableOptions::default();
        let (rows, _) = read_dataset(path, label_column, &options)?;
        let (actual, expected) = (rows.features.dim(), (row_count, feature_count));
        ensure!(
            actual == expected,
            "{} has {actual:?} rows and features, but benchmark_rows and feature_count are \
             {expected:?}",
            path.display()
        );
        let schema = rows.fit_schema()?;
        let (training_rows, _) = read_quantized_dataset(training, &schema, label_column, &options)?;
        let benchmark = rows.to_benchmark(&schema, Benchmark::PUBLIC_SALT)?;
        let mut hasher = Sha256::new_with_prefix(schema.get_digest());
        training_rows.features.for_each(|value| hasher.update(value.to_le_bytes()));
        training_rows.labels.iter().for_each(|&label| hasher.update([label.into()]));
        let name = hex::encode(hasher.finalize());
        Ok(Self::Files { benchmark: benchmark.into(), training_rows, seed, name })
    }

    /// Returns a name that, with the seed, determines the banks' private rows.
    pub fn get_cache_name(&self) -> String {
        match self {
            Self::Synthetic { population, .. } => {
                format!("synthetic-{}", population.get_schema().get_feature_count())
            }
            Self::Files { name, .. } => name.clone(),
            Self::Sparse { training_rows, .. } => {
                format!("sparse-{}", training_rows.schema.get_feature_count())
            }
        }
    }

    pub fn create_public_benchmark(&self) -> anyhow::Result<Benchmark> {
        match self {
            Self::Synthetic { population, row_count } => {
                Ok(population.generate_benchmark(0, *row_count, Benchmark::PUBLIC_SALT)?)
            }
            Self::Files { benchmark, .. } => Ok(Benchmark::clone(benchmark)),
            Self::Sparse { population, row_count, seed, .. } => {
                let rng = &mut create_rng(*seed, "sparse", 1);
                population.generate_benchmark(0, *row_count, Benchmark::PUBLIC_SALT, rng)
            }
        }
    }

    /// Returns newly generated rows, or rows of the benchmark file drawn with replacement.
    pub fn create_holdout(
        &self,
        index: u32,
        row_count: usize,
        mut rng: impl Rng,
    ) -> anyhow::Result<Benchmark> {
        let salt = rng.random();
        Ok(match self {
            Self::Synthetic { population, .. } => {
                population.generate_benchmark(index + 1, row_count, salt)?
            }
            Self::Sparse { population, .. } => {
                population.generate_benchmark(index + 1, row_count, salt, &mut rng)?
            }
            Self::Files { benchmark, .. } => {
                let rows = Vec::from_iter(benchmark.iter_rows().zip(benchmark.get_labels()));
                let draws = (0..row_count).map(|_| rows[rng.random_range(0..rows.len())]);
                let (features, labels): (Vec<_>, Vec<bool>) = draws.unzip();
                Benchmark::new(benchmark.get_schema().clone(), salt, features.concat(), labels)?
            }
        })
    }

    /// Trains a model on the private rows of `bank`. Each `variant` has other weights.
    pub fn train_model(
        &self,
        bank: u32,
        kind: &ModelKind,
        variant: u64,
    ) -> anyhow::Result<ModelFile> {
        // Training a forest draws no random number.
        let forest_weight = ClassWeight::Ratio(1.0 + (variant % 64) as f32 / 16.0);
        match self {
            Self::Synthetic { population, .. } => Ok(match kind {
                ModelKind::Network(widths) => population.train_bank_model(bank, widths, variant)?,
                &ModelKind::Forest(size) => {
                    population.train_bank_forest(bank, size, forest_weight)?
                }
            }),
            Self::Files { training_rows, seed, .. } | Self::Sparse { training_rows, seed, .. } => {
                let mut rng = create_rng(*seed, "training rows", bank.into());
                let rows = training_rows.sample_rows(SAMPLING_DIVISOR, &mut rng);
                let schema = &training_rows.schema;
                let hidden_widths = match kind {
                    ModelKind::Network(widths) => widths.clone(),
                    &ModelKind::Forest(size) => {
                        let forest =
                            train_forest(&rows, schema, size, forest_weight, Threshold::default())?;
                        return Ok(ModelFile::from_source(forest, schema)?);
                    }
                };
                let options = TrainingOptions {
                    hidden_widths,
                    class_weight: ClassWeight::Ratio(1.0),
                    epoch_count: None,
                    seed: rng.random::<u64>() ^ variant,
                };
                Ok(ModelFile::create(train_model(&rows, &options)?, schema))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use super::*;
    use crate::workload::tests::parse_workload;

    #[test]
    fn reads_the_rows_of_files_and_trains_each_bank_on_its_own_sample() {
        let directory = tempfile::tempdir().unwrap();
        let source = SyntheticPopulation::new(1, 4).unwrap();
        let (benchmark, training) = (directory.path().join("b"), directory.path().join("t"));
        let rows = source.generate_benchmark_rows(0, 64);
        rows.write_csv(File::create(&benchmark).unwrap()).unwrap();
        source.generate_bank_rows(0).write_csv(File::create(&training).unwrap()).unwrap();
        let mut workload = parse_workload("").unwrap();
        workload.data = Some(DataFiles { benchmark, training, label_column: rows.label_name });

        let population = Population::new(&workload).unwrap();
        assert_eq!(population.create_public_benchmark().unwrap().get_labels(), rows.labels);
        let train = |bank| {
            population
                .train_model(bank, &ModelKind::Network(vec![4]), 0)
                .unwrap()
                .into_private_model()
                .model
                .clone()
        };
        assert_eq!(train(0), train(0));
        assert_ne!(train(0), train(1));

        workload.benchmark_rows = 65;
        let message = Population::new(&workload).err().unwrap().to_string();
        assert!(message.contains("has (64, 4) rows and features"), "{message}");
    }
}
