//! Real proofs, made before the clock starts and kept between runs.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use indicatif::{ProgressBar, ProgressStyle};
use sha2::{Digest, Sha256};
use zkpot_files::{FileFormat, IfExists};
use zkpot_proof::{MAX_PROOF_LENGTH, Prover, Statement, Verifier, get_proof_length};

use crate::scenario::Scenario;
use crate::schedule::ProofSpec;

/// A valid proof with its statement.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct ProvenStatement {
    pub statement: Statement,
    pub proof: Bytes,
}

impl FileFormat for ProvenStatement {
    const NAME: &'static str = "cached proof";
    const MAGIC: [u8; 8] = *b"ZKPOTPRF";
    const MAX_LENGTH: u64 = 2 * MAX_PROOF_LENGTH as u64;
}

/// Returns the proofs of `specs`, from `cache_directory` or newly made on all cores.
pub fn obtain_proofs(
    scenario: &Scenario,
    specs: BTreeSet<ProofSpec>,
    cache_directory: &Path,
) -> anyhow::Result<BTreeMap<ProofSpec, ProvenStatement>> {
    let directory = cache_directory.join("proofs");
    fs::create_dir_all(&directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    eprintln!("preparing {} proofs in {}", specs.len(), directory.display());
    let start_time = Instant::now();
    let style = ProgressStyle::with_template("{bar:40} {pos}/{len} proofs, {eta} left")?;
    let progress = ProgressBar::new(specs.len() as u64).with_style(style);
    Verifier::new(scenario.public_benchmark.clone()).warm_up();

    let queue = Mutex::new(specs.into_iter());
    let take_spec = || queue.lock().expect("taking a spec does not panic").next();
    // With a pool per worker, no thread starts a second proof while it waits inside the first,
    // so memory is bounded by one proof per core.
    let run_worker = || {
        rayon::ThreadPoolBuilder::new().num_threads(1).build()?.install(|| {
            let specs = std::iter::from_fn(take_spec).inspect(|_| progress.inc(1));
            specs.map(|spec| Ok((spec, obtain_proof(scenario, spec, &directory)?))).collect()
        })
    };
    let batches: anyhow::Result<Vec<Vec<_>>> = thread::scope(|scope| {
        let workers: Vec<_> =
            (0..rayon::current_num_threads()).map(|_| scope.spawn(run_worker)).collect();
        workers.into_iter().map(|worker| worker.join().expect("a prover panicked")).collect()
    });
    progress.finish_and_clear();
    eprintln!("prepared in {:?}", Duration::from_secs(start_time.elapsed().as_secs()));
    Ok(batches?.into_iter().flatten().collect())
}

/// A cached proof is used only if this build verifies it, so a change of the proof format, or a
/// damaged file, costs time but never a wrong result.
fn obtain_proof(
    scenario: &Scenario,
    spec: ProofSpec,
    directory: &Path,
) -> anyhow::Result<ProvenStatement> {
    let benchmark = scenario.get_benchmark(spec.round);
    let key = scenario.get_bank_key(spec.bank, spec.key_generation);
    let context = scenario.build_proof_context(spec.bank, &key, spec.round);
    let model = scenario.train_model(spec.bank, spec.model_variant)?;
    let proof_length = get_proof_length(model.model.get_architecture(), benchmark.get_row_count());
    let inputs = borsh::to_vec(&(proof_length, benchmark.get_digest(), &context, &model))?;
    let path: PathBuf = directory.join(hex::encode(Sha256::digest(inputs)));

    let verifier = Verifier::new(benchmark.clone());
    if let Ok(cached) = ProvenStatement::read_file(&path)
        && verifier.verify(&cached.statement, &cached.proof).is_ok()
    {
        return Ok(cached);
    }
    let (statement, proof) = Prover::new(benchmark.clone()).prove(&context, &model)?;
    verifier.verify(&statement, &proof).context("an honest proof is invalid")?;
    let proven = ProvenStatement { statement, proof: proof.into() };
    proven.write_file(&path, IfExists::Replace)?;
    Ok(proven)
}
