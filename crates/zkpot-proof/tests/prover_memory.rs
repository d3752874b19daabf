//! The heap of a prover that never pauses. This binary has one test, because it measures its process.

use std::sync::{Arc, Barrier};
use std::thread;
use std::time::{Duration, Instant};

use peak_alloc::PeakAlloc;
use zkpot_proof::Prover;
use zkpot_proof::testing::{CONTEXT, ValueDistribution, generate_benchmark, generate_model};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

const ROW_COUNT: usize = 4_096;
const PROOF_COUNT: usize = 4;
/// Less than the sumcheck tables of one proof.
const MAX_GROWTH_BYTES: usize = 1 << 20;
/// The limit for a thread outside the pool to free the last proof's tables.
const TIMEOUT: Duration = Duration::from_secs(30);

/// Returns the heap bytes that `PROOF_COUNT` proofs retain after a first one has filled the caches.
fn measure_heap_growth() -> usize {
    let benchmark = generate_benchmark(ROW_COUNT, 30, ValueDistribution::Uniform, 1);
    let model = generate_model(benchmark.get_schema(), &[16], ValueDistribution::Uniform, 2);
    let prover = Prover::new(Arc::new(benchmark));
    prover.prove(&CONTEXT, &model).unwrap();
    let initial_bytes = HEAP.current_usage();
    for _ in 0..PROOF_COUNT {
        prover.prove(&CONTEXT, &model).unwrap();
    }
    let deadline = Instant::now() + TIMEOUT;
    while HEAP.current_usage() > initial_bytes + MAX_GROWTH_BYTES && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(10));
    }
    HEAP.current_usage().saturating_sub(initial_bytes)
}

#[test]
fn frees_its_tables_while_no_thread_of_the_pool_is_idle() {
    for thread_count in [1, 2] {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        let barrier = Barrier::new(thread_count);
        // Thread 0 proves. The other one blocks, so it cannot run a job that thread 0 defers.
        let results = pool.broadcast(|context| {
            barrier.wait();
            let result =
                (context.index() == 0).then(|| std::panic::catch_unwind(measure_heap_growth));
            barrier.wait();
            result
        });
        let growth_bytes = results.into_iter().flatten().next().unwrap().unwrap();
        assert!(
            growth_bytes <= MAX_GROWTH_BYTES,
            "{PROOF_COUNT} proofs on {thread_count} threads retain {growth_bytes} bytes"
        );
    }
}
