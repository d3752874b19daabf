//! Each validation rule of a configuration.

use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{Configuration, ConfigurationError, PublicKey, Settings};

use crate::holdout::describe_holdout;

fn validate_edited(edit: impl FnOnce(&mut Settings)) -> Result<(), ConfigurationError> {
    let mut settings = TestConsortium::new(1, 4, 2).settings;
    edit(&mut settings);
    let result = Configuration::try_from(settings.clone()).map(drop);
    let is_decoded = borsh::from_slice::<Configuration>(&borsh::to_vec(&settings).unwrap()).is_ok();
    assert_eq!(is_decoded, result.is_ok(), "decoding must validate");
    result
}

fn assert_rejected(expected_text: &str, edit: impl FnOnce(&mut Settings)) {
    let message = validate_edited(edit).unwrap_err().to_string();
    assert!(message.contains(expected_text), "{message:?} lacks {expected_text:?}");
}

#[test]
fn rejects_values_out_of_range() {
    assert_rejected("validator count is 0", |settings| settings.validators.clear());
    assert_rejected("round_duration_ms is 0", |settings| settings.timing.round_duration_ms = 0);
    assert_rejected("activation_round is 2", |settings| settings.activation_round = 2);
}

#[test]
fn rank_weights_are_positive_and_never_increase() {
    assert_eq!(validate_edited(|s| s.reward_rule.rank_weights = Some(vec![3, 3, 1])), Ok(()));
    for weights in [vec![], vec![0], vec![1, 2]] {
        assert_rejected("rank weight", |settings| {
            settings.reward_rule.rank_weights = Some(weights)
        });
    }
}

#[test]
fn rejects_duplicate_keys_and_names() {
    assert_rejected("validator key", |s| s.validators[1].public_key = s.validators[0].public_key);
    assert_rejected("operator key", |s| {
        s.validators[1].operator_key = s.validators[0].operator_key
    });
    assert_rejected("bank key", |s| s.banks[1].public_key = s.banks[0].public_key);
    assert_rejected("bank name", |s| s.banks[1].name = s.banks[0].name.clone());
}

#[test]
fn rejects_empty_long_and_control_text() {
    for name in [String::new(), "x".repeat(256), "\u{1b}[2J".into()] {
        assert_rejected("control character", |settings| settings.banks[0].name = name);
    }
}

#[test]
fn rejects_small_order_keys() {
    assert_rejected("small order", |s| s.banks[0].public_key = Some(PublicKey([0; 32])));
    assert_rejected("small order", |s| s.validators[0].public_key = PublicKey([0; 32]));
}

#[test]
fn rejects_an_unknown_delegate() {
    assert_rejected("not a validator", |settings| settings.banks[0].delegate = Some("x".into()));
}

#[test]
fn rejects_an_unordered_schedule() {
    assert_rejected("ascending", |settings| settings.schedule.push(settings.schedule[0]));
    assert_rejected("ascending", |settings| settings.schedule[0].first_round = 0);
}

#[test]
fn a_cutoff_is_at_least_two_rounds_before_the_first_use() {
    assert_eq!(validate_edited(|s| s.schedule = vec![describe_holdout(1, 3, 5)]), Ok(()));
    for cutoff_round in [0, 4] {
        assert_rejected("cut-off", |s| s.schedule = vec![describe_holdout(1, cutoff_round, 5)]);
    }
}

#[test]
fn a_period_has_the_rounds_of_a_day_unless_the_genesis_sets_their_count() {
    let mut settings = TestConsortium::new(1, 4, 2).settings;
    for (round_seconds, expected) in [(1, 1_440), (600, 144), (50_000, 1), (86_400, 1)] {
        settings.timing.round_duration_ms = round_seconds * 1_000;
        assert_eq!(settings.get_periods().get_round_count(), expected);
    }
    settings.rules_version = 3;
    (settings.period_round_count, settings.settlement_interval_seconds) = (Some(3), Some(1));
    assert_eq!(
        borsh::from_slice::<Settings>(&borsh::to_vec(&settings).unwrap()).unwrap(),
        settings
    );
    let periods = settings.get_periods();
    assert_eq!([0, 1, 3, 4].map(|round| periods.find_period(round)), [0, 0, 0, 1]);
    assert_eq!([0, 2, 3, 6].map(|round| periods.count_complete(round)), [0, 0, 1, 2]);
    assert_eq!([0, 2, 3].map(|round| periods.is_last_round(round)), [false, false, true]);
    assert_eq!(periods.get_rounds(2), 7..=9);
    for (rules_version, count, expected) in
        [(3, 0, "is 0"), (3, 1_441, "is 1441"), (2, 3, "needs rules version 3")]
    {
        assert_rejected(expected, |settings| {
            (settings.rules_version, settings.period_round_count) = (rules_version, Some(count));
        });
    }
}
