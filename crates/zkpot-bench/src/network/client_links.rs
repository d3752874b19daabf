//! The links from one load generator's clients to the validators.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use zkpot_client::{Connector, TcpConnector};
use zkpot_ledger::{PublicKey, Validator};

use super::bank_link::BankLink;
use super::isolated_link::{IsolatedLink, Outages};
use super::metered_link::{MeteredLink, SharedLinks};
use super::tcp::SwitchedConnector;
use super::{ByteCounter, Transmitter, WriteTimes};
use crate::clock::get_duration_until;
use crate::scenario::Scenario;
use crate::workload::{FaultKind, Links};

pub struct ClientLinks {
    scenario: Arc<Scenario>,
    pub shared: Arc<SharedLinks>,
    /// Indexed by the client's region.
    round_trips: Vec<Arc<BTreeMap<PublicKey, Duration>>>,
    processor_uplinks: Vec<Arc<Transmitter>>,
    outages: Arc<Outages>,
}

impl ClientLinks {
    /// The validators' links are divided evenly among the generators. Round 1 opens at `opening_us`.
    pub fn new(
        scenario: Arc<Scenario>,
        validators: &[Validator],
        generator_count: usize,
        opening_us: u64,
    ) -> Self {
        let Scenario { workload, topology, .. } = &*scenario;
        let link_mbit_s = (workload.validator_link_mbit_s)
            .filter(|_| !workload.has_real_validator_links && workload.links != Links::External)
            .map(|rate| rate / generator_count as f64);
        let round_trips = (0..topology.get_region_count()).map(|region| {
            let round_trips = (0..).map(|index| topology.get_bank_round_trip(region, index));
            Arc::new(
                validators.iter().map(|validator| validator.public_key).zip(round_trips).collect(),
            )
        });
        let uplinks = (topology.processor_sites.iter())
            .map(|site| Arc::new(Transmitter::new(site.uplink_mbit_s)));
        Self {
            shared: Arc::new(SharedLinks::new(validators, link_mbit_s)),
            round_trips: round_trips.collect(),
            processor_uplinks: uplinks.collect(),
            outages: Arc::new(list_outages(&scenario, validators, opening_us)),
            scenario,
        }
    }

    /// Returns the connector of a bank, or of any other client.
    pub fn create_connector(
        &self,
        bank: Option<usize>,
        counter: ByteCounter,
        write_times: WriteTimes,
    ) -> Arc<dyn Connector> {
        let (links, site) = (Arc::clone(&self.shared), self.scenario.topology.get_site(bank));
        let round_trips = Arc::clone(&self.round_trips[site.region]);
        let is_ideal = site.uplink_mbit_s.is_none() && round_trips.values().all(Duration::is_zero);
        let outages = Arc::clone(&self.outages);
        match self.scenario.workload.links {
            Links::Tcp => {
                let connector = IsolatedLink { connector: SwitchedConnector::new(bank), outages };
                Arc::new(MeteredLink { connector, links, counter, write_times })
            }
            Links::Simulated if !is_ideal => {
                let connector = IsolatedLink { connector: TcpConnector, outages };
                let connector = MeteredLink { connector, links, counter, write_times };
                let uplink = site.processor.map(|index| Arc::clone(&self.processor_uplinks[index]));
                let uplink =
                    uplink.unwrap_or_else(|| Arc::new(Transmitter::new(site.uplink_mbit_s)));
                Arc::new(BankLink { connector, round_trips, uplink })
            }
            Links::Simulated | Links::External => {
                let connector = IsolatedLink { connector: TcpConnector, outages };
                Arc::new(MeteredLink { connector, links, counter, write_times })
            }
        }
    }
}

fn list_outages(scenario: &Scenario, validators: &[Validator], opening_us: u64) -> Outages {
    let (workload, mut outages) = (&scenario.workload, Outages::new());
    for fault in workload.faults.iter().filter(|fault| fault.kind == FaultKind::Isolate) {
        let end = fault.at + fault.duration.expect("the workload is valid");
        let [start_time, end_time] = [fault.at, end].map(|seconds| {
            let offset_us = workload.get_offset_us(fault.round, seconds);
            Instant::now() + get_duration_until(opening_us.saturating_add_signed(offset_us))
        });
        for index in scenario.list_fixed_targets(&fault.select).into_iter().flatten() {
            outages.entry(validators[index].public_key).or_default().push(start_time..end_time);
        }
    }
    outages
}
