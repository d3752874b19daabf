//! Checks what the validators answer. A false answer counts as that validator's failure.

use std::sync::Arc;
use std::time::Duration;

use zkpot_api::{AdmissionProof, ErrorCode};
use zkpot_ledger::{
    BatchAck, BatchCertificate, BatchResponse, BatchVote, ConfigurationChain, InclusionProof,
    MemberRefusal, MemberSet, PublicKey, Threshold,
};

use super::SubmissionMachine;
use crate::recipient::Phase;
use crate::refusal::{is_invalid, is_permanent};
use crate::schedule::RENEWAL_INTERVAL;
use crate::{Answer, Event, RequestError, RequestKind, SubmitOutcome};

/// A correct validator's signatures in answer to one request are cumulative, unless the driver has
/// repeated the request across the validator's restart.
const MAX_SIGNATURES_PER_REQUEST: usize = 2;

impl SubmissionMachine {
    /// Handles an event of the connection to `validator`.
    pub fn handle_event(&mut self, validator: PublicKey, event: Event, now: Duration) {
        self.scan = None;
        let Some(recipient_index) = self.recipients.iter().position(|r| r.key == validator) else {
            return self.handle_retired_event(validator, event, now);
        };
        let recipient = &mut self.recipients[recipient_index];
        // A new connection does not answer an earlier request.
        if event != Event::Connected || recipient.requested.is_empty() {
            recipient.silence_start_time = None;
        }
        match event {
            Event::Connected => recipient.handle_connection(),
            Event::Closed(error) => {
                let members = recipient.unanswered - recipient.stored;
                self.record_answer(recipient_index, members, Answer::Unknown(error.clone()), now);
                let context = self.build_context(now);
                self.recipients[recipient_index].handle_closure(error, &context);
            }
            Event::Response(kind, result) => {
                let result = result.map_err(RequestError::Api).and_then(|response| {
                    let response = BatchResponse::from(response);
                    let is_verifiable = self.has_same_configuration(&response);
                    self.accept_response(recipient_index, kind, response, now).inspect_err(|_| {
                        self.recipients[recipient_index].is_faulty |= is_verifiable;
                    })
                });
                if let Err(error) = result {
                    let members = self.attempt.get_batch().get_members();
                    self.handle_error(recipient_index, kind, members, error, now);
                }
                self.exclude_false_signers();
                self.assemble_certificates(now);
                self.select_witnesses();
                self.assemble_receipts(now);
            }
        }
    }

    /// Records the refusal of a validator that [`Self::set_committee`] has removed.
    fn handle_retired_event(&mut self, validator: PublicKey, event: Event, now: Duration) {
        if let Event::Response(RequestKind::Vote, Err(error)) = event {
            let answer = Answer::from(RequestError::Api(error));
            self.requests.update_records(&validator, self.undecided, |record| {
                (record.answer, record.end_time) = (answer.clone(), Some(now));
            });
        }
    }

    /// Returns whether `response` names no other configuration than the committee's, which may be outdated.
    fn has_same_configuration(&self, response: &BatchResponse) -> bool {
        let hashes = response.certificates.iter().map(|certificate| certificate.configuration_hash);
        let mut hashes = hashes.chain(response.configuration_hash);
        hashes.all(|hash| hash == self.committee.get_configuration_hash())
    }

    /// Applies each part of `response`, until one is invalid.
    fn accept_response(
        &mut self,
        recipient_index: usize,
        kind: RequestKind,
        response: BatchResponse,
        now: Duration,
    ) -> Result<(), RequestError> {
        let BatchResponse {
            configuration_hash, vote, ack, certificates, inclusion, refusals, ..
        } = response;
        let has_votes = vote.is_some() || !certificates.is_empty();
        let (has_expected, has_other) = match kind {
            RequestKind::Vote => (has_votes, ack.is_some()),
            RequestKind::Admission => (ack.is_some(), has_votes),
        };
        let is_answer = !has_other && (has_expected || inclusion.is_some() || !refusals.is_empty());
        check_answer(is_answer, "the answer to another kind of request")?;
        if vote.is_some() || ack.is_some() {
            let is_expected = configuration_hash == Some(self.committee.get_configuration_hash());
            check_answer(is_expected, "signed under another configuration")?;
        }
        vote.map(|vote| self.accept_vote(recipient_index, vote, now)).transpose()?;
        ack.map(|ack| self.accept_ack(recipient_index, ack, now)).transpose()?;
        for certificate in certificates {
            self.accept_certificate(recipient_index, certificate, now)?;
        }
        inclusion.map(|proof| self.accept_inclusion(recipient_index, *proof, now)).transpose()?;
        for MemberRefusal { members, error } in refusals {
            self.handle_error(recipient_index, kind, members, error.into(), now);
        }
        Ok(())
    }

    fn accept_vote(
        &mut self,
        recipient_index: usize,
        vote: BatchVote,
        now: Duration,
    ) -> Result<(), RequestError> {
        let (uncertified, recipient) =
            (self.select_uncertified(), &mut self.recipients[recipient_index]);
        // The connection names the signer, so a validator cannot occupy another's index.
        let vote = BatchVote { signer: recipient.index as u8, ..vote };
        let signed = vote.extract_signature(&self.committee, self.attempt.get_batch());
        let signed = signed.map_err(RequestError::from_invalid)?;
        let max_count = MAX_SIGNATURES_PER_REQUEST * recipient.request_count;
        self.votes.add_signature(vote, signed, uncertified, max_count);

        if !recipient.stored.contains_all(vote.stored) {
            self.vote_time = Some(now);
        }
        if ((recipient.stored | recipient.missing) & uncertified).is_empty() {
            recipient.renewal_time = now + RENEWAL_INTERVAL;
        }
        let decoded = vote.stored & recipient.select_members([Phase::Missing]);
        recipient.unanswered |= decoded;
        recipient.refused -= decoded;
        let answered = vote.stored & recipient.unanswered;
        recipient.handle_vote(vote.stored, vote.verified);
        for (members, time) in
            [(answered - vote.verified, None), (answered & vote.verified, Some(now))]
        {
            self.requests.update_records(&recipient.key, members, |record| {
                (record.answer, record.end_time) = (Answer::Accepted, Some(now));
                record.vote_time.get_or_insert(now);
                record.verified_vote_time = time;
            });
        }
        Ok(())
    }

    fn accept_ack(
        &mut self,
        recipient_index: usize,
        ack: BatchAck,
        now: Duration,
    ) -> Result<(), RequestError> {
        let recipient = &mut self.recipients[recipient_index];
        let ack = BatchAck { signer: recipient.index as u8, ..ack };
        let signed = ack.extract_signature(&self.committee, self.attempt.get_batch());
        let signed = signed.map_err(RequestError::from_invalid)?;
        let max_count = MAX_SIGNATURES_PER_REQUEST * recipient.request_count;
        self.acks.add_signature(ack, signed, self.undecided, max_count);
        let members = (ack.members & self.undecided) - recipient.select_members([Phase::Acked]);
        self.requests.update_records(&recipient.key, members, |record| record.ack_time = Some(now));
        recipient.handle_ack(ack.members);
        Ok(())
    }

    /// Rule A6: takes `certificate`, which may be another batch's, for the members that lack one.
    fn accept_certificate(
        &mut self,
        recipient_index: usize,
        certificate: Arc<BatchCertificate>,
        now: Duration,
    ) -> Result<(), RequestError> {
        let (batch, ids) = (self.attempt.get_batch(), certificate.batch.get_member_ids());
        let find_members = |indices: MemberSet| -> MemberSet {
            indices.iter().filter_map(|index| batch.find_member(&ids[index])).collect()
        };
        let mut members = find_members(certificate.batch.get_members());
        check_answer(!members.is_empty(), "the certificate of another transaction")?;
        let uncertified = self.select_uncertified();
        if !(members & uncertified).is_empty() {
            let signer = self.recipients[recipient_index].index;
            check_answer(!self.votes.is_faulty(signer), "it has sent a false signature")?;
            let (signatures, certified) = certificate
                .extract_signatures(&self.committee)
                .map_err(RequestError::from_invalid)?;
            members = find_members(certified);
            if !(members & uncertified).is_empty() {
                if !self.committee.get_scheme().are_all_valid(&signatures) {
                    self.votes.discard_signer(signer);
                    return Err(RequestError::from_invalid("a certificate with a false signature"));
                }
                self.add_certificate(certificate, members & uncertified, now);
            }
        }
        self.record_answer(recipient_index, members, Answer::Accepted, now);
        Ok(())
    }

    fn accept_inclusion(
        &mut self,
        recipient_index: usize,
        proof: InclusionProof,
        now: Duration,
    ) -> Result<(), RequestError> {
        let index = self.attempt.get_batch().find_member(&proof.entry.header.compute_id());
        let index = index.filter(|_| proof.final_header.header.round == self.committee.get_round());
        let describe_other =
            || RequestError::from_invalid("the entry of another transaction or round");
        let index = index.ok_or_else(describe_other)?;
        let members = MemberSet::from_index(index);
        if self.undecided.contains(index) {
            let configuration = Arc::clone(self.committee.get_configuration());
            let chain = ConfigurationChain::new(configuration, self.committee.get_scheme());
            let proof = chain.verify_inclusion(proof).map_err(RequestError::from_invalid)?;
            self.requests.update_records(
                &self.recipients[recipient_index].key,
                members,
                |record| {
                    (record.answer, record.end_time) = (Answer::Saved, Some(now));
                },
            );
            let proof = AdmissionProof::Inclusion(proof.into_inner().into());
            self.set_outcome(index, SubmitOutcome::Saved(proof), now);
        }
        let recipient = &mut self.recipients[recipient_index];
        recipient.unanswered -= members;
        recipient.handle_ack(members);
        Ok(())
    }

    /// Handles the `error` of a request of this `kind`, for those of `members` that await its response.
    fn handle_error(
        &mut self,
        recipient_index: usize,
        kind: RequestKind,
        mut members: MemberSet,
        error: RequestError,
        now: Duration,
    ) {
        let (context, recipient) = (self.build_context(now), &mut self.recipients[recipient_index]);
        if kind == RequestKind::Vote {
            members -= recipient.take_overtaken(members, error.get_code());
        }
        recipient.handle_error(kind, members, &error, &context);
        if error.get_code() == Some(ErrorCode::OutcomeUnknown)
            && !self.attempt.get_batch().is_single()
        {
            recipient.referred |= members & recipient.requested;
            // Another batch may have put them in the record, so only the record can refuse them.
            self.referred |= self.select_members(Threshold::OneCorrect, |r| r.referred);
            // Beside f slow validators, one missing ack rules out a prompt receipt.
            if kind == RequestKind::Admission && now >= self.schedule.deadline {
                self.referred |= members & context.certified;
            }
            self.disclosure.exposed |= self.referred;
        }
        if kind != RequestKind::Vote {
            return;
        }
        let (members, code) =
            (members & self.recipients[recipient_index].unanswered, error.get_code());
        self.record_answer(recipient_index, members, error.into(), now);
        if let Some(code) = code.filter(|code| is_permanent(*code)) {
            self.recipients[recipient_index].rejected |= members;
            let known = if is_invalid(code) { self.invalid } else { self.rejected };
            let candidates = self.select_members(Threshold::OneCorrect, |r| r.rejected);
            self.find_agreed_refusals((candidates & members & self.undecided) - known);
        }
    }

    /// Ends the vote request for those of `members` that await its final response.
    fn record_answer(
        &mut self,
        recipient_index: usize,
        members: MemberSet,
        answer: Answer,
        now: Duration,
    ) {
        let recipient = &mut self.recipients[recipient_index];
        let members = members & recipient.unanswered;
        recipient.unanswered -= members;
        if matches!(answer, Answer::Refused(_)) {
            recipient.refused |= members;
        }
        self.requests.update_records(&recipient.key, members, |record| {
            (record.answer, record.end_time) = (answer.clone(), Some(now));
        });
    }
}

fn check_answer(is_valid: bool, cause: &str) -> Result<(), RequestError> {
    is_valid.then_some(()).ok_or_else(|| RequestError::from_invalid(cause))
}
