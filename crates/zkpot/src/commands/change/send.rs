//! Checks a change, sends it or its new approvals, and reads what the record made of them.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use zkpot_api::{ApiError, ErrorCode, ProposalStatus};
use zkpot_bank::OutcomeName;
use zkpot_client::{ReadError, Session, SessionError};
use zkpot_governance::{
    ChangeDraft, GovernanceError, Subject, have_common_target, settle_previous_round,
    wait_for_next_round,
};
use zkpot_ledger::{
    ACTIVATION_DELAY, Body, Change, ChangeResult, Digest, Header, OpenProposal, Outcome, Proposal,
    ProposalApprovals, ProposalResult, PublicKey, Round, SignedChange, SignedProposal, Signer,
    get_quorum_size,
};
use zkpot_output::{Output, get_exit_code};

use super::DeliveryArguments;
use super::draft::{ChangeSource, Draft, describe_dropped_key, fetch_open_proposal, fetch_status};
use super::list::fetch_open_proposals;
use super::report::{ChangeOutcome, Delivery, DeliveryReport, describe_eviction};
use super::review::{find_obstacle, find_shortfall, review_draft};

const REVIEW_RETRY_DELAY: Duration = Duration::from_millis(200);
/// `--wait` gives the validators this many rounds, and at least this time, to confirm a proposal.
const CONFIRMATION_ROUND_COUNT: Round = 3;
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SendMode {
    /// Opens a proposal, whose validators need to run only once others approve it.
    Propose,
    /// Adds approvals, any of which may complete the quorum.
    Approve,
    /// Like `Approve`. From rules version 5 on, its operator also becomes a proposer.
    CoPropose,
    /// Sends a quorum of approvals, and adds none.
    Submit,
    /// Takes a proposal back.
    Retract,
}

/// What is left to do with a draft.
enum Plan {
    Send(Body),
    /// Only a round after this one admits it.
    WaitAfter(Round),
    Report(Delivery, Option<ChangeOutcome>),
}

pub struct ChangeSender<'a> {
    pub session: Session,
    arguments: &'a DeliveryArguments,
    mode: SendMode,
    output: Output,
}

impl<'a> ChangeSender<'a> {
    pub fn open(
        arguments: &'a DeliveryArguments,
        mode: SendMode,
        output: Output,
    ) -> anyhow::Result<Self> {
        Ok(Self { session: arguments.config.open_session()?, arguments, mode, output })
    }

    pub async fn send_draft(&self, mut draft: Draft) -> anyhow::Result<ExitCode> {
        let retry_timeout = self.arguments.send.to_options().retry_timeout.unwrap_or_default();
        let (change_hash, end_time) =
            (draft.file.subject.compute_hash(), Instant::now() + retry_timeout);
        loop {
            let plan = self.plan_delivery(&mut draft).await;
            let dropped_keys = std::mem::take(&mut draft.dropped_keys);
            dropped_keys.iter().for_each(|key| eprintln!("{}", describe_dropped_key(key)));
            match plan {
                Err(error) if is_outage(&error) && Instant::now() < end_time => {
                    tokio::time::sleep(REVIEW_RETRY_DELAY).await;
                }
                Err(error) => return Err(error),
                Ok(Plan::WaitAfter(round)) => {
                    wait_for_next_round(&self.session, round, |message| eprintln!("{message}"))
                        .await;
                }
                Ok(Plan::Send(body)) => return self.send_body(body, change_hash).await,
                Ok(Plan::Report(delivery, outcome)) => {
                    return self.print_delivery(DeliveryReport { change_hash, delivery, outcome });
                }
            }
        }
    }

    pub async fn retract_proposal(&self, proposal_hash: Digest) -> anyhow::Result<ExitCode> {
        settle_previous_round(&self.session, Duration::ZERO).await?;
        let open = fetch_open_proposal(&self.session, proposal_hash).await?;
        let chain = self.session.get_reader().get_chain();
        let newest = chain.get_newest();
        let may_retract = |key: PublicKey| {
            open.has_proposer(&key) || (open.is_waiting && newest.has_version_5_rules())
        };
        ensure!(
            newest
                .find_operator_key(&self.session.get_key()?.get_public_key())
                .is_some_and(may_retract),
            "only its proposer, the operator with key {}, can retract the proposal",
            open.proposer
        );
        self.send_body(Body::Retraction { proposal_hash }, proposal_hash).await
    }

    async fn send_body(&self, body: Body, change_hash: Digest) -> anyhow::Result<ExitCode> {
        let sent = self.arguments.send.to_options().send_body(&self.session, body).await?;
        let outcome = match self.arguments.wait && sent.outcome == OutcomeName::Saved {
            true => Some(self.wait_for_outcome(&sent.header, change_hash).await?),
            false => None,
        };
        self.print_delivery(DeliveryReport {
            change_hash,
            delivery: Delivery::Sent(sent.into()),
            outcome,
        })
    }

    pub fn into_co_proposer(self) -> Self {
        Self { mode: SendMode::CoPropose, ..self }
    }

    /// An approval that comes after its proposal was applied succeeds, and sends nothing.
    pub async fn approve_source(&self, source: &ChangeSource) -> anyhow::Result<ExitCode> {
        if let Some(change_hash) = source.find_hash() {
            settle_previous_round(&self.session, Duration::ZERO).await?;
            if let Some(ProposalStatus::Closed(closed)) =
                fetch_status(&self.session, change_hash).await?
                && closed.is_applied
            {
                let outcome = Some(ChangeOutcome::Applied {
                    activation_round: closed.round + ACTIVATION_DELAY,
                });
                let delivery = Delivery::from_record(closed.round);
                return self.print_delivery(DeliveryReport { change_hash, delivery, outcome });
            }
        }
        self.send_draft(source.load_draft(&self.session).await?).await
    }

    fn print_delivery(&self, report: DeliveryReport) -> anyhow::Result<ExitCode> {
        self.output.print_report(&report)?;
        Ok(get_exit_code(match (&report.delivery, report.outcome) {
            (_, Some(outcome)) if self.mode == SendMode::Retract => {
                outcome == ChangeOutcome::Retracted
            }
            (_, Some(ChangeOutcome::Applied { .. })) => true,
            (_, Some(ChangeOutcome::Open { .. })) => self.mode != SendMode::Submit,
            (Delivery::Sent(sent), None) => sent.outcome == OutcomeName::Saved,
            _ => false,
        }))
    }

    /// Checks `draft` against the configurations that a quorum confirms.
    async fn plan_delivery(&self, draft: &mut Draft) -> anyhow::Result<Plan> {
        let session = &self.session;
        let result = settle_previous_round(session, Duration::ZERO).await;
        let (round, _) = result.context("the change cannot be checked, so nothing was sent")?;
        let (chain, key) = (session.get_reader().get_chain(), session.get_key()?);
        let status = draft.merge_status(session).await.map_err(SessionError::from)?;
        let applied_round = match (&draft.file.subject, &status) {
            (Subject::Change(change), _) => {
                ensure!(
                    self.mode == SendMode::Submit,
                    "the ledger collects approvals only under rules version 4; use `change sign` and `change submit`"
                );
                let parent_hash = change.parent_hash;
                ensure!(
                    chain.contains_configuration(parent_hash),
                    "the change's parent {parent_hash} is not a known configuration of this ledger; \
                     nothing was sent"
                );
                self.is_change_applied(change, round - 1).then_some(round - 1)
            }
            (_, Some(ProposalStatus::Closed(closed))) => closed.is_applied.then_some(closed.round),
            _ => None,
        };
        // A submission is refused once the change is active, as a replay.
        if let Some(applied_round) = applied_round
            && let activation_round = applied_round + ACTIVATION_DELAY
            && (self.mode != SendMode::Submit || round < activation_round)
        {
            let outcome = ChangeOutcome::Applied { activation_round };
            return Ok(Plan::Report(Delivery::from_record(applied_round), Some(outcome)));
        }
        let refuse = |error| Ok(Plan::Report(Delivery::from_refusal(round, error), None));
        if let Some(error) = find_obstacle(&draft.file, session, status.as_ref()) {
            return refuse(error);
        }
        match self.find_overwriting_proposal(&draft.file).await.map_err(SessionError::from)? {
            Some(other) if other.edits_validators() => {
                let message = format!(
                    "proposal {} has a quorum, and would overwrite these edits once the validators \
                     confirm it; wait until it has applied, or retract it",
                    other.compute_hash()
                );
                return refuse(ApiError::new(ErrorCode::StaleConfiguration, message));
            }
            Some(_) => return Ok(Plan::WaitAfter(round)),
            None => {}
        }
        let evictions = draft.file.list_evictions(chain.get_newest(), round + ACTIVATION_DELAY);
        // Only a claim that follows a proposal is evicted, but `round` still admits it by earlier members.
        if let (Some(edit), None) = (evictions.first(), &status) {
            let name = edit.get_bank_name().unwrap_or_default();
            let message = format!("bank {name:?} holds a key that the proposal assigns");
            return refuse(ApiError::new(ErrorCode::InvalidChange, message));
        }
        evictions.iter().for_each(|edit| eprintln!("warning: {}", describe_eviction(edit)));
        let is_operator = chain.get_newest().is_operator(&key.get_public_key());
        if self.mode != SendMode::Submit && is_operator {
            key.check_signature(&draft.file.add_approval(key)?.signature)?;
        }
        let shortfall = find_shortfall(&draft.file, session);
        match review_draft(&draft.file, session, &self.arguments.exceptions).await {
            Err(error)
                if self.mode == SendMode::Propose
                    && shortfall.is_some()
                    && error.is_transient() =>
            {
                eprintln!("warning: the other operators cannot approve it yet: {error}");
            }
            result => result?,
        }
        match shortfall {
            Some(error) if self.mode == SendMode::Submit => refuse(error),
            _ if is_early(&draft.file, session, round) => Ok(Plan::WaitAfter(round)),
            _ => self.select_body(&draft.file, status, round, is_operator),
        }
    }

    /// Returns a proposal that waits with a quorum, edits what `draft` edits, and could apply after it.
    async fn find_overwriting_proposal(
        &self,
        draft: &ChangeDraft,
    ) -> Result<Option<Proposal>, ReadError> {
        let Subject::Proposal(proposal) = &draft.subject else { return Ok(None) };
        let (reader, round) = (self.session.get_reader(), self.session.get_next_round());
        let is_queued =
            reader.get_configuration(round).has_version_5_rules() && proposal.changes_rules();
        let waiting = fetch_open_proposals(&self.session).await?.into_iter();
        let waiting = waiting.filter(|open| open.is_waiting).map(|open| open.signed.proposal);
        let waiting = Vec::from_iter(waiting);
        if waiting.contains(proposal) {
            return Ok(None);
        }
        Ok(waiting.into_iter().find(|other| {
            let can_follow = match other.edits_validators() {
                // A change of the validators makes every other one fail.
                true => !proposal.edits_validators(),
                false => !is_queued,
            };
            can_follow && have_common_target(&proposal.edits, &other.edits)
        }))
    }

    /// Returns whether the ledger would make this operator another proposer of `open` in `round`, so that
    /// the first one cannot drop it.
    fn should_co_propose(&self, open: &OpenProposal, key: PublicKey, round: Round) -> bool {
        let current = self.session.get_reader().get_configuration(round);
        self.mode == SendMode::CoPropose
            && current.has_version_5_rules()
            && current.is_operator(&key)
            && !open.has_proposer(&key)
            && open.signed.proposal.apply_to(&current, round + ACTIVATION_DELAY).is_ok()
    }

    /// Returns the transaction with what the ledger lacks of `draft`.
    fn select_body(
        &self,
        draft: &ChangeDraft,
        status: Option<ProposalStatus>,
        round: Round,
        is_operator: bool,
    ) -> anyhow::Result<Plan> {
        let (mut approvals, key) =
            (draft.approvals.clone(), self.session.get_key()?.get_public_key());
        let body = match (draft.subject.clone(), status) {
            (Subject::Change(change), _) => Body::Change(SignedChange { change, approvals }.into()),
            (Subject::Proposal(proposal), Some(ProposalStatus::Open(open)))
                if !self.should_co_propose(&open, key, round) =>
            {
                // After the removal of operators, the recorded approvals can be a quorum that no record has seen.
                let is_due = find_shortfall(draft, &self.session).is_none();
                approvals.retain(|approval| is_due || !open.signed.approvals.contains(approval));
                if approvals.is_empty() {
                    ensure!(is_operator, "{}", describe_missing_approval(key));
                    let outcome = self.describe_open_proposal(&open.signed);
                    return Ok(Plan::Report(Delivery::from_record(round - 1), Some(outcome)));
                }
                Body::Approvals(ProposalApprovals {
                    proposal_hash: proposal.compute_hash(),
                    approvals,
                })
            }
            (Subject::Proposal(_), _) if approvals.is_empty() => {
                bail!(describe_missing_approval(key))
            }
            (Subject::Proposal(proposal), _) => {
                Body::Proposal(SignedProposal { proposal, approvals }.into())
            }
        };
        Ok(Plan::Send(body))
    }

    async fn wait_for_outcome(
        &self,
        header: &Header,
        hash: Digest,
    ) -> anyhow::Result<ChangeOutcome> {
        let (reader, round) = (self.session.get_reader(), header.round);
        eprintln!("The transaction is saved. Waiting until round {round} is final");
        reader.wait_for_round(round).await?;
        let inclusion = self.session.get_send_log().settle_transaction(header).await?;
        let entry =
            inclusion.context("the final record lacks the change, despite its receipt")?.entry;
        let apply_in =
            |round| ChangeOutcome::Applied { activation_round: round + ACTIVATION_DELAY };
        Ok(match (entry.outcome, &header.body) {
            (
                Outcome::Change(ChangeResult::Applied) | Outcome::Proposal(ProposalResult::Applied),
                _,
            ) => apply_in(round),
            (Outcome::Proposal(ProposalResult::OverLimit), _) => ChangeOutcome::OverLimit,
            (_, Body::Change(signed)) => {
                self.session.synchronize().await?;
                let mut rounds = [round - 1, round].into_iter();
                let applied_round =
                    rounds.find(|round| self.is_change_applied(&signed.change, *round));
                applied_round.map_or(ChangeOutcome::Superseded, apply_in)
            }
            (Outcome::Proposal(ProposalResult::Retracted), _) => ChangeOutcome::Retracted,
            (Outcome::Proposal(ProposalResult::Waiting), Body::Retraction { .. }) => {
                ChangeOutcome::Waiting
            }
            _ => self.wait_while_queued(round, hash).await?,
        })
    }

    /// Returns the status of a proposal after `round`. One with a quorum can wait for other changes, or
    /// for confirmations.
    async fn wait_while_queued(
        &self,
        mut round: Round,
        hash: Digest,
    ) -> anyhow::Result<ChangeOutcome> {
        let (reader, first_round) = (self.session.get_reader(), round);
        let start_time = Instant::now();
        loop {
            match reader.fetch_proposal(round, hash).await? {
                Some(ProposalStatus::Open(open)) if open.is_waiting => {
                    let needs_confirmations = open.signed.proposal.edits_validators();
                    // Validators confirm nothing while another change is pending.
                    let idle_round =
                        first_round.max(reader.get_chain().get_newest().activation_round);
                    if needs_confirmations
                        && round >= idle_round + CONFIRMATION_ROUND_COUNT
                        && start_time.elapsed() >= CONFIRMATION_TIMEOUT
                    {
                        let draft = Draft::from_open_proposal(open, &self.session).file;
                        let exceptions = &self.arguments.exceptions;
                        if let Err(error) = review_draft(&draft, &self.session, exceptions).await {
                            eprintln!("warning: the validators cannot confirm it: {error}");
                        }
                        return Ok(ChangeOutcome::Unconfirmed);
                    }
                    round += 1;
                    let cause = match needs_confirmations {
                        true => "the validators must confirm it",
                        false => "another change came first",
                    };
                    eprintln!("It has a quorum, but {cause}. Waiting for round {round}");
                    reader.wait_for_round(round).await?;
                }
                Some(ProposalStatus::Open(open)) => {
                    return Ok(self.describe_open_proposal(&open.signed));
                }
                Some(ProposalStatus::Closed(closed)) if closed.is_applied => {
                    return Ok(ChangeOutcome::Applied {
                        activation_round: closed.round + ACTIVATION_DELAY,
                    });
                }
                Some(ProposalStatus::Closed(_)) => return Ok(ChangeOutcome::Failed),
                None => return Ok(self.find_applying_record(round, hash).await?),
            }
        }
    }

    /// Returns the result of a proposal that the state has dropped since `first_round`. The record of its
    /// expiry round drops it even if it applies it.
    async fn find_applying_record(
        &self,
        first_round: Round,
        hash: Digest,
    ) -> Result<ChangeOutcome, ReadError> {
        let reader = self.session.get_reader();
        let final_round = reader.fetch_final_round().await?.require_quorum()?.value;
        for round in first_round..=final_round.max(first_round) {
            let header = reader.fetch_header(round).await?.into_inner().header;
            if header.get_applied_proposal().is_some_and(|s| s.proposal.compute_hash() == hash) {
                return Ok(ChangeOutcome::Applied { activation_round: round + ACTIVATION_DELAY });
            }
        }
        Ok(ChangeOutcome::Failed)
    }

    /// Returns whether the record of `round` is known to have applied `change`, whoever sent it.
    fn is_change_applied(&self, change: &Change, round: Round) -> bool {
        let activation_round = round + ACTIVATION_DELAY;
        let [parent, child] = [round, activation_round]
            .map(|round| self.session.get_reader().get_configuration(round));
        change
            .apply_to(&parent, activation_round)
            .is_ok_and(|expected| expected.get_hash() == child.get_hash())
    }

    fn describe_open_proposal(&self, signed: &SignedProposal) -> ChangeOutcome {
        let chain = self.session.get_reader().get_chain();
        let approvals = signed.approvals.iter();
        ChangeOutcome::Open {
            approval_count: approvals
                .filter(|a| chain.get_newest().is_operator(&a.operator_key))
                .count(),
            required_approval_count: get_quorum_size(chain.get_newest().validators.len()),
        }
    }
}

/// Returns whether `draft` is a proposal that fits the newest configuration, but not yet that of `round`.
fn is_early(draft: &ChangeDraft, session: &Session, round: Round) -> bool {
    let Subject::Proposal(proposal) = &draft.subject else { return false };
    let current = session.get_reader().get_configuration(round);
    let chain = session.get_reader().get_chain();
    let is_admissible =
        |configuration| proposal.apply_to(configuration, round + ACTIVATION_DELAY).is_ok();
    *chain.get_newest() != current
        && ((is_admissible(chain.get_newest()) && !is_admissible(&current))
            || !draft.approvals.iter().all(|approval| current.is_operator(&approval.operator_key)))
}

fn describe_missing_approval(key: PublicKey) -> String {
    format!(
        "key {key} is not an operator's, and there is no new approval to send; with an offline operator \
         key, pass the file from `change sign` to `change approve`"
    )
}

/// Returns whether `error` of [`ChangeSender::plan_delivery`] may end once more validators run.
fn is_outage(error: &anyhow::Error) -> bool {
    match (error.downcast_ref(), error.downcast_ref()) {
        (Some(SessionError::Read(cause)), _) | (_, Some(GovernanceError::Read(cause))) => {
            !matches!(cause, ReadError::Denied(_))
        }
        (_, cause) => matches!(cause, Some(GovernanceError::NoCurrentQuorum { .. })),
    }
}
