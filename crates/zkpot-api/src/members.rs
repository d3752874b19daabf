//! Reads of the banks and registrars, which rules version 4 edits without a new configuration.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use zkpot_ledger::{Digest, FinalHeader, MembersDelta, RecordHeader, Round};

/// The members that a client has. If the validator cannot find them, its answer lists every bank.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct MembersQuery {
    /// Their hash.
    #[param(value_type = Option<String>)]
    pub base_hash: Option<Digest>,
    /// A round that has them.
    pub base_round: Option<Round>,
}

/// The members of the two rounds after the last reported one.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct MembersUpdate {
    /// The last reported header, which has the hash of the second round's members.
    pub final_header: FinalHeader,
    /// The header before it, which has that of the first round's. It is absent if the hash of the first
    /// round's configuration covers them.
    pub previous_header: Option<RecordHeader>,
    /// What turns the client's members into those of the first round. It is absent if that header is.
    pub first_delta: Option<MembersDelta>,
    /// What turns those, or else the client's, into the members of the second round.
    pub second_delta: MembersDelta,
}
