//! The measurements of one run from which its breakdown follows. Times are Unix microseconds.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use zkpot_files::{Access, IfExists, write_atomically};
use zkpot_history::{FaultEffect, TimeRange};
use zkpot_ledger::Round;
use zkpot_timeline::{RoundReport, ValidatorReport};

use crate::sampling::MachineUsage;
use crate::workload::FaultKind;

const VERSION: u32 = 1;

#[derive(Default, Serialize, Deserialize)]
pub struct Observations {
    pub workload_name: String,
    pub validator_count: usize,
    /// Whether the ledger's rules have relays.
    #[serde(default)]
    pub can_relay: bool,
    /// The CPU time of one proof in a full batch, on the processor of generator 0.
    pub verification_seconds: Option<f64>,
    /// The least round trip within which a validator reaches a quorum.
    pub peer_round_trip_us: u64,
    pub rounds: Vec<RoundObservations>,
    /// Those of the honest submissions, in ascending order of scheduled time.
    pub receipts: Vec<ReceiptObservation>,
    pub faults: Vec<FaultObservation>,
    /// The machines of the validators, by name.
    pub hosts: BTreeMap<String, MachineUsage>,
    pub generators: Vec<GeneratorObservations>,
}

#[derive(Serialize, Deserialize)]
pub struct RoundObservations {
    pub round: Round,
    pub deadline_us: u64,
    /// The densest entry of the workload's arrivals that starts before the deadline.
    pub burst: TimeRange,
    /// The members that had no fault around the deadline.
    pub live_validators: Vec<ValidatorObservation>,
    /// The members' combined timelines.
    pub timeline: Option<RoundReport>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ValidatorObservation {
    pub process_index: usize,
    /// Its index in the round's configuration.
    pub member_index: usize,
    /// When generator 0 saw its report.
    pub report_us: Option<u64>,
}

impl RoundObservations {
    pub fn find_timeline(&self, validator: &ValidatorObservation) -> Option<&ValidatorReport> {
        self.timeline.as_ref()?.validators.get(validator.member_index)
    }
}

/// The end of each of a receipt's three phases: the quorum of votes, the verdicts and the acks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReceiptPhases {
    pub end_times_us: [u64; 3],
    /// The process index of the validator whose answer ended each.
    pub last_validators: [Option<usize>; 3],
    /// `Some` if the proof was relayed: the number of validators that also got it directly.
    pub repair_count: Option<usize>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ReceiptObservation {
    pub round: Round,
    pub scheduled_us: u64,
    /// When the generator began to work on it.
    pub dispatch_us: u64,
    pub end_us: u64,
    /// `None` if it was saved without a certificate of its own.
    pub phases: Option<ReceiptPhases>,
    /// How long the bank proved, if it did so during the run.
    pub proving_us: Option<u64>,
    pub result_us: Option<u64>,
    pub generator: usize,
    pub sender: Sender,
}

/// What distinguishes the bank of a receipt.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sender {
    pub model: String,
    pub proof_length: usize,
    pub region: Option<String>,
    pub processor: Option<usize>,
    pub uplink_mbit_s: Option<f64>,
    /// The round trip within which it reaches a quorum.
    pub round_trip_us: u64,
    /// The round trips of the handshakes that precede its request.
    pub handshake_count: u64,
}

#[derive(Serialize, Deserialize)]
pub struct FaultObservation {
    pub kind: FaultKind,
    pub effect: FaultEffect,
    pub validators: Vec<usize>,
    pub time: TimeRange,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct GeneratorObservations {
    pub index: usize,
    pub machine: MachineUsage,
    /// The times in which its tasks ran late.
    pub stalls: Vec<TimeRange>,
    /// The times in which its packet switch did.
    pub switch_stalls: Vec<TimeRange>,
}

impl ReceiptObservation {
    pub fn get_time(&self) -> TimeRange {
        TimeRange { start_us: self.scheduled_us, end_us: self.end_us }
    }

    /// Returns `None` unless the proof was relayed.
    pub fn get_repair_count(&self) -> Option<usize> {
        self.phases?.repair_count
    }

    /// Returns the seconds of the wait for the generator, and of the three phases.
    pub fn compute_phase_seconds(&self) -> Option<[f64; 4]> {
        let [votes_us, verdicts_us, acks_us] = self.phases?.end_times_us;
        let times_us = [self.scheduled_us, self.dispatch_us, votes_us, verdicts_us, acks_us];
        Some(std::array::from_fn(|index| {
            times_us[index + 1].saturating_sub(times_us[index]) as f64 / 1e6
        }))
    }
}

impl Observations {
    pub fn write_file(&self, path: &Path) -> anyhow::Result<()> {
        let bytes = serde_json::to_vec(&(VERSION, self))?;
        Ok(write_atomically(path, &bytes, Access::Public, IfExists::Replace)?)
    }

    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let read = || {
            let (version, observations): (u32, Self) = serde_json::from_slice(&fs::read(path)?)?;
            ensure!(version == VERSION, "the format version is {version}, expected {VERSION}");
            ensure!(observations.validator_count > 0, "validator_count is 0");
            Ok(observations)
        };
        read().with_context(|| format!("cannot read the observations in {}", path.display()))
    }

    pub fn iterate_receipts(&self, round: Round) -> impl Iterator<Item = &ReceiptObservation> {
        self.receipts.iter().filter(move |receipt| receipt.round == round)
    }

    /// Iterates over the faults that targeted `validator` during `time`.
    pub fn iterate_faults(
        &self,
        validator: usize,
        time: TimeRange,
    ) -> impl Iterator<Item = &FaultObservation> {
        let faults = self.faults.iter().filter(move |fault| fault.time.overlaps(time));
        faults.filter(move |fault| fault.validators.contains(&validator))
    }

    pub fn find_host(&self, validator: usize) -> Option<&MachineUsage> {
        self.hosts.values().find(|host| host.validators.contains_key(&validator))
    }
}
