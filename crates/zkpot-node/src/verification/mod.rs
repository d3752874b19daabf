//! Two pools of threads that verify proofs.
//!
//! The foreground pool has the jobs for which a receipt waits. Its priority is below that of the
//! threads that receive requests, so a backlog forms here, after the arrival stamp, where it makes
//! nothing late. It also makes the batches larger and each job cheaper. See `journal/worker-pool.md`.
//!
//! All other jobs run in the background pool, which the kernel preempts for a receipt however long a
//! job takes. See `journal/second-verification.md`.

mod batch_size;
mod confirmations;
mod dispatch;
mod group_leaders;
mod proof_queue;
mod proofs;
mod queue;
mod tables;

use std::sync::Arc;
use std::time::{Duration, Instant};

use zkpot_consensus::{Checker, Event, Priority, Verdict, VerificationJob};
use zkpot_ledger::{FinalRecord, Round, TransactionId};
use zkpot_storage::Store;

pub(crate) use self::confirmations::Candidate;
use self::confirmations::ConfirmationJob;
use self::dispatch::Dispatcher;
use self::proof_queue::QueuedProof;
use self::queue::{Batch, JobClass};
pub(crate) use self::tables::TableService;
use crate::NodeError;
use crate::benchmarks::BenchmarkStore;
use crate::intake::inbox::Inbox;
use crate::intake::requests::ClientRequest;
use crate::intake::signatures::check_requests;
use crate::metrics::Metrics;
use crate::process::supervisor::Supervisor;
use crate::process::threads::{CorePinning, lower_thread_priority, measure_cpu_time};

/// What a background thread adds to the nice value of a foreground one. It has a seventh of its weight.
const BACKGROUND_NICENESS_OFFSET: u8 = 9;
/// That weight would still take a fifth of the verifiers' time in a burst. So a batch for which no client
/// waits is also postponed while most foreground workers are busy, in steps and up to a limit that covers a spike.
const POSTPONEMENT_STEP: Duration = Duration::from_millis(10);
const MAX_POSTPONEMENT: Duration = Duration::from_secs(4);
/// A request or a piece that waits longer than this for a thread throttles the workers for [`THROTTLE_DURATION`].
const MAX_REQUEST_WAIT: Duration = Duration::from_millis(20);
/// One that waits longer than this pauses them: a receipt needs a quorum's votes, but only f + 1 verdicts.
const MAX_THROTTLED_WAIT: Duration = Duration::from_millis(100);
const THROTTLE_DURATION: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct WorkerSettings {
    pub thread_count: usize,
    /// What each thread adds to the nice value of the process.
    pub niceness: u8,
    /// Whether the memory for a burst is touched at the start.
    pub prefaults_heap: bool,
}

/// What the jobs read, and where their results go.
pub(crate) struct WorkerContext {
    pub checker: Checker,
    pub benchmarks: Arc<BenchmarkStore>,
    pub store: Arc<Store>,
    pub inbox: Inbox,
    pub metrics: Arc<Metrics>,
}

/// A handle of the queues. Queuing a job never waits for a worker.
#[derive(Clone)]
pub(crate) struct WorkerPool {
    niceness: u8,
    foreground: Arc<Dispatcher<(Event, ClientRequest)>>,
    background: Arc<Dispatcher<(Event, ClientRequest)>>,
}

impl WorkerPool {
    pub fn new(WorkerSettings { thread_count, niceness, .. }: WorkerSettings) -> Self {
        // Confirmations leave one background worker free.
        let [foreground, background] =
            [thread_count, thread_count + 1].map(|count| Arc::new(Dispatcher::new(count)));
        Self { niceness, foreground, background }
    }

    pub fn start_threads(
        &self,
        context: WorkerContext,
        pinning: CorePinning,
        supervisor: &Supervisor,
    ) -> Result<(), NodeError> {
        let checker = context.checker.get_background_checker();
        let context = Arc::new(WorkerContext { checker, ..context });
        let background_niceness = self.niceness.saturating_add(BACKGROUND_NICENESS_OFFSET);
        for (name, dispatcher, niceness, pinning) in [
            ("verifier", &self.foreground, self.niceness, Arc::new(pinning)),
            ("verifier-idle", &self.background, background_niceness, Arc::default()),
        ] {
            let handles = (self.clone(), Arc::clone(dispatcher), Arc::clone(&context), pinning);
            for (index, handles) in
                vec![handles; dispatcher.get_worker_count()].into_iter().enumerate()
            {
                let (pool, dispatcher, context, pinning) = handles;
                supervisor.spawn_thread(name, move || {
                    lower_thread_priority(niceness);
                    pinning.pin_current_thread();
                    dispatcher
                        .run_worker(index, |class, batch| pool.run_batch(class, batch, &context));
                    Ok(())
                })?;
            }
        }
        Ok(())
    }

    /// Discards the queued jobs. Each thread ends after its current batch.
    pub fn stop_threads(&self) {
        self.foreground.stop_workers();
        self.background.stop_workers();
    }

    /// Queues the `event` of a background connection for [`check_requests`].
    pub fn queue_background_request(&self, event: Event, request: ClientRequest) {
        let client_id = Arc::as_ptr(&request.quota).addr();
        self.background.send_edit(move |queue| queue.push_request(client_id, (event, request)));
    }

    /// Keeps the background workers from starting a batch, until the result is dropped.
    #[cfg(test)]
    pub fn block_background_workers(&self) -> std::sync::mpsc::Receiver<()> {
        let (sender, receiver) = std::sync::mpsc::sync_channel(0);
        self.background.send_edit(move |_| _ = [sender.send(()), sender.send(())]);
        receiver.recv().expect("a worker applies the edit");
        receiver
    }

    /// Leaves half or all of the cores to requests and pieces while those queue. A nice value alone does not, and every
    /// admission that is late makes all validators verify more. See `journal/verification-order.md`.
    pub fn observe_request_wait(&self, wait: Duration) {
        if wait > MAX_REQUEST_WAIT {
            self.foreground.throttle_workers(THROTTLE_DURATION);
        }
        if wait > MAX_THROTTLED_WAIT {
            self.foreground.pause_workers(THROTTLE_DURATION);
        }
    }

    /// Queues `jobs` at once, for some of `bank_count` banks. Each verdict arrives as
    /// [`Event::ProofVerified`].
    pub fn start_verifications(&self, jobs: Vec<VerificationJob>, bank_count: usize) {
        let proofs = jobs.into_iter().map(|job| QueuedProof::new(job, bank_count));
        let (awaited, other): (Vec<_>, _) =
            proofs.partition(|proof| proof.job.priority == Priority::Receipt);
        for (pool, proofs) in [(&self.foreground, awaited), (&self.background, other)] {
            if !proofs.is_empty() {
                pool.send_edit(|queue| {
                    proofs.into_iter().for_each(|proof| queue.push_proof(proof))
                });
            }
        }
    }

    /// Gives each of these jobs a new `due_at`, if a receipt waits for it and it has not started.
    pub fn reschedule_verifications(&self, due_times: Vec<(TransactionId, Duration)>) {
        if due_times.is_empty() {
            return;
        }
        self.foreground.send_removal(move |queue| {
            for (id, due_at) in due_times {
                if let Some(mut proof) = queue.remove_receipt_proof(id) {
                    proof.job.due_at = due_at;
                    queue.push_proof(proof);
                }
            }
        });
    }

    /// Returns whether receipts wait for several batches of each worker.
    pub fn is_backlogged(&self) -> bool {
        self.foreground.is_backlogged()
    }

    /// Moves the jobs of the admitted transactions `ids` to the background, unless they have started.
    pub fn defer_verifications(&self, ids: Vec<TransactionId>) {
        if ids.is_empty() {
            return;
        }
        let background = Arc::clone(&self.background);
        self.foreground.send_removal(move |queue| {
            let proofs =
                Vec::from_iter(ids.into_iter().filter_map(|id| queue.remove_receipt_proof(id)));
            if !proofs.is_empty() {
                background.send_edit(|queue| {
                    proofs.into_iter().for_each(|proof| queue.push_admitted_proof(proof));
                });
            }
        });
    }

    /// Discards the job of a transaction that its final round lacks, unless it has started.
    pub fn cancel_verification(&self, id: TransactionId) {
        for pool in [&self.foreground, &self.background] {
            pool.send_removal(move |queue| queue.discard_proof(id));
        }
    }

    /// Lets idle workers confirm the best of `candidates`, whose transactions are stored.
    pub fn add_candidates(&self, candidates: Vec<Candidate>) {
        if !candidates.is_empty() {
            self.background.send_edit(move |queue| {
                candidates.into_iter().for_each(|entry| queue.confirmations.add_candidate(entry));
            });
        }
    }

    /// Ends the wait for full batches in the rounds up to `round`, whose deadline has passed.
    pub fn set_closed_round(&self, round: Round) {
        self.background.send_edit(move |queue| queue.closed_round = round);
    }

    /// Calls [`confirmations::Confirmations::handle_final_round`].
    pub fn handle_final_round(&self, round: Round) {
        self.background.send_edit(move |queue| queue.confirmations.handle_final_round(round));
    }

    /// Repeats the confirmations that could not read their proof or benchmark, after a repair.
    pub fn retry_confirmations(&self) {
        self.background.send_edit(|queue| queue.confirmations.retry_rewards());
    }

    /// Sends [`Event::RewardsConfirmed`] once dalek has accepted every proof that `record` rewards.
    pub fn confirm_rewards(&self, record: Arc<FinalRecord>, inbox: Inbox) {
        self.background.send_edit(move |queue| {
            if queue.confirmations.require_rewards(&record.record) {
                inbox.send_event(Event::RewardsConfirmed(record.record.header.round));
            }
        });
    }

    fn wait_for_idle_foreground(&self) {
        let start_time = Instant::now();
        while self.foreground.is_saturated() && start_time.elapsed() < MAX_POSTPONEMENT {
            std::thread::sleep(POSTPONEMENT_STEP);
        }
    }

    fn run_batch(
        &self,
        class: JobClass,
        batch: Batch<(Event, ClientRequest)>,
        context: &WorkerContext,
    ) {
        if !class.has_waiting_client() {
            self.wait_for_idle_foreground();
        }
        let (metrics, label) = (&context.metrics, [("class", class.into())]);
        metrics.verifier_batches.get_or_create(&label).inc();
        metrics.verifier_jobs.get_or_create(&label).inc_by(batch.len() as u64);
        let ((), cpu_time) = measure_cpu_time(|| match batch {
            Batch::Requests(requests) => check_requests(&context.checker, requests, &context.inbox),
            Batch::Proofs(proofs) => self.run_verifications(&proofs, context),
            Batch::Confirmations(jobs) => self.run_confirmations(&jobs, context),
        });
        metrics.verifier_cpu_seconds.get_or_create(&label).inc_by(cpu_time.as_secs_f64());
        if class != JobClass::Receipt {
            metrics.background_verification_seconds.inc_by(cpu_time.as_secs_f64());
        }
    }

    fn run_verifications(&self, proofs: &[QueuedProof], context: &WorkerContext) {
        let verdicts = proofs.iter().zip(context.verify_proofs(proofs));
        let valid_jobs =
            verdicts.filter(|(_, verdict)| *verdict == Verdict::Valid).map(|(proof, _)| &proof.job);
        let keys =
            Vec::from_iter(valid_jobs.map(|job| (job.statement.context.round, job.transaction_id)));
        self.background.send_edit(move |queue| {
            keys.into_iter()
                .for_each(|(round, id)| queue.confirmations.record_valid_proof(round, id));
        });
    }

    fn run_confirmations(&self, jobs: &[ConfirmationJob], context: &WorkerContext) {
        let confirmed_jobs = context.confirm_proofs(jobs);
        self.background.apply_edit(|queue| {
            for job in jobs {
                if !confirmed_jobs.contains(job) {
                    queue.confirmations.record_failure(job);
                } else if queue.confirmations.record_confirmation(job) {
                    context.inbox.send_event(Event::RewardsConfirmed(job.round));
                }
            }
        });
    }
}

#[cfg(test)]
pub(crate) mod testing {
    use zkpot_consensus::{Identity, MemoryStorage, Parameters, Priority, Replica};
    use zkpot_ledger::testing::{TestConsortium, derive_key};
    use zkpot_ledger::{BootId, Ed25519};
    use zkpot_storage::StoreWriter;
    use zkpot_storage::testing::SimulatedDisk;

    use super::*;

    impl WorkerPool {
        pub fn block_foreground_threads(&self, run: impl FnOnce()) {
            self.foreground.apply_edit(|_| run());
        }
    }

    /// Returns a job without a proof, whose transaction id repeats `id_byte`.
    pub fn build_job(id_byte: u8) -> VerificationJob {
        let consortium = TestConsortium::new(1, 1, 1);
        let transaction = consortium.sign_submission(0, 1, 50, Default::default());
        VerificationJob {
            transaction_id: TransactionId([id_byte; 32]),
            benchmark_digest: [5; 32].into(),
            statement: consortium
                .build_genesis()
                .build_statement(transaction.get_header())
                .unwrap(),
            proof: transaction.proof,
            priority: Priority::Receipt,
            due_at: Default::default(),
        }
    }

    /// Returns the replica of a validator that has just started on a genesis.
    pub fn create_replica(inbox: &Inbox) -> Replica {
        let state = MemoryStorage::new(TestConsortium::new(1, 1, 1).build_genesis()).load_state();
        let signer = Arc::new(derive_key(1, "validator", 0));
        let identity = Identity { signer, scheme: &Ed25519, boot_id: BootId([1; 16]) };
        Replica::new(identity, Parameters::default(), state, inbox.get_clock().get_timestamp())
    }

    pub fn create_context(benchmarks: Arc<BenchmarkStore>, inbox: Inbox) -> WorkerContext {
        let genesis = TestConsortium::new(1, 1, 1).build_genesis();
        let checker = create_replica(&inbox).get_checker();
        let writer = StoreWriter::open(SimulatedDisk::default().get_files(), genesis).unwrap();
        let (store, metrics) = (Arc::clone(writer.get_store()), Arc::new(Metrics::new()));
        WorkerContext { checker, benchmarks, store, inbox, metrics }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use super::testing::build_job;
    use super::*;
    use crate::tests::TIMEOUT;

    #[test]
    fn queues_jobs_while_a_descheduled_worker_holds_the_queue() {
        let pool =
            WorkerPool::new(WorkerSettings { thread_count: 1, niceness: 0, prefaults_heap: false });
        let (consensus_pool, (done_sender, done)) = (pool.clone(), mpsc::channel());
        pool.foreground.apply_edit(|_| {
            thread::spawn(move || {
                consensus_pool.start_verifications(vec![build_job(1), build_job(2)], 1);
                consensus_pool.defer_verifications(vec![TransactionId([1; 32])]);
                consensus_pool.handle_final_round(1);
                done_sender.send(())
            });
            done.recv_timeout(TIMEOUT).expect("the consensus thread must not wait for the lock");
        });
        let list_ids = |dispatcher: &Dispatcher<_>| {
            let mut ids = Vec::new();
            dispatcher.run_worker(0, |_, batch| {
                let Batch::Proofs(proofs) = batch else { panic!("expected proofs") };
                ids.extend(proofs.iter().map(|proof| proof.job.transaction_id.0[0]));
                dispatcher.stop_workers();
            });
            ids
        };
        assert_eq!([list_ids(&pool.foreground), list_ids(&pool.background)], [[2], [1]]);
    }
}
