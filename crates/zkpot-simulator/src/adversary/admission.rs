//! Attacks with admissions: certificates that are completed from disclosed votes, forged, hidden, or
//! announced and withheld.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::RngExt;
use zkpot_consensus::{ClosingAnnouncement, RoundMessage};
use zkpot_ledger::claims::Closed;
use zkpot_ledger::{
    AttemptId, Batch, BatchAdmission, BatchAdmissionRequest, BatchCertificate, BatchMember,
    BatchRequest, BatchVote, MemberSet, TransactionId,
};

use super::{Attack, Behavior, Forgery};
use crate::{Counter, HostIndex, HostSet};

#[derive(Default)]
pub(super) struct AdmissionKnowledge {
    batches: BTreeMap<AttemptId, KnownBatch>,
    /// The admissions that it can serve, some of them forged. Each has one header.
    pub admissions: BTreeMap<TransactionId, BatchAdmission>,
    /// All members of each batch whose submitter's key it has.
    pub own_members: BTreeMap<AttemptId, Vec<BatchMember>>,
}

struct KnownBatch {
    /// The votes that it has, its own included.
    votes: Vec<BatchVote>,
    /// The members whose valid certificates it has.
    certified: MemberSet,
}

/// Returns each signer's most useful vote for the member at `index`, in ascending order of signer.
fn select_best_votes(votes: &[BatchVote], index: usize) -> Vec<BatchVote> {
    let mut votes = votes.to_vec();
    votes.sort_by_key(|v| (v.signer, !v.stored.contains(index), !v.verified.contains(index)));
    votes.dedup_by_key(|vote| vote.signer);
    votes
}

impl Attack<'_> {
    /// Returns one vote of each signer that includes the member at `index` of `batch`.
    pub(super) fn list_votes(&mut self, batch: &Batch, index: usize) -> Vec<BatchVote> {
        let mut votes = select_best_votes(&self.find_batch(batch).votes, index);
        votes.retain(|vote| vote.stored.contains(index));
        votes
    }

    /// Adds `new_votes` on `batch`, and uses a certificate for each further member that they certify. It
    /// forges one for the others.
    pub(super) fn collect_votes(&mut self, batch: &Batch, new_votes: &[BatchVote]) {
        let (committee, known) =
            (self.coalition.log.context.get_committee(), self.find_batch(batch));
        let new_votes = Vec::from_iter(new_votes.iter().filter(|vote| !known.votes.contains(vote)));
        if new_votes.is_empty() && known.votes.len() > self.coalition.members.len() {
            return;
        }
        let known = self.find_batch(batch);
        known.votes.extend(new_votes);
        for index in (batch.get_members() - known.certified).iter() {
            let known = self.find_batch(batch);
            let (member, votes) =
                (MemberSet::from_index(index), select_best_votes(&known.votes, index));
            let certificate =
                match BatchCertificate::assemble(committee, batch, member, votes.clone()) {
                    Some((certificate, _)) => {
                        known.certified |= member;
                        self.coverage.increment(Counter::CertificateCompletedByAdversary);
                        certificate
                    }
                    // With the votes of a quorum, it lacks only verdicts or the member's bits.
                    None if votes.len() >= self.coalition.get_quorum_size()
                        || self.attacker.draw_behavior(Behavior::SkipChecks, 0.1) =>
                    {
                        let omits_member = votes.iter().any(|vote| !vote.stored.contains(index));
                        self.coverage.increment_if(Counter::OtherMembersVotesMisused, omits_member);
                        self.coverage.increment(Counter::ForgedCertificateSent);
                        self.forge_admission_certificate(batch, votes)
                    }
                    None => continue,
                };
            if let Some(transaction) = self.monitor.get_transaction(batch.get_member_ids()[index]) {
                let headers = vec![transaction.get_header().clone()];
                self.reveal_admission(BatchAdmission {
                    certificate: Arc::new(certificate),
                    headers,
                });
            }
        }
    }

    /// Keeps each member of a correct sender's `admission`, and uses its votes for the other members.
    pub(super) fn learn_admission(&mut self, admission: &BatchAdmission, is_revealed: bool) {
        let certificate = &admission.certificate;
        for (id, header) in admission.compute_ids().into_iter().zip(&admission.headers) {
            let certified = &mut self.find_batch(&certificate.batch).certified;
            certificate.batch.find_member(&id).inspect(|index| certified.insert(*index));
            let headers = vec![header.clone()];
            let admission = BatchAdmission { certificate: Arc::clone(certificate), headers };
            if is_revealed {
                self.reveal_admission(admission);
            } else {
                self.admission.admissions.insert(id, admission);
            }
        }
        self.collect_votes(&certificate.batch, &certificate.votes);
    }

    /// Returns a certificate of `votes`, which are too few, or lack verdicts or a member.
    pub(super) fn forge_admission_certificate(
        &mut self,
        batch: &Batch,
        votes: Vec<BatchVote>,
    ) -> BatchCertificate {
        let committee = self.coalition.log.context.get_committee();
        BatchCertificate {
            round: committee.get_round(),
            configuration_hash: committee.get_configuration_hash(),
            batch: batch.clone(),
            votes: self.forge_votes(batch, votes, committee.get_quorum_size()),
        }
    }

    /// Returns `votes` as they are, or `count` of them: repeated, with other signers, or with all members
    /// of `batch` marked as stored and verified.
    pub(super) fn forge_votes(
        &mut self,
        batch: &Batch,
        votes: Vec<BatchVote>,
        count: usize,
    ) -> Vec<BatchVote> {
        let (repeated, all) = (votes.iter().copied().cycle().take(count), batch.get_members());
        let mut votes: Vec<_> = match self.attacker.random.random_range(0..5) {
            0 => repeated.collect(),
            1 => repeated.zip(0..).map(|(vote, signer)| BatchVote { signer, ..vote }).collect(),
            2 => repeated.map(|vote| BatchVote { stored: all, verified: all, ..vote }).collect(),
            _ => votes,
        };
        votes.sort_by_key(|vote| vote.signer);
        votes
    }

    pub(super) fn observe_admission_message(&mut self, sender: HostIndex, message: &RoundMessage) {
        if !self.attacker.correct.contains(sender) {
            return;
        }
        match message {
            RoundMessage::Admissions(admissions) => {
                admissions
                    .iter()
                    .for_each(|each| self.learn_admission(&each.clone().into(), false));
            }
            RoundMessage::BatchAdmissions(admissions) => {
                admissions.iter().for_each(|each| self.learn_admission(each, false));
            }
            RoundMessage::AdmissionRequest(ids)
                if !self.attacker.behaviors.contains(Behavior::WithholdAnnounced)
                    && self.attacker.random.random_bool(0.8) =>
            {
                let known = ids.iter().filter_map(|id| self.admission.admissions.get(id).cloned());
                let reply = build_admissions_message(known.collect());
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

    fn find_batch(&mut self, batch: &Batch) -> &mut KnownBatch {
        let coalition = self.coalition;
        self.admission.batches.entry(batch.get_id()).or_insert_with(|| KnownBatch {
            votes: coalition.sign_votes(batch),
            certified: MemberSet::EMPTY,
        })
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

    /// Shows `admission`, which has one header, to some validators, as a client or as a peer, or keeps it
    /// for a manifest.
    fn reveal_admission(&mut self, admission: BatchAdmission) {
        self.admission.admissions.insert(admission.headers[0].compute_id(), admission.clone());
        match self.attacker.random.random_range(0..4) {
            0 => self.coverage.increment(Counter::AdmissionHidden),
            1 if !self.coalition.members.is_empty() => {
                let member = self.draw_member();
                self.send_selectively(member, build_admissions_message(vec![admission]));
            }
            _ => {
                let (delay_ms, victims) =
                    (self.attacker.draw_delay(), self.attacker.draw_victims());
                let request = BatchRequest::Admission(BatchAdmissionRequest {
                    round: self.coalition.get_round(),
                    batch: admission.certificate.batch.clone(),
                    admissions: [admission].into(),
                });
                self.attacker.forgeries.push((delay_ms, Forgery::Replay(victims, request.into())));
            }
        }
    }
}

fn build_admissions_message(admissions: Vec<BatchAdmission>) -> RoundMessage {
    let singles: Option<_> = admissions.iter().map(BatchAdmission::to_single).collect();
    singles.map_or(RoundMessage::BatchAdmissions(admissions), RoundMessage::Admissions)
}
