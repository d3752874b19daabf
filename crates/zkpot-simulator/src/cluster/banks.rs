//! Bank processes, which run the production [`SubmissionMachine`] over simulated connections.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use zkpot_api::{ApiError, ErrorCode};
use zkpot_client::admission::{Action, Reply, Request, SubmissionMachine, SubmitOptions};
use zkpot_client::{RequestError, SubmitOutcome};
use zkpot_consensus::Response;
use zkpot_ledger::{Attempt, Committee, DirectRequest, DirectResponse, Signer, Transaction};

use super::{Cluster, TICK_MS, Task};
use crate::consortium::{START_TIME_MS, find_validator};
use crate::crypto::{PlainScheme, PlainSigner};
use crate::{BankFault, Counter, HostIndex, Submission, Violation, get_validator_signer};

/// How long a validator waits for the report of a final round before it answers a request.
const REPORT_TIMEOUT_MS: u64 = 10_000;

/// One run of a bank's client.
pub struct BankProcess {
    /// What it was asked to do.
    pub submission: Submission,
    /// The transaction that it sends.
    pub transaction: Transaction,
    /// When it started.
    pub started_at_ms: u64,
    /// What it reported, and when.
    pub outcome: Option<(SubmitOutcome, u64)>,
    /// `None` once it has crashed or exited.
    pub(super) machine: Option<SubmissionMachine>,
    /// Whether it is valid, on time, and reaches a healthy quorum.
    pub(super) is_receipt_owed: bool,
    /// Whether, at its start, it knew and reached a healthy quorum.
    pub(super) reaches_ready_quorum: bool,
    /// Whether the machine may have another committee than its round's.
    is_stale: bool,
    /// The number of the request in flight to each validator.
    in_flight: BTreeMap<HostIndex, u64>,
    /// The probes whose connections have carried no request yet.
    probes: BTreeMap<HostIndex, Caller>,
    request_count: u64,
    timer_at_ms: u64,
}

/// Identifies one request of one bank process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Caller {
    pub process_index: usize,
    request_number: u64,
}

/// Something that happens to a bank process or to one of its requests.
#[allow(clippy::large_enum_variant, reason = "the large variants are the frequent ones")]
pub(super) enum BankTask {
    Timer(usize),
    ReadRecord(usize),
    DeliverRequest(HostIndex, Caller, Request),
    /// The validator answers from the record if it has reported it, and waits until this time.
    AnswerFromRecord(HostIndex, Caller, u64),
    DeliverReply(HostIndex, Caller, Result<Reply, RequestError>),
}

impl Cluster {
    pub(super) fn start_bank_process(&mut self, submission: Submission) -> Result<(), Violation> {
        let (now_ms, round) = (self.get_time_ms(), submission.round);
        let transaction = self.sign_transaction(submission.bank, round, &submission.kind);
        let committee = self.get_committee(round).filter(|_| !submission.knows_only_genesis);
        let is_stale = committee.is_none();
        let committee = committee.cloned();
        let committee = committee
            .unwrap_or_else(|| Committee::new(round, Arc::clone(&self.genesis), &PlainScheme));
        let options = SubmitOptions {
            route: Some(submission.route),
            retry_timeout: submission.retry_timeout,
            ..SubmitOptions::default()
        };
        let (wall_ms, seed) = (START_TIME_MS + now_ms, self.random.random());
        let machine =
            SubmissionMachine::new(transaction.clone(), committee, &options, wall_ms, seed);
        self.banks.push(BankProcess {
            machine: Some(machine.expect("the options allow every gateway")),
            is_receipt_owed: self.is_receipt_owed(&submission),
            reaches_ready_quorum: !is_stale
                && self.monitor.get_round(round).is_some_and(|log| {
                    log.is_quorum(self.list_ready_hosts(round) & submission.reachable)
                }),
            submission,
            transaction,
            started_at_ms: now_ms,
            outcome: None,
            is_stale,
            in_flight: BTreeMap::new(),
            probes: BTreeMap::new(),
            request_count: 0,
            timer_at_ms: u64::MAX,
        });
        self.advance_bank_process(self.banks.len() - 1)
    }

    pub(super) fn execute_bank_task(&mut self, task: BankTask) -> Result<(), Violation> {
        match task {
            BankTask::Timer(index) if self.banks[index].timer_at_ms > self.get_time_ms() => Ok(()),
            BankTask::Timer(index) => {
                self.banks[index].timer_at_ms = u64::MAX;
                let bank = &self.banks[index];
                // Such a bank survives until its queued handshakes have let it send.
                let is_queued = |host: &HostIndex| {
                    self.hosts[*host].intake_busy_until_ms + self.setup.bank_latency_ms.end()
                        >= self.get_time_ms()
                };
                if bank.submission.fault == BankFault::CrashAfterSending
                    && !bank.probes.keys().any(is_queued)
                {
                    self.stop_bank_process(index, Counter::BankCrash);
                }
                self.advance_bank_process(index)
            }
            BankTask::ReadRecord(index) => self.read_final_record(index),
            BankTask::DeliverRequest(host, caller, request) => {
                self.deliver_bank_request(host, caller, request)
            }
            BankTask::AnswerFromRecord(host, caller, timeout_at_ms) => {
                self.answer_from_record(host, caller, timeout_at_ms);
                Ok(())
            }
            BankTask::DeliverReply(host, caller, reply) => self.deliver_reply(host, caller, reply),
        }
    }

    /// Converts the `response` of a replica as the validator's API does, and sends it.
    pub(super) fn send_answer(&mut self, host: HostIndex, caller: Caller, response: Response) {
        let result = match response {
            Response::Saved(receipt) => Ok(DirectResponse::Saved(receipt)),
            Response::Progress(progress) => Ok(DirectResponse::Progress(progress)),
            Response::Refused(refusal) => Err(refusal.into()),
            Response::Unknown => Err(ApiError::new(ErrorCode::OutcomeUnknown, "")),
            Response::RoundFinal(_) => {
                return self.answer_from_record(
                    host,
                    caller,
                    self.get_time_ms() + REPORT_TIMEOUT_MS,
                );
            }
        };
        self.send_reply(host, caller, result.map(Reply::Direct).map_err(RequestError::Api));
    }

    pub(super) fn send_reply(
        &mut self,
        host: HostIndex,
        caller: Caller,
        reply: Result<Reply, RequestError>,
    ) {
        let delay_ms = self.draw_bank_latency();
        self.schedule_bank_task(delay_ms, BankTask::DeliverReply(host, caller, reply));
    }

    pub(super) fn reset_connection(&mut self, host: HostIndex, caller: Caller) {
        self.monitor.coverage.increment(Counter::BankConnectionReset);
        self.send_reply(host, caller, Err(RequestError::Unanswered("connection reset".to_owned())));
    }

    fn advance_bank_process(&mut self, index: usize) -> Result<(), Violation> {
        loop {
            let (now_ms, bank) = (self.queue.get_time_ms(), &mut self.banks[index]);
            let Some(machine) = &mut bank.machine else { return Ok(()) };
            let now = Duration::from_millis(now_ms - bank.started_at_ms);
            let action = match bank.outcome {
                None => Some(
                    machine.poll_action(&PlainSigner(bank.transaction.get_header().sender), now),
                ),
                Some(_) => machine.poll_delivery(now),
            };
            let find_host =
                |key| find_validator(&key).expect("a committee has only simulated keys");
            match action {
                None => self.exit_bank_process(index),
                Some(Action::Send { validator, request }) => {
                    self.send_bank_request(index, find_host(validator), request);
                }
                Some(Action::Cancel { validator }) => {
                    let host = find_host(validator);
                    bank.in_flight.remove(&host);
                    if let Some(probe) = bank.probes.remove(&host) {
                        self.close_probe(host, probe);
                    }
                }
                Some(Action::ReadRecord) => self.schedule_bank_task(0, BankTask::ReadRecord(index)),
                Some(Action::Finish(outcome)) => {
                    self.write_trace(format_args!("bank process {index} reports {outcome:?}"));
                    self.check_outcome(index, &outcome)?;
                    self.banks[index].outcome = Some((outcome, now_ms));
                }
                Some(Action::Wait(time)) if time <= now => {
                    return Err(Violation::Panic(format!(
                        "bank process {index} waits until {time:?}"
                    )));
                }
                Some(Action::Wait(time)) => {
                    let delay_ms = (time - now).as_nanos().div_ceil(1_000_000) as u64;
                    if now_ms + delay_ms < bank.timer_at_ms {
                        bank.timer_at_ms = now_ms + delay_ms;
                        self.schedule_bank_task(delay_ms, BankTask::Timer(index));
                    }
                    return Ok(());
                }
            }
        }
    }

    fn send_bank_request(&mut self, process_index: usize, host: HostIndex, request: Request) {
        let (now_ms, bank) = (self.queue.get_time_ms(), &mut self.banks[process_index]);
        bank.request_count += 1;
        bank.in_flight.insert(host, bank.request_count);
        let caller = Caller { process_index, request_number: bank.request_count };
        match (&request, bank.submission.fault) {
            (_, BankFault::CrashAfterRequests(count)) if bank.request_count > count => {
                return self.stop_bank_process(process_index, Counter::BankCrash);
            }
            (Request::Direct(DirectRequest::Admission(_)), BankFault::WithholdCertificate) => {
                return self.withhold_certificate(caller, &request);
            }
            (Request::Probe(_), _) => {
                bank.probes.insert(host, caller);
                self.monitor.observe_notice(bank.transaction.get_header().compute_id());
            }
            (Request::Direct(DirectRequest::Attempt { attempt, transaction, .. }), _) => {
                bank.probes.remove(&host);
                let Attempt { transaction_id, nonce, .. } = attempt.attempt;
                let direct =
                    Attempt::new_direct(transaction_id, transaction.get_header().sender, nonce);
                for attempt in [direct, attempt.attempt] {
                    let is_forgery = bank.submission.kind.is_forgery();
                    self.monitor.observe_attempt(attempt, transaction, is_forgery, now_ms);
                }
            }
            _ => {}
        }
        let delay_ms = self.draw_bank_latency();
        self.schedule_bank_task(delay_ms, BankTask::DeliverRequest(host, caller, request));
    }

    /// Shows the admission in `request` to some validators only, each at a time near the deadline.
    fn withhold_certificate(&mut self, caller: Caller, request: &Request) {
        self.stop_bank_process(caller.process_index, Counter::CertificateWithheld);
        let round = self.banks[caller.process_index].submission.round;
        for host in self.setup.list_validators().draw_subset(&mut self.random).iter() {
            let width_ms = [700, 4_000][self.random.random_range(0..2)];
            let time_ms =
                round * self.setup.round_duration_ms - 500 + self.random.random_range(0..width_ms);
            let task = BankTask::DeliverRequest(host, caller, request.clone());
            self.schedule_bank_task(time_ms.saturating_sub(self.get_time_ms()), task);
        }
    }

    fn stop_bank_process(&mut self, index: usize, cause: Counter) {
        if self.banks[index].machine.is_some() {
            self.exit_bank_process(index);
            self.write_trace(format_args!("bank process {index} stops: {cause}"));
            self.monitor.coverage.increment(cause);
        }
    }

    fn exit_bank_process(&mut self, index: usize) {
        self.banks[index].machine = None;
        for (host, probe) in std::mem::take(&mut self.banks[index].probes) {
            self.close_probe(host, probe);
        }
    }

    fn deliver_bank_request(
        &mut self,
        host: HostIndex,
        caller: Caller,
        request: Request,
    ) -> Result<(), Violation> {
        let is_reachable = self.banks[caller.process_index].submission.reachable.contains(host);
        if !is_reachable || self.hosts[host].process.is_none() {
            // A machine that is off or behind a partition does not even refuse the connection.
            match request {
                _ if self.random.random() => {}
                Request::Direct(_) => self.reset_connection(host, caller),
                Request::Probe(_) => {
                    let error = RequestError::NotSent("connection refused".to_owned());
                    self.send_reply(host, caller, Err(error));
                }
            }
            return Ok(());
        }
        match request {
            Request::Probe(_) => self.receive_probe(host, caller),
            // The request is in the validator's socket, and a retry can overtake it.
            Request::Direct(_)
                if self.hosts[host].has_unstable_bank_links && self.random.random() =>
            {
                self.reset_connection(host, caller);
                let delay_ms = self.random.random_range(0..3_000);
                self.schedule_bank_task(delay_ms, BankTask::DeliverRequest(host, caller, request));
                Ok(())
            }
            Request::Direct(request) => self.deliver_direct_request(host, request, Some(caller)),
        }
    }

    fn answer_from_record(&mut self, host: HostIndex, caller: Caller, timeout_at_ms: u64) {
        let header = self.banks[caller.process_index].transaction.get_header();
        let is_reported = self.monitor.get_host(host).reported_round >= header.round;
        if let Some(record) = self.read_record(host, header.round).filter(|_| is_reported) {
            let reply = match record.prove_inclusion(header.compute_id()) {
                Some(proof) => Ok(Reply::Direct(DirectResponse::Included(Box::new(proof)))),
                None => Err(ApiError::new(ErrorCode::Late, "the record lacks it").into()),
            };
            self.send_reply(host, caller, reply);
        } else if self.get_time_ms() >= timeout_at_ms {
            self.send_answer(host, caller, Response::Unknown);
        } else {
            self.schedule_bank_task(
                TICK_MS,
                BankTask::AnswerFromRecord(host, caller, timeout_at_ms),
            );
        }
    }

    fn deliver_reply(
        &mut self,
        host: HostIndex,
        Caller { process_index: index, request_number }: Caller,
        reply: Result<Reply, RequestError>,
    ) -> Result<(), Violation> {
        self.write_trace(format_args!("bank process {index} receives from {host}: {reply:?}"));
        let bank = &mut self.banks[index];
        let is_probe = reply == Ok(Reply::Reachable);
        if bank.in_flight.get(&host) != Some(&request_number)
            || bank.submission.fault == BankFault::CrashAfterSending && !is_probe
        {
            return Ok(());
        }
        bank.in_flight.remove(&host);
        if matches!(reply, Ok(Reply::Direct(_)) | Err(RequestError::Api(_))) {
            self.update_committee(index, host);
        }
        let (now_ms, bank) = (self.queue.get_time_ms(), &mut self.banks[index]);
        if let Some(machine) = &mut bank.machine {
            let now = Duration::from_millis(now_ms - bank.started_at_ms);
            machine.handle_reply(get_validator_signer(host).get_public_key(), reply, now);
        }
        self.advance_bank_process(index)
    }

    /// Gives a stale bank process its round's committee, if the answer of `host` reveals that.
    fn update_committee(&mut self, index: usize, host: HostIndex) {
        let bank = &mut self.banks[index];
        if bank.is_stale
            && self.monitor.get_host(host).stored_round + 2 >= bank.submission.round
            && let Some(log) = self.monitor.get_round(bank.submission.round)
            && let Some(machine) = &mut bank.machine
        {
            bank.is_stale = false;
            let committee = log.context.get_committee();
            if committee.get_configuration_hash() != self.genesis.get_hash() {
                machine.set_committee(committee.clone());
                self.monitor.coverage.increment(Counter::BankFollowedChange);
            }
        }
    }

    fn read_final_record(&mut self, index: usize) -> Result<(), Violation> {
        let Submission { round, reachable, .. } = self.banks[index].submission;
        if self.banks[index].machine.is_none() || self.banks[index].outcome.is_some() {
            return Ok(());
        }
        let mut hosts = (reachable & self.setup.list_correct_validators()).iter();
        let Some(host) = hosts.find(|&host| self.monitor.get_host(host).reported_round >= round)
        else {
            self.schedule_bank_task(TICK_MS, BankTask::ReadRecord(index));
            return Ok(());
        };
        self.update_committee(index, host);
        let record = self.read_record(host, round).expect("a reported round is on the disk");
        let (now_ms, bank) = (self.queue.get_time_ms(), &mut self.banks[index]);
        if let Some(machine) = &mut bank.machine {
            let proof = record.prove_inclusion(bank.transaction.get_header().compute_id());
            machine.handle_record(proof, Duration::from_millis(now_ms - bank.started_at_ms));
        }
        self.advance_bank_process(index)
    }

    fn draw_bank_latency(&mut self) -> u64 {
        self.random.random_range(self.setup.bank_latency_ms.clone())
    }

    fn schedule_bank_task(&mut self, delay_ms: u64, task: BankTask) {
        self.queue.push_after(delay_ms, Task::Bank(Box::new(task)));
    }
}
