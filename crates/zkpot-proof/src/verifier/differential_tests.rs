//! Differential tests on well-formed proofs, which need no prover.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use zkpot_model::{
    Architecture, ColumnEncoding, FeatureColumn, FeatureSchema, InputOptions, Knot, Knots,
    MISSING_CODE, OTHER_CATEGORY_CODE, to_feature,
};

use super::*;
use crate::benchmark_sums::StatedLabelSum;
use crate::field::{Field, ONE, ZERO, decode_field, encode_field, reduce_wide_bytes};
use crate::forest::constraints::Challenges;
use crate::forest::digit_forms::DigitForms;
use crate::forest::shared_factors;
use crate::testing::{
    CONTEXT, ValueDistribution, build_well_formed_proof, generate_benchmark, list_forest_shapes,
};

#[derive(Clone, Copy, Debug)]
enum ColumnKind {
    Linear,
    Numeric { knot_count: usize, has_fractions: bool },
    Categorical { category_count: usize },
}

fn build_column(index: usize, kind: ColumnKind, centre: f64, step: f64) -> FeatureColumn {
    let name = format!("x{index}");
    match kind {
        ColumnKind::Linear => FeatureColumn::new_linear(name, centre, step),
        ColumnKind::Categorical { category_count } => FeatureColumn::new_categorical(
            name,
            (0..category_count).map(|k| format!("c{k}")).collect(),
        ),
        ColumnKind::Numeric { knot_count, has_fractions } => {
            let build_knot = |k: usize| Knot {
                value: (k as f64 - knot_count as f64 / 2.0 + 0.25).powi(3) * 1e6
                    / (knot_count as f64).powi(2),
                code: (k * usize::from(Knots::MAX_CODE) / (knot_count - 1)) as u16,
            };
            let knots = Knots::new((0..knot_count).map(build_knot).collect()).unwrap();
            FeatureColumn {
                name,
                centre,
                step,
                encoding: ColumnEncoding::Numeric { knots, has_fractions },
            }
        }
    }
}

/// `distribution` is 0 for uniform codes, 1 for the lowest, 2 for the highest, 3 for missing values,
/// and 4 for a mixture of the last three.
fn build_benchmark(
    columns: Vec<FeatureColumn>,
    row_count: usize,
    distribution: usize,
    rng: &mut StdRng,
) -> Benchmark {
    let schema = FeatureSchema::new(columns, "label".into()).unwrap();
    let cells = schema.get_columns().iter().cycle().take(row_count * schema.get_feature_count());
    let sample_cell = |column: &FeatureColumn| {
        let distribution = if distribution == 4 { rng.random_range(1..4) } else { distribution };
        let category_count = column.get_categories().map(<[_]>::len);
        to_feature(match (distribution, category_count) {
            (3, _) if column.is_valid_code(MISSING_CODE) => MISSING_CODE,
            (_, Some(0)) | (2, Some(_)) => OTHER_CATEGORY_CODE,
            (0, Some(count)) => rng.random_range(0..count as u16),
            (0, None) => rng.random_range(0..MISSING_CODE),
            (1, _) => 0,
            _ => MISSING_CODE - 1,
        })
    };
    let features = cells.map(sample_cell).collect();
    let fractions = (0..row_count * schema.get_fraction_count()).map(|_| rng.random()).collect();
    let positive_share = *[0.0, 0.5, 1.0].choose(rng).unwrap();
    let labels = (0..row_count).map(|_| rng.random_bool(positive_share)).collect();
    Benchmark::with_fractions(schema, [0; 32], features, labels, fractions).unwrap()
}

fn list_weights(result: Result<Equation, VerifyError>) -> Result<Vec<Field>, VerifyError> {
    result.map(|e| [&e.weights[..], &e.hint_weights, &e.generator_weights].concat())
}

/// A difference would be a dispute under rule P4, which stops the reports of every validator.
#[test]
fn backends_derive_equal_equations_on_random_schemas() {
    let (mut equation_count, mut false_sum_count) = (0, 0);
    for seed in 0..24 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let feature_count =
            *[1, 2, 7, 16, 17, 63, 64, 65, 127, 128, 129, 224, 225, 512].choose(rng).unwrap();
        let max_bits = if feature_count < 20 { 17 } else { 13 };
        let row_count =
            ((1usize << rng.random_range(0..=max_bits)) + rng.random_range(0..3) - 1).max(1);
        let family = rng.random_range(0..5);
        let columns = (0..feature_count).map(|index| {
            let kind = match if family == 4 { rng.random_range(0..4) } else { family } {
                0 => ColumnKind::Linear,
                1 | 2 => ColumnKind::Numeric {
                    knot_count: *[2, 3, 1024].choose(rng).unwrap(),
                    has_fractions: rng.random(),
                },
                _ => ColumnKind::Categorical {
                    category_count: rng.random_range(0..=(2000 / feature_count).min(511)),
                },
            };
            let centre = *[0.0, 7.3, f64::MAX, f64::MIN].choose(rng).unwrap();
            build_column(
                index,
                kind,
                centre,
                *[0.0, 5e-324, 0.37, 100.0, f64::MAX].choose(rng).unwrap(),
            )
        });
        let columns = columns.collect();
        let benchmark = Arc::new(build_benchmark(columns, row_count, rng.random_range(0..5), rng));
        let (verifier, schema) = (Verifier::new(benchmark.clone()), benchmark.get_schema());
        let mut forests = list_forest_shapes(feature_count);
        forests.retain(|shape| !shape.is_extended());
        let mut shapes: Vec<_> = forests.sample(rng, 2).cloned().map(ModelShape::Forest).collect();
        for bits in [0, 7, rng.random_range(1..7)] {
            let widths: Vec<_> =
                (0..rng.random_range(0..4)).map(|_| rng.random_range(1..=128)).collect();
            let architecture =
                Architecture::for_schema(schema, &widths, InputOptions::from_bits(bits));
            shapes.extend(architecture.ok().map(ModelShape::from));
        }
        for shape in shapes.iter().filter(|shape| shape.check_schema(schema).is_ok()) {
            let (statement, proof, sum_indexes) =
                build_well_formed_proof(&benchmark, shape, ProofVersion::V2, rng);
            let expected = list_weights(verifier.read_equation(&*benchmark, &statement, &proof));
            let actual = list_weights(verifier.read_equation(
                &*verifier.packed_benchmark,
                &statement,
                &proof,
            ));
            assert!(expected.is_ok() && actual == expected, "seed {seed}, shape {shape}");
            let actual = list_weights(verifier.read_equation(
                &*verifier.projected_benchmark.load(),
                &statement,
                &proof,
            ));
            assert!(actual == expected, "seed {seed}, shape {shape}");
            equation_count += 1;
            let boundary_indexes = sum_indexes.clone().filter(|index| {
                [0, 127].contains(&((index - sum_indexes.start) % 128))
                    || index + 1 == sum_indexes.end
            });
            for index in boundary_indexes {
                let mut proof = proof.clone();
                let element = &mut proof.as_chunks_mut::<32>().0[index];
                *element = encode_field(decode_field(element).unwrap() + ONE);
                let result =
                    verifier.read_equation(&*verifier.packed_benchmark, &statement, &proof);
                assert!(result.is_err(), "seed {seed}, shape {shape}, element {index}");
                assert!(
                    verifier
                        .read_equation(&*verifier.projected_benchmark.load(), &statement, &proof)
                        .is_err()
                );
                false_sum_count += 1;
            }
        }
    }
    assert!(equation_count > 50 && false_sum_count > 50, "{equation_count}, {false_sum_count}");
}

fn sample_fields(count: usize, rng: &mut StdRng) -> Vec<Field> {
    (0..count).map(|_| reduce_wide_bytes(&rng.random())).collect()
}

/// For every size class, the weight of a model row's entry must not depend on the benchmark's row
/// count. Otherwise one registered commitment would be another function on another holdout.
#[test]
fn model_weights_do_not_depend_on_the_row_count() {
    let rng = &mut StdRng::seed_from_u64(2);
    let benchmarks = [1, 4097, 50_000, 1 << 20]
        .map(|count| generate_benchmark(count, 1, ValueDistribution::Zero, 1));
    let shapes = [1, 30, 512].into_iter().flat_map(list_forest_shapes);
    for shape in shapes.filter(|shape| !shape.is_extended()).chain(list_forest_shapes(1024)) {
        let base = ForestLayout::new(&shape, 1);
        let mut challenges = Challenges {
            levels: sample_fields(base.depth, rng),
            gamma: sample_fields(1, rng)[0],
            code_point: sample_fields(14, rng),
            leaf_point: sample_fields(base.leaf_bits + base.tree_bits, rng),
            slot_point: sample_fields(base.slot_bits + base.tree_bits, rng),
            ..Challenges::default()
        };
        let mut shared_challenges = shared_factors::Challenges {
            delta: sample_fields(1, rng)[0],
            predicate_point: sample_fields(14 + base.feature_bits, rng),
            depth_point: sample_fields(base.get_depth_bits(), rng),
            leaf_point: challenges.leaf_point.clone(),
            slot_point: challenges.slot_point.clone(),
            ..Default::default()
        };
        let (beta, width) = (sample_fields(1, rng)[0], 1usize << base.model_column_bits);
        let leaf_end = base.leaf_arrays.values.end << (base.leaf_bits + base.tree_bits);
        let slot_start = base.slot_arrays.masks.start << (base.slot_bits + base.tree_bits);
        let end = base.count_model_digits();
        let addresses =
            [0, leaf_end - 1, leaf_end, slot_start, end - 1, end, rng.random_range(0..end)];
        let addresses =
            addresses.into_iter().filter(|&address| address < base.count_model_rows() * width);
        let addresses = Vec::from_iter(addresses);
        let statement = Statement {
            context: CONTEXT,
            shape: ModelShape::Forest(shape.clone()),
            commitment: [0; 32],
            score: Default::default(),
        };
        let mut expected = BTreeMap::new();
        for (benchmark, version) in
            benchmarks.iter().flat_map(|case| [(case, ProofVersion::V2), (case, ProofVersion::V3)])
        {
            // The labels enter only through this sum, so a random one stands for any labels.
            let sums = &StatedLabelSum(sample_fields(1, rng)[0]);
            let layout = &ForestLayout::new(&shape, benchmark.get_row_count())
                .select_format(ProofFormat::new(version));
            challenges.tau = sample_fields(layout.benchmark_bits, rng);
            shared_challenges.tau.clone_from(&challenges.tau);
            let instance = &Instance { benchmark, statement: &statement, layout };
            let forms = match version {
                ProofVersion::V3 => shared_challenges.build_digit_forms(instance, beta),
                _ => DigitForms::new(instance, &challenges, beta),
            };
            let column_count = 1 << layout.get_column_bits();
            let compute_weight = |entry: usize| {
                let bits =
                    (0..layout.get_variable_count()).map(|k| Field::from((entry >> k & 1) as u64));
                forms.evaluate_weights(layout, sums, &Vec::from_iter(bits))
            };
            let weights =
                addresses.iter().map(|a| compute_weight(a / width * column_count + a % width));
            let actual = Vec::from_iter(weights);
            for (address, weight) in addresses.iter().zip(&actual) {
                let is_used = *address < leaf_end || (slot_start..end).contains(address);
                assert_eq!(*weight != ZERO, is_used, "{shape:?}, address {address}");
            }
            if column_count > width {
                assert_eq!(
                    compute_weight(rng.random_range(width..column_count)),
                    ZERO,
                    "{shape:?}"
                );
            }
            assert_eq!(expected.entry(version).or_insert(actual.clone()), &actual, "{shape:?}");
        }
    }
}

fn measure_cpu_time(run: impl FnOnce()) -> Duration {
    let start_time = clock_gettime(ClockId::ThreadCPUTime);
    run();
    (clock_gettime(ClockId::ThreadCPUTime) - start_time).try_into().unwrap()
}

/// Computing the sums from the cells would make the wide benchmark about 50 times as expensive.
#[test]
fn the_cost_of_a_network_on_dalek_does_not_grow_with_the_cells() {
    let rng = &mut StdRng::seed_from_u64(3);
    let [narrow_time, wide_time] = [8, 512].map(|feature_count| {
        let kind = ColumnKind::Numeric { knot_count: 1024, has_fractions: true };
        let columns = (0..feature_count).map(|index| build_column(index, kind, 7.3, 0.37));
        let benchmark = Arc::new(build_benchmark(columns.collect(), 16_000, 0, rng));
        let options = InputOptions::from_bits(7);
        let shape = Architecture::for_schema(benchmark.get_schema(), &[], options).unwrap().into();
        let (statement, proof, _) =
            build_well_formed_proof(&benchmark, &shape, ProofVersion::V2, rng);
        let (verifier, expected) = (Verifier::new(benchmark), Err(VerifyError::EquationFailed));
        let verify = || assert_eq!(verifier.verify_with_dalek(&statement, &proof), expected);
        (0..3).map(|_| measure_cpu_time(verify)).min().unwrap()
    });
    assert!(wide_time < 5 * narrow_time, "{wide_time:?} against {narrow_time:?}");
}
