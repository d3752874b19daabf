//! A deterministic simulation of a whole consortium, on the production [`Replica`] and client.
//!
//! - A [`Cluster`] gives each replica a simulated clock, disk, verifier and network, and applies
//!   [`Action`]s: faults and client requests.
//! - An adversary controls the Byzantine validators, with any set of [`Behavior`]s.
//! - A monitor sees every signature, write and response, and stops the run at the first
//!   [`Violation`].
//! - [`Scenario::generate`] draws all of this from a seed, and [`run_campaign`] runs many seeds.
//!
//! `docs/testing.md` has the commands and the limits.
//!
//! [`Replica`]: zkpot_consensus::Replica

mod action;
mod adversary;
mod answer;
mod campaign;
mod cluster;
mod consortium;
mod coverage;
mod crypto;
mod host_set;
mod member_edits;
mod message_kind;
mod monitor;
mod network;
mod queue;
mod relaying;
mod scenario;
mod violation;
mod watchdog;

pub use action::{
    Action, BankFault, Crash, CrashTrigger, DiskFault, Submission, TransactionKind, Transport,
};
pub use adversary::Behavior;
pub use campaign::{CampaignReport, Failure, run_campaign, run_seed};
pub use cluster::{BankProcess, Cluster, Setup};
pub use consortium::{Membership, get_validator_signer};
pub use coverage::{Counter, Coverage};
pub use crypto::PlainScheme;
pub use host_set::{HostIndex, HostSet};
pub use member_edits::MemberEdit;
pub use message_kind::MessageKind;
pub use network::{LinkFault, LinkRule};
pub use relaying::Encoding;
pub use scenario::Scenario;
pub use violation::Violation;

/// The generator of every random choice. Its output is the same on all platforms.
type Random = rand::rngs::Xoshiro256PlusPlus;

/// A duration that outlasts every simulation, in milliseconds.
pub const FOREVER_MS: u64 = 1 << 50;
