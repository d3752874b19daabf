//! The batches of a random scenario, which replace some of its lone requests.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::seq::SliceRandom;

use super::{Generator, draw_one};
use crate::consortium::BANK_COUNT;
use crate::{Action, BankFault, Submission, TransactionKind};

impl Generator {
    /// Groups a share of each round's requests into batches. Each starts when its first member would have.
    pub(super) fn add_processors(&mut self) {
        let hosted_share = draw_one(&mut self.random, &[0.0, 0.0, 0.5, 1.0]);
        let mut requests_by_round = BTreeMap::<_, Vec<_>>::new();
        for (time_ms, action) in std::mem::take(&mut self.scenario.actions) {
            match action {
                Action::StartBank(submission)
                    if !matches!(submission.fault, BankFault::ShowCertificateOnlyTo(..))
                        && self.random.random_bool(hosted_share) =>
                {
                    requests_by_round
                        .entry(submission.round)
                        .or_default()
                        .push((time_ms, submission));
                }
                action => self.add_action(time_ms, action),
            }
        }
        for mut requests in requests_by_round.into_values() {
            requests.shuffle(&mut self.random);
            for group in requests.chunks(draw_one(&mut self.random, &[2, 3, 5, 12])) {
                let members = group.iter().map(|(_, submission)| submission.clone());
                self.add_batch(group[0].0, members.collect());
            }
        }
    }

    fn add_batch(&mut self, time_ms: u64, mut members: Vec<Submission>) {
        let (round, bank) = (members[0].round, self.random.random_range(0..BANK_COUNT));
        if self.random.random_ratio(1, 20) {
            let limit = self.scenario.setup.parameters.max_transactions_per_sender as u32;
            let kinds = (40..=40 + limit).map(TransactionKind::Submission);
            members.extend(kinds.map(|kind| Submission::new(bank, round, kind)));
        }
        for member in &mut members {
            let max_delay_ms = draw_one(&mut self.random, &[50, 500, 3_000]);
            let is_cancelled = self.random.random_ratio(1, 20);
            member.cancel_delay_ms =
                is_cancelled.then(|| self.random.random_range(0..max_delay_ms));
        }
        self.add_action(time_ms, Action::StartBatch(members.clone()));
        // A second processor sends some of the members, and a new one.
        if self.random.random_bool(0.25) {
            members.retain(|_| self.random.random());
            let kind = TransactionKind::Submission(self.random.random_range(0..6));
            members.insert(0, self.draw_submission(bank, round, kind));
            let time_ms = time_ms + self.draw_duration() / draw_one(&mut self.random, &[2, 20]);
            self.add_batch(time_ms, members);
        }
    }
}
