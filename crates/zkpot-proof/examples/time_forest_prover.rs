//! Prints the time and the memory of proofs of a synthetic forest, on the global rayon pool.
//!
//! Usage: `time_forest_prover ROW_COUNT FEATURE_COUNT FOREST PROOF_COUNT`, such as
//! `time_forest_prover 50000 30 100x31d14 3`. The first proof also derives the generators.

use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use peak_alloc::PeakAlloc;
use rustix::time::{ClockId, clock_gettime};
use zkpot_proof::testing::{CONTEXT, generate_code_benchmark, generate_forest};
use zkpot_proof::{Prover, Verifier, estimate_prover_memory};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [row_count, feature_count, dimensions, proof_count] = &arguments[..] else {
        return Err("expected ROW_COUNT FEATURE_COUNT FOREST PROOF_COUNT".into());
    };
    let benchmark =
        Arc::new(generate_code_benchmark(row_count.parse()?, feature_count.parse()?, 0));
    let model = generate_forest(benchmark.get_schema(), dimensions.parse()?, 1);
    let (prover, verifier) = (Prover::new(benchmark.clone()), Verifier::new(benchmark.clone()));
    for _ in 0..proof_count.parse()? {
        HEAP.reset_peak_usage();
        let (start_time, start_cpu_seconds) = (Instant::now(), read_cpu_seconds());
        let (statement, proof) = prover.prove(&CONTEXT, &model)?;
        println!(
            "{}: {:.3} s wall, {:.3} s CPU, {} bytes, heap {} MB, estimate {} MB",
            statement.shape,
            start_time.elapsed().as_secs_f64(),
            read_cpu_seconds() - start_cpu_seconds,
            proof.len(),
            HEAP.peak_usage() / 1_000_000,
            estimate_prover_memory(&statement.shape, benchmark.get_row_count()) / 1_000_000,
        );
        verifier.verify(&statement, &proof)?;
    }
    Ok(())
}

fn read_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
