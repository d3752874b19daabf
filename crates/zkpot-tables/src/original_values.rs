//! The values of a benchmark before quantization, which are stored beside it.

use std::ops::Range;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use ndarray::Array2;
use zkpot_files::{Access, FileError, FileFormat};
use zkpot_model::{Benchmark, MAX_FEATURE_COUNT, MAX_ROW_COUNT};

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

    /// Returns the values of the cells with the row-major indexes `range`.
    pub fn iter_values(&self, range: Range<usize>) -> impl Iterator<Item = f64> {
        self.value_bits[range].iter().copied().map(f64::from_bits)
    }

    /// Returns the texts that the values of a categorical column index.
    pub fn get_categories(&self, column_index: usize) -> Option<&[String]> {
        self.categories[column_index].as_deref()
    }
}

impl FileFormat for OriginalValues {
    const NAME: &'static str = "original values";
    const MAGIC: [u8; 8] = *b"ZKPOTORG";
    const MAX_LENGTH: u64 =
        (MAX_ROW_COUNT * MAX_FEATURE_COUNT * size_of::<f64>() + (1 << 30)) as u64;
    const ACCESS: Access = Access::OwnerOnly;
}
