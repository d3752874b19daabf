//! Finds the rows of a pending holdout on the ledger under another digest.
//!
//! Each reading of a file draws a new salt. So after a backup, the curator may have read the file again
//! and released it, which the withdrawal of the backup's digest does not prevent.

use std::collections::BTreeSet;

use zkpot_client::{RecordReference, Session};
use zkpot_ledger::{BenchmarkDigest, Signer};
use zkpot_model::FeatureSchema;

use crate::history::Fingerprint;
use crate::ledger_scan::{ScanProgress, fetch_stored_benchmark};
use crate::{CuratorError, History};

/// What a state directory knows about one holdout before its withdrawal.
pub(crate) struct OtherDigestCheck {
    /// It is `None` if its file is damaged.
    fingerprint: Option<Fingerprint>,
    schema: Option<FeatureSchema>,
    /// Whether the history has most of its rows.
    has_known_rows: bool,
    progress: ScanProgress,
    pending_digests: BTreeSet<BenchmarkDigest>,
}

impl OtherDigestCheck {
    /// Damage in `history` weakens the check, and prevents no withdrawal.
    pub fn new(history: &History, digest: BenchmarkDigest) -> Self {
        let fingerprint = history.read_fingerprint(digest).ok();
        Self {
            schema: fingerprint.as_ref().and_then(|each| history.find_fingerprint_schema(each)),
            has_known_rows: fingerprint.as_ref().is_some_and(|each| history.has_most_rows(each)),
            fingerprint,
            progress: history.read_scan_progress().unwrap_or_default(),
            pending_digests: history.list_pending().unwrap_or_default().into_keys().collect(),
        }
    }

    /// Returns whether validators store the rows as a holdout that this key or a former curator's has
    /// announced. It downloads only those that the state directory does not know.
    pub async fn has_uploaded_copy(&self, session: &Session) -> Result<bool, CuratorError> {
        let (reader, own_key) = (session.get_reader(), session.get_key()?.get_public_key());
        let latest = reader.fetch_latest_header().await?.require_quorum()?.value;
        let (Some(latest), Some(fingerprint)) = (latest, &self.fingerprint) else {
            return Ok(false);
        };
        let latest = latest.into_inner().header;
        let scanned = self.progress.get_last_round().filter(|(id, _)| *id == latest.chain_id);
        let first_round = scanned.map_or(1, |(_, round)| round);
        let configuration = reader.get_configuration(latest.round);
        let (mut page, mut compared_digests) = (vec![latest], self.pending_digests.clone());
        while let Some(header) = page.pop() {
            for holdout in header.upcoming.iter().flat_map(|upcoming| &upcoming.holdouts.0) {
                let digest = holdout.digest;
                let is_own =
                    holdout.curator == own_key || !configuration.is_curator(&holdout.curator);
                let is_excluded = self.progress.is_read(digest) && !self.has_known_rows;
                if is_own
                    && !is_excluded
                    && compared_digests.insert(digest)
                    && let Some(rows) = fetch_stored_benchmark(reader, digest, false, None).await?
                    && fingerprint.matches_benchmark(self.schema.as_ref(), &rows)
                {
                    return Ok(true);
                }
            }
            if page.is_empty() && header.round > first_round {
                let parent =
                    RecordReference { round: header.round - 1, hash: header.previous_hash };
                page = reader.fetch_linked_headers(parent, first_round).await?;
            }
        }
        Ok(false)
    }
}
