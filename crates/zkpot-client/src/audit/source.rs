//! Where an audit gets its input. It checks the input the same way wherever it came from.

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt, TryStreamExt, stream};
use zkpot_files::FileFormat;
use zkpot_ledger::{BenchmarkDigest, Body, FinalRecord, Header, Round, Transaction};
use zkpot_model::Benchmark;

use super::{AuditErrorKind, Export};
use crate::Client;

const CONCURRENT_DOWNLOAD_COUNT: usize = 16;

/// The origin of records, transactions and benchmarks.
#[derive(Clone, Debug)]
pub enum Source {
    /// The validators.
    Network(Client),
    /// A directory from [`export_rounds`](super::export_rounds).
    Export(Export),
}

/// One round's part of an audit.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct RoundData {
    pub(super) final_record: FinalRecord,
    /// The transactions that [`needs_transaction`] selects, in the order of the entries. Release 0.1
    /// exported none for the rounds before the range.
    pub(super) transactions: Option<Vec<Transaction>>,
}

impl FileFormat for RoundData {
    const NAME: &'static str = "exported round";
    const MAGIC: [u8; 8] = *b"ZKPOTRND";
    const MAX_LENGTH: u64 = 16 << 30;
}

impl RoundData {
    /// Returns the round's benchmark, if there is a proof to verify against it.
    pub(super) fn get_required_benchmark(&self) -> Option<BenchmarkDigest> {
        let mut transactions = self.transactions.iter().flatten();
        transactions.find_map(|transaction| transaction.get_header().get_submission())?;
        Some(self.final_record.record.header.benchmark?.digest)
    }
}

/// Returns whether an audit checks the signed transaction of `header`. Before the audited range a
/// submission affects no later reward, and a change has its approvals in the header.
pub(super) fn needs_transaction(header: &Header, is_in_range: bool) -> bool {
    is_in_range || !matches!(header.body, Body::Submission(_) | Body::Change(_))
}

impl Source {
    pub(super) async fn load_round(
        self,
        round: Round,
        is_in_range: bool,
    ) -> Result<RoundData, AuditErrorKind> {
        let is_needed = |header: &Header| needs_transaction(header, is_in_range);
        let client = match self {
            Self::Network(client) => client,
            Self::Export(export) => {
                let mut data = RoundData::read_file(&export.get_round_path(round))?;
                if let Some(transactions) = &mut data.transactions {
                    transactions.retain(|transaction| is_needed(transaction.get_header()));
                }
                return Ok(data);
            }
        };
        let final_record = client.fetch_record(round).await?.into_inner();
        let headers = final_record.record.entries.iter().map(|entry| &entry.header);
        let downloads: Vec<_> =
            headers.filter(|h| is_needed(h)).map(|h| client.fetch_transaction(h)).collect();
        let downloads = stream::iter(downloads).buffered(CONCURRENT_DOWNLOAD_COUNT);
        let transactions = Some(downloads.try_collect().await?);
        Ok(RoundData { final_record, transactions })
    }

    pub(super) async fn load_benchmark(
        &self,
        digest: BenchmarkDigest,
    ) -> Result<Benchmark, AuditErrorKind> {
        let benchmark = match self {
            Self::Network(client) => client.fetch_benchmark(digest).await?,
            Self::Export(export) => Benchmark::read_file(&export.get_benchmark_path(digest))?,
        };
        if benchmark.get_digest() != digest.0 {
            return Err(AuditErrorKind::WrongBenchmark(digest));
        }
        Ok(benchmark)
    }
}
