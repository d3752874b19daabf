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
    pub fn get_fraction(self) -> f64 {
        self.count as f64 / self.total.max(1) as f64
    }

    /// Returns the statistic of the G-test that both shares have one probability. Unlike a normal
    /// approximation, it suits the few frauds of a small file.
    pub fn compute_g_statistic(self, other: Self) -> f64 {
        let pooled = Self { count: self.count + other.count, total: self.total + other.total };
        2.0 * (self.compute_log_likelihood() + other.compute_log_likelihood()
            - pooled.compute_log_likelihood())
    }

    pub fn differs_from(self, other: Self) -> bool {
        self.compute_g_statistic(other) > MIN_SIGNIFICANT_STATISTIC
    }

    fn compute_log_likelihood(self) -> f64 {
        let counts = [self.count, self.total - self.count].into_iter().filter(|count| *count > 0);
        counts.map(|count| count as f64 * (count as f64 / self.total as f64).ln()).sum()
    }
}

impl fmt::Display for Share {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.2}%", 100.0 * self.get_fraction())
    }
}
