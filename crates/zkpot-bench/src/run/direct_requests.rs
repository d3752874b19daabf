//! Traffic that the product's client never sends: it asks for votes, and makes no certificate of them.

use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use zkpot_api::AdmissionProof;
use zkpot_client::{LedgerReader, RequestError, SubmitOutcome, verify_admission};
use zkpot_history::{AttemptAnswer, AttemptEvent, SubmissionEvent, SubmissionOutcome, TimeRange};
use zkpot_ledger::{
    ConfigurationChain, DirectRequest, DirectResponse, Header, Intent, Nonce, Progress, SecretKey,
    SignedIntent, Transaction, VoteRequest,
};

use super::session::{Session, SubmitResult};
use crate::clock::{get_duration_until, get_time_us};

/// Well within the time for which a validator waits for a vote's admission.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// A stalling bank outlasts the settlement interval by this much, in case a validator would wait longer.
const STALL_OVERHANG_SECONDS: f64 = 30.0;

/// One call of a bank that discloses no vote. It admits nothing, so the checker treats it as refused,
/// unless the transaction was already admitted.
struct Call {
    event: SubmissionEvent,
    outcome: SubmitOutcome,
}

/// One validator's unverified answer to a vote request.
struct Exchange {
    validator: usize,
    time: TimeRange,
    result: Result<DirectResponse, RequestError>,
}

impl Call {
    fn new(header: &Header) -> Self {
        let event = SubmissionEvent {
            header: header.clone(),
            is_authentic: true,
            attempts: Vec::new(),
            outcome: SubmissionOutcome::Refused,
            refusal: None,
            start_us: None,
            notice_us: None,
            certificate_us: None,
            has_disclosed_votes: false,
            has_crashed: false,
        };
        Self { event, outcome: SubmitOutcome::Unknown { refusal: None } }
    }

    /// Evidence counts only if it verifies and is about this transaction, as for the product's client.
    fn add_exchange(&mut self, chain: &ConfigurationChain, exchange: Exchange) {
        let (Exchange { validator, time, result }, event) = (exchange, &mut self.event);
        let mut attempt =
            AttemptEvent { validator, time, answer: AttemptAnswer::FalseEvidence, vote_us: None };
        match result {
            Ok(DirectResponse::Included(proof)) => {
                let proof = AdmissionProof::Inclusion(proof);
                if verify_admission(chain, &proof).is_ok_and(|header| *header == event.header) {
                    attempt.answer = AttemptAnswer::Saved;
                    event.outcome = SubmissionOutcome::Saved(proof.clone());
                    self.outcome = SubmitOutcome::Saved(proof);
                }
            }
            Ok(DirectResponse::Progress(Progress::Admitted(certificate))) => {
                let committee = chain.get_committee(event.header.round);
                if certificate.claim.transaction_id == event.header.compute_id()
                    && committee.is_ok_and(|committee| {
                        certificate.verify(&committee, committee.get_scheme()).is_ok()
                    })
                {
                    attempt.answer = AttemptAnswer::Accepted;
                    event.outcome = SubmissionOutcome::Unknown;
                    event.certificate_us = Some(time.end_us);
                }
            }
            Ok(_) => {
                (attempt.answer, attempt.vote_us) = (AttemptAnswer::Accepted, Some(time.end_us))
            }
            Err(error @ RequestError::NotSent(_)) => {
                self.outcome = SubmitOutcome::Unreachable(error);
                return;
            }
            Err(RequestError::Api(error)) => {
                (attempt.answer, event.refusal) =
                    (AttemptAnswer::Error(error.code), Some(error.code));
                self.outcome = SubmitOutcome::Refused(error);
            }
            Err(_) => attempt.answer = AttemptAnswer::Unanswered,
        }
        event.attempts.push(attempt);
    }
}

/// The requests of one attempt.
pub struct VoteRequester<'a> {
    session: &'a Session,
    reader: &'a LedgerReader,
    key: &'a SecretKey,
    transaction: &'a Transaction,
    nonce: Nonce,
}

impl<'a> VoteRequester<'a> {
    pub fn new(
        session: &'a Session,
        reader: &'a LedgerReader,
        key: &'a SecretKey,
        transaction: &'a Transaction,
    ) -> Self {
        Self { session, reader, key, transaction, nonce: Nonce(rand::random()) }
    }

    /// Asks one validator for its vote, and records the call.
    pub async fn request_single_vote(&self, validator: usize) -> SubmitResult {
        let mut call = Call::new(self.transaction.get_header());
        let exchange = self.request_vote(validator).await;
        call.add_exchange(&self.session.auditor.get_chain(), exchange);
        self.session.record_submission(call.event, call.outcome)
    }

    /// Asks every validator for its vote, and renews the votes until the round is final (rule S2).
    pub async fn stall_round(&self) -> SubmitResult {
        let (session, header) = (self.session, self.transaction.get_header());
        let settlement_seconds = session.genesis.get_settlement_interval_ms() as f64 / 1000.0;
        let end_us =
            session.get_round_time_us(header.round, settlement_seconds + STALL_OVERHANG_SECONDS);
        let final_round =
            timeout(get_duration_until(end_us), session.auditor.wait_for_round(header.round));
        let round_end = final_round.map(drop).shared();
        let stall_validator = async |validator| {
            let (start_us, mut exchange) = (get_time_us(), None);
            let stall = async {
                exchange = Some(self.request_vote(validator).await);
                self.renew_vote(validator).await
            };
            tokio::select! {
                () = stall => {}
                () = round_end.clone() => {}
            }
            exchange.unwrap_or_else(|| {
                let result = Err(RequestError::from_invalid("no answer before the round's end"));
                Exchange { validator, time: TimeRange { start_us, end_us: get_time_us() }, result }
            })
        };
        let members = session.scenario.workload.get_committee_processes(header.round);
        let exchanges = join_all(members.into_iter().map(stall_validator)).await;
        let mut call = Call::new(header);
        exchanges
            .into_iter()
            .for_each(|each| call.add_exchange(&session.auditor.get_chain(), each));
        session.record_submission(call.event, call.outcome)
    }

    fn sign_request(&self, validator: usize) -> VoteRequest {
        let recipient = self.session.validators[validator].public_key;
        VoteRequest::sign(self.key, self.transaction.clone(), self.nonce, recipient)
    }

    async fn request_vote(&self, validator: usize) -> Exchange {
        let (request, start_us) =
            (DirectRequest::Vote(self.sign_request(validator)), get_time_us());
        let result = self.send_request(validator, &request).await;
        Exchange { validator, time: TimeRange { start_us, end_us: get_time_us() }, result }
    }

    /// Runs until it is cancelled.
    async fn renew_vote(&self, validator: usize) {
        let attempt = self.sign_request(validator).compute_attempt();
        let (round, recipient) =
            (self.transaction.get_header().round, self.session.validators[validator].public_key);
        let intent = SignedIntent::sign(self.key, round, attempt, recipient, Intent::Renew);
        loop {
            sleep(RENEWAL_INTERVAL).await;
            // Whatever the answer is, the bank continues.
            let _ = self.send_request(validator, &DirectRequest::Intent(intent)).await;
        }
    }

    async fn send_request(
        &self,
        validator: usize,
        request: &DirectRequest,
    ) -> Result<DirectResponse, RequestError> {
        let endpoint =
            self.reader.get_connections().get_endpoint(&self.session.validators[validator]);
        endpoint.send_direct_request(request).await
    }
}

#[cfg(test)]
mod tests {
    use zkpot_ledger::testing::TestConsortium;
    use zkpot_ledger::{Ed25519, InclusionProof, LedgerState};

    use super::*;

    #[test]
    fn an_inclusion_proof_counts_only_if_it_verifies_and_names_the_transaction() {
        let consortium = TestConsortium::new(1, 4, 2);
        let genesis = consortium.build_genesis();
        let chain = ConfigurationChain::new(genesis.clone(), &Ed25519);
        let headers = [0, 1].map(|bank| {
            consortium.sign_submission(bank, 1, 50, "proof".into()).get_header().clone()
        });
        let (record, _) = LedgerState::from_genesis(genesis).build_record(&headers).unwrap();
        let record = consortium.finalize_record(&chain.get_committee(1).unwrap(), record);
        let [own, other] =
            headers.each_ref().map(|header| record.prove_inclusion(header.compute_id()).unwrap());
        let mut corrupted = own.clone();
        corrupted.final_header.certificate.signatures[0].signature.0[32] ^= 1;
        let classify = |proof: InclusionProof| {
            let (mut call, time) = (Call::new(&headers[0]), TimeRange { start_us: 0, end_us: 0 });
            let result = Ok(DirectResponse::Included(proof.into()));
            call.add_exchange(&chain, Exchange { validator: 0, time, result });
            (
                call.event.attempts[0].answer,
                matches!(call.event.outcome, SubmissionOutcome::Saved(_)),
            )
        };
        let rejected = (AttemptAnswer::FalseEvidence, false);
        assert_eq!(
            [own, corrupted, other].map(classify),
            [(AttemptAnswer::Saved, true), rejected, rejected]
        );
    }
}
