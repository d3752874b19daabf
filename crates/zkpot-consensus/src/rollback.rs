//! Keeps a quorum that may have forgotten rounds from deciding them again (rules R4, R8 and R9).
//!
//! A quorum has stored each reported round, so any f + 1 validators that have forgotten nothing
//! include one that holds it. See `journal/restored-quorums.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use zkpot_ledger::{PublicKey, Round};

use crate::context::Context;
use crate::round::RoundScope;
use crate::timer::Timer;
use crate::{DataOrigin, RollbackSuspicion};

/// A validator that starts later than this after its next round's deadline waits for the absent ones
/// without a timeout. It exceeds a reboot, and is less than a restore of a quorum takes.
pub(crate) const MAX_RESTART_LAG: Duration = Duration::from_secs(10 * 60);

#[derive(Debug)]
pub(crate) struct RollbackGuard {
    /// `Restored` becomes `Original` once enough peers have answered.
    origin: DataOrigin,
    /// Recovery does not end before this round is final.
    max_reported_round: Round,
    started_at: Duration,
    /// From this time on, a peer that is not recovering has shown that it suspects no rollback.
    peers_settled_at: Duration,
    /// The peers that have replied `Restored`.
    restored_peers: BTreeSet<PublicKey>,
    suspicion: Option<RollbackSuspicion>,
}

impl RollbackGuard {
    pub fn new(origin: DataOrigin, max_reported_round: Round, now: Duration) -> Self {
        Self {
            origin,
            max_reported_round,
            started_at: now,
            peers_settled_at: now,
            restored_peers: BTreeSet::new(),
            suspicion: None,
        }
    }

    /// Returns the guard of a process that may have been resumed from a snapshot of its memory.
    /// Peers that were resumed with it notice only when they adopt the jump of their own clocks.
    pub fn after_clock_jump(context: &Context) -> Self {
        let now = context.clock.get_time();
        let peers_settled_at = now + context.parameters.clock_jump_delay;
        Self { peers_settled_at, ..Self::new(DataOrigin::Original, 0, now) }
    }

    pub fn get_suspicion(&self) -> Option<RollbackSuspicion> {
        self.suspicion
    }

    /// Returns false while there is evidence that an answer could omit a reported round.
    pub fn may_answer(&self) -> bool {
        matches!(self.suspicion, None | Some(RollbackSuspicion::MissedDeadline))
    }

    pub fn add_restored_peer(&mut self, peer: PublicKey) {
        self.restored_peers.insert(peer);
    }

    /// `has_answered` accepts the peers whose answers are complete, and `scope` is the next round's.
    pub fn update_suspicion(
        &mut self,
        has_answered: impl Fn(&PublicKey) -> bool,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        let Context { own_key, clock, peers, .. } = context;
        let fault_limit = scope.get_committee().get_fault_limit();
        let is_counted = |key: &PublicKey| key == own_key || has_answered(key);
        // How long the next round had been closed at the start.
        let overdue_ms = clock.get_wall_ms().saturating_sub(scope.get_deadline_ms());
        let lag =
            Duration::from_millis(overdue_ms).saturating_sub(clock.get_time() - self.started_at);
        let is_short_outage = lag <= MAX_RESTART_LAG;

        // Rule R8 [M]. If exactly a quorum is restored, the f others are all that is left to ask.
        let has_replied = |key: &PublicKey| is_counted(key) || self.restored_peers.contains(key);
        let accepts_fewer = is_short_outage && scope.validators.iter().all(has_replied);
        let min_answer_count = if accepts_fewer { fault_limit.max(1) } else { fault_limit + 1 };
        if self.origin == DataOrigin::Restored
            && scope.count_validators(&has_answered) >= min_answer_count
        {
            self.origin = DataOrigin::Original;
        }

        // Rule R9 [M]: a snapshot of a whole disk looks like an outage that began when it was taken.
        let has_recovered = |key: &PublicKey| {
            // Its answer may precede the records that it obtained in its own recovery.
            let is_ahead =
                peers.get(key).is_some_and(|peer| peer.get_final_round() >= scope.get_round());
            has_answered(key) && !peers.is_suspected(key) && !is_ahead
        };
        clock.set_timer(Timer::Recovery, self.peers_settled_at);
        clock.set_timer(Timer::Recovery, self.started_at + lag);
        let is_outage_accepted = self.origin == DataOrigin::Confirmed
            || scope.validators.iter().all(is_counted)
            || scope.count_validators(has_recovered) > fault_limit
                && clock.is_past(self.peers_settled_at)
            || is_short_outage && clock.is_past(self.started_at + lag);

        self.suspicion = if self.origin == DataOrigin::Restored {
            Some(RollbackSuspicion::Restored)
        } else if scope.get_round() <= self.max_reported_round {
            // Rule R4: a quorum that has lost a reported record must not decide its round again.
            Some(RollbackSuspicion::MissingRecord(self.max_reported_round))
        } else {
            (!is_outage_accepted).then_some(RollbackSuspicion::MissedDeadline)
        };
    }
}
