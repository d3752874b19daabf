//! The state machine of one validator: it routes each input, and then advances every part.

mod deferred_requests;
mod read_access;
mod records;
mod relays;
mod synchronization;
mod timelines;

use std::sync::Arc;
use std::time::Duration;

use zkpot_ledger::{
    BenchmarkDigest, FinalHeader, LedgerState, PublicKey, Round, Transaction, TransactionId,
};
use zkpot_model::Statement;

use self::deferred_requests::DeferredRequest;
use crate::backfill::Backfill;
use crate::catch_up::CatchUp;
use crate::checker::Input;
use crate::context::Context;
use crate::effects::LocalEvent;
use crate::fork_search::ForkSearch;
use crate::invalid_message::InvalidMessage;
use crate::peers::OwnState;
use crate::phase::ReplicaPhase;
use crate::readiness::Readiness;
use crate::reads::{Query, QueryResult};
use crate::recovery::{self, Recovery};
use crate::reporting::Reporter;
use crate::requests::{RequestHeader, RequestRouter};
use crate::rollback::{RollbackGuard, is_resumption_suspected};
use crate::round::{ActiveRound, ActiveRounds};
use crate::sync::{HistoryFetcher, StateFetcher};
use crate::timeline::TimelineRecorder;
use crate::verification::Job;
use crate::{
    CheckedEvent, Checker, DurableState, Effect, Event, Identity, MAX_CLIENT_WAIT,
    MAX_RECENT_HASH_COUNT, MAX_TRANSACTIONS_PER_REQUEST, Message, Parameters, Read, ReadResult,
    Status, Timestamp, Verdict, Write,
};

/// One validator's part in the protocol.
///
/// After each call of [`new`](Self::new), [`handle_event`](Self::handle_event) or
/// [`handle_timeout`](Self::handle_timeout), or after a batch of them, the host drains
/// [`poll_effect`](Self::poll_effect) and sets its timer to [`poll_timeout`](Self::poll_timeout).
pub struct Replica {
    context: Context,
    ledger: LedgerState,
    rounds: ActiveRounds,
    /// The last final round, until it is reported. Freeing its admissions would delay that.
    closed_round: Option<ActiveRound>,
    /// `None` once the recovery of both active rounds has ended.
    recovery: Option<Recovery>,
    rollback_guard: RollbackGuard,
    fork_search: ForkSearch,
    catch_up: CatchUp,
    state_fetcher: StateFetcher,
    history_fetcher: HistoryFetcher,
    backfill: Backfill,
    readiness: Readiness,
    reporter: Reporter,
    requests: RequestRouter,
    timeline_recorder: TimelineRecorder,
    deferred_requests: Vec<DeferredRequest>,
    /// The arrival time of the oldest client request that the host has yet to pass.
    host_backlog: Option<Timestamp>,
    host_wait: Duration,
    conflicting_header: Option<Arc<FinalHeader>>,
}

impl Replica {
    /// Starts a validator on what its disk holds. Every start begins with a recovery.
    pub fn new(
        identity: Identity,
        parameters: Parameters,
        state: DurableState,
        now: Timestamp,
    ) -> Self {
        let rollback_guard = RollbackGuard::new(&state, now);
        let requests = RequestRouter::new(state.origin, now);
        let DurableState {
            ledger, coverage, reporting_state, journal, stored_transactions, ..
        } = state;
        let (final_round, reported_round) = (ledger.get_round(), reporting_state.reported_round);
        let mut context = Context::new(identity, parameters, now);
        context.verifications.handle_final_round(final_round, &mut context.effects);
        let mut replica = Self {
            rounds: ActiveRounds::new(&ledger, &context),
            closed_round: None,
            recovery: Some(Recovery::default()),
            rollback_guard,
            fork_search: ForkSearch::default(),
            catch_up: CatchUp::new(context.own_key),
            state_fetcher: StateFetcher::default(),
            history_fetcher: HistoryFetcher::new(coverage, context.own_key),
            backfill: Backfill::new(reporting_state.backfilled_round, final_round),
            readiness: Readiness::default(),
            reporter: Reporter::new(reporting_state, final_round, &journal),
            requests,
            timeline_recorder: TimelineRecorder::new(now),
            deferred_requests: Vec::new(),
            host_backlog: None,
            host_wait: Duration::ZERO,
            conflicting_header: None,
            context,
            ledger,
        };
        replica.update_peers();
        replica.read_last_validators();
        if reported_round > 0 {
            replica.context.effects.emit_effect(Effect::Report(reported_round));
        }
        replica.rounds.restore_rounds(journal, stored_transactions, &mut replica.context);
        replica.handle_timeout(now);
        replica
    }

    /// Returns the checker of this replica's events.
    pub fn get_checker(&self) -> Checker {
        self.context.checker.clone()
    }

    /// Checks `event` on this thread, and handles it.
    pub fn handle_event(&mut self, arrival: Timestamp, event: Event) {
        self.handle_checked_event(arrival, CheckedEvent(self.context.checker.check_event(event)));
    }

    /// Handles an event that arrived at the host at time `arrival`, before any queue, so that a
    /// backlog makes no attempt late. The latest such time is the replica's current time.
    ///
    /// The messages of one connection must stay in order. A host that lets anything overtake a
    /// client's request calls [`set_request_backlog`](Self::set_request_backlog) first.
    pub fn handle_checked_event(&mut self, arrival: Timestamp, event: CheckedEvent) {
        self.handle_checked_events([(arrival, event)]);
    }

    /// Handles `events` in order, and only then takes the steps that they enable. Those cost more than a
    /// request or a verdict itself.
    pub fn handle_checked_events(
        &mut self,
        events: impl IntoIterator<Item = (Timestamp, CheckedEvent)>,
    ) {
        let mut last_arrival = None;
        for (arrival, CheckedEvent(input)) in events {
            self.set_time(arrival);
            let sender = input.get_sender();
            if sender != Some(self.context.own_key) {
                if let Some(peer) = sender {
                    self.context.peers.record_arrival(peer, self.context.clock.get_time());
                }
                self.handle_input(input, arrival);
            }
            last_arrival = Some(arrival);
        }
        last_arrival.inspect(|arrival| self.run_enabled_steps(*arrival));
    }

    /// Handles an [`Event::ProofVerified`] for each of `verdicts`, like [`Self::handle_checked_events`].
    pub fn handle_verdicts(&mut self, arrival: Timestamp, verdicts: Vec<(TransactionId, Verdict)>) {
        let build_event =
            |(id, verdict)| CheckedEvent(Input::Other(Event::ProofVerified(id, verdict)));
        self.handle_checked_events(verdicts.into_iter().map(|entry| (arrival, build_event(entry))));
    }

    /// Sets a lower bound on the arrival times of the client requests that the host has yet to pass.
    pub fn set_request_backlog(&mut self, oldest_arrival: Option<Timestamp>) {
        self.host_backlog = oldest_arrival;
    }

    /// Sets the longest that clients' input or a relay has waited for the host within the last
    /// [`MAX_CLIENT_WAIT`], or that constant if input was discarded for load (rule S8). Waiting for a
    /// client's bytes does not count. Beyond what these waits add, a round waits for the request backlog
    /// only until its submitter timeout.
    pub fn set_host_wait(&mut self, wait: Duration) {
        self.host_wait = wait;
    }

    /// Notes that the host holds the benchmark `digest` durably. The active rounds that use it can then
    /// give unverified votes before their first verdict (rule A4).
    pub fn set_benchmark_stored(&mut self, digest: BenchmarkDigest) {
        self.rounds.iter_mut().for_each(|round| round.handle_stored_benchmark(digest));
    }

    /// Sets the test of whether a proof of a statement on a benchmark can have a number of bytes. A proof
    /// that fails it is not stored before its verdict (rule A4). By default every length passes.
    pub fn set_proof_length_check(
        &mut self,
        is_valid: impl Fn(BenchmarkDigest, &Statement, usize) -> bool + Send + Sync + 'static,
    ) {
        self.context.is_proof_length_valid = Box::new(is_valid);
    }

    /// Returns whether the replica still needs the verdict on the proof of `id`.
    pub fn is_verification_pending(&self, id: &TransactionId) -> bool {
        self.context.verifications.is_pending(id)
    }

    /// Returns whether a round whose deadline has passed would wait for a request of time `arrival`.
    pub fn is_awaiting_request(&self, arrival: Timestamp) -> bool {
        self.rounds.iter().any(|round| round.is_awaiting_request(arrival, &self.context))
    }

    /// Handles the passing of time. The host first passes the events that arrived before `now`.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.set_time(now);
        self.run_enabled_steps(now);
    }

    /// Does work that would otherwise delay a record. The host calls it when it has performed all effects
    /// and is about to wait. It emits no effect, and changes no decision.
    pub fn handle_idle(&mut self) {
        self.closed_round
            .take_if(|_| self.reporter.stored.reported_round >= self.ledger.get_round());
        self.rounds.precompute_record(&self.ledger, &self.context);
    }

    /// Returns the next effect that the host must perform.
    pub fn poll_effect(&mut self) -> Option<Effect> {
        let effect = self.context.effects.poll_effect(self.context.clock.get_time());
        effect.inspect(|effect| self.timeline_recorder.record_effect(effect))
    }

    /// Returns the monotonic time at which to call [`handle_timeout`](Self::handle_timeout).
    pub fn poll_timeout(&self) -> Duration {
        self.context.clock.get_next_wakeup()
    }

    /// Returns the state after the last final record, which may not be durable or reported yet.
    pub fn get_ledger(&self) -> &LedgerState {
        &self.ledger
    }

    /// Returns a snapshot for operators and clients.
    pub fn get_status(&self) -> Status {
        let (context, reporter) = (&self.context, &self.reporter);
        let is_current = |deadline_ms| context.clock.get_wall_ms() < deadline_ms;
        let current_round =
            self.rounds.iter().find(|round| is_current(round.scope.get_deadline_ms()));
        Status {
            is_recovering: !context.phase.is_serving(),
            is_fetching_transactions: self.readiness.is_fetching_transactions()
                || self.rounds.count_incomplete_rounds() > 0,
            is_fetching_admissions: self.rounds.count_incomplete_rounds() > 0,
            rollback_suspicion: self.rollback_guard.get_suspicion(),
            is_restored: self.rollback_guard.is_restored(),
            conflicting_header: self.conflicting_header.clone(),
            is_disk_stalled: context.is_disk_stalled(),
            has_quorum: context.phase.is_serving()
                && !context.is_disk_stalled()
                && current_round.is_some_and(|round| {
                    round.scope.get_round() <= self.get_recovered_round()
                        && round.scope.has_quorum(context)
                }),
            quorum_round_trip: context.peers.get_quorum_round_trip(),
            final_round: reporter.stored_round,
            reported_round: reporter.stored.reported_round,
            backfilled_round: reporter.stored.backfilled_round,
            first_stored_round: self.history_fetcher.stored_coverage.get_first_stored_round(),
            pending_verification_count: context.verifications.get_count(),
            missing_transaction_count: self.backfill.count_missing_transactions(),
            invalid_admission: reporter.get_invalid_admission(),
            active_rounds: self.rounds.iter().map(|round| round.get_status(&self.ledger)).collect(),
            peers: context.peers.get_statuses(),
        }
    }

    /// Returns the number of entries in the collections that peers and clients can grow.
    pub fn count_buffered_items(&self) -> usize {
        self.rounds.iter().map(|round| round.count_buffered_items()).sum::<usize>()
            + self.context.verifications.get_count()
            + self.context.relays.count_buffered_items()
            + self.backfill.count_missing_transactions()
    }

    /// Returns the last round whose recovery has ended.
    fn get_recovered_round(&self) -> Round {
        self.recovery.as_ref().map_or(Round::MAX, Recovery::get_recovered_round)
    }

    /// Returns whether the limit has changed.
    fn update_signing_limit(&mut self) -> bool {
        let round =
            if self.rollback_guard.is_provisional() { 0 } else { self.get_recovered_round() };
        std::mem::replace(&mut self.context.max_signing_round, round) != round
    }

    fn read_last_validators(&mut self) {
        let round = self.reporter.stored_round;
        if self.rollback_guard.needs_validators(round) {
            self.context.effects.emit_effect(Effect::Read(Read(Query::Validators { round })));
        }
    }

    fn set_time(&mut self, now: Timestamp) {
        let (previous, scope) = (self.context.clock.get_timestamp(), &self.rounds.get_next().scope);
        let elapsed = self.context.clock.advance_to(now);
        if self.rollback_guard.handle_time(previous, scope, &mut self.context) {
            self.recovery = Some(Recovery::default());
            self.context.phase = ReplicaPhase::Recovering;
        }
        self.update_signing_limit();
        self.context.bank_count = self.ledger.get_configuration().get_member_count();
        self.context.peers.discount_own_stall(elapsed);
        self.context.clock.set_jump_timer();
        let is_stalled = elapsed > self.context.peers.get_heartbeat_interval() + MAX_CLIENT_WAIT
            || !self.deferred_requests.is_empty();
        self.context.input_wait = if is_stalled { MAX_CLIENT_WAIT } else { self.host_wait };
        self.route_deferred_requests();
    }

    fn handle_input(&mut self, input: Input, arrival: Timestamp) {
        let peer = input.get_sender();
        if let Err(error) = self.route_input(input, arrival) {
            tracing::debug!(?peer, %error, "discarded an invalid message");
        }
    }

    fn route_input(&mut self, input: Input, arrival: Timestamp) -> Result<(), InvalidMessage> {
        if matches!(&input, Input::Round(peer, round, _) if !self.may_read_round(peer, *round)) {
            return Ok(());
        }
        let context = &mut self.context;
        self.timeline_recorder.record_input(&input, arrival, context);
        match input {
            Input::Request(requester, round, request) => {
                let header = RequestHeader { requester, round, arrival };
                self.handle_request(header, request);
            }
            Input::Round(peer, round, input) => {
                if let Some(round) = self.rounds.get_mut(round) {
                    round.handle_input(peer, input?, context)?;
                }
            }
            // Rule S5 [M]: a message for any other round is dropped, and resent when it opens.
            Input::InactiveRound(..) => {}
            Input::Transactions(peer, round, transactions) => {
                self.backfill.handle_transactions(peer, round, transactions, context);
            }
            Input::Premature(event) => {
                self.route_input(self.context.checker.check_event(event), arrival)?;
            }
            Input::Other(event) => self.route_event(event, arrival)?,
        }
        Ok(())
    }

    fn route_event(&mut self, event: Event, arrival: Timestamp) -> Result<(), InvalidMessage> {
        let (now, context) = (self.context.clock.get_time(), &mut self.context);
        match event {
            Event::Request { .. } => {
                unreachable!("the checker converts every request")
            }
            Event::Message(peer, message) => self.route_message(peer, message)?,
            Event::PeerConnected(peer, _) if peer == context.own_key => {}
            Event::PeerConnected(peer, wire_version) => {
                context.peers.handle_connected(peer, wire_version, now);
                self.recovery.iter().for_each(|state| state.handle_link_reset(peer, context));
            }
            Event::PeerDisconnected(peer) => context.peers.handle_disconnected(peer, now),
            Event::WriteCompleted => context.effects.handle_write_completed(now),
            Event::ReadCompleted(ReadResult(QueryResult::Reply(peer, reply))) => {
                context.peers.release_read(&peer);
                context.effects.send_message([peer], *reply);
            }
            Event::ReadCompleted(ReadResult(QueryResult::Failed(peer))) => {
                context.peers.release_read(&peer);
            }
            Event::ReadCompleted(ReadResult(QueryResult::OwnTransactions(transactions))) => {
                self.backfill.handle_own_transactions(transactions, context);
            }
            Event::ReadCompleted(ReadResult(QueryResult::OwnHeaders(round, headers))) => {
                if let Some(round) = self.rounds.get_mut(round) {
                    round.restore_headers(headers);
                }
            }
            Event::ReadCompleted(ReadResult(QueryResult::NextTransactions(result))) => {
                self.backfill.handle_scan(result, context);
            }
            Event::ReadCompleted(ReadResult(QueryResult::CheckedSnapshot(peer, result))) => {
                self.state_fetcher.handle_checked_snapshot(peer, result, now);
            }
            Event::ReadCompleted(ReadResult(QueryResult::CheckedHistory(peer, records))) => {
                self.history_fetcher.handle_checked_page(peer, records, context);
            }
            Event::ReadCompleted(ReadResult(QueryResult::Validators(round, keys))) => {
                keys.into_iter()
                    .for_each(|keys| self.rollback_guard.set_last_validators(round, keys));
            }
            Event::ReadCompleted(ReadResult(QueryResult::ComparedHeader(peer, round, result))) => {
                self.handle_compared_header(peer, round, result);
            }
            Event::HistoryPruned(round) => self.skip_pruned_rounds(round),
            Event::ProofVerified(id, verdict) => self.handle_verdict(id, verdict),
            Event::RelayEnded { round, relay_id, proofs } => {
                self.handle_relay_ended(round, relay_id, proofs, arrival.monotonic);
            }
            Event::RewardsConfirmed(round) => self.reporter.handle_confirmation(round),
            Event::ProofDisputed(round, id) => {
                self.reporter.handle_dispute(round, id, &mut context.effects);
            }
            Event::BenchmarkAvailable(digest) => {
                context.verifications.handle_benchmark_available(digest, &mut context.effects);
                self.set_benchmark_stored(digest);
            }
        }
        Ok(())
    }

    fn route_message(&mut self, peer: PublicKey, message: Message) -> Result<(), InvalidMessage> {
        if !self.may_send(&peer, &message) {
            return Ok(());
        }
        let (now, context) = (self.context.clock.get_time(), &mut self.context);
        match message {
            Message::Heartbeat(heartbeat) => {
                if context.peers.handle_heartbeat(peer, heartbeat, now) {
                    self.recovery.iter().for_each(|state| state.handle_link_reset(peer, context));
                }
                self.rounds.iter_mut().for_each(|round| round.handle_heartbeat(peer, context));
            }
            Message::Round(..) | Message::Transactions(..) => {
                unreachable!("the checker converts these messages")
            }
            Message::WriteLatency(latency_ms) => {
                context.peers.set_write_latency(peer, Duration::from_millis(latency_ms.into()));
            }
            Message::RecordRequest(first_round) => {
                let last_round = self.reporter.get_last_readable_round(&peer, &self.ledger);
                self.start_read(peer, Query::Records { peer, rounds: first_round..=last_round });
            }
            // Rule R11 [M]: retired keys could certify them.
            Message::Records(_) if self.state_fetcher.is_active() => {}
            Message::Records(records) => self.handle_records(peer, records).inspect_err(|_| {
                self.catch_up.record_failure(peer, self.ledger.get_round() + 1);
            })?,
            Message::StateQuery(query) => {
                let last_round = self.reporter.stored_round;
                self.start_read(peer, Query::StateSummary { peer, query, last_round });
            }
            Message::StateSummary(challenge, hashes) => {
                InvalidMessage::check_id_count(hashes.len(), MAX_RECENT_HASH_COUNT)?;
                self.state_fetcher.handle_summary(peer, challenge, hashes);
            }
            Message::SnapshotRequest(known_round) => {
                if context.peers.charge_snapshot(peer, now) {
                    let state = Box::new(self.ledger.clone());
                    self.start_read(peer, Query::Snapshot { peer, state, known_round });
                }
            }
            Message::Snapshot(snapshot) => {
                self.state_fetcher.handle_snapshot(peer, snapshot, &self.ledger, context);
            }
            Message::HistoryRequest(first_round, last_round) => {
                self.start_read(peer, Query::History { peer, rounds: first_round..=last_round });
            }
            Message::History(page) => self.history_fetcher.handle_page(peer, page, context),
            Message::TransactionRequest(round, ids) => {
                InvalidMessage::check_id_count(ids.len(), MAX_TRANSACTIONS_PER_REQUEST)?;
                let is_final = round <= self.ledger.get_round();
                self.start_read(peer, Query::Transactions { peer, round, ids, is_final });
            }
            Message::RecoveryRequest(request) => {
                recovery::serve_request(peer, request, &self.rollback_guard, &self.rounds, context);
            }
            Message::AnswerContext(answer_context) => {
                self.recovery
                    .iter_mut()
                    .for_each(|state| state.set_answer_context(peer, answer_context));
            }
            Message::CompactAnswer(compact) => {
                compact.answer.check_length(&self.rounds)?;
                if let Some(recovery) = &mut self.recovery {
                    recovery.handle_compact_answer(peer, *compact, context)?;
                }
            }
            Message::RecoveryAnswer(answer, signature)
            | Message::EarlyRecoveryAnswer(answer, signature) => {
                answer.check_length(&self.rounds)?;
                if answer.request.requester != context.own_key {
                    recovery::relay_answer(peer, (*answer, signature), &mut self.rounds, context)?;
                } else if let Some(recovery) = &mut self.recovery {
                    recovery.handle_answer(peer, (*answer, signature), &self.rounds, context)?;
                }
            }
        }
        Ok(())
    }

    fn start_read(&mut self, peer: PublicKey, query: Query) {
        if self.context.peers.reserve_read(peer, self.context.clock.get_time()) {
            self.context.effects.emit_effect(Effect::Read(Read(query)));
        }
    }

    fn handle_verdict(&mut self, id: TransactionId, verdict: Verdict) {
        let Context { verifications, effects, .. } = &mut self.context;
        let Some(Job { transaction, is_stored, .. }) =
            verifications.handle_verdict(id, verdict, effects)
        else {
            return;
        };
        let round = transaction.get_header().round;
        let active_round = self.rounds.get_mut(round);
        match verdict {
            Verdict::Valid => {
                let is_needed =
                    self.backfill.remove_missing_id(round, &id) || active_round.is_some();
                if is_needed && !is_stored {
                    effects.queue_write(Write::Transaction(round, id, transaction));
                }
            }
            Verdict::Invalid if self.backfill.is_missing(round, &id) => {
                self.stop_reporting(round, id, (!is_stored).then_some(transaction));
            }
            Verdict::Invalid if !is_stored && let Some(active_round) = active_round => {
                active_round.keep_rejected(id, transaction);
            }
            Verdict::Failed => self.backfill.retry_transaction(round, id, &self.context),
            _ => {}
        }
        self.timeline_recorder.record_verdict(round, &self.context);
        if let Some(active_round) = self.rounds.get_mut(round) {
            active_round.handle_verdict(id, verdict, &mut self.context);
        }
    }

    /// Rule P2. `transaction` is stored as evidence, unless it is `None`.
    fn stop_reporting(
        &mut self,
        round: Round,
        id: TransactionId,
        transaction: Option<Transaction>,
    ) {
        tracing::error!(round, %id, "a quorum admitted an invalid proof");
        if let Some(transaction) = transaction {
            self.context.effects.queue_write(Write::Transaction(round, id, transaction));
            self.rounds.get_mut(round).into_iter().for_each(|round| round.mark_stored(id));
        }
        self.reporter.stop_reporting(round, id, &mut self.context.effects);
    }

    /// Takes every step that has become possible, until none is left.
    fn run_enabled_steps(&mut self, now: Timestamp) {
        // Rule S2: a round waits for a deferred request as for one that is queued in the host.
        let arrivals = self.deferred_requests.iter().map(DeferredRequest::get_arrival);
        self.context.request_backlog =
            arrivals.chain(self.host_backlog).min_by_key(|arrival| arrival.monotonic);
        self.handle_relay_timeouts();
        loop {
            while let Some(event) = self.context.effects.poll_local_event() {
                self.handle_local_event(event, now);
            }
            if !self.advance_parts() && !self.context.effects.has_local_event() {
                break;
            }
        }
        let is_unable_to_sign =
            self.context.phase.is_recovering() || self.context.is_disk_stalled();
        let Context { peers, clock, effects, .. } = &mut self.context;
        let state = OwnState {
            final_round: self.reporter.stored_round,
            backfilled_round: self.reporter.stored.backfilled_round,
            is_unable_to_sign,
        };
        peers.send_heartbeats(state, clock, effects);
    }

    fn handle_local_event(&mut self, event: LocalEvent, now: Timestamp) {
        match event {
            LocalEvent::Message(message) => {
                let event = Event::Message(self.context.own_key, message);
                self.handle_input(self.context.checker.check_event(event), now);
            }
            LocalEvent::Verdict(id, verdict) => self.handle_verdict(id, verdict),
            LocalEvent::InvalidAdmission(round, id, transaction) => {
                self.stop_reporting(round, id, transaction);
            }
            LocalEvent::VoteSent(round, batch, members, opened_at) => {
                if let Some(round) = self.rounds.get_mut(round) {
                    round.handle_vote_sent(&batch, members, opened_at, &self.context);
                }
            }
            LocalEvent::CoverageStored(coverage) => {
                self.history_fetcher.stored_coverage = coverage;
                self.read_last_validators();
            }
            LocalEvent::AwaitedTransactionsStored => self.readiness.handle_transactions_stored(),
            LocalEvent::RecordStored(round) => self.reporter.stored_round = round,
            LocalEvent::ReportingStateStored(reporting_state) => {
                self.reporter.handle_state_stored(reporting_state, &mut self.context);
            }
        }
    }

    /// Advances each part once, and returns whether that may enable an earlier part.
    fn advance_parts(&mut self) -> bool {
        let context = &mut self.context;
        let resend_interval = context.parameters.retry_interval;
        for peer in context.peers.detect_changes(&mut context.clock, resend_interval) {
            self.rounds.iter_mut().for_each(|round| round.resend_state(peer, context));
        }
        if let Some(recovery) = &mut self.recovery {
            recovery.adopt_answers(&mut self.rounds, context);
        }
        // Rule W3: a snapshot of the memory must not decide a round again before rule R9 applies.
        if !is_resumption_suspected(&self.rounds.get_next().scope, context) {
            self.rounds.advance_rounds(&self.ledger, &mut self.backfill, context);
        }

        let (final_round, stored_round) = (self.ledger.get_round(), self.reporter.stored_round);
        // The next record waits for the last one's write, so a slow disk cannot fill the memory.
        let is_stored = stored_round == final_round;
        if is_stored && self.synchronize_state() {
            return true;
        }
        // Rule R11 [M]: retired keys could also forge a decision, or the answers that end recovery.
        let (is_seeking_state, context) = (self.state_fetcher.is_active(), &mut self.context);
        let is_due = !self.rounds.get_next().scope.wait_for_own_deadline(context);
        if is_due
            && is_stored
            && !(is_seeking_state && context.phase.is_recovering())
            && let Some((record, ids, state)) = self.rounds.take_decided_record(&self.ledger)
        {
            self.apply_record(record, ids, state);
            return true;
        }
        let incomplete_count = self.rounds.count_incomplete_rounds();
        let (guard, rounds) = (&mut self.rollback_guard, &mut self.rounds);
        if is_stored {
            let may_finish = !is_seeking_state;
            self.recovery.take_if(|state| state.try_finish(may_finish, guard, rounds, context));
        }
        let has_new_limit =
            self.update_signing_limit() || self.rounds.count_incomplete_rounds() < incomplete_count;
        let has_recovered =
            self.context.phase.is_recovering() && self.get_recovered_round() > final_round;
        let context = &mut self.context;
        if has_recovered {
            tracing::info!(final_round, "recovered");
            context.phase = ReplicaPhase::Reporting { round: final_round };
            context.phase.handle_report(self.reporter.stored.reported_round);
            context.peers.restart_grace_periods(context.clock.get_time());
            self.reporter.handle_recovery_ended(final_round);
        }
        // The admissions of the answers, and the second round's recovery, can be complete later.
        if has_recovered || has_new_limit && !context.phase.is_recovering() {
            self.readiness.handle_recovery_ended(&self.rounds);
        }
        self.readiness.update_progress(&self.rounds, &self.backfill, context);
        let next_round = self.rounds.get_next();
        if is_due && is_stored && !is_seeking_state {
            self.catch_up.request_records(final_round, next_round.is_voting(context), context);
        }
        self.history_fetcher.request_page(context);
        let contiguous_round =
            self.history_fetcher.stored_coverage.find_contiguous_round(stored_round);
        self.backfill.request_missing_data(contiguous_round, context);
        let has_dropped_peer = self.reporter.advance_reporting(
            next_round.scope.get_committee(),
            &self.backfill,
            context,
        );

        if has_dropped_peer {
            self.update_peers();
        }
        has_recovered || has_new_limit
    }
}
