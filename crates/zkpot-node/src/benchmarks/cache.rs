//! Decides which benchmarks stay in memory. See `journal/verifier-cache.md`.

use zkpot_ledger::BenchmarkDigest;

/// Two open rounds, the last final one and one that is being backfilled.
const MAX_ENTRY_COUNT: usize = 4;
/// The total length of the entries' files. An entry with its tables takes about 2.5 times its file.
const MAX_TOTAL_LENGTH: u64 = 1 << 30;
/// The total length of the open rounds' files and an upload at which the process reaches 4 GiB.
const MAX_PINNED_LENGTH: u64 = 3 << 29;

/// `T` is a verifier.
pub(super) struct VerifierCache<T> {
    /// Each has the length of its file. The most recently used one is last.
    entries: Vec<(BenchmarkDigest, u64, T)>,
    /// The benchmarks of the open rounds, the earlier round's first.
    pub open_digests: Vec<BenchmarkDigest>,
}

impl<T: Clone> VerifierCache<T> {
    pub fn new() -> Self {
        Self { entries: Vec::new(), open_digests: Vec::new() }
    }

    pub fn contains_entry(&self, digest: BenchmarkDigest) -> bool {
        self.entries.iter().any(|entry| entry.0 == digest)
    }

    pub fn use_entry(&mut self, digest: BenchmarkDigest) -> Option<T> {
        let index = self.entries.iter().position(|entry| entry.0 == digest)?;
        self.entries[index..].rotate_left(1);
        self.entries.last().map(|entry| entry.2.clone())
    }

    pub fn remove_entry(&mut self, digest: BenchmarkDigest) {
        self.entries.retain(|entry| entry.0 != digest);
    }

    /// Evicts entries until another of `file_length` bytes fits: first those of no open round, and never
    /// those of the first `pinned_count` open rounds. The caller drops them, which takes long.
    /// Beyond [`MAX_PINNED_LENGTH`], only the first open round is pinned.
    pub fn evict_entries(&mut self, file_length: u64, pinned_count: usize) -> Vec<T> {
        let open_entries = self.entries.iter().filter(|entry| self.open_digests.contains(&entry.0));
        let pinned_length = open_entries.map(|entry| entry.1).sum::<u64>() + file_length;
        let pinned_count =
            if pinned_length > MAX_PINNED_LENGTH { pinned_count.min(1) } else { pinned_count };
        let mut evicted = Vec::new();
        while self.entries.len() >= MAX_ENTRY_COUNT
            || self.entries.iter().map(|entry| entry.1).sum::<u64>() + file_length
                > MAX_TOTAL_LENGTH
        {
            let candidates = self.entries.iter().map(|entry| &entry.0).enumerate();
            let candidates = candidates.filter(|(_, digest)| {
                self.open_digests.iter().take(pinned_count).all(|open| open != *digest)
            });
            let Some((index, _)) =
                candidates.min_by_key(|(_, digest)| self.open_digests.contains(digest))
            else {
                break;
            };
            evicted.push(self.entries.remove(index).2);
        }
        evicted
    }

    /// Adds an entry, after [`Self::evict_entries`].
    pub fn insert_entry(&mut self, digest: BenchmarkDigest, file_length: u64, verifier: T) {
        self.entries.push((digest, file_length, verifier));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Uses benchmarks of `length_mib` in turn, of which 1 and 2 are open, and returns those that remain.
    fn list_cached(length_mib: u64, numbers: &[u8]) -> Vec<u8> {
        let (mut cache, get_digest) =
            (VerifierCache::new(), |number| BenchmarkDigest([number; 32]));
        cache.open_digests = [1, 2].map(get_digest).into();
        for &number in numbers {
            if cache.use_entry(get_digest(number)).is_none() {
                cache.evict_entries(length_mib << 20, 1);
                cache.insert_entry(get_digest(number), length_mib << 20, number);
            }
        }
        cache.entries.iter().map(|entry| entry.2).collect()
    }

    #[test]
    fn only_an_upload_beside_two_of_the_largest_files_evicts_an_open_round() {
        for (length_mib, expected) in [(3, &[][..]), (500, &[]), (640, &[2])] {
            let mut cache = VerifierCache::new();
            for number in [1, 2] {
                cache.open_digests.push(BenchmarkDigest([number; 32]));
                cache.insert_entry(BenchmarkDigest([number; 32]), length_mib << 20, number);
            }
            assert_eq!(cache.evict_entries(length_mib << 20, 2), expected);
        }
    }

    #[test]
    fn backfill_of_small_benchmarks_evicts_no_open_round() {
        assert_eq!(list_cached(3, &[1, 2, 7, 8, 7, 9]), [1, 2, 7, 9]);
    }

    #[test]
    fn holds_the_earlier_open_round_and_one_other_large_benchmark() {
        for length_mib in [489, 640] {
            assert_eq!(list_cached(length_mib, &[1, 2, 8, 9]), [1, 9]);
            assert_eq!(list_cached(length_mib, &[1, 9, 2]), [1, 2]);
        }
    }
}
