//! What a validator answers about a batch.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_model::decode_bounded;

use super::{BatchAck, BatchCertificate, BatchVote, MAX_MEMBER_COUNT, MemberSet};
use crate::{ApiError, ConfigurationHash, InclusionProof};

/// Why a validator does not vote for some members, or does not ack them.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct MemberRefusal {
    /// The members.
    pub members: MemberSet,
    /// The reason.
    pub error: ApiError,
}

/// One response to a [`BatchRequest`](super::BatchRequest) that did not fail as a whole.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct BatchResponse {
    /// The configuration that the signatures cover, if there are any.
    pub configuration_hash: Option<ConfigurationHash>,
    /// The vote, if it is new. It includes all that the earlier responses to this request did.
    pub vote: Option<BatchVote>,
    /// The ack.
    pub ack: Option<BatchAck>,
    /// The certificates of members that are admitted already, of any batch (rule A6).
    #[borsh(deserialize_with = "decode_bounded::<MAX_MEMBER_COUNT, _>")]
    pub certificates: Vec<Arc<BatchCertificate>>,
    /// The proof that a single batch's member is in the final record.
    pub inclusion: Option<Box<InclusionProof>>,
    /// The refusals that no earlier response had.
    #[borsh(deserialize_with = "decode_bounded::<MAX_MEMBER_COUNT, _>")]
    pub refusals: Vec<MemberRefusal>,
    /// The members that await their verdicts. Another response follows, unless the same stream first
    /// delivers the admissions of all of them.
    pub pending: MemberSet,
}

impl BatchResponse {
    /// Returns whether it is its request's last response.
    pub fn is_final(&self) -> bool {
        self.pending.is_empty()
    }
}
