//! Paces one attempt's spares over all validators.
//!
//! A connection that a firewall has dropped looks like a slow upload, and repeating all uploads would
//! halve a slow link. So one validator gets a repetition first, as a *trial*. Only if that overtakes its
//! original do the others get theirs.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};
use std::task::Waker;
use std::time::Duration;

use tokio::time::Instant;
use zkpot_ledger::PublicKey;

/// The interval after the first spare's handshake. It grows by as much with each further one.
const CONNECT_INTERVAL: Duration = Duration::from_millis(250);
const MAX_CONNECT_INTERVAL: Duration = Duration::from_secs(2);
/// A lying validator may ignore a trial, so another one follows. Each takes one validator's share of a slow
/// link, so their interval is this time divided by the number of validators. It grows likewise.
const TRIAL_INTERVAL_SUM: Duration = Duration::from_secs(32);
const MIN_TRIAL_INTERVAL: Duration = Duration::from_secs(1);
/// For this long after a spare has overtaken its stream, the other silent streams need no turn.
const OVERTAKE_VALIDITY: Duration = Duration::from_secs(2);

/// A step of replacing a silent stream.
#[derive(Clone, Copy, Debug)]
pub(super) enum Step {
    Connect,
    Repeat,
}

#[derive(Debug)]
pub(crate) struct Repetitions {
    trial_interval: Duration,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    /// No step is taken from this time on.
    end_time: Option<Instant>,
    /// By [`Step`]: the number of turns so far, and the time of the next one.
    turns: [(u32, Option<Instant>); 2],
    overtake_time: Option<Instant>,
    /// The channels that wait for a turn.
    wakers: HashMap<PublicKey, Waker>,
    new_trial_count: u32,
    late_count: usize,
}

impl Repetitions {
    pub fn new(validator_count: usize) -> Self {
        let trial_interval = MIN_TRIAL_INTERVAL.max(TRIAL_INTERVAL_SUM / validator_count as u32);
        Self { trial_interval, state: Mutex::default() }
    }

    /// Sets the time from which nothing is repeated. `None` is no limit.
    pub fn set_end_time(&self, end_time: Option<Instant>) {
        self.lock_state().end_time = end_time;
    }

    /// Returns the number of trials since the last call that no spare has won.
    pub fn take_trial_count(&self) -> u32 {
        std::mem::take(&mut self.lock_state().new_trial_count)
    }

    /// Returns the number of repetitions that were refused as late while their originals were unanswered.
    pub fn get_late_count(&self) -> usize {
        self.lock_state().late_count
    }

    /// Takes the turn for `step` at `validator`. The error is when to try again, unless `waker` is woken.
    pub(super) fn take_turn(
        &self,
        step: Step,
        validator: PublicKey,
        waker: &Waker,
    ) -> Result<(), Instant> {
        let (state, now) = (&mut *self.lock_state(), Instant::now());
        if state.end_time.is_some_and(|time| now >= time) {
            return Err(now + MAX_CONNECT_INTERVAL);
        }
        if state.overtake_time.is_some_and(|time| now < time + OVERTAKE_VALIDITY) {
            return Ok(());
        }
        let (count, next_time) = &mut state.turns[step as usize];
        if let Some(time) = next_time.filter(|time| now < *time) {
            state.wakers.insert(validator, waker.clone());
            return Err(time);
        }
        *count += 1;
        *next_time = Some(match step {
            Step::Connect => now + MAX_CONNECT_INTERVAL.min(CONNECT_INTERVAL * *count),
            Step::Repeat => now + self.trial_interval * *count,
        });
        state.new_trial_count += u32::from(matches!(step, Step::Repeat));
        Ok(())
    }

    /// Notes that a spare was answered before its stream. `is_late` if that was the refusal `late`.
    pub(super) fn record_overtake(&self, is_late: bool) {
        let mut state = self.lock_state();
        (state.overtake_time, state.new_trial_count) = (Some(Instant::now()), 0);
        state.late_count += usize::from(is_late);
        state.wakers.drain().for_each(|(_, waker)| waker.wake());
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("the lock is never held across a panic")
    }
}
