//! A set of the validators of one committee.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{MAX_VALIDATOR_COUNT, ValidatorIndex};

/// A bitmap by [`ValidatorIndex`]. Index i is bit i % 8 of byte i / 8.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ValidatorSet([u8; MAX_VALIDATOR_COUNT.div_ceil(8)]);

impl ValidatorSet {
    /// Returns whether the validator at `index` is in the set.
    pub fn contains(&self, index: ValidatorIndex) -> bool {
        self.0.get(usize::from(index / 8)).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    /// Adds the validator at `index`.
    ///
    /// # Panics
    ///
    /// If `index` is not below [`MAX_VALIDATOR_COUNT`].
    pub fn insert(&mut self, index: ValidatorIndex) {
        self.0[usize::from(index / 8)] |= 1 << (index % 8);
    }
}

/// # Panics
///
/// If an index is not below [`MAX_VALIDATOR_COUNT`].
impl FromIterator<ValidatorIndex> for ValidatorSet {
    fn from_iter<I: IntoIterator<Item = ValidatorIndex>>(indices: I) -> Self {
        let mut set = Self::default();
        indices.into_iter().for_each(|index| set.insert(index));
        set
    }
}
