//! Decides which closed rounds a bank has missed.

use zkpot_client::TransactionKind;
use zkpot_ledger::{BankId, Round, ScheduledBenchmark};

use super::BankAgent;
use crate::agent::missed_rounds::{BenchmarkLookup, fetch_benchmarks, has_started_after_cutoff};
use crate::agent::{Event, Step};

impl BankAgent {
    /// While `bank_id` is unknown, so is the first round of the membership, and the rounds stay queued.
    pub(super) fn report_missed_rounds(&mut self) {
        let (last_round, synchronized_round) =
            (self.tasks.state.last_round, self.progress.synchronized_round);
        let Some(bank_id) = self.bank_id else { return };
        let is_unchecked = |round| self.unchecked_rounds.contains(&round);
        let mut rounds = self.missed_rounds.take_missed_rounds(self.open_round.round, is_unchecked);
        rounds.retain(|&round| {
            round <= last_round && self.is_eligible(bank_id, round) && !self.has_receipt(round)
        });
        let reader = self.context.bank.get_reader();
        let (undecided, missed): (Vec<_>, Vec<_>) = rounds.into_iter().partition(|round| {
            let configuration = reader.get_configuration(*round);
            *round > synchronized_round
                || configuration.has_curators()
                || has_started_after_cutoff(&self.context, configuration.get_benchmark(*round))
        });
        if !undecided.is_empty() {
            let lookups = fetch_benchmarks(self.context.clone(), undecided, synchronized_round);
            self.benchmark_lookups.spawn(self.tasks.run_blocking(Step::CheckInclusion, lookups));
        }
        // A round's result stays its last event.
        self.unreported_events
            .splice(0..0, missed.into_iter().map(|round| Event::MissedRound { round }));
    }

    /// Reports each round as missed, unless the ledger shows that it admitted no model of this bank.
    pub(super) fn finish_lookups(&mut self, lookups: Vec<BenchmarkLookup>) {
        for BenchmarkLookup { round, benchmark, awaited_cutoff_round } in lookups {
            self.awaited_cutoff_rounds.extend(awaited_cutoff_round);
            if benchmark.is_none_or(|benchmark| self.may_admit_model(benchmark))
                && self.bank_id.is_some_and(|bank_id| self.is_eligible(bank_id, round))
            {
                self.report_event(round, Event::MissedRound { round });
            }
        }
    }

    fn may_admit_model(&self, benchmark: Option<ScheduledBenchmark>) -> bool {
        benchmark.is_some_and(|benchmark| {
            benchmark
                .get_cutoff_round()
                .is_none_or(|cutoff| !self.awaited_cutoff_rounds.contains(&cutoff))
        })
    }

    /// Returns whether the configuration lets the bank take part in `round`.
    fn is_eligible(&self, bank_id: BankId, round: Round) -> bool {
        let configuration = self.context.bank.get_reader().get_configuration(round);
        let may_admit = configuration.has_curators()
            || self.may_admit_model(configuration.get_benchmark(round));
        // In `round`, the key may have had an earlier id.
        may_admit
            && (self.context.is_member(bank_id, round) || self.context.bank.get_id(round).is_ok())
    }

    /// Returns whether any process has stored the receipt of a submission to `round`.
    fn has_receipt(&self, round: Round) -> bool {
        let send_log = self.context.bank.session.get_send_log();
        let stored = send_log.list_transactions(TransactionKind::Submission, round);
        stored
            .iter()
            .flatten()
            .any(|sent| send_log.has_receipt_file(sent.get_header()).unwrap_or(false))
    }
}
