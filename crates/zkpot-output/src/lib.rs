//! Results go to standard output, as text or JSON. Progress and errors go to standard error.

use std::ffi::OsString;
use std::fmt::Display;
use std::io::{self, Write};
use std::process::ExitCode;

use serde::Serialize;

/// The output format that the user selected.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Output {
    /// Print results and errors as JSON.
    #[arg(long = "json", global = true)]
    is_json: bool,
}

impl Output {
    /// The format of `--json`.
    pub const JSON: Self = Self { is_json: true };

    /// Runs `command` and returns its exit code. An error is printed, and the exit code is then 1.
    pub fn run_command(self, command: impl FnOnce(Self) -> anyhow::Result<ExitCode>) -> ExitCode {
        command(self).unwrap_or_else(|error| {
            self.print_error(&error);
            ExitCode::FAILURE
        })
    }

    /// Returns whether the user selected JSON.
    pub fn is_json(self) -> bool {
        self.is_json
    }

    /// Prints one result. As JSON it takes exactly one line.
    pub fn print_report(self, report: &(impl Serialize + Display)) -> anyhow::Result<()> {
        Ok(io::stdout().write_all(self.format_report(report)?.as_bytes())?)
    }

    /// Returns what [`Self::print_report`] prints.
    pub fn format_report(self, report: &(impl Serialize + Display)) -> anyhow::Result<String> {
        let text = if self.is_json { serde_json::to_string(report)? } else { report.to_string() };
        Ok(format!("{}\n", text.trim_end()))
    }

    /// Prints the error that ended the command, with its causes.
    fn print_error(self, error: &anyhow::Error) {
        let message = format!("{error:#}");
        // The error itself may be a closed terminal or pipe.
        let _ = writeln!(io::stderr(), "error: {message}");
        self.print_json_error(&message);
    }

    fn print_json_error(self, message: &str) {
        if self.is_json {
            let _ = writeln!(io::stdout(), "{}", serde_json::json!({ "error": message }));
        }
    }
}

/// Parses the command line. A usage error ends the process with status 2, after printing it as
/// text and, if `--json` is among the arguments, as JSON.
pub fn parse_arguments<T: clap::Parser>() -> T {
    parse_argument_list(&Vec::from_iter(std::env::args_os()))
}

/// Parses `arguments`, which start with the program's name, as [`parse_arguments`] does.
pub fn parse_argument_list<T: clap::Parser>(arguments: &[OsString]) -> T {
    T::try_parse_from(arguments).unwrap_or_else(|error| {
        let is_json = error.use_stderr() && arguments.iter().any(|argument| argument == "--json");
        let text = error.to_string();
        // For a missing subcommand, clap prints the help instead of an error.
        let cause = text.strip_prefix("error: ").and_then(|text| text.split("\n\n").next());
        Output { is_json }.print_json_error(cause.unwrap_or("a subcommand is required"));
        error.exit()
    })
}

/// Returns the exit code of a command that has printed its report.
pub fn get_exit_code(is_success: bool) -> ExitCode {
    if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
