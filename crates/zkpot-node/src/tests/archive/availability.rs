//! A change of the peers starts an availability query before its interval has passed.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::tests::cluster::TestCluster;
use crate::tests::wait_until;
use crate::{ApiAccess, ArchiveDecorator, ArchiveRequest, Environment, Node};

/// The interval doubles, so after this idle time a minute has at most three availability queries.
const IDLE_DURATION: Duration = Duration::from_secs(5);

/// The times at which a validator was asked for its inventory.
#[derive(Default)]
struct InventoryRecorder(Mutex<Vec<Instant>>);

impl ArchiveDecorator for InventoryRecorder {
    fn decorate_reply(
        &self,
        request: ArchiveRequest,
        value: Option<Bytes>,
    ) -> Option<Option<Bytes>> {
        if matches!(request, ArchiveRequest::Inventory(_)) {
            self.0.lock().push(Instant::now());
        }
        Some(value)
    }
}

/// Returns a cluster in which validator 0 has written a shard, and validator 1's recorder.
fn start_recorded_cluster(validator_count: usize) -> (TestCluster, Arc<InventoryRecorder>) {
    let mut cluster = TestCluster::new(validator_count, ApiAccess::Plaintext);
    cluster.consortium.settings.period_round_count = Some(2);
    let recorder = Arc::new(InventoryRecorder::default());
    let archive_decorator = Some(Arc::clone(&recorder) as _);
    let environment = Environment { archive_decorator, ..cluster.prepare_start() };
    cluster.nodes[1] = Some(Node::start(&cluster.configs[1], environment).unwrap());
    cluster.start_nodes(0..validator_count);
    cluster.finalize_round(2);
    let path = cluster.get_path(&format!("data-0/packs/000000.shard-0-of-{validator_count}"));
    wait_until(|| path.exists());
    (cluster, recorder)
}

#[test]
fn a_lost_peer_resets_the_query_interval() {
    let (mut cluster, recorder) = start_recorded_cluster(3);
    wait_until(|| recorder.0.lock().last().is_some_and(|time| time.elapsed() > IDLE_DURATION));
    cluster.stop_node(2);
    recorder.0.lock().clear();
    wait_until(|| recorder.0.lock().len() >= 4);
}

#[test]
fn a_deleted_shard_file_resets_the_query_interval() {
    let (cluster, recorder) = start_recorded_cluster(2);
    // Writing a shard again would reset the interval too, so this one belongs to a later period.
    let path = cluster.get_path("data-0/packs/000099.shard-0-of-2");
    std::fs::copy(cluster.get_path("data-0/packs/000000.shard-0-of-2"), &path).unwrap();
    recorder.0.lock().clear();
    wait_until(|| recorder.0.lock().last().is_some_and(|time| time.elapsed() > IDLE_DURATION));
    recorder.0.lock().clear();
    std::fs::remove_file(&path).unwrap();
    wait_until(|| recorder.0.lock().len() >= 4);
}
