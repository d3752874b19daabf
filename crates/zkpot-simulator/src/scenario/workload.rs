//! The requests of a random scenario.

use rand::RngExt;
use zkpot_ledger::Round;

use super::{Generator, draw_one};
use crate::consortium::BANK_COUNT;
use crate::{Action, HostSet, Membership, TransactionKind};

/// With this many requests per round, spread over the banks, none reaches its submission limit.
pub(super) const MAX_REQUEST_COUNT: usize = 10;

impl Generator {
    pub(super) fn add_workload(&mut self, changes: Vec<Vec<Membership>>) {
        if self.round_count >= 3 && self.random.random_bool(0.4) {
            self.add_holdout_round();
        }
        for round in 1..=self.round_count {
            if self.random.random_ratio(1, 40) {
                self.add_equivocation(round);
            }
            let first_bank = self.random.random_range(0..BANK_COUNT);
            let bank_count = draw_one(&mut self.random, &[3, BANK_COUNT]);
            for index in 0..self.random.random_range(0..=MAX_REQUEST_COUNT) {
                let (kind, time_ms) = (self.draw_kind(), self.draw_request_time(round));
                self.add_request(
                    time_ms,
                    (first_bank + index % bank_count) % BANK_COUNT,
                    round,
                    kind,
                );
            }
        }
        if self.has_spike() {
            self.add_spike(1);
        }
        for edits in changes {
            let round = self.random.random_range(1..=self.round_count.min(6));
            let time_ms = self.draw_request_time(round);
            let kind = if self.random.random_bool(0.9) {
                TransactionKind::Change(edits)
            } else {
                TransactionKind::UnapprovedChange(edits)
            };
            self.add_request(time_ms, 0, round, kind);
        }
    }

    /// The rows reach the hosts at different times, some hosts only, or none.
    fn add_holdout_round(&mut self) {
        let round = self.random.random_range(3..=self.round_count);
        self.scenario.setup.holdout_round = Some(round);
        for bank in 0..BANK_COUNT - 2 {
            let time_ms = self.draw_request_time(1);
            self.add_request(time_ms, bank, 1, TransactionKind::Registration);
        }
        let validators = self.scenario.setup.list_validators();
        for _ in 0..self.random.random_range(0..=3) {
            let subset = validators.draw_subset(&mut self.random);
            let hosts = draw_one(&mut self.random, &[subset, HostSet::ALL]);
            let times = self.get_deadline_ms(round - 2)..self.get_deadline_ms(round) + 2_000;
            let time_ms = self.random.random_range(times);
            self.add_action(time_ms, Action::ReleaseHoldout(hosts));
        }
    }

    fn draw_kind(&mut self) -> TransactionKind {
        match self.random.random_range(0..24) {
            0 => TransactionKind::InflatedScore,
            1 => TransactionKind::CopiedProof,
            2 => TransactionKind::ReplayedProof,
            3 => TransactionKind::UnknownBank,
            4 => TransactionKind::InvalidSignature,
            5 => TransactionKind::UnregisteredModel,
            6 => TransactionKind::Registration,
            _ => TransactionKind::Submission(self.random.random_range(0..6)),
        }
    }

    pub(super) fn draw_request_time(&mut self, round: Round) -> u64 {
        let (start_ms, deadline_ms) =
            (self.get_deadline_ms(round - 1), self.get_deadline_ms(round));
        let times = [
            start_ms.saturating_sub(500)..deadline_ms,
            start_ms..deadline_ms,
            deadline_ms - 2_000..deadline_ms,
            deadline_ms - 500..deadline_ms,
            deadline_ms - 30..deadline_ms + 30,
            deadline_ms..deadline_ms + 7_000,
        ];
        let times = draw_one(&mut self.random, &times);
        self.random.random_range(times)
    }
}
