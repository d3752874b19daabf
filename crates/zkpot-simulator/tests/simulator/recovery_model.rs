//! An exhaustive check of the two stages of recovery (rule R4), for one admitted transaction and four
//! validators.
//!
//! The admission and the answers arrive at any time or never, and a validator may seal at any time. The
//! model restates the rules, and shares no code with the validator.

use stateright::{Checker, HasDiscoveries, Model, Property};

const VALIDATOR_COUNT: usize = 4;
const QUORUM_SIZE: usize = 3;

const RECEIPT_IS_RECORDED: &str = "every quorum of manifests lists a transaction with a receipt";
const SIGNATURES_AGREE: &str = "no validator contradicts its manifest";
const ACKS_EARLY: &str = "a validator acks before its answers are complete";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    /// Nothing is signed until a quorum's answers have returned the own manifest.
    SignaturesWaitForAnswers,
    /// A new manifest waits for the admissions of a quorum's answers.
    ManifestWaitsForAdmissions,
    /// `/ready`, after which an operator may replace the next disk, waits for them too.
    ReadinessWaitsForAdmissions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Faults {
    /// Validator 0 has signed everything, and gives any answer. Validator 1 restarts with its disk, at any times.
    LiarAndRestarts,
    /// One validator loses its disk, at any time.
    OneDiskLoss,
    /// Once the receipt exists, any number lose their disks, each while the others are ready.
    DiskLossesInTurn,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    Recovering,
    /// It signs, but no new manifest.
    Signing,
    #[default]
    Complete,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Validator {
    has_admission: bool,
    /// The manifest on its disk, and whether that lists the transaction.
    manifest: Option<bool>,
    stage: Stage,
    /// Whether each responder's answer lists the transaction.
    answers: [Option<bool>; VALIDATOR_COUNT],
    has_acked: bool,
    /// The first manifest that it has sent, which every correct answer returns.
    sent_manifest: Option<bool>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    validators: [Validator; VALIDATOR_COUNT],
    has_lost_disk: bool,
    has_contradiction: bool,
    has_early_ack: bool,
}

struct RecoveryModel {
    faults: Faults,
    removed_rule: Option<Rule>,
}

impl RecoveryModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn is_faulty(&self, index: usize) -> bool {
        index == 0 && self.faults == Faults::LiarAndRestarts
    }

    /// The faulty validator counts for every claim.
    fn is_quorum(&self, state: &State, is_counted: impl Fn(&Validator) -> bool) -> bool {
        let indexes =
            (0..VALIDATOR_COUNT).filter(|&i| self.is_faulty(i) || is_counted(&state.validators[i]));
        indexes.count() >= QUORUM_SIZE
    }

    fn has_receipt(&self, state: &State) -> bool {
        self.is_quorum(state, |validator| validator.has_acked)
    }

    fn may_lose_disk(&self, state: &State) -> bool {
        let is_ready = |validator: &Validator| {
            validator.stage == Stage::Complete
                || validator.stage == Stage::Signing
                    && !self.has_rule(Rule::ReadinessWaitsForAdmissions)
        };
        match self.faults {
            Faults::LiarAndRestarts => false,
            Faults::OneDiskLoss => !state.has_lost_disk,
            Faults::DiskLossesInTurn => {
                self.has_receipt(state) && state.validators.iter().all(is_ready)
            }
        }
    }

    /// Returns the states after each step that the validator at `index` can take.
    fn list_successors(&self, state: &State, index: usize) -> Vec<State> {
        let (own, mut successors) = (state.validators[index], Vec::new());
        let mut add_step = |is_enabled: bool, step: &dyn Fn(&mut State, &mut Validator)| {
            let (mut next, mut validator) = (*state, own);
            if is_enabled {
                step(&mut next, &mut validator);
                next.validators[index] = validator;
                successors.push(next);
            }
        };
        let restart = |validator: &mut Validator| {
            (validator.stage, validator.answers) = (Stage::Recovering, Default::default());
        };
        add_step(self.faults == Faults::LiarAndRestarts && index == 1, &|_, validator| {
            restart(validator)
        });
        // Two disks suffice for each counterexample, and keep the search for it short.
        let is_disk_at_risk = self.removed_rule.is_none() || index < 2;
        add_step(is_disk_at_risk && self.may_lose_disk(state), &|next, validator| {
            restart(validator);
            (validator.has_admission, validator.manifest, next.has_lost_disk) = (false, None, true);
        });
        // The admission comes from the bank or from a peer.
        add_step(true, &|_, validator| validator.has_admission = true);
        for responder in (0..VALIDATOR_COUNT).filter(|other| *other != index) {
            for is_listed in [false, true] {
                let is_possible = self.is_faulty(responder)
                    || state.validators[responder].has_admission == is_listed;
                add_step(own.stage != Stage::Complete && is_possible, &|_, validator| {
                    validator.answers[responder] = Some(is_listed);
                });
            }
        }
        let answers = own.answers.iter().flatten();
        add_step(
            own.stage == Stage::Recovering && 1 + answers.clone().count() >= QUORUM_SIZE,
            &|_, validator| {
                (validator.stage, validator.manifest) = (Stage::Signing, own.sent_manifest);
                validator.has_admission |= own.sent_manifest == Some(true);
            },
        );
        let complete_count = answers.filter(|is_listed| own.has_admission || !**is_listed).count();
        add_step(
            own.stage == Stage::Signing && 1 + complete_count >= QUORUM_SIZE,
            &|_, validator| {
                (validator.stage, validator.answers) = (Stage::Complete, Default::default());
            },
        );
        let may_sign =
            own.stage != Stage::Recovering || !self.has_rule(Rule::SignaturesWaitForAnswers);
        add_step(may_sign && own.manifest != Some(false), &|next, validator| {
            (validator.has_admission, validator.has_acked) = (true, true);
            next.has_contradiction |= own.sent_manifest == Some(false);
            next.has_early_ack |= own.stage == Stage::Signing && 1 + complete_count < QUORUM_SIZE;
        });
        let may_seal = own.stage == Stage::Complete
            || own.stage == Stage::Signing && !self.has_rule(Rule::ManifestWaitsForAdmissions);
        add_step(may_seal && own.manifest.is_none(), &|next, validator| {
            validator.manifest = Some(own.has_admission);
            next.has_contradiction |=
                *validator.sent_manifest.get_or_insert(own.has_admission) != own.has_admission;
        });
        successors
    }
}

impl Model for RecoveryModel {
    type State = State;
    type Action = State;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<State>) {
        let indexes = (0..VALIDATOR_COUNT).filter(|index| !self.is_faulty(*index));
        actions.extend(indexes.flat_map(|index| self.list_successors(state, index)));
    }

    fn next_state(&self, _: &State, successor: State) -> Option<State> {
        Some(successor)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(RECEIPT_IS_RECORDED, |model: &Self, state: &State| {
                !(model.has_receipt(state)
                    && model.is_quorum(state, |v| v.sent_manifest == Some(false)))
            }),
            Property::always(SIGNATURES_AGREE, |_, state: &State| !state.has_contradiction),
            Property::sometimes(ACKS_EARLY, |_, state: &State| state.has_early_ack),
        ]
    }
}

fn explore_model(faults: Faults, removed_rule: Option<Rule>) -> impl Checker<RecoveryModel> {
    let checker =
        RecoveryModel { faults, removed_rule }.checker().finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.threads(rayon::current_num_threads()).spawn_bfs().join();
    println!("{faults:?} without {removed_rule:?}: {} states", checker.unique_state_count());
    checker
}

#[test]
fn early_acks_lose_no_receipt_and_contradict_no_manifest() {
    for faults in [Faults::OneDiskLoss, Faults::DiskLossesInTurn] {
        explore_model(faults, None).assert_properties();
    }
}

#[test]
fn early_acks_are_safe_beside_a_liar_and_restarts() {
    explore_model(Faults::LiarAndRestarts, None).assert_properties();
}

#[test]
fn the_removal_of_each_rule_breaks_a_promise() {
    for (rule, faults, property) in [
        (Rule::SignaturesWaitForAnswers, Faults::OneDiskLoss, SIGNATURES_AGREE),
        (Rule::ManifestWaitsForAdmissions, Faults::DiskLossesInTurn, RECEIPT_IS_RECORDED),
        (Rule::ReadinessWaitsForAdmissions, Faults::DiskLossesInTurn, RECEIPT_IS_RECORDED),
    ] {
        explore_model(faults, Some(rule)).assert_any_discovery(property);
    }
}
