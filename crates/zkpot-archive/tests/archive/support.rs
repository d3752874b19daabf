//! Committees and inventories whose keys follow from indexes.

use std::sync::Arc;

use zkpot_archive::{Code, Inventory, ShardAvailability, ShardId};
use zkpot_ledger::testing::{TestConsortium, derive_key, describe_validator};
use zkpot_ledger::{
    Configuration, Digest, PublicKey, SecretKey, Signature, SignatureScheme, Signer,
};

pub const NONCE: Digest = Digest([7; 32]);
pub const MANIFEST_HASH: Digest = Digest([8; 32]);

/// Signs with the digest and the public key themselves, which is faster than Ed25519.
struct CheapSigner(PublicKey);

#[derive(Debug)]
struct CheapScheme;

impl Signer for CheapSigner {
    fn get_public_key(&self) -> PublicKey {
        self.0
    }

    fn sign_digest(&self, digest: &Digest) -> Signature {
        Signature([digest.0, self.0.0].concat().try_into().unwrap())
    }
}

impl SignatureScheme for CheapScheme {
    fn is_valid(&self, digest: &Digest, key: &PublicKey, signature: &Signature) -> bool {
        CheapSigner(*key).sign_digest(digest) == *signature
    }
}

pub fn derive_validator_key(validator: usize) -> SecretKey {
    derive_key(1, "validator", validator)
}

/// Returns the configuration whose members are `validators`, in this order.
pub fn build_committee(validators: impl IntoIterator<Item = usize>) -> Arc<Configuration> {
    let mut consortium = TestConsortium::new(1, 1, 0);
    let describe = |validator| describe_validator(validator, &derive_validator_key(validator));
    consortium.settings.validators = validators.into_iter().map(describe).collect();
    consortium.build_genesis()
}

/// Returns a shard of period 0.
pub fn name_shard(shard_count: usize, index: usize) -> ShardId {
    ShardId { period: 0, code: Code::new(shard_count).unwrap(), index: index as u16 }
}

/// Returns the inventory of `shards`, all with [`MANIFEST_HASH`].
pub fn build_inventory(
    configuration: &Configuration,
    shards: impl IntoIterator<Item = ShardId>,
) -> Inventory {
    Inventory::new(configuration.get_hash(), 0, shards.into_iter().map(|id| (id, MANIFEST_HASH)))
}

pub fn add_inventory(availability: &mut ShardAvailability, key: PublicKey, inventory: Inventory) {
    assert!(availability.add_inventory(
        key,
        inventory.sign(&CheapSigner(key), NONCE),
        &CheapScheme
    ));
}

/// Returns the availability query of validator `own`, which has got `inventories` from the validators.
pub fn query_availability(
    configuration: &Arc<Configuration>,
    own: usize,
    inventories: impl IntoIterator<Item = (usize, Inventory)>,
) -> ShardAvailability {
    let get_key = |validator| derive_validator_key(validator).get_public_key();
    let mut availability = ShardAvailability::new(Arc::clone(configuration), get_key(own), NONCE);
    for (validator, inventory) in inventories {
        add_inventory(&mut availability, get_key(validator), inventory);
    }
    availability
}
