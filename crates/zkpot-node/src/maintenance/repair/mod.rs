//! Finds damage in the data directory and repairs it, on one thread of low priority.
//!
//! A failed read names a round, which is repaired at once. The *scrub* reads all history slowly, to
//! find the damage that nobody reads. Any damage starts a scrub, because it rarely affects only one
//! round. See `journal/self-repair.md`.

mod benchmark_scan;
mod benchmark_scrub;
mod history;
mod past_benchmarks;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use zkpot_ledger::{BenchmarkDigest, Configuration, RecordHash, Round};
use zkpot_storage::{IdentityFile, Repair, Store};
use zkpot_transport::Transport;

use self::benchmark_scan::BenchmarkScan;
use crate::benchmarks::BenchmarkStore;
use crate::intake::inbox::Inbox;
use crate::maintenance::archive::ArchiveReader;
use crate::maintenance::deadline_pause::find_deadline_pause;
use crate::maintenance::mailbox::Mailbox;
use crate::maintenance::peer_requests::FetcherPool;
use crate::maintenance::states::PeriodStates;
use crate::metrics::Metrics;
use crate::process::supervisor::Supervisor;
use crate::process::threads::{BACKGROUND_NICENESS, lower_thread_priority};
use crate::storage_service::{RepairWriter, report_damage};
use crate::verification::WorkerPool;
use crate::view::ReplicaView;
use crate::{NodeError, StorageError};

/// How often the open rounds' data is checked, unless the scrub interval is shorter.
const HEAD_INTERVAL: Duration = Duration::from_secs(60);
/// That check reads this many scheduled benchmarks, and one of the later ones in turn.
const HEAD_BENCHMARK_COUNT: usize = 4;
/// How often failed reads are collected, and failed repairs are repeated at first.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(30);
const SCRUB_BYTES_PER_SECOND: f64 = (8 << 20) as f64;

/// What a repairer is built from.
pub(crate) struct RepairSettings {
    pub scrub_interval: Duration,
    pub store: Arc<Store>,
    pub writer: RepairWriter,
    pub archive: Arc<ArchiveReader>,
    pub states: Arc<PeriodStates>,
    pub identity_file: IdentityFile,
    pub benchmarks: Arc<BenchmarkStore>,
    pub transport: Transport,
    pub mailbox: Arc<Mailbox>,
    pub view: Arc<ReplicaView>,
    pub workers: WorkerPool,
    pub inbox: Inbox,
    pub metrics: Arc<Metrics>,
}

struct Repairer {
    settings: RepairSettings,
    /// The rounds to check before the scrub continues. An open one waits for its record.
    suspected_rounds: BTreeSet<Round>,
    /// When those are checked next, and the interval after that.
    retry: (Instant, Duration),
    next_head_time: Instant,
    next_scrub_time: Instant,
    /// The last scrubbed round. A scrub wraps around, so that restarts do not favour any rounds.
    scrubbed_round: Round,
    /// Where the current scrub wraps around: the last round that was final at its start.
    last_scrub_round: Round,
    /// The rounds that the current scrub has left.
    remaining_round_count: Round,
    /// The stored benchmarks that the current scrub has left, or `None` until it has listed them.
    unscrubbed_benchmarks: Option<Vec<BenchmarkDigest>>,
    /// Those that it has found intact.
    scrubbed_benchmarks: BTreeSet<BenchmarkDigest>,
    benchmark_scan: BenchmarkScan,
    /// The configuration of that scan's last round.
    scanned_configuration: Option<Arc<Configuration>>,
    /// The result of that scan from which the next start continues.
    stored_complete_round: Round,
    next_benchmark_scan_time: Instant,
    /// Whether a checkpoint has been written since the open rounds were last checked.
    has_checkpoint: bool,
    /// The hashes of damaged records.
    record_hashes: BTreeMap<Round, RecordHash>,
    fetchers: FetcherPool<()>,
    later_benchmark_index: usize,
    /// The last result of [`ArchiveReader::get_damage_count`].
    shard_damage_count: u64,
    /// Whether a damaged state or benchmark requires a scrub after the current one.
    has_file_damage: bool,
    /// Whether a read has failed for lack of a resource since the scrub began its current round.
    has_transient_failure: bool,
}

/// Starts the thread, which runs until [`Mailbox::request_stop`].
pub(crate) fn start_repairer(
    settings: RepairSettings,
    supervisor: &Supervisor,
) -> Result<(), NodeError> {
    let first_check_time = Instant::now() + settings.scrub_interval.min(HEAD_INTERVAL);
    let complete_round =
        settings.benchmarks.load_complete_round().min(settings.store.get_backfilled_round());
    settings.benchmarks.set_round_limits(Some(complete_round), Some(complete_round));
    let mut repairer = Repairer {
        suspected_rounds: BTreeSet::new(),
        retry: (Instant::now(), POLL_INTERVAL),
        next_head_time: first_check_time,
        next_scrub_time: first_check_time,
        scrubbed_round: rand::random_range(0..=settings.store.get_last_record().0),
        last_scrub_round: 0,
        remaining_round_count: 0,
        unscrubbed_benchmarks: Some(Vec::new()),
        scrubbed_benchmarks: BTreeSet::new(),
        benchmark_scan: BenchmarkScan::new(complete_round),
        scanned_configuration: None,
        stored_complete_round: complete_round,
        next_benchmark_scan_time: Instant::now(),
        has_checkpoint: false,
        record_hashes: BTreeMap::new(),
        fetchers: FetcherPool::new(settings.transport.get_public_key()),
        later_benchmark_index: 0,
        shard_damage_count: 0,
        has_file_damage: false,
        has_transient_failure: false,
        settings,
    };
    repairer.benchmark_scan.public_query_count = Some(0);
    repairer.benchmark_scan.public_round_limit = Some(complete_round);
    supervisor.spawn_thread("storage-repair", move || {
        lower_thread_priority(BACKGROUND_NICENESS);
        let mut pause = Duration::ZERO;
        while repairer.mailbox.sleep_for(pause).is_some() {
            pause = match repairer.run_step() {
                Err(_) if repairer.mailbox.is_stopped() => break,
                Err(StorageError::DamagedIndex(_)) => POLL_INTERVAL,
                Err(error) if error.is_transient() => {
                    repairer.report_failure(&error);
                    POLL_INTERVAL
                }
                result => result?,
            };
        }
        Ok(())
    })
}

impl Repairer {
    /// Does the most urgent work, and returns the pause after it.
    fn run_step(&mut self) -> Result<Duration, StorageError> {
        self.store.verify_suspected_index(|| !self.mailbox.is_stopped())?;
        if self.store.is_index_damaged() {
            tracing::warn!("the index is damaged; rebuilding it from the log");
            self.store.rebuild_index(|| !self.mailbox.is_stopped())?;
            self.metrics.repairs.inc();
            tracing::info!("rebuilt the index");
            self.workers.retry_confirmations();
            self.archive.request_scrub();
            self.start_scrub();
        }
        if self.store.take_transient_failure() | self.benchmarks.take_transient_failure() {
            self.workers.retry_confirmations();
        }
        let file_damage_count =
            self.benchmarks.take_damage_count() + self.states.take_damage_count();
        self.metrics
            .storage_read_errors
            .inc_by(file_damage_count + self.store.take_replay_damage_count());
        // Each read of a missing file counts, so restarting a scrub could keep it from ending.
        self.has_file_damage |= file_damage_count > 0;
        if !self.is_scrubbing() && std::mem::take(&mut self.has_file_damage) {
            self.next_head_time = Instant::now();
            self.archive.request_scrub();
            self.start_scrub();
        }
        let damaged_rounds = self.store.take_damaged_rounds();
        if !damaged_rounds.is_subset(&self.suspected_rounds) {
            self.suspected_rounds.extend(damaged_rounds);
            self.retry = (Instant::now(), POLL_INTERVAL);
            self.next_head_time = Instant::now();
            self.archive.request_scrub();
            self.start_scrub();
        }
        let damage_count = self.archive.get_damage_count();
        if damage_count > std::mem::replace(&mut self.shard_damage_count, damage_count) {
            self.start_scrub();
        }
        if Instant::now() >= self.retry.0 {
            self.repair_suspected_rounds();
        }
        if let Some(pause) = find_deadline_pause(&self.store, &self.inbox) {
            return Ok(POLL_INTERVAL.min(pause));
        }
        if Instant::now() >= self.next_head_time {
            self.repair_head()?;
        }
        if Instant::now() >= self.next_benchmark_scan_time {
            self.next_benchmark_scan_time = Instant::now() + POLL_INTERVAL;
            self.query_past_benchmarks();
        }
        if !self.is_scrubbing() && Instant::now() >= self.next_scrub_time {
            self.start_scrub();
        }
        if !self.is_scrubbing() {
            return Ok(POLL_INTERVAL);
        }
        let lengths = [self.scrub_next_benchmark(), self.scrub_next_round()];
        if !self.is_scrubbing() {
            self.metrics.scrubs.inc();
        }
        let pause = lengths.iter().flatten().sum::<u64>() as f64 / SCRUB_BYTES_PER_SECOND;
        let min_pause = if lengths.contains(&None) { POLL_INTERVAL } else { Duration::ZERO };
        Ok(Duration::from_secs_f64(pause).max(min_pause))
    }

    fn is_scrubbing(&self) -> bool {
        self.remaining_round_count > 0
            || self.unscrubbed_benchmarks.as_ref().is_none_or(|digests| !digests.is_empty())
    }

    fn start_scrub(&mut self) {
        self.next_scrub_time = Instant::now() + self.scrub_interval;
        self.benchmark_scan.is_restart_due = true;
        self.benchmark_scan.public_query_count.get_or_insert(0);
        self.last_scrub_round = self.store.get_last_record().0;
        (self.remaining_round_count, self.unscrubbed_benchmarks) = (self.last_scrub_round, None);
        self.scrubbed_benchmarks.clear();
    }

    fn report_failure(&mut self, error: &StorageError) {
        // The scrub passes a round that has timed out, which is then suspected until a read succeeds.
        self.has_transient_failure |= error.is_transient() && !error.is_timeout();
        report_damage(error, &self.metrics);
    }

    /// Returns the number of bytes that were read, or `None` if the round must be read again.
    fn scrub_next_round(&mut self) -> Option<u64> {
        if self.remaining_round_count == 0 {
            return Some(0);
        }
        let round = self.scrubbed_round % self.last_scrub_round + 1;
        self.has_transient_failure = false;
        let length = self.check_round(round);
        if length.is_none() && self.has_transient_failure {
            return None;
        }
        self.scrubbed_round = round;
        if length.is_none() && self.suspected_rounds.insert(self.scrubbed_round) {
            self.metrics.damaged_rounds.inc();
        }
        self.remaining_round_count -= 1;
        Some(length.unwrap_or(0))
    }

    fn repair_suspected_rounds(&mut self) {
        let (last_round, _) = self.store.get_last_record();
        let rounds: Vec<_> = self.suspected_rounds.range(..=last_round).copied().collect();
        let mut damaged_count = rounds.len() as i64;
        for round in rounds {
            self.metrics.damaged_rounds.set(damaged_count);
            if self.mailbox.is_stopped() || self.store.is_index_damaged() {
                return;
            }
            let is_backfilled = round <= self.store.get_backfilled_round();
            if self.check_round(round).is_some() {
                damaged_count -= 1;
                // Until then, the replica may count a lost transaction as stored.
                if is_backfilled {
                    self.suspected_rounds.remove(&round);
                }
            }
        }
        self.metrics.damaged_rounds.set(damaged_count);
        let interval = if damaged_count == 0 { POLL_INTERVAL } else { self.retry.1 };
        self.retry = (Instant::now() + interval, MAX_RETRY_INTERVAL.min(2 * interval));
    }

    /// Repairs `round` and checks its benchmark and state. Returns the bytes read, unless damage remains.
    fn check_round(&mut self, round: Round) -> Option<u64> {
        if !self.store.has_record(round) {
            // The replica is fetching it.
            return Some(0);
        }
        let (record, length) = match self.store.is_packed(round) {
            true => self.check_packed_round(round)?,
            false => self.repair_round(round)?,
        };
        self.store.record_repair(round);
        let state = self.states.read_state(round);
        let length = length + state.map_or(0, |file| file.encoding.len() as u64);
        let has_proof = record.entries.iter().any(|entry| entry.header.get_submission().is_some());
        let digest = record.header.benchmark.map(|benchmark| benchmark.digest);
        let is_public = record.header.benchmark.is_some_and(|b| b.get_cutoff_round().is_none());
        // Shards replace a holdout, but never a public benchmark.
        let is_stored = has_proof
            && match is_public {
                true => round <= self.store.get_backfilled_round(),
                false => self.store.is_backfilled(round) && !self.store.is_packed(round),
            };
        let Some(digest) = digest.filter(|d| is_stored && !self.scrubbed_benchmarks.contains(d))
        else {
            return Some(length);
        };
        if round <= self.store.get_skipped_round() && !self.benchmarks.contains_benchmark(digest) {
            // No backfill has fetched it, so its absence is no failed read.
            self.benchmarks.require_benchmark(digest, round);
        }
        let result = self.benchmarks.verify_file(digest);
        let benchmark_length = result.inspect_err(|error| self.report_failure(error)).ok()?;
        let benchmark_length = benchmark_length.or_else(|| {
            // Peers with a shorter retention time have only shards. A public benchmark has them too
            // if it was a holdout in another round.
            self.archive.repair_holdout(digest)?;
            self.metrics.repairs.inc();
            Some(0)
        })?;
        self.scrubbed_benchmarks.insert(digest);
        Some(length + benchmark_length)
    }

    /// Checks what a start reads: the identity, the journal, the log after the index's snapshot, and
    /// the next benchmarks with their tables.
    fn repair_head(&mut self) -> Result<(), StorageError> {
        self.next_head_time = Instant::now() + self.scrub_interval.min(HEAD_INTERVAL);
        self.has_checkpoint = false;
        if self.skip_timeout(self.identity_file.repair_file())? {
            tracing::warn!("repaired the identity file");
            self.metrics.repairs.inc();
        }
        self.skip_timeout(self.benchmarks.fetch_deleted_files())?;
        let digests = self.benchmarks.list_scheduled();
        let (next, later) = digests.split_at(digests.len().min(HEAD_BENCHMARK_COUNT));
        self.later_benchmark_index = (self.later_benchmark_index + 1) % later.len().max(1);
        for digest in next.iter().chain(later.get(self.later_benchmark_index)) {
            self.skip_timeout(self.benchmarks.verify_file(*digest))?;
        }
        if self.benchmarks.repair_open_tables() {
            self.metrics.storage_read_errors.inc();
            self.metrics.repairs.inc();
        }
        match self.store.is_head_intact() {
            Ok(true) => {}
            Ok(false) => {
                self.write_checkpoint();
                self.store.update_index()?;
            }
            Err(error) => report_damage(&error, &self.metrics),
        }
        Ok(())
    }

    /// Reports a timeout and returns the default for it, so that one file delays no other check.
    fn skip_timeout<T: Default>(
        &self,
        result: Result<T, impl Into<StorageError>>,
    ) -> Result<T, StorageError> {
        match result.map_err(Into::into) {
            Err(error) if error.is_timeout() => {
                report_damage(&error, &self.metrics);
                Ok(T::default())
            }
            result => result,
        }
    }

    /// A checkpoint precedes the repairs, so that a replay passes the damage before it reaches them.
    fn commit_repair(&mut self, repair: Repair) -> Option<()> {
        if !self.has_checkpoint {
            self.write_checkpoint();
        }
        self.writer.commit_repair(repair).inspect(|()| self.workers.retry_confirmations())
    }

    fn write_checkpoint(&mut self) {
        self.has_checkpoint = self.writer.commit_repair(Repair::ReplayCheckpoint).is_some();
        self.metrics.repairs.inc();
    }
}

impl std::ops::Deref for Repairer {
    type Target = RepairSettings;

    fn deref(&self) -> &RepairSettings {
        &self.settings
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::maintenance::deadline_pause::compute_pause;

    #[test]
    fn a_pause_ends_between_the_margins_of_two_deadlines() {
        for time_ms in 901..1_100 {
            let pause = POLL_INTERVAL.min(compute_pause(time_ms, 1_000, 1_000).unwrap());
            for deadline_ms in [1_000, 2_000] {
                assert_eq!(
                    compute_pause(time_ms + pause.as_millis() as u64, deadline_ms, 1_000),
                    None
                );
            }
        }
    }
}
