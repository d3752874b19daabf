//! The options of every command that sends a transaction.

use std::time::Duration;

use clap::Args;
use zkpot_bank::SendOptions;
use zkpot_ledger::ValidatorIndex;

#[derive(Args)]
pub struct SendArguments {
    /// Use only the validator with this index, from 0. Repeat it to allow several.
    #[arg(long = "gateway", value_name = "INDEX")]
    gateways: Vec<ValidatorIndex>,
    /// How long to retry transient refusals, such as no_quorum; never beyond the deadline.
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    retry_seconds: u32,
}

impl SendArguments {
    pub fn to_options(&self) -> SendOptions {
        let retry_timeout = Some(Duration::from_secs(self.retry_seconds.into()));
        SendOptions { gateways: self.gateways.clone(), retry_timeout }
    }
}
