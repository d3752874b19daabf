//! The options that give an audit evidence from outside the ledger.

use std::path::PathBuf;

use clap::Args;
use zkpot_client::StoredReceipt;
use zkpot_client::audit::{Evidence, TrustedRecord};
use zkpot_files::FileFormat;

#[derive(Args)]
pub struct EvidenceArguments {
    /// A record hash from a trusted source, such as the previous audit. The ledger must have it.
    #[arg(long = "trusted-record", value_name = "[ROUND:]HASH", num_args = 1..)]
    trusted_records: Vec<TrustedRecord>,
    /// A bank's receipt file. The ledger must have its transaction.
    #[arg(long = "receipt", value_name = "FILE", num_args = 1..)]
    receipts: Vec<PathBuf>,
}

impl EvidenceArguments {
    pub fn load_evidence(&self) -> anyhow::Result<Evidence> {
        let mut evidence = Evidence::default();
        self.trusted_records.iter().for_each(|record| evidence.add_record(*record));
        for path in &self.receipts {
            evidence.add_receipt(StoredReceipt::read_file(path)?.0);
        }
        Ok(evidence)
    }
}
