//! Reads that trust no single validator.
//!
//! "The latest" carries no evidence, so all validators are asked and a quorum must answer. Its hash
//! determines all earlier records, so any validator can serve those.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::{Instant, sleep};
use zkpot_api::{BalancesResponse, ErrorCode};
use zkpot_ledger::{
    ACTIVATION_DELAY, BankId, BodyKind, Commitment, Ed25519, FinalHeader, FinalRecord, Header,
    InclusionProof, LedgerState, RecordHash, RecordHeader, Round, Threshold, Transaction,
    TransactionId, Verified,
};

use crate::linking::{UNLINKED_RECORD, check_same_record};
use crate::query::is_absence;
use crate::{
    Client, Endpoint, QuorumRead, ReadError, RecordReference, RequestError, RoundSelector,
};

/// The silence after which another validator is asked as well.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(50);
/// The same for a record or a page, many of which may share the client's link.
pub(crate) const BULK_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// Validators report a round at slightly different times.
pub(crate) const REPORT_WAIT: Duration = Duration::from_secs(2);
/// The balances have no long poll.
const BALANCES_RETRY_DELAY: Duration = Duration::from_millis(200);
/// A record with fewer entries has under 250 KB, and is read in one request.
const MIN_CHUNKED_ENTRY_COUNT: u32 = 1_000;

impl Client {
    /// Learns the configuration changes that a quorum knows of.
    pub async fn synchronize(&self) -> Result<QuorumRead<()>, ReadError> {
        loop {
            let (newest_hash, round) =
                (self.get_chain().get_newest().get_hash(), self.get_open_round());
            let denials = &Mutex::new(Vec::new());
            let lock_denials = || denials.lock().expect("the lock is never held across a panic");
            let probe = |endpoint: Arc<Endpoint>| async move {
                let result = self.probe_validator(&endpoint).await;
                lock_denials().extend(result.clone().err().filter(is_denial));
                result
            };
            let result = self.query_quorum("the configuration", probe).await;
            // A new configuration may have other validators, which know of further changes.
            if self.get_chain().get_newest().get_hash() == newest_hash {
                let mut denials = lock_denials();
                if Threshold::OneCorrect.is_reached(denials.len(), self.get_endpoints().len()) {
                    return Err(ReadError::Denied(denials.swap_remove(0)));
                }
                let read = result?.map_value(|_| ());
                if read.has_quorum() {
                    // No change can take effect between now and round 1.
                    self.links.record_synchronization(round.max(1));
                }
                return Ok(read);
            }
        }
    }

    /// Returns the newest certified header that a quorum reports, without linking it.
    pub(crate) async fn query_latest_header(
        &self,
    ) -> Result<QuorumRead<Option<Verified<FinalHeader>>>, ReadError> {
        self.synchronize().await?;
        self.check_stored_approvals().await?;
        let fetch = |endpoint: Arc<Endpoint>| async move {
            match self.fetch_header_from(&endpoint, RoundSelector::Latest, Duration::ZERO).await {
                Err(error) if is_absence(&error) => Ok(None),
                result => result.map(Some),
            }
        };
        let read = self.query_quorum("the latest round", fetch).await?;
        // A later answer may have shown that another configuration governs an earlier one's round.
        let chain = self.get_chain();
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

    /// Returns the latest final round, or 0 before round 1 is final.
    pub async fn fetch_final_round(&self) -> Result<QuorumRead<Round>, ReadError> {
        let read = self.fetch_latest_header().await?;
        Ok(read.map_value(|latest| latest.map_or(0, |latest| latest.header.round)))
    }

    /// Returns the header of a final round.
    pub async fn fetch_header(&self, round: Round) -> Result<Verified<FinalHeader>, ReadError> {
        let hash = self.fetch_record_hash(round).await?;
        if let Some(header) = self.links.find_recent_header(round) {
            return Ok(header);
        }
        let fetch = |endpoint: Arc<Endpoint>| async move {
            let round = RoundSelector::Number(round);
            let header = self.fetch_header_from(&endpoint, round, REPORT_WAIT).await?;
            check_link(&header.header, hash).map(|()| header)
        };
        self.query_existing(format!("round {round}"), HEDGE_DELAY, fetch).await
    }

    /// Returns a header that the validators of `round` certified, without linking it.
    pub(crate) async fn fetch_certified_header(
        &self,
        round: Round,
    ) -> Result<Verified<FinalHeader>, ReadError> {
        let wait = if self.is_known_final(round) { REPORT_WAIT } else { Duration::ZERO };
        let fetch = |endpoint: Arc<Endpoint>| async move {
            self.fetch_header_from(&endpoint, RoundSelector::Number(round), wait).await
        };
        self.query_any(format!("round {round}"), HEDGE_DELAY, fetch).await
    }

    /// Returns the record of a final round.
    pub async fn fetch_record(&self, round: Round) -> Result<Verified<FinalRecord>, ReadError> {
        let hash = self.fetch_record_hash(round).await?;
        // Many banks read the newest record at once, and only that one is in the validators' memory.
        if self.get_newest_record().is_some_and(|newest| newest.round == round)
            && let Ok(header) = self.fetch_header(round).await
            && header.header.entry_count >= MIN_CHUNKED_ENTRY_COUNT
            && let Some(record) = Box::pin(self.download_record(header.into_inner())).await?
        {
            return Ok(record);
        }
        let fetch = |endpoint: Arc<Endpoint>| async move {
            let record = endpoint.fetch_record(RoundSelector::Number(round), REPORT_WAIT).await?;
            check_link(&record.record.header, hash)?;
            self.verify_answer(&endpoint, |chain| chain.verify_record(record.clone())).await
        };
        let result = self.query_existing(format!("round {round}"), BULK_HEDGE_DELAY, fetch).await;
        if let Err(ReadError::Failed { cause: RequestError::InvalidAnswer(_), .. }) = result
            && let Ok(certified) = self.fetch_certified_header(round).await
            && certified.header.compute_hash() != hash
        {
            return Err(ReadError::BrokenLink { round: round + 1 });
        }
        result
    }

    /// Like [`Client::fetch_inclusion_proof`], but also for a round after the removal of the bank that
    /// sent `header`, whose record that bank may not read.
    pub async fn fetch_result(
        &self,
        header: &Header,
    ) -> Result<Option<Verified<InclusionProof>>, ReadError> {
        let configuration = self.get_configuration(header.round);
        if matches!(header.body.get_kind(), BodyKind::Submission | BodyKind::Registration)
            && configuration.find_bank_id(&header.sender).is_none()
            && self.fetch_header(header.round).await?.header.configuration_hash
                == configuration.get_hash()
        {
            return Ok(None);
        }
        self.fetch_inclusion_proof(header.round, header.compute_id()).await
    }

    /// Returns the entry of `id` in the final record of `round`, or `None` if it has none.
    pub async fn fetch_inclusion_proof(
        &self,
        round: Round,
        id: TransactionId,
    ) -> Result<Option<Verified<InclusionProof>>, ReadError> {
        let hash = self.fetch_record_hash(round).await?;
        let fetch = |endpoint: Arc<Endpoint>| async move {
            let proof = self.fetch_inclusion_proof_from(&endpoint, round, id, REPORT_WAIT).await?;
            check_link(&proof.final_header.header, hash).map(|()| proof)
        };
        match self.query_any(format!("round {round}"), HEDGE_DELAY, fetch).await {
            Err(ReadError::Absent { .. }) => {}
            // A former member may read only the whole record.
            Err(ReadError::Failed { cause, .. }) if is_denial(&cause) => {}
            result => return result.map(Some),
        }
        if self.verify_absence(round, id).await.is_ok() {
            return Ok(None);
        }
        // A validator of release 0.2 proves an absence only with the whole record.
        let proof = Box::pin(self.fetch_record(round)).await?.prove_inclusion(id);
        Ok(proof.map(|proof| self.get_chain().verify_inclusion(proof)).transpose()?)
    }

    /// Succeeds if a validator proves that the final record of `round` lacks `id`.
    async fn verify_absence(&self, round: Round, id: TransactionId) -> Result<(), ReadError> {
        let header = &self.fetch_header(round).await?.header;
        let fetch = |endpoint: Arc<Endpoint>| async move {
            let adjacent = endpoint.fetch_adjacent_entries(round, id).await?;
            check_answer(adjacent.excludes_id(id, header.entry_count), "no proof of absence")?;
            for proof in [adjacent.previous, adjacent.next].into_iter().flatten() {
                check_link(&proof.final_header.header, header.compute_hash())?;
                self.get_chain().verify_inclusion(proof).map_err(RequestError::from_invalid)?;
            }
            Ok(())
        };
        self.query_any(format!("round {round}"), HEDGE_DELAY, fetch).await
    }

    /// Returns an entry as one validator reports it, after checking its certificate and Merkle path.
    pub(crate) async fn fetch_inclusion_proof_from(
        &self,
        endpoint: &Endpoint,
        round: Round,
        id: TransactionId,
        wait: Duration,
    ) -> Result<Verified<InclusionProof>, RequestError> {
        let proof = endpoint.poll_inclusion_proof(round, id, wait).await?;
        check_round(RoundSelector::Number(round), proof.final_header.header.round)?;
        check_answer(proof.entry.header.compute_id() == id, "another transaction's entry")?;
        self.verify_answer(endpoint, |chain| chain.verify_inclusion(proof.clone())).await
    }

    /// Checks a receipt for `header` against the record, if its round is final and so old that the
    /// keys which can sign the receipt may have been retired.
    pub(crate) async fn check_retired_admission(
        &self,
        header: &Header,
    ) -> Result<(), RequestError> {
        if header.round.saturating_add(ACTIVATION_DELAY) > self.get_open_round() {
            return Ok(());
        }
        match Box::pin(self.fetch_inclusion_proof(header.round, header.compute_id())).await {
            Ok(proof) => check_answer(proof.is_some(), "a receipt that the record contradicts"),
            Err(ReadError::Absent { .. }) if !self.has_retired_quorum(header.round) => Ok(()),
            Err(error) => Err(RequestError::Unanswered(error.to_string())),
        }
    }

    /// Returns the transaction of a recorded `header`, with its sender's signature and its proof.
    pub async fn fetch_transaction(&self, header: &Header) -> Result<Transaction, ReadError> {
        let (round, id) = (header.round, header.compute_id());
        let fetch = |endpoint: Arc<Endpoint>| async move {
            let transaction = endpoint.fetch_transaction(round, id).await?;
            let is_authentic = transaction.is_authentic(id, &Ed25519);
            check_answer(is_authentic, "another header, signature or proof").map(|()| transaction)
        };
        self.query_any(format!("transaction {id} of round {round}"), HEDGE_DELAY, fetch).await
    }

    /// Returns the balances after the final round `min_round` or a later round.
    pub async fn fetch_balances(&self, min_round: Round) -> Result<BalancesResponse, ReadError> {
        self.fetch_record_hash(min_round).await?;
        let fetch = |endpoint: Arc<Endpoint>| async move {
            // A faulty validator may have been the first to report `min_round`.
            let end_time = Instant::now() + REPORT_WAIT;
            let response = loop {
                let result = endpoint.fetch_balances().await;
                let is_behind = match &result {
                    Ok(response) => response.final_header.header.round < min_round,
                    Err(error) => is_absence(error),
                };
                if !is_behind || Instant::now() >= end_time {
                    break result?;
                }
                sleep(BALANCES_RETRY_DELAY).await;
            };
            let header = &response.final_header;
            check_answer(header.header.round >= min_round, "the balances of an earlier round")?;
            let is_committed = response.balances.compute_hash() == header.header.balances_hash;
            check_answer(is_committed, "balances that the record does not commit to")?;
            self.verify_answer(&endpoint, |chain| chain.verify_header(header.clone())).await?;
            let hash = self.fetch_record_hash(header.header.round).await;
            check_link(&header.header, hash.map_err(RequestError::from_invalid)?)?;
            Ok(response)
        };
        self.query_existing("the balances".to_owned(), HEDGE_DELAY, fetch).await
    }

    /// Returns the commitments of `bank_id` that holdouts can admit, as of `final_round` or a later
    /// round. Only the whole state would prove them, so f + 1 validators must give the same answer.
    pub async fn fetch_admissible_commitments(
        &self,
        final_round: Round,
        bank_id: BankId,
    ) -> Result<Vec<Commitment>, ReadError> {
        let fetch = |endpoint: Arc<Endpoint>| async move {
            endpoint.fetch_admissible_commitments(final_round, bank_id).await
        };
        self.query_agreement(format!("the registrations after round {final_round}"), fetch).await
    }

    /// Returns the state after `round`, which is the last of a period. Before rules version 3 its
    /// header omits the registrations, so f + 1 validators must give the same hash of the state.
    pub async fn fetch_state(&self, round: Round) -> Result<LedgerState, ReadError> {
        let header = &self.fetch_header(round).await?.header;
        let fetch_hash =
            |endpoint: Arc<Endpoint>| async move { endpoint.fetch_state_hash(round).await };
        let expected_hash = match header.commitments {
            Some(commitments) => commitments.state_hash,
            None => {
                self.query_agreement(format!("the state hash of round {round}"), fetch_hash).await?
            }
        };
        let fetch = |endpoint: Arc<Endpoint>| async move {
            let state = endpoint.fetch_state(round).await?;
            state.check_header(header).map_err(RequestError::from_invalid)?;
            check_answer(state.compute_hash() == expected_hash, "a state with another hash")?;
            Ok(state)
        };
        self.query_any(format!("the state after round {round}"), BULK_HEDGE_DELAY, fetch).await
    }

    /// Returns a record's header as one validator reports it, after checking its certificate.
    pub(crate) async fn fetch_header_from(
        &self,
        endpoint: &Endpoint,
        round: RoundSelector,
        wait: Duration,
    ) -> Result<Verified<FinalHeader>, RequestError> {
        let header = endpoint.fetch_header(round, wait).await?;
        check_round(round, header.header.round)?;
        let verified = self.verify_answer(endpoint, |chain| chain.verify_header(header.clone()));
        verified.await.inspect(|header| self.record_finality(header))
    }
}

fn is_denial(error: &RequestError) -> bool {
    error.get_code() == Some(ErrorCode::Unauthorized)
}

fn check_link(header: &RecordHeader, linked_hash: RecordHash) -> Result<(), RequestError> {
    check_answer(header.compute_hash() == linked_hash, UNLINKED_RECORD)
}

fn check_round(expected: RoundSelector, actual: Round) -> Result<(), RequestError> {
    let is_match = [RoundSelector::Latest, RoundSelector::Number(actual)].contains(&expected);
    check_answer(is_match, "the record of another round")
}

pub(crate) fn check_answer(is_expected: bool, actual: &str) -> Result<(), RequestError> {
    is_expected.then_some(()).ok_or_else(|| RequestError::InvalidAnswer(format!("it is {actual}")))
}
