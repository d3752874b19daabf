//! Keeps a quorum that may have forgotten rounds from deciding them again (rules R4, R8 and R9).
//!
//! A quorum has stored each reported round, so any f + 1 validators that have forgotten nothing
//! include one that holds it. See `journal/restored-quorums.md`.
//!
//! The start is kept as a monotonic time, so a correction of the wall clock also corrects every
//! conclusion about that start.

use std::collections::BTreeMap;
use std::time::Duration;

use zkpot_ledger::{PublicKey, Round, get_quorum_size};

use crate::context::Context;
use crate::round_scope::RoundScope;
use crate::timer::Timer;
use crate::timestamp::convert_to_ms;
use crate::{DataOrigin, DurableState, RollbackSuspicion, Timestamp};

/// A validator with a longer lag waits for the absent ones without a timeout. It exceeds a reboot,
/// and is less than a restore of a quorum takes.
const MAX_RESTART_LAG: Duration = Duration::from_secs(10 * 60);

/// The responders of the complete answers. A direct answer has its monotonic time of arrival, with
/// the responder's wall clock.
pub(crate) type AnswerTimes = BTreeMap<PublicKey, Option<Timestamp>>;

/// Whether the disk can have lost a record (rule R8).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum DiskState {
    /// Nothing shows that it has, or enough validators have answered since.
    Original,
    /// The operator's confirmation exempts the current recovery.
    Confirmed,
    /// It is a copy or was empty, and the validator waits for answers.
    Restored,
    /// It is restored, but the clock and the ledger say that round 1 has yet to open.
    Provisional,
}

#[derive(Debug)]
pub(crate) struct RollbackGuard {
    disk: DiskState,
    /// Recovery does not end before this round is final.
    max_reported_round: Round,
    started_at: Duration,
    /// How long the data directory had been in use at `started_at`.
    directory_age: Duration,
    /// Whether a round has become final after its deadline by the own clock, outside a recovery.
    is_clock_confirmed: bool,
    /// The earliest wall time of an answer that counts for rule R9.
    min_answer_ms: u64,
    /// A final round and its validators.
    last_validators: Option<(Round, Vec<PublicKey>)>,
    suspicion: Option<RollbackSuspicion>,
}

impl RollbackGuard {
    pub fn new(state: &DurableState, now: Timestamp) -> Self {
        let is_before_first_round = state.ledger.get_round().max(state.max_reported_round) == 0
            && now.wall_ms < state.ledger.get_configuration().timing.start_time_ms;
        let restored =
            if is_before_first_round { DiskState::Provisional } else { DiskState::Restored };
        let (disk, directory_age) = match state.origin {
            DataOrigin::Original => (DiskState::Original, Duration::ZERO),
            DataOrigin::Confirmed => (DiskState::Confirmed, Duration::ZERO),
            DataOrigin::Restored => (restored, Duration::ZERO),
            DataOrigin::Empty { age } => (restored, age),
        };
        Self {
            disk,
            max_reported_round: state.max_reported_round,
            started_at: now.monotonic,
            directory_age,
            is_clock_confirmed: false,
            min_answer_ms: 0,
            last_validators: None,
            suspicion: None,
        }
    }

    pub fn get_suspicion(&self) -> Option<RollbackSuspicion> {
        self.suspicion
    }

    pub fn is_restored(&self) -> bool {
        matches!(self.disk, DiskState::Restored | DiskState::Provisional)
    }

    pub fn is_provisional(&self) -> bool {
        self.disk == DiskState::Provisional
    }

    /// Returns false while there is evidence that an answer could omit a reported round.
    pub fn may_answer(&self) -> bool {
        matches!(self.suspicion, None | Some(RollbackSuspicion::MissedDeadline))
    }

    /// Returns whether a later answer of the responder could count where that of `time` does not.
    pub fn needs_later_answer(&self, time: Option<Timestamp>) -> bool {
        self.suspicion.is_some() && time.is_none_or(|time| time.wall_ms < self.min_answer_ms)
    }

    /// Returns whether rule R8 lacks the validators of the last final round, `final_round`.
    pub fn needs_validators(&self, final_round: Round) -> bool {
        self.is_restored() && self.last_validators.as_ref().map_or(0, |last| last.0) < final_round
    }

    pub fn set_last_validators(&mut self, round: Round, keys: Vec<PublicKey>) {
        if self.needs_validators(round) {
            self.last_validators = Some((round, keys));
        }
    }

    /// Notes that the round of `scope` has become final.
    pub fn handle_record(&mut self, scope: &RoundScope, context: &Context) {
        self.is_clock_confirmed |= !context.phase.is_recovering()
            && scope.get_deadline_ms() <= context.clock.get_wall_ms();
    }

    /// Follows the clock from its `previous` reading, and returns whether the validator must discard
    /// its answers and recover again. `scope` is the next round's.
    pub fn handle_time(
        &mut self,
        previous: Timestamp,
        scope: &RoundScope,
        context: &mut Context,
    ) -> bool {
        let (now, wall_ms) = (context.clock.get_time(), context.clock.get_wall_ms());
        let expected_ms = previous.project_to(now).wall_ms;
        let has_jumped =
            wall_ms.saturating_sub(expected_ms) > convert_to_ms(context.parameters.max_clock_skew);
        // Rule R9: a process that is resumed from a snapshot of its memory sees no start.
        let is_resumed = is_long_gap(previous.wall_ms, wall_ms, scope);
        if is_resumed {
            self.directory_age += now - self.started_at;
            self.started_at = now;
            if self.disk == DiskState::Confirmed && !context.phase.is_recovering() {
                self.disk = DiskState::Original;
            }
        }
        if self.is_provisional() {
            let start_ms = scope.rules.get_configuration().timing.start_time_ms;
            let remaining_time = Duration::from_millis(start_ms.saturating_sub(wall_ms));
            context.clock.set_timer(Timer::Recovery, now.saturating_add(remaining_time));
            // Rule R8 [M]: a record, or a jump over round 1, shows that the clock was early.
            let was_early =
                scope.get_round() > 1 || has_jumped && wall_ms >= scope.get_deadline_ms();
            if was_early {
                self.disk = DiskState::Restored;
            } else if wall_ms >= start_ms {
                self.disk = DiskState::Original;
            }
            self.suspicion = was_early.then_some(RollbackSuspicion::Restored);
            if !is_resumed {
                return was_early;
            }
        }
        let must_recover = is_resumed
            || has_jumped
                && !context.phase.is_recovering()
                && !self.is_clock_confirmed
                && self.disk != DiskState::Confirmed
                && !self
                    .has_waited(self.compute_lag(scope, context.clock.get_timestamp()), context);
        if must_recover {
            self.suspicion.get_or_insert(RollbackSuspicion::MissedDeadline);
        }
        must_recover
    }

    /// `scope` is the next round's.
    pub fn update_suspicion(
        &mut self,
        answers: &AnswerTimes,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        let lag = self.compute_lag(scope, context.clock.get_timestamp());
        context.clock.set_timer(Timer::Recovery, self.started_at + lag);
        let Context { own_key, peers, .. } = &*context;
        let fault_limit = scope.get_committee().get_fault_limit();
        let has_answered = |key: &PublicKey| answers.contains_key(key);
        let is_counted = |key: &PublicKey| key == own_key || has_answered(key);

        let have_all_answered = scope.validators.iter().all(is_counted);

        // Rule R8 [M]: any f validators may all have missed a reported round.
        if self.disk == DiskState::Restored {
            let has_answers = scope.count_validators(has_answered) > fault_limit;
            if has_answers || self.is_older_than_deadline(answers, scope, context) {
                self.disk = DiskState::Original;
            }
        }

        // Rule R9 [M]: a snapshot of a whole disk looks like an outage that began when it was taken.
        // A peer whose clock has not reached this validator's start may have the same lag unknowingly.
        self.min_answer_ms = if lag.is_zero() { 0 } else { self.compute_start_ms(context) };
        let has_recovered = |key: &PublicKey| {
            let time = answers.get(key).copied().flatten();
            // Its answer may precede the records that it obtained in its own recovery.
            let is_ahead =
                peers.get(key).is_some_and(|peer| peer.get_final_round() >= scope.get_round());
            time.is_some_and(|time| time.wall_ms >= self.min_answer_ms)
                && !peers.is_suspected(key)
                && !is_ahead
        };
        let is_outage_accepted = self.disk == DiskState::Confirmed
            || have_all_answered
            || scope.count_validators(has_recovered) > fault_limit
            || self.has_waited(lag, context);

        self.suspicion = if self.disk == DiskState::Restored {
            Some(RollbackSuspicion::Restored)
        } else if scope.get_round() <= self.max_reported_round {
            // Rule R4: a quorum that has lost a reported record must not decide its round again.
            Some(RollbackSuspicion::MissingRecord(self.max_reported_round))
        } else {
            (!is_outage_accepted).then_some(RollbackSuspicion::MissedDeadline)
        };
    }

    /// Returns the wall time of the start, by the current clock.
    fn compute_start_ms(&self, context: &Context) -> u64 {
        context.clock.get_timestamp().project_to(self.started_at).wall_ms
    }

    /// Returns how long the round of `scope` had been closed at the start, by the clock that gave `time`.
    fn compute_lag(&self, scope: &RoundScope, time: Timestamp) -> Duration {
        let start_ms = time.project_to(self.started_at).wall_ms;
        Duration::from_millis(start_ms.saturating_sub(scope.get_deadline_ms()))
    }

    /// Returns whether the wait for absent validators after `lag` has timed out (rule R9).
    fn has_waited(&self, lag: Duration, context: &Context) -> bool {
        lag <= MAX_RESTART_LAG && context.clock.is_past(self.started_at + lag)
    }

    /// Rule R8 for the first round of new validators, none of which can answer the others. A
    /// directory that was in use before the deadline of that round cannot have lost its record. That
    /// must hold by the own clock, and by those of a quorum of the previous round's validators.
    fn is_older_than_deadline(
        &self,
        answers: &AnswerTimes,
        scope: &RoundScope,
        context: &Context,
    ) -> bool {
        let Some((last_round, keys)) = &self.last_validators else { return false };
        let now = context.clock.get_timestamp();
        let age_ms = convert_to_ms(now.monotonic - self.started_at + self.directory_age);
        let has_confirmed = |key: &&PublicKey| {
            answers.get(key).copied().flatten().is_some_and(|time| {
                let wall_ms = time.project_to(now.monotonic).wall_ms.max(now.wall_ms);
                wall_ms.saturating_sub(age_ms) < scope.get_deadline_ms()
            })
        };
        last_round + 1 == scope.get_round()
            && !keys.contains(&context.own_key)
            && keys.iter().filter(has_confirmed).count() >= get_quorum_size(keys.len())
    }
}

/// Returns whether the last final record proves that the own clock is early, by more than
/// `max_clock_skew`. `scope` is the next round's.
pub(crate) fn is_clock_early(scope: &RoundScope, context: &Context) -> bool {
    let final_round = scope.get_round() - 1;
    let deadline_ms = scope.rules.get_configuration().timing.get_deadline_ms(final_round);
    let skew_ms = convert_to_ms(context.parameters.max_clock_skew);
    final_round > 0 && context.clock.get_wall_ms().saturating_add(skew_ms) < deadline_ms
}

/// Returns whether adopting the current jump of the clock would start a recovery (rules R9 and W3).
/// `scope` is the next round's.
pub(crate) fn is_resumption_suspected(scope: &RoundScope, context: &Context) -> bool {
    let clock = &context.clock;
    clock.get_jumped_wall_ms().is_some_and(|end_ms| is_long_gap(clock.get_wall_ms(), end_ms, scope))
}

/// Returns whether over [`MAX_RESTART_LAG`] of a gap in the wall time follows the deadline of `scope`.
fn is_long_gap(start_ms: u64, end_ms: u64, scope: &RoundScope) -> bool {
    end_ms.saturating_sub(start_ms.max(scope.get_deadline_ms())) > convert_to_ms(MAX_RESTART_LAG)
}
