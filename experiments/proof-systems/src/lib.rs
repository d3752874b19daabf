//! The workload and the measurement that the compared proof systems share.

pub mod workload;

use std::time::Instant;

use rustix::time::{ClockId, clock_gettime};

const PROOF_COUNT: usize = 3;
const VERIFICATION_COUNT: usize = 51;

/// Times `prove` and `verify`, prints a report with the field names of `zkpot-bench proof`, and
/// returns the last proof. The first proof is not timed.
///
/// # Panics
///
/// Panics if `verify` rejects the proof.
pub fn measure_system<Inputs: Sync>(
    mut prove: impl FnMut() -> (Vec<u8>, Inputs),
    verify: impl Fn(&[u8], &Inputs) -> bool + Sync,
) -> (Vec<u8>, Inputs) {
    std::fs::write("/proc/self/clear_refs", "5").expect("cannot reset the peak resident set size");
    let (mut proof, mut inputs) = prove();
    let prove_cpu_seconds = measure_median(PROOF_COUNT, get_cpu_seconds, || {
        (proof, inputs) = prove();
    });
    let start = Instant::now();
    let pool =
        rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("cannot start a thread");
    let verify_seconds = pool.install(|| {
        let check_proof = || assert!(verify(&proof, &inputs), "an honest proof was rejected");
        measure_median(VERIFICATION_COUNT, || start.elapsed().as_secs_f64(), check_proof)
    });
    let report = serde_json::json!({
        "prove_cpu_seconds": prove_cpu_seconds,
        "verify_ms": verify_seconds * 1e3,
        "proof_bytes": proof.len(),
        "peak_rss_mib": read_peak_rss_mib(),
    });
    println!("{report}");
    (proof, inputs)
}

fn measure_median(count: usize, get_seconds: impl Fn() -> f64, mut operation: impl FnMut()) -> f64 {
    let measure_once = |_| {
        let start = get_seconds();
        operation();
        get_seconds() - start
    };
    let mut durations: Vec<f64> = (0..count).map(measure_once).collect();
    durations.sort_by(f64::total_cmp);
    durations[count / 2]
}

fn get_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn read_peak_rss_mib() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(value.trim_end_matches("kB").trim().parse::<u64>().ok()? / 1024)
}
