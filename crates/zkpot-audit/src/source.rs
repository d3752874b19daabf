//! Where an audit gets its input. It checks the input the same way wherever it came from.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{FutureExt, Stream, StreamExt, stream};
use zkpot_client::tasks::{spawn_blocking_task, spawn_task};
use zkpot_client::{Downloader, EntrySelection, LedgerReader};
use zkpot_files::FileFormat;
use zkpot_ledger::{BenchmarkDigest, Body, Configuration, FinalRecord, Record, Round, Transaction};
use zkpot_model::Benchmark;

use crate::scope::{RoundRules, select_entries};
use crate::start::Start;
use crate::{AuditError, AuditErrorKind, Export, ProofScope, StartPoint};

/// The origin of records, transactions and benchmarks.
#[derive(Clone, Debug)]
pub enum Source {
    /// The validators.
    Network(LedgerReader),
    /// A directory from [`export_rounds`](crate::export_rounds).
    Export(Export),
}

/// One round's part of an audit.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct RoundData {
    pub(crate) final_record: FinalRecord,
    /// The transactions that [`select_entries`] selects, in the order of the entries. Release 0.1
    /// exported none for the rounds before the range.
    pub(crate) transactions: Option<Vec<Transaction>>,
}

impl FileFormat for RoundData {
    const NAME: &'static str = "exported round";
    const MAGIC: [u8; 8] = *b"ZKPOTRND";
    const MAX_LENGTH: u64 = 16 << 30;
}

impl RoundData {
    /// Returns the round's benchmark, if there is a proof to verify against it.
    pub(crate) fn get_required_benchmark(&self) -> Option<BenchmarkDigest> {
        find_required_benchmark(&self.final_record.record, self.transactions.as_deref()?)
    }
}

/// Returns the benchmark of `record`, if any of `transactions` has a proof.
pub(crate) fn find_required_benchmark(
    record: &Record,
    transactions: &[Transaction],
) -> Option<BenchmarkDigest> {
    transactions.iter().find_map(|transaction| transaction.get_header().get_submission())?;
    Some(record.header.benchmark?.digest)
}

impl Source {
    /// Returns the verified state from which an audit of `first_round` and later rounds replays.
    pub(crate) async fn load_start(
        &self,
        genesis: &Arc<Configuration>,
        first_round: Round,
        start_point: StartPoint,
    ) -> Result<Start, AuditError> {
        let start = match self {
            Self::Network(reader) => Start::fetch_before(reader, first_round, start_point).await?,
            Self::Export(export) => export.read_start(genesis, first_round, start_point)?,
        };
        Ok(start.unwrap_or_else(|| Start::from_genesis(Arc::clone(genesis))))
    }

    /// Yields `rounds`, with the transactions of `scope` from `first_audited_round` on, and loads `round_count` of
    /// them at once.
    pub(crate) fn load_rounds(
        &self,
        rounds: RangeInclusive<Round>,
        first_audited_round: Round,
        scope: ProofScope,
        round_count: usize,
    ) -> impl Stream<Item = (Round, Result<RoundData, AuditErrorKind>)> + use<> {
        let reader = match self.clone() {
            Self::Network(reader) => reader,
            Self::Export(export) => {
                let start_read = move |round| {
                    spawn_task(read_round(export.get_round_path(round)))
                        .map(move |data| (round, data))
                };
                return stream::iter(rounds).map(start_read).buffered(round_count).left_stream();
            }
        };
        let downloader = Arc::new(Downloader::new(reader.clone()));
        let records = downloader.stream_records(rounds);
        let start_download = move |(round, record): (Round, Result<_, _>)| {
            let (reader, downloader) = (reader.clone(), Arc::clone(&downloader));
            let scope = (round >= first_audited_round).then_some(scope);
            let download = async move { download_round(reader, downloader, record?, scope).await };
            spawn_task(download).map(move |data| (round, data))
        };
        records.map(start_download).buffered(round_count).right_stream()
    }

    pub(crate) async fn load_benchmark(
        &self,
        digest: BenchmarkDigest,
    ) -> Result<Benchmark, AuditErrorKind> {
        let benchmark = match self {
            Self::Network(reader) => reader.fetch_whole_benchmark(digest).await?,
            Self::Export(export) => Benchmark::read_file(&export.get_benchmark_path(digest))?,
        };
        if benchmark.get_digest() != digest.0 {
            return Err(AuditErrorKind::WrongBenchmark(digest));
        }
        Ok(benchmark)
    }
}

async fn download_round(
    reader: LedgerReader,
    downloader: Arc<Downloader>,
    final_record: FinalRecord,
    scope: Option<ProofScope>,
) -> Result<RoundData, AuditErrorKind> {
    let (record, round) = (&final_record.record, final_record.record.header.round);
    let selection = match scope {
        None => EntrySelection::NonSubmissions,
        Some(ProofScope::All) => EntrySelection::All,
        Some(ProofScope::Payments) => {
            let configuration = &reader.fetch_header_configuration(&record.header).await?;
            let next_configuration = &reader.fetch_configuration(round + 1).await?;
            let rules = RoundRules { configuration, next_configuration };
            EntrySelection::Indexes(select_entries(record, scope, rules))
        }
    };
    let mut transactions = downloader.fetch_transactions(record, selection).await?;
    // No query leaves out the changes.
    transactions.retain(|t| scope.is_some() || !matches!(t.get_header().body, Body::Change(_)));
    Ok(RoundData { final_record, transactions: Some(transactions) })
}

pub(crate) async fn read_round(path: PathBuf) -> Result<RoundData, AuditErrorKind> {
    Ok(spawn_blocking_task(move || RoundData::read_file(&path)).await?)
}
