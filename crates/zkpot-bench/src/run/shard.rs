//! A run whose requests come from several load generators, each of which sends for some banks.
//!
//! Generator 0 also observes the validators. The others only send, and leave their results in a
//! file that generator 0 adds to its own, so that one checker sees the whole history.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use zkpot_files::{Access, IfExists, write_atomically};
use zkpot_history::SubmissionEvent;
use zkpot_ledger::ConfigurationHash;

use super::{LoadRecord, RunRecord, Session, check_start_time, load, observer};
use crate::requests::Request;

const VERSION: u32 = 3;
const FILE_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// What a generator other than 0 sent and received.
#[derive(Serialize, Deserialize)]
struct ShardRecord {
    /// The format version, the genesis and the generator count.
    identity: (u32, ConfigurationHash, usize),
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
    /// Iterates over this generator's banks among the first `bank_count`.
    pub fn iterate_banks(self, bank_count: usize) -> impl Iterator<Item = usize> {
        (self.index..bank_count).step_by(self.count)
    }
}

/// Sends the requests of a generator other than 0, and writes its file into `directory`.
pub async fn run_shard(
    session: &Arc<Session>,
    requests: Vec<Request>,
    directory: &Path,
) -> anyhow::Result<()> {
    check_start_time(session)?;
    tokio::spawn(observer::follow_configurations(Arc::clone(session)));
    let load = load::generate_load(session, requests).await?;
    let submissions = session.lock_history().submissions.clone();
    let identity = (VERSION, session.genesis.get_hash(), session.shard.count);
    let bytes = serde_json::to_vec(&ShardRecord { identity, submissions, load })?;
    let path = directory.join(get_file_name(session.shard.index));
    Ok(write_atomically(&path, &bytes, Access::Public, IfExists::Replace)?)
}

/// Waits for the file of each other generator in `directory`, and adds it to generator 0's `record`.
pub fn merge_shards(record: &mut RunRecord, count: usize, directory: &Path) -> anyhow::Result<()> {
    let expected = (VERSION, record.history.genesis.get_hash(), count);
    for path in (1..count).map(|index| directory.join(get_file_name(index))) {
        let start_time = Instant::now();
        while !path.exists() && start_time.elapsed() < FILE_TIMEOUT {
            thread::sleep(POLL_INTERVAL);
        }
        let read_file = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        let ShardRecord { identity, submissions, mut load } =
            read_file().with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(
            identity == expected,
            "{} is of run {identity:?}, expected {expected:?}",
            path.display()
        );
        let offset = record.history.submissions.len();
        let indexes = load.measurements.iter_mut().flat_map(|entry| &mut entry.submission_index);
        indexes.for_each(|index| *index += offset);
        record.history.submissions.extend(submissions);
        record.load.measurements.extend(load.measurements);
        record.load.downloads.extend(load.downloads);
        record.load.flood_connection_count += load.flood_connection_count;
        record.load.generator_usages.extend(load.generator_usages);
        record.load.generator_errors.extend(load.generator_errors);
    }
    record.load.measurements.sort_by_key(|measurement| measurement.scheduled_us);
    Ok(())
}

fn get_file_name(index: usize) -> String {
    format!("generator-{index}.json")
}
