//! The challenges have their specified values, and depend on everything that precedes them.

use std::collections::BTreeSet;
use std::sync::Arc;

use zkpot_model::{Architecture, Benchmark, FeatureSchema};

use super::CONTEXT;
use super::cheating_prover::{FORMAT, HINT_LENGTH, ScalarIndexes};
use crate::field::{Field, encode_field};
use crate::layout::{ELEMENT_LENGTH, LANE_BITS, Layout};
use crate::statement::{Instance, Statement};
use crate::testing::PROOF_VERSIONS;
use crate::verifier::reader::ProofReader;
use crate::verifier::reduction::reduce_to_opening;
use crate::verifier::soundness::stored_vectors::{load_challenges, load_vector};

struct Challenge {
    name: String,
    value: Field,
    /// The number of elements that precede it.
    element_count: usize,
}

/// All challenges of a proof, under the names that the specification gives them.
pub(super) struct Challenges(Vec<Challenge>);

impl Challenges {
    /// Reads `proof` in the order of the specification's section 8.
    pub fn replay(instance: &Instance, proof: &[u8]) -> Self {
        let (mut reader, mut element_count) = (ProofReader::new(instance, proof), 0);
        let mut challenges = Vec::new();
        let mut draw_after = |count: usize, name: &str| {
            element_count += count;
            reader.read_points(count);
            let value = reader.draw_challenge();
            challenges.push(Challenge { name: name.to_owned(), value, element_count });
        };
        let layout = instance.layout;
        for k in 0..layout.get_variable_count() {
            draw_after(if k == 0 { layout.count_rows() } else { 0 }, &format!("tau_{k}"));
        }
        let scalars = ScalarIndexes::new(layout);
        draw_after(scalars.sums.len(), "alpha");
        for k in 0..layout.get_variable_count() {
            draw_after(1, &format!("r_{k}"));
            if k + 1 == LANE_BITS {
                draw_after(1, "beta");
            } else if k + 1 == LANE_BITS + layout.get_sample_bits() {
                draw_after(1, "gamma");
            }
        }
        draw_after(1, "theta");
        draw_after(scalars.masked_factors.len() + scalars.stated_values.len(), "lambda");
        draw_after(0, "rho");
        if FORMAT.has_table {
            draw_after(0, "kappa");
        }
        draw_after(if FORMAT.has_table { 6 } else { 2 }, "x");
        draw_after(0, "xi");
        for k in (0..layout.column_bits).rev() {
            draw_after(
                if k + 1 == FORMAT.hint_bits && !FORMAT.has_table { HINT_LENGTH + 2 } else { 2 },
                &format!("q_{k}"),
            );
        }
        draw_after(1, "zeta");
        assert_eq!(
            ELEMENT_LENGTH * (element_count + 2 + usize::from(FORMAT.has_table) * HINT_LENGTH),
            proof.len()
        );
        Self(challenges)
    }

    pub fn get_value(&self, name: &str) -> Field {
        self.0.iter().find(|challenge| challenge.name == name).unwrap().value
    }
}

fn load_instance() -> (Arc<Benchmark>, Statement, Layout, &'static [u8]) {
    let (verifier, statement, proof) = load_vector(CONTEXT.proof_version);
    let layout = Layout::new(statement.get_architecture(), verifier.benchmark.get_row_count())
        .select_format(FORMAT);
    (verifier.benchmark, statement, layout, proof)
}

/// `challenges.txt` was computed from the specification with Python's `hashlib`.
#[test]
fn challenges_match_the_known_answers() {
    let (benchmark, statement, layout, proof) = &load_instance();
    let instance = Instance { benchmark, statement, layout };
    let challenges = Challenges::replay(&instance, proof);
    let lines = challenges.0.iter().map(|Challenge { name, value, .. }| {
        format!("{name} {}\n", hex::encode(encode_field(*value)))
    });
    assert_eq!(lines.collect::<String>(), load_challenges(CONTEXT.proof_version));

    // The verifier draws the same values. It accepts the proof, so it draws the later ones too.
    let mut reader = ProofReader::new(&instance, proof);
    let rows = reader.read_points(layout.count_rows());
    let claim = reduce_to_opening(&instance, instance.benchmark, rows, &mut reader).unwrap();
    assert_eq!(claim.message_weights[0], challenges.get_value("rho"));
    if let Some((_, [_, label_form])) = &claim.table_forms {
        let kappa = challenges.get_value("kappa");
        assert_eq!(label_form.series_weights, [kappa * kappa * kappa]);
    }
    for (k, &coordinate) in claim.column_point.iter().enumerate() {
        assert_eq!(coordinate, challenges.get_value(&format!("r_{k}")));
    }
}

#[test]
fn each_element_changes_every_later_challenge() {
    let (benchmark, statement, layout, proof) = &load_instance();
    let instance = Instance { benchmark, statement, layout };
    let original = Challenges::replay(&instance, proof);
    for index in 0..proof.len() / ELEMENT_LENGTH {
        let mut proof = proof.to_vec();
        proof[index * ELEMENT_LENGTH + index % ELEMENT_LENGTH] ^= 1;
        for (before, after) in original.0.iter().zip(Challenges::replay(&instance, &proof).0) {
            let is_later = index < before.element_count;
            assert_eq!(before.value != after.value, is_later, "element {index}, {}", before.name);
        }
    }
}

fn draw_first_challenge(benchmark: &Benchmark, statement: &Statement) -> Field {
    let layout = &Layout::new(statement.get_architecture(), benchmark.get_row_count());
    ProofReader::new(&Instance { benchmark, statement, layout }, &[]).draw_challenge()
}

#[test]
fn each_field_of_the_statement_changes_the_first_challenge() {
    let (benchmark, statement, ..) = load_instance();
    let edits: [fn(&mut Statement); 15] = [
        |_| {},
        |statement| {
            let version = &mut statement.context.proof_version;
            *version = PROOF_VERSIONS.into_iter().find(|other| other != version).unwrap();
        },
        |statement| statement.context.chain_id[31] ^= 1,
        |statement| statement.context.round ^= 1 << 63,
        |statement| statement.context.bank_id ^= 1 << 31,
        |statement| statement.context.bank_key[31] ^= 1,
        |statement| statement.shape = Architecture::new(1, &[]).unwrap().into(),
        |statement| statement.shape = Architecture::new(2, &[]).unwrap().into(),
        |statement| statement.shape = Architecture::new(1, &[4, 17]).unwrap().into(),
        |statement| statement.shape = Architecture::new(1, &[17, 4]).unwrap().into(),
        |statement| statement.commitment[31] ^= 1,
        |statement| statement.score.true_positives += 1,
        |statement| statement.score.true_negatives += 1,
        |statement| statement.score.false_positives += 1,
        |statement| statement.score.false_negatives += 1,
    ];
    let challenges = edits.map(|edit| {
        let mut statement = statement.clone();
        edit(&mut statement);
        draw_first_challenge(&benchmark, &statement)
    });
    assert_eq!(BTreeSet::from(challenges).len(), edits.len());
}

#[test]
fn each_part_of_the_benchmark_changes_the_first_challenge() {
    let (stored, statement, ..) = load_instance();
    let draw_challenge = |salt: u8, features: &[i16], labels: &[bool]| {
        let columns = &stored.get_schema().get_columns()[..features.len() / labels.len()];
        let schema = FeatureSchema::new(columns.to_vec(), "label".into()).unwrap();
        let benchmark = Benchmark::new(schema, [salt; 32], features.into(), labels.into()).unwrap();
        draw_first_challenge(&benchmark, &statement)
    };
    let challenges = [
        draw_challenge(0, &[7], &[false]),
        draw_challenge(1, &[7], &[false]),
        draw_challenge(0, &[7], &[true]),
        draw_challenge(0, &[8], &[false]),
        draw_challenge(0, &[7 + (1 << 12)], &[false]),
        // A row of zeros, and a column of zeros.
        draw_challenge(0, &[7, 0], &[false, false]),
        draw_challenge(0, &[7, 0], &[false]),
    ];
    assert_eq!(BTreeSet::from(challenges).len(), challenges.len());
}
