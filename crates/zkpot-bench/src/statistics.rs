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
        let mut values = Vec::from_iter(values);
        values.sort_by(f64::total_cmp);
        let get_percentile =
            |percent: usize| Some(values[(values.len() * percent).div_ceil(100).checked_sub(1)?]);
        Self { p50: get_percentile(50), p99: get_percentile(99), max: get_percentile(100) }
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
