//! Assembles witnesses, certificates and receipts, and keeps account of the votes that they disclose.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use zkpot_api::AdmissionProof;
use zkpot_ledger::{BatchCertificate, BatchVote, Committee, MemberSet, PublicKey, Threshold};

use super::{SubmissionMachine, unite_groups};
use crate::SubmitOutcome;
use crate::member_counts::MemberCounts;
use crate::signatures::SignatureCollector;

/// The shortest interval between two certificates that each leave members uncertified. Votes that add
/// one member at a time would otherwise cost every validator one certificate for each member.
const PARTIAL_CERTIFICATE_INTERVAL: Duration = Duration::from_millis(20);

/// What others may know of the votes (rule B4).
#[derive(Debug, Default)]
pub(super) struct Disclosure {
    /// The members that each signer's disclosed votes include.
    members_by_signer: BTreeMap<PublicKey, MemberSet>,
    /// The members of which others may hold a certificate, or can build one.
    pub exposed: MemberSet,
    /// Whether a reported refusal relies on no further vote being disclosed.
    pub is_closed: bool,
}

impl Disclosure {
    /// Rule B4 [M]: a vote that is disclosed for one member is disclosed for all that it includes. The
    /// votes of f signers are harmless, because with those of f liars they are no quorum.
    pub fn record_votes(&mut self, votes: &[BatchVote], committee: &Committee) {
        if votes.is_empty() {
            return;
        }
        for vote in votes {
            let key = committee.get_key(vote.signer.into()).expect("the vote has been verified");
            *self.members_by_signer.entry(key).or_default() |= vote.stored;
        }
        let counts = MemberCounts::from_iter(self.members_by_signer.values().copied());
        self.exposed |= counts.select_members(committee, Threshold::OneCorrect);
    }
}

impl SubmissionMachine {
    /// Rule B3: certifies the members that have the votes.
    pub(super) fn assemble_certificates(&mut self, now: Duration) {
        let candidates = self.select_certifiable();
        if candidates.is_empty()
            || now < self.partial_certificate_time && candidates != self.select_uncertified()
        {
            return;
        }
        while let Some((certificate, members)) =
            assemble_group(&self.votes, self.select_certifiable(), |members, votes| {
                let batch = self.attempt.get_batch();
                BatchCertificate::assemble(&self.committee, batch, members, votes)
            })
        {
            if self.votes.verify_values(&self.committee, &certificate.votes) {
                self.partial_certificate_time = now + PARTIAL_CERTIFICATE_INTERVAL;
                self.add_certificate(Arc::new(certificate), members, now);
            }
        }
        self.exclude_false_signers();
    }

    /// Returns when a certificate is due that has been held back.
    pub(super) fn find_certificate_time(&self) -> Option<Duration> {
        (!self.select_certifiable().is_empty()).then_some(self.partial_certificate_time)
    }

    /// Adds a valid certificate, of any batch, for `members`.
    pub(super) fn add_certificate(
        &mut self,
        certificate: Arc<BatchCertificate>,
        members: MemberSet,
        now: Duration,
    ) {
        if certificate.batch == *self.attempt.get_batch() {
            self.disclosure.record_votes(&certificate.votes, &self.committee);
        }
        self.disclosure.exposed |= members;
        self.certificates.push((members, certificate));
        members.iter().for_each(|index| _ = self.certificate_times[index].get_or_insert(now));
        self.recipients.iter_mut().for_each(|recipient| recipient.handle_certificate(members));
    }

    /// Rule B2: selects f + 1 votes once the late validators would complete a quorum with them.
    pub(super) fn select_witnesses(&mut self) {
        loop {
            let with_votes = self.votes.select_included(&self.committee, Threshold::OneCorrect);
            let lacking = self.select_disclosable() - unite_groups(&self.witnesses);
            // Rule B2 [M]: short of a quorum, disclosed votes could only make the outcome unknown.
            let candidates = self.select_answered(lacking & with_votes);
            let select =
                |members, votes| BatchVote::select_witnesses(&self.committee, members, votes);
            let Some((votes, members)) = assemble_group(&self.votes, candidates, select) else {
                return self.exclude_false_signers();
            };
            if self.votes.verify_values(&self.committee, &votes) {
                self.witnesses.push((members, votes));
            }
        }
    }

    /// Reports each member that a quorum has acked.
    pub(super) fn assemble_receipts(&mut self, now: Duration) {
        let select_acked = |machine: &Self| {
            machine.undecided & machine.acks.select_included(&machine.committee, Threshold::Quorum)
        };
        if select_acked(self).is_empty() {
            return;
        }
        let acks = Vec::from_iter(self.acks.iterate_values(select_acked(self)));
        self.acks.verify_values(&self.committee, &acks);
        for index in select_acked(self).iter() {
            let (batch, header) =
                (self.attempt.get_batch(), &self.members[index].signed_header.header);
            let acks = self.acks.iterate_values(MemberSet::from_index(index));
            let receipt = AdmissionProof::assemble(&self.committee, batch, header, acks);
            self.set_outcome(
                index,
                SubmitOutcome::Saved(receipt.expect("a quorum has acked")),
                now,
            );
        }
        self.exclude_false_signers();
    }

    /// Returns the undecided members without a certificate.
    pub(super) fn select_uncertified(&self) -> MemberSet {
        self.undecided - unite_groups(&self.certificates)
    }

    /// Returns those of `members` for which the votes and the refusals as late make a quorum.
    pub(super) fn select_answered(&self, members: MemberSet) -> MemberSet {
        if members.is_empty() {
            return members;
        }
        let members = members & self.unite_members(|recipient| recipient.late);
        if members.is_empty() {
            return members;
        }
        members
            & self.select_members(Threshold::Quorum, |r| r.late | self.votes.get_members(r.index))
    }

    pub(super) fn exclude_false_signers(&mut self) {
        for signer in self.votes.false_signers.drain(..).chain(self.acks.false_signers.drain(..)) {
            let recipients = self.recipients.iter_mut().filter(|r| r.index == signer);
            recipients.for_each(|recipient| recipient.handle_false_signature());
        }
    }

    /// Returns the members for whose sake votes may still be disclosed.
    fn select_disclosable(&self) -> MemberSet {
        // Rule B4 [M]: a vote that is disclosed after a refusal could certify the refused member.
        if self.disclosure.is_closed { MemberSet::EMPTY } else { self.select_uncertified() }
    }

    fn select_certifiable(&self) -> MemberSet {
        let has_unverified_votes = self.committee.get_configuration().has_version_3_rules();
        let threshold =
            if has_unverified_votes { Threshold::OneCorrect } else { Threshold::Quorum };
        self.select_disclosable()
            & self.votes.select_included(&self.committee, Threshold::Quorum)
            & self.votes.select_verified(&self.committee, threshold)
    }
}

/// Returns what `assemble` makes of the votes for as many of `candidates` as it can. It takes one vote of
/// each signer, so if signers have several, it may need the votes for one member alone.
fn assemble_group<T>(
    votes: &SignatureCollector<BatchVote>,
    candidates: MemberSet,
    assemble: impl Fn(MemberSet, Vec<BatchVote>) -> Option<T>,
) -> Option<T> {
    let first = MemberSet::from_index(candidates.iter().next()?);
    let try_assemble = |members| assemble(members, votes.iterate_values(members).collect());
    try_assemble(candidates).or_else(|| try_assemble(first))
}
