//! A change of the peers starts a census before its interval has passed.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::tests::cluster::TestCluster;
use crate::tests::wait_until;
use crate::{ApiAccess, ArchiveDecorator, ArchiveRequest, Environment, Node};

/// The interval doubles, so after this idle time a minute has at most three censuses.
const IDLE_DURATION: Duration = Duration::from_secs(5);

/// The times at which a validator was asked for its inventory.
#[derive(Default)]
struct CensusRecorder(Mutex<Vec<Instant>>);

impl ArchiveDecorator for CensusRecorder {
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

#[test]
fn a_lost_peer_resets_the_census_interval() {
    let mut cluster = TestCluster::new(3, ApiAccess::Plaintext);
    cluster.consortium.settings.period_round_count = Some(2);
    let recorder = Arc::new(CensusRecorder::default());
    let archive_decorator = Some(Arc::clone(&recorder) as _);
    let environment = Environment { archive_decorator, ..cluster.prepare_start() };
    cluster.nodes[1] = Some(Node::start(&cluster.configs[1], environment).unwrap());
    cluster.start_nodes(0..3);
    cluster.finalize_round(2);
    wait_until(|| cluster.get_path("data-0/packs/000000.shard-0-of-3").exists());
    wait_until(|| recorder.0.lock().last().is_some_and(|time| time.elapsed() > IDLE_DURATION));
    cluster.stop_node(2);
    recorder.0.lock().clear();
    wait_until(|| recorder.0.lock().len() >= 4);
}
