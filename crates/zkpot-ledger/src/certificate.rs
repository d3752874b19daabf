//! Signed claims, and the one place that counts them into certificates.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_model::decode_bounded;

use crate::{
    CertificateError, Committee, ConfigurationHash, Domain, MAX_VALIDATOR_COUNT, Round, Signature,
    SignatureScheme, Tally, Threshold, ValidatorIndex, Verified,
};

/// Something that a validator signs about one round.
pub trait Claim: BorshSerialize + Clone + Ord {
    /// Separates signatures on this type from all others.
    const DOMAIN: Domain;
}

/// One validator's signature on a claim.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Signed<C> {
    /// The round that the claim is about.
    pub round: Round,
    /// The claim.
    pub claim: C,
    /// The signer's index in the round's committee.
    pub signer: ValidatorIndex,
    /// The signature.
    pub signature: Signature,
}

/// One signature of a [`Certificate`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct ValidatorSignature {
    /// The signer's index in the round's committee.
    pub signer: ValidatorIndex,
    /// The signature.
    pub signature: Signature,
}

/// The signatures of a quorum of distinct validators on one claim.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Certificate<C> {
    /// The round that the claim is about.
    pub round: Round,
    /// The configuration of that round.
    pub configuration_hash: ConfigurationHash,
    /// The claim.
    pub claim: C,
    /// The signatures, in strictly ascending order of signer.
    #[borsh(deserialize_with = "decode_bounded::<MAX_VALIDATOR_COUNT, _>")]
    pub signatures: Vec<ValidatorSignature>,
}

impl<C: Claim> Signed<C> {
    /// Checks with `scheme` that a validator of `committee` signed the claim.
    pub fn verify(
        self,
        committee: &Committee,
        scheme: &dyn SignatureScheme,
    ) -> Result<Verified<Self>, CertificateError> {
        let entry = committee.extract_signature(&self)?;
        let is_valid = scheme.is_valid(&entry.digest, &entry.key, &entry.signature);
        is_valid.then_some(Verified(self)).ok_or(CertificateError::InvalidSignature)
    }
}

impl<C: Claim> Certificate<C> {
    /// Checks with `scheme` that a quorum of distinct validators of `committee` signed the claim.
    pub fn verify(
        self,
        committee: &Committee,
        scheme: &dyn SignatureScheme,
    ) -> Result<Verified<Self>, CertificateError> {
        let is_valid = scheme.are_all_valid(&committee.extract_signatures(&self)?);
        is_valid.then_some(Verified(self)).ok_or(CertificateError::InvalidSignature)
    }
}

/// Collects the answers to one question, such as one view's `Notarize`, until a quorum agrees.
///
/// It keeps the first claim of each signer, so equivocation cannot make it grow.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct QuorumCollector<C> {
    claims: Tally<Verified<Signed<C>>>,
}

impl<C> Default for QuorumCollector<C> {
    fn default() -> Self {
        Self { claims: Tally::default() }
    }
}

impl<C: Claim> QuorumCollector<C> {
    /// Adds a claim, and returns the certificate if this claim completes it.
    ///
    /// # Panics
    ///
    /// If `signed` was verified for another round than that of `committee`.
    pub fn add_claim(
        &mut self,
        committee: &Committee,
        signed: Verified<Signed<C>>,
    ) -> Option<Verified<Certificate<C>>> {
        assert_eq!(signed.round, committee.get_round(), "a collector serves one round");
        if self.claims.get_answer(signed.signer).is_some() {
            return None;
        }
        let claim = signed.claim.clone();
        self.claims.set_answer(signed.signer, signed);
        if !self.claims.has_reached(Threshold::Quorum, committee.get_validator_count(), |other| {
            other.claim == claim
        }) {
            return None;
        }
        let signatures: Vec<_> = self
            .iter()
            .filter(|other| other.claim == claim)
            .map(|other| ValidatorSignature { signer: other.signer, signature: other.signature })
            .collect();
        (signatures.len() == committee.get_quorum_size()).then(|| {
            Verified(Certificate {
                round: committee.get_round(),
                configuration_hash: committee.get_configuration_hash(),
                claim,
                signatures,
            })
        })
    }

    /// Forgets the claim of `signer`.
    pub fn remove_claim(&mut self, signer: ValidatorIndex) {
        self.claims.remove_answer(signer);
    }

    /// Returns the claim of `signer`.
    pub fn get_claim(&self, signer: ValidatorIndex) -> Option<&Verified<Signed<C>>> {
        self.claims.get_answer(signer)
    }

    /// Iterates over the claims in ascending order of signer.
    pub fn iter(&self) -> impl Iterator<Item = &Verified<Signed<C>>> {
        self.claims.iter()
    }
}
