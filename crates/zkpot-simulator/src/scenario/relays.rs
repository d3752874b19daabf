//! The relays of a random scenario, which replace some of its direct uploads, and their faults.

use rand::RngExt;

use super::{Generator, draw_one};
use crate::crypto::PROOF_LENGTH;
use crate::{Action, BankFault, Behavior, Crash, Encoding, HostSet, MessageKind, Submission};

impl Generator {
    /// Lets a share of the banks and processors relay their proofs.
    pub(super) fn add_relays(&mut self) {
        let relayed_share = draw_one(&mut self.random, &[0.3, 1.0, 1.0]);
        let faulty_share = draw_one(&mut self.random, &[0.0, 0.0, 0.1, 0.6]);
        let mut start_times_ms = Vec::new();
        for (time_ms, action) in &mut self.scenario.actions {
            let submission: &mut Submission = match action {
                Action::StartBank(submission) => submission,
                Action::StartBatch(members) if !members.is_empty() => &mut members[0],
                _ => continue,
            };
            if self.random.random_bool(relayed_share) {
                let faulty_encodings = [
                    Encoding::InconsistentPieces,
                    Encoding::WrongLength(1),
                    Encoding::WrongLength(PROOF_LENGTH - 1),
                    Encoding::InvalidPath,
                ];
                let share = if submission.fault == BankFault::Collude { 0.5 } else { faulty_share };
                submission.relay = Some(match self.random.random_bool(share) {
                    true => draw_one(&mut self.random, &faulty_encodings),
                    false => Encoding::Correct,
                });
                start_times_ms.push(*time_ms);
            }
        }
        let setup = &mut self.scenario.setup;
        if !setup.byzantine.is_empty() {
            setup.behaviors.extend(Behavior::ATTACK_RELAYS.iter().filter(|_| self.random.random()));
        }
        if self.random.random_bool(0.15) {
            let hosts = setup.list_validators().draw_subset(&mut self.random);
            let cost_ms = draw_one(&mut self.random, &[5, 100, 400]);
            self.add_action(0, Action::SlowRelays(hosts, cost_ms));
        }
        self.add_relay_faults(&start_times_ms);
    }

    /// Disturbs validators that are not declared healthy, while the pieces of some relays are under way.
    fn add_relay_faults(&mut self, start_times_ms: &[u64]) {
        let healthy = self.scenario.actions.iter().find_map(|(_, action)| match action {
            Action::DeclareHealthy(hosts) => Some(*hosts),
            _ => None,
        });
        let setup = &self.scenario.setup;
        let candidates = setup.list_validators() - healthy.unwrap_or(HostSet::EMPTY);
        let max_delay_ms = 3 * setup.bank_latency_ms.end() + setup.latency_ms.end();
        let share = draw_one(&mut self.random, &[0.0, 0.05, 0.2]);
        for start_ms in start_times_ms {
            if candidates.is_empty() || !self.random.random_bool(share) {
                continue;
            }
            let hosts = candidates.draw_hosts(&mut self.random, 1);
            let duration_ms = self.draw_duration() / 2;
            let action = match self.random.random_range(0..4) {
                0 => Action::Pause(hosts, duration_ms),
                1 => Action::Crash(hosts, Crash::from_downtime(duration_ms)),
                _ => {
                    let rule = self.draw_link_rule(candidates).with_kinds(MessageKind::Piece);
                    Action::DisturbLinks(rule, duration_ms)
                }
            };
            let time_ms = start_ms + self.random.random_range(0..=max_delay_ms);
            self.add_action(time_ms, action);
        }
    }
}
