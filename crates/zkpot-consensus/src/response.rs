//! A validator's answers to clients. The replica decides what to sign, and the host signs it on any
//! thread.

use std::mem;
use std::sync::Arc;

use zkpot_api::{ApiError, ErrorCode};
use zkpot_ledger::claims::{Ack, UnverifiedVote};
use zkpot_ledger::{
    Batch, BatchAck, BatchCertificate, BatchResponse, BatchVote, Committee, DirectResponse,
    MAX_MEMBER_COUNT, MemberRefusal, MemberSet, Progress, Round, Signature, Signed, Signer,
};

use crate::event::{Effect, RequestId, StreamId};
use crate::refusal::Refusal;

/// The most bytes of certificates in one response. Further admitted members get `overloaded`.
const MAX_CERTIFICATE_BYTES: usize = DirectResponse::MAX_ENCODED_LENGTH / 2;
/// The most bytes of a member's error message, which can quote its header.
const MAX_MESSAGE_LENGTH: usize = DirectResponse::MAX_ENCODED_LENGTH / 4 / MAX_MEMBER_COUNT;

/// A validator's answer to a client.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Response {
    /// The request has not been accepted.
    Refused(Refusal),
    /// The transaction may be in the record, but this validator cannot sign that it will be.
    Unknown,
    /// This round is final here, so its record settles the request of a single batch. Once the round is
    /// reported, the host answers with the inclusion proof if the record has the transaction, and
    /// otherwise refuses it as late.
    RoundFinal(Round),
    /// A step toward a receipt, in the encoding of a lone sender's request.
    Progress(Progress),
    /// The answers for the members of a batch.
    Batch(Box<BatchResponse>),
    /// The request came on a stream, and the client needs no further response to it.
    Superseded,
}

impl Response {
    /// Returns whether it is the request's last response.
    pub fn is_final(&self) -> bool {
        match self {
            Self::Progress(progress) => !matches!(progress, Progress::UnverifiedVote { .. }),
            Self::Batch(response) => response.is_final(),
            _ => true,
        }
    }

    /// Returns the error that stands for [`Self::Unknown`].
    pub fn describe_unknown_outcome() -> ApiError {
        let message = "the transaction may be in the record; send it again or read the record";
        ApiError::new(ErrorCode::OutcomeUnknown, message)
    }
}

/// Where the responses to a request go, and what they are about.
#[derive(Clone, Debug)]
pub(crate) struct Requester {
    pub request_id: RequestId,
    pub stream_id: Option<StreamId>,
    /// Whether it came in the encoding of rules version 3, which its responses then keep.
    pub has_lone_encoding: bool,
    pub batch: Batch,
    /// The members that the request is about.
    pub members: MemberSet,
}

impl Requester {
    pub fn respond(&self, response: Response) -> Effect {
        Effect::Respond(self.request_id, response.into())
    }

    pub fn build_draft(&self, answers: MemberAnswers) -> ResponseDraft {
        let (batch, has_lone_encoding) = (self.batch.clone(), self.has_lone_encoding);
        ResponseDraft(Content::Members(Box::new(MemberDraft { batch, has_lone_encoding, answers })))
    }
}

/// What a validator signs about the members of a batch.
#[derive(Clone, Copy, Debug)]
pub(crate) enum MemberClaim {
    Vote { stored: MemberSet, verified: MemberSet },
    Ack(MemberSet),
}

/// What one response says about the members of a batch.
#[derive(Clone, Debug, Default)]
pub(crate) struct MemberAnswers {
    /// The committee includes this validator.
    pub claim: Option<(Committee, MemberClaim)>,
    pub pending: MemberSet,
    certificates: Vec<(MemberSet, Arc<BatchCertificate>)>,
    /// Each is [`Response::Refused`], [`Response::Unknown`] or [`Response::RoundFinal`].
    failures: Vec<(MemberSet, Response)>,
}

impl MemberAnswers {
    pub fn is_empty(&self) -> bool {
        self.claim.is_none() && self.certificates.is_empty() && self.failures.is_empty()
    }

    pub fn add_certificate(&mut self, index: usize, certificate: &Arc<BatchCertificate>) {
        match self.certificates.iter_mut().find(|(_, other)| Arc::ptr_eq(other, certificate)) {
            Some((members, _)) => members.insert(index),
            None => self.certificates.push((MemberSet::from_index(index), Arc::clone(certificate))),
        }
    }

    pub fn add_failure(&mut self, index: usize, response: Response) {
        match self.failures.iter_mut().find(|(_, other)| *other == response) {
            Some((members, _)) => members.insert(index),
            None => self.failures.push((MemberSet::from_index(index), response)),
        }
    }

    pub fn add_refusal(&mut self, index: usize, refusal: Refusal) {
        self.add_failure(index, Response::Refused(refusal));
    }

    /// Refuses the members whose certificates exceed [`MAX_CERTIFICATE_BYTES`].
    fn limit_certificates(&mut self) {
        let mut length = 0;
        for (members, certificate) in mem::take(&mut self.certificates) {
            length += borsh::object_length(&certificate).expect("a certificate has an encoding");
            if length <= MAX_CERTIFICATE_BYTES {
                self.certificates.push((members, certificate));
            } else {
                members.iter().for_each(|index| self.add_refusal(index, Refusal::Overloaded));
            }
        }
    }
}

/// A [`Response`] without its signature. The replica releases it only when rule D1 lets it leave.
#[derive(Clone, Debug)]
pub struct ResponseDraft(Content);

#[derive(Clone, Debug)]
enum Content {
    Complete(Box<Response>),
    Members(Box<MemberDraft>),
}

#[derive(Clone, Debug)]
struct MemberDraft {
    batch: Batch,
    has_lone_encoding: bool,
    answers: MemberAnswers,
}

impl From<Response> for ResponseDraft {
    fn from(response: Response) -> Self {
        Self(Content::Complete(response.into()))
    }
}

impl ResponseDraft {
    /// Returns whether it is the request's last response.
    pub fn is_final(&self) -> bool {
        match &self.0 {
            Content::Complete(response) => response.is_final(),
            Content::Members(draft) => draft.answers.pending.is_empty(),
        }
    }

    /// Returns whether it acks a transaction.
    pub(crate) fn has_ack(&self) -> bool {
        matches!(&self.0, Content::Members(draft) if matches!(draft.answers.claim, Some((_, MemberClaim::Ack(_)))))
    }

    /// Returns the response.
    ///
    /// # Panics
    ///
    /// If `signer` is not that of the replica's [`Identity`](crate::Identity).
    pub fn sign(self, signer: &dyn Signer) -> Response {
        let MemberDraft { batch, has_lone_encoding, mut answers } = match self.0 {
            Content::Complete(response) => return *response,
            Content::Members(draft) => *draft,
        };
        if batch.is_single()
            && let Some((_, failure)) = answers.failures.pop()
        {
            return failure;
        }
        answers.limit_certificates();
        let MemberAnswers { claim, pending, certificates, failures } = answers;
        let mut response = BatchResponse {
            configuration_hash: certificates.first().map(|(_, entry)| entry.configuration_hash),
            certificates: certificates.into_iter().map(|(_, certificate)| certificate).collect(),
            refusals: failures.into_iter().map(convert_failure).collect(),
            pending,
            ..BatchResponse::default()
        };
        let mut round = 0;
        if let Some((committee, claim)) = claim {
            let expectation = "signer is in the committee";
            match claim {
                MemberClaim::Vote { stored, verified } => {
                    let vote = BatchVote::sign(signer, &committee, &batch, stored, verified);
                    response.vote = Some(vote.expect(expectation));
                }
                MemberClaim::Ack(members) => {
                    let ack = BatchAck::sign(signer, &committee, &batch, members);
                    response.ack = Some(ack.expect(expectation));
                }
            }
            response.configuration_hash = Some(committee.get_configuration_hash());
            round = committee.get_round();
        }
        let progress = has_lone_encoding.then(|| convert_to_progress(&response, &batch, round));
        progress.flatten().map_or_else(|| Response::Batch(response.into()), Response::Progress)
    }
}

fn convert_failure((members, failure): (MemberSet, Response)) -> MemberRefusal {
    let mut error = match failure {
        Response::Refused(refusal) => refusal.into(),
        _ => Response::describe_unknown_outcome(),
    };
    error.message.truncate(error.message.floor_char_boundary(MAX_MESSAGE_LENGTH));
    MemberRefusal { members, error }
}

/// Returns `response` to the single `batch` in the encoding of rules version 3, unless it has a
/// certificate of another kind of batch.
fn convert_to_progress(response: &BatchResponse, batch: &Batch, round: Round) -> Option<Progress> {
    fn attach<C>(round: Round, claim: C, signer: u8, signature: Signature) -> Signed<C> {
        Signed { round, claim, signer: signer.into(), signature }
    }
    let (configuration_hash, claim) = (response.configuration_hash?, batch.get_claim(0));
    Some(match (response.vote, response.ack) {
        (Some(BatchVote { signer, verified, signature, .. }), _) if verified.is_empty() => {
            let vote = attach(round, UnverifiedVote(claim), signer, signature);
            Progress::UnverifiedVote { configuration_hash, vote }
        }
        (Some(BatchVote { signer, signature, .. }), _) => {
            Progress::Vote { configuration_hash, vote: attach(round, claim, signer, signature) }
        }
        (None, Some(BatchAck { signer, signature, .. })) => {
            let claim = Ack { transaction_id: claim.transaction_id };
            Progress::Ack { configuration_hash, ack: attach(round, claim, signer, signature) }
        }
        (None, None) => Progress::Admitted(response.certificates.first()?.to_single()?),
    })
}
