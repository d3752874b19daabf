//! The checks of a workload file.

use std::fmt::Debug;
use std::ops::RangeBounds;

use anyhow::{Context, ensure};
use zkpot_ledger::{ACTIVATION_DELAY, MAX_BANK_COUNT, MAX_VALIDATOR_COUNT, Round};
use zkpot_model::MAX_ROW_COUNT;

use super::{
    ConnectionFlood, FaultKind, FaultSpec, Holdout, Links, Region, Selection, Traffic, TrafficKind,
    Workload,
};

const MAX_SECONDS: f64 = 86_400.0;
const MAX_DELAY_MS: f64 = 60_000.0;
const MAX_ROUND_COUNT: Round = 10_000;
const MAX_REQUEST_COUNT: usize = 1_000_000;
const MAX_REGION_COUNT: usize = 64;
const MAX_PROCESSOR_COUNT: usize = 1000;

impl Workload {
    pub(super) fn validate_settings(&self) -> anyhow::Result<()> {
        check_range("validators", self.validator_count, 1..=MAX_VALIDATOR_COUNT)?;
        check_range("banks", self.bank_count, 1..=MAX_BANK_COUNT)?;
        check_range("rounds", self.last_round, 1..=MAX_ROUND_COUNT)?;
        check_range("round_seconds", self.round_seconds, 1.0..=MAX_SECONDS)?;
        check_range("benchmark_rows", self.benchmark_rows, 1..=MAX_ROW_COUNT)?;
        check_range("gateway_zipf", self.gateway_zipf, 0.0..=20.0)?;
        check_range("round_trip_ms", self.round_trip_ms, 0.0..=MAX_DELAY_MS)?;
        let bank_round_trip_ms = self.bank_round_trip_ms.unwrap_or(0.0);
        check_range("bank_round_trip_ms", bank_round_trip_ms, 0.0..=MAX_DELAY_MS)?;
        check_range("bank_uplink_mbit_s", self.bank_uplink_mbit_s.unwrap_or(1.0), 0.01..=1e6)?;
        let link_mbit_s = self.validator_link_mbit_s.unwrap_or(1.0);
        check_range("validator_link_mbit_s", link_mbit_s, 0.01..=1e6)?;
        check_range("submitting_banks", self.get_submitting_bank_count(), 1..=self.bank_count)?;
        for &index in &self.single_core_validators {
            check_range("single_core_validators", index, 0..self.get_process_count())?;
        }
        if let Some(ConnectionFlood { validator, rate, from, to }) = self.connection_flood {
            check_range("connection_flood.validator", validator, 0..self.get_process_count())?;
            check_range("connection_flood.rate", rate, 1.0..=1e6)?;
            check_window(from, to).context("connection_flood")?;
        }
        check_range("connect_ahead_seconds", self.connect_ahead_seconds, 0.0..=MAX_SECONDS)?;
        check_range("loss_percent", self.loss_percent, 0.0..100.0)?;
        check_range(
            "proving_banks",
            self.proving_bank_count,
            0..=self.get_submitting_bank_count(),
        )?;
        self.validate_sites()?;
        check_shares("models", self.models.iter().map(|model| model.share))?;
        check_shares("arrivals", self.arrivals.iter().map(|arrival| arrival.share))?;
        check_entries("models", &self.models, |model| {
            model.kind.to_shape(self.feature_count).map(drop)
        })?;
        check_entries("arrivals", &self.arrivals, |entry| check_window(entry.from, entry.to))?;
        check_entries("traffic", &self.traffic, |traffic| self.validate_traffic(traffic))?;
        check_entries("faults", &self.faults, |fault| self.validate_fault(fault))?;
        if let Some(holdout @ Holdout { first_round, release_at, is_rolling, .. }) = self.holdout {
            let first_rounds = holdout.get_cutoff_distance() + 1..=self.last_round;
            check_range("holdout.first_round", first_round, first_rounds)?;
            let earliest = -self.round_seconds * if is_rolling { 1.0 } else { 2.0 };
            check_range("holdout.release_at", release_at, earliest..0.0)?;
            check_range("holdout.rows", holdout.row_count.unwrap_or(1), 1..=MAX_ROW_COUNT)?;
            if let Some(seconds) = holdout.lead_seconds {
                check_range("holdout.lead_seconds", seconds, 1.0..=self.round_seconds)?;
            }
        }
        if let Some(membership) = self.membership {
            ensure!(self.changes.is_empty(), "membership cannot be combined with changes");
            // The first edit of the members makes a successor, and so does each of the two proposals.
            check_range(
                "rounds with membership",
                self.last_round,
                1 + 2 * ACTIVATION_DELAY..=1_000,
            )?;
            check_range("membership.at", membership.at, -self.round_seconds..0.0)?;
            check_range("membership.added_banks", membership.added_bank_count, 1..=1_000)?;
            check_range(
                "membership.stolen_keys",
                membership.stolen_key_count,
                0..=self.bank_count / 2,
            )?;
            check_range("membership.freeze_round", membership.freeze_round, 1..=self.last_round)?;
        }
        let mut first_round = 1;
        check_entries("changes", &self.changes, |change| {
            // A change edits the configuration that its predecessor activated.
            check_range("round", change.round, first_round..=self.last_round)?;
            first_round = change.round + ACTIVATION_DELAY;
            check_range("at", change.at, -self.round_seconds..0.0)?;
            check_range("replace_validators", change.replace_validators, 0..=self.validator_count)?;
            check_range("rotate_bank_keys", change.rotate_bank_keys, 0..=self.bank_count)
        })
    }

    fn validate_sites(&self) -> anyhow::Result<()> {
        check_range("bank_loss_percent", self.bank_loss_percent, 0.0..100.0)?;
        ensure!(
            self.bank_loss_percent == 0.0 || self.links == Links::Tcp,
            "bank_loss_percent needs links = \"tcp\""
        );
        ensure!(
            self.slow_start_after_idle.is_none() || self.links == Links::Tcp,
            "slow_start_after_idle needs links = \"tcp\""
        );
        if let Some(name) = &self.congestion_control {
            ensure!(self.links == Links::Tcp, "congestion_control needs links = \"tcp\"");
            ensure!(
                !name.is_empty()
                    && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_'),
                "congestion_control is {name:?}, expected a name such as \"cubic\" or \"bbr\""
            );
        }
        if !self.regions.is_empty() {
            ensure!(
                self.round_trip_ms == 0.0 && self.bank_round_trip_ms.is_none(),
                "regions replace round_trip_ms and bank_round_trip_ms"
            );
            check_range("the number of regions", self.regions.len(), 1..=MAX_REGION_COUNT)?;
            check_shares("regions", self.regions.iter().map(|region| region.share))?;
            check_shares("the regions' banks", self.regions.iter().map(Region::get_bank_share))?;
            check_entries("regions", &self.regions, |region| self.validate_region(region))?;
        }
        check_entries("processors", &self.processors, |processor| {
            check_range("share", processor.share, 0.0..=1.0)?;
            check_range("count", processor.get_count(), 1..=MAX_PROCESSOR_COUNT)?;
            check_range("uplink_mbit_s", processor.uplink_mbit_s.unwrap_or(1.0), 0.01..=1e6)?;
            processor.region.iter().try_for_each(|name| self.find_region(name).map(drop))
        })?;
        let total: f64 = self.processors.iter().map(|processor| processor.share).sum();
        ensure!(total < 1.011, "the shares of processors add up to {total}, expected at most 1");
        Ok(())
    }

    fn validate_region(&self, region: &Region) -> anyhow::Result<()> {
        let namesake_count = self.regions.iter().filter(|other| other.name == region.name).count();
        ensure!(namesake_count == 1, "{namesake_count} regions have the name {:?}", region.name);
        for (name, &round_trip_ms) in &region.round_trip_ms {
            self.find_region(name)?;
            check_range("round_trip_ms", round_trip_ms, 0.0..=MAX_DELAY_MS)?;
        }
        self.regions.iter().try_for_each(|other| region.find_round_trip_ms(other).map(drop))
    }

    fn validate_traffic(&self, traffic: &Traffic) -> anyhow::Result<()> {
        check_range("count", traffic.count, 0..=MAX_REQUEST_COUNT)?;
        check_range("bank_zipf", traffic.bank_zipf, 0.0..=20.0)?;
        check_range("banks", traffic.flooding_bank_count.unwrap_or(1), 1..=self.bank_count)?;
        ensure!(
            traffic.kind != TrafficKind::CopiedProof || self.bank_count > 1,
            "copied_proof needs at least 2 banks"
        );
        check_window(traffic.from, traffic.to)
    }

    fn validate_fault(&self, fault: &FaultSpec) -> anyhow::Result<()> {
        check_range("round", fault.round, 1..=self.last_round)?;
        check_range("at", fault.at, -MAX_SECONDS..=MAX_SECONDS)?;
        check_range("duration", fault.duration.unwrap_or(0.0), 0.0..=MAX_SECONDS)?;
        if let Selection::Indexes(indexes) = &fault.select {
            let count = indexes.len();
            check_range("count", fault.count.unwrap_or(count), count..=count)?;
            for &index in indexes {
                check_range("a validator index", index, 0..self.get_process_count())?;
            }
        } else if let Selection::Region(name) = &fault.select {
            self.find_region(name)?;
            ensure!(fault.count.is_none(), "count cannot be combined with a region");
        } else {
            ensure!(
                fault.kind != FaultKind::Isolate,
                "select must be a region or a list of indexes for the kind isolate"
            );
            check_range(
                "count",
                fault.count.context("count is missing")?,
                0..=self.validator_count,
            )?;
        }
        ensure!(
            fault.kind != FaultKind::Isolate || fault.duration.is_some(),
            "duration is required for the kind isolate"
        );
        for (key, value, kind, range) in [
            ("delay_ms", fault.delay_ms, FaultKind::Slow, 0.0..MAX_DELAY_MS),
            ("offset_seconds", fault.offset_seconds, FaultKind::ClockSkew, -1e9..1e9),
            ("loss_percent", fault.loss_percent, FaultKind::PacketLoss, 0.0..100.0),
            ("percent", fault.percent, FaultKind::CpuQuota, 0.1..1e5),
        ] {
            let is_consistent = value.is_some() == (fault.kind == kind);
            ensure!(is_consistent, "{key} is required for the kind {kind}, and only for it");
            check_range(key, value.unwrap_or(range.start), range)?;
        }
        let has_behavior = fault.behavior.is_some() || fault.client_behavior.is_some();
        ensure!(
            !has_behavior || fault.kind == FaultKind::Byzantine,
            "behavior and client_behavior are only for the kind byzantine"
        );
        Ok(())
    }
}

fn check_range<T: PartialOrd + Debug>(
    key: &str,
    value: T,
    range: impl RangeBounds<T> + Debug,
) -> anyhow::Result<()> {
    ensure!(range.contains(&value), "{key} is {value:?}, expected {range:?}");
    Ok(())
}

fn check_window(from: f64, to: f64) -> anyhow::Result<()> {
    check_range("from", from, -MAX_SECONDS..=MAX_SECONDS)?;
    check_range("to", to, from..=MAX_SECONDS)
}

fn check_shares(table: &str, shares: impl Iterator<Item = f64> + Clone) -> anyhow::Result<()> {
    shares.clone().try_for_each(|share| check_range("a share", share, 0.0..=1.0))?;
    let total: f64 = shares.sum();
    ensure!((total - 1.0).abs() < 0.011, "the shares of {table} add up to {total}, expected 1");
    Ok(())
}

fn check_entries<T>(
    table: &str,
    entries: &[T],
    mut check_entry: impl FnMut(&T) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    (1..).zip(entries).try_for_each(|(number, entry)| {
        check_entry(entry).with_context(|| format!("entry {number} of [[{table}]]"))
    })
}
