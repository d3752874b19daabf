//! The times and targets of a workload's faults, and their combined effect on each validator.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::{Arc, Mutex};

use rand::seq::SliceRandom;
use strum::VariantArray;
use tokio::runtime::Runtime;
use zkpot_client::{ConnectionSet, LedgerReader};
use zkpot_ledger::{Configuration, LedgerState, PublicKey, Round, Signer, ValidatorIndex};

use crate::clock::SECOND_US;
use crate::network::LinkConditions;
use crate::scenario::{Scenario, create_rng};
use crate::validator::Conditions;
use crate::workload::{Behavior, FaultKind, FaultSpec, Links, Selection};

/// The order of the proposers of each round, as far as the records are known.
#[derive(Clone)]
struct ProposerOrders(Arc<Mutex<BTreeMap<Round, Vec<ValidatorIndex>>>>);

impl ProposerOrders {
    fn new(genesis: &Arc<Configuration>) -> Self {
        let order = LedgerState::from_genesis(Arc::clone(genesis)).get_proposer_order().to_vec();
        Self(Arc::new(Mutex::new([(1, order)].into())))
    }

    /// Learns the orders that the faults of `scenario` select from, through verified reads.
    async fn follow_records(self, scenario: Arc<Scenario>, genesis: Arc<Configuration>) {
        let client =
            LedgerReader::new(genesis, ConnectionSet::new(Some(&scenario.consortium.auditor_key)));
        let faults =
            scenario.workload.faults.iter().filter(|fault| fault.select == Selection::Proposers);
        for round in 2..=faults.map(|fault| fault.round).max().unwrap_or(0) {
            if let Ok(previous) = client.wait_for_round(round - 1).await {
                let order = previous.header.proposer_order.clone();
                self.0.lock().expect("no holder panics").insert(round, order);
            }
        }
    }

    /// Returns the order of `round`, or the latest known one while the previous round is not final.
    fn get_order(&self, round: Round) -> Vec<usize> {
        let orders = self.0.lock().expect("no holder panics");
        let (_, order) = orders.range(..=round).next_back().expect("round 1 is known");
        order.iter().copied().map(usize::from).collect()
    }
}

/// One entry of `[[faults]]`.
pub struct PlannedFault<'a> {
    pub spec: &'a FaultSpec,
    pub start_us: u64,
    /// `u64::MAX` if it lasts until the end of the run.
    pub end_us: u64,
    /// When the data directory is copied, for a rollback.
    pub snapshot_us: Option<u64>,
    /// Process indexes. They are selected as late as possible, because proposers depend on scores.
    pub targets: Option<Vec<usize>>,
    pub is_active: bool,
}

impl PlannedFault<'_> {
    fn has_target(&self, process_index: usize) -> bool {
        self.targets.as_ref().is_some_and(|targets| targets.contains(&process_index))
    }
}

/// A workload's faults, in ascending order of start.
pub struct FaultPlan<'a> {
    pub faults: Vec<PlannedFault<'a>>,
    scenario: &'a Scenario,
    proposer_orders: ProposerOrders,
    validator_keys: Vec<PublicKey>,
}

impl<'a> FaultPlan<'a> {
    /// Plans the faults, and starts the task that learns the proposers.
    pub fn start(
        runtime: &Runtime,
        scenario: &'a Arc<Scenario>,
        genesis: &Arc<Configuration>,
    ) -> Self {
        let orders = ProposerOrders::new(genesis);
        runtime.spawn(orders.clone().follow_records(Arc::clone(scenario), Arc::clone(genesis)));
        Self::new(scenario, genesis.timing.start_time_ms * 1000, orders)
    }

    /// Plans the faults for a first round that opens at `opening_us`.
    fn new(scenario: &'a Scenario, opening_us: u64, proposer_orders: ProposerOrders) -> Self {
        let workload = &scenario.workload;
        let get_time_us = |round, seconds| {
            opening_us.saturating_add_signed(workload.get_offset_us(round, seconds))
        };
        let faults = workload.faults.iter().map(|spec| {
            let start_us = get_time_us(spec.round, spec.at);
            // The copy pauses the validator, so it waits until the previous round has ended.
            let snapshot_us = start_us.min(get_time_us(spec.round - 1, 0.0) + SECOND_US);
            PlannedFault {
                spec,
                start_us,
                end_us: spec
                    .duration
                    .map_or(u64::MAX, |seconds| get_time_us(spec.round, spec.at + seconds)),
                snapshot_us: (spec.kind == FaultKind::Rollback).then_some(snapshot_us),
                targets: None,
                is_active: false,
            }
        });
        let mut faults: Vec<_> = faults.collect();
        faults.sort_by_key(|fault| fault.start_us);
        let validator_keys = (0..workload.get_process_count())
            .map(|index| scenario.get_validator_keys(index).validator_key.get_public_key())
            .collect();
        Self { faults, scenario, proposer_orders, validator_keys }
    }

    /// Returns the targets of a fault, after selecting those of all earlier faults.
    pub fn select_targets(&mut self, fault_index: usize) -> Vec<usize> {
        for index in 0..=fault_index {
            if self.faults[index].targets.is_none() {
                self.faults[index].targets = Some(self.draw_targets(index));
            }
        }
        self.faults[fault_index].targets.clone().unwrap_or_default()
    }

    fn draw_targets(&self, fault_index: usize) -> Vec<usize> {
        let PlannedFault { spec, start_us, .. } = self.faults[fault_index];
        let Scenario { workload, gateways, .. } = self.scenario;
        let mut members = Vec::from_iter(0..workload.validator_count);
        match &spec.select {
            Selection::Indexes(_) | Selection::Region(_) => {
                return self.scenario.list_fixed_targets(&spec.select).unwrap_or_default();
            }
            Selection::Proposers => members = self.proposer_orders.get_order(spec.round),
            Selection::Random => {
                members.shuffle(&mut create_rng(workload.seed, "faults", fault_index as u64));
            }
            Selection::Busiest => members.sort_by_cached_key(|&member| {
                Reverse(gateways.iter().filter(|gateway| usize::from(**gateway) == member).count())
            }),
        }
        let processes = workload.get_committee_processes(spec.round);
        let overlapping = self.faults[..fault_index].iter().filter(|other| other.end_us > start_us);
        let is_healthy = |index: &usize| !overlapping.clone().any(|other| other.has_target(*index));
        let candidates = members.into_iter().map(|member| processes[member]).filter(is_healthy);
        candidates.take(spec.count.unwrap_or(0)).collect()
    }

    /// Returns whether an active fault of one of `kinds` targets the process.
    pub fn has_active_fault(&self, process_index: usize, kinds: &[FaultKind]) -> bool {
        self.iterate_active_faults()
            .any(|fault| kinds.contains(&fault.spec.kind) && fault.has_target(process_index))
    }

    /// Returns the effect of the active faults inside one process.
    pub fn compute_conditions(&self, process_index: usize) -> Conditions {
        let workload = &self.scenario.workload;
        let links = self.validator_keys.iter().copied().zip(self.compute_links(process_index));
        let links = links.filter(|_| workload.links != Links::Tcp);
        let mut conditions = Conditions {
            inbound_links: links.collect(),
            has_single_core: workload.single_core_validators.contains(&process_index),
            uplink_mbit_s: workload
                .validator_link_mbit_s
                .and_then(|rate| NonZeroU32::new(rate.ceil() as u32)),
            log_retention_seconds: workload.log_retention_seconds,
            parameters: workload.parameters.clone(),
            ..Conditions::default()
        };
        for PlannedFault { spec, targets, .. } in self.iterate_active_faults() {
            let Some(position) = targets.iter().flatten().position(|index| *index == process_index)
            else {
                continue;
            };
            conditions.clock_offset_ms += spec.get_clock_offset_ms().unwrap_or(0);
            if spec.kind == FaultKind::Byzantine {
                // The variants after these add nothing: every adversary lies about its pieces.
                let default = Behavior::VARIANTS[position % Behavior::WithholdPieces as usize];
                conditions.behavior = Some(spec.behavior.unwrap_or(default));
                conditions.client_behavior = spec.client_behavior;
            }
        }
        conditions
    }

    /// Returns the lowest CPU quota that an active fault gives the process, in percent of one core.
    pub fn find_cpu_quota(&self, process_index: usize) -> Option<f64> {
        let faults = self.iterate_active_faults().filter(|fault| fault.has_target(process_index));
        faults.filter_map(|fault| fault.spec.percent).reduce(f64::min)
    }

    /// Returns the conditions of the links towards `receiver`, indexed by their sender.
    pub fn compute_links(&self, receiver: usize) -> Vec<LinkConditions> {
        (0..self.validator_keys.len()).map(|sender| self.compute_link(sender, receiver)).collect()
    }

    fn compute_link(&self, sender: usize, receiver: usize) -> LinkConditions {
        let Scenario { workload, topology, .. } = self.scenario;
        let (mut is_cut, mut delay_ms, mut delivery_probability) = (false, 0.0, 1.0);
        if workload.links != Links::External {
            delay_ms = topology.get_peer_round_trip(sender, receiver).as_micros() as f64 / 2000.0;
            delivery_probability -= workload.loss_percent / 100.0;
        }
        for fault in self.iterate_active_faults() {
            let FaultSpec { kind, loss_percent, .. } = fault.spec;
            match (kind, fault.has_target(sender), fault.has_target(receiver)) {
                (
                    FaultKind::Partition | FaultKind::Isolate | FaultKind::CutOutbound,
                    true,
                    false,
                )
                | (
                    FaultKind::Partition | FaultKind::Isolate | FaultKind::CutInbound,
                    false,
                    true,
                ) => is_cut = true,
                (FaultKind::Slow, true, _) => delay_ms += fault.spec.delay_ms.unwrap_or(0.0),
                (FaultKind::PacketLoss, true, _) | (FaultKind::PacketLoss, _, true) => {
                    delivery_probability *= 1.0 - loss_percent.unwrap_or(0.0) / 100.0;
                }
                _ => {}
            }
        }
        let (delay_us, loss_probability) = ((delay_ms * 1000.0) as u64, 1.0 - delivery_probability);
        LinkConditions { is_cut, delay_us, loss_probability }
    }

    fn iterate_active_faults(&self) -> impl Iterator<Item = &PlannedFault<'a>> {
        self.faults.iter().filter(|fault| fault.is_active)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::tests::parse_workload;

    fn check_plan(keys: &str, check: impl FnOnce(&Scenario, &mut FaultPlan)) {
        let scenario = Scenario::new(parse_workload(keys).unwrap()).unwrap();
        let orders = ProposerOrders::new(&scenario.consortium.build_genesis().unwrap());
        orders.0.lock().unwrap().insert(2, vec![6, 5, 4, 3, 2, 1, 0]);
        check(&scenario, &mut FaultPlan::new(&scenario, 0, orders));
    }

    #[test]
    fn selects_the_first_proposers_without_an_active_fault() {
        let keys = "faults = [
            { kind = 'pause', round = 2, at = 0, select = 'proposers', count = 2 },
            { kind = 'kill', round = 1, at = 0, duration = 60, select = [6] },
            { kind = 'kill', round = 1, at = 0, duration = 61, select = [5] }]";
        check_plan(keys, |_, plan| assert_eq!(plan.select_targets(2), [6, 4]));
    }

    #[test]
    fn selects_the_gateway_of_most_banks() {
        let keys = "faults = [{ kind = 'kill', round = 1, at = 0, select = 'busiest', count = 1 }]";
        check_plan(keys, |scenario, plan| {
            let count_banks =
                |index| scenario.gateways.iter().filter(|g| **g as usize == index).count();
            assert_eq!(Some(count_banks(plan.select_targets(0)[0])), (0..7).map(count_banks).max());
        });
    }

    #[test]
    fn isolates_the_validators_of_a_region_from_the_others_only() {
        let keys = "regions = [
            { name = 'a', share = 0.3, round_trip_ms = { a = 2, b = 250 } },
            { name = 'b', share = 0.7, round_trip_ms = { b = 20 } }]
            faults = [{ kind = 'isolate', round = 1, at = 0, duration = 1, select = { region = 'a' } }]";
        check_plan(keys, |_, plan| {
            let targets = plan.select_targets(0);
            plan.faults[0].is_active = true;
            assert_eq!(targets.len(), 2);
            for (index, link) in plan.compute_links(targets[0]).iter().enumerate() {
                assert_eq!(link.is_cut, !targets.contains(&index));
                assert_eq!(link.delay_us, if link.is_cut { 125_000 } else { 1_000 });
            }
        });
    }

    #[test]
    fn combines_link_faults_by_direction() {
        let keys = "round_trip_ms = 80\nfaults = [
            { kind = 'partition', round = 1, at = 0, select = [0, 1] },
            { kind = 'cut_inbound', round = 1, at = 0, select = [2] },
            { kind = 'slow', round = 1, at = 0, select = [3], delay_ms = 5 }]";
        check_plan(keys, |_, plan| {
            plan.select_targets(2);
            plan.faults.iter_mut().for_each(|fault| fault.is_active = true);
            let links = [(0, 1), (0, 4), (4, 0), (2, 4), (4, 2)];
            let cuts = links.map(|(sender, receiver)| plan.compute_link(sender, receiver).is_cut);
            assert_eq!(cuts, [false, true, true, false, true]);
            let delays = (plan.compute_link(3, 4).delay_us, plan.compute_link(4, 3).delay_us);
            assert_eq!(delays, (45_000, 40_000));
        });
    }
}
