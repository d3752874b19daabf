//! The two ways to keep a round so that it survives 10 lying validators and 5 lost disks.

use std::collections::BTreeMap;
use std::thread;

use rand::seq::SliceRandom;
use sha2::{Digest, Sha256};
use zkpot_archive::{Code, ShardIndex};

use crate::network::{AUDITOR, Network, VALIDATOR_COUNT};

type Hash = [u8; 32];

pub trait Layout {
    /// Stores the next round.
    fn store_round(&mut self, network: &Network, bytes: &[u8]);
    /// Returns the authentic bytes of `round` to the auditor.
    fn read_round(&self, network: &Network, round: usize) -> Vec<u8>;
    /// Restores what `validator` should hold of `round`.
    fn repair_round(&self, network: &Network, validator: usize, round: usize);
}

fn compute_hash(bytes: &[u8]) -> Hash {
    Sha256::digest(bytes).into()
}

fn shuffle_validators(validators: impl Iterator<Item = usize>) -> Vec<usize> {
    let mut validators: Vec<_> = validators.collect();
    validators.shuffle(&mut rand::rng());
    validators
}

/// Each round is whole on 16 consecutive validators, which rotate with the round.
#[derive(Default)]
pub struct WholeCopies {
    /// The records determine these.
    round_hashes: Vec<Hash>,
}

impl WholeCopies {
    const COPY_COUNT: usize = 16;

    fn list_holders(round: usize) -> impl Iterator<Item = usize> {
        (round..round + Self::COPY_COUNT).map(|index| index % VALIDATOR_COUNT)
    }

    fn fetch_copy(&self, network: &Network, client: usize, round: usize) -> Vec<u8> {
        let holders = shuffle_validators(Self::list_holders(round)).into_iter();
        let mut copies = holders.filter_map(|holder| network.fetch_file(client, holder, round));
        copies
            .find(|bytes| compute_hash(bytes) == self.round_hashes[round])
            .expect("a copy is intact")
    }
}

impl Layout for WholeCopies {
    fn store_round(&mut self, network: &Network, bytes: &[u8]) {
        let round = self.round_hashes.len();
        Self::list_holders(round).for_each(|holder| network.store_file(holder, round, bytes));
        self.round_hashes.push(compute_hash(bytes));
    }

    fn read_round(&self, network: &Network, round: usize) -> Vec<u8> {
        self.fetch_copy(network, AUDITOR, round)
    }

    fn repair_round(&self, network: &Network, validator: usize, round: usize) {
        if Self::list_holders(round).any(|holder| holder == validator) {
            network.store_file(validator, round, &self.fetch_copy(network, validator, round));
        }
    }
}

/// Each validator holds one of 31 shards, of which any 11 restore the round.
pub struct Shards {
    code: Code,
    /// Whether the auditor fetches the shards itself. In the product, a validator does.
    is_decoded_by_auditor: bool,
    rounds: Vec<EncodedRound>,
}

struct EncodedRound {
    length: usize,
    hash: Hash,
    shard_hashes: Vec<Hash>,
}

impl Shards {
    pub fn new(is_decoded_by_auditor: bool) -> Self {
        Self {
            code: Code::new(VALIDATOR_COUNT).unwrap(),
            is_decoded_by_auditor,
            rounds: Vec::new(),
        }
    }

    /// Asks as many validators at once as shards are missing, until there are enough.
    fn decode_round(&self, network: &Network, client: usize, round: usize) -> Vec<u8> {
        let EncodedRound { length, shard_hashes, .. } = &self.rounds[round];
        let mut holders = shuffle_validators(0..VALIDATOR_COUNT);
        holders.sort_by_key(|holder| *holder != client);
        let (mut holders, mut shards) = (holders.into_iter(), BTreeMap::new());
        let fetch_shard = |holder: usize| {
            let shard = network.fetch_file(client, holder, round)?;
            (compute_hash(&shard) == shard_hashes[holder]).then_some((holder as ShardIndex, shard))
        };
        while let missing_count @ 1.. = self.code.get_data_count() - shards.len() {
            assert!(holders.len() >= missing_count, "round {round} is lost");
            thread::scope(|scope| {
                let batch = holders.by_ref().take(missing_count);
                let threads: Vec<_> = batch.map(|i| scope.spawn(move || fetch_shard(i))).collect();
                shards.extend(threads.into_iter().filter_map(|thread| thread.join().unwrap()));
            });
        }
        self.code.decode_stripe(*length, &shards).unwrap()
    }
}

impl Layout for Shards {
    fn store_round(&mut self, network: &Network, bytes: &[u8]) {
        let shards = self.code.encode_stripe(bytes);
        (0..).zip(&shards).for_each(|(i, shard)| network.store_file(i, self.rounds.len(), shard));
        let shard_hashes = shards.iter().map(|shard| compute_hash(shard)).collect();
        self.rounds.push(EncodedRound {
            length: bytes.len(),
            hash: compute_hash(bytes),
            shard_hashes,
        });
    }

    fn read_round(&self, network: &Network, round: usize) -> Vec<u8> {
        let servers = match self.is_decoded_by_auditor {
            true => vec![AUDITOR],
            false => shuffle_validators(0..VALIDATOR_COUNT),
        };
        let mut responses = servers.into_iter().filter_map(|server| {
            network.send_response(AUDITOR, server, Some(self.decode_round(network, server, round)))
        });
        responses
            .find(|bytes| compute_hash(bytes) == self.rounds[round].hash)
            .expect("a server is correct")
    }

    fn repair_round(&self, network: &Network, validator: usize, round: usize) {
        let shards = self.code.encode_stripe(&self.decode_round(network, validator, round));
        network.store_file(validator, round, &shards[validator]);
    }
}
