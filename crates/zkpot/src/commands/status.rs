//! `zkpot status`: whether rounds finalize, and if not, why.

use std::process::ExitCode;

use clap::Args;
use zkpot_output::{Output, get_exit_code};

use crate::arguments::ConfigArgument;
use crate::health::collect_report;
use crate::runtime::block_on;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        let report = block_on(async {
            let session = self.config.connect_session().await?;
            Ok(collect_report(session.get_reader()).await)
        })?;
        output.print_report(&report)?;
        Ok(get_exit_code(report.is_healthy))
    }
}
