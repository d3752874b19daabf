//! When a healthy quorum owes a transaction its receipt, and which backlog excuses it.

use zkpot_api::{ApiError, ErrorCode};
use zkpot_consensus::{MAX_CLIENT_WAIT, Refusal};
use zkpot_ledger::{Header, RELAY_TIMEOUT, Round, Threshold, TransactionId, VOTE_TIMEOUT};

use super::connections::Origin;
use super::requests::RequestLog;
use super::{BankProcess, Cluster};
use crate::consortium::HOLDOUT_DIGEST;
use crate::{BankFault, Encoding, HostIndex, HostSet, Submission, Transport, Violation};

/// How long after a fault or a recovery a validator may still be suspected or slow.
const SETTLING_TIME_MS: u64 = 2_000;
/// A validator owes a vote until this long before the deadline.
const ROUND_MARGIN_MS: u64 = 200;
/// Bounds the writes and round trips between the last verdict and the admission.
const ADMISSION_MARGIN_MS: u64 = 1_000;
/// A submission is on time if it starts this long before the deadline, and also
/// [`ON_TIME_ROUND_TRIP_COUNT`] of the bank's round trips.
const ON_TIME_MARGIN_MS: u64 = 400;
const ON_TIME_ROUND_TRIP_COUNT: u64 = 4;
pub(super) const VOTE_TIMEOUT_MS: u64 = VOTE_TIMEOUT.as_millis() as u64;
/// How long after the deadline, or after its start, a submitter may still wait to repair a relay.
pub(super) const MAX_REPAIR_WAIT_MS: u64 = 4_000;

/// Why a bank that reaches a ready quorum must get its receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Obligation {
    OnTimeAtQuorum,
    /// It is on time at f + 1 validators.
    OnTimeWithWitnesses,
    /// The votes of a quorum for an earlier process still keep the round open.
    OpenVotes,
}

impl Cluster {
    /// Returns why `submission` of the transaction `id`, if it is valid and starts now, must be saved.
    pub(super) fn find_obligation(
        &self,
        submission: &Submission,
        id: TransactionId,
    ) -> Option<Obligation> {
        let Submission { round, reachable, retry_timeout, .. } = *submission;
        let (log, now_ms) = (self.monitor.get_round(round)?, self.get_time_ms());
        let ready = self.list_ready_hosts(round) & reachable;
        let margin_ms = self.get_on_time_margin_ms() + self.compute_update_delay_ms(submission);
        let open = self.list_open_hosts(round, margin_ms) & reachable;
        if submission.knows_only_genesis
            && (open & HostSet::of(0..self.setup.validator_count)).is_empty()
        {
            return None;
        }
        // A bank that does not retry misses the validators whose clocks have not opened the round.
        let is_contacted = |&host: &HostIndex| {
            let time_ms = now_ms.saturating_add_signed(self.hosts[host].clock_offset_ms);
            retry_timeout.is_none() || self.get_round_at(time_ms) >= round
        };
        let contacted = HostSet::of(ready.iter().filter(is_contacted));
        if log.is_quorum(open) {
            Some(Obligation::OnTimeAtQuorum)
        } else if log.has_reached(Threshold::OneCorrect, open)
            && self.can_use_witnesses(round, contacted)
        {
            Some(Obligation::OnTimeWithWitnesses)
        } else {
            let voters = self.list_open_voters(round, id, margin_ms + submission.upload_delay_ms);
            log.is_quorum(voters & ready).then_some(Obligation::OpenVotes)
        }
    }

    /// Returns whether `hosts` are a quorum in which those that have closed wait for the others'
    /// admissions (rule S2).
    pub(super) fn can_use_witnesses(&self, round: Round, hosts: HostSet) -> bool {
        self.monitor.get_round(round).is_some_and(|log| log.is_quorum(hosts))
    }

    /// Returns the hosts whose vote for `id` keeps `round` open for `duration_ms` more.
    fn list_open_voters(&self, round: Round, id: TransactionId, duration_ms: u64) -> HostSet {
        let logs = self.requests.iter();
        // A colluding bank's own withdrawal counts, but none that a validator forges or replays.
        let is_withdrawal =
            |log: &RequestLog| log.is_withdrawal(id) && log.origin != Origin::Replay;
        let is_open = |log: &&RequestLog| {
            let voted_at_ms = log.find_member(id).and_then(|member| member.voted_at_ms);
            log.arrival.is_host_obliged
                && voted_at_ms.is_some_and(|time_ms| {
                    time_ms + VOTE_TIMEOUT_MS > self.get_time_ms() + duration_ms
                })
        };
        if logs.clone().any(is_withdrawal) {
            return HostSet::EMPTY;
        }
        HostSet::of(logs.filter(is_open).map(|log| log.host))
            - self.monitor.list_early_closed_hosts(round)
    }

    pub(super) fn get_on_time_margin_ms(&self) -> u64 {
        ON_TIME_MARGIN_MS.max(ON_TIME_ROUND_TRIP_COUNT * 2 * self.setup.bank_latency_ms.end())
    }

    /// Bounds the time of a receipt without a backlog: the handshake, the votes and the acks.
    pub(super) fn compute_max_receipt_ms(
        &self,
        submission: &Submission,
        needs_witnesses: bool,
    ) -> u64 {
        let has_handshake = submission.transport != Transport::LastingStream;
        u64::from(has_handshake) * 2 * self.setup.bank_latency_ms.end()
            + self.compute_update_delay_ms(submission)
            + (1 + u64::from(needs_witnesses)) * self.compute_max_vote_ms(submission)
            + self.compute_max_request_ms()
    }

    /// Bounds the time until a response tells an outdated bank of its round's configuration.
    fn compute_update_delay_ms(&self, submission: &Submission) -> u64 {
        let committee =
            self.get_committee(submission.round).filter(|_| submission.knows_only_genesis);
        let is_outdated =
            committee.is_some_and(|c| c.get_configuration_hash() != self.genesis.get_hash());
        u64::from(is_outdated) * self.compute_max_vote_ms(submission)
    }

    pub(super) fn compute_max_vote_ms(&self, submission: &Submission) -> u64 {
        let relay_ms = u64::from(submission.relay.is_some()) * self.setup.latency_ms.end();
        submission.upload_delay_ms
            + relay_ms
            + self.compute_max_request_ms()
            + self.setup.max_verification_delay_ms
    }

    fn compute_max_request_ms(&self) -> u64 {
        let setup = &self.setup;
        2 * setup.bank_latency_ms.end() + setup.max_request_delay_ms + 2 * setup.max_disk_delay_ms
    }

    /// Returns the hosts that have been in a ready quorum since the deadline of `round` or earlier.
    pub(super) fn list_hosts_ready_at_deadline(&self, round: Round) -> HostSet {
        let deadline_ms = round * self.setup.round_duration_ms;
        self.list_settled_hosts(round, deadline_ms, |index| {
            let stored_at_ms = self.hosts[index].record_times_ms.get(&round.saturating_sub(2));
            // Rule W2 lets the clock of a new process close only some rounds.
            let start_delay_ms = self.setup.parameters.clock_jump_delay.as_millis() as u64;
            stored_at_ms.is_some_and(|time_ms| *time_ms < deadline_ms)
                && self.hosts[index]
                    .is_undisturbed_since(deadline_ms.saturating_sub(start_delay_ms))
        })
    }

    /// Returns the healthy members of `round` that can admit its transactions, if they are a quorum.
    pub(super) fn list_ready_hosts(&self, round: Round) -> HostSet {
        let benchmark = self.monitor.get_round(round).and_then(|log| log.context.get_benchmark());
        let is_holdout = benchmark.is_some_and(|benchmark| benchmark.digest == HOLDOUT_DIGEST);
        self.list_settled_hosts(round, self.get_time_ms(), |index| {
            self.monitor.get_host(index).stored_round + 2 >= round
                && (self.hosts[index].has_holdout_rows || !is_holdout)
        })
    }

    /// Returns the members of `round` that were healthy and settled at `time_ms` and that `is_selected`
    /// accepts, if they are a quorum.
    fn list_settled_hosts(
        &self,
        round: Round,
        time_ms: u64,
        is_selected: impl Fn(HostIndex) -> bool,
    ) -> HostSet {
        let (Some((healthy, since_ms)), Some(log)) = (self.healthy, self.monitor.get_round(round))
        else {
            return HostSet::EMPTY;
        };
        let is_settled = |&index: &HostIndex| {
            let recovered_at_ms =
                self.hosts[index].process.as_ref().and_then(|process| process.recovered_at_ms);
            recovered_at_ms
                .is_some_and(|start_ms| start_ms.max(since_ms) + SETTLING_TIME_MS < time_ms)
                && is_selected(index)
        };
        let hosts = HostSet::of((healthy & log.members).iter().filter(is_settled));
        if log.is_quorum(hosts) { hosts } else { HostSet::EMPTY }
    }

    /// Returns the hosts that owe a vote for any valid transaction of `round` that arrives now.
    pub(super) fn list_obliged_hosts(&self, round: Round) -> HostSet {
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

    /// Checks the `error` with which `host` has refused an on-time transaction.
    pub(super) fn check_denial(
        &self,
        host: HostIndex,
        bank: &BankProcess,
        sent_at_ms: u64,
        has_proof: bool,
        error: &ApiError,
    ) -> Result<(), Violation> {
        let (submission, header) = (&bank.submission, bank.transaction.get_header());
        let relay_ms = u64::from(self.may_need_repair(bank)) * RELAY_TIMEOUT.as_millis() as u64;
        let verdict_at_ms = sent_at_ms
            + self.compute_max_vote_ms(submission)
            + relay_ms
            + 2 * self.setup.bank_latency_ms.end();
        // Rule B5: a cancelled member is withdrawn, so the round does not wait for its pieces.
        let is_excused = (verdict_at_ms >= self.compute_earliest_cutoff_ms(header.round)
            || bank.is_cancelled && submission.relay.is_some()
            || !self.has_enough_witnesses(header))
            && *error == Refusal::Sealed { round: header.round }.into()
            || self.is_overloaded(header.round, sent_at_ms, ADMISSION_MARGIN_MS + relay_ms)
            || self.is_over_limit(header)
            || error.code == ErrorCode::MissingProof && !has_proof && self.may_need_repair(bank);
        if !is_excused || error.code == ErrorCode::Late {
            return Err(Violation::ReceiptDenied { host, id: bank.id, error: error.clone() });
        }
        Ok(())
    }

    /// Returns whether the transaction was on time at f + 1 ready hosts. Otherwise it is owed no receipt,
    /// and a quorum may seal without the others (rule S4).
    fn has_enough_witnesses(&self, header: &Header) -> bool {
        let Some(round) = self.monitor.get_round(header.round) else { return false };
        let (id, deadline_ms) = (header.compute_id(), round.context.get_deadline_ms());
        let on_time_ms = deadline_ms - self.setup.round_duration_ms..deadline_ms;
        let logs = self.requests.iter().filter(|log| {
            log.find_member(id).is_some()
                && log.arrival.is_host_ready
                && on_time_ms.contains(&log.arrival.stamp.wall_ms)
        });
        round.has_reached(Threshold::OneCorrect, HostSet::of(logs.map(|log| log.host)))
    }

    /// Returns whether the sender of `header` has sent more transactions than its round allows.
    pub(super) fn is_over_limit(&self, header: &Header) -> bool {
        self.monitor.sum_sender_weights(header) > self.setup.parameters.max_transactions_per_sender
    }

    /// Returns the largest offset of a healthy clock.
    pub(super) fn get_clock_error_ms(&self) -> u64 {
        let hosts = self.list_healthy_hosts().iter();
        hosts.map(|index| self.hosts[index].clock_offset_ms.unsigned_abs()).max().unwrap_or(0)
    }

    /// Returns whether the requests of `bank` can last until T + U, or a backlog in front of them until T + S.
    pub(super) fn is_out_of_time(&self, bank: &BankProcess, needs_witnesses: bool) -> bool {
        let BankProcess { ref submission, started_at_ms, .. } = *bank;
        let witness_ms = u64::from(needs_witnesses) * self.compute_max_vote_ms(submission);
        let receipt_at_ms =
            started_at_ms + self.compute_max_receipt_ms(submission, needs_witnesses);
        let (cutoff_ms, settlement_ms) = (
            self.compute_earliest_cutoff_ms(submission.round),
            self.compute_earliest_settlement_ms(submission.round),
        );
        // Rule S8: waits in validators move the cutoff, except for the time to announce them.
        let has_backlog = self.get_backlog_end_ms() > started_at_ms && cutoff_ms < settlement_ms;
        let repair_ms =
            if self.may_need_repair(bank) { self.compute_max_repair_ms(submission) } else { 0 };
        let upload_ms = u64::from(repair_ms > 0) * self.compute_max_vote_ms(submission);
        // Rule B7: from its fallback on, it needs no longer than a direct upload.
        let has_timely_fallback = bank
            .fallback_delay_ms
            .is_some_and(|delay_ms| receipt_at_ms + delay_ms + upload_ms < settlement_ms);
        let repair_ms = if has_timely_fallback { upload_ms } else { repair_ms };
        receipt_at_ms + upload_ms + u64::from(has_backlog) * MAX_CLIENT_WAIT.as_millis() as u64
            >= cutoff_ms
            || receipt_at_ms + repair_ms >= settlement_ms
            || self.is_overloaded(
                submission.round,
                started_at_ms,
                ADMISSION_MARGIN_MS + witness_ms + repair_ms,
            )
    }

    /// Returns whether `bank` may have to upload its relayed proof although a healthy quorum has relayed or
    /// will relay what it gets.
    pub(super) fn may_need_repair(&self, bank: &BankProcess) -> bool {
        let Submission { relay, round, knows_only_genesis, .. } = bank.submission;
        relay.is_some_and(|encoding| {
            encoding != Encoding::Correct
                || bank.submission.fault != BankFault::None
                || knows_only_genesis
                || !self.is_path_clear(bank)
                || !self.is_only_sender(bank)
                || self.may_lack_relay_quota(bank.transaction.get_header().sender, round)
        })
    }

    /// Bounds the time that a failed relay adds to a receipt (rules A10 and B7).
    pub(super) fn compute_max_repair_ms(&self, submission: &Submission) -> u64 {
        MAX_REPAIR_WAIT_MS + 2 * self.compute_max_vote_ms(submission)
    }

    /// Returns whether a backlog lasted beyond `sent_at_ms`, and its last verdict left less than
    /// `margin_ms` until T + S.
    fn is_overloaded(&self, round: Round, sent_at_ms: u64, margin_ms: u64) -> bool {
        let end_ms = self.get_backlog_end_ms();
        end_ms > sent_at_ms
            && end_ms + self.setup.max_verification_delay_ms + margin_ms
                >= self.compute_earliest_settlement_ms(round)
    }

    /// Returns T + U on the fastest healthy clock.
    fn compute_earliest_cutoff_ms(&self, round: Round) -> u64 {
        self.monitor.get_round(round).map_or(0, |log| {
            (log.get_deadline_ms() + log.get_submitter_timeout_ms())
                .saturating_sub(self.get_clock_error_ms())
        })
    }

    /// Returns T + S on the fastest healthy clock.
    fn compute_earliest_settlement_ms(&self, round: Round) -> u64 {
        self.monitor.get_round(round).map_or(0, |log| {
            (log.get_deadline_ms() + log.get_settlement_interval_ms())
                .saturating_sub(self.get_clock_error_ms())
        })
    }

    /// Returns until when any healthy verifier, API or relay service has been busy.
    pub(super) fn get_backlog_end_ms(&self) -> u64 {
        let hosts = self.list_healthy_hosts().iter();
        let hosts = hosts.map(|index| &self.hosts[index]);
        hosts
            .map(|host| {
                host.verifier_busy_until_ms
                    .max(host.api_busy_until_ms)
                    .max(host.relay_busy_until_ms)
            })
            .max()
            .unwrap_or(0)
    }
}
