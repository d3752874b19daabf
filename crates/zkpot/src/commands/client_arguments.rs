//! What the commands that talk to validators have in common.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::ensure;
use clap::{Args, value_parser};
use comfy_table::{Table, presets};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use zkpot_client::{QuorumRead, Session, SessionError};
use zkpot_ledger::Round;

#[derive(Args)]
pub struct ConfigArgument {
    /// The participant's configuration file, such as bank.toml.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl ConfigArgument {
    /// Opens the session without connecting.
    pub fn open_session(&self) -> anyhow::Result<Session> {
        Ok(Session::open(&self.config)?)
    }

    /// Opens the session and learns the configuration changes. If no validator answers, it
    /// continues with the stored ones, and the next request reports the failure.
    pub async fn connect_session(&self) -> anyhow::Result<Session> {
        let session = self.open_session()?;
        match session.synchronize().await {
            Ok(_) | Err(SessionError::Read(_)) => Ok(session),
            Err(error) => Err(error.into()),
        }
    }
}

#[derive(Args)]
pub struct RangeArguments {
    /// The first round of the range.
    #[arg(long, value_name = "ROUND", default_value_t = 1, value_parser = value_parser!(Round).range(1..))]
    first_round: Round,
    /// The last round of the range [default: the latest final round].
    #[arg(long, value_name = "ROUND", value_parser = value_parser!(Round).range(1..))]
    last_round: Option<Round>,
}

impl RangeArguments {
    /// Returns the range. It is empty only if it is the whole ledger and no round is final.
    pub async fn resolve_range(&self, session: &Session) -> anyhow::Result<RangeInclusive<Round>> {
        let final_round = accept_read(session.get_client().fetch_final_round().await?);
        let (first_round, last_round) = (self.first_round, self.last_round.unwrap_or(final_round));
        ensure!(
            last_round <= final_round,
            "round {last_round} is not final; the latest final round is {final_round}"
        );
        ensure!(
            first_round <= last_round.max(1),
            "the first round, {first_round}, is after the last round, {last_round}"
        );
        Ok(first_round..=last_round)
    }
}

/// Runs a command's asynchronous part.
pub fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let worker_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(4));
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(worker_count)
        .enable_all()
        .build()?;
    let result = runtime.block_on(future);
    // A name look-up for an unreachable validator must not delay the exit.
    runtime.shutdown_background();
    result
}

/// Returns the value of a read, and says if too few validators answered to rule out a stale one.
pub fn accept_read<T>(read: QuorumRead<T>) -> T {
    if !read.has_quorum() {
        let QuorumRead { answer_count, validator_count, .. } = read;
        eprintln!(
            "warning: only {answer_count} of {validator_count} validators answered, so later rounds \
             may be final"
        );
    }
    read.value
}

pub fn get_exit_code(is_success: bool) -> ExitCode {
    if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// Returns a progress bar over `count` items of `unit`, which shows only on a terminal.
pub fn create_progress_bar(count: u64, unit: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template("{bar:30} {prefix} {pos}/{len}, {eta} left {msg}");
    ProgressBar::new(count)
        .with_prefix(unit)
        .with_style(style.expect("the template is constant and valid"))
        .with_finish(ProgressFinish::AndClear)
}

/// Returns `rows` in aligned columns below `header`.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header).add_rows(rows);
    table.trim_fmt()
}
