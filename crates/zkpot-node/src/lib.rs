//! A validator process: the I/O around the state machines of `zkpot-consensus`.
//!
//! | Module | Threads | Job |
//! | --- | --- | --- |
//! | `driver` | 1 | owns the replica, and turns its effects into work for the others |
//! | `transport` | 2 | TLS links to the other validators, and their signatures |
//! | `storage` | 2, and up to 2 readers | the log, its index and catch-up reads |
//! | `repair` | 1 | finds damage in the data directory, and repairs it from peers |
//! | `archive` | 3, and 4 readers | keeps old proofs and holdouts as shards, and restores them |
//! | `workers` | one per core, and one more than that in the background | proofs and background requests |
//! | `workers::signatures` | one per two cores | the signatures of clients' requests |
//! | `api` | one per core, 1 in the background, 2 that accept and stamp, and up to 4 readers | streams and the HTTP API |
//!
//! Results come back to the driver as events in its `inbox`. A failed write or a panic in any of
//! them stops the whole validator.

mod allocator;
mod api;
mod archive;
mod arrival;
mod benchmarks;
mod budget;
mod config;
mod discovery;
mod driver;
mod environment;
mod error;
mod fair_queue;
mod fork_detection;
mod inbox;
mod listener;
mod logging;
mod metrics;
mod node;
mod origin;
mod proxy_protocol;
mod repair;
mod requests;
mod signal;
mod signatures;
mod states;
mod storage;
mod supervisor;
#[cfg(test)]
mod tests;
mod threads;
mod transport;
mod view;
mod workers;

pub use allocator::BurstAllocator;
pub use archive::ArchiveRequest;
pub use config::{ApiAccess, PeerAddress, Retention, ValidatorConfig};
pub use environment::{
    ArchiveDecorator, ByteStream, ClientProtocol, ClientStreamDecorator, Environment,
    MessageDecorator, StreamDecorator, SystemClock, WallClock,
};
pub use error::NodeError;
pub use logging::{LogFormat, LogQueue, initialize_logging};
pub use node::{Node, confirm_ledger, raise_file_descriptor_limit, run_validator};
pub use proxy_protocol::TrustedProxies;
pub use signal::run_until_signal;
pub use storage::StorageError;
