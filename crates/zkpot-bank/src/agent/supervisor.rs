//! Follows the ledger and the processor's directory, wakes the banks, and reports all events.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::panic::resume_unwind;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until};
use zkpot_files::FileError;
use zkpot_ledger::{Digest, PublicKey, Round};
use zkpot_secrets::KeyCache;

use super::bank_agent::BankAgent;
use super::bank_files::{KeyWatcher, OpenedBank};
use super::bank_tasks::BankTasks;
use super::hosting::{Subdirectory, list_names, store_file_keys};
use super::ledger_steps::{prefetch_benchmark, synchronize_configuration};
use super::state::{AgentState, LedgerProgress, STEP_INTERVAL};
use super::{BankEvent, Event, Step};
use crate::BankError;
use crate::round_choice::{compute_remaining_time, compute_synchronization_timeout};
use crate::shared::BlockingExecutor;

/// How often the end of a run checks whether its last events are written.
pub(super) const OUTPUT_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A late proof is reported once it has been expected for this fraction of a round.
const WARNING_DELAY_DIVISOR: u64 = 6;

/// A finished task.
enum Completion {
    Bank(OsString),
    Listing(Result<BTreeSet<OsString>, FileError>),
    Step(Step, Round, Result<(), BankError>),
}

/// The directory of a processor's banks.
struct BankDirectory {
    path: PathBuf,
    is_listed: bool,
    /// `None` during a listing.
    next_listing_time: Option<Instant>,
}

pub(super) struct Supervisor {
    state: Arc<AgentState>,
    /// Reports the events that concern no single hosted bank.
    own_tasks: Arc<BankTasks>,
    /// Its threads are not those of the banks, which would delay the steps that all of them wait for.
    executor: BlockingExecutor,
    directory: Option<BankDirectory>,
    /// By the name of the subdirectory, which is empty for a lone bank.
    banks: BTreeMap<OsString, Arc<BankTasks>>,
    tasks: JoinSet<Completion>,
    running_steps: BTreeMap<(Step, Round), AbortHandle>,
    /// The round of the last synchronization, and when the banks stop waiting for its first one.
    overdue_time: Option<(Round, Instant)>,
    /// The last round whose download has started.
    prefetching_round: Round,
    /// The round and the key of the last synchronization that has started.
    last_attempt: (Round, Option<PublicKey>),
    /// Since when each round has been expected to have a late proof.
    warning_times: BTreeMap<Round, Instant>,
    /// What the banks were last woken for.
    announced: Option<(Round, Digest, LedgerProgress)>,
}

impl Supervisor {
    fn new(state: Arc<AgentState>, directory: Option<BankDirectory>) -> Self {
        Self {
            own_tasks: BankTasks::new(&state, None),
            state,
            executor: BlockingExecutor::default(),
            directory,
            banks: BTreeMap::new(),
            tasks: JoinSet::new(),
            running_steps: BTreeMap::new(),
            overdue_time: None,
            prefetching_round: 0,
            last_attempt: (0, None),
            warning_times: BTreeMap::new(),
            announced: None,
        }
    }

    pub fn start_lone(state: Arc<AgentState>, bank: OpenedBank) -> Self {
        let mut supervisor = Self::new(state, None);
        let tasks = Arc::clone(&supervisor.own_tasks);
        let agent = Box::new(BankAgent::new(Arc::clone(&tasks), bank));
        let run = tasks.run_blocking(Step::CheckInclusion, agent.run_rounds());
        supervisor.spawn_bank(OsString::new(), tasks, run);
        supervisor
    }

    pub fn start_hosting(
        state: Arc<AgentState>,
        path: PathBuf,
        key_cache: Option<KeyCache>,
    ) -> Self {
        let directory =
            BankDirectory { path, is_listed: false, next_listing_time: Some(Instant::now()) };
        let mut supervisor = Self::new(state, Some(directory));
        let tasks = Arc::clone(&supervisor.own_tasks);
        supervisor.tasks.spawn(supervisor.own_tasks.run_blocking(Step::ReadKey, async move {
            let mut watcher = KeyWatcher::new(Arc::clone(&tasks.state.session));
            loop {
                watcher.read_new_key(&tasks).await;
                sleep(STEP_INTERVAL).await;
            }
        }));
        if let Some(cache) = key_cache {
            let store = store_file_keys(Arc::clone(&supervisor.own_tasks), cache);
            let store = supervisor.executor.clone().run_future(store, || ());
            supervisor.tasks.spawn(async { match store.await {} });
        }
        supervisor
    }

    pub async fn run<E>(
        mut self,
        mut events: UnboundedReceiver<BankEvent>,
        mut report_event: impl FnMut(BankEvent) -> Result<(), E>,
    ) -> Result<(), E> {
        let state = Arc::clone(&self.state);
        let mut report_event =
            |event| report_event(event).inspect(|()| state.events.count_reported_event());
        let mut next_step_time = self.start_steps();
        while !self.is_finished() {
            tokio::select! {
                () = sleep_until(next_step_time) => next_step_time = self.start_steps(),
                () = state.wakeup.notified() => self.start_synchronization(false),
                Some(result) = self.tasks.join_next() => match result {
                    Ok(completion) => self.finish_task(completion),
                    Err(error) if error.is_cancelled() => {}
                    Err(error) => resume_unwind(error.into_panic()),
                },
                Some(event) = events.recv() => report_event(event)?,
            }
        }
        drop(self);
        let mut remaining = std::iter::from_fn(|| events.try_recv().ok());
        remaining.try_for_each(report_event)?;
        while state.events.has_unwritten_reports() {
            sleep(OUTPUT_POLL_INTERVAL).await;
        }
        Ok(())
    }

    fn is_finished(&self) -> bool {
        self.banks.is_empty()
            && (self.directory.as_ref())
                .is_none_or(|directory| directory.is_listed && self.state.is_last_round_closed())
    }

    fn spawn_bank(
        &mut self,
        name: OsString,
        tasks: Arc<BankTasks>,
        run: impl Future + Send + 'static,
    ) {
        self.banks.insert(name.clone(), tasks);
        self.tasks.spawn(async move {
            run.await;
            Completion::Bank(name)
        });
    }

    /// Starts the steps that are due, and returns when to do so again.
    fn start_steps(&mut self) -> Instant {
        self.cancel_early_steps();
        self.start_listing();
        self.start_synchronization(true);
        let overdue_time = self.update_overdue_round();
        self.start_prefetch();
        self.wake_banks();
        self.report_problems();
        let reader = self.state.get_reader();
        let remaining = compute_remaining_time(reader, reader.get_open_round());
        let next_time = Instant::now() + STEP_INTERVAL.min(remaining);
        overdue_time.map_or(next_time, |time| time.min(next_time))
    }

    /// Cancels the steps that started while the clock was ahead.
    fn cancel_early_steps(&mut self) {
        let open_round = self.state.session.get_next_round();
        let early =
            self.running_steps.extract_if(.., |&(step, round), _| step.is_early(round, open_round));
        early.for_each(|(_, handle)| handle.abort());
    }

    /// Lets the banks send if the round's first synchronization is overdue, or else returns when it will be.
    fn update_overdue_round(&self) -> Option<Instant> {
        let ((round, time), mut progress) = (self.overdue_time?, self.state.lock_progress());
        if progress.attempted_round == round {
            return None;
        } else if time <= Instant::now() {
            progress.overdue_round = round;
            return None;
        }
        Some(time)
    }

    fn start_listing(&mut self) {
        if let Some(directory) = &mut self.directory
            && !(directory.is_listed && self.state.is_last_round_closed())
            && directory.next_listing_time.take_if(|time| *time <= Instant::now()).is_some()
        {
            let path = directory.path.clone();
            let listing = async move { Completion::Listing(list_names(&path)) };
            self.tasks.spawn(self.own_tasks.run_blocking(Step::ListBanks, listing));
        }
    }

    /// Starts the first attempt of a round or a key, and also a later one if it `may_repeat`.
    fn start_synchronization(&mut self, may_repeat: bool) {
        let (state, round) = (Arc::clone(&self.state), self.state.session.get_next_round());
        let progress = state.get_progress();
        if (round > state.last_round && progress.requested_round != round)
            || self.is_key_pending()
            || self.running_steps.contains_key(&(Step::Synchronize, round))
        {
            return;
        }
        if self.last_attempt.0 != round {
            let timeout = compute_synchronization_timeout(state.get_reader(), round);
            self.overdue_time = Some((round, Instant::now() + timeout));
        }
        if let Err(error) = state.identities.select_key() {
            self.own_tasks.report_error(Step::ReadKey, &error);
        }
        let attempt = (round, state.identities.get_selected().map(|(_, key)| key));
        let is_new = std::mem::replace(&mut self.last_attempt, attempt) != attempt;
        if is_new
            || (may_repeat && progress.synchronized_round != round && round <= state.last_round)
        {
            self.start_step(Step::Synchronize, round, synchronize_configuration(state, round));
        }
    }

    /// Returns whether the configuration file has no key, and a hosted bank's has yet to be read.
    fn is_key_pending(&self) -> bool {
        self.state.identities.get_selected().is_none()
    }

    fn start_prefetch(&mut self) {
        // Before the ledger's start, the next round is round 1.
        let (state, open_round) =
            (Arc::clone(&self.state), self.state.get_reader().get_open_round());
        if self.prefetching_round != open_round + 1
            && open_round < state.last_round
            && state.get_progress().attempted_round == open_round.max(1)
            && !self.running_steps.contains_key(&(Step::Prepare, open_round))
        {
            self.prefetching_round = open_round + 1;
            self.start_step(
                Step::Prepare,
                open_round + 1,
                prefetch_benchmark(state, open_round + 1),
            );
        }
    }

    fn start_step(
        &mut self,
        step: Step,
        round: Round,
        future: impl Future<Output = Result<(), BankError>> + Send + 'static,
    ) {
        let future = self.executor.clone().run_future(future, || ());
        let handle = self.tasks.spawn(async move { Completion::Step(step, round, future.await) });
        self.running_steps.insert((step, round), handle);
    }

    fn finish_task(&mut self, completion: Completion) {
        match completion {
            Completion::Bank(name) => drop(self.banks.remove(&name)),
            Completion::Listing(names) => self.add_banks(names),
            Completion::Step(step, round, result) => {
                self.running_steps.remove(&(step, round));
                if let Err(error) = result {
                    self.own_tasks.report_event(Event::from_error(round, step, &error));
                }
                if step == Step::Synchronize && round == self.state.session.get_next_round() {
                    self.state.lock_progress().attempted_round = round;
                }
                self.wake_banks();
                self.start_prefetch();
            }
        }
    }

    /// A bank ends by itself once its files are gone, so a failed listing removes none.
    fn add_banks(&mut self, names: Result<BTreeSet<OsString>, FileError>) {
        let Some(directory) = &mut self.directory else { return };
        directory.next_listing_time = Some(Instant::now() + self.state.get_step_interval() / 2);
        let (is_first, directory) =
            (!std::mem::replace(&mut directory.is_listed, true), directory.path.clone());
        let names =
            names.map_err(|error| self.own_tasks.report_error(Step::ListBanks, &error.into()));
        for name in names.into_iter().flatten() {
            // A bank that has checked the last round must not start again.
            if !self.banks.contains_key(&name) && (is_first || !self.state.is_last_round_closed()) {
                let tasks = BankTasks::new(&self.state, Some(name.to_string_lossy().into()));
                let run = Subdirectory::new(Arc::clone(&tasks), directory.join(&name)).run_bank();
                self.spawn_bank(name, tasks, run);
            }
        }
    }

    /// Wakes the banks if a step may have become due. Their order is public, unlike that of their proofs' ends.
    fn wake_banks(&mut self) {
        let reader = self.state.get_reader();
        let hash = reader.get_chain().get_newest().compute_content_hash();
        let current = Some((reader.get_open_round(), hash, self.state.get_progress()));
        if std::mem::replace(&mut self.announced, current) != current {
            self.banks.values().for_each(|tasks| tasks.wakeup.notify_one());
        }
    }

    /// Other work slows the first proofs after a start, so a forecast must hold for a while.
    fn report_deadline_warnings(&mut self) {
        let round_duration_ms = self.state.session.get_genesis().timing.round_duration_ms;
        let min_duration = Duration::from_millis(round_duration_ms / WARNING_DELAY_DIVISOR);
        let previous_times = std::mem::take(&mut self.warning_times);
        for warning in self.state.shared.proofs.list_warnings() {
            let time = previous_times.get(&warning.round).copied().unwrap_or_else(Instant::now);
            self.warning_times.insert(warning.round, time);
            if time.elapsed() >= min_duration {
                self.own_tasks.report_event(Event::DeadlineWarning(warning));
            }
        }
    }

    fn report_problems(&mut self) {
        self.report_deadline_warnings();
        let (state, round) = (&self.state, self.state.session.get_next_round());
        if let Some((Some(name), _)) = state.identities.get_selected()
            && state.session.get_key().is_ok()
        {
            self.own_tasks.report_error(Step::ReadKey, &BankError::BorrowedKey(name.to_string()));
        }
        self.own_tasks.report_hung_steps(round);
        // A hosted bank that hangs must not keep the agent from ending. It does not wait for its own watcher.
        let is_ending = state.is_last_round_closed();
        self.banks.retain(|_, tasks| {
            let is_hung =
                tasks.report_hung_steps(round).iter().any(|step| *step != Step::ReadModel);
            !(is_hung && is_ending && tasks.name.is_some())
        });
    }
}
