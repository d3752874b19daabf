//! A lone sender's votes and admission, in the encoding of rules version 3. A
//! [`BatchCertificate`] has their rules.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_model::decode_bounded;

use crate::claims::Vote;
use crate::{
    BatchCertificate, CertificateError, Committee, ConfigurationHash, Header, MAX_VALIDATOR_COUNT,
    MemberSet, Round, Signature, SignatureScheme, ValidatorIndex, Verified,
};

const _: () = assert!(MAX_VALIDATOR_COUNT <= 1 << u8::BITS, "a signer's index fits one byte");

/// One validator's signature on a [`Vote`] or an [`UnverifiedVote`](crate::claims::UnverifiedVote).
///
/// A verified one has the encoding of a [`ValidatorSignature`](crate::ValidatorSignature), which is
/// how admissions were stored before rules version 3.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct VoteSignature {
    /// The signer's index in the round's committee.
    pub signer: u8,
    /// Whether the signature is on the `UnverifiedVote`.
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
        let votes = votes.into_iter().map(Into::into);
        BatchCertificate::assemble(committee, &claim.into(), MemberSet::FIRST, votes)?.0.to_single()
    }

    /// Checks the certificate, with `scheme` for its signatures.
    pub fn verify(
        self,
        committee: &Committee,
        scheme: &dyn SignatureScheme,
    ) -> Result<Verified<Self>, CertificateError> {
        BatchCertificate::from(self.clone()).verify(committee, scheme).map(|_| Verified(self))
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
