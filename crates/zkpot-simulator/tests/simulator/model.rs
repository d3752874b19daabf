//! An exhaustive check of the production [`Agreement`], with four validators of which one is
//! Byzantine.
//!
//! The Byzantine validator has signed every ballot, so two correct signatures make a certificate.
//! Any certificate can reach any validator at any time or never, any timeout can fire at any time,
//! and every proposer may show any value to any validator.

use std::collections::{BTreeSet, HashMap};
use std::iter;
use std::sync::RwLock;

use stateright::{Checker, HasDiscoveries, Model, Property};
use zkpot_consensus::{Agreement, Ballot, Justification};
use zkpot_ledger::claims::View;

type Value = bool;

/// The correct validators, in ascending order because they are interchangeable.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State([Validator; 3]);

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    agreement: Agreement<Value>,
    /// The ballots that it has signed, as a set of [`get_bit`].
    signed: u64,
    /// The certificates that it holds.
    held: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    ReceiveCertificate(Ballot<Value>),
    ReceiveProposal(View, Value),
    Timeout(View),
    Finalize,
}

fn list_ballots(view: View) -> [Ballot<Value>; 5] {
    use Ballot::{Finalize, Notarize, Nullify};
    [
        Nullify(view),
        Notarize(view, false),
        Notarize(view, true),
        Finalize(view, false),
        Finalize(view, true),
    ]
}

fn get_bit(ballot: Ballot<Value>) -> u64 {
    let offset = match ballot {
        Ballot::Nullify(_) => 0,
        Ballot::Notarize(_, value) => 1 + u32::from(value),
        Ballot::Finalize(_, value) => 3 + u32::from(value),
    };
    1 << (5 * ballot.get_view() + offset)
}

fn iterate_ballots(bits: u64) -> impl Iterator<Item = Ballot<Value>> {
    let view_count = (u64::BITS - bits.leading_zeros()).div_ceil(5);
    (0..view_count).flat_map(list_ballots).filter(move |&ballot| bits & get_bit(ballot) != 0)
}

impl Validator {
    /// Rebuilds a validator from its journal.
    fn restore(signed: u64, held: u64) -> Self {
        let mut agreement = Agreement::default();
        iterate_ballots(signed).for_each(|ballot| agreement.adopt_ballot(ballot));
        iterate_ballots(held).for_each(|ballot| agreement.add_certificate(ballot));
        Self { agreement, signed, held }
    }

    /// Returns whether the step changed anything.
    fn apply_step(&mut self, step: Step) -> bool {
        let ballot = match step {
            Step::ReceiveCertificate(ballot) => {
                self.agreement.add_certificate(ballot);
                self.held |= get_bit(ballot);
                return true;
            }
            Step::ReceiveProposal(view, value) => self.agreement.try_notarize(view, value),
            Step::Timeout(view) => self.agreement.try_nullify(view),
            Step::Finalize => self.agreement.try_finalize(),
        };
        ballot.map(|ballot| self.signed |= get_bit(ballot)).is_some()
    }
}

impl State {
    /// Returns the ballots for which the Byzantine validator can assemble a certificate.
    fn get_certifiable(&self) -> u64 {
        let [a, b, c] = self.0.each_ref().map(|validator| validator.signed);
        (a & b) | (a & c) | (b & c)
    }

    fn list_decisions(&self) -> BTreeSet<Value> {
        let ballots = iterate_ballots(self.get_certifiable());
        ballots
            .filter_map(|b| if let Ballot::Finalize(_, value) = b { Some(value) } else { None })
            .collect()
    }

    fn is_certifiable(&self, ballot: Ballot<Value>) -> bool {
        self.get_certifiable() & get_bit(ballot) != 0
    }

    /// Delivers all that the correct validators can send each other, until they sign nothing more.
    fn exchange_messages(&mut self) {
        loop {
            let unanimous = self.0.iter().fold(u64::MAX, |bits, validator| bits & validator.signed);
            let known = self.0.iter().fold(unanimous, |bits, validator| bits | validator.held);
            let mut has_changed = false;
            for validator in &mut self.0 {
                for ballot in iterate_ballots(known & !validator.held) {
                    validator.apply_step(Step::ReceiveCertificate(ballot));
                }
                has_changed |= validator.apply_step(Step::Finalize);
            }
            if !has_changed {
                return;
            }
        }
    }

    /// Returns whether the correct validators decide, and consistently with any hidden certificate,
    /// once the network is timely and the Byzantine validator is silent. No view before
    /// `first_good_view` has a correct proposer.
    fn decides_when_timely(&self, first_good_view: View) -> bool {
        let mut state = self.clone();
        for _ in 0..=first_good_view {
            state.exchange_messages();
            let proposer = &state.0[0].agreement;
            let view = proposer.get_current_view();
            let step = match proposer.get_justification() {
                _ if view < first_good_view => Step::Timeout(view),
                Justification::Fresh => Step::ReceiveProposal(view, true),
                Justification::Notarized(value) => Step::ReceiveProposal(view, value),
            };
            for validator in &mut state.0 {
                validator.apply_step(step);
            }
        }
        state.exchange_messages();
        let decisions = state.list_decisions();
        let has_decided = |v: &Validator| {
            v.agreement.get_decision().is_some_and(|value| decisions == BTreeSet::from([value]))
        };
        state.0.iter().all(has_decided)
    }
}

/// How validators treat the certificates that they receive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Memory {
    /// They keep them, as in production.
    Durable,
    /// Before each step a validator restarts with its own ballots and any set of certificates. That
    /// includes every durable schedule in far fewer states, but it is not live.
    Volatile,
}

struct AgreementModel {
    view_count: View,
    memory: Memory,
    /// The successors of a volatile validator, by its ballots and the available certificates.
    successor_cache: RwLock<HashMap<(u64, u64), BTreeSet<Validator>>>,
}

impl AgreementModel {
    fn list_signing_steps(&self) -> impl Iterator<Item = Step> {
        let list_steps = |view| {
            [
                Step::Timeout(view),
                Step::ReceiveProposal(view, false),
                Step::ReceiveProposal(view, true),
            ]
        };
        (0..self.view_count).flat_map(list_steps).chain([Step::Finalize])
    }

    /// Returns what `validator` can become in one step, given that `available` certificates exist.
    fn list_successors(&self, validator: &Validator, available: u64) -> BTreeSet<Validator> {
        let take_step = |validator: &Validator, step| {
            let mut successor = validator.clone();
            successor.apply_step(step).then_some(successor)
        };
        if self.memory == Memory::Durable {
            let receipts =
                iterate_ballots(available & !validator.held).map(Step::ReceiveCertificate);
            let steps = receipts.chain(self.list_signing_steps());
            return steps.filter_map(|step| take_step(validator, step)).collect();
        }
        let key = (validator.signed, available);
        if let Some(successors) = self.successor_cache.read().unwrap().get(&key) {
            return successors.clone();
        }
        let mut signed_sets = BTreeSet::new();
        for held in iter::successors(Some(available), |held| Some(held.checked_sub(1)? & available))
        {
            let restarted = Validator::restore(validator.signed, held);
            let successors =
                self.list_signing_steps().filter_map(|step| take_step(&restarted, step));
            signed_sets.extend(successors.map(|successor| successor.signed));
        }
        let successors =
            signed_sets.into_iter().map(|signed| Validator::restore(signed, 0)).collect();
        self.successor_cache.write().unwrap().entry(key).or_insert(successors).clone()
    }
}

impl Model for AgreementModel {
    type State = State;
    /// A validator's index and its next state.
    type Action = (usize, Validator);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        // A finality certificate ends a validator's part, so receiving one adds no schedule.
        let certificates = iterate_ballots(state.get_certifiable());
        let available =
            certificates.filter(|b| !matches!(b, Ballot::Finalize(..))).map(get_bit).sum();
        for (index, validator) in state.0.iter().enumerate() {
            let successors = self.list_successors(validator, available);
            actions.extend(successors.into_iter().map(|successor| (index, successor)));
        }
    }

    fn next_state(&self, state: &State, (index, successor): Self::Action) -> Option<State> {
        let [second, third] = [1, 2].map(|offset| state.0[(index + offset) % 3].clone());
        let mut validators = [successor, second, third];
        validators.sort_by_key(|validator| (validator.signed, validator.held));
        Some(State(validators))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("at most one value is decided", |_, state: &State| {
                state.list_decisions().len() <= 1
            }),
            Property::always(
                "a view has at most one notarization",
                |model: &Self, state: &State| {
                    let is_notarized =
                        |view, value| state.is_certifiable(Ballot::Notarize(view, value));
                    (0..model.view_count)
                        .all(|v| !(is_notarized(v, false) && is_notarized(v, true)))
                },
            ),
            Property::always("a restart restores the same state", |_, state: &State| {
                state.0.iter().all(|v| *v == Validator::restore(v.signed, v.held))
            }),
            Property::always(
                "a timely network leads to a decision",
                |model: &Self, state: &State| {
                    model.memory == Memory::Volatile || state.decides_when_timely(model.view_count)
                },
            ),
            Property::sometimes("a notarized value loses", |model: &Self, state: &State| {
                state.is_certifiable(Ballot::Notarize(0, false))
                    && state.is_certifiable(Ballot::Finalize(model.view_count - 1, true))
            }),
        ]
    }
}

fn check_model(view_count: View, memory: Memory) {
    let checker =
        AgreementModel { view_count, memory, successor_cache: RwLock::default() }.checker();
    let checker = checker.finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.threads(rayon::current_num_threads()).spawn_bfs().join();
    println!("{view_count} views, {memory:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn agreement_is_safe_in_every_schedule_of_two_views() {
    check_model(2, Memory::Volatile);
}

#[test]
#[ignore = "explores two million states"]
fn agreement_is_safe_and_live_in_every_schedule_of_two_views() {
    check_model(2, Memory::Durable);
}

#[test]
#[ignore = "explores a million costly states"]
fn agreement_is_safe_in_every_schedule_of_three_views() {
    check_model(3, Memory::Volatile);
}
