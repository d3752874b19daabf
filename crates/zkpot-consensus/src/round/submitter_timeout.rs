//! Until when a round waits for its submitters (rules S7 and S8). See `journal/submitter-timeout.md`.
//!
//! Votes, renewals and notices postpone `Closed` only until one cutoff per round. Nothing that a
//! submitter sends starts a timeout of its own, so further attempts or batches gain it no time.

use std::collections::BTreeSet;
use std::time::Duration;

use zkpot_ledger::{RELAY_TIMEOUT, VOTE_TIMEOUT, ValidatorIndex};

use super::sealing::PendingWork;
use super::store::RoundStore;
use crate::context::Context;
use crate::message::RoundMessage;
use crate::parameters::{MAX_CLIENT_WAIT, MIN_CLIENT_WAIT};
use crate::round_scope::RoundScope;

/// The least time between two `Behind` messages, unless the wait has grown. It is well below the shortest
/// submitter timeout.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// How long after the deadline waits below [`MAX_CLIENT_WAIT`] are first announced. A round that no
/// submitter delays has been sealed by then.
const SHORT_WAIT_ANNOUNCEMENT_DELAY: Duration = Duration::from_secs(2);
/// The most waits in validators that a certificate has had, one after another: the handshake, the request,
/// the sending, reading and decoding of pieces, the vote, the request with witnesses, and then either its
/// vote and the certificate, or the verdict and the two writes of a vote that has not left.
const MAX_WAIT_COUNT: u32 = 10;
/// How long lost pieces and liars can hold up a submitter: until a request within the default clock skew is
/// answered `missing_proof`. From then on it uploads without any wait (rule B7).
const MAX_REPAIR_DELAY: Duration = RELAY_TIMEOUT.saturating_add(Duration::from_secs(2));
/// What a sender's first admission adds to the cutoff. Rule A8 already lets each bank occupy four cores
/// for longer.
const ADMISSION_CREDIT: Duration = Duration::from_millis(25);

/// The admitted senders in the second half of the timeout, which show that a submitter makes progress.
#[derive(Clone, Copy, Debug)]
struct SenderCounts {
    initial: usize,
    latest: usize,
}

/// All times are monotonic.
#[derive(Debug, Default)]
pub(super) struct SubmitterTimeout {
    /// When a validator of the committee was last known to be behind.
    last_behind_at: Duration,
    /// The longest wait below [`MAX_CLIENT_WAIT`] at any of them since then, and when the last was known.
    longest_short_wait: Duration,
    last_short_wait_at: Duration,
    /// Since when this validator has had requests that wait for its verifier, without a break.
    verifier_wait_start: Option<Duration>,
    /// Its longest wait since its last announcement, and the wait that it announced.
    unannounced_wait: Duration,
    announced_wait: Duration,
    next_announcement_at: Duration,
    /// The expiry of the last renewal that waits for suspected validators.
    renewal_expiry: Duration,
    sender_counts: Option<SenderCounts>,
}

impl SubmitterTimeout {
    /// Rule S8 [M]: notes how long this validator keeps clients waiting. It is called after each input from
    /// the deadline until the seal, and so at least once per heartbeat.
    pub fn measure_own_wait(
        &mut self,
        is_awaiting_verifier: bool,
        scope: &RoundScope,
        context: &Context,
    ) {
        let now = context.clock.get_time();
        self.verifier_wait_start =
            is_awaiting_verifier.then(|| self.verifier_wait_start.unwrap_or(now));
        let wait_starts =
            self.verifier_wait_start.into_iter().chain(context.effects.get_write_start());
        let wait = wait_starts.map(|start| now - start).fold(context.input_wait, Duration::max);
        let is_serving =
            context.phase.is_serving() && scope.can_sign(context) && scope.has_quorum(context);
        self.record_own_wait(if is_serving { wait } else { MAX_CLIENT_WAIT }, now);
    }

    /// Rule S8 [M]: tells the committee of the own waits. `elapsed` is the time since the deadline.
    pub fn announce_own_wait(
        &mut self,
        elapsed: Duration,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        let wait = self.unannounced_wait;
        let min_wait =
            if elapsed < SHORT_WAIT_ANNOUNCEMENT_DELAY { MAX_CLIENT_WAIT } else { MIN_CLIENT_WAIT };
        let is_due = context.clock.is_past(self.next_announcement_at)
            || wait >= self.announced_wait + MIN_CLIENT_WAIT;
        // Its peers suspect a validator that cannot sign, and learn of the delay when that ends.
        if wait >= min_wait && is_due && scope.can_sign(context) && !context.is_disk_stalled() {
            (self.unannounced_wait, self.announced_wait) = (Duration::ZERO, wait);
            self.next_announcement_at = context.clock.get_time() + ANNOUNCEMENT_INTERVAL;
            scope.send_message(
                &scope.peers,
                RoundMessage::Behind(wait.as_millis() as u16),
                context,
            );
        }
    }

    pub fn record_own_wait(&mut self, wait: Duration, now: Duration) {
        self.unannounced_wait = self.unannounced_wait.max(wait.min(MAX_CLIENT_WAIT));
        self.record_wait(wait, now);
    }

    /// Rule S8 [M]: notes that a validator of the committee has kept a client waiting.
    pub fn record_wait(&mut self, wait: Duration, now: Duration) {
        if wait >= MAX_CLIENT_WAIT {
            (self.last_behind_at, self.longest_short_wait) = (now, Duration::ZERO);
        } else if wait >= MIN_CLIENT_WAIT {
            self.longest_short_wait = self.longest_short_wait.max(wait);
            self.last_short_wait_at = now;
        }
    }

    /// Rule S7 [M]: a paused validator cannot say that it is behind, so a renewal outlasts the cutoff if
    /// the suspected validators would complete a quorum with those that `has_answered` accepts.
    pub fn handle_renewal(
        &mut self,
        has_answered: impl Fn(ValidatorIndex) -> bool,
        scope: &RoundScope,
        context: &Context,
    ) {
        let (mut suspected_count, mut answered_count) = (0, 0);
        for (index, key) in (0..).zip(&scope.validators) {
            if !scope.is_active(key, context) {
                suspected_count += 1;
            } else if has_answered(index) {
                answered_count += 1;
            }
        }
        if suspected_count > 0 && suspected_count + answered_count >= scope.get_quorum_size() {
            self.renewal_expiry = context.clock.get_time() + VOTE_TIMEOUT;
        }
    }

    /// Rule S7: returns the cutoff of a round whose deadline passed at `since`. It is `Duration::MAX`
    /// under rules without a submitter timeout.
    pub fn update_cutoff(
        &mut self,
        since: Duration,
        work: PendingWork,
        store: &RoundStore,
        scope: &RoundScope,
        context: &Context,
    ) -> Duration {
        let Some(timeout_ms) = scope.rules.get_configuration().get_submitter_timeout_ms() else {
            return Duration::MAX;
        };
        let (start, timeout) = (since.max(self.last_behind_at), Duration::from_millis(timeout_ms));
        // Short waits restart the timeout too, but only by as much as they can add up to, so that the next
        // round's ordinary load does not keep this one open.
        let start = (self.last_short_wait_at)
            .clamp(start, start + self.longest_short_wait * MAX_WAIT_COUNT);
        let start = if work.has_relayed_request { start + MAX_REPAIR_DELAY } else { start };
        if !context.clock.is_past(start + timeout / 2) {
            self.sender_counts = None;
            return (start + timeout).max(self.renewal_expiry);
        }
        let counts = self.sender_counts.get_or_insert_with(|| {
            let count = count_admitted_senders(store);
            SenderCounts { initial: count, latest: count }
        });
        let compute_cutoff = |counts: &SenderCounts| {
            let new_count = u32::try_from(counts.latest - counts.initial).unwrap_or(u32::MAX);
            (start + timeout + ADMISSION_CREDIT * new_count).max(self.renewal_expiry)
        };
        // Counting visits every admission, so it is done only when the result matters.
        if context.clock.is_past(compute_cutoff(counts)) {
            counts.latest = count_admitted_senders(store);
        }
        compute_cutoff(counts)
    }
}

fn count_admitted_senders(store: &RoundStore) -> usize {
    let senders = store.get_admissions().values().map(|admission| admission.header.sender);
    senders.collect::<BTreeSet<_>>().len()
}
