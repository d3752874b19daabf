//! The commitments to a benchmark that proofs of version 3 open. Section 5.1 of the specification.
//!
//! A table is a list of series, each of which has one integer for each benchmark row. Benchmark row
//! `i` of series `s` is in column `i >> block_bits` of table row `(s << block_bits) + i % 2^block_bits`.

mod check;
mod combination;
mod commitment;
mod form;
mod input_strips;
mod kind;
mod layout;
mod set;

use std::fmt;
use std::sync::OnceLock;

use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::Identity;
use zkpot_model::Benchmark;
use zkpot_simd::{Backend, PointList};

use self::check::find_false_table;
pub(crate) use self::form::{TableForm, fold_eq, list_digit_factors};
pub(crate) use self::input_strips::InputCache;
pub use self::kind::TableKind;
pub(crate) use self::layout::{DIGIT_WIDTHS, SERIES_PER_FEATURE, TableLayout};
pub(crate) use self::set::TableSet;
use crate::layout::ELEMENT_LENGTH;
use crate::self_test::has_vector_backend;

/// Starts an encoding, before the benchmark's digest and the kind's tag.
const MAGIC: &[u8; 14] = b"zkpot/table/v1";
const HEADER_LENGTH: usize = MAGIC.len() + 32 + 1;

/// A table is absent or cannot be used. This says nothing about any proof.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum TableError {
    #[error("the benchmark's table `{0}` has not been supplied")]
    Missing(TableKind),
    #[error("the benchmark's schema admits no model that opens the table `{0}`")]
    UnsupportedKind(TableKind),
    #[error(
        "expected a table of benchmark {}, found one of benchmark {}",
        hex::encode(expected),
        hex::encode(actual)
    )]
    BenchmarkMismatch { expected: [u8; 32], actual: [u8; 32] },
    #[error("the bytes do not start with the header of the table `{0}`")]
    InvalidHeader(TableKind),
    #[error("expected a table of {expected} bytes, found {actual}")]
    Length { expected: usize, actual: usize },
    #[error("the table `{0}` does not commit to the benchmark's rows")]
    RowMismatch(TableKind),
}

/// The unblinded Pedersen commitments to the rows of one table of one benchmark.
///
/// Every value was computed from the benchmark's rows or checked against them. It does not hide the
/// rows, so it must be kept as confidential as they are.
pub struct BenchmarkTable {
    benchmark_digest: [u8; 32],
    layout: TableLayout,
    rows: Vec<CompressedRistretto>,
    points: OnceLock<PointList>,
    /// Whether dalek has accepted `rows`, once it has checked them.
    dalek_verdict: OnceLock<bool>,
}

impl BenchmarkTable {
    /// The most bytes that [`encode`](Self::encode) returns for any table: about 4 MiB.
    pub const MAX_ENCODED_LENGTH: usize = HEADER_LENGTH + (ELEMENT_LENGTH << 17);

    /// Returns the length of the encoding of [`TableKind::Codes`] for a benchmark of these dimensions.
    pub fn compute_codes_length(row_count: usize, feature_count: usize) -> usize {
        let layout = TableLayout::new(TableKind::Codes, row_count, feature_count);
        HEADER_LENGTH + ELEMENT_LENGTH * layout.count_rows()
    }

    /// Computes the table of `kind`, on the current rayon pool.
    pub fn compute(benchmark: &Benchmark, kind: TableKind) -> Result<Self, TableError> {
        Ok(Self::compute_many(benchmark, &[kind])?.remove(0))
    }

    /// Computes the table of each of `kinds`, on the current rayon pool. Series that several tables
    /// have are committed once.
    pub fn compute_many(
        benchmark: &Benchmark,
        kinds: &[TableKind],
    ) -> Result<Vec<Self>, TableError> {
        let layouts = kinds.iter().map(|&kind| TableLayout::from_benchmark(kind, benchmark));
        let layouts = layouts.collect::<Result<Vec<_>, _>>()?;
        let tables = commitment::commit_tables(benchmark, &layouts).into_iter().zip(layouts);
        Ok(tables
            .map(|(rows, layout)| Self::from_unchecked_rows(benchmark, layout, rows))
            .collect())
    }

    /// Returns the header and the commitments. Equal tables have equal encodings.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = [MAGIC, &self.benchmark_digest[..], &[self.get_kind().get_tag()]].concat();
        bytes.extend(self.rows.iter().flat_map(CompressedRistretto::as_bytes));
        bytes
    }

    /// Returns the table of `kind` if `bytes` is its encoding, from any source. It checks every
    /// commitment against the rows of `benchmark`, on the current rayon pool.
    pub fn decode(
        benchmark: &Benchmark,
        kind: TableKind,
        bytes: &[u8],
    ) -> Result<Self, TableError> {
        Ok(Self::decode_many(benchmark, &[(kind, bytes)])?.remove(0))
    }

    /// Equals [`decode`](Self::decode) for each of `encodings`, and checks shared series once.
    pub fn decode_many(
        benchmark: &Benchmark,
        encodings: &[(TableKind, &[u8])],
    ) -> Result<Vec<Self>, TableError> {
        let tables =
            encodings.iter().map(|&(kind, bytes)| Self::decode_unchecked(benchmark, kind, bytes));
        let tables = tables.collect::<Result<Vec<_>, _>>()?;
        let references = Vec::from_iter(&tables);
        if !has_vector_backend() {
            Self::check_on_dalek(benchmark, &references)?;
        } else if let Some(table) =
            find_false_table(benchmark, &references, |c| c.holds_on_vectors())
        {
            return Err(TableError::RowMismatch(table.get_kind()));
        }
        Ok(tables)
    }

    /// Returns the digest of the benchmark that this table commits to.
    pub fn get_benchmark_digest(&self) -> [u8; 32] {
        self.benchmark_digest
    }

    /// Returns which series this table has.
    pub fn get_kind(&self) -> TableKind {
        self.layout.kind
    }

    /// Checks the header and the length, but no commitment.
    pub(crate) fn decode_unchecked(
        benchmark: &Benchmark,
        kind: TableKind,
        bytes: &[u8],
    ) -> Result<Self, TableError> {
        let layout = TableLayout::from_benchmark(kind, benchmark)?;
        let parse_header = || {
            let (digest, remainder) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
            Some((*digest, remainder.strip_prefix(&[kind.get_tag()])?))
        };
        let (benchmark_digest, body) = parse_header().ok_or(TableError::InvalidHeader(kind))?;
        let empty_table = Self::from_unchecked_rows(benchmark, layout, Vec::new());
        let mut table = Self { benchmark_digest, ..empty_table };
        table.check_digest(benchmark)?;
        let expected = HEADER_LENGTH + ELEMENT_LENGTH * layout.count_rows();
        if bytes.len() != expected {
            return Err(TableError::Length { expected, actual: bytes.len() });
        }
        table.rows = body.as_chunks().0.iter().copied().map(CompressedRistretto).collect();
        Ok(table)
    }

    /// Checks those of `tables` that dalek has not checked. Concurrent first calls each check them,
    /// because a thread that waits inside rayon could steal a job that waits for it.
    pub(crate) fn check_on_dalek(
        benchmark: &Benchmark,
        tables: &[&Self],
    ) -> Result<(), TableError> {
        tables.iter().try_for_each(|table| table.check_digest(benchmark))?;
        let mut false_table =
            tables.iter().copied().find(|t| t.dalek_verdict.get() == Some(&false));
        let mut unchecked = tables.to_vec();
        unchecked.retain(|table| table.dalek_verdict.get().is_none());
        false_table =
            false_table.or_else(|| find_false_table(benchmark, &unchecked, |c| c.holds_on_dalek()));
        if let Some(table) = false_table {
            table.dalek_verdict.get_or_init(|| false);
            return Err(TableError::RowMismatch(table.get_kind()));
        }
        for table in unchecked {
            table.dalek_verdict.get_or_init(|| true);
        }
        Ok(())
    }

    /// Returns the commitments. A zero row has the identity.
    pub(crate) fn get_rows(&self) -> &[CompressedRistretto] {
        &self.rows
    }

    /// Returns the rows, padded with the identity to a power of two.
    pub(crate) fn load_points(&self) -> &PointList {
        self.points.get_or_init(|| {
            let mut rows = self.rows.clone();
            rows.resize(rows.len().next_power_of_two(), CompressedRistretto::identity());
            PointList::decode_points(Backend::select(), &rows).expect("the rows are valid points")
        })
    }

    fn from_unchecked_rows(
        benchmark: &Benchmark,
        layout: TableLayout,
        rows: Vec<CompressedRistretto>,
    ) -> Self {
        let benchmark_digest = benchmark.get_digest();
        Self {
            benchmark_digest,
            layout,
            rows,
            points: OnceLock::new(),
            dalek_verdict: OnceLock::new(),
        }
    }

    fn check_digest(&self, benchmark: &Benchmark) -> Result<(), TableError> {
        let (expected, actual) = (benchmark.get_digest(), self.benchmark_digest);
        (actual == expected).then_some(()).ok_or(TableError::BenchmarkMismatch { expected, actual })
    }
}

/// Omits the commitments, which are as confidential as the rows.
impl fmt::Debug for BenchmarkTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("BenchmarkTable")
            .field("layout", &self.layout)
            .finish_non_exhaustive()
    }
}
