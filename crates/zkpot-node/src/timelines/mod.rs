//! Keeps the replica's timelines of the latest rounds, for the API and the metrics.
//!
//! The consensus thread only replaces a snapshot in memory. Another thread writes the files, and a
//! failure there costs nothing but the timeline.

mod files;
mod gauges;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};

use arc_swap::ArcSwap;
use zkpot_api::{Conflict, RoundTimeline};
use zkpot_ledger::{Committee, PublicKey, Round};

use self::files::TimelineFiles;
use crate::NodeError;
use crate::metrics::Metrics;
use crate::process::supervisor::Supervisor;

/// The rounds that are served from memory, so that a slow or hung disk does not hide its own timeline.
const RECENT_ROUND_COUNT: usize = 64;

type RecentTimelines = BTreeMap<Round, Arc<RoundTimeline>>;

/// The stored timelines.
pub(crate) struct TimelineStore {
    recent: ArcSwap<RecentTimelines>,
    files: TimelineFiles,
}

/// The consensus thread's handle. The writer thread ends when it is dropped.
pub(crate) struct TimelinePublisher {
    store: Arc<TimelineStore>,
    own_key: PublicKey,
    metrics: Arc<Metrics>,
    write_requests: mpsc::SyncSender<()>,
}

impl TimelineStore {
    /// Loads what an earlier process has recorded of the two rounds after `final_round`.
    pub fn open(directory: PathBuf, final_round: Round) -> Self {
        let files = TimelineFiles::new(directory);
        let timelines = (final_round + 1..=final_round + 2).filter_map(|r| files.read_timeline(r));
        let recent = timelines.map(|timeline| (timeline.round, Arc::new(timeline))).collect();
        Self { recent: ArcSwap::from_pointee(recent), files }
    }

    /// Returns the timelines of `rounds` if that needs no file.
    pub fn get_recent(&self, rounds: RangeInclusive<Round>) -> Option<Vec<Arc<RoundTimeline>>> {
        let recent = self.recent.load();
        let (first_round, _) = recent.first_key_value()?;
        (rounds.start() >= first_round)
            .then(|| rounds.filter_map(|round| recent.get(&round).cloned()).collect())
    }

    /// Returns the stored timelines of `rounds`.
    pub fn read_timelines(&self, rounds: RangeInclusive<Round>) -> Vec<Arc<RoundTimeline>> {
        let recent = self.recent.load_full();
        let read_timeline = |round| {
            recent.get(&round).cloned().or_else(|| self.files.read_timeline(round).map(Arc::new))
        };
        rounds.filter_map(read_timeline).collect()
    }

    /// Writes each recent timeline that has changed, after each of `requests`.
    fn run_writer(&self, requests: mpsc::Receiver<()>, mut written: RecentTimelines) {
        let mut has_failed = false;
        for () in requests {
            let recent = self.recent.load_full();
            written.retain(|round, old| recent.get(round).is_some_and(|new| Arc::ptr_eq(old, new)));
            let unwritten = recent.iter().filter(|(round, _)| !written.contains_key(round));
            let result =
                unwritten.collect::<Vec<_>>().into_iter().try_for_each(|(round, timeline)| {
                    self.files.write_timeline(timeline)?;
                    written.insert(*round, Arc::clone(timeline));
                    Ok::<_, std::io::Error>(())
                });
            if let (Err(error), false) =
                (&result, std::mem::replace(&mut has_failed, result.is_err()))
            {
                tracing::warn!(%error, "cannot store a round's timeline");
            }
        }
    }
}

impl TimelinePublisher {
    /// Starts the thread that writes the files of `store`.
    pub fn start(
        store: Arc<TimelineStore>,
        own_key: PublicKey,
        metrics: Arc<Metrics>,
        supervisor: &Supervisor,
    ) -> Result<Self, NodeError> {
        let (write_requests, requests) = mpsc::sync_channel(1);
        let (writer, written) = (Arc::clone(&store), RecentTimelines::clone(&store.recent.load()));
        supervisor.spawn_thread("timelines", move || {
            writer.run_writer(requests, written);
            Ok(())
        })?;
        Ok(Self { store, own_key, metrics, write_requests })
    }

    /// Replaces the timeline of the round of `committee`, without waiting for another thread.
    pub fn publish_timeline(&self, committee: &Committee, mut timeline: RoundTimeline) {
        let mut recent = RecentTimelines::clone(&self.store.recent.load());
        let known = recent.get(&timeline.round).map_or(&[][..], |earlier| &earlier.conflicts);
        let is_new = |new: &Conflict| known.iter().all(|old| old.public_key != new.public_key);
        timeline.conflicts.retain(is_new);
        gauges::report_conflicts(&timeline.conflicts, committee, &self.metrics);
        // An earlier process may have found these.
        timeline.conflicts.extend(known);
        if timeline.is_complete {
            gauges::update_round_gauges(&timeline, committee, &self.own_key, &self.metrics);
        }
        recent.insert(timeline.round, Arc::new(timeline));
        if recent.len() > RECENT_ROUND_COUNT {
            recent.pop_first();
        }
        self.store.recent.store(Arc::new(recent));
        // A request that is already queued covers this timeline too.
        let _ = self.write_requests.try_send(());
    }
}

#[cfg(test)]
mod tests {
    use zkpot_api::{RoundClaim, SignedClaim};
    use zkpot_ledger::claims::Nullify;
    use zkpot_ledger::testing::TestConsortium;
    use zkpot_ledger::{Ed25519, Signature};

    use super::*;

    /// Opens `directory` as a process whose last final round is `final_round`, publishes `timelines`,
    /// and stops.
    fn publish_timelines(
        directory: PathBuf,
        final_round: Round,
        timelines: Vec<RoundTimeline>,
    ) -> Arc<TimelineStore> {
        let (store, supervisor) =
            (Arc::new(TimelineStore::open(directory, final_round)), Supervisor::default());
        let genesis = TestConsortium::new(1, 4, 1).build_genesis();
        let (own_key, metrics) = (genesis.validators[0].public_key, Arc::new(Metrics::new()));
        let publisher =
            TimelinePublisher::start(Arc::clone(&store), own_key, metrics, &supervisor).unwrap();
        for timeline in timelines {
            publisher.publish_timeline(
                &Committee::new(timeline.round, Arc::clone(&genesis), &Ed25519),
                timeline,
            );
        }
        drop(publisher);
        supervisor.join_threads().unwrap();
        store
    }

    fn create_timeline(round: Round, observed_ms: u32) -> RoundTimeline {
        RoundTimeline { round, observed_ms, ..RoundTimeline::default() }
    }

    #[test]
    fn a_restart_during_a_round_keeps_its_conflicts_and_the_earlier_timelines() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("timelines");
        let genesis = TestConsortium::new(1, 4, 1).build_genesis();
        let claim = SignedClaim {
            claim: RoundClaim::Nullify(Nullify { view: 0 }),
            signature: Signature([0; 64]),
        };
        let (public_key, configuration_hash) =
            (genesis.validators[1].public_key, genesis.get_hash());
        let conflicts = vec![Conflict {
            public_key,
            configuration_hash,
            round: 2,
            first: claim,
            second: claim,
        }];
        let second = RoundTimeline { conflicts: conflicts.clone(), ..create_timeline(2, 5) };
        publish_timelines(path.clone(), 0, vec![create_timeline(1, 3), second]);
        publish_timelines(path.clone(), 1, vec![create_timeline(2, 9)]);
        let expected =
            [create_timeline(1, 3), RoundTimeline { conflicts, ..create_timeline(2, 9) }];
        assert_eq!(TimelineStore::open(path, 2).read_timelines(1..=3), expected.map(Arc::new));
    }

    #[test]
    fn an_unwritable_directory_stops_nothing_and_memory_stays_bounded() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let timelines = (1..=200).map(|round| create_timeline(round, 0)).collect();
        let store = publish_timelines(file.path().to_owned(), 0, timelines);
        assert_eq!(store.read_timelines(1..=200).len(), RECENT_ROUND_COUNT);
        assert_eq!(store.get_recent(200..=201), Some(vec![Arc::new(create_timeline(200, 0))]));
    }
}
