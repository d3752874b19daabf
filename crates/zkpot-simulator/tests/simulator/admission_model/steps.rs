//! The transitions of the admission model.

use super::rule::Rule;
use super::scenarios::Scenario;
use super::sealing::collect_announced;
use super::state::{
    Answers, BATCH_COUNT, Clock, Exchange, FAULT_LIMIT, Members, Piece, QUORUM_SIZE, State,
    Validator, Vote, iterate_subsets, select_if,
};

/// How many pieces restore a relayed batch. No code with a higher count tolerates f faults.
const DECODING_PIECE_COUNT: usize = QUORUM_SIZE;

#[derive(Clone, Copy, Debug)]
pub struct AdmissionModel {
    pub scenario: Scenario,
    pub removed_rule: Option<Rule>,
}

impl AdmissionModel {
    pub fn list_steps(&self, state: &State, steps: &mut Vec<State>) {
        self.list_required_steps(state, steps);
        self.list_environment_steps(state, steps.is_empty(), steps);
        self.list_submitter_timeouts(state, steps);
        self.list_adversary_steps(state, steps);
        self.keep_successors(state, steps);
    }

    /// Returns whether correct processes have nothing left to do until a timeout.
    pub fn is_idle(&self, state: &State) -> bool {
        let mut steps = Vec::new();
        self.list_required_steps(state, &mut steps);
        steps.is_empty()
    }

    pub fn are_submitters_idle(&self, state: &State) -> bool {
        let mut steps = Vec::new();
        for batch in self.iterate_batches() {
            self.list_submitter_steps(state, batch, Answers::default(), &mut steps);
        }
        self.keep_successors(state, &mut steps);
        steps.is_empty()
    }

    pub fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Lists the indices of the scenario's batches.
    pub fn iterate_batches(&self) -> impl Iterator<Item = usize> {
        (0..BATCH_COUNT).filter(|batch| !self.scenario.batches[*batch].members.is_empty())
    }

    pub fn is_certificate(&self, vote_count: usize, verified_count: usize) -> bool {
        let correct_count = usize::from(self.has_rule(Rule::CertificateNeedsOneCorrectVerdict));
        vote_count >= QUORUM_SIZE && verified_count >= FAULT_LIMIT + correct_count
    }

    pub fn get_witness_count(&self) -> usize {
        FAULT_LIMIT + usize::from(self.has_rule(Rule::WitnessesNeedOneCorrectVote))
    }

    /// Adds the steps that correct processes eventually take. Each changes the state.
    fn list_required_steps(&self, state: &State, steps: &mut Vec<State>) {
        self.list_sealing_steps(state, false, steps);
        for batch in self.iterate_batches() {
            let excluded =
                select_if(self.scenario.is_fault_evident, self.scenario.batches[batch].members);
            let faulty_answers = Answers { excluded, ..Answers::default() };
            self.list_submitter_steps(state, batch, faulty_answers, steps);
            self.list_decoding_steps(state, batch, 0, steps);
            for index in 0..state.validators.len() {
                self.list_exchange_steps(state, index, batch, steps);
            }
        }
        for (index, validator) in state.validators.iter().enumerate() {
            for member in collect_announced(state) - validator.admissions.written {
                steps.push(state.update_validator(index, |v| self.store_admission(v, member)));
            }
            if self.may_close(validator) {
                steps.push(state.update_validator(index, |v| self.close_round(v)));
            }
            steps.push(state.update_validator(index, |v| self.repeat_announcement(v)));
            steps.push(state.update_validator(index, sync_disk));
        }
        self.keep_successors(state, steps);
    }

    /// Adds the steps of validator `index` that concern only `batch`.
    fn list_exchange_steps(
        &self,
        state: &State,
        index: usize,
        batch: usize,
        steps: &mut Vec<State>,
    ) {
        let (validator, submitter) = (state.validators[index], state.submitters[batch]);
        let (parameters, exchange) = (self.scenario.batches[batch], validator.exchanges[batch]);
        let mut add_step = |update: &dyn Fn(&mut Validator)| {
            steps.push(state.update_validator(index, update));
        };
        if let Some(request) = exchange.request {
            for verified in self.iterate_verdict_choices(parameters.members) {
                add_step(&|v| *v = self.answer_request(validator, batch, request, verified));
            }
        }
        for member in self.get_verifiable(&exchange) {
            add_step(&|v| self.send_verdicts(v, batch, member.into()));
        }
        if exchange.piece == Piece::Queued {
            add_step(&|v| v.exchanges[batch].piece = Piece::Relayed);
        }
        if self.may_report_missing(&exchange) {
            add_step(&|v| self.send_missing(v, batch, exchange.decoding));
        }
        let unacked = self.get_unacked(state, &validator, batch);
        if !unacked.is_empty() {
            add_step(&|v| unacked.iter().for_each(|member| self.send_ack(v, batch, member)));
        }
        let abandoned = submitter.refused | submitter.unknown;
        if self.is_running(state, batch) && !abandoned.is_empty() {
            steps.push(self.withdraw_votes(state, index, batch, abandoned));
            steps.extend(self.withdraw_finally(
                state,
                index,
                batch,
                abandoned - submitter.certified,
            ));
        }
    }

    /// Returns the members whose admissions the submitter of `batch` still sends to `validator`.
    pub fn get_unacked(&self, state: &State, validator: &Validator, batch: usize) -> Members {
        let unacked = state.submitters[batch].certified - validator.exchanges[batch].answers.acked;
        select_if(self.is_running(state, batch) && !validator.is_unreachable, unacked)
    }

    pub fn may_report_missing(&self, exchange: &Exchange) -> bool {
        !exchange.decoding.is_empty() && self.has_rule(Rule::MissingBeforeCertificate)
    }

    /// Adds the decoding of `batch` from the relayed pieces and `faulty_piece_count` further ones.
    pub fn list_decoding_steps(
        &self,
        state: &State,
        batch: usize,
        faulty_piece_count: usize,
        steps: &mut Vec<State>,
    ) {
        if !can_decode(state, batch, faulty_piece_count) {
            return;
        }
        for (index, validator) in state.validators.iter().enumerate() {
            let members = validator.exchanges[batch].get_undecoded();
            steps.extend(self.iterate_verdict_choices(members).map(|verified| {
                state.update_validator(index, |v| self.handle_proofs(v, batch, members, verified))
            }));
        }
    }

    /// Adds the passing of time, the timeouts, a submitter's crash, and one power loss with a restart.
    fn list_environment_steps(&self, state: &State, is_idle: bool, steps: &mut Vec<State>) {
        let Scenario { is_delay_bounded, may_lose_power, has_member_timeouts, .. } = self.scenario;
        let is_settling = state.count_validators(|v| v.clock < Clock::Settling) == 0;
        let may_time_out = !is_delay_bounded || is_idle && is_settling;
        for batch in self.iterate_batches() {
            let parameters = self.scenario.batches[batch];
            let undecided = select_if(!parameters.is_faulty, self.get_undecided(state, batch));
            let has_started = !parameters.is_after_restart || state.submitters[0].has_stopped;
            for members in iterate_subsets(undecided).filter(|members| !members.is_empty()) {
                if has_started && may_time_out && (has_member_timeouts || members == undecided) {
                    steps.push(self.give_up(state, batch, members));
                }
            }
            if parameters.may_crash && state.count_validators(|v| v.latest_stamp.is_some()) == 0 {
                steps.push(state.update_submitter(batch, |submitter| {
                    submitter.unknown |= undecided;
                    submitter.has_stopped = true;
                }));
            }
        }
        for (index, validator) in state.validators.iter().enumerate() {
            let clock = match validator.clock {
                clock if validator.latest_stamp == Some(clock) => clock,
                clock if clock == self.scenario.final_clock => clock,
                Clock::BeforeDeadline => Clock::WithinSkew,
                Clock::Settling if may_time_out => Clock::Settled,
                Clock::WithinSkew if !is_delay_bounded => Clock::Settled,
                clock => clock.max(Clock::Settling),
            };
            steps.push(state.update_validator(index, |v| v.clock = clock));
            if !self.has_rule(Rule::RenewVotes) {
                steps.push(state.update_validator(index, |v| v.exchanges[0].open.clear()));
            }
            if may_lose_power && !state.has_lost_power {
                let next = State { has_lost_power: true, ..*state };
                steps.push(next.update_validator(index, |v| self.lose_power(v)));
            }
        }
    }

    /// Normalizes `steps`, and removes those that lead back to `state`.
    fn keep_successors(&self, state: &State, steps: &mut Vec<State>) {
        steps.retain_mut(|next| {
            next != state && {
                self.normalize_fields(next);
                next != state
            }
        });
    }

    /// Resets the fields that no later step or property reads, so that equivalent states are equal.
    pub fn normalize_fields(&self, state: &mut State) {
        let is_delay_bounded = self.scenario.is_delay_bounded;
        // The members for which a submitter may still use a vote.
        let mut requested = Members::empty();
        for batch in self.iterate_batches() {
            let members = self.scenario.batches[batch].members;
            let certifiable = self.get_certifiable(state, batch);
            let uncertified = self.get_uncertified(state, batch);
            // Beside a correct submitter, a faulty one does the most harm if it withdraws at once.
            let is_withdrawn = batch > 0 && self.scenario.batches[batch].is_faulty;
            let submitter = &mut state.submitters[batch];
            // A vote for an uncertified member also discloses the members that have an outcome.
            let disclosable = select_if(!uncertified.is_empty(), members - submitter.certified);
            requested |= disclosable;
            submitter.exposed &= uncertified;
            submitter.disclosed_faulty_vote &= uncertified - submitter.exposed;
            for validator in &mut state.validators {
                let exchange = &mut validator.exchanges[batch];
                exchange.answers.vote.remove_members(members - disclosable);
                exchange.answers.remove_refusals(members - uncertified);
                exchange.answers.certified &= uncertified;
                exchange.verifying &= disclosable;
                exchange.finally_withdrawn |= select_if(is_withdrawn, exchange.arrived);
                let vote = Vote { stored: certifiable, verified: certifiable };
                exchange.disclosed_vote.add_members(vote);
                exchange.open &= select_if(
                    is_delay_bounded && validator.announcement.is_none() && !is_withdrawn,
                    members - validator.admissions.durable,
                );
            }
        }
        for validator in &mut state.validators {
            validator.on_time -= validator.transactions.written;
            validator.seen &= requested - validator.transactions.written - validator.on_time;
            // After the first request, the earlier value only delays the timeouts.
            if is_delay_bounded
                && validator.latest_stamp.is_none()
                && validator.clock == Clock::WithinSkew
            {
                validator.clock = Clock::Settling;
            }
            if !is_delay_bounded {
                validator.announcement = validator.announcement.and(Some(Members::empty()));
                validator.is_announcement_exhaustive = false;
            }
        }
        state.validators.sort_unstable();
    }
}

pub fn can_decode(state: &State, batch: usize, faulty_piece_count: usize) -> bool {
    let piece_count = state.count_validators(|v| v.exchanges[batch].piece == Piece::Relayed);
    piece_count + faulty_piece_count >= DECODING_PIECE_COUNT
}

fn sync_disk(validator: &mut Validator) {
    validator.transactions.durable = validator.transactions.written;
    validator.admissions.durable = validator.admissions.written;
}
