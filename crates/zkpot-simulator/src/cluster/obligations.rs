//! When a healthy quorum owes a transaction its receipt, and which backlog excuses it.

use std::time::Duration;

use zkpot_consensus::{Refusal, Response};
use zkpot_ledger::{Header, Round};

use super::{BankProcess, Cluster, Setup};
use crate::consortium::HOLDOUT_DIGEST;
use crate::{BankFault, HostIndex, HostSet, Violation};

/// How long after a fault or a recovery a validator may still be suspected or slow.
const SETTLING_TIME_MS: u64 = 2_000;
/// A gateway owes a receipt until this long before the deadline.
const ROUND_MARGIN_MS: u64 = 200;
/// Bounds the writes and round trips between the last verdict and the admission.
const ADMISSION_MARGIN_MS: u64 = 1_000;

impl Cluster {
    /// Returns the healthy members of `round` that can admit its transactions, if they are a quorum.
    pub(super) fn list_ready_hosts(&self, round: Round) -> HostSet {
        let now_ms = self.get_time_ms();
        let (Some((healthy, since_ms)), Some(log)) = (self.healthy, self.monitor.get_round(round))
        else {
            return HostSet::EMPTY;
        };
        let is_holdout = log.context.get_benchmark().is_some_and(|b| b.digest == HOLDOUT_DIGEST);
        let is_ready = |&index: &HostIndex| {
            let host = &self.hosts[index];
            let recovered_at_ms = host.process.as_ref().and_then(|process| process.recovered_at_ms);
            recovered_at_ms.is_some_and(|time_ms| time_ms.max(since_ms) + SETTLING_TIME_MS < now_ms)
                && self.monitor.get_host(index).stored_round + 2 >= round
                && (host.has_holdout_rows || !is_holdout)
        };
        let ready = HostSet::of((healthy & log.members).iter().filter(is_ready));
        if log.is_quorum(ready) { ready } else { HostSet::EMPTY }
    }

    /// Returns the gateways that owe a receipt for any valid transaction of `round` sent now.
    pub(super) fn list_obliged_gateways(&self, round: Round) -> HostSet {
        self.list_open_hosts(round, ROUND_MARGIN_MS)
    }

    /// Returns the ready hosts whose clocks stay inside `round` for `duration_ms`, like the true
    /// time. There is none if a quorum can close it more than `max_clock_skew` early (rule S1).
    pub(super) fn list_open_hosts(&self, round: Round, duration_ms: u64) -> HostSet {
        let now_ms = self.get_time_ms();
        let is_inside = |time_ms: u64| {
            self.get_round_at(time_ms) == round && self.get_round_at(time_ms + duration_ms) == round
        };
        let is_open = |&index: &HostIndex| {
            is_inside(now_ms)
                && is_inside(now_ms.saturating_add_signed(self.hosts[index].clock_offset_ms))
        };
        let ready = self.list_ready_hosts(round);
        let hosts = HostSet::of(ready.iter().filter(is_open));
        let punctual = ready - self.monitor.list_early_closed_hosts(round);
        let can_close = self.monitor.get_round(round).is_none_or(|log| {
            log.is_quorum(log.members - punctual)
                || !log.is_quorum(ready - self.monitor.list_sealed_hosts(round))
        });
        if can_close { HostSet::EMPTY } else { hosts }
    }

    /// Checks the `response` of `host` to an on-time transaction that has not got its receipt.
    pub(super) fn check_denial(
        &self,
        host: HostIndex,
        header: &Header,
        sent_at_ms: u64,
        response: &Response,
    ) -> Result<(), Violation> {
        let is_excused = self.is_overloaded(header, sent_at_ms) || self.is_over_limit(header);
        if !is_excused || matches!(response, Response::Refused(Refusal::Late { .. })) {
            let (id, response) = (header.compute_id(), Box::new(response.clone()));
            return Err(Violation::ReceiptDenied { host, id, response });
        }
        Ok(())
    }

    /// Returns whether the sender of `header` has sent more transactions than its round allows.
    pub(super) fn is_over_limit(&self, header: &Header) -> bool {
        self.monitor.count_transactions(header) > self.setup.parameters.max_transactions_per_sender
    }

    /// Returns whether `round` is open by any clock that `host` can believe in.
    pub(super) fn is_before_deadline(&self, host: HostIndex, round: Round) -> bool {
        let (host, now_ms) = (&self.hosts[host], self.get_time_ms());
        // A request that waits during a jump is dated by whatever the clock is set to next.
        let is_undetermined =
            now_ms < host.jump_adopted_at_ms && self.setup.max_request_delay_ms > 0;
        is_undetermined
            || host.read_slowest_clock(now_ms) < self.genesis.timing.get_deadline_ms(round)
    }

    /// Returns the largest offset of a healthy clock.
    pub(super) fn get_clock_error_ms(&self) -> u64 {
        let hosts = self.list_healthy_hosts().iter();
        hosts.map(|index| self.hosts[index].clock_offset_ms.unsigned_abs()).max().unwrap_or(0)
    }

    /// Returns whether a healthy verifier was still busy when the transaction with `header`, sent at
    /// `sent_at_ms`, ran out of time.
    pub(super) fn is_overloaded(&self, header: &Header, sent_at_ms: u64) -> bool {
        let margin_ms = self.setup.max_verification_delay_ms + ADMISSION_MARGIN_MS;
        let end_ms = self.get_backlog_end_ms();
        end_ms > sent_at_ms && end_ms + margin_ms >= self.compute_backlog_limit_ms(header)
            || self.is_named_too_late(header)
    }

    /// Returns whether only a minority was sent the transaction with `header`, and a queue in an API
    /// can have kept it from naming that to the others in time for rule A4.
    fn is_named_too_late(&self, header: &Header) -> bool {
        let Some(log) = self.monitor.get_round(header.round) else { return false };
        let (healthy, id) = (self.list_healthy_hosts(), header.compute_id());
        let skew_ms = self.setup.parameters.max_clock_skew.as_millis() as u64;
        let delay_ms = self.get_clock_error_ms()
            + self.setup.max_request_delay_ms
            + self.setup.latency_ms.end();
        let limit_ms = header.round * self.setup.round_duration_ms + skew_ms - delay_ms;
        let logs = self.direct_requests.iter().filter(|request| {
            request.transaction_id == id
                && request.is_host_ready
                && request.arrival.stamp.wall_ms < log.context.get_deadline_ms() + skew_ms
        });
        let will_reach_all = |bank: &BankProcess| {
            bank.transaction.get_header() == header
                && bank.is_receipt_owed
                && bank.submission.fault == BankFault::None
                && (healthy - bank.submission.reachable).is_empty()
        };
        healthy.iter().any(|index| self.hosts[index].intake_busy_until_ms >= limit_ms)
            && !log.is_quorum(HostSet::of(logs.map(|request| request.host)))
            && !self.banks.iter().any(will_reach_all)
    }

    /// Returns until when a backlog must not lose the transaction with `header` (rule S6).
    fn compute_backlog_limit_ms(&self, header: &Header) -> u64 {
        let Setup { ref parameters, round_duration_ms, old_wire_hosts, .. } = self.setup;
        let (id, deadline_ms) = (header.compute_id(), header.round * round_duration_ms);
        let logs = self.direct_requests.iter().filter(|log| log.transaction_id == id);
        let logs = logs
            .filter(|log| log.is_host_ready && log.is_accepted && log.arrival.is_before_deadline);
        let holders = HostSet::of(logs.map(|log| log.host));
        let Some(log) = self.monitor.get_round(header.round) else { return 0 };
        let has_old_link = !(self.list_healthy_hosts() & old_wire_hosts).is_empty();
        // Validators learn that a peer's backlog shrinks only from its admissions. They know of a
        // gateway's attempt from the start, and of a minority's standby only by rule A12.
        let pause = Duration::from_millis(log.pause_before_seal_ms);
        let extension = if log.is_quorum(holders) {
            (pause >= parameters.min_drain_timeout).then_some(parameters.min_drain_timeout)
        } else if has_old_link && !holders.is_empty() {
            Some(parameters.max_clock_skew)
        } else {
            (pause >= parameters.seal_delay).then_some(parameters.min_drain_timeout)
        };
        let extension_ms = extension.map_or(u64::MAX, |duration| duration.as_millis() as u64);
        let limit_ms = deadline_ms + extension_ms.min(round_duration_ms / 2);
        let may_be_demoted = self.monitor.count_transactions(header) > 1;
        let drain_end_ms = deadline_ms + parameters.min_drain_timeout.as_millis() as u64;
        if may_be_demoted { limit_ms.min(drain_end_ms) } else { limit_ms }
    }

    pub(super) fn is_past_drain_timeout(&self, host: HostIndex, round: Round) -> bool {
        let timeout_ms = self.setup.parameters.min_drain_timeout.as_millis() as u64;
        let wall_ms = self.hosts[host].read_wall_clock(self.get_time_ms());
        self.monitor
            .get_round(round)
            .is_some_and(|log| wall_ms >= log.context.get_deadline_ms() + timeout_ms)
    }

    /// Notes for how long the admissions had paused when `host` stopped waiting in `round`.
    pub(super) fn record_pause(&mut self, host: HostIndex, round: Round) {
        // An admission is durable up to two writes after it arrived.
        let pause_ms =
            self.get_time_ms() - self.hosts[host].admitted_at_ms + 2 * self.setup.max_disk_delay_ms;
        // The monitor opens a round only once a host has stored the record before the previous one.
        if self.list_healthy_hosts().contains(host) && self.monitor.get_round(round).is_some() {
            let log = self.monitor.get_round_mut(round);
            log.pause_before_seal_ms = log.pause_before_seal_ms.max(pause_ms);
        }
    }

    /// Returns until when any healthy verifier or API has been busy.
    pub(super) fn get_backlog_end_ms(&self) -> u64 {
        let hosts = self.list_healthy_hosts().iter();
        let hosts = hosts.map(|index| &self.hosts[index]);
        hosts
            .map(|host| host.verifier_busy_until_ms.max(host.intake_busy_until_ms))
            .max()
            .unwrap_or(0)
    }
}
