//! `zkpot genesis`: creates, restores and shows a consortium's first configuration.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::{Args, Subcommand};
use zkpot_audit::Source;
use zkpot_client::prepare_output_path;
use zkpot_files::{FileFormat, IfExists};
use zkpot_governance::{create_genesis, restore_genesis};
use zkpot_ledger::{Configuration, ScheduledBenchmark};
use zkpot_output::Output;

use crate::arguments::{AuditArguments, ConfigArgument};
use crate::configuration_report::ConfigurationReport;
use crate::runtime::block_on;
use crate::terminal::{track_rounds, warn_if_unlogged};

#[derive(Subcommand)]
pub enum Arguments {
    /// Create a genesis from a TOML file of public keys, addresses and rules.
    Create {
        /// The description; see docs/governance.md.
        description: PathBuf,
        /// The genesis file to create.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Create the genesis of a new chain that carries the balances and members of an audited export.
    Restore(Box<RestoreArguments>),
    /// Show a genesis or a checkpoint, with the hash that all members compare.
    Show {
        /// The genesis or checkpoint.
        file: PathBuf,
    },
}

#[derive(Args)]
#[command(mut_arg("export", |argument| argument.required(true)))]
pub struct RestoreArguments {
    #[command(flatten)]
    config: ConfigArgument,
    #[command(flatten)]
    audit: AuditArguments,
    /// When round 1 of the new chain opens, such as 2030-01-31T09:00:00Z.
    #[arg(long, value_name = "TIME")]
    start_time: jiff::Timestamp,
    /// Edits of the members or the schedule, in the format of `change propose`.
    #[arg(long, value_name = "FILE")]
    change: Option<PathBuf>,
    /// The genesis file to create.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

impl RestoreArguments {
    fn restore_genesis(self) -> anyhow::Result<Configuration> {
        prepare_output_path(&self.output)?;
        let session = self.config.open_session()?;
        let mut used_digests = BTreeSet::new();
        let (state, source) = block_on(async {
            let audit = self.audit.prepare_audit(&session).await?;
            let (report_progress, source) = (track_rounds(&audit.rounds), audit.source.clone());
            let replay = audit.replay_ledger(|summary, configuration, record| {
                let benchmarks = configuration.schedule.iter().chain(&record.header.benchmark);
                used_digests.extend(benchmarks.map(|entry| entry.digest));
                report_progress(summary.last_round);
            });
            let (summary, state) =
                replay.await.context("the audit did not pass, so nothing was written")?;
            warn_if_unlogged(&summary);
            Ok((state, source))
        })?;
        let genesis =
            restore_genesis(&state, used_digests, self.start_time, self.change.as_deref())?;
        genesis.check_rules_supported()?;
        genesis.write_file(&self.output, IfExists::Fail)?;
        let is_carried = |digest| {
            state
                .get_newest_configuration()
                .schedule
                .iter()
                .chain(&state.get_configuration().schedule)
                .any(|entry| entry.digest == digest)
        };
        for ScheduledBenchmark { first_round, digest, .. } in genesis.schedule.iter().copied() {
            if let Source::Export(export) = &source
                && is_carried(digest)
                && !export.get_benchmark_path(digest).exists()
            {
                eprintln!(
                    "warning: the export lacks benchmark {digest}, which the new chain needs from \
                     round {first_round}; release it from another copy"
                );
            }
        }
        let (round, newest) = (state.get_round(), session.get_reader().get_newest_record());
        if let Some(newest) = newest.filter(|newest| newest.round > round) {
            eprintln!(
                "warning: round {} was final, but the new genesis has the rewards only up to round \
                 {round}",
                newest.round
            );
        }
        Ok(genesis)
    }
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        let configuration = match self {
            Self::Create { description, output } => {
                let genesis = create_genesis(&description)?;
                prepare_output_path(&output)?;
                genesis.write_file(&output, IfExists::Fail)?;
                genesis
            }
            Self::Restore(arguments) => arguments.restore_genesis()?,
            Self::Show { file } => {
                let configuration = Configuration::read_file(&file)?;
                configuration
                    .check_genesis_members()
                    .with_context(|| file.display().to_string())?;
                if configuration.parent_hash.is_none() && !configuration.is_hashed_with_members() {
                    eprintln!(
                        "warning: the hash of this genesis covers the banks and registrars only through \
                         its chain id, which release 0.5.0 does not check. They match in this file. Each \
                         member must run `zkpot genesis show` of a later release on its own copy, and \
                         compare the hash"
                    );
                }
                configuration
            }
        };
        output.print_report(&ConfigurationReport::new(&configuration))?;
        Ok(ExitCode::SUCCESS)
    }
}
