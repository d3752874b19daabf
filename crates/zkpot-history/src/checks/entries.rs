//! What a record contains, and what it pays.
//!
//! The replay in `records` shares its code with the validators. The rules here are written again
//! from the specification, so that a bug in that code does not hide itself.

use std::collections::BTreeMap;

use zkpot_ledger::{BankId, Body, Commitment, Entry, Metric, Outcome, Record, Round, Submission};

use super::{Ledger, Transactions, Violations};
use crate::{History, Promise};

pub(super) fn check_entries(
    history: &History,
    ledger: &Ledger,
    transactions: &Transactions,
    violations: &mut Violations,
) {
    for record in ledger.records.values() {
        check_provenance(ledger, record, transactions, violations);
        check_rewards(record, violations);
        check_registrations(ledger, record, violations);
    }
    check_releases(history, ledger, violations);
    check_stored_proofs(history, transactions, violations);
}

fn check_provenance(
    ledger: &Ledger,
    record: &Record,
    transactions: &Transactions,
    violations: &mut Violations,
) {
    let round = record.header.round;
    let committee = ledger.get_committee(round);
    for Entry { header, outcome } in &record.entries {
        let id = header.compute_id();
        let sender_id = committee.get_configuration().find_bank_id(&header.sender);
        let cause = match (transactions.get(&id), outcome) {
            (None, _) => "no client sent it",
            (Some(calls), _) if !calls[0].is_authentic => "it is forged",
            _ if header.round != round => "it is signed for another round",
            (_, Outcome::Scored { bank, .. } | Outcome::Registered { bank, .. })
                if sender_id != Some(*bank) =>
            {
                "its sender does not hold that bank's key in this round"
            }
            _ => continue,
        };
        violations
            .add(Promise::ValidProofs, format!("round {round} records {id:.16}, but {cause}"));
    }
}

/// Returns a value that orders the scores of one benchmark as `metric` does.
fn compute_merit(metric: Metric, submission: &Submission) -> u128 {
    let score = submission.score;
    let (positives, negatives) =
        (u128::from(score.true_positives), u128::from(score.true_negatives));
    match metric {
        Metric::Accuracy => positives + negatives,
        Metric::BalancedAccuracy => {
            positives * u128::from(score.get_negative_count())
                + negatives * u128::from(score.get_positive_count())
        }
    }
}

fn check_rewards(record: &Record, violations: &mut Violations) {
    let round = record.header.round;
    let mut report = |message: String| {
        violations.add(Promise::CorrectRewards, format!("in round {round}, {message}"));
    };
    let mut best_merits = BTreeMap::<BankId, u128>::new();
    let mut ranking = Vec::new();
    let mut total = u128::from(record.header.unallocated);
    for Entry { header, outcome } in &record.entries {
        if let (Body::Submission(submission), &Outcome::Scored { bank, rank, reward }) =
            (&header.body, outcome)
        {
            let merit = compute_merit(record.header.metric, submission);
            best_merits.entry(bank).and_modify(|best| *best = merit.max(*best)).or_insert(merit);
            total += u128::from(reward);
            match rank {
                Some(rank) => ranking.push((merit, bank, rank, reward)),
                None if reward > 0 => report(format!("bank {bank} is paid for an unranked score")),
                None => {}
            }
        }
    }
    if total != u128::from(record.header.reward_pool) {
        report(format!("{total} is accounted for, expected {}", record.header.reward_pool));
    }
    ranking.sort_unstable_by(|left, right| right.cmp(left));
    let mut previous: Option<(u128, u64)> = None;
    for &(merit, bank, rank, reward) in &ranking {
        let expected_rank = 1 + ranking.partition_point(|other| other.0 > merit);
        if best_merits.remove(&bank) != Some(merit) {
            report(format!("bank {bank} is ranked twice, or not by its best score"));
        } else if rank as usize != expected_rank {
            report(format!("bank {bank} has rank {rank}, expected {expected_rank}"));
        } else if previous.is_some_and(|(previous_merit, previous_reward)| {
            reward > previous_reward || (merit == previous_merit && reward != previous_reward)
        }) {
            report(format!("the reward {reward} of bank {bank} is out of order with its score"));
        }
        previous = Some((merit, reward));
    }
    best_merits.keys().for_each(|bank| report(format!("bank {bank} has a score but no rank")));
}

fn collect_registrations(ledger: &Ledger, cutoff_round: Round) -> BTreeMap<BankId, Commitment> {
    let entries = ledger.records.range(..=cutoff_round).flat_map(|(_, record)| &record.entries);
    let registrations = entries.filter_map(|entry| match (&entry.header.body, entry.outcome) {
        (Body::Registration(registration), Outcome::Registered { bank, is_current: true }) => {
            Some((bank, registration.commitment))
        }
        _ => None,
    });
    registrations.collect()
}

fn check_registrations(ledger: &Ledger, record: &Record, violations: &mut Violations) {
    let round = record.header.round;
    let benchmark = ledger.get_committee(round).get_configuration().get_benchmark(round);
    let Some(cutoff_round) = benchmark.and_then(|entry| entry.get_cutoff_round()) else { return };
    let registrations = collect_registrations(ledger, cutoff_round);
    for Entry { header, outcome } in &record.entries {
        if let (Body::Submission(submission), Outcome::Scored { bank, .. }) =
            (&header.body, outcome)
            && registrations.get(bank) != Some(&submission.commitment)
        {
            let message = format!(
                "round {round} scores a model that bank {bank} had not registered by round \
                 {cutoff_round}"
            );
            violations.add(Promise::HoldoutCutoff, message);
        }
    }
}

fn check_releases(history: &History, ledger: &Ledger, violations: &mut Violations) {
    for release in &history.releases {
        let schedule = ledger.configurations.iter().flat_map(|entry| &entry.schedule);
        let mut entries = schedule.filter(|entry| entry.digest == release.digest);
        if let Some(cutoff_round) = entries.find_map(|entry| entry.get_cutoff_round())
            && release.time.end_us + history.clock_tolerance_us
                < history.get_deadline_us(cutoff_round)
        {
            let digest = release.digest;
            let message =
                format!("benchmark {digest:.16} was accepted during round {cutoff_round}");
            violations.add(Promise::HoldoutCutoff, message);
        }
    }
}

fn check_stored_proofs(
    history: &History,
    transactions: &Transactions,
    violations: &mut Violations,
) {
    for read in &history.stored_proofs {
        let (validator, id) = (read.validator, read.transaction_id);
        let sent = transactions.get(&id).and_then(|calls| calls[0].header.get_submission());
        let (promise, cause) = match read.proof_hash {
            None => (Promise::Recovery, "nothing"),
            Some(_) if read.contains_secret => (Promise::PublicDataOnly, "the bank's secret"),
            Some(hash) if sent.is_none_or(|submission| submission.proof_hash != hash) => {
                (Promise::PublicDataOnly, "bytes that the bank did not send")
            }
            Some(_) => continue,
        };
        let message = format!("validator {validator} served {cause} as the proof of {id:.16}");
        violations.add(promise, message);
    }
}
