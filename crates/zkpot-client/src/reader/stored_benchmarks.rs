//! Which benchmarks the validators store. An absence carries no evidence, so these queries fail unless
//! a quorum answers.

use std::collections::BTreeSet;
use std::sync::Arc;

use zkpot_api::ErrorCode;
use zkpot_ledger::{BenchmarkDigest, Digest, HoldoutQueue, Threshold};

use super::LedgerReader;
use crate::endpoint::Resource;
use crate::read_error::{check_answer, is_absence};
use crate::{Endpoint, ReadError, RequestError};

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
            endpoint.fetch_manifest(resource).await.map(|_| digest)
        };
        Ok(!self.query_stored_digests(&resource.to_string(), fetch).await?.is_empty())
    }

    /// Returns the public benchmarks that more than f validators of a quorum name for `schema_digest`.
    pub async fn list_schema_benchmarks(
        &self,
        schema_digest: Digest,
    ) -> Result<BTreeSet<BenchmarkDigest>, ReadError> {
        let fetch = |endpoint: Arc<Endpoint>| async move {
            endpoint.find_schema_benchmark(schema_digest).await
        };
        let resource = format!("a benchmark of feature schema {schema_digest}");
        self.query_stored_digests(&resource, fetch).await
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

    async fn query_stored_digests<F: Future<Output = Result<BenchmarkDigest, RequestError>>>(
        &self,
        resource: &str,
        fetch: impl Fn(Arc<Endpoint>) -> F,
    ) -> Result<BTreeSet<BenchmarkDigest>, ReadError> {
        let fetch_answer = |endpoint| {
            let response = fetch(endpoint);
            async move {
                match response.await {
                    Err(error) if is_absence(&error) => Ok(None),
                    result => result.map(Some),
                }
            }
        };
        let read =
            self.get_validators().query_quorum(resource, fetch_answer).await?.require_quorum()?;
        let digests = read.value.iter().flatten().copied();
        let is_confirmed = |digest: &BenchmarkDigest| {
            let count = digests.clone().filter(|other| other == digest).count();
            Threshold::OneCorrect.is_reached(count, read.validator_count)
        };
        Ok(digests.clone().filter(is_confirmed).collect())
    }
}
