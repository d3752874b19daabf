//! The classification of messages that faults select by.

use enumset::{EnumSet, EnumSetType, enum_set};
use zkpot_consensus::{BallotCertificate, Message, RoundMessage, SignedBallot};

/// What a message carries.
#[derive(Debug, EnumSetType)]
#[allow(missing_docs, reason = "each variant is named after its messages")]
pub enum MessageKind {
    Heartbeat,
    Closed,
    ClosedCertificate,
    Manifest,
    Proposal,
    Notarize,
    Nullify,
    Finalize,
    Notarization,
    Nullification,
    FinalityCertificate,
    /// Inventories, candidates, and the requests and replies for id sets and admissions.
    RoundData,
    Records,
    Transactions,
    Recovery,
    /// The requests and replies for a state, and for its confirmation.
    State,
    /// The requests and replies for the records before an adopted state.
    History,
    /// The pieces of relays, which pass between the hosts.
    Piece,
}

impl MessageKind {
    /// The messages of the replicas.
    pub const CONSENSUS: EnumSet<Self> = enumset::enum_set_complement!(Self::Piece);
    /// The messages of the agreement.
    pub const AGREEMENT: EnumSet<Self> = enum_set!(
        Self::Proposal
            | Self::Notarize
            | Self::Nullify
            | Self::Finalize
            | Self::Notarization
            | Self::Nullification
            | Self::FinalityCertificate
    );

    pub(crate) fn from_message(message: &Message) -> Self {
        match message {
            Message::Heartbeat(_) | Message::WriteLatency(_) => Self::Heartbeat,
            Message::Round(_, message) => Self::classify_round_message(message),
            Message::RecordRequest(_) | Message::Records(_) => Self::Records,
            Message::StateQuery(_)
            | Message::StateSummary(..)
            | Message::SnapshotRequest(_)
            | Message::Snapshot(_) => Self::State,
            Message::HistoryRequest(..) | Message::History(_) => Self::History,
            Message::TransactionRequest(..) | Message::Transactions(..) => Self::Transactions,
            Message::RecoveryRequest(_)
            | Message::RecoveryAnswer(..)
            | Message::EarlyRecoveryAnswer(..)
            | Message::CompactAnswer(_)
            | Message::AnswerContext(_) => Self::Recovery,
        }
    }

    fn classify_round_message(message: &RoundMessage) -> Self {
        match message {
            RoundMessage::Reopened
            | RoundMessage::Behind(_)
            | RoundMessage::Announcement(_)
            | RoundMessage::Closed(_) => Self::Closed,
            RoundMessage::ClosedCertificate(_) => Self::ClosedCertificate,
            RoundMessage::Manifest(_) => Self::Manifest,
            RoundMessage::Proposal(..) => Self::Proposal,
            RoundMessage::Ballot(SignedBallot::Notarize(_)) => Self::Notarize,
            RoundMessage::Ballot(SignedBallot::Nullify(_)) => Self::Nullify,
            RoundMessage::Ballot(SignedBallot::Finalize(_)) => Self::Finalize,
            RoundMessage::BallotCertificate(certificate) => match certificate {
                BallotCertificate::Notarize(_) => Self::Notarization,
                BallotCertificate::Nullify(_) => Self::Nullification,
                BallotCertificate::Finalize(_) => Self::FinalityCertificate,
            },
            RoundMessage::Candidate(_)
            | RoundMessage::Inventory(_)
            | RoundMessage::InventoryHash(_)
            | RoundMessage::DifferenceRequest(_)
            | RoundMessage::Difference(_)
            | RoundMessage::IdSetRequest(_)
            | RoundMessage::IdSet(_)
            | RoundMessage::AdmissionRequest(_)
            | RoundMessage::Admissions(_)
            | RoundMessage::BatchAdmissions(_) => Self::RoundData,
        }
    }
}
