//! A machine's API: one worker of finite speed for handshakes and requests, behind the kernel's
//! stamps (rule A1).

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use zkpot_consensus::{MAX_CLIENT_WAIT, RequestId, Timestamp};
use zkpot_ledger::{BatchRequest, Round};
use zkpot_submission::Event;

use super::connections::Connection;
use super::obligations::VOTE_TIMEOUT_MS;
use super::{Cluster, Input, Task};
use crate::{Counter, HostIndex, Violation};

/// How long a validator keeps a notice after the handshake, if no request follows. Under rules version 4 it
/// waits for [`VOTE_TIMEOUT_MS`], and keeps the stamp beyond that.
const NOTICE_TIMEOUT_MS: u64 = 2_000;

/// The stamp of a notice or request, and the state of the cluster when the kernel received that.
#[derive(Clone, Copy, Debug)]
pub(super) struct Arrival {
    pub stamp: Timestamp,
    pub time_ms: u64,
    /// Whether `stamp` is before the deadline.
    is_before_deadline: bool,
    /// Whether the host was in a healthy quorum that could admit transactions of the round.
    pub is_host_ready: bool,
    /// Whether it was also well inside the round.
    pub is_host_obliged: bool,
    /// Whether no quorum could have closed the round.
    pub was_round_open: bool,
}

/// What one process has received, and not yet queued for its replica.
#[derive(Default)]
pub(super) struct ApiQueue {
    /// The notice of each connection, until its next request, its timeout or its end.
    pub notices: BTreeMap<Connection, Arrival>,
    /// Those that have timed out, and still stamp their requests.
    pub lasting_notices: BTreeMap<Connection, Arrival>,
    pub unread_requests: BTreeMap<RequestId, Timestamp>,
    /// From when until when each handshake and request waits for the worker, or a relay for its own.
    waits_ms: Vec<Range<u64>>,
}

impl ApiQueue {
    pub fn record_wait(&mut self, period_ms: Range<u64>) {
        self.waits_ms.push(period_ms);
    }

    /// Returns the longest wait within the last [`MAX_CLIENT_WAIT`] (rule S8).
    pub fn measure_recent_wait(&mut self, now_ms: u64) -> Duration {
        let max_age_ms = MAX_CLIENT_WAIT.as_millis() as u64;
        self.waits_ms.retain(|wait| wait.end + max_age_ms >= now_ms);
        let waits_ms = self.waits_ms.iter().map(|wait| wait.end.min(now_ms) - wait.start);
        Duration::from_millis(waits_ms.max().unwrap_or(0))
    }

    pub fn list_stamps(&self) -> impl Iterator<Item = Timestamp> {
        let notices = self.notices.values().map(|arrival| arrival.stamp);
        notices.chain(self.unread_requests.values().copied())
    }
}

impl Cluster {
    pub(super) fn receive_opening(
        &mut self,
        connection: Connection,
        has_notice: bool,
        has_handshake: bool,
    ) -> Result<(), Violation> {
        let Connection { process_index, host, .. } = connection;
        let arrival = self.observe_arrival(host, self.submitters[process_index].submission.round);
        if let Some(process) = self.hosts[host].process.as_mut().filter(|_| has_notice) {
            process.api_queue.notices.insert(connection, arrival);
        }
        if has_handshake {
            return self.queue_in_api(host, Input::Handshake(connection));
        }
        self.schedule_notice_end(connection, true);
        Ok(())
    }

    /// Completes the handshake of `connection`, from which on its bank has limited time for the request.
    pub(super) fn answer_handshake(&mut self, connection: Connection) {
        self.transmit_to_bank(connection, Event::Connected);
        self.schedule_notice_end(connection, true);
    }

    pub(super) fn is_notice_lasting(&self, connection: Connection) -> bool {
        let committee =
            self.get_committee(self.submitters[connection.process_index].submission.round);
        committee.is_some_and(|committee| committee.get_configuration().has_version_4_rules())
    }

    /// Ends the notice of `connection` at its timeout, or else now.
    pub(super) fn schedule_notice_end(&mut self, connection: Connection, is_timeout: bool) {
        let (host, input) = (connection.host, Input::NoticeEnded { connection, is_timeout });
        let timeout_ms =
            if self.is_notice_lasting(connection) { VOTE_TIMEOUT_MS } else { NOTICE_TIMEOUT_MS };
        let delay_ms = if is_timeout { timeout_ms } else { 0 };
        self.queue.push_after(delay_ms, Task::Input(host, self.hosts[host].boot_count, input));
    }

    /// Returns the arrival of `request`, which uses up the notice of its `connection`.
    pub(super) fn stamp_request(
        &mut self,
        host: HostIndex,
        request_id: RequestId,
        request: &BatchRequest,
        connection: Option<Connection>,
    ) -> Arrival {
        let own_arrival = self.observe_arrival(host, request.get_round());
        let Some(process) = &mut self.hosts[host].process else { return own_arrival };
        let connection = connection.filter(|_| !matches!(request, BatchRequest::Intent(_)));
        let notice =
            connection.and_then(|connection| process.api_queue.notices.remove(&connection));
        let is_vote = matches!(request, BatchRequest::Vote(_));
        // The round has stopped waiting for such a request, so it is owed nothing.
        let lasting = connection
            .and_then(|connection| process.api_queue.lasting_notices.remove(&connection))
            .filter(|arrival| arrival.is_before_deadline && !own_arrival.is_before_deadline)
            .map(|arrival| Arrival { is_host_ready: false, is_host_obliged: false, ..arrival });
        let arrival = notice.or(lasting).filter(|_| is_vote).unwrap_or(own_arrival);
        process.api_queue.unread_requests.insert(request_id, arrival.stamp);
        let is_decided_by_notice = arrival.is_before_deadline && !own_arrival.is_before_deadline;
        self.monitor.coverage.increment_if(Counter::OnTimeByNotice, is_decided_by_notice);
        self.notice_periods_ms.extend(notice.map(|start| start.time_ms..own_arrival.time_ms));
        arrival
    }

    /// Delivers `input` once the API has processed everything that arrived before.
    pub(super) fn queue_in_api(&mut self, index: HostIndex, input: Input) -> Result<(), Violation> {
        let (now_ms, host) = (self.queue.get_time_ms(), &mut self.hosts[index]);
        if host.api_cost_ms == 0 && host.api_busy_until_ms < now_ms {
            let boot_count = host.boot_count;
            return self.deliver(index, boot_count, input);
        }
        self.monitor.coverage.increment_if(Counter::ApiQueued, host.api_busy_until_ms > now_ms);
        host.api_busy_until_ms = host.api_busy_until_ms.max(now_ms) + host.api_cost_ms;
        let delay_ms = host.api_busy_until_ms - now_ms;
        if let Some(process) = &mut host.process {
            process.api_queue.record_wait(now_ms..host.api_busy_until_ms);
        }
        self.schedule_input(delay_ms, index, input);
        Ok(())
    }

    fn observe_arrival(&self, host: HostIndex, round: Round) -> Arrival {
        let time_ms = self.get_time_ms();
        let stamp = self.hosts[host].read_clocks(time_ms);
        Arrival {
            stamp,
            time_ms,
            is_before_deadline: stamp.wall_ms < self.genesis.timing.get_deadline_ms(round),
            is_host_ready: self.list_ready_hosts(round).contains(host),
            is_host_obliged: self.list_obliged_hosts(round).contains(host),
            was_round_open: self.monitor.get_round(round).is_some_and(|log| {
                !log.is_quorum(self.monitor.list_closed_hosts(round) | self.setup.byzantine)
            }),
        }
    }
}
