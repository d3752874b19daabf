//! Turns a batch of proofs into verdicts.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Instant;

use zkpot_consensus::{Event, Verdict};
use zkpot_proof::{Statement, VerifyError};

use super::WorkerContext;
use super::queue::QueuedProof;

/// A statement with its proof.
pub(super) type Claim<'a> = (&'a Statement, &'a [u8]);

impl WorkerContext {
    /// Sends the verdict of each of `proofs`, which is not empty and has one benchmark.
    pub(super) fn verify_proofs(&self, proofs: &[QueuedProof]) {
        let (digest, start_time) = (proofs[0].job.benchmark_digest, Instant::now());
        let Some(verifier) = self.benchmarks.load_verifier(digest) else {
            self.send_verdicts(proofs, std::iter::repeat(Verdict::BenchmarkUnavailable));
            if self.benchmarks.contains_benchmark(digest) {
                // It was stored meanwhile, and that event may have overtaken the verdicts.
                self.inbox.send_event(Event::BenchmarkAvailable(digest));
            } else {
                // A job may outlast its round, and so the benchmark's entry in the schedule.
                self.benchmarks.require_benchmark(digest);
            }
            return;
        };
        let claims: Vec<_> = proofs.iter().map(|p| (&p.job.statement, &p.job.proof[..])).collect();
        let mut verdicts = compute_verdicts(&claims, &|claims| verifier.verify_batch(claims));
        for (claim, verdict) in claims.chunks(1).zip(&mut verdicts) {
            if *verdict == Verdict::Failed {
                *verdict =
                    compute_verdicts(claim, &|claim| verifier.verify_batch_with_dalek(claim))[0];
            }
        }
        let seconds_per_proof = start_time.elapsed().as_secs_f64() / proofs.len() as f64;
        self.send_verdicts(proofs, verdicts.iter().copied());
        for (proof, verdict) in proofs.iter().zip(verdicts) {
            let wait = start_time.saturating_duration_since(proof.queue_time);
            self.metrics.verification_wait_seconds.observe(wait.as_secs_f64());
            self.metrics.verification_seconds.observe(seconds_per_proof);
            self.metrics.invalid_proofs.inc_by((verdict == Verdict::Invalid).into());
        }
    }

    fn send_verdicts(&self, proofs: &[QueuedProof], verdicts: impl Iterator<Item = Verdict>) {
        let ids = proofs.iter().map(|proof| proof.job.transaction_id);
        self.inbox.send_events(ids.zip(verdicts).map(|(id, v)| Event::ProofVerified(id, v)));
    }
}

/// Returns the verdict of `verify` on each of `claims`. Every validator verifies every proof, so a
/// panic must not stop the process, and it is no evidence against the proof.
pub(super) fn compute_verdicts(
    claims: &[Claim],
    verify: &impl Fn(&[Claim]) -> Vec<Result<(), VerifyError>>,
) -> Vec<Verdict> {
    let Ok(results) = catch_unwind(AssertUnwindSafe(|| verify(claims))) else {
        if let [(Statement { context, .. }, _)] = claims {
            tracing::error!(context.round, context.bank_id, "the verifier panicked");
            return vec![Verdict::Failed];
        }
        return claims.chunks(1).flat_map(|claim| compute_verdicts(claim, verify)).collect();
    };
    let get_verdict =
        |((Statement { context, .. }, _), result): (&Claim, Result<_, VerifyError>)| {
            let Err(error) = result else { return Verdict::Valid };
            tracing::info!(context.round, context.bank_id, %error, "invalid proof");
            Verdict::Invalid
        };
    claims.iter().zip(results).map(get_verdict).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workers::testing::build_job;

    #[test]
    fn a_panic_is_no_verdict_and_leaves_those_of_the_other_proofs_unchanged() {
        let statement = build_job(1).statement;
        let claims = ["valid", "panic", "invalid"].map(|proof| (&statement, proof.as_bytes()));
        let verify = |(_, proof): &Claim| match *proof {
            b"valid" => Ok(()),
            b"invalid" => Err(VerifyError::ProofLength { expected: 5, actual: 7 }),
            _ => panic!("the verifier has a defect"),
        };
        let verdicts = compute_verdicts(&claims, &|claims| claims.iter().map(verify).collect());
        assert_eq!(verdicts, [Verdict::Valid, Verdict::Failed, Verdict::Invalid]);
    }
}
