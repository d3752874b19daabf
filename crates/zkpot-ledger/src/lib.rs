//! The data of the ledger and the pure functions over it.
//!
//! Validators, clients and auditors share this crate, so that each rule exists once:
//!
//! - [`RoundContext`] decides which [`Transaction`]s a round admits.
//! - [`Committee`] signs and verifies [`Claim`]s, and [`QuorumCollector`] turns them into
//!   [`Certificate`]s.
//! - [`LedgerState`] computes each [`Record`] from the previous one and the admitted headers.
//! - [`ConfigurationChain`] verifies receipts and records for a client that replays nothing.
//!
//! Decoded values are untrusted until a check wraps them in [`Verified`].

mod attempt;
mod byte_array;
mod certificate;
mod chain;
mod change;
pub mod claims;
mod committee;
mod configuration;
mod context;
mod direct;
mod edit_list;
mod hash;
mod keys;
mod merkle;
mod record;
mod rewards;
mod schedule;
mod state;
pub mod testing;
mod transaction;
mod verified;

pub use attempt::{Attempt, BootId, Nonce, SignedAttempt, Token};
pub use certificate::{Certificate, Claim, QuorumCollector, Signed, ValidatorSignature};
pub use chain::{ChainError, ConfigurationChain, ConfigurationTransition, Receipt};
pub use change::{Approval, Change, ChangeError, Edit, SignedChange};
pub use committee::{
    CertificateError, Committee, ValidatorIndex, get_fault_limit, get_quorum_size,
};
pub use configuration::{
    Bank, BankId, Configuration, ConfigurationError, DEFAULT_MAX_HIDDEN_UNITS, MAX_BANK_COUNT,
    MAX_VALIDATOR_COUNT, Participant, Settings, Validator,
};
pub use context::{HeaderError, RoundContext};
pub use direct::{Admission, DirectRequest, DirectResponse, Goal, Progress};
pub use edit_list::EditList;
pub use hash::{
    AttemptId, BenchmarkDigest, ChainId, Commitment, ConfigurationHash, Digest, Domain, RecordHash,
    TransactionId, compute_hash,
};
pub use keys::{Ed25519, PublicKey, SecretKey, Signature, SignatureScheme, Signer};
pub use record::{
    Balances, ChangeResult, Entry, FinalHeader, FinalRecord, InclusionProof, Outcome, Record,
    RecordHeader,
};
pub use rewards::{Metric, RewardRule};
pub use schedule::{ACTIVATION_DELAY, Evaluation, Round, ScheduledBenchmark, Timing};
pub use state::{LedgerState, RecordError};
pub use transaction::{
    Body, Header, MAX_HEADER_LENGTH, Registration, SignedHeader, Submission, Transaction,
};
pub use verified::Verified;
