//! Damage to the files in `packs/`, and their repair.

use std::collections::BTreeSet;

use zkpot_consensus::Write;
use zkpot_ledger::{BenchmarkDigest, ConfigurationTransition};

use super::archive::{Archiver, assert_complete, build_pruned_disk, create_scenario};
use crate::packs::DiskDirectory;
use crate::testing::INDEX;
use crate::{Repair, StorageError};

#[test]
fn detects_a_flipped_bit_in_any_byte_of_a_pack_and_never_returns_it() {
    let scenario = create_scenario();
    let (disk, _) = build_pruned_disk(&scenario, 2);
    let expected = scenario.compute_expected(scenario.batches.len());
    let (writer, file) = (scenario.open_writer(&disk).unwrap(), disk.find_file("000001.pack"));
    let (store, file) = (writer.get_store(), file.unwrap());
    for offset in 0..disk.get_content(file).len() {
        let flip_bit = || disk.edit_file(file, |bytes| bytes[offset] ^= 1 << (offset % 8));
        flip_bit();
        let damaged_rounds =
            (1..=6).filter(|round| store.get_packs().verify_round(*round).is_err());
        assert_eq!(damaged_rounds.count(), 1, "byte {offset}");
        assert_eq!(store.get_packs().take_damaged_periods(), [1].into());
        match scenario.read_content(store) {
            // The byte belongs to the list of holdouts.
            Ok(content) => assert_eq!(content, expected),
            Err(error) => assert!(matches!(error, StorageError::DamagedFile { .. }), "{error}"),
        }
        flip_bit();
    }
}

#[test]
fn replaces_a_truncated_deleted_or_misplaced_pack_with_the_rounds_of_a_peer() {
    let scenario = create_scenario();
    let peer = scenario.open_writer(&build_pruned_disk(&scenario, 0).0).unwrap();
    for case in 0..3 {
        let (disk, environment) = build_pruned_disk(&scenario, 2);
        let [first, second] = ["000000.pack", "000001.pack"].map(|n| disk.find_file(n).unwrap());
        let first_content = disk.get_content(first);
        match case {
            0 => disk.edit_file(second, |bytes| bytes.truncate(bytes.len() / 2)),
            1 => disk.remove_file("000001.pack").unwrap(),
            _ => disk.edit_file(second, |bytes| *bytes = first_content),
        }
        let writer = scenario.open_writer(&disk).unwrap();
        let (store, packs) = (writer.get_store(), writer.get_store().get_packs());
        assert!(matches!(store.read_record(6), Err(StorageError::DamagedFile { .. })));
        assert_eq!(packs.find_holdout(BenchmarkDigest([4; 32])).unwrap(), None);
        assert_eq!(store.take_damaged_rounds(), [6].into());
        assert_eq!(packs.take_damaged_periods(), [1].into());

        let mut pack = packs.create_pack(1).unwrap();
        for round in 4..=6 {
            pack.add_round(&peer.get_store().read_packed_round(round).unwrap().unwrap()).unwrap();
        }
        pack.finish().unwrap();
        assert_complete(&scenario, store, &environment);
    }
}

#[test]
fn writes_a_damaged_pack_again_from_the_log_before_pruning() {
    let scenario = create_scenario();
    let (disk, mut environment) = build_pruned_disk(&scenario, 0);
    let mut archiver = Archiver::new(scenario.open_writer(&disk).unwrap(), &mut environment);
    archiver.encode_period(0).unwrap();
    let expected = disk.get_content(disk.find_file("000000.pack").unwrap());
    disk.edit_file(disk.find_file("000000.pack").unwrap(), |bytes| bytes.fill(0));
    archiver.write_pack(0).unwrap();
    assert_eq!(disk.get_content(disk.find_file("000000.pack").unwrap()), expected);
}

#[test]
fn refuses_a_pack_with_a_missing_round_or_signature_and_leaves_no_file() {
    let scenario = create_scenario();
    let (disk, _) = build_pruned_disk(&scenario, 0);
    let writer = scenario.open_writer(&disk).unwrap();
    let (store, packs) = (writer.get_store(), writer.get_store().get_packs());
    let read_round = |round| store.read_packed_round(round).unwrap().unwrap();
    assert!(packs.create_pack(0).unwrap().add_round(&read_round(2)).is_err());
    let mut packed = read_round(1);
    packed.signatures.pop();
    assert!(packs.create_pack(0).unwrap().add_round(&packed).is_err());
    let mut pack = packs.create_pack(0).unwrap();
    pack.add_round(&read_round(1)).unwrap();
    assert!(pack.finish().is_err());
    assert_eq!(disk.list_names().unwrap(), Vec::<String>::new());
}

#[test]
fn offers_no_round_for_a_pack_before_it_is_backfilled() {
    let scenario = create_scenario();
    let writer = scenario.open_writer(&Default::default()).unwrap();
    let writer = scenario.commit_batches(writer, ..3 * 10);
    let is_offered = |round| writer.get_store().read_packed_round(round).unwrap().is_some();
    assert_eq!(Vec::from_iter((0..12).filter(|round| is_offered(*round))), [1, 2, 3, 4, 5, 6, 7]);
}

#[test]
fn replaces_a_damaged_transition_file_with_a_repair_from_the_log() {
    let scenario = create_scenario();
    let (disk, mut environment) = build_pruned_disk(&scenario, 1);
    disk.edit_file(disk.find_file("transition.3").unwrap(), |bytes| bytes[30] ^= 1);
    let writer = scenario.open_writer(&disk).unwrap();
    assert!(writer.get_store().read_transition::<ConfigurationTransition>(3).is_err());
    assert_eq!(writer.get_store().take_damaged_rounds(), BTreeSet::from([1]));
    let Some(Write::Record { record, state, .. }) = scenario.batches[2].last() else { panic!() };
    let scheduled = Some(state.get_newest_configuration().clone());
    let writer = writer.commit_repair(Repair::Record(Box::new((**record).clone()), scheduled));
    assert_complete(&scenario, writer.as_ref().unwrap().get_store(), &environment);
    Archiver::new(writer.unwrap(), &mut environment).archive_periods(2).unwrap();
    let writer = scenario.open_writer(&disk).unwrap();
    assert_complete(&scenario, writer.get_store(), &environment);
    drop(writer);
    disk.edit_file(INDEX, Vec::clear);
    assert_complete(&scenario, scenario.open_writer(&disk).unwrap().get_store(), &environment);
}
