//! One round, from its first attempt until its record is decided.
//!
//! Each submodule owns one part of [`OpenRound`]'s state, and the methods that change that part.

mod contents;
mod declines;
mod gateway;
mod proposals;
mod sealing;
mod voter;
mod voting;
mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use zkpot_ledger::claims::Ack;
use zkpot_ledger::{
    BankId, Claim, Committee, Digest, Header, LedgerState, PublicKey, Round, RoundContext, Signed,
    TransactionId, Verified,
};

use self::contents::{Contents, MAX_ADMISSIONS_PER_REQUEST, Purpose};
use self::gateway::Gateway;
pub(crate) use self::gateway::Request;
use self::proposals::Proposals;
use self::sealing::Sealing;
use self::voter::Voter;
use self::voting::Voting;
pub(crate) use self::window::OpenRounds;
use crate::clock::Backoff;
use crate::context::{Context, InvalidMessage};
use crate::storage::collect_reply;
use crate::{
    Admission, Effect, IdSet, JournalEntry, Message, Phase, RoundMessage, RoundStatus,
    RoundSummary, Timestamp, Write,
};

type Admissions = BTreeMap<TransactionId, Admission>;

pub(crate) struct OpenRound {
    rules: Arc<RoundContext>,
    /// The committee's keys, by validator index.
    members: Vec<PublicKey>,
    is_member: bool,
    /// The transactions whose admission certificates are held. Each is in the journal.
    admissions: Admissions,
    /// The transactions that are verified, and whose writes have been issued.
    stored_transactions: BTreeSet<TransactionId>,
    /// Admissions whose transactions are not stored, and which the backfill has yet to hear of.
    new_missing_ids: Vec<TransactionId>,
    /// The members that drop this round's messages, because they have not opened it yet.
    lagging_members: BTreeSet<PublicKey>,
    rebroadcast: Backoff,
    gateway: Gateway,
    voter: Voter,
    contents: Contents,
    sealing: Sealing,
    voting: Voting,
    proposals: Proposals,
}

impl OpenRound {
    fn new(rules: Arc<RoundContext>, context: &Context) -> Self {
        let configuration = rules.get_configuration();
        let members: Vec<_> = configuration.validators.iter().map(|v| v.public_key).collect();
        let is_lagging = |key: &PublicKey| context.peers.is_lagging(key, rules.get_round());
        let sender_count = configuration.get_member_count() + members.len();
        Self {
            is_member: members.contains(&context.own_key),
            admissions: Admissions::new(),
            stored_transactions: BTreeSet::new(),
            new_missing_ids: Vec::new(),
            lagging_members: members.iter().copied().filter(is_lagging).collect(),
            rebroadcast: Backoff::default(),
            gateway: Gateway::default(),
            voter: Voter::default(),
            contents: Contents::new(sender_count * context.parameters.max_transactions_per_sender),
            sealing: Sealing::default(),
            voting: Voting::default(),
            proposals: Proposals::default(),
            members,
            rules,
        }
    }

    pub fn get_round(&self) -> Round {
        self.rules.get_round()
    }

    pub fn get_committee(&self) -> &Committee {
        self.rules.get_committee()
    }

    pub fn get_deadline_ms(&self) -> u64 {
        self.rules.get_deadline_ms()
    }

    /// Returns whether the members that `is_counted` accepts are a quorum.
    pub fn is_quorum(&self, is_counted: impl Fn(&PublicKey) -> bool) -> bool {
        self.count_members(is_counted) >= self.get_committee().get_quorum_size()
    }

    /// Returns whether this validator is a member, and with those it does not suspect a quorum.
    pub fn has_quorum(&self, context: &Context) -> bool {
        self.is_member && self.is_quorum(|key| !context.peers.is_suspected(key))
    }

    /// Returns the time after which the members whose heartbeats are not overdue are no quorum.
    pub fn compute_quorum_overdue_time(&self, context: &Context) -> Duration {
        let mut times: Vec<_> =
            self.members.iter().map(|key| context.peers.get_overdue_time(key)).collect();
        *times.select_nth_unstable(self.get_committee().get_fault_limit()).1
    }

    /// Returns whether this validator can expect to compute the round's record by itself.
    pub fn is_voting(&self, context: &Context) -> bool {
        self.can_sign(context) && self.voting.get_decision().is_none()
    }

    /// Returns the most ids in an id set of this round.
    pub fn get_max_id_count(&self) -> usize {
        self.contents.get_max_id_count()
    }

    pub fn has_content(&self, hash: &Digest) -> bool {
        self.contents.get_complete(hash).is_some()
    }

    pub fn get_status(&self, ledger: &LedgerState) -> RoundStatus {
        let expected = self.get_committee().get_quorum_size();
        let actual = self.list_complete_manifests().count();
        let view = self.voting.get_current_view();
        let phase = match self.sealing.get_phase(expected) {
            _ if self.voting.get_decision().is_some() => Phase::FetchingRecord,
            Some(phase) => phase,
            None if ledger.get_round() + 1 < self.get_round() => Phase::AwaitingPreviousRound,
            None if actual < expected => Phase::CollectingManifests { expected, actual },
            None => Phase::Voting { view, proposer: self.get_proposer(view, ledger) },
        };
        RoundStatus {
            round: self.get_round(),
            deadline_ms: self.get_deadline_ms(),
            is_member: self.is_member,
            admitted_count: self.admissions.len(),
            in_flight_count: self.gateway.get_flight_count(),
            phase,
        }
    }

    pub fn count_buffered_items(&self) -> usize {
        self.admissions.len()
            + self.gateway.count_buffered_items()
            + self.voter.count_buffered_items()
            + self.contents.count_buffered_items()
            + self.voting.count_buffered_items()
    }

    pub fn handle_message(
        &mut self,
        peer: PublicKey,
        message: RoundMessage,
        arrival: Timestamp,
        context: &mut Context,
    ) -> Result<(), InvalidMessage> {
        match message {
            RoundMessage::IdSetRequest(hash) => self.serve_id_set(peer, &hash, context),
            RoundMessage::AdmissionRequest(ids) => self.serve_admissions(peer, &ids, context)?,
            RoundMessage::IdSet(ids) => self.contents.handle_id_set(ids)?,
            RoundMessage::Admissions(admissions) => {
                InvalidMessage::check_id_count(admissions.len(), MAX_ADMISSIONS_PER_REQUEST)?;
                for admission in admissions {
                    self.verify_admission(admission, context)?;
                }
            }
            _ if !self.members.contains(&peer) => {}
            RoundMessage::Attempt(attempt, transaction) => {
                self.handle_attempt(peer, attempt, transaction, arrival, context)?;
            }
            RoundMessage::Vote(vote) => self.handle_vote(peer, vote, context)?,
            RoundMessage::Decline(id, attempt_id, reason) => {
                self.handle_decline(peer, (id, attempt_id), reason, context);
            }
            RoundMessage::Admission(admission) => {
                self.handle_admission(peer, admission, context)?
            }
            RoundMessage::Ack(ack) => self.handle_ack(peer, ack, context)?,
            RoundMessage::Drained => self.sealing.handle_drained(peer),
            RoundMessage::Closed(closed) => self.handle_closed(peer, closed, context)?,
            RoundMessage::ClosedCertificate(certificate) => {
                self.handle_closed_certificate(certificate, context)?;
            }
            RoundMessage::Manifest(manifest) => self.handle_manifest(peer, manifest)?,
            RoundMessage::Proposal(view, proposal) => self.handle_proposal(peer, view, proposal),
            RoundMessage::Ballot(ballot) => self.handle_ballot(peer, ballot, context)?,
            RoundMessage::BallotCertificate(certificate) => {
                self.handle_ballot_certificate(certificate, context)?;
            }
            RoundMessage::Candidate(hash) => self.handle_candidate(peer, hash, context),
            RoundMessage::Inventory(ids) | RoundMessage::Announcement(ids) => {
                self.handle_inventory(peer, ids)?
            }
        }
        Ok(())
    }

    pub fn handle_inventory(&mut self, peer: PublicKey, ids: IdSet) -> Result<(), InvalidMessage> {
        self.contents.claim_id_sets((peer, Purpose::Inventory), peer, [ids]).map(drop)
    }

    /// Sends the round's state to `peer` if its heartbeat shows that it has just opened the round.
    pub fn handle_announcement(&mut self, peer: PublicKey, context: &mut Context) {
        if !context.peers.is_lagging(&peer, self.get_round()) && self.lagging_members.remove(&peer)
        {
            self.resend_state(peer, context);
        }
    }

    /// Sends `peer` everything about this round that it may have missed (rule R1 [M]).
    pub fn resend_state(&mut self, peer: PublicKey, context: &mut Context) {
        if !self.members.contains(&peer) {
            return;
        }
        if context.peers.is_lagging(&peer, self.get_round()) {
            self.lagging_members.insert(peer);
            return;
        }
        self.resend_flights(peer, context);
        if !self.admissions.is_empty() {
            let inventory = RoundMessage::Inventory(self.list_admitted_ids());
            context.outbox.send_message([peer], self.wrap_message(inventory));
        }
        self.resend_closing_state(&[peer], context);
    }

    /// Returns what `requester` may have forgotten about this round (rule R4).
    fn build_summary(&self, requester: &PublicKey) -> RoundSummary {
        let index = self.get_committee().find_index(requester);
        let manifest = self.list_complete_manifests().find(|(m, _)| Some(m.signer) == index);
        RoundSummary {
            admitted_ids: self.list_admitted_ids(),
            manifest: manifest.map(|(manifest, ids)| (manifest.clone(), ids.clone())),
            ballots: index.map(|index| self.voting.list_ballots(index)).unwrap_or_default(),
            certificates: self.voting.list_certificates().cloned().collect(),
            candidate: self
                .select_candidate()
                .and_then(|h| self.contents.get_complete(&h))
                .cloned(),
        }
    }

    /// Adopts the certificates and own ballots in the summary of `responder`, and starts to fetch
    /// its admissions from `source`. Returns the hashes of the id sets that must become complete.
    pub fn adopt_summary(
        &mut self,
        responder: PublicKey,
        source: PublicKey,
        summary: &RoundSummary,
        context: &mut Context,
    ) -> Result<Vec<Digest>, InvalidMessage> {
        for certificate in &summary.certificates {
            self.handle_ballot_certificate(certificate.clone(), context)?;
        }
        for ballot in &summary.ballots {
            self.adopt_ballot(ballot.clone(), context)?;
        }
        if let Some((manifest, ids)) = &summary.manifest {
            self.verify_signed_by(context.own_key, manifest.clone())?;
            if manifest.claim.content_hash != ids.compute_hash() {
                return Err(InvalidMessage::MismatchedCertificate("id set"));
            }
        }
        let manifest_ids = summary.manifest.as_ref().map(|(_, ids)| ids);
        let id_sets = [Some(&summary.admitted_ids), manifest_ids, summary.candidate.as_ref()];
        let id_sets = id_sets.into_iter().flatten().cloned();
        let hashes =
            self.contents.claim_id_sets((responder, Purpose::Recovery), source, id_sets)?;
        if let Some(ids) = &summary.candidate {
            self.proposals.add_offer(responder, ids.compute_hash());
        }
        Ok(hashes)
    }

    /// Ends the round once it is final, and returns the ids of its stored transactions.
    pub fn close_round(
        mut self,
        recorded_ids: &IdSet,
        context: &mut Context,
    ) -> BTreeSet<TransactionId> {
        self.settle_flights(recorded_ids, context);
        self.stored_transactions
    }

    /// Takes the steps that do not depend on the previous round's record.
    fn advance_admission(&mut self, final_round: Round, context: &mut Context) {
        self.contents.update_progress(&self.admissions);
        if self.can_sign(context) {
            self.check_flights(context);
            self.advance_sealing(final_round, context);
        }
        let retry_interval = context.get_retry_interval();
        // Rule C8 [M]: repeat everything until the round is final.
        if (self.sealing.has_begun() || self.voting.has_begun())
            && self.rebroadcast.poll_due(&mut context.clock, retry_interval)
        {
            self.resend_closing_state(&self.list_other_members(context), context);
        }
    }

    /// Sends what this validator holds of the round's sealing and agreement.
    fn resend_closing_state(&self, recipients: &[PublicKey], context: &mut Context) {
        let messages = self.sealing.list_messages().into_iter();
        let messages =
            messages.chain(self.voting.list_messages()).chain(self.list_proposal_messages());
        for message in messages {
            context
                .outbox
                .send_when_durable(recipients.iter().copied(), self.wrap_message(message));
        }
    }

    /// Stores an admission, and acks it if the manifest lists it or will (rule A8).
    fn handle_admission(
        &mut self,
        peer: PublicKey,
        admission: Admission,
        context: &mut Context,
    ) -> Result<(), InvalidMessage> {
        let transaction_id = self.verify_admission(admission, context)?;
        if self.sealing.get_sealed_ids().is_none_or(|ids| ids.contains(&transaction_id))
            && let Some(ack) = context.sign_claim(self.get_committee(), Ack { transaction_id })
        {
            context.outbox.send_when_durable([peer], self.wrap_message(RoundMessage::Ack(ack)));
        }
        Ok(())
    }

    /// Checks and stores `admission` unless its transaction is admitted, and returns the id.
    fn verify_admission(
        &mut self,
        Admission { header, certificate }: Admission,
        context: &mut Context,
    ) -> Result<TransactionId, InvalidMessage> {
        let id = certificate.claim.transaction_id;
        if !self.admissions.contains_key(&id) {
            if header.compute_id() != id {
                return Err(InvalidMessage::MismatchedCertificate("header"));
            }
            let certificate = self.get_committee().verify_certificate(certificate)?.into_inner();
            self.store_admission(Admission { header, certificate }, context);
        }
        Ok(id)
    }

    fn store_admission(&mut self, admission: Admission, context: &mut Context) {
        let id = admission.certificate.claim.transaction_id;
        self.write_journal(JournalEntry::Admission(admission.clone()), context);
        self.insert_admission(admission);
        self.voter.resolve_attempts(&id);
        if context.verifications.is_pending(&id) {
            context.outbox.emit_effect(Effect::DeferVerification(id));
        }
        self.handle_flight_admitted(id, context);
    }

    fn insert_admission(&mut self, admission: Admission) {
        let id = admission.certificate.claim.transaction_id;
        if !self.stored_transactions.contains(&id) {
            self.new_missing_ids.push(id);
        }
        self.admissions.insert(id, admission);
    }

    fn serve_id_set(&self, peer: PublicKey, hash: &Digest, context: &mut Context) {
        if let Some(ids) = self.contents.get_complete(hash)
            && context.charge_request(peer)
        {
            context
                .outbox
                .send_message([peer], self.wrap_message(RoundMessage::IdSet(ids.clone())));
        }
    }

    fn serve_admissions(
        &self,
        peer: PublicKey,
        ids: &[TransactionId],
        context: &mut Context,
    ) -> Result<(), InvalidMessage> {
        InvalidMessage::check_id_count(ids.len(), MAX_ADMISSIONS_PER_REQUEST)?;
        if context.charge_request(peer) {
            let admissions =
                collect_reply(ids.iter().filter_map(|id| self.admissions.get(id).cloned()));
            context
                .outbox
                .send_message([peer], self.wrap_message(RoundMessage::Admissions(admissions)));
        }
        Ok(())
    }

    fn find_bank_id(&self, header: &Header) -> Option<BankId> {
        self.rules.get_configuration().find_bank_id(&header.sender)
    }

    /// Checks that `signed` is a valid claim of `signer` about this round.
    fn verify_signed_by<C: Claim>(
        &self,
        signer: PublicKey,
        signed: Signed<C>,
    ) -> Result<Verified<Signed<C>>, InvalidMessage> {
        InvalidMessage::check_sender(signer, self.get_committee().get_key(signed.signer)?)?;
        Ok(self.get_committee().verify_signed(signed)?)
    }

    fn can_sign(&self, context: &Context) -> bool {
        self.is_member && !context.is_recovering
    }

    /// Returns whether to wait for the member `key` in this round.
    fn is_active(&self, key: &PublicKey, context: &Context) -> bool {
        !context.peers.is_suspected(key) && !context.peers.is_lagging(key, self.get_round())
    }

    fn count_members(&self, is_counted: impl Fn(&PublicKey) -> bool) -> usize {
        self.members.iter().filter(|key| is_counted(key)).count()
    }

    fn list_other_members(&self, context: &Context) -> Vec<PublicKey> {
        self.members.iter().copied().filter(|key| *key != context.own_key).collect()
    }

    fn list_admitted_ids(&self) -> IdSet {
        self.admissions.keys().copied().collect()
    }

    fn get_drain_timeout(&self, context: &Context) -> Duration {
        let round_duration_ms = self.rules.get_configuration().timing.round_duration_ms;
        context.parameters.min_drain_timeout.max(Duration::from_millis(round_duration_ms / 10))
    }

    fn wrap_message(&self, message: RoundMessage) -> Message {
        Message::Round(self.get_round(), message)
    }

    fn write_journal(&self, entry: JournalEntry, context: &mut Context) {
        context.outbox.queue_write(Write::Journal(self.get_round(), entry));
    }

    /// Keeps `ids`, all of which are admitted, in memory and in the journal. Returns their hash.
    fn store_content(&mut self, ids: IdSet, context: &mut Context) -> Digest {
        let (hash, is_new) = self.contents.pin_id_set(ids.clone());
        if is_new {
            self.write_journal(JournalEntry::IdSet(ids), context);
        }
        hash
    }
}
