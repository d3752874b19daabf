//! Reads that trust no single validator.
//!
//! "The latest" carries no evidence, so all validators are asked and a quorum must answer. Its hash
//! determines all earlier records, so any validator can serve those.

mod bank_results;
mod finality;
mod members;
mod proposals;
mod record_pages;
mod records;
mod round_benchmark;
mod round_results;
mod stored_benchmarks;

use std::sync::Arc;

use zkpot_ledger::{
    BenchmarkDigest, ChainError, ChangeProof, Configuration, ConfigurationChain,
    ConfigurationHistory, FinalHeader, RecordHash, RecordHeader, Round, Verified,
};
use zkpot_model::Benchmark;

pub use self::bank_results::BankRound;
use self::members::MemberCache;
pub use self::round_results::RoundResults;
use self::round_results::SharedResults;
use crate::configurations::ConfigurationTracker;
use crate::download::FileDownloader;
use crate::records::RecordLinker;
use crate::{ConnectionSet, Endpoint, QuorumRead, ReadError, RecordReference, ValidatorGroup};

/// Verified reads of one consortium's ledger. It has no key and no state of a sender. Clones share the
/// known configurations and record hashes.
#[derive(Clone, Debug)]
pub struct LedgerReader {
    pub(crate) configurations: ConfigurationTracker,
    pub(crate) records: Arc<RecordLinker>,
    member_cache: Arc<MemberCache>,
    /// Only [`LedgerReader::share_results`] sets it.
    shared_results: Option<Arc<SharedResults>>,
    /// Only [`LedgerReader::to_background`] sets it.
    is_background: bool,
}

impl LedgerReader {
    /// Creates a reader that trusts the genesis or checkpoint `trusted`, without connecting.
    pub fn new(trusted: Arc<Configuration>, connections: ConnectionSet) -> Self {
        let configurations = ConfigurationTracker::new(trusted, connections);
        let records = Arc::new(RecordLinker::new(configurations.clone()));
        Self {
            configurations,
            records,
            member_cache: Arc::default(),
            shared_results: None,
            is_background: false,
        }
    }

    /// Returns the connections that all reads use.
    pub fn get_connections(&self) -> &ConnectionSet {
        self.configurations.get_connections()
    }

    /// Returns the validators of the open round, for queries of several of them.
    pub fn get_validators(&self) -> ValidatorGroup {
        self.configurations.get_validators()
    }

    /// Returns the validators of the open round, in the order of their indexes.
    pub fn get_endpoints(&self) -> Vec<Arc<Endpoint>> {
        self.get_validators().into_endpoints()
    }

    /// Returns the configurations that are known so far. [`LedgerReader::synchronize`] completes them.
    pub fn get_chain(&self) -> Arc<ConfigurationChain> {
        self.configurations.get_chain()
    }

    /// Replaces the known configurations with a `history` that this participant has stored. Any
    /// unchecked approvals are checked before the next read of the latest round.
    pub fn restore_history(&self, history: ConfigurationHistory) -> Result<(), ChainError> {
        self.configurations.update_chain(|chain| chain.restore_history(history))
    }

    /// Returns the round that is open by the local clock, or 0 before the first one.
    pub fn get_open_round(&self) -> Round {
        self.configurations.get_open_round()
    }

    /// Returns the known configuration of `round`, or the trusted one if `round` precedes it. Its members
    /// may be those of another round; [`LedgerReader::fetch_configuration`] returns the round's own.
    pub fn get_configuration(&self, round: Round) -> Arc<Configuration> {
        self.configurations.get_configuration(round)
    }

    /// Returns whether keys that have been retired since `round` can sign a certificate for it.
    pub fn has_retired_quorum(&self, round: Round) -> bool {
        self.configurations.has_retired_quorum(round)
    }

    /// Learns the configuration changes that a quorum knows of, and the newest members.
    pub async fn synchronize(&self) -> Result<QuorumRead<()>, ReadError> {
        let read = self.configurations.synchronize().await?;
        if read.is_confirmed() {
            Box::pin(self.synchronize_members()).await?;
        }
        Ok(read)
    }

    /// Returns whether a quorum has answered any [`LedgerReader::synchronize`].
    pub fn has_synchronized(&self) -> bool {
        self.configurations.is_synchronized_since(1)
    }

    /// Returns the verified entry of each known change that takes effect by `last_round`, oldest
    /// first.
    pub async fn fetch_approved_changes(
        &self,
        last_round: Round,
    ) -> Result<Vec<ChangeProof>, ReadError> {
        self.configurations.fetch_approved_changes(last_round).await
    }

    /// Returns whether a read has proven that `round` is final.
    pub fn is_known_final(&self, round: Round) -> bool {
        self.records.is_known_final(round)
    }

    /// Returns the newest verified record, to which all earlier reads are linked.
    pub fn get_newest_record(&self) -> Option<RecordReference> {
        self.records.lock_hashes().get_newest()
    }

    /// Returns the known hashes that more than f validators have confirmed, oldest first.
    pub fn list_confirmed_records(&self) -> Vec<RecordReference> {
        self.records.lock_hashes().list_confirmed().collect()
    }

    /// Returns whether at most f validators supplied the newest verified record.
    pub fn is_newest_record_provisional(&self) -> bool {
        let hashes = self.records.lock_hashes();
        hashes.get_newest() != hashes.get_confirmed()
    }

    /// Returns the header of the latest final round, or `None` before round 1 is final.
    pub async fn fetch_latest_header(
        &self,
    ) -> Result<QuorumRead<Option<Verified<FinalHeader>>>, ReadError> {
        self.records.fetch_latest_header().await
    }

    /// Returns the hash that the newest verified record implies for the final `round`.
    pub async fn fetch_record_hash(&self, round: Round) -> Result<RecordHash, ReadError> {
        self.records.fetch_record_hash(round).await
    }

    /// Returns one page of the headers from `min_round` on that ends in the verified record `last`.
    /// Their hashes authenticate them, also before a checkpoint.
    pub async fn fetch_linked_headers(
        &self,
        last: RecordReference,
        min_round: Round,
    ) -> Result<Vec<RecordHeader>, ReadError> {
        self.records.fetch_linked_headers(last, min_round).await
    }

    /// Returns the benchmark with the given digest.
    pub async fn fetch_benchmark(&self, digest: BenchmarkDigest) -> Result<Benchmark, ReadError> {
        FileDownloader::new(&self.configurations).fetch_benchmark(digest).await
    }

    /// Like [`LedgerReader::fetch_benchmark`], but from one validator, so that only that one has to
    /// reconstruct a pruned holdout.
    pub async fn fetch_whole_benchmark(
        &self,
        digest: BenchmarkDigest,
    ) -> Result<Benchmark, ReadError> {
        FileDownloader::new(&self.configurations).fetch_whole_benchmark(digest).await
    }
}
