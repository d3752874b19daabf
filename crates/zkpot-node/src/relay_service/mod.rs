//! Runs the [`Assembler`] of relayed proofs (rule A10).
//!
//! The consensus and network threads only move references into it. The `relay` threads do all hashing and
//! decoding, and wake twice for each relay: for the own piece, and once k pieces have arrived.

mod recorder;
mod windows;

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use zkpot_api::RelayActivity;
use zkpot_consensus::Event;
use zkpot_ledger::{Piece, PublicKey, RelayId, Round, get_fault_limit};
use zkpot_relay::{Assembler, AssemblerLimits, Output, RelayJob, RelayOutcome, RelayPriority};
use zkpot_transport::Transport;

use self::recorder::RelayRecorder;
use self::windows::{WindowSchedule, estimate_spike_rate};
use crate::intake::arrival::LagMonitor;
use crate::intake::inbox::Inbox;
use crate::metrics::Metrics;
use crate::process::supervisor::Supervisor;
use crate::verification::WorkerPool;
use crate::view::ReplicaView;
use crate::{MessageDecorator, NodeError};

/// The interval at which stale pieces are dropped, and the backlog is measured.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// While relays are open, the delay of the network threads is sampled at this interval.
const SAMPLING_INTERVAL: Duration = Duration::from_millis(25);

/// Clones share the state.
#[derive(Clone)]
pub(crate) struct RelayService(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    task_available: Condvar,
    inbox: Inbox,
    recorder: RelayRecorder,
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
    pub workers: WorkerPool,
    pub view: Arc<ReplicaView>,
    pub metrics: Arc<Metrics>,
}

impl RelayService {
    pub fn new(
        own_key: PublicKey,
        limits: AssemblerLimits,
        inbox: Inbox,
        metrics: Arc<Metrics>,
    ) -> Self {
        let state =
            Mutex::new(State { assembler: Assembler::new(own_key, limits), is_stopped: false });
        let recorder = RelayRecorder::new(metrics);
        Self(Arc::new(Shared { state, task_available: Condvar::new(), inbox, recorder }))
    }

    pub fn summarize_round(&self, round: Round) -> Option<RelayActivity> {
        self.0.recorder.summarize_round(round)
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
        supervisor.spawn_task(runtime, "relay checks", self.clone().repeat_checks(context));
        Ok(())
    }

    pub fn stop_threads(&self) {
        self.0.state.lock().is_stopped = true;
        self.0.task_available.notify_all();
    }

    pub fn start_relay(&self, job: RelayJob) {
        self.update_assembler(|assembler, now| assembler.start_relay(job, now));
    }

    pub fn end_relay(&self, round: Round, relay_id: RelayId) {
        if self.0.state.lock().assembler.end_relay(relay_id) {
            self.0.recorder.record_abandonment(round);
        }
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
                let result = MutexGuard::unlocked(&mut state, || {
                    let wait = self.get_time().saturating_sub(task.get_queue_time());
                    context.report_thread_wait(wait);
                    self.0.recorder.record_wait(task.get_round(), wait);
                    task.run()
                });
                state.assembler.finish_task(result, self.get_time());
            } else {
                self.0.task_available.wait(&mut state);
            }
        }
    }

    fn perform_output(&self, context: &RelayContext, output: Output) {
        let Shared { inbox, recorder, .. } = &*self.0;
        match output {
            Output::SendPiece(job, priority) => {
                context.send_piece(&job, priority);
                recorder.record_sending(&job);
            }
            Output::Ended { round, relay_id, proofs, outcome, duration } => {
                if outcome == RelayOutcome::Evicted {
                    context.lag.record_overload();
                }
                let length = proofs.iter().flatten().map(|proof| proof.len()).sum();
                recorder.record_end(round, outcome, duration, length);
                inbox.send_event(Event::RelayEnded { round, relay_id, proofs });
            }
            Output::InvalidPiece(job, index) => recorder.record_invalid_piece(&job, index),
        }
    }

    /// Sleeps for [`CHECK_INTERVAL`]. It runs on a network thread, so its own delays are also those of the
    /// unread pieces. Returns the longest one.
    async fn sample_reading_waits(&self, context: &RelayContext) -> Duration {
        let has_relays = || self.0.state.lock().assembler.get_status().open_count > 0;
        let (end_time, mut max_wait) = (self.get_time() + CHECK_INTERVAL, Duration::ZERO);
        while self.get_time() < end_time {
            let interval = if has_relays() { SAMPLING_INTERVAL } else { CHECK_INTERVAL };
            let due_time = self.get_time() + interval;
            tokio::time::sleep(interval).await;
            if has_relays() {
                let wait = self.get_time().saturating_sub(due_time);
                context.report_thread_wait(wait);
                max_wait = max_wait.max(wait);
            }
        }
        max_wait
    }

    async fn repeat_checks(self, context: Arc<RelayContext>) {
        let mut windows = WindowSchedule::default();
        loop {
            let reading_wait = self.sample_reading_waits(&context).await;
            let (now, ledger) =
                (self.0.inbox.get_clock().get_timestamp(), context.view.get_ledger_view().ledger);
            let configuration = ledger.get_newest_configuration();
            let fault_limit = get_fault_limit(configuration.validators.len());
            self.check_backlog(&context, reading_wait, fault_limit);
            if configuration.has_version_4_rules()
                && windows.check_due(&configuration.timing, now.wall_ms)
            {
                context.transport.open_relay_windows(estimate_spike_rate(configuration));
            }
        }
    }

    /// Drops stale pieces, and reports how long relays wait for this validator's threads or uplink (rule S8).
    fn check_backlog(&self, context: &RelayContext, reading_wait: Duration, fault_limit: usize) {
        let (task_wait, status) = {
            let (now, assembler) = (self.get_time(), &mut self.0.state.lock().assembler);
            assembler.discard_expired(now);
            (assembler.measure_backlog(now), assembler.get_status())
        };
        let mut sending_waits = context.transport.expire_pieces();
        sending_waits.sort_unstable_by_key(|wait| Reverse(*wait));
        // Up to f slow readers are no sign of a slow uplink.
        let sending_wait = sending_waits.get(fault_limit).copied().unwrap_or_default();
        let wait = task_wait.max(sending_wait).max(reading_wait);
        context.lag.record_wait(wait);
        let metrics = &context.metrics;
        metrics.open_relays.set(status.open_count as i64);
        metrics.relay_memory_bytes.set((status.started_bytes + status.early_bytes) as i64);
        metrics.relay_backlog_seconds.set(wait.as_secs_f64());
    }
}

impl RelayContext {
    /// Reports that a piece has waited for a thread, which the verifiers must then leave a core.
    fn report_thread_wait(&self, wait: Duration) {
        self.lag.record_wait(wait);
        self.workers.observe_request_wait(wait);
    }

    fn send_piece(&self, job: &RelayJob, priority: RelayPriority) {
        let piece = match &self.decorator {
            Some(decorator) => decorator.decorate_piece(job.piece.clone()),
            None => Some(job.piece.clone()),
        };
        if let Some(piece) = piece {
            self.transport.set_backlogged(self.workers.is_backlogged());
            self.transport.send_piece(&job.recipients, job.relay_id, piece, priority);
        }
    }
}
