//! Which rounds a bank may still read after it has left the consortium.

use std::collections::BTreeMap;

use zkpot_ledger::{BankId, PublicKey, Round, Settings};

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
    /// Adds the successor of the last added configuration.
    pub fn add_configuration(&mut self, settings: &Settings) {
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

    /// Returns the former member whose last key was `key`.
    pub fn find_member(&self, key: &PublicKey) -> Option<FormerMember> {
        self.members.get(key).copied()
    }
}
