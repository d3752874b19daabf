//! The zero-knowledge inner-product argument, expanded into one group equation.
//! Sections 8.3 and 8.4 of the specification.

use ark_ff::batch_inversion;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::{IsIdentity, MultiscalarMul, VartimeMultiscalarMul};
use curve25519_dalek::{RistrettoPoint, Scalar};
use zeroize::Zeroizing;

use super::VerifyError;
use super::hint::HINT_KEY;
use super::reader::ProofReader;
use super::reduction::OpeningClaim;
use crate::field::{Field, ONE, compute_inner_product, invert_challenge, to_scalar};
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

/// Reads the rest of the proof and checks
/// `zeta Q + Nonce = f1 (G_final + b_final xi U) + f2 H`, together with the hint.
pub(super) fn check_opening(
    claim: &OpeningClaim,
    mut reader: ProofReader,
) -> Result<(), VerifyError> {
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
    for (index, weight) in build_folding_table(high_challenges).into_iter().enumerate() {
        sum.add_point(HINT_KEY.get_projection(index), -weight);
    }
    let hint: Vec<_> = folding.hint.iter().map(decode_point).collect::<Result<_, _>>()?;
    let secret_weights = HINT_KEY.get_secret().iter().zip(build_folding_table(low_challenges));
    let secret_weights: Zeroizing<Vec<Scalar>> = Zeroizing::new(
        secret_weights.map(|(t, weight)| t - to_scalar(value_response * weight)).collect(),
    );
    let total = RistrettoPoint::multiscalar_mul(secret_weights.iter(), hint)
        + RistrettoPoint::vartime_multiscalar_mul(sum.weights, sum.points);
    if total.is_identity() { Ok(()) } else { Err(VerifyError::EquationFailed) }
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
    build_product_table(challenges.iter().map(|&challenge| [ONE, challenge]))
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
    weights: Vec<Scalar>,
    points: Vec<RistrettoPoint>,
}

impl PublicSum {
    fn add_point(&mut self, point: RistrettoPoint, weight: Field) {
        self.points.push(point);
        self.weights.push(to_scalar(weight));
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
