//! The requests of direct admission, from their arrival at a validator until its response.

use rand::RngExt;
use zkpot_consensus::{Event, Refusal, RequestId, Response};
use zkpot_ledger::{DirectRequest, Progress, TransactionId};

use super::banks::Caller;
use super::intake::Arrival;
use super::{Cluster, Input};
use crate::adversary::Interception;
use crate::{HostIndex, Violation};

/// Distinguishes the ids of direct requests from those of requests to a gateway.
const FIRST_DIRECT_REQUEST_ID: RequestId = 1 << 32;

/// One direct request that reached a running process.
pub(super) struct DirectLog {
    pub host: HostIndex,
    pub boot_count: u32,
    pub request: DirectRequest,
    pub transaction_id: TransactionId,
    /// `None` if the adversary sent it.
    pub caller: Option<Caller>,
    /// That of its notice, if it is an attempt that has one.
    pub arrival: Arrival,
    /// Whether it is an attempt, and the host was then in a healthy quorum that could admit it.
    pub is_host_ready: bool,
    /// Whether it is a valid attempt that such a host got well inside the round.
    is_receipt_owed: bool,
    /// When it left the host's queue.
    passed_at_ms: Option<u64>,
    /// Whether it has left that queue, and the host's `Closed` must wait for it.
    pub is_accepted: bool,
    is_answered_on_arrival: bool,
    pub is_answered: bool,
}

/// Returns the index of the [`DirectLog`] of `request_id`, unless it is a request to a gateway.
pub(super) fn find_direct_index(request_id: RequestId) -> Option<usize> {
    request_id.checked_sub(FIRST_DIRECT_REQUEST_ID).map(|index| index as usize)
}

impl Cluster {
    /// Delivers `request` to the running process of `host`.
    pub(super) fn deliver_direct_request(
        &mut self,
        host: HostIndex,
        request: DirectRequest,
        caller: Option<Caller>,
    ) -> Result<(), Violation> {
        let (index, round) = (self.direct_requests.len(), request.get_round());
        let request_id = FIRST_DIRECT_REQUEST_ID + index as RequestId;
        let transaction_id = request.get_transaction_id();
        let is_attempt = caller.is_some() && matches!(request, DirectRequest::Attempt { .. });
        let arrival = self.stamp_request((host, round), request_id, caller, is_attempt);
        let log = DirectLog {
            host,
            boot_count: self.hosts[host].boot_count,
            request: request.clone(),
            transaction_id,
            caller,
            arrival,
            is_host_ready: is_attempt && arrival.is_host_ready,
            is_receipt_owed: is_attempt
                && arrival.is_host_obliged
                && self.monitor.is_admissible(transaction_id),
            passed_at_ms: None,
            is_accepted: false,
            is_answered_on_arrival: false,
            is_answered: false,
        };
        self.direct_requests.push(log);
        let interception = (self.hosts[host].is_byzantine)
            .then(|| self.adversary.intercept_request(host, &request, &mut self.monitor));
        let Some(interception) = interception.flatten() else {
            let event = Box::new(Event::Direct { request_id, request });
            return self.queue_in_intake(host, Input::Request(request_id, event));
        };
        if let Some(process) = &mut self.hosts[host].process {
            process.intake.unread_requests.remove(&request_id);
        }
        match interception {
            Interception::Silence => Ok(()),
            Interception::Lie(response) => self.handle_direct_response(index, *response),
        }
    }

    /// Notes that request `index` has left its host's queue.
    pub(super) fn record_passed_request(&mut self, index: usize) {
        let log = &mut self.direct_requests[index];
        // A host that has closed still votes on a peer's claim, but promises nothing (rule A1).
        let has_closed = self.monitor.list_closed_hosts(log.request.get_round()).contains(log.host);
        log.is_accepted = log.arrival.was_round_open || !has_closed;
        log.passed_at_ms = Some(self.queue.get_time_ms());
    }

    pub(super) fn handle_direct_response(
        &mut self,
        index: usize,
        response: Response,
    ) -> Result<(), Violation> {
        let log = &mut self.direct_requests[index];
        let (host, caller) = (log.host, log.caller);
        if std::mem::replace(&mut log.is_answered, true) {
            return Err(Violation::InvalidEffect { host, cause: "it answered a request twice" });
        }
        log.is_answered_on_arrival = log.passed_at_ms == Some(self.queue.get_time_ms());
        // An open round owes its record even a request that found it sealed after the host's queue.
        let is_refused =
            matches!(&response, Response::Refused(r) if !matches!(r, Refusal::Sealed { .. }));
        let is_vote = matches!(response, Response::Progress(Progress::Vote { .. }));
        log.is_accepted &=
            !log.is_answered_on_arrival || is_vote || log.arrival.was_round_open && !is_refused;
        if !self.hosts[host].is_byzantine {
            self.check_direct_response(index, &response)?;
        }
        if let Some(caller) = caller {
            self.send_answer(host, caller, response);
        }
        Ok(())
    }

    /// Tells some banks that the process of `host` has ended. A power loss closes no connection.
    pub(super) fn reset_bank_connections(&mut self, host: HostIndex) {
        let logs = self.direct_requests.iter().filter(|log| log.host == host && !log.is_answered);
        let logs = logs.filter(|log| log.boot_count == self.hosts[host].boot_count);
        for caller in logs.filter_map(|log| log.caller).collect::<Vec<_>>() {
            if self.random.random() {
                self.reset_connection(host, caller);
            }
        }
    }

    /// Returns whether any validator got the transaction `id` on time, or can claim so (rule A1).
    fn may_be_on_time(&self, id: TransactionId) -> bool {
        let direct =
            self.direct_requests.iter().map(|l| (l.transaction_id, l.arrival.is_before_deadline));
        let others =
            self.requests.iter().map(|l| (l.attempt.attempt.transaction_id, l.is_before_deadline));
        direct.chain(others).any(|request| request == (id, true))
            || !self.setup.byzantine.is_empty()
    }

    fn check_direct_response(
        &mut self,
        index: usize,
        response: &Response,
    ) -> Result<(), Violation> {
        let log = &self.direct_requests[index];
        let (host, id) = (log.host, log.transaction_id);
        let reject = |cause| Err(Violation::InvalidEffect { host, cause });
        let (DirectRequest::Attempt { attempt, transaction, .. }, Some(_)) =
            (&log.request, log.caller)
        else {
            if matches!(response, Response::Progress(Progress::Vote { .. })) {
                return reject("it gave a direct vote to a poll or to a replayed request");
            }
            return self.monitor.observe_response(host, id, None, response);
        };
        if matches!(response, Response::Refused(Refusal::Late { .. }))
            && !log.is_answered_on_arrival
        {
            return reject("it refused as late an attempt that it had accepted");
        }
        if matches!(response, Response::Progress(Progress::Vote { .. })) && !self.may_be_on_time(id)
        {
            return reject(
                "it gave a direct vote although no validator got a request before the deadline",
            );
        }
        if log.is_receipt_owed && matches!(response, Response::Refused(_)) {
            self.check_denial(host, transaction.get_header(), log.arrival.time_ms, response)?;
        }
        self.monitor.observe_response(host, id, Some(attempt.attempt.compute_id()), response)
    }
}
