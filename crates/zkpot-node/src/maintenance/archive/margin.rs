//! Keeps the published margin current while the job spends hours on one period.

use std::sync::Arc;
use std::time::{Duration, Instant};

use zkpot_api::HistoryMargin;
use zkpot_archive::ShardAvailability;
use zkpot_ledger::{Configuration, PublicKey, get_required_spare_count};

use super::Archive;
use super::job::{MAX_QUERY_INTERVAL, POLL_INTERVAL};
use crate::NodeError;
use crate::process::supervisor::Supervisor;
use crate::process::threads::{BACKGROUND_NICENESS, lower_thread_priority};

/// After a shorter pass, the job itself queries the availability again.
const MIN_PASS_DURATION: Duration = Duration::from_secs(1);

/// The availability query of the pass that is running.
#[derive(Clone)]
pub(super) struct RunningPass {
    pub configuration: Arc<Configuration>,
    pub pruned_count: u64,
    pub connected_peers: Vec<PublicKey>,
    pub query_time: Instant,
}

pub(super) fn start_margin_monitor(
    archive: Arc<Archive>,
    supervisor: &Supervisor,
) -> Result<(), NodeError> {
    supervisor.spawn_thread("archive-margin", move || {
        lower_thread_priority(BACKGROUND_NICENESS);
        while archive.mailbox.sleep_for(POLL_INTERVAL).is_some() {
            archive.update_stale_margin();
        }
        Ok(())
    })
}

impl Archive {
    fn update_stale_margin(&self) {
        let Some(pass) = self.running_pass.lock().clone() else { return };
        let connected_peers = self.transport.list_connected_peers();
        let has_same_peers = connected_peers == pass.connected_peers;
        let max_age = if has_same_peers { MAX_QUERY_INTERVAL } else { MIN_PASS_DURATION };
        if pass.query_time.elapsed() < max_age {
            return;
        }
        let availability = self.query_availability(Arc::clone(&pass.configuration));
        let margin = build_margin(&availability, pass.pruned_count);
        // A later pass has a later answer.
        let mut running_pass = self.running_pass.lock();
        if let Some(current) = running_pass.as_mut().filter(|p| p.query_time == pass.query_time)
            && let Some((status, _)) = &mut *self.status.lock()
        {
            (current.connected_peers, current.query_time) = (connected_peers, Instant::now());
            status.margin = margin;
        }
    }
}

/// Returns the margin of the first `pruned_count` periods.
pub(super) fn build_margin(
    availability: &ShardAvailability,
    pruned_count: u64,
) -> Option<HistoryMargin> {
    let validator_count = availability.get_configuration().validators.len();
    availability.compute_margin(pruned_count).map(|margin| HistoryMargin {
        spare_count: margin.spare_count,
        required_spare_count: get_required_spare_count(validator_count) as i64,
        data_count: margin.data_count as i64,
        holders: margin.holders.into_iter().collect(),
    })
}
