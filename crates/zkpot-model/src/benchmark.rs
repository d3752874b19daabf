//! The labelled rows on which models are scored.

use std::slice::ChunksExact;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};
use zkpot_files::FileFormat;

use crate::{
    FeatureSchema, MAX_FEATURE_COUNT, MAX_FEATURE_MAGNITUDE, MAX_ROW_COUNT, to_decoding_error,
};

/// An invalid [`Benchmark`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum BenchmarkError {
    #[error("expected 1 to {MAX_ROW_COUNT} rows, found {actual}")]
    RowCount { actual: usize },
    #[error("expected {expected} feature values, found {actual}")]
    ValueCount { expected: usize, actual: usize },
    #[error(
        "the feature value {value} at row index {row_index} exceeds {MAX_FEATURE_MAGNITUDE} in magnitude"
    )]
    FeatureRange { row_index: usize, value: i16 },
}

/// Quantized rows with their labels (`true` is the positive class).
#[derive(Clone, PartialEq, Eq, BorshSerialize)]
pub struct Benchmark {
    schema: FeatureSchema,
    salt: [u8; 32],
    features: Vec<i16>,
    labels: Vec<bool>,
    #[borsh(skip)]
    positive_count: usize,
    #[borsh(skip)]
    digest: [u8; 32],
}

impl Benchmark {
    /// The salt of a public benchmark. A holdout benchmark has a random salt, so that its digest
    /// reveals nothing about its rows.
    pub const PUBLIC_SALT: [u8; 32] = [0; 32];

    /// Validates the dimensions and the range of `features`, which is in row-major order.
    pub fn new(
        schema: FeatureSchema,
        salt: [u8; 32],
        features: Vec<i16>,
        labels: Vec<bool>,
    ) -> Result<Self, BenchmarkError> {
        if !(1..=MAX_ROW_COUNT).contains(&labels.len()) {
            return Err(BenchmarkError::RowCount { actual: labels.len() });
        }
        let expected = labels.len() * schema.get_feature_count();
        if features.len() != expected {
            return Err(BenchmarkError::ValueCount { expected, actual: features.len() });
        }
        let range = -MAX_FEATURE_MAGNITUDE..=MAX_FEATURE_MAGNITUDE;
        if let Some(index) = features.iter().position(|value| !range.contains(value)) {
            let row_index = index / schema.get_feature_count();
            return Err(BenchmarkError::FeatureRange { row_index, value: features[index] });
        }
        let positive_count = labels.iter().filter(|&&label| label).count();
        let mut benchmark =
            Self { schema, salt, features, labels, positive_count, digest: [0; 32] };
        benchmark.digest = benchmark.compute_digest();
        Ok(benchmark)
    }

    /// Hashes the rows in blocks, because a copy of a large benchmark would double its memory.
    fn compute_digest(&self) -> [u8; 32] {
        let mut hasher = Sha256::new_with_prefix(b"zkpot/benchmark/v1");
        hasher.update(self.schema.get_digest());
        hasher.update(self.salt);
        hasher.update((self.get_row_count() as u32).to_le_bytes());
        for block in self.features.chunks(1 << 12) {
            hasher.update(block.iter().flat_map(|value| value.to_le_bytes()).collect::<Vec<_>>());
        }
        hasher.update(self.labels.iter().map(|&label| u8::from(label)).collect::<Vec<_>>());
        hasher.finalize().into()
    }

    /// Returns the digest of the schema, the salt, the features and the labels.
    pub fn get_digest(&self) -> [u8; 32] {
        self.digest
    }

    /// Returns the schema by which the rows were quantized.
    pub fn get_schema(&self) -> &FeatureSchema {
        &self.schema
    }

    /// Returns whether this is a holdout benchmark.
    pub fn is_salted(&self) -> bool {
        self.salt != Self::PUBLIC_SALT
    }

    /// Returns the number of rows.
    pub fn get_row_count(&self) -> usize {
        self.labels.len()
    }

    /// Returns the number of features in a row.
    pub fn get_feature_count(&self) -> usize {
        self.schema.get_feature_count()
    }

    /// Returns the number of rows with a positive label.
    pub fn get_positive_count(&self) -> usize {
        self.positive_count
    }

    /// Returns the number of rows with a negative label.
    pub fn get_negative_count(&self) -> usize {
        self.get_row_count() - self.positive_count
    }

    /// Returns all features in row-major order.
    pub fn get_features(&self) -> &[i16] {
        &self.features
    }

    /// Returns the label of each row.
    pub fn get_labels(&self) -> &[bool] {
        &self.labels
    }

    /// Iterates over the features of each row.
    pub fn iter_rows(&self) -> ChunksExact<'_, i16> {
        self.features.chunks_exact(self.get_feature_count())
    }
}

/// Omits the salt and the rows, which are secret until a holdout benchmark is released.
impl fmt::Debug for Benchmark {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Benchmark")
            .field("row_count", &self.get_row_count())
            .field("feature_count", &self.get_feature_count())
            .finish_non_exhaustive()
    }
}

impl BorshDeserialize for Benchmark {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (schema, salt, features, labels) = BorshDeserialize::deserialize_reader(reader)?;
        Self::new(schema, salt, features, labels).map_err(to_decoding_error)
    }
}

impl FileFormat for Benchmark {
    const NAME: &'static str = "benchmark";
    const MAGIC: [u8; 8] = *b"ZKPOTBEN";
    const MAX_LENGTH: u64 = (MAX_ROW_COUNT * (2 * MAX_FEATURE_COUNT + 1) + (1 << 16)) as u64;
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FeatureColumn;

    fn build_benchmark(salt: u8, value: i16, label: bool) -> Result<Benchmark, BenchmarkError> {
        let column = FeatureColumn { name: "a".into(), centre: 0.0, step: 1.0 };
        let schema = FeatureSchema::new(vec![column], "label".into()).unwrap();
        Benchmark::new(schema, [salt; 32], vec![7, value], vec![false, label])
    }

    #[test]
    fn file_round_trip_preserves_digest() {
        let benchmark = build_benchmark(3, -8191, true).unwrap();
        assert_eq!(Benchmark::decode_file(&benchmark.encode_file()).unwrap(), benchmark);
    }

    #[test]
    fn digest_covers_salt_both_feature_bytes_and_labels() {
        let digests = [(0, 1, true), (1, 1, true), (0, 2, true), (0, 257, true), (0, 1, false)]
            .map(|(salt, value, label)| build_benchmark(salt, value, label).unwrap().get_digest());
        assert_eq!(std::collections::BTreeSet::from(digests).len(), digests.len());
    }

    #[test]
    fn rejects_feature_out_of_range() {
        let expected = BenchmarkError::FeatureRange { row_index: 1, value: -8192 };
        assert_eq!(build_benchmark(0, -8192, true), Err(expected));
    }
}
