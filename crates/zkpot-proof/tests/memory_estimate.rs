//! The estimate of a prover's heap. This binary has one test, because it measures its process.

use std::sync::Arc;

use peak_alloc::PeakAlloc;
use zkpot_proof::testing::{
    ValueDistribution, build_context, generate_benchmark, generate_code_benchmark, generate_forest,
    generate_model,
};
use zkpot_proof::{BenchmarkTable, ProofVersion, Prover, TableKind, estimate_proof};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

#[test]
fn estimate_is_within_30_percent_of_the_peak_and_has_the_exact_length() {
    let (distribution, version) = (ValueDistribution::Uniform, ProofVersion::V3);
    // The peaks are in the sumchecks of the codes, the levels and the digits.
    let forests = [(300, 90, "9x9d5"), (90_000, 3, "9x30d20"), (100, 3, "100x200d14")];
    let forests = forests.map(|(row_count, feature_count, dimensions)| {
        let benchmark = generate_code_benchmark(row_count, feature_count, 1);
        (generate_forest(benchmark.get_schema(), dimensions.parse().unwrap(), 2), benchmark)
    });
    let benchmark = generate_benchmark(30_000, 10, distribution, 1);
    let network = (generate_model(benchmark.get_schema(), &[48], distribution, 2), benchmark);
    // Each thread holds 256 rows of 1,000 inputs.
    let benchmark = generate_benchmark(8_000, 1_000, distribution, 1);
    let wide = (generate_model(benchmark.get_schema(), &[], distribution, 2), benchmark);
    let [few_bytes, many_bytes] = [1, 17].map(|thread_count| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        pool.install(|| estimate_proof(&wide.0.model, &wide.1, version).memory_bytes)
    });
    assert!(many_bytes >= few_bytes + 16 * (2 << 20), "{few_bytes} and {many_bytes} bytes");
    let pool = rayon::ThreadPoolBuilder::new().num_threads(2).build().unwrap();
    for (model, benchmark) in forests.into_iter().chain([network]) {
        let shape = model.model.get_shape();
        let table = BenchmarkTable::compute(&benchmark, TableKind::from_shape(&shape)).unwrap();
        let estimate = pool.install(|| estimate_proof(&model.model, &benchmark, version));
        let prover = Prover::new(Arc::new(benchmark));
        prover.insert_table(table.into()).unwrap();
        HEAP.reset_peak_usage();
        let start_bytes = HEAP.current_usage();
        let (_, proof) = pool.install(|| prover.prove(&build_context(version), &model)).unwrap();
        let ratio = estimate.memory_bytes as f64 / (HEAP.peak_usage() - start_bytes) as f64;
        assert!((0.8..1.3).contains(&ratio), "{shape}: the estimate is {ratio} times the peak");
        assert_eq!(estimate.proof_bytes, proof.len(), "{shape}");
        assert!(estimate.cpu_time < estimate.max_cpu_time, "{shape}");
    }
}
