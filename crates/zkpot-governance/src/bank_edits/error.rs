//! Why a member's edits were not sent.

use zkpot_client::{ReadError, SessionError};
use zkpot_ledger::{ChangeError, PublicKey, Round};
use zkpot_tables::TableError;

use super::RowLabel;

/// Why a request failed. A refusal by the validators is no error, but a report.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum BankEditError {
    #[error("{label}: {cause}")]
    Row { label: RowLabel, cause: RowError },
    #[error(
        "key {0} is an operator's, and operators edit banks with `zkpot change propose`; this needs \
         a registrar's key, a recovery key or a bank's key"
    )]
    OperatorKey(PublicKey),
    #[error("only a registrar can do this, and the configured key is a {0}")]
    NotRegistrar(&'static str),
    #[error(
        "round {0} is not final yet, and may have edited the same banks; try again, or use `member \
         freeze`, which does not wait"
    )]
    UnsettledRound(Round),
    #[error("the final record of round {0} lacks a transaction that has a receipt")]
    BrokenPromise(Round),
    /// The request failed after some of its transactions were saved.
    #[error(
        "{edit_count} edits are saved, up to round {round}, but then: {cause}; repeating the request \
         sends only what is missing"
    )]
    Interrupted { edit_count: usize, round: Round, cause: Box<BankEditError> },
    #[error(transparent)]
    Change(#[from] ChangeError),
    #[error(transparent)]
    Table(#[from] TableError),
    #[error(transparent)]
    Session(#[from] SessionError),
}

/// What is wrong with one bank of a request.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum RowError {
    #[error("`{0}` is missing")]
    MissingField(&'static str),
    #[error("`{field}` is {value:?}, expected the 64 hexadecimal digits of a public key")]
    InvalidKey { field: &'static str, value: String },
    #[error("the bank also occurs in {0}")]
    Repeated(RowLabel),
    #[error("there is no bank with this name")]
    UnknownBank,
    #[error("its {field} differs from the {field} {other:?} only in whitespace, case or encoding")]
    SimilarName { field: &'static str, other: String },
    #[error("the bank is already a member, with another `{0}`")]
    OtherMember(&'static str),
    #[error("the bank is a former member; `member add` readmits it")]
    FormerMember,
    #[error("`public_key` is the bank's frozen key; generate a new key, or use `member unfreeze`")]
    FrozenKey,
    #[error("the bank's group is {0:?}, which only operators can change")]
    OtherGroup(String),
    #[error("the bank has no recovery key; its registrar or the operators can set one")]
    NoRecoveryKey,
    #[error("the bank already has that key")]
    Unchanged,
    #[error("the bank is not one that this {0} manages")]
    NoAuthority(&'static str),
    #[error(transparent)]
    Change(#[from] ChangeError),
}

impl From<ReadError> for BankEditError {
    fn from(error: ReadError) -> Self {
        Self::Session(error.into())
    }
}
