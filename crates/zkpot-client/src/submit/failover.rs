//! Decides which gateway to contact next. It has no I/O and no clock: times are offsets from the
//! start of the submission.
//!
//! 1. A wave of probes goes to the first-choice gateway and, unless that answers at once, to f
//!    others. Only a gateway that has just answered gets an attempt, so a dead one costs no timeout.
//! 2. While attempts stay unanswered, the number in flight grows as 1, 3, 7, ... up to f + 1, after
//!    delays that follow the reported latency and shrink as the deadline nears. If every gateway
//!    that answered has a backlog, hedges would add to it, so they are single and far apart. Each
//!    follows new probes, because the gateways that answered earlier may have failed together. The
//!    same holds for a submission that starts too late to wait for an answer before it hedges.
//! 3. A failed attempt is replaced at once. Its gateway is probed again in a later wave, unless its
//!    refusal is permanent.
//! 4. A gateway whose peers' heartbeats are overdue may be cut off, so the rest of the wave goes first.
//! 5. A gateway that is not ready gets one attempt if no other can, so that the refusal is explicit.

use std::time::Duration;

use zkpot_api::{Availability, ErrorCode, GatewayStatus};
use zkpot_ledger::BootId;

use super::FailoverPolicy;

/// The probes in flight during each of the first probe intervals.
const INITIAL_PROBE_LIMITS: [usize; 2] = [1, 4];
/// The least interval between two hedges during a backlog.
const MIN_BACKLOG_HEDGE_DELAY: Duration = Duration::from_millis(250);
/// A submission that starts 1 s before the deadline must be saved. This leaves it some slack.
const ON_TIME_MARGIN: Duration = Duration::from_millis(900);

/// What the caller does next. `gateway` is an index in the caller's order of preference.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Action {
    Probe {
        gateway: usize,
    },
    Attempt {
        gateway: usize,
        boot_id: BootId,
    },
    /// Wait for the next answer, at most until this time.
    Wait(Option<Duration>),
    /// No further request can yield a receipt.
    Finish,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Activity {
    #[default]
    Idle,
    /// It is in the current wave, and its probe has not been sent yet.
    Selected,
    Probing,
    /// It has answered a probe, and has had no attempt since.
    Answered(GatewayStatus),
    Attempting,
}

#[derive(Clone, Debug, Default)]
struct Gateway {
    activity: Activity,
    probe_time: Option<Duration>,
    /// Until when others are preferred, if its last probe showed an overdue quorum.
    fallback_time: Duration,
    has_attempt: bool,
    /// The answer to its last attempt, if that was a refusal.
    refusal: Option<ErrorCode>,
}

impl Gateway {
    fn is_ready(&self) -> bool {
        self.get_admitting_status().is_some_and(|status| !status.is_quorum_overdue)
    }

    fn get_admitting_status(&self) -> Option<GatewayStatus> {
        match self.activity {
            Activity::Answered(s) if s.availability == Availability::Ready => Some(s),
            _ => None,
        }
    }

    fn has_refused_permanently(&self) -> bool {
        self.refusal.is_some_and(|code| !is_transient(code))
    }
}

/// Returns whether the same transaction may be admitted a moment after this refusal.
pub(super) fn is_transient(code: ErrorCode) -> bool {
    use ErrorCode::*;
    matches!(
        code,
        NoQuorum
            | Recovering
            | Overloaded
            | RoundNotOpen
            | StaleBootId
            | ReplayedAttempt
            | WrongGateway
            | BenchmarkUnavailable
    )
}

/// The time limits of one submission.
#[derive(Clone, Copy, Debug)]
pub(super) struct Schedule {
    /// The round's deadline by the local clock, or zero if it has passed.
    pub(super) deadline: Duration,
    /// From this time on, no gateway is contacted a second time.
    pub(super) retry_end_time: Duration,
}

#[derive(Debug)]
pub(super) struct Failover {
    policy: FailoverPolicy,
    schedule: Schedule,
    gateways: Vec<Gateway>,
    /// f + 1, or the number of gateways if that is less.
    sufficient_count: usize,
    /// How long an attempt should take according to each probe, in ascending order.
    expected_durations: Vec<Duration>,
    /// Until when the first attempt waits for the first choice, although another gateway is ready.
    preference_end_time: Option<Duration>,
    /// Whether all answers of admitting gateways showed a backlog; `None` before the first.
    is_backlogged: Option<bool>,
    wave_count: u32,
    wave_start_time: Duration,
    next_wave_time: Duration,
    hedge_count: u32,
    /// When the current limit on attempts in flight was first used.
    hedge_start_time: Option<Duration>,
}

impl Failover {
    pub(super) fn new(
        policy: FailoverPolicy,
        schedule: Schedule,
        gateway_count: usize,
        fault_limit: usize,
    ) -> Self {
        Self {
            policy,
            schedule,
            gateways: vec![Gateway::default(); gateway_count],
            sufficient_count: gateway_count.min(fault_limit + 1),
            expected_durations: Vec::new(),
            preference_end_time: None,
            is_backlogged: None,
            wave_count: 0,
            wave_start_time: Duration::ZERO,
            next_wave_time: Duration::ZERO,
            hedge_count: 0,
            hedge_start_time: None,
        }
    }

    /// Records the answer to a probe, or `None` if it failed.
    pub(super) fn handle_probe(
        &mut self,
        gateway: usize,
        status: Option<GatewayStatus>,
        now: Duration,
    ) {
        let gateway = &mut self.gateways[gateway];
        gateway.activity = status.map_or(Activity::Idle, Activity::Answered);
        if let Some(status) = gateway.get_admitting_status() {
            let round_trip = now - gateway.probe_time.unwrap_or(now);
            // By then the whole wave has been probed, and has had the time to answer.
            let stagger = self.policy.probe_interval * INITIAL_PROBE_LIMITS.len() as u32;
            gateway.fallback_time = now + stagger + 2 * round_trip;
            // Admission takes two round trips to a quorum, even at a gateway that has been idle.
            let admission_us =
                status.admission_time_us.max(status.quorum_round_trip_us.saturating_mul(2));
            let duration = round_trip + Duration::from_micros(admission_us.into());
            let index = self.expected_durations.partition_point(|other| *other < duration);
            self.expected_durations.insert(index, duration);
            *self.is_backlogged.get_or_insert(true) &= status.has_backlog;
            self.preference_end_time.get_or_insert(now + round_trip / 2);
        }
    }

    /// Records the end of an attempt that yielded no receipt.
    pub(super) fn handle_failure(&mut self, gateway: usize, refusal: Option<ErrorCode>) {
        self.gateways[gateway].activity = Activity::Idle;
        self.gateways[gateway].refusal = refusal;
    }

    /// Returns the next action. The caller repeats the call until it returns `Wait` or `Finish`.
    pub(super) fn poll_action(&mut self, now: Duration) -> Action {
        let attempt_count = self.count_gateways(|g| g.activity == Activity::Attempting);
        if self.is_refused(now) {
            return if attempt_count == 0 { Action::Finish } else { Action::Wait(None) };
        }
        // This comes first, because it may select gateways for probing.
        let action = self.select_action(attempt_count, now);
        match (self.get_next_probe(attempt_count), action) {
            (Some((gateway, time)), Action::Wait(_)) if time <= now => {
                self.gateways[gateway].activity = Activity::Probing;
                self.gateways[gateway].probe_time = Some(now);
                Action::Probe { gateway }
            }
            (Some((_, time)), Action::Wait(end_time)) => {
                Action::Wait(Some(end_time.map_or(time, |end_time| end_time.min(time))))
            }
            (_, action) => action,
        }
    }

    /// Returns the next gateway of the current wave, and when to probe it.
    fn get_next_probe(&self, attempt_count: usize) -> Option<(usize, Duration)> {
        let gateway = self.find_gateway(|g| g.activity == Activity::Selected)?;
        let time = match self.hedge_start_time {
            Some(_) if attempt_count < self.get_attempt_limit() => Duration::ZERO,
            // The next hedge would discard the answer.
            Some(_) if self.uses_single_hedges() && self.gateways[gateway].probe_time.is_some() => {
                return None;
            }
            _ if self.wave_count > 1 => Duration::ZERO,
            // The answers are needed only if it comes to a hedge.
            Some(start_time) => start_time + self.get_probe_delay(start_time),
            None if self.find_gateway(Gateway::is_ready).is_some() => return None,
            None => {
                let probe_count = self.count_gateways(|g| g.activity == Activity::Probing);
                let exceeded_count =
                    INITIAL_PROBE_LIMITS.partition_point(|limit| *limit <= probe_count);
                self.wave_start_time + self.policy.probe_interval * exceeded_count as u32
            }
        };
        Some((gateway, time))
    }

    /// Returns how long after `start_time` the next probe for a hedge starts. One goes early to
    /// confirm a single estimate. The others wait until the attempt is overdue, unless their
    /// answers would then come after the hedge; `max_retry_delay` bounds a false estimate's effect.
    fn get_probe_delay(&self, start_time: Duration) -> Duration {
        let FailoverPolicy { min_hedge_delay, max_retry_delay, .. } = self.policy;
        if self.expected_durations.len() == 1
            && self.find_gateway(|g| g.activity == Activity::Probing).is_none()
        {
            return min_hedge_delay;
        }
        let expected = self.get_expected_duration();
        let hedge_time = self.get_hedge_time().unwrap_or(Duration::MAX);
        let limit = hedge_time.saturating_sub(start_time + expected).min(max_retry_delay);
        (min_hedge_delay + expected).min(limit).max(min_hedge_delay)
    }

    /// Returns the next action other than a probe of the current wave.
    fn select_action(&mut self, attempt_count: usize, now: Duration) -> Action {
        if self.get_hedge_time().is_some_and(|hedge_time| hedge_time <= now) {
            self.hedge_count += 1;
            self.hedge_start_time = None;
            if self.uses_single_hedges() {
                self.restart_wave(now);
            }
        }
        if attempt_count >= self.get_attempt_limit() {
            return Action::Wait(self.get_hedge_time());
        }
        if let Some(gateway) = self.find_gateway(Gateway::is_ready) {
            return match self.get_preference_end_time().filter(|end_time| now < *end_time) {
                Some(end_time) => Action::Wait(Some(end_time)),
                None => self.start_attempt(gateway, now),
            };
        }
        self.search_gateways(attempt_count, now)
    }

    /// Returns the next action when an attempt is due and no gateway is known to be ready.
    fn search_gateways(&mut self, attempt_count: usize, now: Duration) -> Action {
        let is_probing = self
            .find_gateway(|g| matches!(g.activity, Activity::Selected | Activity::Probing))
            .is_some();
        if let Some(gateway) = self.find_gateway(|g| g.get_admitting_status().is_some()) {
            let fallback_time = self.gateways[gateway].fallback_time;
            if is_probing && now < fallback_time {
                return Action::Wait(Some(fallback_time));
            }
            return self.start_attempt(gateway, now);
        }
        let has_unprobed = self.count_gateways(|g| g.probe_time.is_none()) > 0;
        let next_wave_time = self.get_next_wave_time();
        let is_wave_due = now >= next_wave_time || (has_unprobed && !is_probing);
        if is_wave_due && self.start_wave(now) {
            if attempt_count == 0 {
                (self.hedge_count, self.hedge_start_time) = (0, None);
            }
            return self.poll_action(now);
        }
        if attempt_count == 0
            && !has_unprobed
            && self.count_gateways(|g| g.refusal.is_some()) < self.sufficient_count
            && let Some(gateway) =
                self.find_gateway(|g| matches!(g.activity, Activity::Answered(_)) && !g.has_attempt)
        {
            return self.start_attempt(gateway, now);
        }
        if attempt_count == 0 && !is_probing && now >= self.schedule.retry_end_time {
            return Action::Finish;
        }
        let times = [next_wave_time, self.schedule.retry_end_time];
        Action::Wait(times.into_iter().filter(|time| *time > now).min())
    }

    /// One of f + 1 unanswered probes is at a correct gateway. It is slow because of distance or
    /// load, which further probes would not overcome.
    fn get_next_wave_time(&self) -> Duration {
        let is_probing = |g: &Gateway| matches!(g.activity, Activity::Selected | Activity::Probing);
        if self.count_gateways(is_probing) < self.sufficient_count {
            return self.next_wave_time;
        }
        self.wave_start_time + self.policy.max_retry_delay
    }

    /// Selects the gateways that were probed least recently, and returns whether there are any.
    fn start_wave(&mut self, now: Duration) -> bool {
        let may_retry = now < self.schedule.retry_end_time;
        let mut candidates: Vec<_> = self
            .gateways
            .iter_mut()
            .filter(|g| matches!(g.activity, Activity::Idle | Activity::Answered(_)))
            .filter(|g| g.probe_time.is_none() || (may_retry && !g.has_refused_permanently()))
            .collect();
        candidates.sort_by_key(|gateway| gateway.probe_time);
        candidates.truncate(self.policy.probe_count.unwrap_or(self.sufficient_count).max(1));
        for gateway in &mut candidates {
            gateway.activity = Activity::Selected;
        }
        let has_candidates = !candidates.is_empty();
        if has_candidates {
            let delay = double_delay(self.policy.min_hedge_delay, self.wave_count);
            let delay = self.limit_by_deadline(delay.min(self.policy.max_retry_delay), now);
            (self.wave_start_time, self.next_wave_time) = (now, now + delay);
            self.wave_count += 1;
        }
        has_candidates
    }

    /// Discards the answers so far, and selects their gateways again.
    fn restart_wave(&mut self, now: Duration) {
        for gateway in &mut self.gateways {
            if matches!(gateway.activity, Activity::Answered(_)) {
                gateway.activity = Activity::Selected;
            }
        }
        (self.wave_start_time, self.next_wave_time) = (now, now + self.policy.min_hedge_delay);
    }

    fn start_attempt(&mut self, gateway: usize, now: Duration) -> Action {
        let Activity::Answered(GatewayStatus { boot_id, .. }) = self.gateways[gateway].activity
        else {
            unreachable!("only a gateway that has answered a probe is selected for an attempt");
        };
        self.gateways[gateway].activity = Activity::Attempting;
        self.gateways[gateway].has_attempt = true;
        self.hedge_start_time.get_or_insert(now);
        Action::Attempt { gateway, boot_id }
    }

    /// Returns whether enough gateways have refused that one of them is correct, or all have.
    fn is_refused(&self, now: Duration) -> bool {
        let may_retry = now < self.schedule.retry_end_time;
        let is_final =
            |g: &Gateway| g.has_refused_permanently() || (g.refusal.is_some() && !may_retry);
        self.count_gateways(is_final) >= self.sufficient_count
    }

    fn get_preference_end_time(&self) -> Option<Duration> {
        let is_awaited = self.gateways[0].activity == Activity::Probing
            && self.count_gateways(|gateway| gateway.has_attempt) == 0;
        self.preference_end_time.filter(|_| is_awaited)
    }

    fn get_attempt_limit(&self) -> usize {
        let initial_count = self.policy.initial_attempt_count.max(1);
        let limit = if self.uses_single_hedges() {
            initial_count + self.hedge_count as usize
        } else {
            (initial_count + 1).saturating_mul(2usize.saturating_pow(self.hedge_count)) - 1
        };
        limit.min(self.sufficient_count)
    }

    fn get_hedge_time(&self) -> Option<Duration> {
        let can_grow = self.get_attempt_limit() < self.sufficient_count;
        let start_time = self.hedge_start_time.filter(|_| can_grow)?;
        if self.uses_single_hedges() {
            // A gateway that fails loses its attempts, and none can be replaced after the deadline.
            let remaining = self.schedule.deadline.saturating_sub(start_time);
            let limit = match remaining / 2 {
                half if half >= MIN_BACKLOG_HEDGE_DELAY => half,
                half if self.hedge_count == 0 && !half.is_zero() => half,
                _ => Duration::MAX,
            };
            return Some(start_time + self.policy.max_hedge_delay.min(limit));
        }
        let expected = self.get_expected_duration();
        let delay = double_delay(self.policy.min_hedge_delay + 2 * expected, self.hedge_count);
        Some(
            start_time + self.limit_by_deadline(delay.min(self.policy.max_hedge_delay), start_time),
        )
    }

    /// Returns the lower median of the estimates, so that a few false ones cannot postpone a hedge.
    fn get_expected_duration(&self) -> Duration {
        let median_index = self.expected_durations.len().saturating_sub(1) / 2;
        self.expected_durations.get(median_index).copied().unwrap_or_default()
    }

    /// Returns whether growing hedges would overload the validators: they have a backlog, or the
    /// deadline is so near that every bank would hedge before a healthy gateway can answer.
    fn uses_single_hedges(&self) -> bool {
        let deadline = self.schedule.deadline;
        let is_deadline_near = !deadline.is_zero()
            && deadline < ON_TIME_MARGIN
            && deadline / 3 < self.get_expected_duration();
        self.is_backlogged == Some(true) || is_deadline_near
    }

    /// Shortens a delay from `start_time`, so that several more steps fit before the deadline.
    fn limit_by_deadline(&self, delay: Duration, start_time: Duration) -> Duration {
        match self.schedule.deadline.checked_sub(start_time).filter(|time| !time.is_zero()) {
            Some(remaining) => delay.min((remaining / 3).max(self.policy.min_hedge_delay)),
            None => delay,
        }
    }

    fn find_gateway(&self, predicate: impl Fn(&Gateway) -> bool) -> Option<usize> {
        self.gateways.iter().position(predicate)
    }

    fn count_gateways(&self, predicate: impl Fn(&Gateway) -> bool) -> usize {
        self.gateways.iter().filter(|gateway| predicate(gateway)).count()
    }
}

fn double_delay(delay: Duration, doubling_count: u32) -> Duration {
    delay.saturating_mul(2u32.saturating_pow(doubling_count))
}
