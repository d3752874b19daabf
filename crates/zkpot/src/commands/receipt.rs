//! `zkpot receipt`: what a receipt proves, and what the record made of its transaction.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use clap::Subcommand;
use zkpot_bank::{ReceiptReport, Status, VerifiedReceipt, confirm_receipt};
use zkpot_client::StoredReceipt;
use zkpot_files::FileFormat;
use zkpot_output::{Output, get_exit_code};

use crate::arguments::ConfigArgument;
use crate::runtime::block_on;
use crate::terminal::warn_if_provisional;

#[derive(Subcommand)]
pub enum Arguments {
    /// Verify a receipt's signatures, without reading the record.
    Verify {
        /// A receipt file.
        receipt: PathBuf,
        #[command(flatten)]
        config: ConfigArgument,
    },
    /// Verify a receipt, and explain its inclusion, rank and reward.
    Explain {
        /// A receipt file from the state directory.
        receipt: PathBuf,
        #[command(flatten)]
        config: ConfigArgument,
        /// Wait until the receipt's round is final.
        #[arg(long)]
        wait: bool,
    },
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        let (receipt, config, wait) = match self {
            Self::Verify { receipt, config } => return verify_file(&receipt, &config, output),
            Self::Explain { receipt, config, wait } => (receipt, config, wait),
        };
        let StoredReceipt(proof) = StoredReceipt::read_file(&receipt)?;
        let report = block_on(async {
            let session = config.connect_session().await?;
            let reader = session.get_reader();
            if wait {
                reader.wait_for_round(confirm_receipt(&session, &proof).await?.round).await?;
            }
            let report = ReceiptReport::explain_receipt(&session, &proof).await?;
            warn_if_provisional(reader);
            Ok(report)
        })?;
        output.print_report(&report)?;
        Ok(get_exit_code(report.explanation.status != Status::Absent))
    }
}

fn verify_file(path: &Path, config: &ConfigArgument, output: Output) -> anyhow::Result<ExitCode> {
    let StoredReceipt(proof) = StoredReceipt::read_file(path)?;
    let report =
        block_on(async { Ok(VerifiedReceipt::verify(&config.open_session()?, &proof).await?) })?;
    output.print_report(&report)?;
    Ok(ExitCode::SUCCESS)
}
