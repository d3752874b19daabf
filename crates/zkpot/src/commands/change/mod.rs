//! `zkpot change`: proposes, approves and submits a configuration change.

mod draft;
mod list;
mod propose;
mod report;
mod review;
mod send;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Args, Subcommand};
use zkpot_client::prepare_output_path;
use zkpot_governance::ChangeDraft;
use zkpot_ledger::Digest;
use zkpot_output::Output;
use zkpot_secrets::KeyLocation;

use self::draft::{ChangeFiles, ChangeSource};
pub use self::list::fetch_open_proposals;
use self::propose::{EditSource, ProposalArguments, RepairArguments};
use self::report::Report;
use self::review::Readiness;
use self::send::{ChangeSender, SendMode};
use crate::arguments::{ConfigArgument, SendArguments, get_keyring};
use crate::runtime::block_on;

#[derive(Subcommand)]
pub enum Arguments {
    /// Propose the edits of a TOML file on the ledger, with this operator's approval.
    Propose {
        /// The edits; see docs/governance.md.
        edits: PathBuf,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Propose to replace a registrar's stolen key, and to undo its edits since a round.
    UndoRegistrar {
        #[command(flatten)]
        repair: RepairArguments,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// List the open proposals.
    List {
        #[command(flatten)]
        config: ConfigArgument,
    },
    /// Show a change's edits and approvals, and whether it can apply.
    Inspect {
        #[command(flatten)]
        source: ChangeSource,
        #[command(flatten)]
        config: ConfigArgument,
        #[command(flatten)]
        exceptions: Exceptions,
        /// Also write the change to this file, for `change sign` on an offline machine.
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
    },
    /// Check a proposal, and record the approvals of the configured key and of any files.
    Approve {
        #[command(flatten)]
        source: ChangeSource,
        #[command(flatten)]
        delivery: DeliveryArguments,
    },
    /// Take back an open proposal of this operator. Whoever holds its approvals can still send them.
    Retract {
        /// The proposal's hash.
        hash: Digest,
        #[command(flatten)]
        delivery: DeliveryArguments,
    },
    /// Add an operator's approval to a file. It needs no network.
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
        delivery: DeliveryArguments,
    },
}

#[derive(Args)]
pub struct Exceptions {
    /// Raise the rules version although this validator is unreachable or lacks it. It then stops
    /// until it is upgraded. Repeat it for several.
    #[arg(long = "except", value_name = "VALIDATOR")]
    names: Vec<String>,
}

/// The options of the commands that send a change or its approvals.
#[derive(Args)]
pub struct DeliveryArguments {
    #[command(flatten)]
    config: ConfigArgument,
    #[command(flatten)]
    exceptions: Exceptions,
    #[command(flatten)]
    send: SendArguments,
    /// Wait until the round is final, and report whether the change was applied.
    #[arg(long)]
    wait: bool,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        let (draft, path, readiness) = match self {
            Self::Propose { edits, proposal } => {
                return block_on(proposal.propose_edits(EditSource::File(edits), output));
            }
            Self::UndoRegistrar { repair, proposal } => {
                return block_on(proposal.propose_edits(EditSource::Repair(repair), output));
            }
            Self::List { config } => return block_on(list::list_proposals(&config, output)),
            Self::Inspect { source, config, exceptions, output } => block_on(async {
                let session = config.connect_session().await?;
                let mut draft = source.load_draft(&session).await?;
                let readiness = Readiness::inspect_draft(&mut draft, &session, &exceptions).await?;
                Ok((draft, output, Some(readiness)))
            })?,
            Self::Sign { files, key, output } => {
                let key = KeyLocation::from(key).open_key(get_keyring())?;
                let mut draft = files.read_draft()?;
                key.check_signature(&draft.file.add_approval(&key)?.signature)?;
                (draft, Some(output), None)
            }
            Self::Merge { files, output } => (files.read_draft()?, Some(output), None),
            Self::Approve { source, delivery } => {
                return block_on(async {
                    let sender = ChangeSender::open(&delivery, SendMode::Approve, output)?;
                    sender.approve_source(&source).await
                });
            }
            Self::Retract { hash, delivery } => {
                return block_on(async {
                    ChangeSender::open(&delivery, SendMode::Retract, output)?
                        .retract_proposal(hash)
                        .await
                });
            }
            Self::Submit { files, delivery } => {
                let draft = files.read_draft()?;
                return block_on(async {
                    ChangeSender::open(&delivery, SendMode::Submit, output)?.send_draft(draft).await
                });
            }
        };
        path.map(|path| create_draft_file(&draft.file, &path)).transpose()?;
        output.print_report(&Report::new(draft, readiness))?;
        Ok(ExitCode::SUCCESS)
    }
}

fn create_draft_file(draft: &ChangeDraft, path: &std::path::Path) -> anyhow::Result<()> {
    prepare_output_path(path)?;
    Ok(draft.create_file(path)?)
}
