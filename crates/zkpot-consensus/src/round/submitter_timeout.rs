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
use crate::parameters::MAX_CLIENT_WAIT;
use crate::round_scope::RoundScope;

/// The least time between two `Behind` messages. It is well below the shortest submitter timeout.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);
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
    /// Since when this validator has had requests that wait for its verifier, without a break.
    verifier_wait_start: Option<Duration>,
    has_unannounced_delay: bool,
    next_announcement_at: Duration,
    /// The expiry of the last renewal that waits for suspected validators.
    renewal_expiry: Duration,
    sender_counts: Option<SenderCounts>,
}

impl SubmitterTimeout {
    /// Rule S8 [M]: notes whether this validator is behind, and tells the committee. It is called
    /// after each input from the deadline until the seal, and so at least once per heartbeat.
    pub fn report_own_delay(
        &mut self,
        is_awaiting_verifier: bool,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        let now = context.clock.get_time();
        self.verifier_wait_start =
            is_awaiting_verifier.then(|| self.verifier_wait_start.unwrap_or(now));
        let mut wait_starts =
            self.verifier_wait_start.into_iter().chain(context.effects.get_write_start());
        let is_behind = context.is_input_delayed
            || wait_starts.any(|start| context.clock.is_past(start + MAX_CLIENT_WAIT))
            || !context.phase.is_serving()
            || !scope.can_sign(context)
            || !scope.has_quorum(context);
        if is_behind {
            self.record_own_delay(now);
        }
        // Its peers suspect a validator that cannot sign, and learn of the delay when that ends.
        if self.has_unannounced_delay
            && context.clock.is_past(self.next_announcement_at)
            && scope.can_sign(context)
            && !context.is_disk_stalled()
        {
            self.has_unannounced_delay = false;
            self.next_announcement_at = now + ANNOUNCEMENT_INTERVAL;
            scope.send_message(&scope.peers, RoundMessage::Behind, context);
        }
    }

    pub fn record_own_delay(&mut self, now: Duration) {
        (self.last_behind_at, self.has_unannounced_delay) = (now, true);
    }

    /// Rule S8 [M].
    pub fn record_peer_delay(&mut self, now: Duration) {
        self.last_behind_at = now;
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
        // Validators can lose pieces, of which the submitter learns only after the relay's timeout.
        let start = if work.has_relayed_request { start + RELAY_TIMEOUT } else { start };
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
