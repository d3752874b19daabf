//! A digit table that follows the definitions and accepts any field elements as entries. It is the
//! reference for the optimized [`Witness`], and the table of cheating provers.

use std::ops::Range;

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use rayon::prelude::*;
use zkpot_simd::{Backend, FieldVector};

use super::polynomial::{Polynomial, bind_variable, iter_pairs, sum_range_checks};
use super::table::{DigitTable, RangeRounds};
use super::witness::Witness;
use crate::constraints::{Gate, Lanes, add_scaled};
use crate::field::{Field, ZERO, iter_digit_weights, to_scalar};
use crate::generators::{BLINDING_GENERATOR, derive_column_generator};
use crate::layout::LANE_COUNT;
use crate::matrix::MatrixLayout;
use crate::multilinear::build_eq_table;

#[derive(Clone)]
pub(crate) struct FieldTable {
    /// Samples past the end of a plane are zero.
    pub planes: Vec<Vec<Lanes>>,
}

impl From<Witness> for FieldTable {
    fn from(witness: Witness) -> Self {
        let convert_plane = |plane: &Vec<[u8; LANE_COUNT]>| {
            plane.iter().map(|digits| digits.map(Field::from)).collect()
        };
        Self { planes: witness.planes.iter().map(convert_plane).collect() }
    }
}

impl FieldTable {
    fn list_rows(&self, layout: &dyn MatrixLayout) -> Vec<&[Field]> {
        let column_count = 1 << layout.get_column_bits();
        let get_row = |(plane, index): (usize, usize)| {
            self.planes[plane].as_flattened().chunks(column_count).nth(index).unwrap_or_default()
        };
        layout.list_rows().into_iter().map(get_row).collect()
    }
}

impl DigitTable for FieldTable {
    fn get_lanes(&self, plane: usize, sample: usize) -> Lanes {
        self.planes[plane][sample]
    }

    fn commit_rows(
        &self,
        layout: &dyn MatrixLayout,
        blindings: &[Field],
    ) -> Vec<CompressedRistretto> {
        let columns = (0..1usize << layout.get_column_bits()).into_par_iter();
        let generators: Vec<_> = columns.map(derive_column_generator).collect();
        let commit_row = |(row, &blinding): (&&[Field], &Field)| {
            let scalars = row.iter().copied().map(to_scalar);
            let sum = RistrettoPoint::vartime_multiscalar_mul(scalars, &generators[..row.len()]);
            (sum + *BLINDING_GENERATOR * to_scalar(blinding)).compress()
        };
        self.list_rows(layout).par_iter().zip(blindings).map(commit_row).collect()
    }

    fn sum_values(&self, planes: Range<usize>, weights: &[Field]) -> Lanes {
        let mut sums = Lanes::default();
        for (plane, digit_weight) in self.planes[planes].iter().zip(iter_digit_weights()) {
            for (digits, weight) in plane.iter().zip(weights) {
                add_scaled(&mut sums, digit_weight * weight, digits.iter().copied());
            }
        }
        sums
    }

    fn sum_lanes(&self, plane: usize, first_sample: usize, weights: &[Field]) -> Lanes {
        let mut sums = Lanes::default();
        for (digits, &weight) in self.planes[plane][first_sample..].iter().zip(weights) {
            add_scaled(&mut sums, weight, digits.iter().copied());
        }
        sums
    }

    fn sum_gate_products(&self, gate: &Gate, weights: &[Field]) -> Vec<Vec<Field>> {
        let sum_lane = |lane: usize| {
            let samples = self.planes[gate.sign_plane].iter().zip(weights);
            let weights: Vec<_> = samples.map(|(signs, weight)| signs[lane] * weight).collect();
            self.sum_values(gate.magnitude_planes.clone(), &weights).to_vec()
        };
        (0..LANE_COUNT).map(sum_lane).collect()
    }

    fn start_range_rounds(
        &self,
        layout: &dyn MatrixLayout,
        tau: &[Field],
    ) -> Box<dyn RangeRounds + '_> {
        let (_, _, tau_plane) = layout.split_point(tau);
        Box::new(DirectRangeRounds {
            table: self,
            tau_within_plane: tau[..tau.len() - tau_plane.len()].to_vec(),
            plane_weights: build_eq_table(tau_plane),
        })
    }

    fn combine_rows(&self, layout: &dyn MatrixLayout, row_weights: &[Field]) -> Vec<Field> {
        let mut sums = vec![ZERO; 1 << layout.get_column_bits()];
        for (row, &weight) in self.list_rows(layout).into_iter().zip(row_weights) {
            add_scaled(&mut sums, weight, row.iter().copied());
        }
        sums
    }
}

struct DirectRangeRounds<'a> {
    table: &'a FieldTable,
    tau_within_plane: Vec<Field>,
    plane_weights: Vec<Field>,
}

fn bind_plane(plane: &[Lanes], point: &[Field]) -> Vec<Field> {
    let entries = plane.as_flattened().to_vec();
    point.iter().fold(entries, |entries, &challenge| bind_variable(&entries, challenge))
}

impl RangeRounds for DirectRangeRounds<'_> {
    fn compute_round(&self, point: &[Field]) -> Polynomial {
        let weights = build_eq_table(&self.tau_within_plane[point.len() + 1..]);
        let sum_plane = |(plane, &plane_weight): (&Vec<Lanes>, &Field)| {
            sum_range_checks(iter_pairs(&bind_plane(plane, point)), &weights) * plane_weight
        };
        self.table.planes.par_iter().zip(&self.plane_weights).map(sum_plane).sum()
    }

    fn bind_lanes(&self, lane_point: &[Field]) -> Vec<FieldVector> {
        let planes = self.table.planes.iter().map(|plane| bind_plane(plane, lane_point));
        planes.map(|values| FieldVector::from_fields(Backend::select(), &values)).collect()
    }
}

mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::layout::Layout;
    use crate::prover::channel::ProofWriter;
    use crate::prover::{compute_commitment, derive_model_blindings, prove_table};
    use crate::statement::{Instance, ProofContext, Statement};
    use crate::testing::{ValueDistribution, generate_benchmark, generate_model};

    #[test]
    fn witness_and_field_table_give_identical_proofs() {
        let shapes: [(usize, usize, &[usize]); 4] =
            [(1, 1, &[]), (1301, 30, &[16]), (259, 17, &[20, 3]), (70, 128, &[5, 33, 2])];
        for (row_count, feature_count, hidden_widths) in shapes {
            for distribution in [ValueDistribution::Uniform, ValueDistribution::Maximum] {
                let benchmark = generate_benchmark(row_count, feature_count, distribution, 1);
                let model = generate_model(benchmark.get_schema(), hidden_widths, distribution, 2);
                let architecture = model.model.expect_network().get_architecture().clone();
                let layout = Layout::new(&architecture, row_count);
                let witness = Witness::new(&layout, model.model.expect_network(), &benchmark);
                let statement = Statement {
                    context: ProofContext {
                        chain_id: [1; 32],
                        round: 2,
                        bank_id: 3,
                        bank_key: [4; 32],
                        proof_version: crate::ProofVersion::V1,
                    },
                    shape: architecture.into(),
                    commitment: compute_commitment(&model, 3),
                    score: witness.count_score(&layout, &benchmark),
                };
                let instance =
                    Instance { benchmark: &benchmark, statement: &statement, layout: &layout };
                let create_proof = |table: &dyn DigitTable| {
                    let mut writer = ProofWriter::new(&instance, StdRng::seed_from_u64(5));
                    let blindings = derive_model_blindings(layout.model_plane_count, &model, 3);
                    prove_table(&instance, table, &blindings, &mut writer);
                    writer.bytes
                };
                assert!(
                    create_proof(&witness) == create_proof(&FieldTable::from(witness)),
                    "{} on {row_count} rows with {distribution:?} values",
                    statement.get_architecture()
                );
            }
        }
    }
}
