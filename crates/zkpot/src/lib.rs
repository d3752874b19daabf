//! The `zkpot` command line, which the executable and the Python package's script run.

/// Replaces the standard macro in all modules, because that one panics if standard error is closed or
/// on a full disk.
macro_rules! eprintln {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        let _ = writeln!(std::io::stderr(), $($argument)*);
    }};
}

mod agent_service;
mod arguments;
mod commands;
mod configuration_report;
mod edit_report;
mod event_queue;
mod format;
mod health;
mod history_health;
mod latency_health;
mod metrics_server;
mod record_report;
mod runtime;
mod terminal;
mod timelines;

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use zkpot_node::BurstAllocator;
use zkpot_output::{Output, parse_argument_list};

pub use crate::agent_service::ServiceOptions;
use crate::arguments::PassphraseArgument;
use crate::commands::Command;

#[global_allocator]
static ALLOCATOR: BurstAllocator = BurstAllocator;

/// The exit status of a service whose PIN a token has refused. The units in `deploy/` do not restart it.
const WRONG_PIN_STATUS: u8 = 3;

/// A Zero-Knowledge Proof of Training ledger.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    passphrase: PassphraseArgument,
    #[command(subcommand)]
    command: Command,
}

/// Runs the command in `arguments`, which start with the program's name. If this process is an
/// interpreter, `script_path` is the program with which `devnet` and `demo` start validators.
pub fn run_command_line(arguments: Vec<OsString>, script_path: Option<PathBuf>) -> ExitCode {
    runtime::SCRIPT_PATH.get_or_init(|| script_path);
    let Arguments { output, passphrase, command } = parse_argument_list(&arguments);
    passphrase.initialize_keyring();
    let is_service = matches!(command, Command::Agent(_) | Command::Curator(_));
    let exit_code = output.run_command(|output| {
        // A core dump would contain the secret key, and a bank's weights.
        setrlimit(Resource::Core, Rlimit { current: Some(0), ..getrlimit(Resource::Core) })?;
        command.run(output)
    });
    zkpot_secrets::stop_token_calls();
    if is_service && exit_code == ExitCode::FAILURE && zkpot_secrets::has_refused_pin() {
        return WRONG_PIN_STATUS.into();
    }
    exit_code
}
