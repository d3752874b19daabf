//! Reads benchmark files without holding their bytes in memory. See `journal/verifier-cache.md`.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek};

use borsh::BorshDeserialize;
use zkpot_files::{CHECKSUM_LENGTH, ChecksumStream, FileErrorKind, FileFormat};
use zkpot_ledger::BenchmarkDigest;
use zkpot_model::Benchmark;

const BUFFER_LENGTH: usize = 1 << 16;
const WRONG_FORMAT: FileErrorKind = FileErrorKind::WrongFormat { expected: Benchmark::NAME };

/// Returns the length of `file`, if its checksum is right.
pub(super) fn verify_checksum(mut file: &File) -> io::Result<u64> {
    file.rewind()?;
    let length = file.metadata()?.len();
    let (mut checksum, mut buffer) = (ChecksumStream::new(length), vec![0; BUFFER_LENGTH]);
    loop {
        let read_length = file.read(&mut buffer)?;
        checksum.add_bytes(&buffer[..read_length])?;
        if read_length == 0 {
            return Ok(length);
        }
    }
}

/// Accepts the same files as [`FileFormat::decode_file`], in half the memory.
pub(super) fn decode_benchmark(file: &File) -> Result<Benchmark, FileErrorKind> {
    let (version, mut content) = open_content(file)?;
    let benchmark: Benchmark = borsh::from_reader(&mut content)?;
    (benchmark.get_version() == version).then_some(benchmark).ok_or(WRONG_FORMAT)
}

/// Returns the digest that the benchmark in `file` has if it is valid, in constant memory.
pub(super) fn compute_file_digest(file: &File) -> Result<BenchmarkDigest, FileErrorKind> {
    Ok(Benchmark::compute_encoded_digest(&mut open_content(file)?.1)?.into())
}

/// Checks the header and the checksum of `file`, and returns its format version and its content.
fn open_content(mut file: &File) -> Result<(u32, impl Read), FileErrorKind> {
    file.rewind()?;
    let Ok((Benchmark::MAGIC, version)) = <([u8; 8], u32)>::deserialize_reader(&mut file) else {
        return Err(WRONG_FORMAT);
    };
    if !(1..=Benchmark::VERSION).contains(&version) {
        let supported = Benchmark::VERSION;
        return Err(FileErrorKind::UnsupportedVersion { actual: version, supported });
    }
    let content_offset = file.stream_position()?;
    let length = verify_checksum(file)
        .map_err(|error| error.downcast().unwrap_or_else(FileErrorKind::from))?;
    file.seek(io::SeekFrom::Start(content_offset))?;
    let content = file.take(length.saturating_sub(content_offset + CHECKSUM_LENGTH as u64));
    Ok((version, BufReader::with_capacity(BUFFER_LENGTH, content)))
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use sha2::{Digest, Sha256};
    use zkpot_proof::testing::{ValueDistribution, generate_benchmark, generate_table};

    use super::*;

    #[test]
    fn agrees_with_the_decoder_in_memory_on_intact_and_changed_files() {
        let benchmarks = [generate_benchmark, generate_table]
            .map(|generate| generate(3, 2, ValueDistribution::Uniform, 1));
        let append_checksum = |bytes: &[u8]| [bytes, &Sha256::digest(bytes)[..]].concat();
        for benchmark in benchmarks {
            let bytes = benchmark.encode_file();
            let content = &bytes[..bytes.len() - CHECKSUM_LENGTH];
            let mut inputs = vec![bytes.clone(), append_checksum(&[content, &[0]].concat())];
            for index in 0..content.len() {
                let mut changed = bytes.clone();
                changed[index] ^= 3;
                inputs.push(append_checksum(&changed[..content.len()]));
                inputs.push(append_checksum(&content[..index]));
                inputs.push(changed);
            }
            for input in inputs {
                let mut file = tempfile::tempfile().unwrap();
                file.write_all(&input).unwrap();
                assert_eq!(decode_benchmark(&file).ok(), Benchmark::decode_file(&input).ok());
                if let Ok(decoded) = Benchmark::decode_file(&input) {
                    assert_eq!(compute_file_digest(&file).unwrap().0, decoded.get_digest());
                }
            }
        }
    }
}
