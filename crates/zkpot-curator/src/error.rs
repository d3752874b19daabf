//! Why a step of the curator failed.

use zkpot_client::{ReadError, ReleaseError, SessionError};
use zkpot_files::FileError;
use zkpot_ledger::{
    BenchmarkDigest, ChainId, Digest, HeaderError, MAX_PENDING_HOLDOUT_COUNT, PublicKey, Round,
};

/// Why the curator cannot start, or must repeat a step.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum CuratorError {
    #[error("another curator process uses this state directory")]
    AlreadyRunning,
    #[error("cannot use the curator's database in the state directory: {0}")]
    Database(Box<redb::Error>),
    #[error(
        "this round or a later one needs feature schema {0}; add a benchmark that has it with --schema-from"
    )]
    MissingSchema(Digest),
    #[error("{name}: the {action} has no receipt: {cause}")]
    NotSaved { name: String, action: &'static str, cause: String },
    #[error("the state directory has curator.redb, but lacks history/; restore it from a backup")]
    MissingHistory,
    #[error(
        "curator.redb is damaged, as a copy of a running curator's can be; its holdouts must be read \
         again from the files in sources/"
    )]
    DamagedDatabase,
    #[error(
        "history/ is damaged or inconsistent, so the ledger's benchmarks are downloaded again. Add \
         any former --schema-from benchmark that the ledger lacks"
    )]
    DamagedHistory,
    #[error(
        "history/samples/ had {0} damaged files, which were renamed. The ledger's benchmarks are \
         downloaded again. Add any former --schema-from benchmark that the ledger lacks"
    )]
    DamagedSamples(usize),
    #[error(
        "cannot compare new holdouts with the benchmarks of the previous chain {chain_id} \
         from round {first_round} to {last_round}; pass its exports with --previous-export. If \
         they are lost, --ignore-missing-exports skips them"
    )]
    MissingPreviousRounds { chain_id: ChainId, first_round: Round, last_round: Round },
    #[error("--drifting-column {0:?} is not a feature of any --schema-from benchmark")]
    UnknownColumn(String),
    #[error("no unreleased holdout has the file name or digest {0:?}")]
    UnknownHoldout(String),
    #[error("{match_count} holdouts have the file name {name:?}; give a name from accepted/")]
    AmbiguousHoldout { name: String, match_count: usize },
    #[error("{0:?} cannot be withdrawn, because its release may have been sent")]
    AlreadyReleased(String),
    #[error(
        "{0:?} cannot be withdrawn, because its rows were uploaded after the backup from which this \
         state directory is, and their release may have been sent"
    )]
    UploadedAgain(String),
    #[error(
        "this state directory will never release holdout {digest}, but the withdrawal is not \
         confirmed: {cause}. If the directory is from a backup, the holdout may have been released \
         since. Under rules version 4, the running curator sends the withdrawal to the ledger"
    )]
    UnconfirmedWithdrawal { digest: BenchmarkDigest, cause: String },
    #[error(
        "the withdrawal of {0:?} is stored, but it is not confirmed, because history/pending/ lacks an \
         intact file of that holdout. Start the curator, which reports `withdrawn` unless it has sent \
         the release"
    )]
    UnidentifiedWithdrawal(String),
    #[error("the curator key {0} has announced it, so the ledger takes only that key's withdrawal")]
    ForeignHoldout(PublicKey),
    #[error("new holdouts wait until {0} more benchmarks of the ledger have been downloaded")]
    UnreadBenchmarks(usize),
    #[error(
        "cannot compare new holdouts with the ledger's benchmarks: {0}. If validators have lost it, \
         pass --compare-from-round with a round after its last use"
    )]
    UnreadableBenchmark(Box<ReadError>),
    #[error(
        "banks know this holdout: {known_count} of its {row_count} {label} rows are in {origin}, \
         which coincidence does not explain; nothing was sent. Schedule a holdout without those \
         rows. Split a file before oversampling it, and if new transactions equal old ones, add a \
         column that distinguishes them"
    )]
    KnownRows { known_count: usize, row_count: usize, label: &'static str, origin: String },
    #[error(
        "{0:?} must be read again, but its file has left accepted/; move it back, or withdraw it"
    )]
    MissingSource(String),
    #[error(
        "{0:?} cannot be announced, because the ledger lists {MAX_PENDING_HOLDOUT_COUNT} withdrawn \
         or abandoned announcements of this key; wait until they expire, or appoint another key"
    )]
    AnnouncementLimit(String),
    #[error(
        "every waiting holdout was announced before the active banks registered, or under another \
         key; add a new file, after whose release they are announced again"
    )]
    NoHoldoutForActiveBanks,
    #[error("{0:?} cannot be announced: {1}; withdraw it, or wait for rules version 4")]
    UnsupportedSize(String, zkpot_model::BenchmarkError),
    #[error(transparent)]
    Header(#[from] HeaderError),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Release(#[from] ReleaseError),
    #[error(transparent)]
    Session(#[from] SessionError),
}

impl From<redb::Error> for CuratorError {
    fn from(error: redb::Error) -> Self {
        match error {
            redb::Error::DatabaseAlreadyOpen => Self::AlreadyRunning,
            error => Self::Database(error.into()),
        }
    }
}
