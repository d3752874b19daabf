//! The keys and genesis settings of all parties.

use std::sync::Arc;
use std::time::Duration;

use zkpot_client::get_time_ms;
use zkpot_ledger::{
    Bank, BenchmarkDigest, ChainId, Configuration, ConfigurationError, Digest, Domain, Evaluation,
    ModelLimit, NEWEST_RULES_VERSION, Participant, Registrar, RewardRule, Round,
    ScheduledBenchmark, SecretKey, Settings, Signer, Timing, Validator, compute_hash,
};
use zkpot_model::Benchmark;

/// Where the secret keys and the chain id come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeySource {
    /// The operating system's generator.
    Random,
    /// A seed, so that proofs can be reused. Whoever knows the seed knows every key.
    Seed(u64),
}

impl KeySource {
    /// Returns the key number `index` of the given `role`.
    pub fn create_key(self, role: &str, index: usize) -> SecretKey {
        match self {
            Self::Random => SecretKey::generate(),
            Self::Seed(seed) => {
                SecretKey::from_seed(compute_hash(Domain::Configuration, &(seed, role, index)))
            }
        }
    }

    /// Returns the keys of validator number `index`.
    pub fn create_validator_keys(self, index: usize) -> ValidatorKeys {
        ValidatorKeys {
            validator_key: self.create_key("validator", index),
            operator_key: self.create_key("operator", index),
        }
    }
}

/// The secret keys of one validator.
#[derive(Clone, Debug)]
pub struct ValidatorKeys {
    /// The key of the process.
    pub validator_key: SecretKey,
    /// The key that approves configuration changes.
    pub operator_key: SecretKey,
}

impl ValidatorKeys {
    /// Returns the entry of validator number `index`, with placeholder addresses.
    pub fn describe_validator(&self, index: usize) -> Validator {
        Validator {
            name: format!("validator-{index}"),
            public_key: self.validator_key.get_public_key(),
            operator_key: self.operator_key.get_public_key(),
            peer_address: format!("validator-{index}.invalid:7000"),
            api_url: format!("https://validator-{index}.invalid:7001"),
        }
    }
}

/// A consortium that has not been written to disk.
///
/// A proof is bound to the chain id and a bank's key, so it can be made before the addresses and
/// the start time are set.
#[derive(Clone, Debug)]
pub struct Consortium {
    /// The genesis settings. Bank i delegates to validator i modulo the validator count.
    pub settings: Settings,
    /// The benchmark of round 1, if it is public.
    pub public_benchmark: Option<Arc<Benchmark>>,
    /// The validators' keys.
    pub validator_keys: Vec<ValidatorKeys>,
    /// The banks' keys, indexed by bank id.
    pub bank_keys: Vec<SecretKey>,
    /// The key of the only auditor.
    pub auditor_key: SecretKey,
    /// The key that releases holdout benchmarks.
    pub curator_key: SecretKey,
    /// The key that [`Self::appoint_registrar`] uses.
    pub registrar_key: SecretKey,
    /// The banks' recovery keys by bank id, once [`Self::add_recovery_keys`] has made them.
    pub recovery_keys: Vec<SecretKey>,
}

impl Consortium {
    /// Creates a consortium whose first round opens now.
    ///
    /// A public `benchmark` is scheduled for all rounds. A salted one only supplies the schema;
    /// schedule it with [`Self::schedule_holdout`].
    pub fn generate(
        key_source: KeySource,
        validator_count: usize,
        bank_count: usize,
        round_duration: Duration,
        benchmark: Arc<Benchmark>,
    ) -> Self {
        let validator_keys: Vec<_> =
            (0..validator_count).map(|index| key_source.create_validator_keys(index)).collect();
        let validators: Vec<_> = (0..)
            .zip(&validator_keys)
            .map(|(index, keys)| keys.describe_validator(index))
            .collect();
        let bank_keys: Vec<_> =
            (0..bank_count).map(|index| key_source.create_key("bank", index)).collect();
        let mut delegates = validators.iter().cycle().map(|validator| validator.name.clone());
        let banks = bank_keys.iter().enumerate().map(|(index, key)| Bank {
            delegate: delegates.next(),
            ..Bank::new(format!("bank-{index}"), key.get_public_key())
        });
        let auditor_key = key_source.create_key("auditor", 0);
        let auditor =
            Participant { name: "auditor".into(), public_key: auditor_key.get_public_key() };
        let schema_digest = Digest(benchmark.get_schema().get_digest());
        let public_benchmark = Some(benchmark).filter(|benchmark| !benchmark.is_salted());
        let schedule = public_benchmark.iter().map(|benchmark| ScheduledBenchmark {
            first_round: 1,
            digest: BenchmarkDigest(benchmark.get_digest()),
            evaluation: Evaluation::Public,
        });
        let settings = Settings {
            chain_id: ChainId(key_source.create_key("chain", 0).get_public_key().0),
            parent_hash: None,
            activation_round: 1,
            timing: Timing {
                start_time_ms: get_time_ms(),
                round_duration_ms: round_duration.as_millis().try_into().unwrap_or(u64::MAX),
            },
            banks: banks.collect(),
            validators,
            auditors: vec![auditor],
            schema_digest,
            schedule: schedule.collect(),
            reward_rule: RewardRule::default(),
            rules_version: NEWEST_RULES_VERSION,
            model_limit: ModelLimit::default(),
            curators: Vec::new(),
            max_benchmark_age_seconds: None,
            settlement_interval_seconds: None,
            period_round_count: None,
            submitter_timeout_seconds: None,
            registrars: Vec::new(),
            committee_round: None,
            schema_changes: Vec::new(),
            predecessor: None,
        };
        let curator_key = key_source.create_key("curator", 0);
        let (registrar_key, recovery_keys) = (key_source.create_key("registrar", 0), Vec::new());
        Self {
            settings,
            public_benchmark,
            validator_keys,
            bank_keys,
            auditor_key,
            curator_key,
            registrar_key,
            recovery_keys,
        }
    }

    /// Schedules the salted `benchmark` from `first_round` on, for the commitments that are
    /// registered by `cutoff_round`.
    pub fn schedule_holdout(
        &mut self,
        benchmark: &Benchmark,
        first_round: Round,
        cutoff_round: Round,
    ) {
        let curator = self.curator_key.get_public_key();
        self.settings.schedule.push(ScheduledBenchmark {
            first_round,
            digest: BenchmarkDigest(benchmark.get_digest()),
            evaluation: Evaluation::Holdout { cutoff_round, curator },
        });
        self.settings.schedule.sort_by_key(|entry| entry.first_round);
    }

    /// Lets `curator_key` announce and release rolling holdouts.
    pub fn appoint_curator(&mut self) {
        let public_key = self.curator_key.get_public_key();
        self.settings.curators = vec![Participant { name: "curator".into(), public_key }];
    }

    /// Lets `registrar_key` add banks, and manage those of the genesis.
    pub fn appoint_registrar(&mut self) {
        let registrar = Registrar::new("registrar".into(), self.registrar_key.get_public_key());
        self.update_banks(|_, bank| Bank { registrar: Some(registrar.name.clone()), ..bank });
        self.settings.registrars = vec![registrar];
    }

    /// Gives each bank a recovery key.
    pub fn add_recovery_keys(&mut self, key_source: KeySource) {
        let keys = Vec::from_iter(
            (0..self.bank_keys.len()).map(|index| key_source.create_key("recovery", index)),
        );
        self.update_banks(|index, bank| Bank {
            recovery_key: Some(keys[index].get_public_key()),
            ..bank
        });
        self.recovery_keys = keys;
    }

    /// Puts bank i into the group `group-J`, where J is i divided by `group_size`.
    pub fn assign_groups(&mut self, group_size: usize) {
        self.update_banks(|index, bank| Bank {
            group: Some(format!("group-{}", index / group_size)),
            ..bank
        });
    }

    fn update_banks(&mut self, update: impl Fn(usize, Bank) -> Bank) {
        let banks = self.settings.banks.iter().cloned().enumerate();
        self.settings.banks = banks.map(|(index, bank)| update(index, bank)).collect();
    }

    /// Validates the settings.
    pub fn build_genesis(&self) -> Result<Arc<Configuration>, ConfigurationError> {
        self.settings.clone().try_into().map(Arc::new)
    }
}
