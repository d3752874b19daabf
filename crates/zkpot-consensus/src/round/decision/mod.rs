//! Deciding the record: runs the [`Agreement`](crate::Agreement) with its proposals and its view
//! timer (rules C1 to C8).

mod ballots;
mod candidates;
mod proposals;
mod timer;

use std::collections::BTreeSet;
use std::time::Duration;

use zkpot_api::ProposalState;
use zkpot_ledger::claims::View;
use zkpot_ledger::{FinalRecord, LedgerState, PublicKey};

use self::ballots::Ballots;
use self::candidates::Candidates;
use self::proposals::{Proposals, Review};
pub(super) use self::proposals::{get_proposer, get_proposer_index};
use self::timer::ViewTimer;
use super::id_sets::Purpose;
use super::sealing::Sealer;
use super::store::RoundStore;
use crate::checker::DecisionInput;
use crate::context::Context;
use crate::round_scope::RoundScope;
use crate::timer::Timer;
use crate::{IdSet, Justification, Proposal, RoundMessage, SignedBallot};

#[derive(Debug, Default)]
pub(super) struct Decider {
    pub ballots: Ballots,
    pub candidates: Candidates,
    proposals: Proposals,
    own_proposal: Option<(View, Proposal)>,
    timer: Option<ViewTimer>,
    timed_out_views: BTreeSet<View>,
}

impl Decider {
    /// Returns the messages to repeat until the round is final.
    pub fn list_messages(&self) -> impl Iterator<Item = RoundMessage> {
        let proposal =
            self.own_proposal.clone().filter(|(view, _)| *view == self.ballots.get_current_view());
        (self.ballots.list_messages())
            .chain(proposal.map(|(view, proposal)| RoundMessage::Proposal(view, proposal)))
            .chain(self.candidates.select_candidate(&self.ballots).map(RoundMessage::Candidate))
    }

    /// Returns the current view if its timer runs.
    pub fn get_timed_view(&self) -> Option<View> {
        let view = self.timer.as_ref().map(|timer| timer.view);
        view.filter(|view| *view == self.ballots.get_current_view() && !self.ballots.is_decided())
    }

    pub fn has_timed_out(&self, view: View) -> bool {
        self.timed_out_views.contains(&view)
    }

    pub fn get_proposal_state(&self, view: View) -> ProposalState {
        match self.proposals.get_review(view) {
            None => ProposalState::Missing,
            Some(Review::AwaitingIdSets(_)) => ProposalState::Incomplete,
            Some(Review::Reproposed(hash)) if !self.ballots.agreement.is_notarized(*hash) => {
                ProposalState::Incomplete
            }
            Some(Review::Recomputed(..) | Review::Reproposed(_)) => ProposalState::Valid,
            Some(Review::Invalid) => ProposalState::Invalid,
        }
    }

    /// Takes back a ballot from the journal. A `Nullify` counts as a timeout, or else repeated
    /// restarts would keep the view timeout too short.
    pub fn restore_ballot(&mut self, ballot: SignedBallot) {
        if let SignedBallot::Nullify(signed) = &ballot {
            self.timed_out_views.insert(signed.claim.view);
        }
        self.ballots.insert_own_ballot(ballot);
    }

    pub fn handle_input(
        &mut self,
        peer: PublicKey,
        input: DecisionInput,
        store: &mut RoundStore,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        match input {
            DecisionInput::Proposal(view, proposal) => {
                if self.ballots.is_in_view_window(view, scope) {
                    self.proposals.add_proposal(peer, view, proposal);
                }
            }
            DecisionInput::Ballot(ballot) => self.ballots.handle_ballot(ballot, scope, context),
            DecisionInput::Certificate(certificate) => {
                self.ballots.store_certificate(certificate.into_inner(), scope, context);
            }
            DecisionInput::Candidate(hash) => {
                if self.candidates.is_any_missing(&self.ballots) && context.charge_request(peer) {
                    store.id_sets.claim_hashes((peer, Purpose::Candidate), peer, vec![hash]);
                    self.candidates.add_offer(peer, hash);
                }
            }
        }
    }

    /// Takes the steps of the agreement. `ledger` is the state after the previous round.
    pub fn advance_agreement(
        &mut self,
        ledger: &LedgerState,
        sealer: &Sealer,
        store: &mut RoundStore,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        if let Some(content_hash) = sealer.get_own_content_hash() {
            self.candidates.offer_own_manifest(context.own_key, content_hash);
        }
        self.candidates.evaluate_offers(&self.ballots, ledger, store, scope, context);
        if !scope.can_sign(context) || self.ballots.is_decided() {
            return;
        }
        while let Some(ballot) = self.ballots.agreement.try_finalize() {
            self.ballots.sign_ballot(ballot, scope, context);
        }
        self.vote_on_proposal(ledger, store, scope, context);
        if sealer.is_sealed() {
            let view = self.ballots.get_current_view();
            self.timer.take_if(|timer| timer.view != view);
            let now = context.clock.get_time();
            // Rule C6: no fresh proposal is possible earlier, and timeouts would only grow.
            if sealer.list_complete_manifests(store).count() >= scope.get_quorum_size() {
                self.timer.get_or_insert(ViewTimer::new(view, now, self.timed_out_views.len()));
            }
            let (entered_at, expiry) = (self.timer.as_mut())
                .map_or((now, Duration::MAX), |t| (t.started_at, t.update_expiry(scope, context)));
            context.clock.set_timer(Timer::View, expiry);
            if get_proposer(view, ledger, scope) == context.own_key {
                self.try_propose(entered_at, sealer, store, scope, context);
            }
            let is_timed_out = context.clock.is_past(expiry);
            self.timed_out_views.extend(is_timed_out.then_some(view));
            self.nullify_views(is_timed_out, ledger, sealer, scope, context);
        }
    }

    /// Computes the likely record while the manifests are in flight. Usually they are all equal.
    pub fn precompute_record(
        &mut self,
        ledger: &LedgerState,
        sealer: &Sealer,
        store: &RoundStore,
        scope: &RoundScope,
        context: &Context,
    ) {
        // Until the own manifest is durable, the computation would delay its release.
        if let Some(content_hash) = sealer.get_own_content_hash()
            && let Some(own_index) = scope.get_committee().find_index(&context.own_key)
            && sealer.has_manifest(own_index)
            && let Some(ids) = store.id_sets.get_complete(&content_hash)
        {
            self.candidates.precompute_record(ids, ledger, store);
        }
    }

    /// Returns the record, its ids and the state after it, once that is decided and its content is held.
    pub fn take_decided_record(
        &mut self,
        ledger: &LedgerState,
        store: &RoundStore,
    ) -> Option<(FinalRecord, IdSet, LedgerState)> {
        let certificate = self.ballots.find_finality_certificate()?.clone();
        let (ids, record, state) =
            self.candidates.take_record(certificate.claim.record_hash, ledger, store)?;
        Some((FinalRecord { record, certificate }, ids, state))
    }

    /// Proposes in the current view, which this validator entered at `entered_at`.
    fn try_propose(
        &mut self,
        entered_at: Duration,
        sealer: &Sealer,
        store: &RoundStore,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        let view = self.ballots.get_current_view();
        if self.own_proposal.as_ref().is_some_and(|(own_view, _)| *own_view == view)
            || self.ballots.agreement.has_voted()
        {
            return;
        }
        let proposal = match self.ballots.agreement.get_justification() {
            Justification::Fresh => {
                let manifests = sealer.list_complete_manifests(store);
                let manifests: Vec<_> = manifests.map(|(manifest, _)| manifest.clone()).collect();
                (manifests.len() >= scope.get_quorum_size()).then_some(Proposal::Fresh(manifests))
            }
            // The notarized view is usually about to become final, and a new one would only compete
            // with it for the disk.
            Justification::Notarized(record_hash) => {
                let due_at = entered_at + context.get_retry_interval().get_duration();
                context.clock.set_timer(Timer::Proposal, due_at);
                // Peers that nullified it without a timeout (rule C6) show no sign of a busy disk.
                let was_skipped = !self.ballots.may_become_final(view - 1, scope)
                    && !self.timed_out_views.contains(&(view - 1));
                let is_due = was_skipped || context.clock.is_past(due_at);
                is_due.then_some(Proposal::Notarized(record_hash))
            }
        };
        if let Some(proposal) = proposal {
            self.own_proposal = Some((view, proposal.clone()));
            scope.send_message(&scope.validators, RoundMessage::Proposal(view, proposal), context);
        }
    }

    /// Votes for the current view's proposal once it is valid and justified.
    fn vote_on_proposal(
        &mut self,
        ledger: &LedgerState,
        store: &mut RoundStore,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        let (view, agreement) = (self.ballots.get_current_view(), &mut self.ballots.agreement);
        if agreement.has_voted() {
            return;
        }
        let (record_hash, ids) = match self.proposals.review_proposal(
            view,
            &mut self.candidates,
            ledger,
            store,
            scope,
        ) {
            Some(Review::Recomputed(record_hash, ids)) => (*record_hash, Some(ids)),
            Some(Review::Reproposed(record_hash)) if agreement.is_notarized(*record_hash) => {
                (*record_hash, None)
            }
            _ => return,
        };
        if let Some(ballot) = agreement.try_notarize(view, record_hash) {
            // Rule C4: a notarization shows that correct validators hold the content durably.
            if let Some(ids) = ids {
                self.candidates.store_candidate(record_hash, ids.clone(), store, scope, context);
            }
            self.ballots.sign_ballot(ballot, scope, context);
        }
    }

    /// Rule C6.
    fn nullify_views(
        &mut self,
        has_timed_out: bool,
        ledger: &LedgerState,
        sealer: &Sealer,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        let current_view = self.ballots.get_current_view();
        let timed_out_count = usize::from(has_timed_out);
        let may_propose =
            |key: &PublicKey| scope.is_active(key, context) && !sealer.is_straggler(key, context);
        let is_inactive = |view: &View| !may_propose(&get_proposer(*view, ledger, scope));
        let later_views =
            (current_view..=View::MAX).take(scope.validators.len()).skip(timed_out_count);
        let mut inactive_count = later_views.take_while(is_inactive).count();
        // Validators that each skip more than f proposers could nullify every view, without end.
        if inactive_count > 0 && !scope.is_quorum(may_propose) {
            inactive_count = 0;
        }
        for view in (current_view..=View::MAX).take(timed_out_count + inactive_count) {
            if let Some(ballot) = self.ballots.agreement.try_nullify(view) {
                self.ballots.sign_ballot(ballot, scope, context);
            }
        }
    }
}
