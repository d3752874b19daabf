//! The transfer encoding of chunks, on intact, corrupt and oversized input.

use std::io::{Cursor, Read};

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use zkpot_api::{Manifest, compress_file, is_compressible, open_original};

const CHUNK_LENGTH: usize = 32 << 10;

/// Returns bytes of which `random_share` are random, and the others zero.
fn generate_bytes(length: usize, random_share: f64) -> Vec<u8> {
    let mut rng = StdRng::seed_from_u64(1);
    (0..length).map(|_| if rng.random_bool(random_share) { rng.random() } else { 0 }).collect()
}

fn create_manifest(file: &[u8]) -> Manifest {
    Manifest::from_reader(file, file.len() as u64).unwrap()
}

fn read_original(file: &[u8], max_length: u64) -> std::io::Result<Vec<u8>> {
    let mut original = Vec::new();
    open_original(Cursor::new(file), max_length)?.1.read_to_end(&mut original)?;
    Ok(original)
}

fn encode_sequence(frame: &[u8]) -> Bytes {
    borsh::to_vec(frame).unwrap().into()
}

#[test]
fn every_range_of_whole_chunks_round_trips_even_beside_incompressible_chunks() {
    let file = [generate_bytes(70_000, 0.05), generate_bytes(90_000, 1.0)].concat();
    let (manifest, mut compressed) = (create_manifest(&file), Vec::new());
    let index = compress_file(&file[..], file.len() as u64, &mut compressed).unwrap();
    assert_eq!(index.get_compressed_length(), compressed.len() as u64);
    assert_eq!(read_original(&compressed, file.len() as u64).unwrap(), file);
    assert_eq!(read_original(&file, 0).unwrap(), file);
    for (first, end) in (0..5).flat_map(|first| (first + 1..=5).map(move |end| (first, end))) {
        let range = manifest.get_layout().get_byte_range(first..end);
        let sequence = index.find_sequence(range.start as u64..range.end as u64);
        assert_eq!(sequence.is_some(), first < 3, "chunks {first}..{end}");
        let encoded = sequence.map(|each| &compressed[each.start as usize..each.end as usize]);
        for body in encoded.into_iter().chain([&file[range]]) {
            let chunks = manifest.verify_chunks(first..end, body.to_vec().into()).unwrap();
            assert_eq!(chunks.len(), end - first);
        }
    }
    assert_eq!(index.find_sequence(1..CHUNK_LENGTH as u64), None);
    assert_eq!(index.find_sequence(0..CHUNK_LENGTH as u64 + 1), None);
}

#[test]
fn only_a_long_file_that_shrinks_by_a_quarter_is_compressible() {
    for (length, random_share, expected) in
        [(1 << 20, 0.3, true), (1 << 20, 0.9, false), ((1 << 20) - 1, 0.0, false), (0, 0.0, false)]
    {
        let mut file = Cursor::new(generate_bytes(length, random_share));
        assert_eq!(is_compressible(&mut file).unwrap(), expected, "{length}, {random_share}");
        assert_eq!(file.position(), 0);
    }
}

#[test]
fn refuses_a_frame_that_is_not_exactly_one_chunk() {
    let file = vec![0; 2 * CHUNK_LENGTH];
    let compress_zeros = |length| zstd::bulk::compress(&file.repeat(512)[..length], 1).unwrap();
    // A streamed frame does not state its length.
    let streamed = zstd::stream::encode_all(std::io::repeat(0).take(1 << 28), 1).unwrap();
    let skippable = [0x50, 0x2a, 0x4d, 0x18, 0, 0, 0, 0];
    for (body, expected) in [
        (encode_sequence(&compress_zeros(CHUNK_LENGTH + 1)), "cannot decode a zstd frame into"),
        (encode_sequence(&compress_zeros(32 << 20)), "cannot decode a zstd frame into"),
        (encode_sequence(&streamed), "cannot decode a zstd frame into"),
        (encode_sequence(&compress_zeros(CHUNK_LENGTH - 1)), "decodes to 32767 bytes"),
        (encode_sequence(&compress_zeros(CHUNK_LENGTH / 2).repeat(2)), "not exactly one"),
        (encode_sequence(&skippable), "decodes to 0 bytes"),
        (encode_sequence(&[]), "not exactly one"),
        (u32::MAX.to_le_bytes().to_vec().into(), "has an encoding of 4294967295"),
        (encode_sequence(&compress_zeros(CHUNK_LENGTH)).repeat(2).into(), "follow the chunks"),
    ] {
        let message = create_manifest(&file).verify_chunks(0..1, body).unwrap_err().to_string();
        assert!(message.contains(expected), "expected {expected:?}, found {message:?}");
    }
}

#[test]
fn no_corrupt_or_truncated_frame_yields_other_bytes() {
    let file = generate_bytes(CHUNK_LENGTH, 0.02);
    let (manifest, body) =
        (create_manifest(&file), encode_sequence(&zstd::bulk::compress(&file, 9).unwrap()));
    let mut hash_mismatch_count = 0;
    for offset in 0..body.len() {
        assert!(manifest.verify_chunks(0..1, body.slice(..offset)).is_err());
        let mut corrupt = body.to_vec();
        corrupt[offset] ^= 1 << (offset % 8);
        match manifest.verify_chunks(0..1, corrupt.into()) {
            Ok(chunks) => assert_eq!(zstd::bulk::decompress(&chunks[0], file.len()).unwrap(), file),
            Err(error) => hash_mismatch_count += usize::from(error.to_string().contains("hash")),
        }
    }
    assert!(hash_mismatch_count > 0, "zstd refused every corrupt frame, so no hash was tested");
}

#[test]
fn refuses_a_compressed_file_that_is_truncated_or_states_too_long_an_original() {
    let (file, mut compressed) = (generate_bytes(100_000, 0.01), Vec::new());
    compress_file(&file[..], 100_000, &mut compressed).unwrap();
    let message = read_original(&compressed, 99_999).unwrap_err().to_string();
    assert_eq!(message, "the original has 100000 bytes, over the limit of 99999");
    for length in 12..compressed.len() {
        assert!(read_original(&compressed[..length], 100_000).is_err(), "{length}");
    }
}
