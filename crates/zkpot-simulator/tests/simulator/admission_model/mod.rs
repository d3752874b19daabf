//! An exhaustive check of the rules of admission and sealing, for up to two transactions in up to two
//! batches, and four validators of which one is faulty. A lone bank sends a batch of one.
//!
//! The faulty validator has signed every claim, answers a submitter arbitrarily or not at all, and uses
//! every vote that it learns. Agreement may decide the union of any quorum of manifests. The model
//! restates the rules, and shares no code with the validator or the client.

mod adversary;
mod properties;
mod rule;
mod scenarios;
mod sealing;
mod state;
mod steps;
mod submitter;
mod validator;

use stateright::{Checker, HasDiscoveries, Model, Property};
use strum::IntoEnumIterator;

use self::properties::{ON_TIME_IS_SAVED, list_properties};
use self::rule::Rule;
use self::scenarios::{
    FULL_SCENARIOS, LARGE_SCENARIOS, NamedScenario, ON_TIME, SMALL_SCENARIOS, Scenario,
};
use self::state::Clock::{BeforeDeadline, WithinSkew};
use self::state::State;
use self::steps::AdmissionModel;

impl Model for AdmissionModel {
    type State = State;
    type Action = State;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        for (index, validator) in state.validators.iter_mut().enumerate() {
            validator.is_unreachable = index < self.scenario.unreachable_count;
            validator.is_over_quota = index < self.scenario.over_quota_count;
            validator.over_limit = self.scenario.over_limit[index];
            validator.clock = self.scenario.initial_clocks[index];
            validator.latest_stamp = self.scenario.latest_stamps[index];
        }
        self.normalize_fields(&mut state);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<State>) {
        self.list_steps(state, actions);
    }

    fn next_state(&self, _: &State, next: State) -> Option<State> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        list_properties()
    }
}

/// Returns a violated property, if there is one, and the number of states that were explored.
fn explore_model(scenario: Scenario, removed_rule: Option<Rule>) -> (Option<String>, usize) {
    let checker = AdmissionModel { scenario, removed_rule }.checker();
    let checker = checker.finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.threads(rayon::current_num_threads()).spawn_dfs().join();
    let violation = checker.discoveries().into_iter().min_by_key(|(name, _)| *name);
    let violation = violation.map(|(name, path)| format!("{name}: {:?}", path.last_state()));
    (violation, checker.unique_state_count())
}

fn check_scenarios(scenarios: &[NamedScenario]) {
    for &(name, scenario) in scenarios {
        let (violation, state_count) = explore_model(scenario, None);
        println!("{name}: {state_count} states");
        assert!(violation.is_none(), "{name}: {}", violation.unwrap_or_default());
    }
}

#[test]
fn admission_keeps_every_promise_in_the_small_scenarios() {
    check_scenarios(SMALL_SCENARIOS);
}

#[test]
#[ignore = "explores millions of states"]
fn admission_keeps_every_promise_in_the_large_scenarios() {
    check_scenarios(LARGE_SCENARIOS);
}

#[test]
#[ignore = "explores 22 million states, so CI skips it"]
fn admission_keeps_every_promise_in_the_full_scenarios() {
    check_scenarios(FULL_SCENARIOS);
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
        let mut scenarios =
            [SMALL_SCENARIOS, LARGE_SCENARIOS, FULL_SCENARIOS].into_iter().flatten();
        let &(name, scenario) = scenarios
            .find(|(name, _)| *name == rule.get_scenario_name())
            .expect("the rule names a scenario");
        let (violation, _) = explore_model(scenario, Some(rule));
        let text = violation.unwrap_or_else(|| panic!("{rule:?} is not needed in {name:?}"));
        println!("without {rule:?} ({name}): {}", text.split(':').next().unwrap_or_default());
    }
}
