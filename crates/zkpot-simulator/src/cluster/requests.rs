//! A client's request, from its arrival at a validator until its final response.

use zkpot_api::ErrorCode;
use zkpot_consensus::{Event, Refusal, RequestId, Response, Timestamp};
use zkpot_ledger::{
    BatchMember, BatchRequest, BatchVoteRequest, DirectRequest, Domain, Intent, MemberSet,
    RelayPlan, Signer, TransactionId, compute_hash,
};
use zkpot_submission::RequestKind;

use super::api_queue::Arrival;
use super::connections::{Connection, Origin};
use super::host::Process;
use super::{Cluster, Input};
use crate::adversary::Interception;
use crate::answer::{Answer, split_response};
use crate::consortium::HOLDOUT_DIGEST;
use crate::crypto::PlainSigner;
use crate::{Counter, HostIndex, Transport, Violation};

/// The most requests for one transaction that a validator lets wait for the verdict.
const MAX_WAITING_REQUEST_COUNT: usize = 4;

/// One request that reached a running process. Its [`RequestId`] is its index.
pub(super) struct RequestLog {
    pub host: HostIndex,
    pub boot_count: u32,
    pub request: BatchRequest,
    /// The members for which it may get a vote. Only a vote request has any.
    pub members: Vec<MemberLog>,
    pub origin: Origin,
    is_on_stream: bool,
    /// That of its notice, if it is a vote request that has one.
    pub arrival: Arrival,
    /// When it left the host's queue.
    pub passed_at_ms: Option<u64>,
    /// Whether a jump that was pending then could put it after the deadline, or into its round.
    depends_on_jump: bool,
    response_count: usize,
    pub is_answered: bool,
}

/// A member of a vote request, which its sender has authorized.
pub(super) struct MemberLog {
    pub index: usize,
    pub id: TransactionId,
    /// Whether its request has left the host's queue, and the host's `Closed` must wait for it.
    pub is_accepted: bool,
    /// When it last got a vote.
    pub voted_at_ms: Option<u64>,
    /// When it was last answered `missing_proof`.
    pub missed_at_ms: Option<u64>,
}

impl RequestLog {
    pub fn find_member(&self, id: TransactionId) -> Option<&MemberLog> {
        self.members.iter().find(|member| member.id == id)
    }

    pub fn get_plan(&self) -> Option<&RelayPlan> {
        let BatchRequest::Vote(request) = &self.request else { return None };
        request.relay.as_ref().map(|relay| &relay.plan)
    }

    fn has_proof(&self, member_index: usize) -> bool {
        let BatchRequest::Vote(request) = &self.request else { return false };
        (request.members.iter()).any(|m| usize::from(m.index) == member_index && m.proof.is_some())
    }

    pub fn is_from_submitter(&self, submitter_index: usize) -> bool {
        let connection = self.origin.get_connection();
        connection.is_some_and(|connection| connection.process_index == submitter_index)
    }

    /// Returns whether it is the withdrawal of the transaction `id`.
    pub fn is_withdrawal(&self, id: TransactionId) -> bool {
        matches!(&self.request, BatchRequest::Intent(signed) if signed.intent != Intent::Renew)
            && (self.request.get_batch().find_member(&id))
                .is_some_and(|index| self.get_requested().contains(index))
    }

    fn get_requested(&self) -> MemberSet {
        let all = self.request.get_batch().get_members();
        all & match &self.request {
            BatchRequest::Vote(request) => request.members.iter().map(|m| m.index.into()).collect(),
            BatchRequest::Admission(_) => all,
            BatchRequest::Intent(signed) => signed.members,
        }
    }
}

/// Returns `member` if it is the transaction that the batch names, and its sender has authorized the
/// submitter of `request`. It does not use the validator's checks.
fn find_authorized(request: &BatchVoteRequest, member: &BatchMember) -> Option<MemberLog> {
    let (header, submitter) = (&member.signed_header.header, request.attempt.get_submitter());
    let (index, id) = (usize::from(member.index), header.compute_id());
    let sign_authorization = || {
        PlainSigner(header.sender)
            .sign_digest(&compute_hash(Domain::Authorization, &(id, submitter)))
    };
    let is_authorized = request.attempt.get_batch().get_member_ids().get(index) == Some(&id)
        && (submitter == header.sender || member.authorization == Some(sign_authorization()));
    is_authorized.then_some(MemberLog {
        index,
        id,
        is_accepted: false,
        voted_at_ms: None,
        missed_at_ms: None,
    })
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
        let (request_id, content) =
            (self.requests.len() as RequestId, BatchRequest::from(request.clone()));
        let arrival = self.stamp_request(host, request_id, &content, origin.get_connection());
        let is_batch_admission =
            matches!(&content, BatchRequest::Admission(request) if !request.batch.is_single());
        let stream_id = match origin.get_connection() {
            Some(connection) => {
                match self.submitters[connection.process_index].submission.transport {
                    Transport::Http => None,
                    // A processor with lasting streams has one of its own for the admissions.
                    Transport::LastingStream if is_batch_admission => {
                        Some(self.allocate_stream_id())
                    }
                    _ => Some(connection.stream_id),
                }
            }
            None => Some(self.allocate_stream_id()),
        };
        let members = match &content {
            BatchRequest::Vote(request) if origin != Origin::Replay => request
                .members
                .iter()
                .filter_map(|member| find_authorized(request, member))
                .collect(),
            _ => Vec::new(),
        };
        let interception = (self.hosts[host].is_byzantine)
            .then(|| self.adversary.intercept_request(host, &content, &mut self.monitor));
        self.requests.push(RequestLog {
            host,
            boot_count: self.hosts[host].boot_count,
            request: content,
            members,
            origin,
            is_on_stream: stream_id.is_some(),
            arrival,
            passed_at_ms: None,
            depends_on_jump: false,
            response_count: 0,
            is_answered: false,
        });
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
        let is_accepted = log.arrival.was_round_open || !has_closed;
        log.members.iter_mut().for_each(|member| member.is_accepted = is_accepted);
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
        let Some(Process { adopted_clock, .. }) = &self.hosts[log.host].process else { return };
        for member in &log.members {
            let min_ms = if adopted_clock.is_jumping() { log.arrival.stamp.wall_ms } else { 0 };
            let wall_ms = adopted_clock.date_stamp(log.arrival.stamp).max(min_ms);
            let deadline_ms = self.genesis.timing.get_deadline_ms(log.request.get_round());
            self.monitor.observe_arrival(log.host, member.id, wall_ms.checked_sub(deadline_ms));
        }
    }

    pub(super) fn handle_response(
        &mut self,
        request_id: RequestId,
        response: Response,
    ) -> Result<(), Violation> {
        let index = request_id as usize;
        self.check_response_order(index, &response)?;
        let log = &self.requests[index];
        if !self.hosts[log.host].is_byzantine {
            let answers = split_response(log.request.get_batch(), log.get_requested(), &response);
            for (member_index, answer) in answers {
                self.check_answer(index, member_index, &answer)?;
                self.record_answer(index, member_index, &answer);
            }
            let RequestLog { host, request, .. } = &self.requests[index];
            self.monitor.observe_response(*host, request, &response)?;
        }
        let log = &mut self.requests[index];
        log.response_count += 1;
        log.is_answered = response.is_final();
        self.monitor.coverage.increment_if(Counter::CumulativeVote, log.response_count == 3);
        let kind = match &log.request {
            BatchRequest::Vote(_) => RequestKind::Vote,
            BatchRequest::Admission(_) => RequestKind::Admission,
            BatchRequest::Intent(_) => return Ok(()),
        };
        match log.origin {
            Origin::Bank(connection) => self.send_response(connection, kind, response),
            Origin::Collusion => {
                self.adversary.observe_response(&log.request, response, &mut self.monitor);
            }
            Origin::Replay => {}
        }
        Ok(())
    }

    /// Notes a correct host's `answer` for the member at `member_index` of request `index`.
    fn record_answer(&mut self, index: usize, member_index: usize, answer: &Answer) {
        let (log, now_ms) = (&self.requests[index], self.get_time_ms());
        let Some(position) = log.members.iter().position(|m| m.index == member_index) else {
            return;
        };
        if let Origin::Bank(connection) = log.origin
            && answer.is_refusal(Refusal::Overloaded)
        {
            let bank_index = self.get_bank_index(connection, member_index);
            self.banks[bank_index].is_displaced |= self.is_displaced(log, log.members[position].id);
        }
        // The round also waits for the upload of a missing proof.
        let is_missing = answer.has_code(ErrorCode::MissingProof);
        // An open round owes its record even a request that found it sealed after the host's queue.
        let is_refused = matches!(answer, Answer::Refused(_))
            && !answer.is_refusal(Refusal::Sealed { round: log.request.get_round() })
            && !is_missing;
        let is_accepted = !self.is_answer_immediate(log)
            || *answer == Answer::Vote
            || log.arrival.was_round_open && !is_refused;
        let member = &mut self.requests[index].members[position];
        member.is_accepted &= is_accepted;
        let is_late_vote = *answer == Answer::Vote && member.missed_at_ms.is_some();
        self.monitor.coverage.increment_if(Counter::VoteAfterMissingProof, is_late_vote);
        self.monitor.coverage.increment_if(Counter::RefusedMissingProof, is_missing);
        member.missed_at_ms = is_missing.then_some(now_ms).or(member.missed_at_ms);
        member.voted_at_ms = (*answer == Answer::Vote).then_some(now_ms).or(member.voted_at_ms);
    }

    /// Returns whether the host may have decided its next response when it read the request. In a batch,
    /// such an answer waits for those of the other members.
    fn is_answer_immediate(&self, log: &RequestLog) -> bool {
        log.passed_at_ms == Some(self.get_time_ms())
            || log.response_count == 0 && log.get_requested().len() > 1
    }

    fn check_response_order(&self, index: usize, response: &Response) -> Result<(), Violation> {
        let log = &self.requests[index];
        let reject = |cause| Err(Violation::InvalidEffect { host: log.host, cause });
        // Each response but the last adds `missing_proof`, an unverified vote or a final answer for a member.
        let max_count = if self.relays.is_empty() { 2 } else { 3 };
        if log.is_answered || log.response_count >= max_count * log.get_requested().len().max(1) {
            return reject("it answered a request twice");
        }
        let needs_stream = !response.is_final() || *response == Response::Superseded;
        if needs_stream && !log.is_on_stream && !self.hosts[log.host].is_byzantine {
            return reject("it answered over HTTP with a response that only a stream can carry");
        }
        Ok(())
    }

    /// Returns whether the host of `log` has got more requests for the transaction `id` than it keeps.
    fn is_displaced(&self, log: &RequestLog, id: TransactionId) -> bool {
        let is_duplicate =
            |other: &&RequestLog| other.host == log.host && other.find_member(id).is_some();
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
            && log.response_count == 0
    }

    /// Checks a correct host's `answer` for the member at `member_index` of request `index`.
    fn check_answer(
        &mut self,
        index: usize,
        member_index: usize,
        answer: &Answer,
    ) -> Result<(), Violation> {
        let log = &self.requests[index];
        let host = log.host;
        let reject = |cause| Err(Violation::InvalidEffect { host, cause });
        let Some(&MemberLog { id, missed_at_ms, .. }) =
            log.members.iter().find(|m| m.index == member_index)
        else {
            if *answer == Answer::Vote {
                return reject("it gave a vote that the sender had not requested from it");
            }
            return Ok(());
        };
        if answer.has_code(ErrorCode::Late)
            && !self.is_answer_immediate(log)
            && !self.may_be_deferred(log)
        {
            return reject("it refused as late a request that it had accepted");
        }
        let header = self.monitor.get_transaction(id).map(|transaction| transaction.get_header());
        let benchmark = header.and_then(|header| header.body.get_required_benchmark());
        if *answer == Answer::Vote
            && benchmark == Some(HOLDOUT_DIGEST)
            && !self.hosts[host].has_holdout_rows
        {
            return reject("it voted without the benchmark");
        }
        if let (Origin::Bank(connection), Answer::Refused(error)) = (log.origin, answer)
            && log.arrival.is_host_obliged
            // The host then owes its vote to the request that has the proof.
            && missed_at_ms.is_none()
            && !(answer.is_refusal(Refusal::Overloaded) && self.is_displaced(log, id))
            && self.monitor.is_admissible(id)
        {
            let bank = &self.banks[self.get_bank_index(connection, member_index)];
            self.check_denial(host, bank, log.arrival.time_ms, log.has_proof(member_index), error)?;
        }
        Ok(())
    }

    fn get_bank_index(&self, connection: Connection, member_index: usize) -> usize {
        self.submitters[connection.process_index].bank_indices.start + member_index
    }
}
