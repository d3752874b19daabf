//! Continuous reads of every validator, and the reads that end a run.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep, timeout};
use zkpot_api::Availability;
use zkpot_audit::{Source, audit_rounds};
use zkpot_client::RequestError;
use zkpot_history::{BalancesEvent, StoredProofEvent};
use zkpot_ledger::{Domain, Entry, Outcome, compute_hash};
use zkpot_model::{Model, PrivateModel, Tree};

use super::backfill::BackfillTimeout;
use super::session::{ReadScope, Session};
use crate::scenario::create_rng;

const LONG_POLL_WAIT: Duration = Duration::from_secs(10);
/// After a failed long poll. It bounds the error of a catch-up time.
const RETRY_DELAY: Duration = Duration::from_millis(50);
const LATEST_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long the final reads of one validator are retried.
const FINAL_READ_TIMEOUT: Duration = Duration::from_secs(30);
const READINESS_TIMEOUT: Duration = Duration::from_secs(2);
const SAMPLED_PROOF_COUNT: usize = 8;
/// The number of consecutive weights that a stored proof is searched for.
const WEIGHT_PATTERN_LENGTH: usize = 16;

/// Reads each round's header from `validator` with a long poll, which times its finality without
/// loading the validator. Runs until it is cancelled.
pub async fn follow_rounds(session: Arc<Session>, validator: usize) {
    let auditor = &session.auditor;
    for round in 1.. {
        loop {
            let start_time = Instant::now();
            let read = session.read_round(
                auditor,
                validator,
                Some(round),
                ReadScope::Header,
                LONG_POLL_WAIT,
            );
            if read.await.is_ok() {
                break;
            }
            tokio::time::sleep_until(start_time + RETRY_DELAY).await;
        }
    }
}

/// Reads the latest header from `validator`, to see whether it ever goes back. Runs until it is
/// cancelled.
pub async fn poll_latest_round(session: Arc<Session>, validator: usize) {
    let auditor = &session.auditor;
    loop {
        sleep(LATEST_POLL_INTERVAL.mul_f64(rand::random_range(0.5..1.5))).await;
        // The history has the answer, and a validator with a fault may give none.
        let _ =
            session.read_round(auditor, validator, None, ReadScope::Header, Duration::ZERO).await;
    }
}

/// Has the auditor learn each new configuration as soon as its record is final.
pub async fn follow_configurations(session: Arc<Session>) {
    for change in &session.scenario.workload.changes {
        while session.auditor.wait_for_round(change.round).await.is_err()
            || session.auditor.synchronize().await.is_err()
        {
            sleep(RETRY_DELAY).await;
        }
    }
}

/// Returns the members of round 1 that do not admit transactions now.
pub async fn list_unready_validators(session: &Session) -> Vec<usize> {
    let check = async |index: usize| {
        let endpoint = session.auditor.get_connections().get_endpoint(&session.validators[index]);
        let status = timeout(READINESS_TIMEOUT, endpoint.fetch_gateway_status()).await;
        // Only the curator can supply a holdout.
        let is_ready = status.is_ok_and(|status| {
            matches!(
                status.map(|status| status.availability),
                Ok(Availability::Ready | Availability::NoBenchmark)
            )
        });
        (!is_ready).then_some(index)
    };
    join_all((0..session.scenario.workload.validator_count).map(check))
        .await
        .into_iter()
        .flatten()
        .collect()
}

/// Which of the final members must have shown a round.
#[derive(Clone, Copy)]
pub enum Coverage {
    Any,
    All,
}

fn get_final_members(session: &Session) -> Vec<usize> {
    let workload = &session.scenario.workload;
    workload.get_committee_processes(workload.last_round + 1)
}

pub async fn wait_for_last_round(session: &Session, coverage: Coverage) {
    let (members, last_round) = (get_final_members(session), session.scenario.workload.last_round);
    let mut receiver = session.shown_rounds.subscribe();
    let wait = receiver.wait_for(|rounds| match coverage {
        Coverage::Any => members.iter().any(|member| rounds[*member] >= last_round),
        Coverage::All => members.iter().all(|member| rounds[*member] >= last_round),
    });
    wait.await.expect("the session holds the sender");
}

/// Reads every record, the balances and a sample of the proofs from every member, then audits the ledger.
pub async fn read_whole_ledger(session: &Session) -> anyhow::Result<()> {
    let members = get_final_members(session);
    join_all(members.iter().map(|&validator| read_records(session, validator))).await;
    join_all(members.iter().map(|&validator| read_balances(session, validator))).await;
    let entries: Vec<_> = {
        let (history, mut ids) = (session.lock_history(), BTreeSet::new());
        let entries = history.entry_lists.iter().flatten();
        entries.filter(|entry| ids.insert(entry.header.compute_id())).cloned().collect()
    };
    try_join_all(members.iter().map(|&validator| read_proofs(session, validator, &entries)))
        .await?;
    let client = session.create_client(None, &session.scenario.consortium.auditor_key);
    let source = Source::Network(client.get_reader().clone());
    let rounds = 1..=session.scenario.workload.last_round;
    let start_time = Instant::now();
    match audit_rounds(Arc::clone(&session.genesis), source, rounds, |_| {}).await {
        Ok(_) => eprintln!("the audit passed after {:.1} s", start_time.elapsed().as_secs_f64()),
        Err(error) => session.lock_history().failures.push(format!("the audit failed: {error}")),
    }
    Ok(())
}

/// Repeats `read` until it succeeds or `end_time` has passed.
async fn retry_read<T, F: Future<Output = Result<T, RequestError>>>(
    end_time: Instant,
    read: impl Fn() -> F,
) -> Result<T, RequestError> {
    loop {
        match read().await {
            Err(_) if Instant::now() < end_time => sleep(RETRY_DELAY).await,
            result => return result,
        }
    }
}

async fn read_records(session: &Session, validator: usize) {
    let (auditor, end_time) = (&session.auditor, Instant::now() + FINAL_READ_TIMEOUT);
    for round in 1..=session.scenario.workload.last_round {
        let read = || {
            session.read_round(auditor, validator, Some(round), ReadScope::Record, Duration::ZERO)
        };
        if let Err(error) = retry_read(end_time, read).await {
            let failure = format!("validator {validator} did not serve round {round}: {error}");
            return session.lock_history().failures.push(failure);
        }
    }
}

async fn read_balances(session: &Session, validator: usize) {
    let endpoint = session.auditor.get_connections().get_endpoint(&session.validators[validator]);
    let result =
        retry_read(Instant::now() + FINAL_READ_TIMEOUT, || endpoint.fetch_balances()).await;
    let mut history = session.lock_history();
    match result {
        Ok(response) => {
            let (round, balances) = (response.final_header.header.round, response.balances);
            history.balance_reads.push(BalancesEvent { validator, round, balances });
        }
        Err(error) => {
            history.failures.push(format!("validator {validator} served no balances: {error}"));
        }
    }
}

async fn read_proofs(session: &Session, validator: usize, entries: &[Entry]) -> anyhow::Result<()> {
    let mut rng = create_rng(session.scenario.workload.seed, "proof samples", validator as u64);
    let endpoint = session.auditor.get_connections().get_endpoint(&session.validators[validator]);
    let last_round = session.scenario.workload.last_round;
    let mut timeout = BackfillTimeout::new(FINAL_READ_TIMEOUT, last_round, entries.len());
    for Entry { header, outcome } in entries.sample(&mut rng, SAMPLED_PROOF_COUNT) {
        let Outcome::Scored { bank, .. } = *outcome else { continue };
        let transaction_id = header.compute_id();
        let fetch = || endpoint.fetch_transaction(header.round, transaction_id);
        let transaction = timeout.retry_read(fetch, || endpoint.fetch_metrics()).await;
        let proof = transaction.map(|transaction| transaction.proof);
        let model = session.scenario.train_model(bank as usize, 0)?;
        session.lock_history().stored_proofs.push(StoredProofEvent {
            validator,
            transaction_id,
            proof_hash: proof.as_deref().map(|proof| compute_hash(Domain::Proof, proof)),
            contains_secret: proof.is_some_and(|proof| contains_secret(&proof, &model)),
        });
    }
    Ok(())
}

fn contains_secret(bytes: &[u8], model: &PrivateModel) -> bool {
    let weights: Vec<u8> = match &model.model {
        Model::Network(network) => {
            network.get_layers()[0].weights.iter().map(|weight| *weight as u8).collect()
        }
        Model::Forest(forest) => forest
            .get_trees()
            .iter()
            .flat_map(Tree::iter_leaf_values)
            .flat_map(i32::to_le_bytes)
            .collect(),
    };
    let patterns = [weights.get(..WEIGHT_PATTERN_LENGTH), Some(&model.blinding_seed[..])];
    patterns
        .into_iter()
        .flatten()
        .any(|pattern| bytes.windows(pattern.len()).any(|window| window == pattern))
}
