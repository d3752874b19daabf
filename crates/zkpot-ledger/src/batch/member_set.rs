//! A set of the members of one batch.

use std::fmt;
use std::ops::{BitAnd, BitAndAssign, BitOr, BitOrAssign, Sub, SubAssign};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The most members of a batch.
pub const MAX_MEMBER_COUNT: usize = u64::BITS as usize;

/// A bitmap in which bit i stands for the member at index i. JSON has the hexadecimal of its
/// little-endian bytes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, ToSchema)]
#[schema(value_type = String, format = "hex")]
pub struct MemberSet(pub u64);

impl MemberSet {
    /// The set without members.
    pub const EMPTY: Self = Self(0);
    /// The set of the member at index 0.
    pub const FIRST: Self = Self(1);

    /// Returns the set of the member at `index`, which is empty if no batch has that index.
    pub fn from_index(index: usize) -> Self {
        Self(if index < MAX_MEMBER_COUNT { 1 << index } else { 0 })
    }

    /// Returns whether the member at `index` is in the set.
    pub fn contains(self, index: usize) -> bool {
        !(self & Self::from_index(index)).is_empty()
    }

    /// Returns whether each member of `other` is in the set.
    pub fn contains_all(self, other: Self) -> bool {
        (other - self).is_empty()
    }

    /// Adds the member at `index`.
    pub fn insert(&mut self, index: usize) {
        *self |= Self::from_index(index);
    }

    /// Removes the member at `index`.
    pub fn remove(&mut self, index: usize) {
        *self -= Self::from_index(index);
    }

    /// Returns whether the set has no member.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Returns the number of members.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Iterates over the members' indices in ascending order.
    pub fn iter(self) -> impl Iterator<Item = usize> + Clone {
        let suffixes =
            std::iter::successors(Some(self.0), |bits| Some(bits & bits.wrapping_sub(1)));
        suffixes.take_while(|bits| *bits != 0).map(|bits| bits.trailing_zeros() as usize)
    }

    /// Returns the members whose index `predicate` accepts.
    pub fn filter(self, mut predicate: impl FnMut(usize) -> bool) -> Self {
        self.iter().filter(|index| predicate(*index)).collect()
    }
}

impl FromIterator<usize> for MemberSet {
    fn from_iter<I: IntoIterator<Item = usize>>(indices: I) -> Self {
        indices.into_iter().map(Self::from_index).fold(Self::EMPTY, BitOr::bitor)
    }
}

macro_rules! implement_operator {
    ($name:ident::$method:ident, $assigning_name:ident::$assigning_method:ident, $operation:expr) => {
        impl $name for MemberSet {
            type Output = Self;

            fn $method(self, other: Self) -> Self {
                Self($operation(self.0, other.0))
            }
        }

        impl $assigning_name for MemberSet {
            fn $assigning_method(&mut self, other: Self) {
                *self = self.$method(other);
            }
        }
    };
}

implement_operator!(BitAnd::bitand, BitAndAssign::bitand_assign, u64::bitand);
implement_operator!(BitOr::bitor, BitOrAssign::bitor_assign, u64::bitor);
implement_operator!(Sub::sub, SubAssign::sub_assign, |left: u64, right: u64| left & !right);

impl fmt::Debug for MemberSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}

impl Serialize for MemberSet {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        hex::serialize(self.0.to_le_bytes(), serializer)
    }
}

impl<'de> Deserialize<'de> for MemberSet {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        hex::deserialize(deserializer).map(|bytes| Self(u64::from_le_bytes(bytes)))
    }
}
