//! A devnet in a temporary directory, and commands that run in that directory.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use serde_json::Value;
use tempfile::TempDir;
use zkpot_client::get_time_ms;
use zkpot_devnet::testing::wait_for_value;
use zkpot_devnet::{ApiScheme, Consortium, Devnet, KeySource, Launcher, Layout};
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::Round;
use zkpot_model::Benchmark;
use zkpot_train::SyntheticPopulation;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_zkpot");
pub const AUDITOR: &str = "--config auditor/auditor.toml";
const ROUND_DURATION: Duration = Duration::from_secs(3);
const TIMEOUT: Duration = Duration::from_secs(120);

/// Returns the `--config` option of a bank.
pub fn select_bank(index: usize) -> String {
    format!("--config bank-{index}/bank.toml")
}

#[track_caller]
pub fn wait_until(condition: &str, mut is_met: impl FnMut() -> bool) {
    wait_for_value(condition, TIMEOUT, || is_met().then_some(()));
}

/// A running command. Dropping it kills the process.
pub struct Process {
    child: Child,
    arguments: String,
    output_file: tempfile::NamedTempFile,
}

impl Process {
    pub fn get_process_id(&self) -> rustix::process::Pid {
        rustix::process::Pid::from_child(&self.child)
    }

    /// Returns the complete lines of JSON that it has printed so far.
    pub fn read_lines(&self) -> Vec<Value> {
        let text = fs::read_to_string(self.output_file.path()).unwrap();
        let lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        lines.map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    pub fn wait_for_exit(&mut self) -> std::process::ExitStatus {
        wait_until(&format!("`{}` exits", self.arguments), || {
            self.child.try_wait().unwrap().is_some()
        });
        self.child.wait().unwrap()
    }

    /// Waits for the exit, and returns the last line as `Ok` or `Err` by the exit status.
    pub fn wait_for_result(&mut self) -> Result<Value, Value> {
        let status = self.wait_for_exit();
        let line = self
            .read_lines()
            .pop()
            .unwrap_or_else(|| panic!("`{}` printed nothing", self.arguments));
        if status.success() { Ok(line) } else { Err(line) }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

pub struct Workspace(TempDir);

impl Workspace {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    /// Has the benchmarks `public` and `holdout`, the rows of the latter in `holdout.csv`, and the
    /// models `model-0` and `model-1`.
    pub fn with_generated_data() -> Self {
        let (workspace, population) = (Self::new(), SyntheticPopulation::new(3, 8).unwrap());
        for (index, name, salt) in [(0, "public", Benchmark::PUBLIC_SALT), (1, "holdout", [9; 32])]
        {
            let benchmark = population.generate_benchmark(index, 1000, salt).unwrap();
            benchmark.write_file(&workspace.get_path(name), IfExists::Fail).unwrap();
        }
        let rows_file = File::create(workspace.get_path("holdout.csv")).unwrap();
        population.generate_benchmark_rows(1, 1000).write_csv(rows_file).unwrap();
        for (index, hidden_widths) in [(0, &[8][..]), (1, &[])] {
            let model = population.train_bank_model(index, hidden_widths, 0).unwrap();
            model
                .write_file(&workspace.get_path(&format!("model-{index}")), IfExists::Fail)
                .unwrap();
        }
        workspace
    }

    /// Has the ULB card data in `data/`, and models of it in `models/` and `tree-models/`.
    pub fn with_card_data() -> Self {
        let directory = PathBuf::from(std::env::var_os("ZKPOT_CARD_DATA_DIRECTORY").unwrap());
        let workspace = Self::new();
        for name in ["data", "models", "tree-models"] {
            std::os::unix::fs::symlink(directory.join(name), workspace.get_path(name)).unwrap();
        }
        workspace
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn read_benchmark(&self, name: &str) -> Benchmark {
        Benchmark::read_file(&self.get_path(name)).unwrap()
    }

    pub fn write_text(&self, name: &str, text: impl AsRef<str>) {
        fs::write(self.get_path(name), text.as_ref()).unwrap();
    }

    /// Writes `text` with mode 0600.
    pub fn write_secret(&self, name: &str, text: &str) {
        let (path, access) = (self.get_path(name), zkpot_files::Access::OwnerOnly);
        zkpot_files::write_atomically(&path, text.as_bytes(), access, IfExists::Replace).unwrap();
    }

    /// Starts `zkpot --json` with whitespace-separated `arguments`.
    pub fn spawn_command(&self, arguments: impl Into<String>) -> Process {
        self.spawn_with_environment(arguments, &[])
    }

    pub fn spawn_with_environment(
        &self,
        arguments: impl Into<String>,
        variables: &[(&str, &str)],
    ) -> Process {
        self.spawn_program(Command::new(PROGRAM), arguments, variables)
    }

    /// Like [`Self::spawn_with_environment`], with the program and the user of `command`.
    pub fn spawn_program(
        &self,
        mut command: Command,
        arguments: impl Into<String>,
        variables: &[(&str, &str)],
    ) -> Process {
        let (arguments, output_file) = (arguments.into(), tempfile::NamedTempFile::new().unwrap());
        command.arg("--json").args(arguments.split_whitespace()).current_dir(self.0.path());
        // A client that honoured this invalid proxy on loopback would reach no validator.
        command
            .env("HTTPS_PROXY", "http://127.0.0.1:0")
            .env_remove("NO_PROXY")
            .env_remove("no_proxy")
            .envs(variables.iter().copied());
        let child =
            command.stdout(output_file.reopen().unwrap()).stderr(Stdio::null()).spawn().unwrap();
        Process { child, arguments, output_file }
    }

    pub fn run_command(&self, arguments: impl Into<String>) -> Result<Value, Value> {
        self.spawn_command(arguments).wait_for_result()
    }

    /// Runs a command that must fail, and returns its error code or else its error message.
    #[track_caller]
    pub fn get_failure(&self, arguments: impl Into<String>) -> String {
        let report = self.run_command(arguments).unwrap_err();
        report.get("error_code").unwrap_or(&report["error"]).as_str().unwrap().to_owned()
    }

    pub fn generate_key(&self, name: &str) -> String {
        let report = self.run_command(format!("key generate --output {name}")).unwrap();
        report["public_key"].as_str().unwrap().to_owned()
    }
}

pub struct Cluster {
    pub devnet: Devnet,
    workspace: Workspace,
}

impl std::ops::Deref for Cluster {
    type Target = Workspace;

    fn deref(&self) -> &Workspace {
        &self.workspace
    }
}

impl Cluster {
    /// Starts four validators that serve TLS, for three banks.
    pub fn start() -> Self {
        Self::start_with(Workspace::with_generated_data(), 4, |_| {})
    }

    pub fn start_with(
        workspace: Workspace,
        validator_count: usize,
        customize: impl FnOnce(&mut Consortium),
    ) -> Self {
        let mut cluster = Self::create_with(workspace, validator_count, customize);
        cluster.start_validators();
        cluster
    }

    /// Writes the files of a consortium without starting it.
    pub fn create_with(
        workspace: Workspace,
        validator_count: usize,
        customize: impl FnOnce(&mut Consortium),
    ) -> Self {
        let benchmark = Arc::new(workspace.read_benchmark("public"));
        let mut consortium =
            Consortium::generate(KeySource::Random, validator_count, 3, ROUND_DURATION, benchmark);
        customize(&mut consortium);
        let (layout, launcher) = (Layout::new(workspace.0.path()), Launcher::new(PROGRAM));
        let devnet = Devnet::create(layout, &consortium, ApiScheme::Https, launcher).unwrap();
        Self { devnet, workspace }
    }

    /// Starts the validators that are not running, and waits until those of the genesis are ready.
    pub fn start_validators(&mut self) {
        // A devnet serves the ledger to anyone. These tests use the production default instead.
        for index in 0..self.devnet.get_validators().len() {
            let path = self.devnet.get_layout().get_validator_config_path(index);
            let text = fs::read_to_string(&path).unwrap();
            let text = text.replace(r#"api_access = "public""#, r#"api_access = "members""#);
            fs::write(&path, text).unwrap();
        }
        self.devnet.start_validators().unwrap();
        let indexes = 0..self.devnet.get_genesis().validators.len();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(self.devnet.wait_until_ready(indexes, TIMEOUT)).unwrap();
    }

    pub fn get_open_round(&self) -> Round {
        self.devnet.get_genesis().timing.get_round_at(get_time_ms())
    }

    pub fn wait_until_open(&self, round: Round) {
        wait_until("the round opens", || self.get_open_round() >= round);
    }

    /// Waits for the next round to open, so that the next commands have all of it, and returns it.
    pub fn wait_for_next_round(&self) -> Round {
        let round = self.get_open_round() + 1;
        self.wait_until_open(round);
        round
    }

    /// Waits until `round` is final, and returns its record.
    pub fn read_record(&self, round: impl std::fmt::Display) -> Value {
        self.run_command(format!("ledger show {AUDITOR} --round {round} --wait")).unwrap()
    }

    /// Asserts that `entry` has the counts that `model evaluate` prints.
    #[track_caller]
    pub fn assert_score(&self, entry: &Value, model: &str, benchmark: &str) {
        let expected =
            self.run_command(format!("model evaluate {model} --benchmark {benchmark}")).unwrap();
        for field in ["true_positives", "true_negatives", "false_positives", "false_negatives"] {
            assert_eq!(
                entry[field].as_u64().unwrap(),
                expected[field].as_u64().unwrap(),
                "{field}"
            );
        }
    }
}

/// Returns the entry of `record` that `submitted`, the output of `submit`, is about.
pub fn find_entry<'a>(record: &'a Value, submitted: &Value) -> Option<&'a Value> {
    let mut entries = record["entries"].as_array().unwrap().iter();
    entries.find(|entry| entry["submission_id"] == submitted["submission_id"])
}

/// Runs the commands at the same time.
pub fn run_concurrently<const N: usize>(
    workspace: &Workspace,
    commands: [String; N],
) -> [Result<Value, Value>; N] {
    commands
        .map(|arguments| workspace.spawn_command(arguments))
        .map(|mut process| process.wait_for_result())
}
