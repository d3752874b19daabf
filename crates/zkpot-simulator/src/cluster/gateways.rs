//! Senders that use one gateway at a time: their attempts, their retries and their responses.

use rand::RngExt;
use zkpot_consensus::{Event, RequestId, Response};
use zkpot_ledger::claims::Vote;
use zkpot_ledger::{Attempt, BootId, Nonce, Round, SignedAttempt, Signer, Transaction};

use super::{Cluster, Input, Task};
use crate::consortium::{build_transaction, find_validator};
use crate::crypto::PlainSigner;
use crate::{Counter, HostIndex, Request, TransactionKind, Violation, get_validator_signer};

/// One delivery of an attempt to a gateway.
#[derive(Clone, Debug)]
pub struct RequestLog {
    /// The attempt.
    pub attempt: SignedAttempt,
    /// Its transaction.
    pub transaction: Transaction,
    /// The gateway.
    pub gateway: HostIndex,
    /// When it arrived.
    pub sent_at_ms: u64,
    /// The response, and when it was given.
    pub response: Option<(Response, u64)>,
    /// Whether it is valid, on time, and sent to a gateway in a healthy quorum.
    pub is_receipt_owed: bool,
    /// The gateway's boot, or `None` if the gateway was down or the adversary took the request.
    pub(super) boot_count: Option<u32>,
    pub(super) is_before_deadline: bool,
    is_replay: bool,
    is_forgery: bool,
    retry_count: u32,
}

impl RequestLog {
    fn get_vote(&self) -> Vote {
        let attempt = self.attempt.attempt;
        Vote { transaction_id: attempt.transaction_id, attempt_id: attempt.compute_id() }
    }
}

impl Cluster {
    /// Delivers an earlier attempt to its gateway again, as anyone who has seen it can.
    pub fn replay_attempt(&mut self, attempt: SignedAttempt, transaction: Transaction) {
        let Some(gateway) = find_validator(&attempt.attempt.gateway) else { return };
        let log = self.create_log(attempt, transaction, gateway);
        let event = self.add_request(RequestLog { is_replay: true, ..log });
        self.schedule_event(0, gateway, event);
    }

    /// Signs a transaction under the newest configuration that its sender can know.
    pub(super) fn sign_transaction(
        &self,
        bank: usize,
        round: Round,
        kind: &TransactionKind,
    ) -> Transaction {
        let round_log = self.monitor.get_round(round).unwrap_or(self.monitor.get_newest_round());
        build_transaction(bank, round, kind, &round_log.context)
    }

    pub(super) fn submit_request(&mut self, request: &Request) -> Result<(), Violation> {
        let transaction = self.sign_transaction(request.bank, request.round, &request.kind);
        let is_forgery = request.kind.is_forgery();
        self.send_attempt(transaction, request.gateway, is_forgery, request.retry_count)
    }

    pub(super) fn retry_request(&mut self, request_index: usize) -> Result<(), Violation> {
        let log = self.requests[request_index].clone();
        if matches!(log.response, Some((Response::Saved(_), _))) {
            return Ok(());
        }
        let gateway = self.setup.list_validators().draw_host(&mut self.random);
        let gateway = gateway.unwrap_or(log.gateway);
        self.send_attempt(log.transaction, gateway, log.is_forgery, log.retry_count - 1)
    }

    pub(super) fn handle_response(
        &mut self,
        host: HostIndex,
        request_id: RequestId,
        response: Response,
    ) -> Result<(), Violation> {
        let log = &mut self.requests[request_id as usize];
        if log.response.replace((response.clone(), self.queue.get_time_ms())).is_some() {
            return Err(Violation::InvalidEffect { host, cause: "it answered a request twice" });
        }
        if self.hosts[host].is_byzantine {
            return Ok(());
        }
        let log = &self.requests[request_id as usize];
        let vote = log.get_vote();
        if log.is_receipt_owed && !matches!(response, Response::Saved(_)) {
            self.check_denial(host, log.transaction.get_header(), log.sent_at_ms, &response)?;
        }
        self.monitor.coverage.increment_if(Counter::OwedReceipt, log.is_receipt_owed);
        // The refusal of a replay says nothing about the first delivery.
        let refusal_scope = (!log.is_replay).then_some(vote.attempt_id);
        self.monitor.observe_response(host, vote.transaction_id, refusal_scope, &response)
    }

    fn send_attempt(
        &mut self,
        transaction: Transaction,
        gateway: HostIndex,
        is_forgery: bool,
        retry_count: u32,
    ) -> Result<(), Violation> {
        let (now_ms, header) = (self.get_time_ms(), transaction.get_header());
        let (round, sender) = (header.round, PlainSigner(header.sender));
        let attempt = Attempt {
            transaction_id: header.compute_id(),
            gateway: get_validator_signer(gateway).get_public_key(),
            boot_id: self.get_status(gateway).map_or(BootId([0; 16]), |status| status.boot_id),
            nonce: Nonce(self.random.random()),
        };
        let log = self.create_log(attempt.sign(&sender), transaction, gateway);
        let mut log = RequestLog { is_forgery, retry_count, ..log };
        let vote = log.get_vote();
        self.monitor.observe_attempt(attempt, &log.transaction, is_forgery, now_ms);
        log.is_receipt_owed = self.list_obliged_gateways(round).contains(gateway)
            && self.monitor.is_admissible(vote.transaction_id);
        if retry_count > 0 {
            let timeout_ms = self.random.random_range(50..3_000);
            self.queue.push_after(timeout_ms, Task::Retry(self.requests.len()));
        }

        let host = &self.hosts[gateway];
        if host.is_byzantine {
            if self.adversary.take_attempt(
                gateway,
                log.attempt,
                &log.transaction,
                &mut self.monitor,
            ) {
                log.boot_count = None;
            }
        } else if !log.is_before_deadline
            && host.process.as_ref().is_some_and(|process| process.backlog.is_none())
        {
            self.monitor.observe_refusal(vote.attempt_id)?;
        }
        let boot_count = log.boot_count;
        let input =
            Input::Request(self.requests.len() as RequestId, Box::new(self.add_request(log)));
        boot_count.map_or(Ok(()), |boot_count| self.deliver(gateway, boot_count, input))
    }

    fn create_log(
        &self,
        attempt: SignedAttempt,
        transaction: Transaction,
        gateway: HostIndex,
    ) -> RequestLog {
        let host = &self.hosts[gateway];
        RequestLog {
            is_before_deadline: self.is_before_deadline(gateway, transaction.get_header().round),
            attempt,
            transaction,
            gateway,
            sent_at_ms: self.get_time_ms(),
            response: None,
            is_receipt_owed: false,
            boot_count: host.process.as_ref().map(|_| host.boot_count),
            is_replay: false,
            is_forgery: false,
            retry_count: 0,
        }
    }

    fn add_request(&mut self, log: RequestLog) -> Event {
        let request_id = self.requests.len() as RequestId;
        let (attempt, transaction) = (log.attempt, log.transaction.clone());
        self.requests.push(log);
        Event::Submit { request_id, attempt, transaction }
    }
}
