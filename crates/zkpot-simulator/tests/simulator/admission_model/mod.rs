//! An exhaustive check of the rules of admission and sealing, for one transaction and four
//! validators of which one is faulty.
//!
//! The faulty validator has signed every claim, answers the bank arbitrarily or not at all, and uses
//! every vote that it learns. Agreement may decide the union of any quorum of manifests. The model
//! restates the rules, and shares no code with the validator or the client.

mod state;
mod steps;

use stateright::{Checker, HasDiscoveries, Model, Property};
use strum::IntoEnumIterator;

use self::state::Clock::{BeforeDeadline, Settled, Settling, WithinSkew};
use self::state::{
    CORRECT_COUNT, FAULT_LIMIT, Outcome, QUORUM_SIZE, Rule, Scenario, State, Storage,
};
use self::steps::AdmissionModel;

const ON_TIME_IS_SAVED: &str = "an on-time submission of a live bank is saved";

/// A correct bank with a valid proof, under arbitrary delays and clocks.
const ASYNCHRONOUS: Scenario = Scenario {
    is_bank_faulty: false,
    is_proof_invalid: false,
    initial_clocks: [BeforeDeadline; CORRECT_COUNT],
    latest_stamps: [None; CORRECT_COUNT],
    is_delay_bounded: false,
    is_fault_a_crash: false,
    may_lose_power: true,
    unreachable_count: 0,
};
const FAULTY_BANK: Scenario = Scenario { is_bank_faulty: true, ..ASYNCHRONOUS };
const BOUNDED_DELAY: Scenario =
    Scenario { is_delay_bounded: true, may_lose_power: false, ..ASYNCHRONOUS };
/// The conditions of the guarantee: f + 1 stamps before T, and the others within the clock skew.
const ON_TIME: Scenario = Scenario {
    latest_stamps: [Some(BeforeDeadline), Some(BeforeDeadline), Some(WithinSkew)],
    ..BOUNDED_DELAY
};

const SMALL_SCENARIOS: [(&str, Scenario); 9] = [
    ("on time", ON_TIME),
    ("on time, a crash", Scenario { is_fault_a_crash: true, ..ON_TIME }),
    (
        "around the deadline, a crash",
        Scenario { is_fault_a_crash: true, latest_stamps: [Some(WithinSkew); 3], ..BOUNDED_DELAY },
    ),
    ("late", Scenario { initial_clocks: [WithinSkew; 3], ..ASYNCHRONOUS }),
    ("late, faulty bank", Scenario { initial_clocks: [WithinSkew; 3], ..FAULTY_BANK }),
    (
        "late by over the skew, one slow clock, faulty bank",
        Scenario { initial_clocks: [BeforeDeadline, Settling, Settling], ..FAULTY_BANK },
    ),
    ("minority", Scenario { unreachable_count: 2, ..ASYNCHRONOUS }),
    ("bounded delay, faulty bank", Scenario { is_bank_faulty: true, ..ON_TIME }),
    (
        "bounded delay, invalid proof",
        Scenario { is_proof_invalid: true, is_bank_faulty: true, ..ON_TIME },
    ),
];

const LARGE_SCENARIOS: [(&str, Scenario); 4] = [
    ("asynchronous", ASYNCHRONOUS),
    ("asynchronous, faulty bank", FAULTY_BANK),
    ("asynchronous, invalid proof", Scenario { is_proof_invalid: true, ..ASYNCHRONOUS }),
    (
        "asynchronous, invalid proof, faulty bank",
        Scenario { is_proof_invalid: true, ..FAULTY_BANK },
    ),
];

impl AdmissionModel {
    /// Returns whether an admission certificate can exist, and so a record can contain the transaction.
    fn may_be_recorded(&self, state: &State) -> bool {
        self.can_adversary_certify(state)
            || state.count_validators(|v| v.admission != Storage::Absent) > 0
    }

    /// Returns whether the transaction was first sent after every deadline, or after the clock skew
    /// of all validators but f.
    fn is_late(&self) -> bool {
        let clocks = self.scenario.initial_clocks;
        clocks.iter().all(|clock| *clock > BeforeDeadline)
            || clocks.iter().filter(|clock| **clock < Settling).count() <= FAULT_LIMIT
    }

    fn is_receipt_owed(&self) -> bool {
        let Scenario { latest_stamps, is_bank_faulty, is_proof_invalid, .. } = self.scenario;
        latest_stamps.contains(&Some(BeforeDeadline)) && !is_bank_faulty && !is_proof_invalid
    }

    /// Returns whether a validator has yet to seal, although every clock is at least at `clock` and
    /// only a timeout can lead further.
    fn is_stalled(&self, state: &State, clock: state::Clock) -> bool {
        state.validators.iter().all(|validator| validator.clock >= clock)
            && state.validators.iter().any(|validator| validator.manifest.is_none())
            && self.is_idle(state)
    }
}

impl Model for AdmissionModel {
    type State = State;
    type Action = State;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        for (index, validator) in state.validators.iter_mut().enumerate() {
            validator.is_unreachable = index < self.scenario.unreachable_count;
            validator.clock = self.scenario.initial_clocks[index];
            validator.latest_stamp = self.scenario.latest_stamps[index];
        }
        vec![state.normalize_fields(self.scenario.is_delay_bounded)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<State>) {
        self.list_steps(*state, actions);
    }

    fn next_state(&self, _: &State, next: State) -> Option<State> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a saved submission is recorded", |_, state: &State| {
                let ack_count = state.count_validators(|v| v.answers.has_ack);
                let omission_count = state.count_validators(|v| v.manifest == Some(false));
                ack_count.min(omission_count) + FAULT_LIMIT < QUORUM_SIZE
            }),
            Property::always("a late submission is absent", |model: &Self, state: &State| {
                !(model.is_late() && model.may_be_recorded(state))
            }),
            Property::always("a refused submission is absent", |model: &Self, state: &State| {
                !(state.outcome == Some(Outcome::Refused) && model.may_be_recorded(state))
            }),
            Property::always(
                "a certificate implies a valid proof",
                |model: &Self, state: &State| {
                    !(model.scenario.is_proof_invalid && model.may_be_recorded(state))
                },
            ),
            Property::always(
                "a certificate implies f + 1 copies",
                |model: &Self, state: &State| {
                    !model.may_be_recorded(state)
                        || state.count_validators(|v| v.transaction == Storage::Durable)
                            > FAULT_LIMIT
                },
            ),
            Property::always(ON_TIME_IS_SAVED, |model: &Self, state: &State| {
                !model.is_receipt_owed() || state.outcome.is_none_or(|o| o == Outcome::Saved)
            }),
            Property::always(
                "a late or cut off bank gets a refusal",
                |model: &Self, state: &State| {
                    !(model.is_late() || model.scenario.unreachable_count > FAULT_LIMIT)
                        || state.outcome.is_none_or(|outcome| outcome == Outcome::Refused)
                },
            ),
            Property::always("every validator seals at T + S", |model: &Self, state: &State| {
                !model.is_stalled(state, Settled)
            }),
            Property::always("a crash causes no timeout", |model: &Self, state: &State| {
                !(model.scenario.is_fault_a_crash && model.is_stalled(state, WithinSkew))
            }),
        ]
    }
}

/// Returns a violated property, if there is one, and the number of states that were explored.
fn explore_model(scenario: Scenario, removed_rule: Option<Rule>) -> (Option<String>, usize) {
    let checker = AdmissionModel { scenario, removed_rule }.checker();
    let checker = checker.finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.threads(rayon::current_num_threads()).spawn_dfs().join();
    let violation = checker.discoveries().into_iter().min_by_key(|(name, _)| *name);
    let violation = violation.map(|(name, path)| format!("{name}: {:#?}", path.last_state()));
    (violation, checker.unique_state_count())
}

fn check_scenarios(scenarios: &[(&str, Scenario)]) {
    for &(name, scenario) in scenarios {
        let (violation, state_count) = explore_model(scenario, None);
        println!("{name}: {state_count} states");
        assert!(violation.is_none(), "{name}: {}", violation.unwrap_or_default());
    }
}

#[test]
fn admission_keeps_every_promise_in_the_small_scenarios() {
    check_scenarios(&SMALL_SCENARIOS);
}

#[test]
#[ignore = "explores millions of states"]
fn admission_keeps_every_promise_under_arbitrary_delays() {
    check_scenarios(&LARGE_SCENARIOS);
}

#[test]
fn the_guarantee_needs_each_of_its_conditions() {
    let scenarios = [
        Scenario { is_delay_bounded: false, ..ON_TIME },
        Scenario { may_lose_power: true, ..ON_TIME },
        Scenario {
            latest_stamps: [Some(BeforeDeadline), Some(WithinSkew), Some(WithinSkew)],
            ..ON_TIME
        },
        Scenario { latest_stamps: [Some(BeforeDeadline), Some(BeforeDeadline), None], ..ON_TIME },
    ];
    for scenario in scenarios {
        let (violation, _) = explore_model(scenario, None);
        assert!(violation.is_some_and(|text| text.starts_with(ON_TIME_IS_SAVED)), "{scenario:?}");
    }
}

#[test]
#[ignore = "explores the scenarios once for each rule"]
fn the_removal_of_any_rule_of_admission_breaks_a_promise() {
    for rule in Rule::iter() {
        let violation = SMALL_SCENARIOS
            .iter()
            .chain(&LARGE_SCENARIOS)
            .find_map(|&(name, scenario)| Some((name, explore_model(scenario, Some(rule)).0?)));
        let (name, text) = violation.unwrap_or_else(|| panic!("{rule:?} is not needed"));
        println!("without {rule:?} ({name}): {}", text.split(':').next().unwrap_or_default());
    }
}
