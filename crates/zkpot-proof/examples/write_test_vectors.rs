//! Writes valid and invalid proofs for testing another verifier. See `docs/proof.md`.
//!
//! Usage: `write_test_vectors OUTPUT_DIRECTORY`

use std::error::Error;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use zkpot_files::FileFormat;
use zkpot_model::{
    Architecture, Benchmark, Forest, ForestShape, InputOptions, MISSING_CODE, ModelShape, Node,
    OTHER_CATEGORY_CODE, PrivateModel, Split, SplitTest, Tree, to_code, to_feature,
};
use zkpot_proof::testing::{
    PROOF_VERSIONS, ValueDistribution, build_context, create_verifier, generate_benchmark,
    generate_code_benchmark, generate_forest, generate_model, generate_network, generate_table,
};
use zkpot_proof::{ProofVersion, Prover, Statement, TableKind};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// The name, row count, feature count, hidden widths and values of each valid vector.
const SHAPES: [(&str, usize, usize, &[usize], ValueDistribution); 11] = [
    ("one-row", 1, 1, &[], ValueDistribution::Zero),
    ("logistic", 600, 70, &[], ValueDistribution::Uniform),
    ("most-feature-sums", 20, 64, &[], ValueDistribution::Uniform),
    ("no-feature-sums", 20, 65, &[], ValueDistribution::Uniform),
    ("many-rows", 4500, 9, &[], ValueDistribution::Extremes),
    ("one-layer", 256, 30, &[16], ValueDistribution::Uniform),
    ("padding-lanes", 100, 5, &[12], ValueDistribution::Uniform),
    ("two-rows-per-plane", 1025, 3, &[17], ValueDistribution::Uniform),
    ("two-layers", 257, 17, &[33, 5], ValueDistribution::Extremes),
    ("three-layers", 40, 4, &[3, 18, 2], ValueDistribution::Uniform),
    ("largest-model", 3, 128, &[128, 128, 128], ValueDistribution::Uniform),
];

/// In version 3, this shape has one more column bit than in version 2.
const WIDER_ROWS_SHAPE: (&str, usize, usize, &[usize], ValueDistribution) =
    ("wider-rows", 8200, 1, &[128, 128, 128], ValueDistribution::Uniform);

/// The valid vector from which the invalid ones are derived.
const MUTATED_SHAPE: &str = "padding-lanes";
/// The number of committed rows in that vector.
const MUTATED_ROW_COUNT: usize = 15;

/// The name, row count, feature count and trees of each valid vector of a forest. The invalid ones
/// are derived from the first.
const FORESTS: [(&str, usize, usize, &str); 6] = [
    ("mixed-splits", 300, 5, "20x6d4m"),
    ("one-row", 1, 1, "1x1d0"),
    ("many-rows", 4500, 2, "3x5d3"),
    ("oblivious", 512, 16, "20x64d6o"),
    ("more-slots-than-leaves", 40, 3, "2x16d12m"),
    ("most-features", 9, 512, "16x9d5"),
];

/// Each series of the first benchmark's table has two rows. The second shape is extended, and the rows
/// of its model have 2^17 digits.
const VERSION_3_FORESTS: [(&str, usize, usize, &str); 2] =
    [("table-blocks", 16_385, 3, "3x5d3"), ("extended", 2, 513, "33x131d65")];

#[derive(Clone)]
struct Vector {
    benchmark: Arc<Benchmark>,
    statement: Statement,
    proof: Vec<u8>,
}

type Mutation = fn(&mut Vector);

const MUTATIONS: [(&str, Mutation); 17] = [
    ("chain-id", |vector| vector.statement.context.chain_id[0] ^= 1),
    ("round", |vector| vector.statement.context.round += 1),
    ("bank-id", |vector| vector.statement.context.bank_id += 1),
    ("bank-key", |vector| vector.statement.context.bank_key[0] ^= 1),
    ("commitment", |vector| vector.statement.commitment[0] ^= 1),
    ("architecture", |vector| {
        vector.statement.shape = match vector.statement.shape {
            ModelShape::Network(_) => Architecture::new(5, &[13]).expect("a valid shape").into(),
            ModelShape::Forest(_) => {
                ModelShape::Forest(ForestShape::new(5, 16, 32, 16, 8).expect("a valid shape"))
            }
        };
    }),
    ("inflated-score", |vector| {
        vector.statement.score.true_positives += 1;
        vector.statement.score.false_negatives -= 1;
    }),
    ("class-totals", |vector| vector.statement.score.true_negatives += 1),
    ("benchmark-feature", |vector| {
        let benchmark = &vector.benchmark;
        let mut features = benchmark.get_features().to_vec();
        features[0] -= features[0].signum();
        let (schema, labels) = (benchmark.get_schema().clone(), benchmark.get_labels().to_vec());
        let changed = Benchmark::new(schema, Benchmark::PUBLIC_SALT, features, labels);
        vector.benchmark = Arc::new(changed.expect("the feature moved towards zero"));
    }),
    ("truncated", |vector| vector.proof.truncate(vector.proof.len() - 32)),
    ("trailing-byte", |vector| vector.proof.push(0)),
    ("all-zero", |vector| vector.proof.fill(0)),
    ("point-encoding", |vector| vector.proof[32] |= 1),
    ("scalar-encoding", |vector| get_last_scalar(vector)[31] = 0xff),
    ("last-scalar", |vector| get_last_scalar(vector)[0] ^= 1),
    // A network's first hidden message in version 1, first feature sum in version 2, and `xtotal` in 3.
    ("element-after-the-rows", |vector| vector.proof[32 * MUTATED_ROW_COUNT..][..32].fill(0)),
    ("hint", |vector| get_element_from_end(vector, 18).fill(0)),
];

/// The hint of version 3 follows `f2`.
fn get_last_scalar(vector: &mut Vector) -> &mut [u8] {
    let is_hint_last = vector.statement.context.proof_version == ProofVersion::V3;
    get_element_from_end(vector, if is_hint_last { 65 } else { 1 })
}

fn get_element_from_end(vector: &mut Vector, position: usize) -> &mut [u8] {
    let start = vector.proof.len() - 32 * position;
    &mut vector.proof[start..start + 32]
}

fn main() -> Result<()> {
    let output_directory = std::env::args_os().nth(1).map(PathBuf::from);
    let output_directory = output_directory.ok_or("usage: write_test_vectors OUTPUT_DIRECTORY")?;
    write_forest_vectors(&output_directory.join("forest"), ProofVersion::V2)?;
    write_forest_vectors(&output_directory.join("forest-v3"), ProofVersion::V3)?;
    PROOF_VERSIONS.into_iter().try_for_each(|version| write_vectors(&output_directory, version))?;
    write_option_vectors(&output_directory.join("v2"), ProofVersion::V2)?;
    write_option_vectors(&output_directory.join("v3"), ProofVersion::V3)
}

/// Writes a vector for each set of input options on a benchmark of format 2. Its invalid form has
/// missing flags in place of logarithms, or the reverse.
fn write_option_vectors(output_directory: &Path, version: ProofVersion) -> Result<()> {
    const DIMENSIONS: [(usize, &[usize]); 8] = [
        (50, &[3]),
        (5, &[17, 2]),
        (200, &[]),
        (40, &[2, 2, 2]),
        (2, &[128, 2]),
        (30, &[16]),
        (5, &[]),
        (8, &[3, 18, 2]),
    ];
    for (bits, (feature_count, hidden_widths)) in (0..).zip(DIMENSIONS) {
        let (options, distribution) = (InputOptions::from_bits(bits), ValueDistribution::Uniform);
        let benchmark = Arc::new(generate_table(150, feature_count, distribution, 1));
        let model =
            generate_network(benchmark.get_schema(), hidden_widths, options, distribution, 2);
        let (statement, proof) =
            Prover::new(benchmark.clone()).prove(&build_context(version), &model)?;
        let mut vector = Vector { benchmark, statement, proof };
        write_vector(&output_directory.join(format!("valid/input-options-{bits}")), &vector, true)?;
        let (schema, options) = (vector.benchmark.get_schema(), InputOptions::from_bits(bits ^ 3));
        vector.statement.shape = Architecture::for_schema(schema, hidden_widths, options)?.into();
        write_vector(
            &output_directory.join(format!("invalid/input-options-{bits}")),
            &vector,
            false,
        )?;
    }
    Ok(())
}

fn write_forest_vectors(output_directory: &Path, version: ProofVersion) -> Result<()> {
    let extra_forests = (version == ProofVersion::V3).then_some(VERSION_3_FORESTS);
    for (name, row_count, feature_count, dimensions) in
        FORESTS.into_iter().chain(extra_forests.into_iter().flatten())
    {
        let benchmark = Arc::new(generate_code_benchmark(row_count, feature_count, 1));
        let model = generate_forest(benchmark.get_schema(), dimensions.parse()?, 2);
        let (statement, proof) =
            Prover::new(benchmark.clone()).prove(&build_context(version), &model)?;
        let mut vector = Vector { benchmark, statement, proof };
        write_vector(&output_directory.join("valid").join(name), &vector, true)?;
        if name == FORESTS[0].0 {
            write_mutations(output_directory, &vector)?;
            vector.statement.context.proof_version = ProofVersion::V1;
            write_vector(&output_directory.join("invalid/as-version-1"), &vector, false)?;
        }
    }
    write_categorical_forest_vectors(output_directory, version)
}

/// Writes a forest's vector on a table with categorical columns. In its invalid form, the first
/// missing cell has another code.
fn write_categorical_forest_vectors(output_directory: &Path, version: ProofVersion) -> Result<()> {
    let benchmark = Arc::new(generate_table(200, 3, ValueDistribution::Uniform, 1));
    let build_branch = |feature_index, test, is_missing_left, left| {
        let split = Split { feature_index, test, is_missing_left };
        Node::Branch { split, left, right: left + 1 }
    };
    let branches = [
        build_branch(2, SplitTest::InSet(vec![0, OTHER_CATEGORY_CODE]), true, 1),
        build_branch(0, SplitTest::AtMost(7001), true, 3),
        build_branch(2, SplitTest::InSet(vec![1]), false, 5),
    ];
    let tree = Tree::new(branches.into_iter().chain([9, -9, -5, 5].map(Node::Leaf)).collect())?;
    let model = PrivateModel {
        schema_digest: benchmark.get_schema().get_digest(),
        model: Forest::new(3, vec![tree], 1)?.into(),
        blinding_seed: [5; 32],
    };
    let (statement, proof) =
        Prover::new(benchmark.clone()).prove(&build_context(version), &model)?;
    let mut vector = Vector { benchmark: benchmark.clone(), statement, proof };
    write_vector(&output_directory.join("valid/categorical"), &vector, true)?;

    let mut features = benchmark.get_features().to_vec();
    let missing_cell = features.iter_mut().find(|cell| to_code(**cell) == MISSING_CODE);
    *missing_cell.ok_or("the benchmark has no missing cell")? = to_feature(0);
    vector.benchmark = Arc::new(Benchmark::with_fractions(
        benchmark.get_schema().clone(),
        Benchmark::PUBLIC_SALT,
        features,
        benchmark.get_labels().to_vec(),
        benchmark.get_fractions().to_vec(),
    )?);
    write_vector(&output_directory.join("invalid/missing-code"), &vector, false)
}

fn write_mutations(output_directory: &Path, original: &Vector) -> Result<()> {
    MUTATIONS.into_iter().try_for_each(|(name, mutate)| {
        let mut vector = original.clone();
        mutate(&mut vector);
        write_vector(&output_directory.join("invalid").join(name), &vector, false)
    })
}

fn write_vectors(output_directory: &Path, version: ProofVersion) -> Result<()> {
    let (output_directory, context) =
        (output_directory.join(format!("v{version}")), build_context(version));
    let shapes =
        SHAPES.into_iter().chain((version == ProofVersion::V3).then_some(WIDER_ROWS_SHAPE));
    for (name, row_count, feature_count, hidden_widths, distribution) in shapes {
        let benchmark = Arc::new(generate_benchmark(row_count, feature_count, distribution, 1));
        let model = generate_model(benchmark.get_schema(), hidden_widths, distribution, 2);
        let (statement, proof) = Prover::new(benchmark.clone()).prove(&context, &model)?;
        let vector = Vector { benchmark, statement, proof };
        write_vector(&output_directory.join("valid").join(name), &vector, true)?;
        // With 64 features, a proof has the same length in versions 1 and 2.
        for other_version in
            PROOF_VERSIONS.into_iter().filter(|&other| feature_count == 64 && other != version)
        {
            let mut vector = vector.clone();
            vector.statement.context.proof_version = other_version;
            write_vector(
                &output_directory.join(format!("invalid/as-version-{other_version}")),
                &vector,
                false,
            )?;
        }
        if name == MUTATED_SHAPE {
            write_mutations(&output_directory, &vector)?;
        }
    }
    Ok(())
}

fn write_vector(directory: &Path, vector: &Vector, is_valid: bool) -> Result<()> {
    let verifier = create_verifier(&vector.benchmark, &vector.statement);
    let verdict = verifier.verify(&vector.statement, &vector.proof);
    if verdict.is_ok() != is_valid || verdict.as_ref().is_err_and(|error| !error.is_verdict()) {
        return Err(format!("unexpected verdict {verdict:?} for {}", directory.display()).into());
    }
    fs::create_dir_all(directory)?;
    if is_valid
        && let Ok(table) = verifier.get_table(TableKind::from_shape(&vector.statement.shape))
    {
        fs::write(directory.join("table.bin"), table.encode())?;
    }
    fs::write(directory.join("benchmark.bin"), vector.benchmark.encode_file())?;
    fs::write(directory.join("statement.json"), serde_json::to_vec_pretty(&vector.statement)?)?;
    Ok(fs::write(directory.join("proof.bin"), &vector.proof)?)
}
