//! Attacks on sealing and agreement: false manifests, proposals, ballots and certificates.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use rand::seq::IteratorRandom;
use zkpot_consensus::{BallotCertificate, IdSet, Message, Proposal, RoundMessage, SignedBallot};
use zkpot_ledger::claims::{Closed, Finalize, Manifest, Notarize, Nullify, View};
use zkpot_ledger::{Certificate, Claim, Digest, RecordHash, Signed, TransactionId, ValidatorIndex};

use super::pool::SignaturePool;
use super::{Attack, Behavior};
use crate::{Counter, HostIndex, HostSet};

#[derive(Default)]
pub(super) struct AgreementKnowledge {
    closed: SignaturePool<Closed>,
    notarize: SignaturePool<Notarize>,
    nullify: SignaturePool<Nullify>,
    finalize: SignaturePool<Finalize>,
    correct_manifests: BTreeMap<ValidatorIndex, Signed<Manifest>>,
    /// The contents of the forged manifests.
    id_sets: BTreeMap<Digest, IdSet>,
    /// The views for which proposals have been forged.
    attacked_views: BTreeSet<View>,
}

impl Attack<'_> {
    pub(super) fn observe_agreement_message(&mut self, sender: HostIndex, message: &RoundMessage) {
        if !self.attacker.correct.contains(sender) {
            return;
        }
        match message {
            RoundMessage::Closed(signed) => {
                let certificate =
                    self.agreement.closed.add_signed(signed, self.coalition).certificate;
                self.send_certificate(certificate, RoundMessage::ClosedCertificate);
            }
            RoundMessage::Manifest(signed) => self.observe_manifest(signed),
            RoundMessage::Ballot(signed) => self.observe_ballot(signed),
            RoundMessage::IdSetRequest(hash)
            | RoundMessage::DifferenceRequest(zkpot_consensus::DifferenceRequest {
                content_hash: hash,
                ..
            }) => {
                let ids = self.agreement.id_sets.get(hash).or(self.monitor.get_id_set(hash));
                if let Some(ids) = ids.cloned() {
                    let member = self.draw_member();
                    self.send_now(member, HostSet::of([sender]), RoundMessage::IdSet(ids));
                }
            }
            _ => {}
        }
    }

    fn observe_manifest(&mut self, signed: &Signed<Manifest>) {
        let manifests = &mut self.agreement.correct_manifests;
        if manifests.insert(signed.signer, signed.clone()).is_some() {
            return;
        }
        let manifest_count = manifests.len();
        let proposal_attacks =
            Behavior::Equivocate | Behavior::Censor | Behavior::ListFakeIds | Behavior::SkipChecks;
        if manifest_count <= 2 && !self.attacker.behaviors.is_disjoint(proposal_attacks) {
            for (member, manifest) in self.forge_manifests() {
                let victims = self.attacker.draw_victims();
                self.send_now(member, victims, RoundMessage::Manifest(manifest));
            }
            self.coverage.increment(Counter::ForgedManifestSent);
        }
        if manifest_count + self.coalition.members.len() >= self.coalition.get_quorum_size() {
            self.attack_view(0);
        }
    }

    fn observe_ballot(&mut self, signed: &SignedBallot) {
        let coalition = self.coalition;
        let view = signed.get_ballot().get_view();
        let certificate = match signed {
            SignedBallot::Notarize(signed) => {
                let addition = self.agreement.notarize.add_signed(signed, coalition);
                if addition.is_new_claim {
                    self.sign_every_ballot(view, signed.claim.record_hash);
                }
                addition.certificate.map(BallotCertificate::Notarize)
            }
            SignedBallot::Nullify(signed) => {
                let addition = self.agreement.nullify.add_signed(signed, coalition);
                if addition.is_new_claim {
                    self.send_ballots(signed.claim, SignedBallot::Nullify);
                }
                addition.certificate.map(BallotCertificate::Nullify)
            }
            SignedBallot::Finalize(signed) => {
                let addition = self.agreement.finalize.add_signed(signed, coalition);
                if addition.is_new_claim {
                    self.send_ballots(signed.claim, SignedBallot::Finalize);
                }
                self.mix_views(signed.claim);
                addition.certificate.map(BallotCertificate::Finalize)
            }
        };
        self.send_certificate(certificate, RoundMessage::BallotCertificate);
        self.attack_view(view.saturating_add(1));
    }

    fn sign_every_ballot(&mut self, view: View, record_hash: RecordHash) {
        self.send_ballots(Notarize { view, record_hash }, SignedBallot::Notarize);
        self.send_ballots(Finalize { view, record_hash }, SignedBallot::Finalize);
        self.send_ballots(Nullify { view }, SignedBallot::Nullify);
        if self.attacker.draw_behavior(Behavior::ProposeUnjustified, 0.3) {
            let distant_view = self.attacker.random.random();
            self.send_ballots(Nullify { view: distant_view }, SignedBallot::Nullify);
            let is_repeated = self.attacker.random.random();
            let forged =
                self.coalition.forge_certificate(Finalize { view, record_hash }, is_repeated);
            self.send_forged_certificate(forged);
        }
    }

    fn send_ballots<C: Claim>(&mut self, claim: C, wrap: fn(Signed<C>) -> SignedBallot) {
        if self.attacker.draw_behavior(Behavior::Equivocate, 0.7) {
            let (delay_ms, victims) = (self.attacker.draw_delay(), self.attacker.draw_victims());
            for (member, signed) in self.coalition.sign_claim(claim) {
                let message = RoundMessage::Ballot(wrap(signed));
                let message = Message::Round(self.coalition.get_round(), message);
                self.attacker.send_after(delay_ms, member, victims, message);
            }
            self.coverage.increment(Counter::ConflictingBallotSent);
        }
    }

    fn send_certificate<T>(&mut self, certificate: Option<T>, wrap: fn(T) -> RoundMessage) {
        if let Some(certificate) = certificate
            && self.attacker.draw_behavior(Behavior::Equivocate, 0.8)
        {
            let member = self.draw_member();
            self.send_selectively(member, wrap(certificate));
            self.coverage.increment(Counter::CertificateSentSelectively);
        }
    }

    fn send_forged_certificate(&mut self, certificate: Certificate<Finalize>) {
        let (member, certificate) = (self.draw_member(), BallotCertificate::Finalize(certificate));
        self.send_now(member, self.attacker.correct, RoundMessage::BallotCertificate(certificate));
        self.coverage.increment(Counter::ForgedCertificateSent);
    }

    /// Presents the `Finalize` signatures of several views on one record as one certificate.
    fn mix_views(&mut self, claim: Finalize) {
        let is_same_record = |other: &Finalize| other.record_hash == claim.record_hash;
        let pool = &self.agreement.finalize;
        if pool.list_claims().filter(|other| is_same_record(other)).count() > 1
            && self.attacker.behaviors.contains(Behavior::ProposeUnjustified)
        {
            let signatures = pool.merge_signatures(is_same_record);
            self.coverage.increment(Counter::MixedViewCertificateSent);
            self.send_forged_certificate(self.coalition.build_certificate(claim, signatures));
        }
    }

    /// Proposes an empty record in `view`, or two records, each to some of the correct validators.
    fn attack_view(&mut self, view: View) {
        let behaviors = self.attacker.behaviors;
        let rightful_proposer = self.coalition.log.get_proposer(view);
        let proposer = match rightful_proposer.filter(|host| self.coalition.members.contains(*host))
        {
            Some(host) if !behaviors.is_disjoint(Behavior::FORGE_PROPOSALS) => host,
            _ if behaviors.contains(Behavior::ProposeUnjustified) => self.draw_member(),
            _ => return,
        };
        if !self.agreement.attacked_views.insert(view) {
            return;
        }
        if self.attacker.draw_behavior(Behavior::Censor, 0.3) {
            let manifests = self.coalition.sign_claim(self.register_ids(IdSet::default()));
            let mut manifests: Vec<_> =
                manifests.into_iter().map(|(_, manifest)| manifest).collect();
            manifests.sort_by_key(|manifest| manifest.signer);
            let proposal = RoundMessage::Proposal(view, Proposal::Fresh(manifests));
            return self.send_now(proposer, self.attacker.correct, proposal);
        }
        let first_part = self.attacker.draw_victims();
        for victims in [first_part, self.attacker.correct - first_part] {
            let proposal = self.forge_proposal();
            self.send_now(proposer, victims, RoundMessage::Proposal(view, proposal));
            self.coverage.increment(Counter::ForgedProposalSent);
        }
    }

    fn forge_proposal(&mut self) -> Proposal {
        let seen_claim = self.agreement.notarize.list_claims().choose(&mut self.attacker.random);
        if let Some(claim) = seen_claim.filter(|_| self.attacker.random.random_bool(0.3)) {
            return Proposal::Notarized(claim.record_hash);
        }
        let own_manifests = self.forge_manifests();
        let is_short = self.attacker.draw_behavior(Behavior::Censor, 0.3);
        let needed_count = self.coalition.get_quorum_size() - own_manifests.len();
        let correct_count = if is_short {
            self.attacker.random.random_range(0..needed_count)
        } else {
            needed_count
        };
        let correct_manifests = self.agreement.correct_manifests.values().cloned();
        let mut manifests = correct_manifests.sample(&mut self.attacker.random, correct_count);
        manifests.extend(own_manifests.into_iter().map(|(_, manifest)| manifest));
        if is_short && self.attacker.random.random() {
            manifests.resize(self.coalition.get_quorum_size(), manifests[0].clone());
        }
        manifests.sort_by_key(|manifest| manifest.signer);
        Proposal::Fresh(manifests)
    }

    /// Signs a manifest of some of the known admissions, and perhaps of an id that does not exist.
    fn forge_manifests(&mut self) -> Vec<(HostIndex, Signed<Manifest>)> {
        let share = [0.0, 0.5, 1.0][self.attacker.random.random_range(0..3)];
        let known_ids = self.admission.admissions.keys().copied();
        let mut ids: Vec<_> =
            known_ids.filter(|_| self.attacker.random.random_bool(share)).collect();
        if self.attacker.draw_behavior(Behavior::ListFakeIds, 0.5) {
            ids.push(TransactionId(self.attacker.random.random()));
            self.coverage.increment(Counter::FakeIdListed);
            let member = self.draw_member();
            self.send_selectively(member, RoundMessage::Inventory(ids.iter().copied().collect()));
        }
        self.coalition.sign_claim(self.register_ids(IdSet::from_iter(ids)))
    }

    /// Keeps `ids` for the validators that will request them, and returns their manifest.
    pub(super) fn register_ids(&mut self, ids: IdSet) -> Manifest {
        let content_hash = ids.compute_hash();
        self.agreement.id_sets.insert(content_hash, ids);
        Manifest { content_hash }
    }
}
