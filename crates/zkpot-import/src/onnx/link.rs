//! Monotone functions of one score.

/// The largest magnitude of an affine form's value, which stands for infinity.
const MAX_SCORE: f64 = f32::MAX as f64;

/// A function that is monotone wherever [`Self::is_monotone_from`] says so.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Function {
    Affine { scale: f64, offset: f64 },
    Maximum(f64),
    Power(f64),
    Exp,
    Log,
    Sigmoid,
    Tanh,
    Softplus,
    Softsign,
    Atan,
    Round,
    Floor,
    Ceil,
    Truncate,
}

impl Function {
    pub fn compute_value(self, input: f64) -> f64 {
        match self {
            Self::Affine { scale, offset } => scale * input + offset,
            Self::Maximum(bound) => input.max(bound),
            // Adding 0 turns -0 into 0, whose negative powers are positive.
            Self::Power(exponent) => (input + 0.0).powf(exponent),
            Self::Exp => input.exp(),
            Self::Log => input.ln(),
            Self::Sigmoid => (1.0 + (-input).exp()).recip(),
            Self::Tanh => input.tanh(),
            Self::Softplus => input.max(0.0) + (-input.abs()).exp().ln_1p(),
            Self::Softsign => input.signum() / (1.0 + input.abs().recip()),
            Self::Atan => input.atan(),
            Self::Round => input.round_ties_even(),
            Self::Floor => input.floor(),
            Self::Ceil => input.ceil(),
            Self::Truncate => input.trunc(),
        }
    }

    /// Returns whether the function is defined and monotone for all inputs from `min_input` up.
    pub fn is_monotone_from(self, min_input: f64) -> bool {
        match self {
            Self::Power(exponent) => min_input >= 0.0 || exponent % 2.0 == 1.0,
            Self::Log => min_input >= 0.0,
            _ => true,
        }
    }

    pub fn has_integer_values(self) -> bool {
        matches!(self, Self::Round | Self::Floor | Self::Ceil | Self::Truncate)
    }

    pub fn is_injective(self) -> bool {
        !self.has_integer_values() && !matches!(self, Self::Maximum(_))
    }
}

/// Applies the functions of `link` to `score`, from the first to the last.
pub(super) fn apply_link(link: &[Function], score: f64) -> f64 {
    link.iter().fold(score, |value, function| function.compute_value(value))
}

/// Returns the values of `link` at the lowest and the highest score.
pub(super) fn compute_limits(link: &[Function]) -> [f64; 2] {
    [-MAX_SCORE, MAX_SCORE].map(|score| apply_link(link, score))
}

pub(super) fn is_increasing(link: &[Function]) -> bool {
    let [first, last] = compute_limits(link);
    first < last
}

/// Returns the values of a monotone `predicate` at the lowest and the highest score, and the least
/// score at which it has the second. Bisects the floats in their order, so ties are exact.
pub(super) fn find_boundary(predicate: impl Fn(f64) -> bool) -> ([bool; 2], f64) {
    let decode_score = |index: i64| f64::from_bits(index.unsigned_abs()).copysign(index as f64);
    let limits = [-MAX_SCORE, MAX_SCORE].map(&predicate);
    let mut high = MAX_SCORE.to_bits() as i64;
    let mut low = -high;
    while low + 1 < high {
        let middle = low.midpoint(high);
        if predicate(decode_score(middle)) == limits[1] {
            high = middle;
        } else {
            low = middle;
        }
    }
    (limits, decode_score(high))
}
