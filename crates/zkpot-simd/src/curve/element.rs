//! Single group elements, which are the results of the verifier's sums.

use std::ops::{Add, Sub};

use curve25519_dalek::ristretto::CompressedRistretto;

use super::constants::EDWARDS_D;
use super::coordinate::Coordinate;
use super::point::Point;

/// One ristretto255 element. It may depend on a secret, so it has no `Debug` implementation.
#[derive(Clone, Copy)]
pub struct GroupElement(pub(super) Point<u64>);

impl GroupElement {
    /// Returns whether the element is the identity, in constant time.
    ///
    /// The usual test is `X Y = 0`. An arithmetic fault can leave zero in all coordinates, which
    /// every later addition preserves, so this also checks that the point is on the curve.
    pub fn is_identity(&self) -> bool {
        let [x, y, z, t] = self.0.reduce_coordinates();
        let curve_error = y * y - x * x - z * z - Coordinate::splat(EDWARDS_D) * t * t;
        let [xy, t, curve_error, z] = [x * y, t, curve_error, z].map(Coordinate::find_zero_lanes);
        (xy & t & curve_error & !z) == 1
    }

    /// Returns the canonical encoding.
    pub fn compress(&self) -> CompressedRistretto {
        self.0.compress().next().expect("there is one lane")
    }
}

impl Add for GroupElement {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.add_point(&other.0))
    }
}

impl Sub for GroupElement {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0.add_projective(&other.0.prepare_addend(), 1))
    }
}

#[cfg(test)]
mod tests {
    use super::super::constants::SQRT_M1;
    use super::*;

    #[test]
    fn identity_test_accepts_exactly_the_points_of_order_dividing_four() {
        let (zero, one, i) = (Coordinate::zero(), Coordinate::one(), Coordinate::splat(SQRT_M1));
        let values = [zero, one, -one, i, -i];
        let mut accepted = Vec::new();
        for number in 0..values.len().pow(4) {
            let indexes = [0, 1, 2, 3].map(|axis| number / values.len().pow(axis) % values.len());
            let point = Point::from_coordinates(indexes.map(|index| values[index]));
            if indexes[2] <= 1 && GroupElement(point).is_identity() {
                accepted.push(indexes);
            }
        }
        assert_eq!(accepted, [[3, 0, 1, 0], [4, 0, 1, 0], [0, 1, 1, 0], [0, 2, 1, 0]]);
    }

    /// `5^2 - 3^2 = 4^2` satisfies the curve equation with `T = 0`, although `X Y` is not `Z T`.
    #[test]
    fn identity_test_rejects_an_inconsistent_t() {
        let coordinates = [3, 5, 4, 0].map(|value| Coordinate::splat([value, 0, 0, 0, 0]));
        assert!(!GroupElement(Point::from_coordinates(coordinates)).is_identity());
    }
}
