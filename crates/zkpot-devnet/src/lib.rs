//! A consortium on one machine, for the `devnet` and `demo` commands, tests and benchmarks.
//!
//! 1. [`Consortium::generate`] creates the keys and the genesis settings, which the caller may edit.
//! 2. [`Devnet::create`] reserves ports and writes the [`Layout`]; [`Devnet::resume`] reopens one.
//! 3. [`Devnet::start_validators`] starts one process per validator, and the [`Supervisor`] kills,
//!    pauses and restarts them. No process outlives its supervisor.

mod consortium;
mod devnet;
mod error;
mod layout;
mod parallel;
mod ports;
mod supervisor;
#[cfg(feature = "test-support")]
pub mod testing;

pub use consortium::{Consortium, KeySource, ValidatorKeys};
pub use devnet::{ApiScheme, Devnet};
pub use error::DevnetError;
pub use layout::Layout;
pub use parallel::map_on_each_core;
pub use ports::PortLease;
pub use supervisor::{Launcher, Supervisor};
