//! The evidence that a validator has signed two claims of which a correct one signs at most one.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_ledger::claims::{Finalize, Manifest, Notarize, Nullify, View};
use zkpot_ledger::{
    ConfigurationHash, Digest, PublicKey, Round, Signature, SignatureScheme, compute_claim_digest,
};

/// A claim of sealing or agreement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant is named after its claim")]
pub enum RoundClaim {
    Manifest(#[schema(inline)] Manifest),
    Notarize(Notarize),
    Finalize(Finalize),
    Nullify(Nullify),
}

/// A correct validator signs at most one claim of each subject in a round (rules S4 and C4 to C6).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ClaimSubject {
    /// The transactions that it has admitted.
    Manifest,
    /// The proposal of a view.
    Proposal(View),
    /// Whether a view becomes final, and with which record.
    Outcome(View),
}

impl RoundClaim {
    /// Returns what the claim is about.
    pub fn get_subject(&self) -> ClaimSubject {
        match *self {
            Self::Manifest(_) => ClaimSubject::Manifest,
            Self::Notarize(Notarize { view, .. }) => ClaimSubject::Proposal(view),
            Self::Finalize(Finalize { view, .. }) | Self::Nullify(Nullify { view }) => {
                ClaimSubject::Outcome(view)
            }
        }
    }

    /// Returns the digest that a validator signs for it.
    pub fn compute_digest(&self, configuration_hash: ConfigurationHash, round: Round) -> Digest {
        match self {
            Self::Manifest(claim) => compute_claim_digest(configuration_hash, round, claim),
            Self::Notarize(claim) => compute_claim_digest(configuration_hash, round, claim),
            Self::Finalize(claim) => compute_claim_digest(configuration_hash, round, claim),
            Self::Nullify(claim) => compute_claim_digest(configuration_hash, round, claim),
        }
    }
}

/// One of the two claims of a [`Conflict`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SignedClaim {
    /// The claim.
    pub claim: RoundClaim,
    /// The validator's signature.
    pub signature: Signature,
}

/// Two conflicting signatures of one key. Their verification needs no other data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Conflict {
    /// The validator's key.
    pub public_key: PublicKey,
    /// The configuration of the round, which identifies the ledger.
    pub configuration_hash: ConfigurationHash,
    /// The round.
    pub round: Round,
    /// The claim that arrived first.
    pub first: SignedClaim,
    /// The claim that contradicts it.
    pub second: SignedClaim,
}

/// Why a [`Conflict`] proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum InvalidConflict {
    #[error("the two claims do not contradict each other")]
    CompatibleClaims,
    #[error("a signature is invalid")]
    InvalidSignature,
}

impl Conflict {
    /// Checks that the claims contradict each other, and that `public_key` has signed both.
    pub fn verify(&self, scheme: &dyn SignatureScheme) -> Result<(), InvalidConflict> {
        let Self { first, second, .. } = self;
        if first.claim == second.claim || first.claim.get_subject() != second.claim.get_subject() {
            return Err(InvalidConflict::CompatibleClaims);
        }
        let is_valid = |signed: &SignedClaim| {
            let digest = signed.claim.compute_digest(self.configuration_hash, self.round);
            scheme.is_valid(&digest, &self.public_key, &signed.signature)
        };
        (is_valid(first) && is_valid(second)).then_some(()).ok_or(InvalidConflict::InvalidSignature)
    }
}
