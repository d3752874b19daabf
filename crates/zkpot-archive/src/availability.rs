//! The validators' answers to one request for inventories, and the decisions that follow from them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use zkpot_ledger::{
    Configuration, Digest, Period, PublicKey, SignatureScheme, ValidatorIndex, get_fault_limit,
    get_required_spare_count,
};

use crate::{Code, Holding, Inventory, ShardId, ShardIndex, SignedInventory};

/// A correct validator holds more encodings of a period only while that many committees in a row
/// have failed to secure it.
const MAX_HOLDING_COUNT_PER_PERIOD: usize = 16;
/// How many unconfirmed encodings of a period one validator can make a reader try.
const MAX_UNCONFIRMED_COUNT_PER_HOLDER: usize = 2;

/// Who holds which shards, as one validator has just learned it.
#[derive(Clone, Debug)]
pub struct ShardAvailability {
    configuration: Arc<Configuration>,
    own_key: PublicKey,
    nonce: Digest,
    /// Those of members and of retired validators, the own one included.
    inventories: BTreeMap<PublicKey, Inventory>,
}

/// One encoding of a period, with the validators that say that they hold shards of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Encoding {
    /// The code.
    pub code: Code,
    /// The hash of the manifest.
    pub manifest_hash: Digest,
    /// Each validator's shards.
    pub holders: BTreeMap<PublicKey, BTreeSet<ShardIndex>>,
    /// Whether this validator or more than f members hold it, so that liars have not invented it.
    pub is_confirmed: bool,
}

/// How many faults some periods would survive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Margin {
    /// How many validators can lie or lose their disks. It is negative if shards are lacking.
    pub spare_count: i64,
    /// The most shards that one of the periods needs for decoding.
    pub data_count: usize,
    /// The validators that hold a distinct shard of each of the periods.
    pub holders: BTreeSet<PublicKey>,
}

impl Encoding {
    /// Counts each validator for one shard and each shard for one validator, so that a fault costs
    /// at most one. A member of `configuration` has precedence for the shard with its own index.
    fn compute_margin(&self, configuration: &Configuration) -> Margin {
        let find_assigned_index = |key: &PublicKey| {
            configuration
                .find_validator_index(key)
                .filter(|index| self.holders[key].contains(index))
        };
        let mut candidates = Vec::from_iter(&self.holders);
        candidates.sort_by_cached_key(|(key, indexes)| {
            (find_assigned_index(key).is_none(), indexes.len())
        });
        let mut counted_indexes = BTreeSet::new();
        candidates.retain(|(key, indexes)| {
            find_assigned_index(key)
                .iter()
                .chain(*indexes)
                .any(|index| counted_indexes.insert(*index))
        });
        let data_count = self.code.get_data_count();
        Margin {
            spare_count: candidates.len() as i64 - data_count as i64,
            data_count,
            holders: candidates.into_iter().map(|(key, _)| *key).collect(),
        }
    }
}

impl ShardAvailability {
    /// Starts the availability query of the validator `own_key`, whose newest configuration is `configuration`.
    /// The `nonce` must be random, so that no earlier inventory counts.
    pub fn new(configuration: Arc<Configuration>, own_key: PublicKey, nonce: Digest) -> Self {
        Self { configuration, own_key, nonce, inventories: BTreeMap::new() }
    }

    /// Adds the inventory of `key`, and returns false if it is invalid.
    pub fn add_inventory(
        &mut self,
        key: PublicKey,
        signed: SignedInventory,
        scheme: &dyn SignatureScheme,
    ) -> bool {
        let inventory = signed.verify(&key, self.nonce, scheme);
        inventory.map(|inventory| self.inventories.insert(key, inventory)).is_some()
    }

    /// Returns the configuration whose validators are the members.
    pub fn get_configuration(&self) -> &Arc<Configuration> {
        &self.configuration
    }

    /// Returns this validator's index, if it is a member.
    pub fn find_own_index(&self) -> Option<ValidatorIndex> {
        self.configuration.find_validator_index(&self.own_key)
    }

    /// Returns the validators that claim any shard of `period`.
    pub fn list_holders(&self, period: Period) -> Vec<PublicKey> {
        let keys = self.inventories.keys().copied();
        keys.filter(|key| !self.get_holdings(key, period).is_empty()).collect()
    }

    /// Returns the code of the members.
    pub fn get_code(&self) -> Code {
        Code::new(self.configuration.validators.len()).expect("a configuration has been validated")
    }

    /// Returns the encodings to decode `period` from, in the order in which to try them.
    ///
    /// Unconfirmed ones are left out while a confirmed one would survive f liars. Otherwise each
    /// validator adds only a few, so that liars can neither hide one nor cause many attempts.
    pub fn list_encodings(&self, period: Period) -> Vec<Encoding> {
        let (mut encodings, mut counts) = (self.collect_encodings(period), BTreeMap::new());
        let is_unconfirmed_needed = !self.is_decodable(period);
        encodings.retain(|Encoding { code, holders, is_confirmed, .. }| {
            let count_holder =
                |key: &PublicKey| *counts.entry(*key).and_modify(|count| *count += 1).or_insert(1);
            *is_confirmed
                || is_unconfirmed_needed
                    && holders.values().flatten().collect::<BTreeSet<_>>().len()
                        >= code.get_data_count()
                    && holders.keys().map(count_holder).min()
                        <= Some(MAX_UNCONFIRMED_COUNT_PER_HOLDER)
        });
        encodings
    }

    /// Returns whether a confirmed encoding of `period` can be decoded although f holders lie.
    pub fn is_decodable(&self, period: Period) -> bool {
        self.collect_encodings(period).iter().any(|encoding| {
            encoding.is_confirmed
                && encoding.compute_margin(&self.configuration).spare_count
                    >= self.get_fault_limit() as i64
        })
    }

    /// Returns the confirmed encodings before the others, and those with more holders first.
    fn collect_encodings(&self, period: Period) -> Vec<Encoding> {
        let mut holders = BTreeMap::<_, BTreeMap<_, _>>::new();
        for key in self.inventories.keys() {
            for Holding { code, manifest_hash, indexes, .. } in self.get_holdings(key, period) {
                holders.entry((*code, *manifest_hash)).or_default().insert(*key, indexes.clone());
            }
        }
        let mut encodings: Vec<_> = (holders.into_iter())
            .map(|((code, manifest_hash), holders)| {
                let members = self.configuration.validators.iter();
                let member_count =
                    members.filter(|member| holders.contains_key(&member.public_key)).count();
                let is_confirmed =
                    member_count > self.get_fault_limit() || holders.contains_key(&self.own_key);
                Encoding { code, manifest_hash, holders, is_confirmed }
            })
            .collect();
        encodings.sort_by_key(|encoding| Reverse((encoding.is_confirmed, encoding.holders.len())));
        encodings
    }

    /// Returns the shards of `period` that this validator must write: the one with its index, and
    /// the data shards if it `keeps_everything`. One whose manifest more than f members contradict
    /// counts as missing. A validator that is no member has none.
    pub fn list_missing_shards(&self, period: Period, keeps_everything: bool) -> Vec<ShardId> {
        let mut indexes = self.list_assigned_indexes(keeps_everything);
        let counts = self.count_assigned_holders(period);
        for holding in self.get_holdings(&self.own_key, period) {
            let is_contradicted = (counts.iter()).any(|(hash, count)| {
                *hash != holding.manifest_hash && *count > self.get_fault_limit()
            });
            if holding.code == self.get_code() && !is_contradicted {
                indexes = &indexes - &holding.indexes;
            }
        }
        indexes.into_iter().map(|index| ShardId { period, code: self.get_code(), index }).collect()
    }

    /// Returns whether this validator has its part of `period`: its assigned shards, or one of an earlier
    /// committee's encoding that can still be decoded.
    pub fn has_own_shard(&self, period: Period, keeps_everything: bool) -> bool {
        self.list_missing_shards(period, keeps_everything).is_empty()
            || self.collect_encodings(period).iter().any(|encoding| {
                let margin = encoding.compute_margin(&self.configuration);
                margin.spare_count >= 0 && margin.holders.contains(&self.own_key)
            })
    }

    /// Returns whether every member has answered that it has pruned `period`, and the shards cannot
    /// restore it. A member that has not answered may hold the missing ones.
    pub fn is_lost(&self, period: Period) -> bool {
        let has_pruned =
            |key| self.inventories.get(key).is_some_and(|each| each.pruned_period_count > period);
        self.configuration.validators.iter().all(|member| has_pruned(&member.public_key))
            && (self.collect_encodings(period).iter())
                .all(|encoding| encoding.compute_margin(&self.configuration).spare_count < 0)
    }

    /// Returns whether so many members hold their shard of one encoding of `period` that it would
    /// survive f lying validators and half as many lost disks.
    pub fn is_secured(&self, period: Period) -> bool {
        self.count_assigned_holders(period)
            .into_values()
            .any(|count| count >= self.get_required_holder_count())
    }

    /// Returns the number of holders that secures a period.
    pub fn get_required_holder_count(&self) -> usize {
        let code = self.get_code();
        code.get_data_count() + get_required_spare_count(code.get_shard_count())
    }

    /// The only rule of deletion. Returns whether this validator may delete every copy of `period`
    /// except its assigned shards: it is a member, it holds them, and the period is secured. The
    /// caller must then read back the shards of [`Self::iterate_assigned_holders`].
    pub fn permits_deletion(&self, period: Period, keeps_everything: bool) -> bool {
        self.find_own_index().is_some()
            && self.list_missing_shards(period, keeps_everything).is_empty()
            && self.is_secured(period)
    }

    /// Returns whether this validator may delete its shard `id`, which is not assigned to it.
    pub fn is_obsolete(&self, id: ShardId, keeps_everything: bool) -> bool {
        let is_assigned = id.code == self.get_code()
            && self.list_assigned_indexes(keeps_everything).contains(&id.index);
        !is_assigned && self.permits_deletion(id.period, keeps_everything)
    }

    /// Returns the number of periods whose whole copies cannot be expected from the validators.
    ///
    /// A period counts if more than f members have pruned it, or this validator has. After most
    /// members were replaced there are fewer, so any validator's word suffices for the first
    /// `expired_count` periods, which this validator would prune too.
    pub fn count_pruned_periods(&self, expired_count: u64) -> u64 {
        let get_count = |key| self.inventories.get(key).map_or(0, |i| i.pruned_period_count);
        let members = self.configuration.validators.iter();
        let mut counts: Vec<_> = members.map(|member| get_count(&member.public_key)).collect();
        counts.sort_by_key(|count| Reverse(*count));
        let highest_count = self.inventories.keys().map(get_count).max().unwrap_or(0);
        let own_count = get_count(&self.own_key);
        counts[self.get_fault_limit()].max(own_count).max(highest_count.min(expired_count))
    }

    /// Returns the number of periods that more of the `former_keys` have pruned than their committee's
    /// fault limit. A committee that has grown may lack f + 1 members that ever had its rounds.
    /// Only those that are still members count.
    pub fn count_formerly_pruned_periods(&self, former_keys: &[PublicKey]) -> u64 {
        let members =
            former_keys.iter().filter(|key| self.configuration.find_validator_index(key).is_some());
        let inventories = members.filter_map(|key| self.inventories.get(key));
        let mut counts = Vec::from_iter(inventories.map(|each| each.pruned_period_count));
        counts.sort_by_key(|count| Reverse(*count));
        counts.get(get_fault_limit(former_keys.len())).copied().unwrap_or(0)
    }

    /// Returns the margin of the first `period_count` periods together, or `None` if there are none.
    pub fn compute_margin(&self, period_count: u64) -> Option<Margin> {
        (0..period_count).map(|period| self.compute_period_margin(period)).reduce(|all, next| {
            Margin {
                spare_count: all.spare_count.min(next.spare_count),
                data_count: all.data_count.max(next.data_count),
                holders: &all.holders & &next.holders,
            }
        })
    }

    /// Returns the margin of the best encoding. One that f validators could have invented counts
    /// only if there is no other.
    fn compute_period_margin(&self, period: Period) -> Margin {
        let encodings = self.collect_encodings(period).into_iter();
        let margins = encodings
            .map(|encoding| (encoding.is_confirmed, encoding.compute_margin(&self.configuration)));
        let best = margins.max_by_key(|(is_confirmed, margin)| (*is_confirmed, margin.spare_count));
        let data_count = self.get_code().get_data_count();
        let without_shards =
            Margin { spare_count: -(data_count as i64), data_count, holders: BTreeSet::new() };
        best.map_or(without_shards, |(_, margin)| margin)
    }

    /// Iterates over the members that hold the shard with their own index, each with that shard and
    /// the hash of its manifest.
    ///
    /// A member that knows another configuration does not count. Two validators with different
    /// committees could otherwise each delete the shard that the other relies on.
    pub fn iterate_assigned_holders(
        &self,
        period: Period,
    ) -> impl Iterator<Item = (PublicKey, ShardId, Digest)> {
        let (code, configuration_hash) = (self.get_code(), self.configuration.get_hash());
        (0..).zip(&self.configuration.validators).filter_map(move |(index, member)| {
            let inventory = self.inventories.get(&member.public_key);
            inventory.filter(|inventory| inventory.configuration_hash == configuration_hash)?;
            let holding = (self.get_holdings(&member.public_key, period).iter())
                .find(|entry| entry.code == code && entry.indexes.contains(&index))?;
            Some((member.public_key, ShardId { period, code, index }, holding.manifest_hash))
        })
    }

    /// Counts those members by manifest hash.
    fn count_assigned_holders(&self, period: Period) -> BTreeMap<Digest, usize> {
        let mut counts = BTreeMap::new();
        for (.., manifest_hash) in self.iterate_assigned_holders(period) {
            *counts.entry(manifest_hash).or_default() += 1;
        }
        counts
    }

    fn list_assigned_indexes(&self, keeps_everything: bool) -> BTreeSet<ShardIndex> {
        let data_count = if keeps_everything { self.get_code().get_data_count() } else { 0 };
        let own_index = self.find_own_index().into_iter();
        own_index.flat_map(|index| (0..data_count as ShardIndex).chain([index])).collect()
    }

    fn get_holdings(&self, key: &PublicKey, period: Period) -> &[Holding] {
        let holdings = self.inventories.get(key).map_or(&[][..], |i| i.get_holdings(period));
        &holdings[..holdings.len().min(MAX_HOLDING_COUNT_PER_PERIOD)]
    }

    fn get_fault_limit(&self) -> usize {
        get_fault_limit(self.configuration.validators.len())
    }
}
