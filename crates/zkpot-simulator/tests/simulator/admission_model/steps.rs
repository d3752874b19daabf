//! The transitions of the admission model.

use super::state::{
    Answers, CORRECT_COUNT, Clock, FAULT_LIMIT, Outcome, QUORUM_SIZE, Refusal, Request, Rule,
    Scenario, State, Storage, Validator, Vote,
};

#[derive(Clone, Copy, Debug)]
pub struct AdmissionModel {
    pub scenario: Scenario,
    pub removed_rule: Option<Rule>,
}

impl AdmissionModel {
    pub fn list_steps(&self, state: State, steps: &mut Vec<State>) {
        self.list_required_steps(state, steps);
        self.list_environment_steps(state, steps.is_empty(), steps);
        self.list_adversary_steps(state, steps);
        self.keep_successors(state, steps);
    }

    /// Returns whether correct processes have nothing left to do until a timeout.
    pub fn is_idle(&self, state: &State) -> bool {
        let mut steps = Vec::new();
        self.list_required_steps(*state, &mut steps);
        steps.is_empty()
    }

    /// Returns whether the faulty validator holds, or can complete, an admission certificate.
    pub fn can_adversary_certify(&self, state: &State) -> bool {
        let count_votes = |vote| state.count_validators(|v| v.disclosed_vote >= vote) + FAULT_LIMIT;
        self.is_certificate(count_votes(Vote::Unverified), count_votes(Vote::Verified))
    }

    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn is_certificate(&self, vote_count: usize, verified_count: usize) -> bool {
        let correct_count = usize::from(self.has_rule(Rule::CertificateNeedsOneCorrectVerdict));
        vote_count >= QUORUM_SIZE && verified_count >= FAULT_LIMIT + correct_count
    }

    fn get_witness_count(&self) -> usize {
        FAULT_LIMIT + usize::from(self.has_rule(Rule::WitnessesNeedOneCorrectVote))
    }

    /// Adds the steps that correct processes eventually take. Each changes the state.
    fn list_required_steps(&self, state: State, steps: &mut Vec<State>) {
        self.list_bank_steps(state, Answers::default(), steps);
        self.list_sealing_steps(state, false, steps);
        let is_announced = state.count_validators(|v| v.announcement == Some(true)) > 0;
        let has_given_up = state.outcome.is_some_and(|outcome| outcome != Outcome::Saved);
        for (index, validator) in state.validators.into_iter().enumerate() {
            let is_asked = state.has_sent_admission && !validator.is_unreachable;
            let successors = [
                validator.request.map(|request| self.answer_request(validator, request, true)),
                validator.request.map(|request| self.answer_request(validator, request, false)),
                validator.is_verifying.then(|| self.send_verdict(validator)),
                is_asked.then(|| self.send_ack(validator)),
                is_announced.then(|| self.store_admission(validator)),
                has_given_up.then_some(Validator { has_open_vote: false, ..validator }),
                self.may_close(&validator).then_some(Validator {
                    announcement: Some(validator.admission != Storage::Absent),
                    is_announcement_exhaustive: self.has_admitted_all(&validator),
                    ..validator
                }),
                Some(sync_disk(validator)),
            ];
            let successors = successors.into_iter().flatten();
            steps.extend(successors.map(|next| state.update_validator(index, |v| *v = next)));
        }
        self.keep_successors(state, steps);
    }

    /// Normalizes `steps`, and removes those that lead back to `state`.
    fn keep_successors(&self, state: State, steps: &mut Vec<State>) {
        steps.retain_mut(|next| {
            *next != state && {
                *next = next.normalize_fields(self.scenario.is_delay_bounded);
                *next != state
            }
        });
    }

    /// Adds the steps of a correct bank. The faulty validator may change `faulty_answers` each time.
    fn list_bank_steps(&self, state: State, faulty_answers: Answers, steps: &mut Vec<State>) {
        if self.scenario.is_bank_faulty || state.outcome.is_some() {
            return;
        }
        let count_answers = |predicate: fn(&Answers) -> bool| {
            state.count_validators(|v| predicate(&v.answers))
                + usize::from(predicate(&faulty_answers))
        };
        let vote_count = count_answers(Answers::has_vote);
        let late_count = count_answers(Answers::is_late);
        if count_answers(|answers| answers.has_ack) >= QUORUM_SIZE {
            return steps.push(State { outcome: Some(Outcome::Saved), ..state });
        }
        if state.has_sent_admission
            || count_answers(|answers| answers.has_certificate) > 0
            || self.is_certificate(vote_count, count_answers(|a| a.vote == Vote::Verified))
        {
            return steps.push(State { has_sent_admission: true, ..state.disclose_votes() });
        }
        if late_count >= QUORUM_SIZE
            || count_answers(|a| a.refusal == Some(Refusal::Invalid)) > FAULT_LIMIT
        {
            return steps.push(self.give_up(state));
        }
        let has_quorum_answered = vote_count + late_count >= QUORUM_SIZE;
        let has_witnesses = has_quorum_answered && vote_count >= self.get_witness_count();
        if has_witnesses && faulty_answers.is_late() {
            steps.push(state.disclose_votes());
        }
        for (index, validator) in state.validators.iter().enumerate() {
            let Answers { vote, refusal, .. } = validator.answers;
            if has_quorum_answered && !has_witnesses && self.has_rule(Rule::WithdrawFromMinority) {
                steps.push(state.update_validator(index, |v| v.has_open_vote = false));
            }
            // A connection that a power loss has broken owes no verdict.
            let is_awaited = vote == Vote::Unverified && !state.has_lost_power;
            if validator.is_unreachable || validator.request.is_some() || validator.is_verifying {
                continue;
            } else if validator.answers.is_late() && has_witnesses {
                steps.push(send_request(state.disclose_votes(), index, true));
            } else if vote != Vote::Verified && refusal.is_none() && !is_awaited {
                steps.push(send_request(state, index, false));
            }
        }
    }

    /// Rule B4: only the bank can complete its transaction, until it sends a vote to anyone.
    fn give_up(&self, state: State) -> State {
        let is_unknown = state.has_disclosed && self.has_rule(Rule::UnknownAfterDisclosure);
        State {
            outcome: Some(if is_unknown { Outcome::Unknown } else { Outcome::Refused }),
            ..state
        }
    }

    /// Answers `request`, after the verdict if `verifies_first` is set, and otherwise before it.
    fn answer_request(
        &self,
        mut validator: Validator,
        Request { stamp, has_witnesses }: Request,
        verifies_first: bool,
    ) -> Validator {
        let stamp = if self.has_rule(Rule::StampAtArrival) { stamp } else { validator.clock };
        let is_accepted =
            stamp == Clock::BeforeDeadline || validator.transaction != Storage::Absent;
        validator.request = None;
        validator.has_seen_id |= stamp <= Clock::WithinSkew
            && (is_accepted || has_witnesses || self.has_rule(Rule::RefusedRequestIsFirstSight));
        let is_witnessed = has_witnesses
            && self.has_rule(Rule::WitnessesReplaceTheStamp)
            && (validator.has_seen_id || !self.has_rule(Rule::WitnessesNeedEarlyFirstSight));
        let is_closed = validator.manifest.is_some()
            || validator.announcement.is_some() && !self.has_rule(Rule::VoteAfterClosed);
        if validator.admission != Storage::Absent && self.has_rule(Rule::AnswerWithCertificate) {
            validator.answers.has_certificate = !self.scenario.is_bank_faulty;
            return validator;
        } else if !is_accepted && !has_witnesses {
            return self.send_refusal(validator, Refusal::Late);
        } else if is_closed || !(is_accepted || is_witnessed) {
            return self.send_refusal(validator, Refusal::Closed);
        } else if verifies_first && self.scenario.is_proof_invalid {
            return self.send_refusal(validator, Refusal::Invalid);
        }
        // A faulty bank sends other bytes than the proof to those that do not verify first.
        if verifies_first
            || !self.scenario.is_bank_faulty
            || self.has_rule(Rule::VoteAfterProofHashCheck)
        {
            validator.transaction = self.start_write(validator.transaction, Rule::VoteAfterWrite);
            validator.is_verifying =
                !verifies_first && self.has_rule(Rule::VerdictFollowsUnverifiedVote);
        }
        validator.has_open_vote = true;
        self.send_vote(validator, if verifies_first { Vote::Verified } else { Vote::Unverified })
    }

    fn send_verdict(&self, mut validator: Validator) -> Validator {
        validator.is_verifying = false;
        if self.scenario.is_proof_invalid {
            self.send_refusal(Validator { has_open_vote: false, ..validator }, Refusal::Invalid)
        } else {
            self.send_vote(validator, Vote::Verified)
        }
    }

    fn send_vote(&self, mut validator: Validator, vote: Vote) -> Validator {
        if self.scenario.is_bank_faulty {
            validator.disclosed_vote = validator.disclosed_vote.max(vote);
        } else {
            validator.answers.vote = validator.answers.vote.max(vote);
            validator.answers.refusal = None;
        }
        validator
    }

    fn send_refusal(&self, mut validator: Validator, refusal: Refusal) -> Validator {
        validator.answers.refusal = (!self.scenario.is_bank_faulty).then_some(refusal);
        validator
    }

    /// An answer waits for the write, so the model makes both one step unless `rule` is removed.
    fn start_write(&self, storage: Storage, rule: Rule) -> Storage {
        storage.max(if self.has_rule(rule) { Storage::Durable } else { Storage::Unsynced })
    }

    fn store_admission(&self, validator: Validator) -> Validator {
        let admission = self.start_write(validator.admission, Rule::AckAfterWrite);
        Validator { admission, ..validator }
    }

    fn send_ack(&self, validator: Validator) -> Validator {
        let mut validator = self.store_admission(validator);
        validator.answers.has_ack |=
            validator.manifest != Some(false) || !self.has_rule(Rule::AckOnlyIfListed);
        validator
    }

    /// Rule S2.
    fn may_close(&self, validator: &Validator) -> bool {
        let has_unread_request = self.has_rule(Rule::CloseAfterUnreadRequests)
            && validator.request.is_some_and(|request| request.stamp == Clock::BeforeDeadline);
        let awaits_admission = self.has_rule(Rule::CloseAfterOpenVotes)
            && validator.has_open_vote
            && validator.admission == Storage::Absent;
        validator.announcement.is_none()
            && (validator.clock == Clock::Settled && self.has_rule(Rule::CloseAtSettlement)
                || validator.clock > Clock::BeforeDeadline
                    && !has_unread_request
                    && !awaits_admission)
    }

    fn has_admitted_all(&self, validator: &Validator) -> bool {
        let has_request = validator.request.is_some_and(|r| r.stamp == Clock::BeforeDeadline);
        validator.admission != Storage::Absent
            || validator.transaction == Storage::Absent && !has_request
            || !self.has_rule(Rule::ExhaustiveOnlyIfAdmitted)
    }

    /// Rules S3 and S4. If `has_faulty_closed` is set, the faulty validator cooperates.
    fn list_sealing_steps(&self, state: State, has_faulty_closed: bool, steps: &mut Vec<State>) {
        let closed_count = state.count_validators(|v| v.announcement.is_some());
        let has_certificate = closed_count + usize::from(has_faulty_closed) >= QUORUM_SIZE
            || state.count_validators(|v| v.manifest.is_some()) > 0;
        let is_announced = state.count_validators(|v| v.announcement == Some(true)) > 0;
        let may_suspect_peers = has_faulty_closed && !self.scenario.is_delay_bounded;
        for (index, validator) in state.validators.iter().enumerate() {
            let is_admitted = validator.admission != Storage::Absent;
            let is_complete = (has_faulty_closed || self.scenario.is_fault_a_crash)
                && (closed_count == CORRECT_COUNT
                    || !self.has_rule(Rule::SealAfterUnsuspectedPeers))
                && (is_admitted
                    || !is_announced
                    || !self.has_rule(Rule::SealAfterAnnouncedAdmissions));
            let exhaustive_count = state.count_validators(|v| {
                v.is_announcement_exhaustive && (is_admitted || v.announcement == Some(false))
            });
            let is_exhausted = exhaustive_count + usize::from(has_faulty_closed) >= QUORUM_SIZE;
            let is_settled =
                validator.clock == Clock::Settled && self.has_rule(Rule::SealAtSettlement);
            if has_certificate
                && validator.manifest.is_none()
                && (is_complete || is_exhausted || is_settled || may_suspect_peers)
            {
                steps.push(state.update_validator(index, |v| v.manifest = Some(is_admitted)));
            }
        }
    }

    /// Adds the passing of time, the timeouts, and one power loss with a restart.
    fn list_environment_steps(&self, state: State, is_idle: bool, steps: &mut Vec<State>) {
        let Scenario { is_delay_bounded, may_lose_power, is_bank_faulty, .. } = self.scenario;
        let is_settling = state.count_validators(|v| v.clock < Clock::Settling) == 0;
        let may_time_out = !is_delay_bounded || is_idle && is_settling;
        if may_time_out && state.outcome.is_none() && !is_bank_faulty {
            steps.push(self.give_up(state));
        }
        for (index, validator) in state.validators.into_iter().enumerate() {
            let clock = match validator.clock {
                clock if validator.latest_stamp == Some(clock) => clock,
                Clock::BeforeDeadline => Clock::WithinSkew,
                Clock::Settling if may_time_out => Clock::Settled,
                Clock::WithinSkew if !is_delay_bounded => Clock::Settled,
                clock => clock.max(Clock::Settling),
            };
            steps.push(state.update_validator(index, |v| v.clock = clock));
            if !self.has_rule(Rule::RenewVotes) {
                steps.push(state.update_validator(index, |v| v.has_open_vote = false));
            }
            if may_lose_power && !state.has_lost_power {
                let next = State { has_lost_power: true, ..state };
                steps.push(next.update_validator(index, |v| *v = lose_power(validator)));
            }
        }
    }

    /// Adds what the faulty validator and a faulty bank can do.
    fn list_adversary_steps(&self, state: State, steps: &mut Vec<State>) {
        let Scenario { is_bank_faulty, is_fault_a_crash, is_proof_invalid, .. } = self.scenario;
        if is_fault_a_crash {
            return;
        }
        self.list_sealing_steps(state, true, steps);
        let silence = Answers::default();
        for faulty_answers in [
            Answers { refusal: Some(Refusal::Late), ..silence },
            Answers { refusal: Some(Refusal::Invalid), ..silence },
            Answers { vote: Vote::Unverified, ..silence },
            Answers { vote: Vote::Verified, has_ack: state.has_sent_admission, ..silence },
        ] {
            self.list_bank_steps(state, faulty_answers, steps);
        }
        let disclosed_count = state.count_validators(|v| v.disclosed_vote != Vote::None);
        let has_witnesses = disclosed_count + FAULT_LIMIT >= self.get_witness_count();
        for (index, validator) in state.validators.into_iter().enumerate() {
            if self.can_adversary_certify(&state) {
                let next = if is_bank_faulty {
                    self.send_ack(validator)
                } else {
                    self.store_admission(validator)
                };
                steps.push(state.update_validator(index, |v| *v = next));
            }
            if is_bank_faulty && validator.request.is_none() {
                steps.push(send_request(state, index, has_witnesses));
            }
            // The faulty validator replays the request that the bank has sent to it.
            if !self.has_rule(Rule::RequestNamesItsValidator)
                && validator.clock == Clock::BeforeDeadline
                && !is_proof_invalid
            {
                steps.push(state.update_validator(index, |v| {
                    (v.transaction, v.disclosed_vote) = (Storage::Durable, Vote::Verified)
                }));
            }
        }
    }
}

/// Puts a request into the socket of validator `index`, whose kernel stamps it.
fn send_request(state: State, index: usize, has_witnesses: bool) -> State {
    state.update_validator(index, |validator| {
        let stamp = validator.clock.min(Clock::Settling);
        (validator.request, validator.latest_stamp) =
            (Some(Request { stamp, has_witnesses }), None);
    })
}

fn sync_disk(validator: Validator) -> Validator {
    let sync = |storage| if storage == Storage::Absent { storage } else { Storage::Durable };
    let (transaction, admission) = (sync(validator.transaction), sync(validator.admission));
    Validator { transaction, admission, ..validator }
}

/// Discards all that is not on the disk. Its peers keep its `Closed`.
fn lose_power(validator: Validator) -> Validator {
    let keep = |storage| if storage == Storage::Durable { storage } else { Storage::Absent };
    Validator {
        request: None,
        has_seen_id: false,
        is_verifying: false,
        has_open_vote: false,
        transaction: keep(validator.transaction),
        admission: keep(validator.admission),
        ..validator
    }
}
