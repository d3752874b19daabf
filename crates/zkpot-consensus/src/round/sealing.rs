//! Closing a round once its on-time attempts have ended, and fixing the manifest (rules S1 to S4
//! and S6).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zkpot_ledger::claims::{Closed, Manifest};
use zkpot_ledger::{
    Certificate, Digest, PublicKey, QuorumCollector, Round, Signed, TransactionId, ValidatorIndex,
    Verified,
};

use super::id_sets::Purpose;
use super::store::RoundStore;
use super::submitter_timeout::SubmitterTimeout;
use crate::backfill::Backfill;
use crate::checker::SealingInput;
use crate::context::Context;
use crate::id_set::IdSet;
use crate::message::{ClosingAnnouncement, RoundMessage};
use crate::round_scope::RoundScope;
use crate::status::Phase;
use crate::storage::JournalEntry;
use crate::timer::Timer;
use crate::timestamp::{Timestamp, convert_to_ms};

/// What admission has yet to finish.
#[derive(Clone, Copy, Debug)]
pub(super) struct PendingWork {
    /// Whether a request awaits a verdict.
    pub has_waiting_request: bool,
    /// Whether a request of the round has had a relay plan.
    pub has_relayed_request: bool,
    /// When the last vote without an admission expires.
    pub last_vote_expiry: Duration,
}

/// What the clock of a process may close while that may have started during a jump (rule W2).
#[derive(Clone, Copy, Debug)]
pub(super) struct ClosingLimit {
    pub final_round: Round,
    /// The deadline of a later round has passed only by a certificate.
    pub last_round: Round,
}

/// This validator's own progress. `since` is when the deadline passed for it.
#[derive(Debug, Default)]
enum State {
    #[default]
    Admitting,
    Draining {
        since: Duration,
    },
    /// It has sent `Closed`, after the hash of the ids that it had admitted by then.
    Closed {
        since: Duration,
        content_hash: Digest,
        /// Since when a quorum has closed with exhaustive announcements.
        exhausted_at: Option<Duration>,
    },
    Sealed {
        manifest: Signed<Manifest>,
        ids: IdSet,
    },
}

/// The ids of a manifest that waits for transactions (rule S6).
#[derive(Debug)]
struct ManifestDraft {
    ids: BTreeSet<TransactionId>,
    /// Those whose transactions may be lost.
    awaited_ids: Vec<TransactionId>,
    is_fetching: bool,
    /// S after this validator began to drain or was last interrupted. The manifest then lists every id
    /// that is still awaited.
    wait_end: Duration,
}

#[derive(Debug, Default)]
pub(super) struct Sealer {
    state: State,
    /// Whether a quorum may have lost its disks since the round opened (rule S6).
    pub is_interrupted: bool,
    /// The ids that it has acked since that interruption. It omits none, because they may have receipts.
    pub acked_ids: BTreeSet<TransactionId>,
    /// Whether it signs after a recovery, but may still lack admissions that it has acked (rule R4).
    pub is_awaiting_admissions: bool,
    draft: Option<ManifestDraft>,
    /// The validators whose `Closed` came over their own link, and so after their announcement.
    closed_validators: BTreeSet<PublicKey>,
    /// The validators whose last announcement was exhaustive.
    exhaustive_validators: BTreeSet<PublicKey>,
    /// Whether the own announcement is.
    is_exhaustive: bool,
    /// Whether it had read every on-time request when it closed, so that a later announcement can be.
    may_become_exhaustive: bool,
    closed_claims: QuorumCollector<Closed>,
    certificate: Option<Certificate<Closed>>,
    /// Since when this validator has followed `certificate`, whatever its own clock says.
    closed_by_peers_at: Option<Duration>,
    /// The monotonic time before which T + S does not end the wait for deferred requests (rule W3).
    min_settlement_time: Duration,
    manifests: BTreeMap<ValidatorIndex, Verified<Signed<Manifest>>>,
    pub submitter_timeout: SubmitterTimeout,
}

impl Sealer {
    pub fn is_admitting(&self) -> bool {
        matches!(self.state, State::Admitting)
    }

    pub fn is_sealed(&self) -> bool {
        matches!(self.state, State::Sealed { .. })
    }

    /// Returns whether the manifest waits for transactions (rule S6).
    pub fn has_draft(&self) -> bool {
        self.draft.is_some()
    }

    /// Returns whether the manifest of `signer` has arrived. The own one arrives once it is durable.
    pub fn has_manifest(&self, signer: ValidatorIndex) -> bool {
        self.manifests.contains_key(&signer)
    }

    /// Returns whether all manifests that have arrived list the same ids.
    pub fn has_equal_manifests(&self) -> bool {
        let mut hashes = self.manifests.values().map(|manifest| manifest.claim.content_hash);
        hashes.next().is_none_or(|first| hashes.all(|hash| hash == first))
    }

    pub fn has_begun(&self) -> bool {
        !self.is_admitting() || self.certificate.is_some()
    }

    /// Moves T + S to the monotonic time `end`, if that is later.
    pub fn extend_settlement(&mut self, end: Duration) {
        self.min_settlement_time = self.min_settlement_time.max(end);
    }

    /// Returns whether the own manifest lists the admitted transaction `id`, or will (rule A7).
    pub fn may_ack(&self, id: &TransactionId) -> bool {
        if self.draft.as_ref().is_some_and(|draft| !draft.ids.contains(id)) {
            return false;
        }
        match &self.state {
            State::Sealed { ids, .. } => ids.contains(id),
            _ => true,
        }
    }

    /// Returns whether a request that arrived at `arrival` is late whatever the own clock says.
    pub fn is_closed_at(&self, arrival: Duration) -> bool {
        self.closed_by_peers_at.is_some_and(|time| time <= arrival)
    }

    /// Returns whether `Closed` waits for a request that the host stamped with `arrival` (rule S2).
    /// That may be an on-time request, or the admission or renewal of a vote that seems expired.
    pub fn is_awaiting_request(
        &self,
        arrival: Timestamp,
        work: PendingWork,
        scope: &RoundScope,
        context: &Context,
    ) -> bool {
        let is_on_time = context.clock.remove_jump(arrival).wall_ms < scope.get_deadline_ms()
            && !self.is_closed_at(arrival.monotonic);
        let is_before_expiry = arrival.monotonic < work.last_vote_expiry
            && context.clock.is_past(work.last_vote_expiry);
        matches!(self.state, State::Draining { .. }) && (is_on_time || is_before_expiry)
    }

    /// Returns whether this validator has sealed the round without the `Closed` of `peer`.
    pub fn is_straggler(&self, peer: &PublicKey, context: &Context) -> bool {
        self.is_sealed() && *peer != context.own_key && !self.closed_validators.contains(peer)
    }

    /// Returns the phase of a round that is not sealed yet.
    pub fn get_phase(&self, quorum_size: usize) -> Option<Phase> {
        match self.state {
            State::Admitting => Some(Phase::Admitting),
            State::Draining { .. } => Some(Phase::Draining),
            State::Closed { .. } => {
                Some(Phase::Closing { expected: quorum_size, actual: self.closed_validators.len() })
            }
            State::Sealed { .. } => None,
        }
    }

    pub fn get_own_content_hash(&self) -> Option<Digest> {
        match &self.state {
            State::Sealed { manifest, .. } => Some(manifest.claim.content_hash),
            _ => None,
        }
    }

    /// Returns the manifests that count, with their ids, in ascending order of signer.
    pub fn list_complete_manifests<'a>(
        &'a self,
        store: &'a RoundStore,
    ) -> impl Iterator<Item = (&'a Signed<Manifest>, &'a IdSet)> {
        self.manifests.values().filter_map(|manifest| {
            Some((&**manifest, store.id_sets.get_complete(&manifest.claim.content_hash)?))
        })
    }

    /// Returns the messages to repeat until the round is final.
    pub fn list_messages(&self, scope: &RoundScope, context: &Context) -> Vec<RoundMessage> {
        let mut messages = match &self.state {
            State::Admitting | State::Draining { .. } => Vec::new(),
            State::Closed { content_hash, .. } => {
                self.build_closed_messages(*content_hash, scope, context)
            }
            State::Sealed { manifest, .. } => {
                let mut messages =
                    self.build_closed_messages(manifest.claim.content_hash, scope, context);
                messages.push(RoundMessage::Manifest(manifest.clone()));
                messages
            }
        };
        messages.extend(self.certificate.clone().map(RoundMessage::ClosedCertificate));
        messages
    }

    pub fn handle_input(
        &mut self,
        peer: PublicKey,
        input: SealingInput,
        store: &mut RoundStore,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        match input {
            SealingInput::Announcement(_) if self.is_sealed() => {}
            SealingInput::Announcement(ClosingAnnouncement { content_hash, is_exhaustive }) => {
                store.id_sets.claim_hashes((peer, Purpose::Announcement), peer, vec![content_hash]);
                self.exhaustive_validators.remove(&peer);
                self.exhaustive_validators.extend(is_exhaustive.then_some(peer));
            }
            SealingInput::Closed(closed) => {
                self.closed_validators.insert(peer);
                if let Some(certificate) =
                    self.closed_claims.add_claim(scope.get_committee(), closed)
                {
                    self.store_certificate(certificate, scope, context);
                }
            }
            SealingInput::Behind(wait) => {
                self.submitter_timeout.record_wait(wait, context.clock.get_time())
            }
            SealingInput::Reopened => {
                self.closed_validators.remove(&peer);
                let index = scope.get_committee().find_index(&peer);
                index.inspect(|&index| self.closed_claims.remove_claim(index));
            }
            SealingInput::ClosedCertificate(certificate) => {
                self.store_certificate(certificate, scope, context)
            }
            SealingInput::Manifest(manifest) => self.handle_manifest(peer, manifest, store),
        }
    }

    /// Takes every step that has become possible, and sets the timers of the state that it reaches.
    pub fn advance_sealing(
        &mut self,
        limit: ClosingLimit,
        work: PendingWork,
        mut has_admitted_all: impl FnMut(&RoundStore) -> bool,
        store: &mut RoundStore,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        let now = context.clock.get_time();
        // Rule S1 [M]: within the skew, the own clock may be the right one, and the quorum waits for it.
        let lead_ms = scope.get_deadline_ms().saturating_sub(context.clock.get_wall_ms());
        if self.certificate.is_some()
            && !(1..=convert_to_ms(context.parameters.max_clock_skew)).contains(&lead_ms)
        {
            self.closed_by_peers_at.get_or_insert(now);
        }
        let deadline =
            self.closed_by_peers_at.unwrap_or_else(|| find_deadline(limit, scope, context));
        let is_past_deadline = context.clock.is_past(deadline);
        self.draft.take_if(|_| !is_past_deadline);
        loop {
            match self.state {
                State::Admitting if is_past_deadline => self.state = State::Draining { since: now },
                State::Admitting => return context.clock.set_timer(Timer::Deadline, deadline),
                // Rule S1 [M]: the peers must wait again for a validator whose clock was ahead.
                State::Draining { .. } | State::Closed { .. } if !is_past_deadline => {
                    scope.send_message(&scope.validators, RoundMessage::Reopened, context);
                    self.state = State::Admitting;
                }
                State::Draining { since } => {
                    let bound = find_bound(since, scope, context).max(self.min_settlement_time);
                    let cutoff =
                        self.submitter_timeout.update_cutoff(since, work, store, scope, context);
                    // Rule S7 [M]: from the cutoff on, only this validator's own verdicts are awaited.
                    let is_timed_out = context.clock.is_past(cutoff) && !work.has_waiting_request;
                    let is_drained = self.is_drained(work, scope, context);
                    if !(is_drained || is_timed_out || context.clock.is_past(bound)) {
                        context.clock.set_timer(Timer::VoteExpiry, work.last_vote_expiry);
                        context.clock.set_timer(Timer::SubmitterTimeout, cutoff);
                        return context.clock.set_timer(Timer::Settlement, bound);
                    }
                    // Under earlier rules a validator may relay what was on time only at itself.
                    self.may_become_exhaustive =
                        is_drained && scope.rules.get_configuration().has_version_3_rules();
                    self.is_exhaustive = self.may_become_exhaustive && has_admitted_all(store);
                    let content_hash = self.send_closed(store, scope, context);
                    self.state = State::Closed { since, content_hash, exhausted_at: None };
                }
                State::Closed { since, mut content_hash, exhausted_at } => {
                    // Rule S2: an admission or a final withdrawal can follow the ordinary withdrawal.
                    if self.may_become_exhaustive && !self.is_exhaustive && has_admitted_all(store)
                    {
                        self.is_exhaustive = true;
                        content_hash = self.send_closed(store, scope, context);
                    }
                    let exhausted_at = self
                        .has_exhaustive_quorum(store, scope)
                        .then(|| exhausted_at.unwrap_or(now));
                    self.state = State::Closed { since, content_hash, exhausted_at };
                    // The wait only keeps a validator that is a little slower from becoming a straggler.
                    let wait = context.get_retry_interval().get_duration();
                    let wait_end = exhausted_at.map_or(Duration::MAX, |time| time + wait);
                    let bound = find_bound(since, scope, context).max(self.min_settlement_time);
                    let is_due = context.clock.is_past(bound)
                        || context.clock.is_past(wait_end)
                        || self.have_all_closed(store, scope, context);
                    if self.certificate.is_some() && is_due && !self.is_awaiting_admissions {
                        return self.seal_round(since, store, scope, context);
                    }
                    context.clock.set_timer(Timer::Straggler, wait_end);
                    return context.clock.set_timer(Timer::Settlement, bound);
                }
                State::Sealed { .. } => return,
            }
        }
    }

    /// Moves the end of the draft's wait to S after the monotonic time `interrupted_at`, if that is
    /// later, because no quorum could deny a transaction until then (rule S6).
    pub fn extend_draft_wait(&mut self, interrupted_at: Duration, scope: &RoundScope) {
        if let Some(draft) = &mut self.draft {
            let interval_ms = scope.rules.get_configuration().get_settlement_interval_ms();
            draft.wait_end =
                draft.wait_end.max(interrupted_at + Duration::from_millis(interval_ms));
        }
    }

    /// Signs the draft once each of its transactions is held, listed by a peer, or lost. Returns whether
    /// it has. A certificate's voters and a quorum that lacks its transaction share a validator that
    /// lies or has lost its disk, so within the fault model none is lost (rule S6).
    pub fn advance_draft(
        &mut self,
        backfill: &mut Backfill,
        store: &mut RoundStore,
        scope: &RoundScope,
        context: &mut Context,
    ) -> bool {
        let Some(mut draft) = self.draft.take().filter(|_| !self.is_sealed()) else { return false };
        let round = scope.get_round();
        while let Some(id) = draft.awaited_ids.last() {
            let is_available = store.has_transaction(id, context)
                || self.acked_ids.contains(id)
                || self.list_complete_manifests(store).any(|(_, ids)| ids.contains(id));
            if !is_available {
                let is_lost = backfill.is_lost(id, scope, context);
                if !is_lost && !context.clock.is_past(draft.wait_end) {
                    if !std::mem::replace(&mut draft.is_fetching, true) {
                        store.request_missing_data(backfill, scope, context);
                        backfill.expedite_round(round);
                    }
                    context.clock.set_timer(Timer::Settlement, draft.wait_end);
                    self.draft = Some(draft);
                    return false;
                }
                if is_lost {
                    tracing::warn!(round, %id, "a quorum lacks an admitted transaction; omitting it");
                    draft.ids.remove(id);
                }
            }
            draft.awaited_ids.pop();
        }
        self.sign_manifest(draft.ids.into_iter().collect(), store, scope, context);
        true
    }

    pub fn store_manifest(
        &mut self,
        manifest: Signed<Manifest>,
        ids: IdSet,
        store: &mut RoundStore,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        store.store_id_set(ids, scope, context);
        scope.write_journal(JournalEntry::Manifest(manifest.clone()), context);
        self.restore_manifest(manifest.clone(), store);
        scope.send_when_durable(&scope.validators, RoundMessage::Manifest(manifest), context);
    }

    /// Keeps the own `manifest`, whose id set `store` holds.
    pub fn restore_manifest(&mut self, manifest: Signed<Manifest>, store: &RoundStore) {
        let ids = store.id_sets.get_complete(&manifest.claim.content_hash);
        let ids = ids.expect("the journal has a manifest's id set before the manifest").clone();
        self.state = State::Sealed { manifest, ids };
        // Without a certificate, an earlier run of the process sealed the round.
        self.closed_by_peers_at.get_or_insert(Duration::ZERO);
    }

    /// Rule S2 [M].
    fn is_drained(&self, work: PendingWork, scope: &RoundScope, context: &Context) -> bool {
        let is_awaited = |arrival| self.is_awaiting_request(arrival, work, scope, context);
        !work.has_waiting_request
            && context.clock.is_past(work.last_vote_expiry)
            && !context.request_backlog.is_some_and(is_awaited)
    }

    /// Rule S4 [M]: a validator has closed only once the admissions that it announced are held.
    fn has_closed(&self, key: &PublicKey, store: &RoundStore) -> bool {
        self.closed_validators.contains(key)
            && store.id_sets.is_claim_complete((*key, Purpose::Announcement))
    }

    /// Rule S4 [M]: any f + 1 validators at which a transaction was on time include one of this quorum,
    /// so no other validator can add a transaction that is owed a receipt.
    fn has_exhaustive_quorum(&self, store: &RoundStore, scope: &RoundScope) -> bool {
        scope.is_quorum(|key| {
            self.exhaustive_validators.contains(key) && self.has_closed(key, store)
        })
    }

    /// Rule S4 [M].
    fn have_all_closed(&self, store: &RoundStore, scope: &RoundScope, context: &Context) -> bool {
        let has_closed = |key: &PublicKey| self.has_closed(key, store);
        scope.validators.iter().all(|key| has_closed(key) || !scope.is_active(key, context))
            && scope.is_quorum(has_closed)
    }

    /// Sends `Closed`, and returns the hash that it has announced.
    fn send_closed(
        &self,
        store: &mut RoundStore,
        scope: &RoundScope,
        context: &mut Context,
    ) -> Digest {
        let (key, ids) = ((context.own_key, Purpose::Announcement), store.list_admitted_ids());
        let content_hash = store.id_sets.claim_admitted_ids(key, ids);
        for message in self.build_closed_messages(content_hash, scope, context) {
            scope.send_message(&scope.validators, message, context);
        }
        content_hash
    }

    /// Rule S2 [M]: the announcement precedes `Closed` on the same connection.
    fn build_closed_messages(
        &self,
        content_hash: Digest,
        scope: &RoundScope,
        context: &Context,
    ) -> Vec<RoundMessage> {
        let announcement = ClosingAnnouncement { content_hash, is_exhaustive: self.is_exhaustive };
        let closed = context.sign_claim(scope.get_committee(), Closed);
        closed.map_or_else(Vec::new, |closed| {
            vec![RoundMessage::Announcement(announcement), RoundMessage::Closed(closed)]
        })
    }

    fn seal_round(
        &mut self,
        since: Duration,
        store: &mut RoundStore,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        if self.is_interrupted {
            let interval_ms = scope.rules.get_configuration().get_settlement_interval_ms();
            self.draft.get_or_insert_with(|| {
                let ids = store.get_admissions().keys().copied();
                ManifestDraft {
                    ids: ids.clone().collect(),
                    awaited_ids: ids.collect(),
                    is_fetching: false,
                    wait_end: since + Duration::from_millis(interval_ms),
                }
            });
        } else {
            self.sign_manifest(store.list_admitted_ids(), store, scope, context);
        }
    }

    fn sign_manifest(
        &mut self,
        ids: IdSet,
        store: &mut RoundStore,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        let claim = Manifest { content_hash: ids.compute_hash() };
        if let Some(manifest) = context.sign_claim(scope.get_committee(), claim) {
            self.store_manifest(manifest, ids, store, scope, context);
        }
    }

    fn handle_manifest(
        &mut self,
        peer: PublicKey,
        manifest: Verified<Signed<Manifest>>,
        store: &mut RoundStore,
    ) {
        // A peer that lost its disk may replace a manifest whose content nobody can serve.
        let is_replaced = |held: &Verified<Signed<Manifest>>| {
            *held != manifest && store.id_sets.get_complete(&held.claim.content_hash).is_none()
        };
        if self.manifests.get(&manifest.signer).is_none_or(is_replaced) {
            let hashes = vec![manifest.claim.content_hash];
            store.id_sets.claim_hashes((peer, Purpose::Manifest), peer, hashes);
            self.manifests.insert(manifest.signer, manifest);
        }
    }

    fn store_certificate(
        &mut self,
        certificate: Verified<Certificate<Closed>>,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        if self.certificate.is_none() && scope.is_in_committee() {
            let certificate = self.certificate.insert(certificate.into_inner()).clone();
            // Rule S3 [M]: a faulty validator may have sent its `Closed` to this one only.
            scope.send_message(&scope.peers, RoundMessage::ClosedCertificate(certificate), context);
        }
    }
}

/// Returns the monotonic time from which the own clock closes the round (rules S1 and W2).
fn find_deadline(limit: ClosingLimit, scope: &RoundScope, context: &Context) -> Duration {
    let (clock, timing) = (&context.clock, scope.rules.get_configuration().timing);
    let deadline = clock.convert_wall_time(scope.get_deadline_ms());
    let is_plausible = scope.get_round() <= limit.last_round
        && clock.get_wall_ms() < timing.get_deadline_ms(limit.final_round + 2);
    if is_plausible { deadline } else { deadline.max(clock.get_settling_time()) }
}

/// Returns the monotonic time of T + S, for a deadline that passed at `since`.
fn find_bound(since: Duration, scope: &RoundScope, context: &Context) -> Duration {
    let interval_ms = scope.rules.get_configuration().get_settlement_interval_ms();
    let wall_bound =
        context.clock.convert_wall_time(scope.get_deadline_ms().saturating_add(interval_ms));
    wall_bound.min(since + Duration::from_millis(interval_ms))
}
