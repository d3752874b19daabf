//! What each sender has shown in one round: which transactions were on time (rules A1 and A2), and
//! how much work it has caused (rule A8).

use std::collections::{BTreeMap, BTreeSet};

use zkpot_ledger::{BodyKind, Header, PublicKey, Transaction, TransactionId};

use crate::checker::CheckedMember;
use crate::context::Context;
use crate::event::Priority;
use crate::refusal::Refusal;
use crate::round::sealing::Sealer;
use crate::round_scope::RoundScope;
use crate::timestamp::Timestamp;

/// A sender's transactions after this many in one round are demoted.
const UNDEMOTED_TRANSACTION_COUNT: usize = 2;
/// The most transactions of one sender whose arrival is remembered, accepted or not.
const MAX_SEEN_COUNT: usize = 64;

/// A sender has a separate limit for each kind of transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SenderKey {
    pub key: PublicKey,
    pub kind: BodyKind,
}

impl From<&Header> for SenderKey {
    fn from(header: &Header) -> Self {
        Self { key: header.sender, kind: header.body.get_kind() }
    }
}

/// When a transaction's first request arrived, from the earliest to the latest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum ArrivalTime {
    OnTime,
    /// After the deadline, by less than `max_clock_skew`.
    WithinSkew,
    Late,
}

#[derive(Debug, Default)]
struct Sender {
    /// Each with its weight.
    seen_ids: Vec<(TransactionId, usize, ArrivalTime)>,
    accepted_ids: Vec<TransactionId>,
    /// Those that an earlier run of the process stored or admitted, and this one has not accepted.
    restored_ids: BTreeSet<TransactionId>,
    /// The total weight of the accepted and the restored transactions.
    used_weight: usize,
    has_sent_invalid_proof: bool,
}

impl Sender {
    /// Returns whether `limit` rules out a vote for the transaction `id` of `weight`. That holds for the
    /// rest of the round.
    fn is_over_limit(&self, id: &TransactionId, weight: usize, limit: usize) -> bool {
        self.used_weight + weight > limit && !self.is_charged(id)
    }

    fn is_charged(&self, id: &TransactionId) -> bool {
        self.accepted_ids.contains(id) || self.restored_ids.contains(id)
    }

    /// Records an arrival of the transaction `id`, and returns the earliest one.
    fn record_arrival(
        &mut self,
        id: TransactionId,
        weight: usize,
        arrival_time: ArrivalTime,
    ) -> ArrivalTime {
        if let Some((.., earliest)) = self.seen_ids.iter_mut().find(|(other, ..)| *other == id) {
            *earliest = arrival_time.min(*earliest);
            return *earliest;
        }
        if self.seen_ids.len() < MAX_SEEN_COUNT {
            self.seen_ids.push((id, weight, arrival_time));
        }
        arrival_time
    }
}

#[derive(Debug, Default)]
pub(super) struct Senders(BTreeMap<SenderKey, Sender>);

impl Senders {
    pub fn count_buffered_items(&self) -> usize {
        self.0.values().map(|sender| sender.seen_ids.len()).sum()
    }

    /// Omits the transactions beyond their sender's `limit`, which this validator owes no vote.
    pub fn iterate_on_time_ids(&self, limit: usize) -> impl Iterator<Item = &TransactionId> {
        let arrivals = self.0.values().flat_map(move |sender| {
            sender
                .seen_ids
                .iter()
                .filter(move |(id, weight, _)| !sender.is_over_limit(id, *weight, limit))
        });
        arrivals
            .filter(|(.., arrival_time)| *arrival_time == ArrivalTime::OnTime)
            .map(|(id, ..)| id)
    }

    /// Returns whether the arrival of the transaction `id` is remembered. That bounds their number.
    pub fn is_seen(&self, id: &TransactionId, key: SenderKey) -> bool {
        self.0.get(&key).is_some_and(|sender| sender.seen_ids.iter().any(|(other, ..)| other == id))
    }

    /// Refuses a transaction that is not on time. The arrival counts even if something else refuses
    /// the request, so that the bank can repeat it after the deadline.
    pub fn check_arrival_time(
        &mut self,
        member: &CheckedMember,
        arrival: Timestamp,
        sealer: &Sealer,
        scope: &RoundScope,
        context: &Context,
    ) -> Result<(), Refusal> {
        let (round, deadline_ms) = (scope.get_round(), scope.get_deadline_ms());
        // Rule A1 [M]: the time of arrival decides, not the time of processing.
        let arrival_time =
            match Refusal::check_arrival(arrival, round, scope.rules.get_configuration().timing) {
                Ok(()) if sealer.is_closed_at(arrival.monotonic) => ArrivalTime::Late,
                Ok(()) => ArrivalTime::OnTime,
                Err(Refusal::Late { .. }) if scope.is_within_skew(arrival, context) => {
                    ArrivalTime::WithinSkew
                }
                Err(Refusal::Late { .. }) => ArrivalTime::Late,
                Err(refusal) => return Err(refusal),
            };
        let header = &member.signed_header.header;
        let sender = self.0.entry(header.into()).or_default();
        match sender.record_arrival(member.id, header.compute_weight(), arrival_time) {
            ArrivalTime::OnTime => Ok(()),
            // Rule A2 [M]: one of the witnesses is correct, but its clock may be far behind.
            ArrivalTime::WithinSkew if member.has_witnesses => Ok(()),
            ArrivalTime::WithinSkew | ArrivalTime::Late => {
                Err(Refusal::Late { round, deadline_ms })
            }
        }
    }

    /// Refuses a `member` without its proof that cannot get a vote, or whose arrival is not remembered. The
    /// others may be awaited, so that bounds their number (rule A8).
    pub fn check_awaitable(
        &self,
        member: &CheckedMember,
        context: &Context,
    ) -> Result<(), Refusal> {
        let (id, header) = (&member.id, &member.signed_header.header);
        let sender = self.0.get(&header.into()).ok_or(Refusal::MissingProof)?;
        let limit = context.parameters.max_transactions_per_sender;
        if sender.is_over_limit(id, header.compute_weight(), limit) {
            return Err(Refusal::SubmissionLimit);
        }
        let is_seen = self.is_seen(id, header.into());
        (is_seen || sender.is_charged(id)).then_some(()).ok_or(Refusal::MissingProof)
    }

    /// Charges the sender for the new `transaction`, and returns the priority of its proof (rule A8).
    pub fn charge_transaction(
        &mut self,
        id: TransactionId,
        transaction: &Transaction,
        context: &Context,
    ) -> Result<Priority, Refusal> {
        let header = transaction.get_header();
        let (sender, weight) = (self.0.entry(header.into()).or_default(), header.compute_weight());
        if sender.is_over_limit(&id, weight, context.parameters.max_transactions_per_sender) {
            return Err(Refusal::SubmissionLimit);
        }
        let Sender { accepted_ids, restored_ids, used_weight, has_sent_invalid_proof, .. } = sender;
        let is_demoted = *has_sent_invalid_proof
            || accepted_ids.len() >= UNDEMOTED_TRANSACTION_COUNT
            || accepted_ids.iter().any(|id| context.verifications.is_pending(id));
        let priority = if is_demoted { Priority::Demoted } else { Priority::Receipt };
        if !context.has_proof_capacity(transaction.proof.len(), priority) {
            return Err(Refusal::Overloaded);
        }
        if !restored_ids.remove(&id) {
            *used_weight += weight;
        }
        accepted_ids.push(id);
        Ok(priority)
    }

    pub fn restore_transaction(&mut self, id: TransactionId, header: &Header) {
        let sender = self.0.entry(header.into()).or_default();
        if !sender.is_charged(&id) {
            sender.restored_ids.insert(id);
            sender.used_weight += header.compute_weight();
        }
    }

    pub fn record_invalid_proof(&mut self, key: SenderKey) {
        self.0.entry(key).or_default().has_sent_invalid_proof = true;
    }
}
