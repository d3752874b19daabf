//! Decides which closed rounds a bank has missed.

use zkpot_client::TransactionKind;
use zkpot_ledger::{BankId, Configuration, Round, ScheduledBenchmark, Signer};

use super::BankAgent;
use crate::agent::missed_rounds::{BenchmarkLookup, fetch_benchmarks, has_started_after_cutoff};
use crate::agent::steps::is_member;
use crate::agent::{Event, Step};

impl BankAgent {
    /// While `bank_id` is unknown, so is the first round of the membership, and the rounds stay queued.
    pub(super) fn report_missed_rounds(&mut self) {
        let (last_round, synchronized_round) =
            (self.tasks.state.last_round, self.progress.synchronized_round);
        let Some(bank_id) = self.bank_id else { return };
        let is_unchecked = |round| self.unchecked_rounds.contains(&round);
        let mut rounds = self.missed_rounds.take_missed_rounds(self.open_round.round, is_unchecked);
        let reader = self.context.bank.get_reader();
        let has_members = |round| reader.get_chain().has_exact_members(round);
        rounds.retain(|&round| {
            round <= last_round
                && (!has_members(round)
                    || self.is_eligible(bank_id, round, &reader.get_configuration(round)))
                && !self.has_receipt(round)
        });
        let (undecided, missed): (Vec<_>, Vec<_>) = rounds.into_iter().partition(|round| {
            let configuration = reader.get_configuration(*round);
            *round > synchronized_round
                || !has_members(*round)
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
        for BenchmarkLookup { round, benchmark, awaited_cutoff_round, configuration } in lookups {
            let reader = self.context.bank.get_reader();
            let configuration = configuration.unwrap_or_else(|| reader.get_configuration(round));
            self.awaited_cutoff_rounds.extend(awaited_cutoff_round);
            if benchmark.is_none_or(|benchmark| self.may_admit_model(benchmark))
                && self
                    .bank_id
                    .is_some_and(|bank_id| self.is_eligible(bank_id, round, &configuration))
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

    /// Returns whether the `configuration` of `round` lets the bank take part.
    fn is_eligible(&self, bank_id: BankId, round: Round, configuration: &Configuration) -> bool {
        let may_admit = configuration.has_curators()
            || self.may_admit_model(configuration.get_benchmark(round));
        // In `round`, the key may have had an earlier id.
        let key = self.context.bank.session.get_key().map(Signer::get_public_key);
        let has_key = key.is_ok_and(|key| configuration.find_bank_id(&key).is_some());
        may_admit && (is_member(configuration, bank_id) || has_key)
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
