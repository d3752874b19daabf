//! Decodes arbitrary bytes, and a patched compressed file. No input may panic, yield more than its stated
//! length, or pass the manifest with other bytes than the original's.
#![no_main]

use std::io::{Cursor, Read};
use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use zkpot_api::{ChunkDecoder, Manifest, compress_file, open_original};

const HEADER_LENGTH: usize = 12;
const MAX_LENGTH: u64 = 1 << 20;

/// An original of two chunks, its manifest and its compressed file.
static FIXTURE: LazyLock<(Vec<u8>, Manifest, Vec<u8>)> = LazyLock::new(|| {
    let original =
        Vec::from_iter((0..40_000_u32).map(|offset| (offset * offset / 4_099 % 7) as u8));
    let (length, mut compressed) = (original.len() as u64, Vec::new());
    compress_file(&original[..], length, &mut compressed).unwrap();
    let manifest = Manifest::from_reader(&original[..], length).unwrap();
    (original, manifest, compressed)
});

fuzz_target!(|input: (u16, Option<u16>, &[u8])| {
    let ((offset, length, patch), (original, manifest, compressed)) = (input, &*FIXTURE);
    let mut patched = compressed.clone();
    let start = usize::from(offset) % patched.len();
    patched[start..].iter_mut().zip(patch).for_each(|(byte, new_byte)| *byte = *new_byte);
    patched.resize(length.map_or(patched.len(), usize::from).max(HEADER_LENGTH), 0);

    for file in [patched, [&compressed[..HEADER_LENGTH], patch].concat()] {
        if let Ok((length, mut reader)) = open_original(Cursor::new(&file), MAX_LENGTH)
            && let Ok(actual) = std::io::copy(&mut reader, &mut std::io::sink())
        {
            assert_eq!(actual, length);
        }
        if let Ok(chunks) = manifest.verify_chunks(0..2, file[HEADER_LENGTH..].to_vec().into()) {
            let (chunks, mut decoded) = (chunks.into_iter().map(Ok), Vec::new());
            ChunkDecoder::new(manifest.get_layout(), chunks).read_to_end(&mut decoded).unwrap();
            assert!(decoded == *original);
        }
    }
});
