//! Keeps old proofs and holdouts as shards across the validators, on threads of low priority.
//!
//! `zkpot-archive` has the rules, and this module does their I/O: `job` writes and deletes, `server`
//! answers the peers, and `reader` restores pruned data for the API. See `docs/history.md`.

mod job;
mod margin;
mod packing;
mod readback;
mod reader;
mod reconstruction;
mod requests;
pub(crate) mod retired;
mod server;
mod shard_files;
mod status;

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use zkpot_api::HistoryStatus;
use zkpot_ledger::{Configuration, ConfigurationHash, Periods, Round, Signer};
use zkpot_storage::Store;
use zkpot_transport::{ArchiveRequest, Transport};

pub(crate) use self::reader::{ArchiveReader, RestoredTransactions};
use self::reconstruction::ReconstructionCache;
use self::shard_files::ShardFiles;
use crate::benchmarks::BenchmarkStore;
use crate::intake::inbox::Inbox;
use crate::maintenance::mailbox::{Lane, Mailbox};
use crate::maintenance::peer_requests::FetcherPool;
use crate::metrics::Metrics;
use crate::process::supervisor::Supervisor;
use crate::storage_service::RepairWriter;
use crate::view::ReplicaView;
use crate::{ArchiveDecorator, NodeError, ValidatorConfig};

/// The share of the link, in each direction, that shards may use.
const LINK_SHARE: f64 = 0.25;
/// The unused time that a [`Pacer`] may catch up on, because a sleep ends late.
const MAX_BURST_DURATION: Duration = Duration::from_millis(4);

/// What the archive is built from.
pub(crate) struct ArchiveSettings {
    pub signer: Arc<dyn Signer>,
    pub store: Arc<Store>,
    pub benchmarks: Arc<BenchmarkStore>,
    pub transport: Transport,
    pub mailbox: Arc<Mailbox>,
    pub decorator: Option<Arc<dyn ArchiveDecorator>>,
    pub view: Arc<ReplicaView>,
    pub inbox: Inbox,
    pub metrics: Arc<Metrics>,
}

/// The state that the archive's threads share.
struct Archive {
    settings: ArchiveSettings,
    periods: Periods,
    shards: ShardFiles,
    /// The configuration of the job's current availability query, which the own inventories name. The job
    /// deletes nothing under an earlier one.
    configuration_hash: Mutex<ConfigurationHash>,
    fetchers: FetcherPool<ArchiveRequest>,
    download_pacer: Pacer,
    cache: ReconstructionCache,
    /// Held while a reader has a holdout in memory, which can take over a gigabyte.
    holdout_lock: Mutex<()>,
    is_scrub_requested: AtomicBool,
    /// Each period up to this round has a pack and a shard here, or is lost.
    archived_round: AtomicU64,
    /// The result of the last availability query, and its configuration.
    status: Mutex<Option<(HistoryStatus, Arc<Configuration>)>>,
    running_pass: Mutex<Option<margin::RunningPass>>,
}

/// Starts the threads, which run until [`Mailbox::request_stop`] and the drop of the result.
pub(crate) fn start_archive(
    settings: ArchiveSettings,
    config: &ValidatorConfig,
    writer: RepairWriter,
    supervisor: &Supervisor,
) -> Result<ArchiveReader, NodeError> {
    let archive = Arc::new(Archive {
        periods: settings.store.get_genesis().get_periods(),
        shards: ShardFiles::new(Arc::clone(&settings.store), Arc::clone(&settings.metrics)),
        configuration_hash: Mutex::new(ConfigurationHash([0; 32])),
        fetchers: FetcherPool::new(settings.signer.get_public_key()),
        download_pacer: Pacer::for_link(config.get_uplink_mbit_s()),
        cache: ReconstructionCache::default(),
        holdout_lock: Mutex::default(),
        is_scrub_requested: false.into(),
        archived_round: 0.into(),
        status: Mutex::default(),
        running_pass: Mutex::default(),
        settings,
    });
    archive.load_archived_round();
    for lane in [Lane::Inventories, Lane::Data] {
        let pacer = Pacer::for_link(config.get_uplink_mbit_s());
        server::start_server(Arc::clone(&archive), lane, pacer, supervisor)?;
    }
    job::start_job(Arc::clone(&archive), config, writer, supervisor)?;
    margin::start_margin_monitor(Arc::clone(&archive), supervisor)?;
    ArchiveReader::start(archive, supervisor)
}

impl Archive {
    /// Returns the last round of the first `period_count` periods.
    fn get_last_round(&self, period_count: u64) -> Round {
        period_count * self.periods.get_round_count()
    }

    fn has_pack(&self, round: Round) -> bool {
        self.store.get_packs().has_pack(self.periods.find_period(round))
    }

    fn get_pruned_period_count(&self) -> u64 {
        self.periods.count_complete(self.store.get_pruned_round())
    }
}

impl std::ops::Deref for Archive {
    type Target = ArchiveSettings;

    fn deref(&self) -> &ArchiveSettings {
        &self.settings
    }
}

/// Limits the total rate of the threads that share it.
struct Pacer {
    bytes_per_second: f64,
    /// When the bytes that have been reserved so far will have passed.
    next_time: Mutex<Instant>,
}

impl Pacer {
    fn new(bytes_per_second: f64) -> Self {
        Self { bytes_per_second, next_time: Mutex::new(Instant::now()) }
    }

    fn for_link(mbit_s: NonZeroU32) -> Self {
        Self::new(f64::from(mbit_s.get()) * 1e6 / 8.0 * LINK_SHARE)
    }

    /// Reserves the time of `length` bytes, and returns the delay until that time begins.
    fn reserve_bytes(&self, length: u64) -> Duration {
        let (mut next_time, now) = (self.next_time.lock(), Instant::now());
        let start_time = (*next_time).max(now - MAX_BURST_DURATION);
        *next_time = start_time + Duration::from_secs_f64(length as f64 / self.bytes_per_second);
        start_time.saturating_duration_since(now)
    }
}
