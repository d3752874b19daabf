//! The random factors with which equations are added. Section 8.4 of the specification.
//!
//! A factor is a non-adjacent form with 24 nonzero digits among 251, so multiplying a hint point by
//! it takes 24 additions. There are `binomial(228, 24) * 2^24 > 2^131` such forms. They are distinct
//! integers of magnitude below 2^251, and therefore distinct modulo the group order.

use std::sync::LazyLock;

use rand::rngs::{StdRng, SysRng};
use rand::{RngExt, SeedableRng};
use zkpot_simd::SignedBit;

use crate::field::{Field, iter_powers};

const DIGIT_COUNT: usize = 251;
const NONZERO_DIGIT_COUNT: usize = 24;

/// A sum of signed powers of two.
pub(super) struct Factor(Vec<SignedBit>);

impl Factor {
    pub fn create_one() -> Self {
        Self(vec![SignedBit { position: 0, is_negative: false }])
    }

    fn sample(rng: &mut StdRng) -> Self {
        // Adding its rank to each of the sorted offsets leaves a zero between any two digits.
        let offset_count = DIGIT_COUNT - NONZERO_DIGIT_COUNT + 1;
        let mut offsets =
            rand::seq::index::sample(rng, offset_count, NONZERO_DIGIT_COUNT).into_vec();
        offsets.sort_unstable();
        let positions = offsets.into_iter().enumerate().map(|(rank, offset)| (offset + rank) as u8);
        Self(positions.map(|position| SignedBit { position, is_negative: rng.random() }).collect())
    }

    pub fn get_bits(&self) -> &[SignedBit] {
        &self.0
    }

    pub fn get_value(&self) -> Field {
        static POWERS: LazyLock<Vec<Field>> =
            LazyLock::new(|| iter_powers(Field::from(2)).take(DIGIT_COUNT).collect());
        let evaluate_bit = |bit: &SignedBit| {
            let power = POWERS[usize::from(bit.position)];
            if bit.is_negative { -power } else { power }
        };
        self.0.iter().map(evaluate_bit).sum()
    }
}

/// Iterates over the factors of one batch, whose proofs must already be fixed. The first is 1: an
/// error can cancel only against a second one, which has a random factor.
pub(super) fn iter_factors() -> impl Iterator<Item = Factor> {
    let rng = StdRng::try_from_rng(&mut SysRng);
    let mut rng = rng.expect("the operating system provides random bytes");
    let random_factors = std::iter::repeat_with(move || Factor::sample(&mut rng));
    std::iter::once(Factor::create_one()).chain(random_factors)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn factors_are_distinct_non_adjacent_forms_that_use_every_signed_bit() {
        let batches = (0..100).flat_map(|_| iter_factors().skip(1).take(20));
        let factors: Vec<_> = batches.collect();
        for Factor(bits) in &factors {
            assert_eq!(bits.len(), 24);
            assert!(bits.is_sorted_by(|low, high| low.position + 1 < high.position));
        }
        assert_eq!(BTreeSet::from_iter(factors.iter().map(Factor::get_value)).len(), factors.len());
        let bits = factors.iter().flat_map(Factor::get_bits);
        let actual: BTreeSet<_> = bits.map(|bit| (bit.position, bit.is_negative)).collect();
        assert_eq!(actual, (0..251).flat_map(|bit| [(bit, false), (bit, true)]).collect());
    }

    #[test]
    fn factor_has_more_than_131_bits_of_entropy() {
        let offset_count = DIGIT_COUNT - NONZERO_DIGIT_COUNT + 1;
        let count_bits =
            |rank: usize| (2.0 * (offset_count - rank) as f64 / (rank + 1) as f64).log2();
        assert!((0..NONZERO_DIGIT_COUNT).map(count_bits).sum::<f64>() > 131.0);
    }
}
