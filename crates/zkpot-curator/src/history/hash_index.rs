//! An exact set of uniformly distributed hashes, whose cost in writes does not grow with its size.
//!
//! Every file is a sorted array of little-endian hashes. *Shards* partition the hash space, and are
//! named by their lower bounds. An insertion writes one *run*, and then merges all runs into the
//! next few shards at a cursor that cycles through the space. A run is named by the cursor at its
//! insertion, and is deleted one cycle later. Each write is atomic, and adds hashes before another
//! removes them, so a kill loses none.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_files::{Access, FileError, FileFormat, IfExists, attach_path, write_atomically};

use crate::input_files::{create_private_directory, list_names, remove_input};

const SPACE_SIZE: u128 = 1 << 64;
const HASH_LENGTH: usize = size_of::<u64>();
/// 2 MiB. Tests split shards sooner.
const MAX_SHARD_HASH_COUNT: usize = 1 << 18;
/// How many hashes an insertion rewrites for each new one. The runs, which a lookup reads in full,
/// have the inverse share of all hashes.
const WRITE_AMPLIFICATION: usize = 32;
/// A search first reads this many hashes on each side of the interpolated index.
const SEARCH_MARGIN: usize = 512;
/// A pass over the whole set opens each run once for this many shards.
const SHARD_BATCH_SIZE: usize = 256;

/// A checksum of a set of hashes, which does not depend on their order or their files.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SetChecksum {
    hash_count: u64,
    square_sum: u128,
}

impl SetChecksum {
    /// The set must have none of `hashes` yet.
    pub fn add_hashes(&mut self, hashes: &[u64]) {
        self.hash_count += hashes.len() as u64;
        let squares = hashes.iter().map(|hash| u128::from(*hash).pow(2));
        self.square_sum = squares.fold(self.square_sum, u128::wrapping_add);
    }
}

/// The start of the next shard to merge, plus [`SPACE_SIZE`] for each completed cycle.
#[derive(BorshSerialize, BorshDeserialize)]
struct Cursor(u128);

impl FileFormat for Cursor {
    const NAME: &'static str = "row hash cursor";
    const MAGIC: [u8; 8] = *b"ZKPOTCUR";
    const MAX_LENGTH: u64 = 1024;
}

pub(crate) struct HashIndex {
    directory: PathBuf,
    max_shard_hash_count: usize,
}

impl HashIndex {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, max_shard_hash_count: MAX_SHARD_HASH_COUNT }
    }

    /// Creates the files of a new index with `sorted_hashes`.
    pub fn create_files<E: From<FileError>>(
        &self,
        mut sorted_hashes: impl Iterator<Item = Result<u64, E>>,
    ) -> Result<(), E> {
        self.create_missing_files()?;
        loop {
            let hashes = sorted_hashes.by_ref().take(self.max_shard_hash_count / 2);
            let hashes = hashes.collect::<Result<Vec<_>, _>>()?;
            let Some(&first) = hashes.first() else { break };
            write_hashes(&self.get_path("shards", first.into()), &hashes)?;
        }
        Ok(Cursor(0).write_file(&self.directory.join("cursor"), IfExists::Replace)?)
    }

    /// Creates the directories and the first shard, unless they exist.
    pub fn create_missing_files(&self) -> Result<(), FileError> {
        create_private_directory(&self.directory.join("shards"))?;
        create_private_directory(&self.get_run_directory())?;
        let path = self.get_path("shards", 0);
        if path.exists() { Ok(()) } else { write_hashes(&path, &[]) }
    }

    pub fn get_run_directory(&self) -> PathBuf {
        self.directory.join("runs")
    }

    pub fn read_cursor(&self) -> Result<u128, FileError> {
        Ok(Cursor::read_file(&self.directory.join("cursor"))?.0)
    }

    pub fn compute_checksum(&self) -> Result<SetChecksum, FileError> {
        self.visit_shards(|_, _| Ok(()))
    }

    /// Merges all runs into the shards and resets the cursor, which may not belong to those files.
    pub fn rewrite_shards(&self) -> Result<SetChecksum, FileError> {
        let checksum = self.visit_shards(write_hashes)?;
        for position in self.list_positions("runs")? {
            remove_input(&self.get_path("runs", position))?;
        }
        Cursor(0).write_file(&self.directory.join("cursor"), IfExists::Replace)?;
        Ok(checksum)
    }

    /// Calls `visit_shard` with each shard's path and all hashes of its range, and returns their checksum.
    fn visit_shards(
        &self,
        visit_shard: impl Fn(&Path, &[u64]) -> Result<(), FileError>,
    ) -> Result<SetChecksum, FileError> {
        let runs = self.list_positions("runs")?.into_iter();
        let run_paths = Vec::from_iter(runs.map(|position| self.get_path("runs", position)));
        run_paths.iter().try_for_each(|path| read_and_sort_file(path).map(drop))?;
        let mut checksum = SetChecksum::default();
        for batch in self.list_shards()?.chunks(SHARD_BATCH_SIZE) {
            let mut run_hashes = Vec::new();
            for path in &run_paths {
                let range = batch[0].start..batch[batch.len() - 1].end;
                run_hashes.extend(read_range(path, 0..SPACE_SIZE, range)?);
            }
            run_hashes.sort_unstable();
            for range in batch {
                let path = self.get_path("shards", range.start);
                let parts = [&read_and_sort_file(&path)?, &run_hashes];
                let hashes = sort_hashes(parts.map(|part| select_range(part, range)).concat());
                checksum.add_hashes(&hashes);
                visit_shard(&path, &hashes)?;
            }
        }
        Ok(checksum)
    }

    /// Returns those of `sorted_hashes` that the set contains, sorted.
    pub fn find_hashes(&self, sorted_hashes: &[u64]) -> Result<Vec<u64>, FileError> {
        let runs = self.list_positions("runs")?.into_iter();
        let runs = runs.map(|position| (self.get_path("runs", position), 0..SPACE_SIZE));
        let shards = self.list_shards()?.into_iter();
        let shards = shards.map(|range| (self.get_path("shards", range.start), range));
        let mut found = Vec::new();
        for (path, range) in runs.chain(shards) {
            let hashes = select_range(sorted_hashes, &range);
            if !hashes.is_empty() {
                let search = || Ok(SortedFile::open(&path, range)?.find_hashes(hashes)?);
                found.extend(attach_path(&path, search)?);
            }
        }
        Ok(sort_hashes(found))
    }

    pub fn insert_hashes(&self, hashes: &[u64]) -> Result<(), FileError> {
        let (cursor_path, start) = (self.directory.join("cursor"), self.read_cursor()?);
        let (run_path, mut run) = (self.get_path("runs", start), hashes.to_vec());
        // A killed insertion leaves its run under the same name.
        if run_path.exists() {
            run.extend(read_range(&run_path, 0..SPACE_SIZE, 0..SPACE_SIZE)?);
        }
        write_hashes(&run_path, &sort_hashes(run))?;

        let (runs, mut shards) = (self.list_positions("runs")?, self.list_shards()?);
        let first_index = shards.partition_point(|range| range.start < start % SPACE_SIZE);
        shards.rotate_left(first_index);
        let (mut cursor, mut written_count) = (start, 0);
        for range in shards {
            cursor += range.end - range.start;
            written_count += self.merge_runs(&runs, range)?;
            if written_count >= hashes.len() * WRITE_AMPLIFICATION {
                break;
            }
        }
        Cursor(cursor).write_file(&cursor_path, IfExists::Replace)?;
        let mut merged_runs = runs.into_iter().filter(|position| position + SPACE_SIZE <= cursor);
        merged_runs.try_for_each(|position| remove_input(&self.get_path("runs", position)))
    }

    /// Adds the hashes of `runs` to the shard of `range`, and returns the number that it then has.
    fn merge_runs(&self, runs: &[u128], range: Range<u128>) -> Result<usize, FileError> {
        let path = self.get_path("shards", range.start);
        let mut hashes = read_range(&path, range.clone(), range.clone())?;
        for position in runs {
            let path = self.get_path("runs", *position);
            hashes.extend(read_range(&path, 0..SPACE_SIZE, range.clone())?);
        }
        let hashes = sort_hashes(hashes);
        let shard_count = hashes.len().div_ceil(self.max_shard_hash_count).max(1);
        // The first shard keeps all of its hashes until the others exist.
        for (index, shard) in hashes.chunks(hashes.len() / shard_count + 1).enumerate().rev() {
            let start = if index == 0 { range.start } else { shard[0].into() };
            write_hashes(&self.get_path("shards", start), shard)?;
        }
        Ok(hashes.len())
    }

    fn list_shards(&self) -> Result<Vec<Range<u128>>, FileError> {
        let mut bounds = self.list_positions("shards")?;
        bounds.push(SPACE_SIZE);
        Ok(bounds.array_windows().map(|[start, end]| *start..*end).collect())
    }

    fn list_positions(&self, subdirectory: &str) -> Result<Vec<u128>, FileError> {
        let names = list_names(&self.directory.join(subdirectory))?;
        Ok(names.iter().filter_map(|name| u128::from_str_radix(name, 16).ok()).collect())
    }

    fn get_path(&self, subdirectory: &str, position: u128) -> PathBuf {
        self.directory.join(format!("{subdirectory}/{position:032x}"))
    }
}

struct SortedFile {
    file: File,
    hash_count: usize,
    /// Where the hashes are expected to be uniform. It affects only the speed of a search.
    expected_range: Range<u128>,
}

impl SortedFile {
    fn open(path: &Path, expected_range: Range<u128>) -> io::Result<Self> {
        let file = File::open(path)?;
        let hash_count = file.metadata()?.len() as usize / HASH_LENGTH;
        Ok(Self { file, hash_count, expected_range })
    }

    /// Reads the file once, or searches for each of `sorted_hashes` if that reads less.
    fn find_hashes(&self, sorted_hashes: &[u64]) -> io::Result<Vec<u64>> {
        let is_sparse = sorted_hashes.len() * 4 * SEARCH_MARGIN < self.hash_count;
        let mut found = Vec::new();
        for hashes in sorted_hashes.chunks(if is_sparse { 1 } else { sorted_hashes.len() }) {
            let range = hashes[0].into()..u128::from(hashes[hashes.len() - 1]) + 1;
            let mut stored = self.read_range(&range)?.into_iter().peekable();
            found.extend(hashes.iter().filter(|hash| {
                while stored.next_if(|stored_hash| stored_hash < hash).is_some() {}
                stored.peek() == Some(hash)
            }));
        }
        Ok(found)
    }

    /// Widens a window around the interpolated indexes until it encloses `range`.
    fn read_range(&self, range: &Range<u128>) -> io::Result<Vec<u64>> {
        let Range { start: lower, end: upper } = self.expected_range;
        let [first, last] = [range.start, range.end]
            .map(|bound| ((bound - lower) * self.hash_count as u128 / (upper - lower)) as usize);
        let mut margin = SEARCH_MARGIN;
        loop {
            let (start, end) = (first.saturating_sub(margin), self.hash_count.min(last + margin));
            let mut bytes = vec![[0; HASH_LENGTH]; end - start];
            self.file.read_exact_at(bytes.as_flattened_mut(), (start * HASH_LENGTH) as u64)?;
            let hashes = Vec::from_iter(bytes.into_iter().map(u64::from_le_bytes));
            if (start == 0 || u128::from(hashes[0]) < range.start)
                && (end == self.hash_count || u128::from(hashes[hashes.len() - 1]) >= range.end)
            {
                return Ok(select_range(&hashes, range).to_vec());
            }
            margin *= 2;
        }
    }
}

fn read_range(
    path: &Path,
    expected_range: Range<u128>,
    range: Range<u128>,
) -> Result<Vec<u64>, FileError> {
    attach_path(path, || Ok(SortedFile::open(path, expected_range)?.read_range(&range)?))
}

/// Returns the hashes at `path`. A damaged file is rewritten in order, because a search relies on that.
fn read_and_sort_file(path: &Path) -> Result<Vec<u64>, FileError> {
    let bytes = attach_path(path, || Ok(fs::read(path)?))?;
    let mut hashes = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes));
    if !hashes.is_sorted_by(|first, second| first < second) {
        hashes = sort_hashes(hashes);
        write_hashes(path, &hashes)?;
    }
    Ok(hashes)
}

fn write_hashes(path: &Path, hashes: &[u64]) -> Result<(), FileError> {
    let bytes = Vec::from_iter(hashes.iter().map(|hash| hash.to_le_bytes()));
    write_atomically(path, bytes.as_flattened(), Access::OwnerOnly, IfExists::Replace)
}

fn select_range<'a>(sorted_hashes: &'a [u64], range: &Range<u128>) -> &'a [u64] {
    let [start, end] = [range.start, range.end]
        .map(|bound| sorted_hashes.partition_point(|hash| u128::from(*hash) < bound));
    &sorted_hashes[start..end]
}

/// Sorts `hashes`, and removes duplicates.
pub(crate) fn sort_hashes(mut hashes: Vec<u64>) -> Vec<u64> {
    hashes.sort();
    hashes.dedup();
    hashes
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn generate_hashes(rng: &mut StdRng, count: usize) -> Vec<u64> {
        sort_hashes((0..count).map(|_| rng.random()).collect())
    }

    /// Returns about `count` uniform hashes in ascending order, as sums of exponential gaps.
    fn generate_sorted_hashes(count: u64) -> impl Iterator<Item = u64> {
        let mut rng = StdRng::seed_from_u64(count);
        std::iter::successors(Some(0u64), move |hash| {
            let gap = -(1.0 - rng.random::<f64>()).ln() * SPACE_SIZE as f64 / count as f64;
            hash.checked_add((gap as u64).max(1))
        })
    }

    fn create_index(directory: &Path, max_shard_hash_count: usize, count: u64) -> HashIndex {
        let index = HashIndex { directory: directory.to_owned(), max_shard_hash_count };
        index.create_files(generate_sorted_hashes(count).map(Ok::<_, FileError>)).unwrap();
        index
    }

    /// Returns a counter of this thread's system calls, such as `wchar` for the written bytes.
    fn read_io_counter(name: &str) -> usize {
        let text = fs::read_to_string("/proc/thread-self/io").unwrap();
        text.lines().find_map(|line| line.strip_prefix(name)?[2..].parse().ok()).unwrap()
    }

    fn read_files(directory: &Path) -> Vec<(PathBuf, Vec<u8>)> {
        let paths = list_names(directory).unwrap().into_iter().map(|name| directory.join(name));
        paths.filter_map(|path| Some((path.clone(), fs::read(path).ok()?))).collect()
    }

    #[test]
    fn finds_exactly_the_inserted_hashes_through_splits_cycles_and_kills() {
        let (directory, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        let index = create_index(directory.path(), 3000, 3000);
        let mut expected = Vec::from_iter(generate_sorted_hashes(3000));
        for step in 0..60 {
            let mut hashes = generate_hashes(&mut rng, 100);
            if step == 9 {
                // Interpolation misses these by more than the margin.
                hashes = sort_hashes([hashes, Vec::from_iter(1..2000), vec![u64::MAX]].concat());
            }
            assert_eq!(index.find_hashes(&hashes).unwrap(), [0; 0]);
            let old_files =
                ["", "shards", "runs"].map(|name| read_files(&index.directory.join(name)));
            let Cursor(cursor) = Cursor::read_file(&index.directory.join("cursor")).unwrap();
            index.insert_hashes(&hashes).unwrap();
            if step % 2 == 0 {
                // As after a kill: only the new run and the upper parts of split shards are written.
                write_hashes(&index.get_path("runs", cursor), &hashes).unwrap();
                old_files
                    .iter()
                    .flatten()
                    .for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
            }
            expected = sort_hashes([expected, hashes].concat());
            assert!(index.find_hashes(&expected).unwrap() == expected, "step {step}");
            let mut checksum = SetChecksum::default();
            checksum.add_hashes(&expected);
            assert_eq!(index.compute_checksum().unwrap(), checksum, "step {step}");
        }
        for hash in expected.iter().step_by(7) {
            assert_eq!(index.find_hashes(&[*hash]).unwrap(), [*hash]);
        }
        let counts = ["shards", "runs"].map(|name| index.list_positions(name).unwrap().len());
        assert!(counts[0] > 3 && counts[1] < 5, "{counts:?}");
        assert_eq!(index.compute_checksum().unwrap(), index.rewrite_shards().unwrap());
        assert!(index.find_hashes(&expected).unwrap() == expected);
    }

    #[test]
    fn an_insertion_of_50_000_hashes_into_40_megabytes_writes_under_16() {
        let directory = tempfile::tempdir().unwrap();
        let index = create_index(directory.path(), MAX_SHARD_HASH_COUNT, 5_000_000);
        let start = read_io_counter("wchar");
        index.insert_hashes(&generate_hashes(&mut StdRng::seed_from_u64(1), 50_000)).unwrap();
        let written_length = read_io_counter("wchar") - start;
        assert!((400_000..16_000_000).contains(&written_length), "{written_length}");
    }

    #[test]
    #[ignore = "a measurement, which needs 3 GB of disk"]
    fn measure_a_full_cycle_at_several_ages() {
        let mut rng = StdRng::seed_from_u64(1);
        for hash_count in [50_000, 7_200_000, 72_000_000, 288_000_000] {
            let directory = tempfile::tempdir().unwrap();
            let index = create_index(directory.path(), MAX_SHARD_HASH_COUNT, hash_count);
            let (mut max_lengths, mut max_seconds) = ([0, 0], 0f64);
            for _ in 0..hash_count / 50_000 / WRITE_AMPLIFICATION as u64 + 5 {
                let hashes = generate_hashes(&mut rng, 50_000);
                let (start, start_time) = (["rchar", "wchar"].map(read_io_counter), Instant::now());
                assert!(index.find_hashes(&hashes).unwrap().is_empty());
                index.insert_hashes(&hashes).unwrap();
                let end = ["rchar", "wchar"].map(read_io_counter);
                max_lengths = [0, 1].map(|index| max_lengths[index].max(end[index] - start[index]));
                max_seconds = max_seconds.max(start_time.elapsed().as_secs_f64());
            }
            println!(
                "{hash_count} hashes: {max_lengths:?} bytes read and written, {max_seconds:.2} s"
            );
            let start_time = Instant::now();
            index.compute_checksum().unwrap();
            println!("the checksum takes {:.2?}", start_time.elapsed());
        }
    }
}
