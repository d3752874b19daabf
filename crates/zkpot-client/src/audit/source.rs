//! Where an audit gets its input. It checks the input the same way wherever it came from.

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt, TryStreamExt, stream};
use zkpot_files::FileFormat;
use zkpot_ledger::{BenchmarkDigest, FinalRecord, Round, Transaction};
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
    /// The transactions in the order of the entries, if the round is in the audited range.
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

impl Source {
    pub(super) async fn load_round(
        self,
        round: Round,
        needs_transactions: bool,
    ) -> Result<RoundData, AuditErrorKind> {
        let client = match self {
            Self::Network(client) => client,
            Self::Export(export) => {
                let mut data = RoundData::read_file(&export.get_round_path(round))?;
                if needs_transactions && data.transactions.is_none() {
                    return Err(AuditErrorKind::WrongTransactions);
                }
                data.transactions.take_if(|_| !needs_transactions);
                return Ok(data);
            }
        };
        let final_record = client.fetch_record(round).await?.into_inner();
        let mut transactions = None;
        if needs_transactions {
            let entries = final_record.record.entries.iter();
            let downloads: Vec<_> =
                entries.map(|entry| client.fetch_transaction(&entry.header)).collect();
            let downloads = stream::iter(downloads).buffered(CONCURRENT_DOWNLOAD_COUNT);
            transactions = Some(downloads.try_collect().await?);
        }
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
