//! The validators that have left the committee, and may still hold the only shards of a period.

use std::collections::BTreeMap;

use zkpot_ledger::{
    Configuration, ConfigurationHash, FinalHeader, PublicKey, Round, Settings, Validator,
};

use crate::storage::Store;

/// Every validator of the stored configurations.
pub(super) struct ValidatorHistory {
    /// The activation round of the last configuration that has been read.
    newest_round: Round,
    newest_hash: ConfigurationHash,
    /// The validators of that configuration.
    members: Vec<Validator>,
    /// The keys of each committee that a change has replaced, with its last round.
    former_committees: Vec<(Round, Vec<PublicKey>)>,
    /// Each validator that a later configuration lacks, with that configuration's activation round.
    retired: BTreeMap<PublicKey, (Round, Validator)>,
}

impl ValidatorHistory {
    pub fn new(genesis: &Configuration) -> Self {
        Self {
            newest_round: 1,
            newest_hash: genesis.get_hash(),
            members: genesis.validators.clone(),
            former_committees: Vec::new(),
            retired: BTreeMap::new(),
        }
    }

    /// Returns the last round and the keys of each committee that a change has replaced.
    pub fn list_former_committees(&mut self, store: &Store) -> &[(Round, Vec<PublicKey>)] {
        self.read_new_configurations(store);
        &self.former_committees
    }

    /// Returns the validators that were members after `round`, and are not in `current`.
    pub fn list_retired(
        &mut self,
        store: &Store,
        current: &Configuration,
        round: Round,
    ) -> Vec<Validator> {
        self.read_new_configurations(store);
        (self.retired.values())
            .filter(|(end_round, _)| *end_round > round)
            .map(|(_, validator)| validator.clone())
            .filter(|validator| current.find_validator_index(&validator.public_key).is_none())
            .collect()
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
            for validator in std::mem::replace(&mut self.members, settings.validators) {
                if self.members.iter().all(|other| other.public_key != validator.public_key) {
                    self.retired.insert(validator.public_key, (activation_round, validator));
                }
            }
        }
    }
}
