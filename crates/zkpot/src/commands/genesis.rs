//! `zkpot genesis`: creates and shows a consortium's first configuration.

use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Args, Subcommand};
use serde::Serialize;
use zkpot_client::governance::create_genesis;
use zkpot_client::prepare_output_path;
use zkpot_client::treasury::format_time;
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::{
    Configuration, ConfigurationHash, Evaluation, RewardRule, ScheduledBenchmark, get_quorum_size,
};

use super::client_arguments::format_table;
use crate::output::Output;

#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Create a genesis from a TOML file of public keys, addresses and rules.
    Create {
        /// The description; see docs/governance.md.
        description: PathBuf,
        /// The genesis file to create.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Show a genesis or a checkpoint, with the hash that all members compare.
    Show {
        /// The genesis or checkpoint.
        file: PathBuf,
    },
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        let configuration = match self.command {
            Command::Create { description, output } => {
                let genesis = create_genesis(&description)?;
                prepare_output_path(&output)?;
                genesis.write_file(&output, IfExists::Fail)?;
                genesis
            }
            Command::Show { file } => Configuration::read_file(&file)?,
        };
        output.print_report(&ConfigurationReport::new(&configuration))?;
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Serialize)]
pub struct ConfigurationReport<'a> {
    configuration_hash: ConfigurationHash,
    #[serde(flatten)]
    configuration: &'a Configuration,
}

impl<'a> ConfigurationReport<'a> {
    pub fn new(configuration: &'a Configuration) -> Self {
        Self { configuration_hash: configuration.get_hash(), configuration }
    }
}

impl fmt::Display for ConfigurationReport<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let configuration = self.configuration;
        let validators = (0..).zip(&configuration.validators).map(|(index, v)| {
            let cells: [&dyn ToString; 6] =
                [&index, &v.name, &v.peer_address, &v.api_url, &v.public_key, &v.operator_key];
            cells.map(ToString::to_string)
        });
        let header = ["Index", "Validator", "Peer address", "API", "Key", "Operator key"];
        writeln!(formatter, "{}\n", format_table(header, validators))?;
        let banks = (0..).zip(&configuration.banks).map(|(id, bank)| {
            let key = bank.public_key.map_or("former member".to_owned(), |key| key.to_string());
            [format!("{id}"), bank.name.clone(), bank.delegate.clone().unwrap_or_default(), key]
        });
        writeln!(formatter, "{}\n", format_table(["Id", "Bank", "Delegate", "Key"], banks))?;
        for auditor in &configuration.auditors {
            writeln!(formatter, "Auditor:    {} with key {}", auditor.name, auditor.public_key)?;
        }
        for benchmark in &configuration.schedule {
            writeln!(formatter, "Benchmark:  {}", format_benchmark(benchmark))?;
        }
        let (timing, validator_count) = (configuration.timing, configuration.validators.len());
        let round_seconds = timing.round_duration_ms as f64 / 1000.0;
        writeln!(
            formatter,
            "Rounds:     {round_seconds} s each from {}",
            format_time(timing.start_time_ms)
        )?;
        writeln!(formatter, "Rewards:    {}", format_reward_rule(&configuration.reward_rule))?;
        writeln!(formatter, "Models:     at most {} hidden units", configuration.max_hidden_units)?;
        writeln!(
            formatter,
            "Quorum:     {} of {validator_count}",
            get_quorum_size(validator_count)
        )?;
        writeln!(formatter, "Chain id:   {}", configuration.chain_id)?;
        writeln!(formatter, "Active:     from round {}", configuration.activation_round)?;
        writeln!(formatter, "Hash:       {}", self.configuration_hash)
    }
}

pub fn format_benchmark(benchmark: &ScheduledBenchmark) -> String {
    let ScheduledBenchmark { first_round, digest, evaluation } = benchmark;
    let evaluation = match evaluation {
        Evaluation::Public => "public".to_owned(),
        Evaluation::Holdout { cutoff_round, curator } => {
            format!("holdout with cut-off round {cutoff_round} and curator {curator}")
        }
    };
    format!("{digest} from round {first_round}, {evaluation}")
}

pub fn format_reward_rule(RewardRule { metric, reward_pool, rank_weights }: &RewardRule) -> String {
    let weights = rank_weights.as_ref().map_or("default".to_owned(), |w| format!("{w:?}"));
    format!("{reward_pool} per round, ranked by {metric:?}, with {weights} rank weights")
}
