//! Compares the verification time of extreme shapes with `ModelShape::estimate_verification_time`.
//!
//! Usage: `time_extreme_shapes VERSION ROWS COLUMNS`. The proofs are well-formed but invalid, which is
//! the verifier's slowest case. Times are the least of several passes, in CPU microseconds per proof.

use std::error::Error;
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rustix::time::{ClockId, clock_gettime};
use zkpot_model::{Architecture, FeatureSchema, ForestShape, InputOptions, ModelShape};
use zkpot_proof::testing::{build_well_formed_proof, generate_code_benchmark};
use zkpot_proof::{PREFERRED_BATCH_SIZE, ProofVersion, Verifier, VerifyError};

/// The trees, leaves, slots and depth.
const FORESTS: [[usize; 4]; 16] = [
    [16, 16, 8, 8],
    [128, 32, 32, 16],
    [1024, 64, 64, 16],
    [16, 16, 8, 64],
    [16, 256, 256, 8],
    [16, 256, 256, 64],
    [8192, 16, 16, 8],
    [8192, 64, 64, 64],
    [2048, 256, 256, 32],
    [2048, 256, 256, 64],
    [16, 256, 256, 256],
    [16384, 16, 16, 8],
    [4096, 256, 256, 32],
    [4096, 256, 256, 64],
    [4096, 256, 256, 256],
    [8192, 256, 256, 64],
];
const HIDDEN_WIDTHS: [&[usize]; 6] = [&[], &[16], &[64, 32], &[128], &[128, 96], &[128, 128, 128]];
const PASS_COUNT: usize = 3;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [version, row_count, feature_count] = &arguments[..] else {
        return Err("usage: time_extreme_shapes VERSION ROWS COLUMNS".into());
    };
    let version = ProofVersion::try_from(version.parse::<u8>()?)?;
    let benchmark = generate_code_benchmark(row_count.parse()?, feature_count.parse()?, 1);
    let (benchmark, rng) = (Arc::new(benchmark), &mut StdRng::seed_from_u64(1));
    let verifier = Verifier::new(benchmark.clone());
    if version.has_tables() {
        verifier.compute_missing_tables(&verifier.list_missing_tables());
    }
    verifier.warm_up(version);
    let is_supported = |shape: &ModelShape| shape.get_min_proof_version() <= version;
    println!("shape\tcost\tbytes\talone\tin a batch\testimate\tslower time / estimate");
    for shape in list_shapes(benchmark.get_schema()).into_iter().filter(is_supported) {
        let (statement, proof, _) = build_well_formed_proof(&benchmark, &shape, version, rng);
        let [alone, batched] = [1, PREFERRED_BATCH_SIZE].map(|batch_size| {
            let batch = vec![(&statement, &proof[..]); batch_size];
            let time_batch = |_| {
                let start_time = read_thread_microseconds();
                let results = verifier.verify_batch(&batch);
                assert_eq!(results[0], Err(VerifyError::EquationFailed));
                (read_thread_microseconds() - start_time) / batch_size as i64
            };
            (0..PASS_COUNT).map(time_batch).fold(i64::MAX, i64::min)
        });
        let estimate = shape.estimate_verification_time(benchmark.get_row_count(), version);
        let (cost, ratio) = (
            shape.estimate_verification_cost(version),
            alone.max(batched) as f64 / f64::from(estimate),
        );
        println!("{shape}\t{cost}\t{}\t{alone}\t{batched}\t{estimate}\t{ratio:.2}", proof.len());
    }
    Ok(())
}

fn list_shapes(schema: &FeatureSchema) -> Vec<ModelShape> {
    let forests = FORESTS.into_iter().flat_map(|[trees, leaves, slots, depth]| {
        ForestShape::new(schema.get_feature_count(), trees, leaves, slots, depth)
    });
    let networks =
        [0, InputOptions::COUNT - 1].map(InputOptions::from_bits).into_iter().flat_map(|options| {
            HIDDEN_WIDTHS
                .into_iter()
                .flat_map(move |widths| Architecture::for_schema(schema, widths, options))
        });
    let shapes = forests.map(ModelShape::Forest).chain(networks.map(ModelShape::Network));
    shapes.filter(|shape| shape.check_schema(schema).is_ok()).collect()
}

fn read_thread_microseconds() -> i64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec * 1_000_000 + time.tv_nsec / 1000
}
