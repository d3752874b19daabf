//! A fixed set of threads that verify proofs and clients' certificates, from one queue.
//!
//! They have a lower priority than the threads that receive requests, so a backlog forms here,
//! after the arrival stamp, where it makes nothing late. It also makes the batches larger and each
//! job cheaper. See `journal/worker-pool.md`.

mod confirmations;
mod proofs;
mod queue;
mod tables;

use std::sync::Arc;
use std::time::Instant;

use parking_lot::{Condvar, Mutex, MutexGuard};
use zkpot_consensus::{Checker, Event, VerificationJob};
use zkpot_ledger::{Record, Round, TransactionId};

pub(crate) use self::confirmations::Candidate;
use self::confirmations::ConfirmationJob;
use self::queue::{Batch, JobQueue, QueuedProof};
pub(crate) use self::tables::TableService;
use crate::NodeError;
use crate::benchmarks::BenchmarkStore;
use crate::inbox::Inbox;
use crate::metrics::Metrics;
use crate::requests::ClientRequest;
use crate::storage::Store;
use crate::supervisor::Supervisor;
use crate::threads::{CorePinning, lower_thread_priority};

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

/// A handle of the queue.
#[derive(Clone)]
pub(crate) struct WorkerPool(Arc<Shared>);

struct Shared {
    settings: WorkerSettings,
    /// `None` once the pool is stopped.
    queue: Mutex<Option<JobQueue<(Event, ClientRequest)>>>,
    job_available: Condvar,
}

impl WorkerPool {
    pub fn new(settings: WorkerSettings) -> Self {
        let queue = Mutex::new(Some(JobQueue::new(settings.thread_count)));
        Self(Arc::new(Shared { settings, queue, job_available: Condvar::new() }))
    }

    pub fn start_threads(
        &self,
        context: WorkerContext,
        pinning: CorePinning,
        supervisor: &Supervisor,
    ) -> Result<(), NodeError> {
        let WorkerSettings { thread_count, niceness, .. } = self.0.settings;
        for (pool, context, pinning) in
            vec![(self.clone(), Arc::new(context), Arc::new(pinning)); thread_count]
        {
            supervisor.spawn_thread("verifier", move || {
                lower_thread_priority(niceness);
                pinning.pin_current_thread();
                pool.run_worker(&context);
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Discards the queued jobs. Each thread ends after its current batch.
    pub fn stop_threads(&self) {
        self.0.queue.lock().take();
        self.0.job_available.notify_all();
    }

    /// Queues `event` for [`check_requests`].
    pub fn queue_request(&self, event: Event, request: ClientRequest) {
        let (client_id, is_demoted) = (Arc::as_ptr(&request.quota).addr(), request.is_demoted);
        self.edit_queue(|queue| queue.push_request(client_id, is_demoted, (event, request)));
    }

    /// Queues `job`. Its verdict arrives as [`Event::ProofVerified`].
    pub fn start_verification(&self, job: VerificationJob) {
        self.edit_queue(|queue| queue.push_proof(QueuedProof { job, queue_time: Instant::now() }));
    }

    /// Moves the job of an admitted transaction behind those for which a receipt still waits.
    pub fn defer_verification(&self, id: TransactionId) {
        self.edit_queue(|queue| queue.defer_proof(id));
    }

    /// Lets idle workers confirm the best of `candidates`, whose transactions are stored.
    pub fn add_candidates(&self, candidates: Vec<Candidate>) {
        if !candidates.is_empty() {
            self.edit_queue(|queue| {
                candidates.into_iter().for_each(|entry| queue.confirmations.add_candidate(entry));
            });
        }
    }

    /// Forgets the confirmations of the rounds before `final_round`.
    pub fn discard_confirmations(&self, final_round: Round) {
        self.edit_queue(|queue| queue.confirmations.discard_older_rounds(final_round));
    }

    /// Sends [`Event::RewardsConfirmed`] once dalek has accepted every proof that `record` rewards.
    pub fn confirm_rewards(&self, record: &Record, inbox: &Inbox) {
        self.edit_queue(|queue| {
            if queue.confirmations.require_rewards(record) {
                inbox.send_event(Event::RewardsConfirmed(record.header.round));
            }
        });
    }

    fn run_confirmations(&self, jobs: &[ConfirmationJob], context: &WorkerContext) {
        for jobs in jobs.chunk_by(|left, right| left.round == right.round) {
            let confirmed_jobs = context.confirm_proofs(jobs);
            self.edit_queue(|queue| {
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

    fn edit_queue(&self, edit: impl FnOnce(&mut JobQueue<(Event, ClientRequest)>)) {
        let has_batch = self.0.queue.lock().as_mut().is_some_and(|queue| {
            edit(queue);
            queue.has_batch()
        });
        if has_batch {
            self.0.job_available.notify_one();
        }
    }

    fn run_worker(&self, context: &WorkerContext) {
        let mut guard = self.0.queue.lock();
        while let Some(queue) = &mut *guard {
            let Some((class, batch)) = queue.start_batch() else {
                self.0.job_available.wait(&mut guard);
                continue;
            };
            if queue.has_batch() {
                self.0.job_available.notify_one();
            }
            MutexGuard::unlocked(&mut guard, || match batch {
                Batch::Requests(requests) => {
                    check_requests(&context.checker, requests, &context.inbox)
                }
                Batch::Proofs(proofs) => context.verify_proofs(&proofs),
                Batch::Confirmations(jobs) => self.run_confirmations(&jobs, context),
            });
            guard.iter_mut().for_each(|queue| queue.finish_batch(class));
        }
    }
}

/// Checks the signatures of `requests` on this thread, and passes them to the replica's.
pub(crate) fn check_requests(
    checker: &Checker,
    requests: Vec<(Event, ClientRequest)>,
    inbox: &Inbox,
) {
    let (events, requests): (Vec<_>, Vec<_>) = requests.into_iter().unzip();
    let checked_requests = checker.check_batch(events).into_iter().zip(requests);
    inbox.send_requests(checked_requests.inspect(|(event, request)| {
        if event.is_invalid() {
            request.quota.record_invalid_signature();
        }
    }));
}

#[cfg(test)]
pub(crate) mod testing {
    use zkpot_consensus::{Identity, MemoryStorage, Parameters, Priority, Replica};
    use zkpot_ledger::testing::{TestConsortium, derive_key};
    use zkpot_ledger::{BootId, Ed25519};

    use super::*;
    use crate::storage::StoreWriter;
    use crate::storage::tests::simulated_disk::SimulatedDisk;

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
