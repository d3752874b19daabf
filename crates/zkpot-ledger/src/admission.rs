//! The certificate that admits a transaction, and the witnesses that prove it to be on time.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_model::decode_bounded;

use crate::claims::{UnverifiedVote, Vote};
use crate::{
    CertificateError, Committee, ConfigurationHash, Digest, Header, MAX_VALIDATOR_COUNT, Round,
    Signature, SignatureScheme, SignedDigest, Threshold, ValidatorIndex, Verified,
};

const _: () = assert!(MAX_VALIDATOR_COUNT <= 1 << u8::BITS, "a signer's index fits one byte");

/// One validator's signature on a [`Vote`] or an [`UnverifiedVote`].
///
/// A verified one has the encoding of a [`ValidatorSignature`](crate::ValidatorSignature), which is
/// how admissions were stored before rules version 3.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct VoteSignature {
    /// The signer's index in the round's committee.
    pub signer: u8,
    /// Whether the signature is on the [`UnverifiedVote`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unverified: bool,
    /// The signature.
    pub signature: Signature,
}

impl VoteSignature {
    /// # Panics
    ///
    /// If `signer` is not below [`MAX_VALIDATOR_COUNT`].
    pub fn new(signer: ValidatorIndex, is_unverified: bool, signature: Signature) -> Self {
        let signer = signer.try_into().expect("signer is an index of a committee");
        Self { signer, is_unverified, signature }
    }

    /// Returns the signature with what it must cover, if it is a vote on `claim` in `committee`.
    pub fn extract_signature(
        &self,
        claim: Vote,
        committee: &Committee,
    ) -> Result<SignedDigest, CertificateError> {
        self.attach_digest(compute_vote_digest(claim, self.is_unverified, committee), committee)
    }

    /// Checks that `votes` are of distinct members that reach `threshold`, and returns their
    /// signatures on `claim`. Those of [`Threshold::OneCorrect`] are the witnesses of rule A2.
    pub fn extract_signatures(
        votes: &[Self],
        claim: Vote,
        threshold: Threshold,
        committee: &Committee,
    ) -> Result<Vec<SignedDigest>, CertificateError> {
        committee.check_signers(votes.iter().map(|vote| vote.signer.into()), threshold)?;
        let digests = [false, true].map(|flag| compute_vote_digest(claim, flag, committee));
        let get_digest = |vote: &Self| digests[usize::from(vote.is_unverified)];
        votes.iter().map(|vote| vote.attach_digest(get_digest(vote), committee)).collect()
    }

    fn attach_digest(
        &self,
        digest: Digest,
        committee: &Committee,
    ) -> Result<SignedDigest, CertificateError> {
        let key = committee.get_key(self.signer.into())?;
        Ok(SignedDigest { digest, key, signature: self.signature })
    }
}

fn compute_vote_digest(claim: Vote, is_unverified: bool, committee: &Committee) -> Digest {
    if is_unverified {
        committee.compute_digest(&UnverifiedVote(claim))
    } else {
        committee.compute_digest(&claim)
    }
}

/// A quorum's votes for one attempt. At least one correct signer has verified the proof (rule A6).
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct AdmissionCertificate {
    /// The transaction's round.
    pub round: Round,
    /// The configuration of that round.
    pub configuration_hash: ConfigurationHash,
    /// The transaction and the attempt.
    pub claim: Vote,
    /// The votes, in strictly ascending order of signer.
    #[borsh(deserialize_with = "decode_bounded::<MAX_VALIDATOR_COUNT, _>")]
    pub signatures: Vec<VoteSignature>,
}

impl AdmissionCertificate {
    /// Selects a certificate from `votes`, preferring verified ones, or returns `None` if they are too
    /// few. It checks no signature.
    pub fn assemble(
        committee: &Committee,
        claim: Vote,
        votes: impl IntoIterator<Item = VoteSignature>,
    ) -> Option<Self> {
        let mut signatures: Vec<_> = votes.into_iter().collect();
        signatures.sort_unstable_by_key(|vote| (vote.signer, vote.is_unverified));
        signatures.dedup_by_key(|vote| vote.signer);
        signatures.sort_by_key(|vote| vote.is_unverified);
        signatures.truncate(committee.get_quorum_size());
        signatures.sort_unstable_by_key(|vote| vote.signer);
        let (round, configuration_hash) =
            (committee.get_round(), committee.get_configuration_hash());
        let certificate = Self { round, configuration_hash, claim, signatures };
        let is_complete = committee.has_reached(Threshold::Quorum, certificate.signatures.len())
            && certificate.check_verified_count(committee).is_ok();
        is_complete.then_some(certificate)
    }

    /// Checks all of the certificate except its signatures, which it returns.
    pub fn extract_signatures(
        &self,
        committee: &Committee,
    ) -> Result<Vec<SignedDigest>, CertificateError> {
        committee.check_context(self.round, self.configuration_hash)?;
        let signatures = VoteSignature::extract_signatures(
            &self.signatures,
            self.claim,
            Threshold::Quorum,
            committee,
        )?;
        self.check_verified_count(committee)?;
        Ok(signatures)
    }

    /// Checks the certificate, with `scheme` for its signatures.
    pub fn verify(
        self,
        committee: &Committee,
        scheme: &dyn SignatureScheme,
    ) -> Result<Verified<Self>, CertificateError> {
        let is_valid = scheme.are_all_valid(&self.extract_signatures(committee)?);
        is_valid.then_some(Verified(self)).ok_or(CertificateError::InvalidSignature)
    }

    fn check_verified_count(&self, committee: &Committee) -> Result<(), CertificateError> {
        let expected = if committee.get_configuration().has_version_3_rules() {
            committee.get_required_count(Threshold::OneCorrect)
        } else {
            self.signatures.len()
        };
        let actual = self.signatures.iter().filter(|vote| !vote.is_unverified).count();
        if actual < expected {
            return Err(CertificateError::TooFewVerifiedVotes { expected, actual });
        }
        Ok(())
    }
}

/// A transaction's header with its admission certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Admission {
    /// The header. It needs no signature, because the voters checked that.
    pub header: Header,
    /// The certificate.
    pub certificate: AdmissionCertificate,
}
