//! Turns edits into a proposal on the ledger, or into a change file.

use std::cmp::Reverse;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::ensure;
use clap::{Args, value_parser};
use zkpot_client::Session;
use zkpot_governance::{
    ChangeDraft, RegistrarRepair, Subject, create_change, list_sent_bodies, settle_previous_round,
    wait_for_next_round,
};
use zkpot_ledger::{
    ACTIVATION_DELAY, Body, Change, Edit, OpenProposal, Proposal, PublicKey, Round, Signer,
    Validator, get_fault_limit,
};
use zkpot_output::Output;

use super::draft::Draft;
use super::list::fetch_open_proposals;
use super::report::Report;
use super::review::{Readiness, review_draft};
use super::send::{ChangeSender, SendMode};
use super::{DeliveryArguments, create_draft_file};
use crate::arguments::SinceRoundArgument;

#[derive(Args)]
pub struct ProposalArguments {
    #[command(flatten)]
    delivery: DeliveryArguments,
    /// For how many rounds it can collect approvals [default: the limit, which is 30 days].
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..))]
    open_rounds: Option<Round>,
    /// Send nothing, and create this change file for `change sign`.
    #[arg(long, value_name = "FILE", conflicts_with = "wait")]
    output: Option<PathBuf>,
}

#[derive(Args)]
pub struct RepairArguments {
    /// The registrar's name.
    #[arg(long, value_name = "NAME")]
    registrar: String,
    #[command(flatten)]
    since: SinceRoundArgument,
    /// The registrar's new public key.
    #[arg(long, value_name = "KEY")]
    public_key: PublicKey,
}

pub enum EditSource {
    File(PathBuf),
    Repair(RepairArguments),
}

impl EditSource {
    async fn create_change(&self, session: &Session) -> anyhow::Result<Change> {
        let (chain, round) = (session.get_reader().get_chain(), session.get_next_round());
        let parent = chain.get_newest();
        // A change waits for its parent to become active, and a proposal does not.
        let first_round =
            if parent.has_version_4_rules() { round } else { parent.activation_round };
        let activation_round = round.max(first_round) + ACTIVATION_DELAY;
        let RepairArguments { registrar, since, public_key } = match self {
            Self::File(path) => return Ok(create_change(path, parent, activation_round)?),
            Self::Repair(arguments) => arguments,
        };
        let (reader, mut history) =
            (session.get_reader(), since.start_history(session, registrar).await?);
        let final_round = reader.fetch_final_round().await?.require_quorum()?.value;
        history.follow_records(reader, final_round).await?;
        let repair = RegistrarRepair::new(&history, *public_key, activation_round)?;
        let command = format!(
            "the new key must run `zkpot member restore --since-round {}`",
            since.since_round
        );
        if !repair.restores_banks {
            eprintln!(
                "The banks' keys do not fit one proposal, so it freezes them; afterwards {command}"
            );
        } else if parent.find_registrar(registrar).is_some_and(|entry| !entry.is_frozen) {
            eprintln!(
                "The old key is not frozen, so it can make further edits; afterwards {command}"
            );
        }
        for name in &repair.removed_names {
            eprintln!(
                "warning: an earlier key of bank {name:?} has another role, so it stays a former \
                 member until `zkpot member add` readmits it with a new key"
            );
        }
        for name in &repair.skipped_names {
            eprintln!(
                "warning: the registrar has added or edited bank {name:?}, but no longer manages it, so the \
                 proposal leaves it as it is; check its keys"
            );
        }
        Ok(repair.change)
    }
}

impl ProposalArguments {
    pub async fn propose_edits(
        self,
        source: EditSource,
        output: Output,
    ) -> anyhow::Result<ExitCode> {
        let Some(path) = &self.output else { return self.send_proposal(source, output).await };
        let session = self.delivery.config.connect_session().await?;
        let draft = self.create_draft(source.create_change(&session).await?, &session);
        let review = review_draft(&draft, &session, &self.delivery.exceptions).await;
        let review = match review {
            // Validators need to run only once the change is submitted.
            Err(error) if !error.is_transient() => return Err(error.into()),
            result => result,
        };
        let readiness = Readiness::new(&draft, &session, None, review);
        create_draft_file(&draft, path)?;
        output.print_report(&Report::new(draft.into(), Some(readiness)))?;
        Ok(ExitCode::SUCCESS)
    }

    async fn send_proposal(&self, source: EditSource, output: Output) -> anyhow::Result<ExitCode> {
        let sender = ChangeSender::open(&self.delivery, SendMode::Propose, output)?;
        let session = &sender.session;
        loop {
            let (round, _) = settle_previous_round(session, Duration::ZERO).await?;
            ensure!(
                session.get_reader().get_chain().get_newest().has_version_4_rules(),
                "the ledger collects approvals only under rules version 4; pass --output, and use `change \
                 sign` and `change submit`"
            );
            let draft = self.create_draft(source.create_change(session).await?, session);
            let Some(open) = find_equal_proposal(session, &draft).await? else {
                return sender.send_draft(draft.into()).await;
            };
            let retraction =
                Body::Retraction { proposal_hash: open.signed.proposal.compute_hash() };
            if !list_sent_bodies(session, round)?.contains(&retraction) {
                let draft = Draft::from_open_proposal(open, session);
                return sender.into_co_proposer().send_draft(draft).await;
            }
            wait_for_next_round(session, round, |message| eprintln!("{message}")).await;
        }
    }

    fn create_draft(&self, change: Change, session: &Session) -> ChangeDraft {
        let (chain, round) = (session.get_reader().get_chain(), session.get_next_round());
        let parent = chain.get_newest();
        if !parent.has_version_4_rules() {
            return ChangeDraft::new(Subject::Change(change), parent);
        }
        let expiry_round = match self.open_rounds {
            Some(round_count) => round.saturating_add(round_count),
            None => parent.get_max_expiry_round(round),
        };
        ChangeDraft::new(
            Subject::Proposal(Proposal::new(parent, expiry_round, change.edits)),
            parent,
        )
    }
}

/// Returns the open proposal to approve in place of `draft`, because a repeated command must not split
/// the approvals between two.
async fn find_equal_proposal(
    session: &Session,
    draft: &ChangeDraft,
) -> anyhow::Result<Option<OpenProposal>> {
    let proposals = fetch_open_proposals(session).await?;
    let (chain, edits) = (session.get_reader().get_chain(), draft.subject.get_edits());
    let (newest, key) = (chain.get_newest(), session.get_key()?.get_public_key());
    // Before rules version 5, an operator could propose its own removal first, and retract it at will.
    let can_veto = |open: &OpenProposal| {
        let mut validators = newest.validators.iter();
        let proposer = validators.find(|validator| validator.operator_key == open.proposer);
        let edits_proposer = |edit| match edit {
            Edit::RemoveValidator { name } | Edit::ReplaceValidator(Validator { name, .. }) => {
                proposer.is_some_and(|validator| validator.name == name)
            }
            _ => false,
        };
        !newest.has_version_5_rules()
            && newest.find_operator_key(&key) != Some(open.proposer)
            && edits.iter().any(edits_proposer)
    };
    // Otherwise an operator could defeat the proposal with an equal one that expires at once.
    let expires_early = |open: &OpenProposal| {
        let Subject::Proposal(own) = &draft.subject else { return false };
        let [expected_count, actual_count] = [own, &open.signed.proposal]
            .map(|proposal| proposal.expiry_round.saturating_sub(session.get_next_round()));
        actual_count < expected_count / 2
            && open.signed.approvals.len() <= get_fault_limit(newest.validators.len()).max(1)
            && !newest.find_operator_key(&key).is_some_and(|key| open.has_proposer(&key))
    };
    let equal = proposals.into_iter().filter(|open| open.signed.proposal.edits == *edits);
    let candidates = equal.filter(|open| !can_veto(open) && !expires_early(open));
    Ok(candidates.min_by_key(|open| Reverse(open.signed.approvals.len())))
}
