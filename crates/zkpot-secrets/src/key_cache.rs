//! Keeps the results of many key derivations in one file, which has the same passphrase.
//!
//! Without it, a process with thousands of encrypted files would need most of an hour for each start.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::Zeroize;
use zkpot_files::{Access, FileError, FileFormat, IfExists, create_directory, describe_io};

use crate::passphrase::FileKeyEntry;
use crate::{Keyring, Passphrase, encryption};

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredKeys(Vec<FileKeyEntry>);

impl FileFormat for StoredKeys {
    const NAME: &'static str = "cache of file keys";
    const MAGIC: [u8; 8] = *b"ZKPOTFKC";
    const MAX_LENGTH: u64 = 64 << 20;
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
    stored_count: usize,
}

impl KeyCache {
    /// Gives the later siblings of `keyring` the keys in the file at `path`, which may be missing or damaged,
    /// or have another passphrase. Returns `None` if `keyring` has no passphrase.
    pub fn open(keyring: &Keyring, path: PathBuf) -> Option<Self> {
        let passphrase = keyring.share_passphrase()?;
        let identity = passphrase.copy_without_keys();
        let decrypt =
            |bytes: &[u8]| Ok(encryption::decrypt_bytes(&identity, bytes)?.unwrap_or_default());
        let stored = encryption::read_file(&path, decrypt).unwrap_or(StoredKeys(Vec::new()));
        passphrase.import_file_keys(&stored.0);
        Some(Self { path, passphrase, stored_count: stored.0.len() })
    }

    /// Returns the number of files that this process has read or written with the passphrase.
    pub fn count_keys(&self) -> usize {
        self.passphrase.count_file_keys()
    }

    /// Replaces the file with the keys of [`Self::count_keys`], unless it has that many, or there are none.
    /// That takes one key derivation.
    pub fn store_keys(&mut self) -> Result<(), FileError> {
        if [0, self.stored_count].contains(&self.count_keys()) {
            return Ok(());
        }
        let keys = StoredKeys(self.passphrase.export_file_keys());
        // A failed write is not repeated until there are further keys.
        self.stored_count = keys.0.len();
        let directory = self.path.parent().unwrap_or(Path::new("."));
        create_directory(directory, Access::OwnerOnly).map_err(describe_io(directory))?;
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
