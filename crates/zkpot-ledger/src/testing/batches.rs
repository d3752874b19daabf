//! A scripted submitter of one batch.

use std::sync::Arc;

use super::{TestConsortium, derive_key};
use crate::{
    Batch, BatchAdmission, BatchAdmissionRequest, BatchAttempt, BatchCertificate, BatchMember,
    BatchRequest, BatchVote, BatchVoteRequest, Committee, DirectRequest, Header, Intent, MemberSet,
    Nonce, PublicKey, Round, SecretKey, SignedBatchIntent, Signer, Transaction,
};

/// One batch, whose requests are built one at a time. Tests edit `members` and `witnesses` as they need.
#[derive(Clone, Debug)]
pub struct TestBatch {
    /// The submitter's key.
    pub submitter: SecretKey,
    /// The batch and its submitter.
    pub attempt: BatchAttempt,
    /// The members' round.
    pub round: Round,
    /// The members of the next request for a vote.
    pub members: Vec<BatchMember>,
    /// The witnesses of that request.
    pub witnesses: Vec<BatchVote>,
    headers: Vec<Header>,
}

impl TestBatch {
    /// Returns the batch of the submitter number `submitter_index`, whom the sender of each of
    /// `transactions` has authorized.
    pub fn new(
        consortium: &TestConsortium,
        submitter_index: usize,
        transactions: impl IntoIterator<Item = Transaction>,
    ) -> Self {
        let submitter = derive_key(0, "submitter", submitter_index);
        let submitter_key = submitter.get_public_key();
        let build_member = |(index, transaction): (usize, Transaction)| {
            let (header, mut keys) = (transaction.get_header(), consortium.bank_keys.iter());
            let sender = keys.find(|key| key.get_public_key() == header.sender);
            let authorization = sender.map(|key| {
                BatchMember::sign_authorization(key, header.compute_id(), submitter_key)
            });
            BatchMember::new(index, transaction, authorization)
        };
        let members: Vec<_> = transactions.into_iter().enumerate().map(build_member).collect();
        let headers: Vec<_> = members.iter().map(|m| m.signed_header.header.clone()).collect();
        let ids = headers.iter().map(Header::compute_id).collect();
        let attempt = BatchAttempt::new(submitter_key, Nonce([7; 16]), ids).expect("a valid batch");
        Self {
            submitter,
            attempt,
            round: headers[0].round,
            members,
            witnesses: Vec::new(),
            headers,
        }
    }

    /// Returns the batch.
    pub fn get_batch(&self) -> &Batch {
        self.attempt.get_batch()
    }

    /// Returns the header of the member at `index`.
    pub fn get_header(&self, index: usize) -> &Header {
        &self.headers[index]
    }

    /// Returns the request for the vote of `validator`.
    pub fn build_vote_request(&self, validator: PublicKey) -> DirectRequest {
        let (attempt, members) = (self.attempt.clone(), self.members.clone());
        let request =
            BatchVoteRequest::sign(&self.submitter, self.round, attempt, validator, members);
        BatchRequest::Vote(BatchVoteRequest { witnesses: self.witnesses.clone(), ..request }).into()
    }

    /// Returns the admission of those of `members` that `votes` certify.
    pub fn build_admission(
        &self,
        committee: &Committee,
        members: MemberSet,
        votes: impl IntoIterator<Item = BatchVote>,
    ) -> Option<BatchAdmission> {
        let (certificate, members) =
            BatchCertificate::assemble(committee, self.get_batch(), members, votes)?;
        let headers = members.iter().map(|index| self.headers[index].clone()).collect();
        Some(BatchAdmission { certificate: Arc::new(certificate), headers })
    }

    /// Returns the request that delivers `admissions`, and asks for an ack of this batch.
    pub fn build_admission_request(&self, admissions: &[BatchAdmission]) -> DirectRequest {
        let (round, batch) = (self.round, self.get_batch().clone());
        BatchRequest::Admission(BatchAdmissionRequest {
            round,
            batch,
            admissions: admissions.into(),
        })
        .into()
    }

    /// Returns the `intent` for `members` at `validator`.
    pub fn build_intent(
        &self,
        validator: PublicKey,
        members: MemberSet,
        intent: Intent,
    ) -> DirectRequest {
        let Self { submitter, attempt, round, .. } = self;
        let signed =
            SignedBatchIntent::sign(submitter, *round, attempt.clone(), members, validator, intent);
        BatchRequest::Intent(signed).into()
    }
}
