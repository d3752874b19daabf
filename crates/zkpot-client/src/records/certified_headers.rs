//! Reads of headers whose certificates are checked, but which are not linked yet.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use zkpot_ledger::{FinalHeader, Round, Verified};

use super::{RecordLinker, RecordReference, check_same_record};
use crate::endpoint::REPORT_WAIT;
use crate::query::HEDGE_DELAY;
use crate::read_error::{check_answer, is_absence};
use crate::{Endpoint, QuorumRead, ReadError, RequestError, RoundSelector};

impl RecordLinker {
    /// Returns whether a read has proven that `round` is final.
    pub fn is_known_final(&self, round: Round) -> bool {
        round <= self.final_round.load(Ordering::Relaxed)
    }

    pub(super) fn record_finality(&self, header: &Verified<FinalHeader>) {
        self.final_round.fetch_max(header.header.round, Ordering::Relaxed);
    }

    /// Returns the newest certified header that a quorum reports, without linking it.
    pub(super) async fn query_latest_header(
        &self,
    ) -> Result<QuorumRead<Option<Verified<FinalHeader>>>, ReadError> {
        self.configurations.synchronize().await?;
        self.configurations.check_stored_approvals().await?;
        let fetch = |endpoint: Arc<Endpoint>| async move {
            match self.fetch_header_from(&endpoint, RoundSelector::Latest, Duration::ZERO).await {
                Err(error) if is_absence(&error) => Ok(None),
                result => result.map(Some),
            }
        };
        let read =
            self.configurations.get_validators().query_quorum("the latest round", fetch).await?;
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
