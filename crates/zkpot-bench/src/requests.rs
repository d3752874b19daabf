//! The signed transactions of a schedule, honest and forged.

use std::path::Path;

use bytes::Bytes;
use rayon::prelude::*;
use zkpot_ledger::{BenchmarkDigest, Body, Commitment, Registration, SecretKey, Transaction};
use zkpot_model::ConfusionMatrix;

use crate::live_proving::{Provers, ProvingJob};
use crate::proof_cache::{ProvenStatement, obtain_proofs};
use crate::scenario::Scenario;
use crate::schedule::{Purpose, ScheduledRequest, list_cached_proofs};
use crate::workload::TrafficKind;

const SCALAR_LENGTH: usize = 32;

/// A request that is ready to be sent.
pub struct Request {
    pub scheduled: ScheduledRequest,
    pub key: SecretKey,
    /// `None` for a read, and until the proof of `proving_job` is made.
    pub transaction: Option<Transaction>,
    pub proving_job: Option<ProvingJob>,
}

/// The requests of one load generator.
pub struct Load {
    /// In ascending order of time.
    pub requests: Vec<Request>,
    /// The CPU time of one of their proofs in a full batch.
    pub verification_seconds: Option<f64>,
}

impl Request {
    /// Makes the proof and the transaction, if the bank proves during the run.
    pub async fn run_proving_job(&mut self, scenario: &Scenario) -> anyhow::Result<()> {
        if let Some(job) = self.proving_job.take() {
            let proven = job.prove().await?;
            self.transaction = Some(sign_transaction(scenario, &self.scheduled, &self.key, proven));
        }
        Ok(())
    }

    /// Returns whether the proof, if there is one, was made for this transaction.
    pub fn is_authentic(&self) -> bool {
        use TrafficKind::*;
        !matches!(
            self.scheduled.purpose,
            Purpose::Extra(CopiedProof | ReplayedRound | InflatedScore | CorruptProof)
        )
    }
}

/// Returns the requests of `schedule`, in its order.
pub fn prepare_requests(
    scenario: &Scenario,
    schedule: Vec<ScheduledRequest>,
    cache_directory: &Path,
) -> anyhow::Result<Load> {
    let workload = &scenario.workload;
    let contents =
        obtain_proofs(scenario, list_cached_proofs(workload, &schedule), cache_directory)?;
    let requests = schedule.into_par_iter().map(|scheduled| {
        let key = scenario.get_bank_key(scheduled.bank, scheduled.key_generation);
        let spec = scheduled.proof.filter(|_| !scheduled.is_proved_live(workload));
        let proven = spec.map(|spec| contents.proofs[&spec].clone());
        let transaction = proven.map(|proven| sign_transaction(scenario, &scheduled, &key, proven));
        Request { scheduled, key, transaction, proving_job: None }
    });
    let (mut requests, mut provers) = (requests.collect::<Vec<_>>(), Provers::default());
    for request in requests.iter_mut().filter(|request| request.scheduled.is_proved_live(workload))
    {
        let job = request.scheduled.proof.map(|spec| provers.prepare_job(scenario, spec));
        request.proving_job = job.transpose()?;
    }
    Ok(Load { requests, verification_seconds: contents.measure_verification_seconds(scenario) })
}

fn sign_transaction(
    scenario: &Scenario,
    request: &ScheduledRequest,
    key: &SecretKey,
    ProvenStatement { mut statement, mut proof }: ProvenStatement,
) -> Transaction {
    match request.purpose {
        Purpose::Registration => {
            let commitment = Commitment(statement.commitment);
            let body = Body::Registration(Registration { sequence_number: 1, commitment });
            let chain_id = scenario.consortium.settings.chain_id;
            return Transaction::sign(key, chain_id, request.round, body, Bytes::new());
        }
        Purpose::Extra(TrafficKind::InflatedScore) => {
            inflate_score(&mut statement.score, request.nonce)
        }
        Purpose::Extra(TrafficKind::CorruptProof) => proof = corrupt_proof(&proof, request.nonce),
        Purpose::Honest | Purpose::Extra(_) => {}
    }
    statement.context.round = request.round;
    let digest = BenchmarkDigest(scenario.get_benchmark(request.round).get_digest());
    Transaction::sign_submission(key, digest, &statement, proof)
}

/// Counts some errors as correct. The class totals stay right unless the score is perfect.
fn inflate_score(score: &mut ConfusionMatrix, nonce: u32) {
    let error_count = score.false_negatives + score.false_positives;
    let gain = 1 + nonce % error_count.max(1);
    let positive_gain = gain.min(score.false_negatives);
    score.true_positives += positive_gain;
    score.false_negatives -= positive_gain;
    score.true_negatives += gain - positive_gain;
    score.false_positives = score.false_positives.saturating_sub(gain - positive_gain);
}

/// Changes the low bytes of the last scalar, which only the verifier's last check reads.
fn corrupt_proof(proof: &[u8], nonce: u32) -> Bytes {
    let mut bytes = proof.to_vec();
    let scalar = &mut bytes[proof.len() - SCALAR_LENGTH..];
    scalar.iter_mut().zip((nonce | 1).to_le_bytes()).for_each(|(byte, mask)| *byte ^= mask);
    bytes.into()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use zkpot_files::FileFormat;
    use zkpot_proof::Verifier;

    use super::*;
    use crate::schedule::build_schedule;
    use crate::workload::tests::parse_workload;

    #[test]
    fn marks_exactly_the_valid_proofs_as_authentic_even_with_a_damaged_cache() {
        let kinds =
            "duplicate resubmission copied_proof replayed_round inflated_score corrupt_proof";
        let tables = kinds
            .split(' ')
            .map(|kind| format!("[[traffic]]\nkind = '{kind}'\ncount = 2\nfrom = 0\nto = 0\n"));
        let mut workload = parse_workload(&tables.collect::<String>()).unwrap();
        (workload.bank_count, workload.last_round) = (2, 1);
        let scenario = Scenario::new(workload).unwrap();
        let cache = tempfile::tempdir().unwrap();
        prepare_requests(&scenario, build_schedule(&scenario), cache.path()).unwrap();
        let path = cache.path().join("proofs").read_dir().unwrap().next().unwrap().unwrap().path();
        let mut cached = ProvenStatement::read_file(&path).unwrap();
        cached.proof = corrupt_proof(&cached.proof, 0);
        fs::write(&path, cached.encode_file()).unwrap();

        let requests =
            prepare_requests(&scenario, build_schedule(&scenario), cache.path()).unwrap().requests;
        assert_eq!(requests.len(), 14);
        let genesis = scenario.consortium.build_genesis().unwrap();
        for request in requests {
            let transaction = request.transaction.as_ref().unwrap();
            let statement = genesis.build_statement(transaction.get_header()).unwrap();
            let result = Verifier::with_all_tables(scenario.public_benchmark.clone())
                .verify(&statement, &transaction.proof);
            assert_eq!(result.is_ok(), request.is_authentic(), "{:?}", request.scheduled);
        }
    }
}
