//! How the banks of a random scenario send their transactions, and how they misbehave.

use std::time::Duration;

use rand::RngExt;
use zkpot_ledger::Round;

use super::{Generator, draw_one};
use crate::consortium::BANK_COUNT;
use crate::{Action, BankFault, HostSet, Submission, TransactionKind, Transport};

/// The probabilities with which a scenario draws each kind of sender.
#[derive(Clone, Copy)]
pub(super) struct BankMix {
    /// A sender whose key the adversary holds.
    pub colluding_share: f64,
    pub faulty_share: f64,
    /// A sender that reaches only some validators.
    pub restricted_share: f64,
}

impl Generator {
    pub(super) fn add_request(
        &mut self,
        time_ms: u64,
        bank: usize,
        round: Round,
        kind: TransactionKind,
    ) {
        let submission = self.draw_submission(bank, round, kind.clone());
        self.add_action(time_ms, Action::StartBank(submission));
        // A second process of the bank sends the same transaction.
        if self.random.random_bool(0.1) {
            let time_ms = time_ms + self.draw_duration() / 2;
            self.add_request(time_ms, bank, round, kind);
        }
    }

    /// Lets some banks exceed their limit, with other transactions for one part of the validators
    /// than for the rest. Each of those lacks a few votes.
    pub(super) fn add_equivocation(&mut self, round: Round) {
        let setup = &self.scenario.setup;
        let limit = setup.parameters.max_transactions_per_sender as u32;
        let is_costly = setup.genesis_rules_version >= 4 && setup.seed % 5 == 1;
        let build_kind =
            if is_costly { TransactionKind::CostlySubmission } else { TransactionKind::Submission };
        let count = draw_one(&mut self.random, &[1, self.fault_limit + 1]);
        let part = setup.list_correct_validators().draw_hosts(&mut self.random, count);
        let time_ms = self.get_deadline_ms(round) - self.random.random_range(300..3_000);
        for bank in BANK_COUNT - draw_one(&mut self.random, &[1, 1, 3])..BANK_COUNT {
            for index in 0..2 * limit {
                let reachable = if index < limit { part } else { HostSet::ALL - part };
                let submission = Submission::new(bank, round, build_kind(20 + index));
                let submission =
                    Submission { reachable, fault: BankFault::CrashAfterSending, ..submission };
                self.add_action(time_ms, Action::StartBank(submission));
            }
        }
    }

    /// Adds a bank that reaches only `side`, which is cut off from `time_ms` on.
    pub(super) fn add_minority_submission(&mut self, side: HostSet, time_ms: u64) {
        let start_ms = time_ms + self.random.random_range(0..2_000);
        let round = start_ms / self.scenario.setup.round_duration_ms + 1;
        let bank = self.random.random_range(0..BANK_COUNT);
        let submission = Submission {
            reachable: side - self.scenario.setup.byzantine,
            retry_timeout: Some(Duration::from_secs(1)),
            ..self.draw_submission(bank, round, TransactionKind::Submission(11))
        };
        self.add_action(start_ms, Action::StartBank(submission));
    }

    pub(super) fn draw_submission(
        &mut self,
        bank: usize,
        round: Round,
        kind: TransactionKind,
    ) -> Submission {
        let (mix, validators) = (self.bank_mix, self.scenario.setup.list_validators());
        let (random, mut submission) = (&mut self.random, Submission::new(bank, round, kind));
        let transports = [
            Transport::LastingStream,
            Transport::LastingStream,
            Transport::NewStream,
            Transport::Http,
        ];
        submission.transport = draw_one(random, &transports);
        submission.upload_delay_ms = draw_one(random, &[0, 0, 0, 0, 0, 0, 100, 1_200]);
        if random.random_bool(mix.restricted_share) {
            submission.reachable = validators.draw_subset(random);
        }
        if random.random_bool(mix.faulty_share) {
            let faults = [
                BankFault::CrashAfterSending,
                BankFault::CrashAfterRequests(random.random_range(0..3 * validators.len() as u64)),
                BankFault::WithholdCertificate,
            ];
            submission.fault = draw_one(random, &faults);
            let max_delay_ms = draw_one(random, &[300, 3_000, 8_000]);
            submission.restart_delay_ms =
                random.random::<bool>().then(|| random.random_range(0..max_delay_ms));
        }
        if random.random_bool(mix.colluding_share) {
            submission.fault = BankFault::Collude;
        }
        submission.retry_timeout = random.random_bool(0.2).then_some(Duration::ZERO);
        submission.knows_only_genesis = round > 2 && random.random_bool(0.3);
        submission
    }
}
