//! `zkpot-bench proof`.

use std::fmt;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Context;
use clap::Args;
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use zkpot_files::FileFormat;
use zkpot_model::{Benchmark, PrivateModel};
use zkpot_output::Output;
use zkpot_proof::{PREFERRED_BATCH_SIZE, ProofContext, ProofVersion, Prover, Statement, Verifier};
use zkpot_train::{ForestSize, ModelFile, SyntheticPopulation, parse_hidden_widths};

use crate::model_kind::ModelKind;
use crate::population::Population;
use crate::sampling::ProcessReader;
use crate::statistics::{Percentiles, format_value};

const VERIFICATION_COUNT: usize = 9;

#[derive(Args)]
pub struct Arguments {
    /// The benchmark's row count.
    #[arg(long, value_name = "N", default_value_t = 50_000)]
    rows: usize,
    /// The benchmark's feature count.
    #[arg(long, value_name = "N", default_value_t = 30)]
    features: usize,
    /// The hidden layer widths, such as 32,16; `none` is logistic regression.
    #[arg(long, value_name = "WIDTHS", default_value = "16")]
    hidden: String,
    /// Train this many trees instead of a network.
    #[arg(long, value_name = "N", conflicts_with = "hidden")]
    trees: Option<usize>,
    /// The most leaves in a tree.
    #[arg(long, value_name = "N", requires = "trees", default_value_t = ForestSize::DEFAULT_LEAF_COUNT)]
    leaves: usize,
    /// The most splits on a path of a tree.
    #[arg(long, value_name = "N", requires = "trees", default_value_t = ForestSize::DEFAULT_DEPTH)]
    depth: usize,
    /// Prove this unencrypted model file instead of generated models.
    #[arg(long, value_name = "FILE", requires = "benchmark", conflicts_with_all = ["rows", "features", "hidden", "trees", "seed"])]
    model: Option<PathBuf>,
    /// The benchmark of --model.
    #[arg(long, value_name = "FILE", requires = "model")]
    benchmark: Option<PathBuf>,
    /// The prover's threads [default: all cores]. The verifier uses one.
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// The timed proofs after the first one, each of another bank's model.
    #[arg(long, value_name = "N", default_value = "3")]
    repeats: NonZeroU32,
    /// Decides the rows and the models.
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
}

/// Times are medians. The first proof of a process also derives the generators.
#[derive(Serialize)]
struct Report {
    prove_cpu_seconds: f64,
    prove_wall_seconds: f64,
    first_prove_cpu_seconds: f64,
    first_prove_wall_seconds: f64,
    verify_ms: f64,
    /// Per proof, in a batch of 32 different proofs.
    batch_verify_ms: f64,
    proof_bytes: usize,
    peak_rss_mib: Option<f64>,
}

impl Arguments {
    /// Returns the benchmark, and a model for the first proof and for each repeat.
    fn prepare_inputs(&self) -> anyhow::Result<(Benchmark, Vec<PrivateModel>)> {
        let bank_ids = 0..=self.repeats.get();
        if let (Some(model), Some(benchmark)) = (&self.model, &self.benchmark) {
            let model = ModelFile::read_file(model)?.into_private_model();
            return Ok((
                Benchmark::read_file(benchmark)?,
                bank_ids.map(|_| model.clone()).collect(),
            ));
        }
        let kind = match (self.trees, self.hidden.trim()) {
            (Some(tree_count), _) => ModelKind::Forest(ForestSize {
                tree_count,
                leaf_count: self.leaves,
                depth: self.depth,
            }),
            (None, "0" | "none") => ModelKind::Network(Vec::new()),
            (None, text) => ModelKind::Network(
                parse_hidden_widths(text)
                    .with_context(|| {
                        format!("--hidden is {text:?}, expected widths such as 32,16")
                    })?
                    .into(),
            ),
        };
        let population = SyntheticPopulation::new(self.seed, self.features)?;
        let population = Population::Synthetic { population, row_count: self.rows };
        let models =
            bank_ids.map(|id| Ok(population.train_model(id, &kind, 0)?.into_private_model()));
        Ok((population.create_public_benchmark()?, models.collect::<anyhow::Result<_>>()?))
    }

    pub fn run(self, output: Output) -> anyhow::Result<bool> {
        let thread_count = self.threads.map_or(0, NonZeroUsize::get);
        rayon::ThreadPoolBuilder::new().num_threads(thread_count).build_global()?;
        let (benchmark, models) = self.prepare_inputs()?;
        let benchmark = Arc::new(benchmark);
        let (prover, verifier) =
            (Prover::new(Arc::clone(&benchmark)), Verifier::with_all_tables(benchmark));

        let (mut cpu_seconds, mut wall_seconds, mut verify_ms) =
            (Vec::new(), Vec::new(), Vec::new());
        let mut proofs = Vec::new();
        for (bank_id, model) in (0..).zip(&models) {
            let (start_time, start_cpu_seconds) = (Instant::now(), get_cpu_seconds());
            let (statement, proof) = prover.prove(&build_context(bank_id), model)?;
            wall_seconds.push(start_time.elapsed().as_secs_f64());
            cpu_seconds.push(get_cpu_seconds() - start_cpu_seconds);
            for _ in 0..VERIFICATION_COUNT {
                let start_time = Instant::now();
                verifier.verify(&statement, &proof).context("an honest proof is invalid")?;
                verify_ms.push(start_time.elapsed().as_secs_f64() * 1000.0);
            }
            proofs.push((statement, proof));
        }
        let peak_rss_mib = ProcessReader::new(std::process::id()).read_peak_rss_mib();
        // The remaining proofs are not timed, so they use all cores.
        let pool = rayon::ThreadPoolBuilder::new().build()?;
        for (bank_id, model) in
            (0..).zip(models.iter().cycle()).take(PREFERRED_BATCH_SIZE).skip(proofs.len())
        {
            proofs.push(pool.install(|| prover.prove(&build_context(bank_id), model))?);
        }
        let batch_verify_ms = time_batches(&verifier, &proofs[..PREFERRED_BATCH_SIZE])?;
        let compute_median = |values: &[f64]| {
            Percentiles::from_iter(values.iter().copied()).p50.expect("there is a repeat")
        };
        output.print_report(&Report {
            prove_cpu_seconds: compute_median(&cpu_seconds[1..]),
            prove_wall_seconds: compute_median(&wall_seconds[1..]),
            first_prove_cpu_seconds: cpu_seconds[0],
            first_prove_wall_seconds: wall_seconds[0],
            verify_ms: compute_median(&verify_ms),
            batch_verify_ms: compute_median(&batch_verify_ms),
            proof_bytes: proofs[0].1.len(),
            peak_rss_mib,
        })?;
        Ok(true)
    }
}

fn build_context(bank_id: u32) -> ProofContext {
    ProofContext {
        chain_id: [1; 32],
        round: 1,
        bank_id,
        bank_key: [2; 32],
        proof_version: ProofVersion::V3,
    }
}

/// Verifies `proofs` as one batch, repeatedly. Returns each run's milliseconds per proof.
fn time_batches(verifier: &Verifier, proofs: &[(Statement, Vec<u8>)]) -> anyhow::Result<Vec<f64>> {
    let batch: Vec<_> = proofs.iter().map(|(statement, proof)| (statement, &proof[..])).collect();
    let time_batch = |_| {
        let start_time = Instant::now();
        for result in verifier.verify_batch(&batch) {
            result.context("an honest proof is invalid")?;
        }
        Ok(start_time.elapsed().as_secs_f64() * 1000.0 / batch.len() as f64)
    };
    (0..VERIFICATION_COUNT).map(time_batch).collect()
}

fn get_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "prove_cpu_seconds         {:.3}", self.prove_cpu_seconds)?;
        writeln!(formatter, "prove_wall_seconds        {:.3}", self.prove_wall_seconds)?;
        writeln!(formatter, "first_prove_cpu_seconds   {:.3}", self.first_prove_cpu_seconds)?;
        writeln!(formatter, "first_prove_wall_seconds  {:.3}", self.first_prove_wall_seconds)?;
        writeln!(formatter, "verify_ms                 {:.2}", self.verify_ms)?;
        writeln!(formatter, "batch_verify_ms           {:.2}", self.batch_verify_ms)?;
        writeln!(formatter, "proof_bytes               {}", self.proof_bytes)?;
        writeln!(formatter, "peak_rss_mib              {}", format_value(self.peak_rss_mib))
    }
}
