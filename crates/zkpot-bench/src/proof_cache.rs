//! Real proofs, made before the clock starts and kept between runs.
//!
//! A proof's file is named by the benchmark, the proof's context and the inputs of the model's
//! training. The weights are no part of the name, because they depend on the processor type. A
//! cached proof is used only if this build verifies it, so a change of the proof format, or a damaged
//! file, costs time but never a wrong result.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rayon::prelude::*;
use sha2::{Digest, Sha256};
use zkpot_devnet::map_on_each_core;
use zkpot_files::{FileFormat, IfExists};
use zkpot_model::Benchmark;
use zkpot_proof::{
    MAX_PROOF_LENGTH, PREFERRED_BATCH_SIZE, ProofContext, Prover, Statement, TableKind, Verifier,
};

use crate::clock::get_thread_cpu_time;
use crate::progress::Progress;
use crate::scenario::Scenario;
use crate::schedule::ProofSpec;

const TIMED_BATCH_COUNT: usize = 3;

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

/// Where one proof is kept.
struct CacheEntry {
    spec: ProofSpec,
    context: ProofContext,
    path: PathBuf,
    /// The number of files of this proof that this build rejects. They are kept, and the next file has
    /// this extension, so that two builds with different formats can be timed alternately.
    stale_file_count: usize,
}

/// The proofs about one benchmark that the cache lacks.
struct MissingProofs {
    verifier: Verifier,
    entries: Vec<CacheEntry>,
}

/// The result of looking up some proofs.
pub struct CacheContents {
    pub proofs: BTreeMap<ProofSpec, ProvenStatement>,
    missing: Vec<MissingProofs>,
    /// That of the first benchmark.
    verifier: Option<Verifier>,
}

impl CacheContents {
    /// Reads and verifies the proofs of `specs` that `cache_directory` has.
    pub fn read(scenario: &Scenario, specs: BTreeSet<ProofSpec>, cache_directory: &Path) -> Self {
        let mut groups = BTreeMap::<_, (&Arc<Benchmark>, Vec<_>)>::new();
        for spec in specs {
            let benchmark = scenario.get_benchmark(spec.round);
            groups.entry(benchmark.get_digest()).or_insert((benchmark, Vec::new())).1.push(spec);
        }
        let mut contents = Self { proofs: BTreeMap::new(), missing: Vec::new(), verifier: None };
        let directory = cache_directory.join("proofs");
        for (benchmark, specs) in groups.into_values() {
            let entries =
                specs.into_par_iter().map(|spec| locate_proof(scenario, spec, &directory));
            contents.read_entries(
                scenario,
                Verifier::new(Arc::clone(benchmark)),
                entries.collect(),
            );
        }
        contents
    }

    fn read_entries(&mut self, scenario: &Scenario, verifier: Verifier, entries: Vec<CacheEntry>) {
        self.verifier.get_or_insert_with(|| verifier.clone());
        let (mut unread, mut missing) = (entries, Vec::new());
        while !unread.is_empty() {
            let (present, absent): (Vec<_>, _) =
                unread.drain(..).partition(|entry| entry.path.exists());
            missing.extend(absent);
            let (firsts, others) = split_first_of_each_model(scenario, present);
            let mut results = read_batch(&verifier, &firsts);
            let batches = others.chunks(PREFERRED_BATCH_SIZE);
            results
                .extend(map_on_each_core(batches, |batch| read_batch(&verifier, batch)).concat());
            for (mut entry, result) in firsts.into_iter().chain(others).zip(results) {
                if let Some(proven) = result {
                    self.proofs.insert(entry.spec, proven);
                } else {
                    entry.stale_file_count += 1;
                    entry.path.set_extension(entry.stale_file_count.to_string());
                    unread.push(entry);
                }
            }
        }
        if !missing.is_empty() {
            self.missing.push(MissingProofs { verifier, entries: missing });
        }
    }

    fn iterate_missing(&self) -> impl Iterator<Item = &CacheEntry> {
        self.missing.iter().flat_map(|group| &group.entries)
    }

    /// Returns the number of proofs that have no valid file.
    pub fn count_missing(&self) -> usize {
        self.iterate_missing().count()
    }

    /// Returns the number of missing proofs that have a file which this build rejects.
    pub fn count_stale(&self) -> usize {
        self.iterate_missing().filter(|entry| entry.stale_file_count > 0).count()
    }

    /// Makes the missing proofs on all cores. Each is saved at once, so a kill loses one per core.
    fn prove_missing(&mut self, scenario: &Scenario) -> anyhow::Result<()> {
        let progress = Progress::new(self.count_missing(), "proofs");
        for MissingProofs { verifier, entries } in std::mem::take(&mut self.missing) {
            let prover = Prover::new(Arc::clone(verifier.get_benchmark()));
            let prove = |entry: CacheEntry| {
                let model = scenario.train_model(entry.spec.bank, entry.spec.model_variant)?;
                let kind = TableKind::from_shape(&model.model.get_shape());
                verifier.compute_missing_tables(&[kind]);
                prover.insert_table(verifier.get_table(kind)?)?;
                let (statement, proof) = prover.prove(&entry.context, &model)?;
                verifier.verify(&statement, &proof).context("an honest proof is invalid")?;
                let proven = ProvenStatement { statement, proof: proof.into() };
                proven.write_file(&entry.path, IfExists::Replace)?;
                progress.advance();
                anyhow::Ok((entry.spec, proven))
            };
            let (firsts, others) = split_first_of_each_model(scenario, entries);
            self.proofs.extend(firsts.into_iter().map(prove).collect::<Result<Vec<_>, _>>()?);
            let results = map_on_each_core(others.into_iter(), prove).into_iter();
            self.proofs.extend(results.collect::<Result<Vec<_>, _>>()?);
        }
        progress.finish();
        Ok(())
    }

    /// Returns the least CPU time of one proof in a full batch, whose models are as mixed as the banks'.
    pub fn measure_verification_seconds(&self, scenario: &Scenario) -> Option<f64> {
        let verifier = self.verifier.as_ref()?;
        let digest = verifier.get_benchmark().get_digest();
        let proofs = self
            .proofs
            .iter()
            .filter(|(spec, _)| scenario.get_benchmark(spec.round).get_digest() == digest);
        let proofs = proofs.map(|(_, proven)| (&proven.statement, &proven.proof[..]));
        let batch = Vec::from_iter(proofs.cycle().take(PREFERRED_BATCH_SIZE));
        let measure_batch = |_| {
            let start_time = get_thread_cpu_time();
            std::hint::black_box(verifier.verify_batch(&batch));
            (get_thread_cpu_time() - start_time).as_secs_f64() / PREFERRED_BATCH_SIZE as f64
        };
        map_on_each_core(0..TIMED_BATCH_COUNT, measure_batch).into_iter().reduce(f64::min)
    }

    /// A registration and the later proofs of one model must state one commitment.
    fn check_commitments(&self) -> anyhow::Result<()> {
        let mut commitments = BTreeMap::new();
        for (ProofSpec { bank, model_variant, .. }, proven) in &self.proofs {
            let actual = proven.statement.commitment;
            ensure!(
                *commitments.entry((bank, model_variant)).or_insert(actual) == actual,
                "the cached proofs of bank {bank} are of different models; a cache that is filled \
                 on several processor types needs its models directory on each"
            );
        }
        Ok(())
    }
}

/// Returns the proofs of `specs`, from `cache_directory` or newly made on all cores.
pub fn obtain_proofs(
    scenario: &Scenario,
    specs: BTreeSet<ProofSpec>,
    cache_directory: &Path,
) -> anyhow::Result<CacheContents> {
    let directory = cache_directory.join("proofs");
    fs::create_dir_all(&directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let mut contents = CacheContents::read(scenario, specs, cache_directory);
    let (valid_count, missing_count) = (contents.proofs.len(), contents.count_missing());
    eprintln!(
        "{} has {valid_count} of {} proofs; {} of the others are stale or damaged",
        directory.display(),
        valid_count + missing_count,
        contents.count_stale(),
    );
    if missing_count > 0 {
        contents.prove_missing(scenario)?;
    }
    if scenario.workload.holdout.is_some() {
        contents.check_commitments()?;
    }
    Ok(contents)
}

fn locate_proof(scenario: &Scenario, spec: ProofSpec, directory: &Path) -> CacheEntry {
    let key = scenario.get_bank_key(spec.bank, spec.key_generation);
    let context = scenario.build_proof_context(spec.bank, &key, spec.round);
    let digest = scenario.get_benchmark(spec.round).get_digest();
    let inputs = (digest, &context, scenario.describe_model(spec.bank, spec.model_variant));
    let inputs = borsh::to_vec(&inputs).expect("integers and a short string have an encoding");
    let path = directory.join(hex::encode(Sha256::digest(inputs)));
    CacheEntry { spec, context, path, stale_file_count: 0 }
}

/// Separates the first entry of each kind of model from the others. The first proof of a kind builds
/// the benchmark's table and the keys, so it gets all cores, and the others share what it built.
fn split_first_of_each_model(
    scenario: &Scenario,
    entries: Vec<CacheEntry>,
) -> (Vec<CacheEntry>, Vec<CacheEntry>) {
    let mut indexes = BTreeSet::new();
    entries.into_iter().partition(|entry| indexes.insert(scenario.get_model_index(entry.spec.bank)))
}

/// Returns the content of each entry's file, if that is a valid proof in the entry's context.
fn read_batch(verifier: &Verifier, entries: &[CacheEntry]) -> Vec<Option<ProvenStatement>> {
    let read_file = |entry: &CacheEntry| {
        let proven = ProvenStatement::read_file(&entry.path).ok();
        proven.filter(|proven| proven.statement.context == entry.context)
    };
    let files: Vec<_> = entries.iter().map(read_file).collect();
    let kinds = files.iter().flatten().map(|proven| TableKind::from_shape(&proven.statement.shape));
    verifier.compute_missing_tables(&Vec::from_iter(kinds));
    let proofs = files.iter().flatten().map(|proven| (&proven.statement, &proven.proof[..]));
    let mut verdicts = verifier.verify_batch(&Vec::from_iter(proofs)).into_iter();
    let mut is_next_valid = || verdicts.next().expect("each proof has a verdict").is_ok();
    files.into_iter().map(|file| file.filter(|_| is_next_valid())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Workload;
    use crate::workload::tests::parse_workload;

    const SPECS: [ProofSpec; 2] = [create_spec(0), create_spec(1)];

    const fn create_spec(bank: usize) -> ProofSpec {
        ProofSpec { round: 1, bank, key_generation: 0, model_variant: 0 }
    }

    fn create_scenario(edit: impl FnOnce(&mut Workload)) -> Scenario {
        let mut workload = parse_workload("").unwrap();
        edit(&mut workload);
        Scenario::new(workload).unwrap()
    }

    fn count_missing_and_stale(scenario: &Scenario, directory: &Path) -> (usize, usize) {
        let contents = CacheContents::read(scenario, SPECS.into(), directory);
        (contents.count_missing(), contents.count_stale())
    }

    #[test]
    fn reuses_a_proof_exactly_if_its_inputs_are_the_same() {
        let cache = tempfile::tempdir().unwrap();
        obtain_proofs(&create_scenario(|_| {}), SPECS.into(), cache.path()).unwrap();
        let count_missing =
            |edit: fn(&mut Workload)| count_missing_and_stale(&create_scenario(edit), cache.path());
        let edit_network = |workload: &mut Workload| {
            (workload.validator_count, workload.round_seconds) = (31, 5.0);
            (workload.round_trip_ms, workload.last_round) = (250.0, 1);
            workload.arrivals.reverse();
        };
        assert_eq!(count_missing(edit_network), (0, 0));
        assert_eq!(count_missing(|workload| workload.seed = 2), (2, 0));
        assert_eq!(count_missing(|workload| workload.benchmark_rows = 65), (2, 0));
        let edit_model = |workload: &mut Workload| {
            workload.models[0] = toml::from_str("hidden = [5]\nshare = 1.0").unwrap();
        };
        assert_eq!(count_missing(edit_model), (2, 0));
    }

    #[test]
    fn replaces_a_valid_proof_of_another_bank() {
        let (cache, scenario) = (tempfile::tempdir().unwrap(), create_scenario(|_| {}));
        obtain_proofs(&scenario, SPECS.into(), cache.path()).unwrap();
        let [first, second] =
            SPECS.map(|spec| locate_proof(&scenario, spec, &cache.path().join("proofs")).path);
        fs::copy(first, second).unwrap();
        assert_eq!(count_missing_and_stale(&scenario, cache.path()), (1, 1));
        let proofs = obtain_proofs(&scenario, SPECS.into(), cache.path()).unwrap().proofs;
        assert_eq!(proofs[&SPECS[1]].statement.context.bank_id, 1);
        assert_eq!(count_missing_and_stale(&scenario, cache.path()), (0, 0));
    }

    /// A cache can cost many core-hours, so a change of the names needs a reason.
    #[test]
    fn keeps_the_names_of_its_files() {
        let path = locate_proof(&create_scenario(|_| {}), SPECS[1], Path::new("")).path;
        let expected = "379b082be2aee3bf9adbc647a0b7ef5c3aa0fb87788e1bad739e98907051780a";
        assert_eq!(path, Path::new(expected));
    }
}
