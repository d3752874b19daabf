//! The time, memory and length of a proof, before it is made.
//!
//! The time is a sum of operation counts, each priced in two basic operations that this process times on
//! its machine. One formula takes the counts of a model on a benchmark, for an estimate, or the largest
//! counts of a public shape, for a bound. `journal/production-models.md` has the fit and its errors.

mod forest;
mod forest_work;
mod network;
mod speed;

use std::time::Duration;

use zkpot_model::{Benchmark, ForestShape, Model, ModelShape, ProofVersion};

use self::forest_work::ForestWork;
use self::speed::MachineSpeed;
use crate::benchmark_table::TableLayout;
use crate::forest::layout::ForestLayout;
use crate::format::ProofFormat;
use crate::layout::Layout;
use crate::matrix::MatrixLayout;
use crate::sizes::get_proof_length;

/// The bound on the time is this many times the estimate for the costliest model.
const TIME_MARGIN: f64 = 1.5;
/// A forest's bound also has this much for a new process, which dominates the smallest proofs.
const START_MARGIN: Duration = Duration::from_millis(150);
/// The bound for a forest in version 2 is about this many times an ordinary forest's time.
const VERSION_2_BOUND_RATIO: u32 = 6;
/// A generator, which the process keeps.
const BYTES_PER_GENERATOR: usize = 120;
/// A generator's entries of the opening's vectors and terms.
const BYTES_PER_COLUMN: usize = 200;
/// A row of the benchmark's table as a point, with its weight and its terms in the opening.
const BYTES_PER_TABLE_ROW: usize = 240;

/// The resources of one proof. They exclude the benchmark and its table, which all proofs share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProofEstimate {
    /// The CPU time on this machine. For a forest it depends on the secret trees.
    pub cpu_time: Duration,
    /// The result of [`bound_proving_time`], which depends on no secret.
    pub max_cpu_time: Duration,
    /// The peak of the prover's allocations, on the current rayon pool.
    pub memory_bytes: u64,
    /// The exact length of the proof.
    pub proof_bytes: usize,
}

/// A count of operations, and how many of each basic operation of [`MachineSpeed`] one takes.
type Term = (f64, [f64; 2]);

/// Returns the resources of a proof of `model` on `benchmark`, whose schema must be the model's. It runs
/// a forest on a sample of the rows, and the first call in a process times the machine for about 30 ms.
pub fn estimate_proof(
    model: &Model,
    benchmark: &Benchmark,
    version: ProofVersion,
) -> ProofEstimate {
    let (shape, row_count) = (model.get_shape(), benchmark.get_row_count());
    let (format, max_cpu_time) =
        (ProofFormat::new(version), bound_proving_time(&shape, row_count, version));
    let count_opening_bytes = |layout: &dyn MatrixLayout, table: TableLayout| {
        let table_row_count =
            if format.has_table { table.count_rows().next_power_of_two() } else { 0 };
        (BYTES_PER_COLUMN << layout.get_column_bits()) + BYTES_PER_TABLE_ROW * table_row_count
    };
    let (cpu_time, memory_bytes) = match model {
        Model::Network(network) => {
            let layout = Layout::new(network.get_architecture(), row_count).select_format(format);
            let bytes = network::estimate_memory(&layout, network.get_architecture(), format)
                + count_opening_bytes(&layout, layout.get_table_layout());
            (max_cpu_time.div_f64(TIME_MARGIN), bytes + (BYTES_PER_GENERATOR << layout.column_bits))
        }
        Model::Forest(forest) => {
            let layout = ForestLayout::new(forest.get_shape(), row_count).select_format(format);
            let work = ForestWork::measure(&layout, forest, benchmark);
            let cpu_time = match format.has_table {
                true => MachineSpeed::get().sum_time(&forest::list_terms(&layout, &work)),
                false => max_cpu_time / VERSION_2_BOUND_RATIO,
            };
            let opening_bytes = count_opening_bytes(&layout, layout.get_table_layout());
            let bytes = forest::estimate_memory(&layout, &work, opening_bytes);
            (cpu_time, bytes + (BYTES_PER_GENERATOR << layout.get_column_bits()))
        }
    };
    let proof_bytes = get_proof_length(&shape, row_count, version);
    ProofEstimate { cpu_time, max_cpu_time, memory_bytes: memory_bytes as u64, proof_bytes }
}

/// Returns a bound on the CPU time of a proof of `version` on `row_count` rows, for every model of
/// `shape`. It depends on no secret, so delaying a submission until then hides a forest's real size.
///
/// That of a forest in version 2 is for a processor without AVX-512, and the others are for this machine.
pub fn bound_proving_time(shape: &ModelShape, row_count: usize, version: ProofVersion) -> Duration {
    let format = ProofFormat::new(version);
    let bound_time = |terms: Vec<Term>| MachineSpeed::get().sum_time(&terms).mul_f64(TIME_MARGIN);
    match shape {
        ModelShape::Network(architecture) => bound_time(network::list_terms(
            &Layout::new(architecture, row_count).select_format(format),
        )),
        ModelShape::Forest(shape) if format.has_table => {
            let layout = ForestLayout::new(shape, row_count).select_format(format);
            START_MARGIN + bound_time(forest::list_terms(&layout, &ForestWork::bound(&layout)))
        }
        ModelShape::Forest(shape) => bound_version_2_time(shape, row_count),
    }
}

fn bound_version_2_time(shape: &ForestShape, row_count: usize) -> Duration {
    let level_count = shape.get_tree_count() * shape.get_depth();
    let row_nanoseconds =
        2_000 * shape.get_feature_count() + level_count * (100 + 8 * shape.get_depth());
    let model_nanoseconds =
        24_000 * level_count * shape.get_leaf_count().max(shape.get_slot_count());
    Duration::from_millis(500)
        + Duration::from_nanos((row_count * row_nanoseconds + model_nanoseconds) as u64)
}

/// Returns the nanoseconds of the two basic operations, and the operation counts of a proof of version 3.
#[cfg(feature = "test-support")]
pub fn list_operation_counts(model: &Model, benchmark: &Benchmark) -> ([f64; 2], Vec<f64>) {
    let (row_count, format) = (benchmark.get_row_count(), ProofFormat::new(ProofVersion::V3));
    let terms = match model {
        Model::Network(network) => network::list_terms(
            &Layout::new(network.get_architecture(), row_count).select_format(format),
        ),
        Model::Forest(forest) => {
            let layout = ForestLayout::new(forest.get_shape(), row_count).select_format(format);
            forest::list_terms(&layout, &ForestWork::measure(&layout, forest, benchmark))
        }
    };
    (MachineSpeed::get().0, terms.into_iter().map(|term| term.0).collect())
}
