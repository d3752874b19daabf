use std::sync::mpsc;

use tokio::task::JoinHandle;
use zkpot_ledger::testing::TestConsortium;
use zkpot_proof::ProofEstimate;

use super::*;

const MEMORY_LIMIT: u64 = 8 << 30;
const ROUND_DURATION: Duration = Duration::from_secs(600);

/// The values are typical of trees with 32 leaves, and do not depend on this machine.
fn build_size(tree_count: u64, row_count: u64) -> ProofSize {
    let cpu_time = Duration::from_nanos(row_count * (12_000 + 150 * tree_count));
    let memory_bytes = row_count * (1_000 + 2 * tree_count);
    let estimate =
        ProofEstimate { cpu_time, max_cpu_time: 4 * cpu_time, memory_bytes, proof_bytes: 0 };
    ProofSize { estimate, row_count: row_count as usize, is_forest: true }
}

/// A proof that ends when it is dropped.
struct TestProof {
    name: &'static str,
    _end_sender: mpsc::Sender<()>,
    task: JoinHandle<Result<(), BankError>>,
}

impl TestProof {
    async fn queue(queue: &ProofQueue, name: &'static str, round: Round, size: ProofSize) -> Self {
        let (sender, receiver) = mpsc::channel();
        let (queue, receiver) = (queue.clone(), Mutex::new(receiver));
        let deadline = Instant::now() + ROUND_DURATION * round as u32;
        let request = ProofRequest {
            size,
            start_time: Instant::now(),
            round,
            deadline,
            bank_name: Some(name.into()),
        };
        let prove = move || {
            receiver.lock().unwrap().recv().unwrap_err();
            Ok(TestConsortium::new(1, 1, 1).sign_submission(0, 1, 90, Default::default()))
        };
        let task = tokio::spawn(async move { queue.run_proof(request, prove).await.map(drop) });
        tokio::task::yield_now().await;
        Self { name, _end_sender: sender, task }
    }

    async fn finish(self) {
        let Self { name, task, _end_sender } = self;
        drop(_end_sender);
        task.await.unwrap().expect(name);
    }
}

/// Returns the name, the state and the threads of each proof that has started.
fn describe_executions(queue: &ProofQueue) -> Vec<String> {
    let state = queue.lock_state();
    let describe = |(priority, execution): (_, &Execution)| {
        let status = match (&execution.guard, execution.resume_time) {
            (None, _) => "cancelled",
            (_, None) => "paused",
            _ => "running",
        };
        let name = state.jobs[priority].bank_name.as_ref().unwrap();
        format!("{name} {status} {}", execution.thread_count)
    };
    state.executions.iter().map(describe).collect()
}

#[tokio::test]
async fn a_proof_is_paused_for_a_smaller_one_and_for_a_similar_one_of_an_earlier_round() {
    let queue = ProofQueue::with_limits(2, true, || MEMORY_LIMIT);
    let large = TestProof::queue(&queue, "large", 2, build_size(1_024, 50_000)).await;
    assert_eq!(describe_executions(&queue), ["large running 2"]);
    let first = TestProof::queue(&queue, "first", 2, build_size(16, 50_000)).await;
    let second = TestProof::queue(&queue, "second", 2, build_size(16, 50_000)).await;
    let third = TestProof::queue(&queue, "third", 2, build_size(16, 50_000)).await;
    assert_eq!(
        describe_executions(&queue),
        ["first running 1", "second running 1", "large paused 2"]
    );
    let urgent = TestProof::queue(&queue, "urgent", 1, build_size(16, 50_000)).await;
    let mut size = build_size(1_024, 50_000);
    size.estimate.cpu_time = 10 * ROUND_DURATION;
    let hopeless = TestProof::queue(&queue, "hopeless", 1, size).await;
    let expected = ["urgent running 2", "first paused 1", "second paused 1", "large paused 2"];
    assert_eq!(describe_executions(&queue), expected);
    urgent.finish().await;
    assert_eq!(describe_executions(&queue)[..2], ["first running 1", "second running 1"]);
    for proof in [first, second, third, hopeless] {
        proof.finish().await;
    }
    assert_eq!(describe_executions(&queue), ["large running 2"]);
    large.finish().await;
    assert!(queue.lock_state().jobs.is_empty());
}

#[tokio::test]
async fn a_large_proof_that_can_end_in_time_precedes_smaller_ones_of_the_next_round() {
    let queue = ProofQueue::with_limits(1, true, || MEMORY_LIMIT);
    let _next = TestProof::queue(&queue, "next", 2, build_size(16, 50_000)).await;
    let _large = TestProof::queue(&queue, "large", 1, build_size(1_024, 50_000)).await;
    assert_eq!(describe_executions(&queue), ["next paused 1", "large running 1"]);
    let _small = TestProof::queue(&queue, "small", 1, build_size(16, 50_000)).await;
    assert_eq!(describe_executions(&queue), ["small running 1", "next paused 1", "large paused 1"]);
}

#[tokio::test]
async fn proofs_start_only_within_the_memory_and_a_later_one_gives_its_memory_up() {
    fn build_large_size() -> ProofSize {
        build_size(1_024, 500_000)
    }
    let queue = ProofQueue::with_limits(4, true, || build_large_size().get_required_bytes() + 1);
    let first = TestProof::queue(&queue, "first", 2, build_large_size()).await;
    let second = TestProof::queue(&queue, "second", 2, build_large_size()).await;
    assert_eq!(describe_executions(&queue), ["first running 4"]);
    first.finish().await;
    assert_eq!(describe_executions(&queue), ["second running 4"]);
    let small = TestProof::queue(&queue, "small", 2, build_size(16, 1_000)).await;
    assert_eq!(describe_executions(&queue), ["second cancelled 4"]);
    second.finish().await;
    small.finish().await;

    let result = TestProof::queue(&queue, "oversized", 2, build_size(4_096, 1_000_000)).await.task;
    assert!(matches!(result.await.unwrap(), Err(BankError::OutOfMemory { .. })));
}

#[tokio::test]
async fn a_benchmark_is_loaded_ahead_only_beside_the_memory_of_a_proof() {
    let queue = ProofQueue::with_limits(1, true, || 1 << 30);
    let list_answers = || [10, 100, 300].map(|mib: u64| queue.has_memory_for_benchmark(mib << 20));
    assert_eq!(list_answers(), [true, false, false]);
    // It requires about 310 MiB.
    TestProof::queue(&queue, "first", 1, build_size(16, 200_000)).await.finish().await;
    assert_eq!(list_answers(), [true, true, false]);
}

#[tokio::test]
async fn warns_about_the_banks_whose_proofs_would_end_after_the_deadline() {
    let (queue, mut size) =
        (ProofQueue::with_limits(1, true, || MEMORY_LIMIT), build_size(16, 50_000));
    // An earlier proof took twice its estimate.
    size.estimate.cpu_time = ROUND_DURATION / 5;
    queue.lock_state().measurements.add_finished_proof(size.estimate.max_cpu_time, 2.0);
    let mut proofs = Vec::new();
    for (name, round) in [("a", 1), ("b", 1), ("c", 2), ("d", 2)] {
        proofs.push(TestProof::queue(&queue, name, round, size).await);
    }
    assert_eq!(queue.list_warnings(), []);
    for (name, round) in [("e", 1), ("f", 2)] {
        proofs.push(TestProof::queue(&queue, name, round, size).await);
    }
    let late = queue.list_warnings().into_iter().map(|w| (w.round, w.late_banks.concat()));
    assert_eq!(Vec::from_iter(late), [(1, "e".into()), (2, "f".into())]);
}
