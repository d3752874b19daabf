//! What a validator's response says about each member of its request's batch.

use zkpot_api::{ApiError, ErrorCode};
use zkpot_consensus::{Refusal, Response};
use zkpot_ledger::{Batch, BatchResponse, MemberSet, Progress};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Answer {
    Vote,
    Refused(ApiError),
    /// An ack, a certificate, the record or no information.
    Other,
}

impl Answer {
    pub fn has_code(&self, code: ErrorCode) -> bool {
        matches!(self, Self::Refused(error) if error.code == code)
    }

    /// Several refusals share the code `overloaded`, so this compares the message too.
    pub fn is_refusal(&self, refusal: Refusal) -> bool {
        matches!(self, Self::Refused(error) if *error == refusal.into())
    }
}

/// Returns the index and the answer of each member of `batch` that `response` is about. `requested` are
/// the members of its request.
pub(crate) fn split_response(
    batch: &Batch,
    requested: MemberSet,
    response: &Response,
) -> Vec<(usize, Answer)> {
    let answer = match response {
        Response::Batch(response) => return split_batch_response(batch, requested, response),
        Response::Progress(Progress::Vote { .. } | Progress::UnverifiedVote { .. }) => Answer::Vote,
        Response::Refused(refusal) => Answer::Refused(refusal.clone().into()),
        _ => Answer::Other,
    };
    requested.iter().map(|index| (index, answer.clone())).collect()
}

fn split_batch_response(
    batch: &Batch,
    requested: MemberSet,
    response: &BatchResponse,
) -> Vec<(usize, Answer)> {
    let voted = response.vote.map_or(MemberSet::EMPTY, |vote| vote.stored);
    let mut answers: Vec<_> = voted.iter().map(|index| (index, Answer::Vote)).collect();
    for refusal in &response.refusals {
        let answer = match refusal.error.code {
            ErrorCode::OutcomeUnknown => Answer::Other,
            _ => Answer::Refused(refusal.error.clone()),
        };
        answers.extend(refusal.members.iter().map(|index| (index, answer.clone())));
    }
    let has_certificate = |index: usize| {
        let mut batches = response.certificates.iter().map(|certificate| &certificate.batch);
        batches.any(|other| other.find_member(&batch.get_member_ids()[index]).is_some())
    };
    let admitted = (requested - response.pending - voted).filter(has_certificate);
    answers.extend(admitted.iter().map(|index| (index, Answer::Other)));
    answers
}
