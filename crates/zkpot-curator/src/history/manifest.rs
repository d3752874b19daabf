//! Binds what the history claims to cover to the row hashes that it has.
//!
//! A backup of a running curator has files of different times, and a disk can damage any of them. The
//! claims are therefore in one file with a checksum of the whole set, and are void if that differs.

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_files::{FileError, FileErrorKind};
use zkpot_ledger::{ChainId, Round};

use super::hash_index::{SetChecksum, sort_hashes};
use super::{History, read_value, write_value};
use crate::input_files::remove_input;
use crate::ledger_scan::ScanProgress;

const MANIFEST_FILE: &str = "manifest";
/// The [`ScanProgress`] of a history that has no manifest.
const OLD_SCAN_PROGRESS_FILE: &str = "scan-progress";

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Manifest {
    /// Covers the index and `uncommitted_hashes`. It is `None` before the first verification.
    checksum: Option<SetChecksum>,
    /// The hashes of an insertion that may have been interrupted.
    uncommitted_hashes: Vec<u64>,
    /// The cursor of the index after the last complete insertion.
    cursor: u128,
    schema_count: u64,
    scan_progress: ScanProgress,
    /// The history has the benchmarks up to this round, and those of the chain's predecessor.
    covered_round: Option<(ChainId, Round)>,
}

/// The result of [`History::verify_rows`].
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Integrity {
    Intact,
    /// The history is new, or of a release without checksums.
    Unknown,
    Damaged,
}

impl History {
    /// Reads all row hashes. Unless they are intact, it keeps the readable ones and resets the scan
    /// progress, so that the ledger's benchmarks are read again.
    pub(crate) fn verify_rows(&self) -> Result<Integrity, FileError> {
        self.row_hashes.create_missing_files()?;
        self.replace_damaged_schemas()?;
        let (integrity, mut covered_round) = match self.read_manifest() {
            Ok(Manifest { checksum: None, .. }) => (Integrity::Unknown, None),
            Ok(manifest) => {
                if self.matches_manifest(manifest)? {
                    return Ok(Integrity::Intact);
                }
                (Integrity::Damaged, None)
            }
            Err(error @ FileError { kind: FileErrorKind::Io(_), .. }) => return Err(error),
            Err(_) => (Integrity::Damaged, None),
        };
        let old_path = self.directory.join(OLD_SCAN_PROGRESS_FILE);
        if integrity == Integrity::Unknown {
            let progress = read_value::<ScanProgress>(&old_path).ok();
            covered_round = progress.and_then(|progress| progress.get_last_round());
        }
        let checksum = Some(self.row_hashes.rewrite_shards()?);
        self.write_manifest(Manifest { checksum, covered_round, ..Default::default() })?;
        if old_path.exists() {
            remove_input(&old_path)?;
        }
        Ok(integrity)
    }

    fn matches_manifest(&self, manifest: Manifest) -> Result<bool, FileError> {
        let Ok(cursor) = self.row_hashes.read_cursor() else { return Ok(false) };
        if manifest.schema_count > self.list_schemas()?.len() as u64
            || manifest.uncommitted_hashes.is_empty() && cursor != manifest.cursor
        {
            return Ok(false);
        }
        let expected = manifest.checksum;
        self.commit_hashes(manifest)?;
        Ok(Some(self.row_hashes.compute_checksum()?) == expected)
    }

    /// Adds `hashes` to the checksum and then to the index, so that a kill does not look like damage.
    pub(super) fn insert_hashes(&self, hashes: Vec<u64>) -> Result<(), FileError> {
        self.commit_hashes(self.read_manifest()?)?;
        let mut hashes = sort_hashes(hashes);
        let known_hashes = self.row_hashes.find_hashes(&hashes)?;
        hashes.retain(|hash| known_hashes.binary_search(hash).is_err());
        if hashes.is_empty() {
            return Ok(());
        }
        self.stage_hashes(hashes)?;
        self.commit_hashes(self.read_manifest()?)
    }

    fn stage_hashes(&self, new_hashes: Vec<u64>) -> Result<(), FileError> {
        let mut manifest = self.read_manifest()?;
        if let Some(checksum) = &mut manifest.checksum {
            checksum.add_hashes(&new_hashes);
        }
        self.write_manifest(Manifest { uncommitted_hashes: new_hashes, ..manifest })
    }

    fn commit_hashes(&self, manifest: Manifest) -> Result<(), FileError> {
        if manifest.uncommitted_hashes.is_empty() {
            return Ok(());
        }
        self.row_hashes.insert_hashes(&manifest.uncommitted_hashes)?;
        let cursor = self.row_hashes.read_cursor()?;
        self.write_manifest(Manifest { uncommitted_hashes: Vec::new(), cursor, ..manifest })
    }

    pub(crate) fn read_scan_progress(&self) -> Result<ScanProgress, FileError> {
        Ok(self.read_manifest()?.scan_progress)
    }

    pub(crate) fn write_scan_progress(&self, progress: &ScanProgress) -> Result<(), FileError> {
        self.write_manifest(Manifest { scan_progress: progress.clone(), ..self.read_manifest()? })
    }

    /// Makes the next scan read all benchmarks again, and a restored chain require its exports.
    pub(super) fn reset_scan_progress(&self) -> Result<(), FileError> {
        let (scan_progress, covered_round) = Default::default();
        self.write_manifest(Manifest { scan_progress, covered_round, ..self.read_manifest()? })
    }

    pub(crate) fn read_covered_round(&self) -> Result<Option<(ChainId, Round)>, FileError> {
        Ok(self.read_manifest()?.covered_round)
    }

    pub(crate) fn write_covered_round(
        &self,
        chain_id: ChainId,
        round: Round,
    ) -> Result<(), FileError> {
        let covered_round = Some((chain_id, round));
        self.write_manifest(Manifest { covered_round, ..self.read_manifest()? })
    }

    /// Makes a restored chain require the exports of all rounds of the covered chain, until the next scan.
    pub(crate) fn reset_covered_round(&self) -> Result<(), FileError> {
        match self.read_covered_round() {
            Ok(Some((chain_id, _))) => self.write_covered_round(chain_id, 0),
            Err(error @ FileError { kind: FileErrorKind::Io(_), .. }) => Err(error),
            // `verify_rows` replaces a damaged manifest with one that covers nothing.
            Ok(None) | Err(_) => Ok(()),
        }
    }

    fn read_manifest(&self) -> Result<Manifest, FileError> {
        let path = self.directory.join(MANIFEST_FILE);
        if path.exists() { read_value(&path) } else { Ok(Manifest::default()) }
    }

    fn write_manifest(&self, manifest: Manifest) -> Result<(), FileError> {
        let schema_count = manifest.schema_count.max(self.list_schemas()?.len() as u64);
        write_value(&self.directory.join(MANIFEST_FILE), Manifest { schema_count, ..manifest })
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn detects_damage_to_any_file_and_completes_an_interrupted_insertion() {
        let directory = tempfile::tempdir().unwrap();
        let history = crate::open_history(directory.path()).unwrap();
        assert!(history.verify_rows().unwrap() == Integrity::Unknown);
        let hashes = Vec::from_iter((1..2000).map(|index| index << 50));
        history.stage_hashes(hashes.clone()).unwrap();
        assert!(history.verify_rows().unwrap() == Integrity::Intact);
        assert_eq!(history.row_hashes.find_hashes(&hashes).unwrap(), hashes);

        let shard_name = format!("row-hashes/shards/{:032x}", 0);
        let damages: [fn(&std::path::Path); 3] = [
            |path| fs::remove_file(path).unwrap(),
            |path| fs::write(path, &fs::read(path).unwrap()[..24]).unwrap(),
            |path| {
                let mut bytes = fs::read(path).unwrap();
                bytes[16] ^= 1;
                fs::write(path, bytes).unwrap();
            },
        ];
        for name in [&shard_name, "row-hashes/cursor", MANIFEST_FILE] {
            for damage_file in damages {
                history.write_covered_round(ChainId([1; 32]), 5).unwrap();
                damage_file(&history.directory.join(name));
                assert!(history.verify_rows().unwrap() != Integrity::Intact, "{name}");
                assert_eq!(history.read_covered_round().unwrap(), None);
                history.insert_hashes(hashes.clone()).unwrap();
                assert!(history.verify_rows().unwrap() == Integrity::Intact, "{name}");
                assert_eq!(history.row_hashes.find_hashes(&hashes).unwrap(), hashes);
            }
        }
    }
}
