//! The agent's steps that use the network. Each derives what is left to do from the state
//! directory, so a restart neither loses a receipt nor sends a second submission of one model.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::timeout;
use zkpot_api::ErrorCode;
use zkpot_client::{ReadError, SessionError, TransactionKind, get_time_ms, wait_for_start_time};
use zkpot_files::list_directory;
use zkpot_ledger::{
    ACTIVATION_DELAY, BankId, Digest, Round, RoundBenchmark, Signer, Transaction, TransactionId,
};
use zkpot_model::{ModelShape, PrivateModel};
use zkpot_train::ModelFile;

use super::{Event, Step};
use crate::explanation::explain_result;
use crate::model_store::format_model_name;
use crate::next_step::{AdmittedModel, Goal, NextStep};
use crate::participation::Plan;
use crate::{Bank, BankError, Phase, SendOptions, SendReport, Status};

/// While the ledger is stalled, the agent synchronizes at this interval.
const RECORD_TIMEOUT: Duration = Duration::from_secs(10);

/// What a step has done.
#[derive(Debug, Default)]
pub(super) struct StepReport {
    /// Whether the round needs this step again only after the key, the model or the configuration
    /// has changed.
    pub is_complete: bool,
    /// Whether the round cannot count as missed, because it could admit no model of this bank.
    pub is_round_ineligible: bool,
    /// The cut-off round at which the validators did not hold the submitted model's registration.
    pub refused_cutoff_round: Option<Round>,
    pub events: Vec<Event>,
}

impl StepReport {
    fn complete(events: impl IntoIterator<Item = Event>) -> Self {
        Self { is_complete: true, events: Vec::from_iter(events), ..Self::default() }
    }

    fn from_send_report(report: SendReport, create_event: fn(SendReport) -> Event) -> Self {
        Self { is_complete: report.is_final(), ..Self::complete([create_event(report)]) }
    }
}

/// The bank and the model at the start of a step.
#[derive(Clone)]
pub(super) struct StepContext {
    pub bank: Bank,
    pub model_file: Arc<ModelFile>,
    /// The stored last models of feature schemas, as far as this process has written or read them.
    pub schema_models: Arc<std::sync::Mutex<BTreeMap<Digest, Arc<ModelFile>>>>,
    /// Held from a submission's start until it is proved, so that slow rounds do not accumulate.
    pub preparation_lock: Arc<Mutex<()>>,
    /// The round that was open when the agent started, or 0 before the ledger's start.
    pub start_round: Round,
    /// The greatest [`StepReport::refused_cutoff_round`] so far.
    pub refused_cutoff_round: Option<Round>,
    /// The last round whose saved registrations this process has looked up in its record.
    pub checked_registration_round: Arc<AtomicU64>,
    /// The last such round whose record lacked one.
    pub lost_registration_round: Arc<AtomicU64>,
}

impl StepContext {
    /// Complete once a quorum has answered after the last record that can change `round` was final. The
    /// round's registration, submission and download wait only for the first attempt, and only a later
    /// one waits for that record.
    pub async fn synchronize_configuration(
        self,
        round: Round,
        is_repeated: bool,
    ) -> Result<StepReport, BankError> {
        let (reader, record_round) =
            (self.bank.get_reader(), round.saturating_sub(ACTIVATION_DELAY));
        wait_for_start_time(reader).await;
        let is_final = || {
            record_round < reader.get_chain().get_trusted().activation_round
                || reader.is_known_final(record_round)
        };
        if is_repeated && !is_final() {
            let _ = timeout(RECORD_TIMEOUT, reader.wait_for_round(record_round)).await;
        }
        let was_final = is_final();
        // During a later attempt, the round's submission may hold the connections.
        if !is_repeated {
            self.bank.get_submitter().open_connections(self.bank.session.get_next_round());
        }
        let read = self.bank.session.synchronize().await;
        let is_complete = match read {
            Err(SessionError::Read(error @ ReadError::Denied(_))) => {
                return Err(self.bank.explain_read_error(error, round));
            }
            read => read?.has_quorum(),
        };
        let next_schema = self.bank.get_reader().get_configuration(round).get_next_schema(round);
        let model_schema = self.model_file.get_private_model().schema_digest;
        let notice = next_schema
            .filter(|next| is_complete && next.schema_digest.0 != model_schema)
            .map(|next| Event::from_error(round, Step::ReadModel, &BankError::SchemaChange(next)));
        Ok(StepReport { is_complete: is_complete && was_final, ..StepReport::complete(notice) })
    }

    /// Registers the model. If it is for the next schema and none is registered for the current one, as
    /// on a restored chain, the last model for the current one is registered first.
    pub async fn register_model(self, round: Round) -> Result<StepReport, BankError> {
        let schema_digest =
            self.bank.get_reader().get_configuration(round).get_schema_digest(round);
        let mut report = StepReport::complete([]);
        if self.model_file.get_private_model().schema_digest != schema_digest.0
            && self.bank.find_registration(round).await?.is_none()
            && let Some(model_file) = self.find_schema_model(schema_digest)
        {
            report = Self { model_file, ..self.clone() }.keep_registered(round).await?;
        }
        match self.keep_registered(round).await {
            Ok(StepReport { is_complete, events, .. }) => {
                report.is_complete &= is_complete;
                report.events.extend(events);
            }
            Err(error) => {
                report.is_complete = false;
                report.events.push(Event::from_error(round, Step::Register, &error));
            }
        }
        Ok(report)
    }

    async fn keep_registered(&self, round: Round) -> Result<StepReport, BankError> {
        let Plan { step, inputs, .. } = self.plan_round(Goal::KeepRegistered, round).await?;
        if step != NextStep::Register {
            return Ok(StepReport::complete([]));
        }
        let saved = inputs.registration.and_then(|registration| registration.saved);
        let is_replaced = saved.is_some_and(|(_, commitment)| commitment == inputs.commitment);
        let cause = self.refused_cutoff_round.filter(|_| is_replaced).map(|cutoff_round| {
            let error = match self.lost_registration_round.load(Ordering::Relaxed) == cutoff_round {
                true => BankError::LostRegistration(cutoff_round),
                false => BankError::ReplacedRegistration(cutoff_round),
            };
            Event::from_error(round, Step::Register, &error)
        });
        let report =
            self.bank.resend_or_register(&self.model_file, &SendOptions::default()).await?;
        let mut step_report = StepReport::from_send_report(report, Event::Registration);
        step_report.events.splice(0..0, cause);
        Ok(step_report)
    }

    /// Downloads the benchmark of `round`, which is the next one, at a random time. It also proves a
    /// forest, so that the time of the submission does not depend on the proof's.
    pub async fn prepare_round(self, round: Round) -> Result<StepReport, BankError> {
        self.bank.prefetch_benchmark(round).await?;
        self.bank.get_reader().get_connections().close_idle_connections();
        // `submit_model` reports any failure, if it persists once the round is open.
        if let Ok(plan) = self.plan_round(Goal::EnterRound, round).await
            && let Ok(Some((benchmark, model))) = self.select_model(&plan)
            && matches!(model.model.get_shape(), ModelShape::Forest(_))
        {
            // A submission that waited for this lock would show the proof's duration. The prover's
            // own lock pads that wait.
            drop(self.preparation_lock.lock().await);
            let _ = self.bank.prove_ahead(round, benchmark, &model).await;
        }
        Ok(StepReport::complete([]))
    }

    /// Submits the model for `round`, unless its submission is among `reported_ids`.
    pub async fn submit_model(
        self,
        round: Round,
        reported_ids: BTreeSet<TransactionId>,
    ) -> Result<StepReport, BankError> {
        let bank = &self.bank;
        let preparation = self.preparation_lock.lock().await;
        if bank.get_reader().get_open_round() != round {
            return Ok(StepReport::default());
        }
        let plan = self.plan_round(Goal::EnterRound, round).await?;
        // The validators do not tell the registration of a round that has become final meanwhile.
        if plan.inputs.admitted_model == Some(AdmittedModel::Unknown)
            && bank.get_reader().get_open_round() != round
        {
            return Ok(StepReport::default());
        }
        let (benchmark, model) = match self.select_model(&plan) {
            Ok(Some(selection)) => selection,
            Ok(None) => return Ok(self.explain_skipped_round(&plan)),
            Err(error @ BankError::RegisteredModelMissing { .. }) => {
                return Ok(StepReport::complete([Event::from_error(round, Step::Submit, &error)]));
            }
            Err(error) => return Err(error),
        };
        bank.get_submitter().open_connections(round);
        let transaction = bank.load_submission(round, benchmark, &model).await?;
        drop(preparation);
        let transaction = bank.deduplicate_submission(transaction)?;
        if reported_ids.contains(&transaction.get_header().compute_id()) {
            return Ok(StepReport::complete([]));
        }
        let report = self.send_submission(&transaction).await?;
        let is_unregistered = report.get_error_code() == Some(ErrorCode::UnregisteredCommitment);
        let cutoff_round = benchmark.scheduled.get_cutoff_round();
        Ok(StepReport {
            is_round_ineligible: is_unregistered
                && plan.inputs.admitted_model == Some(AdmittedModel::Unknown)
                && cutoff_round.is_none_or(|cutoff| !self.could_register(round, cutoff)),
            refused_cutoff_round: cutoff_round.filter(|_| is_unregistered),
            ..StepReport::from_send_report(report, Event::Submission)
        })
    }

    /// Sends `transaction`, and adds the phases of its round to the report.
    async fn send_submission(&self, transaction: &Transaction) -> Result<SendReport, BankError> {
        let (bank, options) = (&self.bank, SendOptions::default());
        let (mut report, phases) =
            options.send_timed_transaction(&bank.session, transaction).await?;
        report.phases = bank.phases.take_round(report.header.round);
        report.phases.merge_durations(phases);
        Ok(report)
    }

    /// Sends the submissions of `round` that an earlier run left without an answer. The validators
    /// that got one in time still admit it after the deadline.
    pub async fn resend_submissions(self, round: Round) -> Result<StepReport, BankError> {
        let session = &self.bank.session;
        let (send_log, key) = (session.get_send_log(), session.get_key()?.get_public_key());
        let mut events = Vec::new();
        for transaction in send_log.list_transactions(TransactionKind::Submission, round)? {
            let header = transaction.get_header();
            if header.sender == key && send_log.is_unanswered(header)? {
                events.push(Event::Submission(self.send_submission(&transaction).await?));
            }
        }
        Ok(StepReport { events, ..StepReport::default() })
    }

    /// Reports the bank's results of `round`. `known_id` is the bank's id under an earlier key, if any.
    pub async fn check_inclusion(
        self,
        round: Round,
        known_id: Option<BankId>,
    ) -> Result<StepReport, BankError> {
        self.bank.session.link_round(round).await?;
        let (reader, send_log) = (self.bank.get_reader(), self.bank.session.get_send_log());
        self.confirm_bank_id(round, known_id).await?;
        let (headers, mut events) =
            (send_log.list_headers(TransactionKind::Submission, round)?, Vec::new());
        for header in &headers {
            let mut explanation = explain_result(reader, header).await?;
            if round >= self.start_round {
                let deadline_ms = reader.get_configuration(round).timing.get_deadline_ms(round);
                let duration = Duration::from_millis(get_time_ms().saturating_sub(deadline_ms));
                explanation.phases.add_duration(Phase::Result, duration);
            }
            // This also replaces a damaged receipt with an inclusion proof.
            if send_log.is_unanswered(header)? || send_log.find_receipt(header).is_err() {
                send_log.settle_transaction(header).await?;
            }
            let receipt = send_log.find_receipt(header);
            events.push(match (explanation.status, &receipt) {
                (Status::Absent, Ok(None)) => Event::Result(explanation.into_refused()),
                (Status::Absent, _) => Event::BrokenPromise(explanation),
                _ => Event::Result(explanation),
            });
            if let Err(error) = receipt {
                events.push(Event::from_error(round, Step::CheckInclusion, &error.into()));
            }
        }
        // After a failure, the check of the next round tries again.
        let refused_cutoff_round = self.find_lost_registration(round).await.ok().flatten();
        reader.get_connections().close_idle_connections();
        if !headers.is_empty()
            && let Err(error) = self.bank.prune_state(round).await
        {
            events.push(Event::from_error(round, Step::Prune, &error));
        }
        Ok(StepReport { refused_cutoff_round, ..StepReport::complete(events) })
    }

    /// Learns the id of a key that no known configuration has, if the results of `round` can depend on it.
    /// While that fails, the round stays unchecked.
    async fn confirm_bank_id(
        &self,
        round: Round,
        known_id: Option<BankId>,
    ) -> Result<(), BankError> {
        let session = &self.bank.session;
        if session.find_own_bank_id().is_some() {
            return Ok(());
        }
        let key = session.get_key()?.get_public_key();
        let headers = session.get_send_log().list_headers(TransactionKind::Submission, round)?;
        if known_id.is_none() && headers.iter().all(|header| header.sender == key) {
            return Ok(());
        }
        session.synchronize().await?;
        let error = BankError::UnknownBank { key, round: session.get_next_round() };
        session.find_own_bank_id().map(drop).ok_or(error)
    }

    /// Returns the last round up to `final_round` with a saved registration, if its record lacks that.
    /// A restore of the validators can lose a receipt's transaction. Each round is looked up once.
    async fn find_lost_registration(&self, final_round: Round) -> Result<Option<Round>, BankError> {
        let (reader, send_log) = (self.bank.get_reader(), self.bank.session.get_send_log());
        let first_round = (self.checked_registration_round.load(Ordering::Relaxed) + 1)
            .max(reader.get_chain().get_trusted().activation_round);
        let rounds = send_log.list_rounds(TransactionKind::Registration)?.into_iter().rev();
        for round in rounds.filter(|round| (first_round..=final_round).contains(round)) {
            let (mut has_receipt, mut is_lost) = (false, false);
            for header in send_log.list_headers(TransactionKind::Registration, round)? {
                if send_log.has_receipt_file(&header)? {
                    has_receipt = true;
                    is_lost |= reader.fetch_result(&header).await?.is_none();
                }
            }
            if is_lost {
                self.lost_registration_round.store(round, Ordering::Relaxed);
            }
            if has_receipt {
                self.checked_registration_round.store(round, Ordering::Relaxed);
                return Ok(is_lost.then_some(round));
            }
        }
        Ok(None)
    }

    async fn plan_round(&self, goal: Goal, round: Round) -> Result<Plan, BankError> {
        let model = self.model_file.get_private_model();
        let plan = self.bank.plan_round(goal, round, model, self.refused_cutoff_round);
        match self.bank.get_id(round) {
            Ok(_) => plan.await,
            // The key may be newer than the known configuration.
            Err(_) => self.bank.run_synchronized(plan).await,
        }
    }

    /// Returns whether the agent ran for the whole `cutoff_round`, and the bank of `round` was a member.
    fn could_register(&self, round: Round, cutoff_round: Round) -> bool {
        cutoff_round > self.start_round
            && self.bank.get_id(round).is_ok_and(|id| self.is_member(id, cutoff_round))
    }

    pub fn is_member(&self, bank_id: BankId, round: Round) -> bool {
        let configuration = self.bank.get_reader().get_configuration(round);
        configuration.banks.get(bank_id as usize).is_some_and(|bank| bank.public_key.is_some())
    }

    fn explain_skipped_round(&self, Plan { inputs, .. }: &Plan) -> StepReport {
        let round = inputs.round;
        let report_error = |error| Event::from_error(round, Step::Submit, &error);
        let event = match inputs.admitted_model {
            Some(AdmittedModel::Unregistered { cutoff_round })
                if self.could_register(round, cutoff_round) =>
            {
                return StepReport::complete([report_error(BankError::Unregistered(cutoff_round))]);
            }
            Some(AdmittedModel::Unregistered { cutoff_round }) => {
                Some(Event::AwaitingHoldout { round, cutoff_round })
            }
            // With curators, a round without a benchmark means that no holdout is in force.
            _ => (self.bank.get_reader().get_configuration(round).has_curators())
                .then(|| report_error(BankError::NoBenchmark(round))),
        };
        StepReport { is_round_ineligible: true, ..StepReport::complete(event) }
    }

    /// Returns the benchmark and the model of the submission in `plan`, if it has one.
    fn select_model(
        &self,
        &Plan { step, inputs, benchmark }: &Plan,
    ) -> Result<Option<(RoundBenchmark, PrivateModel)>, BankError> {
        self.store_schema_model()?;
        let (NextStep::Submit(commitment), Some(benchmark)) = (step, benchmark) else {
            return Ok(None);
        };
        let model = match inputs.admitted_model {
            Some(AdmittedModel::Registered { cutoff_round, .. })
                if commitment != inputs.commitment =>
            {
                let load_model =
                    || self.bank.load_model(commitment).map(ModelFile::into_private_model);
                let model =
                    self.bank.commitments.find_model(commitment).map_or_else(load_model, Ok);
                model.map_err(|cause| {
                    let cause = Box::new(cause);
                    BankError::RegisteredModelMissing { commitment, cutoff_round, cause }
                })?
            }
            Some(AdmittedModel::Registered { .. }) => {
                // It was registered from another directory, and the holdout may outlast the file.
                if !self.bank.has_stored_model(commitment) {
                    self.bank.store_model(commitment, &self.model_file)?;
                }
                self.model_file.get_private_model().clone()
            }
            _ => self.select_schema_model(inputs.round, benchmark)?,
        };
        Ok(Some((benchmark, model)))
    }

    /// Returns the last model for the schema of `benchmark`. The file may be replaced with a model
    /// for the next schema while rounds still need this one.
    fn select_schema_model(
        &self,
        round: Round,
        benchmark: RoundBenchmark,
    ) -> Result<PrivateModel, BankError> {
        let (reader, model) = (self.bank.get_reader(), self.model_file.get_private_model());
        let schema_digest =
            reader.get_configuration(round).get_benchmark_schema(&benchmark.scheduled);
        if model.schema_digest == schema_digest.0 {
            return Ok(model.clone());
        }
        let stored = self.find_schema_model(schema_digest).ok_or(BankError::WrongSchema {
            expected: schema_digest,
            actual: model.schema_digest.into(),
        })?;
        Ok(stored.get_private_model().clone())
    }

    fn find_schema_model(&self, schema_digest: Digest) -> Option<Arc<ModelFile>> {
        let mut models = self.schema_models.lock().expect("the lock is never held across a panic");
        let load_model = || self.load_schema_model(schema_digest).map(Arc::new);
        let stored = models.get(&schema_digest).cloned().or_else(load_model)?;
        Some(Arc::clone(models.entry(schema_digest).or_insert(stored)))
    }

    /// Reads the agent's last model for `schema_digest`, or else the last one that was registered, or
    /// else the newest copy, which a previous chain may have registered.
    fn load_schema_model(&self, schema_digest: Digest) -> Option<ModelFile> {
        let (bank, kind) = (&self.bank, TransactionKind::Registration);
        let registered = (bank.session.get_send_log().list_rounds(kind).ok()?.into_iter().rev())
            .flat_map(|round| bank.list_commitments(kind, round).unwrap_or_default())
            .map(format_model_name);
        let models = bank.open_models().ok()?;
        let mut paths = list_directory(models.get_path()).ok()?;
        paths.sort_by_cached_key(|path| path.metadata().and_then(|file| file.modified()).ok());
        let others =
            paths.iter().rev().filter_map(|path| Some(path.file_name()?.to_str()?.to_owned()));
        let names = bank.format_schema_model_names(schema_digest).into_iter();
        (names.chain(registered).chain(others))
            .filter_map(|name| models.read_file::<ModelFile>(&name).ok())
            .find(|file| file.get_private_model().schema_digest == schema_digest.0)
    }

    /// Stores the model as the last one for its schema.
    fn store_schema_model(&self) -> Result<(), BankError> {
        let model = self.model_file.get_private_model();
        let schema_digest = Digest(model.schema_digest);
        let configuration = Arc::clone(self.bank.get_reader().get_chain().get_newest());
        let is_known_schema = schema_digest == configuration.schema_digest
            || configuration
                .schema_changes
                .iter()
                .any(|change| change.schema_digest == schema_digest);
        let mut models = self.schema_models.lock().expect("the lock is never held across a panic");
        if !models.get(&schema_digest).is_some_and(|stored| Arc::ptr_eq(stored, &self.model_file))
            && is_known_schema
        {
            let names = self.bank.format_schema_model_names(schema_digest);
            // A holdout may admit the previous model, so only pruning may delete its last copy.
            let copies = self.bank.open_models()?;
            if let Some(previous) =
                names.iter().find_map(|name| copies.read_file::<ModelFile>(name).ok())
                && previous.get_private_model() != model
            {
                let round = self.bank.session.get_next_round();
                let commitment =
                    self.bank.compute_commitment(round, previous.get_private_model())?;
                self.bank.store_model(commitment, &previous)?;
            }
            copies.write_file(&names[0], &*self.model_file)?;
            models.insert(schema_digest, Arc::clone(&self.model_file));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use zkpot_train::SyntheticPopulation;

    use super::*;
    use crate::commitment_cache::mock::MockCluster;
    use crate::next_step::PlanInputs;

    #[tokio::test]
    async fn selects_a_known_registered_model_without_decoding_its_copy() {
        let population = SyntheticPopulation::new(1, 4).unwrap();
        let [old, new] = [0, 1].map(|index| population.train_bank_model(index, &[], 0).unwrap());
        let (cluster, directory) = (MockCluster::start(1).await, tempfile::tempdir().unwrap());
        cluster.open_session(&directory);
        let bank = Bank::open(&directory.path().join("bank.toml")).unwrap();
        // The state directory has no copy, so only the cache can supply the registered model.
        let [commitment, new_commitment] =
            [&old, &new].map(|file| bank.compute_commitment(1, file.get_private_model()).unwrap());
        let context = StepContext {
            bank,
            model_file: Arc::new(new),
            schema_models: Arc::default(),
            preparation_lock: Arc::default(),
            start_round: 0,
            refused_cutoff_round: None,
            checked_registration_round: Arc::default(),
            lost_registration_round: Arc::default(),
        };
        let inputs = PlanInputs {
            goal: Goal::EnterRound,
            round: 3,
            commitment: new_commitment,
            refused_cutoff_round: None,
            admitted_model: Some(AdmittedModel::Registered { cutoff_round: 1, commitment }),
            registration: None,
        };
        let scheduled = cluster.genesis.schedule[0];
        let benchmark = Some(RoundBenchmark { scheduled, cutoff_record_hash: None });
        let plan = Plan { step: NextStep::Submit(commitment), inputs, benchmark };
        let (_, model) = context.select_model(&plan).unwrap().unwrap();
        assert!(model == *old.get_private_model());
    }
}
