//! The order in which missing items are requested.

use std::collections::VecDeque;

use super::RequestedItems;

/// Missing items. Each is offered once, and the released ones again after all the others, so that only
/// the end of a transfer has duplicates. An item is dropped once it is found to be no longer needed.
#[derive(Clone, Debug)]
pub struct FetchQueue<K> {
    items: VecDeque<K>,
    /// How many of the first items the current pass has visited.
    visited_count: usize,
    /// The fetcher's count of releases when that pass began.
    release_count: u64,
}

impl<K> Default for FetchQueue<K> {
    fn default() -> Self {
        Self::from_iter([])
    }
}

impl<K> FromIterator<K> for FetchQueue<K> {
    fn from_iter<I: IntoIterator<Item = K>>(items: I) -> Self {
        Self { items: items.into_iter().collect(), visited_count: 0, release_count: 0 }
    }
}

impl<K: Ord + Copy> FetchQueue<K> {
    /// Appends `item`.
    pub fn push_item(&mut self, item: K) {
        self.items.push_back(item);
    }

    /// Returns whether no item is left.
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// Returns the items in order. Some may no longer be needed.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &K> {
        self.items.iter()
    }

    /// Drops the first items for as long as they are not needed. Each item costs O(1) in total.
    pub fn drop_leading_items(&mut self, is_needed: impl Fn(&K) -> bool) {
        while self.items.pop_front_if(|item| !is_needed(item)).is_some() {
            self.visited_count = self.visited_count.saturating_sub(1);
        }
        if self.items.is_empty() {
            self.items.shrink_to_fit();
        }
    }

    /// Returns false if [`Self::select_items`] would return nothing.
    pub fn may_have_items(&self, requested: &RequestedItems<K>) -> bool {
        self.visited_count < self.items.len()
            || !self.items.is_empty() && self.release_count != requested.release_count
    }

    /// Returns whether each item has been offered since the current pass began.
    pub fn is_pass_complete(&self) -> bool {
        self.visited_count == self.items.len()
    }

    /// Drops the items that are not needed, and orders the first `count` by `get_key` for the next pass.
    /// The current pass must be complete.
    pub fn sort_items<T: Ord>(
        &mut self,
        count: usize,
        is_needed: impl Fn(&K) -> bool,
        get_key: impl Fn(&K) -> T,
    ) {
        self.items.retain(is_needed);
        self.visited_count = self.items.len();
        let count = count.min(self.items.len());
        self.items.make_contiguous()[..count].sort_by_cached_key(get_key);
    }

    /// Returns up to `max_count` distinct items that are needed and not requested. The caller must
    /// request them.
    pub fn select_items(
        &mut self,
        max_count: usize,
        requested: &RequestedItems<K>,
        is_needed: impl Fn(&K) -> bool,
    ) -> Vec<K> {
        let mut selected = Vec::new();
        while selected.len() < max_count {
            if let Some(item) = self.items.get(self.visited_count) {
                self.visited_count += 1;
                if is_needed(item) && !requested.contains(item) && !selected.contains(item) {
                    selected.push(*item);
                }
            } else if selected.is_empty() && self.may_have_items(requested) {
                self.items.retain(&is_needed);
                (self.visited_count, self.release_count) = (0, requested.release_count);
            } else {
                break;
            }
        }
        selected
    }
}
