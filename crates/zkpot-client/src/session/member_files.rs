//! The files with the newest verified members.
//!
//! The first has the difference from the last configuration whose hash covers its members, and is rarely
//! written. The second has the difference from that. They only save a download, and each names what it
//! applies to, so processes replace them without a lock or a synchronization.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_files::{Access, FileError, FileFormat, write_without_sync};
use zkpot_ledger::{
    ConfigurationChain, ConfigurationHash, Digest, KnownMembers, MembersDelta, Round, Settings,
};

use crate::files::{create_directory, get_directory};

/// With more changed banks in the second file, both are written.
const MAX_RECENT_BANK_COUNT: usize = 256;

/// Consecutive versions of the members, each with its hash.
#[derive(BorshSerialize, BorshDeserialize)]
struct StoredMembers {
    /// The hash of the members that the first version is a difference from.
    base_hash: Digest,
    /// The versions are those of the rounds after this one.
    final_round: Round,
    versions: Vec<(MembersDelta, Digest)>,
    /// The configuration of the last version.
    configuration_hash: ConfigurationHash,
}

impl FileFormat for StoredMembers {
    const NAME: &'static str = "member list";
    const MAGIC: [u8; 8] = *b"ZKPOTMBR";
    const MAX_LENGTH: u64 = 256 << 20;
}

impl StoredMembers {
    fn new<'a>(
        mut base: &'a Settings,
        final_round: Round,
        versions: impl IntoIterator<Item = &'a Settings>,
    ) -> Self {
        let base_hash = base.get_members_hash();
        let describe_version = |version: &'a Settings| {
            let delta = version.compute_members_delta(std::mem::replace(&mut base, version));
            (delta, version.get_members_hash())
        };
        let versions = versions.into_iter().map(describe_version).collect();
        Self { base_hash, final_round, versions, configuration_hash: base.compute_hash() }
    }

    /// Returns `base` with each version of the members.
    fn apply_to(&self, base: &Settings) -> Option<Vec<Settings>> {
        let mut settings =
            Some(base.clone()).filter(|_| base.get_members_hash() == self.base_hash)?;
        let apply_version = |(delta, hash): &(MembersDelta, Digest)| {
            delta.edit_settings(&mut settings).ok()?;
            (settings.get_members_hash() == *hash).then(|| settings.clone())
        };
        self.versions.iter().map(apply_version).collect()
    }

    fn store_file(&self, path: &Path) -> Result<(), FileError> {
        create_directory(get_directory(path), Access::OwnerOnly)?;
        write_without_sync(path, &self.encode_file(), Self::ACCESS)
    }
}

#[derive(Debug)]
pub(super) struct MemberFiles {
    base_path: PathBuf,
    recent_path: PathBuf,
    /// The members in the first file, as far as this process knows.
    stored_base: Mutex<Option<Settings>>,
}

impl MemberFiles {
    pub fn new(directory: &Path) -> Self {
        Self {
            base_path: directory.join("members-base.zkm"),
            recent_path: directory.join("members.zkm"),
            stored_base: Mutex::default(),
        }
    }

    /// Gives `chain` the stored members. Without usable files, validators supply them again.
    pub fn load_members(&self, chain: &mut ConfigurationChain) -> Option<()> {
        let recent = StoredMembers::read_file(&self.recent_path).ok()?;
        let base = self.load_base(chain, recent.base_hash)?;
        let mut previous = Arc::clone(chain.get_base_members());
        let mut configurations = Vec::new();
        for (round, members) in (recent.final_round + 1..).zip(recent.apply_to(&base)?) {
            let rules = Arc::clone(chain.get_committee(round).ok()?.get_configuration());
            let delta = members.compute_members_delta(&previous);
            previous =
                Arc::new(delta.apply_certified(&previous, &rules, members.get_members_hash())?);
            configurations.push(Arc::clone(&previous));
        }
        // Another process may have stored the members before the configuration.
        (previous.get_hash() == recent.configuration_hash).then_some(())?;
        let configurations = configurations.try_into().ok()?;
        chain.update_members(KnownMembers { final_round: recent.final_round, configurations });
        Some(())
    }

    /// Stores the members of `chain`, unless the files have the same or later ones.
    pub fn store_members(&self, chain: &ConfigurationChain) -> Result<(), FileError> {
        let Some(KnownMembers { final_round, configurations }) = chain.get_members() else {
            return Ok(());
        };
        let versions = configurations.each_ref().map(|version| -> &Settings { version });
        let stored = StoredMembers::read_file(&self.recent_path).ok();
        let base = stored.as_ref().and_then(|stored| self.load_base(chain, stored.base_hash));
        if stored.filter(|_| base.is_some()).is_some_and(|stored| {
            let hashes = stored.versions.iter().map(|(_, hash)| *hash);
            stored.final_round > *final_round
                || (stored.configuration_hash == configurations[1].get_hash()
                    && hashes.eq(versions.map(Settings::get_members_hash)))
        }) {
            return Ok(());
        }
        let root = chain.get_base_members();
        let mut recent = StoredMembers::new(base.as_ref().unwrap_or(root), *final_round, versions);
        if recent.versions[0].0.banks.len() > MAX_RECENT_BANK_COUNT {
            StoredMembers::new(root, *final_round, [versions[0]]).store_file(&self.base_path)?;
            *self.lock_base() = Some(versions[0].clone());
            recent = StoredMembers::new(versions[0], *final_round, versions);
        }
        recent.store_file(&self.recent_path)
    }

    /// Returns the members with `hash`, if they are those of a configuration or of the first file.
    fn load_base(&self, chain: &ConfigurationChain, hash: Digest) -> Option<Settings> {
        let (root, mut stored_base) = (chain.get_base_members(), self.lock_base());
        if root.get_members_hash() == hash {
            return Some(Settings::clone(root));
        }
        let has_hash = |settings: &Settings| settings.get_members_hash() == hash;
        if !stored_base.as_ref().is_some_and(has_hash) {
            *stored_base = StoredMembers::read_file(&self.base_path).ok()?.apply_to(root)?.pop();
        }
        stored_base.clone().filter(has_hash)
    }

    fn lock_base(&self) -> std::sync::MutexGuard<'_, Option<Settings>> {
        self.stored_base.lock().expect("the lock is never held across a panic")
    }
}
