//! The calls that a bank's agent makes besides its submission.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use zkpot_client::{Submitter, wait_for_start_time};
use zkpot_ledger::{Header, Round};

use super::{Session, get_first_event_offset_us};
use crate::clock::get_duration_until;
use crate::network::{ByteCounter, WriteTimes};
use crate::workload::{Connections, Workload};

/// The agent repeats a failed step after this time.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The time from the last agent's start until the workload's first event.
const START_LEAD_US: i64 = 3_000_000;

/// What an independent bank or a processor keeps from round to round, until its key is replaced.
#[derive(Clone)]
pub struct Agent {
    pub client: Submitter,
    /// It counts all that the bank receives, except holdouts.
    pub counter: ByteCounter,
    pub write_times: WriteTimes,
}

impl Agent {
    /// Does what the agent does when `round` has opened.
    async fn start_round(&self, workload: &Workload, round: Round) {
        if workload.connections == Connections::Connected {
            self.client.open_connections(round);
        }
        if has_reads(workload) {
            while !self.client.get_reader().synchronize().await.is_ok_and(|read| read.has_quorum())
            {
                sleep(RETRY_DELAY).await;
            }
            self.client.get_reader().get_connections().close_idle_connections();
        }
    }

    /// Reads the result of a saved transaction, from its round's deadline on.
    pub async fn read_result(&self, header: &Header) -> anyhow::Result<()> {
        let entry = self.client.get_reader().wait_for_result(header).await?;
        self.client.get_reader().get_connections().close_idle_connections();
        anyhow::ensure!(entry.is_some(), "the record lacks the transaction");
        Ok(())
    }
}

fn has_reads(workload: &Workload) -> bool {
    workload.should_read_results() || workload.holdout.is_some()
}

/// Returns the number of banks that have work at the start of a round.
pub fn get_agent_count(workload: &Workload) -> usize {
    match (workload.holdout, workload.connections) {
        (Some(_), _) => workload.bank_count,
        (None, Connections::New) if !has_reads(workload) => 0,
        (None, _) => workload.get_submitting_bank_count(),
    }
}

/// Returns the offsets from the opening of round 1 between which the agents start, if there are any.
pub fn get_start_offsets_us(workload: &Workload) -> Option<Range<i64>> {
    // Connections that do not last must not all be open at once.
    let interval_us = match workload.connections {
        Connections::Connected => 1_000,
        Connections::New => 5_000,
    };
    let end_us = get_first_event_offset_us(workload) - START_LEAD_US;
    let offsets_us = end_us - interval_us * get_agent_count(workload) as i64..end_us;
    Some(offsets_us).filter(|offsets_us| !offsets_us.is_empty())
}

/// Has each agent of this load generator start each round. Dropping the result stops them.
pub fn spawn_agents(session: &Arc<Session>) -> JoinSet<()> {
    let workload = &session.scenario.workload;
    let Some(offsets_us) = get_start_offsets_us(workload) else { return JoinSet::new() };
    let banks =
        session.shard.iterate_agent_banks(&session.scenario.topology, get_agent_count(workload));
    let draw_start_us = || session.get_time_us(rand::random_range(offsets_us.clone()));
    banks.map(|bank| run_agent(Arc::clone(session), bank, draw_start_us())).collect()
}

async fn run_agent(session: Arc<Session>, bank: usize, start_us: u64) {
    let workload = &session.scenario.workload;
    sleep(get_duration_until(start_us)).await;
    // The start of the round after the last one coincides with the last results.
    for round in 1..=workload.last_round + Round::from(workload.should_read_results()) {
        let agent = session.get_agent(bank, round);
        if workload.holdout.is_some_and(|holdout| !holdout.has_submissions(round - 1)) {
            // The previous round has no result, whose read would have ended the count of its bytes.
            agent.counter.take_count();
        }
        if round > 1 {
            wait_for_start_time(agent.client.get_reader()).await;
        }
        let remaining_time = get_duration_until(session.get_round_time_us(round, 0.0));
        let _ = timeout(remaining_time, agent.start_round(workload, round)).await;
        session.sleep_until(round, 0.0).await;
    }
}

/// Repeats `step` until it succeeds, as the agent does, and counts the failures.
pub async fn retry_step<F: Future<Output = anyhow::Result<()>>>(
    failure_count: &mut usize,
    step: impl Fn() -> F,
) {
    while step().await.is_err() {
        *failure_count += 1;
        sleep(RETRY_DELAY).await;
    }
}
