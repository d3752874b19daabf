//! The kernels that read columns of codes, and the passes over row weights.

use ark_ff::{AdditiveGroup, Field as _};
use rand::RngExt;
use zkpot_simd::{
    Addend, AddendSum, BLOCK_LENGTH, Backend, CODE_DIGIT_WIDTHS, Field, FieldVector, FoldedFactors,
    LookupSum, LookupTable, RowListBuffer,
};

use crate::{LENGTHS, Sampler, assert_elements, get_padded, run_on_each_configuration};

const TABLE_LENGTH: usize = 64;

impl Sampler {
    fn sample_columns(&mut self, column_count: usize, row_count: usize) -> Vec<Vec<u16>> {
        let mut sample_code = || self.rng.random_range(0..1 << 14);
        (0..column_count).map(|_| (0..row_count).map(|_| sample_code()).collect()).collect()
    }

    fn sample_table(&mut self, backend: Backend) -> (Vec<Field>, LookupTable) {
        let entries = self.sample_fields(TABLE_LENGTH);
        let table = LookupTable::new(&FieldVector::from_fields(backend, &entries), TABLE_LENGTH);
        (entries, table)
    }
}

fn convert_addends(backend: Backend, addends: &[Addend]) -> Vec<Field> {
    let rows: [u16; BLOCK_LENGTH] = std::array::from_fn(|row| row as u16);
    let mut sums = [AddendSum::default(); BLOCK_LENGTH];
    let block = (addends.first_chunk().unwrap(), &rows);
    AddendSum::add_to_buckets(backend, &mut sums, &rows, block, |row| row);
    AddendSum::convert_sums(backend, &sums)
}

fn sum_lookups(entries: &[Field], columns: &[Vec<u16>], scales: &[Field], row: usize) -> Field {
    let terms = columns.iter().zip(scales);
    terms.map(|(column, scale)| entries[usize::from(column[row]) % TABLE_LENGTH] * scale).sum()
}

#[test]
fn lookups_and_addends_match() {
    run_on_each_configuration(|backend, sampler| {
        let ((entries, table), weights) =
            (sampler.sample_table(backend), sampler.sample_fields(BLOCK_LENGTH));
        let (vector, mut addends) = (FieldVector::from_fields(backend, &weights), Vec::new());
        vector.convert_to_addends(BLOCK_LENGTH, &mut addends);
        assert_eq!(convert_addends(backend, &addends), weights);

        let column = sampler.sample_columns(1, BLOCK_LENGTH);
        table.multiply_addends(backend, &mut addends, &column[0]);
        let rows = weights.iter().enumerate();
        let expected = rows.map(|(row, weight)| sum_lookups(&entries, &column, &[*weight], row));
        assert_eq!(convert_addends(backend, &addends), Vec::from_iter(expected));

        let mut sums = FieldVector::new(backend);
        for scales in [vec![Field::ONE], sampler.sample_fields(1), sampler.sample_fields(256)] {
            let columns = sampler.sample_columns(scales.len(), BLOCK_LENGTH);
            let lookups = LookupSum::new(&table, &columns, &scales);
            let expected = Vec::from_iter(
                (0..BLOCK_LENGTH).map(|row| sum_lookups(&entries, &columns, &scales, row)),
            );
            lookups.evaluate_rows(BLOCK_LENGTH, &mut sums);
            assert_elements(&sums, &expected);

            let expected =
                Vec::from_iter(expected.iter().zip(&weights).map(|(sum, weight)| *sum * weight));
            vector.write_addends(&lookups, 0, &mut addends, (0, 1));
            assert_eq!(convert_addends(backend, &addends), expected, "{backend:?}");
            addends.fill(Addend::default());
            vector.write_products(&sums, 0, &mut addends, (0, 1));
            assert_eq!(convert_addends(backend, &addends), expected, "{backend:?}");
        }
    });
}

#[test]
fn lookups_in_scaled_tables_match() {
    let lists = [vec![2047], Vec::from_iter(0..600)];
    run_on_each_configuration(|backend, sampler| {
        let (entries, weights) =
            (sampler.sample_fields(TABLE_LENGTH), sampler.sample_fields(BLOCK_LENGTH));
        let [values, vector] =
            [&entries, &weights].map(|table| FieldVector::from_fields(backend, table));
        // The last group is short, and ends within a strip.
        for (table_count, strip_count, column_count) in
            [(8, 1, 57), (4, 1, 7), (4, 3, 29), (8, 32, 300)]
        {
            let table_scales = sampler.sample_fields(table_count);
            let tables = table_scales
                .iter()
                .map(|&scale| LookupTable::with_scale(&values, TABLE_LENGTH, scale));
            let tables = Vec::from_iter(tables);
            let strip_scales = if strip_count == 1 {
                vec![Field::ONE]
            } else {
                sampler.sample_fields(strip_count)
            };
            let scales =
                strip_scales.iter().flat_map(|high| table_scales.iter().map(move |low| high * low));
            let (scales, columns) =
                (Vec::from_iter(scales), sampler.sample_columns(column_count, BLOCK_LENGTH));
            let groups = Vec::from_iter(columns.chunks(scales.len()));
            let lookups =
                groups.iter().map(|group| LookupSum::with_tables(&tables, group, &strip_scales));
            let lookups = Vec::from_iter(lookups);
            let list_sums =
                vector.sum_listed_lookups(&lookups, lists.len(), 0..1, |_, add_rows| {
                    lists.iter().enumerate().for_each(|(list, rows)| add_rows(list, rows));
                });
            for (index, (lookups, group)) in lookups.iter().zip(groups).enumerate() {
                let sums = (0..BLOCK_LENGTH).map(|row| sum_lookups(&entries, group, &scales, row));
                let (sums, mut actual) = (Vec::from_iter(sums), FieldVector::new(backend));
                lookups.evaluate_rows(BLOCK_LENGTH - 40, &mut actual);
                assert_elements(&actual, &sums[..BLOCK_LENGTH - 40]);

                let products =
                    Vec::from_iter(sums.iter().zip(&weights).map(|(sum, weight)| sum * weight));
                let mut addends = vec![Addend::default(); BLOCK_LENGTH];
                vector.write_addends(lookups, 0, &mut addends, (0, 1));
                assert_eq!(convert_addends(backend, &addends), products, "{backend:?}");
                for (rows, sums) in lists.iter().zip(&list_sums) {
                    let expected: Field = rows.iter().map(|&row| products[usize::from(row)]).sum();
                    assert_eq!(sums[index], expected, "{backend:?}, {column_count} columns");
                }
            }
        }
    });
}

#[test]
fn multiples_of_sums_match() {
    run_on_each_configuration(|backend, sampler| {
        let (values, factor, mut addends) =
            (sampler.sample_fields(BLOCK_LENGTH), sampler.sample_field(), Vec::new());
        FieldVector::from_fields(backend, &values).convert_to_addends(BLOCK_LENGTH, &mut addends);
        let rows = Vec::from_iter((0..5000).map(|index| index * 3 % 512));
        let (mut sums, mut expected) = ([AddendSum::default(); 4], [Field::ZERO; 4]);
        AddendSum::add_listed_rows::<4, 512>(
            backend,
            &mut sums,
            &rows,
            addends.as_chunks().0.try_into().unwrap(),
        );
        for (row, digit) in
            rows.iter().flat_map(|&row| (0..4).map(move |digit| (usize::from(row), digit)))
        {
            expected[digit] += factor * values[4 * row + digit];
        }
        assert_eq!(AddendSum::convert_multiples(backend, &sums, factor), expected, "{backend:?}");
    });
}

#[test]
fn a_row_list_has_the_set_bits_of_its_bitmap() {
    run_on_each_configuration(|backend, sampler| {
        let mut buffer = RowListBuffer::default();
        for density in [0.0, 0.002, 0.1, 0.5, 0.99, 1.0] {
            let expected = Vec::from_iter(
                (0..BLOCK_LENGTH as u16).filter(|_| sampler.rng.random_bool(density)),
            );
            let mut bitmap = [0; BLOCK_LENGTH / 64];
            expected.iter().for_each(|row| bitmap[usize::from(row / 64)] |= 1 << (row % 64));
            assert_eq!(
                buffer.list_rows(backend, &bitmap.map(u64::to_ne_bytes)),
                expected,
                "{backend:?}"
            );
        }
    });
}

#[test]
fn listed_lookups_match() {
    let lists = [vec![], vec![2047], Vec::from_iter(0..600), Vec::from_iter((0..2048).step_by(7))];
    run_on_each_configuration(|backend, sampler| {
        let ((entries, table), weights) =
            (sampler.sample_table(backend), sampler.sample_fields(2 * BLOCK_LENGTH));
        let vector = FieldVector::from_fields(backend, &weights);
        // The last group of 37 columns is short.
        for (group_length, column_count) in [(1, 1), (1, 5), (1, 8), (8, 3), (8, 37), (8, 64)] {
            let scales = if group_length == 1 {
                vec![Field::ONE]
            } else {
                sampler.sample_fields(group_length)
            };
            let columns = sampler.sample_columns(column_count, weights.len());
            let groups = Vec::from_iter(columns.chunks(group_length));
            let lookups =
                Vec::from_iter(groups.iter().map(|group| LookupSum::new(&table, group, &scales)));
            let actual = vector.sum_listed_lookups(&lookups, lists.len(), 0..2, |_, add_rows| {
                lists.iter().enumerate().for_each(|(list, rows)| add_rows(list, rows));
            });
            let expected = lists.each_ref().map(|rows| {
                std::array::from_fn(|index| {
                    let group = groups.get(index).copied().unwrap_or_default();
                    let rows = rows
                        .iter()
                        .flat_map(|&row| [0, BLOCK_LENGTH].map(|start| start + usize::from(row)));
                    rows.map(|row| weights[row] * sum_lookups(&entries, group, &scales, row)).sum()
                })
            });
            assert_eq!(
                actual, expected,
                "{backend:?}, {column_count} columns in groups of {group_length}"
            );
        }
    });
}

/// Returns `sum_j weights[j] * factors[digit][digit of columns[j][row]]`, with the code 0 past the ends.
fn fold_factor(
    factors: &[Vec<Field>],
    digit: usize,
    columns: &[Vec<u16>],
    weights: &[Field],
    row: usize,
) -> Field {
    let compute_term = |(index, weight): (usize, &Field)| {
        let code = columns.get(index).and_then(|column| column.get(row)).copied().unwrap_or(0);
        factors[digit][usize::from(code >> (3 * digit) & 7)] * weight
    };
    weights.iter().enumerate().map(compute_term).sum()
}

#[test]
fn rounds_over_columns_of_codes_match() {
    run_on_each_configuration(|backend, sampler| {
        let factors = CODE_DIGIT_WIDTHS.map(|width| sampler.sample_fields(1 << width));
        // Groups of 28 and 29 columns have the longest unreduced and the shortest reduced sums.
        let cases = [
            (1, 1, 1),
            (1, 2, 8300),
            (2, 3, 300),
            (4, 4, 256),
            (28, 56, 9),
            (29, 40, 9),
            (512, 700, 9),
        ];
        for (group_length, column_count, row_count) in cases {
            let columns =
                sampler.sample_columns(column_count, usize::next_multiple_of(row_count, 256));
            let (weights, t) =
                (sampler.sample_fields(row_count), sampler.sample_field() + Field::from(5));
            let column_weights = if group_length == 1 {
                vec![Field::ONE]
            } else {
                sampler.sample_fields(group_length)
            };
            let (first, second) = columns.split_at(group_length);
            let fold =
                |digit, group, row| fold_factor(&factors, digit, group, &column_weights, row);
            let multiply_lines = |row: usize| -> Field {
                (0..5)
                    .map(|k| (Field::ONE - t) * fold(k, first, row) + t * fold(k, second, row))
                    .product()
            };
            let expected: Field =
                (0..row_count).map(|row| weights[row] * multiply_lines(row)).sum();
            let evaluate = |polynomial: Vec<Field>| {
                polynomial.iter().rev().fold(Field::ZERO, |sum, c| sum * t + c)
            };
            let weights = FieldVector::from_fields(backend, &weights);
            let folded = FoldedFactors::new(backend, &factors, &column_weights);
            assert_eq!(
                evaluate(folded.sum_line_products(&columns, &weights)),
                expected,
                "{backend:?}"
            );
            if group_length == 1 {
                let multiply_digits =
                    |code: usize| (0..5).map(|k| factors[k][code >> (3 * k) & 7]).product();
                let entries = Vec::from_iter((0..1 << 14).map(multiply_digits));
                let table =
                    LookupTable::new(&FieldVector::from_fields(backend, &entries), entries.len());
                assert_eq!(
                    evaluate(table.sum_line_products(&columns, &weights)),
                    expected,
                    "{backend:?}"
                );
            }
            for (digit, actual) in folded.evaluate_rows(first, 512).iter().enumerate() {
                assert_elements(
                    actual,
                    &Vec::from_iter((0..512).map(|row| fold(digit, first, row))),
                );
            }
        }
    });
}

#[test]
fn integer_products_match() {
    let extremes = [i32::MIN, i32::MIN + 1, -1, 0, 1, 1 << 28, i32::MAX];
    run_on_each_configuration(|backend, sampler| {
        for length in LENGTHS {
            let (weights, others) =
                (sampler.sample_fields(length), sampler.sample_fields(length / 2));
            let integers =
                Vec::from_iter(extremes.into_iter().cycle().take(length.next_multiple_of(8)));
            let mut expected = [Field::ZERO; 2];
            for (row, weight) in weights.iter().enumerate() {
                expected[0] += Field::from(integers[row]) * weight;
                expected[1] += Field::from(integers[row]) * weight * get_padded(&others, row);
            }
            let [weights, others] =
                [weights, others].map(|values| FieldVector::from_fields(backend, &values));
            assert_eq!(weights.sum_integer_products(&integers, &others), expected, "{backend:?}");
        }
    });
}

#[test]
fn factors_truncation_and_sums_match() {
    run_on_each_configuration(|backend, sampler| {
        for length in LENGTHS {
            let (values, weights, scale) = (
                sampler.sample_fields(length),
                sampler.sample_fields(length),
                sampler.sample_field(),
            );
            let [mut factors, mut products] =
                [&values, &weights].map(|v| FieldVector::from_fields(backend, v));
            factors.multiply_as_factor(scale, &mut products);
            factors.truncate(length / 2);
            let expected = Vec::from_iter(values.iter().map(|value| Field::ONE + scale * value));
            assert_elements(&factors, &expected[..length / 2]);
            let expected = Vec::from_iter(
                expected.iter().zip(&weights).map(|(factor, weight)| *factor * weight),
            );
            assert_elements(&products, &expected);
            assert_eq!(products.sum_entries(), expected.iter().sum(), "{backend:?}");
        }
    });
}
