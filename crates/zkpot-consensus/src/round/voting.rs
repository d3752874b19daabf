//! Connects the [`Agreement`] to signatures, the journal and the view timer (rules C2 to C8).

use std::collections::BTreeMap;
use std::time::Duration;

use zkpot_ledger::claims::{Finalize, Notarize, Nullify, View};
use zkpot_ledger::{
    Certificate, LedgerState, PublicKey, QuorumCollector, RecordHash, ValidatorIndex, Verified,
};

use super::OpenRound;
use crate::clock::Backoff;
use crate::context::{Context, InvalidMessage};
use crate::{Agreement, Ballot, BallotCertificate, JournalEntry, RoundMessage, SignedBallot};

type RecordBallot = Ballot<RecordHash>;

/// Evaluates `$body` for whichever variant of the enum `$name` the `$value` is, and wraps the
/// result in the same variant.
macro_rules! map_variant {
    ($value:expr, $name:ident, |$inner:ident| $body:expr) => {
        match $value {
            $name::Notarize($inner) => $name::Notarize($body),
            $name::Nullify($inner) => $name::Nullify($body),
            $name::Finalize($inner) => $name::Finalize($body),
        }
    };
}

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
pub(super) struct Voting {
    pub agreement: Agreement<RecordHash>,
    collectors: BTreeMap<View, ViewCollectors>,
    own_ballots: BTreeMap<RecordBallot, SignedBallot>,
    certificates: BTreeMap<RecordBallot, BallotCertificate>,
    /// The view whose timer runs, and when it started.
    timer: Option<(View, Duration)>,
}

impl Voting {
    pub fn get_current_view(&self) -> View {
        self.agreement.get_current_view()
    }

    pub fn get_decision(&self) -> Option<RecordHash> {
        self.agreement.get_decision()
    }

    pub fn has_begun(&self) -> bool {
        !self.certificates.is_empty() || !self.own_ballots.is_empty()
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

    fn is_collected(&self, signed: &SignedBallot) -> bool {
        self.collectors.get(&signed.get_ballot().get_view()).is_some_and(|view| match signed {
            SignedBallot::Notarize(signed) => view.notarize.get_claim(signed.signer).is_some(),
            SignedBallot::Nullify(signed) => view.nullify.get_claim(signed.signer).is_some(),
            SignedBallot::Finalize(signed) => view.finalize.get_claim(signed.signer).is_some(),
        })
    }

    pub fn find_finality_certificate(&self) -> Option<&Certificate<Finalize>> {
        // `Finalize` is the greatest kind of ballot.
        match self.certificates.values().next_back()? {
            BallotCertificate::Finalize(certificate) => Some(certificate),
            BallotCertificate::Notarize(_) | BallotCertificate::Nullify(_) => None,
        }
    }
}

impl OpenRound {
    /// Returns the proposer of `view`. `ledger` is the state after the previous round.
    pub(super) fn get_proposer(&self, view: View, ledger: &LedgerState) -> PublicKey {
        let order = ledger.get_proposer_order();
        self.members[usize::from(order[view as usize % order.len()])]
    }

    /// Returns whether messages for `view` are kept. A correct validator nullifies at most f views
    /// ahead, and whatever else is dropped is sent again (rule C8).
    pub(super) fn is_in_view_window(&self, view: View) -> bool {
        view.saturating_sub(self.voting.get_current_view()) as usize <= self.members.len()
    }

    pub(super) fn handle_ballot(
        &mut self,
        peer: PublicKey,
        signed: SignedBallot,
        context: &mut Context,
    ) -> Result<(), InvalidMessage> {
        let ballot = signed.get_ballot();
        if !self.is_in_view_window(ballot.get_view())
            || self.voting.certificates.contains_key(&ballot)
            || self.voting.lacks_notarization(ballot)
            || self.voting.is_collected(&signed)
        {
            return Ok(());
        }
        macro_rules! collect {
            ($signed:ident, $collector:ident, $variant:ident) => {{
                let signed = self.verify_signed_by(peer, $signed)?;
                let collectors = self.voting.collectors.entry(ballot.get_view()).or_default();
                let certificate =
                    collectors.$collector.add_claim(self.rules.get_committee(), signed);
                certificate.map(Verified::into_inner).map(BallotCertificate::$variant)
            }};
        }
        let certificate = match signed {
            SignedBallot::Notarize(signed) => collect!(signed, notarize, Notarize),
            SignedBallot::Nullify(signed) => collect!(signed, nullify, Nullify),
            SignedBallot::Finalize(signed) => collect!(signed, finalize, Finalize),
        };
        if let Some(certificate) = certificate {
            self.store_certificate(certificate, context);
        }
        Ok(())
    }

    pub(super) fn handle_ballot_certificate(
        &mut self,
        certificate: BallotCertificate,
        context: &mut Context,
    ) -> Result<(), InvalidMessage> {
        if !self.voting.certificates.contains_key(&certificate.get_ballot()) {
            let committee = self.get_committee();
            let certificate = map_variant!(certificate, BallotCertificate, |c| {
                committee.verify_certificate(c)?.into_inner()
            });
            self.store_certificate(certificate, context);
        }
        Ok(())
    }

    /// Takes back a ballot that this validator signed before it lost its disk (rule R5).
    pub(super) fn adopt_ballot(
        &mut self,
        signed: SignedBallot,
        context: &mut Context,
    ) -> Result<(), InvalidMessage> {
        let ballot = signed.get_ballot();
        if !self.voting.own_ballots.contains_key(&ballot) && !self.voting.lacks_notarization(ballot)
        {
            let signed = map_variant!(signed, SignedBallot, |signed| {
                self.verify_signed_by(context.own_key, signed)?.into_inner()
            });
            self.store_own_ballot(signed, context);
        }
        Ok(())
    }

    /// Takes the steps of the agreement, which runs once the previous round is final.
    pub(super) fn advance_agreement(&mut self, ledger: &LedgerState, context: &mut Context) {
        self.evaluate_offers(ledger, context);
        if !self.is_voting(context) {
            return;
        }
        while let Some(ballot) = self.voting.agreement.try_finalize() {
            self.sign_ballot(ballot, context);
        }
        self.vote_on_proposal(ledger, context);
        if self.sealing.get_sealed_ids().is_some() {
            let entered_at = self.start_view_timer(context);
            self.try_propose(entered_at, ledger, context);
            self.nullify_views(entered_at, ledger, context);
        }
    }

    /// Signs a ballot that the agreement has allowed. The caller has checked `can_sign`.
    pub(super) fn sign_ballot(&mut self, ballot: RecordBallot, context: &mut Context) {
        let committee = self.get_committee();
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
            self.store_own_ballot(signed, context);
        }
    }

    fn store_own_ballot(&mut self, signed: SignedBallot, context: &mut Context) {
        self.write_journal(JournalEntry::Ballot(signed.clone()), context);
        self.voting.insert_own_ballot(signed.clone());
        let message = self.wrap_message(RoundMessage::Ballot(signed));
        context.outbox.send_when_durable(self.members.clone(), message);
    }

    fn store_certificate(&mut self, certificate: BallotCertificate, context: &mut Context) {
        // Rule D2 [M]: this write precedes that of every ballot that the certificate enables.
        self.write_journal(JournalEntry::BallotCertificate(certificate.clone()), context);
        self.voting.insert_certificate(certificate.clone());
        let message = self.wrap_message(RoundMessage::BallotCertificate(certificate));
        context.outbox.send_message(self.list_other_members(context), message);
    }

    /// Returns when the current view's timer started.
    fn start_view_timer(&mut self, context: &mut Context) -> Duration {
        let view = self.voting.get_current_view();
        if self.voting.timer.take_if(|(timed_view, _)| *timed_view != view).is_some() {
            self.rebroadcast = Backoff::default();
        }
        self.voting.timer.get_or_insert((view, context.clock.get_time())).1
    }

    /// Rule C6.
    fn nullify_views(&mut self, entered_at: Duration, ledger: &LedgerState, context: &mut Context) {
        let current_view = self.voting.get_current_view();
        let timeout_at = entered_at + self.compute_view_timeout(current_view, context);
        let timed_out_count = usize::from(context.clock.has_reached(timeout_at));
        let may_propose = |key: &PublicKey| {
            self.is_active(key, context) && !self.sealing.is_straggler(key, context)
        };
        let is_inactive = |view: &View| !may_propose(&self.get_proposer(*view, ledger));
        let later_views = (current_view..=View::MAX).take(self.members.len()).skip(timed_out_count);
        let mut inactive_count = later_views.take_while(is_inactive).count();
        // Validators that each skip more than f proposers could nullify every view, without end.
        if inactive_count > 0 && !self.is_quorum(may_propose) {
            inactive_count = 0;
        }
        for view in (current_view..=View::MAX).take(timed_out_count + inactive_count) {
            if let Some(ballot) = self.voting.agreement.try_nullify(view) {
                self.sign_ballot(ballot, context);
            }
        }
    }

    /// Any f + 1 consecutive views have a correct proposer, so only that many failures show that
    /// the timeout is too short. Faulty proposers alone cannot make it grow.
    fn compute_view_timeout(&self, view: View, context: &Context) -> Duration {
        let doubling_count = view as usize / (self.get_committee().get_fault_limit() + 1);
        let timeout = context.parameters.view_timeout * (1 << doubling_count.min(16));
        timeout.min(context.parameters.max_view_timeout) + 8 * context.get_step_latency()
    }
}
