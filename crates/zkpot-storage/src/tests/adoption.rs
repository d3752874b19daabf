//! A store that skips to a later state, and gets the earlier records afterwards.

use std::sync::Arc;

use zkpot_consensus::Write;
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{
    Body, Change, ConfigurationTransition, Edit, FinalRecord, LedgerState, Round, Signature,
    SignedChange, Transaction,
};

use super::archive::{Archiver, Environment};
use super::scenario::Scenario;
use crate::testing::{INDEX, SimulatedDisk};
use crate::{PackedRound, Repair, Store};

const CHANGE_ROUND: Round = 3;

/// Round 1 is final, and round 2 has transactions, when the state of round 5 is adopted. After
/// round 6, that of round 9 is. The records follow, newest first.
fn build_scenario() -> Scenario {
    let mut consortium = TestConsortium::new(1, 1, 3);
    consortium.settings.period_round_count = Some(1);
    let mut scenario = Scenario::with_consortium(&consortium, 9, |state| {
        let (key, parent) = (&consortium.validator_keys[0], state.get_configuration());
        let edits = vec![Edit::SetMaxBenchmarkAgeSeconds(9)].into();
        let change = Change { parent_hash: parent.get_hash(), edits };
        let body = Body::Change(Box::new(SignedChange {
            approvals: vec![change.create_approval(key)],
            change,
        }));
        let transaction =
            Transaction::sign(key, parent.chain_id, CHANGE_ROUND, body, Default::default());
        Vec::from_iter((state.get_round() + 1 == CHANGE_ROUND).then_some(transaction))
    });
    let batches = std::mem::take(&mut scenario.batches);
    let find_result = |round: usize| -> (Arc<FinalRecord>, LedgerState) {
        let Some(Write::Record { record, state, .. }) = batches[3 * round - 1].last().cloned()
        else {
            panic!("the second batch of round {round} ends with its record");
        };
        (record, state)
    };
    let write_earlier = |round| {
        let (record, state) = find_result(round);
        Write::EarlierRecord { record, scheduled: state.get_scheduled_configuration().cloned() }
    };
    let adopt_state = |round| vec![Write::State(find_result(round).1), write_earlier(round)];
    scenario.batches = [
        &batches[..5],
        &[adopt_state(5), vec![write_earlier(4)]],
        &batches[16..19],
        &[adopt_state(9), vec![write_earlier(8), write_earlier(7)]],
        &[vec![write_earlier(3)], vec![write_earlier(2), Write::SkippedRound(2)]],
    ]
    .concat();
    scenario
}

#[test]
fn matches_the_reference_after_every_commit_restart_checkpoint_and_loss_of_the_index() {
    let scenario = build_scenario();
    for (index_interval, checkpoint_interval) in [(1, usize::MAX), (3, 2), (usize::MAX, usize::MAX)]
    {
        let disk = SimulatedDisk::default();
        let mut writer = scenario.open_writer(&disk).unwrap();
        for count in 1..=scenario.batches.len() {
            writer = scenario.commit_batches(writer, count - 1..count);
            if count % checkpoint_interval == 0 {
                writer = writer.commit_repair(Repair::ReplayCheckpoint).unwrap();
            }
            if count % index_interval == 0 {
                writer.get_store().update_index().unwrap();
            }
            let (expected, copy) = (scenario.compute_expected(count), disk.copy_after_power_loss());
            assert_eq!(scenario.read_content(writer.get_store()).unwrap(), expected, "{count}");
            assert_eq!(scenario.recover_content(&copy).unwrap(), expected, "{count}");
            copy.edit_file(INDEX, Vec::clear);
            assert_eq!(scenario.recover_content(&copy).unwrap(), expected, "{count}");
            assert!(writer.get_store().take_damaged_rounds().is_empty(), "{count}");
        }
    }
}

#[test]
fn lists_configurations_only_where_no_missing_record_can_add_one() {
    let scenario = build_scenario();
    let mut writer = scenario.open_writer(&SimulatedDisk::default()).unwrap();
    let (adoption_count, change_count) = (6, scenario.batches.len() - 1);
    for count in 1..=scenario.batches.len() {
        writer = scenario.commit_batches(writer, count - 1..count);
        let list_after = |round| writer.get_store().list_activation_rounds_after(round);
        assert_eq!(list_after(CHANGE_ROUND + 2), Some(Vec::new()));
        match list_after(0) {
            Some(rounds) if count < adoption_count => assert!(rounds.is_empty()),
            Some(rounds) => assert!(count >= change_count && rounds == [CHANGE_ROUND + 2]),
            None => assert!((adoption_count..=change_count).contains(&count), "{count}"),
        }
    }
}

#[test]
fn serves_no_transaction_of_a_round_without_its_record() {
    let scenario = build_scenario();
    let writer = scenario.open_writer(&SimulatedDisk::default()).unwrap();
    let writer = scenario.commit_batches(writer, ..6);
    let Write::Transaction(round, discarded_id, _) = scenario.batches[4][0] else {
        panic!("round 2 begins with the transaction that its record discards");
    };
    assert!(writer.get_store().read_transaction(round, discarded_id).unwrap().is_some());
    assert_eq!(writer.get_store().read_recorded_transaction(round, discarded_id).unwrap(), None);
}

#[test]
fn replays_a_pruned_log_that_begins_before_between_or_after_the_adopted_states() {
    let (scenario, disk) = (build_scenario(), SimulatedDisk::default());
    let writer = scenario.commit_batches(scenario.open_writer(&disk).unwrap(), ..);
    let mut environment = Environment::default();
    let mut archiver = Archiver::new(writer, &mut environment);
    let read_round = |store: &Store, round| {
        let record = store.read_record(round).unwrap().unwrap();
        let ids = record.record.entries.iter().map(|entry| entry.header.compute_id());
        let transactions = Vec::from_iter(ids.map(|id| store.read_transaction(round, id).ok()));
        (record, transactions)
    };
    let expected = Vec::from_iter((1..=9).map(|round| read_round(&archiver.store, round)));
    for (period, (record, _)) in (0..).zip(&expected) {
        let signatures = vec![Signature([0; 64]); record.record.entries.len()];
        let mut pack = archiver.store.get_packs().create_pack(period).unwrap();
        pack.add_round(&PackedRound { record: record.clone(), signatures }).unwrap();
        pack.finish().unwrap();
        archiver.prune_periods(period).unwrap();

        let copy = disk.copy_after_power_loss();
        copy.edit_file(INDEX, Vec::clear);
        let writer = scenario.open_writer(&copy).unwrap();
        let store = writer.get_store();
        for (round, (expected_record, expected_transactions)) in (1..).zip(&expected) {
            let (record, transactions) = read_round(store, round);
            assert_eq!(&record, expected_record);
            assert!(store.is_packed(round) || transactions == *expected_transactions, "{round}");
        }
        assert_eq!(store.get_skipped_round(), 2);
        assert_eq!(store.list_activation_rounds_after(0), Some(vec![CHANGE_ROUND + 2]));
        assert!(store.read_transition::<ConfigurationTransition>(CHANGE_ROUND + 2).is_ok());
        assert!(store.take_damaged_rounds().is_empty(), "period {period}");
    }
}
