//! The links from one load generator's clients to the validators.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use zkpot_client::{Connector, TcpConnector};
use zkpot_ledger::{PublicKey, Validator};

use super::bank_link::BankLink;
use super::metered_link::{MeteredLink, SharedLinks};
use super::tcp::SwitchedConnector;
use super::{ByteCounter, Transmitter, WriteTimes};
use crate::scenario::Scenario;
use crate::workload::Links;

pub struct ClientLinks {
    scenario: Arc<Scenario>,
    pub shared: Arc<SharedLinks>,
    /// Indexed by the client's region.
    round_trips: Vec<Arc<BTreeMap<PublicKey, Duration>>>,
    processor_uplinks: Vec<Arc<Transmitter>>,
}

impl ClientLinks {
    /// The validators' links are divided evenly among the generators.
    pub fn new(scenario: Arc<Scenario>, validators: &[Validator], generator_count: usize) -> Self {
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
        match self.scenario.workload.links {
            Links::Tcp => {
                let connector = SwitchedConnector::new(bank);
                Arc::new(MeteredLink { connector, links, counter, write_times })
            }
            Links::Simulated if !is_ideal => {
                let connector =
                    MeteredLink { connector: TcpConnector, links, counter, write_times };
                let uplink = site.processor.map(|index| Arc::clone(&self.processor_uplinks[index]));
                let uplink =
                    uplink.unwrap_or_else(|| Arc::new(Transmitter::new(site.uplink_mbit_s)));
                Arc::new(BankLink { connector, round_trips, uplink })
            }
            Links::Simulated | Links::External => {
                Arc::new(MeteredLink { connector: TcpConnector, links, counter, write_times })
            }
        }
    }
}
