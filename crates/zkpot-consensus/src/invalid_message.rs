//! The faults that only a faulty peer's message has.

use zkpot_ledger::{CertificateError, PublicKey, RecordError};

/// Why a peer's message was discarded. No correct validator sends such a message.
#[derive(Debug, thiserror::Error)]
pub(crate) enum InvalidMessage {
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Record(#[from] RecordError),
    #[error("the message is that of {actual}, but it came from {expected}")]
    WrongSender { expected: PublicKey, actual: PublicKey },
    #[error("the sender is not in the round's committee")]
    NotInCommittee,
    #[error("the certificate is not about the {0} that it accompanies")]
    MismatchedCertificate(&'static str),
    #[error("the message has {actual} ids, over the limit of {max}")]
    TooManyIds { actual: usize, max: usize },
    #[error("the message has {actual} bytes, over the limit of {max}")]
    TooLong { actual: usize, max: usize },
}

impl InvalidMessage {
    pub fn check_sender(expected: PublicKey, actual: PublicKey) -> Result<(), Self> {
        (actual == expected).then_some(()).ok_or(Self::WrongSender { expected, actual })
    }

    pub fn check_id_count(actual: usize, max: usize) -> Result<(), Self> {
        (actual <= max).then_some(()).ok_or(Self::TooManyIds { actual, max })
    }
}
