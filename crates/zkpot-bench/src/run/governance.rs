//! What the curator and the operators do during a run.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use zkpot_api::BenchmarkRelease;
use zkpot_client::{SubmitOptions, SubmitOutcome};
use zkpot_files::FileFormat;
use zkpot_history::{ReleaseEvent, TimeRange};
use zkpot_ledger::{
    ACTIVATION_DELAY, BenchmarkDigest, Body, Change, Configuration, Edit, SignedChange, Signer,
    Transaction, Validator, get_quorum_size,
};
use zkpot_model::Benchmark;

use super::Session;
use crate::clock::{compute_interval_ms, get_duration_until, get_time_us};
use crate::workload::{ChangeSpec, Holdout};

const RETRY_DELAY: Duration = Duration::from_millis(250);
/// The banks' downloads start within this time after the release.
const DOWNLOAD_SPREAD: Duration = Duration::from_secs(2);

/// Releases the holdout rows, and has every bank download them. Returns the time from the start
/// of the release until each bank held them. A bank that does not by the deadline is a failure.
pub async fn distribute_holdout(session: &Arc<Session>) -> Vec<f64> {
    let scenario = &session.scenario;
    let Some((holdout, benchmark)) =
        scenario.workload.holdout.zip(scenario.holdout_benchmark.as_ref())
    else {
        return Vec::new();
    };
    let Holdout { first_round, release_at } = holdout;
    session.sleep_until(holdout.get_cutoff_round(), -scenario.workload.round_seconds / 2.0).await;
    release_too_early(session, benchmark).await;

    session.sleep_until(first_round, release_at).await;
    let (start_us, mut download_ms) = (get_time_us(), Vec::new());
    let distribution = async {
        let curator_key = &scenario.consortium.curator_key;
        let curator = session.create_client(curator_key);
        while curator.release_benchmark(curator_key, benchmark).await.is_err() {
            sleep(RETRY_DELAY).await;
        }
        let digest = BenchmarkDigest(benchmark.get_digest());
        let mut downloads: JoinSet<_> = (0..scenario.workload.bank_count)
            .map(|bank| download_benchmark(Arc::clone(session), bank, digest))
            .collect();
        while let Some(end_us) = downloads.join_next().await {
            download_ms.push(compute_interval_ms(start_us, end_us.expect("a download panicked")));
        }
    };
    let deadline_us = session.get_round_time_us(first_round, 0.0);
    if timeout(get_duration_until(deadline_us), distribution).await.is_err() {
        let failure =
            format!("only {} banks held the holdout rows by the deadline", download_ms.len());
        session.lock_history().failures.push(failure);
    }
    download_ms
}

/// Uploads without the client's own check, to see that a validator refuses rows before the cut-off.
async fn release_too_early(session: &Session, benchmark: &Benchmark) {
    let curator_key = &session.scenario.consortium.curator_key;
    let digest = BenchmarkDigest(benchmark.get_digest());
    let message = BenchmarkRelease::compute_digest(session.genesis.chain_id, digest);
    let release = BenchmarkRelease { signature: Some(curator_key.sign_digest(&message)) };
    let endpoint = session.create_client(curator_key).get_endpoint(&session.validators[0]);
    let start_us = get_time_us();
    if endpoint.store_benchmark(digest, release, benchmark.encode_file().into()).await.is_ok() {
        let time = TimeRange { start_us, end_us: get_time_us() };
        session.lock_history().releases.push(ReleaseEvent { digest, time });
    }
}

/// Returns the time at which `bank` held the verified rows.
async fn download_benchmark(session: Arc<Session>, bank: usize, digest: BenchmarkDigest) -> u64 {
    let scenario = &session.scenario;
    sleep(DOWNLOAD_SPREAD.mul_f64(bank as f64 / scenario.workload.bank_count as f64)).await;
    loop {
        let generation = scenario.get_key_generation(bank, session.auditor.get_open_round());
        let client = session.create_client(&scenario.get_bank_key(bank, generation));
        if client.fetch_benchmark(digest).await.is_ok() {
            return get_time_us();
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Submits each configuration change with the approvals of exactly a quorum.
pub async fn submit_changes(session: &Session) -> anyhow::Result<()> {
    let scenario = &session.scenario;
    let mut configuration = Configuration::clone(&session.genesis);
    for spec in &scenario.workload.changes {
        let change = build_change(session, spec, &configuration);
        configuration = change.apply_to(&configuration, spec.round + ACTIVATION_DELAY)?;
        let members = scenario.workload.get_committee_processes(spec.round);
        let operator_keys: Vec<_> = members[..get_quorum_size(members.len())]
            .iter()
            .map(|&index| scenario.get_validator_keys(index).operator_key)
            .collect();
        let approvals = operator_keys.iter().map(|key| change.create_approval(key)).collect();
        let body = Body::Change(Box::new(SignedChange { change, approvals }));
        let key = &operator_keys[0];
        let transaction =
            Transaction::sign(key, configuration.chain_id, spec.round, body, Bytes::new());

        session.sleep_until(spec.round, spec.at).await;
        let (client, options) = (session.create_client(key), SubmitOptions::default());
        let outcome = session
            .submit_transaction(&client, key, &transaction, &options, true, |_| false)
            .await?
            .outcome;
        if !matches!(outcome, SubmitOutcome::Saved(_)) {
            let failure = format!("the change of round {} was not saved: {outcome:?}", spec.round);
            session.lock_history().failures.push(failure);
        }
    }
    Ok(())
}

fn build_change(session: &Session, spec: &ChangeSpec, parent: &Configuration) -> Change {
    let (scenario, activation_round) = (&session.scenario, spec.round + ACTIVATION_DELAY);
    let processes = scenario.workload.get_committee_processes(activation_round);
    let replacements = parent.validators.iter().zip(processes).filter_map(|(old, index)| {
        let new = Validator { name: old.name.clone(), ..session.validators[index].clone() };
        (new != *old).then_some(Edit::ReplaceValidator(new))
    });
    let rotations = (0..spec.rotate_bank_keys).map(|bank| {
        let key = scenario.get_bank_key(bank, scenario.get_key_generation(bank, activation_round));
        Edit::RotateBankKey {
            name: parent.banks[bank].name.clone(),
            public_key: key.get_public_key(),
        }
    });
    Change { parent_hash: parent.get_hash(), edits: replacements.chain(rotations).collect() }
}
