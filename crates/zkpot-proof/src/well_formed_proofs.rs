//! Proofs that need no prover, for tests and measurements.
//!
//! A well-formed proof has the right length, commitment and feature sums, and valid encodings. It
//! fails only the final group equation, so it executes every step of the verifier.

use std::sync::LazyLock;

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::ristretto::CompressedRistretto;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use zkpot_model::{Benchmark, ConfusionMatrix, ForestShape, ModelShape};

use crate::benchmark_sums::BenchmarkSums;
use crate::field::{decode_field, encode_field};
use crate::forest::layout::ForestLayout;
use crate::format::ProofFormat;
use crate::get_proof_length;
use crate::layout::Layout;
use crate::statement::{Instance, ProofVersion, Statement, hash_model_rows};
use crate::testing::build_context;
use crate::verifier::reader::ProofReader;

/// Encodings that are both valid points and canonical scalars.
static ELEMENTS: LazyLock<Vec<[u8; 32]>> = LazyLock::new(|| {
    let mut rng = StdRng::seed_from_u64(1);
    let points = std::iter::repeat_with(|| RistrettoPoint::from_uniform_bytes(&rng.random()));
    let encodings = points.map(|point| point.compress().0);
    encodings.filter(|encoding| decode_field(encoding).is_some()).take(4096).collect()
});

/// Returns the statement, the proof, and the element indexes of the feature sums.
pub fn build_well_formed_proof(
    benchmark: &Benchmark,
    shape: &ModelShape,
    version: ProofVersion,
    rng: &mut StdRng,
) -> (Statement, Vec<u8>, std::ops::Range<usize>) {
    let (context, row_count) = (build_context(version), benchmark.get_row_count());
    let element_count = get_proof_length(shape, row_count, version) / 32;
    let mut elements: Vec<_> = (0..element_count).map(|_| *ELEMENTS.choose(rng).unwrap()).collect();
    let rows: Vec<_> = elements.iter().copied().map(CompressedRistretto).collect();
    let digest = benchmark.get_schema().get_digest();
    let commitment = match shape {
        ModelShape::Network(architecture) => {
            let count = Layout::new(architecture, row_count).model_plane_count;
            hash_model_rows(context.bank_id, architecture, &digest, &rows[..count])
        }
        ModelShape::Forest(forest) => {
            let count = ForestLayout::new(forest, row_count).count_model_rows();
            hash_model_rows(context.bank_id, forest, &digest, &rows[..count])
        }
    };
    let score = ConfusionMatrix {
        true_positives: benchmark.get_positive_count() as u32,
        true_negatives: benchmark.get_negative_count() as u32,
        false_positives: 0,
        false_negatives: 0,
    };
    let statement = Statement { context, shape: shape.clone(), commitment, score };
    let mut sum_indexes = 0..0;
    if let ModelShape::Network(architecture) = shape
        && !ProofFormat::new(version).has_table
    {
        let layout = &Layout::new(architecture, row_count);
        let instance = Instance { benchmark, statement: &statement, layout };
        sum_indexes = layout.count_rows()..layout.count_rows() + instance.count_feature_sums();
        let mut reader = ProofReader::new(&instance, elements.as_flattened());
        reader.read_points(layout.count_rows());
        let tau = reader.draw_point(layout.get_variable_count());
        let sums = benchmark.sum_features(layout.input_options, layout.split_point(&tau).1);
        for (element, sum) in elements[sum_indexes.clone()].iter_mut().zip(sums) {
            *element = encode_field(sum);
        }
    }
    (statement, elements.into_flattened(), sum_indexes)
}

/// Returns every size class of forests with `feature_count` features.
pub fn list_forest_shapes(feature_count: usize) -> Vec<ForestShape> {
    let build_shape = |index: usize| {
        let [trees, leaves, slots, depth] = [0, 4, 8, 12].map(|shift| 1 << (index >> shift & 15));
        ForestShape::new(feature_count, trees, leaves, slots, depth).ok()
    };
    Vec::from_iter((0..1 << 16).filter_map(build_shape).collect::<std::collections::BTreeSet<_>>())
}
