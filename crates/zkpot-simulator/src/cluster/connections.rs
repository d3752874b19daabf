//! The connections between submitter processes and validators. Each is ordered in both directions.

use rand::RngExt;
use zkpot_api::{ApiError, ErrorCode};
use zkpot_consensus::{Response, StreamId};
use zkpot_ledger::{DirectRequest, DirectResponse};
use zkpot_submission::{Event, RequestError, RequestKind};

use super::submitters::BankTask;
use super::{Cluster, TICK_MS};
use crate::{Counter, HostIndex, Transport, Violation};

/// How long a validator waits for the report of a final round before it answers a request.
const REPORT_TIMEOUT_MS: u64 = 10_000;

/// How long a client takes to find that a connection is dead, if it can reach the validator.
const DEAD_CONNECTION_TIMEOUT_MS: u64 = 10_000;

/// Identifies one connection of one submitter process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Connection {
    pub process_index: usize,
    pub host: HostIndex,
    pub stream_id: StreamId,
}

/// Who sent a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    Bank(Connection),
    /// The adversary, with the key of the batch's submitter.
    Collusion,
    /// The adversary, without that key.
    Replay,
}

impl Origin {
    pub fn get_connection(self) -> Option<Connection> {
        if let Self::Bank(connection) = self { Some(connection) } else { None }
    }
}

/// The path between one submitter process and one validator.
#[derive(Default)]
pub(super) struct BankLink {
    /// The only connection whose events the process still receives.
    pub connection: Option<Connection>,
    /// When the last request arrives.
    last_request_at_ms: u64,
    /// When the last event arrives.
    last_event_at_ms: u64,
}

impl Cluster {
    pub(super) fn open_connection(
        &mut self,
        process_index: usize,
        host: HostIndex,
        has_notice: bool,
    ) {
        let connection = Connection { process_index, host, stream_id: self.allocate_stream_id() };
        let bank = &mut self.submitters[process_index];
        let is_lasting = bank.submission.transport == Transport::LastingStream
            && !bank.links.contains_key(&host);
        bank.links.insert(host, BankLink { connection: Some(connection), ..BankLink::default() });
        // The bank may not have noticed that a lasting connection is broken.
        let is_open = is_lasting && (self.is_host_reachable(connection) || self.random.random());
        if is_open {
            self.schedule_bank_task(0, BankTask::DeliverEvent(connection, Event::Connected));
        }
        let task = BankTask::DeliverOpening { connection, has_notice, has_handshake: !is_open };
        self.transmit_to_host(connection, 0, task);
    }

    pub(super) fn close_connection(&mut self, process_index: usize, host: HostIndex) {
        let link = self.submitters[process_index].links.get_mut(&host);
        if let Some(connection) = link.and_then(|link| link.connection.take()) {
            self.transmit_to_host(connection, 0, BankTask::DeliverClose(connection));
        }
    }

    /// Schedules `task` after `upload_delay_ms`, the latency and everything that was sent before.
    pub(super) fn transmit_to_host(
        &mut self,
        connection: Connection,
        upload_delay_ms: u64,
        task: BankTask,
    ) {
        let (now_ms, delay_ms) = (self.get_time_ms(), self.draw_bank_latency() + upload_delay_ms);
        let time_ms = &mut self.get_link_mut(connection).last_request_at_ms;
        *time_ms = (now_ms + delay_ms).max(*time_ms);
        let delay_ms = *time_ms - now_ms;
        self.schedule_bank_task(delay_ms, task);
    }

    pub(super) fn transmit_to_bank(&mut self, connection: Connection, event: Event) {
        let (now_ms, delay_ms) = (self.get_time_ms(), self.draw_bank_latency());
        let time_ms = &mut self.get_link_mut(connection).last_event_at_ms;
        *time_ms = (now_ms + delay_ms).max(*time_ms);
        let delay_ms = *time_ms - now_ms;
        self.schedule_bank_task(delay_ms, BankTask::DeliverEvent(connection, event));
    }

    pub(super) fn deliver_opening(
        &mut self,
        connection: Connection,
        has_notice: bool,
        has_handshake: bool,
    ) -> Result<(), Violation> {
        if self.is_host_reachable(connection) {
            return self.receive_opening(connection, has_notice, has_handshake);
        }
        // A machine that is off or behind a partition does not even refuse the connection.
        if has_handshake && self.random.random() {
            let error = RequestError::NotSent("connection refused".to_owned());
            self.transmit_to_bank(connection, Event::Closed(error));
        } else {
            self.schedule_probe(connection);
        }
        Ok(())
    }

    pub(super) fn deliver_bank_request(
        &mut self,
        connection: Connection,
        request: DirectRequest,
    ) -> Result<(), Violation> {
        if !self.is_host_reachable(connection) {
            self.break_connection(connection);
        } else if self.hosts[connection.host].has_unstable_bank_links && self.random.random() {
            // The request is in the validator's socket, and a retry can overtake it.
            self.reset_connection(connection);
            let delay_ms = self.random.random_range(0..3_000);
            self.schedule_bank_task(delay_ms, BankTask::DeliverRequest(connection, request));
        } else {
            self.deliver_request(connection.host, request, Origin::Bank(connection))?;
        }
        Ok(())
    }

    /// Converts the `response` of a replica as the validator's API does, and sends it.
    pub(super) fn send_response(
        &mut self,
        connection: Connection,
        kind: RequestKind,
        response: Response,
    ) {
        let result = match response {
            Response::Superseded => return,
            Response::Progress(progress) => Ok(DirectResponse::Progress(progress)),
            Response::Batch(response) => Ok(DirectResponse::Batch(response)),
            Response::Refused(refusal) => Err(refusal.into()),
            Response::Unknown => Err(ApiError::new(ErrorCode::OutcomeUnknown, "")),
            Response::RoundFinal(_) => {
                let timeout_at_ms = self.get_time_ms() + REPORT_TIMEOUT_MS;
                return self.answer_from_record(connection, kind, timeout_at_ms);
            }
        };
        self.transmit_to_bank(connection, Event::Response(kind, result));
    }

    pub(super) fn answer_from_record(
        &mut self,
        connection: Connection,
        kind: RequestKind,
        timeout_at_ms: u64,
    ) {
        let index = self.submitters[connection.process_index].bank_indices.start;
        let header = self.banks[index].transaction.get_header();
        let is_reported = self.monitor.get_host(connection.host).reported_round >= header.round;
        if let Some(record) =
            self.read_record(connection.host, header.round).filter(|_| is_reported)
        {
            let result = match record.prove_inclusion(header.compute_id()) {
                Some(proof) => Ok(DirectResponse::Included(Box::new(proof))),
                None => Err(ApiError::new(ErrorCode::Late, "the record lacks it")),
            };
            self.transmit_to_bank(connection, Event::Response(kind, result));
        } else if self.get_time_ms() >= timeout_at_ms {
            self.send_response(connection, kind, Response::Unknown);
        } else {
            let task = BankTask::AnswerFromRecord(connection, kind, timeout_at_ms);
            self.schedule_bank_task(TICK_MS, task);
        }
    }

    /// Tells some banks that the process of `host` has ended. A power loss closes no connection.
    pub(super) fn reset_bank_connections(&mut self, host: HostIndex) {
        let connections =
            self.submitters.iter().filter_map(|bank| bank.links.get(&host)?.connection);
        for connection in connections.collect::<Vec<_>>() {
            self.break_connection(connection);
        }
    }

    /// Resets `connection`, or drops it silently.
    fn break_connection(&mut self, connection: Connection) {
        if self.random.random() {
            self.reset_connection(connection);
        } else {
            self.schedule_probe(connection);
        }
    }

    fn schedule_probe(&mut self, connection: Connection) {
        self.schedule_bank_task(DEAD_CONNECTION_TIMEOUT_MS, BankTask::ProbeConnection(connection));
    }

    /// Reports the dead `connection` as closed once its validator is reachable.
    pub(super) fn probe_connection(&mut self, connection: Connection) {
        if self.get_link_mut(connection).connection != Some(connection) {
            return;
        }
        if self.is_host_reachable(connection) {
            self.reset_connection(connection);
        } else {
            self.schedule_probe(connection);
        }
    }

    pub(super) fn allocate_stream_id(&mut self) -> StreamId {
        self.stream_count += 1;
        self.stream_count
    }

    fn reset_connection(&mut self, connection: Connection) {
        self.monitor.coverage.increment(Counter::BankConnectionReset);
        let error = RequestError::Unanswered("connection reset".to_owned());
        self.transmit_to_bank(connection, Event::Closed(error));
    }

    fn is_host_reachable(&self, Connection { process_index, host, .. }: Connection) -> bool {
        self.submitters[process_index].submission.reachable.contains(host)
            && self.hosts[host].process.is_some()
    }

    fn get_link_mut(&mut self, connection: Connection) -> &mut BankLink {
        self.submitters[connection.process_index].links.entry(connection.host).or_default()
    }

    fn draw_bank_latency(&mut self) -> u64 {
        self.random.random_range(self.setup.bank_latency_ms.clone())
    }
}
