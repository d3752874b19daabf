//! Checks what the validators answer. A false answer counts as that validator's failure.

use std::sync::Arc;
use std::time::Duration;

use zkpot_api::AdmissionProof;
use zkpot_ledger::claims::Ack;
use zkpot_ledger::{
    AdmissionCertificate, Certificate, ConfigurationChain, ConfigurationHash, DirectResponse,
    InclusionProof, Progress, PublicKey, Receipt, Signature, Signed, Threshold, ValidatorSignature,
    VoteSignature,
};

use super::SubmissionMachine;
use crate::recipient::{Input, Phase};
use crate::schedule::RENEWAL_INTERVAL;
use crate::{Answer, Event, RequestError, RequestKind, RequestRecord, SubmitOutcome};

impl SubmissionMachine {
    /// Handles an event of the connection to `validator`.
    pub fn handle_event(&mut self, validator: PublicKey, event: Event, now: Duration) {
        let Some(recipient_index) = self.recipients.iter().position(|r| r.key == validator) else {
            return self.handle_retired_event(validator, event, now);
        };
        // A new connection does not answer an earlier request.
        if event != Event::Connected || self.recipients[recipient_index].request_index.is_none() {
            self.recipients[recipient_index].silence_start_time = None;
        }
        let input = match event {
            Event::Connected => Some(Input::Connected),
            Event::Closed(error) => Some(Input::Closed(error)),
            Event::Response(kind, result) => (result.map_err(RequestError::Api))
                .and_then(|response| self.accept_response(recipient_index, kind, response, now))
                .unwrap_or_else(|error| {
                    if kind == RequestKind::Vote {
                        self.record_answer(recipient_index, error.clone().into(), now);
                    }
                    Some(Input::Error(kind, error))
                }),
        };
        let context = self.build_context(now);
        input.map(|input| self.recipients[recipient_index].handle_input(input, &context));
        self.record_closure(recipient_index, now);
        self.select_witnesses();
        for signer in self.votes.false_signers.drain(..).chain(self.acks.false_signers.drain(..)) {
            let recipient = self.recipients.iter_mut().find(|r| r.index == signer);
            recipient.map(|recipient| recipient.handle_input(Input::FalseSignature, &context));
        }
    }

    /// Records the refusal of a validator that [`Self::set_committee`] has removed.
    fn handle_retired_event(&mut self, validator: PublicKey, event: Event, now: Duration) {
        let request = self.requests.iter_mut().rfind(|request| request.validator == validator);
        if let (Some(request), Event::Response(RequestKind::Vote, Err(error))) = (request, event) {
            (request.answer, request.end_time) = (RequestError::Api(error).into(), Some(now));
        }
    }

    /// Returns what a valid `response` means for the exchange with its validator.
    fn accept_response(
        &mut self,
        recipient_index: usize,
        kind: RequestKind,
        response: DirectResponse,
        now: Duration,
    ) -> Result<Option<Input>, RequestError> {
        use DirectResponse::Included;
        use RequestKind::{Admission, Vote};
        let proof = match (kind, response) {
            (
                Vote,
                DirectResponse::Progress(Progress::UnverifiedVote { configuration_hash, vote }),
            ) => {
                self.accept_vote(recipient_index, configuration_hash, true, vote.signature, now)?;
                return Ok(None);
            }
            (Vote, DirectResponse::Progress(Progress::Vote { configuration_hash, vote })) => {
                self.accept_vote(recipient_index, configuration_hash, false, vote.signature, now)?;
                None
            }
            (Vote, DirectResponse::Progress(Progress::Admitted(certificate))) => {
                self.accept_certificate(certificate, now)?;
                self.record_answer(recipient_index, Answer::Accepted, now);
                None
            }
            (Admission, DirectResponse::Progress(Progress::Ack { configuration_hash, ack })) => {
                self.accept_ack(recipient_index, configuration_hash, ack.signature, now)?
            }
            (_, DirectResponse::Progress(_) | DirectResponse::Batch(_)) => {
                return Err(RequestError::from_invalid("the answer to another kind of request"));
            }
            (_, Included(_)) if self.delivery_end_time.is_some() => None,
            (_, Included(proof)) => {
                let proof = self.verify_inclusion(*proof)?;
                self.record_answer(recipient_index, Answer::Saved, now);
                Some(proof)
            }
        };
        if let Some(proof) = proof {
            self.set_outcome(SubmitOutcome::Saved(proof), now);
        }
        Ok(Some(Input::Signature(kind)))
    }

    fn accept_vote(
        &mut self,
        recipient_index: usize,
        configuration_hash: ConfigurationHash,
        is_unverified: bool,
        signature: Signature,
        now: Duration,
    ) -> Result<(), RequestError> {
        self.check_configuration(configuration_hash)?;
        self.record_answer(recipient_index, Answer::Accepted, now);
        if let Some(request) = self.find_request(recipient_index) {
            request.vote_time.get_or_insert(now);
            request.verified_vote_time = (!is_unverified).then_some(now);
        }
        let recipient = &mut self.recipients[recipient_index];
        (recipient.has_vote, recipient.may_have_arrival) = (true, true);
        recipient.renewal_time = now + RENEWAL_INTERVAL;
        // The connection names the signer, so a validator cannot occupy another's index.
        let (signer, committee) = (recipient.index, &self.committee);
        let is_news =
            self.votes.find_value(signer).is_none_or(|v| v.is_unverified && !is_unverified);
        if is_news
            && recipient.phase != Phase::Excluded
            && self.certificate.is_none()
            && self.delivery_end_time.is_none()
        {
            let (vote, claim) = (
                VoteSignature::new(signer, is_unverified, signature),
                self.attempt.compute_claim(),
            );
            let signed = vote.extract_signature(claim, committee).expect("signer is a member");
            self.votes.add_signature(signer, vote, signed);
            let assemble = |votes| AdmissionCertificate::assemble(committee, claim, votes);
            if let Some(certificate) =
                self.votes.assemble_valid(committee, Threshold::Quorum, assemble)
            {
                self.set_certificate(certificate, now);
            }
        }
        Ok(())
    }

    fn accept_certificate(
        &mut self,
        certificate: AdmissionCertificate,
        now: Duration,
    ) -> Result<(), RequestError> {
        if self.certificate.is_none() && self.delivery_end_time.is_none() {
            let is_own = certificate.claim.transaction_id == self.attempt.transaction_id;
            check_answer(is_own, "the certificate of another transaction")?;
            let certificate = certificate.verify(&self.committee, self.committee.get_scheme());
            self.set_certificate(
                certificate.map_err(RequestError::from_invalid)?.into_inner(),
                now,
            );
        }
        Ok(())
    }

    /// Returns the receipt, if this is its last ack.
    fn accept_ack(
        &mut self,
        recipient_index: usize,
        configuration_hash: ConfigurationHash,
        signature: Signature,
        now: Duration,
    ) -> Result<Option<AdmissionProof>, RequestError> {
        self.check_configuration(configuration_hash)?;
        if let Some(request) = self.find_request(recipient_index) {
            request.ack_time = Some(now);
        }
        if self.delivery_end_time.is_some() {
            return Ok(None);
        }
        let (signer, committee) = (self.recipients[recipient_index].index, &self.committee);
        let (round, claim) = (committee.get_round(), self.get_ack());
        let signed = committee.extract_signature(&Signed { round, claim, signer, signature });
        let ack = ValidatorSignature { signer, signature };
        self.acks.add_signature(signer, ack, signed.expect("signer is a member"));
        let signatures = self.acks.assemble_valid(committee, Threshold::Quorum, Some);
        Ok(signatures.map(|signatures| {
            self.build_receipt(Certificate { round, configuration_hash, claim, signatures })
        }))
    }

    fn verify_inclusion(&self, proof: InclusionProof) -> Result<AdmissionProof, RequestError> {
        let is_own = proof.entry.header == *self.transaction.get_header()
            && proof.final_header.header.round == self.committee.get_round();
        check_answer(is_own, "the entry of another transaction or round")?;
        let configuration = Arc::clone(self.committee.get_configuration());
        let chain = ConfigurationChain::new(configuration, self.committee.get_scheme());
        let proof = chain.verify_inclusion(proof).map_err(RequestError::from_invalid)?;
        Ok(AdmissionProof::Inclusion(proof.into_inner().into()))
    }

    /// Rule B2: selects f + 1 votes once the late validators would complete a quorum with them.
    fn select_witnesses(&mut self) {
        // Rule B2 [M]: short of a quorum, disclosed votes could only make the outcome unknown.
        if self.witnesses.is_empty() && self.certificate.is_none() && self.has_answered_quorum() {
            let votes = self.votes.assemble_valid(&self.committee, Threshold::OneCorrect, Some);
            self.witnesses = votes.unwrap_or_default();
            self.witnesses.truncate(self.committee.get_required_count(Threshold::OneCorrect));
        }
    }

    fn set_certificate(&mut self, certificate: AdmissionCertificate, now: Duration) {
        self.certificate = Some(certificate);
        self.certificate_time.get_or_insert(now);
        let context = self.build_context(now);
        for recipient in &mut self.recipients {
            recipient.handle_input(Input::Certificate, &context);
        }
    }

    fn check_configuration(&self, actual: ConfigurationHash) -> Result<(), RequestError> {
        let is_expected = actual == self.committee.get_configuration_hash();
        check_answer(is_expected, "signed under another configuration")
    }

    fn get_ack(&self) -> Ack {
        Ack { transaction_id: self.attempt.transaction_id }
    }

    fn build_receipt(&self, certificate: Certificate<Ack>) -> AdmissionProof {
        let header = self.transaction.get_header().clone();
        AdmissionProof::Receipt(Receipt { header, certificate }.into())
    }

    /// Ends the record of a pending vote request, if its connection has failed.
    fn record_closure(&mut self, recipient_index: usize, now: Duration) {
        if let Some(error) = self.recipients[recipient_index].connection_error.clone()
            && self
                .find_request(recipient_index)
                .is_some_and(|request| request.answer == Answer::Pending)
        {
            self.record_answer(recipient_index, Answer::Unknown(error), now);
        }
    }

    fn record_answer(&mut self, recipient_index: usize, answer: Answer, now: Duration) {
        if let Some(request) = self.find_request(recipient_index) {
            (request.answer, request.end_time) = (answer, Some(now));
        }
    }

    /// Returns the record of the latest vote request to a recipient.
    fn find_request(&mut self, recipient_index: usize) -> Option<&mut RequestRecord> {
        self.requests.get_mut(self.recipients[recipient_index].request_index?)
    }
}

fn check_answer(is_valid: bool, cause: &str) -> Result<(), RequestError> {
    is_valid.then_some(()).ok_or_else(|| RequestError::from_invalid(cause))
}
