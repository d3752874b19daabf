//! The first phase of admission at every validator: examine a transaction once, and vote for each
//! gateway's attempt of it (rules A4 to A6 and A11).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zkpot_ledger::claims::Vote;
use zkpot_ledger::{
    AttemptId, BodyKind, PublicKey, SignedHeader, Transaction, TransactionId, Verified,
};

use super::AdmissionContext;
use crate::context::Context;
use crate::{DeclineReason, Effect, Priority, RoundMessage, Timestamp, Verdict};

/// A sender's transactions after this many in one round are demoted.
const UNDEMOTED_TRANSACTION_COUNT: usize = 2;

/// A sender has a separate limit for each kind of transaction.
type SenderKey = (PublicKey, BodyKind);

/// A sender or a peer that names transactions. One key can be both.
pub(super) struct Source {
    pub key: PublicKey,
    pub is_peer: bool,
    /// The most ids that it may add in one round.
    pub max_count: usize,
}

/// What is known about an examined transaction.
#[derive(Clone, Copy, Debug)]
pub(super) struct Examination {
    /// The final verdict, once there is one.
    pub verdict: Option<Verdict>,
    pub priority: Priority,
}

#[derive(Debug)]
struct ExaminedTransaction {
    sender: SenderKey,
    examination: Examination,
    /// The attempts, each with its gateway, oldest first.
    attempts: Vec<(PublicKey, AttemptId)>,
}

#[derive(Debug, Default)]
struct Sender {
    /// Its examined transactions, whose headers prove to a gateway that it is at its limit.
    headers: Vec<(TransactionId, SignedHeader)>,
    has_sent_invalid_proof: bool,
    has_demoted_proof: bool,
}

#[derive(Debug, Default)]
pub(super) struct Voter {
    transactions: BTreeMap<TransactionId, ExaminedTransaction>,
    senders: BTreeMap<SenderKey, Sender>,
    /// The transactions that were named on time, and whether a peer did so.
    on_time_ids: BTreeMap<TransactionId, bool>,
    /// How many of those each sender or peer has added.
    on_time_counts: BTreeMap<PublicKey, usize>,
    /// For each gateway, the transactions of its attempts that are neither admitted nor invalid.
    unresolved_ids: BTreeMap<PublicKey, BTreeSet<TransactionId>>,
    /// The gateways that have reported unread requests.
    backlogged_gateways: BTreeSet<PublicKey>,
    /// For each gateway, the attempts that are late unless the host's backlog has their transactions.
    deferred_attempts: BTreeMap<PublicKey, BTreeMap<TransactionId, AttemptId>>,
    /// The queued proofs that are neither demoted nor admitted.
    backlog_ids: BTreeSet<TransactionId>,
    last_progress_at: Duration,
}

impl Voter {
    /// Returns the gateways that may still be about to send an admission.
    pub fn list_busy_gateways(&self) -> impl Iterator<Item = &PublicKey> {
        let unresolved = self.unresolved_ids.iter().filter(|(_, ids)| !ids.is_empty());
        unresolved.map(|(gateway, _)| gateway).chain(&self.backlogged_gateways)
    }

    pub fn has_backlog(&self) -> bool {
        !self.backlog_ids.is_empty()
    }

    /// Returns when a transaction that is not demoted was last examined, verified or admitted.
    pub fn get_last_progress_time(&self) -> Duration {
        self.last_progress_at
    }

    /// Returns whether the transaction `id` is demoted and has no verdict yet (rule A3).
    pub fn is_verified_first(&self, id: &TransactionId) -> bool {
        let examination = self.transactions.get(id).map(|examined| examined.examination);
        matches!(examination, Some(Examination { verdict: None, priority: Priority::Demoted }))
    }

    pub fn count_buffered_items(&self) -> usize {
        let attempt_counts = self.transactions.values().map(|examined| 1 + examined.attempts.len());
        let deferred_counts = self.deferred_attempts.values().map(BTreeMap::len);
        attempt_counts.chain(deferred_counts).sum::<usize>() + self.on_time_ids.len()
    }

    /// Notes that a source named the transactions `ids` at `arrival` (rule A4).
    pub fn record_first_sight(
        &mut self,
        ids: &[TransactionId],
        Source { key, is_peer, max_count }: Source,
        arrival: Timestamp,
        round: &AdmissionContext,
    ) {
        if !round.scope.is_within_skew(arrival, round.context) {
            return;
        }
        let count = self.on_time_counts.entry(key).or_default();
        for id in ids {
            if *count < max_count || self.on_time_ids.contains_key(id) {
                *self.on_time_ids.entry(*id).or_insert_with(|| {
                    *count += 1;
                    false
                }) |= is_peer;
            }
        }
    }

    /// Makes sealing wait for the attempts of `ids`, which `gateway` has yet to forward (rule A12).
    pub fn expect_attempts(
        &mut self,
        gateway: PublicKey,
        ids: &[TransactionId],
        round: &AdmissionContext,
    ) {
        self.backlogged_gateways.extend(ids.is_empty().then_some(gateway));
        let is_unresolved = |id: &&TransactionId| {
            let verdict = self.transactions.get(id).and_then(|entry| entry.examination.verdict);
            verdict != Some(Verdict::Invalid) && !round.store.is_admitted(id)
        };
        let unresolved_ids = self.unresolved_ids.entry(gateway).or_default();
        let capacity = round.store.id_sets.get_max_id_count().saturating_sub(unresolved_ids.len());
        unresolved_ids.extend(ids.iter().filter(is_unresolved).take(capacity));
    }

    /// Returns whether a peer claims to have accepted the transaction `id` on time (rule A1).
    pub fn is_held_by_peer(&self, id: &TransactionId, round: &AdmissionContext) -> bool {
        let mut attempts = self.transactions.get(id).into_iter().flat_map(|entry| &entry.attempts);
        self.on_time_ids.get(id) == Some(&true)
            || attempts.any(|(gateway, _)| *gateway != round.context.own_key)
    }

    /// Handles an attempt that `signer` signed, and that came without its transaction.
    pub fn handle_short_attempt(
        &mut self,
        (gateway, attempt_id): (PublicKey, AttemptId),
        id: TransactionId,
        signer: PublicKey,
        round: &mut AdmissionContext,
    ) {
        match self.transactions.get(&id).map(|examined| examined.sender) {
            _ if !round.scope.can_sign(round.context) => {}
            _ if round.sealer.is_sealed() => {
                round.send_message(
                    &[gateway],
                    RoundMessage::Decline(id, attempt_id, DeclineReason::Late),
                );
            }
            None => round.send_message(&[gateway], RoundMessage::AttemptRequest(id, attempt_id)),
            // Rule A5 [M]: only the transaction's sender can authorize an attempt.
            Some((sender, _)) if sender != signer => {}
            Some(_) => self.add_attempt(id, (gateway, attempt_id), round),
        }
    }

    /// Votes for or declines the attempt that the peer `gateway` has forwarded.
    pub fn handle_attempt(
        &mut self,
        (gateway, attempt_id): (PublicKey, AttemptId),
        id: TransactionId,
        transaction: &Verified<Transaction>,
        arrival: Timestamp,
        round: &mut AdmissionContext,
    ) {
        if !round.scope.can_sign(round.context) {
            return;
        }
        // Rule A4 [M]: the first sight of the transaction counts, not that of this attempt.
        let is_on_time = round.scope.is_within_skew(arrival, round.context)
            || self.transactions.contains_key(&id)
            || self.on_time_ids.contains_key(&id)
            || round.store.stored_transactions.contains(&id);
        if !is_on_time && self.defer_attempt((gateway, attempt_id), id, round) {
            return;
        }
        let result = if is_on_time && !round.sealer.is_sealed() {
            self.examine_transaction(id, transaction, round)
        } else {
            Err(DeclineReason::Late)
        };
        match result {
            Ok(_) => self.add_attempt(id, (gateway, attempt_id), round),
            Err(reason) => {
                round.send_message(&[gateway], RoundMessage::Decline(id, attempt_id, reason))
            }
        }
    }

    pub fn has_deferred_attempts(&self) -> bool {
        !self.deferred_attempts.is_empty()
    }

    /// Examines the `transaction` of a refused request, if that has made a deferred attempt on time.
    pub fn resume_deferred_attempts(
        &mut self,
        id: TransactionId,
        transaction: &Verified<Transaction>,
        round: &mut AdmissionContext,
    ) {
        if self.on_time_ids.contains_key(&id)
            && self.deferred_attempts.values().any(|attempts| attempts.contains_key(&id))
        {
            // After a failure the attempts are declined with the others.
            let _ = self.examine_transaction(id, transaction, round);
        }
    }

    /// Ends the wait of the attempts whose transactions were not in the host's backlog.
    pub fn decline_deferred_attempts(&mut self, round: &mut AdmissionContext) {
        if !self.has_deferred_attempts() || may_see_more(round) {
            return;
        }
        for (gateway, attempts) in std::mem::take(&mut self.deferred_attempts) {
            for (id, attempt_id) in attempts {
                let decline = RoundMessage::Decline(id, attempt_id, DeclineReason::Late);
                round.send_message(&[gateway], decline);
            }
        }
    }

    /// Charges the sender for a new transaction and starts to verify its proof (rule A11).
    pub fn examine_transaction(
        &mut self,
        id: TransactionId,
        transaction: &Verified<Transaction>,
        round: &mut AdmissionContext,
    ) -> Result<Examination, DeclineReason> {
        if let Some(examined) = self.transactions.get(&id) {
            return Ok(examined.examination);
        }
        let (header, context) = (transaction.get_header(), &*round.context);
        let sender_key = (header.sender, header.body.get_kind());
        let sender = self.senders.entry(sender_key).or_default();
        if sender.headers.len() >= context.parameters.max_transactions_per_sender {
            let headers = sender.headers.iter().map(|(_, header)| header.clone());
            return Err(DeclineReason::SubmissionLimit(headers.collect()));
        }
        let is_demoted = sender.has_sent_invalid_proof
            || sender.headers.len() >= UNDEMOTED_TRANSACTION_COUNT
            || sender.headers.iter().any(|(id, _)| context.verifications.is_pending(id));
        let priority = if is_demoted { Priority::Demoted } else { Priority::Receipt };
        if !context.has_proof_capacity(transaction.proof.len(), priority) {
            return Err(DeclineReason::Overloaded);
        }
        sender.has_demoted_proof |= is_demoted;
        sender.headers.push((id, transaction.signed_header.clone()));
        let verdict = round.store.stored_transactions.contains(&id).then_some(Verdict::Valid);
        if verdict.is_none() {
            start_verification(Transaction::clone(transaction), priority, round);
            self.backlog_ids.extend((!is_demoted).then_some(id));
        }
        let examination = Examination { verdict, priority };
        let examined =
            ExaminedTransaction { sender: sender_key, examination, attempts: Vec::new() };
        self.transactions.insert(id, examined);
        self.record_progress(&id, round);
        let deferred = self.deferred_attempts.iter_mut();
        let deferred = deferred.filter_map(|(gateway, ids)| Some((*gateway, ids.remove(&id)?)));
        for attempt in deferred.collect::<Vec<_>>() {
            self.add_attempt(id, attempt, round);
        }
        Ok(examination)
    }

    /// Verifies a proof that arrived after its admission, which spares fetching it (rule R6).
    pub fn verify_admitted(
        &self,
        id: TransactionId,
        transaction: Verified<Transaction>,
        round: &mut AdmissionContext,
    ) {
        if !self.transactions.contains_key(&id)
            && !round.store.stored_transactions.contains(&id)
            && round.context.has_proof_capacity(transaction.proof.len(), Priority::Backfill)
        {
            start_verification(transaction.into_inner(), Priority::Backfill, round);
        }
    }

    /// Notes an attempt of an examined transaction, and answers it once there is a verdict.
    pub fn add_attempt(
        &mut self,
        id: TransactionId,
        attempt @ (gateway, _): (PublicKey, AttemptId),
        round: &mut AdmissionContext,
    ) {
        let Some(ExaminedTransaction { attempts, examination, .. }) =
            self.transactions.get_mut(&id)
        else {
            return;
        };
        if !attempts.contains(&attempt) {
            // A correct gateway has one live attempt per transaction. The others allow for reordering.
            let max_count = round.context.parameters.max_transactions_per_sender;
            let is_same_gateway = |other: &(PublicKey, AttemptId)| other.0 == gateway;
            if attempts.iter().filter(|a| is_same_gateway(a)).count() >= max_count {
                attempts.iter().position(is_same_gateway).map(|index| attempts.remove(index));
            }
            attempts.push(attempt);
        }
        if examination.verdict != Some(Verdict::Invalid) && !round.store.is_admitted(&id) {
            self.unresolved_ids.entry(gateway).or_default().insert(id);
        }
        if let Some(verdict) = examination.verdict {
            answer_attempt(id, attempt, verdict, round);
        }
    }

    /// Handles a verdict. The write of a valid transaction has been issued.
    pub fn handle_verdict(
        &mut self,
        id: TransactionId,
        verdict: Verdict,
        round: &mut AdmissionContext,
    ) {
        self.backlog_ids.remove(&id);
        let Some(examined) = self.transactions.get_mut(&id) else { return };
        if verdict == Verdict::BenchmarkUnavailable {
            return;
        }
        examined.examination.verdict = Some(verdict);
        examined.attempts.iter().for_each(|attempt| answer_attempt(id, *attempt, verdict, round));
        if verdict == Verdict::Invalid {
            self.senders.entry(examined.sender).or_default().has_sent_invalid_proof = true;
            self.resolve_attempts(&id);
        }
        self.record_progress(&id, round);
    }

    pub fn handle_admitted(&mut self, id: TransactionId, round: &mut AdmissionContext) {
        self.backlog_ids.remove(&id);
        self.resolve_attempts(&id);
        // Rule S6: the peers may have demoted this transaction instead of the sender's other one.
        let sender = self.transactions.get(&id).and_then(|entry| self.senders.get(&entry.sender));
        if sender.is_some_and(|sender| !sender.has_demoted_proof) {
            self.record_progress(&id, round);
        }
        if round.context.verifications.is_pending(&id) {
            round.context.effects.emit_effect(Effect::DeferVerification(id));
        }
    }

    /// Rule A4 [M]: keeps `attempt_id` and returns true, if the host may yet pass a request that
    /// showed the transaction `id` in time. A decline would make the gateway give up.
    fn defer_attempt(
        &mut self,
        (gateway, attempt_id): (PublicKey, AttemptId),
        id: TransactionId,
        round: &AdmissionContext,
    ) -> bool {
        if !may_see_more(round) {
            return false;
        }
        let attempts = self.deferred_attempts.entry(gateway).or_default();
        let has_capacity = attempts.len() < round.store.id_sets.get_max_id_count();
        if has_capacity {
            attempts.insert(id, attempt_id);
        }
        has_capacity
    }

    fn resolve_attempts(&mut self, id: &TransactionId) {
        for ids in self.unresolved_ids.values_mut() {
            ids.remove(id);
        }
    }

    fn record_progress(&mut self, id: &TransactionId, round: &AdmissionContext) {
        if self
            .transactions
            .get(id)
            .is_some_and(|entry| entry.examination.priority == Priority::Receipt)
        {
            self.last_progress_at = round.context.clock.get_time();
        }
    }
}

/// Returns whether the host may yet pass a request that is a first sight in time for rule A4.
fn may_see_more(AdmissionContext { scope, sealer, context, .. }: &AdmissionContext) -> bool {
    !sealer.is_sealed()
        && context.request_backlog.is_some_and(|arrival| scope.is_within_skew(arrival, context))
}

fn start_verification(transaction: Transaction, priority: Priority, round: &mut AdmissionContext) {
    let bank_id =
        round.scope.rules.get_configuration().find_bank_id(&transaction.get_header().sender);
    let Context { verifications, effects, .. } = round.context;
    verifications.start_job(transaction, bank_id, priority, effects);
}

/// An invalid proof gets no answer, because a correct gateway reaches that verdict itself.
fn answer_attempt(
    transaction_id: TransactionId,
    (gateway, attempt_id): (PublicKey, AttemptId),
    verdict: Verdict,
    round: &mut AdmissionContext,
) {
    let (scope, claim) = (round.scope, Vote { transaction_id, attempt_id });
    if verdict == Verdict::Failed {
        let decline = RoundMessage::Decline(transaction_id, attempt_id, DeclineReason::Overloaded);
        round.send_message(&[gateway], decline);
    } else if verdict == Verdict::Valid
        && !round.sealer.is_sealed()
        && let Some(vote) = round.context.sign_claim(scope.get_committee(), claim)
    {
        scope.send_when_durable(&[gateway], RoundMessage::Vote(vote), round.context);
    }
}
