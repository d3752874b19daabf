//! What an audit, an export, a statement, an empty validator and a data directory cost.

use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, fs};

use tokio::runtime::Runtime;
use zkpot_audit::treasury::{ReportKind, Totals, write_report};
use zkpot_audit::{Audit, AuditSummary, Source, StartPoint, export_rounds};
use zkpot_client::{ConnectionSet, LedgerReader};
use zkpot_devnet::testing::wait_for_value;
use zkpot_ledger::{BankId, DirectResponse, Progress, Round};

use super::ledger::AgedLedger;
use super::link::Link;
use crate::tests::TIMEOUT;
use crate::tests::cluster::TestCluster;
use crate::{Environment, Node};

const ROUND_TRIP: Duration = Duration::from_millis(80);
/// Validators pack and repair at a limited rate and a low priority.
const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(1_800);
/// It has only checkpoints of the state, and is freed last, in longer steps than this.
const MAX_PRUNED_LOG_LENGTH: u64 = 2 << 20;
/// The zeros that a running validator allocates after its last frame.
const MAX_PREALLOCATED_LENGTH: u64 = 16 << 20;

pub struct Cost {
    /// With the overhead of HTTP and TLS.
    pub received_bytes: u64,
    pub time: Duration,
}

impl fmt::Display for Cost {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes in {:.2?}", self.received_bytes, self.time)
    }
}

/// Runs `read` with a client that knows only the genesis.
fn measure_read<T>(cluster: &TestCluster, read: impl AsyncFnOnce(LedgerReader) -> T) -> (T, Cost) {
    let (link, key) = (Link::new(Duration::ZERO), &cluster.consortium.bank_keys[0]);
    let reader = LedgerReader::new(
        cluster.consortium.build_genesis(),
        ConnectionSet::with_connector(Some(key), link.clone()),
    );
    let (runtime, start_time) = (Runtime::new().unwrap(), Instant::now());
    let value = runtime.block_on(read(reader));
    (value, Cost { received_bytes: link.get_received_length(), time: start_time.elapsed() })
}

pub fn measure_audit(
    cluster: &TestCluster,
    rounds: RangeInclusive<Round>,
    start_point: StartPoint,
) -> (AuditSummary, Cost) {
    measure_read(cluster, async |reader| {
        let audit = Audit::new(cluster.consortium.build_genesis(), Source::Network(reader), rounds);
        Audit { start_point, ..audit }.check_ledger(|_, _, _| {}).await.unwrap()
    })
}

/// Returns the result of the export's audit, the export's size as `du` shows it, and its cost.
pub fn measure_export(
    cluster: &TestCluster,
    rounds: RangeInclusive<Round>,
) -> (AuditSummary, u64, Cost) {
    let directory = tempfile::tempdir().unwrap();
    let (export, cost) = measure_read(cluster, async |reader| {
        export_rounds(&reader, directory.path(), rounds.clone(), StartPoint::State, drop).await
    });
    let audit =
        Audit::new(cluster.consortium.build_genesis(), Source::Export(export.unwrap()), rounds);
    let summary = Runtime::new().unwrap().block_on(audit.check_ledger(|_, _, _| {}));
    (summary.unwrap(), measure_disk_usage(directory.path()), cost)
}

/// Without `bank_id`, the statement reads whole records.
pub fn measure_statement(
    cluster: &TestCluster,
    rounds: RangeInclusive<Round>,
    bank_id: Option<BankId>,
) -> (Totals, Cost) {
    measure_read(cluster, async |reader| {
        let kind = ReportKind::Statement;
        write_report(&reader, kind, rounds, bank_id, std::io::sink(), drop).await.unwrap()
    })
}

/// Starts validator `index` on an empty disk, 80 ms from its peers. Returns the cost until it has
/// verified a proof and voted for it, and its link.
pub fn measure_first_vote(ledger: &mut AgedLedger, index: usize) -> (Cost, Arc<Link>) {
    wipe_validator(ledger, index);
    let request = ledger.sign_vote_request(index, &ledger.prove_next_submission());
    let link = Link::new(ROUND_TRIP);
    let environment =
        Environment { stream_decorator: Some(link.clone()), ..ledger.prepare_start() };
    let start_time = Instant::now();
    ledger.nodes[index] = Some(Node::start(&ledger.configs[index], environment).unwrap());
    wait_for_value("the empty validator votes", TIMEOUT, || {
        let response = ledger.send_direct(index, &request);
        matches!(response, Ok(DirectResponse::Progress(Progress::Vote { .. }))).then_some(())
    });
    (Cost { received_bytes: link.get_received_length(), time: start_time.elapsed() }, link)
}

/// Stops validator `index`, and removes its data.
pub fn wipe_validator(cluster: &mut TestCluster, index: usize) {
    if cluster.nodes[index].is_some() {
        cluster.stop_node(index);
        fs::remove_dir_all(&cluster.configs[index].data_directory).unwrap();
    }
}

/// Waits until validators `indexes` have pruned the whole ledger, which ends with a period, have freed
/// its space, and have the state and their shard of each period.
pub fn wait_until_pruned(ledger: &AgedLedger, indexes: Range<usize>) {
    let last_round = ledger.state.get_round();
    for index in indexes {
        let (endpoint, directory) =
            (ledger.connect_to(index), &ledger.configs[index].data_directory);
        wait_for_value("the periods are pruned", BACKGROUND_TIMEOUT, || {
            std::thread::sleep(Duration::from_millis(50));
            let history = ledger.runtime.block_on(endpoint.fetch_status()).ok()?.history?;
            ledger.runtime.block_on(endpoint.fetch_state_hash(last_round)).ok()?;
            let is_pruned = history.pruned_round >= last_round
                && history.incomplete_period_count == 0
                && is_log_freed(&directory.join("log"));
            is_pruned.then_some(())
        });
    }
}

fn is_log_freed(directory: &Path) -> bool {
    let segments = fs::read_dir(directory).unwrap().flat_map(|entry| fs::read(entry?.path()));
    measure_disk_usage(directory) < MAX_PRUNED_LOG_LENGTH + MAX_PREALLOCATED_LENGTH
        && (segments.flatten().filter(|byte| *byte != 0).count() as u64) < MAX_PRUNED_LOG_LENGTH
}

/// Waits until each validator has deleted its shards for any other validator count.
pub fn wait_until_reencoded(cluster: &TestCluster) {
    let suffix = format!("-of-{}", cluster.configs.len());
    let is_obsolete = |name: &str| name.contains(".shard-") && !name.ends_with(&suffix);
    for config in &cluster.configs {
        wait_for_value("the old shards are deleted", BACKGROUND_TIMEOUT, || {
            let mut entries = fs::read_dir(config.data_directory.join("packs")).unwrap().flatten();
            (!entries.any(|entry| is_obsolete(&entry.file_name().to_string_lossy()))).then_some(())
        });
    }
}

/// Returns the allocated bytes of a file or directory.
pub fn measure_disk_usage(path: &Path) -> u64 {
    let children = fs::read_dir(path).into_iter().flatten().flatten();
    let own_length = path.metadata().map_or(0, |metadata| metadata.blocks() * 512);
    own_length + children.map(|entry| measure_disk_usage(&entry.path())).sum::<u64>()
}
