//! Connects the [`Agreement`] to signatures and the journal (rules C5, C8 and D2).

use std::collections::BTreeMap;

use zkpot_ledger::claims::{Finalize, Notarize, Nullify, View};
use zkpot_ledger::{Certificate, QuorumCollector, RecordHash, ValidatorIndex};

use crate::checker::VerifiedBallot;
use crate::context::Context;
use crate::round_scope::RoundScope;
use crate::{
    Agreement, Ballot, BallotCertificate, JournalEntry, Justification, RoundMessage, SignedBallot,
};

type RecordBallot = Ballot<RecordHash>;

/// Defines `get_ballot` for an enum whose variants hold the three claims.
macro_rules! implement_get_ballot {
    ($($name:ident),+) => {$(
        impl $name {
            /// Returns what is claimed, without the signatures.
            pub fn get_ballot(&self) -> Ballot<RecordHash> {
                match self {
                    Self::Notarize(inner) => Ballot::Notarize(inner.claim.view, inner.claim.record_hash),
                    Self::Nullify(inner) => Ballot::Nullify(inner.claim.view),
                    Self::Finalize(inner) => Ballot::Finalize(inner.claim.view, inner.claim.record_hash),
                }
            }
        }
    )+};
}

implement_get_ballot!(SignedBallot, BallotCertificate);

#[derive(Debug, Default)]
struct ViewCollectors {
    notarize: QuorumCollector<Notarize>,
    nullify: QuorumCollector<Nullify>,
    finalize: QuorumCollector<Finalize>,
}

#[derive(Debug, Default)]
pub(in crate::round) struct Ballots {
    pub(super) agreement: Agreement<RecordHash>,
    collectors: BTreeMap<View, ViewCollectors>,
    own_ballots: BTreeMap<RecordBallot, SignedBallot>,
    certificates: BTreeMap<RecordBallot, BallotCertificate>,
}

impl Ballots {
    pub fn get_current_view(&self) -> View {
        self.agreement.get_current_view()
    }

    pub fn is_decided(&self) -> bool {
        self.agreement.get_decision().is_some()
    }

    pub fn has_begun(&self) -> bool {
        !self.certificates.is_empty() || !self.own_ballots.is_empty()
    }

    pub fn get_justification(&self) -> Justification<RecordHash> {
        self.agreement.get_justification()
    }

    /// Returns the highest view with a notarization.
    pub fn find_notarized_view(&self) -> Option<View> {
        let notarizations =
            self.certificates.keys().filter(|key| matches!(key, Ballot::Notarize(..)));
        notarizations.map(Ballot::get_view).max()
    }

    /// Returns whether a ballot of this validator, `own_index`, waits for the disk and is still needed.
    pub fn has_unsent_ballot(&self, own_index: ValidatorIndex) -> bool {
        let is_collected = |ballot: &RecordBallot| {
            self.collectors.get(&ballot.get_view()).is_some_and(|view| match ballot {
                Ballot::Notarize(..) => view.notarize.get_claim(own_index).is_some(),
                Ballot::Nullify(_) => view.nullify.get_claim(own_index).is_some(),
                Ballot::Finalize(..) => view.finalize.get_claim(own_index).is_some(),
            })
        };
        self.own_ballots
            .keys()
            .any(|key| !self.certificates.contains_key(key) && !is_collected(key))
    }

    pub fn count_buffered_items(&self) -> usize {
        self.collectors.len() + self.own_ballots.len() + self.certificates.len()
    }

    /// Returns the records that may be decided, most likely first: those with a certificate, and
    /// then those that this validator voted for.
    pub fn list_possible_records(&self) -> impl Iterator<Item = RecordHash> {
        let ballots = self.certificates.keys().rev().chain(self.own_ballots.keys().rev());
        ballots.filter_map(|ballot| match ballot {
            Ballot::Notarize(_, hash) | Ballot::Finalize(_, hash) => Some(*hash),
            Ballot::Nullify(_) => None,
        })
    }

    pub fn list_certificates(&self) -> impl Iterator<Item = &BallotCertificate> {
        self.certificates.values()
    }

    /// Returns false once more than f validators have signed `Nullify` for `view` (rule C5).
    pub fn may_become_final(&self, view: View, scope: &RoundScope) -> bool {
        let nullify_count =
            self.collectors.get(&view).map_or(0, |view| view.nullify.iter().count());
        nullify_count <= scope.get_committee().get_fault_limit()
    }

    /// Returns the ballots of `signer` that have been collected.
    pub fn list_ballots(&self, signer: ValidatorIndex) -> Vec<SignedBallot> {
        let ballots = self.collectors.values().flat_map(|view| {
            [
                view.notarize.get_claim(signer).map(|s| SignedBallot::Notarize((**s).clone())),
                view.nullify.get_claim(signer).map(|s| SignedBallot::Nullify((**s).clone())),
                view.finalize.get_claim(signer).map(|s| SignedBallot::Finalize((**s).clone())),
            ]
        });
        ballots.flatten().collect()
    }

    /// Returns the messages to repeat until the round is final: the certificates, and after them
    /// the own ballots that no certificate supersedes.
    pub fn list_messages(&self) -> impl Iterator<Item = RoundMessage> {
        let certificates = self.list_certificates().cloned().map(RoundMessage::BallotCertificate);
        let ballots =
            self.own_ballots.iter().filter(|(key, _)| !self.certificates.contains_key(key));
        certificates.chain(ballots.map(|(_, signed)| RoundMessage::Ballot(signed.clone())))
    }

    pub fn insert_own_ballot(&mut self, signed: SignedBallot) {
        self.agreement.adopt_ballot(signed.get_ballot());
        self.own_ballots.insert(signed.get_ballot(), signed);
    }

    pub fn insert_certificate(&mut self, certificate: BallotCertificate) {
        self.agreement.add_certificate(certificate.get_ballot());
        self.certificates.insert(certificate.get_ballot(), certificate);
    }

    /// Rule C5 [M]: a `Finalize` is kept only together with its notarization. Otherwise a validator
    /// could adopt its own `Finalize` for a view that it can then neither leave nor nullify.
    fn lacks_notarization(&self, ballot: RecordBallot) -> bool {
        matches!(ballot, Ballot::Finalize(view, hash)
            if !self.certificates.contains_key(&Ballot::Notarize(view, hash)))
    }

    pub fn find_finality_certificate(&self) -> Option<&Certificate<Finalize>> {
        // `Finalize` is the greatest kind of ballot.
        match self.certificates.values().next_back()? {
            BallotCertificate::Finalize(certificate) => Some(certificate),
            BallotCertificate::Notarize(_) | BallotCertificate::Nullify(_) => None,
        }
    }

    /// Returns whether messages for `view` are kept. A correct validator nullifies at most f views
    /// ahead, and whatever else is dropped is sent again (rule C8).
    pub fn is_in_view_window(&self, view: View, scope: &RoundScope) -> bool {
        view.saturating_sub(self.get_current_view()) as usize <= scope.validators.len()
    }

    pub fn handle_ballot(
        &mut self,
        verified: VerifiedBallot,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        let ballot = SignedBallot::from(verified.clone()).get_ballot();
        if !self.is_in_view_window(ballot.get_view(), scope)
            || self.certificates.contains_key(&ballot)
            || self.lacks_notarization(ballot)
        {
            return;
        }
        let (view, committee) =
            (self.collectors.entry(ballot.get_view()).or_default(), scope.get_committee());
        let certificate = match verified {
            VerifiedBallot::Notarize(signed) => (view.notarize.add_claim(committee, signed))
                .map(|certificate| BallotCertificate::Notarize(certificate.into_inner())),
            VerifiedBallot::Nullify(signed) => (view.nullify.add_claim(committee, signed))
                .map(|certificate| BallotCertificate::Nullify(certificate.into_inner())),
            VerifiedBallot::Finalize(signed) => (view.finalize.add_claim(committee, signed))
                .map(|certificate| BallotCertificate::Finalize(certificate.into_inner())),
        };
        if let Some(certificate) = certificate {
            self.store_certificate(certificate, scope, context);
        }
    }

    /// Takes back a ballot that this validator signed before it lost its disk (rule R5).
    pub fn adopt_ballot(
        &mut self,
        verified: VerifiedBallot,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        let signed = SignedBallot::from(verified);
        let ballot = signed.get_ballot();
        if !self.own_ballots.contains_key(&ballot) && !self.lacks_notarization(ballot) {
            self.store_own_ballot(signed, scope, context);
        }
    }

    /// Signs a ballot that the agreement has allowed. The caller has checked `can_sign`.
    pub fn sign_ballot(&mut self, ballot: RecordBallot, scope: &RoundScope, context: &mut Context) {
        let committee = scope.get_committee();
        let signed = match ballot {
            Ballot::Notarize(view, record_hash) => context
                .sign_claim(committee, Notarize { view, record_hash })
                .map(SignedBallot::Notarize),
            Ballot::Nullify(view) => {
                context.sign_claim(committee, Nullify { view }).map(SignedBallot::Nullify)
            }
            Ballot::Finalize(view, record_hash) => context
                .sign_claim(committee, Finalize { view, record_hash })
                .map(SignedBallot::Finalize),
        };
        if let Some(signed) = signed {
            self.store_own_ballot(signed, scope, context);
        }
    }

    /// Stores and forwards a verified `certificate`, unless one of its ballot is held.
    pub fn store_certificate(
        &mut self,
        certificate: BallotCertificate,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        if self.certificates.contains_key(&certificate.get_ballot()) {
            return;
        }
        // Rule D2 [M]: this write precedes that of every ballot that the certificate enables.
        scope.write_journal(JournalEntry::BallotCertificate(certificate.clone()), context);
        self.insert_certificate(certificate.clone());
        if scope.is_in_committee() {
            scope.send_message(&scope.peers, RoundMessage::BallotCertificate(certificate), context);
        }
    }

    fn store_own_ballot(
        &mut self,
        signed: SignedBallot,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        scope.write_journal(JournalEntry::Ballot(signed.clone()), context);
        self.insert_own_ballot(signed.clone());
        scope.send_when_durable(&scope.validators, RoundMessage::Ballot(signed), context);
    }
}
