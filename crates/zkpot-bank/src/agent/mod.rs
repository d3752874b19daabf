//! Registers, proves, submits and checks inclusion in every round, unattended.
//!
//! The steps run concurrently, so one that waits for the validators delays no other round.

mod event;
mod missed_rounds;
mod reload;
mod steps;
mod unchecked_rounds;

use std::collections::{BTreeMap, BTreeSet};
use std::panic::resume_unwind;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use zkpot_client::{ReadError, SessionError, TransactionKind, get_time_ms};
use zkpot_ledger::{BankId, ConfigurationHash, Round, ScheduledBenchmark, TransactionId};

pub use self::event::{Event, Step};
use self::missed_rounds::{
    BenchmarkLookup, MissedRounds, fetch_benchmarks, has_started_after_cutoff,
};
use self::reload::{Inputs, Reloader, read_model};
use self::steps::{StepContext, StepReport};
use self::unchecked_rounds::{load_unchecked_rounds, store_first_unchecked_round};
use crate::{Bank, BankError, OutcomeName, Status};

/// How often the key and model files are read, and incomplete steps are repeated.
const STEP_INTERVAL: Duration = Duration::from_secs(1);

/// With this many events unwritten, no round is checked. Its result then waits in the state directory.
const MAX_UNWRITTEN_EVENT_COUNT: usize = 1_024;
/// How often the end of a run checks whether its last events are written.
const OUTPUT_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Counts the changes of the key, the model and the configuration.
type InputVersion = u64;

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
    /// Whether the round follows the last one that the agent takes part in.
    is_after_last: bool,
    /// Whether a synchronization has ended, successfully or not.
    has_tried_synchronization: bool,
    /// The inputs with which each step was last completed.
    completed_steps: BTreeMap<Step, InputVersion>,
    /// The submissions whose outcome is final.
    reported_ids: BTreeSet<TransactionId>,
    /// A failure that repeats is reported once per round.
    reported_failures: BTreeSet<String>,
}

/// Takes part in every round with the model in one file.
pub struct Agent {
    context: StepContext,
    reloader: Reloader,
    configuration_hash: ConfigurationHash,
    input_version: InputVersion,
    open_round: RoundActivity,
    /// The last round whose preparation has started.
    prepared_round: Round,
    unchecked_rounds: BTreeSet<Round>,
    /// The first of `unchecked_rounds` when it was last stored.
    stored_first_round: Option<Round>,
    missed_rounds: MissedRounds,
    /// The last round whose configuration a quorum has confirmed.
    synchronized_round: Round,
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
    tasks: JoinSet<Completion>,
    unreported_events: Vec<Event>,
    /// The reported events that the caller has queued and not written.
    unwritten_event_count: Arc<AtomicUsize>,
}

impl Agent {
    /// Reads the model at `model_path`, without connecting.
    pub fn new(bank: Bank, model_path: &Path) -> Result<Self, BankError> {
        let (model_file, session) = (Arc::new(read_model(&bank, model_path)?), &bank.session);
        session.get_keyring().disable_prompt();
        let unchecked_rounds = load_unchecked_rounds(session)?;
        let (chain, bank_id) = (session.get_reader().get_chain(), session.find_own_bank_id());
        Ok(Self {
            context: StepContext {
                start_round: session.get_reader().get_open_round(),
                bank,
                model_file,
                schema_models: Arc::default(),
                preparation_lock: Arc::default(),
                refused_cutoff_round: None,
                checked_registration_round: Arc::default(),
                lost_registration_round: Arc::default(),
            },
            reloader: Reloader::new(model_path),
            configuration_hash: chain.get_newest().get_hash(),
            input_version: 0,
            open_round: RoundActivity::default(),
            prepared_round: 0,
            unchecked_rounds,
            stored_first_round: None,
            missed_rounds: MissedRounds::default(),
            synchronized_round: 0,
            is_check_denied: false,
            benchmark_lookups: JoinSet::new(),
            bank_id,
            awaited_cutoff_rounds: BTreeSet::new(),
            running_steps: BTreeSet::new(),
            tasks: JoinSet::new(),
            unreported_events: Vec::new(),
            unwritten_event_count: Arc::default(),
        })
    }

    /// Returns this agent for a `report_event` that queues events, and keeps `count` at the number that
    /// it has yet to write. A result counts as reported only once it is written.
    pub fn with_unwritten_event_count(self, count: Arc<AtomicUsize>) -> Self {
        Self { unwritten_event_count: count, ..self }
    }

    /// Runs until `last_round` is final and checked. A failed step is reported and repeated, so only
    /// a failure of `report_event` ends it earlier, or a key that is still refused one round later.
    pub async fn run_rounds<E>(
        mut self,
        last_round: Round,
        mut report_event: impl FnMut(Event) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut next_step_time = Instant::now();
        let start_round = self.context.start_round;
        for round in self.unchecked_rounds.clone() {
            if (round..=round.saturating_add(1)).contains(&start_round) {
                self.start_step(
                    Step::Submit,
                    round,
                    self.context.clone().resend_submissions(round),
                );
            }
        }
        while self.open_round.round <= last_round
            || self.is_check_pending(last_round)
            || self.is_id_pending()
            || !self.benchmark_lookups.is_empty()
        {
            tokio::select! {
                () = sleep_until(next_step_time) => {
                    let inputs = self.reloader.read_inputs(&self.context.bank).await;
                    next_step_time = self.start_steps(inputs, last_round);
                }
                Some(result) = self.tasks.join_next() => {
                    self.finish_step(result.unwrap_or_else(|error| resume_unwind(error.into_panic())));
                }
                Some(result) = self.benchmark_lookups.join_next() => {
                    self.finish_lookups(result.unwrap_or_else(|error| resume_unwind(error.into_panic())));
                }
            }
            self.report_missed_rounds(last_round);
            self.unreported_events.drain(..).try_for_each(&mut report_event)?;
            self.store_progress();
        }
        while self.count_unwritten_events() > 0 {
            sleep(OUTPUT_POLL_INTERVAL).await;
        }
        self.store_progress();
        Ok(())
    }

    fn count_unwritten_events(&self) -> usize {
        self.unwritten_event_count.load(Ordering::Acquire)
    }

    /// Returns whether a synchronization may yet show that the bank has unreported results.
    fn is_id_pending(&self) -> bool {
        self.bank_id.is_none() && !self.open_round.has_tried_synchronization
    }

    fn is_check_pending(&self, last_round: Round) -> bool {
        let is_abandoned =
            self.is_check_denied && self.open_round.round > last_round.saturating_add(1);
        !is_abandoned && self.unchecked_rounds.range(..=last_round).next().is_some()
    }

    /// While `bank_id` is unknown, so is the first round of the membership, and the rounds stay queued.
    fn report_missed_rounds(&mut self, last_round: Round) {
        let Some(bank_id) = self.bank_id else { return };
        let is_unchecked = |round| self.unchecked_rounds.contains(&round);
        let mut rounds = self.missed_rounds.take_missed_rounds(self.open_round.round, is_unchecked);
        rounds.retain(|&round| {
            round <= last_round && self.is_eligible(bank_id, round) && !self.has_receipt(round)
        });
        let reader = self.context.bank.get_reader();
        let (undecided, missed): (Vec<_>, Vec<_>) = rounds.into_iter().partition(|round| {
            let configuration = reader.get_configuration(*round);
            *round > self.synchronized_round
                || configuration.has_curators()
                || has_started_after_cutoff(&self.context, configuration.get_benchmark(*round))
        });
        if !undecided.is_empty() {
            self.benchmark_lookups.spawn(fetch_benchmarks(
                self.context.clone(),
                undecided,
                self.synchronized_round,
            ));
        }
        self.unreported_events
            .splice(0..0, missed.into_iter().map(|round| Event::MissedRound { round }));
    }

    /// Reports each round as missed, unless the ledger shows that it admitted no model of this bank.
    fn finish_lookups(&mut self, lookups: Vec<BenchmarkLookup>) {
        for BenchmarkLookup { round, benchmark, awaited_cutoff_round } in lookups {
            self.awaited_cutoff_rounds.extend(awaited_cutoff_round);
            if benchmark.is_none_or(|benchmark| self.may_admit_model(benchmark))
                && self.bank_id.is_some_and(|bank_id| self.is_eligible(bank_id, round))
            {
                self.unreported_events.push(Event::MissedRound { round });
            }
        }
    }

    fn may_admit_model(&self, benchmark: Option<ScheduledBenchmark>) -> bool {
        benchmark.is_some_and(|benchmark| {
            benchmark
                .get_cutoff_round()
                .is_none_or(|cutoff| !self.awaited_cutoff_rounds.contains(&cutoff))
        })
    }

    /// Returns whether the configuration lets the bank take part in `round`.
    fn is_eligible(&self, bank_id: BankId, round: Round) -> bool {
        let configuration = self.context.bank.get_reader().get_configuration(round);
        let may_admit = configuration.has_curators()
            || self.may_admit_model(configuration.get_benchmark(round));
        // In `round`, the key may have had an earlier id.
        may_admit
            && (self.context.is_member(bank_id, round) || self.context.bank.get_id(round).is_ok())
    }

    /// Returns whether any process has stored the receipt of a submission to `round`.
    fn has_receipt(&self, round: Round) -> bool {
        let send_log = self.context.bank.session.get_send_log();
        let stored = send_log.list_transactions(TransactionKind::Submission, round);
        stored
            .iter()
            .flatten()
            .any(|sent| send_log.has_receipt_file(sent.get_header()).unwrap_or(false))
    }

    /// It advances only after a result is written, so a kill can repeat a result but not omit one.
    fn store_progress(&mut self) {
        let session = &self.context.bank.session;
        if let Some(&round) = self.unchecked_rounds.first()
            && let Some(bank_id) = self.bank_id
            && (self.count_unwritten_events() == 0
                || self.stored_first_round.is_none_or(|stored_round| round < stored_round))
            && self.stored_first_round.replace(round) != Some(round)
            && let Err(error) = store_first_unchecked_round(session, bank_id, round)
        {
            self.report_error(Step::CheckInclusion, round, error.into());
        }
    }

    /// Starts the steps that are due, and returns when to do so again.
    fn start_steps(&mut self, inputs: Option<Inputs>, last_round: Round) -> Instant {
        let round = self.context.bank.session.get_next_round();
        if round != self.open_round.round {
            self.open_round = RoundActivity {
                round,
                is_after_last: round > last_round,
                ..RoundActivity::default()
            };
            self.missed_rounds.open_round(round);
        }
        if let Some(inputs) = inputs {
            self.apply_inputs(inputs, round, last_round);
        }
        if round <= last_round || self.is_id_pending() {
            if !self.open_round.completed_steps.contains_key(&Step::Synchronize) {
                self.start_step(
                    Step::Synchronize,
                    round,
                    self.context.clone().synchronize_configuration(
                        round,
                        self.open_round.has_tried_synchronization,
                    ),
                );
            }
            self.start_sending();
        }
        // Before the ledger's start, the next round is round 1.
        let open_round = self.context.bank.get_reader().get_open_round();
        if self.prepared_round != open_round + 1
            && open_round < last_round
            && self.can_prepare(open_round)
        {
            self.prepared_round = open_round + 1;
            let preparation = self.context.clone().prepare_round(self.prepared_round);
            self.start_step(Step::Prepare, self.prepared_round, preparation);
        }
        if let Some(&closed_round) = self.unchecked_rounds.range(..round).next()
            && !self.running_steps.contains(&(Step::Submit, closed_round))
            && self.count_unwritten_events() < MAX_UNWRITTEN_EVENT_COUNT
        {
            let check = self.context.clone().check_inclusion(closed_round, self.bank_id);
            self.start_step(Step::CheckInclusion, closed_round, check);
        }
        let timing = self.context.bank.get_reader().get_configuration(round).timing;
        let remaining_ms = timing.get_deadline_ms(open_round).saturating_sub(get_time_ms());
        Instant::now() + STEP_INTERVAL.min(Duration::from_millis(remaining_ms))
    }

    /// Returns whether the round after `open_round` can be prepared without delaying its proof.
    fn can_prepare(&self, open_round: Round) -> bool {
        self.open_round.has_tried_synchronization
            && !self.running_steps.contains(&(Step::Prepare, open_round))
    }

    /// Starts the open round's registration and submission, unless they are complete.
    fn start_sending(&mut self) {
        if self.context.bank.get_reader().get_open_round() == 0 || self.open_round.is_after_last {
            return;
        }
        let RoundActivity { round, has_tried_synchronization, ref completed_steps, .. } =
            self.open_round;
        let [needs_registration, needs_submission] = [Step::Register, Step::Submit].map(|step| {
            has_tried_synchronization && completed_steps.get(&step) != Some(&self.input_version)
        });
        // A registration that misses its round is sent again in the next one.
        if needs_registration && self.running_steps.iter().all(|(step, _)| *step != Step::Register)
        {
            self.start_step(Step::Register, round, self.context.clone().register_model(round));
        }
        // The preparation is downloading the same rows, or making the same proof.
        if needs_submission && !self.running_steps.contains(&(Step::Prepare, round)) {
            let reported_ids = self.open_round.reported_ids.clone();
            self.start_step(
                Step::Submit,
                round,
                self.context.clone().submit_model(round, reported_ids),
            );
            self.unchecked_rounds.insert(round);
        }
    }

    /// Spawns `future`, unless `step` is already running for `round`.
    fn start_step(
        &mut self,
        step: Step,
        round: Round,
        future: impl Future<Output = Result<StepReport, BankError>> + Send + 'static,
    ) {
        let input_version = self.input_version;
        if self.running_steps.insert((step, round)) {
            self.tasks.spawn(async move {
                Completion { step, round, input_version, result: future.await }
            });
        }
    }

    fn finish_step(&mut self, Completion { step, round, input_version, result }: Completion) {
        self.running_steps.remove(&(step, round));
        if step == Step::CheckInclusion {
            self.is_check_denied = result.as_ref().is_err_and(is_denial);
        }
        let StepReport { is_complete, is_round_ineligible, refused_cutoff_round, events } = result
            .unwrap_or_else(|error| {
                self.report_error(step, round, error);
                StepReport::default()
            });
        if is_round_ineligible {
            self.missed_rounds.settle_round(round);
        }
        events.into_iter().for_each(|event| self.report_event(round, event));
        if refused_cutoff_round > self.context.refused_cutoff_round {
            self.context.refused_cutoff_round = refused_cutoff_round;
            self.input_version += 1;
        }
        // Any request may have learned a configuration.
        let hash = self.context.bank.get_reader().get_chain().get_newest().get_hash();
        if std::mem::replace(&mut self.configuration_hash, hash) != hash {
            self.input_version += 1;
        }
        self.update_bank_id();

        if is_complete && step == Step::Synchronize {
            self.synchronized_round = round;
        }
        let is_open = round == self.open_round.round;
        if is_complete && step == Step::CheckInclusion {
            self.unchecked_rounds.remove(&round);
        } else if is_complete && is_open {
            self.open_round.completed_steps.insert(step, input_version);
        }
        let is_first_synchronization = step == Step::Synchronize
            && is_open
            && !std::mem::replace(&mut self.open_round.has_tried_synchronization, true);
        if is_first_synchronization || (step == Step::Prepare && is_open) {
            self.start_sending();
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

    /// Queues an `event` of `round`, unless it repeats a failure since the last deadline.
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
        let failure = match &event {
            Event::Submission(report) | Event::Registration(report) if !report.is_final() => {
                Some(format!("{} {:?}", report.header.compute_id(), report.get_error_code()))
            }
            Event::Error { .. } | Event::AwaitingHoldout { .. } => Some(event.to_string()),
            _ => None,
        };
        if failure.is_none_or(|failure| self.open_round.reported_failures.insert(failure)) {
            self.unreported_events.push(event);
        }
    }

    fn apply_inputs(&mut self, inputs: Inputs, round: Round, last_round: Round) {
        match inputs.session {
            Ok(None) => {}
            Ok(Some(session)) => {
                self.context.bank.session = Arc::new(session);
                self.update_bank_id();
                self.open_round.completed_steps.remove(&Step::Synchronize);
                self.input_version += 1;
            }
            Err(error) => self.report_error(Step::ReadKey, round, error.into()),
        }
        match inputs.model_file {
            _ if round > last_round => {}
            Ok(None) => {}
            Ok(Some(file))
                if file.get_private_model() == self.context.model_file.get_private_model() => {}
            Ok(Some(file)) => {
                self.context.model_file = Arc::new(file);
                self.input_version += 1;
            }
            Err(error) => self.report_error(Step::ReadModel, round, error),
        }
    }
}

/// Returns whether more than f validators refuse the key, or no configuration has it. Fewer validators
/// may be faulty or outdated.
fn is_denial(error: &BankError) -> bool {
    matches!(
        error,
        BankError::Session(SessionError::Read(ReadError::Denied(_)))
            | BankError::UnknownBank { .. }
    )
}
