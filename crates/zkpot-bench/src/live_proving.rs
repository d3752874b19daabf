//! Proofs that banks make during the run.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::{Arc, LazyLock};

use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::Semaphore;
use zkpot_model::PrivateModel;
use zkpot_proof::{BenchmarkTable, ProofContext, Prover, TableKind};

use crate::proof_cache::ProvenStatement;
use crate::scenario::Scenario;
use crate::schedule::ProofSpec;

/// The provers yield to the clients and the simulated links of the same process.
const NICENESS: i32 = 19;

static POOL: LazyLock<(ThreadPool, Semaphore)> = LazyLock::new(|| {
    let lower_priority = |_| {
        // Only on Linux does this apply to the calling thread alone. A failure leaves the priority.
        if cfg!(target_os = "linux") {
            let _ = rustix::process::nice(NICENESS);
        }
    };
    let pool = ThreadPoolBuilder::new().start_handler(lower_priority).build();
    let pool = pool.expect("a thread can be spawned");
    // The limit of one proof for each thread bounds the memory.
    let permits = Semaphore::new(pool.current_num_threads());
    (pool, permits)
});

/// The inputs of one proof.
pub struct ProvingJob {
    prover: Prover,
    context: ProofContext,
    model: PrivateModel,
}

/// The provers of the jobs so far, by benchmark and kind of table.
#[derive(Default)]
pub struct Provers(BTreeMap<([u8; 32], String), Prover>);

impl Provers {
    /// Does all that a bank does before its round: it trains, and obtains the benchmark's table.
    pub fn prepare_job(
        &mut self,
        scenario: &Scenario,
        spec: ProofSpec,
    ) -> anyhow::Result<ProvingJob> {
        let (benchmark, model) = (
            scenario.get_benchmark(spec.round),
            scenario.train_model(spec.bank, spec.model_variant)?,
        );
        let kind = TableKind::from_shape(&model.model.get_shape());
        let prover = match self.0.entry((benchmark.get_digest(), kind.to_string())) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let prover = Prover::new(Arc::clone(benchmark));
                // A bank downloads a holdout and its table during the run.
                if !benchmark.is_salted() {
                    prover.insert_table(Arc::new(BenchmarkTable::compute(benchmark, kind)?))?;
                }
                entry.insert(prover)
            }
        };
        let key = scenario.get_bank_key(spec.bank, spec.key_generation);
        let context = scenario.build_proof_context(spec.bank, &key, spec.round);
        Ok(ProvingJob { prover: prover.clone(), context, model })
    }
}

impl ProvingJob {
    pub fn set_prover(&mut self, prover: Prover) {
        self.prover = prover;
    }

    pub async fn prove(self) -> anyhow::Result<ProvenStatement> {
        let (pool, permits) = &*POOL;
        let _permit = permits.acquire().await?;
        let prove = move || pool.install(|| self.prover.prove(&self.context, &self.model));
        let (statement, proof) = tokio::task::spawn_blocking(prove).await??;
        Ok(ProvenStatement { statement, proof: proof.into() })
    }
}
