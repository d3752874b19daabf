//! Spikes of submissions at verifiers or APIs of finite and uneven speed.

use rand::RngExt;
use zkpot_ledger::Round;

use super::workload::MAX_REQUEST_COUNT;
use super::{Generator, draw_one};
use crate::consortium::BANK_COUNT;
use crate::{Action, TransactionKind};

/// Its settlement interval is longer than the timeouts of a vote and of a request.
const ROUND_DURATION_MS: u64 = 36_000;

impl Generator {
    /// Makes the run one long round with many banks.
    pub(super) fn prepare_spike(&mut self) {
        let setup = &mut self.scenario.setup;
        setup.round_duration_ms = ROUND_DURATION_MS;
        setup.bank_count = BANK_COUNT + draw_one(&mut self.random, &[8, 20, 40]);
        self.round_count = 1;
        self.scenario.end_time_ms = ROUND_DURATION_MS * 3 / 2 + 6_000;
    }

    pub(super) fn has_spike(&self) -> bool {
        self.scenario.setup.bank_count > BANK_COUNT
    }

    /// The slowest verifiers take less than the timeout of a vote, less than the settlement interval, or more.
    pub(super) fn add_spike(&mut self, round: Round) {
        let (setup, deadline_ms) = (&self.scenario.setup, self.get_deadline_ms(round));
        let (validators, banks) = (setup.list_validators(), BANK_COUNT..setup.bank_count);
        let backlog_ms = draw_one(&mut self.random, &[4_000, 14_000, 14_000, 16_000, 30_000]);
        let cost_ms = backlog_ms / (banks.len() + MAX_REQUEST_COUNT / 4) as u64;
        let fast_cost_ms = cost_ms / draw_one(&mut self.random, &[1, 2, 1_000]);
        let slow_count = draw_one(&mut self.random, &[1, self.fault_limit + 1]);
        let slow_hosts = validators.draw_hosts(&mut self.random, slow_count);
        let is_api_slow = self.random.random();
        for (hosts, cost_ms) in [(validators, fast_cost_ms), (slow_hosts, cost_ms)] {
            // A submission passes the API as a handshake, a vote request and an admission.
            let action = match is_api_slow {
                true => Action::SlowApis(hosts, cost_ms / 3),
                false => Action::SlowVerifiers(hosts, cost_ms),
            };
            self.add_action(0, action);
        }

        let lead_ms = draw_one(&mut self.random, &[0, 400, 1_000, 1_000, 12_000]);
        let width_ms = draw_one(&mut self.random, &[100, 2_000]);
        for bank in banks {
            let time_ms = deadline_ms - lead_ms - self.random.random_range(0..width_ms);
            self.add_request(time_ms, bank, round, TransactionKind::Submission(7));
        }
    }
}
