//! What the faulty validator and a faulty submitter can do.

use super::rule::Rule;
use super::state::{
    Answers, Clock, FAULT_LIMIT, Members, QUORUM_SIZE, Request, State, Vote, filter_members,
    iterate_subsets, select_if,
};
use super::steps::AdmissionModel;
use super::submitter::ignore_bitmap;

impl AdmissionModel {
    /// Returns the members of `batch` whose certificates the faulty validator holds or can complete.
    pub fn get_certifiable(&self, state: &State, batch: usize) -> Members {
        let get_stored = |vote: Vote| {
            let is_checked = self.has_rule(Rule::CertificateChecksStoredBitmap);
            if is_checked { vote.stored } else { ignore_bitmap(vote.stored) }
        };
        let get_verified = |vote: Vote| {
            let is_checked = self.has_rule(Rule::CertificateChecksVerifiedBitmap);
            if is_checked { vote.verified } else { ignore_bitmap(vote.verified) }
        };
        let is_distinct = self.has_rule(Rule::CertificateHasDistinctSigners);
        let faulty_count = if is_distinct { FAULT_LIMIT } else { QUORUM_SIZE };
        filter_members(self.scenario.batches[batch].members, |member| {
            let count_votes = |get_members: &dyn Fn(Vote) -> Members| {
                state.count_validators(|v| {
                    get_members(v.exchanges[batch].disclosed_vote).contains(member)
                }) + faulty_count
            };
            self.is_certificate(count_votes(&get_stored), count_votes(&get_verified))
        })
    }

    /// Returns the members for which a certificate can exist, and which a record can thus contain.
    pub fn get_recordable(&self, state: &State) -> Members {
        let admitted = state.collect_members(|validator| validator.admissions.written);
        self.iterate_batches().fold(admitted, |all, batch| all | self.get_certifiable(state, batch))
    }

    /// Returns the members for which the faulty validator has witnesses, from any batches.
    fn get_witnessed(&self, state: &State) -> Members {
        let witnessed = filter_members(Members::all(), |member| {
            let count = state.count_validators(|v| {
                v.exchanges.iter().any(|exchange| exchange.disclosed_vote.stored.contains(member))
            });
            count + FAULT_LIMIT >= self.get_witness_count()
        });
        if self.has_rule(Rule::WitnessesIncludeMember) {
            witnessed
        } else {
            ignore_bitmap(witnessed)
        }
    }

    pub fn list_adversary_steps(&self, state: &State, steps: &mut Vec<State>) {
        if self.scenario.is_fault_a_crash {
            return;
        }
        self.list_sealing_steps(state, true, steps);
        let recordable = self.get_recordable(state);
        for batch in self.iterate_batches() {
            self.list_false_answers(state, batch, steps);
            self.list_decoding_steps(state, batch, FAULT_LIMIT, steps);
            for index in 0..state.validators.len() {
                self.list_requests_to(state, index, batch, steps);
                for member in recordable & self.scenario.batches[batch].members {
                    steps.push(state.update_validator(index, |validator| {
                        if self.scenario.batches[batch].is_faulty {
                            self.send_ack(validator, batch, member);
                        } else {
                            self.store_admission(validator, member);
                        }
                    }));
                }
            }
        }
    }

    /// Adds the steps of the correct submitter of `batch` that the faulty validator's answers enable.
    fn list_false_answers(&self, state: &State, batch: usize, steps: &mut Vec<State>) {
        let (all, silence) = (self.scenario.batches[batch].members, Answers::default());
        let mut add_steps = |answers| self.list_submitter_steps(state, batch, answers, steps);
        add_steps(Answers { invalid: all, ..silence });
        add_steps(Answers { excluded: all, ..silence });
        for stored in iterate_subsets(all) {
            let late = all - stored;
            add_steps(Answers { vote: Vote { stored, ..Vote::default() }, late, ..silence });
            if !stored.is_empty() {
                let vote = Vote { stored, verified: stored };
                add_steps(Answers { vote, acked: stored, ..silence });
            }
        }
    }

    /// Adds what the adversary can send to validator `index` about `batch`.
    fn list_requests_to(&self, state: &State, index: usize, batch: usize, steps: &mut Vec<State>) {
        let (parameters, validator) = (self.scenario.batches[batch], &state.validators[index]);
        if parameters.is_faulty && batch > 0 {
            steps.push(self.withdraw_votes(state, index, batch, parameters.members));
        }
        // The validator reads at once. A request without proofs does all that an unread one could.
        if parameters.is_faulty && validator.clock >= parameters.earliest_stamp {
            let witnessed = self.get_witnessed(state);
            for proofs in iterate_subsets(parameters.members) {
                let request = Request { stamp: validator.clock, witnessed, proofs };
                for verified in self.iterate_verdict_choices(parameters.members) {
                    let mut next = self.answer_request(*validator, batch, request, verified);
                    next.latest_stamp = next.latest_stamp.filter(|_| batch > 0);
                    steps.push(state.update_validator(index, |v| *v = next));
                }
            }
        }
        let early_members = select_if(validator.clock == Clock::BeforeDeadline, parameters.members);
        if parameters.is_relayed && !self.has_rule(Rule::PieceSetsNoArrival) {
            steps.push(state.update_validator(index, |v| v.on_time |= early_members));
        }
        // The faulty validator replays the request that the submitter has sent to it.
        if !self.has_rule(Rule::RequestNamesItsValidator) {
            let members = early_members - self.scenario.invalid;
            steps.push(state.update_validator(index, |v| {
                v.transactions.written |= members;
                v.transactions.durable |= members;
                let vote = Vote { stored: members, verified: members };
                v.exchanges[batch].disclosed_vote.add_members(vote);
            }));
        }
    }
}
