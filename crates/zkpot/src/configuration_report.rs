//! The report of the commands that write or show a configuration.

use std::fmt;

use serde::Serialize;
use zkpot_client::format_time;
use zkpot_ledger::{
    Configuration, ConfigurationHash, Predecessor, ScheduledSchema, get_quorum_size,
};

use crate::format::{format_benchmark, format_registrar, format_reward_rule, format_table};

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
            let notes = [
                (bank.is_frozen && bank.public_key.is_some()).then(|| "frozen".to_owned()),
                bank.recovery_key.map(|key| format!("recovery key {key}")),
                bank.registrar.as_ref().map(|name| format!("registrar {name:?}")),
                configuration.get_group(id).map(|name| format!("group {name:?}")),
            ];
            let key = notes.into_iter().flatten().fold(key, |text, note| format!("{text}, {note}"));
            [format!("{id}"), bank.name.clone(), bank.delegate.clone().unwrap_or_default(), key]
        });
        writeln!(formatter, "{}\n", format_table(["Id", "Bank", "Delegate", "Key"], banks))?;
        for auditor in &configuration.auditors {
            writeln!(formatter, "Auditor:    {} with key {}", auditor.name, auditor.public_key)?;
        }
        for registrar in &configuration.registrars {
            writeln!(formatter, "Registrar:  {}", format_registrar(registrar))?;
        }
        for curator in &configuration.curators {
            writeln!(formatter, "Curator:    {} with key {}", curator.name, curator.public_key)?;
        }
        if configuration.has_curators() {
            let seconds = configuration.get_max_benchmark_age_seconds();
            writeln!(formatter, "Holdouts:   rolling, each used for at most {seconds} s")?;
        }
        writeln!(formatter, "Schema:     {} from round 1", configuration.schema_digest)?;
        for ScheduledSchema { first_round, schema_digest } in &configuration.schema_changes {
            writeln!(formatter, "Schema:     {schema_digest} from round {first_round}")?;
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
        let settlement_seconds = configuration.get_settlement_interval_ms() as f64 / 1000.0;
        write!(formatter, "Settlement: at most {settlement_seconds} s after a deadline")?;
        if let Some(timeout_ms) = configuration.get_submitter_timeout_ms() {
            write!(formatter, "; {} s for a slow submitter", timeout_ms as f64 / 1000.0)?;
        }
        writeln!(formatter)?;
        writeln!(formatter, "Rewards:    {}", format_reward_rule(&configuration.reward_rule))?;
        writeln!(formatter, "Models:     {}", configuration.model_limit)?;
        writeln!(formatter, "Rules:      version {}", configuration.rules_version)?;
        writeln!(
            formatter,
            "Quorum:     {} of {validator_count}",
            get_quorum_size(validator_count)
        )?;
        writeln!(formatter, "Chain id:   {}", configuration.chain_id)?;
        if let Some(predecessor) = &configuration.predecessor {
            let Predecessor { chain_id, round, record_hash, balances } = &**predecessor;
            writeln!(formatter, "Continues:  chain {chain_id}")?;
            writeln!(formatter, "            after record {record_hash} of round {round}")?;
            let total: u128 = balances.0.iter().sum();
            writeln!(formatter, "            with opening balances of {total} in total")?;
        }
        writeln!(formatter, "Active:     from round {}", configuration.activation_round)?;
        writeln!(formatter, "Hash:       {}", self.configuration_hash)
    }
}
