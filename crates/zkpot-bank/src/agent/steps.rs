//! The agent's steps that use the network. Each derives what is left to do from the state
//! directory, so a restart neither loses a receipt nor sends a second submission of one model.

use std::collections::BTreeSet;
use std::sync::Arc;

use tokio::sync::Mutex;
use zkpot_api::ErrorCode;
use zkpot_client::TransactionKind;
use zkpot_ledger::{Round, ScheduledBenchmark, TransactionId};
use zkpot_model::PrivateModel;
use zkpot_train::ModelFile;

use super::{Event, Step};
use crate::{Bank, BankError, OutcomeName, SendOptions, SendReport, Status, explain_transaction};

/// What a step has done.
#[derive(Debug, Default)]
pub(super) struct StepReport {
    /// Whether the round needs this step again only after the key, the model or the configuration
    /// has changed.
    pub is_complete: bool,
    pub events: Vec<Event>,
}

impl StepReport {
    pub const COMPLETE: Self = Self { is_complete: true, events: Vec::new() };

    fn from_send_report(report: SendReport, create_event: fn(SendReport) -> Event) -> Self {
        let is_complete = report.outcome != OutcomeName::Unknown;
        Self { is_complete, events: vec![create_event(report)] }
    }
}

/// The bank and the model at the start of a step.
#[derive(Clone)]
pub(super) struct StepContext {
    pub bank: Bank,
    pub model_file: Arc<ModelFile>,
    /// Held from a submission's start until it is proved, so that slow rounds do not accumulate.
    pub preparation_lock: Arc<Mutex<()>>,
}

impl StepContext {
    /// A change is final at least one round before it takes effect, so once per round suffices.
    pub async fn synchronize_configuration(self) -> Result<StepReport, BankError> {
        let is_complete = self.bank.session.synchronize().await?.has_quorum();
        let round = self.bank.session.get_next_round();
        let next_schema = self.bank.get_client().get_configuration(round).get_next_schema(round);
        let model_schema = self.model_file.get_private_model().schema_digest;
        let notice = next_schema
            .filter(|next| is_complete && next.schema_digest.0 != model_schema)
            .map(|next| Event::from_error(round, Step::ReadModel, &BankError::SchemaChange(next)));
        Ok(StepReport { is_complete, events: Vec::from_iter(notice) })
    }

    pub async fn register_model(self, round: Round) -> Result<StepReport, BankError> {
        let Self { bank, model_file, .. } = self;
        if !bank.has_holdout_ahead(round) {
            return Ok(StepReport::COMPLETE);
        }
        let commitment = bank.compute_commitment(round, model_file.get_private_model())?;
        let schema_round = bank.find_schema_round(round, model_file.get_private_model())?;
        if bank.find_registration(schema_round).await? == Some(commitment) {
            return Ok(StepReport::COMPLETE);
        }
        let report = bank.send_registration(&model_file, &SendOptions::default()).await?;
        Ok(StepReport::from_send_report(report, Event::Registration))
    }

    /// Submits the model for `round`, unless its submission is among `reported_ids`.
    pub async fn submit_model(
        self,
        round: Round,
        reported_ids: BTreeSet<TransactionId>,
    ) -> Result<StepReport, BankError> {
        let (bank, options) = (&self.bank, SendOptions::default());
        let preparation = self.preparation_lock.lock().await;
        if bank.get_client().get_open_round() != round {
            return Ok(StepReport::default());
        }
        let benchmark = bank.fetch_round_benchmark(round).await?;
        let model = self.select_model(round, &benchmark.scheduled).await?;
        bank.get_client().open_connections(round);
        let transaction = bank.load_submission(round, benchmark, &model).await?;
        drop(preparation);
        if reported_ids.contains(&transaction.get_header().compute_id()) {
            return Ok(StepReport::COMPLETE);
        }
        let report = options.send_transaction(&bank.session, &transaction).await?;
        let is_unregistered = report.get_error_code() == Some(ErrorCode::UnregisteredCommitment);
        let mut step_report = StepReport::from_send_report(report, Event::Submission);
        if is_unregistered && let Some(cutoff_round) = benchmark.scheduled.get_cutoff_round() {
            let events = self.restore_registration(round, cutoff_round).await;
            let report_error = |error| vec![Event::from_error(round, Step::Register, &error)];
            step_report.events.extend(events.unwrap_or_else(report_error));
        }
        Ok(step_report)
    }

    /// Registers again, if the ledger lacked this state directory's newest registration at
    /// `cutoff_round`. The new one is later than that, so one holdout causes at most one.
    async fn restore_registration(
        &self,
        round: Round,
        cutoff_round: Round,
    ) -> Result<Vec<Event>, BankError> {
        let last_round = self.bank.find_last_registration_round()?;
        if last_round.is_none_or(|last| last > cutoff_round) || !self.bank.has_holdout_ahead(round)
        {
            return Ok(Vec::new());
        }
        let cause = Event::from_error(
            round,
            Step::Register,
            &BankError::ReplacedRegistration(cutoff_round),
        );
        let report = self.bank.send_registration(&self.model_file, &SendOptions::default()).await?;
        Ok(vec![cause, Event::Registration(report)])
    }

    pub async fn check_inclusion(self, round: Round) -> Result<StepReport, BankError> {
        let (session, mut events) = (&self.bank.session, Vec::new());
        let send_log = session.get_send_log();
        for transaction in send_log.list_transactions(TransactionKind::Submission, round)? {
            let header = transaction.get_header();
            let explanation = explain_transaction(session, header).await?;
            if explanation.status == Status::Pending {
                return Ok(StepReport::default());
            }
            if send_log.is_unanswered(header)? {
                send_log.settle_transaction(header).await?;
            }
            events.push(match (explanation.status, send_log.find_receipt(header)) {
                (Status::Absent, Some(_)) => Event::BrokenPromise(explanation),
                (Status::Absent, None) => Event::Result(explanation.into_refused()),
                _ => Event::Result(explanation),
            });
        }
        Ok(StepReport { is_complete: true, events })
    }

    /// Returns the model that was registered by the cut-off round of `benchmark`. Without a stored
    /// registration, the current model may have been registered elsewhere.
    async fn select_model(
        &self,
        round: Round,
        benchmark: &ScheduledBenchmark,
    ) -> Result<PrivateModel, BankError> {
        if let Some(cutoff_round) = benchmark.get_cutoff_round()
            && let Some(commitment) = self.bank.find_registration(cutoff_round).await?
        {
            return Ok(self.bank.load_model(commitment)?.into_private_model());
        }
        // The file may be replaced with a model for the next schema while rounds still need this one.
        let (session, model) = (&self.bank.session, self.model_file.get_private_model());
        let schema_digest =
            session.get_client().get_configuration(round).get_benchmark_schema(benchmark);
        let name = format!("schema-{schema_digest}.zkm");
        let stored = self.bank.models.read_file(&name).ok().map(ModelFile::into_private_model);
        if model.schema_digest != schema_digest.0 {
            return stored.ok_or(BankError::WrongSchema {
                expected: schema_digest,
                actual: model.schema_digest.into(),
            });
        }
        if stored.as_ref() != Some(model) {
            self.bank.models.write_file(&name, &*self.model_file)?;
        }
        Ok(model.clone())
    }
}
