//! Checks what the validators answer. A false answer counts as that validator's failure.

use std::sync::Arc;
use std::time::Duration;

use zkpot_api::{AdmissionProof, ApiError, ErrorCode};
use zkpot_ledger::claims::{Ack, Vote};
use zkpot_ledger::{
    Certificate, ConfigurationChain, ConfigurationHash, DirectResponse, Goal, Progress, PublicKey,
    Receipt, Verified,
};

use super::SubmissionMachine;
use crate::admission::recipient::{Phase, RequestKind};
use crate::admission::schedule::{get_gateway_time, get_poll_time};
use crate::admission::{Answer, AttemptRecord, Reply};
use crate::reads::check_answer;
use crate::{RequestError, SubmitOutcome};

impl SubmissionMachine {
    /// Handles the result of the request that is in flight to `validator`.
    pub fn handle_reply(
        &mut self,
        validator: PublicKey,
        result: Result<Reply, RequestError>,
        now: Duration,
    ) {
        let Some(position) = self.recipients.iter().position(|r| r.key == validator) else {
            return self.handle_retired_reply(validator, result, now);
        };
        let Some(kind) = self.recipients[position].in_flight.take() else { return };
        match result.and_then(|reply| self.accept_reply(position, kind, reply, now)) {
            Ok(None) => self.record_progress(position, kind, now),
            Ok(Some(proof)) => {
                self.record_answer(position, kind, Answer::Saved, now);
                self.recipients[position].phase = Phase::Acked;
                self.set_outcome(SubmitOutcome::Saved(proof), now);
            }
            Err(error) => self.record_failure(position, kind, error, now),
        }
        let false_signers =
            [self.votes.take_false_signers(), self.acks.take_false_signers()].concat();
        for recipient in self.recipients.iter_mut().filter(|r| false_signers.contains(&r.index)) {
            recipient.is_faulty = true;
        }
    }

    /// Records the refusal of a validator that [`Self::set_committee`] has removed.
    fn handle_retired_reply(
        &mut self,
        validator: PublicKey,
        result: Result<Reply, RequestError>,
        now: Duration,
    ) {
        let mut attempts = self.attempts.iter_mut();
        let in_flight = attempts.find(|a| a.gateway == validator && a.answer == Answer::Cancelled);
        if let (Some(attempt), Err(error)) = (in_flight, result) {
            (attempt.answer, attempt.end_time) = (error.into(), now);
        }
    }

    /// Returns the evidence that the transaction is saved, if `reply` completes it.
    fn accept_reply(
        &mut self,
        position: usize,
        kind: RequestKind,
        reply: Reply,
        now: Duration,
    ) -> Result<Option<AdmissionProof>, RequestError> {
        match reply {
            Reply::Reachable => Ok(None),
            // The slower validators' signatures are not needed.
            _ if self.outcome.is_some() => Ok(None),
            Reply::Direct(DirectResponse::Progress(progress)) => {
                let receipt = self.accept_progress(position, kind, progress, now)?;
                Ok(receipt.map(|certificate| self.build_receipt(certificate)))
            }
            Reply::Direct(DirectResponse::Saved(certificate)) => {
                let is_own = certificate.claim.transaction_id == self.transaction_id;
                check_answer(is_own, "the receipt of another transaction")?;
                let certificate = self.committee.verify_certificate(certificate);
                Ok(Some(self.build_receipt(certificate.map_err(RequestError::from_invalid)?)))
            }
            Reply::Direct(DirectResponse::Included(proof)) => {
                let is_own = proof.entry.header == *self.transaction.get_header()
                    && proof.final_header.header.round == self.committee.get_round();
                check_answer(is_own, "the entry of another transaction or round")?;
                let configuration = Arc::clone(self.committee.get_configuration());
                let chain = ConfigurationChain::new(configuration, self.committee.get_scheme());
                let proof = chain.verify_inclusion(*proof).map_err(RequestError::from_invalid)?;
                Ok(Some(AdmissionProof::Inclusion(proof.into_inner().into())))
            }
        }
    }

    /// Returns the receipt's certificate, if `progress` is its last ack.
    fn accept_progress(
        &mut self,
        position: usize,
        kind: RequestKind,
        progress: Progress,
        now: Duration,
    ) -> Result<Option<Verified<Certificate<Ack>>>, RequestError> {
        use RequestKind::{Admission, Attempt, Poll};
        // The connection names the signer, so a validator cannot occupy another's index.
        let signer = self.recipients[position].index;
        match (kind, progress) {
            (Attempt(Goal::Vote), Progress::Vote { configuration_hash, vote }) => {
                self.check_configuration(configuration_hash)?;
                self.update_attempt(position, |attempt| attempt.vote_time = Some(now));
                if self.certificate.is_none()
                    && let Some(certificate) =
                        self.votes.add_signature(&self.committee, signer, vote.signature)
                {
                    self.set_certificate(certificate, now);
                }
            }
            (Attempt(Goal::Vote) | Poll(Goal::Vote), Progress::Admitted(certificate)) => {
                if self.certificate.is_none() {
                    let is_own = certificate.claim.transaction_id == self.transaction_id;
                    check_answer(is_own, "the certificate of another transaction")?;
                    let certificate = self.committee.verify_certificate(certificate);
                    self.set_certificate(certificate.map_err(RequestError::from_invalid)?, now);
                }
            }
            (Attempt(Goal::Vote) | Poll(Goal::Vote), Progress::Pending) => {}
            (Admission, Progress::Ack { configuration_hash, ack }) => {
                self.check_configuration(configuration_hash)?;
                self.update_attempt(position, |attempt| attempt.ack_time = Some(now));
                return Ok(self.acks.add_signature(&self.committee, signer, ack.signature));
            }
            _ => check_answer(false, "the answer to another kind of request")?,
        }
        Ok(None)
    }

    fn check_configuration(&self, actual: ConfigurationHash) -> Result<(), RequestError> {
        let is_expected = actual == self.committee.get_configuration_hash();
        check_answer(is_expected, "signed under another configuration")
    }

    fn set_certificate(&mut self, certificate: Verified<Certificate<Vote>>, now: Duration) {
        (self.certificate, self.next_gateway_time) =
            (Some((certificate, now)), get_gateway_time(now));
        for recipient in self.recipients.iter_mut().filter(|r| r.in_flight.is_none()) {
            recipient.timer = now;
        }
    }

    fn build_receipt(&self, certificate: Verified<Certificate<Ack>>) -> AdmissionProof {
        let header = self.transaction.get_header().clone();
        AdmissionProof::Receipt(Receipt { header, certificate: certificate.into_inner() }.into())
    }

    fn record_progress(&mut self, position: usize, kind: RequestKind, now: Duration) {
        self.record_answer(position, kind, Answer::Accepted, now);
        let phase = match kind {
            RequestKind::Probe => Phase::Reachable,
            RequestKind::Attempt(_) | RequestKind::Poll(_) => Phase::Holding,
            RequestKind::Admission => Phase::Acked,
        };
        let recipient = &mut self.recipients[position];
        (recipient.phase, recipient.timer) = (phase, get_poll_time(now));
    }

    fn record_failure(
        &mut self,
        position: usize,
        kind: RequestKind,
        error: RequestError,
        now: Duration,
    ) {
        let answer = match (kind, Answer::from(error.clone())) {
            (RequestKind::Probe, _) => Answer::NotSent(error),
            // The attempt was sent, even though its poll was not.
            (RequestKind::Poll(_), Answer::NotSent(_)) => Answer::Unknown(error),
            // The API gives these codes before the replica sees the poll, so they refuse no attempt.
            (
                RequestKind::Poll(_),
                Answer::Refused(ApiError {
                    code: ErrorCode::UnknownBank | ErrorCode::MalformedRequest,
                    ..
                }),
            ) => Answer::Unknown(error),
            (_, answer) => answer,
        };
        if matches!((kind, &answer), (RequestKind::Poll(_), Answer::Refused(_))) {
            self.next_poll_time = None;
        }
        self.record_answer(position, kind, answer.clone(), now);
        let recipient = &mut self.recipients[position];
        recipient.phase = Phase::Failed(answer);
        recipient.failure_count += 1;
        recipient.timer = self.schedule.get_retry_time(recipient.failure_count, now);
    }

    /// Stores `answer` in the recipient's latest attempt, if a request of `kind` is about that.
    fn record_answer(&mut self, position: usize, kind: RequestKind, answer: Answer, now: Duration) {
        if matches!(kind, RequestKind::Attempt(_) | RequestKind::Poll(_)) {
            self.update_attempt(position, |a| (a.answer, a.end_time) = (answer, now));
        }
    }

    fn update_attempt(&mut self, position: usize, update: impl FnOnce(&mut AttemptRecord)) {
        if let Some((_, index)) = self.recipients[position].attempt {
            update(&mut self.attempts[index]);
        }
    }
}
