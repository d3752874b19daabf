//! How the cores are divided among proofs.

use std::time::Duration;

/// More threads than this are not assumed to shorten a proof.
const MAX_EFFECTIVE_THREAD_COUNT: usize = 8;
/// A hosted bank's proof gets at most one thread for this much of its bound.
const MIN_BOUND_PER_THREAD: Duration = Duration::from_millis(500);
/// The bounds of one class differ by less than this factor.
const CLASS_RATIO: u128 = 16;

/// The cores of a process.
#[derive(Clone, Copy, Debug)]
pub(super) struct Capacity {
    pub core_count: usize,
    /// Whether the cores are divided among many banks. Otherwise each proof gets all of them.
    pub is_divided: bool,
}

impl Capacity {
    /// Returns the threads of a proof whose CPU time has `bound`, among proofs whose bounds add up to
    /// `total_bound`. One thread is the most efficient, so a proof gets only its share of the cores.
    pub fn choose_thread_count(self, bound: Duration, total_bound: Duration) -> usize {
        if !self.is_divided {
            return self.core_count;
        }
        let share = (bound.as_nanos() * self.core_count as u128).div_ceil(total_bound.as_nanos());
        self.limit_thread_count(share.min(bound.as_nanos() / MIN_BOUND_PER_THREAD.as_nanos()) as _)
    }

    /// Returns the class of a proof whose CPU time has `bound`. A lower class precedes even a late proof of an
    /// earlier round, or a model that is too large for any round would keep the others from proving ahead.
    pub fn classify_bound(self, bound: Duration) -> u32 {
        if self.is_divided { bound.as_millis().max(1).ilog(CLASS_RATIO) } else { 0 }
    }

    /// Returns how many of `thread_count` threads shorten a proof.
    pub fn limit_thread_count(self, thread_count: usize) -> usize {
        thread_count.clamp(1, self.core_count.min(MAX_EFFECTIVE_THREAD_COUNT))
    }

    /// Returns the CPU seconds of proofs that a full queue finishes in each second.
    pub fn get_throughput(self) -> u32 {
        match self.is_divided {
            true => self.core_count as u32,
            false => self.limit_thread_count(self.core_count) as u32,
        }
    }
}

/// Returns the threads among which the time of a lone bank's proof, and its bound, are divided.
pub(crate) fn count_lone_threads() -> u32 {
    Capacity { core_count: rayon::current_num_threads(), is_divided: false }.get_throughput()
}
