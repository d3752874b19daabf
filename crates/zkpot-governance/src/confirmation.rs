//! A validator's confirmation of an approved change of the validators.
//!
//! Approvals can be weeks old when a proposal gets its quorum, and a faulty operator can choose that
//! moment. So the ledger applies it only in a record with more than f confirmations, one of which follows
//! a correct party's checks.

use std::sync::Arc;

use zkpot_client::{ConnectionSet, LedgerReader, SubmitOptions, SubmitOutcome, Submitter};
use zkpot_ledger::{
    ACTIVATION_DELAY, Body, ChainError, ChangeError, Configuration, ProposalApprovals, Round,
    SecretKey, SignedProposal, Transaction,
};

use crate::GovernanceError;
use crate::history_margin::check_history_margin;
use crate::running_quorum::check_running_quorum;

/// Why a validator has not confirmed a proposal.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ConfirmationError {
    #[error(transparent)]
    Check(#[from] GovernanceError),
    #[error(transparent)]
    Inapplicable(#[from] ChangeError),
    #[error(transparent)]
    Chain(#[from] ChainError),
    #[error("the confirmation for round {round} is not saved: {outcome:?}")]
    NotSaved { round: Round, outcome: Box<SubmitOutcome> },
}

/// Checks the running quorum and the history for `signed`, which has a quorum of the operators of
/// `parent`, the newest configuration. If they hold, it confirms the proposal in the open round, which it
/// returns.
pub async fn confirm_proposal(
    validator_key: &SecretKey,
    parent: Arc<Configuration>,
    signed: SignedProposal,
) -> Result<Round, ConfirmationError> {
    let reader = LedgerReader::new(Arc::clone(&parent), ConnectionSet::new(Some(validator_key)));
    let SignedProposal { proposal, mut approvals } = signed;
    // The members can change before the record, so only the other edits decide what is checked.
    let activation_round = reader.get_open_round() + ACTIVATION_DELAY;
    let child = parent.apply_rule_edits(&proposal.edits, activation_round)?;
    check_history_margin(&reader, &parent, &child).await?;
    check_running_quorum(&reader, &parent, &child).await?;
    approvals.truncate(1);
    let body =
        Body::Approvals(ProposalApprovals { proposal_hash: proposal.compute_hash(), approvals });
    let (round, submitter) = (reader.get_open_round(), Submitter::new(reader));
    let transaction =
        Transaction::sign(validator_key, parent.chain_id, round, body, Default::default());
    let report = submitter.submit(validator_key, &transaction, &SubmitOptions::default()).await?;
    submitter.wait_for_deliveries().await;
    match report.outcome {
        SubmitOutcome::Saved(_) => Ok(round),
        outcome => Err(ConfirmationError::NotSaved { round, outcome: outcome.into() }),
    }
}
