//! The decision threshold.

use std::str::FromStr;

/// The probability from which a row is predicted positive.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Threshold(f64);

impl Threshold {
    /// Returns the threshold as a probability.
    pub fn to_probability(self) -> f64 {
        self.0
    }

    /// Returns the threshold as log-odds.
    pub fn to_logit(self) -> f64 {
        (self.0 / (1.0 - self.0)).ln()
    }
}

impl Default for Threshold {
    fn default() -> Self {
        Self(0.5)
    }
}

impl FromStr for Threshold {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.parse() {
            Ok(probability) if 0.0 < probability && probability < 1.0 => Ok(Self(probability)),
            _ => Err("expected a probability above 0 and below 1"),
        }
    }
}
