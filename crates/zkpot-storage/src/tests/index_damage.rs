//! Damage that hides entries of the index, and values that the log itself lacks.

use super::scenario::Scenario;
use super::{build_disk, run_in_child_process};
use crate::testing::{INDEX, LOG, SimulatedDisk};
use crate::{Repair, StorageError};

const PAGE_LENGTH: usize = 4_096;

#[test]
fn rebuilds_an_index_in_which_a_bit_flip_hides_a_value() {
    let name = "tests::index_damage::rebuilds_an_index_in_which_a_bit_flip_hides_a_value";
    run_in_child_process(name, check_flipped_pages);
}

fn check_flipped_pages() {
    // The tree has a branch and several leaves, and the file has earlier versions of them.
    let (scenario, disk) = (Scenario::new(24), SimulatedDisk::default());
    let mut writer = scenario.open_writer(&disk).unwrap();
    for range in [0..60, 60..scenario.batches.len()] {
        writer = scenario.commit_batches(writer, range);
        writer.get_store().update_index().unwrap();
    }
    let expected = scenario.compute_expected(scenario.batches.len());
    let index = disk.get_content(INDEX);
    let page_offsets = (PAGE_LENGTH..index.len()).step_by(PAGE_LENGTH);
    let page_offsets = page_offsets.filter(|offset| index[*offset] != 0);
    let mut missing_count = 0;
    for offset in page_offsets.flat_map(|offset| offset..offset + 96) {
        let disk = disk.copy_after_crash();
        disk.edit_file(INDEX, |bytes| bytes[offset] ^= 1);
        let writer = scenario.open_writer(&disk).unwrap();
        let store = writer.get_store();
        let content = scenario.read_content(store).unwrap_or_else(|error| {
            if matches!(error, StorageError::MissingValue { .. }) {
                missing_count += 1;
                assert_index_is_kept_beside_damaged_frame(&scenario, &disk);
            }
            store.verify_suspected_index(|| true).unwrap();
            assert!(store.is_index_damaged(), "byte {offset}: {error}");
            store.rebuild_index(|| true).unwrap();
            scenario.read_content(store).unwrap()
        });
        assert!(content == expected, "byte {offset} changed the content");
    }
    assert!(missing_count > 0);
}

/// Only the index of `disk` can locate the other values of that frame.
fn assert_index_is_kept_beside_damaged_frame(scenario: &Scenario, disk: &SimulatedDisk) {
    let disk = disk.copy_after_crash();
    disk.edit_file(LOG, |bytes| bytes[1_000] ^= 1);
    let writer = scenario.open_writer(&disk).unwrap();
    let store = writer.get_store();
    store.is_index_suspected.store(true, std::sync::atomic::Ordering::SeqCst);
    store.verify_suspected_index(|| true).unwrap();
    assert!(!store.is_index_damaged());
}

#[test]
fn keeps_the_index_if_the_log_lacks_the_missing_values_too() {
    let scenario = Scenario::new(6);
    let disk = build_disk(&scenario, 0);
    let _writer = scenario.open_writer(&disk).unwrap().commit_repair(Repair::ReplayCheckpoint);
    let disk = disk.copy_after_crash();
    disk.edit_file(LOG, |bytes| bytes[1_000..4_000].fill(0));
    let expected = scenario.compute_expected(scenario.batches.len());
    // The first start replays the gap. The second has only an index that lacks the same values.
    for _ in 0..2 {
        let writer = scenario.open_writer(&disk).unwrap();
        let store = writer.get_store();
        let result = scenario.read_content(store);
        assert!(matches!(result, Err(StorageError::MissingValue { .. })));
        store.verify_suspected_index(|| true).unwrap();
        assert!(!store.is_index_damaged());
        assert_eq!(store.read_record(6).unwrap(), expected.records[6]);
        store.update_index().unwrap();
    }
}

/// Expected to fail in its second case: see `journal/bug-index-hides-values.md`.
#[test]
#[should_panic(expected = "the record stays hidden with is_frame_damaged = true")]
fn reads_a_hidden_record_although_another_frame_is_damaged() {
    let name = "tests::index_damage::reads_a_hidden_record_although_another_frame_is_damaged";
    run_in_child_process(name, check_hidden_record);
}

fn check_hidden_record() {
    let scenario = Scenario::new(24);
    let disk = SimulatedDisk::default();
    let writer = scenario.open_writer(&disk).unwrap();
    let writer = scenario.commit_batches(writer, 0..scenario.batches.len());
    writer.get_store().update_index().unwrap();
    let index = disk.get_content(INDEX);
    let page_offsets = (PAGE_LENGTH..index.len()).step_by(PAGE_LENGTH);
    let page_offsets = page_offsets.filter(|offset| index[*offset] != 0);
    let hide_record = |offset: usize| {
        let disk = disk.copy_after_crash();
        disk.edit_file(INDEX, |bytes| bytes[offset] ^= 1);
        let writer = scenario.open_writer(&disk.copy_after_crash()).unwrap();
        let is_hidden = |round: &_| {
            matches!(writer.get_store().read_record(*round), Err(StorageError::MissingValue { .. }))
        };
        // The frame that is damaged below precedes these rounds.
        Some((disk, (3..24).find(is_hidden)?))
    };
    let mut offsets = page_offsets.flat_map(|offset| offset..offset + 96);
    let (disk, round) = offsets.find_map(hide_record).unwrap();
    for is_frame_damaged in [false, true] {
        let disk = disk.copy_after_crash();
        disk.edit_file(LOG, |bytes| bytes[1_000] ^= u8::from(is_frame_damaged));
        let writer = scenario.open_writer(&disk).unwrap();
        let store = writer.get_store();
        let _ = store.read_record(round);
        store.verify_suspected_index(|| true).unwrap();
        if store.is_index_damaged() {
            store.rebuild_index(|| true).unwrap();
        }
        assert!(
            matches!(store.read_record(round), Ok(Some(_))),
            "the record stays hidden with is_frame_damaged = {is_frame_damaged}"
        );
    }
}
