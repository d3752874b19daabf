//! One first-in, first-out queue per source, served in turn.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

/// A queue's length, and the number of its oldest item.
type Rank = (usize, Reverse<u64>);

pub(crate) struct FairQueue<S, T> {
    /// No queue is empty. Each item has the number of the items that were pushed before it.
    queues: BTreeMap<S, VecDeque<(u64, T)>>,
    sources_by_rank: BTreeMap<Rank, S>,
    pushed_count: u64,
    last_served_source: Option<S>,
    length: usize,
}

impl<S, T> Default for FairQueue<S, T> {
    fn default() -> Self {
        let (queues, sources_by_rank) = Default::default();
        Self { queues, sources_by_rank, pushed_count: 0, last_served_source: None, length: 0 }
    }
}

impl<S: Ord + Copy, T> FairQueue<S, T> {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn push_item(&mut self, source: S, item: T) {
        let number = self.pushed_count;
        self.update_queue(source, |queue| queue.push_back((number, item)));
        self.pushed_count += 1;
        self.length += 1;
    }

    /// Removes the oldest item of the source after the one that was served last.
    pub fn pop_in_turn(&mut self) -> Option<T> {
        let start = self.last_served_source.map_or(Unbounded, Excluded);
        let (&source, _) = self.queues.range((start, Unbounded)).chain(&self.queues).next()?;
        self.last_served_source = Some(source);
        self.pop_from_source(source)
    }

    /// Removes the oldest item of the sources that have the most.
    pub fn pop_from_longest(&mut self) -> Option<T> {
        self.pop_from_source(*self.sources_by_rank.last_key_value()?.1)
    }

    /// Removes the oldest item of `source`.
    pub fn pop_from_source(&mut self, source: S) -> Option<T> {
        let (_, item) = self.update_queue(source, VecDeque::pop_front)?;
        self.length -= 1;
        Some(item)
    }

    fn update_queue<R>(
        &mut self,
        source: S,
        update: impl FnOnce(&mut VecDeque<(u64, T)>) -> R,
    ) -> R {
        let get_rank = |queue: &VecDeque<(u64, T)>| Some((queue.len(), Reverse(queue.front()?.0)));
        let queue = self.queues.entry(source).or_default();
        get_rank(queue).and_then(|rank| self.sources_by_rank.remove(&rank));
        let result = update(queue);
        match get_rank(queue) {
            Some(rank) => drop(self.sources_by_rank.insert(rank, source)),
            None => drop(self.queues.remove(&source)),
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first digit of each item is its source.
    fn create_queue(items: &[u8]) -> FairQueue<u8, u8> {
        let mut queue = FairQueue::default();
        items.iter().for_each(|&item| queue.push_item(item / 10, item));
        queue
    }

    #[test]
    fn serves_the_sources_in_turn_and_each_in_order() {
        let mut queue = create_queue(&[21, 22, 23, 24, 11, 31, 32]);
        let items: Vec<_> = std::iter::from_fn(|| queue.pop_in_turn()).collect();
        assert_eq!((items, queue.len()), (vec![11, 21, 31, 22, 32, 23, 24], 0));
    }

    #[test]
    fn evicts_the_oldest_item_of_the_longest_queue() {
        let mut queue = create_queue(&[11, 21, 22, 23, 31]);
        assert_eq!([(); 2].map(|()| queue.pop_from_longest()), [Some(21), Some(22)]);
    }

    #[test]
    fn evicts_the_oldest_item_among_equally_long_queues() {
        let mut queue = create_queue(&[21, 11, 31]);
        assert_eq!([(); 2].map(|()| queue.pop_from_longest()), [Some(21), Some(11)]);
    }
}
