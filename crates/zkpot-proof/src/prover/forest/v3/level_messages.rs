//! The messages that bind the index `(code, feature)` of one level, a few bits at a time.

use crate::constraints::add_scaled;
use crate::field::{Field, ONE, ZERO, compute_inner_product};
use crate::forest::shared_factors::{convert_norms_to_point, iter_power_norms};
use crate::multilinear::build_eq_table;
use crate::prover::channel::Channel;

pub(super) struct LevelMessages {
    /// The coordinates of the code's bits, then of the feature's.
    pub point: Vec<Field>,
    /// The ratio of the verifier's claim to the sum at `point`.
    scale: Field,
}

impl LevelMessages {
    pub fn new() -> Self {
        Self { point: Vec::new(), scale: ONE }
    }

    /// Sends one message for each of `widths`, and returns `eq(1 - r, .)` for their coordinates `r`.
    ///
    /// `matrix[a, y]` is the sum over all terms of their value at the digit `a` times their rows' weight
    /// at the digit `y`, so its trace is the claim.
    pub fn send_matrix(
        &mut self,
        mut matrix: Vec<Field>,
        widths: &[usize],
        channel: &mut dyn Channel,
    ) -> Vec<Field> {
        let (first_coordinate, mut length) = (self.point.len(), 1 << widths.iter().sum::<usize>());
        matrix.resize(length * length, ZERO);
        for &width in widths.iter().filter(|&&width| width > 0) {
            let digit_count = 1 << width;
            let mut polynomial = vec![ZERO; 2 * digit_count - 1];
            for (index, row) in matrix.chunks(length).enumerate() {
                let entries = &row[index / digit_count * digit_count..][..digit_count];
                let sums = &mut polynomial[digit_count - 1 - index % digit_count..];
                sums.iter_mut().zip(entries).for_each(|(sum, entry)| *sum += entry);
            }
            polynomial.iter_mut().for_each(|coefficient| *coefficient *= self.scale);
            let challenge = channel.exchange_padded_round(polynomial, 2 * digit_count - 2);
            let norms = Vec::from_iter(iter_power_norms(challenge, width));
            self.scale *= norms.iter().map(|norm| *norm * norm).product::<Field>();
            let point = convert_norms_to_point(norms);
            let eq_table = build_eq_table(&point);
            self.point.extend(point);

            let next_length = length / digit_count;
            let mut bound = vec![ZERO; next_length * next_length];
            let rows = matrix.chunks(length).enumerate();
            for (index, row) in rows.filter(|(_, row)| row.iter().any(|entry| *entry != ZERO)) {
                let sums =
                    row.chunks(digit_count).map(|part| compute_inner_product(part, &eq_table));
                let weight = eq_table[digit_count - 1 - index % digit_count];
                add_scaled(&mut bound[index / digit_count * next_length..], weight, sums);
            }
            (matrix, length) = (bound, next_length);
        }
        build_eq_table(&self.point[first_coordinate..]).into_iter().rev().collect()
    }
}
