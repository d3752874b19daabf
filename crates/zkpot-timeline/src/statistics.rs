//! Order statistics.

use serde::{Deserialize, Serialize};

/// The distribution of some times, in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Distribution {
    /// The number of values.
    pub count: usize,
    /// The median.
    pub median_ms: u32,
    /// The 90th percentile.
    pub p90_ms: u32,
    /// The 99th percentile.
    pub p99_ms: u32,
    /// The maximum.
    pub max_ms: u32,
}

impl Distribution {
    /// Returns the nearest-rank percentiles of `values_ms`, or `None` if it is empty.
    pub fn from_values(values_ms: impl IntoIterator<Item = u32>) -> Option<Self> {
        let mut values_ms = Vec::from_iter(values_ms);
        values_ms.sort_unstable();
        let (count, max_ms) = (values_ms.len(), *values_ms.last()?);
        let [median_ms, p90_ms, p99_ms] =
            [50, 90, 99].map(|percent| values_ms[(count * percent).div_ceil(100) - 1]);
        Some(Self { count, median_ms, p90_ms, p99_ms, max_ms })
    }
}

/// Returns the value that `rank` others precede in ascending order.
pub(crate) fn select_value<T: Ord>(values: impl IntoIterator<Item = T>, rank: usize) -> Option<T> {
    let mut values = Vec::from_iter(values);
    (rank < values.len()).then(|| {
        values.select_nth_unstable(rank);
        values.swap_remove(rank)
    })
}

/// Returns the highest value that more than `fault_limit` of `values` reach, so that a correct one does.
pub(crate) fn select_confirmed<T: Ord + Default>(
    values: impl IntoIterator<Item = T>,
    fault_limit: usize,
) -> T {
    let value = select_value(values.into_iter().map(std::cmp::Reverse), fault_limit);
    value.map(|reversed| reversed.0).unwrap_or_default()
}
