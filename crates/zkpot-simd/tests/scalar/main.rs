//! Compares every table operation with plain `ark-ff` arithmetic, on each supported backend.

mod codes;

use ark_ff::{AdditiveGroup, BigInt, Field as _, PrimeField};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zkpot_simd::{Backend, DigitLookup, Field, FieldVector, MaskedSums, TILE_LENGTH, TileBitmap};
use zkpot_simd::{accumulate_pattern_weights, combine_integer_rows};

/// Around the word length and the block lengths of the kernels.
const LENGTHS: [usize; 9] = [0, 1, 2, 7, 16, 17, 4096, 4097, 9001];

struct Sampler {
    rng: ChaCha8Rng,
    /// If set, every element has this value.
    constant: Option<Field>,
}

impl Sampler {
    fn sample_field(&mut self) -> Field {
        let random = Field::from_le_bytes_mod_order(&self.rng.random::<[u8; 48]>());
        let small = Field::from(self.rng.random_range(-1..4));
        self.constant.unwrap_or(if self.rng.random_ratio(1, 4) { small } else { random })
    }

    fn sample_fields(&mut self, count: usize) -> Vec<Field> {
        (0..count).map(|_| self.sample_field()).collect()
    }

    fn sample_bytes(&mut self, count: usize) -> Vec<u8> {
        (0..count).map(|_| if self.constant.is_some() { 0xff } else { self.rng.random() }).collect()
    }
}

/// Runs `check` with mixed elements, and with the elements whose limbs are all ones in `Field` and
/// in `FieldVector`, which take the accumulators closest to their bounds.
fn run_on_each_configuration(check: impl Fn(Backend, &mut Sampler)) {
    let all_ones = Field::new_unchecked(BigInt([u64::MAX, u64::MAX, u64::MAX, u64::MAX >> 4]));
    for backend in Backend::list_supported() {
        for constant in [None, Some(-Field::ONE), Some(all_ones), Some(all_ones / Field::from(16))]
        {
            check(backend, &mut Sampler { rng: ChaCha8Rng::seed_from_u64(1), constant });
        }
    }
}

fn get_padded(values: &[Field], index: usize) -> Field {
    values.get(index).copied().unwrap_or(Field::ZERO)
}

fn evaluate_line(values: &[Field], pair: usize, t: Field) -> Field {
    (Field::ONE - t) * get_padded(values, 2 * pair) + t * get_padded(values, 2 * pair + 1)
}

fn assert_elements(actual: &FieldVector, expected: &[Field]) {
    for index in 0..expected.len() + 20 {
        assert_eq!(actual.get_element(index), get_padded(expected, index), "index {index}");
    }
}

/// Compares at enough points to determine every coefficient.
fn assert_round(
    actual: &[Field],
    weights: &[Field],
    evaluate_pair: impl Fn(usize, Field) -> Field,
) {
    for t in (0..5).map(Field::from) {
        let terms =
            weights.iter().enumerate().map(|(pair, weight)| evaluate_pair(pair, t) * weight);
        let value = actual.iter().rev().fold(Field::ZERO, |sum, coefficient| sum * t + coefficient);
        assert_eq!(value, terms.sum::<Field>(), "t = {t}");
    }
}

fn assert_range_round(actual: [Field; 5], values: &[Field], weights: &[Field]) {
    assert_round(&actual, weights, |pair, t| {
        (0..4).map(|digit| evaluate_line(values, pair, t) - Field::from(digit)).product()
    });
}

#[test]
fn binding_matches_interpolation_in_every_round() {
    run_on_each_configuration(|backend, sampler| {
        for length in LENGTHS {
            let mut values = sampler.sample_fields(length);
            let mut vector = FieldVector::from_fields(backend, &values);
            for challenge in sampler.sample_fields(16) {
                assert_elements(&vector, &values);
                vector.bind_variable(challenge);
                let pairs = 0..values.len().div_ceil(2);
                values = pairs.map(|pair| evaluate_line(&values, pair, challenge)).collect();
            }
        }
    });
}

#[test]
fn round_polynomials_match_their_definitions() {
    run_on_each_configuration(|backend, sampler| {
        for length in LENGTHS {
            let tables =
                [length, length * 3 / 4, length].map(|length| sampler.sample_fields(length));
            let [left, right, weights] = &tables;
            let [u, v, w] = tables.each_ref().map(|table| FieldVector::from_fields(backend, table));
            let multiply_lines =
                |pair, t| evaluate_line(left, pair, t) * evaluate_line(right, pair, t);
            assert_range_round(u.compute_range_round(&w), left, weights);
            assert_round(&u.compute_linear_round(&w), weights, |pair, t| {
                evaluate_line(left, pair, t)
            });
            assert_round(&u.compute_product_round(&v, Some(&w)), weights, multiply_lines);
            assert_round(
                &u.compute_product_round(&v, None),
                &vec![Field::ONE; length],
                multiply_lines,
            );
        }
    });
}

#[test]
fn outer_product_multiplies_every_pair() {
    run_on_each_configuration(|backend, sampler| {
        for lengths in [[0, 3], [1, 1], [5, 1], [8, 0], [24, 301]] {
            let [low, high] = lengths.map(|length| sampler.sample_fields(length));
            let expected: Vec<_> =
                high.iter().flat_map(|h| low.iter().map(move |l| *l * h)).collect();
            assert_elements(&FieldVector::from_outer_product(backend, &low, &high), &expected);
        }
    });
}

#[test]
fn combines_any_number_of_vectors() {
    run_on_each_configuration(|backend, sampler| {
        for vector_count in [0, 1, 128, 129, 600] {
            let tables: Vec<_> =
                (0..vector_count).map(|k| sampler.sample_fields(20 + k % 13)).collect();
            let vectors: Vec<_> =
                tables.iter().map(|t| FieldVector::from_fields(backend, t)).collect();
            let factors = sampler.sample_fields(vector_count);
            let expected: Vec<Field> = (0..40)
                .map(|i| tables.iter().zip(&factors).map(|(t, f)| get_padded(t, i) * f).sum())
                .collect();
            assert_elements(&FieldVector::combine(backend, &vectors, &factors), &expected);
        }
    });
}

#[test]
fn combines_integer_rows_up_to_the_largest_entry() {
    const MAX_ENTRY: u64 = (1 << 52) - 1;
    run_on_each_configuration(|backend, sampler| {
        for row_count in LENGTHS {
            let weights = sampler.sample_fields(row_count);
            let mut sample_entry = |column| {
                if column < 4 { MAX_ENTRY } else { sampler.rng.random_range(0..MAX_ENTRY) }
            };
            let rows: Vec<Vec<u64>> = (0..row_count)
                .map(|i| (0..8 + 8 * (i % 3)).map(&mut sample_entry).collect())
                .collect();
            let terms: Vec<_> = weights.iter().zip(rows.iter().map(Vec::as_slice)).collect();
            let sum_column = |column: usize| -> Field {
                terms.iter().filter_map(|(w, row)| Some(Field::from(*row.get(column)?) * *w)).sum()
            };
            let expected: Vec<_> = (0..16).map(sum_column).collect();
            assert_eq!(combine_integer_rows(backend, &terms, 16), expected);
        }
    });
}

#[test]
#[should_panic(expected = "row entries must be below 2^52")]
fn rejects_an_oversized_integer() {
    combine_integer_rows(Backend::select(), &[(&Field::ONE, &[1u64 << 52; 8][..])], 8);
}

#[test]
fn lookup_evaluates_the_linear_form() {
    run_on_each_configuration(|backend, sampler| {
        for (digit_count, byte_count) in [(1, 5), (2, 512), (4, 0), (8, 1001), (16, 4 * 4200)] {
            let (digit_weights, bytes) =
                (sampler.sample_fields(digit_count), sampler.sample_bytes(byte_count));
            let evaluate_group = |group: &[u8]| -> Field {
                let digits =
                    group.iter().flat_map(|byte| [0, 2, 4, 6].map(|shift| byte >> shift & 3));
                digits.zip(&digit_weights).map(|(digit, weight)| Field::from(digit) * weight).sum()
            };
            let values: Vec<_> =
                bytes.chunks(digit_count.div_ceil(4)).map(evaluate_group).collect();
            let weights = sampler.sample_fields(values.len());
            let packed_weights = FieldVector::from_fields(backend, &weights);
            let lookup = DigitLookup::new(backend, &digit_weights);
            let vector = lookup.evaluate_groups(&bytes);
            assert_elements(&vector, &values);
            assert_range_round(vector.compute_range_round(&packed_weights), &values, &weights);
            assert_range_round(
                lookup.compute_range_round(&bytes, &packed_weights),
                &values,
                &weights,
            );
        }
    });
}

#[test]
fn histogram_adds_the_weights_of_equal_patterns() {
    run_on_each_configuration(|backend, sampler| {
        let planes =
            [0, 3, 70_001, 70_001].map(|sample_count| sampler.sample_bytes(4 * sample_count));
        let planes = planes.each_ref().map(|plane| plane.as_chunks::<4>().0);
        let plane_weights = planes.map(|_| [sampler.sample_field(), sampler.sample_field()]);
        let sample_weights = sampler.sample_fields(70_001);
        let mut expected = vec![Field::ZERO; 1 << 16];
        for (plane, half_weights) in planes.iter().zip(plane_weights) {
            for (sample, sample_weight) in plane.iter().zip(&sample_weights) {
                for (&pattern, half_weight) in sample.as_chunks().0.iter().zip(half_weights) {
                    expected[usize::from(u16::from_le_bytes(pattern))] +=
                        half_weight * sample_weight;
                }
            }
        }
        let sample_weights = FieldVector::from_fields(backend, &sample_weights);
        assert!(accumulate_pattern_weights(&planes, &plane_weights, &sample_weights) == expected);
    });
}

fn evaluate_coefficients(coefficients: &[Field], t: Field) -> Field {
    coefficients.iter().rev().fold(Field::ZERO, |sum, coefficient| sum * t + coefficient)
}

#[test]
fn long_product_round_matches() {
    run_on_each_configuration(|backend, sampler| {
        for (factor_count, length) in [(2, 0), (2, 4097), (3, 17), (15, 2100), (66, 300)] {
            let tables: Vec<_> = (0..factor_count).map(|_| sampler.sample_fields(length)).collect();
            let vectors: Vec<_> =
                tables.iter().map(|table| FieldVector::from_fields(backend, table)).collect();
            let (coefficients, t) =
                (FieldVector::compute_long_product_round(&vectors), -Field::from(u128::MAX));
            let multiply_lines =
                |pair| tables.iter().map(|table| evaluate_line(table, pair, t)).product::<Field>();
            let expected: Field = (0..length.div_ceil(2)).map(multiply_lines).sum();
            assert_eq!(
                (coefficients.len(), evaluate_coefficients(&coefficients, t)),
                (factor_count + 1, expected)
            );
        }
    });
}

/// The term counts surround the limits for a reduction and for a carry.
#[test]
fn masked_sums_match() {
    const TILE_COUNT: usize = 2;
    run_on_each_configuration(|backend, sampler| {
        for term_counts in [&[14, 14][..], &[0, 15, 1, 4100], &[14; 22]] {
            let tables: Vec<_> = term_counts
                .iter()
                .map(|&count| (sampler.sample_field(), sampler.sample_fields(count)))
                .collect();
            let term_count: usize = term_counts.iter().sum();
            let bytes = sampler.sample_bytes(TILE_COUNT * term_count * TILE_LENGTH / 8);
            let tiles: Vec<&[TileBitmap]> = bytes.as_chunks().0.chunks(term_count).collect();
            let evaluate_row = |row: usize| {
                let mut bits = tiles[row / TILE_LENGTH]
                    .iter()
                    .map(|bitmap| bitmap[row % TILE_LENGTH / 8] >> (row % 8) & 1 == 1);
                let sum_table = |(constant, weights): &(Field, Vec<Field>)| {
                    weights.iter().filter(|_| bits.next().unwrap()).sum::<Field>() + constant
                };
                tables.iter().map(sum_table).collect()
            };
            let weights = sampler.sample_fields(TILE_COUNT * TILE_LENGTH - 9);
            let rows: Vec<Vec<Field>> = (0..weights.len()).map(evaluate_row).collect();
            let (sums, vector) = (
                MaskedSums::new(backend, tables.clone()),
                FieldVector::from_fields(backend, &weights),
            );
            let source =
                |tile: usize, bitmaps: &mut [TileBitmap]| bitmaps.copy_from_slice(tiles[tile]);

            let (products, t) =
                (sums.multiply_vector(&source, &vector, TILE_COUNT), -Field::from(u128::MAX));
            let mut expected = Field::ZERO;
            for (index, (row, weight)) in rows.iter().zip(&weights).enumerate() {
                assert_eq!(products.get_element(index), row.iter().product::<Field>() * weight);
                expected +=
                    (0..row.len() / 2).map(|pair| evaluate_line(row, pair, t)).product::<Field>()
                        * weight;
            }
            let coefficients = sums.sum_line_products(&source, &vector, 0..TILE_COUNT);
            assert_eq!(evaluate_coefficients(&coefficients, t), expected);
        }
    });
}

#[test]
fn histograms_match() {
    run_on_each_configuration(|backend, sampler| {
        let (values, bytes) =
            (sampler.sample_fields(9001), sampler.sample_bytes(2 * 18 * TILE_LENGTH));
        let get_index = |row: usize, histogram: usize| u16::from(bytes[2 * row + histogram] % 5);
        let source = |tile: usize, histograms: &mut [[u16; TILE_LENGTH]]| {
            for (histogram, indexes) in histograms.iter_mut().enumerate() {
                *indexes =
                    std::array::from_fn(|row| get_index(tile * TILE_LENGTH + row, histogram));
            }
        };
        let mut expected = [Field::ZERO; 10];
        for (row, histogram) in (0..values.len()).flat_map(|row| [(row, 0), (row, 1)]) {
            expected[5 * histogram + usize::from(get_index(row, histogram))] += values[row];
        }
        assert_eq!(
            FieldVector::from_fields(backend, &values).sum_histograms(&source, 18, 2, 5),
            expected
        );
    });
}
