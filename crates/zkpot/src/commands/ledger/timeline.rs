//! `zkpot ledger timeline`: where one round's time went, or the service levels of a range of rounds.

use anyhow::ensure;
use clap::{Args, value_parser};
use zkpot_api::STORED_TIMELINE_COUNT;
use zkpot_client::{Session, format_time, get_time_ms};
use zkpot_ledger::Round;
use zkpot_output::Output;
use zkpot_timeline::RangeSummary;

use crate::arguments::{ConfigArgument, RangeArguments};
use crate::terminal::accept_read;
use crate::timelines::{RangeOutput, TimelineCollector, fetch_round_report};

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// The round, whose deadline must have passed [default: the latest final round].
    #[arg(long, value_parser = value_parser!(Round).range(1..), conflicts_with = "RangeArguments")]
    round: Option<Round>,
    #[command(flatten)]
    range: RangeArguments,
}

impl Arguments {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let session = self.config.connect_session().await?;
        if self.range.has_bound() {
            return output.print_report(&summarize_range(&session, &self.range).await?);
        }
        let reader = session.get_reader();
        let round = match self.round {
            Some(round) => round,
            None => accept_read(reader.fetch_final_round().await?),
        };
        ensure!(round > 0, "no round is final yet; give the --round whose deadline has passed");
        let timing = reader.get_chain().get_newest().timing;
        let open_round = timing.get_round_at(get_time_ms());
        ensure!(
            round < open_round || reader.is_known_final(round),
            "round {round} has no timeline before its deadline; round {} is open until {}",
            open_round.max(1),
            format_time(timing.get_deadline_ms(open_round.max(1)))
        );
        let report = fetch_round_report(reader, round).await?;
        if let Some((name, error)) = report.missing_timelines.first_key_value() {
            ensure!(
                report.round.timeline_count > 0,
                "no validator supplied a timeline of round {round}; {name}: {error}"
            );
        }
        output.print_report(&report)
    }
}

async fn summarize_range(session: &Session, range: &RangeArguments) -> anyhow::Result<RangeOutput> {
    let (first_round, last_round) = range.resolve_range(session).await?.into_inner();
    let (reader, mut summary) = (session.get_reader(), RangeSummary::default());
    let first_stored_round =
        (reader.fetch_final_round().await?.value + 1).saturating_sub(STORED_TIMELINE_COUNT);
    let rounds = first_round.max(first_stored_round)..=last_round;
    (TimelineCollector::new(reader))
        .visit_rounds(rounds, |timelines| summary.add_report(&timelines.build_report()))
        .await?;
    let report = summary.into_report();
    ensure!(
        report.round_count > 0,
        "fewer than 2f + 1 validators supplied a timeline of any of rounds {first_round} to \
         {last_round}; each keeps the last {STORED_TIMELINE_COUNT} rounds in which it was running"
    );
    Ok(RangeOutput { first_round, last_round, report })
}
