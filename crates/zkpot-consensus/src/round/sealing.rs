//! Closing a round once its on-time attempts have ended, and fixing the manifest (rules S1 to S4
//! and S6).

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use zkpot_ledger::claims::{Closed, Manifest};
use zkpot_ledger::{
    Certificate, Digest, PublicKey, QuorumCollector, Round, Signed, TransactionId, ValidatorIndex,
    Verified,
};

use super::id_sets::Purpose;
use super::scope::{MAX_IDS_PER_MESSAGE, RoundScope, split_ids};
use super::store::RoundStore;
use crate::checker::SealingInput;
use crate::clock::convert_to_ms;
use crate::context::{Context, InvalidMessage};
use crate::{IdSet, JournalEntry, Phase, RoundMessage, Timestamp};

/// How far the round's attempts are from their end.
#[derive(Debug)]
pub(super) struct DrainStatus {
    /// Whether a request that arrived on time has neither a certificate nor a refusal.
    pub has_own_attempts: bool,
    /// Whether another gateway may be about to send an admission.
    pub has_busy_gateway: bool,
    /// Whether an on-time proof that is not demoted is queued, here or at a quorum's validator.
    pub has_backlog: bool,
    /// When a transaction that is not demoted last advanced.
    pub last_progress_at: Duration,
    /// The ids that rule S2 has added to the announcement since the last status.
    pub announced_ids: Vec<TransactionId>,
}

/// What the clock of a process may close while that may have started during a jump (rule W2).
#[derive(Clone, Copy, Debug)]
pub(super) struct ClosingLimit {
    pub final_round: Round,
    /// The deadline of a later round has passed only by a certificate.
    pub last_round: Round,
}

#[derive(Debug, Default)]
pub(super) struct Sealer {
    /// Since when this validator has treated the deadline as passed.
    deadline_passed_at: Option<Duration>,
    /// Since when it has followed a quorum that closed the round.
    closed_by_peers_at: Option<Duration>,
    /// When it last had a backlog that was shrinking.
    backlog_seen_at: Duration,
    has_sent_drained: bool,
    announced_ids: Vec<TransactionId>,
    own_closed: Option<Signed<Closed>>,
    /// The validators that have sent `Drained` or `Closed`.
    drained_validators: BTreeSet<PublicKey>,
    /// For each peer, how many of its announcements named an admission that was missing.
    announcement_counts: BTreeMap<PublicKey, usize>,
    /// The validators whose `Closed` came over their own link, and so after their admissions.
    closed_validators: BTreeSet<PublicKey>,
    closed_claims: QuorumCollector<Closed>,
    /// A quorum's `Closed`, and when it was obtained.
    certificate: Option<(Certificate<Closed>, Duration)>,
    own_manifest: Option<(Signed<Manifest>, IdSet)>,
    manifests: BTreeMap<ValidatorIndex, Verified<Signed<Manifest>>>,
}

impl Sealer {
    pub fn is_deadline_passed(&self) -> bool {
        self.deadline_passed_at.is_some()
    }

    pub fn get_deadline_passed_time(&self) -> Option<Duration> {
        self.deadline_passed_at
    }

    /// Returns whether [`Self::advance_sealing`] has a step left to take.
    pub fn is_closing(&self) -> bool {
        self.is_deadline_passed() && (self.own_closed.is_none() || !self.is_sealed())
    }

    pub fn is_sealed(&self) -> bool {
        self.own_manifest.is_some()
    }

    /// Returns whether the own manifest lists the admitted transaction `id`, or will (rule A8).
    pub fn may_ack(&self, id: &TransactionId) -> bool {
        self.own_manifest.as_ref().is_none_or(|(_, ids)| ids.contains(id))
    }

    /// Returns whether an attempt that arrived at `arrival` is late whatever the own clock says.
    pub fn is_closed_at(&self, arrival: Duration) -> bool {
        self.closed_by_peers_at.is_some_and(|time| time <= arrival)
    }

    /// Returns whether a request that the host stamped with `arrival` precedes the deadline.
    pub fn is_on_time(&self, arrival: Timestamp, scope: &RoundScope, context: &Context) -> bool {
        context.clock.remove_jump(arrival).wall_ms < scope.get_deadline_ms()
            && !self.is_closed_at(arrival.monotonic)
    }

    /// Returns whether the host may yet pass a request that arrived in time for this round.
    pub fn has_request_backlog(&self, scope: &RoundScope, context: &Context) -> bool {
        context.request_backlog.is_some_and(|arrival| self.is_on_time(arrival, scope, context))
    }

    /// Returns whether a peer may have given a direct vote after its `Closed`, so that nobody waits
    /// for its standby (rule S2).
    pub fn may_peers_be_closed(&self) -> bool {
        self.is_deadline_passed() || !self.closed_validators.is_empty()
    }

    pub fn is_drained(&self, peer: &PublicKey) -> bool {
        self.drained_validators.contains(peer)
    }

    pub fn has_begun(&self) -> bool {
        self.is_deadline_passed() || self.certificate.is_some() || self.is_sealed()
    }

    /// Returns whether `peer` has let `seal_delay` pass without sending `Closed`.
    pub fn is_straggler(&self, peer: &PublicKey, context: &Context) -> bool {
        let is_past_delay = |(_, certified_at): &(_, Duration)| {
            context.clock.get_time() >= *certified_at + get_seal_delay(context)
        };
        !self.closed_validators.contains(peer)
            && self.certificate.as_ref().is_some_and(is_past_delay)
    }

    /// Returns the phase of a round that is not sealed yet.
    pub fn get_phase(&self, quorum_size: usize) -> Option<Phase> {
        let actual = self.closed_validators.len();
        match (&self.own_manifest, &self.own_closed, self.deadline_passed_at) {
            (Some(_), _, _) => None,
            (None, Some(_), _) => Some(Phase::Closing { expected: quorum_size, actual }),
            (None, None, Some(_)) => Some(Phase::Draining),
            (None, None, None) => Some(Phase::Admitting),
        }
    }

    pub fn get_own_content_hash(&self) -> Option<Digest> {
        self.own_manifest.as_ref().map(|(manifest, _)| manifest.claim.content_hash)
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
    pub fn list_messages(&self) -> impl Iterator<Item = RoundMessage> {
        let is_draining = self.has_sent_drained && self.own_closed.is_none();
        let certificate = self.certificate.as_ref().map(|(certificate, _)| certificate.clone());
        let manifest = self.own_manifest.as_ref().map(|(manifest, _)| manifest.clone());
        (is_draining.then_some(RoundMessage::Drained).into_iter())
            .chain(self.list_closed_messages())
            .chain(certificate.map(RoundMessage::ClosedCertificate))
            .chain(manifest.map(RoundMessage::Manifest))
    }

    pub fn handle_input(
        &mut self,
        peer: PublicKey,
        input: SealingInput,
        store: &mut RoundStore,
        scope: &RoundScope,
        context: &mut Context,
    ) -> Result<(), InvalidMessage> {
        match input {
            SealingInput::Drained => drop(self.drained_validators.insert(peer)),
            SealingInput::Reopened => {
                self.drained_validators.remove(&peer);
                self.closed_validators.remove(&peer);
                let index = scope.get_committee().find_index(&peer);
                index.inspect(|&index| self.closed_claims.remove_claim(index));
            }
            SealingInput::Announcement(ids) => self.handle_announcement(peer, &ids, store)?,
            SealingInput::Closed(closed) => {
                self.drained_validators.insert(peer);
                self.closed_validators.insert(peer);
                if let Some(certificate) =
                    self.closed_claims.add_claim(scope.get_committee(), closed)
                {
                    self.store_certificate(certificate, scope, context);
                }
            }
            SealingInput::ClosedCertificate(certificate) => {
                self.store_certificate(certificate, scope, context)
            }
            SealingInput::Manifest(manifest) => self.handle_manifest(peer, manifest, store),
        }
        Ok(())
    }

    /// Rule S1. It is evaluated afresh each time, so that a corrected clock reopens the round.
    pub fn update_deadline(
        &mut self,
        ClosingLimit { final_round, last_round }: ClosingLimit,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        let Context { clock, parameters, .. } = context;
        let (now, deadline_ms) = (clock.get_time(), scope.get_deadline_ms());
        if self.certificate.is_some() && self.closed_by_peers_at.is_none() {
            // Rule S1 [M]: within the skew, the own clock may be the right one. Rule S4 then makes
            // the quorum wait for this validator.
            match deadline_ms.saturating_sub(clock.get_wall_ms()) {
                lead_ms if (1..=convert_to_ms(parameters.max_clock_skew)).contains(&lead_ms) => {
                    clock.wake_at(now + Duration::from_millis(lead_ms));
                }
                _ => self.closed_by_peers_at = Some(now),
            }
        }
        let may_close = scope.get_round() <= last_round || clock.is_settled();
        let next_deadline_ms =
            scope.rules.get_configuration().timing.get_deadline_ms(final_round + 2);
        let has_passed = self.is_closed_at(now)
            || may_close
                && clock.has_reached_wall_time(deadline_ms)
                && (clock.get_wall_ms() < next_deadline_ms || clock.is_settled());
        // Rule S1 [M]: the peers must wait again for a validator whose clock was ahead.
        if self.is_deadline_passed() && !has_passed {
            (self.own_closed, self.has_sent_drained) = (None, false);
            scope.send_message(&scope.validators, RoundMessage::Reopened, context);
        }
        self.deadline_passed_at = has_passed.then(|| self.deadline_passed_at.unwrap_or(now));
    }

    /// Takes the steps that follow the deadline.
    pub fn advance_sealing(
        &mut self,
        mut status: DrainStatus,
        store: &mut RoundStore,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        self.announced_ids.append(&mut status.announced_ids);
        let is_overdue = self.poll_drain_timeout(&status, scope, context);
        // Rule S2: a gateway that reports a backlog and shows no progress may be faulty.
        let idle_since = self.deadline_passed_at.unwrap_or_default().max(status.last_progress_at);
        status.has_busy_gateway = status.has_busy_gateway
            && !context.clock.has_reached(idle_since + context.parameters.min_drain_timeout);
        if self.own_closed.is_none() {
            self.try_close(is_overdue, &status, scope, context);
        }
        if !self.is_sealed() && self.may_seal(is_overdue, &status, store, scope, context) {
            let ids = store.list_admitted_ids();
            let claim = Manifest { content_hash: ids.compute_hash() };
            if let Some(manifest) = context.sign_claim(scope.get_committee(), claim) {
                self.store_manifest(manifest, ids, store, scope, context);
            }
        }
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
        self.own_manifest = Some((manifest, ids));
        // Without a certificate, an earlier run of the process sealed the round.
        self.closed_by_peers_at.get_or_insert(Duration::ZERO);
    }

    /// Returns whether the drain timeout has passed, with the extension of rule S6.
    fn poll_drain_timeout(
        &mut self,
        status: &DrainStatus,
        scope: &RoundScope,
        context: &mut Context,
    ) -> bool {
        let (drain_timeout, seal_delay) =
            (scope.get_drain_timeout(context), get_seal_delay(context));
        let (now, clock) = (context.clock.get_time(), &mut context.clock);
        if status.has_backlog && now < status.last_progress_at + drain_timeout {
            self.backlog_seen_at = now;
        }
        // Progress without an own backlog shows that a peer's backlog is shrinking.
        let last_active_at = self.backlog_seen_at.max(status.last_progress_at);
        let is_extended = !clock.has_reached(last_active_at + seal_delay);
        let max_timeout = drain_timeout.max(scope.get_round_duration() / 2);
        let timeout = if is_extended { max_timeout } else { drain_timeout };
        clock.has_reached_wall_time(scope.get_deadline_ms().saturating_add(convert_to_ms(timeout)))
            || self.deadline_passed_at.is_some_and(|time| clock.has_reached(time + timeout))
    }

    /// Rule S2. `Drained` breaks the cycle of two gateways that wait for each other's `Closed`.
    fn try_close(
        &mut self,
        is_overdue: bool,
        status: &DrainStatus,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        if is_overdue || self.is_sealed() || !(status.has_own_attempts || status.has_busy_gateway) {
            self.own_closed = context.sign_claim(scope.get_committee(), Closed);
            for message in self.list_closed_messages() {
                scope.send_message(&scope.validators, message, context);
            }
        } else if !status.has_own_attempts && !mem::replace(&mut self.has_sent_drained, true) {
            scope.send_message(&scope.peers, RoundMessage::Drained, context);
        }
    }

    /// Rule S4.
    fn may_seal(
        &self,
        is_overdue: bool,
        status: &DrainStatus,
        store: &RoundStore,
        scope: &RoundScope,
        context: &mut Context,
    ) -> bool {
        let Some((_, certified_at)) = self.certificate else { return false };
        // Rule S4 [M]: a peer has closed only once the admissions that it announced are held.
        let has_closed = |key: &PublicKey| {
            self.closed_validators.contains(key)
                && store.id_sets.is_claim_complete((*key, Purpose::Announcement))
        };
        let timeout_at = certified_at.max(status.last_progress_at) + get_seal_delay(context);
        is_overdue
            || scope.validators.iter().all(|key| has_closed(key) || !scope.is_active(key, context))
            || !(status.has_own_attempts || status.has_busy_gateway)
                && context.clock.has_reached(timeout_at)
    }

    /// Rule S2 [M]: the announcement precedes `Closed` on the same connection.
    fn list_closed_messages(&self) -> impl Iterator<Item = RoundMessage> {
        self.own_closed.iter().flat_map(|closed| {
            let announcements = split_ids(&self.announced_ids).map(RoundMessage::Announcement);
            announcements.chain([RoundMessage::Closed(closed.clone())])
        })
    }

    /// Adds the `ids` that are not admitted to those that are being fetched from `peer`.
    fn handle_announcement(
        &mut self,
        peer: PublicKey,
        ids: &IdSet,
        store: &mut RoundStore,
    ) -> Result<(), InvalidMessage> {
        if self.is_sealed() {
            return Ok(());
        }
        let key = (peer, Purpose::Announcement);
        let earlier_ids = store.id_sets.get_claimed_ids(key).cloned().unwrap_or_default();
        let is_new = |id: &&TransactionId| !store.is_admitted(id) && !earlier_ids.contains(id);
        let new_ids: Vec<_> = ids.as_slice().iter().filter(is_new).collect();
        let count = self.announcement_counts.entry(peer).or_default();
        // Rule R7: each union takes time in proportion to all of the peer's ids.
        if !new_ids.is_empty()
            && *count <= store.id_sets.get_max_id_count().div_ceil(MAX_IDS_PER_MESSAGE)
        {
            *count += 1;
            let ids = new_ids.into_iter().chain(earlier_ids.as_slice()).copied().collect();
            store.id_sets.claim_id_sets(key, peer, [ids])?;
        }
        Ok(())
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
            let certificate = certificate.into_inner();
            self.certificate = Some((certificate.clone(), context.clock.get_time()));
            // Rule S3 [M]: a faulty validator may have sent its `Closed` to this one only.
            scope.send_message(&scope.peers, RoundMessage::ClosedCertificate(certificate), context);
        }
    }
}

fn get_seal_delay(context: &Context) -> Duration {
    context.parameters.seal_delay + 4 * context.get_step_latency()
}
