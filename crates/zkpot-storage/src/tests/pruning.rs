//! Packing and pruning under kills, power losses and failed operations.

use zkpot_consensus::Write;

use super::archive::{Archiver, Environment, assert_complete, build_pruned_disk, create_scenario};
use super::scenario::Scenario;
use crate::packs::DiskDirectory;
use crate::testing::{EIO, ENOSPC, INDEX, LOG, SimulatedDisk, WATERMARK};
use crate::{Repair, StorageError};

fn count_discarded_bytes(disk: &SimulatedDisk) -> usize {
    disk.get_content(LOG).iter().take_while(|byte| **byte == 0).count()
}

fn contains_bytes(bytes: &[u8], text: &str) -> bool {
    bytes.windows(text.len()).any(|window| window == text.as_bytes())
}

/// Asserts that a start finds everything, also without the files that are derived from the log.
#[track_caller]
fn assert_recoverable(scenario: &Scenario, disk: &SimulatedDisk, environment: &Environment) {
    for lost_files in [&[][..], &[INDEX], &[INDEX, WATERMARK]] {
        let disk = disk.copy_after_crash();
        lost_files.iter().for_each(|file| disk.edit_file(*file, Vec::clear));
        assert_complete(scenario, scenario.open_writer(&disk).unwrap().get_store(), environment);
    }
}

#[test]
fn serves_the_same_values_and_frees_the_log_the_index_and_the_holdouts() {
    let scenario = create_scenario();
    for (period_count, expected_holdouts) in [(1, &[4, 5, 6, 9][..]), (2, &[6, 9]), (3, &[9])] {
        let (disk, environment) = build_pruned_disk(&scenario, period_count);
        assert_recoverable(&scenario, &disk.copy_after_power_loss(), &environment);
        assert_eq!(Vec::from_iter(environment.holdouts), expected_holdouts);

        let (log, pruned_round) = (disk.get_content(LOG), 3 * period_count);
        let has_proof = |round: &u64| contains_bytes(&log, &format!("bank 2 in round {round}"));
        assert_eq!(Vec::from_iter((2..10).filter(has_proof)), Vec::from_iter(pruned_round + 1..10));
        let writer = scenario.open_writer(&disk).unwrap();
        assert_eq!(writer.get_store().get_pruned_round(), pruned_round);
        let mut indexed_rounds = Vec::new();
        let visit = |round, _, _| indexed_rounds.push(round);
        writer.get_store().get_index().visit_locations(1..=100, visit).unwrap();
        assert_eq!(indexed_rounds.first(), Some(&(pruned_round + 1)));
    }
}

#[test]
fn loses_nothing_at_a_kill_a_power_loss_or_an_error_at_any_operation() {
    let scenario = create_scenario();
    let initial_disk = build_pruned_disk(&scenario, 0).0;
    let (expected_disk, expected_environment) = build_pruned_disk(&scenario, 2);
    for (error_number, is_kill) in [(EIO, true), (EIO, false), (ENOSPC, false)] {
        for operation_index in 0.. {
            let (disk, mut environment) = (initial_disk.copy_after_crash(), Environment::default());
            disk.schedule_fault(operation_index, error_number);
            disk.0.lock().is_fault_permanent = is_kill;
            let mut has_finished = false;
            let result = scenario.open_writer(&disk).and_then(|writer| {
                let mut archiver = Archiver::new(writer, &mut environment);
                archiver.archive_periods(2)?;
                assert!(!disk.has_reached_fault(), "operation {operation_index} failed unnoticed");
                has_finished = true;
                Ok(())
            });
            if has_finished {
                assert!(operation_index > 60, "{operation_index}");
                break;
            }
            assert!(matches!(result, Err(StorageError::Io(_))), "{result:?}");
            for disk in disk.list_power_losses().into_iter().chain([disk.copy_after_crash()]) {
                assert_recoverable(&scenario, &disk, &environment);
                // The next run confirms the files that it finds, which a power loss must then keep.
                let mut environment = environment.clone();
                let writer = scenario.open_writer(&disk).unwrap();
                let files = writer.get_store().get_packs().list_files().unwrap();
                for lost_disk in disk.list_power_losses() {
                    let writer = scenario.open_writer(&lost_disk).unwrap();
                    assert_eq!(writer.get_store().get_packs().list_files().unwrap(), files);
                }
                Archiver::new(writer, &mut environment).archive_periods(2).unwrap();
                assert_recoverable(&scenario, &disk.copy_after_power_loss(), &environment);
                assert_eq!(environment.holdouts, expected_environment.holdouts);
                assert_eq!(count_discarded_bytes(&disk), count_discarded_bytes(&expected_disk));
                assert_eq!(disk.list_names().unwrap(), expected_disk.list_names().unwrap());
            }
        }
    }
}

#[test]
fn loses_nothing_at_any_operation_of_a_compaction() {
    let scenario = create_scenario();
    let (initial_disk, environment) = build_pruned_disk(&scenario, 2);
    for operation_index in 0.. {
        let disk = initial_disk.copy_after_crash();
        let writer = scenario.open_writer(&disk).unwrap();
        disk.schedule_fault(operation_index, EIO);
        disk.0.lock().is_fault_permanent = true;
        let result = writer.get_store().get_index().compact_file();
        assert_recoverable(&scenario, &disk, &environment);
        assert_recoverable(&scenario, &disk.copy_after_power_loss(), &environment);
        if result.is_ok() {
            assert!(disk.get_content(INDEX).len() < initial_disk.get_content(INDEX).len());
            break;
        }
    }
}

#[test]
fn serves_everything_at_each_pause_and_completes_an_interrupted_call() {
    let scenario = create_scenario();
    let (expected_disk, expected_environment) = build_pruned_disk(&scenario, 2);
    for pause_index in 0.. {
        let (disk, mut environment) = build_pruned_disk(&scenario, 0);
        let mut archiver = Archiver::new(scenario.open_writer(&disk).unwrap(), &mut environment);
        let mut pause_count = 0;
        archiver.pause = Box::new(move |_| {
            pause_count += 1;
            pause_count != pause_index + 1
        });
        if archiver.archive_periods(2).is_ok() {
            assert!(pause_index > 20, "{pause_index}");
            break;
        }
        assert_complete(&scenario, &archiver.store, &Environment::default());
        archiver.archive_periods(2).unwrap();
        drop(archiver);
        assert_eq!(environment.holdouts, expected_environment.holdouts);
        assert_eq!(count_discarded_bytes(&disk), count_discarded_bytes(&expected_disk));
    }
}

#[test]
fn reads_from_other_threads_never_fail_during_pruning() {
    let scenario = create_scenario();
    let expected = scenario.compute_expected(scenario.batches.len());
    for _ in 0..30 {
        let (disk, mut environment) = build_pruned_disk(&scenario, 0);
        let writer = scenario.open_writer(&disk).unwrap();
        let store = std::sync::Arc::clone(writer.get_store());
        std::thread::scope(|scope| {
            let pruning =
                scope.spawn(|| Archiver::new(writer, &mut environment).archive_periods(3).unwrap());
            while !pruning.is_finished() {
                scenario.read_content(&store).unwrap().assert_same_history(&expected);
            }
        });
    }
}

#[test]
fn prunes_between_commits_and_rebuilds_the_index_meanwhile() {
    let scenario = create_scenario();
    let (disk, mut environment) = (SimulatedDisk::default(), Environment::default());
    let mut writer = scenario.open_writer(&disk).unwrap();
    for count in 1..=scenario.batches.len() {
        writer = scenario.commit_batches(writer, count - 1..count);
        let period_count = writer.get_store().get_backfilled_round() / 3;
        let mut archiver = Archiver::new(writer, &mut environment);
        archiver.archive_periods(period_count).unwrap();
        let expected = scenario.compute_expected(count);
        assert_eq!(scenario.recover_content(&disk.copy_after_power_loss()).unwrap(), expected);
        archiver.store.get_index().mark_damaged("the test rebuilds it");
        archiver.store.rebuild_index(|| true).unwrap();
        assert_eq!(scenario.read_content(&archiver.store).unwrap(), expected, "{count} batches");
        writer = archiver.writer.take().unwrap();
    }
    assert_eq!(writer.get_store().get_pruned_round(), 9);
    assert_recoverable(&scenario, &disk, &environment);
}

#[test]
fn deletes_nothing_unless_packs_have_every_round() {
    let scenario = create_scenario();
    let (disk, mut environment) = build_pruned_disk(&scenario, 0);
    let mut archiver = Archiver::new(scenario.open_writer(&disk).unwrap(), &mut environment);
    archiver.encode_period(1).unwrap();
    assert!(matches!(archiver.prune_periods(1), Err(StorageError::DamagedFile { .. })));
    assert!(matches!(archiver.prune_periods(3), Err(StorageError::MissingValue { .. })));
    archiver.encode_period(0).unwrap();
    let file = disk.find_file("000001.pack").unwrap();
    for offset in 0..disk.get_content(file).len() {
        disk.edit_file(file, |bytes| bytes[offset] ^= 1);
        assert!(matches!(archiver.prune_periods(1), Err(StorageError::DamagedFile { .. })));
        disk.edit_file(file, |bytes| bytes[offset] ^= 1);
    }
    assert_eq!((archiver.store.get_pruned_round(), count_discarded_bytes(&disk)), (0, 0));
    drop(archiver);
    assert_eq!(environment.holdouts.len(), 4);
}

#[test]
fn keeps_an_intact_value_of_a_later_round_in_a_damaged_frame() {
    let scenario = create_scenario();
    let (disk, mut environment) = (SimulatedDisk::default(), Environment::default());
    // This batch has the record of round 3 and the first transaction of round 4.
    let writer = scenario.commit_batches(scenario.open_writer(&disk).unwrap(), ..8);
    let frame_offset = disk.get_content(LOG).len();
    let writer = scenario.commit_batches(writer, 8..);
    disk.edit_file(LOG, |bytes| bytes[frame_offset + 8] ^= 1);
    let mut archiver = Archiver::new(writer, &mut environment);
    archiver.archive_periods(1).unwrap();
    assert_complete(&scenario, &archiver.store, &Environment::default());
    assert_eq!(count_discarded_bytes(&disk), frame_offset);
    archiver.archive_periods(2).unwrap();
    assert!(count_discarded_bytes(&disk) > frame_offset);
    drop(archiver);
    assert_recoverable(&scenario, &disk, &environment);
}

#[test]
fn keeps_the_repaired_copies_of_old_values() {
    let scenario = create_scenario();
    let (disk, mut environment) = build_pruned_disk(&scenario, 0);
    let mut writer = scenario.open_writer(&disk).unwrap();
    for write in scenario.batches.iter().flatten().rev() {
        let Write::Record { record, state, .. } = write else { continue };
        let scheduled = record.record.header.scheduled_configuration_hash;
        let scheduled = scheduled.map(|_| state.get_newest_configuration().clone());
        writer =
            writer.commit_repair(Repair::Record(Box::new((**record).clone()), scheduled)).unwrap();
    }
    Archiver::new(writer, &mut environment).archive_periods(3).unwrap();
    assert!(count_discarded_bytes(&disk) > 0);
    assert_recoverable(&scenario, &disk, &environment);
}

#[test]
fn recovers_a_lost_pruning_file_from_the_index_or_by_pruning_again() {
    let scenario = create_scenario();
    for is_index_lost in [false, true] {
        let (disk, mut environment) = build_pruned_disk(&scenario, 2);
        disk.edit_file(disk.find_file("pruning").unwrap(), |bytes| bytes[20] ^= 1);
        if is_index_lost {
            disk.edit_file(INDEX, Vec::clear);
        }
        let writer = scenario.open_writer(&disk).unwrap();
        assert_eq!(writer.get_store().get_pruned_round(), if is_index_lost { 0 } else { 6 });
        Archiver::new(writer, &mut environment).prune_periods(1).unwrap();
        assert_recoverable(&scenario, &disk, &environment);
    }
}

/// Rounds that were decided again would be read from the packs of the abandoned ones.
#[test]
fn pruned_rounds_count_as_reported_after_a_backup_was_copied_over_the_directory() {
    let (scenario, backup) = (create_scenario(), SimulatedDisk::default());
    drop(scenario.commit_batches(scenario.open_writer(&backup).unwrap(), ..4));
    let disk = build_pruned_disk(&scenario, 2).0;
    for file in [LOG, INDEX, WATERMARK] {
        disk.edit_file(file, |bytes| *bytes = backup.get_content(file));
    }
    let state = scenario.open_writer(&disk).unwrap().get_store().load_state().unwrap();
    assert!(state.ledger.get_round() < 6);
    assert_eq!(state.max_reported_round, 6);
}
