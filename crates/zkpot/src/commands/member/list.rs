//! `zkpot member list`: the banks of the newest configuration.

use std::fmt;
use std::process::ExitCode;

use clap::Args;
use serde::Serialize;
use zkpot_governance::{BankFilter, BankListing, BankStatus};
use zkpot_ledger::PublicKey;
use zkpot_output::Output;

use crate::arguments::ConfigArgument;
use crate::format::format_table;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Only the bank with this name.
    #[arg(long)]
    name: Option<String>,
    /// Only this registrar's banks.
    #[arg(long, value_name = "NAME")]
    registrar: Option<String>,
    /// Only this group's banks.
    #[arg(long)]
    group: Option<String>,
    /// Only the banks that are active, frozen or former.
    #[arg(long)]
    status: Option<BankStatus>,
}

impl Arguments {
    pub async fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        let Self { config, name, registrar, group, status } = self;
        let session = config.connect_session().await?;
        let listing = BankListing::new(&session, &BankFilter { name, registrar, group, status });
        output.print_report(&Report(listing))?;
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Serialize)]
struct Report(BankListing);

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let BankListing { round, banks } = &self.0;
        let format_key =
            |key: Option<PublicKey>| key.map(|key| key.to_string()).unwrap_or_default();
        let rows = banks.iter().map(|bank| {
            [
                bank.bank_id.to_string(),
                bank.name.clone(),
                format!("{}{}", bank.status, if bank.is_pending { "*" } else { "" }),
                bank.registrar.clone().unwrap_or_default(),
                bank.group.clone().unwrap_or_default(),
                format_key(bank.public_key),
                format_key(bank.recovery_key),
            ]
        });
        let header = ["Id", "Bank", "Status", "Registrar", "Group", "Key", "Recovery key"];
        writeln!(formatter, "{}", format_table(header, rows))?;
        if banks.iter().any(|bank| bank.is_pending) {
            writeln!(formatter, "* recorded, and active from round {}", round + 1)?;
        }
        Ok(())
    }
}
