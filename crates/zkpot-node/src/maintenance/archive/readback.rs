//! Reads back the shards that a deletion relies on, because an inventory lists a file that may have
//! been damaged since it was written. See `journal/bug-pruning-trusts-unread-shards.md`.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;
use zkpot_archive::{Blob, BlobId, ShardAvailability, list_blobs};
use zkpot_ledger::{Period, Round};
use zkpot_transport::ArchiveRequest;

use super::job::Job;
use crate::maintenance::peer_requests::FetcherPool;

pub(super) struct ReadbackState {
    /// Separate from the readers' fetchers, because all validators read a period back at once.
    fetchers: FetcherPool<ArchiveRequest>,
    /// The stripe at which each period last failed. The next attempt starts there, so that a lasting
    /// fault costs one stripe per attempt.
    failed_indexes: Mutex<BTreeMap<Period, usize>>,
}

impl ReadbackState {
    pub fn new(own_key: zkpot_ledger::PublicKey) -> Self {
        Self { fetchers: FetcherPool::new(own_key), failed_indexes: Mutex::default() }
    }
}

impl Job {
    /// Returns whether `availability` permits deletions in `period`, the own assigned shards are intact,
    /// and each stripe has intact pieces on as many members as secure a period.
    pub(super) fn confirm_deletion(
        &self,
        availability: &ShardAvailability,
        period: Period,
    ) -> bool {
        availability.permits_deletion(period, self.keeps_everything)
            && self.verify_assigned_shards(availability, period).is_some()
    }

    /// Like [`Self::confirm_deletion`], but it reads no shard if pruning deletes no proof or holdout,
    /// as after a backfill that has skipped `period`. Such a period need not be secured either, because
    /// a lost one never is, and would block the pruning of all later ones.
    pub(super) fn confirm_pruning(&self, availability: &ShardAvailability, period: Period) -> bool {
        let is_permitted = availability.permits_deletion(period, self.keeps_everything);
        let mut rounds = self.periods.get_rounds(period);
        let is_skipped = *rounds.end() <= self.store.get_skipped_round();
        (is_permitted || is_skipped)
            && (!rounds.any(|round| self.may_hold_blobs(round))
                || is_permitted && self.verify_assigned_shards(availability, period).is_some())
    }

    fn may_hold_blobs(&self, round: Round) -> bool {
        let Ok(Some(stored)) = self.store.read_record(round) else { return true };
        let may_hold_blob = |blob: &Blob| match blob.get_id() {
            BlobId::Proofs(_) => (stored.record.entries.iter())
                .filter(|entry| entry.header.get_submission().is_some())
                .any(|entry| {
                    self.store.has_transaction(round, entry.header.compute_id()).unwrap_or(true)
                }),
            BlobId::Holdout(digest) => self.benchmarks.contains_benchmark(digest),
        };
        list_blobs(&stored.record).iter().any(may_hold_blob)
    }

    fn verify_assigned_shards(
        &self,
        availability: &ShardAvailability,
        period: Period,
    ) -> Option<()> {
        let mut manifest = None;
        for id in self.shards.list_all().ok()? {
            if id.period == period && !availability.is_obsolete(id, self.keeps_everything) {
                manifest =
                    Some(self.shards.verify_shard(id, |length| self.pace_work(length).ok())?);
            }
        }
        let (manifest, own_key) = (manifest?, self.signer.get_public_key());
        let manifest_hash = manifest.compute_hash();
        let holders: Vec<_> = (availability.iterate_assigned_holders(period))
            .filter(|(key, _, hash)| *key != own_key && *hash == manifest_hash)
            .collect();
        let ReadbackState { fetchers, failed_indexes } = &self.readback_state;
        let first_index = failed_indexes.lock().remove(&period).unwrap_or(0);
        let iterate_stripes = || manifest.iterate_stripes().enumerate();
        let stripes =
            iterate_stripes().skip(first_index).chain(iterate_stripes().take(first_index));
        let peer_count = availability.get_required_holder_count() - 1;
        for (stripe_index, (stripe, offset, length)) in stripes {
            self.pace_work(0).ok()?;
            let requests = (holders.iter())
                .map(|(key, id, _)| (*key, ArchiveRequest::Piece(*id, offset, length as u32)));
            let verify_piece = |request, piece: Bytes| {
                let ArchiveRequest::Piece(id, ..) = request else { return None };
                stripe.is_piece(id.index, &piece).then_some(())
            };
            let pieces =
                self.fetch_values_with(fetchers, requests.collect(), peer_count, verify_piece);
            if pieces.is_none() {
                tracing::warn!(period, stripe_index, "too few intact pieces for a deletion");
                failed_indexes.lock().insert(period, stripe_index);
                return None;
            }
        }
        Some(())
    }
}
