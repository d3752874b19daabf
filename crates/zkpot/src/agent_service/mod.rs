//! Runs an agent with its queue of events and its metrics, for the command and for Python.

mod metrics;

use std::io::Write;
use std::net::SocketAddr;

use zkpot_bank::{Agent, BankEvent, Event};
use zkpot_ledger::Round;
use zkpot_output::Output;

use self::metrics::AgentMetrics;
use crate::event_queue::{EventQueue, MAX_QUEUED_EVENT_COUNT};

/// The events that a hosted bank can have in one round, for which the queue gets more capacity.
const EVENT_COUNT_PER_BANK: usize = 4;

/// The options of `zkpot agent` that concern no bank.
#[derive(Clone, Copy, Debug)]
pub struct ServiceOptions {
    /// The run ends once this round is final and checked.
    pub last_round: Option<Round>,
    /// Where to serve Prometheus metrics.
    pub metrics_address: Option<SocketAddr>,
    /// The format of the events.
    pub output: Output,
}

impl ServiceOptions {
    /// Runs `agent`, and writes each event to `stream` in one call. That may block, but `warnings` must not.
    pub async fn run_agent(
        self,
        agent: Agent,
        stream: impl Write + Send + 'static,
        warnings: impl Write,
    ) -> anyhow::Result<()> {
        self.start_agent(agent, stream, warnings).await?.await
    }

    /// Opens the metrics port, and returns the rest of [`Self::run_agent`].
    pub async fn start_agent(
        self,
        agent: Agent,
        stream: impl Write + Send + 'static,
        mut warnings: impl Write,
    ) -> anyhow::Result<impl Future<Output = anyhow::Result<()>>> {
        for message in zkpot_client::check_sender_settings() {
            let _ = warnings.write_all(format!("warning: {message}\n").as_bytes());
        }
        let (events, metrics) = (
            EventQueue::start_writer(self.output, stream)?,
            AgentMetrics::new(agent.is_processor()),
        );
        let agent = agent.with_unwritten_event_count(events.get_unwritten_count());
        let server = match self.metrics_address {
            Some(address) => Some(metrics.start_server(address).await?),
            None => None,
        };
        Ok(async move {
            let _server = server;
            let report_event = |event: BankEvent| {
                metrics.observe_event(&event);
                let capacity = match event.event {
                    // The agent checks no round while many events are queued, which bounds these.
                    Event::Result(_) | Event::BrokenPromise(_) => usize::MAX,
                    _ => MAX_QUEUED_EVENT_COUNT + EVENT_COUNT_PER_BANK * metrics.get_bank_count(),
                };
                events.push_with_capacity(&event, capacity)
            };
            let run = agent.run_banks(self.last_round.unwrap_or(Round::MAX), report_event);
            events.run_service(run, warnings).await
        })
    }
}
