//! The validators that have left the committee, and may still hold the only shards of a period.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use zkpot_consensus::MAX_FORMER_PORT_COUNT;
use zkpot_ledger::{
    Configuration, ConfigurationHash, FinalHeader, PublicKey, Round, Settings, Validator,
};
use zkpot_storage::Store;
use zkpot_transport::FormerAddress;

/// Every validator of the stored configurations.
pub(crate) struct ValidatorHistory {
    /// The activation round of the last configuration that has been read.
    newest_round: Round,
    newest_hash: ConfigurationHash,
    /// The validators of that configuration.
    members: Vec<Validator>,
    /// The keys of each committee that a change has replaced, with its last round.
    former_committees: Vec<(Round, Vec<PublicKey>)>,
    /// Each validator that a later configuration lacks, with that configuration's activation round.
    retired: BTreeMap<PublicKey, (Round, Validator)>,
    /// Likewise for each key and peer address.
    former_addresses: BTreeMap<(PublicKey, String), Round>,
}

impl ValidatorHistory {
    pub fn new(genesis: &Configuration) -> Self {
        Self {
            newest_round: 1,
            newest_hash: genesis.get_hash(),
            members: genesis.validators.clone(),
            former_committees: Vec::new(),
            retired: BTreeMap::new(),
            former_addresses: BTreeMap::new(),
        }
    }

    /// Returns the last round and the keys of each committee that a change has replaced.
    pub fn list_former_committees(&mut self, store: &Store) -> &[(Round, Vec<PublicKey>)] {
        self.read_new_configurations(store);
        &self.former_committees
    }

    /// Returns the validators that were members after `round`, and are not in `current`. Each also has
    /// an entry for its former ports, because its last one may be mistyped (rule V4).
    pub fn list_retired(
        &mut self,
        store: &Store,
        current: &Configuration,
        round: Round,
    ) -> Vec<Validator> {
        let addresses = self.list_former_addresses(store);
        let list_entries = |validator: Validator| {
            let host = validator.peer_address.rsplit_once(':').map(|(host, _)| host);
            let entries = (addresses.iter())
                .filter(|former| former.key == validator.public_key)
                .filter(|former| former.address != validator.peer_address)
                .filter(|former| former.address.rsplit_once(':').map(|(host, _)| host) == host)
                .take(MAX_FORMER_PORT_COUNT)
                .map(|former| Validator {
                    peer_address: former.address.clone(),
                    ..validator.clone()
                });
            Vec::from_iter(entries.chain([validator.clone()]))
        };
        (self.retired.values())
            .filter(|(end_round, _)| *end_round > round)
            .map(|(_, validator)| validator.clone())
            .filter(|validator| current.find_validator_index(&validator.public_key).is_none())
            .flat_map(list_entries)
            .collect()
    }

    /// Returns each key and peer address that no member has, newest first.
    pub fn list_former_addresses(&mut self, store: &Store) -> Vec<FormerAddress> {
        self.read_new_configurations(store);
        let mut addresses = Vec::new();
        for ((key, address), end_round) in &self.former_addresses {
            let member = self.members.iter().find(|member| member.peer_address == *address);
            addresses.push(FormerAddress {
                key: *key,
                address: address.clone(),
                last_round: end_round - 1,
                current_key: member.map(|member| member.public_key),
            });
        }
        addresses.sort_by_key(|entry| Reverse(entry.last_round));
        addresses
    }

    /// Stops before a configuration that is damaged, or has not been fetched yet.
    fn read_new_configurations(&mut self, store: &Store) {
        for activation_round in store.get_activation_rounds() {
            if activation_round <= self.newest_round {
                continue;
            }
            // Decoding `Settings` skips the costly validation of every key.
            let transition = store.read_transition::<(FinalHeader, Settings)>(activation_round);
            let Ok((final_header, settings)) = transition else { return };
            if settings.parent_hash != Some(self.newest_hash) {
                return;
            }
            let Some(hash) = final_header.header.scheduled_configuration_hash else { return };
            let list_keys =
                |validators: &[Validator]| Vec::from_iter(validators.iter().map(|v| v.public_key));
            if list_keys(&self.members) != list_keys(&settings.validators) {
                self.former_committees.push((activation_round - 1, list_keys(&self.members)));
            }
            (self.newest_round, self.newest_hash) = (activation_round, hash);
            let get_address = |entry: &Validator| (entry.public_key, entry.peer_address.clone());
            let previous = self.members.iter().map(|entry| (get_address(entry), activation_round));
            self.former_addresses.extend(previous);
            for entry in &settings.validators {
                self.former_addresses.remove(&get_address(entry));
            }
            for validator in std::mem::replace(&mut self.members, settings.validators) {
                if self.members.iter().all(|other| other.public_key != validator.public_key) {
                    self.retired.insert(validator.public_key, (activation_round, validator));
                }
            }
        }
    }
}
