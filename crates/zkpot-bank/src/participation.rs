//! Supplies the facts for [`Situation::choose_next_step`], and takes a model to a receipt in one
//! call, whatever the kind of the round's benchmark.
//!
//! A program that imports its model again draws a new blinding seed, and so has a new commitment.
//! These operations take the seed of an equal model from the state directory instead, so that a
//! second run neither uses up another submission nor waits for another holdout.

use std::time::Duration;

use zkpot_api::ErrorCode;
use zkpot_client::{TransactionKind, get_time_ms};
use zkpot_ledger::{Round, RoundBenchmark};
use zkpot_model::PrivateModel;
use zkpot_train::ModelFile;

use crate::next_step::{AdmittedModel, Goal, NextStep, RegistrationStatus, Situation};
use crate::{Bank, BankError, OutcomeName, ProgressEvent, SendOptions, SendReport};

/// What to do in a round, once the facts have been read.
pub(crate) struct Plan {
    /// It is neither of the steps that read a fact.
    pub step: NextStep,
    pub situation: Situation,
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
    /// The report is that of the registration if that was not saved.
    pub async fn register_and_submit(
        &self,
        model_file: &ModelFile,
        options: &SendOptions,
    ) -> Result<SendReport, BankError> {
        self.try_synchronize().await?;
        let model_file = self.reuse_stored_model(model_file)?;
        let model = model_file.get_private_model();
        let (mut refused_cutoff_round, mut has_registered) = (None, false);
        self.wait_for_deadline(0).await?;
        loop {
            let round = self.session.get_next_round();
            let plan =
                self.plan_round(Goal::SubmitModel, round, model, refused_cutoff_round).await?;
            match plan.step {
                NextStep::Register => {
                    let report = self.resend_or_register(&model_file, options).await?;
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
                    self.store_model(commitment, &model_file)?;
                    let report = match self.submit_model(model, options).await {
                        // A proof that misses its round is repeated for the next one.
                        Err(BankError::NoBenchmark(other_round)) if other_round > round => continue,
                        result => result?,
                    };
                    let cutoff_round = plan.benchmark.and_then(|b| b.scheduled.get_cutoff_round());
                    if report.get_error_code() != Some(ErrorCode::UnregisteredCommitment) {
                        self.try_prune_state().await;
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
                    (self.report_progress)(ProgressEvent::AwaitingHoldout { round });
                    self.wait_for_deadline(round).await?;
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
        self.try_synchronize().await?;
        let model_file = self.reuse_stored_model(model_file)?;
        self.resend_or_register(&model_file, options).await
    }

    /// Reads the facts that the decision for `goal` in `round` needs, and returns that decision.
    pub(crate) async fn plan_round(
        &self,
        goal: Goal,
        round: Round,
        model: &PrivateModel,
        refused_cutoff_round: Option<Round>,
    ) -> Result<Plan, BankError> {
        let mut situation = Situation {
            goal,
            round,
            commitment: self.compute_commitment(round, model)?,
            refused_cutoff_round,
            admitted_model: None,
            registration: None,
        };
        let mut benchmark = None;
        loop {
            match situation.choose_next_step() {
                NextStep::ReadAdmittedModel => {
                    benchmark = match self.fetch_round_benchmark(round).await {
                        Err(BankError::NoBenchmark(_)) => None,
                        result => Some(result?),
                    };
                    situation.admitted_model =
                        Some(self.read_admitted_model(round, benchmark).await?);
                }
                NextStep::ReadRegistration => {
                    situation.registration = Some(self.read_registration(round, model).await?);
                }
                step => return Ok(Plan { step, situation, benchmark }),
            }
        }
    }

    async fn read_admitted_model(
        &self,
        round: Round,
        benchmark: Option<RoundBenchmark>,
    ) -> Result<AdmittedModel, BankError> {
        let Some(benchmark) = benchmark else { return Ok(AdmittedModel::NoBenchmark) };
        let Some(cutoff_round) = benchmark.scheduled.get_cutoff_round() else {
            return Ok(AdmittedModel::Any);
        };
        let commitment = match self.find_registration(cutoff_round).await? {
            Some((_, commitment)) => Ok(Some(commitment)),
            // The bank may have registered from another state directory.
            None => self.get_client().fetch_admitted_commitment(round, self.get_id(round)?).await,
        };
        Ok(match commitment {
            Ok(Some(commitment)) => AdmittedModel::Registered { cutoff_round, commitment },
            Ok(None) => AdmittedModel::Unregistered { cutoff_round },
            Err(_) => AdmittedModel::Unknown,
        })
    }

    async fn read_registration(
        &self,
        round: Round,
        model: &PrivateModel,
    ) -> Result<RegistrationStatus, BankError> {
        let configuration = self.get_client().get_chain().get_newest().clone();
        let upcoming = configuration.schedule.iter().filter(|entry| entry.first_round > round);
        let last_cutoff_round = match configuration.has_curators() {
            true => Some(Round::MAX),
            false => upcoming.filter_map(|entry| entry.get_cutoff_round()).max(),
        };
        let saved = match last_cutoff_round {
            Some(_) => self.find_registration(self.find_schema_round(round, model)?).await?,
            None => None,
        };
        Ok(RegistrationStatus { saved, last_cutoff_round })
    }

    /// Waits until `round` has closed. The deadline of round 0 is the ledger's start.
    async fn wait_for_deadline(&self, round: Round) -> Result<(), BankError> {
        let deadline_ms = self.get_client().get_configuration(round).timing.get_deadline_ms(round);
        let Some(remaining_ms) = deadline_ms.checked_sub(get_time_ms()) else { return Ok(()) };
        tokio::time::sleep(Duration::from_millis(remaining_ms)).await;
        self.try_synchronize().await
    }

    /// Returns an equal model that was last registered or submitted, or else `model_file`.
    fn reuse_stored_model(&self, model_file: &ModelFile) -> Result<ModelFile, BankError> {
        self.models.unlock::<ModelFile>()?;
        let (round, send_log) = (self.session.get_next_round(), self.session.get_send_log());
        let mut commitments = Vec::new();
        for kind in [TransactionKind::Registration, TransactionKind::Submission] {
            let Some(last_round) = send_log.list_rounds(kind)?.pop() else { continue };
            commitments.extend(self.list_commitments(kind, last_round)?);
        }
        if commitments.contains(&self.compute_commitment(round, model_file.get_private_model())?) {
            return Ok(model_file.clone());
        }
        // `zkpot submit` stores no copy, so a file may be absent.
        let mut stored =
            commitments.into_iter().filter_map(|commitment| self.load_model(commitment).ok());
        Ok(stored
            .find(|stored| have_equal_parameters(stored, model_file))
            .unwrap_or_else(|| model_file.clone()))
    }
}
