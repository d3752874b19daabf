//! The division of a bucket method among threads.
//!
//! The work is a number of groups, each of which adds the same number of points to one window per
//! lane. A thread that joins a group needs its own buckets and must sum them, so equal shares of
//! every group would waste time. Instead, an idle thread takes the group with the most work left
//! per thread, and claims its points in tiles. That also absorbs differences in the threads' speed.

use std::ops::{Range, RangeInclusive};
use std::sync::{Mutex, MutexGuard};

use rayon::prelude::*;

/// The most points that a thread claims at once.
pub(super) const TILE_LENGTH: usize = 256;

/// The cost of creating and summing one bucket, in point additions.
pub(super) const BUCKET_COST: usize = 3;

/// The points that one thread claims from one group.
pub(super) type Tiles<'a> = &'a mut dyn Iterator<Item = Range<usize>>;

#[derive(Clone, Copy)]
pub(super) struct Schedule {
    pub window_size: usize,
    pub group_count: usize,
    point_count: usize,
    /// The cost of one more thread in a group, in point additions.
    join_cost: usize,
}

#[derive(Clone, Copy, Default)]
struct GroupProgress {
    claimed_count: usize,
    thread_count: usize,
}

impl Schedule {
    /// Returns the schedule with the least work on the current thread pool. `count_work` maps a
    /// window size to the number of groups and the number of buckets per lane.
    pub fn choose(
        window_sizes: RangeInclusive<usize>,
        point_count: usize,
        count_work: impl Fn(usize) -> (usize, usize),
    ) -> Self {
        let candidates = window_sizes.map(|window_size| {
            let (group_count, bucket_count) = count_work(window_size);
            Self { window_size, group_count, point_count, join_cost: BUCKET_COST * bucket_count }
        });
        let estimate_work = |schedule: &Self| {
            let join_count = schedule.group_count + rayon::current_num_threads() - 1;
            schedule.group_count * point_count + join_count * schedule.join_cost
        };
        candidates.min_by_key(estimate_work).expect("window_sizes is not empty")
    }

    /// Calls `sum_tiles(group, tiles)` at least once for each group, and returns the results by
    /// group. The tiles of a group's calls partition `0..point_count`.
    pub fn run<R: Send>(&self, sum_tiles: impl Fn(usize, Tiles) -> R + Sync) -> Vec<Vec<R>> {
        let progress = Mutex::new(vec![GroupProgress::default(); self.group_count]);
        let lock_progress = || progress.lock().expect("nothing panics while holding the lock");
        let run_thread = |_| {
            std::iter::from_fn(|| self.join_group(lock_progress()))
                .map(|group| {
                    let mut tiles =
                        std::iter::from_fn(|| self.claim_tile(&mut lock_progress()[group]));
                    (group, sum_tiles(group, &mut tiles))
                })
                .collect::<Vec<_>>()
        };
        let max_useful_count = self.group_count * self.point_count.div_ceil(TILE_LENGTH).max(1);
        let threads = (0..rayon::current_num_threads().min(max_useful_count)).into_par_iter();
        let results: Vec<_> = threads.with_max_len(1).map(run_thread).collect();
        let mut groups: Vec<_> = (0..self.group_count).map(|_| Vec::new()).collect();
        results.into_iter().flatten().for_each(|(group, result)| groups[group].push(result));
        groups
    }

    /// Returns `None` once every group has a thread and none has enough work left for another.
    fn join_group(&self, mut progress: MutexGuard<Vec<GroupProgress>>) -> Option<usize> {
        let get_share = |group: &GroupProgress| match group.thread_count {
            0 => usize::MAX,
            thread_count => (self.point_count - group.claimed_count) / (thread_count + 1),
        };
        let (index, group) =
            progress.iter_mut().enumerate().max_by_key(|(_, group)| get_share(group))?;
        (get_share(group) >= self.join_cost.max(TILE_LENGTH)).then(|| {
            group.thread_count += 1;
            index
        })
    }

    fn claim_tile(&self, group: &mut GroupProgress) -> Option<Range<usize>> {
        let start = group.claimed_count;
        group.claimed_count = self.point_count.min(start + TILE_LENGTH);
        (start < self.point_count).then_some(start..group.claimed_count)
    }
}
