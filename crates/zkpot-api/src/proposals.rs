//! What a validator says about the operators' proposals.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_ledger::{ClosedProposal, OpenProposal};

/// The status of a proposal that the ledger's state lists.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProposalStatus {
    /// It needs more approvals.
    Open(OpenProposal),
    /// It has been applied, or can never apply.
    Closed(ClosedProposal),
}
