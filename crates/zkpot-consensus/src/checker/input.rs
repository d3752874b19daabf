//! Events after their signatures have been checked, grouped by the state machine that takes them.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zkpot_ledger::claims::{Closed, Finalize, Manifest, Notarize, Nullify, View};
use zkpot_ledger::{
    BatchCertificate, Certificate, Digest, Header, HeaderError, PublicKey, RecordHash,
    RelayedProofs, Round, Signed, SignedBatchIntent, SignedHeader, Transaction, TransactionId,
    Verified,
};

use crate::id_set::{DifferenceRequest, IdSetDifference, InventoryHash};
use crate::invalid_message::InvalidMessage;
use crate::message::{ClosingAnnouncement, RoundMessage};
use crate::response::{MemberAnswers, Requester};
use crate::{BallotCertificate, Event, IdSet, Refusal, SignedBallot};

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "the large variants are the frequent ones")]
pub(crate) enum Input {
    Request(Requester, Round, Request),
    /// A peer's message about an active round.
    Round(PublicKey, Round, Result<RoundInput, InvalidMessage>),
    /// A peer's message about another round. It is not checked, and only the timeline uses it.
    InactiveRound(PublicKey, Round, Option<PeerStep>),
    /// Fetched transactions, each with its sender's signature and the proof that its header names.
    Transactions(PublicKey, Round, Vec<(TransactionId, Transaction)>),
    /// An event of a round that had not opened yet. The replica has it checked again.
    Premature(Event),
    /// An event in which the checker has nothing to check.
    Other(Event),
}

impl Input {
    pub fn is_invalid(&self) -> bool {
        match self {
            Self::Request(
                ..,
                Request::Vote(Err(refusal))
                | Request::Admission(Err(refusal))
                | Request::Intent(Err(refusal)),
            ) => matches!(
                refusal,
                Refusal::InvalidCertificate(_)
                    | Refusal::InvalidHeader(HeaderError::InvalidSignature)
            ),
            input => matches!(input, Self::Round(.., Err(_))),
        }
    }

    /// Returns the peer, if this is a peer's message.
    pub fn get_sender(&self) -> Option<PublicKey> {
        match self {
            Self::Round(peer, ..)
            | Self::InactiveRound(peer, ..)
            | Self::Transactions(peer, ..)
            | Self::Premature(Event::Message(peer, _))
            | Self::Other(Event::Message(peer, _)) => Some(*peer),
            _ => None,
        }
    }
}

/// A client's request.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "the large variants are the frequent ones")]
pub(crate) enum Request {
    Vote(Result<CheckedVoteRequest, Refusal>),
    Admission(Result<Vec<CheckedAdmission>, Refusal>),
    Intent(Result<Box<SignedBatchIntent>, Refusal>),
}

/// A request that the batch's submitter has signed for this validator.
#[derive(Debug)]
pub(crate) struct CheckedVoteRequest {
    /// The members that have passed the checks.
    pub members: Vec<CheckedMember>,
    /// The refusals of the others.
    pub answers: MemberAnswers,
    /// For each of both, its sender, if that has authorized the submitter and is in the configuration.
    pub senders: Vec<Option<PublicKey>>,
    /// A plan that fits the batch, with a piece of its length.
    pub relay: Option<Box<RelayedProofs>>,
}

/// A transaction that its round admits if its proof is valid, and whose sender has authorized the
/// submitter.
#[derive(Debug)]
pub(crate) struct CheckedMember {
    /// Its index in the batch.
    pub index: usize,
    pub id: TransactionId,
    pub signed_header: SignedHeader,
    /// The proof that the header names, unless the request omits it.
    pub proof: Option<Bytes>,
    /// Whether f + 1 validators have voted for it in this batch.
    pub has_witnesses: bool,
}

impl CheckedMember {
    pub fn into_transaction(self) -> Option<Transaction> {
        Some(Transaction { signed_header: self.signed_header, proof: self.proof? })
    }
}

#[derive(Debug)]
pub(crate) struct CheckedAdmission {
    /// It has been verified, unless `new_members` is empty.
    pub certificate: Arc<BatchCertificate>,
    /// The ids of all headers that came with it.
    pub ids: Vec<TransactionId>,
    /// Those that the replica had not admitted. The certificate certifies each.
    pub new_members: Vec<(TransactionId, Header)>,
}

#[derive(Debug)]
pub(crate) enum RoundInput {
    Store(StoreInput),
    Sealing(SealingInput),
    Decision(DecisionInput),
}

#[derive(Debug)]
pub(crate) enum StoreInput {
    Inventory(IdSet),
    InventoryHash(InventoryHash),
    DifferenceRequest(DifferenceRequest),
    Difference(IdSetDifference),
    IdSetRequest(Digest),
    IdSet(IdSet),
    AdmissionRequest(Vec<TransactionId>),
    Admissions(Vec<CheckedAdmission>),
}

#[derive(Debug)]
pub(crate) enum SealingInput {
    Reopened,
    /// How long the peer has kept a client waiting.
    Behind(Duration),
    Announcement(ClosingAnnouncement),
    Closed(Verified<Signed<Closed>>),
    ClosedCertificate(Verified<Certificate<Closed>>),
    Manifest(Verified<Signed<Manifest>>),
}

#[derive(Debug)]
pub(crate) enum DecisionInput {
    Proposal(View, CheckedProposal),
    Ballot(VerifiedBallot),
    Certificate(VerifiedBallotCertificate),
    Candidate(Digest),
}

#[derive(Debug)]
pub(crate) enum CheckedProposal {
    /// Manifests of distinct signers.
    Fresh(Vec<Verified<Signed<Manifest>>>),
    Notarized(RecordHash),
}

#[derive(Clone, Debug)]
pub(crate) enum VerifiedBallot {
    Notarize(Verified<Signed<Notarize>>),
    Nullify(Verified<Signed<Nullify>>),
    Finalize(Verified<Signed<Finalize>>),
}

impl From<VerifiedBallot> for SignedBallot {
    fn from(ballot: VerifiedBallot) -> Self {
        match ballot {
            VerifiedBallot::Notarize(signed) => Self::Notarize(signed.into_inner()),
            VerifiedBallot::Nullify(signed) => Self::Nullify(signed.into_inner()),
            VerifiedBallot::Finalize(signed) => Self::Finalize(signed.into_inner()),
        }
    }
}

#[derive(Debug)]
pub(crate) struct VerifiedBallotCertificate(pub(super) BallotCertificate);

impl VerifiedBallotCertificate {
    pub fn into_inner(self) -> BallotCertificate {
        self.0
    }
}

impl Deref for VerifiedBallotCertificate {
    type Target = BallotCertificate;

    fn deref(&self) -> &BallotCertificate {
        &self.0
    }
}

/// How far a message shows its sender to have come in a round.
#[derive(Clone, Copy, Debug)]
pub(crate) enum PeerStep {
    Closed,
    Reopened,
    Sealed,
    Finalized(View),
    Decided,
    Stored,
}

impl PeerStep {
    pub fn from_input(input: &RoundInput) -> Option<Self> {
        use RoundInput::{Decision, Sealing};
        match input {
            Sealing(SealingInput::Closed(_)) => Some(Self::Closed),
            Sealing(SealingInput::Reopened) => Some(Self::Reopened),
            Sealing(SealingInput::Manifest(_)) => Some(Self::Sealed),
            Decision(DecisionInput::Ballot(VerifiedBallot::Finalize(signed))) => {
                Some(Self::Finalized(signed.claim.view))
            }
            Decision(DecisionInput::Certificate(certificate)) => {
                Self::from_certificate(certificate)
            }
            _ => None,
        }
    }

    pub(super) fn from_message(message: &RoundMessage) -> Option<Self> {
        match message {
            RoundMessage::Closed(_) => Some(Self::Closed),
            RoundMessage::Manifest(_) => Some(Self::Sealed),
            RoundMessage::Ballot(SignedBallot::Finalize(signed)) => {
                Some(Self::Finalized(signed.claim.view))
            }
            RoundMessage::BallotCertificate(certificate) => Self::from_certificate(certificate),
            _ => None,
        }
    }

    fn from_certificate(certificate: &BallotCertificate) -> Option<Self> {
        matches!(certificate, BallotCertificate::Finalize(_)).then_some(Self::Decided)
    }
}
