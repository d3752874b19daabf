//! Sizes the demo to the machine.

use std::fmt;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use zkpot_ledger::{ACTIVATION_DELAY, Round, get_fault_limit};
use zkpot_proof::{ProofContext, ProofVersion, Prover, Verifier};

use super::Arguments;
use super::banks::{BANKS_PER_FOREST, Dataset};

const BANKS_PER_CORE: usize = 20;
const MAX_DEFAULT_BANK_COUNT: usize = 600;
const MIN_ROUND_DURATION: Duration = Duration::from_secs(15);
const MIN_STARTUP_DURATION: Duration = Duration::from_secs(3);
/// A validator's start and its connections to its peers, without the verifier's tables.
const PROCESS_START_COST: Duration = Duration::from_millis(150);
/// A validator's signatures, TLS and storage for one submission, besides the verification.
const ADMISSION_COST: Duration = Duration::from_millis(3);
/// A round lasts this many times as long as its work takes on all cores. The burst compresses most
/// submissions into half of the round, so the cores are then busy for about a third of the time.
const ROUND_SLACK_FACTOR: u32 = 5;

/// In a holdout demo, the banks register and the curator announces the rows in this round.
pub const CUTOFF_ROUND: Round = 1;
/// The round of the curator's release transaction.
pub const RELEASE_ROUND: Round = CUTOFF_ROUND + ACTIVATION_DELAY;

#[derive(Clone, Debug)]
pub struct Plan {
    pub core_count: usize,
    pub validator_count: usize,
    pub bank_count: usize,
    pub row_count: usize,
    pub is_holdout: bool,
    /// The rounds with submissions.
    pub scored_rounds: RangeInclusive<Round>,
    pub round_duration: Duration,
    /// The time between the start of the validators and the start of round 1.
    pub startup_duration: Duration,
}

impl Plan {
    /// Times a proof of each model family and its verification, and derives the durations from them.
    pub fn measure(arguments: Arguments, dataset: &Dataset) -> anyhow::Result<Self> {
        let core_count = rayon::current_num_threads();
        let default_bank_count = (core_count * BANKS_PER_CORE).min(MAX_DEFAULT_BANK_COUNT);
        let bank_count = arguments.banks.map_or(default_bank_count, |count| count as usize);
        let validator_count = usize::from(arguments.validators);
        let is_holdout = dataset.benchmark.is_salted();
        let costs = Costs::measure(dataset)?;
        let spread_over_cores = |cost: Duration, count: usize| {
            cost.mul_f64(count as f64 / core_count.min(count) as f64)
        };

        let admission =
            spread_over_cores(costs.verify + ADMISSION_COST, bank_count * validator_count);
        let mut round_duration = MIN_ROUND_DURATION.max(admission * ROUND_SLACK_FACTOR);
        let warm_up = spread_over_cores(costs.warm_up, validator_count);
        let mut startup = spread_over_cores(PROCESS_START_COST, validator_count);
        if is_holdout {
            // All proofs and verifier tables are made in the three rounds between the cut-off and
            // the first scored round.
            let proof_count = (bank_count + 4) * usize::from(arguments.rounds);
            let preparation = spread_over_cores(costs.prove, proof_count) + warm_up;
            round_duration = round_duration.max(preparation * 2 / 3);
        } else {
            startup += warm_up;
        }
        let first_round = if is_holdout { RELEASE_ROUND + ACTIVATION_DELAY } else { 1 };
        Ok(Self {
            core_count,
            validator_count,
            bank_count,
            row_count: dataset.benchmark.get_row_count(),
            is_holdout,
            scored_rounds: first_round..=first_round + Round::from(arguments.rounds) - 1,
            round_duration: Duration::from_secs(round_duration.as_secs()),
            startup_duration: MIN_STARTUP_DURATION + startup * 2,
        })
    }

    /// Returns the number of validators that are killed.
    pub fn get_fault_count(&self) -> usize {
        get_fault_limit(self.validator_count)
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { core_count, validator_count, bank_count, row_count, round_duration, .. } = self;
        let evaluation = if self.is_holdout { "holdout" } else { "public" };
        write!(
            formatter,
            "Size for {core_count} cores: {bank_count} banks, {validator_count} validators, \
             {row_count} {evaluation} rows, rounds of {round_duration:?} up to round {}",
            self.scored_rounds.end()
        )
    }
}

/// Durations on one core.
struct Costs {
    prove: Duration,
    warm_up: Duration,
    verify: Duration,
}

impl Costs {
    /// Returns the costs of an average bank, and of the tables that all models need.
    fn measure(dataset: &Dataset) -> anyhow::Result<Self> {
        let (network, forest) = (Self::measure_bank(dataset, 0)?, Self::measure_bank(dataset, 1)?);
        let average = |network_cost: Duration, forest_cost| {
            (network_cost * (BANKS_PER_FOREST - 1) + forest_cost) / BANKS_PER_FOREST
        };
        Ok(Self {
            prove: average(network.prove, forest.prove),
            warm_up: network.warm_up + forest.warm_up,
            verify: average(network.verify, forest.verify),
        })
    }

    fn measure_bank(dataset: &Dataset, bank_id: u32) -> anyhow::Result<Self> {
        let model = dataset.train_model(bank_id)?;
        let context = ProofContext {
            chain_id: [0; 32],
            round: 0,
            bank_id: 0,
            bank_key: [0; 32],
            proof_version: ProofVersion::V3,
        };
        let prover = Prover::new(dataset.benchmark.clone());
        let verifier = Verifier::new(dataset.benchmark.clone());
        rayon::ThreadPoolBuilder::new().num_threads(1).build()?.install(|| {
            let (result, prove) = measure_duration(|| prover.prove(&context, &model));
            let (statement, proof) = result?;
            let ((), warm_up) = measure_duration(|| {
                verifier.compute_missing_tables(&verifier.list_missing_tables());
                verifier.warm_up(context.proof_version);
            });
            let (result, verify) = measure_duration(|| verifier.verify(&statement, &proof));
            result?;
            Ok(Self { prove, warm_up, verify })
        })
    }
}

fn measure_duration<T>(operation: impl FnOnce() -> T) -> (T, Duration) {
    let start_time = Instant::now();
    (operation(), start_time.elapsed())
}
