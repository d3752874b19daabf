//! Tells the replica whether its data directory was restored, and keeps the evidence current.

use std::sync::Arc;
use std::time::Duration;

use zkpot_consensus::{DataOrigin, DurableState};
use zkpot_storage::{Origin, OriginFile, Store};

use crate::maintenance::mailbox::Mailbox;
use crate::process::supervisor::Supervisor;
use crate::view::ReplicaView;
use crate::{NodeError, StorageError};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The pause after a write, whose two `fsync` calls share the disk with commits.
const WRITE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct OriginTracker {
    file: OriginFile,
    store: Arc<Store>,
    origin: Origin,
    start_ms: u64,
}

impl OriginTracker {
    /// Detects the origin of `store`, for a start at Unix time `wall_ms`.
    pub fn new(
        file: OriginFile,
        store: Arc<Store>,
        wall_ms: u64,
        allow_late_start: bool,
    ) -> Result<Self, StorageError> {
        let timing = store.get_genesis().timing;
        let log_length = store.get_log_length();
        let origin = match (file.detect_origin(log_length)?, timing.get_round_at(wall_ms)) {
            // Like a copy, it has forgotten what it signed. A repair of the log hides that.
            (Origin::Original, _) if store.has_lost_journal_entries() => {
                file.write_origin(Origin::Copied, log_length)?;
                Origin::Copied
            }
            // During round 1 there is no record that the directory could have lost. An earlier time
            // may be that of a clock that is not set yet, so the replica decides when round 1 opens.
            (Origin::Empty | Origin::EmptyAt(_), 1) => Origin::Original,
            (Origin::Empty | Origin::EmptyAt(_), _) if allow_late_start => Origin::Confirmed(0),
            (origin @ Origin::EmptyAt(time_ms), _)
                if (timing.start_time_ms..=wall_ms).contains(&time_ms) =>
            {
                origin
            }
            (Origin::Empty | Origin::EmptyAt(_), _) => Origin::EmptyAt(wall_ms),
            (origin, _) => origin,
        };
        Ok(Self { file, store, origin, start_ms: wall_ms })
    }

    /// Returns what the replica starts from.
    pub fn load_state(&self) -> Result<DurableState, StorageError> {
        let mut state = self.store.load_state()?;
        match self.origin {
            Origin::Original => {}
            Origin::Confirmed(round) => {
                state.origin = DataOrigin::Confirmed;
                state.max_reported_round = state.max_reported_round.max(round);
            }
            Origin::Empty | Origin::Copied => state.origin = DataOrigin::Restored,
            Origin::EmptyAt(time_ms) => {
                state.origin =
                    DataOrigin::Empty { age: Duration::from_millis(self.start_ms - time_ms) };
            }
        }
        if !matches!(state.origin, DataOrigin::Original | DataOrigin::Confirmed)
            && self.start_ms >= self.store.get_genesis().timing.start_time_ms
        {
            tracing::warn!(origin = ?self.origin, "waiting for validators that have kept their data; /ready names the alternatives");
        }
        Ok(state)
    }

    /// Starts the thread, which runs until [`Mailbox::request_stop`].
    pub fn start_thread(
        self,
        view: Arc<ReplicaView>,
        mailbox: Arc<Mailbox>,
        supervisor: &Supervisor,
    ) -> Result<(), NodeError> {
        supervisor.spawn_thread("storage-origin", move || {
            self.track_changes(&view, &mailbox);
            Ok(())
        })
    }

    /// Replaces the file whenever the log has grown or recovery has ended.
    fn track_changes(mut self, view: &ReplicaView, mailbox: &Mailbox) {
        let (mut written, mut pause, mut is_stopped) = (None, Duration::ZERO, false);
        while !is_stopped {
            is_stopped = mailbox.sleep_for(pause).is_none();
            let status = view.get_status();
            // A validator that runs during round 1 is original even if it finds no quorum then.
            let was_empty = matches!(self.origin, Origin::EmptyAt(_));
            if !status.is_restored && (was_empty || !status.is_recovering) {
                self.origin = Origin::Original;
            }
            let (origin, log_length) = (self.origin, self.store.get_log_length());
            pause = POLL_INTERVAL;
            if written != Some((origin, log_length)) {
                pause = WRITE_INTERVAL;
                match self.file.write_origin(origin, log_length) {
                    Ok(()) => written = Some((origin, log_length)),
                    // The previous version stays valid, and a failing disk stops the next commit.
                    Err(error) => tracing::error!(%error, "cannot replace the origin file"),
                }
            }
        }
    }
}
