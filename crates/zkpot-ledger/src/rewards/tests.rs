use proptest::collection::vec;
use proptest::prelude::*;

use super::*;

/// A bank's true positives, and its group.
type Entrant = (u32, Option<u8>);

fn create_rule(reward_pool: u64, weights: &[u32], limit: Option<u32>) -> RewardRule {
    let rank_weights = Some(weights.to_vec());
    RewardRule { reward_pool, rank_weights, max_group_positions: limit, ..RewardRule::default() }
}

fn compute_awards(rule: &RewardRule, entrants: &[Entrant]) -> Vec<Award> {
    let scores = entrants.iter().map(|&(true_positives, group)| {
        let false_negatives = 100 - true_positives;
        let score = ConfusionMatrix {
            true_positives,
            false_negatives,
            true_negatives: 900,
            false_positives: 0,
        };
        (score, group)
    });
    rule.compute_awards(&Vec::from_iter(scores), entrants.len())
}

fn compute_rewards(rule: &RewardRule, entrants: &[Entrant]) -> Vec<u64> {
    compute_awards(rule, entrants).iter().map(|award| award.reward).collect()
}

#[test]
fn banks_over_the_group_limit_keep_their_ranks_and_yield_their_positions() {
    let entrants = [(9, Some(0)), (8, Some(0)), (7, None), (6, Some(1)), (5, None)];
    let awards = compute_awards(&create_rule(600, &[3, 2, 1], Some(1)), &entrants);
    let actual = awards.iter().map(|award| (award.rank, award.reward, award.has_weighted_position));
    let expected = [(1, 300, true), (2, 0, false), (3, 200, true), (4, 100, true), (5, 0, false)];
    assert_eq!(Vec::from_iter(actual), expected);
}

#[test]
fn tied_banks_of_a_group_split_the_positions_that_it_has_left() {
    let entrants = [(9, Some(0)), (8, Some(0)), (8, Some(0)), (8, Some(0)), (8, None), (7, None)];
    let rewards = compute_rewards(&create_rule(1_000, &[4, 3, 2, 1], Some(2)), &entrants);
    assert_eq!(rewards, [400, 83, 83, 83, 250, 100]);
}

#[test]
fn one_model_of_100_affiliated_banks_takes_only_the_positions_of_the_limit() {
    let entrants = Vec::from_iter((0..201).map(|index| match index {
        ..100 => (100, Some(0)),
        _ => (1 + index % 99, None),
    }));
    let totals = [None, Some(1), Some(3)].map(|max_group_positions| {
        let rule = RewardRule { max_group_positions, ..RewardRule::default() };
        compute_rewards(&rule, &entrants)[..100].iter().sum::<u64>()
    });
    assert_eq!(totals, [1_000_000, 90_900, 259_700]);
}

#[test]
fn the_largest_rule_does_not_overflow() {
    let rule = create_rule(u64::MAX, &vec![u32::MAX; MAX_BANK_COUNT], Some(MAX_BANK_COUNT as u32));
    let rewards = compute_rewards(&rule, &vec![(1, Some(0)); MAX_BANK_COUNT]);
    assert_eq!(rewards, vec![u64::MAX >> 16; MAX_BANK_COUNT]);
}

#[test]
fn only_a_group_limit_changes_the_encoding() {
    let version_1_bytes = borsh::to_vec(&(Metric::Accuracy, 7u64, Some(vec![1u32]))).unwrap();
    assert_eq!(borsh::to_vec(&create_rule(7, &[1], None)).unwrap(), version_1_bytes);
    for limit in [None, Some(2)] {
        let rule = create_rule(7, &[1], limit);
        assert_eq!(borsh::from_slice::<RewardRule>(&borsh::to_vec(&rule).unwrap()).unwrap(), rule);
    }
}

fn generate_entrants() -> impl Strategy<Value = Vec<Entrant>> {
    vec((0..5u32, proptest::option::of(0..3u8)), 1..9)
}

/// The pool is a multiple of every denominator, so that no reward is rounded.
fn generate_rule() -> impl Strategy<Value = RewardRule> {
    (vec(1..9u32, 1..8), 1..4u32).prop_map(|(mut weights, limit)| {
        weights.sort_unstable_by(|left, right| right.cmp(left));
        let reward_pool = u64::from(weights.iter().sum::<u32>()) * 2_520 * 2_520;
        create_rule(reward_pool, &weights, Some(limit))
    })
}

fn sum_group_rewards(rule: &RewardRule, entrants: &[Entrant], group: Option<u8>) -> u64 {
    let rewards = compute_rewards(rule, entrants).into_iter().zip(entrants);
    rewards.filter(|(_, entrant)| entrant.1 == group).map(|(reward, _)| reward).sum()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn neither_a_bank_nor_its_group_gains_by_understating_or_withholding(
        rule in generate_rule(),
        entrants in generate_entrants(),
        reductions in vec(0..5u32, 9),
    ) {
        let (group, mut understated) = (entrants[0].1, entrants.clone());
        understated[0].0 = entrants[0].0.saturating_sub(reductions[0]);
        prop_assert!(compute_rewards(&rule, &understated)[0] <= compute_rewards(&rule, &entrants)[0]);
        for (entrant, reduction) in understated.iter_mut().zip(reductions).skip(1) {
            entrant.0 = entrant.0.saturating_sub(if entrant.1 == group { reduction } else { 0 });
        }
        let honest_total = sum_group_rewards(&rule, &entrants, group);
        prop_assert!(sum_group_rewards(&rule, &understated, group) <= honest_total);
        prop_assert!(sum_group_rewards(&rule, &entrants[1..], group) <= honest_total);
    }

    #[test]
    fn a_group_earns_what_its_best_banks_alone_would_and_so_do_the_others(
        rule in generate_rule(),
        mut entrants in generate_entrants(),
    ) {
        entrants.sort_unstable_by(|left, right| right.cmp(left));
        let limit = rule.max_group_positions.unwrap() as usize;
        let is_kept = |&(index, entrant): &(usize, &Entrant)| {
            entrant.1.is_none() || entrants[..index].iter().filter(|e| e.1 == entrant.1).count() < limit
        };
        let best = Vec::from_iter(entrants.iter().enumerate().filter(is_kept).map(|(_, e)| *e));
        let unlimited = RewardRule { max_group_positions: None, ..rule.clone() };
        for group in [None, Some(0), Some(1), Some(2)] {
            prop_assert_eq!(
                sum_group_rewards(&rule, &entrants, group),
                sum_group_rewards(&unlimited, &best, group)
            );
        }
    }

    #[test]
    fn without_a_limit_groups_change_nothing(
        rule in generate_rule(),
        reward_pool: u64,
        entrants in generate_entrants(),
    ) {
        let rule = RewardRule { max_group_positions: None, reward_pool, ..rule };
        let ungrouped = Vec::from_iter(entrants.iter().map(|entrant| (entrant.0, None)));
        prop_assert_eq!(compute_awards(&rule, &entrants), compute_awards(&rule, &ungrouped));
    }
}
