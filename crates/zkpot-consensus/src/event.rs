//! The inputs and outputs of a [`Replica`](crate::Replica).

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zkpot_ledger::{
    BenchmarkDigest, DirectRequest, FinalRecord, PublicKey, RelayId, Round, TransactionId,
    Validator,
};
use zkpot_model::Statement;
use zkpot_relay::RelayJob;

use crate::message::{Message, RoundMessage};
use crate::reads::{Read, ReadResult};
use crate::response::ResponseDraft;
use crate::storage::Write;

/// The host's handle of one client request.
pub type RequestId = u64;
/// The host's handle of one client's stream. No two streams of one run have the same.
pub type StreamId = u64;

/// Something that happened to the validator.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "the large variants are the frequent ones")]
pub enum Event {
    /// A client sent a request. Exactly one final [`Effect::Respond`] follows.
    Request {
        /// Identifies the request in the responses.
        request_id: RequestId,
        /// The request, not yet checked in any way.
        request: DirectRequest,
        /// The stream that carried it. Only a stream can take responses before the final one, and can
        /// omit [`Response::Superseded`](crate::Response::Superseded).
        stream_id: Option<StreamId>,
    },
    /// An authenticated peer sent a message.
    Message(PublicKey, Message),
    /// The link to a peer can carry messages, but earlier ones may have been lost in either
    /// direction. The host reports this after every connect and after every queue overflow. It is
    /// enough that the host at one end does. The number is the link's wire version.
    PeerConnected(PublicKey, u32),
    /// The peer's control connection closed, so it is suspected without waiting for a timeout.
    PeerDisconnected(PublicKey),
    /// The last [`Effect::Write`] is durable. After a failed write the host must stop instead.
    WriteCompleted,
    /// The result of an [`Effect::Read`].
    ReadCompleted(ReadResult),
    /// The result of an [`Effect::Verify`] or [`Effect::CheckBenchmark`].
    ProofVerified(TransactionId, Verdict),
    /// The result of an [`Effect::StartRelay`], at most once. It is ignored after [`Effect::EndRelay`].
    RelayEnded {
        /// The round of the job's committee.
        round: Round,
        /// The id of the job's plan.
        relay_id: RelayId,
        /// For each of the plan's members, the decoded proof if it has the job's hash.
        proofs: Vec<Option<Bytes>>,
    },
    /// The host now holds this benchmark durably, so the proofs that waited for it are retried.
    BenchmarkAvailable(BenchmarkDigest),
    /// The second verifier accepts every proof of this round's [`Effect::ConfirmRewards`].
    RewardsConfirmed(Round),
    /// The second verifier rejects the proof of this transaction, whose verdict was valid.
    ProofDisputed(Round, TransactionId),
    /// A correct validator has pruned the proofs up to this round, so the replica stops fetching
    /// them. It has effect only as far as the records are stored, so the host repeats it.
    HistoryPruned(Round),
}

impl Event {
    /// Returns the round whose rules check it, if it is a request or a message about an active round.
    pub(crate) fn get_round(&self) -> Option<Round> {
        match self {
            Self::Request { request, .. } => Some(request.get_round()),
            Self::Message(_, Message::Round(round, _)) => Some(*round),
            _ => None,
        }
    }

    /// Returns whether the [`Checker`](crate::Checker) may have signatures to verify in it.
    pub fn has_signatures(&self) -> bool {
        match self {
            Self::Request { .. }
            | Self::Message(_, Message::Transactions(..) | Message::Records(_)) => true,
            Self::Message(_, Message::Round(_, message)) => {
                !matches!(message, RoundMessage::Reopened | RoundMessage::Behind(_))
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
    /// more. The host may verify other proofs first (rule A5).
    DeferVerification(TransactionId),
    /// Replace the [`VerificationJob::due_at`] of this transaction, if its job is in the queue of
    /// [`Priority::Receipt`] (rule A5).
    RescheduleVerification(TransactionId, Duration),
    /// Check the own piece, send it to the recipients, collect the peers' pieces, decode them and report
    /// [`Event::RelayEnded`] (rule A10). The host needs no timer: [`Effect::EndRelay`] ends the wait.
    StartRelay(RelayJob),
    /// Stop collecting the pieces of this relay. The own piece must still be sent, because peers may need
    /// it. It follows each [`Effect::StartRelay`] whose [`Event::RelayEnded`] has not arrived.
    EndRelay(Round, RelayId),
    /// Verify the stored proofs that this record rewards on a second, independent verifier, and
    /// report [`Event::RewardsConfirmed`] or [`Event::ProofDisputed`] (rule P4).
    ConfirmRewards(Arc<FinalRecord>),
    /// Sign the response, on any thread, and send it after the request's earlier ones.
    Respond(RequestId, ResponseDraft),
    /// Show the rounds up to this one to readers. The value only grows, even across restarts.
    Report(Round),
    /// Keep links to exactly these validators. The first effect of a replica is one of these.
    /// A validator that is moving has one entry for each of its addresses.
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
    /// The job's position in the queue of [`Priority::Receipt`], as a monotonic time: earlier ones come
    /// first. It is no timer, so an idle verifier starts the job at once (rule A5).
    pub due_at: Duration,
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
