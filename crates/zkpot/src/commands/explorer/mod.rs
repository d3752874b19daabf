//! `zkpot explorer`: a read-only page on a loopback port, fed by verified reads.

mod api;
mod availability;
mod error;
mod history;
mod id_prefix;
mod members;
mod membership;
mod routes;
mod timeline;

use std::fmt;
use std::net::Ipv4Addr;
use std::process::ExitCode;

use anyhow::Context;
use clap::Args;
use rand::RngExt;
use serde::Serialize;
use tokio::net::TcpListener;
use zkpot_output::Output;

use crate::arguments::ConfigArgument;
use crate::runtime::block_on;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// The loopback port of the page; 0 selects a free one.
    #[arg(long, default_value_t = 8800)]
    port: u16,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        block_on(async {
            let session = self.config.connect_session().await?;
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, self.port)).await;
            let listener = listener.with_context(|| {
                format!("cannot listen on port {}; choose another with --port", self.port)
            })?;
            // The ledger is for members, but every user of this machine can connect to the port.
            let prefix = format!("/{:032x}", rand::rng().random::<u128>());
            let url = format!("http://{}{prefix}/", listener.local_addr()?);
            output.print_report(&Report { url })?;
            axum::serve(listener, routes::build_router(session, &prefix)).await?;
            Ok(ExitCode::SUCCESS)
        })
    }
}

#[derive(Serialize)]
struct Report {
    url: String,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Open {} in a browser. Press Ctrl-C to stop.", self.url)
    }
}
