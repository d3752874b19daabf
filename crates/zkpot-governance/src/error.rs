//! The errors of descriptions and of reviews.

use zkpot_client::ReadError;
use zkpot_files::FileError;
use zkpot_ledger::{
    BenchmarkDigest, ChangeError, ConfigurationError, Digest, MAX_HEADER_LENGTH, PublicKey, Round,
};

/// Why a description is invalid, or why operators should not approve a change.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum GovernanceError {
    #[error("start_time {value}: expected a time with an offset, such as 2030-01-31T09:00:00Z")]
    InvalidStartTime { value: String },
    #[error("start_time {0} is more than a day in the past")]
    PastStartTime(jiff::Timestamp),
    #[error("the start time {actual} is before {min}, the deadline of the last restored round")]
    OverlappingStartTime { min: String, actual: String },
    #[error(
        "holdouts are not restored, so the new chain would have no benchmark{}; pass --change with \
         a [[benchmarks]] entry or a curator",
        first_round.map(|round| format!(" until round {round}")).unwrap_or_default()
    )]
    NoRestoredBenchmark { first_round: Option<Round> },
    #[error("the benchmark with first_round {first_round}: {cause}")]
    InvalidBenchmark { first_round: Round, cause: &'static str },
    #[error(
        "there is no [[benchmarks]] entry; add [[curators]] for rolling holdouts, or an entry with \
         evaluation = \"public\" or \"holdout\""
    )]
    NoBenchmark,
    #[error("no [[benchmarks]] entry has a `file`, so `schema_digest` is required")]
    NoSchema,
    #[error(
        "the benchmark with first_round {first_round}: the feature schema is {actual}, expected \
         {expected}; create it with `benchmark create --schema-from`"
    )]
    WrongSchema { first_round: Round, expected: Digest, actual: Digest },
    #[error("validator {name:?}: {field} is {value:?}, expected {expected}")]
    InvalidAddress { name: String, field: &'static str, value: String, expected: &'static str },
    #[error(transparent)]
    BenchmarkSize(#[from] zkpot_model::BenchmarkError),
    #[error("the file has no [[edits]] or [[benchmarks]] entry")]
    NoEdits,
    #[error("expected either `max_verification_cost` or `max_hidden_units`, found both")]
    TwoModelLimits,
    #[error("the {role} name {name:?} begins or ends with whitespace")]
    PaddedName { role: &'static str, name: String },
    #[error("the {role} names {other:?} and {name:?} differ only in whitespace or case")]
    SimilarNames { role: &'static str, name: String, other: String },
    #[error(
        "the operator_key of validator {name:?} is the public_key of validator {holder:?}, so that \
         server could approve changes; generate a separate operator key"
    )]
    OnlineOperatorKey { name: String, holder: String },
    #[error("bank {0:?} has a curator's key, so it would know each holdout before the cut-off")]
    CuratingBank(String),
    #[error(
        "with every operator's approval the change would have {length} bytes, over the limit of \
         {MAX_HEADER_LENGTH}; split it into several changes"
    )]
    ChangeTooLarge { length: usize },
    #[error(
        "rules version {rules_version} needs every validator, but {}; upgrade them, or pass \
         --except NAME for each one that may stop",
        causes.join(", and ")
    )]
    RulesUnsupported { rules_version: u32, causes: Vec<String> },
    #[error(
        "{actual} validators would stop, but rounds finalize only while at most {fault_limit} do; \
         upgrade more of them first"
    )]
    TooManyExceptions { actual: usize, fault_limit: usize },
    #[error("key {0} is not an operator's key, so its approval would not count")]
    NotOperator(PublicKey),
    #[error("there is no registrar named {0:?}")]
    UnknownRegistrar(String),
    #[error("key {0} is the registrar's present key; generate a new one")]
    UnchangedRegistrarKey(PublicKey),
    #[error("--except {0:?} is not the name of a validator")]
    UnknownException(String),
    #[error("benchmark {digest} was scheduled for round {first_round}, so its rows are no holdout")]
    ReusedHoldout { digest: BenchmarkDigest, first_round: Round },
    #[error("benchmark {0} is already announced or released, so its rows are no holdout")]
    ReleasedHoldout(BenchmarkDigest),
    #[error(
        "after the change {actual} validators would run, but rounds finalize only while {expected} \
         do: {}; start the new validators first, check their keys, addresses and releases, and give \
         fewer of the others a new key, host or API port at a time",
        causes.join(", and ")
    )]
    NoRunningQuorum { actual: usize, expected: usize, causes: Vec<String> },
    #[error("{actual} of the current validators take part in rounds, expected at least {expected}")]
    NoCurrentQuorum { actual: usize, expected: usize },
    #[error(
        "after the change, pruned proofs would survive {actual} faulty validators, expected at least \
         {expected}; add the new validators first, remove fewer at a time, and wait after each \
         change until `zkpot status` shows that every shard is written"
    )]
    LoweredHistoryMargin { actual: i64, expected: usize },
    #[error(
        "after the change, {actual} running validators would hold the unpruned rounds, expected a \
         margin of at least {expected}; add the new validators first, remove fewer at a time, and \
         wait after each change until their backfill is complete"
    )]
    TooFewHistoryHolders { actual: usize, expected: usize },
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Configuration(#[from] ConfigurationError),
    #[error(transparent)]
    Change(#[from] ChangeError),
}

impl GovernanceError {
    /// Returns whether it may end once more validators run.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::NoRunningQuorum { .. } | Self::NoCurrentQuorum { .. })
    }
}
