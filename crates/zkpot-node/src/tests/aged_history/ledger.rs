//! Writes the data directories of a ledger with a rolling holdout and real proofs in each round.

use std::collections::VecDeque;
use std::ops::{Deref, DerefMut, Range};
use std::path::PathBuf;
use std::{env, fs};

use bytes::Bytes;
use zkpot_devnet::map_on_each_core;
use zkpot_files::FileFormat;
use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{
    Announcement, BenchmarkDigest, Body, LedgerState, Participant, Registration, Release, Round,
    SecretKey, Signer, Transaction,
};
use zkpot_model::{Benchmark, PrivateModel};
use zkpot_proof::testing::{ValueDistribution, generate_benchmark, generate_model};
use zkpot_proof::{Prover, compute_commitment};

use crate::ApiAccess;
use crate::tests::aged_ledger::append_history;
use crate::tests::cluster::TestCluster;

/// The rounds from a holdout's announcement to its release, and from there to its use.
const HOLDOUT_STEP: Round = 2;
/// The first round that can have a rolling holdout.
pub const FIRST_PROOF_ROUND: Round = 1 + 2 * HOLDOUT_STEP;

/// Rounds with fewer proofs are proved together, to use all cores.
const MIN_BATCH_PROOF_COUNT: usize = 64;

/// The size of the holdouts and the models.
#[derive(Clone, Copy, Debug)]
pub struct ProofShape {
    row_count: usize,
    feature_count: usize,
    hidden_widths: &'static [usize],
}

/// It takes about 30 ms to prove.
pub const SMALL_PROOFS: ProofShape =
    ProofShape { row_count: 64, feature_count: 4, hidden_widths: &[] };
/// The size that the manual's figures assume.
pub const FULL_PROOFS: ProofShape =
    ProofShape { row_count: 50_000, feature_count: 30, hidden_widths: &[16] };

#[derive(Clone, Copy, Debug)]
pub struct LedgerShape {
    pub validator_count: usize,
    pub spare_validator_count: usize,
    pub bank_count: usize,
    pub period_round_count: u32,
    pub proof_shape: ProofShape,
    /// The proofs in each round from `first_proof_round` on. Earlier rounds have none.
    pub proof_count: usize,
    pub first_proof_round: Round,
}

/// Validators that serve TLS, and prune each period as soon as it is complete.
pub struct AgedLedger {
    cluster: TestCluster,
    generator: RoundGenerator,
    pub state: LedgerState,
}

struct RoundGenerator {
    shape: LedgerShape,
    curator_key: SecretKey,
    models: Vec<PrivateModel>,
    /// The proofs of the next rounds.
    submissions: VecDeque<Transaction>,
}

impl AgedLedger {
    /// Returns a ledger without a round. No validator runs.
    pub fn new(shape: LedgerShape) -> Self {
        let mut cluster = TestCluster::with_spare_validators(
            shape.validator_count,
            shape.spare_validator_count,
            ApiAccess::Members,
        );
        cluster.set_bank_count(shape.bank_count);
        let (curator_key, rows) = (derive_key(1, "curator", 0), shape.generate_holdout(0));
        let settings = &mut cluster.consortium.settings;
        let public_key = curator_key.get_public_key();
        settings.curators.push(Participant { name: "curator".into(), public_key });
        settings.schedule.clear();
        settings.schema_digest = rows.get_schema().get_digest().into();
        settings.period_round_count = Some(shape.period_round_count);
        for config in &mut cluster.configs {
            config.benchmarks.clear();
            config.log_retention_seconds = Some(0);
        }
        let generate = |seed| {
            let hidden_widths = shape.proof_shape.hidden_widths;
            generate_model(rows.get_schema(), hidden_widths, ValueDistribution::Uniform, seed)
        };
        let models = (0..shape.bank_count as u64).map(generate).collect();
        let generator = RoundGenerator { shape, curator_key, models, submissions: VecDeque::new() };
        let state = LedgerState::from_genesis(cluster.consortium.build_genesis());
        Self { cluster, generator, state }
    }

    /// Stops all validators, and extends the history of the first `holder_count` to `last_round`.
    pub fn append_rounds(&mut self, holder_count: usize, last_round: Round) {
        let Self { cluster, generator, state } = self;
        for index in 0..cluster.nodes.len() {
            if cluster.nodes[index].is_some() {
                cluster.stop_node(index);
            }
        }
        append_history(cluster, holder_count, state, last_round, |cluster, state| {
            generator.create_transactions(cluster, holder_count, state)
        });
    }

    /// Returns a submission of bank 0 for the open round.
    pub fn prove_next_submission(&self) -> Transaction {
        let round = self.state.get_round() + 1;
        let submissions = self.generator.prove_rounds(&self.cluster, round..round + 1, 1);
        bind_submissions(&self.cluster, &self.state, submissions).remove(0)
    }
}

impl RoundGenerator {
    fn create_transactions(
        &mut self,
        cluster: &TestCluster,
        holder_count: usize,
        state: &LedgerState,
    ) -> Vec<Transaction> {
        let (round, configuration) = (state.get_round() + 1, state.get_configuration());
        let sign_body = |key: &SecretKey, body| {
            Transaction::sign(key, configuration.chain_id, round, body, Bytes::new())
        };
        let mut transactions = Vec::new();
        if round == 1 {
            let banks = (0..).zip(&cluster.consortium.bank_keys).zip(&self.models);
            transactions = map_on_each_core(banks, |((bank_id, key), model)| {
                let commitment = compute_commitment(model, bank_id).into();
                sign_body(key, Body::Registration(Registration { sequence_number: 1, commitment }))
            });
        }
        if round + 2 * HOLDOUT_STEP >= self.shape.first_proof_round {
            let holdout = self.shape.generate_holdout(round + 2 * HOLDOUT_STEP);
            let announcement = Announcement {
                digest: holdout.get_digest().into(),
                schema_digest: configuration.schema_digest,
                sequence_number: round,
            };
            transactions.push(sign_body(&self.curator_key, Body::Announcement(announcement)));
        }
        if round + HOLDOUT_STEP >= self.shape.first_proof_round {
            let holdout = self.shape.generate_holdout(round + HOLDOUT_STEP);
            let digest = store_holdout(cluster, holder_count, &holdout);
            transactions.push(sign_body(&self.curator_key, Body::Release(Release { digest })));
        }
        if round >= self.shape.first_proof_round {
            if self.submissions.is_empty() {
                let round_count = MIN_BATCH_PROOF_COUNT.div_ceil(self.shape.proof_count) as Round;
                let rounds = round..round + round_count;
                self.submissions =
                    self.prove_rounds(cluster, rounds, self.shape.proof_count).into();
            }
            let submissions = self.submissions.drain(..self.shape.proof_count);
            transactions.extend(bind_submissions(cluster, state, submissions));
        }
        transactions
    }

    /// Returns the submissions of the first `bank_count` banks in each of `rounds`.
    fn prove_rounds(
        &self,
        cluster: &TestCluster,
        rounds: Range<Round>,
        bank_count: usize,
    ) -> Vec<Transaction> {
        let holdouts: Vec<_> =
            rounds.clone().map(|round| self.shape.generate_holdout(round)).collect();
        let first_digest = BenchmarkDigest(holdouts[0].get_digest());
        load_cached(format!("{first_digest}-{}", holdouts.len() * bank_count), || {
            let (genesis, keys) =
                (cluster.consortium.build_genesis(), &cluster.consortium.bank_keys);
            let create_prover =
                |holdout: Benchmark| (holdout.get_digest(), Prover::new(holdout.into()));
            let provers: Vec<_> = rounds.zip(holdouts.into_iter().map(create_prover)).collect();
            let jobs =
                provers.iter().flat_map(|prover| (0..bank_count).map(move |bank| (prover, bank)));
            map_on_each_core(jobs, |((round, (digest, prover)), bank)| {
                let context = genesis.build_proof_context(*round, &keys[bank].get_public_key());
                let (statement, proof) =
                    prover.prove(&context.unwrap(), &self.models[bank]).unwrap();
                Transaction::sign_submission(
                    &keys[bank],
                    (*digest).into(),
                    &statement,
                    proof.into(),
                )
            })
        })
    }
}

/// Binds the `submissions` of the first banks to the cut-off of the round after `state`.
fn bind_submissions(
    cluster: &TestCluster,
    state: &LedgerState,
    submissions: impl IntoIterator<Item = Transaction>,
) -> Vec<Transaction> {
    let hash = state.get_benchmark(state.get_round() + 1).unwrap().cutoff_record_hash;
    let pairs = submissions.into_iter().zip(&cluster.consortium.bank_keys);
    pairs.map(|(submission, key)| submission.bind_to_cutoff(key, hash)).collect()
}

impl LedgerShape {
    fn generate_holdout(&self, round: Round) -> Benchmark {
        let ProofShape { row_count, feature_count, .. } = self.proof_shape;
        let rows = generate_benchmark(row_count, feature_count, ValueDistribution::Uniform, round);
        rows.select_rows(&Vec::from_iter(0..row_count), [9; 32]).unwrap()
    }
}

/// The validators share one file, which each of them unlinks when it prunes.
fn store_holdout(
    cluster: &TestCluster,
    holder_count: usize,
    holdout: &Benchmark,
) -> BenchmarkDigest {
    let digest = BenchmarkDigest(holdout.get_digest());
    let get_path = |index: usize| {
        let directory = cluster.configs[index].data_directory.join("benchmarks");
        fs::create_dir_all(&directory).unwrap();
        directory.join(digest.to_string())
    };
    fs::write(get_path(0), holdout.encode_file()).unwrap();
    (1..holder_count).for_each(|index| fs::hard_link(get_path(0), get_path(index)).unwrap());
    digest
}

/// Keeps the result of `prove` in the directory `ZKPOT_PROOF_CACHE`, if that variable is set.
fn load_cached(name: String, prove: impl FnOnce() -> Vec<Transaction>) -> Vec<Transaction> {
    let Some(path) = env::var_os("ZKPOT_PROOF_CACHE").map(|path| PathBuf::from(path).join(name))
    else {
        return prove();
    };
    let cached = fs::read(&path).ok().and_then(|bytes| borsh::from_slice(&bytes).ok());
    cached.unwrap_or_else(|| {
        let submissions = prove();
        fs::write(path, borsh::to_vec(&submissions).unwrap()).unwrap();
        submissions
    })
}

impl Deref for AgedLedger {
    type Target = TestCluster;

    fn deref(&self) -> &TestCluster {
        &self.cluster
    }
}

impl DerefMut for AgedLedger {
    fn deref_mut(&mut self) -> &mut TestCluster {
        &mut self.cluster
    }
}
