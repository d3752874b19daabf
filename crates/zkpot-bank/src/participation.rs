//! Supplies the facts for [`PlanInputs::choose_next_step`], and takes a model to a receipt in one
//! call, whatever the kind of the round's benchmark.
//!
//! A program that imports its model again draws a new blinding seed, and so has a new commitment.
//! These operations take the seed of an equal model from the state directory instead, so that a
//! second run neither uses up another submission nor waits for another holdout.

use std::path::PathBuf;
use std::time::Duration;

use zkpot_api::ErrorCode;
use zkpot_client::{ReadError, SessionError, TransactionKind, get_time_ms};
use zkpot_files::{Access, IfExists, lock_path, write_atomically};
use zkpot_ledger::{
    ACTIVATION_DELAY, BankId, Commitment, Header, Round, RoundBenchmark, Transaction,
};
use zkpot_model::PrivateModel;
use zkpot_train::ModelFile;

use crate::model_store::{UNSENT_PREFIX, format_model_name};
use crate::next_step::{AdmittedModel, Goal, NextStep, PlanInputs, RegistrationStatus};
use crate::registration::SavedRegistration;
use crate::{Bank, BankError, OutcomeName, ProgressEvent, SendOptions, SendReport};

/// Locked while a process chooses the seed of a model, and stores its copy for the others.
const SEED_LOCK_NAME: &str = "seeds";
/// How long a wait for a holdout pauses after a failed read.
const OUTAGE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A hosted bank waits for the admitted commitment for this fraction of the time until the deadline.
const READ_TIME_DIVISOR: u32 = 8;
const MIN_READ_DURATION: Duration = Duration::from_secs(1);

/// A holdout, a bank, and its [`PlanInputs::refused_cutoff_round`].
pub(crate) type AdmissionQuery = (RoundBenchmark, BankId, Option<Round>);

/// A query, with the commitment that its holdout admits.
pub(crate) type AdmissionAnswer = (AdmissionQuery, Option<Commitment>);

/// What to do in a round, once the facts have been read.
pub(crate) struct Plan {
    /// It is neither of the steps that read a fact.
    pub step: NextStep,
    pub inputs: PlanInputs,
    /// The round's benchmark, if it has one and the goal needs it.
    pub benchmark: Option<RoundBenchmark>,
}

/// Returns whether two models differ at most in their blinding seeds.
pub fn have_equal_parameters(first: &ModelFile, second: &ModelFile) -> bool {
    let (first, second) = (first.get_private_model(), second.get_private_model());
    first.schema_digest == second.schema_digest && first.model == second.model
}

impl Bank {
    /// Submits the model in the first round that admits it. If the open round is not one, this
    /// registers the model and waits, without a timeout, for a holdout with a later cut-off.
    ///
    /// The report is that of the registration if that was not saved. If its outcome is unknown,
    /// [`Bank::resend_transaction`] continues this call.
    pub async fn register_and_submit(
        &self,
        model_file: &ModelFile,
        options: &SendOptions,
    ) -> Result<SendReport, BankError> {
        self.learn_id(options).await?;
        let model_file = self.reuse_sent_model(model_file)?;
        let submit = |outage| self.submit_when_admitted(&model_file, options, outage);
        match options.run_synchronized(self, submit).await {
            Err(error) => {
                self.resend_after_error(error, model_file.get_private_model(), options).await
            }
            result => result,
        }
    }

    /// Sends `transaction` again. If it is the registration at which [`Bank::register_and_submit`]
    /// ended, this continues that call, so that a saved report is that of the submission.
    pub async fn resend_transaction(
        &self,
        transaction: &Transaction,
        options: &SendOptions,
    ) -> Result<SendReport, BankError> {
        let report = options.send_transaction(&self.session, transaction).await?;
        if report.outcome == OutcomeName::Saved
            && let Some(registration) = report.header.body.get_registration()
            && self.get_submit_marker_path(&report.header).exists()
        {
            return self
                .register_and_submit(&self.load_model(registration.commitment)?, options)
                .await;
        }
        self.try_prune_state(&report).await;
        Ok(report)
    }

    /// Returns the empty file that marks a registration as the first step of a submission.
    fn get_submit_marker_path(&self, header: &Header) -> PathBuf {
        self.session.get_send_log().get_transaction_path(header).with_extension("submit")
    }

    /// `outage` is the error of the synchronization that has just ended.
    async fn submit_when_admitted(
        &self,
        model_file: &ModelFile,
        options: &SendOptions,
        mut outage: Option<ReadError>,
    ) -> Result<SendReport, BankError> {
        let (model, mut is_first_step) = (model_file.get_private_model(), true);
        let (mut refused_cutoff_round, mut has_registered) = (None, false);
        let (mut has_waited, mut has_refuted) = (false, false);
        self.wait_for_deadline(0).await?;
        loop {
            let (round, outage) = (self.session.get_next_round(), outage.take());
            let plan = self.plan_round(Goal::SubmitModel, round, model, refused_cutoff_round);
            // An outage must not end a wait of many rounds.
            let plan = match std::mem::take(&mut is_first_step) {
                true => options.limit_read(round, plan).await?,
                false => match plan.await {
                    Err(BankError::Session(SessionError::Read(
                        ReadError::Absent { .. }
                        | ReadError::Failed { .. }
                        | ReadError::Unconfirmed { .. }
                        | ReadError::NoQuorum { .. },
                    ))) if has_waited => {
                        tokio::time::sleep(OUTAGE_RETRY_DELAY).await;
                        self.try_synchronize().await?;
                        continue;
                    }
                    result => result?,
                },
            };
            match plan.step {
                NextStep::Register => {
                    let report = self.resend_or_register(model_file, options).await?;
                    if report.outcome == OutcomeName::Unknown {
                        let path = self.get_submit_marker_path(&report.header);
                        write_atomically(&path, &[], Access::Public, IfExists::Replace)?;
                    }
                    if report.outcome != OutcomeName::Saved {
                        return Ok(report);
                    }
                    (self.report_progress)(ProgressEvent::Registered {
                        round: report.header.round,
                    });
                    has_registered = true;
                }
                NextStep::Submit(commitment) => {
                    self.check_model_size(round, model)?;
                    self.store_model(commitment, model_file)?;
                    let report = match self.submit_after_outage(model, options, outage).await {
                        // A proof that misses its round is repeated for the next one.
                        Err(BankError::NoBenchmark(other_round)) if other_round > round => continue,
                        result => result?,
                    };
                    let cutoff_round = plan.benchmark.and_then(|b| b.scheduled.get_cutoff_round());
                    if report.get_error_code() != Some(ErrorCode::UnregisteredCommitment) {
                        self.try_prune_state(&report).await;
                        return Ok(report);
                    } else if report.header.round == round {
                        // A competing process that keeps registering must not prolong this call.
                        if has_registered || cutoff_round <= refused_cutoff_round {
                            return Ok(report);
                        }
                        refused_cutoff_round = cutoff_round;
                    }
                }
                _ => {
                    // A competing process that keeps registering must not prolong this call.
                    if !has_refuted {
                        let final_round = round.saturating_sub(ACTIVATION_DELAY);
                        let check = Box::pin(self.refute_registration(final_round));
                        let check = tokio::time::timeout(self.compute_remaining_time(round), check);
                        if let Ok(refuted_round @ Some(_)) = check.await {
                            refused_cutoff_round = refused_cutoff_round.max(refuted_round);
                            has_refuted = true;
                            continue;
                        }
                    }
                    (self.report_progress)(ProgressEvent::AwaitingHoldout { round });
                    self.wait_for_deadline(round).await?;
                    has_waited = true;
                }
            }
        }
    }

    /// Registers as [`Bank::register_model`] does, but with the commitment of an equal stored model.
    /// If that is already the open round's last registration, this returns its stored receipt.
    pub async fn register_once(
        &self,
        model_file: &ModelFile,
        options: &SendOptions,
    ) -> Result<SendReport, BankError> {
        self.learn_id(options).await?;
        let model_file = self.reuse_sent_model(model_file)?;
        let report = options
            .run_synchronized(self, |_| self.resend_or_register(&model_file, options))
            .await?;
        self.try_prune_state(&report).await;
        Ok(report)
    }

    /// Reads the facts that the decision for `goal` in `round` needs, and returns that decision.
    pub(crate) async fn plan_round(
        &self,
        goal: Goal,
        round: Round,
        model: &PrivateModel,
        refused_cutoff_round: Option<Round>,
    ) -> Result<Plan, BankError> {
        let mut inputs = PlanInputs {
            goal,
            round,
            commitment: self.compute_commitment(round, model)?,
            refused_cutoff_round,
            admitted_model: None,
            registration: None,
        };
        let mut benchmark = None;
        loop {
            match inputs.choose_next_step() {
                NextStep::ReadAdmittedModel => {
                    benchmark = match self.fetch_round_benchmark(round).await {
                        Err(BankError::NoBenchmark(_)) => None,
                        result => Some(result?),
                    };
                    inputs.admitted_model =
                        Some(self.read_admitted_model(&inputs, benchmark).await?);
                }
                NextStep::ReadRegistration => {
                    inputs.registration = Some(self.read_registration(round, model).await?);
                }
                step => return Ok(Plan { step, inputs, benchmark }),
            }
        }
    }

    async fn read_admitted_model(
        &self,
        inputs: &PlanInputs,
        benchmark: Option<RoundBenchmark>,
    ) -> Result<AdmittedModel, BankError> {
        let Some(benchmark) = benchmark else { return Ok(AdmittedModel::NoBenchmark) };
        let Some(cutoff_round) = benchmark.scheduled.get_cutoff_round() else {
            return Ok(AdmittedModel::Any);
        };
        let admit = |commitment| Ok(AdmittedModel::Registered { cutoff_round, commitment });
        let saved = self.find_registration(cutoff_round).await?;
        let unrefuted = saved.filter(|saved| Some(saved.round) > inputs.refused_cutoff_round);
        // The answer to the submission confirms or refutes this, without a read before the proof.
        // A processor relies on it for earlier models and keys too, because it would need a read for each bank.
        if let Some(SavedRegistration { commitment, has_current_key, .. }) = unrefuted
            && match self.shared.is_processor {
                true => commitment == inputs.commitment || self.has_stored_model(commitment),
                false => commitment == inputs.commitment && has_current_key,
            }
        {
            return admit(commitment);
        }
        // This state directory may be old, restored or one of several.
        let (round, bank_id) = (inputs.round, self.get_id(inputs.round)?);
        let query = (benchmark, bank_id, inputs.refused_cutoff_round);
        // Behind many other banks' reads, the submission of the present model gets the answer sooner.
        let max_duration = match self.shared.is_processor
            && inputs.refused_cutoff_round < Some(cutoff_round)
        {
            true => (self.compute_remaining_time(round) / READ_TIME_DIVISOR).max(MIN_READ_DURATION),
            false => Duration::MAX,
        };
        let read = tokio::time::timeout(max_duration, self.fetch_admitted_commitment(round, query));
        let Ok(result) = read.await else { return Ok(AdmittedModel::Unknown) };
        match (result, unrefuted) {
            (Ok(Some(commitment)), _) => admit(commitment),
            (Ok(None), _) => Ok(AdmittedModel::Unregistered { cutoff_round }),
            // The outcome of that submission is the answer, also while no validator is reachable.
            (Err(_), _) if self.find_sent_submission(round, inputs.commitment)?.is_some() => {
                admit(inputs.commitment)
            }
            (Err(_), Some(saved)) if self.has_stored_model(saved.commitment) => {
                admit(saved.commitment)
            }
            (Err(error), _) if saved.is_some() && inputs.goal == Goal::EnterRound => {
                Err(self.explain_read_error(error, round))
            }
            (Err(_), _) => Ok(AdmittedModel::Unknown),
        }
    }

    /// Returns the commitment that the holdout of `round` admits. All its rounds have one answer, so a
    /// hosted bank asks once.
    pub(crate) async fn fetch_admitted_commitment(
        &self,
        round: Round,
        query @ (_, bank_id, _): AdmissionQuery,
    ) -> Result<Option<Commitment>, ReadError> {
        if !self.shared.is_processor {
            return self.get_reader().fetch_admitted_commitment(round, bank_id).await;
        }
        // The bank's other steps wait for this answer instead of queueing for their own.
        let mut known = self.admitted_commitment.lock().await;
        if let Some((_, answer)) = known.filter(|(known_query, _)| *known_query == query) {
            return Ok(answer);
        }
        let _permit = self.shared.acquire_read_permit().await;
        let answer = self.get_reader().fetch_admitted_commitment(round, bank_id).await?;
        *known = Some((query, answer));
        Ok(answer)
    }

    async fn read_registration(
        &self,
        round: Round,
        model: &PrivateModel,
    ) -> Result<RegistrationStatus, BankError> {
        let configuration = self.get_reader().get_chain().get_newest().clone();
        let upcoming = configuration.schedule.iter().filter(|entry| entry.first_round > round);
        let last_cutoff_round = match configuration.has_curators() {
            true => Some(Round::MAX),
            false => upcoming.filter_map(|entry| entry.get_cutoff_round()).max(),
        };
        let saved = match last_cutoff_round {
            Some(_) => self.find_registration(self.find_schema_round(round, model)?).await?,
            None => None,
        };
        let saved = saved.filter(|saved| saved.has_current_key);
        let saved = saved.map(|saved| (saved.round, saved.commitment));
        Ok(RegistrationStatus { saved, last_cutoff_round })
    }

    /// Waits until `round` has closed. The deadline of round 0 is the ledger's start.
    async fn wait_for_deadline(&self, round: Round) -> Result<(), BankError> {
        let deadline_ms = self.get_reader().get_configuration(round).timing.get_deadline_ms(round);
        let Some(remaining_ms) = deadline_ms.checked_sub(get_time_ms()) else { return Ok(()) };
        tokio::time::sleep(Duration::from_millis(remaining_ms)).await;
        self.try_synchronize().await
    }

    /// Returns an equal model that was last registered or submitted, or else `model_file`.
    pub fn reuse_sent_model(&self, model_file: &ModelFile) -> Result<ModelFile, BankError> {
        self.models.unlock(&self.session)?;
        let selected = self.find_equal_model(model_file)?.unwrap_or_else(|| model_file.clone());
        // This fills the cache before a validator can measure the time.
        let _ =
            self.compute_commitment(self.session.get_next_round(), selected.get_private_model());
        Ok(selected)
    }

    /// Like [`Bank::reuse_sent_model`], but it also takes an equal model that another call is about to
    /// send. The seed of `model_file` must be new, because that call may never register its own.
    pub fn reuse_stored_model(&self, model_file: &ModelFile) -> Result<ModelFile, BankError> {
        self.models.unlock(&self.session)?;
        let mut last_model = self.last_model.lock().expect("the lock is never held across a panic");
        let _lock = self.acquire_lock(SEED_LOCK_NAME)?;
        let round = self.session.get_next_round();
        let mut stored = self.find_equal_model(model_file)?;
        let is_equal = |other: &ModelFile| have_equal_parameters(other, model_file);
        let unsent = last_model.take().filter(is_equal);
        if stored.is_none() && unsent.is_none() {
            stored = self.load_newest_model(round)?.filter(is_equal);
        }
        let is_new = stored.is_none() && unsent.is_none();
        let selected = last_model.insert(stored.or(unsent).unwrap_or_else(|| model_file.clone()));
        // This also fills the cache before a validator can measure the time.
        if let Ok(commitment) = self.compute_commitment(round, selected.get_private_model())
            && is_new
        {
            let name = format!("{UNSENT_PREFIX}{}", format_model_name(commitment));
            self.open_models()?.write_file(&name, &*selected)?;
        }
        Ok(selected.clone())
    }

    /// Returns the copy that was stored last, if that was in `round` or the one before it.
    fn load_newest_model(&self, round: Round) -> Result<Option<ModelFile>, BankError> {
        let Some(models) = self.models.open_directory(&self.session)? else { return Ok(None) };
        let old_copies = self.list_models_before(round.saturating_sub(1).max(1))?;
        // `store_model` replaces an unsent copy under this lock.
        let _lock = lock_path(models.get_path())?;
        let copies = self.list_models_before(round + 1)?.into_iter();
        let newest = copies.max_by_key(|(_, time)| *time);
        let newest = newest.filter(|(name, _)| round == 1 || !old_copies.contains_key(name));
        Ok(newest.and_then(|(name, _)| models.read_file(&name).ok()))
    }

    fn find_equal_model(&self, model_file: &ModelFile) -> Result<Option<ModelFile>, BankError> {
        let round = self.session.get_next_round();
        let mut commitments = Vec::new();
        for kind in [TransactionKind::Registration, TransactionKind::Submission] {
            commitments.extend(self.list_last_commitments(kind)?);
        }
        let commitment = self.compute_commitment(round, model_file.get_private_model());
        if commitment.is_ok_and(|commitment| commitments.contains(&commitment)) {
            return Ok(Some(model_file.clone()));
        }
        // `zkpot submit` stores no copy, so a file may be absent.
        let mut stored =
            commitments.into_iter().filter_map(|commitment| self.load_model(commitment).ok());
        Ok(stored.find(|stored| have_equal_parameters(stored, model_file)))
    }
}
