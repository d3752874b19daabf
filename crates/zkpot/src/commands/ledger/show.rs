//! `zkpot ledger show`: one round's verified record.

use std::fmt;

use anyhow::ensure;
use clap::{Args, value_parser};
use serde::Serialize;
use zkpot_client::{RecordReference, format_time};
use zkpot_ledger::Round;
use zkpot_output::Output;

use crate::arguments::ConfigArgument;
use crate::record_report::RecordReport;
use crate::terminal::{accept_read, warn_if_provisional};

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// The round [default: the latest final round, or with --wait the open round].
    #[arg(long, value_parser = value_parser!(Round).range(1..))]
    round: Option<Round>,
    /// Wait until the round is final.
    #[arg(long)]
    wait: bool,
}

impl Arguments {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let session = self.config.connect_session().await?;
        let reader = session.get_reader();
        let round = match self.round {
            Some(round) => round,
            None if self.wait => session.get_next_round(),
            None => accept_read(reader.fetch_final_round().await?),
        };
        ensure!(round > 0, "no round is final yet; add --wait to wait for the open one");
        if self.wait {
            let deadline_ms = reader.get_configuration(round).timing.get_deadline_ms(round);
            eprintln!("Waiting for round {round}, whose deadline is {}", format_time(deadline_ms));
            reader.wait_for_round(round).await?;
        }
        let final_record = reader.fetch_record_in_parallel(round).await?.into_inner();
        warn_if_provisional(reader);
        let record = RecordReport::new(&*reader.fetch_configuration(round).await?, final_record);
        output.print_report(&Report { record, newest_record: reader.get_newest_record() })
    }
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    record: RecordReport,
    /// The JSON of a final round never changes, so only the text has this.
    #[serde(skip)]
    newest_record: Option<RecordReference>,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.record)?;
        self.newest_record.map_or(Ok(()), |record| writeln!(formatter, "Linked to: {record}"))
    }
}
