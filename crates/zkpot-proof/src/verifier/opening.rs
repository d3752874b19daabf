//! The zero-knowledge inner-product argument, expanded into one group equation.
//! Sections 8.3 and 8.4 of the specification.

use ark_ff::batch_inversion;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::{Identity, IsIdentity, MultiscalarMul, VartimeMultiscalarMul};
use curve25519_dalek::{RistrettoPoint, Scalar};
use zeroize::Zeroizing;

use super::VerifyError;
use super::hint::HINT_KEY;
use super::reader::ProofReader;
use super::reduction::OpeningClaim;
use crate::constraints::add_scaled;
use crate::field::{Field, ONE, ZERO, compute_inner_product, invert_challenge, to_scalar};
use crate::generators::{BLINDING_GENERATOR, VALUE_GENERATOR};
use crate::layout::{HINT_BITS, HINT_LENGTH};
use crate::multilinear::build_product_table;

/// The messages and challenges of the folding rounds. Index `k` belongs to column bit `k`.
struct Folding {
    cross_terms: Vec<[CompressedRistretto; 2]>,
    challenges: Vec<Field>,
    /// The generators after the rounds of the high bits, as claimed by the prover.
    hint: Vec<CompressedRistretto>,
}

/// The last check of one proof: the sum of all its terms must be the identity.
pub(super) struct Equation {
    sum: PublicSum,
    /// The weight of each projection `K[i]`.
    projection_weights: Vec<Field>,
    /// Hint point `j` has the weight `t[j] - hint_weights[j]`.
    hint: Vec<RistrettoPoint>,
    hint_weights: Vec<Field>,
}

/// Reads the rest of the proof and expands
/// `zeta Q + Nonce = f1 (G_final + b_final xi U) + f2 H`, together with the hint.
pub(super) fn read_equation(
    claim: &OpeningClaim,
    mut reader: ProofReader,
) -> Result<Equation, VerifyError> {
    let [row_cross_term, message_cross_term] = [reader.read_point(), reader.read_point()];
    let (x, xi) = (reader.draw_challenge(), reader.draw_challenge());
    let folding = read_folding(&mut reader, claim.column_point.len());
    let nonce_commitment = reader.read_point();
    let zeta = reader.draw_challenge();
    let (value_response, blinding_response) = (reader.read_scalar()?, reader.read_scalar()?);
    reader.finish();

    let x_inverse = invert_challenge(x);
    let mut inverses = folding.challenges.clone();
    batch_inversion(&mut inverses);
    let mut sum = PublicSum::default();
    sum.add_encoded(&claim.rows, claim.row_weights.iter().map(|weight| zeta * weight))?;
    sum.add_encoded(&claim.messages, claim.message_weights.iter().map(|w| zeta * x * w))?;
    sum.add_encoded(&[row_cross_term, message_cross_term], [x_inverse, x].map(|w| zeta * xi * w))?;
    let round_weights = inverses.iter().zip(&folding.challenges);
    let round_weights = round_weights.flat_map(|(inverse, q)| [zeta * inverse, zeta * q]);
    sum.add_encoded(folding.cross_terms.as_flattened(), round_weights)?;
    sum.add_encoded(&[nonce_commitment], [ONE])?;
    let folded_public = fold_public_vector(claim, &folding.challenges, x_inverse);
    sum.add_point(*VALUE_GENERATOR, xi * (zeta * claim.target - value_response * folded_public));
    sum.add_point(*BLINDING_GENERATOR, -blinding_response);

    // `G_final` is a combination of the hint. The hint's own check, which is described in `hint`,
    // is added to the equation: its terms cancel if the hint is correct and are random otherwise.
    let (low_challenges, high_challenges) = folding.challenges.split_at(HINT_BITS);
    Ok(Equation {
        sum,
        projection_weights: build_product_table(-ONE, high_challenges),
        hint: folding.hint.iter().map(decode_point).collect::<Result<_, _>>()?,
        hint_weights: build_product_table(value_response, low_challenges),
    })
}

/// Returns whether the equations hold when each is multiplied by its factor and all are added.
/// They share the projections, and one multi-scalar multiplication of their public points.
pub(super) fn is_sum_satisfied<'a>(
    equations: impl IntoIterator<Item = (&'a Equation, Field)>,
) -> bool {
    let (mut weights, mut points) = (Vec::new(), Vec::<&RistrettoPoint>::new());
    let mut projection_weights = Vec::new();
    let mut hint_sum = RistrettoPoint::identity();
    for (equation, factor) in equations {
        weights.extend(equation.sum.weights.iter().map(|weight| factor * weight));
        points.extend(&equation.sum.points);
        projection_weights
            .resize(projection_weights.len().max(equation.projection_weights.len()), ZERO);
        add_scaled(&mut projection_weights, factor, equation.projection_weights.iter().copied());
        let factor = to_scalar(factor);
        let secret_weights = HINT_KEY.get_secret().iter().zip(&equation.hint_weights);
        let secret_weights: Zeroizing<Vec<Scalar>> = Zeroizing::new(
            secret_weights.map(|(t, weight)| factor * (t - to_scalar(*weight))).collect(),
        );
        hint_sum += RistrettoPoint::multiscalar_mul(secret_weights.iter(), &equation.hint);
    }
    points.extend((0..projection_weights.len()).map(|index| HINT_KEY.get_projection(index)));
    let weights = weights.into_iter().chain(projection_weights).map(to_scalar);
    (hint_sum + RistrettoPoint::vartime_multiscalar_mul(weights, points)).is_identity()
}

/// The first round folds the most significant column bit.
fn read_folding(reader: &mut ProofReader, column_bits: usize) -> Folding {
    let mut folding = Folding { cross_terms: Vec::new(), challenges: Vec::new(), hint: Vec::new() };
    for remaining_bits in (1..=column_bits).rev() {
        if remaining_bits == HINT_BITS {
            folding.hint = (0..HINT_LENGTH).map(|_| reader.read_point()).collect();
        }
        folding.cross_terms.insert(0, [reader.read_point(), reader.read_point()]);
        folding.challenges.insert(0, reader.draw_challenge());
    }
    folding
}

/// Returns, for each index, the product of the challenges of its set bits.
pub(crate) fn build_folding_table(challenges: &[Field]) -> Vec<Field> {
    build_product_table(ONE, challenges)
}

/// Returns `b_final`, the fold of `eq(column_point, .) + coefficients / x`.
fn fold_public_vector(claim: &OpeningClaim, challenges: &[Field], x_inverse: Field) -> Field {
    let eq_factors = claim.column_point.iter().zip(challenges).map(|(r, q)| ONE - r + *q * r);
    let coefficient_bits = claim.coefficients.len().next_power_of_two().ilog2() as usize;
    let weights = build_folding_table(&challenges[..coefficient_bits]);
    eq_factors.product::<Field>() + x_inverse * compute_inner_product(&claim.coefficients, &weights)
}

/// A sum of points with public weights. Its evaluation time depends on the weights alone.
#[derive(Default)]
struct PublicSum {
    weights: Vec<Field>,
    points: Vec<RistrettoPoint>,
}

impl PublicSum {
    fn add_point(&mut self, point: RistrettoPoint, weight: Field) {
        self.points.push(point);
        self.weights.push(weight);
    }

    fn add_encoded(
        &mut self,
        points: &[CompressedRistretto],
        weights: impl IntoIterator<Item = Field>,
    ) -> Result<(), VerifyError> {
        for (point, weight) in points.iter().zip(weights) {
            self.add_point(decode_point(point)?, weight);
        }
        Ok(())
    }
}

fn decode_point(point: &CompressedRistretto) -> Result<RistrettoPoint, VerifyError> {
    point.decompress().ok_or(VerifyError::InvalidPoint)
}
