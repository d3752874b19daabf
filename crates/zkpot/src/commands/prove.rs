//! `zkpot prove`: proves a model's score, and writes the signed submission.

use std::fmt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, anyhow};
use clap::{Args, value_parser};
use serde::Serialize;
use zkpot_client::treasury::format_time;
use zkpot_client::{Session, SessionError, prepare_output_path, prove_submission};
use zkpot_files::{FileErrorKind, FileFormat, IfExists};
use zkpot_ledger::{
    BenchmarkDigest, Commitment, Configuration, Round, Signer, Transaction, TransactionId,
};
use zkpot_model::{ConfusionMatrix, PrivateModel};
use zkpot_proof::{Prover, compute_commitment};
use zkpot_train::ModelFile;

use super::client_arguments::{ConfigArgument, block_on};
use super::round_choice::prove_before_deadline;
use crate::output::Output;

/// The time that the default round leaves for a following `submit --submission`.
const SUBMIT_MARGIN_MS: u64 = 1_000;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// A file from `model train` or `model import`.
    #[arg(long, value_name = "FILE")]
    model: PathBuf,
    /// The only round that can admit the submission [default: the open round, or the next one if
    /// less than a second would remain].
    #[arg(long, value_parser = value_parser!(Round).range(1..))]
    round: Option<Round>,
    /// The submission file to create. It holds no weights.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        prepare_output_path(&self.output)?;
        let model = read_model(&self.model)?;
        let (session, transaction) = block_on(async {
            let session = self.config.connect_session().await?;
            let prove = async |round| prove_model(&session, round, &model).await;
            let transaction = match self.round {
                Some(round) => prove(round).await?,
                None => {
                    let timing = session.get_client().get_chain().get_newest().timing;
                    prove_before_deadline(timing, SUBMIT_MARGIN_MS, prove).await?
                }
            };
            Ok((session, transaction))
        })?;
        transaction.write_file(&self.output, IfExists::Fail)?;
        output.print_report(&SubmissionReport::new(&session, &transaction)?)?;
        Ok(ExitCode::SUCCESS)
    }
}

pub fn read_model(path: &Path) -> anyhow::Result<PrivateModel> {
    Ok(read_model_file(path)?.into_private_model())
}

pub fn read_model_file(path: &Path) -> anyhow::Result<ModelFile> {
    ModelFile::read_file(path).map_err(|error| match error.kind {
        FileErrorKind::WrongFormat { .. } | FileErrorKind::TooLarge { .. } => {
            anyhow!("{error}; expected the output of `zkpot model train` or `zkpot model import`")
        }
        _ => error.into(),
    })
}

/// Returns the round with the next deadline.
pub fn get_next_round(session: &Session) -> Round {
    session.get_client().get_open_round().max(1)
}

/// Returns this bank's commitment to `model`, or `None` if it is not a member in `round`.
pub fn find_commitment(
    session: &Session,
    round: Round,
    model: &PrivateModel,
) -> anyhow::Result<Option<Commitment>> {
    let configuration = session.get_client().get_configuration(round);
    let bank_id = configuration.find_bank_id(&session.get_key()?.get_public_key());
    Ok(bank_id.map(|bank_id| Commitment(compute_commitment(model, bank_id))))
}

pub fn get_benchmark_digest(
    configuration: &Configuration,
    round: Round,
) -> anyhow::Result<BenchmarkDigest> {
    let scheduled = configuration.get_benchmark(round);
    Ok(scheduled.with_context(|| format!("no benchmark is scheduled for round {round}"))?.digest)
}

/// Proves the score of `model` on the benchmark of `round`.
pub async fn prove_model(
    session: &Session,
    round: Round,
    model: &PrivateModel,
) -> anyhow::Result<Transaction> {
    let (key, configuration) = (session.get_key()?, session.get_client().get_configuration(round));
    let benchmark = session.load_benchmark(get_benchmark_digest(&configuration, round)?).await;
    let benchmark = benchmark.map_err(|error| match error {
        SessionError::Read(_) => anyhow!(
            "{error}; list the file under `benchmarks` in the configuration, or have it uploaded \
             with `zkpot benchmark release`"
        ),
        _ => error.into(),
    })?;
    eprintln!("Proving the score on {} rows for round {round}", benchmark.get_row_count());
    let (prover, start_time) = (Prover::new(Arc::new(benchmark)), Instant::now());
    let transaction = prove_submission(&prover, key, &configuration, round, model)?;
    eprintln!("Proved in {:.2} s", start_time.elapsed().as_secs_f64());
    Ok(transaction)
}

/// What a submission states.
#[derive(Serialize)]
pub struct SubmissionReport {
    round: Round,
    deadline: String,
    submission_id: TransactionId,
    bank: Option<String>,
    commitment: Commitment,
    #[serde(flatten)]
    score: ConfusionMatrix,
    accuracy: f64,
    proof_bytes: usize,
}

impl SubmissionReport {
    pub fn new(session: &Session, transaction: &Transaction) -> anyhow::Result<Self> {
        let header = transaction.get_header();
        let submission = header.get_submission().context("the transaction is not a submission")?;
        let configuration = session.get_client().get_configuration(header.round);
        let bank_id = configuration.find_bank_id(&header.sender);
        Ok(Self {
            round: header.round,
            deadline: format_time(configuration.timing.get_deadline_ms(header.round)),
            submission_id: header.compute_id(),
            bank: bank_id.map(|id| configuration.banks[id as usize].name.clone()),
            commitment: submission.commitment,
            score: submission.score,
            accuracy: compute_accuracy(&submission.score),
            proof_bytes: transaction.proof.len(),
        })
    }
}

impl fmt::Display for SubmissionReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Submission: {}", self.submission_id)?;
        writeln!(formatter, "Bank:       {}", self.bank.as_deref().unwrap_or("not a member"))?;
        writeln!(formatter, "Round:      {}, with the deadline {}", self.round, self.deadline)?;
        writeln!(formatter, "Score:      {}", format_score(&self.score))?;
        writeln!(formatter, "Proof:      {} bytes", self.proof_bytes)
    }
}

pub fn compute_accuracy(score: &ConfusionMatrix) -> f64 {
    score.get_correct_count() as f64 / score.get_row_count() as f64
}

pub fn format_score(score: &ConfusionMatrix) -> String {
    format!(
        "{:.3}% accuracy ({} of {} positive rows, {} of {} negative rows)",
        100.0 * compute_accuracy(score),
        score.true_positives,
        score.get_positive_count(),
        score.true_negatives,
        score.get_negative_count()
    )
}
