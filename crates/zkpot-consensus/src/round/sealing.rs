//! Closing a round once its on-time attempts have ended, and fixing the manifest (rules S1 to S4).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zkpot_ledger::claims::{Closed, Manifest};
use zkpot_ledger::{
    Certificate, PublicKey, QuorumCollector, Round, Signed, ValidatorIndex, Verified,
};

use super::OpenRound;
use super::contents::Purpose;
use crate::clock::convert_to_ms;
use crate::context::{Context, InvalidMessage};
use crate::{IdSet, JournalEntry, Phase, RoundMessage};

#[derive(Debug, Default)]
pub(super) struct Sealing {
    /// When this validator first treated the deadline as passed.
    deadline_passed_at: Option<Duration>,
    /// When it learned that f + 1 validators, so at least one correct one, have closed the round.
    closed_by_peers_at: Option<Duration>,
    /// When each member's `Closed` first arrived, in ascending order.
    closed_times: Vec<Duration>,
    has_sent_drained: bool,
    own_closed: Option<Signed<Closed>>,
    /// The members that have sent `Drained` or `Closed`.
    drained_members: BTreeSet<PublicKey>,
    /// The members whose `Closed` came over their own link, and so after their admissions.
    closed_members: BTreeSet<PublicKey>,
    closed_claims: QuorumCollector<Closed>,
    /// A quorum's `Closed`, and when it was obtained.
    certificate: Option<(Certificate<Closed>, Duration)>,
    own_manifest: Option<(Signed<Manifest>, IdSet)>,
    manifests: BTreeMap<ValidatorIndex, Verified<Signed<Manifest>>>,
}

impl Sealing {
    /// Returns the ids of this validator's manifest, once it has sealed the round.
    pub fn get_sealed_ids(&self) -> Option<&IdSet> {
        self.own_manifest.as_ref().map(|(_, ids)| ids)
    }

    /// Returns whether an attempt that arrived at `arrival` is late whatever the own clock says.
    pub fn is_closed_at(&self, arrival: Duration) -> bool {
        self.own_manifest.is_some() || self.closed_by_peers_at.is_some_and(|time| time <= arrival)
    }

    pub fn has_begun(&self) -> bool {
        self.deadline_passed_at.is_some()
            || self.certificate.is_some()
            || self.own_manifest.is_some()
    }

    /// Returns whether `manifest` is one whose signature has been checked.
    pub fn has_manifest(&self, manifest: &Signed<Manifest>) -> bool {
        self.manifests.get(&manifest.signer).is_some_and(|held| **held == *manifest)
    }

    /// Returns the phase of a round that is not sealed yet.
    pub fn get_phase(&self, quorum_size: usize) -> Option<Phase> {
        let actual = self.closed_members.len();
        match (&self.own_manifest, &self.own_closed, self.deadline_passed_at) {
            (Some(_), _, _) => None,
            (None, Some(_), _) => Some(Phase::Closing { expected: quorum_size, actual }),
            (None, None, Some(_)) => Some(Phase::Draining),
            (None, None, None) => Some(Phase::Admitting),
        }
    }

    /// Returns the messages to repeat until the round is final.
    pub fn list_messages(&self) -> Vec<RoundMessage> {
        let drained = self.has_sent_drained.then_some(RoundMessage::Drained);
        let messages = [
            self.own_closed.clone().map(RoundMessage::Closed).or(drained),
            self.certificate.as_ref().map(|(c, _)| RoundMessage::ClosedCertificate(c.clone())),
            self.own_manifest
                .as_ref()
                .map(|(manifest, _)| RoundMessage::Manifest(manifest.clone())),
        ];
        messages.into_iter().flatten().collect()
    }

    /// Returns whether `member` has let the seal delay pass without sending `Closed`.
    pub fn is_straggler(&self, member: &PublicKey, context: &Context) -> bool {
        let is_past_delay = |(_, certified_at): &(_, Duration)| {
            context.clock.get_time() >= *certified_at + get_seal_delay(context)
        };
        !self.closed_members.contains(member)
            && self.certificate.as_ref().is_some_and(is_past_delay)
    }

    pub fn handle_drained(&mut self, peer: PublicKey) {
        self.drained_members.insert(peer);
    }
}

impl OpenRound {
    /// Returns the manifests that count, with their ids, in ascending order of signer.
    pub(super) fn list_complete_manifests(
        &self,
    ) -> impl Iterator<Item = (&Signed<Manifest>, &IdSet)> {
        self.sealing.manifests.values().filter_map(|manifest| {
            Some((&**manifest, self.contents.get_complete(&manifest.claim.content_hash)?))
        })
    }

    pub(super) fn handle_closed(
        &mut self,
        peer: PublicKey,
        closed: Signed<Closed>,
        context: &mut Context,
    ) -> Result<(), InvalidMessage> {
        // Once the certificate exists the signature has no use, and the link vouches for the peer.
        if self.sealing.certificate.is_none() && !self.sealing.closed_members.contains(&peer) {
            let closed = self.verify_signed_by(peer, closed)?;
            let committee = self.rules.get_committee();
            let certificate = self.sealing.closed_claims.add_claim(committee, closed);
            self.sealing.closed_times.push(context.clock.get_time());
            if let Some(certificate) = certificate {
                self.store_closed_certificate(certificate, context);
            }
        }
        self.sealing.drained_members.insert(peer);
        self.sealing.closed_members.insert(peer);
        Ok(())
    }

    pub(super) fn handle_closed_certificate(
        &mut self,
        certificate: Certificate<Closed>,
        context: &mut Context,
    ) -> Result<(), InvalidMessage> {
        if self.sealing.certificate.is_none() {
            let certificate = self.get_committee().verify_certificate(certificate)?;
            self.store_closed_certificate(certificate, context);
        }
        Ok(())
    }

    pub(super) fn handle_manifest(
        &mut self,
        peer: PublicKey,
        manifest: Signed<Manifest>,
    ) -> Result<(), InvalidMessage> {
        // A peer that lost its disk may replace a manifest whose content nobody can serve.
        let held = self.sealing.manifests.get(&manifest.signer);
        if held.is_none_or(|held| **held != manifest && !self.has_content(&held.claim.content_hash))
        {
            let manifest = self.verify_signed_by(peer, manifest)?;
            let hashes = vec![manifest.claim.content_hash];
            self.contents.claim_hashes((peer, Purpose::Manifest), peer, hashes);
            self.sealing.manifests.insert(manifest.signer, manifest);
        }
        Ok(())
    }

    /// Takes back a complete manifest that this validator signed before it lost its disk (rule R5).
    pub fn adopt_manifest(
        &mut self,
        (manifest, ids): (Signed<Manifest>, IdSet),
        context: &mut Context,
    ) {
        if self.sealing.own_manifest.is_none() {
            self.store_manifest(manifest, ids, context);
        }
    }

    pub(super) fn restore_manifest(&mut self, manifest: Signed<Manifest>) {
        let ids = self.contents.get_complete(&manifest.claim.content_hash);
        let ids = ids.expect("the journal has a manifest's id set before the manifest").clone();
        self.proposals
            .add_offer(self.members[usize::from(manifest.signer)], manifest.claim.content_hash);
        self.sealing.own_manifest = Some((manifest, ids));
    }

    pub(super) fn advance_sealing(&mut self, final_round: Round, context: &mut Context) {
        let (now, deadline_ms) = (context.clock.get_time(), self.get_deadline_ms());
        // Rule S1: a `Closed` from before the skew shows only that one of the two clocks is wrong.
        let earliest_ms =
            deadline_ms.saturating_sub(convert_to_ms(context.parameters.max_clock_skew));
        let is_timely = |time: &Duration| context.clock.get_wall_ms_at(*time) >= earliest_ms;
        let mut timely_times = self.sealing.closed_times.iter().copied().filter(is_timely);
        let certified_at = self.sealing.certificate.as_ref().map(|(_, time)| *time);
        self.sealing.closed_by_peers_at =
            timely_times.nth(self.get_committee().get_fault_limit()).or(certified_at);
        // A process that may have started during a jump closes only the first open round.
        let next_deadline_ms =
            self.rules.get_configuration().timing.get_deadline_ms(final_round + 2);
        let has_passed = self.sealing.is_closed_at(now)
            || context.clock.has_reached_wall_time(deadline_ms)
                && (context.clock.get_wall_ms() < next_deadline_ms || context.clock.is_settled());
        self.sealing.deadline_passed_at =
            has_passed.then(|| self.sealing.deadline_passed_at.unwrap_or(now));
        let Some(passed_at) = self.sealing.deadline_passed_at else { return };
        if self.sealing.own_closed.is_some() && self.sealing.own_manifest.is_some() {
            return;
        }
        let drain_timeout = self.get_drain_timeout(context);
        let drain_end_ms = deadline_ms.saturating_add(convert_to_ms(drain_timeout));
        let is_overdue = context.clock.has_reached_wall_time(drain_end_ms)
            || context.clock.has_reached(passed_at + drain_timeout);
        if self.sealing.own_closed.is_none() {
            self.try_close(is_overdue, context);
        }
        if self.sealing.own_manifest.is_none() {
            self.try_seal(is_overdue, context);
        }
    }

    /// Rule S2. `Drained` breaks the cycle of two gateways that wait for each other's `Closed`.
    fn try_close(&mut self, is_overdue: bool, context: &mut Context) {
        let is_awaited = |gateway: &PublicKey| {
            *gateway != context.own_key
                && !self.sealing.drained_members.contains(gateway)
                && !context.peers.is_suspected(gateway)
        };
        let is_drained = self.gateway.is_drained()
            && context
                .request_backlog
                .is_none_or(|arrival| arrival.wall_ms >= self.get_deadline_ms());
        let is_sealed = self.sealing.own_manifest.is_some();
        if (is_overdue
            || is_sealed
            || is_drained && !self.voter.list_busy_gateways().any(is_awaited))
            && let Some(closed) = context.sign_claim(self.get_committee(), Closed)
        {
            self.sealing.own_closed = Some(closed.clone());
            context.outbox.send_message(
                self.members.clone(),
                self.wrap_message(RoundMessage::Closed(closed)),
            );
        } else if is_drained && !self.sealing.has_sent_drained {
            self.sealing.has_sent_drained = true;
            context.outbox.send_message(
                self.list_other_members(context),
                self.wrap_message(RoundMessage::Drained),
            );
        }
    }

    /// Rule S4.
    fn try_seal(&mut self, is_overdue: bool, context: &mut Context) {
        let Some((_, certified_at)) = self.sealing.certificate else { return };
        let is_awaited = |key: &PublicKey| {
            !self.sealing.closed_members.contains(key) && self.is_active(key, context)
        };

        if is_overdue
            || !self.members.iter().any(is_awaited)
            || context.clock.has_reached(certified_at + get_seal_delay(context))
        {
            let ids = self.list_admitted_ids();
            let claim = Manifest { content_hash: ids.compute_hash() };
            if let Some(manifest) = context.sign_claim(self.get_committee(), claim) {
                self.store_manifest(manifest, ids, context);
            }
        }
    }

    fn store_manifest(&mut self, manifest: Signed<Manifest>, ids: IdSet, context: &mut Context) {
        let content_hash = self.store_content(ids.clone(), context);
        self.write_journal(JournalEntry::Manifest(manifest.clone()), context);
        self.sealing.own_manifest = Some((manifest.clone(), ids));
        let message = self.wrap_message(RoundMessage::Manifest(manifest));
        context.outbox.send_when_durable(self.members.clone(), message);
        // Usually all manifests are equal, so this one is also the content of the record.
        self.proposals.add_offer(context.own_key, content_hash);
        self.refuse_uncertified_flights(context);
    }

    fn store_closed_certificate(
        &mut self,
        certificate: Verified<Certificate<Closed>>,
        context: &mut Context,
    ) {
        let (certificate, now) = (certificate.into_inner(), context.clock.get_time());
        self.sealing.closed_by_peers_at.get_or_insert(now);
        self.sealing.certificate = Some((certificate.clone(), now));
        // Rule S3 [M]: a faulty member may have sent its `Closed` to this validator only.
        let message = self.wrap_message(RoundMessage::ClosedCertificate(certificate));
        context.outbox.send_message(self.list_other_members(context), message);
    }
}

fn get_seal_delay(context: &Context) -> Duration {
    context.parameters.seal_delay + 4 * context.get_step_latency()
}
