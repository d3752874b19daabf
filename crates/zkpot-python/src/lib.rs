//! `zkpot._native`: the bank library for `python/zkpot`, which adds DataFrames and model exporters.
//!
//! Reports cross the boundary as the JSON that the commands print. `_native.pyi` has the types.

mod agent;
mod bank;
mod benchmark;
mod comparison;
mod errors;
mod execution;
mod membership;
mod memory_file;
mod model;
mod rows;
mod secrets;

use pyo3::prelude::*;

#[pymodule]
mod _native {
    use std::ffi::OsString;
    use std::path::PathBuf;
    use std::process::ExitCode;

    use pyo3::prelude::*;
    use pyo3::types::PyCFunction;

    #[pymodule_export]
    use crate::{
        agent::Agent, bank::Bank, benchmark::Benchmark, membership::Membership,
        memory_file::MemoryFile, model::Model,
    };

    #[pymodule_export]
    use crate::comparison::{compare_predictions, find_positive_class, match_categories};

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");

    /// Runs the command line, and returns its exit status. A usage error ends the process.
    #[pyfunction]
    fn run_command_line(py: Python, arguments: Vec<OsString>, script_path: PathBuf) -> u8 {
        let exit_code = py.detach(|| zkpot::run_command_line(arguments, Some(script_path)));
        // `ExitCode` has no accessor.
        (0..=u8::MAX).find(|status| ExitCode::from(*status) == exit_code).unwrap_or(1)
    }

    #[pymodule_init]
    fn register_exit_handler(module: &Bound<PyModule>) -> PyResult<()> {
        let py = module.py();
        let stop = PyCFunction::new_closure(py, None, None, |_, _| zkpot_bank::stop_token_calls())?;
        py.import("atexit")?.call_method1("register", (stop,)).map(drop)
    }
}

fn to_json(report: &impl serde::Serialize) -> String {
    serde_json::to_string(report).expect("a report's keys are strings")
}
