//! One machine: it feeds its replica and carries out the effects, as the validator process does.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use zkpot_api::RoundTimeline;
use zkpot_consensus::{
    CheckedEvent, DataOrigin, DurableState, Effect, Event, HistoryReader, Identity, JournalEntry,
    MemoryStorage, Message, Replica, RequestId, Timestamp, Write,
};
use zkpot_ledger::{BootId, Configuration, Round, Signer};

use super::adopted_clock::AdoptedClock;
use super::api_queue::ApiQueue;
use super::relays::RelayService;
use super::verifier::VerifierQueue;
use super::{Cluster, Input, Setup, Task};
use crate::consortium::{START_TIME_MS, find_validator};
use crate::crypto::{PROOF_LENGTH, PlainScheme};
use crate::{Counter, Crash, CrashTrigger, HostIndex, HostSet, Violation, get_validator_signer};

/// The most entries that a replica may buffer, per validator and squared. The workloads of the
/// simulator are small, so only a leak reaches it.
const MAX_BUFFERED_ITEMS_PER_LINK: usize = 200;

/// A smaller change of a wall clock takes effect at once.
const MIN_CLOCK_JUMP_MS: i64 = 2_000;
/// A larger jump makes a running validator recover again (rule R9).
const MIN_RECOVERY_JUMP_MS: i64 = 600_000;

pub(super) struct Host {
    /// The validator whose key it holds. That is its own index, unless it is a twin.
    pub validator: HostIndex,
    pub is_byzantine: bool,
    pub process: Option<Process>,
    pub boot_count: u32,
    /// It never starts again.
    pub is_decommissioned: bool,
    pub disk: MemoryStorage,
    pub snapshot: MemoryStorage,
    pub disk_origin: DataOrigin,
    /// The last round that its operator has confirmed, or 0.
    pub confirmed_round: Round,
    pub has_holdout_rows: bool,
    /// It has lost its disk, and has not yet made up for that.
    pub is_rebuilding: bool,
    pub max_disk_delay_ms: u64,
    pub read_delay_ms: u64,
    /// How long one proof occupies the verifier.
    pub verification_cost_ms: u64,
    /// When the last job that occupied the verifier ends.
    pub verifier_busy_until_ms: u64,
    pub is_verifier_failing: bool,
    /// How long one handshake or request occupies the API.
    pub api_cost_ms: u64,
    pub api_busy_until_ms: u64,
    /// How long one task occupies the relay service.
    pub relay_cost_ms: u64,
    pub relay_busy_until_ms: u64,
    /// When it last stored each record.
    pub record_times_ms: BTreeMap<Round, u64>,
    /// Its latest timeline of each round.
    pub timelines: BTreeMap<Round, RoundTimeline>,
    pub clock_offset_ms: i64,
    /// The lowest and the highest `clock_offset_ms` so far.
    pub clock_offset_range_ms: (i64, i64),
    pub has_unstable_bank_links: bool,
    /// When it was last paused.
    pub resumed_at_ms: u64,
    /// A crash that waits for its trigger.
    pub armed_crash: Option<Crash>,
}

pub(super) struct Process {
    pub replica: Replica,
    pub adopted_clock: AdoptedClock,
    pub started_at_ms: u64,
    /// The time of the last input that was not a request.
    stamped_at_ms: u64,
    pub recovered_at_ms: Option<u64>,
    /// The time of the last input that it got while it was recovering after a jump of its clock.
    recovering_at_ms: u64,
    /// The validators that it keeps links to.
    pub peers: HostSet,
    pub outstanding_batch: Option<Vec<Write>>,
    pub verifier: VerifierQueue,
    pub api_queue: ApiQueue,
    pub relays: RelayService,
    /// The requests that are stamped and checked, and that other inputs overtake meanwhile.
    requests: VecDeque<(Timestamp, RequestId, CheckedEvent)>,
    timer_at_ms: u64,
    /// While it is paused, the inputs that have arrived.
    pub backlog: Option<Vec<Input>>,
}

impl Process {
    fn report_request_backlog(&mut self) {
        let stamps = self.requests.iter().map(|(arrival, ..)| *arrival);
        let stamps = stamps.chain(self.api_queue.list_stamps());
        self.replica.set_request_backlog(stamps.min_by_key(|stamp| stamp.monotonic));
    }
}

impl Host {
    pub fn new(validator: HostIndex, setup: &Setup, genesis: &Arc<Configuration>) -> Self {
        let disk = MemoryStorage::new(Arc::clone(genesis));
        Self {
            validator,
            is_byzantine: setup.byzantine.contains(validator),
            process: None,
            boot_count: 0,
            is_decommissioned: false,
            snapshot: disk.clone(),
            disk,
            disk_origin: DataOrigin::Original,
            confirmed_round: 0,
            has_holdout_rows: false,
            is_rebuilding: false,
            max_disk_delay_ms: setup.max_disk_delay_ms,
            read_delay_ms: 0,
            verification_cost_ms: 0,
            verifier_busy_until_ms: 0,
            is_verifier_failing: false,
            api_cost_ms: 0,
            api_busy_until_ms: 0,
            relay_cost_ms: 0,
            relay_busy_until_ms: 0,
            record_times_ms: BTreeMap::from([(0, 0)]),
            timelines: BTreeMap::new(),
            clock_offset_ms: 0,
            clock_offset_range_ms: (0, 0),
            has_unstable_bank_links: false,
            resumed_at_ms: 0,
            armed_crash: None,
        }
    }

    /// Returns whether one process has served the banks without interruption since `time_ms`.
    pub fn is_undisturbed_since(&self, time_ms: u64) -> bool {
        let is_running =
            |process: &Process| process.started_at_ms < time_ms && process.backlog.is_none();
        self.process.as_ref().is_some_and(is_running)
            && self.resumed_at_ms < time_ms
            && !self.has_unstable_bank_links
    }

    /// Returns whether the replica can have ignored a jump of the wall clock (rule W1).
    pub fn has_clock_jumped(&self) -> bool {
        self.clock_offset_range_ms.1 - self.clock_offset_range_ms.0 > MIN_CLOCK_JUMP_MS
    }

    pub fn read_clocks(&self, now_ms: u64) -> Timestamp {
        let uptime_ms = self.process.as_ref().map_or(0, |process| now_ms - process.started_at_ms);
        let monotonic = Duration::from_millis(uptime_ms);
        Timestamp { monotonic, wall_ms: self.read_wall_clock(now_ms) }
    }

    pub fn read_wall_clock(&self, now_ms: u64) -> u64 {
        (START_TIME_MS + now_ms).saturating_add_signed(self.clock_offset_ms)
    }
}

impl Cluster {
    pub(super) fn start_process(&mut self, index: HostIndex) -> Result<(), Violation> {
        let (now_ms, host) = (self.queue.get_time_ms(), &mut self.hosts[index]);
        if host.process.is_some() || host.is_decommissioned {
            return Ok(());
        }
        host.boot_count += 1;
        let boot_id = BootId(self.random.random());
        let signer = Arc::new(get_validator_signer(host.validator));
        let relays = RelayService::new(signer.get_public_key(), &self.setup.parameters);
        let identity = Identity { signer, scheme: &PlainScheme, boot_id };
        let now = host.read_clocks(now_ms);
        let parameters = self.setup.parameters.clone();
        let mut state = DurableState { origin: host.disk_origin, ..host.disk.load_state() };
        state.max_reported_round = state.max_reported_round.max(host.confirmed_round);
        let adopted_clock = AdoptedClock::new(now, &parameters);
        let mut replica = Replica::new(identity, parameters, state, now);
        replica.set_proof_length_check(|_, _, length| length == PROOF_LENGTH);
        host.process = Some(Process {
            adopted_clock,
            replica,
            relays,
            started_at_ms: now_ms,
            stamped_at_ms: now_ms,
            recovered_at_ms: None,
            recovering_at_ms: 0,
            peers: HostSet::EMPTY,
            outstanding_batch: None,
            verifier: VerifierQueue::default(),
            api_queue: ApiQueue::default(),
            requests: VecDeque::new(),
            timer_at_ms: u64::MAX,
            backlog: None,
        });
        self.write_trace(format_args!("{index} starts"));
        self.execute_effects(index)
    }

    pub(super) fn deliver(
        &mut self,
        index: HostIndex,
        boot_count: u32,
        input: Input,
    ) -> Result<(), Violation> {
        let host = &mut self.hosts[index];
        let Some(process) = host.process.as_mut().filter(|_| host.boot_count == boot_count) else {
            return Ok(());
        };
        if let Some(backlog) = &mut process.backlog {
            backlog.push(input);
            return Ok(());
        }
        self.handle_input(index, input)?;
        self.execute_effects(index)
    }

    pub(super) fn handle_input(&mut self, index: HostIndex, input: Input) -> Result<(), Violation> {
        let now_ms = self.get_time_ms();
        let event = match input {
            Input::Message(sender, message) => {
                let key = get_validator_signer(self.hosts[sender].validator).get_public_key();
                if !matches!(*message, Message::Heartbeat(_)) {
                    self.write_trace(format_args!("{index} receives from {sender}: {message:?}"));
                }
                Some(Event::Message(key, Rc::unwrap_or_clone(message)))
            }
            Input::Event(event) => {
                self.write_trace(format_args!("{index} handles {event:?}"));
                Some(*event)
            }
            Input::Read(read) => Some(Event::ReadCompleted(read.execute(&self.hosts[index].disk))),
            Input::WriteCompleted => {
                self.complete_write(index)?;
                Some(Event::WriteCompleted)
            }
            Input::JobFinished(job) => {
                self.finish_verification(index, &job);
                return Ok(());
            }
            Input::Piece(sender, relay_id, piece) => {
                return self.receive_piece(index, sender, relay_id, piece);
            }
            Input::RelayTaskFinished => return self.finish_relay_task(index),
            Input::Request(request_id, event) => {
                self.queue_request(index, request_id, *event);
                return Ok(());
            }
            Input::Handshake(connection) => {
                self.answer_handshake(connection);
                return Ok(());
            }
            Input::NoticeEnded { connection, is_timeout } => {
                let is_lasting = is_timeout && self.is_notice_lasting(connection);
                let Some(process) = &mut self.hosts[index].process else { return Ok(()) };
                let Some(arrival) = process.api_queue.notices.remove(&connection) else {
                    return Ok(());
                };
                process
                    .api_queue
                    .lasting_notices
                    .extend(is_lasting.then_some((connection, arrival)));
                process.timer_at_ms = now_ms;
                self.notice_periods_ms.push(arrival.time_ms..now_ms);
                self.monitor.coverage.increment_if(Counter::NoticeTimedOut, is_timeout);
                None
            }
            Input::RequestDue => {
                self.pass_request(index);
                return Ok(());
            }
            Input::Timer => None,
        };
        let host = &mut self.hosts[index];
        let now = host.read_clocks(now_ms);
        let Some(process) = &mut host.process else { return Ok(()) };
        let (min_offset_ms, max_offset_ms) = host.clock_offset_range_ms;
        if max_offset_ms - min_offset_ms > MIN_RECOVERY_JUMP_MS
            && process.replica.get_status().is_recovering
        {
            process.recovering_at_ms = now_ms;
        }
        process.report_request_backlog();
        let relay_wait = process.relays.assembler.measure_backlog(now.monotonic);
        process
            .replica
            .set_host_wait(process.api_queue.measure_recent_wait(now_ms).max(relay_wait));
        match event {
            Some(event) => {
                process.stamped_at_ms = now_ms;
                process.replica.handle_event(now, event);
            }
            None if process.timer_at_ms > now_ms => return Ok(()),
            None => {
                (process.stamped_at_ms, process.timer_at_ms) = (now_ms, u64::MAX);
                process.replica.handle_timeout(now);
                if process.recovered_at_ms.is_none() {
                    self.check_recovery(index)?;
                }
            }
        }
        self.observe_clock_reading(index, now);
        self.monitor.coverage.increment(Counter::Input);
        Ok(())
    }

    fn queue_request(&mut self, index: HostIndex, request_id: RequestId, event: Event) {
        self.write_trace(format_args!("{index} receives {event:?}"));
        let arrival = self.hosts[index].read_clocks(self.get_time_ms());
        let Some(process) = &mut self.hosts[index].process else { return };
        let arrival = process.api_queue.unread_requests.remove(&request_id).unwrap_or(arrival);
        let checked_events = process.replica.get_checker().check_batch(vec![event]).into_iter();
        process.requests.extend(checked_events.map(|event| (arrival, request_id, event)));
        process.report_request_backlog();
        match self.setup.max_request_delay_ms {
            0 => self.pass_request(index),
            max_ms => {
                let delay_ms = self.random.random_range(0..=max_ms);
                self.schedule_input(delay_ms, index, Input::RequestDue);
            }
        }
    }

    /// Passes the oldest queued request to the replica.
    fn pass_request(&mut self, index: HostIndex) {
        let Some(process) = &mut self.hosts[index].process else { return };
        let Some((arrival, request_id, event)) = process.requests.pop_front() else { return };
        process.report_request_backlog();
        process.replica.handle_checked_event(arrival, event);
        self.observe_clock_reading(index, arrival);
        self.record_passed_request(request_id);
        self.monitor.coverage.increment(Counter::Input);
    }

    /// Notes when the recovery of `index` has ended.
    fn check_recovery(&mut self, index: HostIndex) -> Result<(), Violation> {
        let host = &mut self.hosts[index];
        let Some(process) = &mut host.process else { return Ok(()) };
        let status = process.replica.get_status();
        if status.peers.iter().any(|peer| find_validator(&peer.public_key) == Some(host.validator))
        {
            return Err(Violation::InvalidEffect { host: index, cause: "it is its own peer" });
        }
        if !status.is_recovering {
            process.recovered_at_ms = Some(self.queue.get_time_ms());
            if !status.is_restored {
                host.disk_origin = DataOrigin::Original;
            }
            self.monitor.coverage.increment(Counter::RecoveryCompleted);
            self.monitor.observe_serving(index, status.reported_round)?;
        }
        Ok(())
    }

    /// Makes the outstanding batch of `index` durable.
    pub(super) fn complete_write(&mut self, index: HostIndex) -> Result<(), Violation> {
        let process = self.hosts[index].process.as_mut();
        for write in process.and_then(|p| p.outstanding_batch.take()).into_iter().flatten() {
            match &write {
                Write::Record { record, .. } | Write::EarlierRecord { record, .. } => {
                    let claim = record.certificate.claim;
                    let round = record.certificate.round;
                    self.write_trace(format_args!("{index} stores record {round}: {claim:?}"));
                }
                write => self.write_trace(format_args!("{index} stores {write:?}")),
            }
            let is_correct = !self.hosts[index].is_byzantine;
            if is_correct {
                self.check_write(index, &write)?;
            }
            let round = match &write {
                Write::Record { record, .. } | Write::EarlierRecord { record, .. } => {
                    Some(record.record.header.round)
                }
                _ => None,
            };
            let adopted_round =
                if let Write::State(state) = &write { state.get_round() } else { 0 };
            // The state opens the rounds that its own record and the one before it would.
            for round in adopted_round.saturating_sub(1).max(1)..=adopted_round {
                self.hosts[index].record_times_ms.insert(round, self.queue.get_time_ms());
            }
            let is_newest = matches!(write, Write::Record { .. });
            self.hosts[index].disk.apply_write(write);
            if let Some(round) = round.filter(|_| is_correct) {
                if is_newest {
                    self.hosts[index].record_times_ms.insert(round, self.queue.get_time_ms());
                }
                self.check_stored_proofs(index, round)?;
            }
        }
        Ok(())
    }

    fn check_write(&mut self, index: HostIndex, write: &Write) -> Result<(), Violation> {
        let final_round = self.monitor.get_ledger().get_round();
        self.monitor.observe_write(index, write)?;
        match write {
            Write::Record { record, state, .. } if state.get_round() > final_round => {
                self.check_guarantee(&record.record)?;
                self.check_record_time(state.get_round())
            }
            Write::Journal(round, JournalEntry::Manifest(_)) => {
                self.check_sealing_time(index, *round)
            }
            _ => Ok(()),
        }
    }

    /// Checks that the record of `round` has removed the invalid proofs that got unverified votes.
    fn check_stored_proofs(&self, host: HostIndex, round: Round) -> Result<(), Violation> {
        let mut ids = self.monitor.list_invalid_proofs(round);
        let id = ids.find(|id| self.hosts[host].disk.read_transaction(round, *id).is_some());
        id.map_or(Ok(()), |id| Err(Violation::InvalidTransactionStored { host, id }))
    }

    pub(super) fn execute_effects(&mut self, index: HostIndex) -> Result<(), Violation> {
        // An effect can trigger a crash, which discards the remaining ones.
        while let Some(process) = &mut self.hosts[index].process {
            let Some(effect) = process.replica.poll_effect() else {
                // A busy host may never call it.
                if self.setup.seed.is_multiple_of(2) {
                    process.replica.handle_idle();
                }
                self.store_timelines(index);
                return self.set_timer(index);
            };
            match effect {
                Effect::Send(keys, message) => self.send_message(index, &keys, message)?,
                Effect::Write(batch) => self.start_write(index, batch)?,
                Effect::Read(read) => {
                    let delay_ms = self.random.random_range(0..=self.setup.max_disk_delay_ms)
                        + self.hosts[index].read_delay_ms;
                    self.schedule_input(delay_ms, index, Input::Read(Box::new(read)));
                }
                Effect::CheckBenchmark(..) => {
                    unreachable!("no simulated curator releases a holdout")
                }
                Effect::Verify(job) => self.queue_verification(index, job),
                Effect::ConfirmRewards(record) => {
                    let event = Event::RewardsConfirmed(record.record.header.round);
                    self.schedule_input(0, index, Input::Event(Box::new(event)));
                }
                Effect::DeferVerification(id) => process.verifier.defer_job(id),
                Effect::RescheduleVerification(id, due_at) => {
                    process.verifier.reschedule_job(id, due_at)
                }
                Effect::Respond(id, draft) => {
                    let response = draft.sign(&get_validator_signer(index));
                    self.write_trace(format_args!("{index} answers request {id}: {response:?}"));
                    self.handle_response(id, response)?;
                }
                Effect::Report(round) => self.handle_report(index, round)?,
                Effect::StartRelay(job) => self.start_relay(index, job)?,
                Effect::EndRelay(_, relay_id) => {
                    process.relays.assembler.end_relay(relay_id);
                    self.monitor.coverage.increment(Counter::RelayEndedByReplica);
                }
                Effect::SetPeers(validators) => {
                    let peers = validators.iter().filter_map(|v| find_validator(&v.public_key));
                    process.peers = HostSet::of(peers);
                    self.update_links();
                }
            }
        }
        Ok(())
    }

    fn store_timelines(&mut self, index: HostIndex) {
        let now = self.hosts[index].read_clocks(self.get_time_ms());
        let Host { process: Some(process), timelines, .. } = &mut self.hosts[index] else { return };
        let published = process.replica.poll_timelines(now).into_iter();
        timelines.extend(published.map(|(_, timeline)| (timeline.round, timeline)));
    }

    fn set_timer(&mut self, index: HostIndex) -> Result<(), Violation> {
        let (now_ms, host) = (self.queue.get_time_ms(), &mut self.hosts[index]);
        let Some(process) = &mut host.process else { return Ok(()) };
        let timeout = process.replica.poll_timeout().saturating_add(Duration::from_nanos(999_999));
        let timeout_ms = u64::try_from(timeout.as_millis()).unwrap_or(u64::MAX);
        let timer_at_ms = process.started_at_ms.saturating_add(timeout_ms);
        if timer_at_ms >= process.timer_at_ms {
            return Ok(());
        }
        // The replica's time is that of its latest stamp, which a queued request's lags behind.
        if timer_at_ms <= process.stamped_at_ms {
            let cause = "it requests a timeout that is not in the future";
            return Err(Violation::InvalidEffect { host: index, cause });
        }
        process.timer_at_ms = timer_at_ms;
        self.queue.push_after(
            timer_at_ms.saturating_sub(now_ms),
            Task::Input(index, host.boot_count, Input::Timer),
        );
        Ok(())
    }

    fn start_write(&mut self, index: HostIndex, batch: Vec<Write>) -> Result<(), Violation> {
        let max_item_count = MAX_BUFFERED_ITEMS_PER_LINK * self.hosts.len().pow(2);
        let host = &mut self.hosts[index];
        let Some(process) = &mut host.process else { return Ok(()) };
        let reject = |cause| Err(Violation::InvalidEffect { host: index, cause });
        if process.outstanding_batch.replace(batch).is_some() {
            return reject("two batches are outstanding");
        }
        if process.replica.count_buffered_items() > max_item_count {
            return reject("its memory is not bounded");
        }
        if let Some(crash) = &mut host.armed_crash
            && let CrashTrigger::DuringWrite(remaining_count) = &mut crash.trigger
        {
            let Some(count) = remaining_count.checked_sub(1) else {
                return self.fire_armed_crash(index);
            };
            *remaining_count = count;
        }
        let delay_ms = self.random.random_range(0..=host.max_disk_delay_ms);
        self.schedule_input(delay_ms, index, Input::WriteCompleted);
        Ok(())
    }

    fn handle_report(&mut self, index: HostIndex, round: u64) -> Result<(), Violation> {
        self.write_trace(format_args!("{index} reports round {round}"));
        if self.hosts[index].is_byzantine {
            return Ok(());
        }
        let process = self.hosts[index].process.as_ref();
        let recovered_at_ms = process
            .and_then(|process| Some(process.recovered_at_ms?.max(process.recovering_at_ms)));
        self.monitor.observe_report(index, round, recovered_at_ms)
    }
}
