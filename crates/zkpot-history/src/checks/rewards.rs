//! Ranks, rewards, balances and proposers, computed from `docs/ledger.md` without the validators' code.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use zkpot_ledger::{
    BankId, Body, Configuration, Entry, Metric, Outcome, Record, RewardRule, Submission,
};

use super::{Ledger, Violations};
use crate::{History, Promise};

pub(super) fn check_rewards(history: &History, ledger: &Ledger, violations: &mut Violations) {
    for (&round, record) in &ledger.records {
        let mut findings = audit_record(record, ledger.get_committee(round).get_configuration());
        if !is_proposer_order_correct(record, ledger.get_committee(round + 1).get_configuration()) {
            findings.push("the proposers are not in the order of their banks' scores".to_owned());
        }
        for finding in findings {
            violations.add(Promise::CorrectRewards, format!("in round {round}, {finding}"));
        }
    }
    for read in &history.balance_reads {
        // Rounds after the last measured one have no submissions.
        let mut expected = vec![0; read.balances.0.len()];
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
fn compute_merit(metric: Metric, submission: &Submission) -> (u128, u128) {
    let score = submission.score;
    let [true_positives, true_negatives, positive_count, negative_count] = [
        u128::from(score.true_positives),
        u128::from(score.true_negatives),
        u128::from(score.get_positive_count()),
        u128::from(score.get_negative_count()),
    ];
    match metric {
        Metric::Accuracy => (true_positives + true_negatives, positive_count.max(negative_count)),
        Metric::BalancedAccuracy => (
            true_positives * negative_count + true_negatives * positive_count,
            positive_count * negative_count,
        ),
    }
}

/// Returns the rank and the reward that `merit` earns among the banks' best `merits`.
fn compute_award(configuration: &Configuration, merits: &[u128], merit: u128) -> (usize, u128) {
    let RewardRule { reward_pool, rank_weights, .. } = &configuration.reward_rule;
    let default_count = configuration.get_member_count().div_ceil(10).max(3) as u32;
    let weights = rank_weights.clone().unwrap_or_else(|| (1..=default_count).rev().collect());
    let sum_weights = |skip_count, take_count| -> u128 {
        weights.iter().skip(skip_count).take(take_count).copied().map(u128::from).sum()
    };
    let better_count = merits.iter().filter(|other| **other > merit).count();
    let tie_count = merits.iter().filter(|other| **other == merit).count();
    let reward = u128::from(*reward_pool) * sum_weights(better_count, tie_count)
        / (sum_weights(0, usize::MAX) * tie_count as u128);
    (better_count + 1, reward)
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
            best_merits[index] = best_merits[index].max(Some(merit));
        }
    }
    let mut indexes = Vec::from_iter(record.header.proposer_order.iter().map(|&i| usize::from(i)));
    let is_descending = indexes.is_sorted_by_key(|&index| Reverse(best_merits.get(index)));
    indexes.sort_unstable();
    is_descending && indexes.into_iter().eq(0..validators.len())
}

/// Returns what is wrong with the terms, ranks and rewards of `record`.
fn audit_record(record: &Record, configuration: &Configuration) -> Vec<String> {
    let (header, rule) = (&record.header, &configuration.reward_rule);
    let mut findings = Vec::new();
    let actual = (header.metric, header.reward_pool, header.benchmark);
    let expected = (rule.metric, rule.reward_pool, configuration.get_benchmark(header.round));
    if actual != expected {
        findings.push(format!("the terms are {actual:?}, expected {expected:?}"));
    }
    let mut best_merits = BTreeMap::<BankId, u128>::new();
    let mut scores = Vec::new();
    for Entry { header, outcome } in &record.entries {
        if let (Body::Submission(submission), &Outcome::Scored { bank, rank, reward }) =
            (&header.body, outcome)
        {
            let (merit, constant_merit) = compute_merit(rule.metric, submission);
            best_merits.entry(bank).and_modify(|best| *best = merit.max(*best)).or_insert(merit);
            scores.push((bank, merit, merit > constant_merit, rank, u128::from(reward)));
        }
    }
    let merits: Vec<_> = best_merits.values().copied().collect();
    let mut total = u128::from(header.unallocated);
    for (bank, merit, is_eligible, rank, reward) in scores {
        total += reward;
        let mut expected_reward = 0;
        if let Some(rank) = rank {
            if best_merits.remove(&bank) != Some(merit) {
                findings.push(format!("bank {bank} is ranked twice, or not by its best score"));
                continue;
            }
            let (expected_rank, award) = compute_award(configuration, &merits, merit);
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
