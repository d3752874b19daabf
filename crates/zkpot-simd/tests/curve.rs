//! Compares every group operation with curve25519-dalek, on each backend that the processor has.

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::{Identity, VartimeMultiscalarMul};
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zkpot_simd::{Backend, BlindingBase, MsmTerm, PointList, ScalarLimbs};

/// Runs `check` on each backend and on pools of several sizes, which select different schedules.
fn run_on_each_configuration(check: impl Fn(Backend) + Sync) {
    for thread_count in [1, 3, 8] {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        pool.install(|| Backend::list_supported().into_iter().for_each(&check));
    }
}

/// Starts with the identity, a repeated point and its negation.
fn sample_points(rng: &mut ChaCha8Rng, count: usize) -> Vec<RistrettoPoint> {
    let base = RISTRETTO_BASEPOINT_POINT;
    let random = std::iter::repeat_with(|| RistrettoPoint::from_uniform_bytes(&rng.random()));
    [RistrettoPoint::identity(), base, base, -base].into_iter().chain(random).take(count).collect()
}

/// Half of the scalars are edge values, including those that carry through every window.
fn sample_scalar(rng: &mut ChaCha8Rng) -> Scalar {
    let repeat_byte = |byte: u8| {
        let mut bytes = [byte; 32];
        bytes[31] &= 0x0f;
        Scalar::from_bytes_mod_order(bytes)
    };
    match rng.random_range(0..14) {
        0 => Scalar::ZERO,
        1 => Scalar::ONE,
        2 => -Scalar::ONE,
        3 => Scalar::from(rng.random::<u128>()),
        4 => repeat_byte(0xff),
        5 => repeat_byte(0x80),
        6 => repeat_byte(0x77),
        _ => Scalar::from_bytes_mod_order_wide(&rng.random()),
    }
}

fn compress_points(points: &[RistrettoPoint]) -> Vec<CompressedRistretto> {
    points.iter().map(RistrettoPoint::compress).collect()
}

fn to_limbs(scalar: &Scalar) -> ScalarLimbs {
    std::array::from_fn(|i| u64::from_le_bytes(scalar.as_bytes().as_chunks().0[i]))
}

fn build_base_list(point_count: usize) -> PointList {
    PointList::from_points(Backend::select(), &vec![RISTRETTO_BASEPOINT_POINT; point_count])
}

#[test]
fn hash_to_group_matches_dalek() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    // 0, 1, p - 1, p, p + 1 and 2^256 - 1, in every pairing.
    let build_half = |first, middle, last| {
        let mut bytes = [middle; 32];
        (bytes[0], bytes[31]) = (first, last);
        bytes
    };
    let mut halves = vec![build_half(0, 0, 0), build_half(1, 0, 0), [0xff; 32]];
    halves.extend([0xec, 0xed, 0xee].map(|first| build_half(first, 0xff, 0x7f)));
    let mut seeds: Vec<[u8; 64]> = halves
        .iter()
        .flat_map(|low| halves.iter().map(|high| [*low, *high].concat().try_into().unwrap()))
        .collect();
    seeds.extend((0..1001).map(|_| rng.random::<[u8; 64]>()));
    let expected: Vec<_> = seeds.iter().map(RistrettoPoint::from_uniform_bytes).collect();
    run_on_each_configuration(|backend| {
        let points = PointList::from_uniform_bytes(backend, seeds.len(), &|index| seeds[index]);
        assert_eq!(points.compress(), compress_points(&expected));
    });
}

#[test]
fn conversion_preserves_points() {
    let points = sample_points(&mut ChaCha8Rng::seed_from_u64(2), 100);
    run_on_each_configuration(|backend| {
        for count in [0, 1, 7, 8, 9, 100] {
            let list = PointList::from_points(backend, &points[..count]);
            assert_eq!(list.compress(), compress_points(&points[..count]));
        }
    });
}

#[test]
fn row_commitments_match_dalek() {
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    for (row_count, column_count) in
        [(0, 8), (2, 0), (1, 1), (9, 13), (37, 700), (83, 1500), (40, 16_000)]
    {
        let points = sample_points(&mut rng, column_count);
        let blinding_point = RistrettoPoint::from_uniform_bytes(&rng.random());
        let blindings: Vec<_> = (0..row_count).map(|_| sample_scalar(&mut rng)).collect();
        let rows: Vec<Vec<u8>> = (0..row_count)
            .map(|row| match row % 7 {
                1 => vec![3; column_count],
                2 => Vec::new(),
                3 => (0..column_count / 2).map(|_| rng.random_range(0..4)).collect(),
                _ => (0..column_count).map(|_| rng.random_range(0..4)).collect(),
            })
            .collect();
        let commit_row = |(row, blinding): (&Vec<u8>, &Scalar)| {
            let terms = points.iter().zip(row);
            let copies = terms.flat_map(|(point, &digit)| std::iter::repeat_n(point, digit.into()));
            (copies.sum::<RistrettoPoint>() + blinding * blinding_point).compress()
        };
        let expected: Vec<_> = rows.iter().zip(&blindings).map(commit_row).collect();
        let rows: Vec<&[u8]> = rows.iter().map(Vec::as_slice).collect();
        run_on_each_configuration(|backend| {
            let base = BlindingBase::new(backend, &blinding_point);
            let list = PointList::from_points(backend, &points);
            assert_eq!(list.commit_rows(&rows, &base, &blindings), expected);
        });
    }
}

#[test]
fn msms_match_dalek() {
    let mut rng = ChaCha8Rng::seed_from_u64(4);
    let points = sample_points(&mut rng, 301);
    for term_count in [0, 1, 2, 30, 150, 400, 1000, 3000, 20_000] {
        let [first, second] = [term_count, term_count / 2].map(|count| {
            let indices: Vec<_> = (0..count).map(|_| rng.random_range(0..points.len())).collect();
            let scalars: Vec<_> = (0..count).map(|_| sample_scalar(&mut rng)).collect();
            let selected_points = indices.iter().map(|&index| points[index]);
            let sum = RistrettoPoint::vartime_multiscalar_mul(&scalars, selected_points);
            (indices.into_iter().zip(scalars.iter().map(to_limbs)).collect::<Vec<MsmTerm>>(), sum)
        });
        run_on_each_configuration(|backend| {
            let sums = PointList::from_points(backend, &points).compute_msms([&first.0, &second.0]);
            assert_eq!(sums, [first.1, second.1], "term_count = {term_count}");
        });
    }
}

#[test]
fn accepts_the_largest_scalar() {
    let limbs = [u64::MAX, u64::MAX, u64::MAX, u64::MAX >> 3];
    let bytes = limbs.map(u64::to_le_bytes).as_flattened().try_into().unwrap();
    let expected = RISTRETTO_BASEPOINT_POINT * Scalar::from_bytes_mod_order(bytes);
    assert_eq!(build_base_list(8).compute_msms([&[(0, limbs)]]), [expected]);
    assert_eq!(build_base_list(8).fold(8, &[limbs]).compress(), compress_points(&[expected; 8]));
}

#[test]
fn folding_matches_dalek() {
    let mut rng = ChaCha8Rng::seed_from_u64(5);
    let shapes = [(2, 8), (3, 24), (8, 64), (64, 8)].into_iter().chain([(1, 8); 30]);
    for (block_count, block_length) in shapes {
        let points = sample_points(&mut rng, block_count * block_length);
        let factors: Vec<_> = (0..block_count).map(|_| sample_scalar(&mut rng)).collect();
        let expected: Vec<_> = (0..block_length)
            .map(|index| points[index..].iter().step_by(block_length))
            .map(|column| RistrettoPoint::vartime_multiscalar_mul(&factors, column))
            .collect();
        let factors: Vec<_> = factors.iter().map(to_limbs).collect();
        run_on_each_configuration(|backend| {
            assert_eq!(
                PointList::from_points(backend, &points).fold(block_length, &factors).compress(),
                compress_points(&expected)
            );
        });
    }
}

#[test]
#[should_panic(expected = "digit 4 exceeds 3")]
fn rejects_a_digit_above_three() {
    let base = BlindingBase::new(Backend::select(), &RISTRETTO_BASEPOINT_POINT);
    build_base_list(2).commit_rows(&[&[0, 4]], &base, &[Scalar::ONE]);
}

#[test]
#[should_panic(expected = "index 3 is out of range for 3 points")]
fn rejects_an_index_in_the_padding() {
    build_base_list(3).compute_msms([&[(3, [1, 0, 0, 0])]]);
}

#[test]
#[should_panic(expected = "scalar must be below 2^253")]
fn rejects_an_oversized_scalar() {
    build_base_list(1).compute_msms([&[(0, [0, 0, 0, 1 << 61])]]);
}
