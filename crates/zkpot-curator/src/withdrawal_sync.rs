//! Applies the ledger's withdrawals to the stored holdouts, and sends those that the ledger lacks.

use std::collections::BTreeMap;

use zkpot_client::{Session, SubmitOptions};
use zkpot_ledger::{BenchmarkDigest, Body, Digest, Round, Withdrawal};

use crate::error::CuratorError;
use crate::sending::submit_body;
use crate::source_id::{derive_source_id, hash_source};
use crate::store::Store;

/// Leaves half of a sender's transactions in a round to announcements and releases.
const MAX_SENT_COUNT_PER_ROUND: usize = 4;

#[derive(Default)]
pub(crate) struct WithdrawalSync {
    /// The `source_id` of each stored holdout whose file has been hashed.
    source_ids: BTreeMap<BenchmarkDigest, Digest>,
    /// The round of each withdrawal's last receipt, while that round is not final.
    receipt_rounds: BTreeMap<BenchmarkDigest, Round>,
}

impl WithdrawalSync {
    /// Marks each stored holdout whose digest or file has a withdrawal in the scanned records.
    pub fn adopt_recorded(&mut self, session: &Session, store: &Store) -> Result<(), CuratorError> {
        let (history, holdouts) = (store.lock_history()?, store.list_holdouts()?);
        self.source_ids.retain(|digest, _| holdouts.iter().any(|other| other.digest == *digest));
        for holdout in holdouts {
            let (digest, path) = (holdout.digest, store.get_source_path(&holdout.file_name));
            if !self.source_ids.contains_key(&digest)
                && let Some(source_hash) = hash_source(&path, &holdout.file_name)
            {
                self.source_ids.insert(digest, derive_source_id(session, source_hash)?);
            }
            let source_id = self.source_ids.get(&digest).copied();
            if history.is_recorded(&Withdrawal { digest, source_id })? {
                history.adopt_withdrawal(digest)?;
            }
        }
        Ok(())
    }

    /// Sends the completed withdrawals that the records up to `scanned_round` lack, once `round` has
    /// rules version 4.
    pub async fn send_unrecorded(
        &mut self,
        session: &Session,
        store: &Store,
        scanned_round: Round,
        round: Round,
    ) -> Result<(), CuratorError> {
        if !session.get_reader().get_configuration(round).has_version_4_rules() {
            return Ok(());
        }
        self.receipt_rounds.retain(|_, receipt_round| *receipt_round > scanned_round);
        let entries = store.lock_history()?.list_unrecorded()?;
        for entry in entries {
            if self.receipt_rounds.contains_key(&entry.digest)
                || self.receipt_rounds.len() >= MAX_SENT_COUNT_PER_ROUND
            {
                continue;
            }
            let digest = entry.digest;
            if store.lock_history()?.is_recorded(&Withdrawal { digest, source_id: None })? {
                store.lock_history()?.remove_unrecorded(entry)?;
                continue;
            }
            let source_id = entry.source_hash.map(|hash| derive_source_id(session, hash));
            let body = Body::Withdrawal(Withdrawal { digest, source_id: source_id.transpose()? });
            submit_body(session, round, body, &SubmitOptions::default()).await?.map_err(
                |cause| {
                    let name = format!("holdout {digest}");
                    CuratorError::NotSaved { name, action: "withdrawal", cause }
                },
            )?;
            self.receipt_rounds.insert(digest, round);
        }
        Ok(())
    }
}
