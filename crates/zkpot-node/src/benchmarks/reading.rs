//! Reads benchmark files without holding their bytes in memory. See `journal/verifier-cache.md`.

use std::fs::File;
use std::io::{self, BufReader, Read};

use borsh::BorshDeserialize;
use zkpot_api::open_original;
use zkpot_files::{CHECKSUM_LENGTH, ChecksumStream, FileErrorKind, FileFormat};
use zkpot_ledger::BenchmarkDigest;
use zkpot_model::Benchmark;

const BUFFER_LENGTH: usize = 1 << 16;
const WRONG_FORMAT: FileErrorKind = FileErrorKind::WrongFormat { expected: Benchmark::NAME };

/// A file whose last read fails if its checksum does not match.
pub(crate) struct CheckedReader<R>(R, ChecksumStream);

impl<R> CheckedReader<R> {
    pub fn new(file: R, length: u64) -> Self {
        Self(file, ChecksumStream::new(length))
    }
}

impl<R: Read> Read for CheckedReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.0.read(buffer)?;
        self.1.add_bytes(&buffer[..length]).map(|()| length)
    }
}

/// Returns the length of `file`, if its checksum is right.
pub(super) fn verify_checksum(file: &File) -> io::Result<u64> {
    let reader = CheckedReader::new(file, file.metadata()?.len());
    io::copy(&mut BufReader::with_capacity(BUFFER_LENGTH, reader), &mut io::sink())
}

/// Returns the length and the bytes of the benchmark file that `file` is, or is the compressed file of.
pub(super) fn open_received(file: &File) -> io::Result<(u64, impl Read)> {
    open_original(file, Benchmark::MAX_LENGTH)
}

/// Accepts the same files as [`FileFormat::decode_file`], in half the memory, and their compressed files.
pub(super) fn decode_benchmark(file: &File) -> Result<Benchmark, FileErrorKind> {
    let (version, benchmark) =
        read_content(file, |mut content| borsh::from_reader::<_, Benchmark>(&mut content))?;
    (benchmark.get_version() == version).then_some(benchmark).ok_or(WRONG_FORMAT)
}

/// Returns the digest that the benchmark in `file` has if it is valid, in constant memory.
pub(super) fn compute_file_digest(file: &File) -> Result<BenchmarkDigest, FileErrorKind> {
    Ok(read_content(file, |mut content| Benchmark::compute_encoded_digest(&mut content))?.1.into())
}

/// Returns the format version of `file` and the result of `read` on its content, if its header and its
/// checksum are right. It reads the file once.
fn read_content<T>(
    file: &File,
    read: impl FnOnce(&mut dyn Read) -> io::Result<T>,
) -> Result<(u32, T), FileErrorKind> {
    const HEADER_LENGTH: usize = size_of::<([u8; 8], u32)>();
    let convert_error = |error: io::Error| error.downcast().unwrap_or_else(FileErrorKind::from);
    let (length, mut original) = open_received(file)?;
    let mut header = Vec::new();
    (&mut original).take(HEADER_LENGTH as u64).read_to_end(&mut header)?;
    let Ok((Benchmark::MAGIC, version)) = <([u8; 8], u32)>::try_from_slice(&header) else {
        return Err(WRONG_FORMAT);
    };
    if !(1..=Benchmark::VERSION).contains(&version) {
        let supported = Benchmark::VERSION;
        return Err(FileErrorKind::UnsupportedVersion { actual: version, supported });
    }
    let mut reader = CheckedReader::new(original, length);
    reader.1.add_bytes(&header).map_err(convert_error)?;
    let content_length = length.saturating_sub((HEADER_LENGTH + CHECKSUM_LENGTH) as u64);
    let content = (&mut reader).take(content_length);
    let result = read(&mut BufReader::with_capacity(BUFFER_LENGTH, content));
    // Damage explains any other error. The last read of this copy fails unless the checksum matches.
    io::copy(&mut reader, &mut io::sink()).map_err(convert_error)?;
    Ok((version, result?))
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
