//! What a proof of a model will take on this machine.

use std::fmt;
use std::time::Duration;

use serde::Serialize;
use zkpot_model::{Benchmark, Model, ProofVersion};

use crate::proof_queue::{ProofSize, count_lone_threads};

/// The code, the stacks and the connections of a bank's process.
const PROCESS_BYTES: u64 = 24 << 20;

/// The estimates for a proof of the newest version on one benchmark.
#[derive(Serialize)]
pub struct ProofReport {
    cpu_seconds: f64,
    thread_count: u32,
    /// The peak of the process, with the benchmark.
    memory_bytes: u64,
    length: usize,
    /// When a forest that is proved within its round is sent, counted from the start of its proof.
    #[serde(skip_serializing_if = "Option::is_none")]
    release_seconds: Option<f64>,
}

impl ProofReport {
    pub(super) fn new(model: &Model, benchmark: &Benchmark) -> Self {
        let ProofSize { estimate, is_forest, .. } =
            ProofSize::new(model, benchmark, ProofVersion::NEWEST);
        let benchmark_bytes =
            size_of_val(benchmark.get_features()) + size_of_val(benchmark.get_fractions());
        let thread_count = count_lone_threads();
        Self {
            cpu_seconds: round_seconds(estimate.cpu_time),
            thread_count,
            memory_bytes: PROCESS_BYTES + benchmark_bytes as u64 + estimate.memory_bytes,
            length: estimate.proof_bytes,
            release_seconds: is_forest.then(|| round_seconds(estimate.max_cpu_time / thread_count)),
        }
    }
}

/// Rounds up to two significant digits, because no more are known.
fn round_seconds(duration: Duration) -> f64 {
    let milliseconds = duration.as_millis().max(1);
    milliseconds.next_multiple_of(10u128.pow(milliseconds.ilog10().saturating_sub(1))) as f64 / 1e3
}

impl fmt::Display for ProofReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cpu_seconds, thread_count, memory_bytes, length, release_seconds } = *self;
        let seconds = round_seconds(Duration::from_secs_f64(cpu_seconds) / thread_count);
        writeln!(
            formatter,
            "On this benchmark and machine, a proof takes about {cpu_seconds} CPU-s, or {seconds} s on \
             {thread_count} idle cores, and {} MiB of memory. It has {length} bytes.",
            memory_bytes >> 20
        )?;
        let Some(release_seconds) = release_seconds else { return Ok(()) };
        writeln!(
            formatter,
            "To hide the forest's size, a proof that starts within its round is sent after \
             {release_seconds} s, or when a quarter of the round remains."
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seconds_have_two_significant_digits() {
        let actual = [0, 7, 120, 1_234, 876_543].map(|ms| round_seconds(Duration::from_millis(ms)));
        assert_eq!(actual, [0.001, 0.007, 0.12, 1.3, 880.0]);
    }
}
