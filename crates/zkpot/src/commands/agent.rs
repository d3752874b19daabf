//! `zkpot agent`: registers, proves, submits and checks inclusion in every round, unattended.

use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use clap::{Args, value_parser};
use zkpot_bank::Agent;
use zkpot_ledger::Round;
use zkpot_node::LogQueue;
use zkpot_output::Output;

use crate::agent_service::ServiceOptions;
use crate::arguments::ConfigArgument;
use crate::runtime::block_on;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// The current model. Rename another file onto this path to replace it.
    #[arg(long, value_name = "FILE", required_unless_present = "bank_directory")]
    model: Option<PathBuf>,
    /// Take part for every subdirectory of DIR that has a bank.key and a model.zkm. The configuration
    /// file may then be any member's.
    #[arg(long, value_name = "DIR", conflicts_with = "model")]
    bank_directory: Option<PathBuf>,
    /// Exit once this round is final and checked [default: never].
    #[arg(long, value_name = "ROUND", value_parser = value_parser!(Round).range(1..))]
    last_round: Option<Round>,
    /// Serve Prometheus metrics over HTTP at this IP address and port, such as 127.0.0.1:7002.
    #[arg(long, value_name = "ADDRESS")]
    metrics_address: Option<SocketAddr>,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        // A step that reports its progress must not wait for standard error.
        let log_queue = LogQueue::start_writer()?;
        let agent = self.create_agent(Arc::clone(&log_queue))?;
        let options = ServiceOptions {
            last_round: self.last_round,
            metrics_address: self.metrics_address,
            output,
        };
        let result = block_on(options.run_agent(agent, std::io::stdout(), &*log_queue));
        log_queue.flush_lines();
        result.map(|()| ExitCode::SUCCESS)
    }

    fn create_agent(&self, progress_queue: Arc<LogQueue>) -> anyhow::Result<Agent> {
        Ok(match (&self.bank_directory, &self.model) {
            (Some(directory), _) => Agent::for_processor(self.config.open_session()?, directory)?,
            (None, model) => {
                let bank = self.config.open_bank()?.with_progress(move |progress| {
                    let _ = progress_queue.as_ref().write_all(format!("{progress}\n").as_bytes());
                });
                Agent::new(bank, model.as_ref().expect("clap requires one of the two options"))?
            }
        })
    }
}
