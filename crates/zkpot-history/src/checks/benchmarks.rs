//! The benchmark of each round, derived from the records' entries by the specification.

use std::collections::{BTreeMap, BTreeSet};

use zkpot_ledger::{Body, Evaluation, Record, Release, Round, ScheduledBenchmark};

use super::Ledger;

/// Returns the rolling holdouts that were released before any later one and before their withdrawal, in
/// order of use. The limits on unreleased and withdrawn holdouts are not applied, because no workload
/// reaches them.
pub(super) fn list_rolling_holdouts(records: &BTreeMap<Round, Record>) -> Vec<ScheduledBenchmark> {
    let (mut waiting, mut released) = (Vec::new(), Vec::<ScheduledBenchmark>::new());
    let mut withdrawn_digests = BTreeSet::new();
    for (&round, record) in records {
        let headers = || record.entries.iter().map(|entry| &entry.header);
        for header in headers() {
            if let Body::Withdrawal(body) = header.body
                && waiting.iter().all(|&(_, _, digest, curator)| {
                    digest != body.digest || curator == header.sender
                })
            {
                withdrawn_digests.insert(body.digest);
                waiting.retain(|&(_, _, digest, _)| digest != body.digest);
            }
        }
        let mut removed_count = 0;
        for (index, &(cutoff_round, _, digest, curator)) in waiting.iter().enumerate() {
            let release = Body::Release(Release { digest });
            if round >= cutoff_round + 2
                && headers().any(|header| header.body == release && header.sender == curator)
            {
                let first_free_round = released.last().map_or(0, |last| last.first_round + 1);
                released.push(ScheduledBenchmark {
                    first_round: first_free_round.max(round + 2),
                    digest,
                    evaluation: Evaluation::Holdout { cutoff_round, curator },
                });
                removed_count = index + 1;
            }
        }
        waiting.drain(..removed_count);
        for header in headers() {
            if let Body::Announcement(body) = header.body
                && waiting.iter().all(|&(_, _, digest, _)| digest != body.digest)
                && !withdrawn_digests.contains(&body.digest)
            {
                waiting.push((round, body.sequence_number, body.digest, header.sender));
            }
        }
        waiting.sort_by_key(|&(cutoff_round, sequence_number, ..)| (cutoff_round, sequence_number));
    }
    released
}

impl Ledger {
    /// Returns the scheduled or rolling benchmark that started last, unless it has expired.
    pub(super) fn find_benchmark(&self, round: Round) -> Option<ScheduledBenchmark> {
        let committee = self.get_committee(round);
        let configuration = committee.get_configuration();
        let scheduled = configuration.get_benchmark(round);
        let rolling = self.rolling_holdouts.iter().rfind(|holdout| holdout.first_round <= round);
        let Some(&rolling) = rolling.filter(|rolling| {
            scheduled.is_none_or(|entry| entry.first_round < rolling.first_round)
        }) else {
            return scheduled;
        };
        let age_ms = (round - rolling.first_round) * configuration.timing.round_duration_ms;
        (age_ms < u64::from(configuration.get_max_benchmark_age_seconds()) * 1000)
            .then_some(rolling)
    }
}
