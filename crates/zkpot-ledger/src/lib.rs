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

mod admission;
mod api_error;
mod attempt;
mod bank_index;
mod bank_result;
mod banks;
mod batch;
mod body;
mod byte_array;
mod certificate;
mod chain;
mod change;
mod change_proof;
pub mod claims;
mod committee;
mod configuration;
mod context;
mod direct;
mod draft;
mod edit;
mod edit_list;
mod entry_page;
mod hash;
mod history;
mod keys;
mod membership;
mod merkle;
mod metric;
mod period;
mod ranked_banks;
mod record;
mod record_check;
mod record_index;
mod registrations;
mod restoration;
mod rewards;
mod rolling;
mod rules;
mod schedule;
mod schema;
mod scoring;
mod sender_count;
mod sender_limit;
mod settings;
mod signature_batch;
mod snapshot;
mod state;
mod tally;
#[cfg(feature = "test-support")]
pub mod testing;
mod transaction;
mod trusted;
mod validator_set;
mod verified;
mod withdrawal;

pub use admission::{Admission, AdmissionCertificate, VoteSignature};
pub use api_error::{ApiError, ErrorCode};
pub use attempt::{Attempt, BootId, Intent, Nonce, Notice, SignedIntent, VOTE_TIMEOUT};
pub use bank_result::{BankEvidence, BankResult};
pub use banks::{Bank, BankId, Banks, Departure};
pub use batch::{
    Batch, BatchAck, BatchAdmission, BatchAdmissionRequest, BatchAttempt, BatchCertificate,
    BatchError, BatchMember, BatchReceipt, BatchRequest, BatchResponse, BatchVote,
    BatchVoteRequest, MAX_BATCH_LENGTH, MAX_MEMBER_COUNT, MAX_RELAY_PROOF_COST, MemberRefusal,
    MemberSet, Piece, PieceVerifier, RELAY_BASE_COST, RELAY_QUOTA, RELAY_TIMEOUT, RelayPlan,
    RelayedProofs, SignedBatchIntent, get_required_piece_count,
};
pub use body::{AdvanceRegistration, Body, BodyKind, Registration, Submission};
pub use certificate::{Certificate, Claim, QuorumCollector, Signed, ValidatorSignature};
pub use chain::{ChainError, ConfigurationChain, ConfigurationTransition, KnownMembers, Receipt};
pub use change::{Approval, Change, ChangeError, SignedChange};
pub use change_proof::ChangeProof;
pub use committee::{
    CertificateError, Committee, ValidatorIndex, compute_claim_digest, get_fault_limit,
    get_quorum_size, get_required_spare_count,
};
pub use configuration::{Configuration, ConfigurationError, MAX_BANK_COUNT, MAX_VALIDATOR_COUNT};
pub use context::{HeaderError, RoundContext};
pub use direct::{DirectRequest, DirectResponse, Progress, VoteRequest};
pub use edit::Edit;
pub use edit_list::EditList;
pub use entry_page::EntryPage;
pub use hash::{
    AttemptId, BenchmarkDigest, ChainId, Commitment, ConfigurationHash, Digest, Domain, RecordHash,
    RelayId, TransactionId, compute_hash,
};
pub use history::ConfigurationHistory;
pub use keys::{Ed25519, PublicKey, SecretKey, Signature, SignatureScheme, SignedDigest, Signer};
pub use membership::{
    ChangedBank, ClosedProposal, HeaderMembership, MAX_BANK_EDIT_COUNT, MAX_OPEN_PROPOSAL_COUNT,
    MAX_OPEN_PROPOSALS_LENGTH, MAX_REGISTRAR_COUNT, MemberRole, MembersDelta, MembersSummary,
    OpenProposal, Proposal, ProposalApprovals, ProposalExtension, ProposalResult, Proposals,
    RecoveryRequest, Registrar, SignedProposal, SignedRecovery,
};
pub use merkle::MerkleTree;
pub use metric::{Metric, MetricValue};
pub use period::{MAX_PERIOD_ROUND_COUNT, Period, Periods};
pub use ranked_banks::RankedBanks;
pub use record::{
    Balances, ChangeResult, Entry, FinalHeader, FinalRecord, HeaderCommitments, InclusionProof,
    Outcome, Record, RecordHeader, UpcomingBenchmarks,
};
pub use record_index::{ByteSource, IndexedRecord, RECORD_BLOCK_LENGTH};
pub use restoration::{AlteredGenesis, Predecessor};
pub use rewards::{Award, RewardRule};
pub use rolling::{
    AnnouncedHoldout, Announcement, HoldoutQueue, MAX_PENDING_HOLDOUT_COUNT, Release,
};
pub use rules::{NEWEST_RULES_VERSION, UnsupportedRules};
pub use schedule::{
    ACTIVATION_DELAY, Evaluation, Round, RoundBenchmark, ScheduledBenchmark, Timing,
};
pub use schema::{ScheduledSchema, WrongSchema};
pub use sender_limit::MAX_SENDER_WEIGHT;
pub use settings::{ModelLimit, Participant, Settings, Validator};
pub use signature_batch::BatchEquation;
pub use snapshot::{CertifiedState, CommitteeChange, SnapshotError, StateSnapshot};
pub use state::{LedgerState, RecordError};
pub use tally::{Tally, Threshold};
pub use transaction::{Header, MAX_HEADER_LENGTH, SignedHeader, Transaction};
pub use trusted::TrustedConfiguration;
pub use validator_set::ValidatorSet;
pub use verified::Verified;
pub use withdrawal::{MAX_WITHDRAWN_DIGEST_COUNT, Withdrawal};
