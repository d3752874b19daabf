//! A machine's API: one worker of finite speed for handshakes and requests, behind the kernel's
//! stamps (rule A1).

use std::collections::BTreeMap;

use zkpot_client::admission::Reply;
use zkpot_consensus::{RequestId, Timestamp};
use zkpot_ledger::Round;

use super::banks::Caller;
use super::{Cluster, Input};
use crate::{Counter, HostIndex, Violation};

/// The stamp of a notice or request, and the state of the cluster when the kernel received that.
#[derive(Clone, Copy, Debug)]
pub(super) struct Arrival {
    pub stamp: Timestamp,
    pub time_ms: u64,
    /// Whether it was before the deadline, by any clock that the host can believe in.
    pub is_before_deadline: bool,
    /// Whether the host was in a healthy quorum that could admit transactions of the round.
    pub is_host_ready: bool,
    /// Whether it was also well inside the round.
    pub is_host_obliged: bool,
    /// Whether no quorum could have closed the round.
    pub was_round_open: bool,
}

/// What one process has received, and not yet queued for its replica.
#[derive(Default)]
pub(super) struct Intake {
    /// The latest probe of each bank process, until its next request or the end of its connection.
    notices: BTreeMap<usize, (Caller, Arrival)>,
    pub unread_requests: BTreeMap<RequestId, Timestamp>,
}

impl Intake {
    pub fn list_stamps(&self) -> impl Iterator<Item = Timestamp> {
        let notices = self.notices.values().map(|(_, arrival)| arrival.stamp);
        notices.chain(self.unread_requests.values().copied())
    }

    /// Removes the notice of the probe `caller`, and returns its arrival if it was still unused.
    pub fn remove_notice(&mut self, caller: Caller) -> Option<Arrival> {
        let index = caller.process_index;
        self.notices.get(&index).filter(|(probe, _)| *probe == caller)?;
        self.notices.remove(&index).map(|(_, arrival)| arrival)
    }
}

impl Cluster {
    pub(super) fn receive_probe(
        &mut self,
        host: HostIndex,
        caller: Caller,
    ) -> Result<(), Violation> {
        let arrival = self.observe_arrival(host, self.banks[caller.process_index].submission.round);
        if let Some(process) = &mut self.hosts[host].process {
            let replaced = process.intake.notices.insert(caller.process_index, (caller, arrival));
            self.notice_periods_ms
                .extend(replaced.map(|(_, start)| start.time_ms..arrival.time_ms));
        }
        self.queue_in_intake(host, Input::Probe(caller))
    }

    /// Completes the handshake of `caller`, from which on its bank has limited time for the attempt.
    pub(super) fn answer_probe(&mut self, host: HostIndex, caller: Caller) {
        self.send_reply(host, caller, Ok(Reply::Reachable));
        let timeout_ms = self.setup.parameters.seal_delay.as_millis() as u64;
        let input = Input::NoticeEnded { caller, is_timeout: true };
        let task = super::Task::Input(host, self.hosts[host].boot_count, input);
        self.queue.push_after(timeout_ms, task);
    }

    /// Closes the connection to `host` that has the notice of the probe `caller`.
    pub(super) fn close_probe(&mut self, host: HostIndex, caller: Caller) {
        // The close follows whatever the bank has sent.
        let delay_ms = *self.setup.bank_latency_ms.end();
        let input = Input::NoticeEnded { caller, is_timeout: false };
        let task = super::Task::Input(host, self.hosts[host].boot_count, input);
        self.queue.push_after(delay_ms, task);
    }

    /// Returns the arrival of the request `request_id`, which uses up the notice of `caller`.
    pub(super) fn stamp_request(
        &mut self,
        (host, round): (HostIndex, Round),
        request_id: RequestId,
        caller: Option<Caller>,
        is_attempt: bool,
    ) -> Arrival {
        let own_arrival = self.observe_arrival(host, round);
        let Some(process) = &mut self.hosts[host].process else { return own_arrival };
        let notice = caller.and_then(|caller| process.intake.notices.remove(&caller.process_index));
        let arrival = notice.filter(|_| is_attempt).map_or(own_arrival, |(_, arrival)| arrival);
        process.intake.unread_requests.insert(request_id, arrival.stamp);
        let is_decided_by_notice = arrival.is_before_deadline && !own_arrival.is_before_deadline;
        self.monitor.coverage.increment_if(Counter::OnTimeByNotice, is_decided_by_notice);
        self.notice_periods_ms.extend(notice.map(|(_, start)| start.time_ms..own_arrival.time_ms));
        arrival
    }

    /// Delivers `input` once the API has processed everything that arrived before.
    pub(super) fn queue_in_intake(
        &mut self,
        index: HostIndex,
        input: Input,
    ) -> Result<(), Violation> {
        let (now_ms, host) = (self.queue.get_time_ms(), &mut self.hosts[index]);
        if host.intake_cost_ms == 0 && host.intake_busy_until_ms < now_ms {
            let boot_count = host.boot_count;
            return self.deliver(index, boot_count, input);
        }
        self.monitor
            .coverage
            .increment_if(Counter::IntakeQueued, host.intake_busy_until_ms > now_ms);
        host.intake_busy_until_ms = host.intake_busy_until_ms.max(now_ms) + host.intake_cost_ms;
        let delay_ms = host.intake_busy_until_ms - now_ms;
        self.schedule_input(delay_ms, index, input);
        Ok(())
    }

    fn observe_arrival(&self, host: HostIndex, round: Round) -> Arrival {
        let time_ms = self.get_time_ms();
        // A stamp that waits during a jump is dated by whatever the clock is set to next.
        let is_undetermined = time_ms < self.hosts[host].jump_adopted_at_ms;
        Arrival {
            stamp: self.hosts[host].read_clocks(time_ms),
            time_ms,
            is_before_deadline: is_undetermined || self.is_before_deadline(host, round),
            is_host_ready: self.list_ready_hosts(round).contains(host),
            is_host_obliged: self.list_obliged_gateways(round).contains(host),
            was_round_open: self.monitor.get_round(round).is_some_and(|log| {
                !log.is_quorum(self.monitor.list_closed_hosts(round) | self.setup.byzantine)
            }),
        }
    }
}
