//! The ristretto255 encoding and hash-to-group map, with the variable names of RFC 9496.

use std::array;

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::ristretto::CompressedRistretto;

use super::constants::{
    D_MINUS_ONE_SQ, EDWARDS_D, INVSQRT_A_MINUS_D, ONE_MINUS_D_SQ, SQRT_AD_MINUS_ONE, SQRT_M1,
};
use super::coordinate::Coordinate;
use super::point::Point;
use crate::backend::{LaneMask, Word};

impl<W: Word> Point<W> {
    /// Decodes the encodings of the first `points` (section 4.3.1); unused lanes are the identity.
    /// The encodings are valid by construction, so the section's checks do not apply.
    pub fn from_dalek(points: &[RistrettoPoint]) -> Self {
        let s = Coordinate::<W>::from_bytes(|lane| {
            points.get(lane).map_or([0; 32], |point| point.compress().to_bytes())
        });
        let one = Coordinate::one();
        let (u1, u2) = (one - s * s, one + s * s);
        let v = -(Coordinate::splat(EDWARDS_D) * u1 * u1) - u2 * u2;
        let [(_, inverse_root)] = Coordinate::compute_ratio_roots([(one, v * u2 * u2)]);
        let den_x = inverse_root * u2;
        let x = ((s + s) * den_x).to_absolute();
        let y = u1 * inverse_root * den_x * v;
        Self::from_coordinates([x, y, one, x * y])
    }

    /// Section 4.3.2.
    pub fn compress(&self) -> impl Iterator<Item = CompressedRistretto> + use<W> {
        let [x0, y0, z0, t0] = self.reduce_coordinates();
        let sqrt_m1 = Coordinate::splat(SQRT_M1);
        let (u1, u2) = ((z0 + y0) * (z0 - y0), x0 * y0);
        let [(_, inverse_root)] =
            Coordinate::compute_ratio_roots([(Coordinate::one(), u1 * u2 * u2)]);
        let (den1, den2) = (inverse_root * u1, inverse_root * u2);
        let z_inv = den1 * den2 * t0;
        let rotate = (t0 * z_inv).find_negative_lanes();
        let (x, y) = (x0.blend(rotate, y0 * sqrt_m1), y0.blend(rotate, x0 * sqrt_m1));
        let den_inv = den2.blend(rotate, den1 * Coordinate::splat(INVSQRT_A_MINUS_D));
        let y = y.blend((x * z_inv).find_negative_lanes(), -y);
        (den_inv * (z0 - y)).to_absolute().to_encodings().map(CompressedRistretto)
    }

    /// Section 4.3.4, for one seed per lane.
    pub fn from_uniform_bytes(seeds: &[[u8; 64]]) -> Self {
        let t = [0, 32].map(|start| {
            Coordinate::<W>::from_bytes(|lane| array::from_fn(|i| seeds[lane][start + i]))
        });
        let (one, d) = (Coordinate::one(), Coordinate::splat(EDWARDS_D));
        let r = t.map(|t| Coordinate::splat(SQRT_M1) * t * t);
        let ratios =
            r.map(|r| ((r + one) * Coordinate::splat(ONE_MINUS_D_SQ), (-one - r * d) * (r + d)));
        let roots = Coordinate::compute_ratio_roots(ratios);
        let [low, high] = [0, 1].map(|i| Self::finish_map(t[i], r[i], ratios[i].1, roots[i]));
        low.add_point(&high)
    }

    /// The steps of `MAP` that follow the square root.
    fn finish_map(
        t: Coordinate<W>,
        r: Coordinate<W>,
        v: Coordinate<W>,
        (was_square, s): (LaneMask, Coordinate<W>),
    ) -> Self {
        let one = Coordinate::one();
        let s = (-(s * t).to_absolute()).blend(was_square, s);
        let c = r.blend(was_square, -one);
        let n = c * (r - one) * Coordinate::splat(D_MINUS_ONE_SQ) - v;
        let (w0, w1) = ((s + s) * v, n * Coordinate::splat(SQRT_AD_MINUS_ONE));
        let (w2, w3) = (one - s * s, one + s * s);
        Self::from_coordinates([w0 * w3, w2 * w1, w1 * w3, w0 * w2])
    }
}
