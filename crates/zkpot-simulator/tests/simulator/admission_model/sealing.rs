//! When a correct validator closes and seals (rules S2 to S4).

use super::rule::Rule;
use super::scenarios::Batch;
use super::state::{
    CORRECT_COUNT, Clock, Exchange, Members, Piece, QUORUM_SIZE, State, Validator, select_if,
};
use super::steps::{AdmissionModel, can_decode};

impl AdmissionModel {
    /// Rule S2.
    pub fn may_close(&self, validator: &Validator) -> bool {
        let is_waiting = validator.exchanges.iter().any(|exchange| {
            self.has_rule(Rule::CloseAfterUnreadRequests) && exchange.has_on_time_request()
                || self.has_rule(Rule::CloseAfterOpenVotes) && !exchange.open.is_empty()
                || self.has_rule(Rule::CloseAfterDecoding) && !exchange.decoding.is_empty()
        });
        validator.clock == Clock::Settled && self.has_rule(Rule::CloseAtSettlement)
            || validator.clock > Clock::BeforeDeadline && !is_waiting
    }

    pub fn close_round(&self, validator: &mut Validator) {
        if self.scenario.has_sealing && validator.announcement.is_none() {
            validator.announcement = Some(validator.admissions.written);
            validator.is_announcement_exhaustive = self.has_admitted_all(validator);
        }
    }

    /// Rule S2: an admission or a final withdrawal can make a later announcement exhaustive.
    pub fn repeat_announcement(&self, validator: &mut Validator) {
        if self.has_rule(Rule::RepeatAnnouncement)
            && self.scenario.is_delay_bounded
            && !validator.is_announcement_exhaustive
            && self.has_admitted_all(validator)
            && validator.announcement.take().is_some()
        {
            self.close_round(validator);
        }
    }

    /// Adds the expiries of the submitter timeout, which outlasts every step of a correct submitter.
    /// A peer with an unread on-time request may fail to announce that it is behind.
    pub fn list_submitter_timeouts(&self, state: &State, steps: &mut Vec<State>) {
        let is_peer_awaited = |peer: &Validator| {
            self.has_rule(Rule::TimeoutWaitsForBehindPeers)
                && self.is_behind(state, peer)
                && !peer.exchanges.iter().any(Exchange::has_on_time_request)
        };
        let is_batch_delayed = |batch: &Batch| {
            state.validators.iter().any(|validator| validator.clock < batch.earliest_stamp)
        };
        if !self.scenario.has_submitter_timeout
            || state.validators.iter().any(is_peer_awaited)
            || self.scenario.batches.iter().any(is_batch_delayed)
        {
            return;
        }
        for (index, validator) in state.validators.iter().enumerate() {
            if validator.clock >= Clock::Settling
                && validator.announcement.is_none()
                && !self.is_behind(state, validator)
                && self.are_submitters_idle(state)
            {
                steps.push(state.update_validator(index, |v| self.close_round(v)));
            }
        }
    }

    fn is_behind(&self, state: &State, validator: &Validator) -> bool {
        self.iterate_batches().any(|batch| {
            let exchange = &validator.exchanges[batch];
            let has_relay_backlog = exchange.piece == Piece::Queued
                || !exchange.get_undecoded().is_empty() && can_decode(state, batch, 0);
            exchange.request.is_some()
                || !self.get_verifiable(exchange).is_empty()
                || self.may_report_missing(exchange)
                || has_relay_backlog && self.has_rule(Rule::RelayBacklogIsBehind)
                || !self.get_unacked(state, validator, batch).is_empty()
        })
    }

    fn has_admitted_all(&self, validator: &Validator) -> bool {
        let counts_undecoded = self.has_rule(Rule::UndecodedMemberIsNotExhaustive);
        let mut owed =
            validator.transactions.written | select_if(counts_undecoded, validator.on_time);
        let (mut withdrawn, mut unresolved) = (Members::empty(), Members::empty());
        for exchange in &validator.exchanges {
            withdrawn |= exchange.arrived & exchange.finally_withdrawn;
            unresolved |= exchange.arrived - exchange.finally_withdrawn;
        }
        owed -= withdrawn - select_if(self.has_rule(Rule::FinalWithdrawalOfEveryBatch), unresolved);
        for (batch, exchange) in self.scenario.batches.iter().zip(&validator.exchanges) {
            owed |= select_if(exchange.has_on_time_request(), batch.members);
        }
        owed.is_subset(validator.admissions.written | validator.over_limit | self.scenario.invalid)
            || !self.has_rule(Rule::ExhaustiveOnlyIfAdmitted)
    }

    /// Rules S3 and S4. If `has_faulty_closed` is set, the faulty validator cooperates.
    pub fn list_sealing_steps(
        &self,
        state: &State,
        has_faulty_closed: bool,
        steps: &mut Vec<State>,
    ) {
        let closed_count = state.count_validators(|v| v.announcement.is_some());
        let has_certificate = closed_count + usize::from(has_faulty_closed) >= QUORUM_SIZE
            || state.count_validators(|v| v.manifest.is_some()) > 0;
        let announced = collect_announced(state);
        let may_suspect_peers = has_faulty_closed && !self.scenario.is_delay_bounded;
        for (index, validator) in state.validators.iter().enumerate() {
            let admitted = validator.admissions.written;
            let is_complete = (has_faulty_closed || self.scenario.is_fault_a_crash)
                && (closed_count == CORRECT_COUNT
                    || !self.has_rule(Rule::SealAfterUnsuspectedPeers))
                && (announced.is_subset(admitted)
                    || !self.has_rule(Rule::SealAfterAnnouncedAdmissions));
            let exhaustive_count = state.count_validators(|v| {
                v.is_announcement_exhaustive
                    && v.announcement.is_some_and(|members| members.is_subset(admitted))
            });
            let is_exhausted = exhaustive_count + usize::from(has_faulty_closed) >= QUORUM_SIZE;
            let is_settled =
                validator.clock == Clock::Settled && self.has_rule(Rule::SealAtSettlement);
            if has_certificate
                && validator.manifest.is_none()
                && (is_complete || is_exhausted || is_settled || may_suspect_peers)
            {
                steps.push(state.update_validator(index, |v| v.manifest = Some(admitted)));
            }
        }
    }
}

/// Returns the members that any correct validator has announced.
pub fn collect_announced(state: &State) -> Members {
    state.collect_members(|validator| validator.announcement.unwrap_or_default())
}
