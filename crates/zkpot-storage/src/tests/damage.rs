//! Replays of a damaged log, and repairs.

use zkpot_consensus::{JournalEntry, Write};
use zkpot_ledger::{Round, TransactionId};

use super::build_disk;
use super::scenario::Scenario;
use crate::testing::{INDEX, LOG, SimulatedDisk, WATERMARK};
use crate::{Repair, StorageError, StoreWriter};

/// Returns the offset of the frame of each batch, and the length of the log.
fn list_frame_offsets(scenario: &Scenario) -> Vec<usize> {
    let disk = SimulatedDisk::default();
    let (mut writer, mut offsets) = (scenario.open_writer(&disk).unwrap(), vec![0]);
    for index in 0..scenario.batches.len() {
        writer = scenario.commit_batches(writer, index..=index);
        offsets.push(disk.get_content(LOG).len());
    }
    offsets
}

/// Writes a checkpoint, and then all history again, as the repairer would with a peer's help.
fn repair_history(scenario: &Scenario, writer: StoreWriter) -> StoreWriter {
    let writes = || scenario.batches.iter().flatten();
    let mut repairs = vec![Repair::ReplayCheckpoint];
    for write in writes() {
        let Write::Record { record, .. } = write else { continue };
        let transactions = writes().filter_map(|write| match write {
            Write::Transaction(_, id, transaction) => {
                record.record.find_entry_index(*id).map(|_| (*id, transaction.clone()))
            }
            _ => None,
        });
        repairs.push(Repair::Record(Box::new((**record).clone()), None));
        repairs.push(Repair::Transactions(record.record.header.round, transactions.collect()));
    }
    repairs.into_iter().try_fold(writer, StoreWriter::commit_repair).unwrap()
}

#[test]
fn loses_only_the_commit_with_a_flipped_bit_in_any_byte_of_the_replayed_log() {
    let scenario = Scenario::new(1);
    let (disk, offsets) = (build_disk(&scenario, 0), list_frame_offsets(&scenario));
    for (index, frame) in offsets.windows(2).enumerate() {
        let mut other = Scenario::new(1);
        other.batches.remove(index);
        let expected = other.recover_content(&build_disk(&other, 0)).unwrap();
        for offset in frame[0]..frame[1] {
            let damaged_disk = disk.copy_after_crash();
            damaged_disk.edit_file(LOG, |bytes| bytes[offset] ^= 1 << (offset % 8));
            let writer = scenario.open_writer(&damaged_disk).unwrap();
            assert!(!writer.get_store().take_damaged_rounds().is_empty(), "byte {offset}");
            assert_eq!(scenario.read_content(writer.get_store()).unwrap(), expected, "{offset}");
        }
    }
}

#[test]
fn reports_a_log_that_lacks_acknowledged_commits_and_reuses_no_offset() {
    let scenario = Scenario::new(1);
    for indexed_count in [0, scenario.batches.len()] {
        let disk = build_disk(&scenario, indexed_count);
        let log_length = disk.get_content(LOG).len();
        for length in (0..log_length).step_by(7) {
            let damaged_disk = disk.copy_after_crash();
            damaged_disk.edit_file(LOG, |bytes| bytes.truncate(length));
            let writer = scenario.open_writer(&damaged_disk).unwrap();
            assert!(!writer.get_store().take_damaged_rounds().is_empty(), "length {length}");
            assert_eq!(damaged_disk.get_content(LOG).len(), log_length);
        }
    }
}

#[test]
fn keeps_the_journal_of_the_open_rounds_after_a_missing_record() {
    let scenario = Scenario::new(6);
    let disk = build_disk(&scenario, 0);
    let record_offset = list_frame_offsets(&scenario)[5];
    disk.edit_file(LOG, |bytes| bytes[record_offset] ^= 1);
    let state = scenario.open_writer(&disk).unwrap().get_store().load_state().unwrap();
    assert_eq!((state.ledger.get_round(), state.reporting_state.reported_round), (1, 1));
    let rounds: Vec<Round> = state.journal.iter().map(|(round, _)| *round).collect();
    assert_eq!(rounds, [5, 5, 6, 6, 7]);
}

#[test]
fn remembers_the_highest_reported_round_after_a_missing_record() {
    let scenario = Scenario::new(6);
    let disk = build_disk(&scenario, 0);
    let record_offset = list_frame_offsets(&scenario)[5];
    disk.edit_file(LOG, |bytes| bytes[record_offset] ^= 1);
    for _ in 0..2 {
        let writer = scenario.open_writer(&disk).unwrap();
        let state = writer.get_store().load_state().unwrap();
        assert_eq!((state.ledger.get_round(), state.max_reported_round), (1, 6));
        writer.commit_writes(vec![Write::ReportingState(state.reporting_state)], || {}).unwrap();
    }
}

#[test]
fn keeps_repairs_and_the_journal_through_a_power_loss_and_a_lost_index() {
    let scenario = Scenario::new(3);
    let expected = scenario.compute_expected(scenario.batches.len());
    let offsets = list_frame_offsets(&scenario);
    // The open round's transaction, which is repaired only once that round is final, is in batch 8.
    for (start, end) in (0..8).flat_map(|start| (start + 1..=8).map(move |end| (start, end))) {
        let disk = build_disk(&scenario, 4);
        let writer = scenario.open_writer(&disk).unwrap();
        disk.edit_file(LOG, |bytes| bytes[offsets[start] + 3..offsets[end]].fill(0));
        let writer = repair_history(&scenario, writer);
        assert_eq!(scenario.read_content(writer.get_store()).unwrap(), expected);
        let restarted_disk = disk.copy_after_power_loss();
        assert_eq!(scenario.recover_content(&restarted_disk).unwrap(), expected);
        restarted_disk.edit_file(INDEX, Vec::clear);
        assert_eq!(scenario.recover_content(&restarted_disk).unwrap(), expected);
    }
}

#[test]
fn stores_the_journal_again_before_it_acknowledges_a_commit_to_a_truncated_log() {
    let scenario = Scenario::new(2);
    let batch_count = scenario.batches.len();
    let disk = SimulatedDisk::default();
    let writer = scenario.commit_batches(scenario.open_writer(&disk).unwrap(), ..batch_count - 1);
    disk.edit_file(LOG, Vec::clear);
    let _writer = scenario.commit_batches(writer, batch_count - 1..);
    let writer = scenario.open_writer(&disk.copy_after_power_loss()).unwrap();
    let state = writer.get_store().load_state().unwrap();
    assert_eq!((state.ledger.get_round(), state.reporting_state.reported_round), (2, 2));
    assert_eq!(state.journal, scenario.compute_expected(batch_count).journal);
    assert!(!state.journal.is_empty());
}

#[test]
fn refuses_to_append_to_a_log_that_another_process_extended() {
    let scenario = Scenario::new(1);
    let disk = SimulatedDisk::default();
    let writer = scenario.open_writer(&disk).unwrap();
    disk.edit_file(LOG, |bytes| bytes.push(0));
    let error = writer.commit_writes(scenario.batches[0].clone(), || panic!("acknowledged")).err();
    assert!(matches!(error, Some(StorageError::ExtendedLog { expected: 0, actual: 1 })));
}

#[test]
fn rebuilds_the_index_between_commits() {
    let scenario = Scenario::new(3);
    let expected = scenario.compute_expected(scenario.batches.len());
    for indexed_count in 4..scenario.batches.len() {
        let disk = SimulatedDisk::default();
        let writer = scenario.commit_batches(scenario.open_writer(&disk).unwrap(), ..indexed_count);
        writer.get_store().update_index().unwrap();
        drop(writer);
        let writer = scenario.open_writer(&disk).unwrap();
        disk.edit_file(INDEX, Vec::clear);
        let writer = scenario.commit_batches(writer, indexed_count..);
        let store = writer.get_store();
        assert!(matches!(store.update_index(), Err(StorageError::DamagedIndex(_))));
        assert!(matches!(store.read_record(1), Err(StorageError::DamagedIndex(_))));
        assert!(store.rebuild_index(|| false).is_err() && store.is_index_damaged());
        store.rebuild_index(|| true).unwrap();
        assert_eq!(scenario.read_content(store).unwrap(), expected);
        assert_eq!(scenario.recover_content(&disk.copy_after_power_loss()).unwrap(), expected);
    }
}

#[test]
fn starts_with_an_unreadable_sector_in_the_watermark_or_after_the_last_frame() {
    let scenario = Scenario::new(2);
    let expected = scenario.compute_expected(scenario.batches.len());
    for file in [WATERMARK, LOG] {
        let disk = build_disk(&scenario, 0);
        let offset = if file == LOG { disk.get_content(LOG).len() } else { 0 };
        disk.edit_file(LOG, |bytes| bytes.extend([0; 512]));
        disk.0.lock().files[file].unreadable_offset = Some(offset as u64);
        let writer = scenario.open_writer(&disk).unwrap();
        let _writer = writer.commit_repair(Repair::ReplayCheckpoint).unwrap();
        assert_eq!(scenario.recover_content(&disk.copy_after_crash()).unwrap(), expected);
    }
}

#[test]
fn keeps_the_commits_after_damage_without_the_watermark() {
    let scenario = Scenario::new(2);
    let disk = build_disk(&scenario, 0);
    disk.edit_file(LOG, |bytes| bytes[..100].fill(0));
    let expected = scenario.recover_content(&disk.copy_after_crash()).unwrap();
    disk.edit_file(WATERMARK, Vec::clear);
    let writer = scenario.open_writer(&disk).unwrap();
    assert!(!writer.get_store().take_damaged_rounds().is_empty());
    assert_eq!(scenario.read_content(writer.get_store()).unwrap(), expected);
}

#[test]
fn keeps_a_stop_of_reporting_whose_journal_entry_is_damaged() {
    let (scenario, id) = (Scenario::new(1), TransactionId([7; 32]));
    for entry in [JournalEntry::InvalidAdmission(1, id), JournalEntry::DisputedProof(1, id)] {
        let disk = SimulatedDisk::default();
        let writes = vec![Write::Journal(1, entry.clone())];
        scenario.open_writer(&disk).unwrap().commit_writes(writes, || {}).unwrap();
        for is_damaged in [false, true] {
            let disk = disk.copy_after_power_loss();
            disk.edit_file(LOG, |bytes| bytes[50] ^= u8::from(is_damaged));
            let state = scenario.open_writer(&disk).unwrap().get_store().load_state().unwrap();
            assert_eq!(state.journal, [(1, entry.clone())]);
        }
    }
}

#[test]
fn only_damage_since_the_open_rounds_could_have_opened_counts_as_a_loss_of_journal_entries() {
    let scenario = Scenario::new(3);
    let offsets = list_frame_offsets(&scenario);
    let has_lost_entries = |disk: &SimulatedDisk| {
        scenario.open_writer(disk).unwrap().get_store().has_lost_journal_entries()
    };
    for indexed_count in [0, scenario.batches.len()] {
        assert!(!has_lost_entries(&build_disk(&scenario, indexed_count)));
    }
    // Batch 4 has the last entry of round 2, so round 4 was not open before it.
    for (index, frame) in offsets.windows(2).enumerate() {
        let disk = build_disk(&scenario, 0);
        disk.edit_file(LOG, |bytes| bytes[frame[1] - 1] ^= 1);
        assert_eq!(has_lost_entries(&disk), index >= 4, "batch {index}");
        scenario.open_writer(&disk).unwrap().commit_repair(Repair::ReplayCheckpoint).unwrap();
        assert!(!has_lost_entries(&disk), "batch {index}");
    }
    // Repairs of old records do not show that the rounds of a gap have ended.
    let disk = build_disk(&scenario, 0);
    let mut repairs = scenario.batches.iter().flatten().filter_map(|write| match write {
        Write::Record { record, .. } => Some(Repair::Record(Box::new((**record).clone()), None)),
        _ => None,
    });
    let writer = scenario.open_writer(&disk).unwrap();
    repairs.try_fold(writer, StoreWriter::commit_repair).unwrap();
    disk.edit_file(LOG, |bytes| bytes[offsets[9] - 1] ^= 1);
    assert!(has_lost_entries(&disk));
    // With an index, a start reads only the entries of round 4, which are in batch 8.
    let disk = build_disk(&scenario, scenario.batches.len());
    disk.edit_file(LOG, |bytes| bytes[offsets[8]..offsets[9]].fill(0));
    assert!(has_lost_entries(&disk));
}
