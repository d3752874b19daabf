//! `zkpot receipt explain`: what a receipt proves, and what the record made of its transaction.

use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::Subcommand;
use serde::Serialize;
use zkpot_bank::{Explanation, Status, count_signatures, explain_transaction};
use zkpot_client::{StoredReceipt, verify_admission};
use zkpot_files::FileFormat;
use zkpot_output::{Output, get_exit_code};

use crate::arguments::ConfigArgument;
use crate::runtime::block_on;
use crate::terminal::warn_if_provisional;

#[derive(Subcommand)]
pub enum Arguments {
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
        let Self::Explain { receipt, config, wait } = self;
        let StoredReceipt(proof) = StoredReceipt::read_file(&receipt)?;
        let (report, has_retired_quorum) = block_on(async {
            let session = config.connect_session().await?;
            let client = session.get_client();
            let header =
                verify_admission(&client.get_chain(), &proof).context("the receipt is invalid")?;
            if wait {
                client.wait_for_round(header.round).await?;
            }
            let explanation = explain_transaction(&session, header).await?;
            warn_if_provisional(client);
            Ok((explanation, client.has_retired_quorum(header.round)))
        })?;
        let signature_count = count_signatures(&proof);
        let is_missing = report.status == Status::Absent;
        output.print_report(&ReceiptReport {
            signature_count,
            has_retired_quorum,
            explanation: report,
        })?;
        Ok(get_exit_code(!is_missing))
    }
}

#[derive(Serialize)]
struct ReceiptReport {
    signature_count: usize,
    has_retired_quorum: bool,
    #[serde(flatten)]
    explanation: Explanation,
}

impl fmt::Display for ReceiptReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "The receipt is valid: {} validators signed it.",
            self.signature_count
        )?;
        write!(formatter, "{}", self.explanation)?;
        if self.explanation.status == Status::Absent && self.has_retired_quorum {
            writeln!(
                formatter,
                "A quorum broke its promise, or its keys signed after their retirement."
            )?;
        } else if self.explanation.status == Status::Absent {
            writeln!(
                formatter,
                "This receipt and that record prove that a quorum broke its promise."
            )?;
        }
        Ok(())
    }
}
