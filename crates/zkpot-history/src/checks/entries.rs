//! What a record contains.
//!
//! The replay in `records` shares its code with the validators. The rules here are written again
//! from the specification, so that a bug in that code does not hide itself.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use zkpot_ledger::{BankId, Body, Commitment, Entry, Outcome, Record, RecordHash, Round};

use super::{Ledger, Transactions, Violations};
use crate::{History, Promise};

pub(super) fn check_entries(
    history: &History,
    ledger: &Ledger,
    transactions: &Transactions,
    violations: &mut Violations,
) {
    for record in ledger.records.values() {
        check_provenance(ledger, record, transactions, violations);
        check_registrations(ledger, record, violations);
    }
    check_releases(history, ledger, violations);
    check_stored_proofs(history, transactions, violations);
}

fn check_provenance(
    ledger: &Ledger,
    record: &Record,
    transactions: &Transactions,
    violations: &mut Violations,
) {
    let round = record.header.round;
    let committee = ledger.get_committee(round);
    let mut ids = BTreeSet::new();
    for Entry { header, outcome } in &record.entries {
        let id = header.compute_id();
        let is_repeated = !ids.insert(id);
        let sender_id = committee.get_configuration().find_bank_id(&header.sender);
        let cause = match (transactions.get(&id), outcome) {
            (None, _) => "no client sent it",
            (Some(calls), _) if !calls[0].is_authentic => "it is forged",
            _ if is_repeated => "it is already in the record",
            _ if header.round != round => "it is signed for another round",
            (_, Outcome::Scored { bank, .. } | Outcome::Registered { bank, .. })
                if sender_id != Some(*bank) =>
            {
                "its sender does not hold that bank's key in this round"
            }
            _ => continue,
        };
        violations
            .add(Promise::ValidProofs, format!("round {round} records {id:.16}, but {cause}"));
    }
}

/// Returns the commitment of each bank's registration with the latest round of rules version 2,
/// then the highest sequence number, then the lowest id.
pub(super) fn collect_registrations(
    ledger: &Ledger,
    cutoff_round: Round,
) -> BTreeMap<BankId, Commitment> {
    let entries = ledger.records.range(..=cutoff_round).flat_map(|(_, record)| &record.entries);
    let registrations = entries.filter_map(|entry| match (&entry.header.body, entry.outcome) {
        (Body::Registration(registration), Outcome::Registered { bank, .. }) => {
            let round =
                Some(entry.header.round).filter(|round| has_version_2_rules(ledger, *round));
            let precedence =
                (round, registration.sequence_number, Reverse(entry.header.compute_id()));
            Some((precedence, (bank, registration.commitment)))
        }
        _ => None,
    });
    BTreeMap::from_iter(registrations).into_values().collect()
}

fn has_version_2_rules(ledger: &Ledger, round: Round) -> bool {
    ledger.get_committee(round).get_configuration().rules_version >= 2
}

/// Returns the record hash that the submissions of `round` must sign.
pub(super) fn find_cutoff_record_hash(ledger: &Ledger, round: Round) -> Option<RecordHash> {
    let benchmark = ledger.find_benchmark(round)?;
    let cutoff_round =
        benchmark.get_cutoff_round().filter(|round| has_version_2_rules(ledger, *round))?;
    ledger.records.get(&cutoff_round).map(|record| record.header.compute_hash())
}

fn check_registrations(ledger: &Ledger, record: &Record, violations: &mut Violations) {
    let round = record.header.round;
    let benchmark = ledger.find_benchmark(round);
    let Some(cutoff_round) = benchmark.and_then(|entry| entry.get_cutoff_round()) else { return };
    let registrations = collect_registrations(ledger, cutoff_round);
    let cutoff_record_hash = find_cutoff_record_hash(ledger, round);
    for Entry { header, outcome } in &record.entries {
        if header.get_submission().is_some_and(|s| s.cutoff_record_hash != cutoff_record_hash) {
            let message = format!(
                "round {round} scores a submission that does not sign record {cutoff_round}"
            );
            violations.add(Promise::HoldoutCutoff, message);
        }
        if let (Body::Submission(submission), Outcome::Scored { bank, .. }) =
            (&header.body, outcome)
            && registrations.get(bank) != Some(&submission.commitment)
        {
            let message = format!(
                "round {round} scores a model that bank {bank} had not registered by round \
                 {cutoff_round}"
            );
            violations.add(Promise::HoldoutCutoff, message);
        }
    }
}

fn check_releases(history: &History, ledger: &Ledger, violations: &mut Violations) {
    for release in &history.releases {
        let schedule = ledger.configurations.values().flat_map(|entry| &entry.schedule);
        let mut entries =
            schedule.chain(&ledger.rolling_holdouts).filter(|entry| entry.digest == release.digest);
        if let Some(cutoff_round) = entries.find_map(|entry| entry.get_cutoff_round())
            && release.time.end_us + history.clock_tolerance_us
                < history.get_deadline_us(cutoff_round)
        {
            let digest = release.digest;
            let message =
                format!("benchmark {digest:.16} was accepted during round {cutoff_round}");
            violations.add(Promise::HoldoutCutoff, message);
        }
    }
}

fn check_stored_proofs(
    history: &History,
    transactions: &Transactions,
    violations: &mut Violations,
) {
    for read in &history.stored_proofs {
        let (validator, id) = (read.validator, read.transaction_id);
        let sent = transactions.get(&id).and_then(|calls| calls[0].header.get_submission());
        let (promise, cause) = match read.proof_hash {
            None => (Promise::Recovery, "nothing"),
            Some(_) if read.contains_secret => (Promise::PublicDataOnly, "the bank's secret"),
            Some(hash) if sent.is_none_or(|submission| submission.proof_hash != hash) => {
                (Promise::PublicDataOnly, "bytes that the bank did not send")
            }
            Some(_) => continue,
        };
        let message = format!("validator {validator} served {cause} as the proof of {id:.16}");
        violations.add(promise, message);
    }
}
