//! What a correct submitter does (rules B1 to B5).

use super::rule::Rule;
use super::state::{
    Answers, Clock, FAULT_LIMIT, Member, Members, QUORUM_SIZE, Request, State, filter_members,
    iterate_subsets, select_if,
};
use super::steps::AdmissionModel;

/// What the submitter of `batch` has received. The faulty validator may change `faulty_answers` at
/// each step.
struct Tally<'a> {
    state: &'a State,
    batch: usize,
    faulty_answers: Answers,
}

impl Tally<'_> {
    /// Returns the number of validators for which `get_members` contains `member`.
    fn count_answers(&self, member: Member, get_members: impl Fn(&Answers) -> Members) -> usize {
        let is_counted = |answers: &Answers| get_members(answers).contains(member);
        self.state.count_validators(|v| is_counted(&v.exchanges[self.batch].answers))
            + usize::from(is_counted(&self.faulty_answers))
    }

    fn count_votes(&self, member: Member) -> usize {
        self.count_answers(member, |answers| answers.vote.stored)
    }

    /// Returns whether the voters and the late validators are a quorum (rule B2).
    fn has_quorum_answered(&self, member: Member) -> bool {
        self.count_answers(member, |answers| answers.vote.stored | answers.late) >= QUORUM_SIZE
    }

    fn is_infeasible(&self, member: Member) -> bool {
        self.count_answers(member, |answers| answers.late) >= QUORUM_SIZE
            || self.count_answers(member, |answers| answers.excluded) > FAULT_LIMIT
    }
}

impl AdmissionModel {
    pub fn is_running(&self, state: &State, batch: usize) -> bool {
        let parameters = self.scenario.batches[batch];
        !parameters.is_faulty
            && !state.submitters[batch].has_stopped
            && (!parameters.is_after_restart || state.submitters[0].has_stopped)
    }

    /// Returns the members of `batch` that have no outcome.
    pub fn get_undecided(&self, state: &State, batch: usize) -> Members {
        self.scenario.batches[batch].members - state.submitters[batch].get_decided()
    }

    /// Returns the members for which the submitter of `batch` may still disclose votes.
    pub fn get_uncertified(&self, state: &State, batch: usize) -> Members {
        let submitter = state.submitters[batch];
        select_if(!submitter.has_stopped, self.get_undecided(state, batch) - submitter.certified)
    }

    pub fn list_submitter_steps(
        &self,
        state: &State,
        batch: usize,
        faulty_answers: Answers,
        steps: &mut Vec<State>,
    ) {
        if !self.is_running(state, batch) {
            return;
        }
        let tally = Tally { state, batch, faulty_answers };
        for member in self.get_undecided(state, batch) & state.submitters[batch].certified {
            let is_per_member = self.has_rule(Rule::ReceiptChecksBitmap);
            let get_acked = |answers: &Answers| {
                if is_per_member { answers.acked } else { ignore_bitmap(answers.acked) }
            };
            if tally.count_answers(member, get_acked) >= QUORUM_SIZE {
                steps.push(state.update_submitter(batch, |s| s.saved |= member));
            }
        }
        let mut pending = self.get_uncertified(state, batch);
        let may_certify = state.submitters[batch].certified.is_empty()
            || self.has_rule(Rule::AdmissionForFurtherMembers);
        for member in pending {
            let verified_count = tally.count_answers(member, |answers| answers.vote.verified);
            if tally.count_answers(member, |answers| answers.certified) > 0
                || may_certify && self.is_certificate(tally.count_votes(member), verified_count)
            {
                let next = self.disclose_votes(&tally, member.into());
                return steps.push(next.update_submitter(batch, |s| s.certified |= member));
            } else if tally.count_answers(member, |answers| answers.invalid) > FAULT_LIMIT {
                pending -= member;
                steps.push(state.update_submitter(batch, |submitter| {
                    submitter.refused |= member;
                    submitter.has_stopped = !self.has_rule(Rule::InvalidMemberStopsNoDisclosure);
                }));
            }
        }
        let infeasible = filter_members(pending, |member| tally.is_infeasible(member));
        let is_deferred = self.has_rule(Rule::RefusalWaitsForOtherMembers)
            && self.has_rule(Rule::NoDisclosureAfterRefusal)
            && infeasible != self.get_uncertified(state, batch);
        if !infeasible.is_empty() && !is_deferred {
            return steps.push(self.give_up(state, batch, infeasible));
        }
        self.list_requests(&tally, pending - infeasible, infeasible, steps);
    }

    /// Rules B1, B2 and B5, for the `feasible` members. It withdraws the `infeasible` ones.
    fn list_requests(
        &self,
        tally: &Tally,
        feasible: Members,
        infeasible: Members,
        steps: &mut Vec<State>,
    ) {
        let Tally { state, batch, faulty_answers } = *tally;
        let parameters = self.scenario.batches[batch];
        let answered = filter_members(feasible, |member| tally.has_quorum_answered(member));
        let witnessed = filter_members(answered, |member| {
            tally.count_votes(member) >= self.get_witness_count()
        });
        let unlikely = filter_members(answered, |member| {
            let undecoded_count = state.count_validators(|v| {
                self.has_rule(Rule::NoWithdrawalWhileUndecoded)
                    && v.exchanges[batch].answers.missing.contains(member)
            });
            self.has_rule(Rule::WithdrawFromMinority)
                && tally.count_votes(member) + undecoded_count < self.get_witness_count()
        });
        let unguaranteed = filter_members(unlikely, |member| {
            let count = tally.count_answers(member, |answers| answers.late | answers.excluded);
            match count >= QUORUM_SIZE {
                true => self.has_rule(Rule::FinalWithdrawalWithoutGuarantee),
                false => !self.has_rule(Rule::FinalWithdrawalAwaitsSilentValidators),
            }
        });
        for (index, validator) in state.validators.iter().enumerate() {
            let exchange = validator.exchanges[batch];
            let unanswered =
                select_if(self.has_rule(Rule::NoWithdrawalWhileUndecoded), exchange.decoding);
            steps.push(self.withdraw_votes(
                state,
                index,
                batch,
                (unlikely - unanswered) | infeasible,
            ));
            // Their votes are not renewed, and so expire.
            let waived = state.collect_members(|v| v.exchanges[batch].finally_withdrawn) & feasible;
            let members = unguaranteed | waived | infeasible;
            steps.extend(self.withdraw_finally(state, index, batch, members));
            // The guarantee does not cover a request that overtakes the on-time one of another batch.
            let would_overtake = batch > 0
                && !parameters.guaranteed.is_empty()
                && (validator.latest_stamp.is_some() || validator.exchanges[0].request.is_some());
            if validator.is_unreachable
                || would_overtake
                || exchange.request.is_some()
                || validator.clock < parameters.earliest_stamp
            {
                continue;
            }
            let Answers { vote, late, invalid, excluded, missing, .. } = exchange.answers;
            // A connection that a power loss has broken owes no verdict.
            let awaited = select_if(!state.has_lost_power, vote.stored)
                | exchange.verifying
                | exchange.decoding
                | select_if(!parameters.can_upload, missing);
            let unanswered = feasible - awaited - vote.verified - late - invalid - excluded;
            let witnessed = witnessed & late;
            let proofs = if parameters.is_relayed { missing } else { parameters.members };
            if !(witnessed | unanswered).is_empty() {
                let request =
                    Request { stamp: validator.clock, witnessed, proofs: proofs - vote.stored };
                steps.push(send_request(
                    self.disclose_votes(tally, witnessed),
                    index,
                    batch,
                    request,
                ));
            }
            // Rule B7: near T + S it does not wait for `missing_proof`.
            if parameters.has_fallback && !feasible.is_disjoint(exchange.decoding) {
                let (witnessed, proofs) = (Members::empty(), parameters.members - vote.stored);
                let request = Request { stamp: validator.clock, witnessed, proofs };
                steps.push(send_request(*state, index, batch, request));
            }
        }
        // The faulty validator gets witnesses as well, by answering `late`.
        if !faulty_answers.late.is_empty() {
            let subsets = iterate_subsets(witnessed & faulty_answers.late);
            steps.extend(subsets.map(|members| self.disclose_votes(tally, members)));
        }
    }

    /// Rule B5: validator `index` gets the withdrawal of `members` of `batch`.
    pub fn withdraw_votes(
        &self,
        state: &State,
        index: usize,
        batch: usize,
        members: Members,
    ) -> State {
        let is_per_member = self.has_rule(Rule::WithdrawalNamesMembers);
        let members = if is_per_member { members } else { ignore_bitmap(members) };
        state.update_validator(index, |validator| {
            let exchange = &mut validator.exchanges[batch];
            exchange.open -= members;
            exchange.overdue |= exchange.decoding & members;
            exchange.decoding -= members;
            validator.exchanges[1 - batch].open -=
                select_if(!self.has_rule(Rule::WithdrawalNamesBatch), members);
        })
    }

    /// Rule B5: validator `index` gets the final withdrawal of `members` of `batch`, even before their request.
    pub fn withdraw_finally(
        &self,
        state: &State,
        index: usize,
        batch: usize,
        members: Members,
    ) -> Option<State> {
        self.scenario.has_final_withdrawals.then(|| {
            let next = self.withdraw_votes(state, index, batch, members);
            next.update_validator(index, |v| v.exchanges[batch].finally_withdrawn |= members)
        })
    }

    /// Gives the faulty validator every vote that includes one of `members`, with all its members.
    fn disclose_votes(&self, tally: &Tally, members: Members) -> State {
        let (mut state, batch) = (*tally.state, tally.batch);
        for exchange in state.validators.iter_mut().map(|v| &mut v.exchanges[batch]) {
            if !exchange.answers.vote.stored.is_disjoint(members) {
                exchange.disclosed_vote.add_members(exchange.answers.vote);
            }
        }
        let faulty_vote = tally.faulty_answers.vote.stored;
        let faulty_vote = state.submitters[batch].disclosed_faulty_vote
            | select_if(!faulty_vote.is_disjoint(members), faulty_vote);
        let signer_limit = if self.has_rule(Rule::ExposureCountsSigners) { FAULT_LIMIT } else { 0 };
        let is_exposed = |member| {
            state.count_validators(|v| v.exchanges[batch].disclosed_vote.stored.contains(member))
                + usize::from(faulty_vote.contains(member))
                > signer_limit
        };
        let exposes_all = self.has_rule(Rule::DisclosureExposesEveryMember);
        let candidates = if exposes_all { self.scenario.batches[batch].members } else { members };
        let exposed = filter_members(candidates, is_exposed);
        state.update_submitter(batch, |submitter| {
            submitter.disclosed_faulty_vote = faulty_vote;
            submitter.exposed |= exposed;
        })
    }

    /// Rule B4: ends `members` without a receipt. One is `refused` only if the disclosed votes cannot
    /// certify it, and no further ones will be disclosed.
    pub fn give_up(&self, state: &State, batch: usize, members: Members) -> State {
        let is_last = self.get_uncertified(state, batch).is_subset(members);
        let waits = self.has_rule(Rule::RefusalWaitsForOtherMembers);
        let may_refuse = is_last || !waits || !self.has_rule(Rule::NoDisclosureAfterRefusal);
        state.update_submitter(batch, |submitter| {
            let exposed = select_if(
                self.has_rule(Rule::UnknownAfterDisclosure),
                submitter.exposed | submitter.certified,
            );
            let refused = select_if(may_refuse, members - exposed);
            submitter.refused |= refused;
            submitter.unknown |= members - refused;
            submitter.has_stopped |= !is_last && !waits && !refused.is_empty();
        })
    }
}

/// Returns all members, unless `members` is empty.
pub fn ignore_bitmap(members: Members) -> Members {
    select_if(!members.is_empty(), Members::all())
}

/// Puts `request` into the socket of validator `index`.
fn send_request(state: State, index: usize, batch: usize, request: Request) -> State {
    state.update_validator(index, |validator| {
        let stamp = request.stamp.min(Clock::Settling);
        validator.exchanges[batch].request = Some(Request { stamp, ..request });
        validator.latest_stamp = validator.latest_stamp.filter(|_| batch > 0);
    })
}
