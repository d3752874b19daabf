//! The boundary between decoded and checked values.

use std::ops::Deref;

use borsh::BorshSerialize;

/// A value whose signatures and hashes were checked. It can be encoded but not decoded.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct Verified<T>(pub(crate) T);

impl<T> Verified<T> {
    /// Returns the value.
    pub fn into_inner(self) -> T {
        self.0
    }
}

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}
