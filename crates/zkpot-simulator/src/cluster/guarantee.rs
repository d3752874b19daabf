//! What a healthy quorum owes a round: every transaction of a live bank that it accepted, and a
//! prompt seal and record.

use zkpot_consensus::{MAX_CLIENT_WAIT, MIN_CLIENT_WAIT};
use zkpot_ledger::{BatchRequest, Intent, RELAY_TIMEOUT, Record, Round, Threshold};

use super::obligations::{MAX_REPAIR_WAIT_MS, VOTE_TIMEOUT_MS};
use super::requests::RequestLog;
use super::{Cluster, TICK_MS};
use crate::{BankFault, Counter, HostIndex, HostSet, Violation};

/// The one-way trips from the last admission to the seal, each of which may also wait for two writes:
/// `Closed`, and the requests and replies for an announced id set and its admissions.
const MAX_SEALING_STEP_COUNT: u64 = 5;
/// The same from the seal to the record: the manifest, the proposal and two ballots, and the requests
/// and replies for the id sets and admissions of the first two.
const MAX_AGREEMENT_STEP_COUNT: u64 = 12;
/// What each bank's first admission can add to the cutoff (rule S7).
const ADMISSION_CREDIT_MS: u64 = 25;
/// How many times the longest wait in a validator the cutoff can move (rule S8).
const MAX_WAIT_COUNT: u64 = 10;

impl Cluster {
    /// Checks that no quorum of manifests lacks a transaction that the guarantee of admission covers.
    pub(super) fn check_guarantee(&mut self, record: &Record) -> Result<(), Violation> {
        let round = record.header.round;
        for index in 0..self.banks.len() {
            if self.banks[index].submission.round != round {
                continue;
            }
            let id = self.banks[index].id;
            let condition = self.find_guarantee(index).filter(|_| self.monitor.is_admissible(id));
            let Some(condition) = condition else { continue };
            self.monitor.coverage.increment(condition);
            if record.find_entry_index(id).is_none() || self.monitor.can_exclude(round, id) {
                return Err(Violation::AcceptedMissing { round, id, condition });
            }
        }
        Ok(())
    }

    /// Checks that `host` has sealed `round` by T + S, and without a timeout unless a bank failed.
    pub(super) fn check_sealing_time(
        &mut self,
        host: HostIndex,
        round: Round,
    ) -> Result<(), Violation> {
        let deadline_ms = round * self.setup.round_duration_ms;
        if !self.list_hosts_ready_at_deadline(round).contains(host) {
            return Ok(());
        }
        let (max_ms, counter) = self.compute_max_sealing_ms(round);
        let actual_ms = self.get_time_ms().saturating_sub(deadline_ms);
        self.monitor.coverage.increment(counter);
        if actual_ms > max_ms {
            return Err(Violation::SlowSeal { host, round, actual_ms, max_ms });
        }
        Ok(())
    }

    /// Checks that the record of `round` has waited only for the seals, the previous record, and one view
    /// for each faulty validator.
    pub(super) fn check_record_time(&mut self, round: Round) -> Result<(), Violation> {
        let ready = self.list_hosts_ready_at_deadline(round);
        let Some(log) = self.monitor.get_round(round).filter(|_| !ready.is_empty()) else {
            return Ok(());
        };
        let (deadline_ms, step_ms) = (log.get_deadline_ms(), self.get_max_step_ms());
        let stored_times_ms =
            ready.iter().map(|host| self.hosts[host].record_times_ms.get(&(round - 1)));
        let previous_ms =
            stored_times_ms.map(|time_ms| time_ms.map_or(self.get_time_ms(), |t| *t)).max();
        let start_ms = (self.compute_max_sealing_ms(round).0)
            .max(previous_ms.unwrap_or(0).saturating_sub(deadline_ms));
        // Rule C6.
        let timeout = self.setup.parameters.view_timeout;
        let view_ms = timeout.as_millis() as u64 + (2 * 8 + 2) * step_ms;
        let view_count = (log.members - ready).len() as u64 + 1;
        let max_ms = start_ms + view_count * view_ms + MAX_AGREEMENT_STEP_COUNT * step_ms;
        let actual_ms = self.get_time_ms().saturating_sub(deadline_ms);
        self.monitor.coverage.increment(Counter::RecordTimeChecked);
        if actual_ms > max_ms {
            return Err(Violation::SlowRecord { round, actual_ms, max_ms });
        }
        Ok(())
    }

    /// Returns the condition of the guarantee that bank process `index` meets, if there is one.
    fn find_guarantee(&self, index: usize) -> Option<Counter> {
        let bank = &self.banks[index];
        let (header, round_log) =
            (bank.transaction.get_header(), self.monitor.get_round(bank.submission.round)?);
        let deadline_ms = round_log.context.get_deadline_ms();
        let logs = self.requests.iter().filter(|log| {
            log.is_from_submitter(bank.submitter_index)
                && log.find_member(bank.id).is_some()
                && log.arrival.is_host_ready
        });
        let list_hosts = |is_selected: &dyn Fn(&RequestLog) -> bool| {
            HostSet::of(logs.clone().filter(|log| is_selected(log)).map(|log| log.host))
        };
        let skew_ms = self.setup.parameters.max_clock_skew.as_millis() as u64;
        let accepted = list_hosts(&|log| {
            log.arrival.stamp.wall_ms < deadline_ms
                && log.find_member(bank.id).is_some_and(|member| member.is_accepted)
        });
        let late = list_hosts(&|log| {
            (deadline_ms..deadline_ms + skew_ms).contains(&log.arrival.stamp.wall_ms)
        });
        let needs_witnesses = !round_log.is_quorum(accepted);
        let is_covered = bank.submission.fault == BankFault::None
            && !bank.has_given_up()
            && round_log.has_reached(Threshold::OneCorrect, accepted)
            && (!needs_witnesses || self.can_use_witnesses(header.round, accepted | late))
            && !self.is_over_limit(header)
            && !self.is_out_of_time(bank, needs_witnesses);
        is_covered.then_some(if needs_witnesses {
            Counter::AcceptedByWitnesses
        } else {
            Counter::AcceptedByQuorum
        })
    }

    /// Bounds the time from the deadline of `round` to the last seal, and names the bound.
    fn compute_max_sealing_ms(&self, round: Round) -> (u64, Counter) {
        let (setup, deadline_ms) = (&self.setup, round * self.setup.round_duration_ms);
        let sealing_ms =
            setup.max_request_delay_ms + MAX_SEALING_STEP_COUNT * self.get_max_step_ms();
        let interval_ms =
            self.monitor.get_round(round).map_or(0, |log| log.get_settlement_interval_ms());
        let settlement_ms = self.get_clock_error_ms() + interval_ms;
        let is_healthy = |(hosts, since_ms)| hosts == setup.list_validators() && since_ms < TICK_MS;
        if !self.healthy.is_some_and(is_healthy)
            || self.get_backlog_end_ms() > 0
            || setup.holdout_round == Some(round)
            || setup.spare_count > 0
        {
            return (settlement_ms + sealing_ms, Counter::SettlementTimeChecked);
        }
        let admission_ms = self.compute_admission_end_ms(round) - deadline_ms;
        let closing_ms = admission_ms.min(settlement_ms).min(self.compute_max_cutoff_ms(round));
        (closing_ms + sealing_ms, Counter::EarlySealChecked)
    }

    /// Bounds the time from the deadline of `round` until healthy validators without a backlog stop
    /// waiting for banks (rule S7). A slow verdict makes a validator behind, which rules out the bound.
    fn compute_max_cutoff_ms(&self, round: Round) -> u64 {
        let verdict_ms = self.setup.max_verification_delay_ms;
        // A wait can grow by `MIN_CLIENT_WAIT` before it is announced again.
        let wait_ms =
            self.short_waits_ms.get(&round).map(|ms| ms + MIN_CLIENT_WAIT.as_millis() as u64);
        let waits_ms = MAX_WAIT_COUNT * wait_ms.unwrap_or(0);
        let has_relay =
            |log: &RequestLog| log.request.get_round() == round && log.get_plan().is_some();
        let relay_ms = u64::from(self.requests.iter().any(has_relay)) * MAX_REPAIR_WAIT_MS;
        let log = self.monitor.get_round(round);
        let log = log.filter(|_| u128::from(verdict_ms) < MAX_CLIENT_WAIT.as_millis());
        let credit_ms = ADMISSION_CREDIT_MS * self.setup.bank_count as u64;
        log.map_or(u64::MAX, |log| {
            self.get_clock_error_ms()
                + log.get_submitter_timeout_ms()
                + credit_ms
                + verdict_ms
                + waits_ms
                + relay_ms
        })
    }

    /// Bounds the time until which rule S2 makes healthy validators without a backlog wait for banks.
    fn compute_admission_end_ms(&self, round: Round) -> u64 {
        let last_deadline_ms = round * self.setup.round_duration_ms + self.get_clock_error_ms();
        // A notice that precedes a time limit may belong to a request that the limit still allows.
        let add_notice_wait = |time_ms: u64| {
            let processes = self.hosts.iter().filter_map(|host| host.process.as_ref());
            let open_periods = processes
                .flat_map(|process| process.api_queue.notices.values())
                .map(|arrival| arrival.time_ms..self.get_time_ms());
            let periods = self
                .notice_periods_ms
                .iter()
                .cloned()
                .chain(open_periods)
                .filter(|period| period.start < time_ms);
            periods.map(|period| period.end).fold(time_ms, u64::max)
        };
        let banks = self.banks.iter().filter(|bank| bank.submission.round == round);
        let receipt_ms = banks
            .map(|bank| {
                let repair_ms = self.compute_max_repair_ms(&bank.submission);
                self.compute_max_receipt_ms(&bank.submission, true)
                    + u64::from(self.may_need_repair(bank)) * repair_ms
            })
            .max();
        // Only the vote of a bank that fails, or misses a validator, may last until its timeout.
        let is_from_faulty_bank = |log: &&RequestLog| {
            log.origin.get_connection().is_none_or(|connection| {
                let submission = &self.submitters[connection.process_index].submission;
                submission.fault != BankFault::None
                    || !(self.setup.list_validators() - submission.reachable).is_empty()
            })
        };
        let logs = self.requests.iter().filter(|log| log.request.get_round() == round);
        let vote_times_ms = logs.filter(is_from_faulty_bank).filter_map(|log| match &log.request {
            BatchRequest::Intent(signed) if signed.intent == Intent::Renew => log.passed_at_ms,
            _ => {
                let times_ms = log.members.iter().flat_map(|m| [m.voted_at_ms, m.missed_at_ms]);
                let overdue_at_ms = log.get_plan().and(log.passed_at_ms);
                let overdue_at_ms = overdue_at_ms.map(|ms| ms + RELAY_TIMEOUT.as_millis() as u64);
                times_ms.chain([overdue_at_ms]).flatten().max()
            }
        });
        let expiries_ms = vote_times_ms.map(|time_ms| time_ms + VOTE_TIMEOUT_MS);
        add_notice_wait(expiries_ms.fold(last_deadline_ms, u64::max)) + receipt_ms.unwrap_or(0)
    }

    fn get_max_step_ms(&self) -> u64 {
        self.setup.latency_ms.end() + 2 * self.setup.max_disk_delay_ms
    }
}
