//! Downloads the benchmarks that no proof of an export is about, but that a restored chain must avoid.
//!
//! A holdout with a recorded release was stored by a quorum, so an export requires it. Any other may
//! never have been uploaded, and is left out only if no validator supplies it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use zkpot_client::{Endpoint, LedgerReader, ReadError};
use zkpot_ledger::{BenchmarkDigest, PublicKey, RecordHeader};
use zkpot_model::Benchmark;

use crate::AuditErrorKind;

/// Benchmarks, each with whether it has a recorded release.
pub(crate) type ListedBenchmarks = BTreeMap<BenchmarkDigest, bool>;

/// Returns the benchmark of `header`, and the holdouts in its queue that a curator may have uploaded.
pub(crate) fn list_readable_benchmarks(
    reader: &LedgerReader,
    header: &RecordHeader,
) -> ListedBenchmarks {
    let queue = header.upcoming.iter().flat_map(|upcoming| &upcoming.holdouts.0);
    let holdouts = queue.filter(|holdout| holdout.cutoff_round <= header.round);
    let holdouts = holdouts.map(|holdout| (holdout.digest, holdout.first_round.is_some()));
    // A rolling holdout has left the queue in the record of its last round.
    let scheduled = reader.get_configuration(header.round).get_benchmark(header.round);
    let current = header.benchmark.map(|entry| (entry.digest, Some(entry) != scheduled));
    current.into_iter().chain(holdouts).collect()
}

pub(crate) struct BenchmarkFetcher<'a> {
    reader: &'a LedgerReader,
    allows_lost_holdouts: bool,
    /// The validators that have neither denied nor supplied a benchmark. They are asked again only for a
    /// released holdout, so a faulty one cannot add a timeout for each that was never uploaded.
    failed_keys: Mutex<BTreeSet<PublicKey>>,
}

impl<'a> BenchmarkFetcher<'a> {
    pub fn new(reader: &'a LedgerReader, allows_lost_holdouts: bool) -> Self {
        Self { reader, allows_lost_holdouts, failed_keys: Mutex::default() }
    }

    /// Returns `None` if the export continues without the benchmark. That needs no quorum: a validator
    /// must deny having it, and none supply it.
    pub async fn fetch_benchmark(
        &self,
        digest: BenchmarkDigest,
        is_released: bool,
    ) -> Result<Option<Benchmark>, AuditErrorKind> {
        if let Ok(benchmark) = self.reader.fetch_whole_benchmark(digest).await {
            return Ok(Some(benchmark));
        }
        // Denials also hide a later outage, or a slow download. This request awaits a file whose
        // manifest f + 1 validators confirm, whatever the others answer.
        match self.reader.fetch_benchmark(digest).await {
            Err(ReadError::Absent { .. }) => {}
            result => return Ok(Some(result?)),
        }
        match self.fetch_from_few_holders(digest, is_released).await {
            None if is_released && !self.allows_lost_holdouts => {
                Err(AuditErrorKind::LostHoldout(digest))
            }
            benchmark => Ok(benchmark),
        }
    }

    /// Awaits each validator that claims to store the benchmark, one at a time.
    async fn fetch_from_few_holders(
        &self,
        digest: BenchmarkDigest,
        is_released: bool,
    ) -> Option<Benchmark> {
        let lock_failed_keys = || self.failed_keys.lock().expect("no holder of the lock panics");
        let get_key = |endpoint: &Endpoint| endpoint.get_validator().public_key;
        let is_asked = |endpoint: &Arc<Endpoint>| {
            is_released || !lock_failed_keys().contains(&get_key(endpoint))
        };
        let probes = self.reader.get_endpoints().into_iter().filter(is_asked);
        let probes = probes.map(async |endpoint| (endpoint.has_benchmark(digest).await, endpoint));
        // A probe that is not polled during a download would time out.
        let answers: Vec<_> = FuturesUnordered::from_iter(probes).collect().await;
        for (answer, endpoint) in answers {
            match answer {
                Ok(false) => continue,
                Ok(true) if is_asked(&endpoint) => match endpoint.fetch_benchmark(digest).await {
                    Ok(benchmark) if benchmark.get_digest() == digest.0 => return Some(benchmark),
                    _ => {}
                },
                _ => {}
            }
            lock_failed_keys().insert(get_key(&endpoint));
        }
        None
    }
}
