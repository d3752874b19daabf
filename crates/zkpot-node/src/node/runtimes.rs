//! The Tokio runtimes. Clients have their own threads, so a flood of requests delays no peer's message.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

use crate::process::threads::{BACKGROUND_NICENESS, lower_thread_priority};
use crate::{NodeError, ValidatorConfig};

/// Names are resolved on the blocking threads, and one slow name server must not occupy them all.
const PEER_THREAD_COUNTS: ThreadCounts = ThreadCounts { workers: 2, max_blocking: 64 };
/// One of them accepts connections, and one samples arrival times.
const MAX_API_BLOCKING_THREAD_COUNT: usize = 10;
const BACKGROUND_API_THREAD_COUNTS: ThreadCounts = ThreadCounts { workers: 1, max_blocking: 2 };
const BLOCKING_THREAD_LIFETIME: Duration = Duration::from_secs(365 * 24 * 3_600);
const RUNTIME_SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

/// The threads of a runtime.
struct ThreadCounts {
    workers: usize,
    max_blocking: usize,
}

pub(crate) struct Runtimes {
    pub peer: Runtime,
    pub api: Runtime,
    /// Serves the clients that are past their quota, at a low priority.
    pub background_api: Runtime,
}

impl Runtimes {
    pub fn start(config: &ValidatorConfig) -> Result<Self, NodeError> {
        let peer = create_runtime("peer-network", PEER_THREAD_COUNTS)?;
        let api = create_api_runtime(config)?;
        let background_api = create_runtime("api-background", BACKGROUND_API_THREAD_COUNTS)?;
        // The only worker starts the blocking threads, which inherit its priority.
        background_api.spawn(async { lower_thread_priority(BACKGROUND_NICENESS) });
        Ok(Self { peer, api, background_api })
    }

    pub fn shut_down(self) {
        for runtime in [self.background_api, self.api, self.peer] {
            runtime.shutdown_timeout(RUNTIME_SHUTDOWN_TIMEOUT);
        }
    }
}

fn configure_runtime(name: &str, thread_counts: ThreadCounts) -> Builder {
    let mut builder = Builder::new_multi_thread();
    // If no thread can be created, Tokio leaves a blocking job to those that still exist.
    builder.thread_name(name).thread_keep_alive(BLOCKING_THREAD_LIFETIME).enable_all();
    builder.worker_threads(thread_counts.workers).max_blocking_threads(thread_counts.max_blocking);
    builder
}

fn create_runtime(name: &str, thread_counts: ThreadCounts) -> Result<Runtime, NodeError> {
    configure_runtime(name, thread_counts).build().map_err(NodeError::Resources)
}

fn create_api_runtime(config: &ValidatorConfig) -> Result<Runtime, NodeError> {
    thread_local! {
        static IS_PINNED: Cell<bool> = const { Cell::new(false) };
    }
    let (workers, max_blocking) = (config.get_api_thread_count(), MAX_API_BLOCKING_THREAD_COUNT);
    let pinning = Arc::new(config.create_core_pinning());
    let inherited_pinning = Arc::clone(&pinning);
    configure_runtime("api", ThreadCounts { workers, max_blocking })
        .on_thread_start(move || inherited_pinning.unpin_current_thread())
        // Only the workers park, not the blocking threads.
        .on_thread_park(move || {
            if !IS_PINNED.replace(true) {
                pinning.pin_current_thread();
            }
        })
        .build()
        .map_err(NodeError::Resources)
}
