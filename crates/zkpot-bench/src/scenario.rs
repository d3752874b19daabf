//! The keys, benchmarks and models that a workload's seed determines.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sha2::{Digest, Sha256};
use zkpot_devnet::{Consortium, KeySource, ValidatorKeys};
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::{ModelLimit, Round, SecretKey, Signer, ValidatorIndex};
use zkpot_model::{Benchmark, PrivateModel};
use zkpot_proof::ProofContext;
use zkpot_train::ModelFile;

use crate::model_kind::ModelKind;
use crate::population::Population;
use crate::topology::Topology;
use crate::workload::{Holdout, Selection, Workload};

/// Returns the generator for one `purpose`, so that a new table in a workload leaves the draws of
/// the other tables unchanged.
pub fn create_rng(seed: u64, purpose: &str, index: u64) -> ChaCha8Rng {
    ChaCha8Rng::from_seed(Sha256::digest(format!("{seed}/{purpose}/{index}")).into())
}

/// Draws from `0..count` by Zipf's law, with a random assignment of the ranks.
pub struct ZipfSampler {
    ranked_values: Vec<usize>,
    ranks: WeightedIndex<f64>,
}

impl ZipfSampler {
    /// Creates a sampler of the `top_count` values with the highest ranks.
    pub fn new(count: usize, top_count: usize, exponent: f64, mut rng: ChaCha8Rng) -> Self {
        let mut ranked_values = Vec::from_iter(0..count);
        ranked_values.shuffle(&mut rng);
        let weights = (1..=top_count).map(|rank| (rank as f64).powf(-exponent));
        Self { ranked_values, ranks: WeightedIndex::new(weights).expect("the first weight is 1") }
    }

    pub fn draw_value(&self, rng: &mut ChaCha8Rng) -> usize {
        self.ranked_values[rng.sample(&self.ranks)]
    }
}

/// Returns the index of a share for each of `count` members, in proportion and in random order.
pub fn assign_shares(count: usize, shares: &[f64], rng: &mut ChaCha8Rng) -> Vec<usize> {
    let (total, mut cumulative) = (shares.iter().sum::<f64>(), 0.0);
    let mut indexes = Vec::with_capacity(count);
    for (index, share) in shares.iter().enumerate() {
        cumulative += share;
        indexes.resize((count as f64 * cumulative / total).round() as usize, index);
    }
    indexes.shuffle(rng);
    indexes
}

/// A workload with everything that follows from its seed. Every host derives the same values.
pub struct Scenario {
    pub workload: Workload,
    /// The genesis keys and settings, without addresses or a start time.
    pub consortium: Consortium,
    pub public_benchmark: Arc<Benchmark>,
    /// The holdouts by first round.
    pub holdouts: BTreeMap<Round, Arc<Benchmark>>,
    /// Each bank's home validator, which decides only the targets of `select = "busiest"`.
    pub gateways: Vec<ValidatorIndex>,
    /// Each bank's index in `workload.models`.
    pub model_indexes: Vec<usize>,
    pub topology: Topology,
    /// Where the models are kept between runs.
    pub model_directory: Option<PathBuf>,
    population: Population,
}

impl Scenario {
    pub fn new(workload: Workload) -> anyhow::Result<Self> {
        let Workload { seed, validator_count, bank_count, .. } = workload;
        let population = Population::new(&workload)?;
        let public_benchmark = Arc::new(population.create_public_benchmark()?);
        let mut consortium = Consortium::generate(
            KeySource::Seed(seed),
            validator_count,
            bank_count,
            Duration::from_millis(workload.get_round_duration_ms()),
            Arc::clone(&public_benchmark),
        );
        consortium.settings.period_round_count = workload.period_round_count;
        if let Some(membership) = workload.membership {
            membership.appoint_registrars(seed, &mut consortium.settings);
        }
        for model in &workload.models {
            let shape = model.kind.to_shape(public_benchmark.get_feature_count())?;
            if consortium.settings.check_model_size(&shape).is_err() {
                let cost =
                    shape.estimate_verification_cost(consortium.settings.get_proof_version());
                consortium.settings.model_limit = ModelLimit::MaxVerificationCost(cost);
            }
        }
        let mut holdouts = BTreeMap::new();
        if let Some(holdout @ Holdout { first_round, is_rolling, .. }) = workload.holdout {
            let last_round = if is_rolling { workload.last_round } else { first_round };
            for (index, round) in (0..).zip(first_round..=last_round) {
                let rng = create_rng(seed, "salt", index.into());
                let row_count = holdout.row_count.unwrap_or(workload.benchmark_rows);
                holdouts.insert(round, Arc::new(population.create_holdout(index, row_count, rng)?));
            }
            if is_rolling {
                consortium.appoint_curator();
            } else {
                let cutoff_round = holdout.get_cutoff_round();
                consortium.schedule_holdout(&holdouts[&first_round], first_round, cutoff_round);
            }
        }

        let rank_rng = create_rng(seed, "gateway ranks", 0);
        let sampler =
            ZipfSampler::new(validator_count, validator_count, workload.gateway_zipf, rank_rng);
        let mut rng = create_rng(seed, "gateways", 0);
        let gateways =
            (0..bank_count).map(|_| sampler.draw_value(&mut rng) as ValidatorIndex).collect();
        let shares: Vec<_> = workload.models.iter().map(|model| model.share).collect();
        let model_indexes = assign_shares(bank_count, &shares, &mut create_rng(seed, "models", 0));
        Ok(Self {
            topology: Topology::new(&workload)?,
            workload,
            consortium,
            public_benchmark,
            holdouts,
            gateways,
            model_indexes,
            model_directory: None,
            population,
        })
    }

    pub fn get_benchmark(&self, round: Round) -> &Arc<Benchmark> {
        let holdout = self.holdouts.range(..=round).next_back();
        holdout.map_or(&self.public_benchmark, |(_, benchmark)| benchmark)
    }

    /// Returns the process indexes of `selection`, if they do not depend on the run.
    pub fn list_fixed_targets(&self, selection: &Selection) -> Option<Vec<usize>> {
        match selection {
            Selection::Indexes(indexes) => Some(indexes.clone()),
            Selection::Region(name) => {
                Some(self.topology.list_validators(self.workload.find_region(name).ok()?))
            }
            Selection::Random | Selection::Proposers | Selection::Busiest => None,
        }
    }

    pub fn get_validator_keys(&self, process_index: usize) -> ValidatorKeys {
        KeySource::Seed(self.workload.seed).create_validator_keys(process_index)
    }

    /// Returns the number of times that the key of `bank` has been replaced by `round`. A change
    /// rotates the keys of the banks with the lowest ids.
    pub fn get_key_generation(&self, bank: usize, round: Round) -> usize {
        let changes = self.workload.iterate_active_changes(round);
        let is_replaced = self.workload.membership.is_some_and(|m| m.is_key_replaced(bank, round));
        changes.filter(|change| bank < change.rotate_bank_keys).count() + usize::from(is_replaced)
    }

    /// Returns a key of `bank`. An index from the bank count on is a non-member's.
    pub fn get_bank_key(&self, bank: usize, generation: usize) -> SecretKey {
        match self.consortium.bank_keys.get(bank) {
            Some(key) if generation == 0 => key.clone(),
            _ => {
                KeySource::Seed(self.workload.seed).create_key(&format!("bank/{generation}"), bank)
            }
        }
    }

    pub fn build_proof_context(&self, bank: usize, key: &SecretKey, round: Round) -> ProofContext {
        let chain_id = self.consortium.settings.chain_id.0;
        ProofContext {
            chain_id,
            round,
            bank_id: bank as u32,
            bank_key: key.get_public_key().0,
            proof_version: self.consortium.settings.get_proof_version(),
        }
    }

    /// Returns the index of the model of `bank`, which may be a non-member, in `workload.models`.
    pub fn get_model_index(&self, bank: usize) -> usize {
        self.model_indexes[bank % self.model_indexes.len()]
    }

    /// Returns all inputs of [`Self::train_model`]. Cached files are named by them.
    pub fn describe_model(&self, bank: usize, variant: u64) -> String {
        let model = &self.workload.models[self.get_model_index(bank)];
        let (seed, rows) = (self.workload.seed, self.population.get_cache_name());
        let [kind, trained_kind] =
            [&model.kind, &model.get_trained_kind()].map(ModelKind::get_cache_name);
        format!("{seed}/{rows}/{kind}/{trained_kind}/{bank}/{variant}")
    }

    /// Trains one of a bank's models. Variant 0 is that of its honest submissions.
    pub fn train_model(&self, bank: usize, variant: u64) -> anyhow::Result<PrivateModel> {
        let share = &self.workload.models[self.get_model_index(bank)];
        let file = self.obtain_model_file(bank, &share.get_trained_kind(), variant)?;
        let mut model = file.into_private_model();
        share.pad_model(&mut model.model)?;
        let mut rng = create_rng(self.workload.seed, &format!("blinding/{variant}"), bank as u64);
        model.blinding_seed = rng.random();
        Ok(model)
    }

    fn obtain_model_file(
        &self,
        bank: usize,
        kind: &ModelKind,
        variant: u64,
    ) -> anyhow::Result<ModelFile> {
        let train_model = || self.population.train_model(bank as u32, kind, variant);
        let Some(directory) = &self.model_directory else { return train_model() };
        let inputs = self.describe_model(bank, variant);
        let path = directory.join(hex::encode(Sha256::digest(inputs)));
        ModelFile::read_file(&path).or_else(|_| {
            let file = train_model()?;
            fs::create_dir_all(directory)?;
            file.write_file(&path, IfExists::Replace)?;
            Ok(file)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::tests::parse_workload;

    #[test]
    fn untrained_trees_enlarge_the_shape_and_keep_the_margins() {
        let train_forest = |keys: &str| {
            let mut workload = parse_workload("").unwrap();
            workload.models[0] = toml::from_str(&format!("share = 1.0\n{keys}")).unwrap();
            let scenario = Scenario::new(workload).unwrap();
            let zkpot_model::Model::Forest(forest) = &scenario.train_model(0, 0).unwrap().model
            else {
                panic!("expected a forest");
            };
            let margins = forest.compute_margins(scenario.public_benchmark.get_features());
            (forest.get_shape().get_tree_count(), margins)
        };
        assert_eq!(
            train_forest("trees = 1000\ntrained_trees = 2"),
            (1024, train_forest("trees = 2").1)
        );
    }

    #[test]
    fn a_cached_model_equals_the_trained_one_even_with_a_damaged_file() {
        let cache = tempfile::tempdir().unwrap();
        let compare_models = || {
            for (seed, bank, variant) in [(1, 0, 0), (2, 0, 0), (1, 1, 0), (1, 0, 1)] {
                let mut workload = parse_workload("").unwrap();
                workload.seed = seed;
                let mut scenario = Scenario::new(workload).unwrap();
                let expected = scenario.train_model(bank, variant).unwrap();
                scenario.model_directory = Some(cache.path().into());
                assert!(scenario.train_model(bank, variant).unwrap() == expected);
            }
        };
        compare_models();
        let paths = Vec::from_iter(cache.path().read_dir().unwrap().flatten());
        assert_eq!(paths.len(), 4);
        fs::write(paths[0].path(), "damaged").unwrap();
        compare_models();
    }
}
