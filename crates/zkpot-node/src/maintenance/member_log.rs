//! The members of each round of a period, kept as the differences between them.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_ledger::{Configuration, MembersDelta, Round, Settings};

/// Each version of the members that no configuration's hash covers, with its first round in the period.
/// The first version is a difference from the genesis.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct MemberLog {
    versions: Vec<(Round, Arc<MembersDelta>)>,
    /// The configuration of the last version.
    #[borsh(skip)]
    last_configuration: Option<Arc<Configuration>>,
}

impl MemberLog {
    pub fn is_empty(&self) -> bool {
        self.versions.is_empty()
    }

    /// Adds the `configuration` of `round`, which follows the last added one.
    pub fn add_round(
        &mut self,
        genesis: &Settings,
        round: Round,
        configuration: &Arc<Configuration>,
    ) {
        let last = self.last_configuration.as_ref();
        if !configuration.is_hashed_with_members()
            && last.is_none_or(|last| last.get_members_hash() != configuration.get_members_hash())
        {
            let delta = configuration.compute_members_delta(last.map_or(genesis, |last| last));
            self.versions.push((round, Arc::new(delta)));
            self.last_configuration = Some(Arc::clone(configuration));
        }
    }

    /// Returns `genesis` with the last members up to `round`. The caller compares their hash.
    pub fn rebuild_members(&self, genesis: &Settings, round: Round) -> Option<Settings> {
        let mut settings = genesis.clone();
        for (_, delta) in self.versions.iter().take_while(|(first, _)| *first <= round) {
            delta.edit_settings(&mut settings).ok()?;
        }
        Some(settings)
    }
}
