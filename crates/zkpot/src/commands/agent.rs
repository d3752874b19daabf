//! `zkpot agent`: registers, proves, submits and checks inclusion in every round, unattended.
//!
//! Each step derives what is left to do from the state directory, so a restart at any point neither
//! loses a receipt nor sends a second submission of the same model.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use clap::{Args, value_parser};
use serde::Serialize;
use zkpot_client::{Session, TransactionKind, get_time_ms};
use zkpot_files::FileFormat;
use zkpot_ledger::{Commitment, Round};
use zkpot_output::Output;
use zkpot_train::ModelFile;

use crate::arguments::ConfigArgument;
use crate::bank::explanation::{Explanation, Status, explain_transaction};
use crate::bank::model::{find_commitment, read_model};
use crate::bank::proving::load_submission;
use crate::bank::registration::{
    find_next_holdout, find_registration, get_model_path, register_model,
};
use crate::runtime::block_on;
use crate::send::{OutcomeName, SendArguments, SendReport};

/// How often the model file is read, and failed steps are repeated.
const STEP_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// The current model. Rename another file onto this path to replace it.
    #[arg(long, value_name = "FILE")]
    model: PathBuf,
    /// Exit once this round is final and checked [default: never].
    #[arg(long, value_name = "ROUND", value_parser = value_parser!(Round).range(1..))]
    last_round: Option<Round>,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        let model_file = ModelFile::read_file(&self.model)?;
        block_on(async {
            let session = self.config.open_session()?;
            session.find_preferred_gateway(session.get_next_round())?;
            // The last rounds of an earlier run may not have been checked.
            let mut stored_rounds =
                session.get_outbox().list_rounds(TransactionKind::Submission)?;
            let chain = session.get_client().get_chain();
            stored_rounds.retain(|round| chain.get_committee(*round).is_ok());
            let agent = Agent {
                session,
                output,
                model_path: self.model,
                model_file,
                synchronized_round: None,
                concluded: BTreeSet::new(),
                unchecked_rounds: stored_rounds.into_iter().rev().take(2).collect(),
                last_errors: BTreeMap::new(),
            };
            agent.run_rounds(self.last_round.unwrap_or(Round::MAX)).await
        })
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
enum Step {
    ReadModel,
    Synchronize,
    Register,
    Submit,
    CheckInclusion,
}

struct Agent {
    session: Session,
    output: Output,
    model_path: PathBuf,
    /// The last model that could be read.
    model_file: ModelFile,
    synchronized_round: Option<Round>,
    /// What the open round has saved or refused.
    concluded: BTreeSet<(Round, Step, Commitment)>,
    unchecked_rounds: BTreeSet<Round>,
    /// A failure that repeats is reported once per round.
    last_errors: BTreeMap<Step, (Round, String)>,
}

impl Agent {
    async fn run_rounds(mut self, last_round: Round) -> anyhow::Result<ExitCode> {
        loop {
            let round = self.session.get_next_round();
            self.concluded.retain(|(other, ..)| *other == round);
            let steps = [Step::ReadModel, Step::Synchronize, Step::Register, Step::Submit];
            for step in steps.into_iter().filter(|_| round <= last_round) {
                self.run_step(step, round).await?;
            }
            self.run_step(Step::CheckInclusion, round).await?;
            if round > last_round && self.unchecked_rounds.range(..=last_round).next().is_none() {
                return Ok(ExitCode::SUCCESS);
            }
            let timing = self.session.get_client().get_configuration(round).timing;
            let remaining_ms = timing.get_deadline_ms(round).saturating_sub(get_time_ms());
            tokio::time::sleep(STEP_INTERVAL.min(Duration::from_millis(remaining_ms))).await;
        }
    }

    /// Runs `step`. Its failure is reported, and only a failure to report ends the agent.
    async fn run_step(&mut self, step: Step, round: Round) -> anyhow::Result<()> {
        let result = match step {
            Step::ReadModel => self.reload_model(),
            Step::Synchronize => self.synchronize_configuration(round).await,
            Step::Register => self.register_model(round).await,
            Step::Submit => self.submit_model(round).await,
            Step::CheckInclusion => self.check_inclusion(round).await,
        };
        let Err(error) = result else { return Ok(()) };
        let message = format!("{error:#}");
        let entry = (round, message.clone());
        if self.last_errors.insert(step, entry.clone()) == Some(entry) {
            return Ok(());
        }
        self.output.print_report(&Event::Error { round, step, message })
    }

    fn reload_model(&mut self) -> anyhow::Result<()> {
        self.model_file = ModelFile::read_file(&self.model_path)?;
        Ok(())
    }

    /// A change is final at least one round before it takes effect, so once per round suffices.
    async fn synchronize_configuration(&mut self, round: Round) -> anyhow::Result<()> {
        if self.synchronized_round != Some(round) && self.session.synchronize().await?.has_quorum()
        {
            self.synchronized_round = Some(round);
        }
        Ok(())
    }

    async fn register_model(&mut self, round: Round) -> anyhow::Result<()> {
        if find_next_holdout(&self.session, round).is_none() {
            return Ok(());
        }
        let commitment = self.get_current_commitment(round)?;
        if find_registration(&self.session, round).await? == Some(commitment)
            || self.concluded.contains(&(round, Step::Register, commitment))
        {
            return Ok(());
        }
        let send = SendArguments::retry_until_deadline();
        let report = register_model(&self.session, &self.model_file, &send).await?;
        if report.outcome == OutcomeName::Refused {
            self.concluded.insert((round, Step::Register, commitment));
        }
        self.output.print_report(&Event::Registration(report))
    }

    async fn submit_model(&mut self, round: Round) -> anyhow::Result<()> {
        let client = self.session.get_client();
        let Some(benchmark) = client.get_configuration(round).get_benchmark(round) else {
            return Ok(());
        };
        // Without a stored registration, the current model may have been registered elsewhere.
        let registered = match benchmark.get_cutoff_round() {
            Some(cutoff_round) => find_registration(&self.session, cutoff_round).await?,
            None => None,
        };
        let commitment = registered.map_or_else(|| self.get_current_commitment(round), Ok)?;
        if client.get_open_round() < round
            || self.concluded.contains(&(round, Step::Submit, commitment))
        {
            return Ok(());
        }
        let model = match registered {
            Some(commitment) => read_model(&get_model_path(&self.session, commitment))?,
            None => self.model_file.get_private_model().clone(),
        };
        client
            .get_configuration(round)
            .check_model_size(&model.model.get_architecture().clone().into())?;
        let transaction = load_submission(&self.session, round, &model).await?;
        self.unchecked_rounds.insert(round);
        let send = SendArguments::retry_until_deadline();
        let report = send.send_transaction(&self.session, &transaction).await?;
        if report.outcome != OutcomeName::Unknown {
            self.concluded.insert((round, Step::Submit, commitment));
        }
        self.output.print_report(&Event::Submission(report))
    }

    async fn check_inclusion(&mut self, open_round: Round) -> anyhow::Result<()> {
        let outbox = self.session.get_outbox();
        while let Some(&round) = self.unchecked_rounds.range(..open_round).next() {
            for transaction in outbox.list_transactions(TransactionKind::Submission, round)? {
                let header = transaction.get_header();
                let explanation = explain_transaction(&self.session, header).await?;
                if explanation.status == Status::Pending {
                    return Ok(());
                }
                if outbox.is_unanswered(header)? {
                    outbox.settle_transaction(header).await?;
                }
                let is_broken_promise =
                    explanation.status == Status::Absent && outbox.find_receipt(header).is_some();
                let create_event =
                    if is_broken_promise { Event::BrokenPromise } else { Event::Result };
                self.output.print_report(&create_event(explanation))?;
            }
            self.unchecked_rounds.remove(&round);
        }
        Ok(())
    }

    fn get_current_commitment(&self, round: Round) -> anyhow::Result<Commitment> {
        find_commitment(&self.session, round, self.model_file.get_private_model())?
            .context("the key is not a member bank's in this round")
    }
}

/// One line of the agent's JSON output.
#[derive(Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum Event {
    Registration(SendReport),
    Submission(SendReport),
    Result(Explanation),
    /// The final record lacks a submission that has a receipt.
    BrokenPromise(Explanation),
    Error {
        round: Round,
        step: Step,
        message: String,
    },
}

impl fmt::Display for Event {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Registration(report) => write!(formatter, "[registration]\n{report}"),
            Self::Submission(report) => write!(formatter, "[submission]\n{report}"),
            Self::Result(explanation) => write!(formatter, "[result]\n{explanation}"),
            Self::BrokenPromise(explanation) => {
                write!(formatter, "[broken promise: keep the receipt as evidence]\n{explanation}")
            }
            Self::Error { round, step, message } => {
                write!(formatter, "[error] round {round}, step {step}: {message}")
            }
        }
    }
}
