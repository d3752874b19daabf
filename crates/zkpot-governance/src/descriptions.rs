//! The TOML files that describe a genesis and a configuration change. They hold no secret.

use std::path::{Path, PathBuf};
use std::time::Duration;

use rand::RngExt;
use serde::Deserialize;
use zkpot_client::{get_directory, get_time_ms};
use zkpot_files::{FileFormat, FormatVersion, read_toml};
use zkpot_ledger::{
    Bank, BenchmarkDigest, ChainId, Change, Configuration, Digest, Edit, Evaluation, ModelLimit,
    NEWEST_RULES_VERSION, Participant, PublicKey, Registrar, RewardRule, Round, ScheduledBenchmark,
    Settings, Timing, Validator,
};
use zkpot_model::{Benchmark, ProofVersion};

use crate::GovernanceError;
use crate::members::{check_new_groups, check_new_members};
use crate::readiness::check_change_length;

/// Validators finalize every round since the start, so a mistyped year must not pass.
const MAX_START_AGE: Duration = Duration::from_secs(24 * 60 * 60);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct GenesisFile {
    #[serde(default, rename = "version")]
    _version: FormatVersion,
    /// A TOML date and time, or the same in quotes.
    start_time: Option<toml::Value>,
    round_seconds: u32,
    schema_digest: Option<Digest>,
    max_hidden_units: Option<u32>,
    max_verification_cost: Option<u32>,
    #[serde(default)]
    reward_rule: RewardRule,
    #[serde(default)]
    benchmarks: Vec<BenchmarkEntry>,
    validators: Vec<Validator>,
    #[serde(default)]
    banks: Vec<BankEntry>,
    #[serde(default)]
    auditors: Vec<Participant>,
    #[serde(default)]
    curators: Vec<Participant>,
    #[serde(default)]
    registrars: Vec<Registrar>,
    max_benchmark_age_seconds: Option<u32>,
    settlement_interval_seconds: Option<u32>,
    period_round_count: Option<u32>,
    submitter_timeout_seconds: Option<u32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ChangeFile {
    #[serde(default, rename = "version")]
    _version: FormatVersion,
    #[serde(default)]
    edits: Vec<Edit>,
    #[serde(default)]
    benchmarks: Vec<BenchmarkEntry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BankEntry {
    name: String,
    public_key: PublicKey,
    delegate: Option<String>,
    recovery_key: Option<PublicKey>,
    registrar: Option<String>,
    group: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum EvaluationKind {
    Public,
    Holdout,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BenchmarkEntry {
    first_round: Round,
    evaluation: EvaluationKind,
    file: Option<PathBuf>,
    digest: Option<BenchmarkDigest>,
    schema_digest: Option<Digest>,
    cutoff_round: Option<Round>,
    curator: Option<PublicKey>,
}

impl BenchmarkEntry {
    /// Returns the schedule entry. Its schema, if known, must be `schema_digest`, and sets that if
    /// it is `None`.
    fn resolve_entry(
        self,
        directory: &Path,
        schema_digest: &mut Option<Digest>,
        proof_version: ProofVersion,
    ) -> Result<ScheduledBenchmark, GovernanceError> {
        let first_round = self.first_round;
        let reject = |cause| Err(GovernanceError::InvalidBenchmark { first_round, cause });
        let evaluation = match (self.evaluation, self.cutoff_round, self.curator) {
            (EvaluationKind::Public, None, None) => Evaluation::Public,
            (EvaluationKind::Holdout, Some(cutoff_round), Some(curator)) => {
                Evaluation::Holdout { cutoff_round, curator }
            }
            (EvaluationKind::Public, ..) => {
                return reject("only a holdout has `cutoff_round` and `curator`");
            }
            (EvaluationKind::Holdout, ..) => {
                return reject("a holdout needs `cutoff_round` and `curator`");
            }
        };
        let mut check_schema = |actual| match *schema_digest.get_or_insert(actual) {
            expected if expected == actual => Ok(()),
            expected => Err(GovernanceError::WrongSchema { first_round, expected, actual }),
        };
        self.schema_digest.map(&mut check_schema).transpose()?;
        let path = match (self.file, self.digest) {
            (None, Some(digest)) => {
                return Ok(ScheduledBenchmark { first_round, digest, evaluation });
            }
            (Some(file), None) => directory.join(file),
            _ => return reject("expected either `file` or `digest`"),
        };
        let benchmark = Benchmark::read_file(&path)?;
        benchmark.check_size(proof_version)?;
        match (self.evaluation, benchmark.is_salted()) {
            (EvaluationKind::Holdout, false) => {
                return reject("a holdout must be salted; use `benchmark create --holdout`");
            }
            (EvaluationKind::Public, true) => {
                return reject(
                    "the file is a holdout, and public evaluation would publish its rows",
                );
            }
            _ => {}
        }
        check_schema(Digest(benchmark.get_schema().get_digest()))?;
        Ok(ScheduledBenchmark {
            first_round,
            digest: BenchmarkDigest(benchmark.get_digest()),
            evaluation,
        })
    }
}

/// Builds a genesis with a fresh chain id from the description at `path`.
pub fn create_genesis(path: &Path) -> Result<Configuration, GovernanceError> {
    let file: GenesisFile = read_toml(path)?;
    let mut schema_digest = file.schema_digest;
    let mut schedule = (file.benchmarks.into_iter())
        .map(|entry| {
            entry.resolve_entry(get_directory(path), &mut schema_digest, ProofVersion::NEWEST)
        })
        .collect::<Result<Vec<_>, _>>()?;
    if schedule.is_empty() && file.curators.is_empty() {
        return Err(GovernanceError::NoBenchmark);
    }
    schedule.sort_by_key(|entry| entry.first_round);
    let mut default_delegates =
        file.validators.iter().cycle().map(|validator| validator.name.clone());
    let banks = file.banks.into_iter().map(|entry| Bank {
        delegate: entry.delegate.or_else(|| default_delegates.next()),
        recovery_key: entry.recovery_key,
        registrar: entry.registrar,
        group: entry.group,
        ..Bank::new(entry.name, entry.public_key)
    });
    let settings = Settings {
        chain_id: ChainId(rand::rng().random()),
        parent_hash: None,
        activation_round: 1,
        timing: Timing {
            start_time_ms: file.start_time.map_or_else(|| Ok(get_time_ms()), parse_start_time)?,
            round_duration_ms: u64::from(file.round_seconds) * 1000,
        },
        banks: banks.collect(),
        validators: file.validators,
        auditors: file.auditors,
        curators: file.curators,
        max_benchmark_age_seconds: file.max_benchmark_age_seconds,
        settlement_interval_seconds: file.settlement_interval_seconds,
        period_round_count: file.period_round_count,
        submitter_timeout_seconds: file.submitter_timeout_seconds,
        registrars: file.registrars,
        committee_round: None,
        schema_changes: Vec::new(),
        predecessor: None,
        schema_digest: schema_digest.ok_or(GovernanceError::NoSchema)?,
        schedule,
        reward_rule: file.reward_rule,
        rules_version: NEWEST_RULES_VERSION,
        model_limit: match (file.max_hidden_units, file.max_verification_cost) {
            (Some(_), Some(_)) => return Err(GovernanceError::TwoModelLimits),
            (Some(limit), None) => ModelLimit::MaxHiddenUnits(limit),
            (None, limit) => limit.map(ModelLimit::MaxVerificationCost).unwrap_or_default(),
        },
    };
    let genesis = Configuration::try_from(settings)?;
    check_new_members(&genesis, None)?;
    check_new_groups(&genesis, None)?;
    Ok(genesis)
}

/// Builds the change of `parent` that the file at `path` describes, and checks that it would be
/// valid from `activation_round` on.
pub fn create_change(
    path: &Path,
    parent: &Configuration,
    activation_round: Round,
) -> Result<Change, GovernanceError> {
    let ChangeFile { mut edits, benchmarks, .. } = read_toml(path)?;
    let mut settings = Settings { activation_round, ..Settings::clone(parent) };
    for edit in &edits {
        match *edit {
            Edit::ScheduleSchema(schema) => settings.schedule_schema(schema)?,
            Edit::SetRulesVersion(version) => settings.rules_version = version,
            _ => {}
        }
    }
    for entry in benchmarks {
        let schema_digest =
            settings.get_schema_digest(entry.cutoff_round.unwrap_or(entry.first_round));
        edits.push(Edit::ScheduleBenchmark(entry.resolve_entry(
            get_directory(path),
            &mut Some(schema_digest),
            settings.get_proof_version(),
        )?));
    }
    if edits.is_empty() {
        return Err(GovernanceError::NoEdits);
    }
    build_change(edits, parent, activation_round)
}

/// Returns the change of `parent` with `edits`, if it would be valid from `activation_round` on.
pub(crate) fn build_change(
    edits: Vec<Edit>,
    parent: &Configuration,
    activation_round: Round,
) -> Result<Change, GovernanceError> {
    let change = Change { parent_hash: parent.get_hash(), edits: edits.into() };
    check_change_length(&change, parent)?;
    let child = change.apply_to(parent, activation_round)?;
    check_new_members(&child, Some(parent))?;
    check_new_groups(&child, Some(parent))?;
    Ok(change)
}

fn parse_start_time(value: toml::Value) -> Result<u64, GovernanceError> {
    let value = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    let time: jiff::Timestamp =
        value.parse().map_err(|_| GovernanceError::InvalidStartTime { value })?;
    check_start_time(time)
}

/// Returns `time` in Unix milliseconds, unless it is older than [`MAX_START_AGE`].
pub(crate) fn check_start_time(time: jiff::Timestamp) -> Result<u64, GovernanceError> {
    u64::try_from(time.as_millisecond())
        .ok()
        .filter(|time_ms| {
            Duration::from_millis(get_time_ms().saturating_sub(*time_ms)) <= MAX_START_AGE
        })
        .ok_or(GovernanceError::PastStartTime(time))
}
