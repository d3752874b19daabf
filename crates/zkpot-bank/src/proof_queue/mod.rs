//! Runs a process's proofs within its cores and memory.
//!
//! The proofs of the earliest round that can still end in time come first. Then comes the class of the smallest
//! models, in a class the earliest round, and in a round the cheapest proof, so that as many banks as possible
//! are on time. A running proof is paused for one that precedes it, and is cancelled and queued again if that
//! one needs its memory. So a large model costs no smaller one its round.

mod capacity;
mod forecast;
mod order;
mod release_time;
mod size;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::Instant;
use zkpot_ledger::{Round, Transaction};
use zkpot_proof::{CancellationGuard, CancellationToken};

use self::capacity::Capacity;
pub(crate) use self::capacity::count_lone_threads;
pub use self::forecast::DeadlineWarning;
use self::forecast::Measurements;
use self::order::JobOrder;
use self::release_time::{ProofHistory, QueuedProof};
pub(crate) use self::size::ProofSize;
use crate::BankError;
use crate::memory::{fix_allocator_thresholds, read_available_memory};

/// The available memory is read at most this often, and only while no proof holds any.
const MEMORY_READ_INTERVAL: Duration = Duration::from_secs(1);
/// A benchmark's load holds its chunks or its file's bytes beside the rows, and then its table.
const LOAD_FACTOR: u64 = 3;
/// A proof that exceeds this many times its benchmark has room for a load within its own margin.
const UNKNOWN_PROOF_FACTOR: u64 = 4 * LOAD_FACTOR;

type ProofResult = Result<Transaction, BankError>;
type Prove = Arc<dyn Fn() -> ProofResult + Send + Sync>;

/// A proof to queue.
pub(crate) struct ProofRequest {
    pub size: ProofSize,
    /// When the caller began the work whose time depends on the model. The delay counts from it.
    pub start_time: Instant,
    pub round: Round,
    pub deadline: Instant,
    /// The name of a hosted bank.
    pub bank_name: Option<Arc<str>>,
}

/// The least comes first. It depends on no secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Priority {
    /// See [`Capacity::classify_bound`].
    class: u32,
    round: Round,
    /// The bound on the proof's CPU time.
    bound: Duration,
    /// Counts the requests.
    index: u64,
}

struct Job {
    prove: Prove,
    runtime: Handle,
    memory_bytes: u64,
    /// The estimate.
    cpu_time: Duration,
    deadline: Instant,
    bank_name: Option<Arc<str>>,
    /// Takes the result and the time of the proof's end. `None` if the caller no longer waits.
    result_sender: Option<oneshot::Sender<(thread::Result<ProofResult>, Instant)>>,
}

/// A job that has threads and memory.
struct Execution {
    /// `None` once it is cancelled.
    guard: Option<CancellationGuard>,
    thread_count: usize,
    /// `None` while it is paused.
    resume_time: Option<Instant>,
    /// How long it ran before `resume_time`.
    earlier_duration: Duration,
}

/// Returns the time for which `execution` has occupied cores.
fn get_cpu_time(execution: &Execution, now: Instant) -> Duration {
    let duration = execution.resume_time.map_or(Duration::ZERO, |time| now - time);
    (execution.earlier_duration + duration) * execution.thread_count as u32
}

struct QueueState {
    capacity: Capacity,
    /// The bytes for all proofs together, and when they were read.
    memory_limit: Option<(u64, Instant)>,
    /// The most that a proof of the newest round with any has required, and that round.
    largest_proof: Option<(Round, u64)>,
    next_index: u64,
    jobs: BTreeMap<Priority, Job>,
    executions: BTreeMap<Priority, Execution>,
    /// The pools of one thread. With a new thread for each proof, every arena of the allocator would come to
    /// keep a proof's memory.
    idle_pools: Vec<ThreadPool>,
    history: ProofHistory,
    measurements: Measurements,
}

/// The proofs of one process. Clones share them.
#[derive(Clone)]
pub(crate) struct ProofQueue {
    state: Arc<Mutex<QueueState>>,
    read_memory: fn() -> u64,
}

/// A proof that has ended.
#[derive(Clone)]
pub(crate) struct ProofTimer {
    queue: ProofQueue,
    proof: QueuedProof,
    end_time: Instant,
}

impl ProofTimer {
    /// Returns the first time at which sending the proof reveals no forest's size. Until then, further
    /// proofs can postpone it.
    pub fn compute_release_time(&self) -> Instant {
        let state = self.queue.lock_state();
        state.history.compute_release_time(state.capacity, &self.proof, self.end_time)
    }

    /// Returns the time since its queueing that the proof took, and that until its release.
    pub fn compute_durations(&self) -> [Duration; 2] {
        [self.end_time, self.compute_release_time()].map(|time| time - self.proof.queue_time)
    }
}

/// Cancels a job when it is dropped.
struct JobHandle<'a>(&'a ProofQueue, Priority);

impl Drop for JobHandle<'_> {
    fn drop(&mut self) {
        self.0.cancel_job(self.1);
    }
}

impl ProofQueue {
    /// Creates a queue that divides the cores among many banks if `is_divided`.
    pub fn new(is_divided: bool) -> Self {
        fix_allocator_thresholds();
        Self::with_limits(0, is_divided, read_available_memory)
    }

    /// A `core_count` of 0 stands for rayon's, which the first proof reads, because that starts threads.
    fn with_limits(core_count: usize, is_divided: bool, read_memory: fn() -> u64) -> Self {
        let state = QueueState {
            capacity: Capacity { core_count, is_divided },
            memory_limit: None,
            largest_proof: None,
            next_index: 0,
            jobs: BTreeMap::new(),
            executions: BTreeMap::new(),
            idle_pools: Vec::new(),
            history: ProofHistory::default(),
            measurements: Measurements::default(),
        };
        Self { state: Arc::new(Mutex::new(state)), read_memory }
    }

    /// Runs `prove` on a thread pool of its own, and again if it has to give up its memory. Dropping the
    /// future cancels it.
    pub async fn run_proof(
        &self,
        request: ProofRequest,
        prove: impl Fn() -> ProofResult + Send + Sync + 'static,
    ) -> Result<(Transaction, ProofTimer), BankError> {
        let (sender, receiver) = oneshot::channel();
        let proof = self.add_job(request, Arc::new(prove), sender)?;
        let _handle = JobHandle(self, proof.priority);
        let (result, end_time) = receiver.await.expect("only `_handle` drops the sender");
        let transaction = result.unwrap_or_else(|payload| resume_unwind(payload))?;
        Ok((transaction, ProofTimer { queue: self.clone(), proof, end_time }))
    }

    /// Returns whether a benchmark of `length` bytes can be loaded without taking the memory of a proof.
    pub fn has_memory_for_benchmark(&self, length: u64) -> bool {
        let proof_bytes = {
            let state = self.lock_state();
            let running_bytes = state.executions.keys().map(|p| state.jobs[p].memory_bytes).sum();
            state.largest_proof.map(|(_, bytes)| bytes.max(running_bytes))
        };
        let proof_bytes = proof_bytes.unwrap_or(UNKNOWN_PROOF_FACTOR * length);
        (self.read_memory)() >= proof_bytes + LOAD_FACTOR * length
    }

    /// Returns a warning for each round that is expected to have a late proof.
    pub fn list_warnings(&self) -> Vec<DeadlineWarning> {
        self.lock_state().list_warnings(Instant::now())
    }

    fn add_job(
        &self,
        ProofRequest { size, start_time, round, deadline, bank_name }: ProofRequest,
        prove: Prove,
        sender: oneshot::Sender<(thread::Result<ProofResult>, Instant)>,
    ) -> Result<QueuedProof, BankError> {
        let (bound, required_bytes) = (size.estimate.max_cpu_time, size.get_required_bytes());
        let (mut state, now) = (self.lock_state(), Instant::now());
        if state.capacity.core_count == 0 {
            state.capacity.core_count = rayon::current_num_threads();
        }
        let available_bytes = match state.memory_limit {
            Some((bytes, time))
                if !state.executions.is_empty() || now - time < MEMORY_READ_INTERVAL =>
            {
                bytes
            }
            _ => state.memory_limit.insert(((self.read_memory)(), now)).0,
        };
        state.largest_proof = state.largest_proof.max(Some((round, required_bytes)));
        if required_bytes > available_bytes {
            let row_count = size.row_count;
            return Err(BankError::OutOfMemory { row_count, required_bytes, available_bytes });
        }
        let class = state.capacity.classify_bound(bound);
        let priority = Priority { class, round, bound, index: state.next_index };
        state.next_index += 1;
        let (memory_bytes, result_sender) = (required_bytes, Some(sender));
        state.jobs.insert(
            priority,
            Job {
                prove,
                runtime: Handle::current(),
                memory_bytes,
                cpu_time: size.estimate.cpu_time,
                deadline,
                bank_name,
                result_sender,
            },
        );
        let proof =
            QueuedProof { priority, queue_time: start_time, deadline, is_forest: size.is_forest };
        state.history.add_proof(proof);
        self.schedule_jobs(&mut state);
        Ok(proof)
    }

    fn cancel_job(&self, priority: Priority) {
        let state = &mut *self.lock_state();
        let Some(job) = state.jobs.get_mut(&priority) else { return };
        let now = Instant::now();
        // A proof that has missed its deadline has delayed those of the next round.
        if now < job.deadline {
            state.history.remove_proof(priority);
        }
        match state.executions.get_mut(&priority) {
            Some(execution) => {
                let cpu_time = get_cpu_time(execution, now);
                state
                    .measurements
                    .add_unfinished_proof(priority.bound, cpu_time.div_duration_f64(job.cpu_time));
                (job.result_sender, execution.guard) = (None, None);
            }
            None => drop(state.jobs.remove(&priority)),
        }
        self.schedule_jobs(state);
    }

    /// Runs the first jobs until the cores are in use, and pauses the others.
    fn schedule_jobs(&self, state: &mut QueueState) {
        let (mut started, mut running) = (Vec::new(), Vec::new());
        let (mut thread_count, mut blocked) = (0, None);
        let limit_bytes = state.memory_limit.map_or(u64::MAX, |(bytes, _)| bytes);
        let mut used_bytes: u64 = state.executions.keys().map(|p| state.jobs[p].memory_bytes).sum();
        let order = JobOrder::new(state, Instant::now());
        for (&priority, job) in order.iterate_jobs(state) {
            if thread_count >= state.capacity.core_count {
                break;
            }
            match state.executions.get(&priority) {
                Some(Execution { guard: None, .. }) => continue,
                Some(execution) => thread_count += execution.thread_count,
                None if blocked.is_some() => continue,
                None if used_bytes > 0 && used_bytes + job.memory_bytes > limit_bytes => {
                    blocked = Some(priority);
                    continue;
                }
                None => {
                    let count = state.choose_thread_count(priority, limit_bytes);
                    (thread_count, used_bytes) =
                        (thread_count + count, used_bytes + job.memory_bytes);
                    started.push((priority, count));
                }
            }
            running.push(priority);
        }
        for (priority, thread_count) in started {
            self.start_job(state, priority, thread_count);
        }
        if let Some(priority) = blocked {
            state.free_memory(order, priority, limit_bytes);
        }
        let now = Instant::now();
        for (priority, execution) in &mut state.executions {
            let is_running = running.contains(priority);
            if let Some(guard) = &execution.guard
                && is_running != execution.resume_time.is_some()
            {
                guard.set_paused(!is_running);
                let previous =
                    std::mem::replace(&mut execution.resume_time, is_running.then_some(now));
                execution.earlier_duration += previous.map_or(Duration::ZERO, |time| now - time);
            }
        }
    }

    fn start_job(&self, state: &mut QueueState, priority: Priority, thread_count: usize) {
        let pool = state.idle_pools.pop_if(|_| thread_count == 1).ok_or(thread_count);
        let (guard, job) = (CancellationGuard::default(), &state.jobs[&priority]);
        let token = guard.create_token();
        let (queue, prove) = (self.clone(), Arc::clone(&job.prove));
        job.runtime.spawn_blocking(move || queue.run_job(priority, pool, token, &prove));
        let execution = Execution {
            guard: Some(guard),
            thread_count,
            resume_time: Some(Instant::now()),
            earlier_duration: Duration::ZERO,
        };
        state.executions.insert(priority, execution);
    }

    /// `pool` is an idle one, or else the number of threads for a new one.
    fn run_job(
        &self,
        priority: Priority,
        pool: Result<ThreadPool, usize>,
        token: CancellationToken,
        prove: &Prove,
    ) {
        let builder = ThreadPoolBuilder::new().thread_name(|_| "prover".into());
        let (pool, result) = match pool.or_else(|count| builder.num_threads(count).build()) {
            Ok(pool) => {
                let result =
                    catch_unwind(AssertUnwindSafe(|| token.run_on_pool(&pool, || prove())));
                (Some(pool), result.transpose())
            }
            Err(error) => (None, Some(Ok(Err(error.into())))),
        };
        let (state, now) = (&mut *self.lock_state(), Instant::now());
        state.idle_pools.extend(pool.filter(|pool| pool.current_num_threads() == 1));
        let execution = state.executions.remove(&priority).expect("only this thread removes it");
        match result {
            Some(Ok(Ok(_))) => {
                let ratio =
                    get_cpu_time(&execution, now).div_duration_f64(state.jobs[&priority].cpu_time);
                state.measurements.add_finished_proof(priority.bound, ratio);
            }
            Some(_) => state.history.remove_proof(priority),
            None => {}
        }
        // A job that has given up its memory stays queued.
        if result.is_some() || state.jobs[&priority].result_sender.is_none() {
            let sender = state.jobs.remove(&priority).and_then(|job| job.result_sender);
            if let Some((sender, result)) = sender.zip(result) {
                let _ = sender.send((result, now));
            }
        }
        self.schedule_jobs(state);
    }

    fn lock_state(&self) -> MutexGuard<'_, QueueState> {
        self.state.lock().expect("the lock is never held across a panic")
    }
}

impl QueueState {
    /// If few such proofs fit in `limit_bytes`, each gets more threads.
    fn choose_thread_count(&self, priority: Priority, limit_bytes: u64) -> usize {
        let same_round = self.jobs.keys().filter(|other| other.round == priority.round);
        let total_bound = same_round.map(|other| other.bound).sum();
        let fitting_count = (limit_bytes / self.jobs[&priority].memory_bytes).max(1);
        let memory_share = (self.capacity.core_count as u64).div_ceil(fitting_count) as usize;
        (self.capacity.choose_thread_count(priority.bound, total_bound))
            .max(self.capacity.limit_thread_count(memory_share))
    }

    /// Cancels the last executions, if that lets the job at `blocked` fit in `limit_bytes`.
    fn free_memory(&mut self, order: JobOrder, blocked: Priority, limit_bytes: u64) {
        let mut priorities = Vec::from_iter(self.executions.keys().copied().chain([blocked]));
        priorities.sort_by_cached_key(|priority| (!order.is_urgent(self, priority), *priority));
        let blocked_index = priorities.iter().position(|priority| *priority == blocked);
        let (required, following) = priorities.split_at(blocked_index.unwrap_or_default() + 1);
        let get_bytes = |priority: &Priority| self.jobs[priority].memory_bytes;
        let is_live =
            |priority: &&Priority| self.executions.get(priority).is_none_or(|e| e.guard.is_some());
        let required_bytes: u64 = required.iter().filter(is_live).map(get_bytes).sum();
        let Some(mut free_bytes) = limit_bytes.checked_sub(required_bytes) else { return };
        for priority in following {
            let execution = self.executions.get_mut(priority).expect("only `blocked` has none");
            match free_bytes.checked_sub(get_bytes(priority)) {
                Some(bytes) if execution.guard.is_some() => free_bytes = bytes,
                _ => execution.guard = None,
            }
        }
    }
}
