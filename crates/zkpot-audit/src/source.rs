//! Where an audit gets its input. It checks the input the same way wherever it came from.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{FutureExt, Stream, StreamExt, stream};
use zkpot_client::tasks::{spawn_blocking_task, spawn_task};
use zkpot_client::{Downloader, EntrySelection, LedgerReader};
use zkpot_files::FileFormat;
use zkpot_ledger::{BenchmarkDigest, Body, Configuration, FinalRecord, Header, Round, Transaction};
use zkpot_model::Benchmark;

use crate::start::Start;
use crate::{AuditError, AuditErrorKind, Export, StartPoint};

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
    /// The transactions that [`needs_transaction`] selects, in the order of the entries. Release 0.1
    /// exported none for the rounds before the range.
    pub(crate) transactions: Option<Vec<Transaction>>,
}

impl FileFormat for RoundData {
    const NAME: &'static str = "exported round";
    const MAGIC: [u8; 8] = *b"ZKPOTRND";
    const MAX_LENGTH: u64 = 16 << 30;
}

impl RoundData {
    fn select_needed(mut self, is_in_range: bool) -> Self {
        if let Some(transactions) = &mut self.transactions {
            transactions
                .retain(|transaction| needs_transaction(transaction.get_header(), is_in_range));
        }
        self
    }

    /// Returns the round's benchmark, if there is a proof to verify against it.
    pub(crate) fn get_required_benchmark(&self) -> Option<BenchmarkDigest> {
        let mut transactions = self.transactions.iter().flatten();
        transactions.find_map(|transaction| transaction.get_header().get_submission())?;
        Some(self.final_record.record.header.benchmark?.digest)
    }
}

/// Returns whether an audit checks the signed transaction of `header`. Before the audited range a
/// submission affects no later reward, and a change has its approvals in the header.
pub(crate) fn needs_transaction(header: &Header, is_in_range: bool) -> bool {
    is_in_range || !matches!(header.body, Body::Submission(_) | Body::Change(_))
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

    /// Yields `rounds`, with all transactions from `first_whole_round` on, and loads `round_count` of
    /// them at once.
    pub(crate) fn load_rounds(
        &self,
        rounds: RangeInclusive<Round>,
        first_whole_round: Round,
        round_count: usize,
    ) -> impl Stream<Item = (Round, Result<RoundData, AuditErrorKind>)> + use<> {
        let (source, mut downloader) = (self.clone(), None);
        let mut load_round = move |round, is_in_range| match &source {
            Self::Network(reader) => {
                let create_downloader = || Arc::new(Downloader::new(reader.clone()));
                let downloader = Arc::clone(downloader.get_or_insert_with(create_downloader));
                download_round(downloader, round, is_in_range).left_future()
            }
            Self::Export(export) => {
                read_round(export.get_round_path(round), is_in_range).right_future()
            }
        };
        stream::iter(rounds)
            .map(move |round| {
                spawn_task(load_round(round, round >= first_whole_round))
                    .map(move |data| (round, data))
            })
            .buffered(round_count)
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
    downloader: Arc<Downloader>,
    round: Round,
    is_in_range: bool,
) -> Result<RoundData, AuditErrorKind> {
    let final_record = downloader.fetch_record(round).await?;
    let selection = if is_in_range { EntrySelection::All } else { EntrySelection::NonSubmissions };
    let transactions = downloader.fetch_transactions(&final_record.record, selection).await?;
    Ok(RoundData { final_record, transactions: Some(transactions) }.select_needed(is_in_range))
}

pub(crate) async fn read_round(
    path: PathBuf,
    is_in_range: bool,
) -> Result<RoundData, AuditErrorKind> {
    let data = spawn_blocking_task(move || RoundData::read_file(&path)).await?;
    Ok(data.select_needed(is_in_range))
}
