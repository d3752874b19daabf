//! The configurations after a trusted one, kept as the changes that made them.
//!
//! A configuration of 600 banks has 50 KB, and a typical change 100 bytes. So only the newest
//! configurations are kept whole, and an older one is rebuilt when a read needs it. From rules version 4
//! on, a successor has no members.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{ChainError, Change, Configuration, ConfigurationHash, Round, TrustedConfiguration};

/// Covers the last final round and the two open ones.
const WHOLE_CONFIGURATION_COUNT: usize = 3;
/// Every configuration whose index is a multiple of this stays cached once it has been rebuilt.
const CACHE_INTERVAL: usize = 32;

/// One configuration. It has `change` or `configuration`, or both.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Step {
    activation_round: Round,
    hash: ConfigurationHash,
    parent_hash: Option<ConfigurationHash>,
    /// The change that made it, once its approvals have been checked.
    change: Option<Arc<Change>>,
    #[borsh(deserialize_with = "TrustedConfiguration::decode_option")]
    configuration: Option<Arc<Configuration>>,
}

/// Consecutive configurations, in ascending order of activation round.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ConfigurationHistory {
    steps: Vec<Step>,
    /// Rebuilt configurations by index in `steps`.
    #[borsh(skip)]
    cache: Mutex<BTreeMap<usize, Arc<Configuration>>>,
}

impl Clone for ConfigurationHistory {
    fn clone(&self) -> Self {
        Self { steps: self.steps.clone(), cache: Mutex::default() }
    }
}

impl ConfigurationHistory {
    /// Appends `configuration` without any check.
    pub fn push_configuration(&mut self, configuration: Arc<Configuration>) {
        self.steps.push(Step {
            activation_round: configuration.activation_round,
            hash: configuration.get_hash(),
            parent_hash: configuration.parent_hash,
            change: None,
            configuration: Some(configuration),
        });
    }

    /// Notes that operators approved `change`, whose result the caller has found in this history.
    pub fn attach_change(&mut self, change: Change) {
        let is_result = |step: &&mut Step| step.parent_hash == Some(change.parent_hash);
        if let Some(step) = self.steps.iter_mut().rfind(is_result) {
            step.change = Some(Arc::new(change));
        }
        // Later members are a difference from the last ones that a configuration's hash covers.
        let base_round = self.find_base_members().map(|base| base.activation_round);
        for step in self.steps.iter_mut().rev().skip(WHOLE_CONFIGURATION_COUNT) {
            if step.change.is_some() && Some(step.activation_round) != base_round {
                step.configuration = None;
            }
        }
    }

    /// Keeps the first `length` configurations.
    pub fn truncate(&mut self, length: usize) {
        self.steps.truncate(length);
        self.cache = Mutex::default();
    }

    /// Iterates over the activation round and hash of each configuration.
    pub fn iterate_hashes(
        &self,
    ) -> impl DoubleEndedIterator<Item = (Round, ConfigurationHash)> + ExactSizeIterator {
        self.steps.iter().map(|step| (step.activation_round, step.hash))
    }

    /// Returns the hash of the first configuration's parent, unless the history is empty.
    pub fn get_root_hash(&self) -> Option<ConfigurationHash> {
        self.steps.first()?.parent_hash
    }

    /// Returns the activation round of the first configuration without an attached change.
    pub fn find_unapproved_round(&self) -> Option<Round> {
        self.steps.iter().find(|step| step.change.is_none()).map(|step| step.activation_round)
    }

    /// Returns the descendants of `root`, of which the newest is whole.
    pub(crate) fn select_descendants(
        mut self,
        root: &Arc<Configuration>,
    ) -> Result<Self, ChainError> {
        let is_ancestor = |step: &Step| step.parent_hash != Some(root.get_hash());
        self = Self {
            steps: self.steps.into_iter().skip_while(is_ancestor).collect(),
            ..Self::default()
        };
        let newest = self.load_configuration(root, Round::MAX)?;
        if let Some(step) = self.steps.last_mut() {
            step.configuration = Some(newest);
        }
        Ok(self)
    }

    /// Appends `descendants`, a result of [`Self::select_descendants`] for the newest configuration.
    pub(crate) fn append_descendants(&mut self, descendants: Self) {
        self.steps.extend(descendants.steps);
    }

    /// Returns the last configuration whose hash covers its members.
    pub(crate) fn find_base_members(&self) -> Option<&Arc<Configuration>> {
        let mut whole = self.steps.iter().filter_map(|step| step.configuration.as_ref());
        whole.rfind(|configuration| configuration.is_hashed_with_members())
    }

    pub(crate) fn get_newest(&self) -> Option<&Arc<Configuration>> {
        self.steps.last()?.configuration.as_ref()
    }

    /// Returns the configuration of `round`. `root` is the parent of the first configuration.
    pub(crate) fn load_configuration(
        &self,
        root: &Arc<Configuration>,
        round: Round,
    ) -> Result<Arc<Configuration>, ChainError> {
        let steps = &self.steps[..self.steps.partition_point(|s| s.activation_round <= round)];
        if let Some(whole) = steps.last().map_or(Some(root), |step| step.configuration.as_ref()) {
            return Ok(Arc::clone(whole));
        }
        let mut cache = self.cache.lock().expect("the lock is never held across a panic");
        let nearest = steps.iter().enumerate().rev().find_map(|(index, step)| {
            Some((index + 1, Arc::clone(step.configuration.as_ref().or(cache.get(&index))?)))
        });
        let (known_count, mut configuration) = nearest.unwrap_or((0, Arc::clone(root)));
        for (index, step) in steps.iter().enumerate().skip(known_count) {
            let round = step.activation_round;
            let child =
                step.change.as_ref().and_then(|c| configuration.derive_child(c, round).ok());
            let child = child.filter(|child| child.get_hash() == step.hash);
            configuration =
                Arc::new(child.ok_or(ChainError::HashMismatch { part: "configuration", round })?);
            // Concurrent reads of a range alternate between two neighbours.
            cache.retain(|other, _| {
                other.is_multiple_of(CACHE_INTERVAL) || other.abs_diff(index) == 1
            });
            cache.insert(index, Arc::clone(&configuration));
        }
        Ok(configuration)
    }
}
