//! Which transactions an audit checks. See `journal/payment-audits.md`.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use zkpot_ledger::{Body, Configuration, Outcome, Record};

/// The proofs that an audit verifies in its range. It checks every record in either case.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProofScope {
    /// All of them.
    #[default]
    All,
    /// Those that can affect a payment: the ranked submissions in a position with a weight, and the best
    /// one that is delegated to each validator. If these are valid, the removal of any other submissions
    /// changes no reward and no proposer order.
    Payments,
}

/// The configurations of a record's round and of the next one.
#[derive(Clone, Copy)]
pub(crate) struct RoundRules<'a> {
    pub configuration: &'a Configuration,
    pub next_configuration: &'a Configuration,
}

/// Returns the ascending indexes of the entries whose signed transactions an audit checks. `scope` is
/// `None` before the audited range, where a submission affects no later reward, and a change has its
/// approvals in the header.
pub(crate) fn select_entries(
    record: &Record,
    scope: Option<ProofScope>,
    rules: RoundRules,
) -> Vec<usize> {
    let awards = LazyCell::new(|| rules.configuration.list_awards(record));
    let (mut indexes, mut delegate_leaders) = (Vec::new(), BTreeMap::new());
    for (index, entry) in record.entries.iter().enumerate() {
        let is_selected = match (scope, &entry.header.body, entry.outcome) {
            (None, Body::Submission(_) | Body::Change(_), _) => false,
            (Some(ProofScope::Payments), _, Outcome::Scored { bank, rank: Some(rank), .. }) => {
                let has_weighted_position =
                    awards.get(&bank).is_some_and(|award| award.has_weighted_position);
                let bank = rules.next_configuration.banks.get(bank as usize);
                if let Some(delegate) = bank.and_then(|bank| bank.delegate.as_ref()) {
                    let leader = delegate_leaders.entry(delegate).or_insert((rank, index));
                    *leader = (rank, index).min(*leader);
                }
                // One without a reward counts too, because it takes a position or a share from the others.
                has_weighted_position
            }
            (Some(ProofScope::Payments), Body::Submission(_), _) => false,
            _ => true,
        };
        indexes.extend(is_selected.then_some(index));
    }
    indexes.extend(delegate_leaders.into_values().map(|(_, index)| index));
    indexes.sort_unstable();
    indexes.dedup();
    indexes
}
