//! One round, from its first attempt until its record is decided.
//!
//! [`ActiveRound`] routes inputs to three state machines, which share a [`RoundStore`] and never
//! change each other:
//!
//! | Machine | Rules | Reads |
//! | --- | --- | --- |
//! | [`Admitter`] | A | whether the round is closed or sealed |
//! | [`Sealer`] | S | what the admitter has yet to finish |
//! | [`Decider`] | C | the manifests |

mod admission;
mod decision;
mod id_sets;
mod progress;
mod sealing;
mod store;
mod submitter_timeout;
mod summary;
mod window;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use zkpot_ledger::claims::View;
use zkpot_ledger::{
    Batch, BatchAdmission, BenchmarkDigest, Header, Intent, LedgerState, MemberSet, PublicKey,
    RoundContext, SignedBatchIntent, Transaction, TransactionId,
};

use self::admission::{AdmissionContext, Admitter};
use self::decision::Decider;
pub(crate) use self::progress::{RoundProgress, ViewProgress};
use self::sealing::{ClosingLimit, Sealer};
use self::store::{RoundStore, StoredAdmission};
pub(crate) use self::summary::SummaryHashes;
pub(crate) use self::window::ActiveRounds;
use crate::checker::{CheckedAdmission, CheckedVoteRequest, RoundInput, StoreInput};
use crate::clock::Backoff;
use crate::context::Context;
use crate::invalid_message::InvalidMessage;
use crate::parameters::MAX_CLIENT_WAIT;
use crate::response::{MemberAnswers, MemberClaim, Requester};
use crate::round_scope::RoundScope;
use crate::storage::RelayCharges;
use crate::{
    IdSet, JournalEntry, Phase, Refusal, Response, RoundMessage, RoundStatus, Timestamp, Verdict,
};

pub(crate) struct ActiveRound {
    pub scope: RoundScope,
    store: RoundStore,
    admitter: Admitter,
    sealer: Sealer,
    decider: Decider,
    /// The validators that drop this round's messages, because they have not opened it yet.
    lagging_validators: BTreeSet<PublicKey>,
    /// The timer of rule C8, which starts again in each view.
    rebroadcast: (View, Backoff),
}

impl ActiveRound {
    fn new(rules: Arc<RoundContext>, context: &Context) -> Self {
        let scope = RoundScope::new(rules, context);
        let is_lagging = |key: &PublicKey| context.peers.is_lagging(key, scope.get_round());
        Self {
            store: RoundStore::new(&scope, context),
            admitter: Admitter::default(),
            sealer: Sealer::default(),
            decider: Decider::default(),
            lagging_validators: scope.peers.iter().copied().filter(is_lagging).collect(),
            rebroadcast: Default::default(),
            scope,
        }
    }

    /// Returns whether this validator can expect to compute the round's record by itself.
    pub fn is_voting(&self, context: &Context) -> bool {
        self.scope.can_sign(context) && !self.decider.ballots.is_decided()
    }

    pub fn is_awaiting_request(&self, arrival: Timestamp, context: &Context) -> bool {
        self.sealer.is_awaiting_request(
            arrival,
            self.admitter.get_pending_work(),
            &self.scope,
            context,
        )
    }

    pub fn get_status(&self, ledger: &LedgerState) -> RoundStatus {
        let Self { scope, decider, .. } = self;
        let expected = scope.get_quorum_size();
        let actual = self.sealer.list_complete_manifests(&self.store).count();
        let view = decider.ballots.get_current_view();
        let phase = match self.sealer.get_phase(expected) {
            _ if decider.ballots.is_decided() => Phase::FetchingRecord,
            Some(phase) => phase,
            None if ledger.get_round() + 1 < scope.get_round() => Phase::AwaitingPreviousRound,
            None if actual < expected => Phase::CollectingManifests { expected, actual },
            None => Phase::Voting { view, proposer: decision::get_proposer(view, ledger, scope) },
        };
        RoundStatus {
            round: scope.get_round(),
            deadline_ms: scope.get_deadline_ms(),
            is_member: scope.is_in_committee(),
            admitted_count: self.store.get_admissions().len(),
            in_flight_count: self.admitter.count_waiting_transactions(),
            phase,
        }
    }

    pub fn count_buffered_items(&self) -> usize {
        self.store.count_buffered_items()
            + self.admitter.count_buffered_items()
            + self.decider.ballots.count_buffered_items()
    }

    /// Responds to a client now or later, unless the result is a refusal.
    pub fn handle_vote_request(
        &mut self,
        requester: &Requester,
        request: Result<CheckedVoteRequest, Refusal>,
        arrival: Timestamp,
        context: &mut Context,
    ) -> Result<(), Refusal> {
        self.scope.check_member()?;
        let (admitter, mut round) = self.borrow_admitter(context);
        admitter.handle_vote_request(requester.clone(), request?, arrival, &mut round);
        Ok(())
    }

    /// Records the `arrival` of a request that is refused because this validator is recovering.
    pub fn record_arrival(
        &mut self,
        request: &CheckedVoteRequest,
        arrival: Timestamp,
        context: &Context,
    ) {
        self.admitter.record_arrival(request, arrival, &self.sealer, &self.scope, context);
    }

    /// Moves T + S to the monotonic time `end`, if that is later (rule W3).
    pub fn extend_settlement(&mut self, end: Duration) {
        self.sealer.extend_settlement(end);
    }

    /// Stores a client's `admissions`, and acks each admitted member of its batch that the manifest lists
    /// or will (rule A7), unless the result is a refusal. `restored_at_ms` is the wall time of this
    /// validator's start, if it may have lost data before.
    pub fn ack_admissions(
        &mut self,
        requester: &Requester,
        admissions: Result<Vec<CheckedAdmission>, Refusal>,
        restored_at_ms: Option<u64>,
        context: &mut Context,
    ) -> Result<(), Refusal> {
        self.scope.check_member()?;
        let (admitter, mut round) = self.borrow_admitter(context);
        for admission in admissions? {
            admitter.store_admission(admission, requester.stream_id, &mut round);
        }
        let Self { scope, store, sealer, .. } = self;
        let is_restored = restored_at_ms.is_some_and(|time| scope.has_opened_by(time, context));
        let (mut answers, ids) = (MemberAnswers::default(), requester.batch.get_member_ids());
        let acked =
            requester.members.filter(|index| store.is_admitted(&ids[index])).filter(|index| {
                let id = &ids[index];
                // Rule S6: the voters may all have lost the transaction, so an ack could be void.
                let may_be_lost = is_restored && !store.has_transaction(id, context);
                let is_acked = !may_be_lost && sealer.may_ack(id) && scope.can_sign(context);
                if !is_acked {
                    answers.add_failure(index, Response::Unknown);
                } else if sealer.is_interrupted {
                    // Rule S6: the manifest keeps it, even if it is lost.
                    sealer.acked_ids.insert(*id);
                }
                is_acked
            });
        if !acked.is_empty() {
            answers.claim = Some((scope.get_committee().clone(), MemberClaim::Ack(acked)));
        }
        let draft = match answers.is_empty() {
            true => Response::Unknown.into(),
            false => requester.build_draft(answers),
        };
        context.effects.respond_when_durable(requester.request_id, draft);
        Ok(())
    }

    pub fn handle_intent(&mut self, intent: &SignedBatchIntent, context: &Context) {
        self.admitter.handle_intent(intent, context.clock.get_time());
        if intent.intent == Intent::Renew {
            let has_answered = |index| intent.answered.is_none_or(|set| set.contains(index));
            self.sealer.submitter_timeout.handle_renewal(has_answered, &self.scope, context);
        }
    }

    pub fn handle_stored_benchmark(&mut self, digest: BenchmarkDigest) {
        if self.scope.rules.get_benchmark().is_some_and(|entry| entry.digest == digest) {
            self.admitter.set_benchmark_stored();
        }
    }

    /// `opened_at` is when the replica got the vote's request.
    pub fn handle_vote_sent(
        &mut self,
        batch: &Batch,
        members: MemberSet,
        opened_at: Duration,
        context: &Context,
    ) {
        let now = context.clock.get_time();
        self.admitter.handle_vote_sent(batch, members, now);
        // Rule S8: the waits for the verdict, for an earlier write and for the own one add up.
        if !self.sealer.is_admitting() {
            self.sealer.submitter_timeout.record_own_wait(now - opened_at, now);
        }
    }

    pub fn handle_input(
        &mut self,
        peer: PublicKey,
        input: RoundInput,
        context: &mut Context,
    ) -> Result<(), InvalidMessage> {
        let Self { scope, store, .. } = self;
        match input {
            RoundInput::Store(StoreInput::Inventory(ids)) => store.handle_inventory(peer, ids)?,
            RoundInput::Store(StoreInput::IdSet(ids)) => {
                store.id_sets.handle_id_set(peer, ids, context)?
            }
            RoundInput::Store(StoreInput::InventoryHash(hash)) => {
                store.handle_inventory_hash(peer, hash)?
            }
            RoundInput::Store(StoreInput::DifferenceRequest(request)) => {
                store.serve_difference(peer, &request, scope, context)
            }
            RoundInput::Store(StoreInput::Difference(difference)) => {
                store.handle_difference(peer, difference, context)?
            }
            RoundInput::Store(StoreInput::IdSetRequest(hash)) => {
                store.serve_id_set(peer, &hash, scope, context)
            }
            RoundInput::Store(StoreInput::AdmissionRequest(ids)) => {
                store.serve_admissions(peer, &ids, scope, context)
            }
            RoundInput::Store(StoreInput::Admissions(admissions)) => {
                store.id_sets.handle_admissions(peer, &admissions, context);
                let (admitter, mut round) = self.borrow_admitter(context);
                for admission in admissions {
                    admitter.store_admission(admission, None, &mut round);
                }
            }
            RoundInput::Sealing(input) => {
                self.sealer.handle_input(peer, input, store, scope, context)
            }
            RoundInput::Decision(input) => {
                self.decider.handle_input(peer, input, store, scope, context)
            }
        }
        Ok(())
    }

    /// Handles a verdict. The write of a valid transaction has been issued.
    pub fn handle_verdict(&mut self, id: TransactionId, verdict: Verdict, context: &mut Context) {
        if verdict == Verdict::Valid {
            self.store.stored_ids.insert(id);
            self.store.verified_ids.insert(id);
        }
        let (admitter, mut round) = self.borrow_admitter(context);
        admitter.handle_verdict(id, verdict, &mut round);
    }

    /// Handles the `results` of a relay, which the host had at the monotonic time `decoded_at`.
    pub fn finish_relay(
        &mut self,
        results: Vec<(TransactionId, Option<Transaction>)>,
        charges: RelayCharges,
        decoded_at: Duration,
        context: &mut Context,
    ) {
        let (admitter, mut round) = self.borrow_admitter(context);
        admitter.finish_relay(results, charges, decoded_at, &mut round);
    }

    pub fn handle_overdue_proofs(&mut self, ids: &[TransactionId], context: &mut Context) {
        let (admitter, mut round) = self.borrow_admitter(context);
        admitter.handle_overdue_proofs(ids, &mut round);
    }

    /// Keeps the invalid `transaction`, which is not stored, in case a quorum admits it (rule P2).
    pub fn keep_rejected(&mut self, id: TransactionId, transaction: Transaction) {
        self.admitter.keep_rejected(id, transaction);
    }

    /// Notes that the write of the transaction `id` has been issued.
    pub fn mark_stored(&mut self, id: TransactionId) {
        self.store.stored_ids.insert(id);
    }

    /// Returns whether the write of the transaction `id` has been issued.
    pub fn is_stored(&self, id: &TransactionId) -> bool {
        self.store.stored_ids.contains(id)
    }

    /// Returns the ids of the admitted transactions that are not stored.
    pub fn iterate_unstored_ids(&self) -> impl Iterator<Item = TransactionId> {
        self.store.get_admissions().keys().copied().filter(|id| !self.is_stored(id))
    }

    /// Counts the stored transactions with `headers` toward their senders' limits (rule A8).
    pub fn restore_headers(&mut self, headers: Vec<(TransactionId, Header)>) {
        headers.iter().for_each(|(id, header)| self.admitter.restore_transaction(*id, header));
    }

    /// Sends the round's state to `peer` if its heartbeat shows that it has just opened the round.
    pub fn handle_heartbeat(&mut self, peer: PublicKey, context: &mut Context) {
        if !context.peers.is_lagging(&peer, self.scope.get_round())
            && self.lagging_validators.remove(&peer)
        {
            self.resend_state(peer, context);
        }
    }

    /// Sends `peer` everything about this round that it may have missed (rule R1 [M]).
    pub fn resend_state(&mut self, peer: PublicKey, context: &mut Context) {
        if !self.scope.peers.contains(&peer) {
            return;
        }
        if context.peers.is_lagging(&peer, self.scope.get_round()) {
            self.lagging_validators.insert(peer);
            return;
        }
        self.store.send_inventory(peer, &self.scope, context);
        // An earlier run of this process may have closed the round by a wrong clock (rule S1).
        if self.scope.can_sign(context) && self.sealer.is_admitting() {
            self.scope.send_message(&[peer], RoundMessage::Reopened, context);
        }
        self.resend_closing_state(&[peer], context);
    }

    /// Ends the round once it is final, and returns the ids of its stored transactions and of its
    /// verified ones.
    pub fn close_round(
        &mut self,
        recorded_ids: &IdSet,
        context: &mut Context,
    ) -> [BTreeSet<TransactionId>; 2] {
        let round = self.scope.get_round();
        let get_response = |id: &TransactionId| match recorded_ids.contains(id) {
            true => Response::RoundFinal(round),
            false => Response::Refused(Refusal::Sealed { round }),
        };
        self.end_requests(get_response, context);
        for id in recorded_ids.as_slice().iter().filter(|id| !self.store.is_admitted(id)) {
            self.admitter.report_if_invalid(*id, &self.scope, context);
        }
        [&mut self.store.stored_ids, &mut self.store.verified_ids].map(std::mem::take)
    }

    /// Ends a round that is final, but whose record this validator lacks.
    fn abandon_round(mut self, context: &mut Context) {
        self.end_requests(|_| Response::Unknown, context);
        context.relays.drain_retained(self.scope.get_round());
    }

    fn end_requests(
        &mut self,
        get_failure: impl Fn(&TransactionId) -> Response,
        context: &mut Context,
    ) {
        let (admitter, mut round) = self.borrow_admitter(context);
        admitter.end_requests(get_failure, &mut round);
    }

    fn restore_admission(&mut self, admission: BatchAdmission) {
        for (id, header) in admission.compute_ids().into_iter().zip(admission.headers) {
            self.admitter.restore_transaction(id, &header);
            let certificate = Arc::clone(&admission.certificate);
            self.store.insert_admission(id, StoredAdmission { header, certificate }, &self.scope);
        }
    }

    /// Loads what this validator wrote before it stopped.
    fn restore_entry(&mut self, entry: JournalEntry) {
        let Self { store, decider, .. } = self;
        match entry {
            JournalEntry::Admission(admission) => self.restore_admission(admission.into()),
            JournalEntry::BatchAdmission(admission) => self.restore_admission(admission),
            JournalEntry::RelayCharges(charges) => self.admitter.restore_relay_charges(&charges),
            // Damage to the disk may have removed an admission. Rule R5 then restores the manifest.
            JournalEntry::IdSet(ids) if !ids.as_slice().iter().all(|id| store.is_admitted(id)) => {}
            JournalEntry::IdSet(ids) => drop(store.id_sets.pin_id_set(ids)),
            JournalEntry::Manifest(manifest)
                if store.id_sets.get_complete(&manifest.claim.content_hash).is_none() => {}
            JournalEntry::Manifest(manifest) => self.sealer.restore_manifest(manifest, store),
            JournalEntry::Candidate(record_hash, content_hash) => {
                decider.candidates.insert_candidate(record_hash, content_hash);
            }
            JournalEntry::Ballot(ballot) => decider.restore_ballot(ballot),
            JournalEntry::BallotCertificate(certificate) => {
                decider.ballots.insert_certificate(certificate)
            }
            JournalEntry::InvalidAdmission(..) | JournalEntry::DisputedProof(..) => {}
        }
    }

    /// Takes the steps that do not depend on the previous round's record.
    fn advance_to_manifest(&mut self, limit: ClosingLimit, context: &mut Context) {
        self.store.update_progress();
        self.report_own_delay(context);
        if self.scope.can_sign(context) {
            let (admitter, mut round) = self.borrow_admitter(context);
            admitter.send_due_responses(&mut round);
            let Self { scope, store, admitter, sealer, .. } = self;
            let work = admitter.get_pending_work();
            let sender_limit = context.parameters.max_transactions_per_sender;
            let has_admitted_all =
                |store: &RoundStore| admitter.has_admitted_all(store, sender_limit);
            sealer.advance_sealing(limit, work, has_admitted_all, store, scope, context);
            if sealer.is_sealed() {
                let refusal = Refusal::Sealed { round: scope.get_round() };
                self.end_requests(|_| Response::Refused(refusal.clone()), context);
            } else {
                store.rotate_inventory(scope, context);
            }
        }
        let view = self.decider.ballots.get_current_view();
        if self.rebroadcast.0 != view {
            self.rebroadcast = (view, Backoff::default());
        }
        let retry_interval = context.get_retry_interval();
        // Rule C8 [M]: repeat everything until the round is final.
        if !(self.sealer.has_begun() || self.decider.ballots.has_begun()) {
            return;
        }
        let is_due = self.rebroadcast.1.advance_interval(&mut context.clock, retry_interval);
        if is_due {
            self.resend_closing_state(&self.scope.peers, context);
        }
    }

    /// Rule S8.
    fn report_own_delay(&mut self, context: &mut Context) {
        let Self { scope, admitter, sealer, .. } = self;
        let Some(elapsed_ms) = context.clock.get_wall_ms().checked_sub(scope.get_deadline_ms())
        else {
            return;
        };
        if sealer.is_sealed()
            || !scope.is_in_committee()
            || !scope.rules.get_configuration().has_version_4_rules()
        {
            return;
        }
        // It has opened the round late, and has refused its requests until now.
        let elapsed = Duration::from_millis(elapsed_ms);
        if sealer.is_admitting() && elapsed >= MAX_CLIENT_WAIT {
            sealer.submitter_timeout.record_own_wait(elapsed, context.clock.get_time());
        }
        // The last two make it refuse requests, which their submitters repeat.
        let is_awaiting_verifier = admitter.get_pending_work().has_waiting_request
            || (!admitter.has_benchmark() && context.verifications.get_count() > 0)
            || context.is_near_proof_limit();
        sealer.submitter_timeout.measure_own_wait(is_awaiting_verifier, scope, context);
        sealer.submitter_timeout.announce_own_wait(elapsed, scope, context);
    }

    /// Sends what this validator holds of the round's sealing and agreement.
    fn resend_closing_state(&self, recipients: &[PublicKey], context: &mut Context) {
        if self.scope.is_in_committee() {
            let messages = self.sealer.list_messages(&self.scope, context);
            for message in messages.into_iter().chain(self.decider.list_messages()) {
                self.scope.send_when_durable(recipients, message, context);
            }
        }
    }

    fn borrow_admitter<'a>(
        &'a mut self,
        context: &'a mut Context,
    ) -> (&'a mut Admitter, AdmissionContext<'a>) {
        let Self { scope, store, admitter, sealer, .. } = self;
        (admitter, AdmissionContext { scope, store, sealer, context })
    }
}
