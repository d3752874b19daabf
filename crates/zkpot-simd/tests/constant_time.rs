//! A timing test of the kernels that read secrets. It runs on the selected backend, because
//! Valgrind cannot check the AVX-512 one.
//!
//! Each trial times a kernel with one fixed and one random secret, in random order. If the time
//! does not depend on the secret, either is the faster with equal probability, however busy the
//! machine is.

use std::hint::black_box;
use std::time::Instant;

use curve25519_dalek::RistrettoPoint;
use zkpot_simd::{
    Backend, ColumnProjection, Field, GroupElement, PointList, SECRET_SCALAR_COUNT, SecretScalars,
    SignedBit,
};

const TRIAL_COUNT: usize = 10_000;

/// Without a leak, the statistic exceeds this with probability below 10^-8.
const MAX_STATISTIC: f64 = 6.0;

type Secret = [u128; SECRET_SCALAR_COUNT];

/// Returns the magnitude of the sign test's statistic, in standard deviations.
fn measure_leakage(run_kernel: impl Fn(&Secret) -> bool) -> f64 {
    let mut balance = 0;
    for _ in 0..TRIAL_COUNT {
        let random_index = usize::from(rand::random::<bool>());
        let times = [0, 1].map(|index| {
            let mask = black_box(u128::from(index == random_index).wrapping_neg());
            let secret = black_box(rand::random::<Secret>().map(|seed| seed & mask));
            let start = Instant::now();
            black_box(run_kernel(&secret));
            start.elapsed()
        });
        balance += times[random_index].cmp(&times[1 - random_index]) as i32;
    }
    let statistic = f64::from(balance) / (TRIAL_COUNT as f64).sqrt();
    println!("{:?}: {statistic:.1} standard deviations", Backend::select());
    statistic.abs()
}

fn sample_points() -> PointList {
    let points =
        [(); SECRET_SCALAR_COUNT].map(|()| RistrettoPoint::from_uniform_bytes(&rand::random()));
    PointList::from_points(Backend::select(), &points)
}

fn multiply_points(seeds: &Secret, points: &PointList) -> GroupElement {
    let factor = [SignedBit { position: 3, is_negative: true }];
    SecretScalars { backend: Backend::select(), seeds }.multiply_lists(&[(points, &factor)])
}

#[test]
#[ignore = "measures time"]
fn time_of_secret_sums_is_independent_of_the_secret() {
    let points = sample_points();
    assert!(measure_leakage(|seeds| multiply_points(seeds, &points).is_identity()) < MAX_STATISTIC);
}

#[test]
#[ignore = "measures time"]
fn time_of_table_projections_is_independent_of_the_secret() {
    let rows = [sample_points().compress().try_into().unwrap()];
    let project_rows = |seeds: &Secret| {
        black_box(SecretScalars { backend: Backend::select(), seeds }.project_encodings(&rows))
            .is_some()
    };
    assert!(measure_leakage(project_rows) < MAX_STATISTIC);
}

#[test]
#[ignore = "measures time"]
fn time_of_column_projections_is_independent_of_the_secret() {
    let entries: Vec<i16> = (0..512 * 30).map(|_| rand::random_range(-8191..=8191)).collect();
    let values = [(); 30].map(|()| Field::from(rand::random::<u128>()));
    let check_values = |secret: &Secret| {
        // Zero in every factor would change the verdict.
        let factors = secret.map(|factor| factor | 1);
        let projection = ColumnProjection::new(Backend::select(), &entries, &factors[..30]);
        projection.are_values_correct(&values[..9], &values)
    };
    assert!(measure_leakage(check_values) < MAX_STATISTIC);
}

/// The leak is four point additions on average, about 1% of the kernel's time.
#[test]
#[ignore = "measures time"]
fn detects_additions_that_depend_on_the_secret() {
    let points = sample_points();
    let run_leaking_kernel = |seeds: &Secret| {
        let odd_seeds = seeds[..8].iter().filter(|&seed| seed % 2 == 1);
        odd_seeds.fold(multiply_points(seeds, &points), |sum, _| sum + sum).is_identity()
    };
    assert!(measure_leakage(run_leaking_kernel) > MAX_STATISTIC);
}
