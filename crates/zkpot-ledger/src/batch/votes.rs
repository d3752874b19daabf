//! Votes on a batch, and the witnesses and certificates that consist of them (rules A2 to A6).

use std::cmp::Reverse;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_model::decode_bounded;

use super::{Batch, BatchContent, MAX_MEMBER_COUNT, MemberSet};
use crate::claims::{MemberVotes, UnverifiedVote};
use crate::{
    CertificateError, Committee, ConfigurationHash, Digest, Header, MAX_VALIDATOR_COUNT, Round,
    Signature, SignatureScheme, SignedDigest, Signer, Threshold, TransactionId,
};

/// One validator's vote for some members of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct BatchVote {
    /// The signer's index in the round's committee.
    pub signer: u8,
    /// The members that the signer has accepted and stored. There is at least one.
    pub stored: MemberSet,
    /// Those of them whose proofs it has verified.
    pub verified: MemberSet,
    /// The signature.
    pub signature: Signature,
}

impl BatchVote {
    /// The length of its encoding, in bytes.
    pub const ENCODED_LENGTH: usize = 1 + 2 * size_of::<MemberSet>() + size_of::<Signature>();

    /// Signs a vote, or returns `None` if `signer` is not in `committee`.
    pub fn sign(
        signer: &dyn Signer,
        committee: &Committee,
        batch: &Batch,
        stored: MemberSet,
        verified: MemberSet,
    ) -> Option<Self> {
        let index = committee.find_index(&signer.get_public_key())? as u8;
        let signature = signer.sign_digest(&compute_digest(committee, batch, stored, verified));
        Some(Self { signer: index, stored, verified, signature })
    }

    /// Checks all of a vote on `batch` except its signature, which it returns.
    pub fn extract_signature(
        &self,
        committee: &Committee,
        batch: &Batch,
    ) -> Result<SignedDigest, CertificateError> {
        Ok(extract_signatures(&[*self], committee, batch)?[0])
    }

    /// Selects witnesses from `votes` for those of `members` that f + 1 signers include, and returns
    /// both. Of several votes of one signer, it considers the one that includes most of `members`. It
    /// checks no signature.
    pub fn select_witnesses(
        committee: &Committee,
        members: MemberSet,
        votes: impl IntoIterator<Item = Self>,
    ) -> Option<(Vec<Self>, MemberSet)> {
        RequiredCounts::for_witnesses(committee).select_votes(members, votes)
    }

    /// Checks all of `witnesses` except their signatures. Returns those, and the members that f + 1 of
    /// the witnesses include, of which there is at least one (rule A2).
    pub fn extract_witnesses(
        witnesses: &[Self],
        committee: &Committee,
        batch: &Batch,
    ) -> Result<(Vec<SignedDigest>, MemberSet), CertificateError> {
        let required = RequiredCounts::for_witnesses(committee);
        required.extract_signatures(witnesses, committee, batch)
    }
}

fn compute_digest(
    committee: &Committee,
    batch: &Batch,
    stored: MemberSet,
    verified: MemberSet,
) -> Digest {
    match (batch.is_single(), verified.is_empty()) {
        (true, true) => committee.compute_digest(&UnverifiedVote(batch.get_claim(0))),
        (true, false) => committee.compute_digest(&batch.get_claim(0)),
        (false, _) => {
            committee.compute_digest(&MemberVotes { batch_id: batch.id, stored, verified })
        }
    }
}

fn extract_signatures(
    votes: &[BatchVote],
    committee: &Committee,
    batch: &Batch,
) -> Result<Vec<SignedDigest>, CertificateError> {
    batch.check_rules(committee)?;
    // Most votes of a certificate have one of a few digests.
    let mut digests: Vec<((MemberSet, MemberSet), Digest)> = Vec::new();
    let mut signatures = Vec::with_capacity(votes.len());
    for &BatchVote { signer, stored, verified, signature } in votes {
        let digest = match digests.iter().find(|(sets, _)| *sets == (stored, verified)) {
            Some((_, digest)) => *digest,
            None => {
                batch.check_members(stored)?;
                if !stored.contains_all(verified) {
                    return Err(CertificateError::InvalidMemberSet);
                }
                let digest = compute_digest(committee, batch, stored, verified);
                digests.push(((stored, verified), digest));
                digest
            }
        };
        signatures.push(SignedDigest { digest, key: committee.get_key(signer.into())?, signature });
    }
    Ok(signatures)
}

/// How many votes of distinct signers must include a member.
#[derive(Clone, Copy)]
struct RequiredCounts {
    threshold: Threshold,
    stored: usize,
    verified: usize,
}

impl RequiredCounts {
    fn for_witnesses(committee: &Committee) -> Self {
        let threshold = Threshold::OneCorrect;
        Self { threshold, stored: committee.get_required_count(threshold), verified: 0 }
    }

    fn for_certificate(committee: &Committee) -> Self {
        let (threshold, stored) = (Threshold::Quorum, committee.get_quorum_size());
        let verified = match committee.get_configuration().has_version_3_rules() {
            true => committee.get_required_count(Threshold::OneCorrect),
            false => stored,
        };
        Self { threshold, stored, verified }
    }

    /// Returns those of `members` for which `counts` suffice.
    fn filter_members(self, members: MemberSet, counts: &VoteCounts) -> MemberSet {
        members.filter(|index| {
            let (stored, verified) = counts.0[index];
            usize::from(stored) >= self.stored && usize::from(verified) >= self.verified
        })
    }

    /// Returns a subset of `votes` without a needless vote, and the `members` for which it suffices.
    fn select_votes(
        self,
        members: MemberSet,
        votes: impl IntoIterator<Item = BatchVote>,
    ) -> Option<(Vec<BatchVote>, MemberSet)> {
        let get_value =
            |vote: &BatchVote| ((vote.stored & members).len(), (vote.verified & members).len());
        let mut votes: Vec<_> = votes.into_iter().collect();
        votes.sort_by_key(|vote| (vote.signer, Reverse(get_value(vote))));
        votes.dedup_by_key(|vote| vote.signer);
        let mut counts = VoteCounts::new(&votes);
        let selected = self.filter_members(members, &counts);
        if selected.is_empty() {
            return None;
        }
        votes.sort_by_key(|vote| (get_value(vote), Reverse(vote.signer)));
        votes.retain(|vote| {
            counts.add_vote(vote, -1);
            let is_needed = self.filter_members(selected, &counts) != selected;
            counts.add_vote(vote, is_needed.into());
            is_needed
        });
        votes.sort_by_key(|vote| vote.signer);
        Some((votes, selected))
    }

    /// Returns the signatures of `votes`, and the members for which they suffice, unless there is none.
    fn extract_signatures(
        self,
        votes: &[BatchVote],
        committee: &Committee,
        batch: &Batch,
    ) -> Result<(Vec<SignedDigest>, MemberSet), CertificateError> {
        committee.check_signers(votes.iter().map(|vote| vote.signer.into()), self.threshold)?;
        let (signatures, counts) =
            (extract_signatures(votes, committee, batch)?, VoteCounts::new(votes));
        let members = self.filter_members(batch.get_members(), &counts);
        if members.is_empty() {
            return Err(self.describe_shortage(&counts, 0));
        }
        Ok((signatures, members))
    }

    /// Returns why `counts` do not suffice for the member at `index`.
    fn describe_shortage(self, counts: &VoteCounts, index: usize) -> CertificateError {
        match counts.0[index] {
            (stored, _) if usize::from(stored) < self.stored => {
                CertificateError::TooFewSignatures { expected: self.stored, actual: stored.into() }
            }
            (_, verified) => CertificateError::TooFewVerifiedVotes {
                expected: self.verified,
                actual: verified.into(),
            },
        }
    }
}

/// For each member, the numbers of votes that have it as stored and as verified.
struct VoteCounts([(u16, u16); MAX_MEMBER_COUNT]);

impl VoteCounts {
    fn new(votes: &[BatchVote]) -> Self {
        let mut counts = Self([(0, 0); MAX_MEMBER_COUNT]);
        votes.iter().for_each(|vote| counts.add_vote(vote, 1));
        counts
    }

    fn add_vote(&mut self, vote: &BatchVote, weight: i16) {
        for index in vote.stored.iter() {
            let (stored, verified) = &mut self.0[index];
            *stored = stored.wrapping_add_signed(weight);
            *verified =
                verified.wrapping_add_signed(weight * i16::from(vote.verified.contains(index)));
        }
    }
}

/// Votes on one batch. It *certifies* each member that q of them include, f + 1 as verified (rule A6).
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct BatchCertificate {
    /// The members' round.
    pub round: Round,
    /// The configuration of that round.
    pub configuration_hash: ConfigurationHash,
    /// The batch.
    #[schema(value_type = BatchContent)]
    pub batch: Batch,
    /// The votes, in strictly ascending order of signer.
    #[borsh(deserialize_with = "decode_bounded::<MAX_VALIDATOR_COUNT, _>")]
    pub votes: Vec<BatchVote>,
}

impl BatchCertificate {
    /// Selects a certificate from `votes` for those of `members` that they certify, and returns both. Of
    /// several votes of one signer, it considers the one that includes most of `members`. It checks no
    /// signature.
    pub fn assemble(
        committee: &Committee,
        batch: &Batch,
        members: MemberSet,
        votes: impl IntoIterator<Item = BatchVote>,
    ) -> Option<(Self, MemberSet)> {
        let (votes, members) =
            RequiredCounts::for_certificate(committee).select_votes(members, votes)?;
        let (round, configuration_hash) =
            (committee.get_round(), committee.get_configuration_hash());
        Some((Self { round, configuration_hash, batch: batch.clone(), votes }, members))
    }

    /// Checks all of the certificate except its signatures. Returns those, and the certified members, of
    /// which there is at least one.
    pub fn extract_signatures(
        &self,
        committee: &Committee,
    ) -> Result<(Vec<SignedDigest>, MemberSet), CertificateError> {
        committee.check_context(self.round, self.configuration_hash)?;
        let mut required = RequiredCounts::for_certificate(committee);
        if !committee.get_configuration().has_version_3_rules() {
            required.verified = self.votes.len();
        }
        required.extract_signatures(&self.votes, committee, &self.batch)
    }

    /// Checks the certificate, with `scheme` for its signatures, and returns the certified members.
    pub fn verify(
        &self,
        committee: &Committee,
        scheme: &dyn SignatureScheme,
    ) -> Result<MemberSet, CertificateError> {
        let (signatures, members) = self.extract_signatures(committee)?;
        let is_valid = scheme.are_all_valid(&signatures);
        is_valid.then_some(members).ok_or(CertificateError::InvalidSignature)
    }
}

/// A certificate, with the headers of some members that it certifies.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchAdmission {
    /// The certificate.
    pub certificate: Arc<BatchCertificate>,
    /// The headers. They need no signatures, because the voters checked those.
    #[borsh(deserialize_with = "decode_bounded::<MAX_MEMBER_COUNT, _>")]
    pub headers: Vec<Header>,
}

impl BatchAdmission {
    /// Returns the id of each header.
    pub fn compute_ids(&self) -> Vec<TransactionId> {
        self.headers.iter().map(Header::compute_id).collect()
    }

    /// Checks that the certificate certifies the transactions `ids`, except for its signatures, which it
    /// returns.
    pub fn extract_signatures(
        &self,
        ids: &[TransactionId],
        committee: &Committee,
    ) -> Result<Vec<SignedDigest>, CertificateError> {
        let BatchCertificate { batch, votes, .. } = &*self.certificate;
        let (signatures, certified) = self.certificate.extract_signatures(committee)?;
        let mut remaining = batch.get_members();
        for id in ids {
            let index = batch.find_member(id).filter(|index| remaining.contains(*index));
            let index = index.ok_or(CertificateError::UnknownMember(*id))?;
            // Rule A6 [M]: the votes that certify one member may omit another.
            if !certified.contains(index) {
                let required = RequiredCounts::for_certificate(committee);
                return Err(required.describe_shortage(&VoteCounts::new(votes), index));
            }
            remaining.remove(index);
        }
        Ok(signatures)
    }
}
