//! One round's timeline, as the page presents it.

use anyhow::ensure;
use serde::Serialize;
use zkpot_client::{LedgerReader, get_time_ms};
use zkpot_ledger::Round;

use crate::health::STALL_THRESHOLD_MS;
use crate::timelines::{TimelineReport, describe_cause, fetch_round_report};

#[derive(Serialize)]
pub struct Timeline {
    #[serde(flatten)]
    report: TimelineReport,
    /// Whether the report delay exceeds that after which `status` calls a round delayed.
    is_late: bool,
    /// The text of each of the report's `causes`.
    cause_descriptions: Vec<String>,
}

impl Timeline {
    /// `round` need not be final, but its deadline must have passed.
    pub async fn fetch(reader: &LedgerReader, round: Round) -> anyhow::Result<Self> {
        let open_round = reader.get_chain().get_newest().timing.get_round_at(get_time_ms());
        ensure!(
            (1..open_round).contains(&round) || (round > 0 && reader.is_known_final(round)),
            "round {round} has no timeline before its deadline"
        );
        let report = fetch_round_report(reader, round).await?;
        let delay_ms = report.round.report_delay_ms.map(u64::from);
        Ok(Self {
            is_late: delay_ms.is_some_and(|delay_ms| delay_ms > STALL_THRESHOLD_MS),
            cause_descriptions: report.round.causes.iter().map(describe_cause).collect(),
            report,
        })
    }
}
