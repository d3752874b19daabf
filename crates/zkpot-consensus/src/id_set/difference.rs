//! Transfers an id set as its difference from a set that the requester has, its *base* (rule R14).
//! See `journal/id-differences.md`.
//!
//! Ids are hashes, so their first bytes spread them evenly over buckets. The requester sends a
//! fingerprint of each bucket of its base, and gets the ids of the buckets that differ. It then checks the
//! set's hash, so a collision of fingerprints costs only a second request.

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_ledger::{Digest, TransactionId};

use super::IdSet;

/// The mean number of a base's ids in a bucket. A request then has 1/128 of the base's length.
const IDS_PER_BUCKET: usize = 16;
/// The most fingerprints in a request, which fill half of a control message.
pub(crate) const MAX_BUCKET_COUNT: usize = 1 << 15;

/// Names the first `id_count` ids that a validator has admitted in a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InventoryHash {
    /// The hash of their [`IdSet`].
    pub content_hash: Digest,
    /// Their number, from which the validator finds them again.
    pub id_count: u32,
}

/// Asks for an [`IdSetDifference`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DifferenceRequest {
    /// The hash of the requested set.
    pub content_hash: Digest,
    /// The `id_count` of the recipient's [`InventoryHash`], if that has named the set.
    pub inventory_count: Option<u32>,
    /// One for each bucket of the base. Without any, the whole set is requested.
    pub fingerprints: Vec<u32>,
}

/// The part of an id set that differs from a requester's base.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IdSetDifference {
    /// The hash of the set.
    pub content_hash: Digest,
    /// The indexes of the buckets that differ, in ascending order.
    pub bucket_indexes: Vec<u32>,
    /// The set's ids in those buckets, in the sender's order of admission. The members of a batch are
    /// thus adjacent, and are requested together with their one certificate.
    pub ids: Vec<TransactionId>,
}

impl DifferenceRequest {
    /// Asks for the difference of the set with `content_hash` from `base`.
    pub fn new(content_hash: Digest, inventory_count: Option<u32>, base: &IdSet) -> Self {
        let fingerprints = compute_fingerprints(base.as_slice(), count_buckets(base), content_hash);
        Self { content_hash, inventory_count, fingerprints }
    }

    /// Returns the reply for the set of `ids`, whose order it keeps.
    pub fn compute_difference(&self, ids: &[TransactionId]) -> IdSetDifference {
        let (content_hash, bucket_count) = (self.content_hash, self.fingerprints.len());
        let own = compute_fingerprints(ids, bucket_count, content_hash);
        let is_different =
            |index: usize| own.get(index).is_none_or(|f| *f != self.fingerprints[index]);
        let bucket_indexes = (0..bucket_count).filter(|index| is_different(*index));
        IdSetDifference {
            content_hash,
            bucket_indexes: bucket_indexes.map(|index| index as u32).collect(),
            ids: ids
                .iter()
                .filter(|id| is_different(find_bucket(id, bucket_count)))
                .copied()
                .collect(),
        }
    }
}

impl IdSetDifference {
    /// Returns the set, unless it lacks the hash. `base` is that of the request.
    pub(crate) fn apply_to(&self, base: &IdSet) -> Option<IdSet> {
        let kept_ids = self.filter_kept_ids(base, base.as_slice());
        let ids: IdSet = kept_ids.chain(self.ids.iter().copied()).collect();
        (ids.compute_hash() == self.content_hash).then_some(ids)
    }

    /// Returns those of `ids`, a part of `base`, whose buckets are equal in both sets.
    pub(crate) fn filter_kept_ids<'a>(
        &self,
        base: &IdSet,
        ids: &'a [TransactionId],
    ) -> impl Iterator<Item = TransactionId> + use<'a> {
        let mut is_equal = vec![true; count_buckets(base)];
        for index in &self.bucket_indexes {
            is_equal.get_mut(*index as usize).into_iter().for_each(|flag| *flag = false);
        }
        ids.iter().copied().filter(move |id| is_equal[find_bucket(id, is_equal.len())])
    }
}

fn count_buckets(base: &IdSet) -> usize {
    base.as_slice().len().div_ceil(IDS_PER_BUCKET).min(MAX_BUCKET_COUNT)
}

fn read_word(bytes: &[u8; 32], index: usize) -> u64 {
    u64::from_be_bytes(bytes.as_chunks().0[index])
}

fn find_bucket(id: &TransactionId, bucket_count: usize) -> usize {
    ((u128::from(read_word(&id.0, 0)) * bucket_count as u128) >> u64::BITS) as usize
}

/// Sums a multiply-shift hash of each id. Its key is the set's hash, so that no bank can choose ids that
/// collide in every request.
fn compute_fingerprints(ids: &[TransactionId], bucket_count: usize, key: Digest) -> Vec<u32> {
    let mut fingerprints = vec![0u32; bucket_count];
    for id in ids {
        let product =
            (read_word(&id.0, 1) ^ read_word(&key.0, 0)).wrapping_mul(read_word(&key.0, 1) | 1);
        if let Some(sum) = fingerprints.get_mut(find_bucket(id, bucket_count)) {
            *sum = sum.wrapping_add((product >> u32::BITS) as u32);
        }
    }
    fingerprints
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use zkpot_ledger::{Domain, compute_hash};

    use super::*;

    fn create_ids(indexes: Range<u32>) -> Vec<TransactionId> {
        indexes
            .map(|index| TransactionId(compute_hash::<Digest>(Domain::ManifestContent, &index).0))
            .collect()
    }

    /// Returns the bytes of the request and the reply that transfer `indexes`.
    fn transfer_ids(base_indexes: Range<u32>, indexes: Range<u32>) -> usize {
        let (base, ids) = (IdSet::from_iter(create_ids(base_indexes)), create_ids(indexes));
        let expected = IdSet::from_iter(ids.clone());
        let request = DifferenceRequest::new(expected.compute_hash(), None, &base);
        let difference = request.compute_difference(&ids);
        assert_eq!(difference.apply_to(&base), Some(expected));
        borsh::object_length(&(request, difference)).unwrap()
    }

    #[test]
    fn transfers_any_set_from_any_base() {
        for base in [0..0, 0..1, 0..100, 50..5_000] {
            for ids in [0..0, 0..1, 1..2, 0..100, 90..3_000, 9_000..9_100] {
                transfer_ids(base.clone(), ids);
            }
        }
    }

    #[test]
    fn the_length_follows_the_difference_and_exceeds_the_set_by_at_most_two_percent() {
        assert!(transfer_ids(0..24_000, 0..24_000) < 6_200);
        assert!(transfer_ids(0..24_000, 5..24_005) < 13_000);
        assert!(transfer_ids(0..24_000, 24_000..48_000) < 24_000 * 32 * 102 / 100);
    }

    #[test]
    fn keeps_the_order_of_the_sender() {
        let ids = create_ids(0..100);
        let request = DifferenceRequest::new(Digest([1; 32]), None, &IdSet::default());
        assert_eq!(request.compute_difference(&ids).ids, ids);
    }

    #[test]
    fn rejects_an_altered_difference() {
        let (base, ids) = (IdSet::from_iter(create_ids(0..100)), create_ids(0..101));
        let request =
            DifferenceRequest::new(IdSet::from_iter(ids.clone()).compute_hash(), None, &base);
        let alterations: [fn(&mut IdSetDifference); 3] = [
            |difference| _ = difference.ids.pop(),
            |difference| difference.ids.push(TransactionId([0; 32])),
            |difference| difference.bucket_indexes = (0..7).chain([u32::MAX]).collect(),
        ];
        for alter in alterations {
            let mut difference = request.compute_difference(&ids);
            alter(&mut difference);
            assert_eq!(difference.apply_to(&base), None);
        }
    }
}
