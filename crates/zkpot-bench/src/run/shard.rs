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

use super::{Measurement, RunRecord, Session, check_start_time, load};
use crate::requests::Request;

const VERSION: u32 = 1;
const FILE_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// What a generator other than 0 sent and received.
#[derive(Serialize, Deserialize)]
struct ShardRecord {
    /// The format version, the genesis and the generator count.
    identity: (u32, ConfigurationHash, usize),
    submissions: Vec<SubmissionEvent>,
    measurements: Vec<Measurement>,
}

/// One of the load generators of a run.
#[derive(Clone, Copy)]
pub struct Shard<'a> {
    pub index: usize,
    pub count: usize,
    /// Holds `generator-INDEX.json` for each generator but 0.
    pub directory: &'a Path,
}

impl Shard<'_> {
    /// Sends the requests of a generator other than 0, and writes its file.
    pub async fn send_requests(
        self,
        session: &Arc<Session>,
        requests: Vec<Request>,
    ) -> anyhow::Result<()> {
        check_start_time(session, &requests)?;
        let measurements = load::send_requests(session, requests).await?;
        let submissions = session.lock_history().submissions.clone();
        let identity = (VERSION, session.genesis.get_hash(), self.count);
        let bytes = serde_json::to_vec(&ShardRecord { identity, submissions, measurements })?;
        let path = self.directory.join(get_file_name(self.index));
        Ok(write_atomically(&path, &bytes, Access::Public, IfExists::Replace)?)
    }

    /// Waits for the file of each other generator, and adds it to generator 0's `record`.
    pub fn merge_files(self, record: &mut RunRecord) -> anyhow::Result<()> {
        let expected = (VERSION, record.history.genesis.get_hash(), self.count);
        for path in (1..self.count).map(|index| self.directory.join(get_file_name(index))) {
            let start_time = Instant::now();
            while !path.exists() && start_time.elapsed() < FILE_TIMEOUT {
                thread::sleep(POLL_INTERVAL);
            }
            let read_file = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
            let ShardRecord { identity, submissions, mut measurements } =
                read_file().with_context(|| format!("cannot read {}", path.display()))?;
            ensure!(
                identity == expected,
                "{} is of run {identity:?}, expected {expected:?}",
                path.display()
            );
            let offset = record.history.submissions.len();
            let indexes = measurements.iter_mut().flat_map(|entry| &mut entry.submission_index);
            indexes.for_each(|index| *index += offset);
            record.history.submissions.extend(submissions);
            record.measurements.extend(measurements);
        }
        record.measurements.sort_by_key(|measurement| measurement.scheduled_us);
        Ok(())
    }
}

fn get_file_name(index: usize) -> String {
    format!("generator-{index}.json")
}
