//! The public vector that multiplies a proof's hidden values, as a sum of geometric series.
//!
//! It has thousands of entries but only hundreds of series, and the verifier needs only its fold.

use ark_ff::Field as _;

use crate::field::{Field, ONE, ZERO};
use crate::multilinear::{build_folding_table, evaluate_tensor};

/// The fold's factors for this many bits of an index are one table, and those for the others a second.
const LOW_BITS: usize = 6;
const LOW_COUNT: usize = 1 << LOW_BITS;

/// Up to this length, Horner's rule takes fewer multiplications than aligned blocks.
const MAX_HORNER_LENGTH: usize = 16;

/// The entries `weight * ratio^k` at the indexes `start + k`, for `k < length`.
pub(super) struct Series {
    pub start: usize,
    pub length: usize,
    pub weight: Field,
    pub ratio: Field,
}

/// The sum of `series`, which all end within `length` entries.
pub(crate) struct Coefficients {
    pub(super) length: usize,
    pub(super) series: Vec<Series>,
}

impl Coefficients {
    pub fn to_vec(&self) -> Vec<Field> {
        let mut entries = vec![ZERO; self.length];
        for &Series { start, length, mut weight, ratio } in &self.series {
            for entry in &mut entries[start..start + length] {
                *entry += weight;
                weight *= ratio;
            }
        }
        entries
    }

    /// Returns the sum of each entry times the product of `factors` over the set bits of its index.
    pub(super) fn fold(&self, factors: &[Field]) -> Field {
        let factors = &factors[..self.length.next_power_of_two().max(LOW_COUNT).ilog2() as usize];
        let low_table = build_folding_table(&factors[..LOW_BITS]);
        let mut low_sums = [ZERO; LOW_COUNT + 1];
        (0..LOW_COUNT).for_each(|index| low_sums[index + 1] = low_sums[index] + low_table[index]);
        // For each value of an index's high bits, the sum without their factor.
        let mut sums = vec![ZERO; self.length.div_ceil(LOW_COUNT)];
        // For each `j`, `ratio^(2^j)` and the fold of the first `2^j` powers of `ratio`.
        let mut blocks = Vec::new();
        for &Series { start, length, mut weight, ratio } in &self.series {
            let (mut index, end) = (start, start + length);
            let has_unit_ratio = length == 1 || ratio == ONE;
            if has_unit_ratio || length <= MAX_HORNER_LENGTH {
                while index < end {
                    let (low, count) =
                        (index % LOW_COUNT, (end - index).min(LOW_COUNT - index % LOW_COUNT));
                    let sum = if has_unit_ratio && count > 1 {
                        low_sums[low + count] - low_sums[low]
                    } else {
                        let entries = low_table[low..low + count].iter().rev().copied();
                        entries.reduce(|sum, entry| sum * ratio + entry).expect("count is positive")
                    };
                    sums[index / LOW_COUNT] += weight * sum;
                    index += count;
                    if index < end && !has_unit_ratio {
                        (0..count).for_each(|_| weight *= ratio);
                    }
                }
                continue;
            }
            blocks.clear();
            blocks.push((ratio, ONE));
            // Within an aligned block of `2^bits` entries, the powers and the factors are both tensor products.
            while index < end {
                let bits = index.trailing_zeros().min((end - index).ilog2()) as usize;
                for bit in blocks.len() - 1..bits {
                    let (power, sum) = blocks[bit];
                    let factor = ONE + factors[bit] * power;
                    blocks.push((power.square(), if bit == 0 { factor } else { sum * factor }));
                }
                let (power, sum) = blocks[bits];
                let term = if bits == 0 { weight } else { weight * sum };
                sums[index / LOW_COUNT] += match index % LOW_COUNT {
                    0 => term,
                    low => term * low_table[low],
                };
                index += 1 << bits;
                if index < end {
                    weight *= power;
                }
            }
        }
        evaluate_tensor(&sums, &factors[LOW_BITS..], build_folding_table)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::field::reduce_wide_bytes;

    #[test]
    fn fold_equals_that_of_the_entries_for_every_range() {
        let sample_field = || reduce_wide_bytes(&rand::random());
        let factors = [(); 9].map(|()| sample_field());
        let table = build_folding_table(&factors);
        for (start, length) in
            (0..140).flat_map(|start| (1..140).map(move |length| (start, length)))
        {
            let series = [sample_field(), ONE, ZERO, -ONE].map(|ratio| Series {
                start,
                length,
                weight: sample_field(),
                ratio,
            });
            let coefficients = Coefficients { length: start + length, series: series.into() };
            let expected = crate::field::compute_inner_product(&coefficients.to_vec(), &table);
            assert_eq!(coefficients.fold(&factors), expected, "{length} entries from {start}");
        }
    }
}
