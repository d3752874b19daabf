//! Reads of headers whose certificates are checked, but which are not linked yet.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use zkpot_api::HeaderQuery;
use zkpot_ledger::{FinalHeader, RecordHash, Round, Verified};

use super::{RecordLinker, RecordReference, check_same_record};
use crate::endpoint::REPORT_WAIT;
use crate::query::HEDGE_DELAY;
use crate::read_error::{check_answer, is_absence, is_network_error};
use crate::{Endpoint, QuorumRead, ReadError, RequestError, RoundSelector};

/// The validators that are asked for the latest header with its certificate. The others send only the
/// header, which with 100 validators is a sixth of the bytes.
const CERTIFIER_COUNT: usize = 3;

/// For each hash, how many validators have sent its header alone, and the header once it is certified.
type LatestClaims = watch::Sender<BTreeMap<RecordHash, (usize, Option<Verified<FinalHeader>>)>>;

impl RecordLinker {
    /// Returns whether a read has proven that `round` is final.
    pub fn is_known_final(&self, round: Round) -> bool {
        round <= self.get_final_round()
    }

    /// Returns the last round that a read has proven to be final.
    pub fn get_final_round(&self) -> Round {
        self.final_round.load(Ordering::Relaxed)
    }

    pub(super) fn record_finality(&self, header: &Verified<FinalHeader>) {
        self.final_round.fetch_max(header.header.round, Ordering::Relaxed);
    }

    /// Returns the newest certified header that a quorum reports, without linking it.
    pub(super) async fn query_latest_header(
        &self,
    ) -> Result<QuorumRead<Option<Verified<FinalHeader>>>, ReadError> {
        let configurations = &self.configurations;
        let get_newest_hash = || configurations.get_chain().get_newest().get_hash();
        let mut earlier_read = None;
        // Each answer names the validator's newest configuration, which saves the round trip of a probe.
        if configurations.is_synchronized_since(configurations.get_open_round().max(1)) {
            let (known_hash, is_outdated) = (get_newest_hash(), AtomicBool::new(false));
            let read = self.query_latest_claims(&is_outdated).await;
            if is_outdated.into_inner() || get_newest_hash() != known_hash {
                configurations.synchronize().await?;
            }
            earlier_read = (get_newest_hash() == known_hash).then_some(read);
        } else {
            configurations.synchronize().await?;
        }
        configurations.check_stored_approvals().await?;
        let read = match earlier_read {
            Some(read) => read?,
            None => self.query_latest_claims(&AtomicBool::new(false)).await?,
        };
        // A later answer may have shown that another configuration governs an earlier one's round.
        let chain = self.configurations.get_chain();
        let is_current = |FinalHeader { header, .. }: &FinalHeader| {
            let committee = chain.get_committee(header.round);
            committee.is_ok_and(|c| c.get_configuration_hash() == header.configuration_hash)
        };
        let headers = read.value.iter().flatten().filter(|header| is_current(header));
        let latest = headers.clone().max_by_key(|header| header.header.round).cloned();
        if let Some(latest) = latest.as_ref().map(|latest| RecordReference::from(&latest.header)) {
            let others = headers.filter(|other| other.header.round == latest.round);
            self.check_signers(latest.round, others.clone().count(), read.validator_count)?;
            for other in others {
                check_same_record(latest, RecordReference::from(&other.header))?;
            }
        }
        Ok(read.map_value(|_| latest))
    }

    /// Returns the latest headers of a quorum. Sets `is_outdated` if an answer names no known configuration.
    async fn query_latest_claims(
        &self,
        is_outdated: &AtomicBool,
    ) -> Result<QuorumRead<Vec<Option<Verified<FinalHeader>>>>, ReadError> {
        let (validators, claims) = (self.configurations.get_validators(), &LatestClaims::default());
        let ordered_endpoints = &validators.order_endpoints();
        let fetch = |endpoint: Arc<Endpoint>| async move {
            let mut certifiers = ordered_endpoints.iter().take(CERTIFIER_COUNT);
            let skip_signatures = !certifiers.any(|other| Arc::ptr_eq(other, &endpoint));
            let fetch_claim = async {
                let query = HeaderQuery { skip_signatures };
                match self.fetch_latest_claim(&endpoint, query, claims).await {
                    Err(error) if is_absence(&error) => Ok(None),
                    result => result.map(Some),
                }
            };
            let result = endpoint.measure_read(fetch_claim).await;
            let is_known = |hash| self.configurations.is_known_configuration(hash);
            if !result.as_ref().is_err_and(is_network_error) {
                is_outdated.fetch_or(
                    !endpoint.get_announced_hash().is_some_and(is_known),
                    Ordering::Relaxed,
                );
            }
            result.inspect(|_| endpoint.record_probe_answer())
        };
        validators.query_quorum("the latest round", fetch).await
    }

    /// Returns the latest header of one validator. Its certificate may be another validator's.
    async fn fetch_latest_claim(
        &self,
        endpoint: &Endpoint,
        query: HeaderQuery,
        claims: &LatestClaims,
    ) -> Result<Verified<FinalHeader>, RequestError> {
        let start_time = Instant::now();
        let claimed = endpoint.fetch_latest_header(query).await?;
        let (hash, has_certificate) =
            (claimed.header.compute_hash(), !claimed.certificate.signatures.is_empty());
        let mut earlier_count = 0;
        claims.send_modify(|claims| {
            let (count, _) = claims.entry(hash).or_default();
            earlier_count = std::mem::replace(count, *count + usize::from(!has_certificate));
        });
        // In each round trip without a certificate, twice as many validators are asked for one.
        let delay =
            HEDGE_DELAY + (HEDGE_DELAY + start_time.elapsed()) * (earlier_count + 1).ilog2();
        let mut receiver = claims.subscribe();
        let wait = receiver.wait_for(|claims| claims[&hash].1.is_some()).map(drop);
        if !has_certificate {
            let _ = timeout(delay, wait).await;
        }
        if let Some(certified) = claims.borrow()[&hash].1.clone() {
            return Ok(certified);
        }
        let round = RoundSelector::Number(claimed.header.round);
        let certified = match has_certificate {
            true => self.verify_header_from(endpoint, claimed).await?,
            false => self.fetch_header_from(endpoint, round, Duration::ZERO).await?,
        };
        claims.send_modify(|claims| {
            claims.entry(certified.header.compute_hash()).or_default().1 = Some(certified.clone());
        });
        Ok(certified)
    }

    /// Returns a header that the validators of `round` certified, without linking it.
    pub async fn fetch_certified_header(
        &self,
        round: Round,
    ) -> Result<Verified<FinalHeader>, ReadError> {
        let wait = if self.is_known_final(round) { REPORT_WAIT } else { Duration::ZERO };
        let fetch = |endpoint: Arc<Endpoint>| async move {
            self.fetch_header_from(&endpoint, RoundSelector::Number(round), wait).await
        };
        self.configurations
            .get_validators()
            .query_any(format!("round {round}"), HEDGE_DELAY, fetch)
            .await
    }

    /// Returns a record's header as one validator reports it, after checking its certificate.
    pub async fn fetch_header_from(
        &self,
        endpoint: &Endpoint,
        round: RoundSelector,
        wait: Duration,
    ) -> Result<Verified<FinalHeader>, RequestError> {
        let header = endpoint.fetch_header(round, wait).await?;
        check_round(round, header.header.round)?;
        self.verify_header_from(endpoint, header).await
    }

    pub async fn verify_header_from(
        &self,
        endpoint: &Endpoint,
        header: FinalHeader,
    ) -> Result<Verified<FinalHeader>, RequestError> {
        let verified = self
            .configurations
            .verify_answer(endpoint, |chain| chain.verify_header(header.clone()));
        verified.await.inspect(|header| self.record_finality(header))
    }
}

pub(crate) fn check_round(expected: RoundSelector, actual: Round) -> Result<(), RequestError> {
    let is_match = [RoundSelector::Latest, RoundSelector::Number(actual)].contains(&expected);
    check_answer(is_match, "the record of another round")
}
