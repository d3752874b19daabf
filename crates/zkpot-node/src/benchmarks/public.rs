//! Lists the stored public benchmarks, and limits those that a curator stores without a schedule.
//!
//! No record need name a public benchmark, but banks can download it, so curators must know its rows.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use zkpot_files::{Access, IfExists, create_directory, write_atomically};
use zkpot_ledger::{BenchmarkDigest, Digest, PublicKey, get_fault_limit};
use zkpot_model::Benchmark;
use zkpot_storage::is_transient;

use super::schemas::read_preamble;
use super::{BenchmarkStore, ImportError, list_digests};
use crate::StorageError;

/// Names the list of all public benchmarks in a request to a peer. No benchmark or schema has this digest.
pub(crate) const PUBLIC_LIST_DIGEST: BenchmarkDigest = BenchmarkDigest([0xff; 32]);
/// Has an empty file for each public benchmark, named by its digest.
const PUBLIC_DIRECTORY: &str = "public";
/// Exists in that directory once the files of releases up to 0.5, which wrote no markers, have theirs.
const COMPLETE_FILE: &str = "complete";
/// Has such a directory for each schema and curator.
const UNSCHEDULED_DIRECTORY: &str = "unscheduled";
/// A curator publishes one benchmark of a schema, and may correct it once.
const MAX_UNSCHEDULED_COUNT: usize = 2;

impl BenchmarkStore {
    /// Returns the stored public benchmarks of all schemas, in ascending order. It blocks.
    pub fn list_public(&self) -> Result<Vec<BenchmarkDigest>, StorageError> {
        self.mark_stored_public()?;
        self.list_marked(&self.get_subdirectory(PUBLIC_DIRECTORY))
    }

    /// Marks all stored public benchmarks, unless that has been done for this directory. It blocks.
    pub fn mark_stored_public(&self) -> Result<(), StorageError> {
        let directory = self.get_subdirectory(PUBLIC_DIRECTORY);
        if directory.join(COMPLETE_FILE).exists() {
            return Ok(());
        }
        for digest in self.list_stored()? {
            match read_preamble(&self.get_path(digest)) {
                Ok(preamble) if preamble.salt == Benchmark::PUBLIC_SALT => {
                    self.mark_public(digest)?
                }
                Err(error) if is_transient(&error) => return Err(error.into()),
                // The repair of a damaged file marks it.
                _ => {}
            }
        }
        create_marker(&directory, COMPLETE_FILE)
    }

    pub(super) fn add_public_list(&self, peer: PublicKey, digests: BTreeSet<BenchmarkDigest>) {
        self.inventory.send_if_modified(|inventory| {
            if inventory.validator_keys.contains(&peer) {
                inventory.public_lists.insert(peer, digests);
            }
            false
        });
    }

    /// Returns the validators that have not named their public benchmarks.
    pub fn list_silent_validators(&self) -> Vec<PublicKey> {
        let inventory = self.inventory.borrow();
        let keys = inventory.validator_keys.iter().copied();
        keys.filter(|key| !inventory.public_lists.contains_key(key)).collect()
    }

    /// Forgets the peers' lists, and returns the benchmarks in more than f. Any one could invent rows.
    pub fn take_confirmed_public(&self) -> Vec<BenchmarkDigest> {
        let (mut digests, mut fault_limit) = (Vec::new(), 0);
        self.inventory.send_if_modified(|inventory| {
            let lists = std::mem::take(&mut inventory.public_lists).into_iter();
            let current = lists.filter(|(key, _)| inventory.validator_keys.contains(key));
            digests.extend(current.flat_map(|(_, list)| list));
            fault_limit = get_fault_limit(inventory.validator_keys.len().max(1));
            false
        });
        digests.sort();
        let groups = digests.chunk_by(BenchmarkDigest::eq);
        groups.filter_map(|group| group.get(fault_limit).copied()).collect()
    }

    /// It blocks.
    pub(super) fn mark_public(&self, digest: BenchmarkDigest) -> Result<(), StorageError> {
        create_marker(&self.get_subdirectory(PUBLIC_DIRECTORY), digest)
    }

    /// Counts `digest` towards the limit of `curator`. The caller holds `import_lock`.
    pub(super) fn count_unscheduled(
        &self,
        curator: PublicKey,
        schema_digest: Digest,
        digest: BenchmarkDigest,
    ) -> Result<(), ImportError> {
        let directory =
            self.get_subdirectory(UNSCHEDULED_DIRECTORY).join(format!("{schema_digest}-{curator}"));
        let report_failure = |error: StorageError| {
            tracing::warn!(%digest, %error, "cannot count an unscheduled benchmark");
            ImportError::WriteFailed
        };
        let stored = self.list_marked(&directory).map_err(report_failure)?;
        let count = stored.iter().filter(|other| **other != digest).count();
        if count >= MAX_UNSCHEDULED_COUNT {
            return Err(ImportError::TooManyUnscheduled { count, schema_digest });
        }
        create_marker(&directory, digest).map_err(report_failure)
    }

    fn list_marked(&self, directory: &Path) -> Result<Vec<BenchmarkDigest>, StorageError> {
        let mut digests = list_digests(directory)?;
        digests.retain(|digest| self.contains_benchmark(*digest));
        digests.sort();
        Ok(digests)
    }

    fn get_subdirectory(&self, name: &str) -> PathBuf {
        self.inventory.borrow().directory.join(name)
    }
}

fn create_marker(directory: &Path, name: impl ToString) -> Result<(), StorageError> {
    let path = directory.join(name.to_string());
    if path.exists() {
        return Ok(());
    }
    create_directory(directory, Access::OwnerOnly)?;
    write_atomically(&path, &[], Access::OwnerOnly, IfExists::Replace).map_err(StorageError::File)
}
