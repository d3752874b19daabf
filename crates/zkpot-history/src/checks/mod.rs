//! The checks, grouped by the evidence that they read.

mod admission;
mod benchmarks;
mod clocks;
mod entries;
mod membership;
mod reads;
mod records;
mod refusals;
mod rewards;
mod timeliness;
mod transaction_facts;
mod weights;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rayon::prelude::*;
use zkpot_ledger::{
    Committee, Configuration, Ed25519, Record, Round, ScheduledBenchmark, TransactionId,
    ValidatorIndex,
};

use self::transaction_facts::TransactionFacts;
use crate::{History, Promise, SubmissionEvent, Violation};

/// Returns every violation in `history`, grouped by promise.
pub fn check_history(history: &History) -> Vec<Violation> {
    let mut violations = Violations::default();
    let ledger = records::reconstruct_ledger(history, &mut violations);
    let mut transactions = Transactions::new();
    for submission in &history.submissions {
        transactions.entry(submission.header.compute_id()).or_default().push(submission);
    }
    reads::check_reads(history, &ledger, &mut violations);
    entries::check_entries(history, &ledger, &transactions, &mut violations);
    membership::check_membership(&ledger, &mut violations);
    rewards::check_rewards(history, &ledger, &mut violations);
    // Most of the time goes to the signatures of the receipts.
    let facts = transaction_facts::collect_facts(history, &ledger, &transactions);
    let findings = facts.par_iter().flat_map_iter(|facts| {
        let mut violations = Violations::default();
        admission::check_admission(facts, &mut violations);
        refusals::check_refusals(facts, &mut violations);
        timeliness::check_timeliness(facts, &mut violations);
        violations.0
    });
    violations.0.par_extend(findings);
    for failure in &history.failures {
        violations.add(Promise::Recovery, failure.clone());
    }
    violations.0.sort_by_key(|violation| violation.promise);
    violations.0
}

/// Returns whether n - f distinct members signed. The validators' own quorum size is not used, so
/// that an error in it does not hide itself.
fn has_quorum(committee: &Committee, signers: impl IntoIterator<Item = ValidatorIndex>) -> bool {
    let member_count = committee.get_configuration().validators.len();
    let signers: BTreeSet<_> = signers.into_iter().collect();
    3 * signers.len() > 2 * member_count
}

/// The submit calls of each distinct transaction.
type Transactions<'a> = BTreeMap<TransactionId, Vec<&'a SubmissionEvent>>;

#[derive(Default)]
struct Violations(Vec<Violation>);

impl Violations {
    fn add(&mut self, promise: Promise, message: String) {
        self.0.push(Violation { promise, message });
    }
}

/// The ledger as the reads showed it.
struct Ledger {
    /// The first complete record that was read for each round.
    records: BTreeMap<Round, Record>,
    /// The transactions in those records.
    recorded_ids: BTreeSet<TransactionId>,
    /// The configurations that those records activated, by the first round of their members.
    configurations: BTreeMap<Round, Arc<Configuration>>,
    /// The last round whose record follows from its transactions.
    replayed_round: Round,
    /// The holdouts that those records released.
    rolling_holdouts: Vec<ScheduledBenchmark>,
}

impl Ledger {
    fn get_configuration(&self, round: Round) -> &Arc<Configuration> {
        self.configurations.range(..=round).next_back().expect("round 0 has the genesis").1
    }

    fn get_committee(&self, round: Round) -> Committee {
        Committee::new(round, self.get_configuration(round).clone(), &Ed25519)
    }
}
