//! Sets of simulated machines.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};

use rand::RngExt;
use rand::seq::IteratorRandom;

use crate::Random;

/// A machine's index. Host i runs validator key i; twins follow the last validator.
pub type HostIndex = usize;

/// A set of host indexes below 64.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct HostSet(u64);

impl HostSet {
    /// No host.
    pub const EMPTY: Self = Self(0);
    /// Every host.
    pub const ALL: Self = Self(u64::MAX);

    /// Returns the set of `hosts`.
    pub fn of(hosts: impl IntoIterator<Item = HostIndex>) -> Self {
        Self(hosts.into_iter().fold(0, |bits, host| bits | 1 << host))
    }

    /// Returns whether `host` is an element.
    pub fn contains(self, host: HostIndex) -> bool {
        self.0 >> host & 1 == 1
    }

    /// Returns the number of elements.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Returns whether there is no element.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Iterates in ascending order.
    pub fn iter(self) -> impl Iterator<Item = HostIndex> + Clone {
        let get_lowest = |bits: u64| bits.trailing_zeros() as usize;
        std::iter::successors(Some(self.0), |bits| Some(bits & bits.wrapping_sub(1)))
            .take_while(|&bits| bits != 0)
            .map(get_lowest)
    }

    /// Adds `host`, and returns whether it was absent.
    pub(crate) fn insert(&mut self, host: HostIndex) -> bool {
        let is_new = !self.contains(host);
        self.0 |= 1 << host;
        is_new
    }

    /// Removes `host`, and returns whether it was present.
    pub(crate) fn remove(&mut self, host: HostIndex) -> bool {
        let was_present = self.contains(host);
        self.0 &= !(1 << host);
        was_present
    }

    /// Draws a subset of uniformly distributed size, so that large sets also yield extreme ones.
    pub(crate) fn draw_subset(self, random: &mut Random) -> Self {
        let count = random.random_range(0..=self.len());
        self.draw_hosts(random, count)
    }

    /// Draws `count` elements, or all if there are fewer.
    pub(crate) fn draw_hosts(self, random: &mut Random, count: usize) -> Self {
        Self::of(self.iter().sample(random, count))
    }

    /// Draws one element.
    pub(crate) fn draw_host(self, random: &mut Random) -> Option<HostIndex> {
        self.iter().nth(random.random_range(0..self.len().max(1)))
    }
}

impl BitOr for HostSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for HostSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for HostSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl fmt::Debug for HostSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.contains(63) {
            return write!(formatter, "all except {:?}", Self::ALL - *self);
        }
        formatter.debug_set().entries(self.iter()).finish()
    }
}
