//! The options of every command that sends a transaction.

use std::time::Duration;

use clap::Args;
use zkpot_bank::SendOptions;

#[derive(Args)]
pub struct SendArguments {
    /// How long to retry transient refusals, such as no_quorum; never beyond the deadline.
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    retry_seconds: u32,
}

impl SendArguments {
    pub fn to_options(&self) -> SendOptions {
        let retry_timeout = Some(Duration::from_secs(self.retry_seconds.into()));
        SendOptions { retry_timeout }
    }
}
