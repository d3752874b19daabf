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

/// The time that a generator needs to deliver its results, after its last read has timed out.
const DELIVERY_MARGIN_US: u64 = 30 * SECOND_US;

/// What a generator other than 0 sent and received.
#[derive(Serialize, Deserialize)]
pub struct ShardRecord {
    submissions: Vec<SubmissionEvent>,
    load: LoadRecord,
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
