//! The challenges of a forest's proof have their specified values.

use std::collections::BTreeMap;

use ark_ff::Field as _;
use zkpot_files::FileFormat;
use zkpot_model::{Benchmark, ModelShape};

use crate::Statement;
use crate::field::{Field, ONE, decode_field};
use crate::forest::layout::ForestLayout;
use crate::forest::shared_factors::iter_power_norms;
use crate::format::ProofFormat;
use crate::statement::Instance;
use crate::verifier::shared_factor_reduction::{multiply_norms, reduce_to_opening};
use crate::verifier::{VerifyError, read_rows};

fn read_vector_file(name: &str) -> Vec<u8> {
    std::fs::read(format!("{}/tests/vectors/forest-v3/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

/// `challenges.txt` was computed from the specification with Python's `hashlib`. Each challenge hashes
/// all earlier ones and all earlier elements, so `kappa` shows the order of all of them.
#[test]
fn forest_challenges_match_the_known_answers() {
    let text = String::from_utf8(read_vector_file("challenges.txt")).unwrap();
    let challenges: BTreeMap<_, _> = text.lines().filter_map(|line| line.split_once(' ')).collect();
    let get_challenge = |name: &str| {
        decode_field(&hex::decode(challenges[name]).unwrap().try_into().unwrap()).unwrap()
    };
    let benchmark = &Benchmark::decode_file(&read_vector_file("benchmark.bin")).unwrap();
    let statement: &Statement =
        &serde_json::from_slice(&read_vector_file("statement.json")).unwrap();
    let ModelShape::Forest(shape) = &statement.shape else { panic!("expected a forest") };
    let layout = &ForestLayout::new(shape, benchmark.get_row_count())
        .select_format(ProofFormat::new(statement.context.proof_version));
    let (instance, proof) =
        (Instance { benchmark, statement, layout }, read_vector_file("proof.bin"));
    let (rows, mut reader) =
        read_rows(&instance, shape, layout.count_model_rows(), &proof).unwrap();
    let claim = reduce_to_opening(&instance, rows, &mut reader).unwrap();

    let (_, [cells, labels]) = claim.table_forms.unwrap();
    for (name, point) in
        [("u_f", cells.series_point), ("u_i", cells.sample_point), ("r", claim.column_point)]
    {
        let expected = (0..point.len()).map(|k| get_challenge(&format!("{name}_{k}")));
        assert_eq!(point, Vec::from_iter(expected), "{name}");
    }
    assert_eq!(claim.message_weights[0], get_challenge("rho"));
    assert_eq!(labels.series_weights[31], get_challenge("kappa").pow([6]));
}

/// No test can find a transcript with such a challenge.
#[test]
fn rejects_each_challenge_with_a_zero_norm() {
    let root = (-ONE).sqrt().unwrap();
    let multiply = |challenge| multiply_norms(&Vec::from_iter(iter_power_norms(challenge, 2)));
    for challenge in [-ONE, root, -root] {
        assert_eq!(multiply(challenge), Err(VerifyError::DegenerateChallenge));
    }
    assert_eq!(multiply(Field::from(2)), Ok(Field::from(15)));
    assert_eq!(root.sqrt(), None, "no other challenge has a power of two that is -1");
}
