//! Times the prover and the verifier on random data with 30 features.
//!
//! Usage: `measure ROW_COUNT [HIDDEN_WIDTH]...`. `RAYON_NUM_THREADS` sets the prover's threads.

use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use zkpot_proof::testing::{ValueDistribution, generate_benchmark, generate_model};
use zkpot_proof::{ProofContext, ProofVersion, Prover, Verifier};

const FEATURE_COUNT: usize = 30;
const PROOF_COUNT: usize = 3;
const VERIFICATIONS_PER_PROOF: usize = 33;
const BATCH_SIZE: usize = 8;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = std::env::args().skip(1).map(|argument| argument.parse());
    let arguments: Vec<usize> = arguments.collect::<Result<_, _>>()?;
    let (&row_count, hidden_widths) =
        arguments.split_first().ok_or("usage: measure ROW_COUNT [HIDDEN_WIDTH]...")?;
    let distribution = ValueDistribution::Uniform;
    let benchmark = Arc::new(generate_benchmark(row_count, FEATURE_COUNT, distribution, 0));
    let (prover, verifier) = (Prover::new(benchmark.clone()), Verifier::new(benchmark.clone()));
    let context = ProofContext {
        chain_id: [0; 32],
        round: 1,
        bank_id: 0,
        bank_key: [0; 32],
        proof_version: ProofVersion::V1,
    };

    let (mut prove_times, mut verify_times, mut proof_length) = (Vec::new(), Vec::new(), 0);
    let mut batch_times = Vec::new();
    for seed in 0..=PROOF_COUNT as u64 {
        let model = generate_model(benchmark.get_schema(), hidden_widths, distribution, seed);
        let (statement, proof) = record_time(&mut prove_times, || prover.prove(&context, &model))?;
        for _ in 0..VERIFICATIONS_PER_PROOF {
            record_time(&mut verify_times, || verifier.verify(&statement, &proof))?;
        }
        for _ in 0..VERIFICATIONS_PER_PROOF / BATCH_SIZE {
            let verify_batch = || verifier.verify_batch(&[(&statement, &proof[..]); BATCH_SIZE]);
            record_time(&mut batch_times, verify_batch).into_iter().collect::<Result<(), _>>()?;
        }
        proof_length = proof.len();
    }
    println!("proof {proof_length} bytes");
    for (name, mut times) in [("prove", prove_times), ("verify", verify_times)] {
        // The first call also derives the generators.
        let first = times.remove(0);
        times.sort_by(f64::total_cmp);
        println!("{name} first {first:.1} ms, {name} median {:.3} ms", times[times.len() / 2]);
    }
    batch_times.sort_by(f64::total_cmp);
    let median = batch_times[batch_times.len() / 2] / BATCH_SIZE as f64;
    println!("verify in batches of {BATCH_SIZE}: median {median:.3} ms per proof");
    Ok(())
}

fn record_time<T>(times_ms: &mut Vec<f64>, operation: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = operation();
    times_ms.push(start.elapsed().as_secs_f64() * 1e3);
    result
}
