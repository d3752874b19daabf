//! Why a bank's operation failed. A validators' refusal is no error, but a [`SendReport`].
//!
//! [`SendReport`]: crate::SendReport

use zkpot_api::ErrorCode;
use zkpot_client::{ReadError, SessionError};
use zkpot_files::FileError;
use zkpot_ledger::{
    ChainError, Commitment, Configuration, Digest, HeaderError, PublicKey, Round, ScheduledSchema,
};
use zkpot_proof::ProveError;

/// Why an operation of a [`Bank`](crate::Bank) failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum BankError {
    #[error(
        "key {key} is not a member bank's in round {round}; it has been rotated, frozen or removed, \
         or has not been added yet"
    )]
    UnknownBank { key: PublicKey, round: Round },
    #[error(
        "key {key} is frozen in round {round}; the bank's recovery key or its registrar can replace \
         or unfreeze it"
    )]
    FrozenKey { key: PublicKey, round: Round },
    /// Nothing was sent, because a read failed. `code` is `None` if no validator answered.
    #[error("{message}")]
    Unavailable { round: Round, code: Option<ErrorCode>, message: String },
    #[error("{cause}")]
    ModelTooLarge { round: Round, cause: HeaderError },
    #[error("{0}; expected the output of `zkpot model train` or `zkpot model import`")]
    NotModel(FileError),
    #[error("the transaction is not a submission")]
    NotSubmission,
    #[error("the model is for feature schema {actual}, but the consortium uses {expected}")]
    WrongSchema { expected: Digest, actual: Digest },
    #[error(
        "the feature schema changes to {} in round {}; replace the model with one for that schema",
        .0.schema_digest,
        .0.first_round
    )]
    SchemaChange(ScheduledSchema),
    #[error(
        "after round {0} the ledger held another registration for this bank, made from another \
         state directory or by someone else who had the key; registering again"
    )]
    ReplacedRegistration(Round),
    #[error(
        "the record of round {0} does not count this bank's saved registration, because the key was \
         frozen or the validators were restored; registering again"
    )]
    LostRegistration(Round),
    #[error("the bank had registered no model by cut-off round {0}")]
    Unregistered(Round),
    #[error(
        "the round admits only the model with commitment {commitment}, which was registered by \
         cut-off round {cutoff_round}, but its copy cannot be read: {cause}"
    )]
    RegisteredModelMissing { commitment: Commitment, cutoff_round: Round, cause: Box<BankError> },
    #[error("no benchmark is scheduled for round {0}")]
    NoBenchmark(Round),
    #[error("no change of the feature schema is scheduled")]
    NoNextSchema,
    #[error(
        "the validators hold no public benchmark of feature schema {0}; a curator publishes one \
         with --schema-from"
    )]
    NoSchemaBenchmark(Digest),
    #[error(
        "{0}; list the file under `benchmarks` in the configuration, or have it uploaded with \
         `zkpot benchmark release`"
    )]
    BenchmarkAbsent(ReadError),
    #[error(
        "a proof of this model on {row_count} rows needs about {} MiB of memory, but {} MiB is \
         available to this process; use a smaller model or a larger machine",
        required_bytes.div_ceil(1 << 20),
        available_bytes >> 20
    )]
    OutOfMemory { row_count: usize, required_bytes: u64, available_bytes: u64 },
    #[error("{0} proofs in a row were too late for their rounds")]
    ProofsTooSlow(usize),
    #[error("the receipt cannot be checked: {0}; set `genesis` to the genesis file")]
    ReceiptBeforeCheckpoint(ChainError),
    #[error("the receipt cannot be checked: {0}; set `genesis` to its own chain's genesis")]
    ReceiptOfOtherChain(ChainError),
    #[error("the receipt is invalid: {0}")]
    InvalidReceipt(ChainError),
    #[error("cannot start the prover's threads: {0}")]
    ProverThreads(#[from] rayon::ThreadPoolBuildError),
    #[error("the proof did not end before the deadline of round {0}")]
    ProofAfterDeadline(Round),
    #[error("key {key} is already in use for the subdirectory {other_name:?}")]
    DuplicateKey { key: PublicKey, other_name: String },
    #[error(
        "a bug has stopped this bank, which will be opened again; standard error has the panic"
    )]
    Panic,
    #[error("a file operation or lock has not returned for {} s", .0.as_secs())]
    HungOperation(std::time::Duration),
    #[error(
        "key {key} of the key file is not a member bank's in round {round}, so the agent uses the \
         previous key until it is, or until a restart"
    )]
    PreviousKeyInUse { key: PublicKey, round: Round },
    #[error("the configured key is not a member's, so the connections use the key of {0:?}")]
    BorrowedKey(String),
    #[error(
        "another agent has replaced this bank's registration, and has submitted its model in round \
         {0}; that registration stays while it does so"
    )]
    RegistrationInUse(Round),
    #[error(transparent)]
    Prove(#[from] ProveError),
    #[error(transparent)]
    Session(#[from] SessionError),
}

impl BankError {
    /// Returns why `key` is no bank's in `round`, as far as its `configuration` is known.
    pub(crate) fn from_unusable_key(
        configuration: &Configuration,
        key: PublicKey,
        round: Round,
    ) -> Self {
        match configuration.find_frozen_bank_id(&key) {
            Some(_) => Self::FrozenKey { key, round },
            None => Self::UnknownBank { key, round },
        }
    }

    /// Returns whether a submission ended because the validators lack the benchmark's rows.
    pub fn is_benchmark_unavailable(&self) -> bool {
        matches!(self, Self::Unavailable { code: Some(ErrorCode::BenchmarkUnavailable), .. })
    }

    /// Returns the error of an operation for `round` that followed `synchronization`. If that failed,
    /// the configuration may be outdated, so an error that depends on it is reported as the outage.
    pub(crate) fn apply_synchronization(
        self,
        round: Round,
        synchronization: &Result<(), ReadError>,
    ) -> Self {
        let cause = match synchronization {
            Ok(()) | Err(ReadError::Denied(_)) => return self,
            Err(cause) => cause,
        };
        let is_reachable =
            !matches!(cause, ReadError::Failed { cause, .. } if cause.get_code().is_none());
        let (round, message) = match self {
            Self::Unavailable { round, message, .. } => (round, format!("{message}; {cause}")),
            Self::UnknownBank { round, .. } | Self::FrozenKey { round, .. } => {
                (round, format!("the key's membership cannot be checked: {cause}"))
            }
            Self::ModelTooLarge { .. } | Self::WrongSchema { .. } | Self::NoBenchmark(_) => (
                round,
                format!("{cause}; by the stored configuration, which may be outdated, {self}"),
            ),
            _ => return self,
        };
        Self::Unavailable { round, code: is_reachable.then_some(ErrorCode::NoQuorum), message }
    }
}

impl From<FileError> for BankError {
    fn from(error: FileError) -> Self {
        Self::Session(error.into())
    }
}

impl From<ReadError> for BankError {
    fn from(error: ReadError) -> Self {
        Self::Session(error.into())
    }
}
