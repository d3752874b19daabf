//! The workload file. A time in it is in seconds relative to a round's deadline.

mod membership;
mod sites;
mod validation;

use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use zkpot_consensus::Parameters;
use zkpot_ledger::{ACTIVATION_DELAY, Round};

pub use self::membership::Membership;
pub use self::sites::{Links, Processor, Region};
use crate::model_kind::ModelShare;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    pub seed: u64,
    #[serde(rename = "validators")]
    pub validator_count: usize,
    #[serde(rename = "banks")]
    pub bank_count: usize,
    /// The banks with the lowest ids submit, by default all. The others only download holdouts.
    submitting_banks: Option<usize>,
    /// The banks with the lowest ids that begin to prove at their arrival time, and then submit.
    #[serde(default, rename = "proving_banks")]
    pub proving_bank_count: usize,
    #[serde(rename = "rounds")]
    pub last_round: Round,
    pub round_seconds: f64,
    pub benchmark_rows: usize,
    pub feature_count: usize,
    /// Whether the generated rows compress like a real table of hundreds of columns.
    #[serde(default, rename = "sparse_rows")]
    pub has_sparse_rows: bool,
    pub data: Option<DataFiles>,
    #[serde(default)]
    pub gateway_zipf: f64,
    #[serde(default)]
    pub round_trip_ms: f64,
    /// By default `round_trip_ms`.
    pub bank_round_trip_ms: Option<f64>,
    /// They replace the two round trips above.
    #[serde(default)]
    pub regions: Vec<Region>,
    #[serde(default)]
    pub processors: Vec<Processor>,
    #[serde(default)]
    pub links: Links,
    /// The kernel's name for the algorithm of `Links::Tcp`, by default `cubic`.
    pub congestion_control: Option<String>,
    /// Every namespace's `net.ipv4.tcp_slow_start_after_idle` with `Links::Tcp`, by default true.
    pub slow_start_after_idle: Option<bool>,
    /// The uplink of each bank that no processor hosts.
    pub bank_uplink_mbit_s: Option<f64>,
    /// The rate at which each validator can send to the banks.
    pub validator_link_mbit_s: Option<f64>,
    /// Whether the network has that limit. Otherwise each load generator simulates its share of it.
    #[serde(default, rename = "real_validator_links")]
    pub has_real_validator_links: bool,
    #[serde(default)]
    pub single_core_validators: Vec<usize>,
    #[serde(default)]
    pub connections: Connections,
    /// Whether a bank with a receipt reads its result after the deadline, as it does by default.
    read_results: Option<bool>,
    pub connection_flood: Option<ConnectionFlood>,
    /// How long before its honest submission a bank connects, as it does while it proves.
    #[serde(default)]
    pub connect_ahead_seconds: f64,
    #[serde(default)]
    pub loss_percent: f64,
    /// The packets that are lost in each direction between a bank and a validator.
    #[serde(default)]
    pub bank_loss_percent: f64,
    /// The setting of the genesis.
    pub period_round_count: Option<u32>,
    /// The setting of every validator.
    pub log_retention_seconds: Option<u32>,
    /// The validators' `[parameters]`.
    #[serde(default)]
    pub parameters: Parameters,
    pub models: Vec<ModelShare>,
    pub arrivals: Vec<Arrival>,
    #[serde(default)]
    pub traffic: Vec<Traffic>,
    #[serde(default)]
    pub faults: Vec<FaultSpec>,
    pub holdout: Option<Holdout>,
    #[serde(default)]
    pub changes: Vec<ChangeSpec>,
    pub membership: Option<Membership>,
}

/// The connections that carry a bank's honest submissions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Connections {
    /// Each submission opens its own, as `zkpot submit` does.
    #[default]
    New,
    /// The bank keeps them open during the whole run, as the agent does.
    Connected,
}

/// Anonymous connections to one validator, in every round.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConnectionFlood {
    pub validator: usize,
    /// Connections per second.
    pub rate: f64,
    pub from: f64,
    pub to: f64,
}

/// CSV files that replace the generated rows.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DataFiles {
    pub benchmark: PathBuf,
    pub training: PathBuf,
    pub label_column: String,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Arrival {
    pub share: f64,
    pub from: f64,
    pub to: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    pub kind: TrafficKind,
    pub count: usize,
    pub from: f64,
    pub to: f64,
    #[serde(default)]
    pub bank_zipf: f64,
    /// Makes this a flood: only this many banks send it, over connections that they keep open.
    #[serde(rename = "banks")]
    pub flooding_bank_count: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum TrafficKind {
    /// The bank's submission again, byte for byte, to one random validator.
    Duplicate,
    /// A valid submission of another model, which in a holdout round is unregistered.
    Resubmission,
    /// A resubmission to one random validator, which may be in a minority partition.
    #[serde(alias = "single_gateway")]
    SingleValidator,
    CrashedBank,
    /// A crashed bank that sends the same transaction again.
    RestartedBank,
    WithheldCertificate,
    /// A resubmission whose votes the bank renews, without a certificate, until the round has ended.
    StallingBank,
    /// Another bank's commitment, score and proof, signed by the sender.
    CopiedProof,
    /// The sender's proof for another round, signed for this one.
    ReplayedRound,
    InflatedScore,
    /// A well-formed proof that fails only the verifier's last check.
    CorruptProof,
    UnknownBank,
    RetiredKey,
    Read,
    Poll,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultSpec {
    pub kind: FaultKind,
    pub round: Round,
    pub at: f64,
    pub duration: Option<f64>,
    pub select: Selection,
    pub count: Option<usize>,
    pub delay_ms: Option<f64>,
    pub offset_seconds: Option<f64>,
    pub loss_percent: Option<f64>,
    /// The share of one core that a validator under a CPU quota gets.
    pub percent: Option<f64>,
    pub behavior: Option<Behavior>,
    pub client_behavior: Option<ClientBehavior>,
}

impl FaultSpec {
    pub fn get_clock_offset_ms(&self) -> Option<i64> {
        self.offset_seconds.map(|seconds| (seconds * 1000.0) as i64)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum FaultKind {
    Kill,
    Pause,
    Partition,
    /// A partition that also cuts off the banks.
    Isolate,
    Wipe,
    Rollback,
    Slow,
    CpuQuota,
    ClockSkew,
    CutInbound,
    CutOutbound,
    PacketLoss,
    Byzantine,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
#[serde(
    expecting = "expected \"random\", \"proposers\", \"busiest\", { region = NAME } or a list of validator indexes"
)]
pub enum Selection {
    /// Like the next two, it selects only validators with no active fault.
    Random,
    Proposers,
    Busiest,
    Region(String),
    #[serde(untagged)]
    Indexes(Vec<usize>),
}

/// How a Byzantine validator rewrites its messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::VariantArray)]
#[serde(rename_all = "snake_case")]
pub enum Behavior {
    /// It sends heartbeats and nothing else.
    HeartbeatsOnly,
    /// The same, but only towards half of the validators.
    Withhold,
    /// Half of the validators get another manifest, a malformed proposal and conflicting ballots.
    Equivocate,
    /// No admissions, an empty manifest and a malformed proposal.
    Censor,
    /// An announcement, a manifest and an inventory of transactions that do not exist.
    FakeIds,
    /// `Closed` before the deadline.
    CloseEarly,
    /// Corrupted proofs, admissions and records, and heartbeats that claim a later round.
    CorruptData,
    /// No `Closed` and no manifest, but it takes part in everything else.
    DelaySeal,
    /// It relays no piece of a proof, and is otherwise correct.
    WithholdPieces,
    /// It relays pieces with other bytes, and is otherwise correct.
    CorruptPieces,
}

/// How a Byzantine validator responds to a bank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClientBehavior {
    /// It never answers a submission.
    Stall,
    /// False votes, acks, certificates, receipts and refusals.
    Lie,
    /// Validly signed votes and acks for everything, unchecked: false verdicts and false witnesses.
    VoteForAll,
    /// The same, but no vote carries a verdict.
    WithholdVerdicts,
    /// It never answers a read or a download.
    StallReads,
    /// It answers them at 2.5 KB/s.
    TrickleReads,
    /// It changes their bodies.
    CorruptReads,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Holdout {
    pub first_round: Round,
    /// Relative to the deadline of `first_round`, or with `rolling` to those of the rounds that
    /// record each announcement and release.
    pub release_at: f64,
    /// Whether a curator supplies other rows for each round from `first_round` on.
    #[serde(default, rename = "rolling")]
    pub is_rolling: bool,
    /// By default `benchmark_rows`.
    #[serde(rename = "rows")]
    pub row_count: Option<usize>,
    /// Makes the run start this long before the first cut-off, with no submission before `first_round`.
    pub lead_seconds: Option<f64>,
}

impl Holdout {
    /// Returns the number of rounds from a holdout's cut-off round to its first round.
    pub fn get_cutoff_distance(&self) -> Round {
        ACTIVATION_DELAY * if self.is_rolling { 2 } else { 1 }
    }

    /// Returns whether banks submit in `round`.
    pub fn has_submissions(&self, round: Round) -> bool {
        self.lead_seconds.is_none() || round >= self.first_round
    }

    /// Returns the first cut-off round, in which banks register.
    pub fn get_cutoff_round(&self) -> Round {
        self.first_round - self.get_cutoff_distance()
    }
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChangeSpec {
    pub round: Round,
    pub at: f64,
    #[serde(default)]
    pub replace_validators: usize,
    #[serde(default)]
    pub rotate_bank_keys: usize,
}

impl Workload {
    /// Reads the file at `path`, replaces the keys that `overrides` has, and validates the result.
    pub fn read_file(path: &Path, overrides: toml::Table) -> anyhow::Result<Self> {
        // Only this error has a line number.
        let mut workload: Self = zkpot_files::read_toml(path)?;
        if !overrides.is_empty() {
            let mut table: toml::Table = zkpot_files::read_toml(path)?;
            table.extend(overrides);
            workload = table.try_into().context("--set")?;
        }
        if let (Some(data), Some(directory)) = (&mut workload.data, path.parent()) {
            data.benchmark = directory.join(&data.benchmark);
            data.training = directory.join(&data.training);
        }
        workload.validate_settings().with_context(|| path.display().to_string())?;
        Ok(workload)
    }

    /// Returns the microseconds from the opening of round 1 to a time in the file.
    pub fn get_offset_us(&self, round: Round, seconds: f64) -> i64 {
        let round_duration_us = self.get_round_duration_ms() as i64 * 1000;
        round as i64 * round_duration_us + (seconds * 1e6).round() as i64
    }

    pub fn get_submitting_bank_count(&self) -> usize {
        self.submitting_banks.unwrap_or(self.bank_count)
    }

    pub fn should_read_results(&self) -> bool {
        self.read_results.unwrap_or(true)
    }

    pub fn get_round_duration_ms(&self) -> u64 {
        (self.round_seconds * 1000.0).round() as u64
    }

    /// Returns the number of validator processes: those of the genesis, then their replacements.
    pub fn get_process_count(&self) -> usize {
        self.validator_count
            + self.changes.iter().map(|change| change.replace_validators).sum::<usize>()
    }

    /// Iterates over the changes that are in effect in `round`.
    pub fn iterate_active_changes(&self, round: Round) -> impl Iterator<Item = &ChangeSpec> {
        self.changes.iter().filter(move |change| change.round + ACTIVATION_DELAY <= round)
    }

    /// Returns the process index of each member of the committee of `round`. Changes replace the
    /// members in ascending order of index.
    pub fn get_committee_processes(&self, round: Round) -> Vec<usize> {
        let mut processes = Vec::from_iter(0..self.validator_count);
        let replaced_count =
            self.iterate_active_changes(round).map(|change| change.replace_validators).sum();
        for replacement in 0..replaced_count {
            processes[replacement % self.validator_count] = self.validator_count + replacement;
        }
        processes
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    const BASE: &str = "name = 'test'\nseed = 1\nvalidators = 7\nbanks = 100\nrounds = 3\n\
        round_seconds = 60\nbenchmark_rows = 64\nfeature_count = 4\ngateway_zipf = 1.1\n\
        models = [{ hidden = [4], share = 1.0 }]\n\
        arrivals = [{ share = 0.2, from = -55.0, to = -30.0 }, { share = 0.8, from = -30, to = 0 }]";

    /// Parses a small workload followed by `more_keys`.
    pub fn parse_workload(more_keys: &str) -> anyhow::Result<Workload> {
        let workload: Workload = toml::from_str(&format!("{BASE}\n{more_keys}"))?;
        workload.validate_settings().map(|()| workload)
    }

    #[test]
    fn reads_every_shipped_workload() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
        for entry in directory.read_dir().unwrap() {
            let path = entry.unwrap().path();
            let workload = Workload::read_file(&path, toml::Table::new()).unwrap();
            assert_eq!(*workload.name, *path.file_stem().unwrap());
        }
    }

    #[test]
    fn names_the_cause_of_an_invalid_workload() {
        let fault = |keys| format!("faults = [{{ round = 1, at = 0, {keys} }}]");
        let regions = |first, second| {
            format!(
                "regions = [{{ name = 'a', share = 0.5, round_trip_ms = {{ {first} }} }}, \
                 {{ name = 'b', share = 0.5, round_trip_ms = {{ {second} }} }}]"
            )
        };
        for (keys, expected) in [
            ("round_trip = 1".into(), "unknown field `round_trip`"),
            ("round_trip_ms = nan".into(), "round_trip_ms is NaN"),
            ("bank_round_trip_ms = -1".into(), "bank_round_trip_ms is -1.0"),
            (fault("kind = 'kill', select = 'random'"), "entry 1 of [[faults]]: count is missing"),
            (fault("kind = 'kill', select = 'first'"), "or a list of validator indexes"),
            (fault("kind = 'kill', select = [7]"), "index is 7, expected 0..7"),
            (fault("kind = 'slow', select = [1]"), "delay_ms is required"),
            (fault("kind = 'cpu_quota', select = [1]"), "percent is required"),
            (fault("kind = 'cpu_quota', select = [1], percent = 0"), "percent is 0.0"),
            ("bank_loss_percent = 1".into(), "bank_loss_percent needs links = \"tcp\""),
            ("links = 'tcp'\ncongestion_control = 'a b'".into(), "congestion_control is \"a b\""),
            ("proving_banks = 101".into(), "proving_banks is 101"),
            ("processors = [{ share = 0.6, count = 2 }, { share = 0.5 }]".into(), "add up to 1.1"),
            ("processors = [{ share = 0.5, region = 'a' }]".into(), "there is no region \"a\""),
            (regions("a = 1, b = 2", "a = 3, b = 1"), "both 2 and 3"),
            (regions("a = 1", "b = 1"), "between \"a\" and \"b\" is missing"),
            (regions("a = 1, b = 2, c = 3", "b = 1"), "there is no region \"c\""),
            (regions("a = 1, b = 2", "b = 1") + "\nround_trip_ms = 1", "regions replace"),
            ("changes = [{ round = 1, at = -1 }, { round = 2, at = -1 }]".into(), "round is 2"),
        ] {
            let message = format!("{:#}", parse_workload(&keys).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn replaces_validators_two_rounds_after_the_change() {
        let workload =
            parse_workload("changes = [{ round = 1, at = -1, replace_validators = 2 }]").unwrap();
        assert_eq!(workload.get_committee_processes(2), [0, 1, 2, 3, 4, 5, 6]);
        assert_eq!(workload.get_committee_processes(3), [7, 8, 2, 3, 4, 5, 6]);
    }
}
