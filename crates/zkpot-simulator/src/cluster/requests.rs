//! A client's request, from its arrival at a validator until its final response.

use zkpot_consensus::{Event, Refusal, RequestId, Response, Timestamp};
use zkpot_ledger::{DirectRequest, Progress, TransactionId};
use zkpot_submission::RequestKind;

use super::api_queue::Arrival;
use super::connections::Connection;
use super::host::Process;
use super::{Cluster, Input};
use crate::adversary::Interception;
use crate::consortium::HOLDOUT_DIGEST;
use crate::{HostIndex, Transport, Violation};

/// The most requests for one transaction that a validator lets wait for the verdict.
const MAX_WAITING_REQUEST_COUNT: usize = 4;

/// Who sent a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    Bank(Connection),
    /// The adversary, with the key of the transaction's sender.
    Collusion,
    /// The adversary, without that key.
    Replay,
}

impl Origin {
    pub fn get_connection(self) -> Option<Connection> {
        if let Self::Bank(connection) = self { Some(connection) } else { None }
    }
}

/// One request that reached a running process. Its [`RequestId`] is its index.
pub(super) struct RequestLog {
    pub host: HostIndex,
    pub boot_count: u32,
    pub request: DirectRequest,
    pub transaction_id: TransactionId,
    pub origin: Origin,
    is_on_stream: bool,
    /// That of its notice, if it is a vote request that has one.
    pub arrival: Arrival,
    /// When it left the host's queue.
    pub passed_at_ms: Option<u64>,
    /// Whether it has left that queue, and the host's `Closed` must wait for it.
    pub is_accepted: bool,
    /// Whether a jump that was pending then could put it after the deadline, or into its round.
    depends_on_jump: bool,
    /// When it last got a vote.
    pub voted_at_ms: Option<u64>,
    pub is_answered: bool,
}

impl RequestLog {
    /// Returns whether it is a vote request of bank process `index` to a host in a ready quorum.
    pub fn is_vote_request_to_ready_host(&self, index: usize) -> bool {
        self.origin.get_connection().is_some_and(|connection| connection.process_index == index)
            && matches!(self.request, DirectRequest::Vote(_))
            && self.arrival.is_host_ready
    }
}

impl Cluster {
    /// Delivers `request` to the process of `host`, if that is running.
    pub(super) fn deliver_request(
        &mut self,
        host: HostIndex,
        request: DirectRequest,
        origin: Origin,
    ) -> Result<(), Violation> {
        if self.hosts[host].process.is_none() {
            return Ok(());
        }
        let (request_id, transaction_id) =
            (self.requests.len() as RequestId, request.get_transaction_id());
        let arrival = self.stamp_request(host, request_id, &request, origin.get_connection());
        let stream_id = match origin {
            Origin::Bank(Connection { process_index, stream_id, .. }) => {
                (self.banks[process_index].submission.transport != Transport::Http)
                    .then_some(stream_id)
            }
            Origin::Collusion | Origin::Replay => Some(self.allocate_stream_id()),
        };
        self.requests.push(RequestLog {
            host,
            boot_count: self.hosts[host].boot_count,
            request: request.clone(),
            transaction_id,
            origin,
            is_on_stream: stream_id.is_some(),
            arrival,
            passed_at_ms: None,
            is_accepted: false,
            depends_on_jump: false,
            voted_at_ms: None,
            is_answered: false,
        });
        let interception = (self.hosts[host].is_byzantine)
            .then(|| self.adversary.intercept_request(host, &request, &mut self.monitor));
        let Some(interception) = interception.flatten() else {
            let event = Box::new(Event::Request { request_id, request, stream_id });
            return self.queue_in_api(host, Input::Request(request_id, event));
        };
        if let Some(process) = &mut self.hosts[host].process {
            process.api_queue.unread_requests.remove(&request_id);
        }
        match interception {
            Interception::Silence => Ok(()),
            Interception::Answer(response) => self.handle_response(request_id, *response),
        }
    }

    /// Notes that a request has left its host's queue.
    pub(super) fn record_passed_request(&mut self, request_id: RequestId) {
        let log = &mut self.requests[request_id as usize];
        // A host that has closed still votes, but promises nothing.
        let has_closed = self.monitor.list_closed_hosts(log.request.get_round()).contains(log.host);
        log.is_accepted = log.arrival.was_round_open || !has_closed;
        log.passed_at_ms = Some(self.queue.get_time_ms());
        if let Some(Process { adopted_clock, .. }) = &self.hosts[log.host].process {
            let (timing, round, stamp) =
                (self.genesis.timing, log.request.get_round(), log.arrival.stamp);
            let rounds =
                [adopted_clock.date_stamp(stamp), stamp.wall_ms].map(|ms| timing.get_round_at(ms));
            log.depends_on_jump = adopted_clock.is_jumping()
                && (rounds[1] > round || rounds[0] < round && rounds[1] == round);
        }
        self.observe_punctuality(request_id as usize);
    }

    /// Notes that the replica of `host` has got `reading`.
    pub(super) fn observe_clock_reading(&mut self, host: HostIndex, reading: Timestamp) {
        let (now_ms, boot_count) = (self.get_time_ms(), self.hosts[host].boot_count);
        let Some(process) = &mut self.hosts[host].process else { return };
        if process.adopted_clock.observe_reading(reading, now_ms) {
            for index in 0..self.requests.len() {
                let log = &self.requests[index];
                if (log.host, log.boot_count) == (host, boot_count)
                    && log.passed_at_ms.is_some()
                    && !log.is_answered
                {
                    self.observe_punctuality(index);
                }
            }
        }
    }

    /// Tells the monitor how late request `index` is by the clock that its host has adopted. During a
    /// jump, the request must also be on time by its stamp (rule W3).
    fn observe_punctuality(&mut self, index: usize) {
        let log = &self.requests[index];
        if let Some(Process { adopted_clock, .. }) = &self.hosts[log.host].process
            && matches!(log.request, DirectRequest::Vote(_))
            && log.origin != Origin::Replay
        {
            let min_ms = if adopted_clock.is_jumping() { log.arrival.stamp.wall_ms } else { 0 };
            let wall_ms = adopted_clock.date_stamp(log.arrival.stamp).max(min_ms);
            let deadline_ms = self.genesis.timing.get_deadline_ms(log.request.get_round());
            let lateness_ms = wall_ms.checked_sub(deadline_ms);
            self.monitor.observe_arrival(log.host, log.transaction_id, lateness_ms);
        }
    }

    pub(super) fn handle_response(
        &mut self,
        request_id: RequestId,
        response: Response,
    ) -> Result<(), Violation> {
        let (index, now_ms) = (request_id as usize, self.get_time_ms());
        self.check_response_order(index, &response)?;
        if !self.hosts[self.requests[index].host].is_byzantine {
            self.check_response(index, &response)?;
        }
        let log = &self.requests[index];
        if let Origin::Bank(connection) = log.origin
            && response == Response::Refused(Refusal::Overloaded)
            && !self.hosts[log.host].is_byzantine
        {
            self.banks[connection.process_index].is_displaced |= self.is_displaced(log);
        }
        let log = &mut self.requests[index];
        // An open round owes its record even a request that found it sealed after the host's queue.
        let is_refused =
            matches!(&response, Response::Refused(r) if !matches!(r, Refusal::Sealed { .. }));
        log.is_accepted &= log.passed_at_ms != Some(now_ms)
            || is_vote(&response)
            || log.arrival.was_round_open && !is_refused;
        log.voted_at_ms = is_vote(&response).then_some(now_ms).or(log.voted_at_ms);
        log.is_answered = response.is_final();
        match (log.origin, RequestKind::from_request(&log.request)) {
            (Origin::Bank(connection), Some(kind)) => {
                self.send_response(connection, kind, response)
            }
            (Origin::Collusion, _) => {
                self.adversary.observe_response(&log.request, &response, &mut self.monitor)
            }
            _ => {}
        }
        Ok(())
    }

    fn check_response_order(&self, index: usize, response: &Response) -> Result<(), Violation> {
        let log = &self.requests[index];
        let reject = |cause| Err(Violation::InvalidEffect { host: log.host, cause });
        if log.is_answered || log.voted_at_ms.is_some() && !response.is_final() {
            return reject("it answered a request twice");
        }
        let needs_stream = !response.is_final() || *response == Response::Superseded;
        if needs_stream && !log.is_on_stream && !self.hosts[log.host].is_byzantine {
            return reject("it answered over HTTP with a response that only a stream can carry");
        }
        Ok(())
    }

    /// Returns whether the sender has sent more requests for the transaction than the host keeps.
    fn is_displaced(&self, log: &RequestLog) -> bool {
        let is_duplicate = |other: &&RequestLog| {
            (other.host, other.transaction_id) == (log.host, log.transaction_id)
                && other.origin != Origin::Replay
                && matches!(other.request, DirectRequest::Vote(_))
        };
        self.requests.iter().filter(is_duplicate).count() > MAX_WAITING_REQUEST_COUNT
    }

    /// Returns whether the host has waited for a jump of its clock since it got the request, and the
    /// request is late by the adopted clock or a quorum's `Closed` (rule W3).
    fn may_be_deferred(&self, log: &RequestLog) -> bool {
        let deadline_ms = self.genesis.timing.get_deadline_ms(log.request.get_round());
        let (Some(process), Some(passed_at_ms)) = (&self.hosts[log.host].process, log.passed_at_ms)
        else {
            return false;
        };
        let (clock, Arrival { stamp, was_round_open, .. }) = (&process.adopted_clock, log.arrival);
        clock.has_jumped_throughout(passed_at_ms, self.get_time_ms())
            && log.depends_on_jump
            && (clock.date_stamp(stamp) >= deadline_ms || !was_round_open)
            && log.voted_at_ms.is_none()
    }

    fn check_response(&mut self, index: usize, response: &Response) -> Result<(), Violation> {
        let log = &self.requests[index];
        let host = log.host;
        let reject = |cause| Err(Violation::InvalidEffect { host, cause });
        let (DirectRequest::Vote(request), false) = (&log.request, log.origin == Origin::Replay)
        else {
            if is_vote(response) {
                return reject("it gave a vote that the bank had not requested from it");
            }
            return self.monitor.observe_response(host, response);
        };
        let header = request.transaction.get_header();
        if matches!(response, Response::Refused(Refusal::Late { .. }))
            && log.passed_at_ms != Some(self.queue.get_time_ms())
            && !self.may_be_deferred(log)
        {
            return reject("it refused as late a request that it had accepted");
        }
        let needs_holdout = header.body.get_required_benchmark() == Some(HOLDOUT_DIGEST);
        if is_vote(response) && needs_holdout && !self.hosts[host].has_holdout_rows {
            return reject("it voted without the benchmark");
        }
        if let (Origin::Bank(connection), Response::Refused(_)) = (log.origin, response)
            && log.arrival.is_host_obliged
            && !(*response == Response::Refused(Refusal::Overloaded) && self.is_displaced(log))
            && self.monitor.is_admissible(log.transaction_id)
        {
            self.check_denial(
                host,
                &self.banks[connection.process_index],
                log.arrival.time_ms,
                response,
            )?;
        }
        self.monitor.observe_response(host, response)
    }
}

fn is_vote(response: &Response) -> bool {
    matches!(response, Response::Progress(Progress::Vote { .. } | Progress::UnverifiedVote { .. }))
}
