//! Counts validators toward a threshold, each at most once.

use std::collections::BTreeMap;

use crate::{ValidatorIndex, get_fault_limit, get_quorum_size};

/// How many validators make a statement count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Threshold {
    /// f + 1, of which at least one is correct.
    OneCorrect,
    /// n - f. Any two such sets share a correct validator.
    Quorum,
}

impl Threshold {
    /// Returns how many of `validator_count` validators reach the threshold.
    pub const fn get_required_count(self, validator_count: usize) -> usize {
        match self {
            Self::OneCorrect => get_fault_limit(validator_count) + 1,
            Self::Quorum => get_quorum_size(validator_count),
        }
    }

    /// Returns whether `count` of `validator_count` validators reach the threshold.
    pub const fn is_reached(self, count: usize, validator_count: usize) -> bool {
        count >= self.get_required_count(validator_count)
    }
}

/// One answer of each validator that has answered.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tally<T>(BTreeMap<ValidatorIndex, T>);

impl<T> Default for Tally<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> Tally<T> {
    /// Records the answer of `validator`, in place of any earlier one.
    pub fn set_answer(&mut self, validator: ValidatorIndex, answer: T) {
        self.0.insert(validator, answer);
    }

    /// Forgets the answer of `validator`.
    pub fn remove_answer(&mut self, validator: ValidatorIndex) {
        self.0.remove(&validator);
    }

    /// Returns the answer of `validator`.
    pub fn get_answer(&self, validator: ValidatorIndex) -> Option<&T> {
        self.0.get(&validator)
    }

    /// Iterates over the answers in ascending order of validator.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &T> + Clone {
        self.0.values()
    }

    /// Returns whether the answers that `is_counted` accepts reach `threshold` in a committee of
    /// `validator_count`.
    pub fn has_reached(
        &self,
        threshold: Threshold,
        validator_count: usize,
        is_counted: impl Fn(&T) -> bool,
    ) -> bool {
        let required_count = threshold.get_required_count(validator_count);
        self.0.len() >= required_count
            && self.iter().filter(|answer| is_counted(answer)).count() >= required_count
    }

    /// Returns the first answer whose key, if it has one, is shared by `threshold` answers.
    pub fn find_agreed<K: PartialEq>(
        &self,
        threshold: Threshold,
        validator_count: usize,
        get_key: impl Fn(&T) -> Option<K>,
    ) -> Option<&T> {
        self.iter().find(|answer| {
            let key = get_key(answer);
            key.is_some()
                && self.has_reached(threshold, validator_count, |other| get_key(other) == key)
        })
    }
}
