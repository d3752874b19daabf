//! Adds every benchmark that banks could download, and every withdrawal, to the [`History`].
//!
//! A state directory can be new, restored from a backup, or one of several curators'. So only the ledger
//! shows which rows are known.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_client::{LedgerReader, ReadError, RecordReference, Session};
use zkpot_ledger::{
    BenchmarkDigest, ChainId, Configuration, RecordHash, RecordHeader, Round, ScheduledBenchmark,
    Withdrawal,
};
use zkpot_model::{Benchmark, FeatureSchema};

use crate::history::project_schema;
use crate::{CuratorError, History};

/// The time for the download of a benchmark that at most f validators claim, who may be faulty.
const MINORITY_TIMEOUT: Duration = Duration::from_secs(300);
/// The same while the ledger lists it. Their peers then fetch it, and the next round asks again.
const LISTED_MINORITY_TIMEOUT: Duration = Duration::from_secs(2);

/// How far the history covers the ledger.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ScanProgress {
    /// The rounds before this one were left out.
    first_round: Round,
    /// The history has each benchmark that this record or an earlier one names, except the unread ones.
    last_record: Option<(ChainId, Round, RecordHash)>,
    /// How many of the history's schemas those benchmarks were projected on.
    schema_count: u64,
    /// For each unread benchmark, whether it has paid a reward, so that validators must store it.
    unread_digests: BTreeMap<BenchmarkDigest, bool>,
    /// The benchmarks in the history that later records may name again.
    read_digests: BTreeSet<BenchmarkDigest>,
}

/// One update of the history in the state directory of `session`.
pub(crate) struct LedgerScan<'a> {
    pub session: &'a Session,
    /// The benchmarks that only earlier rounds name are left out.
    pub first_round: Round,
    /// The benchmarks that the caller adds to the history itself.
    pub known_digests: BTreeSet<BenchmarkDigest>,
    /// The caller's own holdouts. They are not read while the ledger lists them.
    pub own_digests: BTreeSet<BenchmarkDigest>,
}

impl LedgerScan<'_> {
    /// Adds what the validators store now, as far as the records up to `latest` name it. It fails once
    /// `last_round` has closed, and the next call continues.
    pub async fn update_history(
        &self,
        latest: Option<&RecordHeader>,
        last_round: Round,
    ) -> Result<(), CuratorError> {
        let reader = self.session.get_reader();
        let mut stored = self.lock_history()?.read_scan_progress()?;
        let mut progress = stored.clone();
        let mut store_progress = |progress: &ScanProgress| {
            if *progress != stored {
                self.lock_history()?.write_scan_progress(progress)?;
                stored.clone_from(progress);
            }
            Ok::<_, CuratorError>(())
        };
        let listed = fetch_listed_benchmarks(reader, latest).await?;
        let final_round = latest.map_or(0, |header| header.round);
        loop {
            let schemas = self.lock_history()?.list_schemas()?;
            if progress.first_round != self.first_round || progress.lacks_projection(&schemas) {
                progress = ScanProgress { first_round: self.first_round, ..Default::default() };
            }
            progress.schema_count = schemas.len() as u64;
            if let Some(latest) = latest {
                let withdrawals = progress.add_records(reader, latest).await?;
                self.lock_history()?.insert_recorded(&withdrawals)?;
            }
            listed.keys().for_each(|digest| progress.add_digest(*digest, false));
            for (digest, has_paid) in progress.unread_digests.clone() {
                let is_secret = listed.get(&digest).is_some_and(|cutoff_round| {
                    *cutoff_round > Some(final_round) || self.own_digests.contains(&digest)
                });
                let is_read = if self.known_digests.contains(&digest) {
                    true
                } else if is_secret {
                    continue;
                } else {
                    let unlisted_round = (!listed.contains_key(&digest)).then_some(final_round);
                    self.read_benchmark(digest, has_paid, unlisted_round).await?
                };
                if is_read && listed.contains_key(&digest) {
                    progress.read_digests.insert(digest);
                }
                if is_read || !listed.contains_key(&digest) {
                    progress.unread_digests.remove(&digest);
                    store_progress(&progress)?;
                    let unread_count = progress.unread_digests.len();
                    if self.session.get_next_round() > last_round && unread_count > listed.len() {
                        return Err(CuratorError::UnreadBenchmarks(unread_count));
                    }
                }
            }
            progress.read_digests.retain(|digest| listed.contains_key(digest));
            store_progress(&progress)?;
            if !progress.lacks_projection(&self.lock_history()?.list_schemas()?) {
                return Ok(());
            }
        }
    }

    /// Returns whether the validators store the benchmark, after adding it to the history.
    async fn read_benchmark(
        &self,
        digest: BenchmarkDigest,
        has_paid: bool,
        unlisted_round: Option<Round>,
    ) -> Result<bool, CuratorError> {
        let reader = self.session.get_reader();
        match fetch_stored_benchmark(reader, digest, has_paid, unlisted_round).await? {
            Some(benchmark) => self.lock_history()?.exclude_benchmarks(&[benchmark])?,
            None => return Ok(false),
        }
        Ok(true)
    }

    fn lock_history(&self) -> Result<History, CuratorError> {
        Ok(History::lock(&self.session.get_state_path(""))?)
    }
}

impl ScanProgress {
    pub fn get_last_round(&self) -> Option<(ChainId, Round)> {
        self.last_record.map(|(chain_id, round, _)| (chain_id, round))
    }

    /// Returns whether the ledger names the benchmark `digest`, whose rows the history lacks.
    pub fn is_unread(&self, digest: BenchmarkDigest) -> bool {
        self.unread_digests.contains_key(&digest)
    }

    /// Returns whether the history has the rows of `digest`, which the last scanned record lists.
    pub fn is_read(&self, digest: BenchmarkDigest) -> bool {
        self.read_digests.contains(&digest)
    }

    /// Returns whether one of the newer `schemas` lacks a column of rows that were read before it.
    fn lacks_projection(&self, schemas: &[FeatureSchema]) -> bool {
        (self.schema_count as usize..schemas.len()).any(|index| {
            schemas[..index].iter().any(|older| project_schema(older, &schemas[index]).is_some())
        })
    }

    fn add_digest(&mut self, digest: BenchmarkDigest, has_paid: bool) {
        if !self.read_digests.contains(&digest) {
            *self.unread_digests.entry(digest).or_default() |= has_paid;
        }
    }

    /// Follows the hash chain from `latest` back to `last_record`, or to its start if that record is of
    /// another history, and returns the withdrawals. Before `first_round` it reads only those.
    async fn add_records(
        &mut self,
        reader: &LedgerReader,
        latest: &RecordHeader,
    ) -> Result<Vec<Withdrawal>, ReadError> {
        let last_record = self.last_record.filter(|(chain_id, ..)| *chain_id == latest.chain_id);
        let last_record = last_record.map(|(_, round, hash)| RecordReference { round, hash });
        let scanned_round = last_record.map_or(0, |record| record.round);
        if latest.round <= scanned_round {
            return Ok(Vec::new());
        }
        let (mut page, mut withdrawals) = (vec![latest.clone()], Vec::new());
        let mut configuration_hash = None;
        while let Some(header) = page.pop() {
            if header.round >= self.first_round {
                if configuration_hash.replace(header.configuration_hash) != configuration_hash {
                    self.add_configuration(reader, &header).await?;
                }
                for entry in iterate_benchmarks(&header) {
                    let has_paid = header.unallocated < header.reward_pool;
                    self.add_digest(entry.digest, has_paid && Some(entry) == header.benchmark);
                }
            } else if !reader.get_configuration(header.round).has_version_4_rules() {
                break;
            }
            withdrawals.extend(header.get_withdrawals());
            let parent = RecordReference { round: header.round - 1, hash: header.previous_hash };
            if parent.round == 0 || Some(parent) == last_record {
                break;
            }
            if page.is_empty() {
                let min_round = if scanned_round < parent.round { scanned_round + 1 } else { 1 };
                page = reader.fetch_linked_headers(parent, min_round).await?;
            }
        }
        self.last_record = Some((latest.chain_id, latest.round, latest.compute_hash()));
        Ok(withdrawals)
    }

    /// Adds the benchmarks that the configuration of `header` names.
    async fn add_configuration(
        &mut self,
        reader: &LedgerReader,
        header: &RecordHeader,
    ) -> Result<(), ReadError> {
        let configuration = reader.get_configuration(header.round);
        for entry in configuration.get_benchmarks_from(header.round) {
            self.add_digest(entry.digest, false);
        }
        if header.configuration_hash != reader.get_chain().get_newest().get_hash() {
            for digest in fetch_schema_benchmarks(reader, &configuration).await? {
                self.add_digest(digest, false);
            }
        }
        Ok(())
    }
}

fn iterate_benchmarks(header: &RecordHeader) -> impl Iterator<Item = ScheduledBenchmark> {
    let queue = header.upcoming.iter().flat_map(|upcoming| &upcoming.holdouts.0);
    header.benchmark.into_iter().chain(queue.map(|holdout| holdout.to_scheduled()))
}

/// Returns each benchmark that validators accept after `latest`, with the cut-off round of a holdout.
async fn fetch_listed_benchmarks(
    reader: &LedgerReader,
    latest: Option<&RecordHeader>,
) -> Result<BTreeMap<BenchmarkDigest, Option<Round>>, ReadError> {
    let round = latest.map_or(1, |header| header.round);
    let (current, newest) =
        (reader.get_configuration(round), reader.get_chain().get_newest().clone());
    let scheduled = [&current, &newest].map(|settings| settings.get_benchmarks_from(round));
    let entries = latest.into_iter().flat_map(iterate_benchmarks).chain(scheduled.concat());
    let mut listed = BTreeMap::from_iter(entries.map(|e| (e.digest, e.get_cutoff_round())));
    let schema_benchmarks = fetch_schema_benchmarks(reader, &newest).await?;
    listed.extend(schema_benchmarks.into_iter().map(|digest| (digest, None)));
    // Banks can still download a benchmark that another one has replaced as its schema's.
    for digest in reader.list_public_benchmarks().await? {
        listed.entry(digest).or_insert(None);
    }
    Ok(listed)
}

/// Returns the public benchmarks of the schemas of `configuration`, which no record need name.
async fn fetch_schema_benchmarks(
    reader: &LedgerReader,
    configuration: &Configuration,
) -> Result<Vec<BenchmarkDigest>, ReadError> {
    let later_schemas = configuration.schema_changes.iter().map(|change| change.schema_digest);
    let mut digests = Vec::new();
    for schema_digest in later_schemas.chain([configuration.schema_digest]) {
        digests.extend(reader.list_schema_benchmarks(schema_digest).await?);
    }
    Ok(digests)
}

/// Returns each benchmark that the ledger names from `first_round` on, whether it has paid a reward, and
/// the latest round unless that lists it.
pub(crate) async fn list_ledger_benchmarks(
    reader: &LedgerReader,
    first_round: Round,
) -> Result<Vec<(BenchmarkDigest, bool, Option<Round>)>, ReadError> {
    let latest = reader.fetch_latest_header().await?.require_quorum()?.value;
    let latest = latest.as_ref().map(|latest| &latest.header);
    let mut progress = ScanProgress { first_round, ..Default::default() };
    if let Some(latest) = latest {
        progress.add_records(reader, latest).await?;
    }
    let listed = fetch_listed_benchmarks(reader, latest).await?;
    listed.keys().for_each(|digest| progress.add_digest(*digest, false));
    let round = latest.map(|header| header.round);
    let add_round =
        |(digest, has_paid)| (digest, has_paid, round.filter(|_| !listed.contains_key(&digest)));
    Ok(progress.unread_digests.into_iter().map(add_round).collect())
}

/// Returns `None` if the validators lack the benchmark, which is an error if it `has_paid` a reward.
/// Banks need only one holder, so this does too. No validator accepts an upload after `unlisted_round`.
pub(crate) async fn fetch_stored_benchmark(
    reader: &LedgerReader,
    digest: BenchmarkDigest,
    has_paid: bool,
    unlisted_round: Option<Round>,
) -> Result<Option<Benchmark>, CuratorError> {
    let fetch = async {
        if has_paid || reader.is_benchmark_stored(digest).await? {
            return reader.fetch_whole_benchmark(digest).await.map(Some);
        }
        let timeout = unlisted_round.map_or(LISTED_MINORITY_TIMEOUT, |_| MINORITY_TIMEOUT);
        Ok(reader.fetch_from_any_holder(digest, unlisted_round.unwrap_or(0), timeout).await)
    };
    fetch.await.map_err(|cause| CuratorError::UnreadableBenchmark(cause.into()))
}
