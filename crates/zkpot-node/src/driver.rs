//! The consensus thread: it feeds events to the replica and hands its effects to other threads.
//!
//! Nothing here blocks except the wait for the next event.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::ops::ControlFlow;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use zkpot_consensus::{
    Effect, Event, Message, Replica, RequestId, ResponseDraft, Status, Timestamp, VerificationJob,
    Write,
};
use zkpot_ledger::{
    Balances, LedgerState, Outcome, PublicKey, Round, TransactionId, UnsupportedRules,
};
use zkpot_model::{MAX_ROW_COUNT, Statement};
use zkpot_transport::{PeerMessage, Transport};

use crate::MessageDecorator;
use crate::benchmarks::{BenchmarkStore, Lookup};
use crate::intake::arrival::ArrivalWatermark;
use crate::intake::inbox::{CheckedRequest, Envelope, Inbox, InboxReceiver, Input};
use crate::intake::requests::{ClientRequest, RequestBacklog, RequestLabel, ResponseSender};
use crate::metrics::Metrics;
use crate::peers::discovery::PeerSelector;
use crate::process::supervisor::Supervisor;
use crate::process::threads::measure_cpu_time;
use crate::relay_service::RelayService;
use crate::storage_service::StorageService;
use crate::timelines::TimelinePublisher;
use crate::verification::{Candidate, TableService, WorkerPool};
use crate::view::ReplicaView;

/// The most requests that the replica gets at once, before a peer's message has its turn.
const MAX_REQUESTS_PER_TURN: usize = 16;
/// During a backlog or after a client's request, the status is published at this interval; otherwise before
/// every wait.
const STATUS_INTERVAL: Duration = Duration::from_millis(20);
/// While inputs are queued, effects accumulate for this long. A batch of verdicts then takes one
/// commit instead of two.
const EFFECT_INTERVAL: Duration = Duration::from_millis(2);
/// Catch-up can store many rounds before it reports one. Older balances are then skipped.
const MAX_UNREPORTED_BALANCE_COUNT: usize = 32;

/// The parts of the validator that perform effects.
pub(crate) struct Services {
    pub transport: Transport,
    pub storage: StorageService,
    pub relays: RelayService,
    pub workers: WorkerPool,
    pub tables: TableService,
    pub benchmarks: Arc<BenchmarkStore>,
    pub lookups: mpsc::Sender<Lookup>,
    pub requests: RequestBacklog,
    pub watermark: ArrivalWatermark,
    pub timelines: TimelinePublisher,
    pub view: Arc<ReplicaView>,
    pub metrics: Arc<Metrics>,
    pub message_decorator: Option<Arc<dyn MessageDecorator>>,
    pub peer_selector: PeerSelector,
}

pub(crate) struct Driver {
    replica: Replica,
    inbox: Inbox,
    services: Services,
    open_requests: BTreeMap<RequestId, (RequestLabel, ResponseSender)>,
    reported_round: Round,
    unreported_balances: VecDeque<(Round, Arc<Balances>)>,
    /// The submissions in the current write that may earn a reward.
    candidates: Vec<Candidate>,
    /// The jobs of the current effects. They reach the verifiers together, so that no batch starts with
    /// only the first.
    new_jobs: Vec<VerificationJob>,
    /// The transactions whose jobs the current effects defer.
    deferred_ids: Vec<TransactionId>,
    /// The jobs that the current effects give another `due_at`.
    new_due_times: Vec<(TransactionId, Duration)>,
    /// The unreported rounds whose rewards have not been verified again (rule P4).
    unconfirmed_rounds: BTreeSet<Round>,
    /// The last round whose deadline the verifiers know to have passed.
    closed_round: Round,
    last_publication: Instant,
    has_unpublished_request: bool,
    /// When the oldest effect that has not been performed can have arisen.
    batch_start_time: Instant,
    /// Whether the watermark has advanced since the replica last got it.
    has_new_watermark: bool,
}

impl Driver {
    pub fn new(mut replica: Replica, inbox: Inbox, services: Services) -> Self {
        let benchmarks = Arc::clone(&services.benchmarks);
        replica.set_proof_length_check(move |digest, statement, length| {
            (benchmarks.get_summary(digest))
                .is_some_and(|summary| is_proof_length_valid(statement, summary.row_count, length))
        });
        let (ledger, reported_round) = (replica.get_ledger(), replica.get_status().reported_round);
        Self {
            unconfirmed_rounds: (reported_round + 1..=ledger.get_round()).collect(),
            unreported_balances: [(ledger.get_round(), Arc::clone(ledger.get_balances()))].into(),
            reported_round,
            replica,
            inbox,
            services,
            open_requests: BTreeMap::new(),
            candidates: Vec::new(),
            new_jobs: Vec::new(),
            deferred_ids: Vec::new(),
            new_due_times: Vec::new(),
            closed_round: 0,
            last_publication: Instant::now(),
            has_unpublished_request: false,
            batch_start_time: Instant::now(),
            has_new_watermark: false,
        }
    }

    /// Runs until [`Input::Stop`] or a failure of any other part.
    pub fn run(mut self, envelopes: &InboxReceiver, supervisor: &Supervisor) {
        self.report_stored_benchmarks();
        if let Some((round, id)) = self.replica.get_status().invalid_admission {
            tracing::error!(round, %id, "reporting is stopped: a quorum admitted an invalid proof");
        }
        while !supervisor.has_failed() {
            if self.batch_start_time.elapsed() >= EFFECT_INTERVAL {
                self.perform_effects();
                if self.last_publication.elapsed() >= STATUS_INTERVAL {
                    self.publish_state();
                }
            }
            if let Err(error) = self.check_rules_supported() {
                return supervisor.report_failure(error.into());
            }
            if self.is_awaiting_watermark() {
                self.has_new_watermark |= self.services.watermark.try_advance();
            }
            // The two queues take turns, so that neither peers nor clients can starve the others.
            let requests = std::iter::from_fn(|| envelopes.try_receive_request());
            let requests: Vec<_> = requests.take(MAX_REQUESTS_PER_TURN).collect();
            let is_idle = requests.is_empty();
            if !is_idle {
                self.handle_requests(requests);
            }
            let envelope = envelopes.try_receive();
            let envelope = envelope.or_else(|| is_idle.then(|| self.wait_idle(envelopes))?);
            match envelope.map(|envelope| self.handle_envelope(envelope)) {
                Some(ControlFlow::Break(())) => return,
                Some(ControlFlow::Continue(())) => {}
                None => self.handle_due_timeout(),
            }
        }
    }

    fn perform_effects(&mut self) {
        while let Some(effect) = self.replica.poll_effect() {
            self.perform_effect(effect);
        }
        self.update_verifiers();
        for (committee, mut timeline) in
            self.replica.poll_timelines(self.inbox.get_clock().get_timestamp())
        {
            timeline.relays = self.services.relays.summarize_round(timeline.round);
            self.services.timelines.publish_timeline(&committee, timeline);
        }
        self.batch_start_time = Instant::now();
    }

    /// Returns the next envelope, or `None` if the wait ends without one.
    fn wait_idle(&mut self, envelopes: &InboxReceiver) -> Option<Envelope> {
        self.perform_effects();
        let mut max_wait = STATUS_INTERVAL.saturating_sub(self.last_publication.elapsed());
        if !self.has_unpublished_request || max_wait.is_zero() {
            self.publish_state();
            max_wait = Duration::MAX;
        }
        self.replica.handle_idle();
        let now = self.inbox.get_clock().get_timestamp().monotonic;
        let envelope =
            envelopes.wait_for_urgent(self.get_wake_time().saturating_sub(now).min(max_wait));
        self.batch_start_time = Instant::now();
        envelope
    }

    fn is_awaiting_watermark(&self) -> bool {
        self.replica.is_awaiting_request(self.services.watermark.get_time())
    }

    fn get_wake_time(&self) -> Duration {
        if self.has_new_watermark {
            Duration::ZERO
        } else if self.is_awaiting_watermark() {
            self.replica.poll_timeout().min(self.services.watermark.get_next_pass_time())
        } else {
            self.replica.poll_timeout()
        }
    }

    /// It is called only while no envelope waits, so no peer is suspected because of a backlog.
    fn handle_due_timeout(&mut self) {
        let now = self.inbox.get_clock().get_timestamp();
        if self.has_new_watermark || now.monotonic >= self.replica.poll_timeout() {
            self.update_request_backlog();
            self.replica.handle_timeout(now);
        }
    }

    fn update_request_backlog(&mut self) {
        let Services { requests, watermark, metrics, .. } = &mut self.services;
        watermark.clamp_to_clock();
        self.replica.set_request_backlog(Some(requests.get_oldest_arrival(watermark.get_time())));
        self.replica.set_host_wait(watermark.get_lag().get_recent_wait());
        metrics.behind.set(watermark.get_lag().is_behind().into());
        self.has_new_watermark = false;
    }

    fn handle_requests(&mut self, requests: Vec<CheckedRequest>) {
        let open_request = |(event, request)| (self.open_request(request), event);
        let events: Vec<_> = requests.into_iter().map(open_request).collect();
        self.update_request_backlog();
        self.replica.handle_checked_events(events);
        self.has_unpublished_request = true;
    }

    /// Removes `request` from the backlog, and returns the time of its arrival.
    fn open_request(&mut self, request: ClientRequest) -> Timestamp {
        let ClientRequest { arrival, received_at, label, sender, .. } = request;
        let now = self.inbox.get_clock().get_timestamp().monotonic;
        if let Some(wait) = received_at.map(|time| now.saturating_sub(time)) {
            self.services.workers.observe_request_wait(wait);
            self.services.watermark.get_lag().record_wait(wait);
        }
        let arrival_time = arrival.time;
        self.open_requests.insert(arrival.request_id, (label, sender));
        drop(arrival);
        self.services.metrics.request_wait_seconds.observe(self.measure_wait_seconds(arrival_time));
        arrival_time
    }

    fn handle_envelope(
        &mut self,
        Envelope { arrival_time, input, permit }: Envelope,
    ) -> ControlFlow<()> {
        // A heartbeat may have been deferred, so its wait says nothing about the load.
        if !matches!(input, Input::Event(Event::Message(_, Message::Heartbeat(_)))) {
            self.services
                .metrics
                .event_wait_seconds
                .observe(self.measure_wait_seconds(arrival_time));
        }
        self.update_request_backlog();
        match input {
            Input::CheckedMessage(peer, event) => {
                self.run_for_peer(peer, |replica| {
                    replica.handle_checked_event(arrival_time, event)
                });
            }
            Input::Event(event @ Event::Message(peer, _)) => {
                self.run_for_peer(peer, |replica| replica.handle_event(arrival_time, event));
            }
            Input::Event(event) => {
                let Services { tables, workers, .. } = &self.services;
                match event {
                    Event::BenchmarkAvailable(digest) => {
                        workers.retry_confirmations();
                        tables.prepare_benchmark(digest);
                    }
                    Event::WriteCompleted => {
                        workers.add_candidates(mem::take(&mut self.candidates))
                    }
                    // It continues a client's request.
                    Event::RelayEnded { .. } => {
                        let now = self.inbox.get_clock().get_timestamp().monotonic;
                        workers.observe_request_wait(now.saturating_sub(arrival_time.monotonic));
                        self.has_unpublished_request = true;
                    }
                    Event::RewardsConfirmed(round) => _ = self.unconfirmed_rounds.remove(&round),
                    _ => {}
                }
                self.replica.handle_event(arrival_time, event);
            }
            Input::Verdicts(verdicts) => self.replica.handle_verdicts(arrival_time, verdicts),
            Input::Stop => return ControlFlow::Break(()),
        }
        drop(permit);
        ControlFlow::Continue(())
    }

    fn measure_wait_seconds(&self, arrival_time: Timestamp) -> f64 {
        self.inbox
            .get_clock()
            .get_timestamp()
            .monotonic
            .saturating_sub(arrival_time.monotonic)
            .as_secs_f64()
    }

    /// Charges `peer` for `handle`, unless that extends the ledger, as catch-up does.
    fn run_for_peer(&mut self, peer: PublicKey, handle: impl FnOnce(&mut Replica)) {
        let final_round = self.replica.get_ledger().get_round();
        let ((), cpu_time) = measure_cpu_time(|| handle(&mut self.replica));
        if self.replica.get_ledger().get_round() == final_round {
            self.services.transport.charge_cpu_time(&peer, cpu_time);
        }
    }

    /// Fails once every round whose rules this release implements is stored.
    fn check_rules_supported(&self) -> Result<(), UnsupportedRules> {
        let ledger = self.replica.get_ledger();
        match ledger.get_configuration().check_rules_supported() {
            Err(_) if self.replica.get_status().final_round < ledger.get_round() => Ok(()),
            result => result,
        }
    }

    fn perform_effect(&mut self, effect: Effect) {
        match effect {
            Effect::Send(recipients, message) => self.send_message(&recipients, message),
            Effect::Write(writes) => {
                writes.iter().for_each(|write| self.observe_write(write));
                self.services.storage.start_write(writes);
            }
            Effect::CheckBenchmark(id, digest) => self.start_lookup(Lookup::Release(id, digest)),
            Effect::Read(read) => self.services.storage.start_read(read),
            Effect::Verify(job) => self.new_jobs.push(job),
            Effect::DeferVerification(id) if self.replica.is_verification_pending(&id) => {
                self.deferred_ids.push(id);
            }
            Effect::DeferVerification(id) => {
                self.update_verifiers();
                self.services.workers.cancel_verification(id);
            }
            Effect::RescheduleVerification(id, due_at) => self.new_due_times.push((id, due_at)),
            Effect::ConfirmRewards(record) => {
                self.services.workers.confirm_rewards(record, self.inbox.clone());
            }
            Effect::Respond(request_id, response) => self.send_response(request_id, response),
            Effect::Report(round) => {
                self.reported_round = round;
                self.log_unconfirmed_reports();
                self.publish_state();
                let Services { benchmarks, tables, .. } = &self.services;
                benchmarks
                    .list_open()
                    .into_iter()
                    .for_each(|digest| tables.prepare_benchmark(digest));
            }
            Effect::StartRelay(job) => self.services.relays.start_relay(job),
            Effect::EndRelay(round, relay_id) => self.services.relays.end_relay(round, relay_id),
            Effect::SetPeers(validators) => {
                self.services.peer_selector.set_replica_peers(validators)
            }
        }
    }

    fn update_verifiers(&mut self) {
        let bank_count = self.replica.get_ledger().get_configuration().get_member_count();
        self.services.workers.start_verifications(mem::take(&mut self.new_jobs), bank_count);
        self.services.workers.reschedule_verifications(mem::take(&mut self.new_due_times));
        self.services.workers.defer_verifications(mem::take(&mut self.deferred_ids));
    }

    fn send_response(&mut self, request_id: RequestId, response: ResponseDraft) {
        let ((label, sender), is_final) = (&self.open_requests[&request_id], response.is_final());
        // The client may have disconnected.
        let _ = sender.send(Box::new((*label, response)));
        if is_final {
            self.open_requests.remove(&request_id);
        }
    }

    /// Rule P4 lets a validator that has missed a round report it without the second verification.
    fn log_unconfirmed_reports(&mut self) {
        let later_rounds = self.unconfirmed_rounds.split_off(&(self.reported_round + 1));
        let rounds = mem::replace(&mut self.unconfirmed_rounds, later_rounds);
        if let (Some(first_round), Some(last_round)) = (rounds.first(), rounds.last()) {
            tracing::warn!(
                first_round,
                last_round,
                "reported rewards before their second verification"
            );
            self.services.metrics.unconfirmed_reports.inc_by(rounds.len() as u64);
        }
    }

    fn send_message(&self, recipients: &[PublicKey], message: Message) {
        let transport = &self.services.transport;
        let Some(decorator) = &self.services.message_decorator else {
            return transport.send_message(recipients, &PeerMessage::Consensus(message));
        };
        for &recipient in recipients {
            for message in decorator.decorate_message(recipient, &message) {
                transport.send_message(&[recipient], &PeerMessage::Consensus(message));
            }
        }
    }

    fn observe_write(&mut self, write: &Write) {
        let ledger = self.replica.get_ledger();
        match write {
            Write::Record { record, state, .. } => {
                let mut outcomes = record.record.entries.iter().map(|entry| entry.outcome);
                if outcomes.any(|outcome| matches!(outcome, Outcome::Scored { reward: 1.., .. })) {
                    self.unconfirmed_rounds.insert(state.get_round());
                }
                self.observe_state(state);
            }
            Write::State(state) => {
                self.services.metrics.adopted_states.inc();
                self.observe_state(state);
            }
            Write::Transaction(round, id, transaction) if *round > ledger.get_round() => {
                let configuration = match *round - ledger.get_round() {
                    1 => ledger.get_configuration(),
                    _ => ledger.get_newest_configuration(),
                };
                let header = transaction.get_header();
                self.candidates.extend(Candidate::from_header(*id, header, configuration));
            }
            _ => {}
        }
    }

    fn observe_state(&mut self, state: &LedgerState) {
        if self.unreported_balances.len() == MAX_UNREPORTED_BALANCE_COUNT {
            self.unreported_balances.pop_front();
        }
        self.unreported_balances.push_back((state.get_round(), Arc::clone(state.get_balances())));
        self.services.workers.handle_final_round(state.get_round());
    }

    fn publish_state(&mut self) {
        (self.last_publication, self.has_unpublished_request) = (Instant::now(), false);
        let (mut status, ledger) = (self.replica.get_status(), self.replica.get_ledger());
        // The replica still tracks the sender of any message that was queued when its link ended.
        status.peers.retain(|peer| self.services.transport.is_replica_peer(&peer.public_key));
        let Services { view, benchmarks, tables, .. } = &self.services;
        let reported_round = (!status.is_recovering).then_some(self.reported_round);
        let has_new_round = view.ledger.borrow().ledger.get_round() != ledger.get_round();
        view.ledger.send_if_modified(|view| {
            if has_new_round {
                view.ledger = Arc::new(ledger.clone());
                benchmarks.follow_schedule(ledger);
                // The later round's benchmark could evict one that the report still needs.
                benchmarks
                    .list_open()
                    .into_iter()
                    .take(1)
                    .for_each(|digest| tables.prepare_benchmark(digest));
            }
            let is_reported = |(round, _): &mut (Round, _)| Some(*round) <= reported_round;
            while let Some(balances) = self.unreported_balances.pop_front_if(is_reported) {
                view.balances = Some(balances);
            }
            std::mem::replace(&mut view.reported_round, reported_round) != reported_round
        });
        log_changes(&view.get_status(), &status);
        view.set_status(status);
        self.services.peer_selector.update_transport();
        self.update_closed_round();
        if has_new_round {
            self.report_stored_benchmarks();
        }
    }

    fn update_closed_round(&mut self) {
        let timing = self.replica.get_ledger().get_configuration().timing;
        let open_round = timing.get_round_at(self.inbox.get_clock().get_timestamp().wall_ms);
        let closed_round = open_round.saturating_sub(1);
        if mem::replace(&mut self.closed_round, closed_round) != closed_round {
            self.services.workers.set_closed_round(closed_round);
        }
    }

    fn report_stored_benchmarks(&mut self) {
        let benchmarks = &self.services.benchmarks;
        let digests = benchmarks.list_open().into_iter();
        for digest in digests.filter(|digest| benchmarks.get_summary(*digest).is_some()) {
            self.replica.set_benchmark_stored(digest);
        }
        self.start_lookup(Lookup::Schedule);
    }

    fn start_lookup(&self, lookup: Lookup) {
        // The thread ends early only after it has reported its failure to the supervisor.
        let _ = self.services.lookups.send(lookup);
    }
}

/// Returns whether the score of `statement` counts `row_count` rows, and `length` is that of its proof.
fn is_proof_length_valid(statement: &Statement, row_count: usize, length: usize) -> bool {
    let Statement { context, shape, score, .. } = statement;
    (1..=MAX_ROW_COUNT).contains(&row_count)
        && score.get_positive_count() + score.get_negative_count() == row_count as u64
        && length == zkpot_proof::get_proof_length(shape, row_count, context.proof_version)
}

fn log_changes(old: &Status, new: &Status) {
    match (old.has_quorum, new.has_quorum) {
        _ if new.is_disk_stalled && !old.is_disk_stalled => {
            tracing::error!("not admitting transactions: a write has exceeded its timeout");
        }
        (false, true) => tracing::info!("admitting transactions"),
        (true, false) => tracing::warn!("not admitting transactions: no quorum"),
        _ => {}
    }
    if let (None, Some(conflict)) = (&old.conflicting_header, &new.conflicting_header) {
        crate::view::log_conflict(conflict.header.round.min(new.final_round));
    }
    if old.reported_round != new.reported_round {
        tracing::info!(round = new.reported_round, "reported a final round");
    }
}
