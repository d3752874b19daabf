//! Stored proofs whose bytes imitate frames, in damaged logs with and without frame tags.

use std::io;
use std::sync::Arc;

use zkpot_consensus::Write;
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{Digest, Domain, SecretKey, TransactionId, compute_hash};

use super::archive::{self, Archiver, Environment, assert_complete};
use super::build_disk;
use super::scenario::{Content, Scenario};
use crate::disk::{DiskFile, SegmentedFile};
use crate::frame_reader::FrameReader;
use crate::frame_tag::FrameKey;
use crate::log::{Key, compute_checksum, encode_value};
use crate::packs::DiskDirectory;
use crate::testing::{INDEX, LOG, SimulatedDisk, WATERMARK};
use crate::{StorageError, StoreFiles, StoreWriter};

const HEADER_LENGTH: usize = 12;
/// The index of the batch that stores the proof.
const PROOF_BATCH: usize = 4;
const PROOF_BYTE: u8 = 0xaa;
const SEGMENT_LENGTH: usize = 256 << 10;

/// Returns two rounds, with a proof of `proof_length` bytes that no record lists.
fn create_scenario(proof_length: usize) -> Scenario {
    let (mut scenario, proof) = (Scenario::new(2), vec![PROOF_BYTE; proof_length]);
    let transaction = TestConsortium::new(1, 1, 3).sign_submission(0, 2, 50, proof.into());
    let write = Write::Transaction(2, transaction.get_header().compute_id(), transaction);
    scenario.batches.insert(PROOF_BATCH, vec![write]);
    scenario
}

/// Returns the payload of each frame of `scenario`, as this release or an earlier one writes it.
fn list_payloads(scenario: &Scenario, has_tags: bool) -> Vec<Vec<u8>> {
    let (log, mut payloads) = (build_disk(scenario, 0).get_content(LOG), Vec::new());
    let mut remainder = &log[..];
    while let Some(header) = remainder.split_off(..HEADER_LENGTH) {
        let (length, _): (u64, u32) = borsh::from_slice(header).unwrap();
        let payload = remainder.split_off(..length as usize).unwrap();
        let tagged = payload.strip_prefix(&encode_value(&(Key::Header(0), 16_u32))[..]);
        payloads.push(tagged.filter(|_| !has_tags).map_or(payload, |tagged| &tagged[16..]).into());
    }
    payloads
}

fn encode_frame(offset: usize, payload: &[u8]) -> Vec<u8> {
    let header = (payload.len() as u64, compute_checksum(&(offset as u64), payload));
    [&encode_value(&header), payload].concat()
}

fn find_frame_offset(payloads: &[Vec<u8>], index: usize) -> usize {
    payloads[..index].iter().map(|payload| HEADER_LENGTH + payload.len()).sum()
}

/// Overwrites the proof from its second byte on with the result of `build_bytes` for that offset.
/// Returns the offset of the proof. The transaction's header gets the new proof's hash.
fn edit_proof(payloads: &mut [Vec<u8>], build_bytes: impl FnOnce(usize) -> Vec<u8>) -> usize {
    let index = payloads[PROOF_BATCH].windows(8).position(|w| w == [PROOF_BYTE; 8]).unwrap();
    let offset = find_frame_offset(payloads, PROOF_BATCH) + HEADER_LENGTH + index;
    let bytes = build_bytes(offset + 1);
    let payload = &mut payloads[PROOF_BATCH];
    let old_hash: Digest = compute_hash(Domain::Proof, &payload[index..]);
    payload[index + 1..][..bytes.len()].copy_from_slice(&bytes);
    let new_hash: Digest = compute_hash(Domain::Proof, &payload[index..]);
    let hash_index = memchr::memmem::find(payload, &old_hash.0).unwrap();
    payload[hash_index..][..new_hash.0.len()].copy_from_slice(&new_hash.0);
    offset
}

fn write_disk(payloads: &[Vec<u8>]) -> SimulatedDisk {
    let disk = SimulatedDisk::default();
    disk.edit_file(LOG, |log| payloads.iter().for_each(|p| log.extend(encode_frame(log.len(), p))));
    let length = disk.get_content(LOG).len() as u64;
    let watermark = encode_value(&(length, compute_checksum(&length, &[])));
    disk.edit_file(WATERMARK, |bytes| *bytes = watermark);
    disk
}

fn recover_after_flip(scenario: &Scenario, payloads: &[Vec<u8>], bit_index: usize) -> Content {
    let disk = write_disk(payloads);
    disk.edit_file(LOG, |bytes| bytes[bit_index / 8] ^= 1 << (bit_index % 8));
    let writer = scenario.open_writer(&disk).unwrap();
    assert!(!writer.get_store().take_damaged_rounds().is_empty());
    assert_eq!([0, 1].map(|_| writer.get_store().take_replay_damage_count()), [1, 0]);
    assert!(writer.get_store().read_transition::<u8>(3).is_err());
    scenario.read_content(writer.get_store()).unwrap()
}

#[test]
fn replays_no_item_of_any_kind_from_a_damaged_proof() {
    let scenario = create_scenario(256);
    let expected = scenario.compute_expected(scenario.batches.len());
    let keys = [
        Key::Journal(3),
        Key::ReportingState,
        Key::Transaction(3, TransactionId([7; 32])),
        Key::Record(1),
        Key::Header(1),
        Key::Transition(3),
        Key::ReplayCheckpoint,
        Key::AdoptedState,
        Key::SkippedRound,
    ];
    let forged_tags = [Vec::new(), encode_value(&(Key::Header(0), vec![1_u8; 16]))];
    for (has_tags, key) in [true, false].into_iter().flat_map(|has| keys.map(|key| (has, key))) {
        for forged_tag in &forged_tags {
            let mut payloads = list_payloads(&scenario, has_tags);
            // The value decodes as a `SkippedRound`, so only the frame's position rules that one out.
            let forged = [&forged_tag[..], &encode_value(&(key, vec![1_u8; 8]))].concat();
            let offset = edit_proof(&mut payloads, |offset| encode_frame(offset, &forged));
            assert_eq!(recover_after_flip(&scenario, &payloads, 8 * offset), expected, "{key:?}");
        }
    }
}

#[test]
fn replays_no_frame_to_which_a_damaged_length_points() {
    let scenario = create_scenario(1_500);
    let expected = [PROOF_BATCH, scenario.batches.len()].map(|n| scenario.compute_expected(n));
    for has_tags in [true, false] {
        let mut payloads = list_payloads(&scenario, has_tags);
        let [start, end] = [0, 1].map(|index| find_frame_offset(&payloads, PROOF_BATCH + index));
        // Without this bit of its length, the frame ends at the forged one.
        assert_ne!(payloads[PROOF_BATCH].len() & 1_024, 0);
        let forged = encode_frame(end - 1_024, &encode_value(&(Key::SkippedRound, vec![1_u8; 8])));
        let proof_offset = edit_proof(&mut payloads, |offset| {
            [vec![PROOF_BYTE; end - 1_024 - offset], forged].concat()
        });
        for bit_index in 8 * start..8 * proof_offset.min(start + 90) {
            let actual = recover_after_flip(&scenario, &payloads, bit_index);
            assert!(expected[usize::from(has_tags)..].contains(&actual), "bit {bit_index}");
        }
    }
}

#[test]
fn keeps_the_untagged_frames_after_a_damaged_length() {
    let scenario = create_scenario(256);
    let expected = scenario.compute_expected(scenario.batches.len());
    let payloads = list_payloads(&scenario, false);
    let start = find_frame_offset(&payloads, PROOF_BATCH);
    for bit_index in 8 * start..8 * (start + size_of::<u64>()) {
        assert_eq!(
            recover_after_flip(&scenario, &payloads, bit_index),
            expected,
            "bit {bit_index}"
        );
    }
}

/// Returns the offsets of the frames that a replay finds in `log`.
fn list_frame_offsets(log: &[u8]) -> Vec<usize> {
    let directory = tempfile::tempdir().unwrap();
    let file = SegmentedFile::open(directory.path().to_owned(), SEGMENT_LENGTH as u64).unwrap();
    file.write_at(0, log).unwrap();
    let (key, mut offsets) = (FrameKey::new(&SecretKey::from_seed([1; 32])), Vec::new());
    let mut reader = FrameReader::new(&file, &key, |_| true);
    let result = reader.read_frames(0..log.len() as u64, |offset, _| {
        offsets.push(offset as usize);
        Ok(())
    });
    assert!(!result.unwrap());
    offsets
}

#[test]
fn ignores_a_checksum_match_if_the_length_may_be_intact() {
    // A bank can choose its proof so that a damaged item length leads to such an early match.
    let payload = encode_value(&(Key::SkippedRound, vec![PROOF_BYTE; 8]));
    let frame_length = HEADER_LENGTH + payload.len();
    for frame_count in [2, 3] {
        let mut log = Vec::from_iter(
            (0..frame_count).flat_map(|index| encode_frame(index * frame_length, &payload)),
        );
        log[..8].copy_from_slice(&encode_value(&((payload.len() + frame_length) as u64)));
        assert!(!list_frame_offsets(&log).contains(&frame_length));
    }
}

#[test]
fn continues_a_log_without_tags_and_finds_the_tagged_frames_after_damage() {
    let scenario = create_scenario(256);
    let expected = scenario.compute_expected(scenario.batches.len());
    let payloads = list_payloads(&scenario, false);
    let disk = write_disk(&payloads[..=PROOF_BATCH]);
    let _writer = scenario.commit_batches(scenario.open_writer(&disk).unwrap(), PROOF_BATCH + 1..);
    assert_eq!(scenario.recover_content(&disk.copy_after_crash()).unwrap(), expected);
    let offset = find_frame_offset(&payloads, PROOF_BATCH);
    disk.edit_file(LOG, |bytes| bytes[offset..offset + 100].fill(0));
    assert_eq!(scenario.recover_content(&disk.copy_after_crash()).unwrap(), expected);
}

/// Returns items whose values are each the header of a frame that spans the remaining ones, less one byte.
fn build_nested_items() -> Vec<u8> {
    const ITEM_COUNT: u64 = 2_000;
    const ITEM_LENGTH: u64 = 17;
    let encode_item = |count: u64| {
        let header = encode_value(&((count * ITEM_LENGTH).saturating_sub(1), u32::MAX));
        encode_value(&(Key::ReportingState, header))
    };
    (0..ITEM_COUNT).rev().flat_map(encode_item).collect()
}

#[test]
fn reads_a_damaged_proof_a_constant_number_of_times() {
    let proof = build_nested_items();
    let scenario = create_scenario(proof.len() + 1);
    for has_tags in [true, false] {
        let mut payloads = list_payloads(&scenario, has_tags);
        let offset = edit_proof(&mut payloads, |_| proof.clone());
        let [intact_count, damaged_count] = [0, 1].map(|mask| {
            let disk = write_disk(&payloads);
            disk.edit_file(LOG, |bytes| bytes[offset] ^= mask);
            let _writer = scenario.open_writer(&disk).unwrap();
            disk.0.lock().read_byte_count
        });
        let log_length = find_frame_offset(&payloads, payloads.len());
        assert!(damaged_count < intact_count + 4 * log_length, "{damaged_count} bytes");
    }
}

#[test]
fn replays_no_frame_after_a_checksum_match_within_a_proof() {
    let scenario = create_scenario(1_500);
    let mut payloads = list_payloads(&scenario, false);
    let [start, end] = [0, 1].map(|index| find_frame_offset(&payloads, PROOF_BATCH + index));
    let forged = encode_frame(end - 1_024, &encode_value(&(Key::Header(1), vec![0xff_u8])));
    edit_proof(&mut payloads, |offset| [vec![PROOF_BYTE; end - 1_024 - offset], forged].concat());
    // The item's length loses the bit of 1,024. A bank can give that prefix the frame's checksum.
    let length_offset = start + HEADER_LENGTH + 1 + size_of::<(u64, TransactionId)>();
    let disk = write_disk(&payloads);
    disk.edit_file(LOG, |log| {
        assert_ne!(log[length_offset + 1] & 4, 0);
        log[length_offset + 1] ^= 4;
        let checksum = compute_checksum(&(start as u64), &log[start + HEADER_LENGTH..end - 1_024]);
        log[start + 8..][..4].copy_from_slice(&checksum.to_le_bytes());
        log[end..end + HEADER_LENGTH].fill(0);
    });
    assert_eq!(scenario.recover_content(&disk).unwrap(), scenario.compute_expected(PROOF_BATCH));
}

#[test]
fn keeps_the_untagged_values_after_wide_damage_if_a_start_has_had_their_index() {
    let scenario = create_scenario(1_500);
    let expected = scenario.compute_expected(scenario.batches.len());
    let payloads = list_payloads(&scenario, false);
    let start = find_frame_offset(&payloads, PROOF_BATCH);
    for untagged_count in PROOF_BATCH + 2..=payloads.len() {
        let disk = write_disk(&payloads[..untagged_count]);
        let writer =
            scenario.commit_batches(scenario.open_writer(&disk).unwrap(), untagged_count..);
        disk.edit_file(LOG, |log| log[start..start + 512].fill(0));
        let restarted_disk = disk.copy_after_crash();
        [INDEX, WATERMARK].into_iter().for_each(|file| restarted_disk.edit_file(file, Vec::clear));
        assert_eq!(scenario.recover_content(&restarted_disk).unwrap(), expected);
        writer.get_store().update_index().unwrap();
        writer.get_store().get_index().mark_damaged("a test");
        writer.get_store().rebuild_index(|| true).unwrap();
        assert_eq!(scenario.read_content(writer.get_store()).unwrap(), expected);
    }
}

#[test]
fn ignores_the_index_copy_of_a_longer_log() {
    let scenario = create_scenario(256);
    let payloads = list_payloads(&scenario, false);
    let disk = write_disk(&payloads);
    drop(scenario.open_writer(&disk).unwrap());
    // A backup replaces the log, which then grows past its former length with other offsets.
    disk.edit_file(LOG, |log| log.truncate(find_frame_offset(&payloads, 2)));
    [INDEX, WATERMARK].into_iter().for_each(|file| disk.edit_file(file, Vec::clear));
    let _writer = scenario.commit_batches(scenario.open_writer(&disk).unwrap(), 2..);
    let disk = disk.copy_after_crash();
    disk.edit_file(INDEX, Vec::clear);
    let expected = scenario.compute_expected(scenario.batches.len());
    assert_eq!(scenario.recover_content(&disk).unwrap(), expected);
}

#[test]
fn starts_without_a_damaged_index_copy() {
    let scenario = create_scenario(256);
    let payloads = list_payloads(&scenario, false);
    let disk = write_disk(&payloads);
    drop(scenario.open_writer(&disk).unwrap());
    let (file, start) =
        (disk.find_file("index-copy").unwrap(), find_frame_offset(&payloads, PROOF_BATCH));
    disk.edit_file(LOG, |log| log[start..start + 100].fill(0));
    disk.edit_file(INDEX, Vec::clear);
    let expected = scenario.compute_expected(PROOF_BATCH);
    for offset in (0..disk.get_content(file).len()).step_by(37) {
        let disk = disk.copy_after_crash();
        disk.edit_file(file, |bytes| bytes[offset] ^= 1);
        assert_eq!(scenario.recover_content(&disk).unwrap(), expected, "byte {offset}");
    }
}

#[test]
fn prunes_a_damaged_proof_in_linear_time_and_can_be_interrupted_at_every_pause() {
    let (mut scenario, proof) = (archive::create_scenario(), build_nested_items());
    let transaction = TestConsortium::new(1, 1, 3).sign_submission(0, 2, 50, proof.clone().into());
    let write = Write::Transaction(2, transaction.get_header().compute_id(), transaction);
    scenario.batches.insert(PROOF_BATCH, vec![write]);
    for has_tags in [true, false] {
        let initial_disk = write_disk(&list_payloads(&scenario, has_tags));
        let log = initial_disk.get_content(LOG);
        let offset = memchr::memmem::find(&log, &proof).unwrap();
        // Returns the bytes that were read, unless the pruning has reached `max_pause_count`.
        let prune_period = |mask: u8, max_pause_count: usize| {
            let (disk, mut environment) = (initial_disk.copy_after_crash(), Environment::default());
            let mut archiver =
                Archiver::new(scenario.open_writer(&disk).unwrap(), &mut environment);
            archiver.encode_period(0).unwrap();
            disk.edit_file(LOG, |bytes| bytes[offset] ^= mask);
            let mut pause_indexes = 0..max_pause_count;
            archiver.pause = Box::new(move |_| pause_indexes.next().is_some());
            match archiver.prune_periods(0) {
                Err(StorageError::Io(error)) if error.kind() == io::ErrorKind::Interrupted => None,
                result => result.map(|()| Some(disk.0.lock().read_byte_count)).unwrap(),
            }
        };
        let intact_count = prune_period(0, usize::MAX).unwrap();
        let damaged_count = (0..100).find_map(|count| prune_period(1, count)).unwrap();
        assert!(damaged_count < intact_count + 4 * log.len(), "{damaged_count} bytes");
    }
}

#[test]
fn keeps_the_index_copy_until_the_untagged_frames_are_pruned() {
    // The frames of rounds 1 to 4 have no tag.
    const UNTAGGED_COUNT: usize = 13;
    let scenario = archive::create_scenario();
    for (period_count, has_copy) in [(0, true), (1, true), (2, false)] {
        let disk = write_disk(&list_payloads(&scenario, false)[..UNTAGGED_COUNT]);
        let writer =
            scenario.commit_batches(scenario.open_writer(&disk).unwrap(), UNTAGGED_COUNT..);
        let mut environment = Environment::default();
        Archiver::new(writer, &mut environment).archive_periods(period_count).unwrap();
        assert_eq!(disk.find_file("index-copy").is_ok(), has_copy);
        disk.edit_file(INDEX, Vec::clear);
        assert_complete(&scenario, scenario.open_writer(&disk).unwrap().get_store(), &environment);
    }
}

#[test]
fn starts_without_the_first_segment_the_watermark_and_the_index() {
    let (scenario, directory) = (create_scenario(SEGMENT_LENGTH), tempfile::tempdir().unwrap());
    let open_writer = || {
        let log = SegmentedFile::open(directory.path().to_owned(), SEGMENT_LENGTH as u64).unwrap();
        let files = StoreFiles { log: Arc::new(log), ..SimulatedDisk::default().get_files() };
        StoreWriter::open(files, Arc::clone(&scenario.genesis)).unwrap()
    };
    let log_length = scenario.commit_batches(open_writer(), ..).get_store().get_log_length();
    std::fs::remove_file(directory.path().join("000000.log")).unwrap();
    let writer = open_writer();
    assert_eq!(writer.get_store().take_replay_damage_count(), 1);
    assert_eq!(writer.get_store().get_log_length(), log_length);
    assert_eq!(writer.get_store().load_state().unwrap().max_reported_round, 2);
}

#[test]
fn loses_only_the_untagged_frame_with_any_one_damaged_byte() {
    let payloads = list_payloads(&Scenario::new(1), false);
    let offsets =
        Vec::from_iter((0..=payloads.len()).map(|n| find_frame_offset(&payloads, n) as u64));
    let (disk, log_length) = (write_disk(&payloads), offsets[payloads.len()]);
    let StoreFiles { log, frame_key, .. } = disk.get_files();
    for (index, frame) in offsets.windows(2).enumerate() {
        let expected = [&offsets[..index], &offsets[index + 1..payloads.len()]].concat();
        for offset in frame[0] as usize..frame[1] as usize {
            for mask in [1 << (offset % 8), 0xff] {
                disk.edit_file(LOG, |bytes| bytes[offset] ^= mask);
                let mut actual = Vec::new();
                let mut reader = FrameReader::new(&*log, &frame_key, |_| true);
                let result = reader.read_frames(0..log_length, |offset, _| {
                    actual.push(offset);
                    Ok(())
                });
                assert_eq!((result.unwrap(), &actual), (false, &expected), "byte {offset}");
                disk.edit_file(LOG, |bytes| bytes[offset] ^= mask);
            }
        }
    }
}

/// A known issue: without any index, these frames cannot be told from a proof that imitates them.
#[test]
#[should_panic(expected = "the later frames are hidden")]
fn keeps_the_untagged_values_after_wide_damage_before_the_first_start() {
    let scenario = create_scenario(1_500);
    let payloads = list_payloads(&scenario, false);
    let (disk, start) = (write_disk(&payloads), find_frame_offset(&payloads, PROOF_BATCH));
    disk.edit_file(LOG, |log| log[start..start + 512].fill(0));
    let expected = scenario.compute_expected(scenario.batches.len());
    assert!(scenario.recover_content(&disk).unwrap() == expected, "the later frames are hidden");
}

/// Without any index, the later frames cannot be told from a proof that imitates them.
#[test]
fn reports_and_keeps_the_untagged_bytes_after_wide_damage_before_the_first_start() {
    let scenario = create_scenario(1_500);
    let payloads = list_payloads(&scenario, false);
    let (disk, start) = (write_disk(&payloads), find_frame_offset(&payloads, PROOF_BATCH));
    disk.edit_file(LOG, |log| log[start..start + 512].fill(0));
    let (damaged_log, writer) = (disk.get_content(LOG), scenario.open_writer(&disk).unwrap());
    let store = writer.get_store();
    assert_eq!(scenario.read_content(store).unwrap(), scenario.compute_expected(PROOF_BATCH));
    assert!(store.has_lost_journal_entries() && store.take_replay_damage_count() == 1);
    let _writer = scenario.commit_batches(writer, PROOF_BATCH..);
    assert!(disk.get_content(LOG).starts_with(&damaged_log));
    let expected = scenario.compute_expected(scenario.batches.len());
    assert_eq!(scenario.recover_content(&disk.copy_after_crash()).unwrap(), expected);
}

#[test]
fn replays_no_frame_from_a_proof_whose_bank_has_predicted_several_damaged_lengths() {
    let scenario = create_scenario(1_500);
    let mut payloads = list_payloads(&scenario, false);
    let [start, end] = [0, 1].map(|index| find_frame_offset(&payloads, PROOF_BATCH + index));
    let forged_offset = end - 1_024;
    let forged = encode_frame(forged_offset, &encode_value(&(Key::SkippedRound, vec![1_u8; 8])));
    let proof_offset = edit_proof(&mut payloads, |offset| {
        [vec![PROOF_BYTE; forged_offset - offset], forged].concat()
    });
    // The lengths of the frame, the item and the proof each lose the bit of 1,024, or keep it.
    let item_length_offset = start + HEADER_LENGTH + 1 + size_of::<(u64, TransactionId)>();
    let length_offsets = [start, item_length_offset, proof_offset - size_of::<u32>()];
    let log = write_disk(&payloads).get_content(LOG);
    let shorten_lengths = |mask: usize| {
        let mut log = log.clone();
        for (index, offset) in length_offsets.into_iter().enumerate() {
            assert_ne!(log[offset + 1] & 4, 0);
            log[offset + 1] ^= 4 * (mask >> index & 1) as u8;
        }
        log
    };
    for (damage_mask, predicted_mask) in (1..8).flat_map(|mask| (0..8).map(move |m| (mask, m))) {
        // A bank can give the frame the checksum of any prefix with any such damage.
        let prefix = &shorten_lengths(predicted_mask)[start + HEADER_LENGTH..forged_offset];
        let mut log = shorten_lengths(damage_mask);
        let checksum = compute_checksum(&(start as u64), prefix);
        log[start + 8..][..4].copy_from_slice(&checksum.to_le_bytes());
        let offsets = list_frame_offsets(&log);
        assert!(!offsets.contains(&forged_offset), "masks {damage_mask} and {predicted_mask}");
    }
}

/// Returns whether a start without an index replays a frame from the proof in which a hole ends.
fn replays_frame_after_hole(has_tags: bool, has_pack: bool) -> bool {
    const HOLE_LENGTH: usize = 64 << 10;
    let (scenario, directory) = (create_scenario(2 * HOLE_LENGTH), tempfile::tempdir().unwrap());
    let mut payloads = list_payloads(&scenario, has_tags);
    let forged_item = encode_value(&(Key::SkippedRound, encode_value(&7_u64)));
    edit_proof(&mut payloads, |offset| {
        [vec![PROOF_BYTE; HOLE_LENGTH - offset], encode_frame(HOLE_LENGTH, &forged_item)].concat()
    });
    let disk = write_disk(&payloads);
    if has_pack {
        disk.create_file("000000.pack").unwrap();
    }
    let log = SegmentedFile::open(directory.path().to_owned(), SEGMENT_LENGTH as u64).unwrap();
    log.write_at(0, &disk.get_content(LOG)).unwrap();
    log.discard_prefix(HOLE_LENGTH as u64).unwrap();
    let files = StoreFiles { log: Arc::new(log), ..disk.get_files() };
    StoreWriter::open(files, scenario.genesis).unwrap().get_store().get_skipped_round() == 7
}

#[test]
fn replays_no_frame_from_a_proof_after_a_hole() {
    for (has_tags, has_pack) in [(true, true), (true, false), (false, true), (false, false)] {
        assert!(!replays_frame_after_hole(has_tags, has_pack), "{has_tags} and {has_pack}");
    }
}

#[test]
fn uses_the_index_copy_after_damage_to_the_last_bytes_that_it_covers() {
    let scenario = create_scenario(1_500);
    let (payloads, untagged_count) = (list_payloads(&scenario, false), PROOF_BATCH + 3);
    let [start, end] = [PROOF_BATCH, untagged_count].map(|n| find_frame_offset(&payloads, n));
    let disk = write_disk(&payloads[..untagged_count]);
    let _writer = scenario.commit_batches(scenario.open_writer(&disk).unwrap(), untagged_count..);
    disk.edit_file(LOG, |log| {
        log[start..start + 512].fill(0);
        log[end - 20] ^= 1;
    });
    let expected = scenario.compute_expected(scenario.batches.len());
    let mut disk = disk;
    for _ in 0..2 {
        disk = disk.copy_after_crash();
        disk.edit_file(INDEX, Vec::clear);
        let writer = scenario.open_writer(&disk).unwrap();
        let actual = writer.get_store().read_record(2).unwrap();
        assert!(actual.is_some() && actual == expected.records[2]);
    }
}

#[test]
fn ignores_the_index_copy_of_another_log_that_has_tagged_frames_after_it() {
    let disk = write_disk(&list_payloads(&create_scenario(256), false)[..PROOF_BATCH + 2]);
    drop(create_scenario(256).open_writer(&disk).unwrap());
    let scenario = create_scenario(300);
    let other_disk = write_disk(&list_payloads(&scenario, false)[..PROOF_BATCH + 2]);
    let writer = scenario.open_writer(&other_disk).unwrap();
    let _writer = scenario.commit_batches(writer, PROOF_BATCH + 2..);
    for file in [LOG, WATERMARK] {
        disk.edit_file(file, |bytes| *bytes = other_disk.get_content(file));
    }
    disk.edit_file(INDEX, Vec::clear);
    let expected = scenario.compute_expected(scenario.batches.len());
    assert_eq!(scenario.recover_content(&disk).unwrap(), expected);
}

#[test]
fn ignores_the_index_copy_of_another_log_that_is_at_least_as_long() {
    let payloads = list_payloads(&create_scenario(256), false);
    let disk = write_disk(&payloads);
    drop(create_scenario(256).open_writer(&disk).unwrap());
    // An earlier release continues a backup, and never sees the copy.
    let scenario = create_scenario(300);
    let other_disk = write_disk(&list_payloads(&scenario, false));
    for file in [LOG, WATERMARK, INDEX] {
        disk.edit_file(file, |bytes| *bytes = other_disk.get_content(file));
    }
    let expected = scenario.compute_expected(scenario.batches.len());
    assert_eq!(scenario.recover_content(&disk).unwrap(), expected);
}

#[test]
fn replaces_a_damaged_index_copy_at_the_next_start() {
    let scenario = create_scenario(256);
    let disk = write_disk(&list_payloads(&scenario, false));
    drop(scenario.open_writer(&disk).unwrap());
    let get_copy = || disk.get_content(disk.find_file("index-copy").unwrap());
    let expected = get_copy();
    disk.edit_file(disk.find_file("index-copy").unwrap(), |bytes| bytes[expected.len() / 2] ^= 1);
    drop(scenario.open_writer(&disk).unwrap());
    assert!(get_copy() == expected);
}
