//! The adaptive prover of `false_sumchecks`, on the claims that only version 3 has.

use std::collections::BTreeSet;

use super::false_sumchecks::Step::{Bits, Digits, Leaves, Predicates, Slots};
use super::false_sumchecks::{Exit, Strategy, assert_rejected};

#[test]
fn rejects_each_false_digit_factor() {
    let list_strategies =
        |_: &_| Vec::from_iter((0..5).map(|k| Strategy::leave_at_exit(Bits, Exit::Input(k))));
    assert_eq!(assert_rejected(list_strategies), [0; 5]);
}

#[test]
fn rejects_digit_factors_whose_errors_cancel_without_kappa() {
    assert_eq!(assert_rejected(|_| vec![Strategy::leave_at_exit(Bits, Exit::InputPair(3))]), [0]);
}

#[test]
fn rejects_forest_with_a_false_label_sum() {
    assert_eq!(assert_rejected(|_| vec![Strategy::leave_at_exit(Digits, Exit::PublicSum)]), [0]);
}

#[test]
fn rejects_each_false_factor_of_the_leaves() {
    let numbers = assert_rejected(|layout| {
        let exits = (1..=layout.depth).map(Exit::Input);
        exits.map(|exit| Strategy::falsify_inputs(Leaves, exit, Predicates)).collect()
    });
    assert_eq!(
        BTreeSet::from_iter(numbers).len(),
        1,
        "only the first round of the predicates fails"
    );
}

#[test]
fn rejects_leaf_factors_whose_errors_cancel() {
    assert_rejected(|_| vec![Strategy::falsify_inputs(Leaves, Exit::InputPair(1), Predicates)]);
}

#[test]
fn rejects_false_constant_sum() {
    let numbers = assert_rejected(|_| {
        let exits = [(Predicates, Exit::ConstantSum), (Slots, Exit::Input(0))];
        exits.map(|(step, exit)| Strategy::falsify_inputs(step, exit, Digits)).into()
    });
    assert_eq!(numbers[0], numbers[1], "only the first round of the digits fails");
}
