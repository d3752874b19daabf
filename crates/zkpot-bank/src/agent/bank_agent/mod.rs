//! Decides which of one bank's steps are due, and collects their outcomes.

mod missed_reports;
mod scheduling;

use std::collections::{BTreeMap, BTreeSet};
use std::panic::resume_unwind;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::OptionFuture;
use tokio::sync::mpsc::channel;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use zkpot_client::tasks::spawn_task;
use zkpot_client::{ReadError, Session, SessionError};
use zkpot_ledger::{
    ACTIVATION_DELAY, BankId, ConfigurationHash, PublicKey, Round, Signer, TransactionId,
};

use super::bank_files::{FileChange, FileWatcher, OpenedBank};
use super::bank_tasks::BankTasks;
use super::event_sink::EventNumber;
use super::missed_rounds::{BenchmarkLookup, MissedRounds};
use super::state::LedgerProgress;
use super::steps::{BankKeys, StepContext, StepInputs, StepReport};
use super::supervisor::OUTPUT_POLL_INTERVAL;
use super::unchecked_rounds::{load_unchecked_rounds, store_first_unchecked_round};
use super::{Event, Step};
use crate::{Bank, BankError, OutcomeName, Status};

/// Counts the changes of the key, the model and the configuration.
type InputVersion = u64;

/// The newest configuration, the key for the open round, and the id under which that key can send in it.
type LedgerInputs = (ConfigurationHash, Option<PublicKey>, Option<BankId>);

fn read_ledger_inputs(bank: &Bank, round: Round) -> LedgerInputs {
    let hash = bank.get_reader().get_chain().get_newest().get_hash();
    (hash, find_public_key(&bank.session), bank.get_id(round).ok())
}

fn find_public_key(session: &Session) -> Option<PublicKey> {
    session.get_key().ok().map(Signer::get_public_key)
}

/// Why a bank's agent has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum End {
    LastRoundChecked,
    Removed,
}

/// A finished step.
struct Completion {
    step: Step,
    round: Round,
    input_version: InputVersion,
    result: Result<StepReport, BankError>,
}

/// What the agent has done in the open round.
#[derive(Default)]
struct RoundActivity {
    round: Round,
    /// The inputs with which each step was last completed.
    completed_steps: BTreeMap<Step, InputVersion>,
    /// When each incomplete step may be repeated.
    retry_times: BTreeMap<Step, Instant>,
    /// The submissions whose outcome is final.
    reported_ids: BTreeSet<TransactionId>,
    /// The frozen key that has been reported.
    frozen_key: Option<PublicKey>,
}

/// Takes part in every round with the model in one file.
pub(super) struct BankAgent {
    tasks: Arc<BankTasks>,
    /// It has the key for the open round.
    context: StepContext,
    keys: BankKeys,
    /// Tells the running steps of a change of the inputs or of the open round.
    input_sender: watch::Sender<StepInputs>,
    /// The supervisor's, when the steps were last started.
    progress: LedgerProgress,
    ledger_inputs: LedgerInputs,
    /// The key for the round after the open one.
    next_key: Option<PublicKey>,
    input_version: InputVersion,
    open_round: RoundActivity,
    /// The round and the inputs of the last preparation that has started.
    last_preparation: (Round, InputVersion),
    unchecked_rounds: BTreeSet<Round>,
    /// The first of `unchecked_rounds` when it was last stored.
    stored_first_round: Option<Round>,
    /// The last checked round that has not been pruned, and whether any such round has a submission.
    unpruned_round: Option<(Round, bool)>,
    missed_rounds: MissedRounds,
    /// Whether the validators have refused the key for the last check of a round.
    is_check_denied: bool,
    /// The reads that decide whether rounds with a curator, an unconfirmed configuration or a cut-off
    /// before the start were missed.
    benchmark_lookups: JoinSet<Vec<BenchmarkLookup>>,
    /// Known once any configuration has listed one of the agent's keys.
    bank_id: Option<BankId>,
    /// The cut-off rounds at which the bank is known to have had no registration, and could not have one.
    awaited_cutoff_rounds: BTreeSet<Round>,
    running_steps: BTreeSet<(Step, Round)>,
    steps: JoinSet<Completion>,
    /// When something that had to wait is tried again.
    wake_time: Option<Instant>,
    unreported_events: Vec<Event>,
    last_event_number: EventNumber,
}

impl BankAgent {
    pub fn new(tasks: Arc<BankTasks>, opened: OpenedBank) -> Self {
        let OpenedBank { bank, model_file, model_path, unchecked_rounds, directory } = opened;
        let mut missed_rounds = MissedRounds::default();
        let open_round = bank.session.get_next_round();
        missed_rounds.open_round(open_round);
        let keys = BankKeys { current: Arc::clone(&bank.session), previous: None };
        let context = StepContext { directory, ..StepContext::new(bank, model_file, model_path) };
        let inputs = StepInputs { open_round, context: context.clone(), keys: keys.clone() };
        let bank = &context.bank;
        Self {
            tasks,
            progress: LedgerProgress::default(),
            ledger_inputs: read_ledger_inputs(bank, open_round),
            next_key: find_public_key(&bank.session),
            keys,
            input_sender: watch::Sender::new(inputs),
            input_version: 0,
            open_round: RoundActivity::default(),
            last_preparation: (0, 0),
            unchecked_rounds,
            stored_first_round: None,
            unpruned_round: None,
            missed_rounds,
            is_check_denied: false,
            benchmark_lookups: JoinSet::new(),
            bank_id: bank.session.find_own_bank_id(),
            awaited_cutoff_rounds: BTreeSet::new(),
            running_steps: BTreeSet::new(),
            steps: JoinSet::new(),
            wake_time: None,
            unreported_events: Vec::new(),
            last_event_number: 0,
            context,
        }
    }

    /// Runs until the last round is final and checked, or a hosted bank's files are gone.
    pub async fn run_rounds(mut self: Box<Self>) -> End {
        let (tasks, (sender, mut changes)) = (Arc::clone(&self.tasks), channel(1));
        let StepContext { bank, model_path, directory, .. } = self.context.clone();
        let watch =
            FileWatcher::new(Arc::clone(&tasks), bank, model_path, directory).watch_files(sender);
        let watcher = spawn_task(tasks.run_blocking(Step::ReadModel, watch));
        self.update_inputs();
        self.resend_submissions();
        loop {
            self.wake_time = None;
            self.update_inputs();
            // This also discards a change that the watcher has read from another bank's directory.
            if self.context.is_removed() {
                return End::Removed;
            }
            self.start_steps();
            self.report_missed_rounds();
            for event in self.unreported_events.drain(..) {
                self.last_event_number =
                    tasks.report_event(event).unwrap_or(self.last_event_number);
            }
            self.store_progress();
            if self.is_finished() {
                break;
            }
            let wait = OptionFuture::from(self.wake_time.map(sleep_until));
            tokio::select! {
                () = tasks.wakeup.notified() => {}
                Some(()) = wait => {}
                change = changes.recv() => match change {
                    Some(change) => self.apply_change(change),
                    None => return watcher.map(|_| End::Removed).await,
                },
                Some(result) = self.steps.join_next() => {
                    self.finish_step(result.unwrap_or_else(|error| resume_unwind(error.into_panic())));
                }
                Some(result) = self.benchmark_lookups.join_next() => {
                    self.finish_lookups(result.unwrap_or_else(|error| resume_unwind(error.into_panic())));
                }
            }
        }
        while !self.are_events_written() {
            sleep(OUTPUT_POLL_INTERVAL).await;
        }
        self.store_progress();
        End::LastRoundChecked
    }

    fn is_finished(&self) -> bool {
        let (round, last_round) = (self.open_round.round, self.tasks.state.last_round);
        let is_abandoned = self.is_check_denied && round > last_round.saturating_add(1);
        round > last_round
            && (is_abandoned || self.unchecked_rounds.range(..=last_round).next().is_none())
            && !self.is_id_pending()
            && !self.is_running(Step::Prune)
            && self.benchmark_lookups.is_empty()
    }

    fn are_events_written(&self) -> bool {
        self.last_event_number <= self.tasks.state.events.get_written_number()
    }

    /// Returns whether a synchronization may yet show that the bank has unreported results.
    fn is_id_pending(&self) -> bool {
        self.bank_id.is_none() && self.progress.attempted_round != self.open_round.round
    }

    /// It advances only after a result is written, so a kill can repeat a result but not omit one.
    fn store_progress(&mut self) {
        let (Some(&round), Some(bank_id)) = (self.unchecked_rounds.first(), self.bank_id) else {
            return;
        };
        if self.stored_first_round.is_some_and(|stored| stored < round)
            && !self.are_events_written()
        {
            self.wake_later();
        } else if self.stored_first_round.replace(round) != Some(round)
            && let Err(error) =
                store_first_unchecked_round(&self.context.bank.session, bank_id, round)
        {
            self.tasks.report_event(Event::from_error(round, Step::CheckInclusion, &error.into()));
        }
    }

    fn finish_step(&mut self, Completion { step, round, input_version, result }: Completion) {
        self.running_steps.remove(&(step, round));
        if step == Step::CheckInclusion {
            self.is_check_denied = result.as_ref().is_err_and(is_denial);
        }
        let report = result.unwrap_or_else(|error| {
            self.report_error(step, round, error);
            StepReport::default()
        });
        if report.is_round_ineligible {
            self.missed_rounds.settle_round(round);
        }
        report.events.into_iter().for_each(|event| self.report_event(round, event));
        if report.refused_cutoff_round > self.context.refused_cutoff_round {
            self.context.refused_cutoff_round = report.refused_cutoff_round;
            self.context.refusal_round = self.open_round.round;
            self.change_inputs();
        }
        let is_open = round == self.open_round.round;
        match (report.is_complete, step) {
            (true, Step::CheckInclusion) => {
                self.unchecked_rounds.remove(&round);
                let has_earlier =
                    self.unpruned_round.is_some_and(|(_, has_submission)| has_submission);
                self.unpruned_round = Some((round, has_earlier || report.has_submission));
            }
            (true, Step::Register | Step::Submit) if is_open => {
                self.open_round.completed_steps.insert(step, input_version);
            }
            (false, _) if report.is_resend => {}
            (false, _)
                if step == Step::CheckInclusion
                    || (is_open && input_version == self.input_version) =>
            {
                let retry_time = Instant::now() + self.tasks.state.get_step_interval();
                self.open_round.retry_times.insert(step, retry_time);
            }
            _ => {}
        }
    }

    /// Follows the clock and the configurations, which any request may have learned.
    fn update_inputs(&mut self) {
        // The progress is read first, so that the configurations are at least as new.
        self.progress = self.tasks.state.get_progress();
        let round = self.context.bank.session.get_next_round();
        let is_new_round = round != self.open_round.round;
        if is_new_round {
            self.open_round = RoundActivity { round, ..RoundActivity::default() };
            self.missed_rounds.open_round(round);
        }
        self.update_keys();
        // Edits of other banks change no input.
        let inputs = read_ledger_inputs(&self.context.bank, round);
        if std::mem::replace(&mut self.ledger_inputs, inputs) != inputs {
            // Validators refuse a submission on a connection of the previous key. A processor's connections
            // have one key for all banks, which its synchronization selects.
            if !self.tasks.state.shared.is_processor
                && let Err(error) = self.tasks.state.identities.select_key()
            {
                self.report_error(Step::ReadKey, round, error);
            }
            self.change_inputs();
        } else if is_new_round {
            self.publish_inputs();
        }
        self.update_bank_id();
    }

    /// Selects the keys for the open round and the next one.
    fn update_keys(&mut self) {
        let round = self.open_round.round;
        self.context.bank.session = Arc::clone(self.keys.select_session(round));
        let next_key = find_public_key(self.keys.select_session(round + 1));
        if std::mem::replace(&mut self.next_key, next_key) != next_key {
            // Only the preparation is due again.
            self.last_preparation.1 = InputVersion::MAX;
            self.publish_inputs();
        }
        if Arc::ptr_eq(&self.context.bank.session, &self.keys.current) {
            // Otherwise the clock or the stored members may be wrong.
            if self.progress.synchronized_round == round {
                self.remove_previous_key();
            }
        } else if let Some((_, replacement_round)) = self.keys.previous
            && round > replacement_round + ACTIVATION_DELAY
            && self.progress.synchronized_round == round
            && let Some(key) = find_public_key(&self.keys.current)
        {
            self.report_error(Step::ReadKey, round, BankError::PreviousKeyInUse { key, round });
        }
    }

    fn remove_previous_key(&mut self) {
        if self.keys.previous.take().is_some()
            && let Some(key) = find_public_key(&self.keys.current)
        {
            self.context.bank.session = Arc::clone(&self.keys.current);
            self.tasks.state.identities.remove_previous_key(&self.tasks, key);
        }
    }

    fn publish_inputs(&self) {
        let (context, keys) = (self.context.clone(), self.keys.clone());
        self.input_sender.send_replace(StepInputs {
            open_round: self.open_round.round,
            context,
            keys,
        });
    }

    /// Makes the open round's steps due again.
    fn change_inputs(&mut self) {
        self.input_version += 1;
        self.open_round.retry_times.clear();
        self.publish_inputs();
    }

    fn apply_change(&mut self, change: FileChange) {
        match change {
            FileChange::Key(session) => {
                let previous =
                    Some((Arc::clone(&self.context.bank.session), self.open_round.round));
                self.keys = BankKeys { current: session, previous };
            }
            FileChange::Model(path, model_file) => {
                self.context.model_path = path;
                let current = self.context.model_file.get_private_model();
                if let Some(file) = model_file.filter(|file| file.get_private_model() != current) {
                    // With a key that is not known to be this bank's, the model may be another bank's too.
                    if self.keys.current.find_own_bank_id()
                        != self.context.bank.session.find_own_bank_id()
                    {
                        self.remove_previous_key();
                    }
                    self.context.model_file = file.into();
                    self.change_inputs();
                }
            }
        }
    }

    /// A bank that is removed and added again has a new id. The first id shows which stored submissions
    /// are the bank's.
    fn update_bank_id(&mut self) {
        let session = &self.context.bank.session;
        let Some(bank_id) = session.find_own_bank_id() else { return };
        match self.bank_id.replace(bank_id) {
            Some(previous_id) if previous_id == bank_id => {}
            Some(_) => self.stored_first_round = None,
            None => match load_unchecked_rounds(session) {
                Ok(rounds) => self.unchecked_rounds.extend(rounds),
                Err(error) => {
                    self.bank_id = None;
                    self.report_error(Step::CheckInclusion, self.open_round.round, error.into());
                }
            },
        }
    }

    fn report_error(&mut self, step: Step, round: Round, error: BankError) {
        self.report_event(round, Event::from_error(round, step, &error));
    }

    /// Notes what an `event` of `round` shows, and queues it.
    fn report_event(&mut self, round: Round, event: Event) {
        let is_saved = match &event {
            Event::Submission(report) => report.outcome == OutcomeName::Saved,
            Event::Result(explanation) => explanation.status == Status::Included,
            _ => false,
        };
        if is_saved {
            self.missed_rounds.settle_round(round);
        }
        if let Event::AwaitingHoldout { cutoff_round, .. } = event {
            self.awaited_cutoff_rounds.insert(cutoff_round);
        }
        if let Event::Submission(report) = &event
            && report.is_final()
        {
            self.open_round.reported_ids.insert(report.header.compute_id());
        }
        self.unreported_events.push(event);
    }
}

/// Returns whether more than f validators refuse the key, or no configuration has it. Fewer validators
/// may be faulty or outdated.
fn is_denial(error: &BankError) -> bool {
    matches!(
        error,
        BankError::Session(SessionError::Read(ReadError::Denied(_)))
            | BankError::UnknownBank { .. }
            | BankError::FrozenKey { .. }
    )
}
