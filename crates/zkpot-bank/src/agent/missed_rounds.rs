//! Finds the rounds that had a benchmark, but no submission of this bank.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use tokio::time::timeout;
use zkpot_client::LedgerReader;
use zkpot_client::tasks::spawn_blocking_task;
use zkpot_ledger::{Configuration, Ed25519, LedgerState, Round, ScheduledBenchmark};

use super::steps::StepContext;
use crate::Bank;

/// A clock that jumps far ahead reports only this many of the rounds that it skips.
const MAX_SKIPPED_ROUND_COUNT: Round = 1_000;
/// How long an outage may delay the report of a missed round.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);
const CONCURRENT_RECORD_COUNT: usize = 4;

pub(super) struct BenchmarkLookup {
    pub round: Round,
    /// `None` if it is unknown, and `Some(None)` if the round had no benchmark.
    pub benchmark: Option<Option<ScheduledBenchmark>>,
    /// The cut-off round of its holdout, if that had opened at the agent's start, and the bank had no
    /// registration at its end.
    pub awaited_cutoff_round: Option<Round>,
    /// The configuration with the members of the round, unless the read has failed.
    pub configuration: Option<Arc<Configuration>>,
}

/// Reads the benchmarks of `rounds`, which only records state if there are curators. It first learns
/// the configurations of those after `synchronized_round`.
pub(super) async fn fetch_benchmarks(
    context: StepContext,
    rounds: Vec<Round>,
    synchronized_round: Round,
) -> Vec<BenchmarkLookup> {
    let (reader, shared) = (context.bank.get_reader(), &context.bank.shared);
    if rounds.iter().any(|round| *round > synchronized_round) {
        let reader = reader.clone();
        let read = async move { reader.synchronize().await.map(drop) };
        let _ = timeout(LOOKUP_TIMEOUT, shared.synchronizations.run_operation((), read)).await;
    }
    let create_lookup = |round| BenchmarkLookup {
        round,
        benchmark: None,
        awaited_cutoff_round: None,
        configuration: None,
    };
    let mut lookups = Vec::from_iter(rounds.into_iter().map(create_lookup));
    let reads = async {
        for lookup in &mut lookups {
            lookup.configuration = Box::pin(reader.fetch_configuration(lookup.round)).await.ok();
            if let Ok(benchmark) = reader.fetch_round_benchmark(lookup.round).await {
                lookup.benchmark = Some(benchmark.map(|benchmark| benchmark.scheduled));
            }
        }
    };
    let _ = timeout(LOOKUP_TIMEOUT, reads).await;
    // These rounds may have closed before any step had read the bank's registration.
    let mut answers = BTreeMap::new();
    for lookup in &mut lookups {
        let benchmark = lookup.benchmark.flatten();
        if has_started_after_cutoff(&context, benchmark)
            && let Some(cutoff_round) = benchmark.and_then(|benchmark| benchmark.get_cutoff_round())
        {
            if let Entry::Vacant(entry) = answers.entry(cutoff_round) {
                entry.insert(was_registered(&context.bank, lookup.round, cutoff_round).await);
            }
            lookup.awaited_cutoff_round =
                (answers[&cutoff_round] == Some(false)).then_some(cutoff_round);
        }
    }
    lookups
}

/// Returns whether `benchmark` is a holdout whose cut-off round had opened when the agent started.
pub(super) fn has_started_after_cutoff(
    context: &StepContext,
    benchmark: Option<ScheduledBenchmark>,
) -> bool {
    let cutoff_round = benchmark.and_then(|benchmark| benchmark.get_cutoff_round());
    cutoff_round.is_some_and(|cutoff_round| cutoff_round <= context.start_round)
}

/// Returns whether the holdout of the closed `round` admitted a model of `bank`, or `None` in an outage.
async fn was_registered(bank: &Bank, round: Round, cutoff_round: Round) -> Option<bool> {
    let reader = bank.get_reader();
    let bank_id = bank.get_id(round).ok().or(bank.session.find_own_bank_id())?;
    let read_answer = async {
        if bank.find_registration(cutoff_round).await.ok()?.is_some() {
            return Some(Some(true));
        }
        // Validators answer only for a round that is not final. All rounds of a holdout have one answer.
        for asked_round in [bank.session.get_next_round(), round] {
            let benchmark = reader.fetch_round_benchmark(asked_round).await.ok()?;
            if let Some(benchmark) = benchmark
                && benchmark.scheduled.get_cutoff_round() == Some(cutoff_round)
                && let query = (benchmark, bank_id, None)
                && let Ok(commitment) = bank.fetch_admitted_commitment(asked_round, query).await
            {
                return Some(Some(commitment.is_some()));
            }
        }
        reader.fetch_header(round - 1).await.ok().map(|_| None)
    };
    match timeout(LOOKUP_TIMEOUT, read_answer).await.ok()?? {
        // The validators are reachable, so this takes only as long as the records need.
        None => {
            let replay = replay_records(reader.clone(), round).map(|state| state.ok_or(()));
            let state = bank.shared.replays.run_operation(round, replay).await.ok()?;
            Some(state.get_round_context(round, &Ed25519)?.get_cutoff_commitment(bank_id).is_some())
        }
        answer => answer,
    }
}

/// Returns the state before `round`, by the records since the last period's state.
async fn replay_records(reader: LedgerReader, round: Round) -> Option<Arc<LedgerState>> {
    let mut state = reader.fetch_period_state(round - 1).await.ok()?;
    let mut records = stream::iter(state.get_round() + 1..round)
        .map(|round| reader.fetch_record(round))
        .buffered(CONCURRENT_RECORD_COUNT);
    while let Some(record) = records.next().await {
        let record = record.ok()?.into_inner().record;
        state = spawn_blocking_task(move || state.apply_record(&record)).await.ok()?;
    }
    Some(Arc::new(state))
}

#[derive(Debug, Default)]
pub(super) struct MissedRounds {
    /// The first round that has been open.
    oldest_round: Option<Round>,
    /// The round that was open last.
    newest_round: Option<Round>,
    /// The rounds since the start that need a submission, and have none that is known to be saved.
    unsaved_rounds: BTreeSet<Round>,
}

impl MissedRounds {
    /// Expects a submission to `round`, and to any round that passed while the agent did not run.
    pub fn open_round(&mut self, round: Round) {
        let is_oldest = self.oldest_round.is_none_or(|oldest_round| round < oldest_round);
        if is_oldest {
            (self.oldest_round, self.newest_round) = (Some(round), None);
        }
        // After the clock is set back, the later rounds are still to come.
        self.unsaved_rounds.retain(|unsaved_round| *unsaved_round <= round);
        let first_round = self.newest_round.replace(round).map_or(round, |previous| previous + 1);
        let first_round = first_round.max(round.saturating_sub(MAX_SKIPPED_ROUND_COUNT));
        self.unsaved_rounds.extend(first_round..=round);
    }

    /// Notes that `round` has a saved submission, or admits none.
    pub fn settle_round(&mut self, round: Round) {
        self.unsaved_rounds.remove(&round);
    }

    /// Returns each missed round once. A round that `is_unchecked` may have a submission whose
    /// receipt was lost, so it has until the end of the next round.
    pub fn take_missed_rounds(
        &mut self,
        open_round: Round,
        is_unchecked: impl Fn(Round) -> bool,
    ) -> Vec<Round> {
        let is_missed = |round: &Round| round + 1 < open_round || !is_unchecked(*round);
        self.unsaved_rounds.extract_if(..open_round, is_missed).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_each_unsaved_or_skipped_round_once() {
        let mut rounds = MissedRounds::default();
        [5, 6, 9].into_iter().for_each(|round| rounds.open_round(round));
        rounds.settle_round(6);
        assert_eq!(rounds.take_missed_rounds(9, |_| true), [5, 7]);
        assert_eq!(rounds.take_missed_rounds(9, |_| false), [8]);
        // The clock went back.
        [8, 9].into_iter().for_each(|round| rounds.open_round(round));
        assert_eq!(rounds.take_missed_rounds(10, |_| false), [9]);
    }

    #[test]
    fn reports_the_rounds_after_a_clock_that_was_ahead_is_corrected() {
        let mut rounds = MissedRounds::default();
        [900, 5, 6, 7].into_iter().for_each(|round| rounds.open_round(round));
        assert_eq!(rounds.take_missed_rounds(1_000, |_| false), [5, 6, 7]);
    }
}
