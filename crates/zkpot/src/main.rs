//! The `zkpot` executable.

fn main() -> std::process::ExitCode {
    zkpot::run_command_line(std::env::args_os().collect(), None)
}
