//! Proves the costliest forests of extreme shapes in version 3, and fails if one exceeds
//! `bound_proving_time`, or its estimated memory by over a quarter. Run it on each backend.
//!
//! Usage: `check_prover_bounds [ROWSxCOLUMNS:FOREST]...`. A forest is `TREESxLEAVESdDEPTH` with a suffix:
//! none, `o` or `m` as in `profile_prover`; `c` for chains, in which every row goes to the full depth and
//! no branch has most rows; or `rCOUNT` for full trees whose last level shares one split with `COUNT` slots.

use std::convert::Infallible;
use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use peak_alloc::PeakAlloc;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use zkpot_model::{Benchmark, Forest, MISSING_CODE, Node, PrivateModel, Split, SplitTest, Tree};
use zkpot_proof::testing::{
    ForestDimensions, build_context, generate_code_benchmark, generate_forest,
};
use zkpot_proof::{BenchmarkTable, ProofVersion, Prover, TableKind, Verifier, estimate_proof};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

/// Each is dominated by other terms of the bounds.
const DEFAULT_CASES: [&str; 17] = [
    "100x1:16x16d8c",
    "100x512:16x256d64c",
    "500000x1:16x16d8c",
    "500000x30:16x16d8c",
    "200000x3:16x128d64c",
    "20000x256:16x64d32c",
    "20000x512:256x128d64c",
    "50000x30:512x64d16c",
    "50000x30:256x256d32c",
    "50000x433:1024x32d16c",
    "50000x30:1024x64d6o",
    "50000x30:256x64d16m",
    "20000x30:64x256d8r249",
    "2000x30:8192x64d16c",
    "2000x30:2048x256d64c",
    "2000x512:256x256d8r249",
    "3000x30:16x256d255c",
];
/// About half of the generated codes are at most this one.
const MEDIAN_CODE: u16 = 6670;
const VERSION: ProofVersion = ProofVersion::V3;

fn main() -> Result<(), Box<dyn Error>> {
    let mut cases = Vec::from_iter(std::env::args().skip(1));
    if cases.is_empty() {
        cases.extend(DEFAULT_CASES.map(String::from));
    }
    let mut exceeded_cases = Vec::new();
    for case in cases {
        let parts =
            case.split_once(':').and_then(|(size, forest)| Some((size.split_once('x')?, forest)));
        let ((rows, columns), forest) =
            parts.ok_or_else(|| format!("expected ROWSxCOLUMNS:FOREST, found {case}"))?;
        let benchmark = generate_code_benchmark(rows.parse()?, columns.parse()?, 0);
        let model = build_forest(&benchmark, forest)?;
        print!("{case}: ");
        if !is_within_bounds(Arc::new(benchmark), &model)? {
            exceeded_cases.push(case);
        }
    }
    if !exceeded_cases.is_empty() {
        return Err(format!("these cases exceed a bound: {}", exceeded_cases.join(" ")).into());
    }
    Ok(())
}

fn is_within_bounds(
    benchmark: Arc<Benchmark>,
    model: &PrivateModel,
) -> Result<bool, Box<dyn Error>> {
    let (shape, estimate) =
        (model.model.get_shape(), estimate_proof(&model.model, &benchmark, VERSION));
    let table = Arc::new(BenchmarkTable::compute(&benchmark, TableKind::Codes)?);
    let (prover, verifier) = (Prover::new(benchmark.clone()), Verifier::new(benchmark));
    prover.insert_table(table.clone())?;

    HEAP.reset_peak_usage();
    let (start_time, start_seconds, start_bytes) =
        (Instant::now(), read_cpu_seconds(), HEAP.current_usage());
    let (statement, proof) = prover.prove(&build_context(VERSION), model)?;
    let (seconds, bytes) =
        (read_cpu_seconds() - start_seconds, (HEAP.peak_usage() - start_bytes) as u64);
    let max_seconds = estimate.max_cpu_time.as_secs_f64();
    let max_bytes = estimate.memory_bytes / 4 * 5;
    println!(
        "{shape}, {:.2} s wall, {seconds:.2} of {max_seconds:.2} CPU s ({:.0}%), {} of {} MiB ({}%)",
        start_time.elapsed().as_secs_f64(),
        100.0 * seconds / max_seconds,
        bytes >> 20,
        max_bytes >> 20,
        100 * bytes / max_bytes,
    );
    verifier.insert_table(table)?;
    verifier.verify(&statement, &proof)?;
    Ok(seconds <= max_seconds && bytes <= max_bytes)
}

fn build_forest(benchmark: &Benchmark, text: &str) -> Result<PrivateModel, Box<dyn Error>> {
    let (dimensions, operand_count): (ForestDimensions, _) = match text.split_once(['c', 'r']) {
        None => return Ok(generate_forest(benchmark.get_schema(), text.parse()?, 1)),
        Some((dimensions, "")) => (dimensions.parse()?, None),
        Some((dimensions, count)) => (dimensions.parse()?, Some(count.parse()?)),
    };
    let (feature_count, mut rng) = (benchmark.get_feature_count(), StdRng::seed_from_u64(1));
    let trees = (0..dimensions.tree_count).map(|_| match operand_count {
        None => build_chains(feature_count, dimensions, &mut rng),
        Some(count) => build_full_tree(feature_count, dimensions.depth, count, &mut rng),
    });
    let model = Forest::new(feature_count, trees.collect(), 0)?.into();
    Ok(PrivateModel {
        schema_digest: benchmark.get_schema().get_digest(),
        model,
        blinding_seed: [1; 32],
    })
}

fn sample_split(
    feature_count: usize,
    test: SplitTest,
    is_missing_left: bool,
    rng: &mut StdRng,
) -> Split {
    Split { feature_index: rng.random_range(0..feature_count) as u16, test, is_missing_left }
}

/// Halves the rows into as many chains as the leaves allow. A chain loses few rows at each level.
fn build_chains(feature_count: usize, dimensions: ForestDimensions, rng: &mut StdRng) -> Tree {
    let ForestDimensions { leaf_count, depth, .. } = dimensions;
    let has_enough_leaves = |&levels: &usize| (depth - levels + 1) << levels <= leaf_count;
    let top_levels = (0..depth.min(8)).rev().find(has_enough_leaves).unwrap_or(0);
    let Ok(tree) = Tree::grow(0, |level: usize| {
        if level >= depth {
            return Ok::<_, Infallible>(Node::Leaf(rng.random_range(-999..999)));
        }
        let is_top = level < top_levels;
        let code = if is_top { MEDIAN_CODE } else { MISSING_CODE - 1 } - rng.random_range(0..40);
        let split = sample_split(feature_count, SplitTest::AtMost(code), !is_top, rng);
        Ok(Node::Branch { split, left: level + 1, right: if is_top { level + 1 } else { depth } })
    });
    tree
}

fn build_full_tree(
    feature_count: usize,
    depth: usize,
    operand_count: usize,
    rng: &mut StdRng,
) -> Tree {
    let mut tests = vec![SplitTest::AtMost(MEDIAN_CODE); depth - 1];
    let operands = (0..operand_count).map(|index| 64 * index as u16 + rng.random_range(0..64));
    tests.push(SplitTest::InRanges(operands.collect()));
    let splits =
        Vec::from_iter(tests.into_iter().map(|test| sample_split(feature_count, test, false, rng)));
    let Ok(tree) = Tree::grow(0, |level: usize| {
        Ok::<_, Infallible>(match splits.get(level) {
            Some(split) => Node::Branch { split: split.clone(), left: level + 1, right: level + 1 },
            None => Node::Leaf(rng.random_range(-999..999)),
        })
    });
    tree
}

fn read_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
