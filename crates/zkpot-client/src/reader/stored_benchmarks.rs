//! Which benchmarks the validators store. An absence carries no evidence, so these queries fail unless
//! a quorum answers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use tokio::time::Instant;
use zkpot_api::ErrorCode;
use zkpot_ledger::{BenchmarkDigest, Digest, HoldoutQueue, Round, Threshold, get_quorum_size};
use zkpot_model::Benchmark;

use super::LedgerReader;
use crate::endpoint::{REPORT_WAIT, Resource};
use crate::query::receive_until;
use crate::read_error::{check_answer, is_absence};
use crate::{Endpoint, ReadError, RequestError, RoundSelector};

/// How long the other validators get to claim a benchmark, once a quorum has answered.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(500);

impl LedgerReader {
    /// Returns the rolling holdouts after the latest round that a quorum reports.
    pub async fn fetch_holdout_queue(&self) -> Result<HoldoutQueue, ReadError> {
        let latest = self.fetch_latest_header().await?.require_quorum()?.value;
        let upcoming = latest.and_then(|latest| latest.into_inner().header.upcoming);
        Ok(upcoming.map(|upcoming| upcoming.holdouts).unwrap_or_default())
    }

    /// Returns whether more than f validators of a quorum store the benchmark with `digest`.
    pub async fn is_benchmark_stored(&self, digest: BenchmarkDigest) -> Result<bool, ReadError> {
        let resource = Resource::Benchmark { digest };
        let fetch = |endpoint: Arc<Endpoint>| async move {
            endpoint.fetch_manifest(resource).await.map(|_| vec![digest])
        };
        Ok(!self.query_stored_digests(&resource.to_string(), fetch).await?.is_empty())
    }

    /// Returns the public benchmarks that more than f validators of a quorum name for `schema_digest`.
    pub async fn list_schema_benchmarks(
        &self,
        schema_digest: Digest,
    ) -> Result<BTreeSet<BenchmarkDigest>, ReadError> {
        let fetch = |endpoint: Arc<Endpoint>| async move {
            Ok(vec![endpoint.find_schema_benchmark(schema_digest).await?])
        };
        let resource = format!("a benchmark of feature schema {schema_digest}");
        self.query_stored_digests(&resource, fetch).await
    }

    /// Returns the public benchmarks that more than f validators of a quorum store. A validator of
    /// release 0.5 names none.
    pub async fn list_public_benchmarks(&self) -> Result<BTreeSet<BenchmarkDigest>, ReadError> {
        let fetch =
            |endpoint: Arc<Endpoint>| async move { endpoint.list_public_benchmarks().await };
        self.query_stored_digests("the public benchmarks", fetch).await
    }

    /// Returns the benchmark `digest` if any validator supplies it, once that has reported `round`. The
    /// claim may be false, so all downloads together get `max_duration`.
    pub async fn fetch_from_any_holder(
        &self,
        digest: BenchmarkDigest,
        round: Round,
        max_duration: Duration,
    ) -> Option<Benchmark> {
        let find_holder = |endpoint: Arc<Endpoint>| async move {
            // It may complete an upload until then. One that is further behind may still be a holder.
            if round > 0 {
                let _ = endpoint.fetch_header(RoundSelector::Number(round), REPORT_WAIT).await;
            }
            endpoint.has_benchmark(digest).await.map(|is_holder| is_holder.then_some(endpoint))
        };
        let mut probes =
            FuturesUnordered::from_iter(self.get_endpoints().into_iter().map(find_holder));
        let (mut missing_count, mut end_time) = (get_quorum_size(probes.len()), None);
        let mut holders = Vec::new();
        while let Some(result) = receive_until(&mut probes, end_time).await {
            missing_count = missing_count.saturating_sub(result.is_ok().into());
            holders.extend(result.ok().flatten());
            if missing_count == 0 {
                end_time.get_or_insert_with(|| Instant::now() + STRAGGLER_TIMEOUT);
            }
        }
        // A false claim must not use up the time of a true one.
        let mut downloads =
            FuturesUnordered::from_iter(holders.iter().map(|each| each.fetch_benchmark(digest)));
        let end_time = Some(Instant::now() + max_duration);
        while let Some(result) = receive_until(&mut downloads, end_time).await {
            if let Some(benchmark) = result.ok().filter(|actual| actual.get_digest() == digest.0) {
                return Some(benchmark);
            }
        }
        None
    }

    /// Returns whether a quorum answers that it has no public benchmark of `schema_digest`, other than
    /// the one with `own_digest`.
    pub async fn is_schema_benchmark_missing(
        &self,
        schema_digest: Digest,
        own_digest: BenchmarkDigest,
    ) -> bool {
        let fetch = |endpoint: Arc<Endpoint>| async move {
            match endpoint.find_schema_benchmark(schema_digest).await {
                Err(error) if error.get_code() == Some(ErrorCode::BenchmarkUnavailable) => Ok(()),
                result => check_answer(result? == own_digest, "another benchmark"),
            }
        };
        let read = self.get_validators().query_quorum("the absence of a benchmark", fetch).await;
        read.is_ok_and(|read| read.has_quorum())
    }

    async fn query_stored_digests<
        F: Future<Output = Result<Vec<BenchmarkDigest>, RequestError>>,
    >(
        &self,
        resource: &str,
        fetch: impl Fn(Arc<Endpoint>) -> F,
    ) -> Result<BTreeSet<BenchmarkDigest>, ReadError> {
        let fetch_answer = |endpoint| {
            let response = fetch(endpoint);
            async move {
                match response.await {
                    Err(error) if is_absence(&error) => Ok(BTreeSet::new()),
                    result => result.map(BTreeSet::from_iter),
                }
            }
        };
        let read =
            self.get_validators().query_quorum(resource, fetch_answer).await?.require_quorum()?;
        let mut digests = Vec::from_iter(read.value.into_iter().flatten());
        digests.sort();
        let groups = digests.chunk_by(BenchmarkDigest::eq);
        let is_confirmed =
            |group: &&[_]| Threshold::OneCorrect.is_reached(group.len(), read.validator_count);
        Ok(groups.filter(is_confirmed).map(|group| group[0]).collect())
    }
}
