//! Prints the CPU time to compute, decode and prepare the tables of a synthetic benchmark.
//!
//! Usage: `time_tables ROWS COLUMNS [mixed]`. Columns are numeric, or with `mixed` in turn numeric,
//! numeric with fractions and categorical.

use std::error::Error;
use std::sync::Arc;

use rustix::time::{ClockId, clock_gettime};
use zkpot_proof::testing::{ValueDistribution, generate_code_benchmark, generate_table};
use zkpot_proof::{BenchmarkTable, ProofVersion, TableKind, Verifier};

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [row_count, feature_count, style @ ..] = &arguments[..] else {
        return Err("usage: time_tables ROWS COLUMNS [mixed]".into());
    };
    let (row_count, feature_count) = (row_count.parse()?, feature_count.parse()?);
    let benchmark = Arc::new(match style {
        [] => generate_code_benchmark(row_count, feature_count, 1),
        _ => generate_table(row_count, feature_count, ValueDistribution::Uniform, 1),
    });
    let kinds = TableKind::list_for_schema(benchmark.get_schema());
    for &kind in kinds.iter().take(2) {
        let compute = || BenchmarkTable::compute(&benchmark, kind);
        let bytes = print_cpu_time(&format!("compute {kind}"), compute)?.encode();
        let decode = || BenchmarkTable::decode(&benchmark, kind, &bytes);
        print_cpu_time(&format!("decode {kind}, {} bytes", bytes.len()), decode)?;
    }
    let tables =
        print_cpu_time("compute all", || BenchmarkTable::compute_many(&benchmark, &kinds))?;
    let encodings: Vec<_> = tables.iter().map(BenchmarkTable::encode).collect();
    let length: usize = encodings.iter().map(Vec::len).sum();
    let encodings = Vec::from_iter(kinds.iter().copied().zip(encodings.iter().map(Vec::as_slice)));
    let decode = || BenchmarkTable::decode_many(&benchmark, &encodings);
    let tables = print_cpu_time(&format!("decode all {}, {length} bytes", kinds.len()), decode)?;
    let verifier = Verifier::new(benchmark);
    tables.into_iter().try_for_each(|table| verifier.insert_table(table.into()))?;
    print_cpu_time("warm up", || verifier.warm_up(ProofVersion::V3));
    print_cpu_time("check and warm up on dalek", verifier.create_dalek_warm_up(ProofVersion::V3))?;
    Ok(())
}

fn print_cpu_time<T>(name: &str, run: impl FnOnce() -> T) -> T {
    let read_cpu_seconds = || {
        let time = clock_gettime(ClockId::ProcessCPUTime);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
    };
    let start_seconds = read_cpu_seconds();
    let result = run();
    println!("{name}: {:.2} CPU s", read_cpu_seconds() - start_seconds);
    result
}
