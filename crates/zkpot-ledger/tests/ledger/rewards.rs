//! Ranks, rewards, balances and the order of proposers.

use proptest::prelude::*;
use zkpot_ledger::{Metric, Outcome, Record, RecordError, Transaction};
use zkpot_model::ConfusionMatrix;

use crate::support::{TestLedger, get_outcome};

type Award = (Option<u32>, u64);

/// Settles one round of `(bank, true positives)`; returns the awards and the unallocated amount.
fn settle_scores(ledger: &mut TestLedger, scores: &[(usize, u32)]) -> (Vec<Award>, u64) {
    let transactions: Vec<_> =
        scores.iter().map(|&(bank, score)| ledger.sign_submission(bank, score)).collect();
    let record = ledger.settle_round(&transactions).record;
    let awards = transactions.iter().map(|transaction| match get_outcome(&record, transaction) {
        Outcome::Scored { rank, reward, .. } => (rank, reward),
        other => panic!("expected a score, got {other:?}"),
    });
    (awards.collect(), record.header.unallocated)
}

fn create_ledger(bank_count: usize, reward_pool: u64) -> TestLedger {
    TestLedger::with_settings(4, bank_count, |s| s.reward_rule.reward_pool = reward_pool)
}

#[test]
fn pays_the_first_three_of_few_members() {
    let result = settle_scores(&mut create_ledger(4, 600), &[(0, 10), (1, 40), (2, 30), (3, 20)]);
    assert_eq!(result, (vec![(Some(4), 0), (Some(1), 300), (Some(2), 200), (Some(3), 100)], 0));
}

#[test]
fn pays_a_tenth_of_many_members_rounded_up() {
    // 41 members give the weights 5, 4, 3, 2, 1; unfilled positions are not paid.
    let result = settle_scores(&mut create_ledger(41, 1_500), &[(0, 10)]);
    assert_eq!(result, (vec![(Some(1), 500)], 1_000));
}

#[test]
fn ties_share_a_rank_and_split_their_positions() {
    let result =
        settle_scores(&mut create_ledger(5, 601), &[(0, 9), (1, 9), (2, 5), (3, 5), (4, 1)]);
    let awards = vec![(Some(1), 250), (Some(1), 250), (Some(3), 50), (Some(3), 50), (Some(5), 0)];
    assert_eq!(result, (awards, 1));
}

#[test]
fn the_constant_classifier_is_ranked_but_earns_nothing() {
    let result = settle_scores(&mut create_ledger(2, 600), &[(0, 0), (1, 1)]);
    assert_eq!(result, (vec![(Some(2), 0), (Some(1), 300)], 300));
}

#[test]
fn only_the_best_submission_of_a_bank_is_ranked() {
    let result = settle_scores(&mut create_ledger(2, 600), &[(0, 30), (0, 50), (0, 45), (1, 40)]);
    assert_eq!(result, (vec![(None, 0), (Some(1), 300), (None, 0), (Some(2), 200)], 100));
}

#[test]
fn of_equal_submissions_of_a_bank_the_lowest_id_is_ranked() {
    let mut ledger = create_ledger(1, 600);
    let transactions = [1, 2].map(|n| ledger.consortium.sign_submission(0, 1, 9, vec![n].into()));
    let entries = ledger.settle_round(&transactions).record.entries;
    assert_eq!(entries[0].outcome, Outcome::Scored { bank: 0, rank: Some(1), reward: 300 });
    assert_eq!(entries[1].outcome, Outcome::Scored { bank: 0, rank: None, reward: 0 });
}

#[test]
fn balances_accumulate_beyond_64_bits() {
    let mut ledger = TestLedger::with_settings(4, 2, |settings| {
        settings.reward_rule.reward_pool = u64::MAX;
        settings.reward_rule.rank_weights = Some(vec![u32::MAX]);
    });
    for _ in 0..3 {
        settle_scores(&mut ledger, &[(0, 1), (1, 2)]);
    }
    assert_eq!(ledger.state.get_balances().0, [0, 3 * u128::from(u64::MAX)]);
    let header = ledger.settle_round(&[]).record.header;
    assert_eq!(header.balances_hash, ledger.state.get_balances().compute_hash());
}

#[test]
fn the_metrics_weigh_the_classes_differently() {
    let create_score = |true_positives, true_negatives| ConfusionMatrix {
        true_positives,
        true_negatives,
        false_positives: 90 - true_negatives,
        false_negatives: 10 - true_positives,
    };
    assert_eq!(Metric::Accuracy.format_score(&create_score(7, 80)), "87.000%");
    assert_eq!(Metric::BalancedAccuracy.format_score(&create_score(7, 80)), "79.444%");
    for (metric, tied, better) in [
        (Metric::Accuracy, create_score(5, 85), create_score(5, 86)),
        (Metric::BalancedAccuracy, create_score(5, 45), create_score(5, 46)),
    ] {
        assert!(!metric.beats_constant_classifier(&tied));
        assert!(metric.beats_constant_classifier(&better));
    }
}

#[test]
fn always_positive_is_the_constant_classifier_when_positives_dominate() {
    let score = ConfusionMatrix {
        true_positives: 85,
        true_negatives: 5,
        false_positives: 5,
        false_negatives: 5,
    };
    assert!(!Metric::Accuracy.beats_constant_classifier(&score));
    let better = ConfusionMatrix { true_negatives: 6, false_positives: 4, ..score };
    assert!(Metric::Accuracy.beats_constant_classifier(&better));
}

#[test]
fn no_model_beats_the_constant_classifier_on_rows_of_one_class() {
    let positives = ConfusionMatrix { true_positives: 10, ..ConfusionMatrix::default() };
    let negatives = ConfusionMatrix { true_negatives: 10, ..ConfusionMatrix::default() };
    for metric in [Metric::Accuracy, Metric::BalancedAccuracy] {
        assert!(!metric.beats_constant_classifier(&positives));
        assert!(!metric.beats_constant_classifier(&negatives));
    }
}

#[test]
fn the_delegate_of_the_winner_proposes_first_and_ties_rotate() {
    let mut ledger = create_ledger(8, 600);
    assert_eq!(ledger.state.get_proposer_order(), [0, 1, 2, 3]);
    settle_scores(&mut ledger, &[(0, 50), (2, 70), (6, 10), (4, 5)]);
    assert_eq!(ledger.state.get_proposer_order(), [2, 0, 1, 3]);
    assert_eq!(ledger.settle_round(&[]).record.header.proposer_order, [2, 3, 0, 1]);
}

#[test]
fn a_record_with_an_edited_reward_does_not_apply() {
    let mut ledger = create_ledger(1, 600);
    let genesis_state = ledger.state.clone();
    let mut record = ledger.settle_round(&[ledger.sign_submission(0, 50)]).record;
    assert!(matches!(ledger.state.apply_record(&record), Err(RecordError::InadmissibleHeader(_))));
    record.entries[0].outcome = Outcome::Scored { bank: 0, rank: Some(1), reward: 600 };
    assert_eq!(genesis_state.apply_record(&record), Err(RecordError::Mismatch { round: 1 }));
}

#[test]
fn each_record_links_to_the_previous_one() {
    let mut ledger = create_ledger(1, 600);
    let first = ledger.settle_round(&[]).record.header;
    assert_eq!(first.previous_hash.0, ledger.consortium.build_genesis().get_hash().0);
    assert_eq!(ledger.state.get_record_hash(), first.compute_hash());
    assert_eq!(ledger.settle_round(&[]).record.header.previous_hash, first.compute_hash());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn awards_follow_the_scores_and_add_up_to_the_pool(
        scores in prop::collection::vec(0..6u32, 0..40),
        reward_pool: u64,
    ) {
        let submissions: Vec<_> = scores.iter().copied().enumerate().collect();
        let (awards, unallocated) = settle_scores(&mut create_ledger(40, reward_pool), &submissions);
        prop_assert_eq!(awards.iter().map(|award| award.1).sum::<u64>() + unallocated, reward_pool);
        for (score, (rank, reward)) in scores.iter().zip(&awards) {
            let better_count = scores.iter().filter(|other| *other > score).count();
            prop_assert_eq!(*rank, Some(better_count as u32 + 1));
            for (other_score, (_, other_reward)) in scores.iter().zip(&awards) {
                prop_assert!(score < other_score || reward >= other_reward);
            }
        }
    }

    #[test]
    fn order_and_repetition_do_not_change_the_record(
        indexes in Just((0..12).chain(0..4).collect::<Vec<usize>>()).prop_shuffle(),
    ) {
        let ledger = create_ledger(6, 1_000);
        let transactions: Vec<_> =
            (0..12).map(|n| ledger.sign_submission(n % 6, n as u32 % 4)).collect();
        let shuffled = indexes.iter().map(|&index| transactions[index].get_header());
        prop_assert_eq!(
            ledger.state.build_record(shuffled),
            ledger.state.build_record(transactions.iter().map(Transaction::get_header))
        );
    }
}

#[test]
fn a_record_is_checked_against_its_configuration_alone() {
    let mut ledger = create_ledger(2, 600);
    let configuration = ledger.state.get_configuration().clone();
    let record = ledger.settle_round(&[0, 1].map(|bank| ledger.sign_submission(bank, 50))).record;
    assert_eq!(configuration.check_record(&record), Ok(()));
    let alterations: [fn(&mut Record); 14] = [
        |record| record.entries.swap(0, 1),
        |record| {
            record.entries[0].outcome = Outcome::Scored { bank: 9, rank: Some(1), reward: 250 }
        },
        |record| record.entries[0].outcome = Outcome::Registered { bank: 0, is_current: true },
        |record| record.header.round += 1,
        |record| record.header.entry_count += 1,
        |record| record.header.reward_pool += 1,
        |record| record.header.unallocated += 1,
        |record| record.header.metric = Metric::F1,
        |record| record.header.benchmark = None,
        |record| record.header.upcoming = None,
        |record| record.header.commitments = None,
        |record| record.header.commitments.as_mut().unwrap().ranked_banks_hash.0[0] ^= 1,
        |record| record.header.chain_id.0[0] ^= 1,
        |record| record.header.scheduled_configuration_hash = Some([0; 32].into()),
    ];
    for (index, alter) in alterations.into_iter().enumerate() {
        let mut altered = record.clone();
        alter(&mut altered);
        assert!(configuration.check_record(&altered).is_err(), "alteration {index}");
    }
}

/// The expected texts are scikit-learn's values.
#[test]
fn the_fraud_metrics_prefer_a_precise_model_that_balanced_accuracy_ranks_second() {
    let [precise, noisy] =
        [(80, 11), (92, 1_100)].map(|(true_positives, false_positives)| ConfusionMatrix {
            true_positives,
            false_positives,
            true_negatives: 49_900 - false_positives,
            false_negatives: 100 - true_positives,
        });
    for (name, is_precise_better, expected) in [
        ("balanced_accuracy", false, "89.989%"),
        ("f1", true, "0.83770"),
        ("mcc", true, "0.83832"),
        ("cost:5:200", true, "4055"),
        ("cost:1:200", false, "4011"),
    ] {
        let metric: Metric = name.parse().unwrap();
        assert_eq!(
            (metric.to_string(), metric.format_score(&precise)),
            (name.into(), expected.into())
        );
        assert_eq!(
            metric.compute_value(&precise) > metric.compute_value(&noisy),
            is_precise_better
        );
    }
    assert!("cost:0:1".parse::<Metric>().is_err());
}

#[test]
fn recall_counts_up_to_exactly_the_maximum_false_positive_rate() {
    let metric: Metric = "recall_at_fpr:0.001".parse().unwrap();
    for (true_positives, false_positives, negative_count, expected) in [
        (80, 50, 50_000, "80.000%"),
        (99, 51, 50_000, "0.000%"),
        (80, 50, 49_999, "0.000%"),
        (80, 4_294_967, u32::MAX, "80.000%"),
        (80, 4_294_968, u32::MAX, "0.000%"),
    ] {
        let score = ConfusionMatrix {
            true_positives,
            false_positives,
            true_negatives: negative_count - false_positives,
            false_negatives: 100 - true_positives,
        };
        assert_eq!(metric.format_score(&score), expected);
        assert_eq!(metric.exceeds_false_positive_limit(&score), expected == "0.000%");
        assert_eq!(metric.beats_constant_classifier(&score), expected != "0.000%");
    }
}

#[test]
fn a_false_positive_rate_is_parsed_without_rounding() {
    for (text, rate) in [("0", 0), ("0.000001", 1), ("0.07", 70_000), ("0.999999", 999_999)] {
        let (text, expected) = (
            format!("recall_at_fpr:{text}"),
            Metric::RecallAtFpr { max_false_positives_per_million: rate },
        );
        assert_eq!((text.parse(), expected.to_string()), (Ok(expected), text));
    }
    for text in ["", "1", "1.0", "0.0000001", "-0.1", "0.+1", "1e-3", "0.1%", "0,1"] {
        assert!(format!("recall_at_fpr:{text}").parse::<Metric>().is_err(), "{text}");
    }
}
