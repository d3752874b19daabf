//! Each agent's download of the holdouts, and of the table that its proof opens.

use std::sync::Arc;
use std::thread::available_parallelism;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, watch};
use zkpot_client::{is_table_downloaded, obtain_table, wait_for_download_time};
use zkpot_ledger::{BenchmarkDigest, Round};
use zkpot_proof::{Prover, TableKind};

use super::Session;
use super::transfers::{Transfer, measure_transfer};
use crate::network::ByteCounter;
use crate::scenario::Scenario;

/// One agent's download of one holdout.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Download {
    pub rows: Transfer,
    pub table: Transfer,
}

/// Has each agent of this load generator download each holdout, until its first round's deadline.
pub async fn download_holdouts(session: &Arc<Session>) -> anyhow::Result<Vec<Download>> {
    let Scenario { topology, workload, holdouts, .. } = &*session.scenario;
    let banks = Vec::from_iter(session.shard.iterate_agent_banks(topology, workload.bank_count));
    let mut tasks = Vec::new();
    for &round in holdouts.keys() {
        let queue = Arc::new(TableQueue {
            missing_row_count: watch::Sender::new(banks.len()),
            permits: Semaphore::new(available_parallelism()?.get()),
        });
        tasks.extend(banks.iter().map(|&bank| {
            tokio::spawn(download_holdout(Arc::clone(session), bank, round, Arc::clone(&queue)))
        }));
    }
    try_join_all(tasks).await?.into_iter().collect()
}

/// Returns the prover with the rows and the table that `bank` has downloaded for `round`, if that round
/// has a holdout and the download has succeeded.
pub async fn wait_for_prover(session: &Session, bank: usize, round: Round) -> Option<Prover> {
    let (&first_round, _) = session.scenario.holdouts.range(..=round).next_back()?;
    let key = (session.scenario.topology.get_agent_bank(bank), first_round);
    let mut provers = session.downloaded_provers.subscribe();
    provers.wait_for(|provers| provers.contains_key(&key)).await.ok()?[&key].clone()
}

/// Real banks have cores of their own. So the tables of the banks that do not prove wait for all rows of
/// this generator, and then for a core.
struct TableQueue {
    /// The agents that are still downloading their rows.
    missing_row_count: watch::Sender<usize>,
    permits: Semaphore,
}

async fn download_holdout(
    session: Arc<Session>,
    bank: usize,
    round: Round,
    queue: Arc<TableQueue>,
) -> anyhow::Result<Download> {
    let Scenario { topology, workload, holdouts, .. } = &*session.scenario;
    let is_proving = (0..workload.proving_bank_count).any(|b| topology.get_agent_bank(b) == bank);
    let (counter, deadline_us) = (ByteCounter::default(), session.get_round_time_us(round, 0.0));
    let downloaded = std::sync::OnceLock::new();
    let download_rows = || async {
        session.sleep_until(round - 2, 0.0).await;
        let client = session.get_agent(bank, round - 1).client;
        wait_for_download_time(client.get_reader(), round).await?;
        client.get_reader().get_connections().close_idle_connections();
        // A download opens its own connections, so another client can count its bytes.
        let client = session.create_bank_client(bank, &counter);
        let digest = BenchmarkDigest(holdouts[&round].get_digest());
        let benchmark = client.get_reader().fetch_benchmark(digest).await?;
        if is_proving {
            downloaded.get_or_init(|| Arc::new(benchmark));
        }
        Ok(())
    };
    let rows = measure_transfer(round, deadline_us, &counter, download_rows).await;
    queue.missing_row_count.send_modify(|count| *count -= 1);

    let _permit = if is_proving {
        None
    } else {
        queue.missing_row_count.subscribe().wait_for(|count| *count == 0).await.map(drop)?;
        Some(queue.permits.acquire().await?)
    };
    // The other banks share the generator's copy, which has the same digest.
    let benchmark = downloaded.get().unwrap_or(&holdouts[&round]);
    let model_kind = &workload.models[session.scenario.get_model_index(bank)].kind;
    let kind = TableKind::from_shape(&model_kind.to_shape(workload.feature_count)?);
    let prover = Prover::new(Arc::clone(benchmark));
    let download_table = || async {
        let client = session.create_bank_client(bank, &counter);
        let table = obtain_table(client.get_reader(), benchmark, kind).await?;
        Ok(prover.insert_table(Arc::new(table))?)
    };
    let table = match is_proving || is_table_downloaded(benchmark) {
        true => measure_transfer(round, deadline_us, &counter, download_table).await,
        false => Transfer { received_length: 0, failure_count: 0, ..rows },
    };
    if is_proving {
        let prover = downloaded.get().and(table.end_us).map(|_| prover);
        session
            .downloaded_provers
            .send_modify(|provers| drop(provers.insert((bank, round), prover)));
    }
    Ok(Download { rows, table })
}
