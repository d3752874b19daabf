//! The banks' private work: training, proving and cheating.

use std::sync::Arc;

use anyhow::Context;
use rand::RngExt;
use serde::Serialize;
use zkpot_api::ErrorCode;
use zkpot_client::prove_submission;
use zkpot_devnet::map_on_each_core;
use zkpot_ledger::{
    BankId, Body, Commitment, Configuration, Registration, Round, SecretKey, Transaction,
};
use zkpot_model::{Benchmark, PrivateModel};
use zkpot_proof::{Prover, compute_commitment};
use zkpot_train::{
    ClassWeight, ForestSize, ModelFile, SyntheticPopulation, TrainingOptions, generate_secret,
    train_model,
};

use crate::terminal::create_progress_bar;

const FEATURE_COUNT: usize = 30;
const HIDDEN_WIDTHS: [usize; 1] = [16];
const FOREST_SIZE: ForestSize = ForestSize { tree_count: 32, leaf_count: 8, depth: 8 };
/// One in this many banks has a forest, starting with bank 1. The others have a network.
pub const BANKS_PER_FOREST: u32 = 4;

/// The generated world: a benchmark, and different private rows for each bank.
pub struct Dataset {
    population: SyntheticPopulation,
    pub benchmark: Arc<Benchmark>,
}

impl Dataset {
    pub fn generate(row_count: usize, is_holdout: bool) -> anyhow::Result<Self> {
        let population = SyntheticPopulation::new(rand::rng().random(), FEATURE_COUNT)?;
        let salt = if is_holdout { generate_secret() } else { Benchmark::PUBLIC_SALT };
        let benchmark = Arc::new(population.generate_benchmark(0, row_count, salt)?);
        Ok(Self { population, benchmark })
    }

    pub fn train_model(&self, bank_id: BankId) -> anyhow::Result<PrivateModel> {
        let model_file = match bank_id % BANKS_PER_FOREST {
            1 => {
                self.population.train_bank_forest(bank_id, FOREST_SIZE, ClassWeight::Ratio(1.0))?
            }
            _ => self.population.train_bank_model(bank_id, &HIDDEN_WIDTHS, 0)?,
        };
        Ok(model_file.into_private_model())
    }

    /// Trains on the benchmark itself, which a holdout round makes worthless.
    fn fit_benchmark(&self) -> anyhow::Result<PrivateModel> {
        let schema = self.population.get_schema();
        // Training needs a row of each class.
        let row_count = self.benchmark.get_row_count().max(2);
        let rows = self.population.generate_benchmark_rows(0, row_count).quantize_rows(schema);
        let options = TrainingOptions {
            hidden_widths: HIDDEN_WIDTHS.to_vec(),
            class_weight: ClassWeight::Ratio(1.0),
            epoch_count: None,
            seed: 0,
        };
        let model = train_model(&rows, &options).context("the benchmark has too few rows")?;
        Ok(ModelFile::create(model, schema).into_private_model())
    }
}

/// A submission that the validators must refuse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
pub enum Cheat {
    #[strum(to_string = "another bank's proof")]
    Copied,
    #[strum(to_string = "its proof for the previous round")]
    Replayed,
    #[strum(to_string = "a valid proof after the deadline")]
    Late,
    #[strum(to_string = "a model fitted to the released rows")]
    Memorized,
}

impl Cheat {
    pub fn get_expected_code(self, is_holdout: bool) -> ErrorCode {
        match self {
            Self::Copied if is_holdout => ErrorCode::UnregisteredCommitment,
            Self::Copied | Self::Replayed => ErrorCode::InvalidProof,
            Self::Late => ErrorCode::Late,
            Self::Memorized => ErrorCode::UnregisteredCommitment,
        }
    }
}

/// A transaction that is ready to be sent.
pub struct Request {
    pub bank_id: BankId,
    pub transaction: Transaction,
    pub cheat: Option<Cheat>,
}

pub struct Banks {
    pub keys: Vec<SecretKey>,
    models: Vec<PrivateModel>,
    dataset: Dataset,
    configuration: Arc<Configuration>,
}

impl Banks {
    pub fn train_models(
        dataset: Dataset,
        keys: Vec<SecretKey>,
        configuration: Arc<Configuration>,
    ) -> anyhow::Result<Self> {
        let models = map_banks(keys.len(), "Training on private data".into(), |bank_id| {
            dataset.train_model(bank_id)
        })?;
        Ok(Self { keys, models, dataset, configuration })
    }

    pub fn get_benchmark(&self) -> &Arc<Benchmark> {
        &self.dataset.benchmark
    }

    pub fn sign_registrations(&self, round: Round) -> Vec<Request> {
        let register_model = |(bank_id, model)| {
            let commitment = Commitment(compute_commitment(model, bank_id));
            let body = Body::Registration(Registration { sequence_number: 1, commitment });
            let (key, chain_id) = (&self.keys[bank_id as usize], self.configuration.chain_id);
            let transaction = Transaction::sign(key, chain_id, round, body, Default::default());
            Request { bank_id, transaction, cheat: None }
        };
        (0..).zip(&self.models).map(register_model).collect()
    }

    /// Returns every bank's honest submission for `round`, and the cheats.
    pub fn prove_round(&self, round: Round) -> anyhow::Result<Vec<Request>> {
        let prover = Prover::new(self.get_benchmark().clone());
        let prove_model = |bank_id: BankId, round, model| {
            let key = &self.keys[bank_id as usize];
            prove_submission(&prover, key, &self.configuration, round, model)
        };
        let mut requests =
            map_banks(self.keys.len(), format!("Proving round {round}"), |bank_id| {
                let transaction = prove_model(bank_id, round, &self.models[bank_id as usize])?;
                Ok(Request { bank_id, transaction, cheat: None })
            })?;

        let mut cheats = vec![
            (1, Cheat::Copied, requests[0].transaction.clone()),
            (2, Cheat::Replayed, prove_model(2, round - 1, &self.models[2])?),
            (3, Cheat::Late, prove_model(3, round, &self.models[3])?),
        ];
        let fitted_model;
        if self.get_benchmark().is_salted() {
            fitted_model = self.dataset.fit_benchmark()?;
            cheats.push((0, Cheat::Memorized, prove_model(0, round, &fitted_model)?));
        }
        for (bank_id, cheat, Transaction { signed_header, proof }) in cheats {
            let (key, header) = (&self.keys[bank_id as usize], signed_header.header);
            let transaction = Transaction::sign(key, header.chain_id, round, header.body, proof);
            requests.push(Request { bank_id, transaction, cheat: Some(cheat) });
        }
        Ok(requests)
    }
}

/// Runs `operation` for every bank, with a progress bar.
fn map_banks<T: Send>(
    bank_count: usize,
    description: String,
    operation: impl Fn(BankId) -> anyhow::Result<T> + Sync,
) -> anyhow::Result<Vec<T>> {
    eprintln!("{description}: {bank_count} banks");
    let progress_bar = create_progress_bar(bank_count as u64, "bank");
    let results = map_on_each_core((0..).take(bank_count), |bank_id| {
        operation(bank_id).inspect(|_| progress_bar.inc(1))
    });
    results.into_iter().collect()
}
