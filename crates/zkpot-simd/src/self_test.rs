//! A short comparison of the verifier's kernels with the reference libraries, on fixed inputs. It
//! detects a faulty compiler, processor or emulator before any verdict depends on them.

use std::array;

use ark_curve25519::Fq;
use ark_ff::{BigInt, BigInteger, Field as _, PrimeField};
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::differential::{
    Comparison, MAX_COORDINATE_LIMB, compare_bit_extensions, compare_byte_commitments,
    compare_column_extensions, compare_coordinate_arithmetic, compare_decoding,
    compare_edwards_sum, compare_outer_products, compare_public_sum, compare_row_projections,
    compare_secret_sum,
};
use crate::{Backend, Field, SecretScalars, SignedBit};

impl Backend {
    /// Runs each of the verifier's kernels on the calling thread, in about 20 ms.
    pub fn run_self_test(self) -> Comparison {
        let mut rng = StdRng::seed_from_u64(0);
        let largest = [MAX_COORDINATE_LIMB; 5];
        let random = largest.map(|limit| rng.random_range(0..=limit));
        compare_coordinate_arithmetic(self, &[[largest, largest], [largest, random]].repeat(4))?;
        for encoding in list_boundary_encodings() {
            compare_decoding(self, &[encoding])?;
        }

        let points = array::from_fn(|_| RistrettoPoint::from_uniform_bytes(&rng.random()));
        let terms = points.map(|point| (point, Scalar::from_bytes_mod_order_wide(&rng.random())));
        compare_public_sum(self, &terms, 43)?;
        // About half of these encodings are valid. With the weight 0, only the decoder rejects the rest.
        for weight in [Scalar::ZERO, terms[0].1].repeat(6) {
            compare_edwards_sum(self, &[(CompressedEdwardsY(rng.random()), weight)])?;
        }
        let secret = SecretScalars { backend: self, seeds: &rng.random() };
        compare_row_projections(secret, &[rng.random(), rng.random()])?;
        let mut sample_bit = || SignedBit { position: rng.random(), is_negative: rng.random() };
        let terms: Vec<_> = (0..8).map(|_| (points, vec![sample_bit(), sample_bit()])).collect();
        compare_secret_sum(secret, &terms[..1])?;
        compare_secret_sum(secret, &terms)?;

        let sample_row = |_| (0..points.len()).map(|_| rng.random_range(0..8)).collect();
        compare_byte_commitments(self, &points, &Vec::from_iter((0..2).map(sample_row)), &[1, 2])?;

        let values = array::from_fn(|_| Field::from_le_bytes_mod_order(&rng.random::<[u8; 32]>()));
        compare_outer_products(self, &[(&values, &values[..2]), (&values, &values[2..5])])?;
        let entries: Vec<_> = (0..2 * 700).map(|_| rng.random_range(-8191..=8191)).collect();
        compare_bit_extensions(self, &entries, 3, &values[10..20], &values[..10])?;
        compare_column_extensions(self, &entries, &secret.seeds[..2], &values[..10])
    }
}

/// Returns the integers around 0, `p`, `2^255`, `2 p` and both square roots of -1. For each check
/// of the decoder, they include an encoding that only this check rejects.
pub fn list_boundary_encodings() -> Vec<CompressedRistretto> {
    const RADIUS: u64 = 20;
    let root = (-Fq::ONE).sqrt().expect("-1 is a square modulo p");
    let (zero, power) = (BigInt([RADIUS, 0, 0, 0]), BigInt([RADIUS, 0, 0, 1 << 63]));
    let centres =
        [zero, Fq::MODULUS, power, Fq::MODULUS << 1, root.into_bigint(), (-root).into_bigint()];
    let encode_sum = |mut integer: BigInt<4>, offset: u64| {
        integer.sub_with_borrow(&RADIUS.into());
        integer.add_with_carry(&offset.into());
        CompressedRistretto(integer.to_bytes_le().try_into().expect("four limbs have 32 bytes"))
    };
    let list_neighbours = |centre| (0..=2 * RADIUS).map(move |offset| encode_sum(centre, offset));
    centres.into_iter().flat_map(list_neighbours).collect()
}
