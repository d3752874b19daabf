//! The table `membership` of a workload, and the registrars that it adds to the genesis.

use serde::Deserialize;
use zkpot_devnet::KeySource;
use zkpot_ledger::{ACTIVATION_DELAY, Registrar, Round, SecretKey, Settings, Signer};

/// One registrar adds banks in every round, another replaces its banks' keys once, and two proposals are
/// open until the last rounds.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Membership {
    /// When each round's transactions are sent.
    pub at: f64,
    /// The banks that join in each round.
    #[serde(rename = "added_banks")]
    pub added_bank_count: usize,
    /// The banks of the second registrar, which have the lowest even ids.
    #[serde(rename = "stolen_keys")]
    pub stolen_key_count: usize,
    /// The round in which it freezes and replaces their keys.
    pub freeze_round: Round,
}

impl Membership {
    pub const REGISTRAR_NAMES: [&str; 2] = ["office", "processor"];

    pub fn derive_registrar_keys(seed: u64) -> [SecretKey; 2] {
        Self::REGISTRAR_NAMES.map(|name| KeySource::Seed(seed).create_key(name, 0))
    }

    pub fn iterate_stolen_banks(&self) -> impl Iterator<Item = usize> + use<> {
        (0..2 * self.stolen_key_count).step_by(2)
    }

    /// Returns whether `bank` has its replaced key in `round`.
    pub fn is_key_replaced(&self, bank: usize, round: Round) -> bool {
        bank.is_multiple_of(2)
            && bank < 2 * self.stolen_key_count
            && round >= self.freeze_round + ACTIVATION_DELAY
    }

    pub fn appoint_registrars(&self, seed: u64, settings: &mut Settings) {
        for (name, key) in Self::REGISTRAR_NAMES.into_iter().zip(Self::derive_registrar_keys(seed))
        {
            settings.registrars.push(Registrar::new(name.to_owned(), key.get_public_key()));
        }
        for bank in self.iterate_stolen_banks() {
            settings.banks[bank].registrar = Some(Self::REGISTRAR_NAMES[1].to_owned());
        }
    }
}
