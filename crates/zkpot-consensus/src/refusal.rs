//! Why a validator refuses a client's request.

use zkpot_api::{ApiError, ErrorCode};
use zkpot_ledger::{BatchError, CertificateError, HeaderError, PublicKey, Round, Timing};

use crate::timestamp::Timestamp;

/// Why a validator refused a request.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum Refusal {
    #[error("the validator is recovering after a start, or catching up")]
    Recovering,
    #[error("the request names validator {actual}, but this is {expected}")]
    WrongValidator { expected: PublicKey, actual: PublicKey },
    #[error("this validator is not a member in round {round}")]
    NotMember { round: Round },
    #[error("round {round} is not open at this validator")]
    RoundNotOpen { round: Round },
    #[error("round {round} closed at Unix time {deadline_ms} ms")]
    Late { round: Round, deadline_ms: u64 },
    #[error("{actual} validators are reachable, expected at least {expected}")]
    NoQuorum { expected: usize, actual: usize },
    #[error(transparent)]
    InvalidHeader(#[from] HeaderError),
    #[error("the proof does not prove the stated score for this key, commitment and round")]
    InvalidProof,
    #[error("this validator does not hold the round's benchmark yet")]
    BenchmarkUnavailable,
    #[error("the sender has reached its limit of transactions in this round")]
    SubmissionLimit,
    #[error("the validator is overloaded")]
    Overloaded,
    #[error("the attempt was on time, but round {round} was sealed before a quorum voted for it")]
    Sealed { round: Round },
    #[error("this validator's verifier failed on the proof")]
    VerifierFailed,
    #[error("the certificate or the witnesses are invalid: {0}")]
    InvalidCertificate(#[from] CertificateError),
    #[error("the request omits the proof, which this validator lacks")]
    MissingProof,
    #[error(transparent)]
    MalformedBatch(#[from] BatchError),
    #[error(
        "round {round} has rules version {rules_version}, but batches need version 4; send each \
         transaction in a request of its own"
    )]
    BatchNotAdmitted { round: Round, rules_version: u32 },
}

impl Refusal {
    /// Refuses unless `arrival` lies between the previous deadline and that of `round` (rule A1).
    pub(crate) fn check_arrival(
        arrival: Timestamp,
        round: Round,
        timing: Timing,
    ) -> Result<(), Self> {
        let deadline_ms = timing.get_deadline_ms(round);
        if round == 0 || arrival.wall_ms < timing.get_deadline_ms(round - 1) {
            Err(Self::RoundNotOpen { round })
        } else if arrival.wall_ms >= deadline_ms {
            Err(Self::Late { round, deadline_ms })
        } else {
            Ok(())
        }
    }
}

impl From<Refusal> for ApiError {
    fn from(refusal: Refusal) -> Self {
        let code = match refusal {
            Refusal::InvalidHeader(error) => return error.into(),
            Refusal::Recovering => ErrorCode::Recovering,
            Refusal::WrongValidator { .. } | Refusal::NotMember { .. } => ErrorCode::WrongGateway,
            Refusal::RoundNotOpen { .. } => ErrorCode::RoundNotOpen,
            Refusal::Late { .. } => ErrorCode::Late,
            Refusal::NoQuorum { .. } => ErrorCode::NoQuorum,
            Refusal::InvalidProof => ErrorCode::InvalidProof,
            Refusal::BenchmarkUnavailable => ErrorCode::BenchmarkUnavailable,
            Refusal::SubmissionLimit => ErrorCode::SubmissionLimit,
            Refusal::Overloaded | Refusal::Sealed { .. } | Refusal::VerifierFailed => {
                ErrorCode::Overloaded
            }
            Refusal::InvalidCertificate(_) => ErrorCode::InvalidSignature,
            Refusal::MissingProof => ErrorCode::MissingProof,
            Refusal::MalformedBatch(_) | Refusal::BatchNotAdmitted { .. } => {
                ErrorCode::MalformedRequest
            }
        };
        Self::new(code, refusal)
    }
}
