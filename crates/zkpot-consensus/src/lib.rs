//! The validator protocol as a deterministic state machine with no I/O, clock or threads.
//!
//! A host feeds a [`Replica`] with [`Event`]s and the time, and carries out its [`Effect`]s. The
//! validator process and the simulator drive the same code. Comments cite the numbered rules of
//! `docs/protocol.md`; `[M]` marks a rule whose removal is known to break a promise.
//!
//! | Module | Rules |
//! | --- | --- |
//! | [`Checker`] | verifying signatures in batches, before the replica and on any thread |
//! | `requests`, `round::admission`, `relays` | A: votes and acks |
//! | `round::sealing` | S: closing a round and fixing each validator's manifest |
//! | [`Agreement`], `round::decision` | C: deciding the record |
//! | `catch_up`, `sync`, `recovery`, `backfill`, `round::store` | R: obtaining what was missed |
//! | [`fetcher`] | R13: which peer is asked for what, in all of those and in the host |
//! | `reporting` | P: reporting, and V: changes of the validator set |
//! | `effects` | D: nothing signed leaves before the writes that precede it are durable |
//! | `peers`, `clock` | F: failure detection, and W: jumps of the wall clock |
//! | `timeline` | no rule: it records where each round's time goes, and conflicting signatures |

mod agreement;
mod backfill;
mod catch_up;
mod checker;
mod clock;
mod context;
mod coverage;
mod effects;
mod event;
pub mod fetcher;
mod fork_search;
mod id_set;
mod invalid_message;
mod memory_storage;
mod message;
mod parameters;
mod peers;
mod phase;
mod readiness;
mod reads;
mod recovery;
mod refusal;
mod relays;
mod replica;
mod reporting;
mod requests;
mod response;
mod rollback;
mod round;
mod round_scope;
mod status;
mod storage;
mod sync;
mod timeline;
mod timer;
mod timestamp;
mod token_bucket;
mod verification;

pub use agreement::{Agreement, Ballot, Justification};
pub use checker::{CheckedEvent, Checker};
pub use context::Identity;
pub use coverage::HistoryCoverage;
pub use event::{Effect, Event, Priority, RequestId, StreamId, Verdict, VerificationJob};
pub use fork_search::{HeaderComparison, compare_header};
pub use id_set::{DifferenceRequest, IdSet, IdSetDifference, InventoryHash};
pub use memory_storage::MemoryStorage;
pub use message::{
    AnswerContext, BallotCertificate, ClosingAnnouncement, CompactAnswer, Heartbeat,
    MAX_RECENT_HASH_COUNT, MAX_TRANSACTIONS_PER_REQUEST, Message, NEWEST_WIRE_VERSION, Proposal,
    RecoveryAnswer, RecoveryRequest, RoundMessage, RoundSummary, SignedBallot, StateQuery,
    TrafficClass, WIRE_VERSION, get_transaction_limits,
};
pub use parameters::{InvalidParameters, MAX_CLIENT_WAIT, MIN_CLIENT_WAIT, Parameters};
pub use reads::{HistoryPage, Read, ReadResult, find_committee_change};
pub use refusal::Refusal;
pub use replica::Replica;
pub use reporting::MAX_FORMER_PORT_COUNT;
pub use response::{Response, ResponseDraft};
pub use status::{PeerStatus, Phase, RollbackSuspicion, RoundStatus, Status};
pub use storage::{
    DataOrigin, DurableState, HistoryReader, JournalEntry, ReportingState, TransientReadError,
    Write,
};
pub use timestamp::Timestamp;
pub use token_bucket::TokenBucket;
pub use zkpot_ledger::Admission;
pub use zkpot_relay::RelayJob;
