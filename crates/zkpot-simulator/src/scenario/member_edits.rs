//! The members' edits of a random scenario, and the proposals that replace its changes.

use rand::RngExt;

use super::Generator;
use crate::consortium::BANK_COUNT;
use crate::{Action, MemberEdit, TransactionKind};

impl Generator {
    /// Adds up to three members' edits to each round. Most changes become a proposal and its last
    /// approvals, which also confirm it.
    pub(super) fn add_member_edits(&mut self) {
        self.scenario.setup.has_registrar = true;
        let mut approvals = Vec::new();
        for (_, action) in &mut self.scenario.actions {
            if let Action::StartBank(submission) = action
                && let TransactionKind::Change(edits) = submission.kind.clone()
                && self.random.random_bool(0.8)
            {
                submission.kind = TransactionKind::MemberEdit(MemberEdit::Propose(edits.clone()));
                let round = submission.round + self.random.random_range(0..=1);
                let create_approval = |index| (round, MemberEdit::Approve(edits.clone(), index));
                approvals.extend((0..=self.fault_limit + 1).map(create_approval));
            }
        }
        let mut edits = approvals;
        for round in 1..=self.round_count {
            for _ in 0..self.random.random_range(0..=3) {
                let edit = match self.random.random_range(0..6) {
                    0 => MemberEdit::ReplaceAllKeys,
                    1 | 2 => MemberEdit::ReplaceStolenKey,
                    _ => MemberEdit::AddBank(
                        self.random.random_range(0..2 * self.round_count as usize),
                    ),
                };
                edits.push((round, edit));
            }
        }
        for (round, edit) in edits {
            let (time_ms, bank) =
                (self.draw_request_time(round), self.random.random_range(0..BANK_COUNT));
            self.add_request(time_ms, bank, round, TransactionKind::MemberEdit(edit));
        }
    }
}
