//! Bank processes, which run the production [`SubmissionMachine`] over simulated connections.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use zkpot_ledger::{Committee, DirectRequest, Intent, Signer, Transaction};
use zkpot_submission::{
    Action, Event, RequestKind, SubmissionMachine, SubmitOptions, SubmitOutcome,
};

use super::connections::{BankLink, Connection};
use super::obligations::Obligation;
use super::{Cluster, TICK_MS, Task};
use crate::consortium::{START_TIME_MS, build_transaction, find_validator};
use crate::crypto::{PlainScheme, PlainSigner};
use crate::{BankFault, Counter, HostIndex, Submission, Violation, get_validator_signer};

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
    /// Why it must be saved if it is valid.
    pub(super) obligation: Option<Obligation>,
    /// Whether an earlier process with its transaction had crashed when it started.
    pub(super) is_restart: bool,
    /// Whether later requests for the same transaction have displaced one of its own at a validator.
    pub(super) is_displaced: bool,
    has_crashed: bool,
    /// Whether, at its start, it knew and reached a healthy quorum.
    pub(super) reaches_ready_quorum: bool,
    /// Whether the machine may have another committee than its round's.
    is_stale: bool,
    pub(super) links: BTreeMap<HostIndex, BankLink>,
    request_count: u64,
    timer_at_ms: u64,
}

/// Something that happens to a bank process or on one of its connections.
#[allow(clippy::large_enum_variant, reason = "the large variants are the frequent ones")]
pub(super) enum BankTask {
    Timer(usize),
    ReadRecord(usize),
    /// The validator receives a handshake, a notice or both.
    DeliverOpening {
        connection: Connection,
        has_notice: bool,
        has_handshake: bool,
    },
    DeliverRequest(Connection, DirectRequest),
    DeliverClose(Connection),
    /// The client's spare connection tries to reach the validator of a dead connection.
    ProbeConnection(Connection),
    /// The validator answers from the record if it has reported it, and waits until this time.
    AnswerFromRecord(Connection, RequestKind, u64),
    DeliverEvent(Connection, Event),
}

impl Cluster {
    pub(super) fn start_bank_process(&mut self, submission: Submission) -> Result<(), Violation> {
        let (now_ms, round) = (self.get_time_ms(), submission.round);
        let log = self.monitor.get_round(round).unwrap_or(self.monitor.get_newest_round());
        let transaction = build_transaction(submission.bank, round, &submission.kind, &log.context);
        self.monitor.observe_submission(&transaction, submission.kind.get_validity());
        let committee =
            self.get_committee(round).filter(|_| !submission.knows_only_genesis).cloned();
        let is_stale = committee.is_none();
        let committee = committee
            .unwrap_or_else(|| Committee::new(round, Arc::clone(&self.genesis), &PlainScheme));
        let options = SubmitOptions { retry_timeout: submission.retry_timeout, timeout: None };
        let (wall_ms, seed) = (START_TIME_MS + now_ms, self.random.random());
        let machine = if submission.fault == BankFault::Collude {
            self.adversary.start_collusion(&transaction, submission.reachable, &mut self.monitor);
            None
        } else {
            Some(SubmissionMachine::new(transaction.clone(), committee, &options, wall_ms, seed))
        };
        self.banks.push(BankProcess {
            machine,
            obligation: self.find_obligation(&submission, transaction.get_header().compute_id()),
            is_restart: self
                .banks
                .iter()
                .any(|bank| bank.has_crashed && bank.transaction == transaction),
            is_displaced: false,
            has_crashed: false,
            reaches_ready_quorum: !is_stale
                && self.monitor.get_round(round).is_some_and(|log| {
                    log.is_quorum(self.list_ready_hosts(round) & submission.reachable)
                }),
            submission,
            transaction,
            started_at_ms: now_ms,
            outcome: None,
            is_stale,
            links: BTreeMap::new(),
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
                if self.banks[index].submission.fault == BankFault::CrashAfterSending {
                    self.stop_bank_process(index, Counter::BankCrash);
                }
                self.advance_bank_process(index)
            }
            BankTask::ReadRecord(index) => self.read_final_record(index),
            BankTask::DeliverOpening { connection, has_notice, has_handshake } => {
                self.deliver_opening(connection, has_notice, has_handshake)
            }
            BankTask::DeliverRequest(connection, request) => {
                self.deliver_bank_request(connection, request)
            }
            BankTask::DeliverClose(connection) => {
                self.schedule_notice_end(connection, false);
                Ok(())
            }
            BankTask::ProbeConnection(connection) => {
                self.probe_connection(connection);
                Ok(())
            }
            BankTask::AnswerFromRecord(connection, kind, timeout_at_ms) => {
                self.answer_from_record(connection, kind, timeout_at_ms);
                Ok(())
            }
            BankTask::DeliverEvent(connection, event) => self.deliver_event(connection, event),
        }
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
                Some(Action::Connect { validator, notice }) => {
                    self.open_connection(index, find_host(validator), notice.is_some());
                }
                Some(Action::Send { validator, request }) => {
                    self.send_bank_request(index, find_host(validator), request);
                }
                Some(Action::Disconnect { validator }) => {
                    self.close_connection(index, find_host(validator))
                }
                Some(Action::ReadRecord(_)) => {
                    self.schedule_bank_task(0, BankTask::ReadRecord(index))
                }
                Some(Action::Finish { outcome, .. }) => {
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

    fn send_bank_request(&mut self, index: usize, host: HostIndex, request: DirectRequest) {
        let bank = &mut self.banks[index];
        let connection = bank.links[&host].connection.expect("a request needs an open connection");
        let Submission { round, fault, upload_delay_ms, .. } = bank.submission;
        bank.request_count += 1;
        match (&request, fault) {
            (_, BankFault::CrashAfterRequests(count)) if bank.request_count > count => {
                return self.stop_bank_process(index, Counter::BankCrash);
            }
            (
                DirectRequest::Admission(_),
                BankFault::WithholdCertificate | BankFault::ShowCertificateOnlyTo(..),
            ) => return self.withhold_certificate(index, &request),
            (DirectRequest::Admission(admission), _) => {
                let certificate = &admission.certificate;
                self.monitor.observe_disclosure(
                    round,
                    certificate.claim.attempt_id,
                    &certificate.signatures,
                );
            }
            (DirectRequest::Vote(request), _) if !request.witnesses.is_empty() => {
                let attempt_id = request.compute_attempt().compute_claim().attempt_id;
                self.monitor.observe_disclosure(round, attempt_id, &request.witnesses);
                self.monitor.coverage.increment(Counter::BankSentWitnesses);
            }
            (DirectRequest::Intent(signed), _) => {
                self.monitor.coverage.increment(match signed.intent {
                    Intent::Renew => Counter::BankRenewed,
                    Intent::Withdraw => Counter::BankWithdrew,
                })
            }
            _ => {}
        }
        let delay_ms = if matches!(request, DirectRequest::Vote(_)) { upload_delay_ms } else { 0 };
        self.transmit_to_host(connection, delay_ms, BankTask::DeliverRequest(connection, request));
    }

    /// Shows the admission in `request` to some validators only, each at a time near the deadline.
    fn withhold_certificate(&mut self, process_index: usize, request: &DirectRequest) {
        self.stop_bank_process(process_index, Counter::CertificateWithheld);
        let Submission { round, fault, .. } = self.banks[process_index].submission;
        let deliveries = if let BankFault::ShowCertificateOnlyTo(host, time_ms) = fault {
            vec![(host, time_ms)]
        } else {
            let hosts = self.setup.list_validators().draw_subset(&mut self.random);
            let draw_delivery = |host| {
                let width_ms = [700, 4_000, 8_000][self.random.random_range(0..3)];
                let start_ms = round * self.setup.round_duration_ms - 500;
                (host, start_ms + self.random.random_range(0..width_ms))
            };
            hosts.iter().map(draw_delivery).collect()
        };
        for (host, time_ms) in deliveries {
            let connection =
                Connection { process_index, host, stream_id: self.allocate_stream_id() };
            let task = BankTask::DeliverRequest(connection, request.clone());
            self.schedule_bank_task(time_ms.saturating_sub(self.get_time_ms()), task);
        }
    }

    fn stop_bank_process(&mut self, index: usize, cause: Counter) {
        if self.banks[index].machine.is_none() {
            return;
        }
        self.exit_bank_process(index);
        self.write_trace(format_args!("bank process {index} stops: {cause}"));
        self.monitor.coverage.increment(cause);
        self.banks[index].has_crashed = true;
        let submission =
            Submission { fault: BankFault::None, ..self.banks[index].submission.clone() };
        if let Some(delay_ms) = submission.restart_delay_ms {
            self.schedule_action(
                self.get_time_ms() + delay_ms,
                crate::Action::StartBank(submission),
            );
        }
    }

    fn exit_bank_process(&mut self, index: usize) {
        self.banks[index].machine = None;
        for host in self.setup.list_validators().iter() {
            self.close_connection(index, host);
        }
    }

    fn deliver_event(&mut self, connection: Connection, event: Event) -> Result<(), Violation> {
        let Connection { process_index: index, host, .. } = connection;
        self.write_trace(format_args!("bank process {index} receives from {host}: {event:?}"));
        let bank = &mut self.banks[index];
        let link = bank.links.entry(host).or_default();
        let is_response = matches!(event, Event::Response(..));
        if link.connection != Some(connection)
            || bank.submission.fault == BankFault::CrashAfterSending && is_response
        {
            return Ok(());
        }
        link.connection.take_if(|_| matches!(event, Event::Closed(_)));
        if is_response {
            self.update_committee(index, host);
        }
        let (now_ms, bank) = (self.queue.get_time_ms(), &mut self.banks[index]);
        if let Some(machine) = &mut bank.machine {
            let now = Duration::from_millis(now_ms - bank.started_at_ms);
            machine.handle_event(get_validator_signer(host).get_public_key(), event, now);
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
        // A validator that has started from a state refuses the read until it has fetched the record.
        let serves_record = |&host: &HostIndex| {
            self.monitor.get_host(host).reported_round >= round
                && !self.hosts[host].disk.get_coverage().lacks_record(round)
        };
        let Some(host) = hosts.find(serves_record) else {
            self.schedule_bank_task(TICK_MS, BankTask::ReadRecord(index));
            return Ok(());
        };
        self.update_committee(index, host);
        let record = self.read_record(host, round).expect("a reported round is on the disk");
        let (now_ms, bank) = (self.queue.get_time_ms(), &mut self.banks[index]);
        if let Some(machine) = &mut bank.machine {
            let proof = record.prove_inclusion(bank.transaction.get_header().compute_id());
            machine.handle_record(0, proof, Duration::from_millis(now_ms - bank.started_at_ms));
        }
        self.advance_bank_process(index)
    }

    pub(super) fn schedule_bank_task(&mut self, delay_ms: u64, task: BankTask) {
        self.queue.push_after(delay_ms, Task::Bank(Box::new(task)));
    }
}
