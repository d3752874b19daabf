//! A validator's signed statement of the shards that it holds durably.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_ledger::{
    ConfigurationHash, Digest, Domain, Period, PublicKey, Signature, SignatureScheme, Signer,
    compute_hash,
};

use crate::{Code, ShardIndex};

/// Names one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ShardId {
    /// The period that it encodes.
    pub period: Period,
    /// The code.
    pub code: Code,
    /// Its index in the code.
    pub index: ShardIndex,
}

/// A validator's shards of one encoding of one period.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holding {
    /// The period.
    pub period: Period,
    /// The code.
    pub code: Code,
    /// The hash of the [`Manifest`](crate::Manifest).
    pub manifest_hash: Digest,
    /// The shards.
    pub indexes: BTreeSet<ShardIndex>,
}

/// What one validator holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inventory {
    /// The newest configuration that it knows. It deletes no shard that this configuration assigns
    /// to it, until a later one's validators hold theirs.
    pub configuration_hash: ConfigurationHash,
    /// The number of periods whose whole copies it has deleted, or has decided not to fetch.
    pub pruned_period_count: u64,
    /// Its shards, in ascending order of period.
    pub holdings: Vec<Holding>,
}

/// An inventory that answers one request.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedInventory {
    inventory: Inventory,
    signature: Signature,
}

impl Inventory {
    /// Creates an inventory of `shards`, each of which comes with the hash of its manifest.
    pub fn new(
        configuration_hash: ConfigurationHash,
        pruned_period_count: u64,
        shards: impl IntoIterator<Item = (ShardId, Digest)>,
    ) -> Self {
        let mut shards: Vec<_> =
            shards.into_iter().map(|(id, hash)| ((id.period, id.code, hash), id.index)).collect();
        shards.sort();
        let holdings = shards.chunk_by(|left, right| left.0 == right.0).map(|group| {
            let (period, code, manifest_hash) = group[0].0;
            let indexes = group.iter().map(|(_, index)| *index).collect();
            Holding { period, code, manifest_hash, indexes }
        });
        Self { configuration_hash, pruned_period_count, holdings: holdings.collect() }
    }

    /// Signs the inventory for the request with the random `nonce`.
    pub fn sign(self, signer: &dyn Signer, nonce: Digest) -> SignedInventory {
        let signature = signer.sign_digest(&compute_hash(Domain::Inventory, &(nonce, &self)));
        SignedInventory { inventory: self, signature }
    }

    pub(crate) fn get_holdings(&self, period: Period) -> &[Holding] {
        let later = &self.holdings[self.holdings.partition_point(|entry| entry.period < period)..];
        &later[..later.partition_point(|entry| entry.period == period)]
    }
}

impl SignedInventory {
    /// Returns the inventory if it is well formed, and `key` signed it for the request `nonce`.
    pub(crate) fn verify(
        self,
        key: &PublicKey,
        nonce: Digest,
        scheme: &dyn SignatureScheme,
    ) -> Option<Inventory> {
        let Self { inventory, signature } = self;
        let get_key = |entry: &Holding| (entry.period, entry.code, entry.manifest_hash);
        let has_valid_indexes = |Holding { code, indexes, .. }: &Holding| {
            indexes.last().is_some_and(|index| usize::from(*index) < code.get_shard_count())
        };
        let digest = compute_hash(Domain::Inventory, &(nonce, &inventory));
        (inventory.holdings.is_sorted_by(|left, right| get_key(left) < get_key(right))
            && inventory.holdings.iter().all(has_valid_indexes)
            && scheme.is_valid(&digest, key, &signature))
        .then_some(inventory)
    }
}
