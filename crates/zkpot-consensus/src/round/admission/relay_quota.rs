//! How much relaying each bank may cause in one round (rule A11).

use std::collections::BTreeMap;

use zkpot_ledger::{PublicKey, RELAY_QUOTA};

use crate::storage::RelayCharges;

/// The bytes that each bank has used of its [`RELAY_QUOTA`].
#[derive(Debug, Default)]
pub(super) struct RelayQuotas(BTreeMap<PublicKey, usize>);

impl RelayQuotas {
    /// Divides the `cost` of a relay among the banks of `own_costs`, unless their remaining quotas together
    /// are lower. Each pays its own cost first, and all pay equal parts of the rest. So a member without
    /// a quota or an authorization does not make the others upload directly.
    pub fn divide_cost(
        &self,
        cost: usize,
        own_costs: BTreeMap<PublicKey, usize>,
    ) -> Option<RelayCharges> {
        let mut unpaid = cost;
        let pay_own_cost = |(bank, own_cost): (PublicKey, usize)| {
            let remaining = RELAY_QUOTA.saturating_sub(self.0.get(&bank).copied().unwrap_or(0));
            let charge = own_cost.min(remaining);
            unpaid -= charge;
            (remaining - charge, bank, charge)
        };
        let mut payers: Vec<_> = own_costs.into_iter().map(pay_own_cost).collect();
        payers.sort_unstable();
        let payer_counts = (1..=payers.len()).rev();
        let charges = payers.into_iter().zip(payer_counts).filter_map(|(payer, payer_count)| {
            let (remaining, bank, own_charge) = payer;
            let share = unpaid.div_ceil(payer_count).min(remaining);
            unpaid -= share;
            (own_charge + share > 0).then_some((bank, (own_charge + share) as u32))
        });
        let charges = charges.collect();
        (unpaid == 0).then_some(charges)
    }

    pub fn add_charges(&mut self, charges: &RelayCharges) {
        for (bank, charge) in charges {
            *self.0.entry(*bank).or_default() += *charge as usize;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BANKS: [PublicKey; 3] = [PublicKey([0; 32]), PublicKey([1; 32]), PublicKey([2; 32])];

    fn divide_cost(remaining: [usize; 3], cost: usize, own_costs: [usize; 3]) -> Option<[u32; 3]> {
        let used = BANKS.into_iter().zip(remaining.map(|remaining| RELAY_QUOTA - remaining));
        let own_costs = BANKS.into_iter().zip(own_costs).collect();
        let charges =
            BTreeMap::from_iter(RelayQuotas(used.collect()).divide_cost(cost, own_costs)?);
        Some(BANKS.map(|bank| charges.get(&bank).copied().unwrap_or(0)))
    }

    #[test]
    fn each_bank_pays_its_own_cost_and_an_equal_part_of_the_rest() {
        assert_eq!(divide_cost([100; 3], 90, [10, 20, 30]), Some([20, 30, 40]));
    }

    #[test]
    fn the_other_banks_pay_for_one_without_a_quota() {
        assert_eq!(divide_cost([100, 0, 100], 90, [10, 20, 30]), Some([35, 0, 55]));
        assert_eq!(divide_cost([15, 0, 100], 90, [10, 20, 30]), Some([15, 0, 75]));
    }

    #[test]
    fn a_cost_above_the_remaining_quotas_is_refused() {
        assert_eq!(divide_cost([40, 0, 50], 90, [10, 20, 30]), Some([40, 0, 50]));
        assert_eq!(divide_cost([40, 0, 49], 90, [10, 20, 30]), None);
        assert_eq!(RelayQuotas::default().divide_cost(1, BTreeMap::new()), None);
    }
}
