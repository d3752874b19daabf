//! The verifier's kernels agree with curve25519-dalek and `ark-ff` on every backend, for random
//! inputs mixed with those at which a carry, a bound or a check changes.

use std::array;

use ark_ff::{BigInt, PrimeField};
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zkpot_simd::differential::{
    Comparison, MAX_COORDINATE_LIMB, compare_bit_extensions, compare_byte_commitments,
    compare_column_extensions, compare_coordinate_arithmetic, compare_decoding,
    compare_edwards_sum, compare_encoding_projections, compare_outer_products, compare_public_sum,
    compare_row_projections, compare_secret_sum, list_boundary_encodings,
};
use zkpot_simd::{Backend, Field, SECRET_SCALAR_COUNT, SecretScalars, SignedBit};

#[track_caller]
fn assert_backends_match(compare: impl Fn(Backend) -> Comparison) {
    for backend in Backend::list_supported() {
        assert_eq!(compare(backend), Ok(()), "{backend:?}");
    }
}

/// Includes the identity, repeated points and negated points.
fn sample_points(rng: &mut ChaCha8Rng, count: usize) -> Vec<RistrettoPoint> {
    let mut points = vec![RistrettoPoint::default()];
    while points.len() < count {
        let point = RistrettoPoint::from_uniform_bytes(&rng.random());
        points.extend(&[point, point, -point][..rng.random_range(1..=3)]);
    }
    points[..count].to_vec()
}

fn sample_field(rng: &mut ChaCha8Rng) -> Field {
    Field::from_le_bytes_mod_order(&rng.random::<[u8; 40]>())
}

fn sample_seeds(rng: &mut ChaCha8Rng) -> [u128; SECRET_SCALAR_COUNT] {
    array::from_fn(|_| [0, u128::MAX, 1 << 127, rng.random()][rng.random_range(0..12).min(3)])
}

#[test]
fn self_test_passes() {
    assert_backends_match(Backend::run_self_test);
}

#[test]
fn coordinate_arithmetic_matches_at_the_limb_bounds() {
    const MASK: u64 = (1 << 51) - 1;
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut sample_limbs = || match rng.random_range(0..8) {
        0 => [MAX_COORDINATE_LIMB; 5],
        // The integers from `p - 1` to `p + 39`.
        1 => [MASK - 19 + rng.random_range(0..40), MASK, MASK, MASK, MASK],
        2 => [MASK - 19 - rng.random_range(0..2), MASK, MASK, MASK, MASK],
        3..6 => {
            array::from_fn(|_| [0, 1, MASK, MASK + 1, MAX_COORDINATE_LIMB][rng.random_range(0..5)])
        }
        _ => array::from_fn(|_| rng.random_range(0..=MAX_COORDINATE_LIMB)),
    };
    let operands: Vec<_> = (0..16_000).map(|_| [sample_limbs(), sample_limbs()]).collect();
    assert_backends_match(|backend| compare_coordinate_arithmetic(backend, &operands));
}

#[test]
fn decoding_matches_at_every_index() {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    let valid: Vec<_> = sample_points(&mut rng, 43).iter().map(RistrettoPoint::compress).collect();
    let mut candidates = list_boundary_encodings();
    candidates.extend((0..2000).map(|_| {
        let mut bytes: [u8; 32] = rng.random();
        (bytes[0], bytes[31]) = (bytes[0] & 0xfe, bytes[31] & 0x7f);
        CompressedRistretto(bytes)
    }));
    for (index, candidate) in candidates.into_iter().enumerate() {
        let mut encodings = valid.clone();
        encodings[index % valid.len()] = candidate;
        assert_backends_match(|backend| compare_decoding(backend, &encodings));
    }
}

/// With the weight 0, only the decoder can reject a candidate.
#[test]
fn edwards_sums_match_with_any_encoding_at_every_index() {
    let mut rng = ChaCha8Rng::seed_from_u64(9);
    let mut sample_term =
        || (CompressedEdwardsY(rng.random()), Scalar::from_bytes_mod_order(rng.random()));
    let random_terms: Vec<_> = (0..200).map(|_| sample_term()).collect();
    let valid = random_terms.iter().copied().filter(|term| term.0.decompress().is_some());
    let valid: Vec<_> = valid.take(43).collect();
    let boundaries =
        list_boundary_encodings().into_iter().map(|encoding| CompressedEdwardsY(encoding.0));
    for (index, candidate) in boundaries.chain(random_terms.iter().map(|term| term.0)).enumerate() {
        for weight in [Scalar::ZERO, sample_term().1] {
            let mut terms = valid.clone();
            terms[index % valid.len()] = (candidate, weight);
            assert_backends_match(|backend| compare_edwards_sum(backend, &terms));
        }
    }
}

/// The term counts select every window size.
#[test]
fn public_sums_match() {
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    for term_count in [0, 1, 7, 100, 200, 500, 900, 3000, 5000, 9000, 25_000] {
        let points = sample_points(&mut rng, term_count);
        let sample_term = |point| {
            let mut bytes = [[0xff, 0x80, 0x77][rng.random_range(0..3)]; 32];
            bytes[31] &= 0x0f;
            let pattern = Scalar::from_bytes_mod_order(bytes);
            let random = Scalar::from_bytes_mod_order_wide(&rng.random());
            let scalars = [Scalar::ZERO, Scalar::ONE, -Scalar::ONE, pattern, random];
            (point, scalars[rng.random_range(0..10).min(4)])
        };
        let terms: Vec<_> = points.into_iter().map(sample_term).collect();
        assert_backends_match(|backend| compare_public_sum(backend, &terms, 258));
    }
}

#[test]
fn secret_sums_match_for_few_and_many_lists() {
    let mut rng = ChaCha8Rng::seed_from_u64(4);
    for list_count in (0..10).chain([33]) {
        let seeds = &sample_seeds(&mut rng);
        let sample_term = |_| {
            let points = sample_points(&mut rng, SECRET_SCALAR_COUNT).try_into().unwrap();
            let positions = [0, 255, rng.random(), rng.random(), rng.random()];
            let bits = positions.map(|position| SignedBit { position, is_negative: rng.random() });
            (points, bits[rng.random_range(0..4)..].to_vec())
        };
        let terms: Vec<_> = (0..list_count).map(sample_term).collect();
        assert_backends_match(|backend| {
            compare_secret_sum(SecretScalars { backend, seeds }, &terms)
        });
    }
}

#[test]
fn row_projections_match() {
    let mut rng = ChaCha8Rng::seed_from_u64(5);
    for row_count in [1, 8, 19] {
        let seeds = &sample_seeds(&mut rng);
        let rows: Vec<_> = (0..row_count).map(|_| rng.random()).collect();
        assert_backends_match(|backend| {
            compare_row_projections(SecretScalars { backend, seeds }, &rows)
        });
    }
}

/// A benchmark's table has zero rows and equal rows, and ends with padding.
#[test]
fn projections_of_encodings_match_with_identities_and_repetitions() {
    let mut rng = ChaCha8Rng::seed_from_u64(10);
    for row_count in [1, 8, 19] {
        let seeds = &sample_seeds(&mut rng);
        let mut points = sample_points(&mut rng, SECRET_SCALAR_COUNT * row_count);
        points.extend([RistrettoPoint::default(); SECRET_SCALAR_COUNT]);
        assert_backends_match(|backend| {
            compare_encoding_projections(SecretScalars { backend, seeds }, points.as_chunks().0)
        });
    }
}

/// A row of equal entries adds every point to one bucket.
#[test]
fn byte_commitments_match() {
    let mut rng = ChaCha8Rng::seed_from_u64(11);
    let cases: [(usize, usize, &[usize]); 5] =
        [(1, 1, &[1]), (9, 700, &[3, 3, 2]), (8, 4097, &[7]), (17, 513, &[8]), (3, 64, &[2])];
    for (row_count, column_count, digit_widths) in cases {
        let points = sample_points(&mut rng, column_count + 5);
        let max_entry = u8::MAX >> (8 - digit_widths.iter().sum::<usize>());
        let mut sample_entry =
            |row: usize| [max_entry, 0, rng.random_range(0..=max_entry)][row.min(2)];
        let rows: Vec<Vec<_>> = (0..row_count)
            .map(|row| (0..column_count).map(|_| sample_entry(row)).collect())
            .collect();
        assert_backends_match(|backend| {
            compare_byte_commitments(backend, &points, &rows, digit_widths)
        });
    }
}

#[test]
fn column_extensions_match_for_random_entries() {
    let mut rng = ChaCha8Rng::seed_from_u64(6);
    let shapes = [
        (1, 1, 8),
        (129, 128, 8),
        (257, 3, 14),
        (16_384, 3, 14),
        (50_000, 7, 16),
        (1 << 20, 1, 20),
    ];
    for (row_count, column_count, dimension) in shapes {
        let entries: Vec<_> =
            (0..row_count * column_count).map(|_| rng.random_range(-8191..=8191)).collect();
        let factors: Vec<_> = (0..column_count).map(|_| rng.random()).collect();
        let point: Vec<_> = (0..dimension).map(|_| sample_field(&mut rng)).collect();
        assert_backends_match(|backend| {
            compare_column_extensions(backend, &entries, &factors, &point)
        });
    }
}

/// The first 128 blocks of 128 rows, which are one tile, all get a weight whose limbs are extreme.
#[test]
fn column_extensions_match_at_the_largest_entries_and_limbs() {
    let mut rng = ChaCha8Rng::seed_from_u64(7);
    let one = Field::from(1);
    let unit_limbs = (0..21).fold(Field::from(0), |sum, _| sum * Field::from(4096) + one);
    let middle = Field::new(BigInt([0, 0, 0, 1 << 59]));
    let largest_limbs = unit_limbs * Field::from(2047);
    let smallest_limbs = middle / Field::from(2048) - unit_limbs * Field::from(2048);
    for representation in [largest_limbs, smallest_limbs, middle, middle - one] {
        let weight = Field::new_unchecked(representation.into_bigint());
        let mut point: Vec<_> = (0..7).map(|_| sample_field(&mut rng)).collect();
        point.extend([one / Field::from(2); 7]);
        point.push(one - weight * Field::from(128));
        for (row_count, column_count, entry) in
            [(1 << 15, 5, 8191), (1 << 15, 5, -8191), (600, 128, 8191)]
        {
            let (entries, factors) =
                (vec![entry; row_count * column_count], vec![u128::MAX; column_count]);
            assert_backends_match(|backend| {
                compare_column_extensions(backend, &entries, &factors, &point)
            });
        }
    }
}

/// The sizes cross the boundaries of a word, a tile, a block and a strip. With every bit set and the
/// coordinates 1/2, every sum has the most terms.
#[test]
fn bit_extensions_match() {
    let mut rng = ChaCha8Rng::seed_from_u64(9);
    let sizes = [
        (1, 1, 0),
        (33, 3, 6),
        (512, 225, 9),
        (513, 2, 12),
        (4096, 3, 12),
        (4097, 5, 13),
        (20_000, 50, 16),
    ];
    for (row_count, group_count, dimension) in sizes {
        let entries: Vec<i16> = (0..row_count * group_count).map(|_| rng.random()).collect();
        let weights: Vec<_> = (0..group_count).map(|_| sample_field(&mut rng)).collect();
        let point: Vec<_> = (0..dimension).map(|_| sample_field(&mut rng)).collect();
        let halves = vec![Field::from(1) / Field::from(2); dimension];
        for (entries, point) in [
            (&entries, &point),
            (&vec![-1; entries.len()], &point),
            (&vec![-1; entries.len()], &halves),
        ] {
            assert_backends_match(|backend| {
                compare_bit_extensions(backend, entries, 14, &weights, point)
            });
        }
    }
}

#[test]
fn outer_products_match() {
    let mut rng = ChaCha8Rng::seed_from_u64(8);
    let largest = Field::new_unchecked((-Field::from(1)).into_bigint());
    let mut sample_value = || {
        let values = [Field::from(0), Field::from(-1), largest, sample_field(&mut rng)];
        values[rng.random_range(0..6).min(3)]
    };
    for term_count in [0, 1, 5, 600] {
        let tables: Vec<_> = (0..term_count).map(|_| array::from_fn(|_| sample_value())).collect();
        let terms = tables.iter().zip(tables.iter().rev()).enumerate();
        let terms: Vec<_> =
            terms.map(|(index, (low, high))| (low, &high[..1 << (index % 3)])).collect();
        assert_backends_match(|backend| compare_outer_products(backend, &terms));
    }
}
