//! Percentiles of measured values.

use std::fmt;

use serde::Serialize;

/// Nearest-rank percentiles. Each is `None` if there are no values.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub max: Option<f64>,
}

impl FromIterator<f64> for Percentiles {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Self {
        let quantiles = Quantiles::new(values);
        let select = |get_value: fn(Quantiles) -> f64| quantiles.map(get_value);
        Self { p50: select(|all| all.p50), p99: select(|all| all.p99), max: select(|all| all.max) }
    }
}

/// The nearest-rank percentiles of at least one value.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Quantiles {
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub max: f64,
}

impl Quantiles {
    pub fn new(values: impl IntoIterator<Item = f64>) -> Option<Self> {
        let mut values = Vec::from_iter(values);
        values.sort_by(f64::total_cmp);
        let max = *values.last()?;
        let [p50, p90, p99] =
            [50, 90, 99].map(|percent| values[(values.len() * percent).div_ceil(100) - 1]);
        Some(Self { p50, p90, p99, max })
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, max] = [self.p50, self.p99, self.max].map(format_value);
        write!(formatter, "p50 {p50}, p99 {p99}, max {max}")
    }
}

/// Formats a value with one decimal, or a dash if it was not measured.
pub fn format_value(value: Option<f64>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| format!("{value:.1}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uses_the_nearest_rank() {
        let actual: Percentiles = (1..=201).rev().map(f64::from).collect();
        assert_eq!(actual, Percentiles { p50: Some(101.0), p99: Some(199.0), max: Some(201.0) });
    }

    #[test]
    fn reports_no_value_for_an_empty_sample() {
        assert_eq!(Percentiles::from_iter([]).to_string(), "p50 -, p99 -, max -");
    }
}
