//! Real proofs, made before the clock starts and kept between runs.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::time::Instant;

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use indicatif::{ProgressBar, ProgressStyle};
use sha2::{Digest, Sha256};
use zkpot_devnet::map_on_each_core;
use zkpot_files::{FileFormat, IfExists};
use zkpot_proof::{MAX_PROOF_LENGTH, Prover, Statement, Verifier};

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

    let specs = specs.into_iter().inspect(|_| progress.inc(1));
    let proofs =
        map_on_each_core(specs, |spec| Ok((spec, obtain_proof(scenario, spec, &directory)?)));
    progress.finish_and_clear();
    eprintln!("prepared in {:.1} s", start_time.elapsed().as_secs_f64());
    proofs.into_iter().collect()
}

/// A cached proof is used only if this build verifies it, so a change of the proof format, or a
/// damaged file, costs time but never a wrong result. Proofs in other formats are kept, so that
/// two builds can be timed alternately.
fn obtain_proof(
    scenario: &Scenario,
    spec: ProofSpec,
    directory: &Path,
) -> anyhow::Result<ProvenStatement> {
    let benchmark = scenario.get_benchmark(spec.round);
    let key = scenario.get_bank_key(spec.bank, spec.key_generation);
    let context = scenario.build_proof_context(spec.bank, &key, spec.round);
    let model = scenario.train_model(spec.bank, spec.model_variant)?;
    let inputs = borsh::to_vec(&(benchmark.get_digest(), &context, &model))?;
    let mut path = directory.join(hex::encode(Sha256::digest(inputs)));

    let verifier = Verifier::new(benchmark.clone());
    let mut format_index = 0;
    while path.exists() {
        if let Ok(cached) = ProvenStatement::read_file(&path)
            && verifier.verify(&cached.statement, &cached.proof).is_ok()
        {
            return Ok(cached);
        }
        format_index += 1;
        path.set_extension(format_index.to_string());
    }
    let (statement, proof) = Prover::new(benchmark.clone()).prove(&context, &model)?;
    verifier.verify(&statement, &proof).context("an honest proof is invalid")?;
    let proven = ProvenStatement { statement, proof: proof.into() };
    proven.write_file(&path, IfExists::Replace)?;
    Ok(proven)
}
