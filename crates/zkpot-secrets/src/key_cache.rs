//! Keeps the results of many key derivations in one file, which has the same passphrase.
//!
//! Without it, a process with thousands of encrypted files would need most of an hour for each start.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::Zeroize;
use zkpot_files::{
    Access, FileError, FileFormat, IfExists, create_directory, describe_io, lock_path,
};

use crate::passphrase::{FileKeyEntry, StanzaId};
use crate::{Keyring, Passphrase, encryption};

/// The newest keys that the cache keeps. No process knows whether another one still needs a key.
const MAX_KEY_COUNT: usize = 1 << 18;

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredKeys(Vec<FileKeyEntry>);

impl FileFormat for StoredKeys {
    const NAME: &'static str = "cache of file keys";
    const MAGIC: [u8; 8] = *b"ZKPOTFKC";
    const MAX_LENGTH: u64 = 64 << 20;
}

impl StoredKeys {
    /// Returns no keys if the file is missing or damaged, or has another passphrase.
    fn load(passphrase: &Passphrase, path: &Path) -> Self {
        let identity = passphrase.copy_without_keys();
        let decrypt =
            |bytes: &[u8]| Ok(encryption::decrypt_bytes(&identity, bytes)?.unwrap_or_default());
        encryption::read_file(path, decrypt).unwrap_or(Self(Vec::new()))
    }

    fn collect_ids(&self) -> HashSet<StanzaId> {
        self.0.iter().map(|(id, _)| id.clone()).collect()
    }
}

impl Drop for StoredKeys {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|(_, file_key)| file_key.zeroize());
    }
}

/// The keys of the files that have the passphrase of one [`Keyring`] and its siblings.
#[derive(Debug)]
pub struct KeyCache {
    path: PathBuf,
    passphrase: Passphrase,
    /// The files whose keys were in the cache when it was last read, or whose write has been attempted.
    stored_ids: HashSet<StanzaId>,
}

impl KeyCache {
    /// Gives the later siblings of `keyring` the keys in the file at `path`, which may be missing or damaged,
    /// or have another passphrase. Returns `None` if `keyring` has no passphrase.
    pub fn open(keyring: &Keyring, path: PathBuf) -> Option<Self> {
        let passphrase = keyring.share_passphrase()?;
        let stored = StoredKeys::load(&passphrase, &path);
        passphrase.import_file_keys(&stored.0);
        Some(Self { path, passphrase, stored_ids: stored.collect_ids() })
    }

    /// Returns the number of files that this process has read or written with the passphrase.
    pub fn count_keys(&self) -> usize {
        self.passphrase.count_file_keys()
    }

    /// Adds the keys of [`Self::count_keys`] to the file, if it lacks any. Other processes' keys stay in it.
    /// That takes up to two key derivations.
    pub fn store_keys(&mut self) -> Result<(), FileError> {
        let used = StoredKeys(self.passphrase.export_file_keys());
        if used.0.iter().all(|(id, _)| self.stored_ids.contains(id)) {
            return Ok(());
        }
        let used_ids = used.collect_ids();
        // A failed write is not repeated until there are further keys.
        self.stored_ids.extend(used_ids.iter().cloned());
        let directory = self.path.parent().unwrap_or(Path::new("."));
        create_directory(directory, Access::OwnerOnly).map_err(describe_io(directory))?;
        let _lock = lock_path(&self.path)?;
        let stored = StoredKeys::load(&self.passphrase, &self.path);
        let others = stored.0.iter().filter(|(id, _)| !used_ids.contains(id));
        // A reallocation would leave keys in freed memory.
        let mut keys = StoredKeys(Vec::with_capacity(used.0.len() + stored.0.len()));
        keys.0.extend(used.0.iter().chain(others).take(MAX_KEY_COUNT).cloned());
        self.passphrase.copy_without_keys().write_file(&keys, &self.path, IfExists::Replace)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_keyring(text: &str) -> Keyring {
        let keyring = Keyring::default();
        keyring.add_passphrase(Passphrase::new(text).unwrap());
        keyring
    }

    #[test]
    fn the_cache_keeps_the_keys_of_concurrent_and_earlier_processes() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("cache");
        let open_cache = || KeyCache::open(&create_keyring("first"), path.clone()).unwrap();
        let add_key = |mut cache: KeyCache, name| {
            let path = directory.path().join(name);
            cache.passphrase.write_bytes(b"content", &path, IfExists::Fail).unwrap();
            cache.store_keys().unwrap();
        };
        let concurrent = open_cache();
        add_key(open_cache(), "first");
        // It uses as many keys as the cache has.
        add_key(open_cache(), "replaced");
        add_key(concurrent, "concurrent");
        assert_eq!(StoredKeys::load(&Passphrase::new("first").unwrap(), &path).0.len(), 3);
    }

    #[test]
    fn a_sibling_takes_its_key_from_a_cache_with_its_own_passphrase_only() {
        let directory = tempfile::tempdir().unwrap();
        let [cache_path, path] = ["cache", "secret"].map(|name| directory.path().join(name));
        let mut cache = KeyCache::open(&create_keyring("first"), cache_path.clone()).unwrap();
        cache.passphrase.write_bytes(b"content", &path, IfExists::Fail).unwrap();
        // No derivation leads to the keys of this passphrase, so a successful read has used the cache.
        let keys = StoredKeys(cache.passphrase.export_file_keys());
        cache.passphrase = Passphrase::new("second").unwrap();
        cache.passphrase.import_file_keys(&keys.0);
        encryption::decrypt_bytes(&cache.passphrase, &std::fs::read(&path).unwrap())
            .unwrap()
            .unwrap();
        cache.store_keys().unwrap();

        let read_secret = |text| {
            let keyring = create_keyring(text);
            KeyCache::open(&keyring, cache_path.clone()).unwrap();
            keyring.create_sibling(None).read_bytes(&path, 100).ok().map(|bytes| bytes.to_vec())
        };
        assert_eq!(["second", "third"].map(read_secret), [Some(b"content".to_vec()), None]);
    }
}
