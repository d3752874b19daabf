//! The faults of a random scenario.

use enumset::{EnumSet, EnumSetType};
use rand::RngExt;
use rand::seq::IteratorRandom;
use zkpot_ledger::Round;

use super::{Generator, MIN_REPLAY_ROUND_COUNT, draw_one};
use crate::monitor::MAX_TRANSIENT_JUMP_MS;
use crate::{
    Action, BankFault, Behavior, Crash, CrashTrigger, DiskFault, FOREVER_MS, HostSet, LinkFault,
    LinkRule, MessageKind, Setup, Submission, TransactionKind,
};

/// The largest offset of a clock without a fault.
pub(crate) const MAX_CLOCK_ERROR_MS: i64 = 100;
const HOUR_MS: i64 = 3_600_000;

#[derive(Debug, EnumSetType)]
enum FaultKind {
    Partition,
    OneWayCut,
    NoisyLinks,
    SelectiveFault,
    UnstableBankLinks,
    Crash,
    DiskLoss,
    Pause,
    SlowDisk,
    VerifierFailure,
    ClockJump,
    TransientClockJump,
}

impl Generator {
    pub(super) fn add_faults(&mut self) {
        let setup = &self.scenario.setup;
        let (validators, correct) = (setup.list_validators(), setup.list_correct_validators());
        let spare_count = self.fault_limit - setup.byzantine.len();
        let minority = setup.byzantine | correct.draw_hosts(&mut self.random, spare_count);
        // Two clocks of a healthy quorum may differ by nearly `max_clock_skew`.
        let max_error_ms =
            draw_one(&mut self.random, &[MAX_CLOCK_ERROR_MS, MAX_CLOCK_ERROR_MS, 800]);
        for host in validators.iter() {
            let offset_ms = self.random.random_range(-max_error_ms..=max_error_ms);
            self.add_action(0, Action::SetClocks(HostSet::of([host]), offset_ms));
        }
        let byzantine = self.scenario.setup.byzantine;
        self.scenario.stopped =
            draw_one(&mut self.random, &[HostSet::EMPTY, minority, minority - byzantine]);
        let is_spared = self.has_spike() && self.random.random_bool(0.7);
        match if is_spared { 0 } else { self.random.random_range(0..10) } {
            0 | 1 => {
                self.add_action(0, Action::DeclareHealthy(validators - minority));
                self.add_random_faults(minority, minority);
            }
            _ if self.scenario.setup.parameters.max_replay_round_count
                == MIN_REPLAY_ROUND_COUNT
                && self.round_count > 4 =>
            {
                self.add_long_absences();
                self.add_random_faults(validators, minority);
            }
            2 => self.add_rotating_quorum(),
            3 | 4 => self.add_contested_agreement(),
            5 => self.add_action(0, Action::DeclareHealthy(correct)),
            6 => self.add_split(),
            _ => self.add_random_faults(validators, minority),
        }
        if self.has_behavior(Behavior::RunTwins) {
            for index in 0..4 {
                let time_ms = if index == 0 { 0 } else { self.draw_fault_time() };
                let hosts = correct.draw_subset(&mut self.random);
                self.add_action(time_ms, Action::AssignTwinPeers(hosts));
            }
        }
    }

    /// Keeps exactly a quorum live, and changes its members every few seconds.
    fn add_rotating_quorum(&mut self) {
        let validators = self.scenario.setup.list_validators();
        let max_period_ms = draw_one(&mut self.random, &[500, 3_000, 10_000]);
        let mut time_ms = self.random.random_range(0..3_000);
        while time_ms < self.scenario.end_time_ms {
            let period_ms = self.random.random_range(100..=max_period_ms);
            let hosts = validators.draw_hosts(&mut self.random, self.fault_limit);
            let action = match self.random.random_range(0..3) {
                0 => Action::Isolate(hosts, period_ms),
                1 => Action::Pause(hosts, period_ms),
                _ => Action::Crash(
                    hosts,
                    Crash::from_downtime(period_ms).with_disk_fault(self.draw_disk_fault()),
                ),
            };
            self.add_action(time_ms, action);
            time_ms += period_ms;
        }
    }

    /// Lets validators fall so far behind that they start from a state, amid other faults.
    fn add_long_absences(&mut self) {
        let Setup { round_duration_ms, .. } = self.scenario.setup;
        let validators = self.scenario.setup.list_correct_validators();
        let mut time_ms = self.random.random_range(0..2 * round_duration_ms);
        while time_ms < self.scenario.end_time_ms {
            let hosts = validators.draw_hosts(&mut self.random, self.fault_limit);
            let duration_ms =
                self.random.random_range(3 * round_duration_ms..5 * round_duration_ms);
            let action = match self.random.random_range(0..3) {
                0 => Action::Isolate(hosts, duration_ms),
                1 => Action::Pause(hosts, duration_ms),
                _ => Action::Crash(
                    hosts,
                    Crash::from_downtime(duration_ms).with_disk_fault(self.draw_disk_fault()),
                ),
            };
            self.add_action(time_ms, action);
            time_ms += duration_ms;
            // Only the liars offer a state at first, so they are asked for it.
            if self.has_behavior(Behavior::LieInCatchUp) {
                let rule = LinkRule::cut_links(validators, hosts)
                    .with_kinds(MessageKind::State | MessageKind::History);
                self.add_action(time_ms, Action::DisturbLinks(rule, 2_000));
            }
            let kinds = self.draw_kinds(MessageKind::State | MessageKind::History);
            let (rule, fault_ms) =
                (self.draw_link_rule(validators).with_kinds(kinds), self.draw_duration());
            self.add_action(time_ms, Action::DisturbLinks(rule, fault_ms));
            let disk_fault = self.draw_disk_fault();
            let crash = self.draw_crash(hosts, disk_fault);
            self.add_action(time_ms, crash);
        }
    }

    /// Partitions the validators once, with banks on each side besides those that reach both.
    fn add_split(&mut self) {
        let validators = self.scenario.setup.list_validators();
        let side = self.draw_targets(validators);
        let time_ms = self.random.random_range(0..self.scenario.end_time_ms - 5_000);
        let max_duration_ms = draw_one(&mut self.random, &[12_000, 12_000, 30_000]);
        let duration_ms = self.random.random_range(2_000..max_duration_ms);
        self.scenario.end_time_ms = self.scenario.end_time_ms.max(time_ms + duration_ms);
        self.add_action(time_ms, Action::Isolate(side, duration_ms));
        self.add_minority_submission(side, time_ms);
        self.add_minority_submission(validators - side, time_ms);
    }

    /// Splits the manifests, and then loses and delays ballots for many views.
    fn add_contested_agreement(&mut self) {
        let validators = self.scenario.setup.list_validators();
        self.scenario.end_time_ms += self.get_settlement_interval_ms();
        for round in 1..=self.round_count {
            let sealing_ms = self.get_deadline_ms(round) + self.get_settlement_interval_ms();
            for bank in 0..2 {
                self.add_private_admission(bank, round);
            }
            let silenced = draw_one(
                &mut self.random,
                &[
                    MessageKind::Notarize | MessageKind::Notarization,
                    MessageKind::Finalize | MessageKind::FinalityCertificate,
                ],
            );
            let recipients = validators
                - validators.draw_hosts(&mut self.random, 1).draw_subset(&mut self.random);
            let rule = LinkRule::cut_links(HostSet::ALL, recipients).with_kinds(silenced);
            let duration_ms = self.draw_duration();
            self.add_action(sealing_ms - 200, Action::DisturbLinks(rule, duration_ms));
            for _ in 0..self.random.random_range(1..=8) {
                let kinds = self.draw_kinds(MessageKind::AGREEMENT | MessageKind::Manifest);
                let rule = self.draw_link_rule(validators).with_kinds(kinds);
                let rule = draw_one(
                    &mut self.random,
                    &[rule, rule, rule.with_fault(LinkFault::UnreportedCut)],
                );
                let time_ms =
                    sealing_ms - 200 + self.random.random_range(0..2) * self.draw_duration();
                let duration_ms = self.random.random_range(500..8_000);
                self.add_action(time_ms, Action::DisturbLinks(rule, duration_ms));
            }
            for _ in 0..self.random.random_range(0..=3) {
                let (time_ms, disk_fault) =
                    (sealing_ms + self.draw_duration(), self.draw_disk_fault());
                let action = self.draw_crash(validators, disk_fault);
                self.add_action(time_ms, action);
            }
        }
    }

    /// Lets one validator admit a transaction that no other manifest lists, and delays its manifest,
    /// so that proposals differ.
    fn add_private_admission(&mut self, bank: usize, round: Round) {
        let holders = self.scenario.setup.list_validators().draw_hosts(&mut self.random, 1);
        let time_ms = self.get_deadline_ms(round) - 700;
        let rule = LinkRule::cut_links(holders, HostSet::ALL);
        let hidden_kinds = MessageKind::RoundData;
        let duration_ms = self.get_settlement_interval_ms() + self.random.random_range(500..3_000);
        self.add_action(time_ms, Action::DisturbLinks(rule.with_kinds(hidden_kinds), duration_ms));
        let rule = LinkRule {
            recipients: self.draw_targets(self.scenario.setup.list_validators()),
            ..rule
        };
        let duration_ms = self.draw_duration();
        self.add_action(
            time_ms,
            Action::DisturbLinks(rule.with_kinds(MessageKind::Manifest), duration_ms),
        );
        for holder in holders.iter() {
            let fault = BankFault::ShowCertificateOnlyTo(holder, time_ms);
            let submission = Submission::new(bank, round, TransactionKind::Submission(10));
            // The votes of the other validators expire before the deadline.
            self.add_action(time_ms - 5_500, Action::StartBank(Submission { fault, ..submission }));
        }
    }

    /// Adds faults of `targets` and their links. Only `minority` may have clocks that stay far off,
    /// because more could close hundreds of future rounds.
    fn add_random_faults(&mut self, targets: HostSet, minority: HostSet) {
        let kinds: EnumSet<FaultKind> =
            EnumSet::<FaultKind>::all().iter().filter(|_| self.random.random()).collect();
        let max_count = self.round_count * draw_one(&mut self.random, &[2, 5, 12]);
        for _ in 0..self.random.random_range(0..=max_count) {
            let Some(kind) = kinds.iter().choose(&mut self.random) else { return };
            let (time_ms, magnitude_ms) = (self.draw_fault_time(), self.draw_duration());
            let is_lasting = self.random.random_bool(if targets == minority { 0.4 } else { 0.03 });
            let duration_ms = if is_lasting { FOREVER_MS } else { magnitude_ms };
            let hosts = self.draw_targets(targets);
            let action = match kind {
                FaultKind::Partition => Action::Isolate(hosts, duration_ms),
                FaultKind::UnstableBankLinks => Action::DisturbBankLinks(hosts),
                FaultKind::OneWayCut => Action::DisturbLinks(
                    self.draw_link_rule(targets).with_fault(LinkFault::Cut),
                    duration_ms,
                ),
                FaultKind::NoisyLinks => {
                    Action::DisturbLinks(self.draw_link_rule(targets), duration_ms)
                }
                FaultKind::SelectiveFault => {
                    let kinds = self.draw_kinds(MessageKind::CONSENSUS);
                    Action::DisturbLinks(
                        self.draw_link_rule(targets).with_kinds(kinds),
                        duration_ms,
                    )
                }
                FaultKind::Crash => self.draw_crash(targets, DiskFault::None),
                FaultKind::DiskLoss => {
                    let snapshot_time_ms = time_ms.saturating_sub(self.draw_duration());
                    self.add_action(snapshot_time_ms, Action::SnapshotDisks(targets));
                    let disk_fault = draw_one(
                        &mut self.random,
                        &[DiskFault::Wipe, DiskFault::RollBack, DiskFault::RestoreFiles],
                    );
                    self.draw_crash(targets, disk_fault)
                }
                FaultKind::Pause => Action::Pause(hosts, duration_ms),
                FaultKind::VerifierFailure => Action::FailVerifiers(hosts, true),
                FaultKind::SlowDisk => {
                    Action::SlowDisks(hosts, magnitude_ms / draw_one(&mut self.random, &[1, 8]))
                }
                FaultKind::TransientClockJump => {
                    // Adjacent jumps would add up to a lasting one.
                    let time_ms = time_ms - time_ms % MAX_TRANSIENT_JUMP_MS;
                    let end_ms = time_ms + magnitude_ms % (MAX_TRANSIENT_JUMP_MS - 1_000);
                    let offset_ms = draw_one(&mut self.random, &[30_000, HOUR_MS]);
                    self.add_action(time_ms, Action::SetClocks(hosts, offset_ms));
                    self.add_action(end_ms, Action::SetClocks(hosts, 0));
                    continue;
                }
                FaultKind::ClockJump if self.random.random_bool(0.3) => Action::SetClocks(
                    hosts & minority,
                    draw_one(&mut self.random, &[-HOUR_MS, HOUR_MS]),
                ),
                FaultKind::ClockJump => Action::SetClocks(
                    hosts,
                    magnitude_ms as i64 * draw_one(&mut self.random, &[-1, 1]),
                ),
            };
            self.add_action(time_ms, action);
        }
    }

    /// Draws a rule for links that have at least one end in `targets`.
    pub(super) fn draw_link_rule(&mut self, targets: HostSet) -> LinkRule {
        let near_ends = self.draw_targets(targets);
        let subset = self.scenario.setup.list_validators().draw_subset(&mut self.random);
        let far_ends = draw_one(&mut self.random, &[subset, HostSet::ALL]);
        let (senders, recipients) =
            draw_one(&mut self.random, &[(near_ends, far_ends), (far_ends, near_ends)]);
        let fault = match self.random.random_range(0..8) {
            0..3 => LinkFault::Cut,
            3 | 4 => LinkFault::Loss(self.random.random_range(5..90)),
            5 => LinkFault::Delay(self.draw_duration() / 3),
            6 => LinkFault::Reorder(self.draw_duration() / 3),
            _ => LinkFault::Duplicate,
        };
        LinkRule::cut_links(senders, recipients).with_fault(fault)
    }

    fn draw_crash(&mut self, targets: HostSet, disk_fault: DiskFault) -> Action {
        let kinds = self.draw_kinds(MessageKind::CONSENSUS - MessageKind::Heartbeat);
        let trigger = match self.random.random_range(0..5) {
            0 => CrashTrigger::Immediate,
            1 => CrashTrigger::AfterSend(kinds),
            2 => CrashTrigger::DuringWrite(self.random.random_range(0..6)),
            _ => CrashTrigger::DuringSend(kinds),
        };
        let crash = Crash { trigger, disk_fault, downtime_ms: self.draw_duration() };
        Action::Crash(self.draw_targets(targets), crash)
    }

    fn draw_disk_fault(&mut self) -> DiskFault {
        draw_one(&mut self.random, &[DiskFault::None, DiskFault::None, DiskFault::Wipe])
    }

    fn draw_kinds(&mut self, choices: EnumSet<MessageKind>) -> EnumSet<MessageKind> {
        let share = draw_one(&mut self.random, &[0.2, 0.5]);
        choices.iter().filter(|_| self.random.random_bool(share)).collect()
    }

    /// Draws one host, f hosts or any number.
    fn draw_targets(&mut self, targets: HostSet) -> HostSet {
        let any_count = self.random.random_range(0..=targets.len());
        let count = draw_one(&mut self.random, &[1, self.fault_limit, any_count.max(1)]);
        targets.draw_hosts(&mut self.random, count)
    }

    fn draw_fault_time(&mut self) -> u64 {
        let round = self.random.random_range(1..=self.round_count);
        let deadline_ms = self.get_deadline_ms(round);
        let times = [
            0..self.scenario.end_time_ms,
            deadline_ms - 2_500..deadline_ms,
            deadline_ms - 150..deadline_ms + 300,
            deadline_ms..deadline_ms + 4_000,
        ];
        let times = draw_one(&mut self.random, &times);
        self.random.random_range(times)
    }
}
