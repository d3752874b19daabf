//! What an active round has reached and what it waits for, for its timeline. Nothing here changes the
//! round.

use std::time::Duration;

use zkpot_api::{ProposalState, Wait};
use zkpot_ledger::claims::View;
use zkpot_ledger::{LedgerState, PublicKey, ValidatorIndex};

use super::{ActiveRound, decision};
use crate::agreement::Justification;
use crate::context::Context;
use crate::status::Phase;

/// The state of an active round whose deadline has passed.
pub(crate) struct RoundProgress {
    pub wait: Wait,
    /// The sender whose vote expires last, if the round waits for a bank.
    pub awaited_sender: Option<PublicKey>,
    pub has_answered: bool,
    pub is_sealed: bool,
    pub admitted_count: usize,
    /// The current view, once its timer runs.
    pub view: Option<ViewProgress>,
    /// The highest view with a notarization.
    pub notarized_view: Option<View>,
    pub decided_view: Option<View>,
}

pub(crate) struct ViewProgress {
    pub view: View,
    pub proposer: ValidatorIndex,
    pub proposal: ProposalState,
    /// Whether no earlier view can become final.
    pub is_fresh: bool,
    /// Whether the proposer has no ids to fetch, which faulty validators could delay.
    pub has_equal_manifests: bool,
    pub is_timed_out: bool,
}

impl ActiveRound {
    /// `has_quorum` says whether the unsuspected validators are a quorum.
    pub fn observe_progress(
        &self,
        ledger: &LedgerState,
        has_quorum: bool,
        context: &Context,
    ) -> RoundProgress {
        let ballots = &self.decider.ballots;
        let view = self.decider.get_timed_view().map(|view| ViewProgress {
            view,
            proposer: decision::get_proposer_index(view, ledger),
            proposal: self.decider.get_proposal_state(view),
            is_fresh: ballots.get_justification() == Justification::Fresh,
            has_equal_manifests: self.sealer.has_equal_manifests(),
            is_timed_out: self.decider.has_timed_out(view),
        });
        let wait = match self.find_own_wait(context) {
            Some(wait) => wait,
            None if !has_quorum => Wait::Quorum,
            None => self.find_external_wait(ledger, view.as_ref()),
        };
        RoundProgress {
            wait,
            awaited_sender: self.admitter.find_awaited_sender().filter(|_| wait == Wait::Bank),
            has_answered: !matches!(wait, Wait::Recovery | Wait::Requests | Wait::Verifier),
            is_sealed: self.sealer.is_sealed(),
            admitted_count: self.store.get_admissions().len(),
            view,
            notarized_view: ballots.find_notarized_view(),
            decided_view: ballots.find_finality_certificate().map(|entry| entry.claim.view),
        }
    }

    /// Returns the part of this validator that the round waits for, if any.
    fn find_own_wait(&self, context: &Context) -> Option<Wait> {
        let Self { scope, sealer, decider, .. } = self;
        if !scope.can_sign(context) {
            return Some(Wait::Recovery);
        }
        if sealer.is_admitting() {
            // The host's queue still holds inputs from before the deadline, or else rule W2 applies.
            let is_queued = context.clock.get_wall_ms() < scope.get_deadline_ms();
            return Some(if is_queued { Wait::Requests } else { Wait::Recovery });
        }
        if sealer.is_sealed() {
            let index = scope.get_committee().find_index(&context.own_key)?;
            let is_unsent = !sealer.has_manifest(index) || decider.ballots.has_unsent_ballot(index);
            return is_unsent.then_some(Wait::Disk);
        }
        let work = self.admitter.get_pending_work();
        match sealer.get_phase(0) {
            Some(Phase::Draining) if work.has_waiting_request => Some(Wait::Verifier),
            Some(Phase::Draining) if work.last_vote_expiry == Duration::MAX => Some(Wait::Disk),
            _ => (context.request_backlog)
                .filter(|arrival| self.is_awaiting_request(*arrival, context))
                .map(|_| Wait::Requests),
        }
    }

    fn find_external_wait(&self, ledger: &LedgerState, view: Option<&ViewProgress>) -> Wait {
        let ballots = &self.decider.ballots;
        let is_next = ledger.get_round() + 1 == self.scope.get_round();
        match self.sealer.get_phase(0) {
            _ if ballots.is_decided() && is_next => Wait::Fetch,
            Some(Phase::Draining) => Wait::Bank,
            Some(_) if self.sealer.has_draft() => Wait::Fetch,
            Some(_) => Wait::Closed,
            None if !is_next => Wait::PreviousRound,
            None => match view {
                Some(view) if view.is_fresh && view.proposal != ProposalState::Valid => {
                    Wait::Proposal
                }
                None if !ballots.has_begun() => Wait::Manifests,
                _ => Wait::Ballots,
            },
        }
    }
}
