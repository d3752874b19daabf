//! `zkpot change list`: the open proposals.

use std::fmt;
use std::process::ExitCode;

use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use zkpot_api::ProposalStatus;
use zkpot_client::{ReadError, Session};
use zkpot_ledger::{Configuration, Digest, OpenProposal, Round, get_quorum_size};
use zkpot_output::Output;

use crate::arguments::ConfigArgument;
use crate::format::describe_edit;

const CONCURRENT_READ_COUNT: usize = 8;

pub async fn fetch_open_proposals(session: &Session) -> Result<Vec<OpenProposal>, ReadError> {
    let reader = session.get_reader();
    let final_round = reader.fetch_final_round().await?.require_quorum()?.value;
    let reads = stream::iter(reader.list_proposals(final_round).await?)
        .map(|hash| reader.fetch_proposal(final_round, hash));
    let statuses: Vec<_> = reads.buffered(CONCURRENT_READ_COUNT).try_collect().await?;
    let open = statuses.into_iter().filter_map(|status| match status? {
        ProposalStatus::Open(open) => Some(open),
        ProposalStatus::Closed(_) => None,
    });
    Ok(open.collect())
}

pub async fn list_proposals(config: &ConfigArgument, output: Output) -> anyhow::Result<ExitCode> {
    let session = config.connect_session().await?;
    let chain = session.get_reader().get_chain();
    let newest = chain.get_newest();
    let mut open = match newest.has_version_4_rules() {
        true => fetch_open_proposals(&session).await?,
        false => Vec::new(),
    };
    open.sort_by_key(|open| open.signed.proposal.expiry_round);
    output.print_report(&Report {
        required_approval_count: get_quorum_size(newest.validators.len()),
        proposals: open.iter().map(|open| ListedProposal::new(open, newest)).collect(),
    })?;
    Ok(ExitCode::SUCCESS)
}

#[derive(Serialize)]
struct Report {
    required_approval_count: usize,
    proposals: Vec<ListedProposal>,
}

#[derive(Serialize)]
struct ListedProposal {
    change_hash: Digest,
    /// The proposer's validator, or its key if it is no operator any more.
    proposer: String,
    expiry_round: Round,
    /// The validators whose operators have approved.
    approvals: Vec<String>,
    edit_count: usize,
    first_edit: Option<String>,
}

impl ListedProposal {
    fn new(
        OpenProposal { proposer, signed, .. }: &OpenProposal,
        configuration: &Configuration,
    ) -> Self {
        let find_name = |key| {
            let mut validators = configuration.validators.iter();
            validators.find(|entry| entry.operator_key == key).map(|entry| entry.name.clone())
        };
        let edits = &signed.proposal.edits;
        Self {
            change_hash: signed.proposal.compute_hash(),
            proposer: find_name(*proposer).unwrap_or_else(|| proposer.to_string()),
            expiry_round: signed.proposal.expiry_round,
            approvals: signed.approvals.iter().filter_map(|a| find_name(a.operator_key)).collect(),
            edit_count: edits.len(),
            first_edit: edits.iter().next().as_ref().map(describe_edit),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.proposals.is_empty() {
            return writeln!(formatter, "No proposal is open.");
        }
        for proposal in &self.proposals {
            let ListedProposal { change_hash, proposer, expiry_round, approvals, .. } = proposal;
            writeln!(
                formatter,
                "{change_hash}\n  by {proposer:?}, with {} of {} approvals, open until round {expiry_round}",
                approvals.len(),
                self.required_approval_count
            )?;
            let first_edit = proposal.first_edit.as_deref().unwrap_or_default();
            writeln!(formatter, "  Edit 1 of {}: {first_edit}", proposal.edit_count)?;
        }
        Ok(())
    }
}
