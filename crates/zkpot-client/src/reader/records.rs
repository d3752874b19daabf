//! Reads of final records, their entries and the state after them.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use zkpot_api::{BalancesResponse, CommitmentQuery};
use zkpot_ledger::{
    BankId, BodyKind, ChainError, Commitment, Configuration, ConfigurationChain, Ed25519,
    FinalHeader, FinalRecord, Header, InclusionProof, LedgerState, RecordHash, RecordHeader, Round,
    Transaction, TransactionId, Verified,
};

use super::LedgerReader;
use super::round_results::EntrySource;
use crate::endpoint::REPORT_WAIT;
use crate::query::{BULK_HEDGE_DELAY, HEDGE_DELAY};
use crate::read_error::{check_answer, is_absence, is_denial};
use crate::records::{UNLINKED_RECORD, check_round};
use crate::{Endpoint, QuorumRead, ReadError, RequestError, RoundSelector};

/// The balances have no long poll.
const BALANCES_RETRY_DELAY: Duration = Duration::from_millis(200);
/// An entry's transfer at 20 Mbit/s. A slower record is requested from a second validator.
const TRANSFER_TIME_PER_ENTRY: Duration = Duration::from_micros(100);

impl LedgerReader {
    /// Returns the latest final round, or 0 before round 1 is final.
    pub async fn fetch_final_round(&self) -> Result<QuorumRead<Round>, ReadError> {
        let read = self.fetch_latest_header().await?;
        Ok(read.map_value(|latest| latest.map_or(0, |latest| latest.header.round)))
    }

    /// Returns the header of a final round.
    pub async fn fetch_header(&self, round: Round) -> Result<Verified<FinalHeader>, ReadError> {
        match &self.shared_results {
            Some(shared) => shared.fetch_header(self, round).await,
            None => self.download_header(round).await,
        }
    }

    pub(super) async fn download_header(
        &self,
        round: Round,
    ) -> Result<Verified<FinalHeader>, ReadError> {
        let hash = self.fetch_record_hash(round).await?;
        if let Some(header) = self.records.find_recent_header(round) {
            return Ok(header);
        }
        let fetch = |endpoint: Arc<Endpoint>| async move {
            let round = RoundSelector::Number(round);
            let header = self.records.fetch_header_from(&endpoint, round, REPORT_WAIT).await?;
            check_link(&header.header, hash).map(|()| header)
        };
        self.get_validators().query_existing(format!("round {round}"), HEDGE_DELAY, fetch).await
    }

    /// Returns the record of a final round.
    pub async fn fetch_record(&self, round: Round) -> Result<Verified<FinalRecord>, ReadError> {
        let hash = self.fetch_record_hash(round).await?;
        // Many banks read the newest record at once, so no slow response may be requested twice as a whole.
        if self.get_newest_record().is_some_and(|newest| newest.round == round)
            && let Ok(header) = self.fetch_header(round).await
            && let Some(record) = Box::pin(self.download_record(header.into_inner())).await
        {
            return Ok(record);
        }
        self.fetch_whole_record(round, hash).await
    }

    /// Returns the record of `round`, whose linked hash is `hash`, from one validator.
    pub(crate) async fn fetch_whole_record(
        &self,
        round: Round,
        hash: RecordHash,
    ) -> Result<Verified<FinalRecord>, ReadError> {
        let bank_count = self.get_configuration(round).banks.len() as u32;
        let hedge_delay = BULK_HEDGE_DELAY + TRANSFER_TIME_PER_ENTRY * bank_count;
        let fetch = |endpoint: Arc<Endpoint>| async move {
            let record = endpoint.fetch_record(RoundSelector::Number(round), REPORT_WAIT).await?;
            check_link(&record.record.header, hash)?;
            let verify = |chain: &ConfigurationChain| {
                chain.get_committee(round)?.verify_record(record.clone())
            };
            self.configurations.verify_answer(&endpoint, verify).await
        };
        let result = self
            .get_validators()
            .query_existing(format!("round {round}"), hedge_delay, fetch)
            .await;
        if let Err(ReadError::Failed { cause: RequestError::InvalidAnswer(_), .. }) = result
            && let Ok(certified) = self.records.fetch_certified_header(round).await
            && certified.header.compute_hash() != hash
        {
            return Err(ReadError::BrokenLink { round: round + 1 });
        }
        let record = result?;
        let configuration =
            Box::pin(self.fetch_header_configuration(&record.record.header)).await?;
        configuration.check_record(&record.record).map_err(ChainError::from)?;
        Ok(record)
    }

    /// Like [`LedgerReader::fetch_inclusion_proof`], but also for a round after the removal of the bank that
    /// sent `header`, whose record that bank may not read.
    pub async fn fetch_result(
        &self,
        header: &Header,
    ) -> Result<Option<Verified<InclusionProof>>, ReadError> {
        let may_lack_sender = |configuration: &Configuration| {
            matches!(header.body.get_kind(), BodyKind::Submission | BodyKind::Registration)
                && configuration.find_bank_id(&header.sender).is_none()
        };
        let lacks_sender = async || {
            let final_header = self.fetch_header(header.round).await?;
            let configuration = self.fetch_header_configuration(&final_header.header).await?;
            let is_known = final_header.header.configuration_hash == configuration.get_hash();
            Ok::<_, ReadError>(is_known && may_lack_sender(&configuration))
        };
        if may_lack_sender(&self.get_configuration(header.round))
            && Box::pin(lacks_sender()).await?
        {
            return Ok(None);
        }
        match self.fetch_inclusion_proof(header.round, header.compute_id()).await {
            // The known members may be older than the bank's removal.
            Err(ReadError::Failed { cause, .. })
                if is_denial(&cause) && Box::pin(lacks_sender()).await == Ok(true) =>
            {
                Ok(None)
            }
            result => result,
        }
    }

    /// Returns the entry of `id` in the final record of `round`, or `None` if it has none.
    pub async fn fetch_inclusion_proof(
        &self,
        round: Round,
        id: TransactionId,
    ) -> Result<Option<Verified<InclusionProof>>, ReadError> {
        let _permit = match Box::pin(self.choose_entry_source(round)).await? {
            EntrySource::Record(results) => return Ok(results.prove_inclusion(id)),
            EntrySource::Validator(permit) => permit,
        };
        let hash = self.fetch_record_hash(round).await?;
        let fetch = |endpoint: Arc<Endpoint>| async move {
            let proof = self.fetch_inclusion_proof_from(&endpoint, round, id, REPORT_WAIT).await?;
            check_link(&proof.final_header.header, hash).map(|()| proof)
        };
        match self.get_validators().query_any(format!("round {round}"), HEDGE_DELAY, fetch).await {
            Err(ReadError::Absent { .. }) => {}
            Err(ReadError::Failed { cause, .. }) if is_denial(&cause) => {}
            result => return result.map(Some),
        }
        if self.verify_absence(round, id).await.is_ok() {
            return Ok(None);
        }
        // A former member may read only the whole record.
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
        self.get_validators().query_any(format!("round {round}"), HEDGE_DELAY, fetch).await
    }

    /// Returns an entry as one validator reports it, after checking its certificate and Merkle path.
    pub(super) async fn fetch_inclusion_proof_from(
        &self,
        endpoint: &Endpoint,
        round: Round,
        id: TransactionId,
        wait: Duration,
    ) -> Result<Verified<InclusionProof>, RequestError> {
        let proof = endpoint.poll_inclusion_proof(round, id, wait).await?;
        check_round(RoundSelector::Number(round), proof.final_header.header.round)?;
        check_answer(proof.entry.header.compute_id() == id, "another transaction's entry")?;
        self.configurations
            .verify_answer(endpoint, |chain| chain.verify_inclusion(proof.clone()))
            .await
    }

    /// Returns the transaction of a recorded `header`, with its sender's signature and its proof.
    pub async fn fetch_transaction(&self, header: &Header) -> Result<Transaction, ReadError> {
        let (round, id) = (header.round, header.compute_id());
        let fetch = |endpoint: Arc<Endpoint>| async move {
            let transaction = endpoint.fetch_transaction(round, id).await?;
            let is_authentic = transaction.is_authentic(id, &Ed25519);
            check_answer(is_authentic, "another header, signature or proof").map(|()| transaction)
        };
        self.get_validators()
            .query_any(format!("transaction {id} of round {round}"), HEDGE_DELAY, fetch)
            .await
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
            self.configurations
                .verify_answer(&endpoint, |chain| chain.verify_header(header.clone()))
                .await?;
            let hash = self.fetch_record_hash(header.header.round).await;
            check_link(&header.header, hash.map_err(RequestError::from_invalid)?)?;
            Ok(response)
        };
        self.get_validators().query_existing("the balances".to_owned(), HEDGE_DELAY, fetch).await
    }

    /// Returns the commitments of `bank_id` that holdouts can admit, as of `final_round` or a later
    /// round. Only the whole state would prove them, so f + 1 validators must give the same answer.
    pub async fn fetch_admissible_commitments(
        &self,
        final_round: Round,
        bank_id: BankId,
    ) -> Result<Vec<Commitment>, ReadError> {
        let fetch = |endpoint: Arc<Endpoint>| async move {
            endpoint
                .fetch_admissible_commitments(final_round, bank_id, CommitmentQuery::default())
                .await
        };
        self.get_validators()
            .query_agreement(format!("the registrations after round {final_round}"), fetch)
            .await
    }

    /// Returns whether f + 1 validators say that `commitment` is not the registration of `bank_id`, as of
    /// `final_round` or a later round. Every bank asks this in every round, so one validator can deny it.
    pub async fn is_registration_replaced(
        &self,
        final_round: Round,
        bank_id: BankId,
        commitment: Commitment,
    ) -> Result<bool, ReadError> {
        let fetch = |endpoint: Arc<Endpoint>| async move {
            let query = CommitmentQuery { current_only: true };
            let current =
                endpoint.fetch_admissible_commitments(final_round, bank_id, query).await?;
            Ok(!current.contains(&commitment))
        };
        let (validators, resource) =
            (self.get_validators(), format!("the registration after round {final_round}"));
        Ok(validators.query_any(resource.clone(), BULK_HEDGE_DELAY, fetch).await?
            && validators.query_agreement(resource, fetch).await?)
    }

    /// Returns a state at the end of a period up to `round`, normally the last one, or else the genesis.
    pub async fn fetch_period_state(&self, round: Round) -> Result<LedgerState, ReadError> {
        let genesis = Arc::clone(self.get_chain().get_trusted());
        let periods = genesis.get_periods();
        let (mut period_count, mut step) = (periods.count_complete(round), 1);
        while let last_round @ 1.. = period_count * periods.get_round_count() {
            match self.fetch_state(last_round).await {
                // Validators derive these states in the background, oldest first.
                Err(ReadError::Absent { .. } | ReadError::Unconfirmed { .. }) => {}
                result => return result,
            }
            (period_count, step) = (period_count.saturating_sub(step), 2 * step);
        }
        Ok(LedgerState::from_genesis(genesis))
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
                self.get_validators()
                    .query_agreement(format!("the state hash of round {round}"), fetch_hash)
                    .await?
            }
        };
        let fetch = |endpoint: Arc<Endpoint>| async move {
            let state = endpoint.fetch_state(round).await?;
            state.check_header(header).map_err(RequestError::from_invalid)?;
            check_answer(state.compute_hash() == expected_hash, "a state with another hash")?;
            Ok(state)
        };
        self.get_validators()
            .query_any(format!("the state after round {round}"), BULK_HEDGE_DELAY, fetch)
            .await
    }
}

fn check_link(header: &RecordHeader, linked_hash: RecordHash) -> Result<(), RequestError> {
    check_answer(header.compute_hash() == linked_hash, UNLINKED_RECORD)
}
