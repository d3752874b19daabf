//! A count among a number of rows, and whether two of them differ by more than chance.

use std::fmt;

/// The G statistic of five standard deviations.
const MIN_SIGNIFICANT_STATISTIC: f64 = 25.0;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Share {
    pub count: usize,
    pub total: usize,
}

impl Share {
    pub fn from_fraction(fraction: f64, total: usize) -> Self {
        Self { count: (fraction * total as f64).round() as usize, total }
    }

    pub fn get_fraction(self) -> f64 {
        self.count as f64 / self.total.max(1) as f64
    }

    /// Returns the statistic of the G-test that both shares have one probability. Unlike a normal
    /// approximation, it suits the few frauds of a small file.
    pub fn compute_g_statistic(self, other: Self) -> f64 {
        let [first, second] = [self, other].map(|share| [share.count, share.total - share.count]);
        compute_g_statistic(&first, &second)
    }

    pub fn differs_from(self, other: Self) -> bool {
        self.compute_g_statistic(other) > MIN_SIGNIFICANT_STATISTIC
    }
}

/// Returns the statistic of the G-test that two histograms have one distribution.
pub(crate) fn compute_g_statistic(first: &[usize], second: &[usize]) -> f64 {
    let pooled = Vec::from_iter(first.iter().zip(second).map(|(first, second)| first + second));
    let [first, second, pooled] = [first, second, &pooled].map(compute_log_likelihood);
    2.0 * (first + second - pooled)
}

fn compute_log_likelihood(counts: &[usize]) -> f64 {
    let total = counts.iter().sum::<usize>() as f64;
    let counts = counts.iter().filter(|count| **count > 0).map(|count| *count as f64);
    counts.map(|count| count * (count / total).ln()).sum()
}

impl fmt::Display for Share {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.2}%", 100.0 * self.get_fraction())
    }
}
