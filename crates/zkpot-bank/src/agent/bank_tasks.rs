//! Runs one bank's tasks, and notices those that hang.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::Instant;
use zkpot_ledger::Round;

use super::event_sink::{EventNumber, ReportedFailures};
use super::state::AgentState;
use super::{Event, Step};
use crate::BankError;

/// A poll has hung once it lasts a round, within these limits.
const HANG_DURATIONS: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(30)];

/// What the tasks of one bank share with each other and with the supervisor.
pub(super) struct BankTasks {
    pub state: Arc<AgentState>,
    /// That of a hosted bank's subdirectory.
    pub name: Option<Arc<str>>,
    /// Wakes the bank's agent.
    pub wakeup: Notify,
    /// Whether a hosted bank has released its keys.
    pub has_ended: AtomicBool,
    /// The polls that have blocked for a while, with the time at which that was noticed.
    slow_polls: Mutex<Vec<(Step, Instant)>>,
    reported_failures: Mutex<ReportedFailures>,
}

/// Removes an entry of [`BankTasks::slow_polls`] when it is dropped.
struct SlowPoll(Arc<BankTasks>, (Step, Instant));

impl Drop for SlowPoll {
    fn drop(&mut self) {
        let mut polls = self.0.lock_slow_polls();
        polls.iter().position(|poll| *poll == self.1).map(|index| polls.remove(index));
    }
}

impl BankTasks {
    pub fn new(state: &Arc<AgentState>, name: Option<Arc<str>>) -> Arc<Self> {
        let (wakeup, has_ended, slow_polls, reported_failures) = Default::default();
        Arc::new(Self {
            state: Arc::clone(state),
            name,
            wakeup,
            has_ended,
            slow_polls,
            reported_failures,
        })
    }

    /// Runs `future`, which is a part of `step`, on threads that may block.
    pub fn run_blocking<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        self: &Arc<Self>,
        step: Step,
        future: F,
    ) -> impl Future<Output = T> + use<T, F> {
        let tasks = Arc::clone(self);
        self.state.executor.clone().run_future(Box::pin(future), move || {
            let poll = (step, Instant::now());
            tasks.lock_slow_polls().push(poll);
            SlowPoll(Arc::clone(&tasks), poll)
        })
    }

    /// Returns whether a poll of `step` has blocked for a while.
    pub fn is_blocked(&self, step: Step) -> bool {
        self.lock_slow_polls().iter().any(|(blocked, _)| *blocked == step)
    }

    /// Reports the steps that hang in `round`, and returns them.
    pub fn report_hung_steps(&self, round: Round) -> Vec<Step> {
        let round_duration_ms = self.state.session.get_genesis().timing.round_duration_ms;
        let limit =
            Duration::from_millis(round_duration_ms).clamp(HANG_DURATIONS[0], HANG_DURATIONS[1]);
        let mut polls = self.lock_slow_polls().clone();
        polls.retain(|(_, time)| time.elapsed() >= limit);
        for (step, _) in &polls {
            self.report_event(Event::from_error(round, *step, &BankError::HungOperation(limit)));
        }
        polls.into_iter().map(|(step, _)| step).collect()
    }

    /// Queues `event`, unless it repeats a failure since the last deadline.
    pub fn report_event(&self, event: Event) -> Option<EventNumber> {
        let mut failures =
            self.reported_failures.lock().expect("the lock is never held across a panic");
        (failures.insert_event(self.state.session.get_next_round(), &event))
            .then(|| self.state.events.push_event(self.name.as_deref(), event))
    }

    /// Reports an `error` of `step` in the open round.
    pub fn report_error(&self, step: Step, error: &BankError) {
        self.report_event(Event::from_error(self.state.session.get_next_round(), step, error));
    }

    fn lock_slow_polls(&self) -> MutexGuard<'_, Vec<(Step, Instant)>> {
        self.slow_polls.lock().expect("the lock is never held across a panic")
    }
}
