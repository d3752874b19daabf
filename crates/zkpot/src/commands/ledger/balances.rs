//! `zkpot ledger balances`: the verified balances after the latest final round.

use std::fmt;

use clap::Args;
use serde::Serialize;
use zkpot_ledger::{BankId, RecordHash, Round};
use zkpot_output::Output;

use crate::arguments::ConfigArgument;
use crate::format::format_table;
use crate::terminal::accept_read;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
}

impl Arguments {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let session = self.config.connect_session().await?;
        let reader = session.get_reader();
        let (round, record_hash, amounts) = match accept_read(reader.fetch_final_round().await?) {
            0 => (0, None, reader.get_configuration(0).get_opening_balances().to_vec()),
            final_round => {
                let response = reader.fetch_balances(final_round).await?;
                let header = response.final_header.header;
                (header.round, Some(header.compute_hash()), response.balances.0)
            }
        };
        let configuration = match round {
            0 => reader.get_configuration(0),
            _ => reader.fetch_configuration(round).await?,
        };
        let balances = (0..).zip(&configuration.banks).map(|(bank_id, bank)| Row {
            bank_id,
            bank: bank.name.clone(),
            balance: amounts.get(bank_id as usize).copied().unwrap_or(0),
        });
        let total = amounts.iter().sum();
        output.print_report(&Report { round, record_hash, total, balances: balances.collect() })
    }
}

#[derive(Serialize)]
struct Report {
    round: Round,
    record_hash: Option<RecordHash>,
    total: u128,
    balances: Vec<Row>,
}

#[derive(Serialize)]
struct Row {
    bank_id: BankId,
    bank: String,
    balance: u128,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.balances.iter();
        let rows =
            rows.map(|row| [row.bank_id.to_string(), row.bank.clone(), row.balance.to_string()]);
        writeln!(formatter, "{}", format_table(["Id", "Bank", "Balance"], rows))?;
        writeln!(formatter, "Total after round {}: {}", self.round, self.total)?;
        self.record_hash.map_or(Ok(()), |hash| writeln!(formatter, "Record: {hash}"))
    }
}
