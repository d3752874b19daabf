//! The errors of imports.

use zkpot_files::FileErrorKind;
use zkpot_ledger::{BenchmarkDigest, Digest};
use zkpot_model::BenchmarkError;

/// Why a benchmark was not stored.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ImportError {
    #[error(transparent)]
    Malformed(FileErrorKind),
    #[error("the file is benchmark {actual}, expected {expected}")]
    WrongDigest { expected: BenchmarkDigest, actual: BenchmarkDigest },
    #[error("the benchmark has feature schema {actual}, but the configuration has {expected}")]
    WrongSchema { expected: Digest, actual: Digest },
    #[error(transparent)]
    UnsupportedSize(BenchmarkError),
    #[error("the benchmark is a holdout that is not scheduled or announced")]
    UnscheduledHoldout,
    #[error("the holdout was withdrawn, overtaken or replaced before the end of its upload")]
    LeftQueue,
    #[error(
        "the curator has already stored {count} unscheduled benchmarks of schema {schema_digest}"
    )]
    TooManyUnscheduled { count: usize, schema_digest: Digest },
    #[error(
        "the validator has {available_length} free bytes and keeps {reserve} for its log, so {length} \
         more bytes of a benchmark do not fit"
    )]
    NoDiskSpace { length: u64, available_length: u64, reserve: u64 },
    #[error("the validator cannot write to its data directory")]
    WriteFailed,
}
