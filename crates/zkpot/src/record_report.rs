//! One round's record, as `ledger show` and the explorer present it.

use std::fmt;

use serde::Serialize;
use zkpot_bank::{SubmissionRow, build_leaderboard};
use zkpot_client::format_time;
use zkpot_ledger::{
    AnnouncedHoldout, Commitment, Configuration, Entry, FinalRecord, Outcome, RecordHash,
    RecordHeader, TransactionId,
};

use crate::edit_report::EditReport;
use crate::format::{format_benchmark, format_table};

#[derive(Serialize)]
pub struct RecordReport {
    record_hash: RecordHash,
    #[serde(flatten)]
    header: RecordHeader,
    deadline: String,
    signature_count: usize,
    /// The submissions, best first.
    entries: Vec<SubmissionRow>,
    registrations: Vec<RegistrationRow>,
    #[serde(flatten)]
    pub edits: EditReport,
}

#[derive(Serialize)]
struct RegistrationRow {
    submission_id: TransactionId,
    bank: String,
    commitment: Commitment,
    is_current: bool,
}

impl RecordReport {
    pub fn new(
        configuration: &Configuration,
        FinalRecord { record, certificate }: FinalRecord,
    ) -> Self {
        let build_registration = |Entry { header, outcome }: &Entry| {
            let (bank, is_current) = match *outcome {
                Outcome::Registered { bank, is_current } => (bank, is_current),
                Outcome::Frozen { bank } => (bank, false),
                _ => return None,
            };
            Some(RegistrationRow {
                commitment: header.body.get_registration()?.commitment,
                submission_id: header.compute_id(),
                bank: configuration.banks[bank as usize].name.clone(),
                is_current,
            })
        };
        let entries = build_leaderboard(configuration, &record);
        let registrations = record.entries.iter().filter_map(build_registration).collect();
        let edits = EditReport::new(configuration, &record.header, &record.entries);
        Self {
            record_hash: certificate.claim.record_hash,
            deadline: format_time(configuration.timing.get_deadline_ms(record.header.round)),
            header: record.header,
            signature_count: certificate.signatures.len(),
            entries,
            registrations,
            edits,
        }
    }
}

impl fmt::Display for RecordReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let RecordHeader { round, benchmark, reward_pool, unallocated, .. } = &self.header;
        writeln!(formatter, "Round:     {round}, with the deadline {}", self.deadline)?;
        writeln!(
            formatter,
            "Record:    {}, signed by {} validators",
            self.record_hash, self.signature_count
        )?;
        let benchmark = benchmark.as_ref().map_or("none".to_owned(), format_benchmark);
        writeln!(formatter, "Benchmark: {benchmark}")?;
        let (paid, submission_count) = (reward_pool - unallocated, self.entries.len());
        writeln!(
            formatter,
            "Rewards:   {paid} of {reward_pool}, for {submission_count} submissions"
        )?;
        let rows = self.entries.iter().map(|row| {
            let [ranking_score, precision, recall] = row.score.format_values();
            [
                row.rank.map_or(if row.is_frozen { "frozen" } else { "-" }.to_owned(), |rank| {
                    rank.to_string()
                }),
                row.bank.clone(),
                ranking_score,
                precision,
                recall,
                row.reward.to_string(),
                format!("{:.16}", row.submission_id),
            ]
        });
        if !self.entries.is_empty() {
            let header = [
                "Rank",
                "Bank",
                self.header.metric.get_label(),
                "Precision",
                "Recall",
                "Reward",
                "Submission",
            ];
            writeln!(formatter, "\n{}\n", format_table(header, rows))?;
        }
        for row in self.registrations.iter().filter(|row| row.is_current) {
            writeln!(formatter, "{} registered commitment {}", row.bank, row.commitment)?;
        }
        let holdouts = self.header.upcoming.iter().flat_map(|upcoming| &upcoming.holdouts.0);
        for AnnouncedHoldout { digest, cutoff_round, first_round, .. } in holdouts {
            let status = first_round
                .map_or("unreleased".to_owned(), |first| format!("used from round {first}"));
            writeln!(formatter, "Holdout {digest:.16}: cut-off round {cutoff_round}, {status}")?;
        }
        for withdrawal in self.header.get_withdrawals() {
            writeln!(formatter, "Holdout {:.16}: withdrawn", withdrawal.digest)?;
        }
        self.edits.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use zkpot_ledger::testing::TestConsortium;
    use zkpot_ledger::{Committee, Ed25519, LedgerState, Metric};

    use super::RecordReport;

    #[test]
    fn shows_the_score_that_ranked_the_round() {
        let mut consortium = TestConsortium::new(1, 1, 1);
        consortium.settings.reward_rule.metric = Metric::BalancedAccuracy;
        let (genesis, transaction) =
            (consortium.build_genesis(), consortium.sign_submission(0, 1, 50, Default::default()));
        let state = LedgerState::from_genesis(genesis.clone());
        let (record, _) = state.build_record([transaction.get_header()]).unwrap();
        let committee = Committee::new(1, genesis.clone(), &Ed25519);
        let report = RecordReport::new(&genesis, consortium.finalize_record(&committee, record));
        let text = report.to_string();
        assert!(text.contains("Balanced accuracy") && text.contains("75.000%"), "{text}");
        assert!(text.contains("100.0%") && text.contains("50.0%"), "{text}");
        let entry = &serde_json::to_value(&report).unwrap()["entries"][0];
        assert_eq!((&entry["ranking_score"], &entry["accuracy"]), (&0.75.into(), &0.95.into()));
    }
}
