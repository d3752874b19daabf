//! Every signature of a correct validator: durable before it leaves, and never in conflict.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

use zkpot_consensus::{
    Ballot, BallotCertificate, JournalEntry, Message, Proposal, RoundMessage, SignedBallot,
};
use zkpot_ledger::claims::{Ack, Finalize, Manifest, Notarize, Nullify};
use zkpot_ledger::{
    BatchAdmission, Certificate, Header, RecordHash, Round, Signed, TransactionId, ValidatorIndex,
};

use super::Monitor;
use crate::consortium::find_validator;
use crate::{Counter, HostIndex, HostSet, Violation};

/// The correct signers of each claim in one round. Ballots and manifests enter when they are
/// durable, and acks when they are released.
#[derive(Default)]
pub(super) struct SignatureLog {
    ballots: BTreeMap<Ballot<RecordHash>, HostSet>,
    manifests: BTreeMap<Manifest, HostSet>,
    acks: BTreeMap<TransactionId, HostSet>,

    /// The hosts that have stored each admission certificate.
    admissions: BTreeMap<TransactionId, HostSet>,
    /// The ballots for which a certificate can exist.
    certified: BTreeSet<Ballot<RecordHash>>,
    /// The transactions for which a receipt can exist.
    pub saved_ids: BTreeSet<TransactionId>,
    /// The record for which a finality certificate can exist.
    pub decision: Option<RecordHash>,
}

/// A check of one released claim.
type ClaimCheck<C> = fn(&mut Monitor, HostIndex, Round, C) -> Result<(), Violation>;

impl Monitor {
    /// Checks the sender's own signatures in a message of a correct validator.
    pub fn observe_message(&mut self, host: HostIndex, message: &Message) -> Result<(), Violation> {
        match message {
            Message::Round(_, message) => return self.observe_round_message(host, message),
            Message::Records(records) => {
                self.coverage.increment_if(Counter::RecordsServed, !records.is_empty());
            }
            Message::Transactions(_, transactions) => {
                self.coverage.increment_if(Counter::TransactionsServed, !transactions.is_empty());
            }
            Message::CompactAnswer(_) => self.coverage.increment(Counter::CompactAnswerSent),
            Message::RecoveryAnswer(answer, _) => {
                let responder = find_validator(&answer.request.responder);
                self.coverage.increment_if(Counter::RecoveryAnswerRelayed, responder != Some(host));
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns the correct hosts that have stored a manifest of `round`.
    pub fn list_sealed_hosts(&self, round: Round) -> HostSet {
        let signers =
            self.get_round(round).into_iter().flat_map(|l| l.signatures.manifests.values());
        signers.fold(HostSet::EMPTY, |hosts, signers| hosts | *signers)
    }

    /// Returns whether a proposer can find a quorum of manifests of `round` that lack `id`.
    pub fn can_exclude(&self, round: Round, id: TransactionId) -> bool {
        let log = &self.rounds[round as usize - 1];
        let lacks_id = |manifest: &Manifest| !self.id_sets[&manifest.content_hash].contains(&id);
        let manifests = log.signatures.manifests.iter().filter(|(manifest, _)| lacks_id(manifest));
        log.is_quorum(manifests.fold(self.byzantine, |hosts, (_, signers)| hosts | *signers))
    }

    /// Returns whether those of `signers` that are Byzantine or have acked `id` are a quorum of `round`.
    pub fn has_quorum_acked(
        &self,
        round: Round,
        id: TransactionId,
        signers: impl Iterator<Item = usize>,
    ) -> bool {
        let log = &self.rounds[round as usize - 1];
        let hosts = HostSet::of(signers.filter_map(|signer| log.hosts.get(signer).copied()));
        let correct = log.signatures.acks.get(&id).copied().unwrap_or_default();
        log.is_quorum(hosts & (correct | self.byzantine))
    }

    fn observe_round_message(
        &mut self,
        host: HostIndex,
        message: &RoundMessage,
    ) -> Result<(), Violation> {
        use {BallotCertificate as Quorum, RoundMessage as M, SignedBallot as Single};
        let mut count_message = |counter| {
            self.coverage.increment(counter);
            Ok(())
        };
        match message {
            M::Closed(signed) => self.observe_closed(host, signed.round),
            M::Manifest(signed) => self.observe_signed(host, signed, Self::observe_manifest),
            M::Proposal(_, Proposal::Fresh(manifests)) => manifests
                .iter()
                .try_for_each(|signed| self.observe_signed(host, signed, Self::observe_manifest)),
            M::Proposal(_, Proposal::Notarized(_)) => {
                count_message(Counter::NotarizedRecordProposed)
            }
            M::Admissions(_) => count_message(Counter::AdmissionsServed),
            M::BatchAdmissions(_) => count_message(Counter::BatchAdmissionsServed),
            M::Difference(_) => count_message(Counter::DifferenceServed),
            M::Ballot(Single::Notarize(s)) => self.observe_signed(host, s, Self::observe_ballot),
            M::Ballot(Single::Nullify(s)) => self.observe_signed(host, s, Self::observe_ballot),
            M::Ballot(Single::Finalize(s)) => self.observe_signed(host, s, Self::observe_ballot),
            M::BallotCertificate(certificate) => match certificate {
                Quorum::Notarize(c) => self.observe_certificate(host, c, Self::observe_ballot),
                Quorum::Nullify(c) => self.observe_certificate(host, c, Self::observe_ballot),
                Quorum::Finalize(c) => self.observe_certificate(host, c, Self::observe_ballot),
            },
            _ => Ok(()),
        }
    }

    pub(super) fn observe_journal_entry(
        &mut self,
        host: HostIndex,
        round: Round,
        entry: &JournalEntry,
    ) -> Result<(), Violation> {
        self.check_round_is_open(host, round, entry)?;
        match entry {
            JournalEntry::Admission(admission) => {
                self.add_admission(host, round, &admission.clone().into())
            }
            JournalEntry::BatchAdmission(admission) => {
                self.coverage.increment(Counter::BatchAdmissionStored);
                self.add_admission(host, round, admission)
            }
            JournalEntry::Manifest(signed) => self.add_manifest(host, round, signed.claim),
            JournalEntry::Ballot(signed) => self.add_ballot(host, round, signed.get_ballot()),
            _ => Ok(()),
        }
    }

    fn add_admission(
        &mut self,
        host: HostIndex,
        round: Round,
        admission: &BatchAdmission,
    ) -> Result<(), Violation> {
        admission.headers.iter().map(Header::compute_id).try_for_each(|id| {
            self.get_round_mut(round).signatures.admissions.entry(id).or_default().insert(host);
            self.observe_admission(round, id, &admission.certificate)
        })
    }

    pub(super) fn observe_signed<C: Copy + Debug>(
        &mut self,
        host: HostIndex,
        signed: &Signed<C>,
        check: ClaimCheck<C>,
    ) -> Result<(), Violation> {
        self.observe_signers(host, signed.round, signed.claim, [signed.signer], check)
    }

    fn observe_certificate<C: Copy + Debug>(
        &mut self,
        host: HostIndex,
        certificate: &Certificate<C>,
        check: ClaimCheck<C>,
    ) -> Result<(), Violation> {
        let signers = certificate.signatures.iter().map(|entry| entry.signer);
        self.observe_signers(host, certificate.round, certificate.claim, signers, check)
    }

    /// Applies `check` if `host` is among `signers`. The others were checked when they released.
    pub(super) fn observe_signers<C: Copy + Debug>(
        &mut self,
        host: HostIndex,
        round: Round,
        claim: C,
        signers: impl IntoIterator<Item = ValidatorIndex>,
        check: ClaimCheck<C>,
    ) -> Result<(), Violation> {
        let own_index = self.get_round(round).map(|log| log.find_index(host));
        if signers.into_iter().any(|signer| own_index.is_none_or(|index| index == Some(signer))) {
            self.check_round_is_open(host, round, &claim)?;
            check(self, host, round, claim)?;
        }
        Ok(())
    }

    fn check_round_is_open(
        &mut self,
        host: HostIndex,
        round: Round,
        claim: &impl Debug,
    ) -> Result<(), Violation> {
        let log = &mut self.hosts[host];
        log.highest_active_round = log.highest_active_round.max(round);
        let is_open = round <= log.stored_round + 2 || round <= log.lost_round;
        check_rule(is_open, host, round, claim, "it lacks the record of two rounds earlier")
    }

    pub(super) fn observe_ack(
        &mut self,
        host: HostIndex,
        round: Round,
        ack: Ack,
    ) -> Result<(), Violation> {
        let (id, byzantine) = (ack.transaction_id, self.byzantine);
        let log = self.get_round_mut(round);
        let is_durable = has_signer(&log.signatures.admissions, &id, host);
        let signers = log.signatures.acks.entry(id).or_default();
        if !signers.insert(host) {
            return Ok(());
        }
        let signers = *signers;
        check_rule(is_durable, host, round, &ack, "it has not stored the admission certificate")?;
        if log.is_quorum(signers | byzantine)
            && log.signatures.saved_ids.insert(id)
            && log.record.as_ref().is_some_and(|r| r.record.find_entry_index(id).is_none())
        {
            return Err(Violation::SavedMissing { round, id });
        }
        self.check_acks_are_listed(host, round)
    }

    fn observe_manifest(
        &mut self,
        host: HostIndex,
        round: Round,
        manifest: Manifest,
    ) -> Result<(), Violation> {
        let manifests = &self.get_round_mut(round).signatures.manifests;
        check_rule(
            has_signer(manifests, &manifest, host),
            host,
            round,
            &manifest,
            "it is not durable",
        )
    }

    fn observe_ballot<C: BallotClaim>(
        &mut self,
        host: HostIndex,
        round: Round,
        claim: C,
    ) -> Result<(), Violation> {
        let (ballots, ballot) = (&self.get_round_mut(round).signatures.ballots, claim.to_ballot());
        check_rule(has_signer(ballots, &ballot, host), host, round, &ballot, "it is not durable")
    }

    fn add_manifest(
        &mut self,
        host: HostIndex,
        round: Round,
        manifest: Manifest,
    ) -> Result<(), Violation> {
        let manifests = &mut self.get_round_mut(round).signatures.manifests;
        let is_different = !manifests.is_empty() && !manifests.contains_key(&manifest);
        manifests.entry(manifest).or_default().insert(host);
        let conflict = list_signed(manifests, host).find(|other| *other != manifest);
        self.coverage.increment_if(Counter::ManifestsDiffer, is_different);
        if let Some(other) = conflict {
            self.report_conflict(host, round, &(other, manifest))?;
        }
        self.check_acks_are_listed(host, round)
    }

    fn check_acks_are_listed(&mut self, host: HostIndex, round: Round) -> Result<(), Violation> {
        let log = &self.rounds[round as usize - 1].signatures;
        let conflict = list_signed(&log.manifests, host).find_map(|manifest| {
            let ids = self.id_sets.get(&manifest.content_hash);
            let is_missing = |id: &TransactionId| ids.is_none_or(|ids| !ids.contains(id));
            let transaction_id = list_signed(&log.acks, host).find(is_missing)?;
            Some((Ack { transaction_id }, manifest))
        });
        conflict.map_or(Ok(()), |claims| self.report_conflict(host, round, &claims))
    }

    fn add_ballot(
        &mut self,
        host: HostIndex,
        round: Round,
        ballot: Ballot<RecordHash>,
    ) -> Result<(), Violation> {
        let byzantine = self.byzantine;
        let log = self.get_round_mut(round);
        let ballots = &mut log.signatures.ballots;
        let is_second_record = !ballots.contains_key(&ballot)
            && ballots.keys().any(|other| are_different_records(*other, ballot));
        let conflict = list_signed(ballots, host).find(|other| are_conflicting(*other, ballot));
        let signers = ballots.entry(ballot).or_default();
        signers.insert(host);
        let signers = *signers | byzantine;
        if log.is_quorum(signers) && log.signatures.certified.insert(ballot) {
            self.add_certificate(round, ballot)?;
        }
        self.coverage.increment_if(Counter::TwoRecordsProposed, is_second_record);
        conflict.map_or(Ok(()), |other| self.report_conflict(host, round, &(other, ballot)))
    }

    fn add_certificate(
        &mut self,
        round: Round,
        ballot: Ballot<RecordHash>,
    ) -> Result<(), Violation> {
        let log = &mut self.rounds[round as usize - 1].signatures;
        for other in log.certified.iter().filter(|other| **other != ballot) {
            let is_double = matches!(
                (ballot, *other),
                (Ballot::Notarize(view, _), Ballot::Nullify(other))
                | (Ballot::Nullify(view), Ballot::Notarize(other, _)) if view == other
            );
            self.coverage.increment_if(Counter::ViewNotarizedAndNullified, is_double);
            let is_second_record = are_different_records(*other, ballot);
            self.coverage.increment_if(Counter::TwoRecordsNotarized, is_second_record);
        }
        self.coverage.increment_if(Counter::ViewNullified, matches!(ballot, Ballot::Nullify(_)));
        if let Ballot::Finalize(_, second) = ballot {
            let first = *log.decision.get_or_insert(second);
            if first != second {
                return Err(Violation::Fork { round, first, second });
            }
        }
        Ok(())
    }

    /// Fails, unless `host` lost its disk while `round` was open and so counts as faulty in it.
    fn report_conflict(
        &mut self,
        host: HostIndex,
        round: Round,
        claims: &impl Debug,
    ) -> Result<(), Violation> {
        if round > self.hosts[host].lost_round {
            return Err(Violation::Equivocation { host, round, claims: format!("{claims:?}") });
        }
        self.coverage.increment(Counter::ConflictAfterDiskLoss);
        Ok(())
    }
}

/// A claim of the agreement.
trait BallotClaim: Copy {
    fn to_ballot(self) -> Ballot<RecordHash>;
}

impl BallotClaim for Notarize {
    fn to_ballot(self) -> Ballot<RecordHash> {
        Ballot::Notarize(self.view, self.record_hash)
    }
}

impl BallotClaim for Nullify {
    fn to_ballot(self) -> Ballot<RecordHash> {
        Ballot::Nullify(self.view)
    }
}

impl BallotClaim for Finalize {
    fn to_ballot(self) -> Ballot<RecordHash> {
        Ballot::Finalize(self.view, self.record_hash)
    }
}

fn are_conflicting(left: Ballot<RecordHash>, right: Ballot<RecordHash>) -> bool {
    left.get_view() == right.get_view()
        && match (left, right) {
            (Ballot::Notarize(_, a), Ballot::Notarize(_, b))
            | (Ballot::Finalize(_, a), Ballot::Finalize(_, b)) => a != b,
            (Ballot::Nullify(_), Ballot::Finalize(..))
            | (Ballot::Finalize(..), Ballot::Nullify(_)) => true,
            _ => false,
        }
}

fn are_different_records(left: Ballot<RecordHash>, right: Ballot<RecordHash>) -> bool {
    matches!((left, right), (Ballot::Notarize(_, a), Ballot::Notarize(_, b)) if a != b)
}

fn has_signer<C: Ord>(signers: &BTreeMap<C, HostSet>, claim: &C, host: HostIndex) -> bool {
    signers.get(claim).is_some_and(|hosts| hosts.contains(host))
}

fn list_signed<C: Copy>(
    signers: &BTreeMap<C, HostSet>,
    host: HostIndex,
) -> impl Iterator<Item = C> {
    signers.iter().filter(move |(_, hosts)| hosts.contains(host)).map(|(claim, _)| *claim)
}

fn check_rule(
    condition: bool,
    host: HostIndex,
    round: Round,
    claim: &impl Debug,
    cause: &'static str,
) -> Result<(), Violation> {
    if condition { Ok(()) } else { Err(Violation::from_signature(host, round, claim, cause)) }
}
