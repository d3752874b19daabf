//! What validators sign. Each signature also covers the round and its configuration hash.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AttemptId, Claim, Digest, Domain, MemberSet, RecordHash, TransactionId};

/// The number of a view within one round's agreement, from 0.
pub type View = u32;

/// The signer saw the attempt on time, verified the transaction and stored it durably.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Vote {
    /// The transaction.
    pub transaction_id: TransactionId,
    /// The attempt that carried it.
    pub attempt_id: AttemptId,
}

/// Like a [`Vote`], except that the signer has yet to verify the proof. It needs rules version 3.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct UnverifiedVote(pub Vote);

/// The signer's manifest lists the transaction, or will. A quorum is a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Ack {
    /// The transaction.
    pub transaction_id: TransactionId,
}

/// An [`UnverifiedVote`] for some members of a batch, and a [`Vote`] for some of those. It needs rules
/// version 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct MemberVotes {
    /// The batch.
    pub batch_id: AttemptId,
    /// The members that the signer has accepted and stored.
    pub stored: MemberSet,
    /// Those of them whose proofs it has verified.
    pub verified: MemberSet,
}

/// An [`Ack`] for some members of a batch. It needs rules version 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct MemberAcks {
    /// The batch.
    pub batch_id: AttemptId,
    /// The members that the signer's manifest lists, or will.
    pub members: MemberSet,
}

/// The round's deadline has passed, and the attempts that the signer knows of have ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Closed;

/// The signer has sealed the round with exactly this set of admitted transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Manifest {
    /// The hash of the ids in ascending order, in [`Domain::ManifestContent`].
    pub content_hash: Digest,
}

/// The signer recomputed the record that was proposed in the view. A quorum is a notarization.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Notarize {
    /// The view.
    pub view: View,
    /// The proposed record.
    pub record_hash: RecordHash,
}

/// The signer will never sign [`Finalize`] in the view. A quorum is a nullification.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Nullify {
    /// The view.
    pub view: View,
}

/// The signer holds the view's notarization and will never sign [`Nullify`] in it.
/// A quorum is a finality certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Finalize {
    /// The view.
    pub view: View,
    /// The notarized record.
    pub record_hash: RecordHash,
}

macro_rules! implement_claim {
    ($($name:ident),+) => {$(
        impl Claim for $name {
            const DOMAIN: Domain = Domain::$name;
        }
    )+};
}

implement_claim!(Vote, UnverifiedVote, Ack, Closed, Manifest, Notarize, Nullify, Finalize);
implement_claim!(MemberVotes, MemberAcks);
