//! Which rounds a bank may still read after it has left the consortium.

use std::collections::BTreeMap;

use zkpot_ledger::{Bank, BankId, ConfigurationChain, PublicKey, Round, Settings};

/// A bank whose membership has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FormerMember {
    /// Its id.
    pub bank_id: BankId,
    /// The last round of its membership, which is the last one that it may read.
    pub last_round: Round,
}

/// The former members, by their last key. A key that was rotated is nobody's, because it may have
/// been stolen.
#[derive(Clone, Debug, Default)]
pub struct FormerMembers {
    /// The keys in the last added configuration, indexed by bank id.
    current_keys: Vec<Option<PublicKey>>,
    members: BTreeMap<PublicKey, FormerMember>,
}

impl FormerMembers {
    /// Returns the former members that the configurations of `chain` show.
    pub fn from_chain(chain: &ConfigurationChain) -> Self {
        let mut members = Self::default();
        let configurations = chain.iterate_configurations();
        (configurations.take_while(|configuration| configuration.is_hashed_with_members()))
            .for_each(|configuration| members.add_configuration(&configuration));
        members
    }

    /// Adds the successor of the last added configuration, if its hash covers its members. Later members
    /// state their own departure.
    pub fn add_configuration(&mut self, settings: &Settings) {
        if !settings.is_hashed_with_members() {
            return;
        }
        let keys: Vec<_> = settings.banks.iter().map(|bank| bank.public_key).collect();
        self.members.retain(|_, member| keys[member.bank_id as usize].is_none());
        for (bank_id, keys) in (0..).zip(self.current_keys.iter().zip(&keys)) {
            if let (Some(last_key), None) = keys {
                let last_round = settings.activation_round - 1;
                self.members.insert(*last_key, FormerMember { bank_id, last_round });
            }
        }
        self.current_keys = keys;
    }

    /// Returns the former member whose last key was `key`, given the `newest` members.
    pub fn find_member(&self, key: &PublicKey, newest: &Settings) -> Option<FormerMember> {
        let find_departure = |(index, bank): (usize, &Bank)| {
            let departure = bank.departure.filter(|departure| departure.last_key == Some(*key))?;
            Some(FormerMember { bank_id: index as BankId, last_round: departure.last_round })
        };
        let is_unchanged = |member: &FormerMember| {
            let bank = newest.banks.get(member.bank_id as usize);
            bank.is_some_and(|bank| {
                bank.public_key.is_none() && bank.departure.is_none() && !bank.is_frozen
            })
        };
        let departures = newest.banks.iter().enumerate().filter_map(find_departure);
        let earlier = self.members.get(key).copied().filter(is_unchanged);
        departures.max_by_key(|member| member.last_round).or(earlier)
    }
}

#[cfg(test)]
mod tests {
    use zkpot_ledger::testing::TestConsortium;

    use super::*;

    #[test]
    fn a_freeze_ends_the_reads_of_a_bank_that_left_without_a_departure() {
        let (mut settings, mut members) =
            (TestConsortium::new(1, 1, 1).settings, FormerMembers::default());
        members.add_configuration(&settings);
        let key = settings.banks[0].public_key.take().unwrap();
        members.add_configuration(&settings);
        assert!(members.find_member(&key, &settings).is_some());
        settings.banks[0].is_frozen = true;
        assert_eq!(members.find_member(&key, &settings), None);
    }
}
