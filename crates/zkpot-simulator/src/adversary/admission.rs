//! Attacks with admissions: certificates that are completed from disclosed votes, forged, hidden, or
//! announced and withheld.

use std::collections::BTreeMap;

use rand::RngExt;
use zkpot_consensus::{Admission, ClosingAnnouncement, RoundMessage};
use zkpot_ledger::claims::{Closed, Vote};
use zkpot_ledger::{AdmissionCertificate, DirectRequest, Header, TransactionId, VoteSignature};

use super::{Attack, Behavior, Forgery};
use crate::{Counter, HostIndex, HostSet};

#[derive(Default)]
pub(super) struct AdmissionKnowledge {
    /// The votes that it has for each attempt without a certificate, its own included.
    votes: BTreeMap<Vote, Vec<VoteSignature>>,
    /// The admissions that it can serve, some of them forged.
    pub admissions: BTreeMap<TransactionId, Admission>,
}

impl Attack<'_> {
    /// Adds `new_votes` for `claim`, uses the certificate if they complete one, and returns all votes
    /// in ascending order of signer.
    pub(super) fn collect_votes(
        &mut self,
        header: &Header,
        claim: Vote,
        new_votes: &[VoteSignature],
    ) -> Vec<VoteSignature> {
        let (coalition, committee) = (self.coalition, self.coalition.log.context.get_committee());
        let votes =
            self.admission.votes.entry(claim).or_insert_with(|| coalition.sign_votes(claim));
        let was_complete =
            AdmissionCertificate::assemble(committee, claim, votes.clone()).is_some();
        votes.extend(new_votes);
        votes.sort_by_key(|vote| (vote.signer, vote.is_unverified));
        votes.dedup_by_key(|vote| vote.signer);
        let votes = votes.clone();
        match AdmissionCertificate::assemble(committee, claim, votes.clone()) {
            Some(_) if was_complete => {}
            Some(certificate) => {
                self.coverage.increment(Counter::CertificateCompletedByAdversary);
                self.reveal_admission(Admission { header: header.clone(), certificate });
            }
            // With a quorum of votes, it lacks only verdicts.
            None if votes.len() >= coalition.get_quorum_size()
                || self.attacker.draw_behavior(Behavior::SkipChecks, 0.1) =>
            {
                let certificate = self.forge_admission_certificate(claim, votes.clone());
                self.coverage.increment(Counter::ForgedCertificateSent);
                self.reveal_admission(Admission { header: header.clone(), certificate });
            }
            None => {}
        }
        votes
    }

    /// Returns a certificate of `votes`, which are too few or lack verdicts.
    pub(super) fn forge_admission_certificate(
        &mut self,
        claim: Vote,
        votes: Vec<VoteSignature>,
    ) -> AdmissionCertificate {
        let committee = self.coalition.log.context.get_committee();
        AdmissionCertificate {
            round: committee.get_round(),
            configuration_hash: committee.get_configuration_hash(),
            claim,
            signatures: self.forge_votes(votes, committee.get_quorum_size()),
        }
    }

    /// Returns `votes` as they are, or `count` of them: repeated, with other signers, or all marked
    /// as verified.
    pub(super) fn forge_votes(
        &mut self,
        votes: Vec<VoteSignature>,
        count: usize,
    ) -> Vec<VoteSignature> {
        let repeated = votes.iter().copied().cycle().take(count);
        match self.attacker.random.random_range(0..5) {
            0 => repeated.collect(),
            1 => repeated.zip(0..).map(|(vote, signer)| VoteSignature { signer, ..vote }).collect(),
            2 => repeated.map(|vote| VoteSignature { is_unverified: false, ..vote }).collect(),
            _ => votes.into_iter().take(count).collect(),
        }
    }

    pub(super) fn observe_admission_message(&mut self, sender: HostIndex, message: &RoundMessage) {
        if !self.attacker.correct.contains(sender) {
            return;
        }
        match message {
            RoundMessage::Admissions(admissions) => {
                let entries =
                    admissions.iter().map(|a| (a.certificate.claim.transaction_id, a.clone()));
                self.admission.admissions.extend(entries);
            }
            RoundMessage::AdmissionRequest(ids)
                if !self.attacker.behaviors.contains(Behavior::WithholdAnnounced)
                    && self.attacker.random.random_bool(0.8) =>
            {
                let known = ids.iter().filter_map(|id| self.admission.admissions.get(id).cloned());
                let reply = RoundMessage::Admissions(known.collect());
                let member = self.draw_member();
                self.send_now(member, HostSet::of([sender]), reply);
            }
            RoundMessage::Closed(_)
                if self.attacker.draw_behavior(Behavior::WithholdAnnounced, 0.5) =>
            {
                self.announce_withheld_admissions();
            }
            _ => {}
        }
    }

    /// Sends `Closed` after announcing every admission that it knows, and one that nobody has.
    fn announce_withheld_admissions(&mut self) {
        let fake_id = TransactionId(self.attacker.random.random());
        let ids = self.admission.admissions.keys().copied().chain([fake_id]).collect();
        let content_hash = self.register_ids(ids).content_hash;
        let announcement = ClosingAnnouncement { content_hash, is_exhaustive: true };
        let victims = self.attacker.draw_victims();
        for (member, closed) in self.coalition.sign_claim(Closed) {
            self.send_now(member, victims, RoundMessage::Announcement(announcement));
            self.send_now(member, victims, RoundMessage::Closed(closed));
        }
        self.coverage.increment(Counter::WithheldAdmissionAnnounced);
    }

    /// Shows an admission to some validators, as a client or as a peer, or keeps it for a manifest.
    pub(super) fn reveal_admission(&mut self, admission: Admission) {
        let id = admission.certificate.claim.transaction_id;
        self.admission.admissions.insert(id, admission.clone());
        match self.attacker.random.random_range(0..4) {
            0 => self.coverage.increment(Counter::AdmissionHidden),
            1 if !self.coalition.members.is_empty() => {
                let member = self.draw_member();
                self.send_selectively(member, RoundMessage::Admissions(vec![admission]));
            }
            _ => {
                let (delay_ms, victims) =
                    (self.attacker.draw_delay(), self.attacker.draw_victims());
                let forgery = Forgery::Replay(victims, DirectRequest::Admission(admission));
                self.attacker.forgeries.push((delay_ms, forgery));
            }
        }
    }
}
