//! The keys of a workload that say where banks and validators are, and what connects them.

use std::collections::BTreeMap;

use anyhow::{Context, bail};
use serde::Deserialize;

use super::Workload;

/// What gives the links their round trips, losses and uplinks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Links {
    /// Each process delays its byte streams. There is no congestion control.
    #[default]
    Simulated,
    /// A packet switch between network namespaces, so the kernel's TCP meets the delays and losses.
    Tcp,
    /// The real network. The workload states its properties only for the limits and the checker.
    External,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Region {
    pub name: String,
    /// Its share of the validators, and by default of the banks that no processor hosts.
    pub share: f64,
    bank_share: Option<f64>,
    /// By the name of the other region, or its own. One of the two regions of a pair states it.
    pub round_trip_ms: BTreeMap<String, f64>,
}

impl Region {
    pub fn get_bank_share(&self) -> f64 {
        self.bank_share.unwrap_or(self.share)
    }

    pub fn find_round_trip_ms(&self, other: &Self) -> anyhow::Result<f64> {
        let (name, other_name) = (&self.name, &other.name);
        match (self.round_trip_ms.get(other_name), other.round_trip_ms.get(name)) {
            (Some(first), Some(second)) if first != second => bail!(
                "round_trip_ms between {name:?} and {other_name:?} is both {first} and {second}"
            ),
            (Some(value), _) | (_, Some(value)) => Ok(*value),
            (None, None) => bail!("round_trip_ms between {name:?} and {other_name:?} is missing"),
        }
    }
}

/// Processors that host banks. The banks of one processor share its uplink and its region.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Processor {
    /// The share of all banks that this entry's processors host together.
    pub share: f64,
    count: Option<usize>,
    /// The uplink of each. By default it has no limit.
    pub uplink_mbit_s: Option<f64>,
    /// By default the first.
    pub region: Option<String>,
}

impl Processor {
    pub fn get_count(&self) -> usize {
        self.count.unwrap_or(1)
    }
}

impl Workload {
    /// Returns the index of the region `name`.
    pub fn find_region(&self, name: &str) -> anyhow::Result<usize> {
        let index = self.regions.iter().position(|region| region.name == name);
        index.with_context(|| format!("there is no region {name:?}"))
    }
}
