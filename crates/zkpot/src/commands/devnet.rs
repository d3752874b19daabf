//! `zkpot devnet`: a consortium on loopback ports.

use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::{Args, value_parser};
use serde::Serialize;
use zkpot_client::{ConnectionSet, Endpoint, LedgerReader, get_time_ms};
use zkpot_devnet::{ApiScheme, Consortium, Devnet, KeySource, Launcher, Layout};
use zkpot_files::FileFormat;
use zkpot_ledger::{
    ACTIVATION_DELAY, ChainId, Configuration, MAX_BANK_COUNT, MAX_VALIDATOR_COUNT, Metric, Round,
};
use zkpot_model::Benchmark;
use zkpot_node::run_until_signal;
use zkpot_output::Output;

use crate::runtime::get_program_path;

const DEFAULT_VALIDATOR_COUNT: u16 = 31;
const DEFAULT_BANK_COUNT: u32 = 600;
const DEFAULT_ROUND_SECONDS: u64 = 60;
/// A resumed devnet first finalizes the rounds that passed while it was stopped.
const READINESS_TIMEOUT: Duration = Duration::from_secs(900);
const STALL_REPORT_INTERVAL: Duration = Duration::from_secs(5);
const PROCESS_CHECK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Args)]
pub struct Arguments {
    /// Where to write the keys, configuration files, databases and logs. A devnet that is already
    /// there resumes.
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// The public benchmark. Optional with --holdout or when resuming.
    #[arg(long, value_name = "FILE")]
    benchmark: Option<PathBuf>,
    /// A salted benchmark for the rounds from ROUND on, with its cut-off two rounds earlier. Only
    /// its digest is stored; the curator releases the file. Repeatable.
    #[arg(long, value_name = "ROUND=FILE")]
    holdout: Vec<Holdout>,
    /// Appoint the curator, so that `zkpot curator` can supply rolling holdouts.
    #[arg(long)]
    curator: bool,
    /// Appoint the registrar in registrar/, which then manages all banks.
    #[arg(long)]
    registrar: bool,
    /// Give each bank a recovery key, in recovery.key beside its bank.toml.
    #[arg(long)]
    recovery_keys: bool,
    /// Put each N consecutive banks into one group of affiliated banks.
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    group_size: Option<u32>,
    /// The most paid positions of one group [default: no limit].
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=MAX_BANK_COUNT as i64))]
    max_group_positions: Option<u32>,
    /// The number of validators [default: 31].
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=MAX_VALIDATOR_COUNT as i64))]
    validators: Option<u16>,
    /// The number of banks [default: 600].
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=MAX_BANK_COUNT as i64))]
    banks: Option<u32>,
    /// The length of a round [default: 60].
    #[arg(long, value_name = "S")]
    round_seconds: Option<u64>,
    /// What ranks the models: accuracy, balanced_accuracy, f1, mcc,
    /// cost:FALSE_ALARM_PRICE:MISS_PRICE or recall_at_fpr:RATE [default: accuracy].
    #[arg(long)]
    metric: Option<Metric>,
    /// Validator i serves its API on PORT + 2i, and its peers on the next port [default: any free
    /// ports].
    #[arg(long, value_name = "PORT", value_parser = value_parser!(u16).range(1..))]
    first_port: Option<u16>,
}

#[derive(Clone)]
struct Holdout {
    first_round: Round,
    path: PathBuf,
}

impl FromStr for Holdout {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (round, path) = text.split_once('=').context("expected ROUND=FILE")?;
        let first_round = round.parse().context("ROUND is not a number")?;
        ensure!(
            first_round > ACTIVATION_DELAY,
            "ROUND must exceed {ACTIVATION_DELAY}, so that banks can register their models first"
        );
        Ok(Self { first_round, path: path.into() })
    }
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        // A signal takes effect at an `await`, so it cannot leave a partly written directory.
        let run_devnet = async { supervise_validators(&mut self.open_devnet()?, output).await };
        runtime.block_on(run_until_signal(run_devnet))?.unwrap_or(Ok(ExitCode::SUCCESS))
    }

    fn open_devnet(&self) -> anyhow::Result<Devnet> {
        let layout = Layout::new(&self.directory);
        let launcher = Launcher::new(get_program_path()?);
        if !layout.get_genesis_path().exists() {
            return Ok(Devnet::create_on_ports(
                layout,
                &self.build_consortium()?,
                ApiScheme::Http,
                launcher,
                self.first_port,
            )?);
        }
        let devnet = Devnet::resume(layout, launcher)?;
        self.check_genesis(devnet.get_genesis()).with_context(|| {
            format!("{} holds a devnet with other settings", self.directory.display())
        })?;
        Ok(devnet)
    }

    fn build_consortium(&self) -> anyhow::Result<Consortium> {
        let first_path = self.benchmark.as_ref().or(self.holdout.first().map(|entry| &entry.path));
        let first_path = first_path.context("a new devnet needs --benchmark or --holdout")?;
        let first_benchmark = Benchmark::read_file(first_path)?;
        ensure!(
            self.benchmark.is_none() || !first_benchmark.is_salted(),
            "{} is a holdout benchmark; schedule it with --holdout ROUND=FILE",
            first_path.display()
        );
        let mut consortium = Consortium::generate(
            KeySource::Random,
            self.validators.unwrap_or(DEFAULT_VALIDATOR_COUNT).into(),
            self.banks.unwrap_or(DEFAULT_BANK_COUNT) as usize,
            Duration::from_secs(self.round_seconds.unwrap_or(DEFAULT_ROUND_SECONDS)),
            Arc::new(first_benchmark),
        );
        for Holdout { first_round, path } in &self.holdout {
            let benchmark = Benchmark::read_file(path)?;
            ensure!(benchmark.is_salted(), "{} is not a holdout benchmark", path.display());
            ensure!(
                benchmark.get_schema().get_digest() == consortium.settings.schema_digest.0,
                "{} and {} have different feature schemas",
                path.display(),
                first_path.display()
            );
            consortium.schedule_holdout(&benchmark, *first_round, first_round - ACTIVATION_DELAY);
        }
        if let Some(metric) = self.metric {
            consortium.settings.reward_rule.metric = metric;
        }
        if self.curator {
            consortium.appoint_curator();
        }
        if self.registrar {
            consortium.appoint_registrar();
        }
        if self.recovery_keys {
            consortium.add_recovery_keys(KeySource::Random);
        }
        if let Some(group_size) = self.group_size {
            consortium.assign_groups(group_size as usize);
        }
        consortium.settings.reward_rule.max_group_positions = self.max_group_positions;
        Ok(consortium)
    }

    /// Checks the options that were given against the genesis of a resumed devnet.
    fn check_genesis(&self, genesis: &Configuration) -> anyhow::Result<()> {
        for (option, given, stored) in [
            ("--validators", self.validators.map(u64::from), genesis.validators.len() as u64),
            ("--banks", self.banks.map(u64::from), genesis.banks.len() as u64),
            ("--round-seconds", self.round_seconds, genesis.timing.round_duration_ms / 1000),
        ] {
            ensure!(given.is_none_or(|given| given == stored), "{option} was {stored}");
        }
        let (metric, api_url) = (genesis.reward_rule.metric, &genesis.validators[0].api_url);
        ensure!(self.metric.is_none_or(|given| given == metric), "--metric was {metric}");
        ensure!(
            self.first_port.is_none_or(|port| api_url.ends_with(&format!(":{port}"))),
            "--first-port differs from the port of {api_url}"
        );
        for (option, is_given, was_given) in [
            ("--curator", self.curator, genesis.has_curators()),
            ("--registrar", self.registrar, !genesis.registrars.is_empty()),
            (
                "--recovery-keys",
                self.recovery_keys,
                genesis.banks.iter().any(|bank| bank.recovery_key.is_some()),
            ),
        ] {
            ensure!(!is_given || was_given, "{option} was not given");
        }
        let first_group =
            genesis.banks.iter().filter(|bank| bank.group.as_deref() == Some("group-0"));
        let group_size = Some(first_group.count() as u32).filter(|count| *count > 0);
        for (option, given, stored) in [
            (
                "--group-size",
                self.group_size.map(|size| size.min(genesis.banks.len() as u32)),
                group_size,
            ),
            (
                "--max-group-positions",
                self.max_group_positions,
                genesis.reward_rule.max_group_positions,
            ),
        ] {
            let text = stored.map_or("not given".to_owned(), |value| value.to_string());
            ensure!(given.is_none() || given == stored, "{option} was {text}");
        }
        let holdouts = self.holdout.iter().map(|entry| (entry.first_round, &entry.path));
        for (round, path) in self.benchmark.iter().map(|path| (1, path)).chain(holdouts) {
            let digest = Benchmark::read_file(path)?.get_digest();
            ensure!(
                genesis.get_benchmark(round).is_some_and(|entry| entry.digest.0 == digest),
                "{} is not the benchmark of round {round}",
                path.display()
            );
        }
        Ok(())
    }
}

/// Runs until it is cancelled or fails. A validator that ends after the start is reported but not
/// restarted, so that a user can try out a failure.
async fn supervise_validators(devnet: &mut Devnet, output: Output) -> anyhow::Result<ExitCode> {
    devnet.start_validators()?;
    wait_for_members(devnet).await?;
    let report = Report::new(devnet);
    output.print_report(&report)?;
    if output.is_json() {
        // Standard output stays JSON, and there is still a line that starts with `ready`.
        eprint!("{report}");
    }
    loop {
        tokio::time::sleep(PROCESS_CHECK_INTERVAL).await;
        while let Err(error) = devnet.supervisor.check_processes() {
            eprintln!("warning: {error}");
        }
    }
}

/// Waits until the devnet's validators that are members of the newest configuration are ready.
async fn wait_for_members(devnet: &mut Devnet) -> anyhow::Result<()> {
    let reader = LedgerReader::new(Arc::clone(devnet.get_genesis()), ConnectionSet::new(None));
    loop {
        let configuration = Arc::clone(reader.get_chain().get_newest());
        let validators = devnet.get_validators().to_vec();
        let is_member = |index: &usize| {
            configuration.find_validator_index(&validators[*index].public_key).is_some()
        };
        let indexes = Vec::from_iter((0..validators.len()).filter(is_member));
        let endpoint = Endpoint::new(validators[*indexes.first().unwrap_or(&0)].clone(), None);
        let wait_for_change = async {
            while reader.get_chain().get_newest().get_hash() == configuration.get_hash() {
                tokio::time::sleep(PROCESS_CHECK_INTERVAL).await;
                // It fails while the validators start.
                let _ = reader.synchronize().await;
            }
        };
        tokio::select! {
            result = devnet.wait_until_ready(indexes, READINESS_TIMEOUT) => return Ok(result?),
            () = wait_for_change => {}
            () = report_stall_reasons(endpoint) => {}
        }
    }
}

/// Prints what a validator waits for whenever that changes, and never returns. The validators of a
/// copied devnet wait until the user confirms them.
async fn report_stall_reasons(endpoint: Endpoint) {
    let mut last_reason = String::new();
    loop {
        tokio::time::sleep(STALL_REPORT_INTERVAL).await;
        let reason = endpoint.fetch_status().await.ok().and_then(|status| status.stall_reason);
        if let Some(reason) = reason.filter(|reason| *reason != last_reason) {
            eprintln!("waiting: {reason}");
            last_reason = reason;
        }
    }
}

#[derive(Serialize)]
struct Report {
    status: &'static str,
    directory: PathBuf,
    chain_id: ChainId,
    bank_count: usize,
    round_seconds: u64,
    open_round: Round,
    validators: Vec<ValidatorReport>,
}

#[derive(Serialize)]
struct ValidatorReport {
    api_url: String,
    process_id: Option<u32>,
}

impl Report {
    fn new(devnet: &Devnet) -> Self {
        let genesis = devnet.get_genesis();
        let validators =
            devnet.get_validators().iter().enumerate().map(|(index, validator)| ValidatorReport {
                api_url: validator.api_url.clone(),
                process_id: devnet.supervisor.get_process_id(index),
            });
        Self {
            status: "ready",
            directory: devnet.get_layout().get_directory().to_owned(),
            chain_id: genesis.chain_id,
            bank_count: genesis.banks.len(),
            round_seconds: genesis.timing.round_duration_ms / 1000,
            open_round: genesis.timing.get_round_at(get_time_ms()),
            validators: validators.collect(),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { status, bank_count, round_seconds, open_round, validators, .. } = self;
        let layout = Layout::new(&self.directory);
        writeln!(
            formatter,
            "{status}: {} validators, {bank_count} banks, rounds of {round_seconds} s; round \
             {open_round} is open",
            validators.len()
        )?;
        writeln!(formatter, "  first bank:       {}", layout.get_bank_config_path(0).display())?;
        writeln!(formatter, "  first validator:  {}", validators[0].api_url)?;
        writeln!(formatter, "  its log:          {}", layout.get_log_path(0).display())?;
        writeln!(formatter, "Press Ctrl-C to stop.")
    }
}
