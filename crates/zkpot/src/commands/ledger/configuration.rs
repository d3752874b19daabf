//! `zkpot ledger configuration`: the members, rules and benchmark schedule that are in force.

use std::collections::BTreeSet;
use std::fmt;

use clap::Args;
use serde::Serialize;
use zkpot_client::RecordReference;
use zkpot_ledger::{ACTIVATION_DELAY, Configuration, Registrar, Round, ScheduledBenchmark};
use zkpot_output::Output;

use crate::arguments::ConfigArgument;
use crate::configuration_report::ConfigurationReport;
use crate::format::format_benchmark;
use crate::terminal::accept_read;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
}

impl Arguments {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let session = self.config.connect_session().await?;
        let reader = session.get_reader();
        let latest = accept_read(reader.fetch_latest_header().await?);
        let latest = latest.as_ref().map(|latest| &latest.header);
        let round = latest.map_or(0, |latest| latest.round).saturating_add(1);
        reader.follow_members(round - 1).await?;
        let [current, next] = [round, round.saturating_add(1)].map(|r| reader.get_configuration(r));
        let find_benchmark = |round| match latest.and_then(|latest| latest.find_benchmark(round)) {
            Some(benchmark) => benchmark.map(|benchmark| benchmark.scheduled),
            None => reader.get_configuration(round).get_benchmark(round),
        };
        let open_rounds = round..round.saturating_add(ACTIVATION_DELAY);
        let later = next.schedule.iter().filter(|entry| entry.first_round >= open_rounds.end);
        let mut upcoming_benchmarks: Vec<_> =
            open_rounds.clone().filter_map(find_benchmark).chain(later.copied()).collect();
        upcoming_benchmarks.dedup();
        output.print_report(&Report {
            round,
            current: ConfigurationReport::new(&current),
            next_configuration: (next != current).then(|| ConfigurationReport::new(&next)),
            changed_names: (next != current && next.get_hash() == current.get_hash())
                .then(|| list_changed_names(&current, &next)),
            upcoming_benchmarks,
            newest_record: reader.get_newest_record(),
        })
    }
}

fn list_changed_names(current: &Configuration, next: &Configuration) -> Vec<String> {
    let is_changed = |registrar: &&Registrar| {
        current.find_registrar(&registrar.name) != next.find_registrar(&registrar.name)
    };
    let registrars = current.registrars.iter().chain(&next.registrars).filter(is_changed);
    let registrars =
        BTreeSet::from_iter(registrars.map(|entry| format!("registrar {:?}", entry.name)));
    let banks = next.compute_members_delta(current).banks.into_iter();
    registrars.into_iter().chain(banks.map(|entry| format!("{:?}", entry.bank.name))).collect()
}

#[derive(Serialize)]
struct Report<'a> {
    /// The first round that is not final.
    round: Round,
    #[serde(flatten)]
    current: ConfigurationReport<'a>,
    /// That of the following round, if a recorded change takes effect then.
    next_configuration: Option<ConfigurationReport<'a>>,
    /// The registrars and banks that differ in that round, unless any rule does too.
    #[serde(skip)]
    changed_names: Option<Vec<String>>,
    /// The benchmarks of `round` and later rounds.
    upcoming_benchmarks: Vec<ScheduledBenchmark>,
    newest_record: Option<RecordReference>,
}

impl fmt::Display for Report<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "The configuration of round {}:\n\n{}", self.round, self.current)?;
        if let Some(changed_names) = &self.changed_names {
            let names = changed_names.join(", ");
            writeln!(
                formatter,
                "Recorded edits change these members in the next round: {names}\n"
            )?;
        } else if let Some(next) = &self.next_configuration {
            writeln!(formatter, "A recorded change replaces it in the next round with:\n\n{next}")?;
        }
        for benchmark in &self.upcoming_benchmarks {
            let label = if benchmark.first_round <= self.round { "In force:" } else { "Upcoming:" };
            writeln!(formatter, "{label}   {}", format_benchmark(benchmark))?;
        }
        self.newest_record.map_or(Ok(()), |record| writeln!(formatter, "Linked to:  {record}"))
    }
}
