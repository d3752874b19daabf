//! The keys, the genesis and the transactions of a simulated consortium.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use zkpot_ledger::testing::{TestConsortium, describe_validator};
use zkpot_ledger::{
    ACTIVATION_DELAY, BenchmarkDigest, Body, Change, Commitment, Configuration, Edit, EditList,
    Evaluation, ModelLimit, NEWEST_RULES_VERSION, Participant, PublicKey, Registration, Round,
    RoundContext, ScheduledBenchmark, SignedChange, Signer, Timing, Transaction, Validator,
    Withdrawal, get_quorum_size,
};
use zkpot_model::{
    Architecture, ConfusionMatrix, ForestShape, ModelShape, ProofContext, Statement,
};

use crate::crypto::{PlainSigner, compute_proof};
use crate::{HostIndex, Setup, TransactionKind};

/// The Unix time at which every simulation and its round 1 start.
pub(crate) const START_TIME_MS: u64 = 1_800_000_000_000;
/// The number of member banks, unless a scenario needs more for a spike.
pub(crate) const BANK_COUNT: usize = 8;
const MAX_BANK_COUNT: usize = 128;
/// The indexes of the keys that follow the member banks'.
const UNKNOWN_KEY_INDEX: usize = MAX_BANK_COUNT;
const CURATOR_KEY_INDEX: usize = MAX_BANK_COUNT + 1;
const FIRST_ROTATED_KEY_INDEX: usize = MAX_BANK_COUNT + 2;
/// The digest of the benchmark that hosts lack until it is released.
pub(crate) const HOLDOUT_DIGEST: BenchmarkDigest = BenchmarkDigest([3; 32]);

/// Real curve points, because a configuration accepts no other keys.
static KEYS: LazyLock<TestConsortium> =
    LazyLock::new(|| TestConsortium::new(0, 64, FIRST_ROTATED_KEY_INDEX + BANK_COUNT));

static VALIDATOR_INDEXES: LazyLock<BTreeMap<PublicKey, HostIndex>> =
    LazyLock::new(|| KEYS.settings.validators.iter().map(|v| v.public_key).zip(0..).collect());

/// One edit of the members, or of the rules that they follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Membership {
    /// The host joins the validators.
    Add(HostIndex),
    /// The genesis validator leaves.
    Remove(HostIndex),
    /// The second host takes over the name of the first, which is a genesis validator.
    Replace(HostIndex, HostIndex),
    /// The bank changes its key.
    RotateBankKey(usize),
    /// The newest rules replace those of the genesis.
    RaiseRulesVersion,
}

/// Returns the key of validator `host`.
pub fn get_validator_signer(host: HostIndex) -> PlainSigner {
    PlainSigner(KEYS.settings.validators[host].public_key)
}

/// Returns the validator that holds `key`.
pub(crate) fn find_validator(key: &PublicKey) -> Option<HostIndex> {
    VALIDATOR_INDEXES.get(key).copied()
}

fn get_bank_key(index: usize) -> PublicKey {
    KEYS.settings.banks[index].public_key.expect("every test bank has a key")
}

/// Returns the genesis of `setup`.
pub(crate) fn build_genesis(setup: &Setup) -> Arc<Configuration> {
    let mut settings = KEYS.settings.clone();
    settings.timing =
        Timing { start_time_ms: START_TIME_MS, round_duration_ms: setup.round_duration_ms };
    settings.rules_version = setup.genesis_rules_version;
    settings.settlement_interval_seconds = setup.settlement_interval_seconds;
    settings.submitter_timeout_seconds = setup.submitter_timeout_seconds;
    if settings.rules_version == 1 {
        settings.model_limit = ModelLimit::MaxHiddenUnits(128);
    }
    settings.validators.truncate(setup.validator_count);
    settings.banks.truncate(setup.bank_count.min(MAX_BANK_COUNT));
    for index in 0..settings.banks.len() {
        settings.banks[index].delegate =
            Some(settings.validators[index % setup.validator_count].name.clone());
    }
    if setup.has_curator {
        let public_key = get_bank_key(CURATOR_KEY_INDEX);
        settings.curators.push(Participant { name: "curator".to_owned(), public_key });
    }
    if setup.has_registrar {
        crate::member_edits::appoint_registrar(&mut settings);
    }
    if let Some(first_round) = setup.holdout_round {
        let curator = get_bank_key(CURATOR_KEY_INDEX);
        let evaluation =
            Evaluation::Holdout { cutoff_round: first_round - ACTIVATION_DELAY, curator };
        let public = ScheduledBenchmark { first_round: first_round + 1, ..settings.schedule[0] };
        let holdout = ScheduledBenchmark { first_round, digest: HOLDOUT_DIGEST, evaluation };
        settings.schedule.extend([holdout, public]);
    }
    Arc::new(settings.try_into().expect("the simulated settings are valid"))
}

/// Signs a transaction for a sender that believes `context` to be in force.
pub(crate) fn build_transaction(
    bank: usize,
    round: Round,
    kind: &TransactionKind,
    context: &RoundContext,
) -> Transaction {
    let configuration = context.get_configuration();
    let quorum_size = get_quorum_size(configuration.validators.len());
    let bank_key = configuration.banks[bank].public_key.expect("no simulated bank leaves");
    let mut statement = build_statement(configuration, bank, round, bank_key);
    let mut proven_statement = None;
    match kind {
        TransactionKind::Change(edits) => {
            return build_change(configuration, round, edits, quorum_size);
        }
        TransactionKind::UnapprovedChange(edits) => {
            return build_change(configuration, round, edits, quorum_size - 1);
        }
        TransactionKind::MemberEdit(edit) => {
            return edit.build_transaction(bank, round, configuration);
        }
        TransactionKind::Registration => {
            let commitment = Commitment(statement.commitment);
            let body = Body::Registration(Registration { sequence_number: round, commitment });
            let signer = PlainSigner(bank_key);
            return Transaction::sign(&signer, configuration.chain_id, round, body, Bytes::new());
        }
        TransactionKind::Withdrawal(digest_byte) => {
            let digest = BenchmarkDigest([*digest_byte; 32]);
            let body = Body::Withdrawal(Withdrawal { digest, source_id: None });
            let signer = PlainSigner(get_bank_key(CURATOR_KEY_INDEX));
            return Transaction::sign(&signer, configuration.chain_id, round, body, Bytes::new());
        }
        TransactionKind::Submission(true_positives) => {
            statement.score = build_score(*true_positives);
        }
        TransactionKind::CostlySubmission(true_positives) => {
            let shape =
                ForestShape::new(512, 2_048, 256, 255, 32).expect("it is within the limits");
            (statement.shape, statement.score) =
                (ModelShape::Forest(shape), build_score(*true_positives));
        }
        TransactionKind::UnregisteredModel => statement.commitment[0] ^= 0x80,
        TransactionKind::InflatedScore => {
            proven_statement = Some(statement.clone());
            statement.score = build_score(100);
        }
        TransactionKind::CopiedProof => {
            let victim = (bank + 1) % BANK_COUNT;
            let original = build_statement(configuration, victim, round, get_bank_key(victim));
            statement.commitment = original.commitment;
            proven_statement = Some(original);
        }
        TransactionKind::ReplayedProof => {
            proven_statement = Some(build_statement(configuration, bank, round - 1, bank_key));
        }
        TransactionKind::UnknownBank => {
            statement.context.bank_key = get_bank_key(UNKNOWN_KEY_INDEX).0
        }
        TransactionKind::InvalidSignature => statement.score = build_score(98),
    }
    let benchmark = configuration.get_benchmark(round).expect("every round has a benchmark");
    let signer = PlainSigner(PublicKey(statement.context.bank_key));
    let proof = compute_proof(proven_statement.as_ref().unwrap_or(&statement));
    let mut transaction =
        Transaction::sign_submission(&signer, benchmark.digest, &statement, proof).bind_to_cutoff(
            &signer,
            context.get_cutoff_record_hash().filter(|_| context.get_benchmark() == Some(benchmark)),
        );
    if *kind == TransactionKind::InvalidSignature {
        transaction.signed_header.signature.0[0] ^= 1;
    }
    transaction
}

fn build_statement(
    configuration: &Configuration,
    bank: usize,
    round: Round,
    bank_key: PublicKey,
) -> Statement {
    let (chain_id, bank_key) = (configuration.chain_id.0, bank_key.0);
    Statement {
        context: ProofContext {
            chain_id,
            round,
            bank_id: bank as u32,
            bank_key,
            proof_version: configuration.get_proof_version(),
        },
        shape: Architecture::new(30, &[16]).expect("30-16-1 is within the limits").into(),
        commitment: [bank as u8; 32],
        score: build_score(99),
    }
}

fn build_score(true_positives: u32) -> ConfusionMatrix {
    let false_negatives = 100 - true_positives;
    ConfusionMatrix { true_positives, true_negatives: 900, false_positives: 0, false_negatives }
}

pub(crate) fn build_edits(parent: &Configuration, edits: &[Membership]) -> EditList {
    let describe_host = |host: HostIndex| describe_validator(host, &KEYS.validator_keys[host]);
    let edits = edits.iter().map(|edit| match *edit {
        Membership::Add(host) => Edit::AddValidator(describe_host(host)),
        Membership::Remove(host) => Edit::RemoveValidator { name: describe_host(host).name },
        Membership::Replace(old, new) => Edit::ReplaceValidator(Validator {
            name: describe_host(old).name,
            ..describe_host(new)
        }),
        Membership::RaiseRulesVersion => Edit::SetRulesVersion(NEWEST_RULES_VERSION),
        Membership::RotateBankKey(bank) => Edit::RotateBankKey {
            name: parent.banks[bank].name.clone(),
            public_key: get_bank_key(FIRST_ROTATED_KEY_INDEX + bank),
        },
    });
    edits.collect()
}

fn build_change(
    parent: &Configuration,
    round: Round,
    edits: &[Membership],
    approval_count: usize,
) -> Transaction {
    let change = Change { parent_hash: parent.get_hash(), edits: build_edits(parent, edits) };
    let operators = parent.validators.iter().map(|validator| PlainSigner(validator.operator_key));
    let approvals =
        operators.take(approval_count).map(|key| change.create_approval(&key)).collect();
    let sender: &dyn Signer = &PlainSigner(parent.validators[0].operator_key);
    let body = Body::Change(Box::new(SignedChange { change, approvals }));
    Transaction::sign(sender, parent.chain_id, round, body, Bytes::new())
}
