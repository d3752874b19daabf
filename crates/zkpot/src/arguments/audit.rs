//! The options of an audit: its range, its source and the evidence from outside the ledger.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;

use clap::Args;
use zkpot_audit::{Audit, Evidence, Export, ProofScope, Source, StartPoint, TrustedRecord};
use zkpot_client::{Session, StoredReceipt};
use zkpot_files::FileFormat;
use zkpot_ledger::Round;

use super::RangeArguments;

#[derive(Args)]
pub struct StartArgument {
    /// Start from the genesis and every earlier record, instead of the certified state before the
    /// range.
    #[arg(long)]
    from_genesis: bool,
}

impl StartArgument {
    pub fn get_start_point(&self) -> StartPoint {
        if self.from_genesis { StartPoint::Genesis } else { StartPoint::State }
    }
}

#[derive(Args)]
pub struct ScopeArgument {
    /// Include every record, but only the proofs that can affect a payment.
    #[arg(long)]
    payments_only: bool,
}

impl ScopeArgument {
    pub fn get_scope(&self) -> ProofScope {
        if self.payments_only { ProofScope::Payments } else { ProofScope::All }
    }
}

#[derive(Args)]
pub struct AuditArguments {
    #[command(flatten)]
    range: RangeArguments,
    #[command(flatten)]
    start: StartArgument,
    #[command(flatten)]
    scope: ScopeArgument,
    /// Audit this directory from `ledger export`, without a network.
    #[arg(long, value_name = "DIRECTORY")]
    export: Option<PathBuf>,
    /// Audit that the ledger has this record, whose hash is from a trusted source.
    #[arg(long = "trusted-record", value_name = "[ROUND:]HASH", num_args = 1..)]
    trusted_records: Vec<TrustedRecord>,
    /// Audit that the ledger has the transaction of this receipt file.
    #[arg(long = "receipt", value_name = "FILE", num_args = 1..)]
    receipts: Vec<PathBuf>,
}

impl AuditArguments {
    /// Returns whether any option besides the range is given.
    pub fn needs_audit(&self) -> bool {
        self.start.from_genesis
            || self.scope.payments_only
            || self.export.is_some()
            || !self.trusted_records.is_empty()
            || !self.receipts.is_empty()
    }

    /// Asks the validators for the range.
    pub async fn fetch_range(&self, session: &Session) -> anyhow::Result<RangeInclusive<Round>> {
        session.synchronize().await?;
        session.link_genesis().await?;
        self.range.resolve_range(session).await
    }

    /// Returns the audit. Its evidence includes what the state directory of `session` has verified.
    pub async fn prepare_audit(&self, session: &Session) -> anyhow::Result<Audit> {
        let (reader, mut evidence) = (session.get_reader(), Evidence::default());
        self.trusted_records.iter().for_each(|record| evidence.add_record(*record));
        for path in &self.receipts {
            evidence.add_receipt(StoredReceipt::read_file(path)?.0);
        }
        let genesis = Arc::clone(session.get_genesis());
        let (rounds, source) = match self.export.as_deref().map(Export::open).transpose()? {
            Some(export) => (
                self.range.resolve_exported_range(genesis.timing, &export)?,
                Source::Export(export),
            ),
            None => (self.fetch_range(session).await?, Source::Network(reader.clone())),
        };
        let last_round = match &source {
            Source::Export(export) => *export.get_rounds().end(),
            Source::Network(_) => *rounds.end(),
        };
        evidence.add_verified_history(reader, last_round);
        let (start_point, log_path) =
            (self.start.get_start_point(), Some(session.get_chain_path("audits.zka")));
        let scope = self.scope.get_scope();
        Ok(Audit { genesis, source, rounds, scope, evidence, start_point, log_path })
    }
}
