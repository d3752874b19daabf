//! All that the history holds about one transaction.

use std::collections::BTreeMap;

use zkpot_ledger::{Committee, Header, TransactionId};

use super::weights::compute_weight;
use super::{Ledger, Transactions, Violations};
use crate::{AttemptEvent, FaultEffect, History, Promise, SubmissionEvent};

pub(super) struct TransactionFacts<'a> {
    pub history: &'a History,
    pub ledger: &'a Ledger,
    pub id: TransactionId,
    pub committee: Committee,
    /// At least one.
    pub calls: &'a [&'a SubmissionEvent],
    /// Those of all calls.
    pub attempts: Vec<&'a AttemptEvent>,
    /// The total weight of the transactions that count toward the same limit as this one, itself included.
    pub sender_weight: usize,
    pub is_recorded: bool,
}

pub(super) fn collect_facts<'a>(
    history: &'a History,
    ledger: &'a Ledger,
    transactions: &'a Transactions,
) -> Vec<TransactionFacts<'a>> {
    let get_limit_key = |header: &Header| (header.round, header.sender);
    let mut sender_weights = BTreeMap::new();
    for calls in transactions.values() {
        *sender_weights.entry(get_limit_key(&calls[0].header)).or_insert(0) +=
            compute_weight(&calls[0].header);
    }
    let facts = transactions.iter().map(|(&id, calls)| TransactionFacts {
        history,
        ledger,
        id,
        committee: ledger.get_committee(calls[0].header.round),
        calls,
        attempts: calls.iter().flat_map(|call| &call.attempts).collect(),
        sender_weight: sender_weights[&get_limit_key(&calls[0].header)],
        is_recorded: ledger.recorded_ids.contains(&id),
    });
    facts.collect()
}

impl TransactionFacts<'_> {
    /// Returns whether the round's record was read, and lacks the transaction.
    pub fn is_absent(&self) -> bool {
        !self.is_recorded && self.ledger.records.contains_key(&self.committee.get_round())
    }

    pub fn has_fault(&self, attempt: &AttemptEvent, effect: FaultEffect) -> bool {
        self.history.iterate_effects(attempt.validator, attempt.time).any(|other| other == effect)
    }

    pub fn report_violation(&self, violations: &mut Violations, promise: Promise, finding: &str) {
        let (id, round) = (self.id, self.committee.get_round());
        violations.add(promise, format!("transaction {id:.16} of round {round} {finding}"));
    }
}
