//! A run whose requests come from several load generators, each of which sends for some banks.
//!
//! Generator 0 also observes the validators. The others only send, and deliver their results to
//! generator 0, so that one checker sees the whole history.

use std::sync::Arc;

use anyhow::{anyhow, ensure};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use zkpot_history::SubmissionEvent;

use super::collector::Collector;
use super::transfers::get_result_timeout_us;
use super::{LoadRecord, Session, check_start_time, load, observer};
use crate::clock::{SECOND_US, get_duration_until};
use crate::requests::Request;
use crate::topology::Topology;

/// The time that a generator needs to deliver its results, after its last read has timed out.
const DELIVERY_MARGIN_US: u64 = 30 * SECOND_US;

/// What a generator other than 0 sent and received.
#[derive(Serialize, Deserialize)]
pub struct ShardRecord {
    submissions: Vec<SubmissionEvent>,
    load: LoadRecord,
}

/// One of the load generators of a run.
#[derive(Clone, Copy)]
pub struct Shard {
    pub index: usize,
    pub count: usize,
}

impl Shard {
    /// Returns the index of the generator that sends for `bank`. The processors take the last
    /// generators. If those are too few, only the leading processors with at least an equal share of the banks
    /// keep one to themselves.
    pub fn find_generator(self, topology: &Topology, bank: usize) -> usize {
        let shares = &topology.processor_shares;
        let is_dedicated =
            |share: &&f64| self.count > shares.len() || **share * self.count as f64 >= 1.0;
        let dedicated_count = shares.iter().take_while(is_dedicated).count().min(self.count - 1);
        let shared_count = self.count - dedicated_count;
        match topology.get_site(Some(bank)).processor {
            Some(processor) if processor < dedicated_count => self.count - 1 - processor,
            Some(processor) => shared_count - 1 - (processor - dedicated_count) % shared_count,
            None => bank % shared_count,
        }
    }

    /// Iterates over this generator's agents for the first `bank_count` banks.
    pub fn iterate_agent_banks(
        self,
        topology: &Topology,
        bank_count: usize,
    ) -> impl Iterator<Item = usize> {
        let banks = topology.iterate_agent_banks(bank_count);
        banks.filter(move |bank| self.find_generator(topology, *bank) == self.index)
    }
}

/// Sends the requests of a generator other than 0.
pub async fn run_shard(
    session: &Arc<Session>,
    requests: Vec<Request>,
) -> anyhow::Result<ShardRecord> {
    check_start_time(session)?;
    tokio::spawn(observer::follow_configurations(Arc::clone(session)));
    let load = load::generate_load(session, requests).await?;
    Ok(ShardRecord { submissions: std::mem::take(&mut session.lock_history().submissions), load })
}

/// Returns the bytes that tell generator 0 what this generator did, or why it failed.
pub fn encode_shard(result: &anyhow::Result<ShardRecord>) -> Vec<u8> {
    let result = result.as_ref().map_err(|error| format!("{error:#}"));
    serde_json::to_vec(&result).expect("the keys are scalars")
}

fn decode_shard(bytes: &[u8], bank_count: usize) -> anyhow::Result<ShardRecord> {
    let record: ShardRecord =
        serde_json::from_slice::<Result<_, String>>(bytes)?.map_err(|e| anyhow!(e))?;
    let is_consistent = record.load.measurements.iter().all(|measurement| {
        measurement.submission_index.is_none_or(|index| index < record.submissions.len())
            && (measurement.phases.is_none() || measurement.request.bank < bank_count)
    });
    ensure!(is_consistent, "a measurement names an unknown bank or submission");
    Ok(record)
}

/// Waits for the other generators, and adds their results to the history and to generator 0's `load`.
/// The run continues without those that are missing, and fails in the end.
pub async fn merge_shards(session: &Session, collector: &Collector, load: &mut LoadRecord) {
    let timeout = get_duration_until(get_result_timeout_us(session) + DELIVERY_MARGIN_US);
    let results = collector.collect_results(timeout).await.into_par_iter();
    let bank_count = session.scenario.workload.bank_count;
    let records: Vec<_> = results.map(|bytes| decode_shard(&bytes?, bank_count)).collect();
    let mut history = session.lock_history();
    for (index, record) in (1..).zip(records) {
        match record {
            Ok(ShardRecord { submissions, load: other }) => {
                load.append_record(other, history.submissions.len());
                history.submissions.extend(submissions);
            }
            Err(error) => {
                load.generator_errors.push(format!("generator {index} has no results: {error:#}"));
            }
        }
    }
    load.measurements.sort_by_key(|measurement| measurement.scheduled_us);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::tests::parse_workload;

    #[test]
    fn gives_each_processor_one_agent_on_a_generator_of_its_own() {
        let workload = parse_workload("processors = [{ share = 0.4, count = 2 }]").unwrap();
        let topology = Topology::new(&workload).unwrap();
        let count_agents = |index, count| {
            Shard { index, count }.iterate_agent_banks(&topology, workload.bank_count).count()
        };
        assert_eq!([0, 1, 2].map(|index| count_agents(index, 3)), [60, 1, 1]);
        assert_eq!((count_agents(0, 1), count_agents(0, 2) + count_agents(1, 2)), (62, 62));
    }

    #[test]
    fn gives_only_large_processors_a_generator_of_their_own_if_there_are_too_few() {
        let keys = "processors = [{ share = 0.42 }, { share = 0.38, count = 19 }]";
        let topology = Topology::new(&parse_workload(keys).unwrap()).unwrap();
        let count_agents =
            |index| Shard { index, count: 5 }.iterate_agent_banks(&topology, 100).count();
        let counts = [0, 1, 2, 3, 4].map(count_agents);
        assert_eq!((counts[4], counts.iter().sum::<usize>()), (1, 40));
        assert!(counts[..4].iter().all(|count| *count >= 4), "{counts:?}");
    }
}
