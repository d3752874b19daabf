//! Which pending holdouts are withdrawn or being released, and which withdrawals the ledger has.
//!
//! Every file here is empty and states its fact by its path. So a withdrawal depends on no content that
//! could be damaged, and the curator's user can read what root has written.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use zkpot_files::{Access, FileError, IfExists, list_directory, write_atomically};
use zkpot_ledger::{BenchmarkDigest, Digest, Withdrawal};

use super::{Fingerprint, HISTORY_DIRECTORY, History, PENDING_DIRECTORY, read_value};
use crate::input_files::{create_private_directory, list_names, remove_input};

/// `DIGEST/FILE_NAME` for each pending holdout. Release 0.4 has the name only in the fingerprint.
const NAMES_DIRECTORY: &str = "names";
/// `DIGEST` for each pending holdout that must not be released.
const WITHDRAWN_DIRECTORY: &str = "withdrawn";
/// `DIGEST` for each pending holdout whose release may have been signed.
const RELEASING_DIRECTORY: &str = "releasing";
/// `DIGEST` or `DIGEST.SOURCE_HASH` for each completed withdrawal that the ledger may lack.
const UNRECORDED_DIRECTORY: &str = "unrecorded";
pub(super) const SUBDIRECTORIES: [&str; 4] =
    [NAMES_DIRECTORY, WITHDRAWN_DIRECTORY, RELEASING_DIRECTORY, UNRECORDED_DIRECTORY];
/// The directories whose entries are named by the digest of a pending holdout.
const PER_HOLDOUT_DIRECTORIES: [&str; 4] =
    [PENDING_DIRECTORY, NAMES_DIRECTORY, WITHDRAWN_DIRECTORY, RELEASING_DIRECTORY];

/// A withdrawal that the curator must send.
#[derive(Clone, Copy)]
pub(crate) struct UnrecordedWithdrawal {
    pub digest: BenchmarkDigest,
    pub source_hash: Option<Digest>,
}

impl History {
    pub(super) fn insert_name(&self, digest: BenchmarkDigest, name: &str) -> Result<(), FileError> {
        let directory = self.get_path(NAMES_DIRECTORY, digest);
        create_private_directory(&directory)?;
        create_empty_file(&directory.join(name))
    }

    pub(super) fn has_name(&self, digest: BenchmarkDigest, name: &str) -> bool {
        self.get_path(NAMES_DIRECTORY, digest).join(name).exists()
    }

    /// Returns the digest of each pending holdout, with its file name unless that is unreadable.
    pub(crate) fn list_pending(
        &self,
    ) -> Result<BTreeMap<BenchmarkDigest, Option<String>>, FileError> {
        let mut digests = self.list_digests(NAMES_DIRECTORY)?;
        digests.extend(self.list_digests(PENDING_DIRECTORY)?);
        Ok(digests.into_iter().map(|digest| (digest, self.find_name(digest))).collect())
    }

    fn find_name(&self, digest: BenchmarkDigest) -> Option<String> {
        list_names(&self.get_path(NAMES_DIRECTORY, digest)).unwrap_or_default().pop().or_else(
            || {
                let fingerprint =
                    read_value::<Fingerprint>(&self.get_path(PENDING_DIRECTORY, digest));
                Some(fingerprint.ok()?.sample.name)
            },
        )
    }

    /// Removes all pending holdouts except those with `digests`, and the withdrawn ones.
    pub(crate) fn retain_pending(
        &self,
        mut digests: Vec<BenchmarkDigest>,
    ) -> Result<(), FileError> {
        digests.extend(self.list_withdrawn()?.into_keys());
        for subdirectory in PER_HOLDOUT_DIRECTORIES {
            for digest in self.list_digests(subdirectory)? {
                if !digests.contains(&digest) {
                    remove_input(&self.get_path(subdirectory, digest))?;
                }
            }
        }
        Ok(())
    }

    /// Returns whether the holdout may be withdrawn. If so, it can no longer be released.
    pub(crate) fn mark_withdrawn(&self, digest: BenchmarkDigest) -> Result<bool, FileError> {
        if self.get_path(RELEASING_DIRECTORY, digest).exists() {
            return Ok(false);
        }
        create_empty_file(&self.get_path(WITHDRAWN_DIRECTORY, digest)).map(|()| true)
    }

    /// Returns whether the holdout may be released. If so, it can no longer be withdrawn.
    pub(crate) fn begin_release(&self, digest: BenchmarkDigest) -> Result<bool, FileError> {
        if self.is_withdrawn(digest) {
            return Ok(false);
        }
        create_empty_file(&self.get_path(RELEASING_DIRECTORY, digest)).map(|()| true)
    }

    /// Withdraws a holdout as the ledger has, which takes precedence over a signed release.
    pub(crate) fn adopt_withdrawal(&self, digest: BenchmarkDigest) -> Result<(), FileError> {
        create_empty_file(&self.get_path(WITHDRAWN_DIRECTORY, digest))
    }

    pub(crate) fn is_withdrawn(&self, digest: BenchmarkDigest) -> bool {
        self.get_path(WITHDRAWN_DIRECTORY, digest).exists()
    }

    /// Like [`Self::is_withdrawn`], without waiting for the lock.
    pub(crate) fn has_withdrawal(state_directory: &Path, digest: BenchmarkDigest) -> bool {
        state_directory.join(format!("{HISTORY_DIRECTORY}/{WITHDRAWN_DIRECTORY}/{digest}")).exists()
    }

    /// Returns the file name of each withdrawn holdout whose withdrawal is not completed.
    pub(crate) fn list_withdrawn(&self) -> Result<BTreeMap<BenchmarkDigest, String>, FileError> {
        let digests = self.list_digests(WITHDRAWN_DIRECTORY)?.into_iter();
        Ok(digests.filter_map(|digest| Some((digest, self.find_name(digest)?))).collect())
    }

    /// Forgets a withdrawn holdout, whose file can no longer be read again.
    pub(crate) fn complete_withdrawal(&self, digest: BenchmarkDigest) -> Result<(), FileError> {
        let mut subdirectories = PER_HOLDOUT_DIRECTORIES.into_iter();
        subdirectories.try_for_each(|name| remove_input(&self.get_path(name, digest)))
    }

    /// Does nothing if the digest is listed, because the source may have been removed since.
    pub(crate) fn insert_unrecorded(&self, entry: UnrecordedWithdrawal) -> Result<(), FileError> {
        if self.list_unrecorded()?.iter().any(|other| other.digest == entry.digest) {
            return Ok(());
        }
        create_empty_file(&self.get_unrecorded_path(entry))
    }

    pub(crate) fn remove_unrecorded(&self, entry: UnrecordedWithdrawal) -> Result<(), FileError> {
        remove_input(&self.get_unrecorded_path(entry))
    }

    pub(crate) fn list_unrecorded(&self) -> Result<Vec<UnrecordedWithdrawal>, FileError> {
        let parse_path = |path: &PathBuf| {
            let digest = path.file_stem()?.to_str()?.parse().ok()?;
            let source_hash = path.extension().and_then(|text| text.to_str()?.parse().ok());
            Some(UnrecordedWithdrawal { digest, source_hash })
        };
        let paths = list_directory(&self.directory.join(UNRECORDED_DIRECTORY))?;
        Ok(paths.iter().filter_map(parse_path).collect())
    }

    fn get_unrecorded_path(&self, entry: UnrecordedWithdrawal) -> PathBuf {
        let extension = entry.source_hash.map(|hash| hash.to_string()).unwrap_or_default();
        self.get_path(UNRECORDED_DIRECTORY, entry.digest).with_extension(extension)
    }

    /// Adds withdrawals of the ledger to the index of row hashes. Its manifest then covers them, so they
    /// are read again after damage, as the rows are.
    pub(crate) fn insert_recorded(&self, withdrawals: &[Withdrawal]) -> Result<(), FileError> {
        if withdrawals.is_empty() {
            return Ok(());
        }
        self.insert_hashes(withdrawals.iter().flat_map(list_index_hashes).collect())
    }

    /// Returns whether the ledger has a withdrawal with the digest or the source of `withdrawal`.
    pub(crate) fn is_recorded(&self, withdrawal: &Withdrawal) -> Result<bool, FileError> {
        Ok(self.find_hashes(&list_index_hashes(withdrawal), Vec::new())?.contains(&true))
    }
}

fn list_index_hashes(withdrawal: &Withdrawal) -> Vec<u64> {
    let hashes = withdrawal.source_id.iter().map(|id| id.0).chain([withdrawal.digest.0]);
    hashes.map(super::compute_index_hash).collect()
}

fn create_empty_file(path: &Path) -> Result<(), FileError> {
    write_atomically(path, &[], Access::OwnerOnly, IfExists::Replace)
}
