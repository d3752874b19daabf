//! The background job: query the shard availability, delete what it permits, and write what it finds missing.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use zkpot_api::HistoryStatus;
use zkpot_archive::{ShardAvailability, ShardId};
use zkpot_consensus::Event;
use zkpot_ledger::{
    BenchmarkDigest, Configuration, MAX_PERIOD_ROUND_COUNT, Period, PublicKey, Round,
};
use zkpot_storage::{PACK_NAME, PruningHost, Repair};

use super::margin::{RunningPass, build_margin};
use super::readback::ReadbackState;
use super::retired::ValidatorHistory;
use super::{Archive, Pacer};
use crate::maintenance::deadline_pause::find_deadline_pause;
use crate::process::supervisor::Supervisor;
use crate::process::threads::{BACKGROUND_NICENESS, lower_thread_priority};
use crate::storage_service::{RepairWriter, report_damage};
use crate::{NodeError, Retention, StorageError, ValidatorConfig};

/// How often the job looks for work. After any progress, availability queries start at this interval.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The interval of availability queries doubles up to this, or to the scrub interval if that is shorter.
pub(super) const MAX_QUERY_INTERVAL: Duration = Duration::from_secs(60);
/// A pass starts no further period after this time, so that its availability query stays recent.
const MAX_PASS_DURATION: Duration = Duration::from_secs(10);
const DISK_BYTES_PER_SECOND: f64 = (32 << 20) as f64;

/// Why a step has not completed.
pub(super) enum StepError {
    /// Neither this validator nor its peers can supply the data at present.
    Unavailable,
    Stopped,
    /// A write has failed.
    Storage(StorageError),
}

impl From<StorageError> for StepError {
    fn from(error: StorageError) -> Self {
        Self::Storage(error)
    }
}

pub(super) struct Job {
    archive: Arc<Archive>,
    writer: RepairWriter,
    pub(super) keeps_everything: bool,
    pub(super) readback_state: ReadbackState,
    /// How many rounds after its end a period may be pruned.
    retention_round_count: Round,
    scrub_interval: Duration,
    disk_pacer: Pacer,
    validator_history: ValidatorHistory,
    damaged_packs: BTreeSet<Period>,
    /// Where the next pass starts to write, so that an unavailable period blocks no other.
    next_period: Period,
    /// Whether a pruning that a kill may have interrupted has been completed.
    has_resumed_pruning: bool,
    next_scrub_time: Instant,
    /// The shards that the current scrub has left.
    unscrubbed_shards: Vec<ShardId>,
}

/// What a pass depends on, apart from the inventories. A change starts a pass at once.
#[derive(Clone, PartialEq, Eq)]
struct Progress {
    configuration: Arc<Configuration>,
    /// The periods whose rounds are all reported.
    complete_count: u64,
    /// Those for which backfill has ended.
    backfilled_count: u64,
    /// Those that are older than the retention time.
    expired_count: u64,
    connected_peers: Vec<PublicKey>,
    shard_file_count: usize,
}

pub(super) fn start_job(
    archive: Arc<Archive>,
    config: &ValidatorConfig,
    writer: RepairWriter,
    supervisor: &Supervisor,
) -> Result<(), NodeError> {
    let genesis = archive.store.get_genesis();
    let retention_ms = u64::from(config.get_log_retention_seconds()) * 1_000;
    let scrub_interval = config.get_scrub_interval();
    let mut job = Job {
        writer,
        keeps_everything: config.retention == Retention::Full,
        readback_state: ReadbackState::new(archive.signer.get_public_key()),
        retention_round_count: retention_ms.div_ceil(genesis.timing.round_duration_ms),
        scrub_interval,
        disk_pacer: Pacer::new(DISK_BYTES_PER_SECOND),
        validator_history: ValidatorHistory::new(genesis),
        damaged_packs: BTreeSet::new(),
        next_period: 0,
        has_resumed_pruning: false,
        next_scrub_time: Instant::now() + scrub_interval.min(MAX_QUERY_INTERVAL),
        unscrubbed_shards: Vec::new(),
        archive,
    };
    supervisor.spawn_thread("archive-job", move || {
        lower_thread_priority(BACKGROUND_NICENESS);
        match job.run_until_stopped() {
            StepError::Storage(error) if !job.mailbox.is_stopped() => Err(error.into()),
            _ => Ok(()),
        }
    })
}

impl Job {
    fn run_until_stopped(&mut self) -> StepError {
        let (mut last_progress, mut interval) = (None, POLL_INTERVAL);
        let (mut next_pass_time, mut pause) = (Instant::now(), Duration::ZERO);
        let mut last_damage_count = 0;
        while self.mailbox.sleep_for(pause).is_some() {
            pause = POLL_INTERVAL;
            let Some(progress) = self.read_progress() else { continue };
            let damaged_packs = self.store.get_packs().take_damaged_periods();
            let damage_count = self.shards.get_damage_count();
            let has_new_damage = damage_count
                > std::mem::replace(&mut last_damage_count, damage_count)
                || !damaged_packs.is_subset(&self.damaged_packs);
            if self.is_scrub_requested.swap(false, Ordering::SeqCst) || has_new_damage {
                self.next_scrub_time = Instant::now();
            }
            if has_new_damage || last_progress.as_ref() != Some(&progress) {
                (next_pass_time, interval) = (Instant::now(), POLL_INTERVAL);
            }
            self.damaged_packs.extend(damaged_packs);
            if Instant::now() >= next_pass_time {
                let max_interval = self.scrub_interval.min(MAX_QUERY_INTERVAL);
                let result = self.run_pass(&progress);
                *self.running_pass.lock() = None;
                interval = match result {
                    Ok(true) => POLL_INTERVAL / 2,
                    Ok(false) => max_interval.min(2 * interval),
                    Err(StepError::Storage(error)) if error.is_transient() => {
                        report_damage(&error, &self.metrics);
                        max_interval.min(2 * interval)
                    }
                    Err(error) => return error,
                };
                (next_pass_time, last_progress) = (Instant::now() + interval, Some(progress));
            } else if self.scrub_next_shard() {
                pause = Duration::ZERO;
            }
        }
        StepError::Stopped
    }

    /// Returns `None` during recovery, before rules version 3, before a period is complete, and after a
    /// transient failure.
    fn read_progress(&self) -> Option<Progress> {
        let view = self.view.get_ledger_view();
        let round = view.reported_round?;
        let count_complete = |round| self.periods.count_complete(round);
        let is_active = view.ledger.get_configuration().has_version_3_rules();
        (is_active && count_complete(round) > 0).then_some(())?;
        let shards =
            self.shards.list_all().inspect_err(|error| report_damage(error, &self.metrics));
        Some(Progress {
            configuration: Arc::clone(view.ledger.get_newest_configuration()),
            complete_count: count_complete(round),
            backfilled_count: count_complete(round.min(self.store.get_backfilled_round())),
            expired_count: count_complete(round.saturating_sub(self.retention_round_count)),
            connected_peers: self.transport.list_connected_peers(),
            shard_file_count: shards.ok()?.len(),
        })
    }

    /// Returns whether it has changed any file.
    fn run_pass(&mut self, progress: &Progress) -> Result<bool, StepError> {
        self.remove_abandoned_files(progress)?;
        *self.configuration_hash.lock() = progress.configuration.get_hash();
        let availability = self.query_availability(Arc::clone(&progress.configuration));
        let pruned_count = self.count_pruned_periods(&availability, progress);
        // After the loss of its log, the replica is behind the rounds that the store has pruned.
        if self.get_last_round(pruned_count) > self.view.get_status().backfilled_round {
            self.inbox.send_event(Event::HistoryPruned(self.get_last_round(pruned_count)));
        }
        self.link_retired_validators(&availability, pruned_count.max(progress.expired_count));
        let packs = self.list_intact_packs()?;
        self.publish_status(&availability, progress, pruned_count, &packs);
        *self.running_pass.lock() = Some(RunningPass {
            configuration: Arc::clone(&progress.configuration),
            pruned_count,
            connected_peers: progress.connected_peers.clone(),
            query_time: Instant::now(),
        });
        if availability.find_own_index().is_none() {
            return Ok(false);
        }
        let has_removed = self.remove_obsolete_shards(&availability)?;
        let has_pruned = self.prune_expired_periods(&availability, progress, &packs)?;
        Ok(self.write_missing_files(&availability, progress, pruned_count, &packs)?
            || has_removed
            || has_pruned)
    }

    /// Rule H8. The members of a former committee speak only for the periods that ended within it.
    fn count_pruned_periods(
        &mut self,
        availability: &ShardAvailability,
        progress: &Progress,
    ) -> u64 {
        let (periods, store) = (self.periods, &self.archive.settings.store);
        let committees = self.validator_history.list_former_committees(store).iter();
        let former_counts = committees.map(|(last_round, keys)| {
            availability
                .count_formerly_pruned_periods(keys)
                .min(periods.count_complete(*last_round))
        });
        let count = availability.count_pruned_periods(progress.expired_count);
        former_counts.fold(count, u64::max).min(progress.complete_count)
    }

    /// Removes the files of another history, which would count as written and so permit a deletion.
    /// The pack is last, because it is the evidence against the shards.
    fn remove_abandoned_files(&self, progress: &Progress) -> Result<(), StepError> {
        let unpruned_periods = self.get_pruned_period_count()..progress.complete_count;
        let packs = self.store.get_packs();
        for period in unpruned_periods.filter(|period| packs.has_pack(*period)) {
            if self.store.has_abandoned_pack(period) {
                tracing::warn!(period, "removing a pack and shards that contradict the ledger");
                let mut shards =
                    self.shards.list_all()?.into_iter().filter(|id| id.period == period);
                shards.try_for_each(|id| self.shards.remove_file(id))?;
                packs.remove_file(period, PACK_NAME)?;
            }
        }
        Ok(())
    }

    /// Keeps links to the retired validators that may hold shards of one of the first
    /// `period_count` periods, until the members have secured it.
    fn link_retired_validators(&mut self, availability: &ShardAvailability, period_count: u64) {
        let unsecured_period = (0..period_count).find(|period| !availability.is_secured(*period));
        let retired = unsecured_period.map_or_else(Vec::new, |period| {
            let (round, store) = (self.get_last_round(period + 1), &self.archive.settings.store);
            self.validator_history.list_retired(store, availability.get_configuration(), round)
        });
        self.transport.set_retired_peers(&retired);
    }

    fn list_intact_packs(&self) -> Result<BTreeSet<Period>, StorageError> {
        let files = match self.store.get_packs().list_files() {
            Err(error) if error.is_transient() => return Err(error),
            result => result.unwrap_or_default().into_iter(),
        };
        let periods = files.filter(|(_, name)| name == PACK_NAME).map(|(period, _)| period);
        Ok(periods.filter(|period| !self.damaged_packs.contains(period)).collect())
    }

    fn publish_status(
        &self,
        availability: &ShardAvailability,
        progress: &Progress,
        pruned_count: u64,
        packs: &BTreeSet<Period>,
    ) {
        let is_incomplete = |period: &Period| {
            !packs.contains(period)
                || !availability.list_missing_shards(*period, self.keeps_everything).is_empty()
        };
        // A validator that is no member writes no files.
        let is_member = availability.find_own_index().is_some();
        self.update_archived_round(progress.complete_count, |period| {
            !is_member
                || packs.contains(&period)
                    && (availability.has_own_shard(period, self.keeps_everything)
                        || availability.is_lost(period))
        });
        let status = HistoryStatus {
            pruned_round: self.store.get_pruned_round(),
            incomplete_period_count: (0..progress.complete_count).filter(is_incomplete).count()
                as u64,
            overdue_period_count: progress
                .expired_count
                .saturating_sub(self.get_pruned_period_count()),
            margin: build_margin(availability, pruned_count),
            ..HistoryStatus::default()
        };
        *self.status.lock() = Some((status, Arc::clone(&progress.configuration)));
    }

    fn remove_obsolete_shards(&self, availability: &ShardAvailability) -> Result<bool, StepError> {
        let mut shards = self.shards.list_all()?;
        shards.retain(|id| availability.is_obsolete(*id, self.keeps_everything));
        let (start_time, mut has_removed) = (Instant::now(), false);
        for ids in Vec::from_iter(shards).chunk_by(|left, right| left.period == right.period) {
            if start_time.elapsed() < MAX_PASS_DURATION
                && self.confirm_deletion(availability, ids[0].period)
            {
                ids.iter().try_for_each(|id| self.shards.remove_file(*id))?;
                has_removed = true;
            }
        }
        Ok(has_removed)
    }

    fn prune_expired_periods(
        &mut self,
        availability: &ShardAvailability,
        progress: &Progress,
        packs: &BTreeSet<Period>,
    ) -> Result<bool, StepError> {
        let (old_count, start_time) = (self.get_pruned_period_count(), Instant::now());
        let is_prunable = |period: &Period| {
            packs.contains(period)
                && start_time.elapsed() < MAX_PASS_DURATION
                && self.confirm_pruning(availability, *period)
        };
        let max_added_count = self.periods.count_complete(MAX_PERIOD_ROUND_COUNT.into());
        let candidates = old_count..progress.expired_count.min(progress.backfilled_count);
        let added_count = candidates.take(max_added_count as usize).take_while(is_prunable).count();
        let Some(last_period) = (old_count + added_count as u64).checked_sub(1) else {
            return Ok(false);
        };
        if added_count == 0 && self.has_resumed_pruning {
            return Ok(false);
        }
        let result = self.store.prune_periods(last_period, &mut &*self);
        self.has_resumed_pruning = result.is_ok();
        match result {
            Ok(()) => tracing::info!(round = self.store.get_pruned_round(), "pruned the log"),
            Err(error @ StorageError::Io(_)) => return Err(error.into()),
            Err(error) => report_damage(&error, &self.metrics),
        }
        Ok(self.has_resumed_pruning)
    }

    fn write_missing_files(
        &mut self,
        availability: &ShardAvailability,
        progress: &Progress,
        pruned_count: u64,
        packs: &BTreeSet<Period>,
    ) -> Result<bool, StepError> {
        let (start_time, mut has_written) = (Instant::now(), false);
        let first_period = self.next_period.min(progress.backfilled_count);
        for period in (first_period..progress.backfilled_count).chain(0..first_period) {
            let shards = self.list_shards_to_write(availability, period, pruned_count);
            if packs.contains(&period) && shards.is_empty() {
                continue;
            }
            self.next_period = period + 1;
            let mut result = Ok(());
            if !packs.contains(&period) {
                result = self.write_pack(period).map(|()| {
                    // Writing the pack has read the damaged one.
                    self.damaged_packs
                        .extend(self.archive.store.get_packs().take_damaged_periods());
                    self.damaged_packs.remove(&period);
                });
            }
            match result.and_then(|()| self.write_shards(&shards)) {
                Ok(()) => {
                    tracing::info!(period, shard_count = shards.len(), "stored a period");
                    has_written = true;
                }
                Err(StepError::Unavailable) if !self.mailbox.is_stopped() => {
                    tracing::warn!(period, "too few validators can supply the data of a period");
                }
                // The log may still fit, and pruning frees space.
                Err(StepError::Storage(error)) => {
                    tracing::error!(period, %error, "cannot write a pack or a shard");
                    // A new pack may be visible without being durable.
                    self.damaged_packs.extend(Some(period).filter(|_| !packs.contains(&period)));
                }
                Err(error) => return Err(error),
            }
            if start_time.elapsed() >= MAX_PASS_DURATION {
                break;
            }
        }
        Ok(has_written)
    }

    /// Returns the missing assigned shards, or else the data shards of a period that others have
    /// skipped and cannot decode, while this validator has it whole.
    fn list_shards_to_write(
        &self,
        availability: &ShardAvailability,
        period: Period,
        pruned_count: u64,
    ) -> Vec<ShardId> {
        let assigned = availability.list_missing_shards(period, self.keeps_everything);
        let round = *self.periods.get_rounds(period).start();
        let is_whole = self.store.is_backfilled(round) && !self.store.is_packed(round);
        if assigned.is_empty()
            && period < pruned_count
            && is_whole
            && !availability.is_decodable(period)
        {
            return availability.list_missing_shards(period, true);
        }
        assigned
    }

    /// Returns whether a scrub is in progress. It begins at a random shard, so that restarts do not
    /// favour any.
    fn scrub_next_shard(&mut self) -> bool {
        if self.unscrubbed_shards.is_empty() && Instant::now() >= self.next_scrub_time {
            let Ok(shards) = self.shards.list_all() else { return false };
            self.next_scrub_time = Instant::now() + self.scrub_interval;
            self.unscrubbed_shards = shards.into_iter().collect();
            let middle = rand::random_range(0..=self.unscrubbed_shards.len());
            self.unscrubbed_shards.rotate_left(middle);
        }
        let Some(id) = self.unscrubbed_shards.pop() else { return false };
        self.shards.verify_shard(id, |length| self.pace_work(length).ok());
        true
    }

    /// Limits the rate after `length` bytes of work, and waits while banks are likely to submit.
    pub(super) fn pace_work(&self, length: u64) -> Result<(), StepError> {
        let mut pause = self.disk_pacer.reserve_bytes(length);
        loop {
            self.mailbox.sleep_for(pause).ok_or(StepError::Stopped)?;
            let Some(remaining) = find_deadline_pause(&self.store, &self.inbox) else {
                return Ok(());
            };
            pause = POLL_INTERVAL.min(remaining);
        }
    }
}

impl PruningHost for &Job {
    fn commit_checkpoint(&mut self) -> Option<()> {
        self.writer.commit_repair(Repair::ReplayCheckpoint)
    }

    fn remove_holdout(&mut self, digest: BenchmarkDigest) -> io::Result<u64> {
        self.benchmarks.remove_holdout(digest)
    }

    fn pause_after(&mut self, length: u64) -> bool {
        self.pace_work(length).is_ok()
    }
}

impl std::ops::Deref for Job {
    type Target = Archive;

    fn deref(&self) -> &Archive {
        &self.archive
    }
}
