//! The consensus thread: it feeds events to the replica and hands its effects to other threads.
//!
//! Nothing here blocks except the wait for the next event.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::oneshot;
use zkpot_consensus::{
    Effect, Event, Message, Replica, RequestId, Response, Status, Timestamp, Write,
};
use zkpot_ledger::{Balances, PublicKey, Round, UnsupportedRules, Validator};

use crate::benchmarks::BenchmarkStore;
use crate::inbox::{Clock, Envelope, InboxReceiver, Input};
use crate::metrics::Metrics;
use crate::requests::{ClientRequest, RequestBacklog};
use crate::storage::StorageService;
use crate::supervisor::Supervisor;
use crate::thread_pool::get_own_cpu_time;
use crate::transport::{PeerEndpoint, PeerMessage, Transport};
use crate::verifier::VerifierPool;
use crate::view::View;
use crate::{MessageDecorator, PeerAddress};

/// During a backlog, the status is published at this interval; otherwise before every wait.
const STATUS_INTERVAL: Duration = Duration::from_millis(20);
/// Catch-up can store many rounds before it reports one. Older balances are then skipped.
const MAX_UNREPORTED_BALANCE_COUNT: usize = 32;

/// The parts of the validator that perform effects.
pub(crate) struct Services {
    pub transport: Transport,
    pub storage: StorageService,
    pub verifiers: VerifierPool,
    pub benchmarks: Arc<BenchmarkStore>,
    pub requests: RequestBacklog,
    pub view: Arc<View>,
    pub metrics: Arc<Metrics>,
    pub message_decorator: Option<Arc<dyn MessageDecorator>>,
    pub bootstrap_peers: Vec<PeerAddress>,
}

pub(crate) struct Driver {
    replica: Replica,
    clock: Clock,
    services: Services,
    responders: BTreeMap<RequestId, oneshot::Sender<Response>>,
    reported_round: Round,
    unreported_balances: VecDeque<(Round, Arc<Balances>)>,
    last_publication: Instant,
}

impl Driver {
    pub fn new(replica: Replica, clock: Clock, services: Services) -> Self {
        let ledger = replica.get_ledger();
        Self {
            unreported_balances: [(ledger.get_round(), Arc::clone(ledger.get_balances()))].into(),
            reported_round: replica.get_status().reported_round,
            replica,
            clock,
            services,
            responders: BTreeMap::new(),
            last_publication: Instant::now(),
        }
    }

    /// Runs until [`Input::Stop`] or a failure of any other part.
    pub fn run(mut self, envelopes: &InboxReceiver, supervisor: &Supervisor) {
        while !supervisor.has_failed() {
            while let Some(effect) = self.replica.poll_effect() {
                self.perform_effect(effect);
            }
            if self.last_publication.elapsed() >= STATUS_INTERVAL {
                self.publish_state();
            }
            if let Err(error) = self.check_rules_supported() {
                return supervisor.report_failure(error.into());
            }
            let envelope = envelopes.try_receive().or_else(|| self.wait_idle(envelopes));
            if envelope.is_some_and(|envelope| self.handle_envelope(envelope).is_break()) {
                return;
            }
        }
    }

    /// Returns the next event, or `None` if the wait ends without one. Timeouts fire only here, with
    /// an empty queue, so the replica has seen everything that arrived before them.
    fn wait_idle(&mut self, envelopes: &InboxReceiver) -> Option<Envelope> {
        self.publish_state();
        let now = self.clock.get_timestamp().monotonic;
        let timeout_at = self.replica.poll_timeout();
        let envelope = envelopes.wait_for_urgent(timeout_at.saturating_sub(now));
        let now = self.clock.get_timestamp();
        if envelope.is_none() && now.monotonic >= timeout_at {
            self.replica.set_request_backlog(self.services.requests.get_oldest_arrival());
            self.replica.handle_timeout(now);
        }
        envelope
    }

    fn handle_envelope(
        &mut self,
        Envelope { arrival_time, input, permit }: Envelope,
    ) -> ControlFlow<()> {
        let (arrival_time, event) = match input {
            Input::Event(event) => (arrival_time, event),
            Input::Request(event, ClientRequest { arrival, responder, .. }) => {
                self.responders.insert(arrival.request_id, responder);
                (arrival.time, event)
            }
            Input::Stop => return ControlFlow::Break(()),
        };
        self.replica.set_request_backlog(self.services.requests.get_oldest_arrival());
        // A heartbeat may have been deferred, so its wait says nothing about the load.
        if !matches!(event, Event::Message(_, Message::Heartbeat(_))) {
            let delay = self.clock.get_timestamp().monotonic.saturating_sub(arrival_time.monotonic);
            self.services.metrics.event_wait_seconds.observe(delay.as_secs_f64());
        }
        match event {
            Event::Message(peer, _) => self.handle_peer_event(peer, arrival_time, event),
            _ => self.replica.handle_event(arrival_time, event),
        }
        drop(permit);
        ControlFlow::Continue(())
    }

    /// Charges `peer` for its message, unless that extends the ledger, as catch-up does.
    fn handle_peer_event(&mut self, peer: PublicKey, arrival_time: Timestamp, event: Event) {
        let (final_round, start_time) = (self.replica.get_ledger().get_round(), get_own_cpu_time());
        self.replica.handle_event(arrival_time, event);
        if self.replica.get_ledger().get_round() == final_round {
            let cpu_time = get_own_cpu_time().saturating_sub(start_time);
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
                self.remember_balances(&writes);
                self.services.storage.start_write(writes);
            }
            Effect::Read(read) => self.services.storage.start_read(read),
            Effect::Verify(job) => self.services.verifiers.start_verification(job),
            Effect::DeferVerification(id) => self.services.verifiers.defer_verification(id),
            Effect::Respond(request_id, response) => {
                let responder = self.responders.remove(&request_id);
                // The client may have disconnected.
                let _ = responder.expect("the replica answers a request once").send(response);
            }
            Effect::Report(round) => {
                self.reported_round = round;
                self.publish_state();
            }
            Effect::SetPeers(validators) => self.set_peers(validators),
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

    /// The operator's address for a bootstrap peer overrides one in an old configuration.
    fn set_peers(&self, validators: Vec<Validator>) {
        let mut endpoints: BTreeMap<_, _> = validators
            .into_iter()
            .map(|v| (v.public_key, PeerEndpoint { name: v.name, address: v.peer_address }))
            .collect();
        for PeerAddress { public_key, peer_address } in &self.services.bootstrap_peers {
            let name = endpoints.get(public_key).map(|endpoint| endpoint.name.clone());
            let name = name.unwrap_or_else(|| format!("{public_key:.8}"));
            endpoints.insert(*public_key, PeerEndpoint { name, address: peer_address.clone() });
        }
        self.services.transport.set_peers(endpoints);
    }

    fn remember_balances(&mut self, writes: &[Write]) {
        for write in writes {
            if let Write::Record { state, .. } = write {
                if self.unreported_balances.len() == MAX_UNREPORTED_BALANCE_COUNT {
                    self.unreported_balances.pop_front();
                }
                let balances = Arc::clone(state.get_balances());
                self.unreported_balances.push_back((state.get_round(), balances));
            }
        }
    }

    fn publish_state(&mut self) {
        self.last_publication = Instant::now();
        let (status, ledger) = (self.replica.get_status(), self.replica.get_ledger());
        let Services { view, benchmarks, verifiers, .. } = &self.services;
        let reported_round = (!status.is_recovering).then_some(self.reported_round);
        view.ledger.send_if_modified(|view| {
            if view.ledger.get_round() != ledger.get_round() {
                view.ledger = Arc::new(ledger.clone());
                let digests = benchmarks.follow_schedule(ledger);
                digests.into_iter().for_each(|digest| verifiers.start_preload(digest));
            }
            let is_reported = |(round, _): &mut (Round, _)| Some(*round) <= reported_round;
            while let Some(balances) = self.unreported_balances.pop_front_if(is_reported) {
                view.balances = Some(balances);
            }
            std::mem::replace(&mut view.reported_round, reported_round) != reported_round
        });
        log_changes(&view.get_status(), &status);
        view.set_status(status);
    }
}

fn log_changes(old: &Status, new: &Status) {
    match (old.has_quorum, new.has_quorum) {
        (false, true) => tracing::info!("admitting transactions"),
        (true, false) if new.is_disk_stalled => {
            tracing::error!("not admitting transactions: a write has exceeded its timeout");
        }
        (true, false) => tracing::warn!("not admitting transactions: no quorum"),
        _ => {}
    }
    if old.reported_round != new.reported_round {
        tracing::info!(round = new.reported_round, "reported a final round");
    }
}
