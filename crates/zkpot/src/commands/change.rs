//! `zkpot change`: proposes, approves and submits a configuration change.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use serde::Serialize;
use zkpot_bank::{OutcomeName, SendReport};
use zkpot_client::{ReadError, Session, SessionError, prepare_output_path};
use zkpot_files::{FileFormat, IfExists};
use zkpot_governance::{GovernanceError, create_change, review_change};
use zkpot_ledger::{
    ACTIVATION_DELAY, Approval, Body, Change, ChangeResult, ConfigurationHash, Digest, Ed25519,
    Edit, Outcome, PublicKey, Round, SignatureScheme, SignedChange, get_quorum_size,
};
use zkpot_output::{Output, get_exit_code};
use zkpot_secrets::{KeyLocation, MemberKey};

use crate::arguments::{ConfigArgument, SendArguments, get_keyring};
use crate::format::describe_edit;
use crate::runtime::block_on;
use crate::terminal::print_outcome;

const REVIEW_RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Subcommand)]
pub enum Arguments {
    /// Turn a TOML file of edits into a change of the newest configuration.
    Propose {
        /// The edits; see docs/governance.md.
        edits: PathBuf,
        #[command(flatten)]
        config: ConfigArgument,
        #[command(flatten)]
        exceptions: Exceptions,
        /// The change file to create.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Show a change's edits and approvals, and whether it can be submitted.
    Inspect {
        #[command(flatten)]
        files: ChangeFiles,
        #[command(flatten)]
        config: ConfigArgument,
        #[command(flatten)]
        exceptions: Exceptions,
    },
    /// Add an operator's approval. It needs no network.
    Sign {
        #[command(flatten)]
        files: ChangeFiles,
        /// The operator's key file, or a PKCS #11 URI.
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// The approved change file to create.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Combine the approvals in several files of one change. It needs no network.
    Merge {
        #[command(flatten)]
        files: ChangeFiles,
        /// The change file to create.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Submit a change that a quorum has approved. The configured key must be an operator's.
    Submit {
        #[command(flatten)]
        files: ChangeFiles,
        #[command(flatten)]
        config: ConfigArgument,
        #[command(flatten)]
        exceptions: Exceptions,
        #[command(flatten)]
        send: SendArguments,
        /// Wait until the round is final, and fail unless the change was applied.
        #[arg(long)]
        wait: bool,
    },
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        let (draft, path, readiness) = match self {
            Self::Propose { edits, config, exceptions, output } => block_on(async {
                let session = config.connect_session().await?;
                let (chain, round) = (session.get_reader().get_chain(), session.get_next_round());
                let parent = chain.get_newest();
                let activation_round = round.max(parent.activation_round) + ACTIVATION_DELAY;
                let change = create_change(&edits, parent, activation_round)?;
                let review = review_change(session.get_reader(), &change, &exceptions.names).await;
                let signed_change = SignedChange { change, approvals: Vec::new() };
                let mut readiness = Readiness::new(&signed_change, &session);
                match review {
                    // Validators need to run only once the change is submitted.
                    Err(
                        error @ (GovernanceError::NoRunningQuorum { .. }
                        | GovernanceError::NoCurrentQuorum { .. }),
                    ) => {
                        readiness.refusal = Some(error.to_string());
                    }
                    result => result?,
                }
                let draft = Draft { signed_change, dropped_keys: BTreeSet::new() };
                Ok((draft, Some(output), Some(readiness)))
            })?,
            Self::Inspect { files, config, exceptions } => block_on(async {
                let mut draft = files.read_draft(None)?;
                let session = config.connect_session().await?;
                draft.retain_operator_approvals(&session);
                let mut readiness = Readiness::new(&draft.signed_change, &session);
                let (reader, change) = (session.get_reader(), &draft.signed_change.change);
                if let Err(error) = review_change(reader, change, &exceptions.names).await {
                    readiness.refusal = Some(error.to_string());
                }
                Ok((draft, None, Some(readiness)))
            })?,
            Self::Sign { files, key, output } => {
                let key = KeyLocation::from(key).open_key(get_keyring())?;
                let draft = files.read_draft(Some(&key))?;
                for approval in &draft.signed_change.approvals {
                    key.check_signature(&approval.signature)?;
                }
                (draft, Some(output), None)
            }
            Self::Merge { files, output } => (files.read_draft(None)?, Some(output), None),
            Self::Submit { files, config, exceptions, send, wait } => {
                let draft = files.read_draft(None)?;
                return block_on(submit_change(draft, &config, &exceptions, &send, wait, output));
            }
        };
        if let Some(path) = path {
            prepare_output_path(&path)?;
            draft.signed_change.write_file(&path, IfExists::Fail)?;
        }
        output.print_report(&Report::new(draft, readiness))?;
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Args)]
pub struct Exceptions {
    /// Raise the rules version although this validator is unreachable or lacks it. It then stops
    /// until it is upgraded. Repeat it for several.
    #[arg(long = "except", value_name = "VALIDATOR")]
    names: Vec<String>,
}

/// A change with the approvals that count. Validators refuse a change that has any other.
struct Draft {
    signed_change: SignedChange,
    /// The keys of the approvals that were removed.
    dropped_keys: BTreeSet<PublicKey>,
}

impl Draft {
    fn retain_operator_approvals(&mut self, session: &Session) {
        let chain = session.get_reader().get_chain();
        let is_foreign =
            |approval: &mut Approval| !chain.get_newest().is_operator(&approval.operator_key);
        let dropped = self.signed_change.approvals.extract_if(.., is_foreign);
        self.dropped_keys.extend(dropped.map(|approval| approval.operator_key));
    }
}

fn describe_dropped_key(key: &PublicKey) -> String {
    format!("Dropped an approval of key {key}, which is invalid or not an operator's")
}

#[derive(Args)]
pub struct ChangeFiles {
    /// The change. The approvals of several files of the same change are combined.
    #[arg(required = true, value_name = "CHANGE")]
    paths: Vec<PathBuf>,
}

impl ChangeFiles {
    /// Returns the change with one valid approval per key, including that of `signer`.
    fn read_draft(&self, signer: Option<&MemberKey>) -> anyhow::Result<Draft> {
        let change = SignedChange::read_file(&self.paths[0])?.change;
        let expected = change.compute_hash();
        let (mut approvals, mut dropped_keys) = (BTreeMap::new(), BTreeSet::new());
        for path in &self.paths {
            let (file, path) = (SignedChange::read_file(path)?, path.display());
            let actual = file.change.compute_hash();
            ensure!(actual == expected, "{path}: the change is {actual}, expected {expected}");
            for approval @ Approval { operator_key, signature } in file.approvals {
                if Ed25519.is_valid(&expected, &operator_key, &signature) {
                    approvals.insert(operator_key, approval);
                } else {
                    dropped_keys.insert(operator_key);
                }
            }
        }
        let own_approval = signer.map(|signer| change.create_approval(signer));
        approvals.extend(own_approval.map(|approval| (approval.operator_key, approval)));
        let signed_change = SignedChange { change, approvals: approvals.into_values().collect() };
        Ok(Draft { signed_change, dropped_keys })
    }
}

async fn submit_change(
    mut draft: Draft,
    config: &ConfigArgument,
    exceptions: &Exceptions,
    send: &SendArguments,
    wait: bool,
    output: Output,
) -> anyhow::Result<ExitCode> {
    let session = config.open_session()?;
    let end_time = Instant::now() + send.to_options().retry_timeout.unwrap_or_default();
    while let Err(error) =
        review_submission(&session, &draft.signed_change.change, exceptions).await
    {
        if !is_outage(&error) || Instant::now() >= end_time {
            return Err(error);
        }
        tokio::time::sleep(REVIEW_RETRY_DELAY).await;
    }
    draft.retain_operator_approvals(&session);
    let Draft { signed_change, dropped_keys } = draft;
    dropped_keys.iter().for_each(|key| eprintln!("{}", describe_dropped_key(key)));
    let change = signed_change.change.clone();
    let sent = send.to_options().send_body(&session, Body::Change(signed_change.into())).await?;
    if !wait || sent.outcome != OutcomeName::Saved {
        return print_outcome(&sent, output);
    }
    let round = sent.header.round;
    eprintln!("The change is saved. Waiting until round {round} is final");
    session.get_reader().wait_for_round(round).await?;
    let inclusion = session.get_send_log().settle_transaction(&sent.header).await?;
    let entry = inclusion.context("the final record lacks the change, despite its receipt")?.entry;
    let activation_round = match entry.outcome {
        Outcome::Change(ChangeResult::Applied) => Some(round + ACTIVATION_DELAY),
        _ => find_applied_copy(&session, &change, round).await?,
    };
    let is_applied = activation_round.is_some();
    let result = if is_applied { ChangeResult::Applied } else { ChangeResult::Superseded };
    output.print_report(&FinalReport { sent, result, activation_round })?;
    Ok(get_exit_code(is_applied))
}

/// Reviews `change` against the configurations that a quorum confirms. The review skips a change of
/// another parent, which validators refuse only if that parent is an earlier configuration.
async fn review_submission(
    session: &Session,
    change: &Change,
    exceptions: &Exceptions,
) -> anyhow::Result<()> {
    let result = session.confirm_configuration().await;
    result.context("the change cannot be checked, so nothing was sent")?;
    let (reader, parent_hash) = (session.get_reader(), change.parent_hash);
    ensure!(
        reader.get_chain().contains_configuration(parent_hash),
        "the change's parent {parent_hash} is not a known configuration of this ledger; nothing was \
         sent"
    );
    Ok(review_change(reader, change, &exceptions.names).await?)
}

/// Returns whether `error` of [`review_submission`] may end once more validators run.
fn is_outage(error: &anyhow::Error) -> bool {
    match (error.downcast_ref(), error.downcast_ref()) {
        (Some(SessionError::Read(cause)), _) | (_, Some(GovernanceError::Read(cause))) => {
            !matches!(cause, ReadError::Denied(_))
        }
        (_, cause) => matches!(cause, Some(GovernanceError::NoCurrentQuorum { .. })),
    }
}

/// Returns the activation round of `change` if what superseded it in `round` is the same change.
async fn find_applied_copy(
    session: &Session,
    change: &Change,
    round: Round,
) -> anyhow::Result<Option<Round>> {
    session.synchronize().await?;
    let [parent, child] = [round, round + ACTIVATION_DELAY]
        .map(|round| session.get_reader().get_configuration(round));
    let expected = change.apply_to(&parent, child.activation_round);
    let is_same = expected.is_ok_and(|expected| expected.get_hash() == child.get_hash());
    Ok(is_same.then_some(child.activation_round))
}

#[derive(Serialize)]
struct FinalReport {
    #[serde(flatten)]
    sent: SendReport,
    result: ChangeResult,
    activation_round: Option<Round>,
}

impl fmt::Display for FinalReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.sent)?;
        match self.activation_round {
            Some(round) => writeln!(formatter, "Result:  applied, active from round {round}"),
            None => writeln!(formatter, "Result:  superseded by another change; propose it again"),
        }
    }
}

#[derive(Serialize)]
struct Report {
    change_hash: Digest,
    parent_hash: ConfigurationHash,
    edits: Vec<Edit>,
    approved_keys: Vec<PublicKey>,
    dropped_keys: BTreeSet<PublicKey>,
    #[serde(flatten)]
    readiness: Option<Readiness>,
}

/// How the change stands against the newest configuration.
#[derive(Serialize)]
struct Readiness {
    required_approval_count: usize,
    /// The validators whose operators have not approved.
    missing_approvals: Vec<String>,
    /// Why validators would refuse it now, or `None` if they would admit it.
    refusal: Option<String>,
    /// Whether a quorum confirmed that configuration. Otherwise it may be outdated.
    is_configuration_confirmed: bool,
}

impl Readiness {
    fn new(signed_change: &SignedChange, session: &Session) -> Self {
        let (chain, round) = (session.get_reader().get_chain(), session.get_next_round());
        let parent = chain.get_newest();
        let check = (signed_change.change.apply_to(parent, round + ACTIVATION_DELAY))
            .and_then(|_| signed_change.verify_approvals(parent, &Ed25519));
        let too_early = (round < parent.activation_round).then(|| {
            format!(
                "its parent configuration is active only from round {}",
                parent.activation_round
            )
        });
        let has_approved = |key| signed_change.approvals.iter().any(|a| a.operator_key == key);
        let missing = parent.validators.iter().filter(|v| !has_approved(v.operator_key));
        Self {
            required_approval_count: get_quorum_size(parent.validators.len()),
            missing_approvals: missing.map(|validator| validator.name.clone()).collect(),
            refusal: check.err().map(|error| error.to_string()).or(too_early),
            is_configuration_confirmed: session.get_reader().has_synchronized(),
        }
    }
}

impl Report {
    fn new(Draft { signed_change, dropped_keys }: Draft, readiness: Option<Readiness>) -> Self {
        let SignedChange { change, approvals } = signed_change;
        Self {
            change_hash: change.compute_hash(),
            parent_hash: change.parent_hash,
            edits: change.edits.into(),
            approved_keys: approvals.iter().map(|approval| approval.operator_key).collect(),
            dropped_keys,
            readiness,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Change:    {}", self.change_hash)?;
        writeln!(formatter, "Parent:    {}", self.parent_hash)?;
        for (number, edit) in (1..).zip(&self.edits) {
            writeln!(formatter, "  {number}. {}", describe_edit(edit))?;
        }
        for key in &self.dropped_keys {
            writeln!(formatter, "{}", describe_dropped_key(key))?;
        }
        writeln!(formatter, "Approvals: {}", self.approved_keys.len())?;
        if let Some(Readiness {
            required_approval_count,
            missing_approvals,
            refusal,
            is_configuration_confirmed,
        }) = &self.readiness
        {
            writeln!(formatter, "Required:  {required_approval_count}")?;
            writeln!(formatter, "Missing:   {missing_approvals:?}")?;
            match refusal {
                Some(refusal) => writeln!(formatter, "Not ready to submit: {refusal}")?,
                None if !is_configuration_confirmed => writeln!(
                    formatter,
                    "Not checked: no quorum answered, so its parent configuration may be outdated"
                )?,
                None => writeln!(formatter, "Ready to submit")?,
            }
        }
        Ok(())
    }
}
