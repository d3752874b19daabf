//! The prover's steps, one at a time, on a table that need not satisfy the constraints.

use std::ops::Range;

use zkpot_model::Benchmark;

use super::CONTEXT;
use super::forgery::Forgery;
use crate::VerifyError;
use crate::constraints::Constraints;
use crate::field::{Field, ZERO, compute_inner_product, iter_powers};
use crate::format::ProofFormat;
use crate::layout::Layout;
use crate::prover::channel::{Channel, ProofWriter};
use crate::prover::draw_constraints;
use crate::prover::field_table::FieldTable;
use crate::prover::lane_rounds::{BoundLanes, run_lane_rounds};
use crate::prover::opening::{InnerProduct, derive_claim, merge_openings, prove_opening};
use crate::prover::plane_rounds::run_plane_rounds;
use crate::prover::sample_rounds::{BoundSamples, run_sample_rounds};
use crate::prover::table::DigitTable;
use crate::statement::{Instance, Statement, hash_model_rows};
use crate::verifier::soundness::support::{
    compute_residual, create_writer, predict_combiners, verify_on_both_backends,
};
use crate::verifier::sumcheck::OpeningClaim;

pub(super) const FORMAT: ProofFormat = ProofFormat::new(CONTEXT.proof_version);
pub(super) const HINT_LENGTH: usize = FORMAT.get_hint_length();
pub(super) const REJECTED: Result<(), VerifyError> = Err(VerifyError::EquationFailed);

/// Where the elements that are no points lie in a proof.
pub(super) struct ScalarIndexes {
    /// The feature sums, or `xtotal`.
    pub sums: Range<usize>,
    pub masked_factors: Range<usize>,
    /// `xterms` and `ysum`.
    pub stated_values: Range<usize>,
    /// `f1` and `f2`.
    pub responses: Range<usize>,
}

impl ScalarIndexes {
    pub fn new(layout: &Layout) -> Self {
        let (mut end, stated_count) = (0, usize::from(FORMAT.has_table));
        let mut take_after = |gap: usize, length: usize| {
            end += gap + length;
            end - length..end
        };
        let gate_count: usize = layout.layers[1..].iter().map(|l| l.get_input_group_count()).sum();
        let late_hint_length = stated_count * HINT_LENGTH;
        Self {
            sums: take_after(layout.count_rows(), layout.count_feature_sums(FORMAT) + stated_count),
            masked_factors: take_after(layout.get_variable_count() + 3, 3 * gate_count + 1),
            stated_values: take_after(0, 2 * stated_count),
            responses: take_after(
                FORMAT.count_opening_elements(layout.column_bits) - 2 - late_hint_length,
                2,
            ),
        }
    }

    pub fn contains_index(&self, index: usize) -> bool {
        let ranges = [&self.sums, &self.masked_factors, &self.stated_values, &self.responses];
        ranges.iter().any(|range| range.contains(&index))
    }
}

/// A channel that may also change the prover's state between the phases of the sumcheck.
pub(super) trait Strategy: Channel {
    fn edit_lanes(&mut self, _lanes: &mut BoundLanes) {}
    fn edit_samples(&mut self, _samples: &mut BoundSamples) {}
}

impl Strategy for ProofWriter {}

/// A prover that has committed to the table of `forgery`.
pub(super) struct CheatingProver<'a> {
    pub forgery: &'a Forgery,
    pub statement: Statement,
    pub constraints: Constraints,
    row_blindings: Vec<Field>,
}

/// The verifier's claim after the sumcheck.
pub(super) struct Opening {
    pub claim: OpeningClaim,
    lambda: Field,
    /// Only in version 3.
    kappa: Field,
}

impl Opening {
    /// Returns the residual of a proof in which recorded expression `number` is `value`, and all
    /// others are zero.
    pub fn weigh_expression(&self, number: usize, value: Field) -> Field {
        iter_powers(self.lambda).nth(number).unwrap() * value
    }

    /// Returns the residual of a proof whose `xtotal`, `xterms` and `ysum` exceed the true values by
    /// `errors`, and whose recorded expressions are zero.
    pub fn weigh_stated_errors(&self, errors: &[Field; 3]) -> Field {
        -iter_powers(self.kappa)
            .skip(1)
            .zip(errors)
            .map(|(power, error)| power * error)
            .sum::<Field>()
    }
}

impl<'a> CheatingProver<'a> {
    /// Sends the rows, under a statement whose commitment is that of the table's model planes.
    pub fn commit_table(forgery: &'a Forgery) -> (Self, ProofWriter) {
        Self::commit_table_with(forgery, |_| {})
    }

    pub fn commit_table_with(
        forgery: &'a Forgery,
        edit_statement: impl FnOnce(&mut Statement),
    ) -> (Self, ProofWriter) {
        Self::commit_table_and_draw(forgery, edit_statement, |instance, writer| {
            draw_constraints(instance, writer)
        })
    }

    /// Also replaces the steps from the rows to `alpha`.
    pub fn commit_table_and_draw(
        forgery: &'a Forgery,
        edit_statement: impl FnOnce(&mut Statement),
        draw_constraints: impl FnOnce(&Instance, &mut ProofWriter) -> Constraints,
    ) -> (Self, ProofWriter) {
        let Forgery { benchmark, model, model_blindings, layout, table, score } = forgery;
        let mut row_blindings = model_blindings.clone();
        row_blindings.resize(layout.count_rows(), Field::from(7));
        let rows = table.commit_rows(layout, &row_blindings);
        let architecture = model.model.expect_network().get_architecture().clone();
        let commitment = hash_model_rows(
            CONTEXT.bank_id,
            &architecture,
            &benchmark.get_schema().get_digest(),
            &rows[..layout.model_plane_count],
        );
        let mut statement =
            Statement { context: CONTEXT, shape: architecture.into(), commitment, score: *score };
        edit_statement(&mut statement);
        let instance = Instance { benchmark, statement: &statement, layout };
        let mut writer = create_writer(&instance, 1);
        writer.send_points(&rows);
        let constraints = draw_constraints(&instance, &mut writer);
        (Self { forgery, statement, constraints, row_blindings }, writer)
    }

    pub fn get_instance(&self) -> Instance<'_> {
        let Forgery { benchmark, layout, .. } = self.forgery;
        Instance { benchmark, statement: &self.statement, layout }
    }

    /// Sends all messages from the first round to the masked factors.
    pub fn run_sumcheck(&self, table: &FieldTable, strategy: &mut impl Strategy) {
        self.run_sumcheck_on(&self.forgery.benchmark, table, strategy);
    }

    /// Likewise with the labels of `benchmark`.
    pub fn run_sumcheck_on(
        &self,
        benchmark: &Benchmark,
        table: &FieldTable,
        strategy: &mut impl Strategy,
    ) {
        let instance = Instance { benchmark, ..self.get_instance() };
        // The honest steps skip padding rows, which they know to be zero.
        let layout = &self.forgery.layout;
        let padded_layout = Layout { sample_count: layout.sample_count + 1, ..layout.clone() };
        let padded = Instance { layout: &padded_layout, ..instance };
        let mut lanes = run_lane_rounds(&padded, &self.constraints, table, strategy);
        strategy.edit_lanes(&mut lanes);
        let mut samples = run_sample_rounds(&padded, &self.constraints, lanes, strategy);
        strategy.edit_samples(&mut samples);
        run_plane_rounds(&instance, &self.constraints, samples, strategy);
    }

    /// Draws `lambda` and `rho`.
    pub fn derive_opening(&self, writer: &mut ProofWriter) -> Opening {
        let [lambda, kappa] = predict_combiners(writer);
        Opening { claim: derive_claim(&self.get_instance(), writer), lambda, kappa }
    }

    /// Runs the honest sumcheck on the committed table.
    pub fn reduce_to_opening(&self, writer: &mut ProofWriter) -> Opening {
        self.run_sumcheck(&self.forgery.table, writer);
        self.derive_opening(writer)
    }

    /// Returns `<u, Eq> + <M', A> - Y`, which is zero if the claim is true of `table` and of the
    /// hidden messages in `writer`.
    pub fn compute_residual(
        &self,
        Opening { claim, .. }: &Opening,
        table: &FieldTable,
        writer: &ProofWriter,
    ) -> Field {
        compute_residual(&self.get_instance(), claim, table, writer)
    }

    /// Sends `T1` and `T2` of version 1 or 2.
    pub fn merge_openings(&self, opening: &Opening, channel: &mut dyn Channel) -> InnerProduct {
        let weights = &opening.claim.row_weights;
        let row = self.forgery.table.combine_rows(&self.forgery.layout, weights);
        let row_blinding = compute_inner_product(&self.row_blindings, weights);
        merge_openings(&opening.claim, row, row_blinding, channel)
    }

    /// Sends the rest of the proof, and returns the verifier's result.
    pub fn submit_proof(
        &self,
        opening: &Opening,
        channel: &mut dyn Channel,
    ) -> Result<(), VerifyError> {
        self.send_opening(opening, &self.forgery.benchmark, channel);
        self.verify_proof(&channel.get_writer().bytes)
    }

    /// Sends the rest of the proof. In version 3, `v1` and `v2` are those of `benchmark`.
    pub fn send_opening(
        &self,
        opening: &Opening,
        benchmark: &Benchmark,
        channel: &mut dyn Channel,
    ) {
        let instance = Instance { benchmark, ..self.get_instance() };
        prove_opening(&instance, &opening.claim, &self.forgery.table, &self.row_blindings, channel);
    }

    /// Asserts that both backends return the same result.
    pub fn verify_proof(&self, proof: &[u8]) -> Result<(), VerifyError> {
        verify_on_both_backends(&self.forgery.benchmark, &self.statement, proof)
    }

    /// Returns `g(0) + g(1) - target` for the first round's polynomial `g`.
    pub fn compute_sum_error(&self, coefficients: &[Field]) -> Field {
        coefficients[0] + coefficients.iter().sum::<Field>() - self.constraints.target
    }
}

/// Proves `forgery` with the honest steps, and returns the verifier's result.
///
/// Asserts that the proof satisfies every recorded equation but the first, which compares the sum
/// of the constraints with the target. So the verifier can reject it for no other reason.
pub(super) fn submit_table(forgery: &Forgery) -> Result<(), VerifyError> {
    let (prover, mut writer) = CheatingProver::commit_table(forgery);
    let opening = prover.reduce_to_opening(&mut writer);
    let sum_error = prover.compute_sum_error(&writer.openings[0].values);
    let residual = prover.compute_residual(&opening, &forgery.table, &writer);
    assert_eq!(residual - opening.weigh_expression(1, sum_error), ZERO, "later equations");
    prover.submit_proof(&opening, &mut writer)
}
