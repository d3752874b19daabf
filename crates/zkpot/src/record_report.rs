//! One round's record, as `ledger show` and the explorer present it.

use std::fmt;

use serde::Serialize;
use zkpot_bank::{SubmissionRow, build_leaderboard};
use zkpot_client::format_time;
use zkpot_ledger::{
    AdvanceRegistration, AnnouncedHoldout, BankId, Body, ChangeResult, Commitment, Configuration,
    Digest, Ed25519, Edit, Entry, FinalRecord, Outcome, RecordHash, RecordHeader, SignatureScheme,
    TransactionId,
};

use crate::format::{describe_edit, format_benchmark, format_table};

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
    changes: Vec<ChangeRow>,
}

#[derive(Serialize)]
struct RegistrationRow {
    submission_id: TransactionId,
    bank: String,
    commitment: Commitment,
    is_current: bool,
}

#[derive(Serialize)]
struct ChangeRow {
    submission_id: TransactionId,
    change_hash: Digest,
    result: ChangeResult,
    edits: Vec<Edit>,
    /// The validators whose operators approved it.
    approvers: Vec<String>,
}

impl RecordReport {
    pub fn new(
        configuration: &Configuration,
        FinalRecord { record, certificate }: FinalRecord,
    ) -> Self {
        let get_name = |id: BankId| configuration.banks[id as usize].name.clone();
        let entries = build_leaderboard(configuration, &record);
        let (mut registrations, mut changes) = (Vec::new(), Vec::new());
        for Entry { header, outcome } in record.entries {
            let submission_id = header.compute_id();
            match (header.body, outcome) {
                (
                    Body::Registration(body)
                    | Body::AdvanceRegistration(AdvanceRegistration { registration: body, .. }),
                    Outcome::Registered { bank, is_current },
                ) => {
                    let (bank, commitment) = (get_name(bank), body.commitment);
                    registrations.push(RegistrationRow {
                        submission_id,
                        bank,
                        commitment,
                        is_current,
                    });
                }
                (Body::Change(body), Outcome::Change(result)) => {
                    let change_hash = body.change.compute_hash();
                    let has_approved = |key| {
                        let mut approvals = body.approvals.iter();
                        approvals.find(|approval| approval.operator_key == key).is_some_and(
                            |approval| Ed25519.is_valid(&change_hash, &key, &approval.signature),
                        )
                    };
                    let approvers = (configuration.validators.iter())
                        .filter(|validator| has_approved(validator.operator_key))
                        .map(|validator| validator.name.clone())
                        .collect();
                    let edits = body.change.edits.into();
                    changes.push(ChangeRow {
                        submission_id,
                        change_hash,
                        result,
                        edits,
                        approvers,
                    });
                }
                // The header lists the resulting holdouts, and `entries` the submissions.
                (_, Outcome::Curated { .. } | Outcome::Scored { .. }) => {}
                (_, Outcome::Edited { .. } | Outcome::Proposal(_) | Outcome::Frozen { .. }) => {}
                _ => unreachable!("a quorum recomputed the record, so each outcome fits its body"),
            }
        }
        Self {
            record_hash: certificate.claim.record_hash,
            deadline: format_time(configuration.timing.get_deadline_ms(record.header.round)),
            header: record.header,
            signature_count: certificate.signatures.len(),
            entries,
            registrations,
            changes,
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
        for ChangeRow { change_hash, result, edits, approvers, .. } in &self.changes {
            writeln!(formatter, "Change {change_hash}: {result:?}")?;
            for (number, edit) in (1..).zip(edits) {
                writeln!(formatter, "  {number}. {}", describe_edit(edit))?;
            }
            writeln!(formatter, "  Approved by the operators of {}", approvers.join(", "))?;
        }
        Ok(())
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
