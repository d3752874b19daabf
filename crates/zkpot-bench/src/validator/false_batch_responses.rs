//! A Byzantine validator's responses to the requests of a batch.

use std::sync::Arc;

use zkpot_api::{ApiError, ErrorCode};
use zkpot_ledger::{
    Batch, BatchAck, BatchAttempt, BatchCertificate, BatchRequest, BatchResponse, BatchVote,
    Committee, ConfigurationHash, MemberRefusal, MemberSet, Nonce, SecretKey, Signer,
};

use super::false_responses::draw_false_error;

/// The number of kinds of [`BatchForger::forge_response`].
pub const BATCH_LIE_COUNT: u32 = 12;

pub struct BatchForger<'a> {
    pub key: &'a SecretKey,
    pub committee: &'a Committee,
    pub request: &'a BatchRequest,
}

impl BatchForger<'_> {
    /// Returns a validly signed vote or ack for all members, even those that the request omits.
    pub fn sign_unchecked(&self, has_verdict: bool) -> Option<BatchResponse> {
        let (batch, members) = (self.request.get_batch(), self.request.get_batch().get_members());
        match self.request {
            BatchRequest::Vote(_) => {
                let verified = if has_verdict { members } else { MemberSet::EMPTY };
                let response = self.wrap_vote(self.sign_vote(batch, members, verified)?);
                Some(BatchResponse { pending: members - verified, ..response })
            }
            BatchRequest::Admission(_) => Some(self.wrap_ack(self.sign_ack(members)?)),
            BatchRequest::Intent(_) => None,
        }
    }

    /// Returns the lie of `kind`, which is below [`BATCH_LIE_COUNT`]. None counts toward a quorum.
    pub fn forge_response(&self, kind: u32) -> Option<BatchResponse> {
        let (batch, all) = (self.request.get_batch(), self.request.get_batch().get_members());
        // It differs from `all`, so a signature on one is invalid for the other.
        let fewer = all - MemberSet::from_index(rand::random_range(0..all.len()));
        let (mut vote, mut ack) = (self.sign_vote(batch, all, all)?, self.sign_ack(all)?);
        Some(match kind {
            0 => {
                // The scalar still decodes, so only the final equation fails.
                vote.signature.0[32] ^= 1;
                ack.signature.0[32] ^= 1;
                BatchResponse { ack: Some(ack), ..self.wrap_vote(vote) }
            }
            1 => {
                let configuration_hash = Some(ConfigurationHash(rand::random()));
                BatchResponse { configuration_hash, ..self.wrap_vote(vote) }
            }
            2 => {
                let (submitter, ids) = (self.key.get_public_key(), batch.get_member_ids().to_vec());
                let other = BatchAttempt::new(submitter, Nonce(rand::random()), ids).ok()?;
                self.wrap_vote(self.sign_vote(other.get_batch(), all, all)?)
            }
            3 => {
                let signature = self.sign_vote(batch, fewer, fewer)?.signature;
                self.wrap_vote(BatchVote { signature, ..vote })
            }
            4 => {
                let signature = self.sign_vote(batch, all, fewer)?.signature;
                self.wrap_vote(BatchVote { signature, ..vote })
            }
            5 => self.wrap_vote(self.sign_vote(batch, fewer, all)?),
            6 if !batch.is_single() => {
                self.wrap_ack(BatchAck { signature: self.sign_ack(fewer)?.signature, ..ack })
            }
            7 => self.forge_certificate(|signer| BatchVote { signer, ..vote }),
            8 => self.forge_certificate(|_| vote),
            9 => BatchResponse { pending: all, ..BatchResponse::default() },
            10 => {
                let error = ApiError::new(ErrorCode::MissingProof, "forged");
                build_refusals([MemberRefusal { members: all, error }])
            }
            _ => build_refusals(all.iter().map(|index| MemberRefusal {
                members: MemberSet::from_index(index),
                error: draw_false_error(),
            })),
        })
    }

    /// Returns a certificate of a quorum's length, with `get_vote` of each signer index.
    fn forge_certificate(&self, get_vote: impl Fn(u8) -> BatchVote) -> BatchResponse {
        let certificate = BatchCertificate {
            round: self.committee.get_round(),
            configuration_hash: self.committee.get_configuration_hash(),
            batch: self.request.get_batch().clone(),
            votes: (0..).take(self.committee.get_quorum_size()).map(get_vote).collect(),
        };
        BatchResponse { certificates: vec![Arc::new(certificate)], ..self.build_response() }
    }

    fn sign_vote(
        &self,
        batch: &Batch,
        stored: MemberSet,
        verified: MemberSet,
    ) -> Option<BatchVote> {
        BatchVote::sign(self.key, self.committee, batch, stored, verified)
    }

    fn sign_ack(&self, members: MemberSet) -> Option<BatchAck> {
        BatchAck::sign(self.key, self.committee, self.request.get_batch(), members)
    }

    fn wrap_vote(&self, vote: BatchVote) -> BatchResponse {
        BatchResponse { vote: Some(vote), ..self.build_response() }
    }

    fn wrap_ack(&self, ack: BatchAck) -> BatchResponse {
        BatchResponse { ack: Some(ack), ..self.build_response() }
    }

    fn build_response(&self) -> BatchResponse {
        let configuration_hash = Some(self.committee.get_configuration_hash());
        BatchResponse { configuration_hash, ..BatchResponse::default() }
    }
}

fn build_refusals(refusals: impl IntoIterator<Item = MemberRefusal>) -> BatchResponse {
    BatchResponse { refusals: refusals.into_iter().collect(), ..BatchResponse::default() }
}

#[cfg(test)]
mod tests {

    use zkpot_ledger::testing::TestConsortium;
    use zkpot_ledger::{BatchVoteRequest, Ed25519, SignatureScheme, TransactionId};

    use super::*;

    /// Returns whether `response` has a valid signature or certificate for `batch`.
    fn has_valid_evidence(response: &BatchResponse, committee: &Committee, batch: &Batch) -> bool {
        let vote = response.vote.map(|vote| vote.extract_signature(committee, batch));
        let ack = response.ack.map(|ack| ack.extract_signature(committee, batch));
        let mut signatures = vote.into_iter().chain(ack).flatten();
        response.configuration_hash == Some(committee.get_configuration_hash())
            && signatures.any(|signature| Ed25519.are_all_valid(&[signature]))
            || response.certificates.iter().any(|entry| entry.verify(committee, &Ed25519).is_ok())
    }

    #[test]
    fn unchecked_votes_are_valid_and_no_lie_is() {
        let consortium = TestConsortium::new(1, 4, 1);
        let committee = Committee::new(1, consortium.build_genesis(), &Ed25519);
        let (key, submitter) = (&consortium.validator_keys[0], &consortium.bank_keys[0]);
        for member_count in [1, 2, 64] {
            let ids = (0..member_count).map(|byte| TransactionId([byte; 32])).collect();
            let attempt =
                BatchAttempt::new(submitter.get_public_key(), Nonce(rand::random()), ids).unwrap();
            let request = BatchVoteRequest::sign(submitter, 1, attempt, key.get_public_key(), []);
            let request = BatchRequest::Vote(request);
            let forger = BatchForger { key, committee: &committee, request: &request };
            let is_valid = |response: Option<BatchResponse>| {
                has_valid_evidence(&response.unwrap(), &committee, request.get_batch())
            };
            assert!(
                is_valid(forger.sign_unchecked(true)) && is_valid(forger.sign_unchecked(false))
            );
            for kind in 0..BATCH_LIE_COUNT {
                assert!(
                    !is_valid(forger.forge_response(kind)),
                    "kind {kind}, {member_count} members"
                );
            }
        }
    }
}
