//! The prover. It is not constant-time.
//!
//! [`prove_table`] lists the steps. They read the witness through [`DigitTable`] and send messages
//! through [`Channel`], so a test can replace either one to build a cheating prover.

pub(crate) mod cancellation;
pub(crate) mod channel;
#[cfg(test)]
pub(crate) mod field_table;
pub(crate) mod generators;
pub(crate) mod lane_rounds;
pub(crate) mod opening;
pub(crate) mod plane_rounds;
pub(crate) mod polynomial;
mod range_rounds;
pub(crate) mod sample_rounds;
pub(crate) mod table;
pub(crate) mod witness;

use std::sync::Arc;

use curve25519_dalek::ristretto::CompressedRistretto;
use rand::SeedableRng;
use rand::rngs::{StdRng, SysRng};
use sha2::{Digest, Sha512};
use zeroize::Zeroizing;
use zkpot_model::{Benchmark, PrivateModel};

use self::channel::{Channel, ProofWriter};
use self::generators::{commit_digit_rows, load_generators};
use self::table::DigitTable;
use self::witness::Witness;
use crate::benchmark_sums::BenchmarkSums;
use crate::constraints::Constraints;
use crate::field::{Field, reduce_wide_bytes};
use crate::layout::Layout;
use crate::statement::{Instance, ProofContext, Statement, encode_value, hash_model_rows};

/// The fewest field multiplications for which a parallel task pays.
const MIN_TASK_LENGTH: usize = 1024;

/// A model that cannot be proved on the prover's benchmark.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ProveError {
    #[error("this release cannot prove a forest")]
    UnsupportedFamily,
    #[error("the model has {actual} features, but the benchmark has {expected}")]
    FeatureCount { expected: usize, actual: usize },
    #[error(
        "the model was quantized for feature schema {}, but the benchmark has schema {}",
        hex::encode(actual),
        hex::encode(expected)
    )]
    SchemaMismatch { expected: [u8; 32], actual: [u8; 32] },
}

/// Proves the scores of models on one benchmark.
///
/// Construction is free: all provers of a process share the generators, which are derived on
/// first use.
#[derive(Clone, Debug)]
pub struct Prover {
    benchmark: Arc<Benchmark>,
}

impl Prover {
    /// Creates a prover for `benchmark`.
    pub fn new(benchmark: Arc<Benchmark>) -> Self {
        Self { benchmark }
    }

    /// Returns the benchmark that models are scored on.
    pub fn get_benchmark(&self) -> &Arc<Benchmark> {
        &self.benchmark
    }

    /// Scores `model` and proves the score, on the current rayon pool.
    pub fn prove(
        &self,
        context: &ProofContext,
        model: &PrivateModel,
    ) -> Result<(Statement, Vec<u8>), ProveError> {
        self.check_model(model)?;
        // On a worker, a parallel step starts at once instead of waiting for another thread to wake.
        Ok(rayon::scope(|_| self.prove_checked_model(context, model)))
    }

    fn prove_checked_model(
        &self,
        context: &ProofContext,
        model: &PrivateModel,
    ) -> (Statement, Vec<u8>) {
        let architecture = model.model.expect_network().get_architecture();
        let layout = Layout::new(architecture, self.benchmark.get_row_count());
        let commit_to_model = || {
            // The model's commitment then finds its generators among these.
            load_generators(layout.get_column_count());
            compute_commitment(model, context.bank_id)
        };
        let (commitment, witness) = rayon::join(commit_to_model, || {
            Witness::new(&layout, model.model.expect_network(), &self.benchmark)
        });
        let statement = Statement {
            context: context.clone(),
            shape: architecture.clone().into(),
            commitment,
            score: witness.count_score(&layout, &self.benchmark),
        };
        let instance =
            Instance { benchmark: &self.benchmark, statement: &statement, layout: &layout };
        let model_blindings = derive_model_blindings(&layout, model, context.bank_id);
        // Two restorations of one process snapshot would draw the same masks from `rand::rng()`,
        // and two proofs with the same masks are not zero-knowledge.
        let rng = StdRng::try_from_rng(&mut SysRng);
        let rng = rng.expect("the operating system provides random bytes");
        let mut writer = ProofWriter::new(&instance, rng);
        prove_table(&instance, &witness, &model_blindings, &mut writer);
        (statement, writer.bytes)
    }

    fn check_model(&self, model: &PrivateModel) -> Result<(), ProveError> {
        if matches!(model.model, zkpot_model::Model::Forest(_)) {
            return Err(ProveError::UnsupportedFamily);
        }
        let expected = self.benchmark.get_feature_count();
        let actual = model.model.expect_network().get_architecture().get_feature_count();
        if actual != expected {
            return Err(ProveError::FeatureCount { expected, actual });
        }
        let (expected, actual) = (self.benchmark.get_schema().get_digest(), model.schema_digest);
        if actual != expected {
            return Err(ProveError::SchemaMismatch { expected, actual });
        }
        Ok(())
    }
}

/// Returns the commitment that every proof of `model` by `bank_id` states, on any benchmark.
pub fn compute_commitment(model: &PrivateModel, bank_id: u32) -> [u8; 32] {
    let architecture = model.model.expect_network().get_architecture();
    // The model's planes do not depend on the number of benchmark rows.
    let layout = Layout::new(architecture, 1);
    let planes = witness::encode_model(&layout, model.model.expect_network());
    let rows: Vec<&[u8]> = planes.iter().map(|plane| plane.as_flattened()).collect();
    let rows = commit_digit_rows(&rows, &derive_model_blindings(&layout, model, bank_id));
    hash_model_rows(bank_id, architecture, &model.schema_digest, &rows)
}

/// Returns the blinding factor of each model row.
///
/// Two different rows with one blinding factor would reveal their difference. The factors therefore
/// depend on the whole model, which makes it safe to use a seed twice.
pub(crate) fn derive_model_blindings(
    layout: &Layout,
    model: &PrivateModel,
    bank_id: u32,
) -> Vec<Field> {
    let encoding = Zeroizing::new(encode_value(&(bank_id, model)));
    let hasher = Sha512::new_with_prefix(b"zkpot/blinding/v1").chain_update(&*encoding);
    let derive_blinding = |row: u32| hasher.clone().chain_update(row.to_le_bytes()).finalize();
    (0..layout.model_plane_count as u32)
        .map(|row| reduce_wide_bytes(&derive_blinding(row).into()))
        .collect()
}

/// Sends a proof that `table` satisfies the constraints of `instance`, whether or not it does.
pub(crate) fn prove_table(
    instance: &Instance,
    table: &dyn DigitTable,
    model_blindings: &[Field],
    channel: &mut dyn Channel,
) {
    let layout = instance.layout;
    let mut row_blindings = model_blindings.to_vec();
    row_blindings.resize_with(layout.count_rows(), || channel.sample_mask());
    let rows: Vec<CompressedRistretto> = table.commit_rows(layout, &row_blindings);
    channel.send_points(&rows);

    let constraints = draw_constraints(instance, channel);
    let lanes = lane_rounds::run_lane_rounds(instance, &constraints, table, channel);
    let samples = sample_rounds::run_sample_rounds(instance, &constraints, lanes, channel);
    plane_rounds::run_plane_rounds(instance, &constraints, samples, channel);
    let claim = opening::derive_claim(instance, channel);
    opening::prove_opening(instance, &claim, table, &row_blindings, channel);
}

/// Draws `tau`, sends the feature sums if the proof has them, and draws `alpha`.
pub(crate) fn draw_constraints(instance: &Instance, channel: &mut dyn Channel) -> Constraints {
    let layout = instance.layout;
    let tau: Vec<_> = (0..layout.get_variable_count()).map(|_| channel.draw_challenge()).collect();
    let mut feature_sums = instance.benchmark.sum_features(layout.split_point(&tau).1);
    if instance.count_feature_sums() > 0 {
        feature_sums = channel.send_feature_sums(feature_sums);
    }
    Constraints::new(instance, tau, channel.draw_challenge(), &feature_sums)
}
