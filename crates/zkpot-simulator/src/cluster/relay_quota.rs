//! Checks that banks cannot make a correct validator relay more than their quotas (rule A11).

use std::collections::BTreeSet;

use zkpot_ledger::{MAX_RELAY_PROOF_COST, PublicKey, RELAY_BASE_COST, RELAY_QUOTA, RelayId, Round};
use zkpot_relay::RelayJob;

use super::Cluster;
use crate::crypto::PROOF_LENGTH;
use crate::{Counter, HostIndex, Violation};

// The monitor counts every byte, so no valid proof may have a lower cost than its length.
const _: () = assert!(PROOF_LENGTH <= MAX_RELAY_PROOF_COST);

/// One relay that a correct process has started.
pub(super) struct RelayLog {
    host: HostIndex,
    boot_count: u32,
    round: Round,
    id: RelayId,
    /// The senders of the plan's members that have authorized its submitter.
    banks: BTreeSet<PublicKey>,
    cost: usize,
}

impl Cluster {
    pub(super) fn check_relay(&mut self, host: HostIndex, job: &RelayJob) -> Result<(), Violation> {
        let (boot_count, round) = (self.hosts[host].boot_count, job.committee.get_round());
        let logs = self
            .requests
            .iter()
            .filter(|log| log.host == host && log.get_plan().is_some_and(|plan| *plan == job.plan));
        let members =
            logs.flat_map(|log| &log.members).filter(|m| job.plan.members.contains(m.index));
        let transactions = members.filter_map(|member| self.monitor.get_transaction(member.id));
        let banks: BTreeSet<_> = transactions.map(|each| each.get_header().sender).collect();
        let cost = RELAY_BASE_COST + job.plan.get_payload_length();
        let earlier = (self.relays.iter())
            .filter(|log| (log.host, log.boot_count, log.round) == (host, boot_count, round));
        let reject = |cause| Err(Violation::InvalidEffect { host, cause });
        if earlier.clone().any(|log| log.id == job.relay_id) {
            return reject("it started a relay twice");
        }
        // Only these banks can have paid for the relays in which no other has a member.
        let earlier_costs = earlier.filter(|log| log.banks.is_subset(&banks)).map(|log| log.cost);
        let (total_cost, quota) = (cost + earlier_costs.sum::<usize>(), banks.len() * RELAY_QUOTA);
        if total_cost > quota {
            return reject("it relayed beyond the quotas of the banks");
        }
        self.monitor.coverage.increment_if(Counter::RelayQuotaUsedUp, total_cost + cost > quota);
        self.relays.push(RelayLog { host, boot_count, round, id: job.relay_id, banks, cost });
        Ok(())
    }

    /// Returns whether some host may lack the quota for one more relay of a valid proof of `bank`.
    pub(super) fn may_lack_relay_quota(&self, bank: PublicKey, round: Round) -> bool {
        let logs = self.relays.iter().filter(|log| log.round == round && log.banks.contains(&bank));
        let sum_costs = |host| -> usize {
            logs.clone().filter(|log| log.host == host).map(|log| log.cost).sum()
        };
        (0..self.hosts.len()).any(|host| sum_costs(host) + 2 * RELAY_BASE_COST > RELAY_QUOTA)
    }
}
