//! Ranks, rewards, balances and proposers, computed from `docs/ledger.md` without the validators' code.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use zkpot_ledger::{
    BankId, Body, Configuration, Entry, Metric, Outcome, Record, RewardRule, ScheduledBenchmark,
    Submission,
};

use super::{Ledger, Violations};
use crate::{History, Promise};

/// A score under one metric. Greater is better.
type Merit = num_rational::BigRational;

pub(super) fn check_rewards(history: &History, ledger: &Ledger, violations: &mut Violations) {
    for (&round, record) in &ledger.records {
        let mut findings = audit_record(
            record,
            ledger.get_committee(round).get_configuration(),
            ledger.find_benchmark(round),
        );
        if !is_proposer_order_correct(record, ledger.get_committee(round + 1).get_configuration()) {
            findings.push("the proposers are not in the order of their banks' scores".to_owned());
        }
        for finding in findings {
            violations.add(Promise::CorrectRewards, format!("in round {round}, {finding}"));
        }
    }
    for read in &history.balance_reads {
        // Rounds after the last measured one have no submissions.
        let mut expected = history.genesis.get_opening_balances().to_vec();
        expected.resize(expected.len().max(read.balances.0.len()), 0);
        for entry in ledger.records.range(..=read.round).flat_map(|(_, record)| &record.entries) {
            if let Outcome::Scored { bank, reward, .. } = entry.outcome {
                expected.resize(expected.len().max(bank as usize + 1), 0);
                expected[bank as usize] += u128::from(reward);
            }
        }
        if read.balances.0 != expected {
            let (validator, round) = (read.validator, read.round);
            let message = format!(
                "validator {validator} served balances that are not the rewards up to round {round}"
            );
            violations.add(Promise::CorrectRewards, message);
        }
    }
}

/// Returns the value of the score under `metric`, and that of the best constant classifier.
fn compute_merit(metric: Metric, submission: &Submission) -> (Merit, Merit) {
    let score = submission.score;
    let (positive_count, negative_count) = (score.get_positive_count(), score.get_negative_count());
    let evaluate = |true_positives, false_positives| {
        evaluate_metric(metric, [true_positives, false_positives, positive_count, negative_count])
    };
    let constant_merit = evaluate(0, 0).max(evaluate(positive_count, negative_count));
    (evaluate(score.true_positives.into(), score.false_positives.into()), constant_merit)
}

/// Evaluates the definitions in terms of rates, where the validators expand them into counts.
fn evaluate_metric(metric: Metric, counts: [u64; 4]) -> Merit {
    let [true_positives, false_positives, positive_count, negative_count] = counts;
    let (false_negatives, true_negatives) =
        (positive_count - true_positives, negative_count - false_positives);
    let divide =
        |numerator: u64, denominator: u64| Merit::new(numerator.into(), denominator.max(1).into());
    let precision = divide(true_positives, true_positives + false_positives);
    let recall = divide(true_positives, positive_count);
    let specificity = divide(true_negatives, negative_count);
    let has_both_classes = positive_count > 0 && negative_count > 0;
    match metric {
        Metric::Accuracy => {
            divide(true_positives + true_negatives, positive_count + negative_count)
        }
        Metric::BalancedAccuracy if has_both_classes => (recall + specificity) * divide(1, 2),
        Metric::F1 if true_positives > 0 => divide(2, 1) / (precision.recip() + recall.recip()),
        // The square of the correlation is informedness times markedness, which share its sign.
        Metric::Mcc if has_both_classes => {
            let informedness = recall + specificity - divide(1, 1);
            let markedness =
                precision + divide(true_negatives, true_negatives + false_negatives) - divide(1, 1);
            informedness * (-markedness.clone()).max(markedness)
        }
        Metric::BalancedAccuracy | Metric::F1 | Metric::Mcc => divide(0, 1),
        Metric::Cost { false_alarm_price, miss_price } => {
            -divide(false_positives, 1) * divide(false_alarm_price.into(), 1)
                - divide(false_negatives, 1) * divide(miss_price.into(), 1)
        }
        Metric::RecallAtFpr { max_false_positives_per_million: rate } => {
            let is_within_limit =
                divide(false_positives, negative_count) <= divide(rate.into(), 1_000_000);
            if is_within_limit { recall } else { divide(0, 1) }
        }
    }
}

/// The banks' best merits. Each list is in descending order.
struct Standings<'a> {
    configuration: &'a Configuration,
    merits: Vec<Merit>,
    /// Those of each group, if the reward rule limits its positions.
    group_merits: BTreeMap<&'a str, Vec<Merit>>,
    /// Those that take a position: all but a group's after its limit.
    position_merits: Vec<Merit>,
}

/// Returns the indexes of `merit` in the descending `merits`.
fn find_tie(merits: &[Merit], merit: &Merit) -> Range<usize> {
    merits.partition_point(|other| other > merit)..merits.partition_point(|other| other >= merit)
}

impl<'a> Standings<'a> {
    fn new(configuration: &'a Configuration, best_merits: &BTreeMap<BankId, Merit>) -> Self {
        let mut banks = Vec::from_iter(best_merits);
        banks.sort_by(|left, right| right.1.cmp(left.1));
        let (mut group_merits, mut position_merits) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for &(&bank, merit) in &banks {
            let limit = configuration.reward_rule.max_group_positions;
            let has_position =
                configuration.get_group(bank).zip(limit).is_none_or(|(group, limit)| {
                    let merits = group_merits.entry(group).or_default();
                    merits.push(merit.clone());
                    merits.len() <= limit as usize
                });
            position_merits.extend(has_position.then(|| merit.clone()));
        }
        let merits = banks.into_iter().map(|(_, merit)| merit.clone()).collect();
        Self { configuration, merits, group_merits, position_merits }
    }

    /// Returns the rank and the reward that `bank` earns with its best `merit`.
    fn compute_award(&self, bank: BankId, merit: &Merit) -> (usize, u128) {
        let RewardRule { reward_pool, rank_weights, max_group_positions, .. } =
            &self.configuration.reward_rule;
        let default_count = self.configuration.get_member_count().div_ceil(10).max(3) as u32;
        let weights = rank_weights.clone().unwrap_or_else(|| (1..=default_count).rev().collect());
        let sum_weights = |skip_count, take_count| -> u128 {
            weights.iter().skip(skip_count).take(take_count).copied().map(u128::from).sum()
        };
        let affiliates =
            self.configuration.get_group(bank).and_then(|name| self.group_merits.get(name));
        let (held_count, sharing_count) =
            affiliates.zip(*max_group_positions).map_or((1, 1), |(merits, limit)| {
                let tie = find_tie(merits, merit);
                (tie.end.min(limit as usize).saturating_sub(tie.start), tie.len())
            });
        let positions = find_tie(&self.position_merits, merit);
        let reward = u128::from(*reward_pool)
            * sum_weights(positions.start, positions.len())
            * held_count as u128
            / (sum_weights(0, usize::MAX) * (positions.len().max(1) * sharing_count) as u128);
        (find_tie(&self.merits, merit).start + 1, reward)
    }
}

/// Returns whether `record` lists each validator of the next round once, in descending order of the
/// best score among the banks that delegate to it.
fn is_proposer_order_correct(record: &Record, next_configuration: &Configuration) -> bool {
    let (validators, banks) = (&next_configuration.validators, &next_configuration.banks);
    let mut best_merits = vec![None; validators.len()];
    for Entry { header, outcome } in &record.entries {
        if let (Body::Submission(submission), &Outcome::Scored { bank, .. }) =
            (&header.body, outcome)
            && let Some(name) = banks.get(bank as usize).and_then(|bank| bank.delegate.as_ref())
            && let Some(index) = validators.iter().position(|validator| validator.name == *name)
        {
            let (merit, _) = compute_merit(record.header.metric, submission);
            best_merits[index] = best_merits[index].take().max(Some(merit));
        }
    }
    let mut indexes = Vec::from_iter(record.header.proposer_order.iter().map(|&i| usize::from(i)));
    let is_descending = indexes.is_sorted_by_key(|&index| Reverse(best_merits.get(index)));
    indexes.sort_unstable();
    is_descending && indexes.into_iter().eq(0..validators.len())
}

/// Returns what is wrong with the terms, ranks and rewards of `record`.
fn audit_record(
    record: &Record,
    configuration: &Configuration,
    benchmark: Option<ScheduledBenchmark>,
) -> Vec<String> {
    let (header, rule) = (&record.header, &configuration.reward_rule);
    let mut findings = Vec::new();
    let actual = (header.metric, header.reward_pool, header.benchmark);
    let expected = (rule.metric, rule.reward_pool, benchmark);
    if actual != expected {
        findings.push(format!("the terms are {actual:?}, expected {expected:?}"));
    }
    let mut best_merits = BTreeMap::<BankId, Merit>::new();
    let mut scores = Vec::new();
    for Entry { header, outcome } in &record.entries {
        if let (Body::Submission(submission), &Outcome::Scored { bank, rank, reward }) =
            (&header.body, outcome)
        {
            let (merit, constant_merit) = compute_merit(rule.metric, submission);
            if best_merits.get(&bank).is_none_or(|best| merit > *best) {
                best_merits.insert(bank, merit.clone());
            }
            let is_eligible = merit > constant_merit;
            scores.push((bank, merit, is_eligible, rank, u128::from(reward)));
        }
    }
    let standings = Standings::new(configuration, &best_merits);
    let mut total = u128::from(header.unallocated);
    for (bank, merit, is_eligible, rank, reward) in scores {
        total += reward;
        let mut expected_reward = 0;
        if let Some(rank) = rank {
            if best_merits.remove(&bank).as_ref() != Some(&merit) {
                findings.push(format!("bank {bank} is ranked twice, or not by its best score"));
                continue;
            }
            let (expected_rank, award) = standings.compute_award(bank, &merit);
            if rank as usize != expected_rank {
                findings.push(format!("bank {bank} has rank {rank}, expected {expected_rank}"));
            }
            expected_reward = if is_eligible { award } else { 0 };
        }
        if reward != expected_reward {
            findings.push(format!("bank {bank} is paid {reward}, expected {expected_reward}"));
        }
    }
    findings.extend(best_merits.keys().map(|bank| format!("bank {bank} has a score but no rank")));
    if total != u128::from(rule.reward_pool) {
        findings.push(format!("{total} is accounted for, expected {}", rule.reward_pool));
    }
    findings
}

#[cfg(test)]
mod tests {
    use zkpot_ledger::testing::TestConsortium;
    use zkpot_ledger::{Header, LedgerState};

    use super::*;

    /// Has the validators' code settle a round in which bank i has `predictions[i]` as its true and
    /// false positives, and returns the findings about that record.
    fn audit_scores(
        (metric, max_group_positions): (Metric, Option<u32>),
        class_counts: (u32, u32),
        predictions: &[(u32, u32)],
    ) -> Vec<String> {
        let mut consortium = TestConsortium::new(1, 4, predictions.len());
        let rank_weights = Some((1..=predictions.len() as u32).rev().collect());
        consortium.settings.reward_rule =
            RewardRule { metric, reward_pool: u64::MAX, rank_weights, max_group_positions };
        for index in (0..predictions.len()).filter(|index| index % 4 > 0) {
            consortium.settings.banks[index].group = Some(format!("group-{}", index % 3));
        }
        let build_header = |(bank, &(true_positives, false_positives)): (usize, &(u32, u32))| {
            let mut header =
                consortium.sign_submission(bank, 1, 0, Default::default()).signed_header.header;
            let Body::Submission(Submission { score, .. }) = &mut header.body else {
                unreachable!()
            };
            (score.true_positives, score.false_negatives) =
                (true_positives, class_counts.0 - true_positives);
            (score.false_positives, score.true_negatives) =
                (false_positives, class_counts.1 - false_positives);
            header
        };
        let headers: Vec<Header> = predictions.iter().enumerate().map(build_header).collect();
        let genesis = consortium.build_genesis();
        let (record, _) =
            LedgerState::from_genesis(genesis.clone()).build_record(&headers).unwrap();
        assert!(is_proposer_order_correct(&record, &genesis), "{metric} {class_counts:?}");
        audit_record(&record, &genesis, genesis.get_benchmark(1))
    }

    /// Small benchmarks get every possible score. On the large ones, neighbouring scores differ by
    /// less than the precision of `f64`.
    #[test]
    fn agrees_with_the_validators_on_every_metric() {
        let metrics = [
            "accuracy",
            "balanced_accuracy",
            "f1",
            "mcc",
            "cost:2:3",
            "cost:1:4294967295",
            "recall_at_fpr:0",
            "recall_at_fpr:0.5",
            "recall_at_fpr:0.999999",
        ];
        let list_counts = |total: u32| {
            let neighbours = [1, total / 2, total.saturating_sub(1)]
                .into_iter()
                .flat_map(|count| count.saturating_sub(1)..=count + 1);
            std::collections::BTreeSet::from_iter(neighbours.filter(|count| *count <= total))
        };
        for class_counts in
            [(0, 4), (4, 0), (3, 7), (6, 6), (8, 2), (492, 1_048_084), (u32::MAX, u32::MAX - 2)]
        {
            let predictions: Vec<_> = (list_counts(class_counts.0).into_iter())
                .flat_map(|count| std::iter::repeat(count).zip(list_counts(class_counts.1)))
                .collect();
            for (metric, limit) in metrics
                .into_iter()
                .flat_map(|metric| [None, Some(1), Some(4)].map(|limit| (metric, limit)))
            {
                let findings =
                    audit_scores((metric.parse().unwrap(), limit), class_counts, &predictions);
                assert!(findings.is_empty(), "{metric} {limit:?} {class_counts:?}: {findings:?}");
            }
        }
    }
}
