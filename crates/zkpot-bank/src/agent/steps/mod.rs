//! A bank's steps that use the network. Each derives what is left to do from the state
//! directory, so a restart neither loses a receipt nor sends a second submission of one model.

mod inputs;
mod model_selection;
mod pruning;
mod registration;
mod results;
mod submission;

use std::collections::BTreeMap;
use std::sync::Arc;

use zkpot_ledger::{BankId, Configuration, Digest, Round};
use zkpot_train::ModelFile;

pub(super) use self::inputs::{BankKeys, InputReceiver, StepInputs};
use super::Event;
use super::bank_files::{HostedDirectory, VersionedPath};
use crate::next_step::Goal;
use crate::participation::Plan;
use crate::{Bank, BankError, SendReport};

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
    /// Whether the checked round has a submission of the bank.
    pub has_submission: bool,
    /// Whether the step only sent what an earlier run had stored, so that its round's own is due at once.
    pub is_resend: bool,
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
    /// The model's file, when it was last read.
    pub model_path: VersionedPath,
    /// The subdirectory of a hosted bank.
    pub directory: Option<HostedDirectory>,
    /// The stored last models of feature schemas, as far as this process has written or read them.
    pub schema_models: Arc<std::sync::Mutex<BTreeMap<Digest, Arc<ModelFile>>>>,
    /// The round that was open when the agent started, or 0 before the ledger's start.
    pub start_round: Round,
    /// The greatest [`StepReport::refused_cutoff_round`] so far.
    pub refused_cutoff_round: Option<Round>,
    /// The round that was open when that was learned.
    pub refusal_round: Round,
}

impl StepContext {
    pub fn new(bank: Bank, model_file: ModelFile, model_path: VersionedPath) -> Self {
        Self {
            start_round: bank.get_reader().get_open_round(),
            bank: Bank { is_unattended: true, ..bank },
            model_file: Arc::new(model_file),
            model_path,
            directory: None,
            schema_models: Arc::default(),
            refused_cutoff_round: None,
            refusal_round: 0,
        }
    }

    /// Returns whether a hosted bank's subdirectory is gone. A write would create it again, or end up in
    /// another bank's.
    pub fn is_removed(&self) -> bool {
        self.directory.as_ref().is_some_and(HostedDirectory::is_gone)
    }

    async fn plan_round(&self, goal: Goal, round: Round) -> Result<Plan, BankError> {
        let model = self.model_file.get_private_model();
        let plan = self.bank.plan_round(goal, round, model, self.refused_cutoff_round);
        match self.bank.get_id(round) {
            // The key may be newer than the known configuration. A processor synchronizes for all banks.
            Err(_) if !self.bank.shared.is_processor => {
                Box::pin(self.bank.run_synchronized(plan)).await
            }
            _ => plan.await,
        }
    }
}

pub(super) fn is_member(configuration: &Configuration, bank_id: BankId) -> bool {
    configuration.banks.get(bank_id as usize).is_some_and(|bank| bank.get_active_key().is_some())
}
