//! Generated rows that compress like a real table of hundreds of columns.
//!
//! A few columns are dense, and predict the label. The others come in groups, each of which is either
//! missing from a row, or has small counts that are mostly zero.

use rand::{Rng, RngExt};
use zkpot_model::{Benchmark, FeatureColumn, FeatureSchema, MISSING_CODE, to_feature};
use zkpot_tables::QuantizedDataset;
use zkpot_train::SyntheticPopulation;

const DENSE_COLUMN_COUNT: usize = 16;
const GROUP_LENGTH: usize = 32;
const MISSING_GROUP_SHARE: f64 = 0.4;
/// It is chosen so that 433 columns compress a little under 12 times.
const NONZERO_SHARE: f64 = 0.061;
const MAX_COUNT: i16 = 3;

pub struct SparsePopulation {
    dense_columns: SyntheticPopulation,
    schema: FeatureSchema,
}

impl SparsePopulation {
    pub fn new(seed: u64, feature_count: usize) -> anyhow::Result<Self> {
        let dense_columns = SyntheticPopulation::new(seed, feature_count.min(DENSE_COLUMN_COUNT))?;
        let mut columns = dense_columns.get_schema().get_columns().to_vec();
        let create_column = |index| FeatureColumn::new_numeric(format!("count_{index}"), 0.0, 1.0);
        columns.extend((columns.len()..feature_count).map(create_column));
        Ok(Self { dense_columns, schema: FeatureSchema::new(columns, "is_fraud".into())? })
    }

    /// Each `index` has independent rows.
    pub fn generate_benchmark(
        &self,
        index: u32,
        row_count: usize,
        salt: [u8; 32],
        rng: &mut impl Rng,
    ) -> anyhow::Result<Benchmark> {
        let dense = self.dense_columns.generate_benchmark(index, row_count, salt)?;
        let (features, labels) = (self.add_sparse_columns(&dense, rng), dense.get_labels().into());
        Ok(Benchmark::new(self.schema.clone(), salt, features, labels)?)
    }

    /// Returns the rows that the banks draw their private rows from.
    pub fn generate_training_rows(
        &self,
        row_count: usize,
        rng: &mut impl Rng,
    ) -> anyhow::Result<QuantizedDataset> {
        let dense =
            self.dense_columns.generate_benchmark(u32::MAX, row_count, Benchmark::PUBLIC_SALT)?;
        let shape = (row_count, self.schema.get_feature_count());
        Ok(QuantizedDataset {
            schema: self.schema.clone(),
            features: ndarray::Array2::from_shape_vec(shape, self.add_sparse_columns(&dense, rng))?,
            labels: dense.get_labels().into(),
        })
    }

    fn add_sparse_columns(&self, dense: &Benchmark, rng: &mut impl Rng) -> Vec<i16> {
        let feature_count = self.schema.get_feature_count();
        let mut features = vec![0; dense.get_row_count() * feature_count];
        for (row, dense_row) in features.chunks_mut(feature_count).zip(dense.iter_rows()) {
            let (dense_part, sparse_part) = row.split_at_mut(dense_row.len());
            dense_part.copy_from_slice(dense_row);
            for group in sparse_part.chunks_mut(GROUP_LENGTH) {
                if rng.random_bool(MISSING_GROUP_SHARE) {
                    group.fill(to_feature(MISSING_CODE));
                    continue;
                }
                for value in group {
                    if rng.random_bool(NONZERO_SHARE) {
                        *value = rng.random_range(1..=MAX_COUNT);
                    }
                }
            }
        }
        features
    }
}

#[cfg(test)]
mod tests {
    use zkpot_files::FileFormat;

    use super::*;
    use crate::scenario::create_rng;

    /// The first chunk of 500,000 rows has as many as this whole benchmark.
    #[test]
    fn rows_of_433_columns_compress_between_11_and_12_times() {
        let (population, rng) = (SparsePopulation::new(1, 433).unwrap(), &mut create_rng(1, "", 0));
        let chunk = population.generate_benchmark(1, 15_625, [1; 32], rng).unwrap().encode_file();
        let ratio = chunk.len() as f64 / zstd::bulk::compress(&chunk, 9).unwrap().len() as f64;
        assert!((11.0..12.0).contains(&ratio), "{ratio}");
    }
}
