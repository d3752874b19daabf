//! The records that reads returned form one certified chain.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use zkpot_ledger::{ACTIVATION_DELAY, FinalHeader, LedgerState, Record, RecordHash, Round};

use super::{Ledger, Violations, has_quorum};
use crate::{History, Promise, ReadAnswer};

/// Returns the ledger that the reads showed, and checks that they showed only one.
pub(super) fn reconstruct_ledger(history: &History, violations: &mut Violations) -> Ledger {
    let records = collect_records(history, violations);
    let entries = records.values().flat_map(|record| &record.entries);
    let recorded_ids = entries.map(|entry| entry.header.compute_id()).collect();
    let rolling_holdouts = super::benchmarks::list_rolling_holdouts(&records);
    let configurations = BTreeMap::from([(0, history.genesis.clone())]);
    let mut ledger =
        Ledger { records, recorded_ids, configurations, replayed_round: 0, rolling_holdouts };
    replay_records(history, &mut ledger, violations);
    check_headers(history, &ledger, violations);
    ledger
}

fn collect_records(history: &History, violations: &mut Violations) -> BTreeMap<Round, Record> {
    let mut records = BTreeMap::new();
    let mut compared_answers = BTreeSet::new();
    for read in &history.reads {
        let ReadAnswer::Final { header_index, entries_index: Some(entries_index) } = read.answer
        else {
            continue;
        };
        let header = &history.final_headers[header_index].header;
        if !compared_answers.insert((header.round, entries_index)) {
            continue;
        }
        let entries = &history.entry_lists[entries_index];
        let first = records
            .entry(header.round)
            .or_insert_with(|| Record { header: header.clone(), entries: entries.clone() });
        if first.entries != *entries {
            let (validator, round) = (read.validator, header.round);
            let message =
                format!("validator {validator} served other entries for round {round} than before");
            violations.add(Promise::IdenticalRecords, message);
        }
    }
    records
}

/// Recomputes each record from its transactions, which also yields the later configurations.
fn replay_records(history: &History, ledger: &mut Ledger, violations: &mut Violations) {
    let mut state = LedgerState::from_genesis(history.genesis.clone());
    while let Some(record) = ledger.records.get(&(state.get_round() + 1)) {
        match state.apply_record(record) {
            Ok(next) => state = next,
            Err(error) => return violations.add(Promise::CorrectRewards, error.to_string()),
        }
        ledger.replayed_round = state.get_round();
        let newest = state.get_newest_configuration();
        if !Arc::ptr_eq(newest, state.get_configuration()) {
            ledger.configurations.insert(state.get_round() + ACTIVATION_DELAY, newest.clone());
        }
    }
    if state.get_round() < history.last_round {
        let round = state.get_round() + 1;
        let has_later_record = ledger.records.range(round..).next().is_some();
        let promise = if has_later_record { Promise::OrderedRounds } else { Promise::Recovery };
        violations.add(promise, format!("no validator served the record of round {round}"));
    }
}

fn check_headers(history: &History, ledger: &Ledger, violations: &mut Violations) {
    let mut hashes = BTreeMap::from([(0, RecordHash(history.genesis.get_hash().0))]);
    for FinalHeader { header, certificate } in &history.final_headers {
        let (round, hash) = (header.round, header.compute_hash());
        let first_hash = *hashes.entry(round).or_insert(hash);
        if hash != first_hash {
            let message = format!("round {round} was served as {first_hash:.16} and as {hash:.16}");
            violations.add(Promise::IdenticalRecords, message);
        }
        let committee = ledger.get_committee(round);
        let cause = match committee.verify_certificate(certificate.clone()) {
            Ok(_) if !has_quorum(&committee, certificate.signatures.iter().map(|s| s.signer)) => {
                "the certificate has too few signers".to_owned()
            }
            Ok(certificate) if certificate.claim.record_hash == hash => continue,
            Ok(_) => "the certificate is for another record".to_owned(),
            Err(error) => error.to_string(),
        };
        violations.add(Promise::PrefixReads, format!("round {round} was not final: {cause}"));
    }
    for FinalHeader { header, .. } in &history.final_headers {
        let previous_round = header.round.saturating_sub(1);
        if hashes.get(&previous_round).is_some_and(|hash| *hash != header.previous_hash) {
            let message = format!("round {} does not link to round {previous_round}", header.round);
            violations.add(Promise::OrderedRounds, message);
        }
    }
}
