//! The region and the uplink of each bank and validator, drawn from the seed.

use std::collections::BTreeMap;
use std::iter;
use std::time::Duration;

use crate::scenario::{assign_shares, create_rng};
use crate::workload::{Processor, Region, Workload};

/// Where a client sends from.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Site {
    pub region: usize,
    /// The index of the processor whose uplink it shares.
    pub processor: Option<usize>,
    pub uplink_mbit_s: Option<f64>,
}

#[derive(Clone, Debug)]
pub struct Topology {
    /// Indexed by two regions. A workload without regions has one.
    peer_round_trips: Vec<Vec<Duration>>,
    bank_round_trips: Vec<Vec<Duration>>,
    /// Indexed by process index.
    validator_regions: Vec<usize>,
    bank_sites: Vec<Site>,
    /// That of the curator, the operators and the non-members.
    default_site: Site,
    pub processor_sites: Vec<Site>,
    /// The share of all banks that each processor hosts.
    pub processor_shares: Vec<f64>,
    /// The lowest bank of each processor that has one.
    first_hosted_banks: BTreeMap<usize, usize>,
}

impl Topology {
    pub fn new(workload: &Workload) -> anyhow::Result<Self> {
        let Workload { seed, bank_count, regions, round_trip_ms, .. } = workload;
        let draw_regions = |purpose, count, get_share: fn(&Region) -> f64| {
            let shares = regions.iter().map(get_share).chain(regions.is_empty().then_some(1.0));
            assign_shares(count, &Vec::from_iter(shares), &mut create_rng(*seed, purpose, 0))
        };
        let mut validator_regions =
            draw_regions("validator regions", workload.validator_count, |region| region.share);
        // A replacement is in the region of the validator that it replaces.
        for index in workload.validator_count..workload.get_process_count() {
            validator_regions.push(validator_regions[index - workload.validator_count]);
        }

        let (processor_sites, mut shares) = list_processors(workload)?;
        let processor_shares = shares.clone();
        shares.push((1.0 - shares.iter().sum::<f64>()).max(0.0));
        let hosts = assign_shares(*bank_count, &shares, &mut create_rng(*seed, "processors", 0));
        let first_hosted_banks = (hosts.iter().copied().zip(0..*bank_count).rev())
            .filter(|(host, _)| *host < processor_sites.len())
            .collect();
        let independent_count = hosts.iter().filter(|host| **host == processor_sites.len()).count();
        let mut bank_regions =
            draw_regions("bank regions", independent_count, Region::get_bank_share).into_iter();
        let default_site =
            Site { region: 0, processor: None, uplink_mbit_s: workload.bank_uplink_mbit_s };
        let bank_sites = hosts.into_iter().map(|host| {
            processor_sites.get(host).copied().unwrap_or_else(|| Site {
                region: bank_regions.next().expect("each independent bank has a region"),
                ..default_site
            })
        });
        let bank_round_trip_ms = workload.bank_round_trip_ms.unwrap_or(*round_trip_ms);
        Ok(Self {
            peer_round_trips: build_round_trips(regions, *round_trip_ms)?,
            bank_round_trips: build_round_trips(regions, bank_round_trip_ms)?,
            validator_regions,
            bank_sites: bank_sites.collect(),
            default_site,
            processor_sites,
            processor_shares,
            first_hosted_banks,
        })
    }

    /// Returns the site of a bank, or of any other client.
    pub fn get_site(&self, bank: Option<usize>) -> Site {
        *bank.and_then(|bank| self.bank_sites.get(bank)).unwrap_or(&self.default_site)
    }

    /// Returns the bank whose key authenticates the connections of the agent that serves `bank`. A
    /// processor runs one agent for all of its banks.
    pub fn get_agent_bank(&self, bank: usize) -> usize {
        let processor = self.get_site(Some(bank)).processor;
        processor.map_or(bank, |index| self.first_hosted_banks[&index])
    }

    /// Iterates over the results of [`Self::get_agent_bank`] for the first `bank_count` banks.
    pub fn iterate_agent_banks(&self, bank_count: usize) -> impl Iterator<Item = usize> {
        (0..bank_count).filter(|bank| self.get_agent_bank(*bank) == *bank)
    }

    /// Returns the process indexes of the validators in `region`.
    pub fn list_validators(&self, region: usize) -> Vec<usize> {
        let indexes = 0..self.validator_regions.len();
        indexes.filter(|index| self.validator_regions[*index] == region).collect()
    }

    pub fn get_region_count(&self) -> usize {
        self.bank_round_trips.len()
    }

    /// Returns the round trip between a client in `region` and the validator of a process index.
    pub fn get_bank_round_trip(&self, region: usize, validator: usize) -> Duration {
        self.bank_round_trips[region][self.validator_regions[validator]]
    }

    pub fn get_max_bank_round_trip(&self) -> Duration {
        self.bank_round_trips.iter().flatten().copied().max().unwrap_or_default()
    }

    /// Returns the round trip between the validators of two process indexes.
    pub fn get_peer_round_trip(&self, first: usize, second: usize) -> Duration {
        self.peer_round_trips[self.validator_regions[first]][self.validator_regions[second]]
    }
}

/// Returns the site of each processor, and its share of the banks.
fn list_processors(workload: &Workload) -> anyhow::Result<(Vec<Site>, Vec<f64>)> {
    let (mut sites, mut shares) = (Vec::new(), Vec::new());
    for processor @ Processor { share, uplink_mbit_s, region, .. } in &workload.processors {
        let region = region.as_ref().map_or(Ok(0), |name| workload.find_region(name))?;
        let (count, uplink_mbit_s) = (processor.get_count(), *uplink_mbit_s);
        let indexes = sites.len()..sites.len() + count;
        sites.extend(indexes.map(|index| Site { region, processor: Some(index), uplink_mbit_s }));
        shares.extend(iter::repeat_n(share / count as f64, count));
    }
    Ok((sites, shares))
}

fn build_round_trips(regions: &[Region], default_ms: f64) -> anyhow::Result<Vec<Vec<Duration>>> {
    let convert = |milliseconds: f64| Duration::from_secs_f64(milliseconds / 1000.0);
    if regions.is_empty() {
        return Ok(vec![vec![convert(default_ms)]]);
    }
    let build_row = |region: &Region| {
        regions.iter().map(|other| region.find_round_trip_ms(other).map(convert)).collect()
    };
    regions.iter().map(build_row).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::workload::tests::parse_workload;

    #[test]
    fn divides_banks_and_validators_among_processors_and_regions() {
        let keys = "bank_uplink_mbit_s = 10\nregions = [
            { name = 'a', share = 0.3, bank_share = 0.75, round_trip_ms = { a = 2, b = 250 } },
            { name = 'b', share = 0.7, bank_share = 0.25, round_trip_ms = { b = 20 } }]
            processors = [{ share = 0.4, uplink_mbit_s = 1000, region = 'b' }, { share = 0.4, count = 2 }]";
        let topology = Topology::new(&parse_workload(keys).unwrap()).unwrap();
        let mut counts = BTreeMap::new();
        for Site { region, processor, uplink_mbit_s } in
            (0..100).map(|b| topology.get_site(Some(b)))
        {
            *counts
                .entry((processor, region, uplink_mbit_s.map(|rate| rate as u32)))
                .or_insert(0) += 1;
        }
        let expected = [
            ((None, 0, Some(10)), 15),
            ((None, 1, Some(10)), 5),
            ((Some(0), 1, Some(1000)), 40),
            ((Some(1), 0, None), 20),
            ((Some(2), 0, None), 20),
        ];
        assert_eq!(counts, expected.into());
        let mut round_trips_ms =
            Vec::from_iter((0..7).map(|index| topology.get_bank_round_trip(1, index).as_millis()));
        round_trips_ms.sort_unstable();
        assert_eq!(round_trips_ms, [20, 20, 20, 20, 20, 250, 250]);
    }
}
