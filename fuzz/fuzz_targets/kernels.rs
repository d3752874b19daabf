//! Compares each of the verifier's kernels, on every backend, with curve25519-dalek and `ark-ff`.
#![no_main]

use std::array;
use std::sync::LazyLock;

use ark_ff::PrimeField;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use libfuzzer_sys::arbitrary::{Arbitrary, Unstructured};
use libfuzzer_sys::fuzz_target;
use zkpot_simd::differential::{
    Comparison, MAX_COORDINATE_LIMB, compare_bit_extensions, compare_column_extensions,
    compare_coordinate_arithmetic, compare_decoding, compare_edwards_sum, compare_outer_products,
    compare_public_sum, compare_row_projections, compare_secret_sum, list_boundary_encodings,
};
use zkpot_simd::{Backend, Field, SecretScalars, SignedBit};

/// The fuzzer's bytes, followed by zeros.
struct Input<'a>(Unstructured<'a>);

impl<'a> Input<'a> {
    fn read_value<T: Arbitrary<'a>>(&mut self) -> T {
        self.0.arbitrary().expect("integers and arrays accept any bytes")
    }

    /// Reads 1 to `max_length` items.
    fn read_list<T>(&mut self, max_length: u16, read_item: impl Fn(&mut Self) -> T) -> Vec<T> {
        (0..=self.read_value::<u16>() % max_length).map(|_| read_item(self)).collect()
    }

    /// Most limbs are near 0, 2^51 or the limit.
    fn read_limb(&mut self) -> u64 {
        let (kind, offset) = (self.read_value::<u8>(), u64::from(self.read_value::<u8>()));
        match kind % 4 {
            0 => MAX_COORDINATE_LIMB - offset,
            1 => offset,
            2 => (1 << 51) - 128 + offset,
            _ => self.read_value::<u64>() % (MAX_COORDINATE_LIMB + 1),
        }
    }

    fn read_encoding(&mut self) -> CompressedRistretto {
        static BOUNDARIES: LazyLock<Vec<CompressedRistretto>> =
            LazyLock::new(list_boundary_encodings);
        match self.read_value() {
            false => CompressedRistretto(self.read_value()),
            true => BOUNDARIES[usize::from(self.read_value::<u8>()) % BOUNDARIES.len()],
        }
    }

    /// A prover chooses the encodings of its points, so the fuzzer does too.
    fn read_point(&mut self) -> RistrettoPoint {
        let encoding = self.read_encoding();
        let derive_point =
            || RistrettoPoint::from_uniform_bytes(&array::from_fn(|i| encoding.0[i / 2]));
        encoding.decompress().unwrap_or_else(derive_point)
    }

    /// The bytes are the value or its Montgomery representation, possibly negated.
    fn read_field(&mut self) -> Field {
        let value = Field::from_le_bytes_mod_order(&self.read_value::<[u8; 32]>());
        let value =
            if self.read_value() { Field::new_unchecked(value.into_bigint()) } else { value };
        if self.read_value() { -value } else { value }
    }

    fn read_factor(&mut self) -> Vec<SignedBit> {
        self.read_list(24, |input| SignedBit {
            position: input.read_value(),
            is_negative: input.read_value(),
        })
    }
}

fn compare_kernel(backend: Backend, input: &mut Input) -> Comparison {
    match input.read_value::<u8>() % 9 {
        0 => {
            let read_pair =
                |input: &mut Input| [[(); 5]; 2].map(|limbs| limbs.map(|()| input.read_limb()));
            compare_coordinate_arithmetic(backend, &input.read_list(8, read_pair))
        }
        1 => {
            let (candidate, index) = (input.read_encoding(), usize::from(input.read_value::<u8>()));
            let mut encodings = input.read_list(72, |input| input.read_point().compress());
            encodings.insert(index % (encodings.len() + 1), candidate);
            compare_decoding(backend, &encodings)
        }
        2 => {
            let (part_length, repeat_count) = input.read_value::<(u8, u8)>();
            let terms = input.read_list(32, |input| {
                (input.read_point(), Scalar::from_bytes_mod_order(input.read_value()))
            });
            let terms = terms.repeat(1 + usize::from(repeat_count % 32));
            compare_public_sum(backend, &terms, 1 + usize::from(part_length))
        }
        3 => {
            let factors = input.read_list(10, Input::read_factor);
            let points = input.read_list(67, Input::read_point);
            let seeds = input.read_list(64, Input::read_value::<u128>);
            let seeds = &array::from_fn(|index| seeds[index % seeds.len()]);
            let terms = factors.into_iter().enumerate().map(|(list, factor)| {
                (array::from_fn(|index| points[(list + index) % points.len()]), factor)
            });
            compare_secret_sum(SecretScalars { backend, seeds }, &Vec::from_iter(terms))
        }
        4 => {
            let columns = input.read_list(64, Input::read_value::<(u128, [u8; 64])>);
            let columns = array::from_fn(|index| columns[index % columns.len()]);
            let seeds = &columns.map(|(seed, _)| seed);
            compare_row_projections(
                SecretScalars { backend, seeds },
                &[columns.map(|(_, bytes)| bytes)],
            )
        }
        5 => {
            let row_count =
                1 + usize::from(input.read_value::<u16>() >> (input.read_value::<u8>() % 16));
            let factors = input.read_list(3, Input::read_value::<u128>);
            let pattern = input.read_list(64, |input| input.read_value::<i16>().clamp(-8191, 8191));
            let entries: Vec<_> =
                pattern.into_iter().cycle().take(row_count * factors.len()).collect();
            compare_column_extensions(
                backend,
                &entries,
                &factors,
                &[(); 16].map(|()| input.read_field()),
            )
        }
        6 => {
            let mut terms = input.read_list(100, |input| {
                (
                    CompressedEdwardsY(input.read_encoding().0),
                    Scalar::from_bytes_mod_order(input.read_value()),
                )
            });
            // Only the last encoding may be invalid, or almost every list would be.
            let candidate = terms[terms.len() - 1].0;
            terms.retain(|term| term.0 == candidate || term.0.decompress().is_some());
            compare_edwards_sum(backend, &terms)
        }
        7 => {
            let row_count =
                1 + usize::from(input.read_value::<u16>() >> (3 + input.read_value::<u8>() % 13));
            let weights = input.read_list(4, Input::read_field);
            let pattern = input.read_list(64, Input::read_value::<i16>);
            let entries: Vec<_> =
                pattern.into_iter().cycle().take(row_count * weights.len()).collect();
            compare_bit_extensions(
                backend,
                &entries,
                14,
                &weights,
                &[(); 13].map(|()| input.read_field()),
            )
        }
        _ => {
            let tables = input.read_list(4, |input| {
                (input.read_list(4, Input::read_field), array::from_fn(|_| input.read_field()))
            });
            let terms: Vec<_> = tables.iter().map(|(high, low)| (low, &high[..])).collect();
            compare_outer_products(backend, &terms)
        }
    }
}

fuzz_target!(|bytes: &[u8]| {
    for backend in Backend::list_supported() {
        let comparison = compare_kernel(backend, &mut Input(Unstructured::new(bytes)));
        assert_eq!(comparison, Ok(()), "{backend:?}");
    }
});
