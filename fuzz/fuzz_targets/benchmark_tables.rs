//! Overwrites part of one of a benchmark's tables. Decoding must not panic, and must accept only if
//! nothing changed.
#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use zkpot_model::Benchmark;
use zkpot_proof::testing::{ValueDistribution, generate_table};
use zkpot_proof::{BenchmarkTable, TableKind};

static FIXTURE: LazyLock<(Benchmark, Vec<BenchmarkTable>)> = LazyLock::new(|| {
    let benchmark = generate_table(37, 3, ValueDistribution::Uniform, 1);
    let kinds = TableKind::list_for_schema(benchmark.get_schema());
    let tables = BenchmarkTable::compute_many(&benchmark, &kinds).unwrap();
    (benchmark, tables)
});

fuzz_target!(|input: (u8, u8, u16, Option<u16>, &[u8])| {
    let (first_index, second_index, offset, length, patch) = input;
    let (benchmark, tables) = &*FIXTURE;
    let [first, second] =
        [first_index, second_index].map(|index| &tables[usize::from(index) % tables.len()]);
    let mut bytes = second.encode();
    let start = usize::from(offset) % bytes.len();
    bytes[start..].iter_mut().zip(patch).for_each(|(byte, new_byte)| *byte = *new_byte);
    bytes.resize(length.map_or(bytes.len(), usize::from), 0);

    let encodings = [(first.get_kind(), &first.encode()[..]), (second.get_kind(), &bytes[..])];
    let result = BenchmarkTable::decode_many(benchmark, &encodings);
    assert_eq!(result.is_ok(), bytes == second.encode());
});
