//! The inputs and outputs of a [`Replica`](crate::Replica).

use std::sync::Arc;

use bytes::Bytes;
use zkpot_ledger::claims::Ack;
use zkpot_ledger::{
    BenchmarkDigest, Certificate, DirectRequest, FinalRecord, Progress, PublicKey, Round,
    SignedAttempt, Transaction, TransactionId, Validator,
};
use zkpot_model::Statement;

use crate::{Message, Read, ReadResult, Refusal, RoundMessage, Write};

/// The host's handle of one client request.
pub type RequestId = u64;

/// Something that happened to the validator.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "the large variants are the frequent ones")]
pub enum Event {
    /// A client sent a transaction. Exactly one [`Effect::Respond`] follows.
    Submit {
        /// Identifies the request in the response.
        request_id: RequestId,
        /// The sender's authorization for this gateway.
        attempt: SignedAttempt,
        /// The transaction, not yet checked in any way.
        transaction: Transaction,
    },
    /// A client sent a request of direct admission. Exactly one [`Effect::Respond`] follows.
    Direct {
        /// Identifies the request in the response.
        request_id: RequestId,
        /// The request, not yet checked in any way.
        request: DirectRequest,
    },
    /// An authenticated peer sent a message.
    Message(PublicKey, Message),
    /// The link to a peer can carry messages, but earlier ones may have been lost in either
    /// direction. The host reports this after every connect and after every queue overflow. It is
    /// enough that the host at one end does.
    PeerConnected(PublicKey),
    /// The peer's control connection closed, so it is suspected without waiting for a timeout.
    PeerDisconnected(PublicKey),
    /// The last [`Effect::Write`] is durable. After a failed write the host must stop instead.
    WriteCompleted,
    /// The result of an [`Effect::Read`].
    ReadCompleted(ReadResult),
    /// The result of an [`Effect::Verify`] or [`Effect::CheckBenchmark`].
    ProofVerified(TransactionId, Verdict),
    /// The host now holds this benchmark durably, so the proofs that waited for it are retried.
    BenchmarkAvailable(BenchmarkDigest),
    /// The second verifier accepts every proof of this round's [`Effect::ConfirmRewards`].
    RewardsConfirmed(Round),
    /// The second verifier rejects the proof of this transaction, whose verdict was valid.
    ProofDisputed(Round, TransactionId),
}

impl Event {
    /// Returns the round whose rules check it, if it is a request or a message about an open round.
    pub(crate) fn get_round(&self) -> Option<Round> {
        match self {
            Self::Submit { transaction, .. } => Some(transaction.get_header().round),
            Self::Direct { request, .. } => Some(request.get_round()),
            Self::Message(_, Message::Round(round, _)) => Some(*round),
            _ => None,
        }
    }

    /// Returns whether the [`Checker`](crate::Checker) may have signatures to verify in it.
    pub fn has_signatures(&self) -> bool {
        match self {
            Self::Submit { .. }
            | Self::Message(_, Message::Transactions(..) | Message::Records(_)) => true,
            Self::Direct { request, .. } => !matches!(request, DirectRequest::Poll { .. }),
            Self::Message(_, Message::Round(_, message)) => {
                !matches!(message, RoundMessage::Drained | RoundMessage::Reopened)
            }
            _ => false,
        }
    }
}

/// Something that the host must do.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "the large variants are the frequent ones")]
pub enum Effect {
    /// Send the message to each peer, on the connection of its class. The host may drop it if it
    /// later reports [`Event::PeerConnected`].
    Send(Vec<PublicKey>, Message),
    /// Apply the writes in order and atomically, make them durable, and report
    /// [`Event::WriteCompleted`]. At most one batch is outstanding; the next one collects the
    /// writes that arise meanwhile.
    Write(Vec<Write>),
    /// Call [`Read::execute`] off the replica's thread, and report [`Event::ReadCompleted`].
    Read(Read),
    /// Verify a proof, and report [`Event::ProofVerified`].
    Verify(VerificationJob),
    /// Answer with [`Event::ProofVerified`]: the transaction is valid if the host holds the
    /// benchmark durably, and otherwise that is unavailable.
    CheckBenchmark(TransactionId, BenchmarkDigest),
    /// This transaction is admitted or its round is final, so no receipt waits for its verdict any
    /// more. The host may verify other proofs first (rule A13).
    DeferVerification(TransactionId),
    /// Verify the stored proofs that this record rewards on a second, independent verifier, and
    /// report [`Event::RewardsConfirmed`] or [`Event::ProofDisputed`] (rule P4).
    ConfirmRewards(Arc<FinalRecord>),
    /// Answer a client.
    Respond(RequestId, Response),
    /// Show the rounds up to this one to readers. The value only grows, even across restarts.
    Report(Round),
    /// Keep links to exactly these validators. The first effect of a replica is one of these.
    SetPeers(Vec<Validator>),
}

/// One proof to verify.
#[derive(Clone, Debug)]
pub struct VerificationJob {
    /// Identifies the job in the verdict.
    pub transaction_id: TransactionId,
    /// The benchmark to verify against.
    pub benchmark_digest: BenchmarkDigest,
    /// The public inputs, all taken from the signed header.
    pub statement: Statement,
    /// The proof.
    pub proof: Bytes,
    /// The job's queue.
    pub priority: Priority,
}

/// The order in which the host verifies proofs: lower values first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    /// A client waits for a receipt.
    Receipt,
    /// A client waits, but its bank has sent an invalid proof or several proofs in this round.
    Demoted,
    /// The proof is already admitted, and is needed before its round is reported or for history.
    Backfill,
}

/// The result of a [`VerificationJob`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The proof proves the statement.
    Valid,
    /// It does not.
    Invalid,
    /// The host does not hold the benchmark durably. It should obtain it, and then report
    /// [`Event::BenchmarkAvailable`].
    BenchmarkUnavailable,
    /// The verifier failed, which says nothing about the proof. The validator does not vote.
    Failed,
}

/// A validator's answer to a client.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Response {
    /// The receipt: the transaction will be in its round's record.
    Saved(Certificate<Ack>),
    /// This attempt puts nothing in the record.
    Refused(Refusal),
    /// The transaction has an admission certificate, but no quorum has acknowledged it.
    Unknown,
    /// This round is final here, so its record settles the request. Once the round is reported,
    /// the host answers with the inclusion proof if the record has the transaction, and otherwise
    /// refuses it as late.
    RoundFinal(Round),
    /// A step toward a receipt, in answer to an [`Event::Direct`] only.
    Progress(Progress),
}
