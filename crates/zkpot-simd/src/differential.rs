//! Compares each of the verifier's kernels with curve25519-dalek or `ark-ff` on given inputs.
//!
//! The self-test, the tests and the fuzzer differ only in the inputs that they choose.

use std::array;

use ark_ff::{AdditiveGroup, Field as _};
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, RistrettoPoint, Scalar};

use crate::curve::split_scalar;
pub use crate::curve::{MAX_COORDINATE_LIMB, compare_coordinate_arithmetic};
pub use crate::self_test::list_boundary_encodings;
use crate::{
    Backend, BitColumns, ColumnProjection, EdwardsTerm, Field, GroupElement, IntegerColumns,
    OUTER_PRODUCT_WIDTH, PointList, SECRET_SCALAR_COUNT, SecretScalars, SignedBit,
    is_edwards_sum_of_small_order, sum_outer_products,
};

/// A kernel whose result differs from the reference library's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the vector kernel for {0} returns a wrong result")]
pub struct KernelMismatch(pub &'static str);

/// The result of a comparison.
pub type Comparison = Result<(), KernelMismatch>;

pub(crate) fn require_match(is_equal: bool, kernel: &'static str) -> Comparison {
    is_equal.then_some(()).ok_or(KernelMismatch(kernel))
}

/// Compares [`PointList::decode_points`] on any bytes.
pub fn compare_decoding(backend: Backend, encodings: &[CompressedRistretto]) -> Comparison {
    let is_valid = encodings.iter().all(|encoding| encoding.decompress().is_some());
    let actual = PointList::decode_points(backend, encodings).map(|points| points.compress());
    require_match(actual.as_deref() == is_valid.then_some(encodings), "point decoding")
}

/// Compares [`PointList::sum_products`] on `terms`, divided into parts of `part_length` terms.
pub fn compare_public_sum(
    backend: Backend,
    terms: &[(RistrettoPoint, Scalar)],
    part_length: usize,
) -> Comparison {
    let (points, scalars): (Vec<_>, Vec<_>) = terms.iter().copied().unzip();
    let limbs: Vec<_> = scalars.iter().map(split_scalar).collect();
    let lists = points.chunks(part_length).map(|points| convert_points(backend, points));
    let lists = lists.collect::<Result<Vec<_>, _>>()?;
    let parts: Vec<_> = lists.iter().zip(limbs.chunks(part_length)).collect();
    let expected = RistrettoPoint::vartime_multiscalar_mul(&scalars, &points);
    compare_element(PointList::sum_products(backend, &parts), expected, "public sums")
}

/// Compares [`is_edwards_sum_of_small_order`] on `terms`, and with one more term that leaves a point of
/// order 8 of those that decompress.
pub fn compare_edwards_sum(backend: Backend, terms: &[EdwardsTerm]) -> Comparison {
    let decoded =
        terms.iter().filter_map(|(encoding, weight)| Some((encoding.decompress()?, weight)));
    let (points, weights): (Vec<_>, Vec<Scalar>) = decoded.unzip();
    let sum = EdwardsPoint::vartime_multiscalar_mul(weights, &points);
    let balanced = [terms, &[((EIGHT_TORSION[1] - sum).compress(), Scalar::ONE)]].concat();
    let actual = [terms, &balanced].map(|terms| is_edwards_sum_of_small_order(backend, terms));
    let is_valid = points.len() == terms.len();
    require_match(actual == [is_valid && sum.is_small_order(), is_valid], "Edwards sums")
}

/// Compares [`SecretScalars::multiply_lists`].
pub fn compare_secret_sum(
    secret: SecretScalars,
    terms: &[([RistrettoPoint; SECRET_SCALAR_COUNT], Vec<SignedBit>)],
) -> Comparison {
    let evaluate_bit = |bit: &SignedBit| {
        let mut bytes = [0; 32];
        bytes[usize::from(bit.position / 8)] = 1 << (bit.position % 8);
        let power = Scalar::from_bytes_mod_order(bytes);
        if bit.is_negative { -power } else { power }
    };
    let (mut lists, mut expected) = (Vec::new(), RistrettoPoint::default());
    for (points, factor) in terms {
        lists.push((convert_points(secret.backend, points)?, &factor[..]));
        expected +=
            multiply_points(secret, points) * factor.iter().map(evaluate_bit).sum::<Scalar>();
    }
    let lists: Vec<_> = lists.iter().map(|(points, factor)| (points, *factor)).collect();
    compare_element(secret.multiply_lists(&lists), expected, "secret sums")
}

/// Compares [`SecretScalars::project_rows`] and [`SecretScalars::project_encodings`].
pub fn compare_row_projections(
    secret: SecretScalars,
    rows: &[[[u8; 64]; SECRET_SCALAR_COUNT]],
) -> Comparison {
    let actual = secret.project_rows(rows.len(), &|row, column| rows[row][column]).compress();
    let rows = rows.iter().map(|row| row.each_ref().map(RistrettoPoint::from_uniform_bytes));
    let rows: Vec<_> = rows.collect();
    let expected = rows.iter().map(|points| multiply_points(secret, points).compress());
    require_match(expected.eq(actual), "row projections")?;
    compare_encoding_projections(secret, &rows)
}

/// Compares [`SecretScalars::project_encodings`].
pub fn compare_encoding_projections(
    secret: SecretScalars,
    rows: &[[RistrettoPoint; SECRET_SCALAR_COUNT]],
) -> Comparison {
    let encodings: Vec<_> = rows.iter().map(|row| row.map(|point| point.compress())).collect();
    let actual = secret.project_encodings(&encodings).map(|points| points.compress());
    let expected = rows.iter().map(|points| multiply_points(secret, points).compress());
    require_match(actual == Some(expected.collect()), "projections of encodings")
}

/// Compares [`PointList::commit_byte_rows`] and [`PointList::commit_indicators`] on `rows`, whose
/// entries have digits of `digit_widths` bits.
pub fn compare_byte_commitments(
    backend: Backend,
    points: &[RistrettoPoint],
    rows: &[Vec<u8>],
    digit_widths: &[usize],
) -> Comparison {
    let list = convert_points(backend, points)?;
    let commit_row = |row: &Vec<u8>| {
        let scalars = row.iter().copied().map(Scalar::from);
        RistrettoPoint::vartime_multiscalar_mul(scalars, &points[..row.len()]).compress()
    };
    let actual = list.commit_byte_rows(rows, digit_widths.iter().sum());
    require_match(rows.iter().map(commit_row).eq(actual), "commitments to bytes")?;
    let commit_indicators = |row: &Vec<u8>| {
        let (mut commitments, mut shift) = (Vec::new(), 0);
        for width in digit_widths {
            let mut sums = vec![RistrettoPoint::default(); 1 << width];
            for (&entry, point) in row.iter().zip(points) {
                sums[(usize::from(entry) >> shift) % (1 << width)] += point;
            }
            commitments.extend(sums[1..].iter().map(RistrettoPoint::compress));
            shift += width;
        }
        commitments
    };
    let actual = list.commit_indicators(rows, digit_widths);
    require_match(rows.iter().map(commit_indicators).eq(actual), "commitments to indicators")
}

/// Compares [`IntegerColumns`] and [`ColumnProjection`] on the row-major matrix `entries`, which
/// has one column for each of `factors`.
pub fn compare_column_extensions(
    backend: Backend,
    entries: &[i16],
    factors: &[u128],
    point: &[Field],
) -> Comparison {
    let evaluate_column = |column: usize| {
        let entries = entries[column..].iter().step_by(factors.len());
        evaluate_extension(entries.map(|&entry| Field::from(entry)).collect(), point)
    };
    let expected: Vec<_> = (0..factors.len()).map(evaluate_column).collect();
    let actual = IntegerColumns::new(backend, entries, factors.len()).evaluate_columns(point);
    require_match(actual == expected, "column sums")?;

    let projection = ColumnProjection::new(backend, entries, factors);
    require_match(projection.are_values_correct(point, &expected), "column projections")?;
    factors.iter().enumerate().try_for_each(|(column, &factor)| {
        let mut values = expected.clone();
        values[column] += Field::ONE;
        let is_accepted = projection.are_values_correct(point, &values);
        require_match(is_accepted == (factor == 0), "column projections")
    })
}

/// Compares [`BitColumns`] on the low `bit_count` bits of the row-major matrix `entries`, which has
/// one column for each of `weights`.
pub fn compare_bit_extensions(
    backend: Backend,
    entries: &[i16],
    bit_count: usize,
    weights: &[Field],
    point: &[Field],
) -> Comparison {
    let rows = || entries.chunks(weights.len());
    let evaluate_bit = |bit: usize| {
        let sum_row = |row: &[i16]| {
            let terms = row.iter().zip(weights).filter(|(entry, _)| *entry >> bit & 1 == 1);
            terms.map(|(_, weight)| weight).sum()
        };
        evaluate_extension(rows().map(sum_row).collect(), point)
    };
    let get_words = |column: usize, tile: usize| {
        array::from_fn(|word| {
            let rows = rows().skip(512 * tile + 32 * word).take(32);
            let bits = rows.map(|row| row[column / bit_count] >> (column % bit_count) & 1);
            bits.rev().fold(0, |word, bit| word << 1 | bit as u32)
        })
    };
    let columns = BitColumns::new(backend, rows().len(), [weights.len(), bit_count], get_words);
    let expected: Vec<_> = (0..bit_count).map(evaluate_bit).collect();
    require_match(columns.evaluate_groups(weights, point) == expected, "bit column sums")
}

fn evaluate_extension(mut table: Vec<Field>, point: &[Field]) -> Field {
    for coordinate in point {
        table.resize(table.len().next_multiple_of(2), Field::ZERO);
        table = table.chunks(2).map(|pair| pair[0] + (pair[1] - pair[0]) * coordinate).collect();
    }
    table[0]
}

/// Compares [`sum_outer_products`].
pub fn compare_outer_products(
    backend: Backend,
    terms: &[(&[Field; OUTER_PRODUCT_WIDTH], &[Field])],
) -> Comparison {
    let mut expected = Vec::new();
    for (low, high) in terms {
        expected.resize(expected.len().max(low.len() * high.len()), Field::ZERO);
        let products = high.iter().flat_map(|high| low.iter().map(move |low| *low * high));
        expected.iter_mut().zip(products).for_each(|(sum, product)| *sum += product);
    }
    require_match(sum_outer_products(backend, terms) == expected, "outer products")
}

fn multiply_points(secret: SecretScalars, points: &[RistrettoPoint]) -> RistrettoPoint {
    let scalars = secret.seeds.map(|seed| Scalar::from(seed) - Scalar::from(!seed));
    RistrettoPoint::vartime_multiscalar_mul(scalars, points)
}

fn convert_points(
    backend: Backend,
    points: &[RistrettoPoint],
) -> Result<PointList, KernelMismatch> {
    let encodings: Vec<_> = points.iter().map(RistrettoPoint::compress).collect();
    PointList::decode_points(backend, &encodings).ok_or(KernelMismatch("point decoding"))
}

fn compare_element(
    actual: GroupElement,
    expected: RistrettoPoint,
    kernel: &'static str,
) -> Comparison {
    require_match(actual.compress() == expected.compress(), kernel)?;
    let negated = actual - (actual + actual);
    require_match(negated.compress() == (-expected).compress(), "point addition")?;
    let verdicts = [actual, actual + negated].map(|element| element.is_identity());
    require_match(verdicts == [expected.is_identity(), true], "the identity test")
}
