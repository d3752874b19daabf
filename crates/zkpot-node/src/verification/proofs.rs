//! Turns a batch of proofs into verdicts.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Instant;

use zkpot_consensus::{Event, Verdict};
use zkpot_ledger::BenchmarkDigest;
use zkpot_proof::TableError::RowMismatch;
use zkpot_proof::{Statement, Verifier, VerifyError};

use super::WorkerContext;
use super::confirmations::ConfirmationJob;
use super::proof_queue::QueuedProof;
use crate::intake::inbox::Input;
use crate::storage_service::report_damage;

/// A statement with its proof.
pub(super) type Claim<'a> = (&'a Statement, &'a [u8]);

impl WorkerContext {
    /// Sends and returns the verdict of each of `proofs`, which is not empty and has one benchmark.
    pub(super) fn verify_proofs(&self, proofs: &[QueuedProof]) -> Vec<Verdict> {
        let (digest, start_time) = (proofs[0].job.benchmark_digest, Instant::now());
        let claims: Vec<_> = proofs.iter().map(|p| (&p.job.statement, &p.job.proof[..])).collect();
        let Some(verifier) = self.load_verifier(digest, &claims) else {
            let verdicts = vec![Verdict::BenchmarkUnavailable; proofs.len()];
            self.send_verdicts(proofs, verdicts.iter().copied());
            // A job may outlast its round, and so the benchmark's entry in the schedule.
            let rounds = proofs.iter().map(|proof| proof.job.statement.context.round);
            self.benchmarks.require_benchmark(digest, rounds.min().unwrap_or_default());
            return verdicts;
        };
        let mut verdicts = compute_verdicts(&claims, &|claims| verifier.verify_batch(claims));
        let schema_digest = verifier.get_benchmark().get_schema().get_digest().into();
        for (claim, verdict) in claims.chunks(1).zip(&mut verdicts) {
            let round = claim[0].0.context.round;
            if !self.benchmarks.is_schema_permitted(digest, round, schema_digest) {
                tracing::error!(%digest, round, "the round's benchmark has another schema");
                *verdict = Verdict::BenchmarkUnavailable;
            } else if *verdict == Verdict::Failed {
                *verdict =
                    compute_verdicts(claim, &|claim| verifier.verify_batch_with_dalek(claim))[0];
            }
        }
        let seconds_per_proof = start_time.elapsed().as_secs_f64() / proofs.len() as f64;
        self.send_verdicts(proofs, verdicts.iter().copied());
        for (proof, verdict) in proofs.iter().zip(&verdicts) {
            let wait = start_time.saturating_duration_since(proof.queue_time);
            self.metrics.verification_wait_seconds.observe(wait.as_secs_f64());
            self.metrics.verification_seconds.observe(seconds_per_proof);
            self.metrics.invalid_proofs.inc_by((*verdict == Verdict::Invalid).into());
        }
        verdicts
    }

    /// Verifies the stored proofs of `jobs`, which have one round, on dalek, and returns the jobs
    /// whose proof is valid. An invalid one is a dispute if it is rewarded, and so is one whose table
    /// dalek rejects.
    pub(super) fn confirm_proofs(&self, jobs: &[ConfirmationJob]) -> Vec<ConfirmationJob> {
        let read_submission = |job: &ConfirmationJob| {
            let stored = self.store.read_transaction(job.round, job.id);
            let transaction =
                stored.inspect_err(|error| report_damage(error, &self.metrics)).ok()??;
            Some((*job, transaction.get_header().build_statement(job.bank_id)?, transaction))
        };
        let submissions: Vec<_> = jobs.iter().filter_map(read_submission).collect();
        let first = submissions.first().and_then(|(.., first)| first.get_header().get_submission());
        let claims: Vec<_> = submissions
            .iter()
            .map(|(_, statement, stored)| (statement, &stored.proof[..]))
            .collect();
        let verifier = first.and_then(|first| self.load_verifier(first.benchmark_digest, &claims));
        let Some(verifier) = verifier else { return Vec::new() };
        let has_false_table = Cell::new(false);
        let verify = |claims: &[Claim]| {
            let results = verifier.verify_batch_with_dalek(claims);
            let is_false = |result| matches!(result, &Err(VerifyError::Table(RowMismatch(_))));
            has_false_table.set(has_false_table.get() || results.iter().any(is_false));
            results
        };
        let verdicts = compute_verdicts(&claims, &verify);
        let mut confirmed_jobs = Vec::new();
        for (&(job, ..), verdict) in submissions.iter().zip(verdicts) {
            if verdict == Verdict::Valid {
                self.metrics.confirmed_proofs.inc();
                confirmed_jobs.push(job);
            } else if (verdict == Verdict::Invalid || has_false_table.get()) && job.is_rewarded {
                tracing::error!(job.round, %job.id, "the two verifiers disagree on a proof");
                self.inbox.send_event(Event::ProofDisputed(job.round, job.id));
            }
        }
        confirmed_jobs
    }

    fn load_verifier(&self, digest: BenchmarkDigest, claims: &[Claim]) -> Option<Verifier> {
        let versions = claims.iter().map(|(statement, _)| statement.context.proof_version);
        self.benchmarks.load_verifier_for(digest, versions.max()?)
    }

    fn send_verdicts(&self, proofs: &[QueuedProof], verdicts: impl Iterator<Item = Verdict>) {
        let ids = proofs.iter().map(|proof| proof.job.transaction_id);
        self.inbox.send_input(Input::Verdicts(ids.zip(verdicts).collect()), None);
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
            if !error.is_verdict() {
                tracing::error!(context.round, context.bank_id, %error, "the verifier failed");
                return Verdict::Failed;
            }
            tracing::info!(context.round, context.bank_id, %error, "invalid proof");
            Verdict::Invalid
        };
    claims.iter().zip(results).map(get_verdict).collect()
}

#[cfg(test)]
mod tests {
    use zkpot_proof::{TableError, TableKind};

    use super::*;
    use crate::verification::testing::build_job;

    #[test]
    fn a_panic_or_a_missing_table_is_no_verdict_and_leaves_those_of_the_other_proofs_unchanged() {
        let statement = build_job(1).statement;
        let claims =
            ["valid", "panic", "invalid", "no table"].map(|proof| (&statement, proof.as_bytes()));
        let verify = |(_, proof): &Claim| match *proof {
            b"valid" => Ok(()),
            b"invalid" => Err(VerifyError::ProofLength { expected: 5, actual: 7 }),
            b"no table" => Err(VerifyError::Table(TableError::Missing(TableKind::Codes))),
            _ => panic!("the verifier has a defect"),
        };
        let verdicts = compute_verdicts(&claims, &|claims| claims.iter().map(verify).collect());
        assert_eq!(verdicts, [Verdict::Valid, Verdict::Failed, Verdict::Invalid, Verdict::Failed]);
    }
}
