//! The store against its reference, under crashes, failed operations and damage.

mod adoption;
mod archive;
mod damage;
mod descriptors;
mod directory;
mod disk_usage;
mod forgery;
mod index_damage;
mod origin;
mod packs;
mod pruning;
mod scenario;
mod upgraded_fixture;

use self::scenario::Scenario;
use super::{Repair, StorageError};
use crate::testing::{EIO, ENOSPC, INDEX, LOG, SimulatedDisk, WATERMARK};

/// Returns a killed validator's disk after all batches, of which the first `indexed_count` are indexed.
fn build_disk(scenario: &Scenario, indexed_count: usize) -> SimulatedDisk {
    let disk = SimulatedDisk::default();
    let writer = scenario.commit_batches(scenario.open_writer(&disk).unwrap(), ..indexed_count);
    writer.get_store().update_index().unwrap();
    let _writer = scenario.commit_batches(writer, indexed_count..);
    disk.copy_after_crash()
}

/// Runs the scenario until the first error, and returns the number of acknowledged batches.
fn run_until_error(scenario: &Scenario, disk: &SimulatedDisk) -> (usize, SimulatedDisk) {
    let mut acknowledged_count = 0;
    let mut run = || {
        let mut writer = scenario.open_writer(disk)?;
        for (index, batch) in scenario.batches.iter().enumerate() {
            let acknowledge = || {
                assert!(!disk.has_reached_fault(), "acknowledged batch {index} after a failure");
                acknowledged_count += 1;
            };
            writer = writer.commit_writes(batch.clone(), acknowledge)?;
            if index % 2 == 0 {
                writer.get_store().update_index()?;
            }
        }
        Ok((disk.has_reached_fault(), disk.copy_after_crash()))
    };
    let final_disk = match run() {
        Ok((has_ignored_fault, final_disk)) => {
            assert!(!has_ignored_fault, "a failed operation was ignored");
            disk.0.lock().fault = None;
            final_disk
        }
        Err(error) => {
            assert!(matches!(error, StorageError::Io(_)), "{error}");
            disk.copy_after_crash()
        }
    };
    (acknowledged_count, final_disk)
}

#[test]
fn matches_the_reference_after_every_commit_and_restart() {
    let scenario = Scenario::new(3);
    for index_interval in [1, 2, 5, usize::MAX] {
        let disk = SimulatedDisk::default();
        let mut writer = scenario.open_writer(&disk).unwrap();
        for count in 1..=scenario.batches.len() {
            writer = scenario.commit_batches(writer, count - 1..count);
            if count % index_interval == 0 {
                writer.get_store().update_index().unwrap();
            }
            let expected = scenario.compute_expected(count);
            assert_eq!(scenario.read_content(writer.get_store()).unwrap(), expected);
            assert_eq!(scenario.recover_content(&disk.copy_after_crash()).unwrap(), expected);
            assert_eq!(scenario.recover_content(&disk.copy_after_power_loss()).unwrap(), expected);
        }
    }
}

#[test]
fn keeps_every_acknowledged_commit_when_any_write_or_sync_fails() {
    let scenario = Scenario::new(2);
    let batch_count = scenario.batches.len();
    for error_number in [EIO, ENOSPC] {
        for operation_index in 0.. {
            let disk = SimulatedDisk::default();
            disk.schedule_fault(operation_index, error_number);
            let (acknowledged_count, failed_disk) = run_until_error(&scenario, &disk);
            if !disk.has_reached_fault() {
                assert!(operation_index > 3 * batch_count, "a commit has three operations");
                break;
            }
            for restarted_disk in [failed_disk.copy_after_power_loss(), failed_disk] {
                let writer = scenario.open_writer(&restarted_disk).unwrap();
                let content = scenario.read_content(writer.get_store()).unwrap();
                let recovered_count = (acknowledged_count
                    ..=batch_count.min(acknowledged_count + 1))
                    .find(|&count| content == scenario.compute_expected(count))
                    .unwrap_or_else(|| panic!("operation {operation_index} lost a commit"));
                // What the restart showed, and all that follows it, must survive a power loss.
                let _writer = scenario.commit_batches(writer, recovered_count..);
                let content = scenario.recover_content(&restarted_disk.copy_after_power_loss());
                assert_eq!(content.unwrap(), scenario.compute_expected(batch_count));
            }
        }
    }
}

#[test]
fn discards_a_write_that_is_torn_at_any_offset() {
    let scenario = Scenario::new(1);
    let disk = SimulatedDisk::default();
    let writer = scenario.commit_batches(scenario.open_writer(&disk).unwrap(), ..2);
    let (disk_before, durable_length) = (disk.copy_after_crash(), disk.get_content(LOG).len());
    let _writer = scenario.commit_batches(writer, 2..3);
    let (log, expected) = (disk.get_content(LOG), scenario.compute_expected(2));
    for offset in durable_length..log.len() {
        let mut log_with_hole = log.clone();
        log_with_hole[offset..log.len().min(offset + 512)].fill(0);
        for torn_log in [log[..offset].to_vec(), log_with_hole].into_iter().filter(|l| *l != log) {
            let torn_disk = disk_before.copy_after_crash();
            torn_disk.edit_file(LOG, |bytes| *bytes = torn_log);
            assert_eq!(scenario.recover_content(&torn_disk).unwrap(), expected, "offset {offset}");
            assert_eq!(torn_disk.get_content(LOG), log[..durable_length]);
        }
    }
}

#[test]
fn commits_into_the_reserve_and_past_it_and_recovers_without_it() {
    let scenario = Scenario::new(2);
    let expected_log = build_disk(&scenario, 0).get_content(LOG);
    for reserve_length in [1, expected_log.len() / 2, 2 * expected_log.len()] {
        let disk = SimulatedDisk::default();
        let mut writer =
            scenario.open_writer(&disk).unwrap().extend_reserve(reserve_length).unwrap();
        for count in 1..=scenario.batches.len() {
            writer = scenario.commit_batches(writer, count - 1..count);
            let restarted_disk = disk.copy_after_power_loss();
            let expected = scenario.compute_expected(count);
            assert_eq!(scenario.recover_content(&restarted_disk).unwrap(), expected);
            assert!(expected_log.starts_with(&restarted_disk.get_content(LOG)));
        }
        assert_eq!(disk.get_content(LOG).len(), reserve_length.max(expected_log.len()));
        writer.close().unwrap();
        assert_eq!(disk.get_content(LOG), expected_log);
    }
}

#[test]
fn a_truncation_within_the_reserve_is_no_damage() {
    let (scenario, disk) = (Scenario::new(1), SimulatedDisk::default());
    let writer = scenario.commit_batches(scenario.open_writer(&disk).unwrap(), ..2);
    let length = disk.get_content(LOG).len();
    let writer = writer.extend_reserve(1 << 20).unwrap();
    disk.edit_file(LOG, |bytes| bytes.truncate(length + 1));
    let _writer = scenario.commit_batches(writer, 2..);
    assert_eq!(disk.get_content(LOG), build_disk(&scenario, 0).get_content(LOG));
}

#[test]
fn never_returns_a_value_with_a_flipped_bit_from_the_indexed_log() {
    let scenario = Scenario::new(1);
    let disk = build_disk(&scenario, scenario.batches.len());
    let writer = scenario.open_writer(&disk).unwrap();
    let expected = scenario.compute_expected(scenario.batches.len());
    let log_length = disk.get_content(LOG).len();
    let mut reported_count = 0;
    for offset in 0..log_length {
        let flip_bit = || disk.edit_file(LOG, |bytes| bytes[offset] ^= 1 << (offset % 8));
        flip_bit();
        match scenario.read_content(writer.get_store()) {
            // The byte belongs to framing or to a value that is no longer needed.
            Ok(content) if writer.get_store().take_damaged_rounds().is_empty() => {
                assert_eq!(content, expected);
            }
            Ok(content) => {
                content.assert_subset_of(&expected);
                reported_count += 1;
            }
            Err(StorageError::DamagedLog { .. }) => {
                assert!(!writer.get_store().take_damaged_rounds().is_empty(), "byte {offset}");
                reported_count += 1;
            }
            Err(error) => panic!("byte {offset}: {error}"),
        }
        flip_bit();
    }
    assert!(reported_count > log_length / 2, "{reported_count} of {log_length}");
}

#[test]
fn rebuilds_a_lost_or_unreadable_index_and_watermark() {
    let scenario = Scenario::new(2);
    let expected = scenario.compute_expected(scenario.batches.len());
    for file in [INDEX, WATERMARK] {
        for edit in [Vec::clear, |bytes: &mut Vec<u8>| bytes.fill(0xa5)] {
            let disk = build_disk(&scenario, 5);
            disk.edit_file(file, edit);
            assert_eq!(scenario.recover_content(&disk).unwrap(), expected);
        }
    }
}

#[test]
fn never_returns_a_wrong_value_after_a_bit_flip_in_the_index() {
    let scenario = Scenario::new(2);
    let disk = build_disk(&scenario, 6);
    let expected = scenario.compute_expected(scenario.batches.len());
    let index = disk.get_content(INDEX);
    let used_offsets = (0..index.len()).filter(|&offset| !matches!(index[offset], 0 | 0xff));
    let mut flip_count = 0;
    for offset in used_offsets.step_by(3) {
        let damaged_disk = disk.copy_after_crash();
        damaged_disk.edit_file(INDEX, |bytes| bytes[offset] ^= 1 << (offset % 8));
        match scenario.recover_content(&damaged_disk) {
            Ok(content) => assert!(content == expected, "byte {offset} changed the content"),
            Err(StorageError::DamagedIndex(_) | StorageError::MissingValue { .. }) => {}
            Err(error) => panic!("byte {offset}: {error}"),
        }
        flip_count += 1;
    }
    assert!(flip_count > 300, "{flip_count}");
}

/// redb panics twice on some of these, which would abort the process.
#[test]
fn survives_a_bit_flip_at_the_start_of_any_page_of_the_index() {
    let name = "tests::survives_a_bit_flip_at_the_start_of_any_page_of_the_index";
    run_in_child_process(name, flip_bits_in_index_pages);
}

/// Runs `run_test`, the body of the test `name`, in a process of its own.
fn run_in_child_process(name: &str, run_test: fn()) {
    const CHILD_VARIABLE: &str = "ZKPOT_TEST_IS_CHILD";
    const SUCCESS_STATUS: i32 = 42;
    // The harness cannot end a process in which a thread is parked in the panic hook.
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        let result = std::panic::catch_unwind(run_test);
        std::process::exit(result.map_or(1, |()| SUCCESS_STATUS));
    }
    let mut command = std::process::Command::new(std::env::current_exe().unwrap());
    command
        .args(["--exact", "--nocapture", name])
        .env(CHILD_VARIABLE, "1")
        .env("RUST_BACKTRACE", "0");
    let output = command.output().unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(SUCCESS_STATUS), "{errors}");
}

fn flip_bits_in_index_pages() {
    const PAGE_LENGTH: usize = 4_096;
    let scenario = Scenario::new(2);
    let disk = SimulatedDisk::default();
    let mut writer = scenario.open_writer(&disk).unwrap();
    for index in 0..5 {
        writer = scenario.commit_batches(writer, index..=index);
        writer.get_store().update_index().unwrap();
    }
    let _writer = scenario.commit_batches(writer, 5..);
    let expected = scenario.compute_expected(scenario.batches.len());
    let index = disk.get_content(INDEX);
    let pages = index.chunks(PAGE_LENGTH).enumerate().skip(1);
    let page_indexes = pages.filter(|(_, page)| page[0] != 0).map(|(index, _)| index);
    let mut rebuild_count = 0;
    for offset in page_indexes.flat_map(|index| (index * PAGE_LENGTH..).take(40)) {
        for mask in [1, 0x40] {
            let disk = disk.copy_after_crash();
            disk.edit_file(INDEX, |bytes| bytes[offset] ^= mask);
            let writer = scenario.open_writer(&disk).unwrap();
            let _ = writer.get_store().update_index();
            let writer = writer.commit_repair(Repair::ReplayCheckpoint).unwrap();
            let store = writer.get_store();
            if store.update_index().is_err() {
                store.rebuild_index(|| true).unwrap();
                assert_eq!(scenario.read_content(store).unwrap(), expected, "byte {offset}");
                rebuild_count += 1;
            }
        }
    }
    assert!(rebuild_count > 0);
}

#[test]
fn reads_no_more_at_start_when_the_ledger_is_longer() {
    let count_start_bytes = |round_count| {
        let scenario = Scenario::new(round_count);
        let disk = build_disk(&scenario, scenario.batches.len() - 3);
        disk.0.lock().read_byte_count = 0;
        let writer = scenario.open_writer(&disk).unwrap();
        assert_eq!(writer.get_store().load_state().unwrap().ledger.get_round(), round_count);
        disk.0.lock().read_byte_count
    };
    let (short_count, long_count) = (count_start_bytes(20), count_start_bytes(2_000));
    assert!(long_count < 2 * short_count, "{short_count} bytes, then {long_count}");
}

#[test]
fn rebuilds_an_index_whose_commit_panicked() {
    let scenario = Scenario::new(2);
    let disk = build_disk(&scenario, 5);
    let file = disk.get_files().index;
    let thread = super::panic_guard::GuardedThread::start().unwrap();
    let get_thread_id =
        || thread.invalidate_on_panic(&*file, || std::thread::current().id()).unwrap();
    assert_eq!(get_thread_id(), get_thread_id(), "a commit must not need a new thread");
    let result = thread.invalidate_on_panic(&*file, || panic!("a damaged page"));
    assert_eq!(result.unwrap(), None::<()>);
    assert!(matches!(super::Index::open(file), Err(StorageError::DamagedIndex(_))));
    let expected = scenario.compute_expected(scenario.batches.len());
    assert_eq!(scenario.recover_content(&disk).unwrap(), expected);
}

#[test]
fn never_reports_a_full_disk_as_a_damaged_index() {
    let scenario = Scenario::new(1);
    for operation_index in 0.. {
        let disk = SimulatedDisk::default();
        let writer = scenario.commit_batches(scenario.open_writer(&disk).unwrap(), ..);
        disk.schedule_fault(operation_index, ENOSPC);
        for result in [(); 2].map(|()| writer.get_store().update_index()) {
            assert!(matches!(result, Ok(()) | Err(StorageError::Io(_))), "{result:?}");
        }
        if !disk.has_reached_fault() {
            assert!(operation_index > 0);
            break;
        }
    }
}
