//! Why a validator refuses a client's request.

use zkpot_api::{ApiError, ErrorCode};
use zkpot_ledger::{BootId, CertificateError, HeaderError, PublicKey, Round, Timing};

use crate::Timestamp;

/// Why a gateway refused an attempt.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum Refusal {
    #[error("the validator is recovering after a start, or catching up")]
    Recovering,
    #[error("the attempt names gateway {actual}, but this is {expected}")]
    WrongGateway { expected: PublicKey, actual: PublicKey },
    #[error("the attempt names an earlier boot of this gateway; the current boot id is {current}")]
    StaleBootId { current: BootId },
    #[error("this attempt has already been refused; send a new one with a fresh nonce")]
    ReplayedAttempt,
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
    #[error("this gateway has forwarded {max} attempts of the sender in this round; use another")]
    AttemptLimit { max: usize },
    #[error("the validators are overloaded")]
    Overloaded,
    #[error("the attempt was on time, but round {round} was sealed before a quorum voted for it")]
    Sealed { round: Round },
    #[error("this validator's verifier failed on the proof")]
    VerifierFailed,
    #[error("the attempt's boot id is not the hash of the request's token")]
    WrongToken,
    #[error("the admission certificate is invalid: {0}")]
    InvalidCertificate(#[from] CertificateError),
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
            Refusal::StaleBootId { current } => {
                let error = Self::new(ErrorCode::StaleBootId, refusal);
                return Self { boot_id: Some(current), ..error };
            }
            Refusal::Recovering => ErrorCode::Recovering,
            Refusal::WrongGateway { .. } | Refusal::NotMember { .. } => ErrorCode::WrongGateway,
            Refusal::ReplayedAttempt => ErrorCode::ReplayedAttempt,
            Refusal::RoundNotOpen { .. } => ErrorCode::RoundNotOpen,
            Refusal::Late { .. } => ErrorCode::Late,
            Refusal::NoQuorum { .. } => ErrorCode::NoQuorum,
            Refusal::InvalidProof => ErrorCode::InvalidProof,
            Refusal::BenchmarkUnavailable => ErrorCode::BenchmarkUnavailable,
            Refusal::SubmissionLimit => ErrorCode::SubmissionLimit,
            Refusal::AttemptLimit { .. }
            | Refusal::Overloaded
            | Refusal::Sealed { .. }
            | Refusal::VerifierFailed => ErrorCode::Overloaded,
            Refusal::WrongToken => ErrorCode::MalformedRequest,
            Refusal::InvalidCertificate(_) => ErrorCode::InvalidSignature,
        };
        Self::new(code, refusal)
    }
}
