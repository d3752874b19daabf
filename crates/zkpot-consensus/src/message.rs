//! What validators send each other. The link authenticates the sender; nothing else is trusted.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use zkpot_ledger::claims::{Closed, Finalize, Manifest, Notarize, Nullify, View};
use zkpot_ledger::{
    Admission, BatchAdmission, BootId, Certificate, Digest, FinalRecord, PublicKey, RecordHash,
    Round, Signature, Signed, Transaction, TransactionId,
};

use crate::fetcher::SourceLimits;
use crate::id_set::{DifferenceRequest, IdSet, IdSetDifference, InventoryHash};

/// The version of the encoding of [`Message`] that every peer must support.
pub const WIRE_VERSION: u32 = 5;
/// The highest version that the hosts of a link may negotiate. A version only adds messages, so every
/// message has one encoding.
pub const NEWEST_WIRE_VERSION: u32 = 6;

/// The most ids in a [`Message::TransactionRequest`].
pub const MAX_TRANSACTIONS_PER_REQUEST: usize = 256;
/// The most hashes in a [`Message::StateSummary`].
pub const MAX_RECENT_HASH_COUNT: usize = 8;
/// The most ids in a [`RoundMessage::AdmissionRequest`].
pub(crate) const MAX_ADMISSIONS_PER_REQUEST: usize = 256;

/// Returns how many transactions to request at once from a peer of `wire_version`.
pub fn get_transaction_limits(wire_version: u32) -> SourceLimits {
    match wire_version {
        6.. => SourceLimits { max_item_count: MAX_TRANSACTIONS_PER_REQUEST, max_request_count: 8 },
        _ => SourceLimits { max_item_count: 32, max_request_count: 3 },
    }
}

/// The connection that a message travels on. Each class is delivered in order, and never waits
/// behind a later class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub enum TrafficClass {
    /// Heartbeats, requests, ballots and certificates.
    Control,
    /// The admissions and id sets of active rounds.
    Bulk,
    /// History, and state for a peer that was absent.
    CatchUp,
}

impl TrafficClass {
    /// Every class, in descending order of priority.
    pub const ALL: [Self; 3] = [Self::Control, Self::Bulk, Self::CatchUp];

    /// Returns the length in bytes that no correct validator's encoded message exceeds.
    pub const fn get_max_message_length(self) -> usize {
        match self {
            Self::Control => 256 << 10,
            Self::Bulk => 64 << 20,
            Self::CatchUp => 256 << 20,
        }
    }
}

/// A message between two validators.
///
/// The missing discriminants, here and in [`RoundMessage`], are those of removed messages.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the frequent one")]
pub enum Message {
    /// The sender is alive.
    Heartbeat(Heartbeat),
    /// A message about one active round.
    Round(Round, RoundMessage),
    /// Asks for the final records from this round on.
    RecordRequest(Round),
    /// Consecutive final records; none if the sender lacks the first one.
    Records(Vec<FinalRecord>),
    /// Asks for stored transactions of one round.
    TransactionRequest(Round, Vec<TransactionId>),
    /// Those of the requested transactions that the sender has.
    Transactions(Round, Vec<Transaction>),
    /// Asks `responder` for a [`RecoveryAnswer`]. Any other recipient relays it.
    RecoveryRequest(RecoveryRequest),
    /// A signed answer. A recipient other than the requester relays it.
    RecoveryAnswer(Box<RecoveryAnswer>, Signature),
    /// How many milliseconds the sender's writes take. It follows each heartbeat while that is
    /// noticeable, and once more when it no longer is.
    WriteLatency(u32) = 9,
    /// It precedes the sender's own answer to the recipient, on the same connection.
    AnswerContext(AnswerContext) = 11,
    /// The direct answer of a sender that is provisional or knows that its clock is early. It is safe
    /// only with its [`AnswerContext`].
    EarlyRecoveryAnswer(Box<RecoveryAnswer>, Signature),
    /// Asks which states the recipient can confirm.
    StateQuery(StateQuery) = 20,
    /// The query's challenge, and the hashes of the sender's last records that meet its conditions.
    StateSummary(Digest, Vec<RecordHash>),
    /// Asks for the latest state. The sender knows the configuration with this activation round.
    SnapshotRequest(Round),
    /// An encoded [`StateSnapshot`](zkpot_ledger::StateSnapshot), or no bytes.
    Snapshot(Bytes),
    /// Asks for the last records of the rounds from the first to the second.
    HistoryRequest(Round, Round),
    /// An encoded [`HistoryPage`](crate::HistoryPage).
    History(Bytes),
    /// The sender's own answer to the recipient. The link authenticates it, and it is never relayed.
    CompactAnswer(Box<CompactAnswer>) = 50,
}

impl Message {
    /// Returns the first wire version that has this message. The host drops it on an older link.
    pub fn get_wire_version(&self) -> u32 {
        match self {
            Self::Round(_, RoundMessage::Behind(_) | RoundMessage::BatchAdmissions(_)) => 6,
            Self::CompactAnswer(_)
            | Self::Round(
                _,
                RoundMessage::InventoryHash(_)
                | RoundMessage::DifferenceRequest(_)
                | RoundMessage::Difference(_),
            ) => 6,
            Self::TransactionRequest(_, ids)
                if ids.len() > get_transaction_limits(5).max_item_count =>
            {
                6
            }
            _ => WIRE_VERSION,
        }
    }

    /// Returns the connection that the message travels on.
    pub fn get_class(&self) -> TrafficClass {
        match self {
            Self::Round(_, message) => message.get_class(),
            Self::Heartbeat(_)
            | Self::WriteLatency(_)
            | Self::RecordRequest(_)
            | Self::StateQuery(_)
            | Self::StateSummary(..)
            | Self::SnapshotRequest(_)
            | Self::HistoryRequest(..)
            | Self::TransactionRequest(..)
            | Self::RecoveryRequest(_) => TrafficClass::Control,
            Self::Records(_)
            | Self::Snapshot(_)
            | Self::History(_)
            | Self::Transactions(..)
            | Self::AnswerContext(_)
            | Self::CompactAnswer(_)
            | Self::EarlyRecoveryAnswer(..)
            | Self::RecoveryAnswer(..) => TrafficClass::CatchUp,
        }
    }
}

/// The sender's state, sent periodically and whenever it changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    /// The sender's boot id.
    pub boot_id: BootId,
    /// Orders the heartbeats of one boot.
    pub sequence_number: u64,
    /// Changes whenever the sender may have lost messages to or from the recipient.
    pub link_epoch: u64,
    /// The highest round whose record the sender has stored durably.
    pub final_round: Round,
    /// The sender holds every transaction up to this round.
    pub backfilled_round: Round,
    /// Whether the sender is still recovering or its disk has stalled.
    pub is_unable_to_sign: bool,
    /// Whether the sender has recently heard from the recipient.
    pub is_receiving: bool,
    /// The sender's monotonic clock, in microseconds.
    pub sent_at_us: u64,
    /// The recipient's latest boot id, and its latest `sent_at_us` plus the time that the sender
    /// has held that value. The recipient's clock minus this sum is one round trip.
    pub echo: Option<(BootId, u64)>,
}

impl Heartbeat {
    /// Returns whether it differs from `previous` only in its sequence number and its times.
    pub fn is_repetition(&self, previous: &Self) -> bool {
        let Self { sequence_number, sent_at_us, echo, .. } = *previous;
        Self { sequence_number, sent_at_us, echo, ..*self } == *previous
    }
}

/// A message about one active round.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum RoundMessage {
    /// The sender has nothing left to wait for in this round.
    Closed(Signed<Closed>) = 6,
    /// A quorum has sent `Closed`.
    ClosedCertificate(Certificate<Closed>) = 7,
    /// The sender has sealed the round. It serves the id set and its admissions on request.
    Manifest(Signed<Manifest>) = 8,
    /// The proposal of a view, from its proposer.
    Proposal(View, Proposal) = 9,
    /// The sender's own vote in the agreement.
    Ballot(SignedBallot) = 10,
    /// A quorum's votes in the agreement.
    BallotCertificate(BallotCertificate) = 11,
    /// The hash of the id set of a notarized record, which the sender serves on request.
    Candidate(Digest) = 12,
    /// Everything that the sender has admitted, for a peer that may have missed some of it.
    Inventory(IdSet) = 13,
    /// Asks for the id set with this hash.
    IdSetRequest(Digest) = 14,
    /// A requested id set.
    IdSet(IdSet) = 15,
    /// Asks for the admissions of these transactions.
    AdmissionRequest(Vec<TransactionId>) = 16,
    /// Requested admissions, all of which have a single batch's certificate.
    Admissions(Vec<Admission>) = 17,
    /// The deadline has not passed for the sender, which withdraws its `Closed`.
    Reopened = 22,
    /// An `Inventory` by its hash. The recipient requests the difference from its own ids.
    InventoryHash(InventoryHash) = 50,
    /// Asks for an id set, as its difference from a set of the sender.
    DifferenceRequest(DifferenceRequest) = 51,
    /// A requested difference.
    Difference(IdSetDifference) = 52,
    /// What the sender has admitted. It precedes `Closed`.
    Announcement(ClosingAnnouncement) = 23,
    /// The sender has kept a client waiting for this many milliseconds, since the deadline or its last such
    /// message. From [`MAX_CLIENT_WAIT`](crate::MAX_CLIENT_WAIT) on, it has been behind (rule S8).
    Behind(u16) = 30,
    /// Any other requested admissions, with each certificate once. It needs rules version 4.
    BatchAdmissions(Vec<BatchAdmission>) = 40,
}

/// What a validator has admitted when it closes a round (rule S2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClosingAnnouncement {
    /// The hash of the admitted ids, which the recipient fetches before it seals.
    pub content_hash: Digest,
    /// Whether they include every transaction that was on time at the sender, except invalid ones.
    pub is_exhaustive: bool,
}

impl RoundMessage {
    fn get_class(&self) -> TrafficClass {
        match self {
            Self::IdSet(_)
            | Self::Difference(_)
            | Self::Admissions(_)
            | Self::BatchAdmissions(_) => TrafficClass::Bulk,
            Self::Inventory(_) => TrafficClass::CatchUp,
            _ => TrafficClass::Control,
        }
    }
}

/// What a proposer asks the validators to notarize.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Proposal {
    /// The record of the union of a quorum's manifests, which are in ascending order of signer.
    Fresh(Vec<Signed<Manifest>>),
    /// A record that an earlier view notarized.
    Notarized(RecordHash),
}

/// One validator's vote in the agreement.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "each variant is named after its claim")]
pub enum SignedBallot {
    Notarize(Signed<Notarize>),
    Nullify(Signed<Nullify>),
    Finalize(Signed<Finalize>),
}

/// A quorum's votes in the agreement.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "each variant is named after its claim")]
pub enum BallotCertificate {
    Notarize(Certificate<Notarize>),
    Nullify(Certificate<Nullify>),
    Finalize(Certificate<Finalize>),
}

/// A distant validator's question to one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateQuery {
    /// An unpredictable value that no other peer gets.
    pub challenge: Digest,
    /// The sender's last final round.
    pub final_round: Round,
    /// The hash of that round's record, which the recipient's history must contain.
    pub record_hash: RecordHash,
    /// The first round whose state the sender would adopt.
    pub min_round: Round,
}

/// A starting validator's question to one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryRequest {
    /// The validator that is recovering.
    pub requester: PublicKey,
    /// Its boot id, which proves that the answer is newer than its start.
    pub boot_id: BootId,
    /// The validator that is asked.
    pub responder: PublicKey,
}

/// The responder's state when it gave a [`RecoveryAnswer`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AnswerContext {
    /// Its wall clock, in Unix milliseconds (rule R9).
    pub wall_ms: u64,
    /// Whether its disk was empty, and only that clock says that round 1 has yet to open (rule R8).
    pub is_provisional: bool,
    /// Release 0.4.2 sets it during its first recovery on a directory of release 0.1 or 0.2, which may be a
    /// copy. The answer is then discarded.
    pub is_legacy: bool,
}

/// What one peer knows that a starting validator may have forgotten.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryAnswer {
    /// The question.
    pub request: RecoveryRequest,
    /// The responder's last final round.
    pub final_round: Round,
    /// The state of rounds `final_round + 1` and `final_round + 2`.
    pub active_rounds: [RoundSummary; 2],
}

/// A direct [`RecoveryAnswer`] that names long lists of admitted ids by their hashes (rule R14).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompactAnswer {
    /// The answer.
    pub answer: RecoveryAnswer,
    /// The responder's state when it gave it.
    pub context: AnswerContext,
    /// For each active round, what replaces the summary's `admitted_ids`, if anything.
    pub inventories: [Option<InventoryHash>; 2],
}

/// The part of a [`RecoveryAnswer`] about one active round.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundSummary {
    /// The transactions that the responder has admitted.
    pub admitted_ids: IdSet,
    /// The requester's own manifest, with its content.
    pub manifest: Option<(Signed<Manifest>, IdSet)>,
    /// The requester's own ballots.
    pub ballots: Vec<SignedBallot>,
    /// Every certificate of the agreement that the responder holds.
    pub certificates: Vec<BallotCertificate>,
    /// The content of the record that the agreement is most likely to decide.
    pub candidate: Option<IdSet>,
}
