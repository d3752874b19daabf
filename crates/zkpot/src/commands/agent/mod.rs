//! `zkpot agent`: registers, proves, submits and checks inclusion in every round, unattended.

mod metrics;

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

use self::metrics::AgentMetrics;
use crate::arguments::ConfigArgument;
use crate::event_queue::EventQueue;
use crate::runtime::block_on;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// The current model. Rename another file onto this path to replace it.
    #[arg(long, value_name = "FILE")]
    model: PathBuf,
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
        let progress_queue = Arc::clone(&log_queue);
        let bank = self.config.open_bank()?.with_progress(move |progress| {
            let _ = progress_queue.as_ref().write_all(format!("{progress}\n").as_bytes());
        });
        let events = EventQueue::start_writer(output, std::io::stdout())?;
        let agent =
            Agent::new(bank, &self.model)?.with_unwritten_event_count(events.get_unwritten_count());
        let last_round = self.last_round.unwrap_or(Round::MAX);
        let metrics = AgentMetrics::default();
        let result = block_on(async {
            if let Some(address) = self.metrics_address {
                metrics.start_server(address).await?;
            }
            let report_event = |event| {
                metrics.observe_event(&event);
                events.push_event(&event)
            };
            events.run_service(agent.run_rounds(last_round, report_event), &*log_queue).await
        });
        log_queue.flush_lines();
        result.map(|()| ExitCode::SUCCESS)
    }
}
