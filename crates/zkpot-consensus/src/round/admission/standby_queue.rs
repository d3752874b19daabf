//! Decides when each standby is forwarded (rule A3).
//!
//! Every validator may hold a standby of every transaction. So that they cannot multiply an
//! overload, each validator forwards only a few per `request_timeout`, in its own order. It goes as
//! fast as the votes return only after the deadline, and only while the banks' certificates arrive
//! more slowly than that.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use zkpot_ledger::{AttemptId, TransactionId};
use zkpot_model::MAX_PROOF_LENGTH;

use crate::Priority;
use crate::clock::LatencyEstimate;
use crate::context::Context;

/// The order of the fields is the order of forwarding. The attempt id is a hash that differs
/// between validators, and so serves as a random number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Standby {
    pub priority: Priority,
    pub attempt_id: AttemptId,
    pub transaction_id: TransactionId,
    pub proof_length: usize,
}

/// A forwarded standby's share of `max_forwarded_standbys`.
#[derive(Debug)]
struct Lease {
    slot_count: usize,
    started_at: Duration,
    /// Whether the standby has stopped waiting for correct validators.
    has_ended: bool,
}

#[derive(Debug, Default)]
pub(super) struct StandbyQueue {
    /// The time from a verdict until the bank's own certificate arrives. It lengthens every delay,
    /// because forwarding cannot shorten the queue that such a certificate waits in.
    certificate_latency: LatencyEstimate,
    /// When the last `max_forwarded_standbys` of those certificates arrived.
    certificate_times: VecDeque<Duration>,
    /// The standbys whose delay runs, by its end without that latency.
    delayed: BTreeSet<(Duration, Standby)>,
    due: BTreeSet<Standby>,
    leases: BTreeMap<TransactionId, Lease>,
}

impl StandbyQueue {
    /// Starts the delay of `standby`: between one and two times `standby_delay`.
    pub fn push_standby(&mut self, standby: Standby, context: &Context) {
        let ([.., random_byte], delay) = (standby.attempt_id.0, context.parameters.standby_delay);
        let due_at = context.clock.get_time() + delay + delay * u32::from(random_byte) / 256;
        self.delayed.insert((due_at, standby));
    }

    /// Notes that a bank's own certificate has ended a standby that was pushed at `pushed_at`.
    pub fn record_certificate(&mut self, pushed_at: Duration, context: &Context) {
        let now = context.clock.get_time();
        self.certificate_latency.add_sample(now - pushed_at);
        self.certificate_times.push_back(now);
        if self.certificate_times.len() > context.parameters.max_forwarded_standbys {
            self.certificate_times.pop_front();
        }
    }

    /// Allows the slots of the transaction `id` to be freed early.
    pub fn end_lease(&mut self, id: &TransactionId) {
        self.leases.entry(*id).and_modify(|lease| lease.has_ended = true);
    }

    /// Returns the next standby to forward now, skipping those for which `is_held` is false. From
    /// the deadline on there is no delay.
    pub fn pop_standby(
        &mut self,
        is_deadline_passed: bool,
        is_held: impl Fn(&Standby) -> bool,
        context: &mut Context,
    ) -> Option<TransactionId> {
        let latency = self.certificate_latency.get().unwrap_or_default();
        while let Some(&(due_at, standby)) = self.delayed.first()
            && (is_deadline_passed
                || !is_held(&standby)
                || context.clock.has_reached(due_at + latency))
        {
            self.delayed.pop_first();
            self.due.extend(is_held(&standby).then_some(standby));
        }
        while !is_held(self.due.first()?) {
            self.due.pop_first();
        }
        // A sender can have its proof demoted at the peers, and must not block the slots with it.
        let timeout = context.get_request_timeout().get_duration();
        let Context { clock, parameters, .. } = context;
        // A bank that releases withheld certificates one by one must not hold the slots either.
        let times = &self.certificate_times;
        let oldest_time =
            times.front().filter(|_| times.len() == parameters.max_forwarded_standbys);
        let is_urgent = is_deadline_passed
            && oldest_time.is_none_or(|time| clock.has_reached(*time + parameters.retry_interval));
        self.leases.retain(|_, lease| {
            !(is_urgent && lease.has_ended || clock.has_reached(lease.started_at + timeout))
        });

        let Standby { transaction_id, proof_length, .. } = *self.due.first()?;
        let max_count = context.parameters.max_forwarded_standbys.max(1);
        let slot_count = (proof_length * max_count).div_ceil(MAX_PROOF_LENGTH).max(1);
        let used_count: usize = self.leases.values().map(|lease| lease.slot_count).sum();
        (used_count + slot_count <= max_count).then(|| {
            self.due.pop_first();
            self.leases.insert(
                transaction_id,
                Lease { slot_count, started_at: context.clock.get_time(), has_ended: false },
            );
            transaction_id
        })
    }
}
