//! Seeded benchmarks and models for tests and measurements.

use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use zkpot_model::{
    Architecture, Benchmark, ColumnEncoding, FeatureColumn, FeatureSchema, InputOptions,
    IntegerLayer, IntegerModel, Knot, Knots, MAX_FEATURE_MAGNITUDE, MISSING_CODE, PrivateModel,
    to_feature,
};

use crate::field::encode_field;
pub use crate::forest::testing::{
    ForestDimensions, SplitStyle, generate_code_benchmark, generate_forest,
};
use crate::layout::Layout;
use crate::prover::derive_model_blindings;
pub use crate::well_formed_proofs::{build_well_formed_proof, list_forest_shapes};
use crate::{ProofContext, ProofVersion, Statement, TableKind, Verifier};

/// Every version of the proof.
pub const PROOF_VERSIONS: [ProofVersion; 3] =
    [ProofVersion::V1, ProofVersion::V2, ProofVersion::V3];

/// A context of version 2, whose verifier needs no benchmark table.
pub const CONTEXT: ProofContext = build_context(ProofVersion::V2);

/// Returns a context with fixed values in its other fields.
pub const fn build_context(proof_version: ProofVersion) -> ProofContext {
    ProofContext { chain_id: [1; 32], round: 2, bank_id: 3, bank_key: [4; 32], proof_version }
}

/// Returns a verifier that has the table which a proof of `statement` opens, if it opens one.
pub fn create_verifier(benchmark: &Arc<Benchmark>, statement: &Statement) -> Verifier {
    let verifier = Verifier::new(Arc::clone(benchmark));
    if statement.context.proof_version.has_tables() {
        verifier.compute_missing_tables(&[TableKind::from_shape(&statement.shape)]);
    }
    verifier
}

/// How a value is chosen from its range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ValueDistribution {
    /// Uniformly. Biases are kept small, so that predictions depend on the row.
    Uniform,
    /// Either end of the range, at random.
    Extremes,
    /// The lower end.
    Minimum,
    /// The upper end.
    Maximum,
    /// Zero.
    Zero,
}

impl ValueDistribution {
    /// Every distribution.
    pub const ALL: [Self; 5] =
        [Self::Uniform, Self::Extremes, Self::Minimum, Self::Maximum, Self::Zero];

    fn sample_value(self, minimum: i64, maximum: i64, rng: &mut StdRng) -> i64 {
        match self {
            Self::Uniform => rng.random_range(minimum..=maximum),
            Self::Extremes => [minimum, maximum][rng.random_range(0..2)],
            Self::Minimum => minimum,
            Self::Maximum => maximum,
            Self::Zero => 0,
        }
    }
}

/// Returns a benchmark with random labels. Its schema depends on `feature_count` alone.
///
/// # Panics
///
/// Panics if a dimension is outside its limits.
pub fn generate_benchmark(
    row_count: usize,
    feature_count: usize,
    distribution: ValueDistribution,
    seed: u64,
) -> Benchmark {
    let mut rng = StdRng::seed_from_u64(seed);
    let columns =
        (0..feature_count).map(|index| FeatureColumn::new_linear(format!("x{index}"), 0.0, 1.0));
    let schema = FeatureSchema::new(columns.collect(), "label".into()).expect("feature count");
    let limit = i64::from(MAX_FEATURE_MAGNITUDE);
    let features = (0..row_count * feature_count)
        .map(|_| distribution.sample_value(-limit, limit, &mut rng) as i16)
        .collect();
    let labels = (0..row_count).map(|_| rng.random()).collect();
    Benchmark::new(schema, Benchmark::PUBLIC_SALT, features, labels).expect("row count")
}

/// Returns a benchmark of format 2 with random labels. Its columns are in turn numeric, numeric with
/// fractions and categorical, and a tenth of the cells is missing if `distribution` is uniform.
///
/// # Panics
///
/// Panics if a dimension is outside its limits.
pub fn generate_table(
    row_count: usize,
    feature_count: usize,
    distribution: ValueDistribution,
    seed: u64,
) -> Benchmark {
    const CATEGORY_COUNT: usize = 3;
    let mut rng = StdRng::seed_from_u64(seed);
    // The ends exceed the range of wide inputs, and the middle knots lie within that of narrow ones.
    let knots = [(-1e6, 0), (-30.0, 2000), (0.0, 7001), (2000.5, 15000), (1e12, Knots::MAX_CODE)];
    let knots = Knots::new(knots.map(|(value, code)| Knot { value, code }).into()).expect("knots");
    let columns = (0..feature_count).map(|index| match (format!("x{index}"), index % 3) {
        (name, 2) => FeatureColumn::new_categorical(
            name,
            (0..CATEGORY_COUNT).map(|k| k.to_string()).collect(),
        ),
        (name, remainder) => {
            let encoding =
                ColumnEncoding::Numeric { knots: knots.clone(), has_fractions: remainder == 1 };
            FeatureColumn { name, centre: 7.3, step: 0.37, encoding }
        }
    });
    let schema = FeatureSchema::new(columns.collect(), "label".into()).expect("feature count");
    let columns = schema.get_columns().iter().cycle().take(row_count * feature_count);
    let features = columns.map(|column| {
        if distribution == ValueDistribution::Uniform && rng.random_bool(0.1) {
            return to_feature(MISSING_CODE);
        }
        to_feature(match column.get_categories() {
            Some(_) => {
                column.encode_value(
                    distribution.sample_value(0, CATEGORY_COUNT as i64, &mut rng) as f64
                )
            }
            None => distribution.sample_value(0, Knots::MAX_CODE.into(), &mut rng) as u16,
        })
    });
    let features = features.collect();
    let fractions = (0..row_count * schema.get_fraction_count()).map(|_| rng.random()).collect();
    let labels = (0..row_count).map(|_| rng.random()).collect();
    Benchmark::with_fractions(schema, Benchmark::PUBLIC_SALT, features, labels, fractions)
        .expect("row count")
}

/// Returns a model for `schema` whose parameters and blinding seed follow from `seed`.
///
/// # Panics
///
/// Panics if `hidden_widths` is outside its limits.
pub fn generate_model(
    schema: &FeatureSchema,
    hidden_widths: &[usize],
    distribution: ValueDistribution,
    seed: u64,
) -> PrivateModel {
    generate_network(schema, hidden_widths, InputOptions::default(), distribution, seed)
}

/// Equals [`generate_model`] for a network with `input_options`.
///
/// # Panics
///
/// Panics if the architecture is outside its limits.
pub fn generate_network(
    schema: &FeatureSchema,
    hidden_widths: &[usize],
    input_options: InputOptions,
    distribution: ValueDistribution,
    seed: u64,
) -> PrivateModel {
    let mut rng = StdRng::seed_from_u64(seed);
    let architecture =
        Architecture::for_schema(schema, hidden_widths, input_options).expect("limits");
    let layers = architecture.get_layer_shapes().into_iter().map(|shape| {
        let bound = shape.get_weight_bound();
        let weights = (0..shape.input_count * shape.output_count)
            .map(|_| distribution.sample_value(-bound, bound - 1, &mut rng) as i16)
            .collect();
        let bound = match distribution {
            ValueDistribution::Uniform => 1 << 12,
            _ => shape.get_bias_bound(),
        };
        let biases = (0..shape.output_count)
            .map(|_| distribution.sample_value(-bound, bound - 1, &mut rng))
            .collect();
        IntegerLayer { weights, biases }
    });
    let model = IntegerModel::new(architecture, layers.collect()).expect("parameters are in range");
    PrivateModel {
        schema_digest: schema.get_digest(),
        model: model.into(),
        blinding_seed: rng.random(),
    }
}

/// Returns the encoded blinding factors of the model's rows, for tests that search for leaks.
pub fn encode_model_blindings(model: &PrivateModel, bank_id: u32) -> Vec<[u8; 32]> {
    let layout = Layout::new(model.model.expect_network().get_architecture(), 1);
    derive_model_blindings(layout.model_plane_count, model, bank_id)
        .into_iter()
        .map(encode_field)
        .collect()
}
