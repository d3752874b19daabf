//! A consortium whose keys follow from a seed, for tests, simulations and benchmarks.
//!
//! Whoever knows the seed knows every secret key.

pub mod batches;
pub mod signatures;

use std::sync::Arc;

use bytes::Bytes;
use zkpot_model::{Architecture, ConfusionMatrix};

use crate::claims::Finalize;
use crate::{
    Bank, BenchmarkDigest, Body, Certificate, ChainId, Claim, Commitment, Committee, Configuration,
    Digest, Domain, Evaluation, FinalRecord, ModelLimit, NEWEST_RULES_VERSION, QuorumCollector,
    Record, Registration, RewardRule, Round, ScheduledBenchmark, SecretKey, Settings, Signer,
    Submission, Timing, Transaction, Validator, compute_hash,
};

/// The secret keys and genesis settings of a consortium. Tests edit `settings` as they need.
#[derive(Clone, Debug)]
pub struct TestConsortium {
    /// The validators' keys, which are also their operators' keys.
    pub validator_keys: Vec<SecretKey>,
    /// The banks' keys. Bank i delegates to validator i modulo the validator count.
    pub bank_keys: Vec<SecretKey>,
    /// The genesis settings: one-minute rounds from time 0, on one public benchmark digest.
    pub settings: Settings,
}

/// Returns the key number `index` of the given `role`.
pub fn derive_key(seed: u64, role: &str, index: usize) -> SecretKey {
    SecretKey::from_seed(compute_hash(Domain::Configuration, &(seed, role, index)))
}

/// Returns the entry of validator number `index`, with addresses that are never connected to.
pub fn describe_validator(index: usize, key: &SecretKey) -> Validator {
    Validator {
        name: format!("validator-{index}"),
        public_key: key.get_public_key(),
        operator_key: key.get_public_key(),
        peer_address: format!("validator-{index}.invalid:7000"),
        api_url: format!("https://validator-{index}.invalid:7001"),
    }
}

impl TestConsortium {
    /// Derives a consortium from `seed`.
    pub fn new(seed: u64, validator_count: usize, bank_count: usize) -> Self {
        let derive_keys =
            |role, count| (0..count).map(|index| derive_key(seed, role, index)).collect::<Vec<_>>();
        let validator_keys = derive_keys("validator", validator_count);
        let bank_keys = derive_keys("bank", bank_count);
        let banks = bank_keys.iter().enumerate().map(|(index, key)| Bank {
            delegate: Some(format!("validator-{}", index % validator_count)),
            ..Bank::new(format!("bank-{index}"), key.get_public_key())
        });
        let validators = validator_keys.iter().enumerate();
        let settings = Settings {
            chain_id: ChainId(compute_hash(Domain::Configuration, &seed)),
            parent_hash: None,
            activation_round: 1,
            timing: Timing { start_time_ms: 0, round_duration_ms: 60_000 },
            validators: validators.map(|(index, key)| describe_validator(index, key)).collect(),
            banks: banks.collect(),
            auditors: Vec::new(),
            schema_digest: Digest([1; 32]),
            schedule: vec![ScheduledBenchmark {
                first_round: 1,
                digest: BenchmarkDigest([2; 32]),
                evaluation: Evaluation::Public,
            }],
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
        Self { validator_keys, bank_keys, settings }
    }

    /// Returns the genesis.
    pub fn build_genesis(&self) -> Arc<Configuration> {
        Arc::new(self.settings.clone().try_into().expect("the test settings are valid"))
    }

    /// Returns a well-formed submission of `true_positives` out of 100, and all 900 negatives. Its
    /// `proof` is arbitrary bytes, which no real verifier accepts.
    pub fn sign_submission(
        &self,
        bank_index: usize,
        round: Round,
        true_positives: u32,
        proof: Bytes,
    ) -> Transaction {
        let benchmark = self.settings.schedule.iter().rfind(|entry| entry.first_round <= round);
        let body = Body::Submission(Submission {
            benchmark_digest: benchmark.map_or(BenchmarkDigest([0; 32]), |entry| entry.digest),
            shape: Architecture::new(30, &[16]).expect("30-16-1 is within the limits").into(),
            commitment: Commitment(self.bank_keys[bank_index].get_public_key().0),
            score: ConfusionMatrix {
                true_positives,
                true_negatives: 900,
                false_positives: 0,
                false_negatives: 100 - true_positives,
            },
            proof_hash: compute_hash(Domain::Proof, &proof[..]),
            proof_version: self.settings.get_proof_version(),
            cutoff_record_hash: None,
        });
        Transaction::sign(&self.bank_keys[bank_index], self.settings.chain_id, round, body, proof)
    }

    /// Returns a bank's first registration in `round`.
    pub fn sign_registration(&self, bank_index: usize, round: Round) -> Transaction {
        let key = &self.bank_keys[bank_index];
        let commitment = Commitment(key.get_public_key().0);
        let body = Body::Registration(Registration { sequence_number: 0, commitment });
        Transaction::sign(key, self.settings.chain_id, round, body, Bytes::new())
    }

    /// Returns the certificate of the first quorum of `validator_keys` on `claim`.
    pub fn certify_claim<C: Claim>(&self, committee: &Committee, claim: C) -> Certificate<C> {
        let mut collector = QuorumCollector::default();
        self.validator_keys
            .iter()
            .filter_map(|key| committee.sign_claim(key, claim.clone()))
            .find_map(|signed| collector.add_claim(committee, signed))
            .expect("the keys include a quorum of the committee")
            .into_inner()
    }

    /// Returns `record` with a finality certificate of view 0.
    pub fn finalize_record(&self, committee: &Committee, record: Record) -> FinalRecord {
        let claim = Finalize { view: 0, record_hash: record.header.compute_hash() };
        FinalRecord { record, certificate: self.certify_claim(committee, claim) }
    }
}

impl FinalRecord {
    /// Returns the result of `bank_id` as a validator does. `max_bank_count` is that of
    /// [`Record::build_index`].
    pub fn prove_bank_result(
        &self,
        bank_id: crate::BankId,
        max_bank_count: usize,
    ) -> crate::BankResult {
        let (final_header, index) =
            (self.to_final_header(), self.record.build_index(max_bank_count));
        let prove = || {
            crate::IndexedRecord::new(&final_header, &borsh::to_vec(self)?, &index?)
                .prove_bank_result(bank_id)
        };
        prove().expect("the entries are those of the header")
    }
}
