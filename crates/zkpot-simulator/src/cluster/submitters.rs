//! Submitter processes, which run the production [`SubmissionMachine`] over simulated connections.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use zkpot_ledger::{BatchRequest, DirectRequest, Intent, MemberSet, PublicKey, Signer};
use zkpot_submission::{Action, Event, RequestKind, SubmissionMachine};

use super::connections::{BankLink, Connection};
use super::{Cluster, TICK_MS, Task};
use crate::consortium::find_validator;
use crate::crypto::PlainSigner;
use crate::{BankFault, Counter, HostIndex, Submission, Violation, get_validator_signer};

/// A lone bank's client, or one batch of a processor.
pub(super) struct SubmitterProcess {
    /// That of its first member.
    pub submission: Submission,
    /// The bank process of each member.
    pub bank_indices: Range<usize>,
    /// `None` once it has crashed or exited.
    pub machine: Option<SubmissionMachine>,
    pub has_crashed: bool,
    pub links: BTreeMap<HostIndex, BankLink>,
    key: PublicKey,
    started_at_ms: u64,
    /// Whether the machine may have another committee than its round's.
    is_stale: bool,
    request_count: u64,
    timer_at_ms: u64,
}

impl SubmitterProcess {
    pub fn new(
        submission: Submission,
        key: PublicKey,
        bank_indices: Range<usize>,
        machine: Option<SubmissionMachine>,
        is_stale: bool,
        started_at_ms: u64,
    ) -> Self {
        Self {
            submission,
            bank_indices,
            machine,
            has_crashed: false,
            links: BTreeMap::new(),
            key,
            started_at_ms,
            is_stale,
            request_count: 0,
            timer_at_ms: u64::MAX,
        }
    }
}

/// Something that happens to a submitter process or on one of its connections.
#[allow(clippy::large_enum_variant, reason = "the large variants are the frequent ones")]
pub(super) enum BankTask {
    Timer(usize),
    ReadRecord(usize, MemberSet),
    /// The call of the bank process at this index is cancelled.
    Cancel(usize),
    /// The submitter at this index replaces its relay by uploads.
    FallBack(usize),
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
    pub(super) fn execute_bank_task(&mut self, task: BankTask) -> Result<(), Violation> {
        match task {
            BankTask::Timer(index) if self.submitters[index].timer_at_ms > self.get_time_ms() => {
                Ok(())
            }
            BankTask::Timer(index) => {
                self.submitters[index].timer_at_ms = u64::MAX;
                if self.submitters[index].submission.fault == BankFault::CrashAfterSending {
                    self.stop_submitter(index, Counter::BankCrash);
                }
                self.advance_submitter(index)
            }
            BankTask::ReadRecord(index, members) => self.read_final_record(index, members),
            BankTask::Cancel(bank_index) => self.cancel_member(bank_index),
            BankTask::FallBack(index) => {
                let machine = self.submitters[index].machine.as_mut();
                if let Some(machine) = machine.filter(|machine| machine.is_relay_pending()) {
                    machine.fall_back_to_uploads();
                    self.monitor.coverage.increment(Counter::RelayReplacedByUploads);
                }
                self.advance_submitter(index)
            }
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

    pub(super) fn advance_submitter(&mut self, index: usize) -> Result<(), Violation> {
        loop {
            let (now_ms, process) = (self.queue.get_time_ms(), &mut self.submitters[index]);
            let Some(machine) = &mut process.machine else { return Ok(()) };
            let now = Duration::from_millis(now_ms - process.started_at_ms);
            let action = match machine.is_finished() {
                false => Some(machine.poll_action(&PlainSigner(process.key), now)),
                true => machine.poll_delivery(now),
            };
            let find_host =
                |key| find_validator(&key).expect("a committee has only simulated keys");
            match action {
                None => self.exit_submitter(index),
                Some(Action::Connect { validator, notice }) => {
                    self.open_connection(index, find_host(validator), notice.is_some());
                }
                Some(Action::Send { validator, request }) => {
                    self.send_bank_request(index, find_host(validator), request)?;
                }
                Some(Action::Disconnect { validator }) => {
                    self.close_connection(index, find_host(validator))
                }
                Some(Action::ReadRecord(members)) => {
                    self.schedule_bank_task(0, BankTask::ReadRecord(index, members))
                }
                Some(Action::Finish { member_index, outcome }) => {
                    let bank_index = process.bank_indices.start + member_index;
                    self.write_trace(format_args!(
                        "submitter {index} reports for bank process {bank_index}: {outcome:?}"
                    ));
                    self.check_outcome(bank_index, &outcome)?;
                    self.banks[bank_index].outcome = Some((outcome, now_ms));
                }
                Some(Action::Wait(time)) if time <= now => {
                    return Err(Violation::Panic(format!(
                        "submitter {index} waits until {time:?}"
                    )));
                }
                Some(Action::Wait(time)) => {
                    let delay_ms = (time - now).as_nanos().div_ceil(1_000_000) as u64;
                    if now_ms + delay_ms < process.timer_at_ms {
                        process.timer_at_ms = now_ms + delay_ms;
                        self.schedule_bank_task(delay_ms, BankTask::Timer(index));
                    }
                    return Ok(());
                }
            }
        }
    }

    fn send_bank_request(
        &mut self,
        index: usize,
        host: HostIndex,
        request: DirectRequest,
    ) -> Result<(), Violation> {
        let process = &mut self.submitters[index];
        let connection =
            process.links[&host].connection.expect("a request needs an open connection");
        let Submission { round, fault, upload_delay_ms, .. } = process.submission;
        process.request_count += 1;
        if matches!(fault, BankFault::CrashAfterRequests(count) if process.request_count > count) {
            self.stop_submitter(index, Counter::BankCrash);
            return Ok(());
        }
        let mut delay_ms = 0;
        match BatchRequest::from(request.clone()) {
            BatchRequest::Admission(content) => {
                for certificate in content.admissions.iter().map(|each| &each.certificate) {
                    self.monitor.observe_disclosure(
                        round,
                        &certificate.batch,
                        &certificate.votes,
                    )?;
                }
                if let BankFault::WithholdCertificate | BankFault::ShowCertificateOnlyTo(..) = fault
                {
                    self.withhold_certificate(index, &request);
                    return Ok(());
                }
            }
            BatchRequest::Vote(content) => {
                let (batch, witnesses) = (content.attempt.get_batch(), &content.witnesses);
                self.monitor.observe_disclosure(round, batch, witnesses)?;
                self.monitor
                    .coverage
                    .increment_if(Counter::BankSentWitnesses, !witnesses.is_empty());
                delay_ms = upload_delay_ms;
            }
            BatchRequest::Intent(signed) => self.monitor.coverage.increment(match signed.intent {
                Intent::Renew => Counter::BankRenewed,
                Intent::Withdraw => Counter::BankWithdrew,
                Intent::WithdrawFinally => Counter::BankWithdrewFinally,
            }),
        }
        self.transmit_to_host(connection, delay_ms, BankTask::DeliverRequest(connection, request));
        Ok(())
    }

    fn cancel_member(&mut self, bank_index: usize) -> Result<(), Violation> {
        let (now_ms, bank) = (self.queue.get_time_ms(), &mut self.banks[bank_index]);
        let index = bank.submitter_index;
        if let (Some(machine), None) = (&mut self.submitters[index].machine, &bank.outcome) {
            machine.abandon_member(
                bank.member_index,
                Duration::from_millis(now_ms - bank.started_at_ms),
            );
            bank.is_cancelled = true;
            self.monitor.coverage.increment(Counter::MemberCancelled);
        }
        self.advance_submitter(index)
    }

    /// Shows the admission in `request` to some validators only, each at a time near the deadline.
    fn withhold_certificate(&mut self, process_index: usize, request: &DirectRequest) {
        self.stop_submitter(process_index, Counter::CertificateWithheld);
        let Submission { round, fault, .. } = self.submitters[process_index].submission;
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

    fn stop_submitter(&mut self, index: usize, cause: Counter) {
        if self.submitters[index].machine.is_none() {
            return;
        }
        self.exit_submitter(index);
        self.write_trace(format_args!("submitter {index} stops: {cause}"));
        self.monitor.coverage.increment(cause);
        self.submitters[index].has_crashed = true;
        let process = &self.submitters[index];
        let Some(delay_ms) = process.submission.restart_delay_ms else { return };
        let banks = &self.banks[process.bank_indices.clone()];
        let mut submissions = banks
            .iter()
            .map(|bank| Submission { fault: BankFault::None, ..bank.submission.clone() });
        let action = match banks[0].is_hosted {
            true => crate::Action::StartBatch(submissions.collect()),
            false => crate::Action::StartBank(submissions.next().expect("there is one member")),
        };
        self.schedule_action(self.get_time_ms() + delay_ms, action);
    }

    fn exit_submitter(&mut self, index: usize) {
        self.submitters[index].machine = None;
        for host in self.setup.list_validators().iter() {
            self.close_connection(index, host);
        }
    }

    fn deliver_event(&mut self, connection: Connection, event: Event) -> Result<(), Violation> {
        let Connection { process_index: index, host, .. } = connection;
        self.write_trace(format_args!("submitter {index} receives from {host}: {event:?}"));
        let process = &mut self.submitters[index];
        let link = process.links.entry(host).or_default();
        let is_response = matches!(event, Event::Response(..));
        if link.connection != Some(connection)
            || process.submission.fault == BankFault::CrashAfterSending && is_response
        {
            return Ok(());
        }
        link.connection.take_if(|_| matches!(event, Event::Closed(_)));
        if is_response {
            self.update_committee(index, host);
        }
        let (now_ms, process) = (self.queue.get_time_ms(), &mut self.submitters[index]);
        if let Some(machine) = &mut process.machine {
            let now = Duration::from_millis(now_ms - process.started_at_ms);
            machine.handle_event(get_validator_signer(host).get_public_key(), event, now);
        }
        self.advance_submitter(index)
    }

    /// Gives a stale submitter its round's committee, if the answer of `host` reveals that.
    fn update_committee(&mut self, index: usize, host: HostIndex) {
        let process = &mut self.submitters[index];
        if process.is_stale
            && self.monitor.get_host(host).stored_round + 2 >= process.submission.round
            && let Some(log) = self.monitor.get_round(process.submission.round)
            && let Some(machine) = &mut process.machine
        {
            process.is_stale = false;
            let committee = log.context.get_committee();
            if committee.get_configuration_hash() != self.genesis.get_hash() {
                machine.set_committee(committee.clone());
                self.monitor.coverage.increment(Counter::BankFollowedChange);
            }
        }
    }

    fn read_final_record(&mut self, index: usize, members: MemberSet) -> Result<(), Violation> {
        let Submission { round, reachable, .. } = self.submitters[index].submission;
        if self.submitters[index].machine.as_ref().is_none_or(SubmissionMachine::is_finished) {
            return Ok(());
        }
        let mut hosts = (reachable & self.setup.list_correct_validators()).iter();
        // A validator that has started from a state refuses the read until it has fetched the record.
        let serves_record = |&host: &HostIndex| {
            self.monitor.get_host(host).reported_round >= round
                && !self.hosts[host].disk.get_coverage().lacks_record(round)
        };
        let Some(host) = hosts.find(serves_record) else {
            self.schedule_bank_task(TICK_MS, BankTask::ReadRecord(index, members));
            return Ok(());
        };
        self.update_committee(index, host);
        let record = self.read_record(host, round).expect("a reported round is on the disk");
        let (now_ms, process) = (self.queue.get_time_ms(), &mut self.submitters[index]);
        if let Some(machine) = &mut process.machine {
            let now = Duration::from_millis(now_ms - process.started_at_ms);
            for member_index in members.iter() {
                let id = self.banks[process.bank_indices.start + member_index].id;
                machine.handle_record(member_index, record.prove_inclusion(id), now);
            }
        }
        self.advance_submitter(index)
    }

    pub(super) fn schedule_bank_task(&mut self, delay_ms: u64, task: BankTask) {
        self.queue.push_after(delay_ms, Task::Bank(Box::new(task)));
    }
}
