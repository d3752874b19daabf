//! The batch equation of Ed25519 under the rules of ZIP 215, on the calling thread.

use std::array;

use curve25519_dalek::Scalar;
use curve25519_dalek::edwards::CompressedEdwardsY;

use super::constants::EDWARDS_D;
use super::coordinate::Coordinate;
use super::decoding::INTERLEAVED_COUNT;
use super::point::AffineAddend;
use super::{PointList, split_scalar};
use crate::backend::{Backend, ChunkStorage, LaneMask, Word, dispatch};

/// An encoded Edwards point and its weight.
pub type EdwardsTerm = (CompressedEdwardsY, Scalar);

/// Returns whether every encoding is that of a curve point, and 8 times the weighted sum is the
/// identity.
pub fn is_edwards_sum_of_small_order(backend: Backend, terms: &[EdwardsTerm]) -> bool {
    let chunks = dispatch!(backend, W => decode_chunks::<W>(terms).map(ChunkStorage::new));
    chunks.is_some_and(|chunks| {
        let points = PointList { backend, len: terms.len(), chunks };
        let weights: Vec<_> = terms.iter().map(|(_, weight)| split_scalar(weight)).collect();
        let sum = PointList::sum_products(backend, &[(&points, &weights)]);
        // The identity of ristretto255 consists of the points whose order divides 4.
        (sum + sum).is_identity()
    })
}

/// Like ZIP 215, this accepts a `y` of `p` or more, and a sign bit of 1 with `x = 0`.
fn decode_chunks<W: Word>(terms: &[EdwardsTerm]) -> Option<Vec<AffineAddend<W>>> {
    let (one, d) = (Coordinate::<W>::one(), Coordinate::splat(EDWARDS_D));
    let groups = terms.chunks(INTERLEAVED_COUNT * W::LANE_COUNT);
    let mut chunks = Vec::with_capacity(groups.len() * INTERLEAVED_COUNT);
    for group in groups {
        // Unused lanes are the identity.
        let get_encoding = |chunk: usize, lane: usize| {
            group.get(chunk * W::LANE_COUNT + lane).map(|term| term.0).unwrap_or_default().0
        };
        let ys: [_; INTERLEAVED_COUNT] =
            array::from_fn(|chunk| Coordinate::from_bytes(|lane| get_encoding(chunk, lane)));
        // The denominator is never zero, because `-1 / d` is not a square.
        let ratios = ys.map(|y| y * y).map(|yy| (yy - one, d * yy + one));
        for (chunk, (square_lanes, x)) in
            Coordinate::compute_ratio_roots(ratios).into_iter().enumerate()
        {
            if square_lanes.count_ones() as usize != W::LANE_COUNT {
                return None;
            }
            let sign_bits =
                (0..W::LANE_COUNT).map(|lane| get_encoding(chunk, lane)[31] >> 7 << lane);
            let x = x.blend(sign_bits.sum::<LaneMask>(), -x);
            chunks.push(AffineAddend::from_coordinates(x, ys[chunk], x * ys[chunk]));
        }
    }
    Some(chunks)
}
