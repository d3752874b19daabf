//! A validator process: the I/O around the state machines of `zkpot-consensus`.
//!
//! | Module | Job |
//! | --- | --- |
//! | `driver` | owns the replica, and turns its effects into work for the others |
//! | `http` | clients' connections: streams and the HTTP API |
//! | `intake` | stamps, limits and checks clients' requests, and queues the replica's inputs |
//! | `verification` | verifies proofs |
//! | `benchmarks` | stores and fetches benchmarks, and holds their verifiers |
//! | `peers` | connects `zkpot-transport` to the ledger and to the consumers of messages |
//! | `relay_service` | forwards and decodes the pieces of relayed proofs |
//! | `storage_service` | the threads that write and read `zkpot-storage` for the replica |
//! | `maintenance` | repairs damage, archives old proofs and derives the states of periods |
//! | `timelines` | stores where each round's time went, for the API and the metrics |
//! | `process` | the allocator, the log, signals and threads |
//!
//! Results come back to the driver as events in its inbox. A failed write or a panic in any thread
//! stops the whole validator. `docs/architecture.md` lists the threads.

mod benchmarks;
mod config;
mod driver;
mod environment;
mod error;
mod fair_queue;
mod http;
mod intake;
mod maintenance;
mod metrics;
mod node;
mod peers;
mod process;
mod relay_service;
mod signatures;
mod sizing;
mod storage_service;
#[cfg(test)]
mod tests;
mod timelines;
mod verification;
mod view;

pub use config::{ApiAccess, PeerAddress, Retention, ValidatorConfig};
pub use environment::{
    ArchiveDecorator, ClientProtocol, ClientStreamDecorator, Environment, MessageDecorator,
    ProposalConfirmer, SystemClock, WallClock,
};
pub use error::NodeError;
pub use node::{Node, confirm_ledger, run_validator};
pub use process::allocator::BurstAllocator;
pub use process::descriptors::raise_file_descriptor_limit;
pub use process::logging::{LogFormat, LogQueue, initialize_logging};
pub use process::signal::run_until_signal;
pub use zkpot_storage::StorageError;
pub use zkpot_transport::{
    ArchiveRequest, BenchmarkMessage, ByteStream, StreamDecorator, TrustedProxies,
};
