//! Runs the [`Assembler`] of relayed proofs (rule A10).
//!
//! The consensus and network threads only move references into it. The `relay` threads do all hashing and
//! decoding, and wake twice for each relay: for the own piece, and once k pieces have arrived.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use zkpot_consensus::{Event, MAX_CLIENT_WAIT};
use zkpot_ledger::{Piece, PublicKey, RelayId};
use zkpot_relay::{Assembler, AssemblerLimits, AssemblerStatus, Output, RelayJob, RelayPriority};
use zkpot_transport::Transport;

use crate::intake::arrival::LagMonitor;
use crate::intake::inbox::Inbox;
use crate::metrics::{Metrics, create_peer_label};
use crate::process::supervisor::Supervisor;
use crate::view::ReplicaView;
use crate::{MessageDecorator, NodeError};

/// The interval at which stale pieces are dropped, and the backlog is measured.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Clones share the state.
#[derive(Clone)]
pub(crate) struct RelayService(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    task_available: Condvar,
    inbox: Inbox,
}

struct State {
    assembler: Assembler,
    is_stopped: bool,
}

/// What the threads of a [`RelayService`] act on.
pub(crate) struct RelayContext {
    pub transport: Transport,
    pub decorator: Option<Arc<dyn MessageDecorator>>,
    pub lag: LagMonitor,
    pub view: Arc<ReplicaView>,
    pub metrics: Arc<Metrics>,
}

impl RelayService {
    pub fn new(own_key: PublicKey, limits: AssemblerLimits, inbox: Inbox) -> Self {
        let state = State { assembler: Assembler::new(own_key, limits), is_stopped: false };
        Self(Arc::new(Shared { state: Mutex::new(state), task_available: Condvar::new(), inbox }))
    }

    pub fn start_threads(
        &self,
        thread_count: usize,
        context: RelayContext,
        runtime: &tokio::runtime::Handle,
        supervisor: &Supervisor,
    ) -> Result<(), NodeError> {
        let context = Arc::new(context);
        for _ in 0..thread_count {
            let (service, context) = (self.clone(), Arc::clone(&context));
            supervisor.spawn_thread("relay", move || {
                service.run_tasks(&context);
                Ok(())
            })?;
        }
        supervisor.spawn_task(runtime, "relay backlog", self.clone().watch_backlog(context));
        Ok(())
    }

    pub fn stop_threads(&self) {
        self.0.state.lock().is_stopped = true;
        self.0.task_available.notify_all();
    }

    pub fn start_relay(&self, job: RelayJob) {
        self.update_assembler(|assembler, now| assembler.start_relay(job, now));
    }

    pub fn end_relay(&self, relay_id: RelayId) {
        self.update_assembler(|assembler, _| assembler.end_relay(relay_id));
    }

    pub fn add_pieces(&self, peer: PublicKey, pieces: Vec<(RelayId, Piece)>) {
        self.update_assembler(|assembler, now| {
            for (relay_id, piece) in pieces {
                assembler.add_piece(peer, relay_id, piece, now);
            }
        });
    }

    fn get_time(&self) -> Duration {
        self.0.inbox.get_clock().get_timestamp().monotonic
    }

    fn update_assembler(&self, update: impl FnOnce(&mut Assembler, Duration)) {
        let (now, mut state) = (self.get_time(), self.0.state.lock());
        update(&mut state.assembler, now);
        let has_work = state.assembler.has_task() || state.assembler.has_output();
        drop(state);
        if has_work {
            self.0.task_available.notify_one();
        }
    }

    fn run_tasks(&self, context: &RelayContext) {
        let mut state = self.0.state.lock();
        while !state.is_stopped {
            if let Some(output) = state.assembler.poll_output() {
                MutexGuard::unlocked(&mut state, || self.perform_output(context, output));
            } else if let Some(task) = state.assembler.take_task() {
                if state.assembler.has_task() {
                    self.0.task_available.notify_one();
                }
                let result = MutexGuard::unlocked(&mut state, || task.run());
                state.assembler.finish_task(result, self.get_time());
            } else {
                self.0.task_available.wait(&mut state);
            }
        }
    }

    fn perform_output(&self, context: &RelayContext, output: Output) {
        match output {
            Output::SendPiece(job, priority) => context.send_piece(&job, priority),
            Output::Ended { round, relay_id, proofs } => {
                self.0.inbox.send_event(Event::RelayEnded { round, relay_id, proofs });
            }
            Output::InvalidPiece(peer) => context.report_invalid_piece(&peer),
        }
    }

    /// Reports the validator as behind (rule S8) while its relays wait for its own threads, link or memory.
    async fn watch_backlog(self, context: Arc<RelayContext>) {
        let mut previous = AssemblerStatus::default();
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let (backlog, status) = {
                let (now, assembler) = (self.get_time(), &mut self.0.state.lock().assembler);
                assembler.discard_expired(now);
                (assembler.measure_backlog(now), assembler.get_status())
            };
            context.lag.record_wait(backlog);
            // Up to f slow readers are no sign of a slow uplink.
            let delayed_count = context.transport.expire_pieces(MAX_CLIENT_WAIT);
            if delayed_count > context.get_fault_limit()
                || status.evicted_count > previous.evicted_count
            {
                context.lag.record_overload();
            }
            update_metrics(&context.metrics, backlog, &previous, &status);
            previous = status;
        }
    }
}

impl RelayContext {
    fn get_fault_limit(&self) -> usize {
        let ledger = self.view.get_ledger_view().ledger;
        zkpot_ledger::get_fault_limit(ledger.get_configuration().validators.len())
    }

    fn send_piece(&self, job: &RelayJob, priority: RelayPriority) {
        let piece = match &self.decorator {
            Some(decorator) => decorator.decorate_piece(job.piece.clone()),
            None => Some(job.piece.clone()),
        };
        if let Some(piece) = piece {
            self.transport.send_piece(&job.recipients, job.relay_id, piece, priority);
        }
    }

    fn report_invalid_piece(&self, peer: &PublicKey) {
        let Some(name) = self.transport.get_peer_name(peer) else { return };
        if self.metrics.peer_invalid_pieces.get_or_create(&create_peer_label(&name)).inc() == 0 {
            tracing::warn!(peer = name, "a validator has relayed an invalid piece");
        }
    }
}

fn update_metrics(
    metrics: &Metrics,
    backlog: Duration,
    previous: &AssemblerStatus,
    status: &AssemblerStatus,
) {
    for (outcome, count) in [
        ("decoded", status.decoded_count - previous.decoded_count),
        ("mismatched", status.mismatched_count - previous.mismatched_count),
        ("abandoned", status.abandoned_count - previous.abandoned_count),
        ("evicted", status.evicted_count - previous.evicted_count),
    ] {
        metrics.relays.get_or_create(&[("outcome", outcome)]).inc_by(count);
    }
    metrics.open_relays.set(status.open_count as i64);
    metrics.relay_memory_bytes.set((status.started_bytes + status.early_bytes) as i64);
    metrics.relay_backlog_seconds.set(backlog.as_secs_f64());
}
