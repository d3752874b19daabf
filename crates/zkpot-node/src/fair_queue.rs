//! One first-in, first-out queue per source, served in turn.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

pub(crate) struct FairQueue<S, T> {
    /// No queue is empty.
    queues: BTreeMap<S, VecDeque<T>>,
    sources_by_length: BTreeSet<(usize, S)>,
    last_served_source: Option<S>,
    length: usize,
}

impl<S, T> Default for FairQueue<S, T> {
    fn default() -> Self {
        let (queues, sources_by_length) = Default::default();
        Self { queues, sources_by_length, last_served_source: None, length: 0 }
    }
}

impl<S: Ord + Copy, T> FairQueue<S, T> {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn push_item(&mut self, source: S, item: T) {
        let queue = self.queues.entry(source).or_default();
        self.sources_by_length.remove(&(queue.len(), source));
        queue.push_back(item);
        self.sources_by_length.insert((queue.len(), source));
        self.length += 1;
    }

    /// Removes the oldest item of the source after the one that was served last.
    pub fn pop_in_turn(&mut self) -> Option<T> {
        let start = self.last_served_source.map_or(Unbounded, Excluded);
        let (&source, _) = self.queues.range((start, Unbounded)).chain(&self.queues).next()?;
        self.last_served_source = Some(source);
        self.pop_from_source(source)
    }

    /// Removes the oldest item of the source that has the most.
    pub fn pop_from_longest(&mut self) -> Option<T> {
        self.pop_from_source(self.sources_by_length.last()?.1)
    }

    /// Removes the oldest item of `source`.
    pub fn pop_from_source(&mut self, source: S) -> Option<T> {
        let queue = self.queues.get_mut(&source)?;
        self.sources_by_length.remove(&(queue.len(), source));
        let item = queue.pop_front();
        match queue.len() {
            0 => drop(self.queues.remove(&source)),
            length => drop(self.sources_by_length.insert((length, source))),
        }
        self.length -= 1;
        item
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
}
