//! Each bank's subdirectory of a state directory: `banks/ID`.
//!
//! While no known configuration has the key, its transactions are in the state directory itself, as
//! those of all banks were in releases up to 0.4. They migrate once the id is known.

mod migration;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_api::FormerMembers;
use zkpot_files::{FileError, FileFormat, IfExists, describe_io, list_directory, lock_path};
use zkpot_ledger::{BankId, ConfigurationChain, ConfigurationHash, Header, PublicKey};
use zkpot_secrets::KeyLocation;

pub use self::migration::MODEL_DIRECTORY;
use self::migration::{Migration, Ownership};
use crate::LedgerReader;

const BANKS_DIRECTORY: &str = "banks";
const OWNER_FILE: &str = "owner.zko";

/// The last key that has used a subdirectory on one chain. It is written once that key's files have
/// migrated.
#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Owner {
    key: PublicKey,
    /// The absolute path of the key's file, or `None` for a key in a token.
    key_path: Option<String>,
}

impl FileFormat for Owner {
    const NAME: &'static str = "owner of a bank's directory";
    const MAGIC: [u8; 8] = *b"ZKPOTOWN";
    const MAX_LENGTH: u64 = 1 << 16;
}

/// The ids of the configured key's bank, by the configurations that were known at one time.
#[derive(Debug)]
pub struct BankIds {
    /// `None` if no configuration has the key.
    pub current: Option<BankId>,
    /// The removed banks whose subdirectories this key, or the one that it replaced in its file, used
    /// last. A bank that is removed and added again has a new id. The newest comes first.
    pub earlier: Vec<BankId>,
    is_migrated: OnceLock<()>,
}

impl BankIds {
    /// Iterates over the current id and the earlier ones.
    pub fn iterate_ids(&self) -> impl Iterator<Item = BankId> {
        self.current.into_iter().chain(self.earlier.iter().copied())
    }
}

/// The paths of one key's files in a state directory.
#[derive(Debug)]
pub struct BankDirectories {
    state_directory: PathBuf,
    /// The relative path of the files that depend on the chain. It is empty unless that is restored.
    chain_directory: PathBuf,
    reader: LedgerReader,
    owner: Option<Owner>,
    /// The last ids, with the hashes of the open round's and the newest configuration.
    cached_ids: Mutex<Option<([ConfigurationHash; 2], Arc<BankIds>)>>,
}

impl BankDirectories {
    pub(crate) fn new(
        state_directory: PathBuf,
        reader: LedgerReader,
        key: Option<(PublicKey, &KeyLocation)>,
    ) -> Self {
        let chain_directory = match reader.get_chain().get_trusted() {
            trusted if trusted.predecessor.is_none() => PathBuf::new(),
            trusted => format!("chain-{:.16}", trusted.chain_id).into(),
        };
        let owner = key.map(|(key, location)| {
            let key_path = match location {
                KeyLocation::File(path) => std::path::absolute(path).ok(),
                KeyLocation::Token(_) => None,
            };
            Owner { key, key_path: key_path.map(|path| path.display().to_string()) }
        });
        Self { state_directory, chain_directory, reader, owner, cached_ids: Mutex::default() }
    }

    /// Returns the subdirectory of `bank_id`, or the state directory for `None`.
    pub fn get_directory(&self, bank_id: Option<BankId>) -> PathBuf {
        match bank_id {
            Some(id) => self.state_directory.join(BANKS_DIRECTORY).join(id.to_string()),
            None => self.state_directory.clone(),
        }
    }

    /// Returns the path of a file in that directory whose content depends on the chain. A restored chain
    /// repeats the round numbers of its predecessor, so it has its own directory.
    pub fn get_chain_path(&self, bank_id: Option<BankId>, name: impl AsRef<Path>) -> PathBuf {
        self.get_directory(bank_id).join(&self.chain_directory).join(name)
    }

    /// Returns the ids, without writing a file.
    pub fn get_ids(&self) -> Arc<BankIds> {
        let (chain, open) =
            (self.reader.get_chain(), self.reader.get_configuration(self.reader.get_open_round()));
        let hashes = [open.get_hash(), chain.get_newest().get_hash()];
        let key = self.owner.as_ref().map(|owner| owner.key);
        let member_id = key
            .and_then(|key| [&open, chain.get_newest()].iter().find_map(|c| c.find_bank_id(&key)));
        let mut cached = self.cached_ids.lock().expect("the lock is never held across a panic");
        if let Some((_, ids)) = cached.as_ref().filter(|(known, ids)| {
            *known == hashes && member_id.is_none_or(|id| ids.current == Some(id))
        }) {
            return Arc::clone(ids);
        }
        // The members of past rounds are not stored, so only its directory shows whose a replaced key was.
        let current = member_id.or_else(|| {
            let key = key?;
            let is_owned = |id: &BankId| {
                (*id as usize) < chain.get_newest().banks.len()
                    && self.read_owner(*id).is_some_and(|owner| owner.key == key)
            };
            (cached.as_ref().and_then(|(_, ids)| ids.current))
                .or_else(|| find_bank_id(&chain, &key))
                .or_else(|| self.list_bank_ids().into_iter().rfind(is_owned))
        });
        let banks = &chain.get_newest().banks;
        let earlier = self.list_bank_ids().into_iter().rev().filter(|&id| {
            Some(id) < current && banks[id as usize].public_key.is_none() && self.is_successor(id)
        });
        let ids = BankIds { current, earlier: earlier.collect(), is_migrated: OnceLock::new() };
        Arc::clone(&cached.insert((hashes, Arc::new(ids))).1)
    }

    /// Returns the ids, once the subdirectory of any current one has all of that bank's transactions.
    pub fn migrate_files(&self) -> Result<Arc<BankIds>, FileError> {
        self.check_presence()?;
        let ids = self.get_ids();
        if let (Some(bank_id), Some(owner), None) =
            (ids.current, &self.owner, ids.is_migrated.get())
        {
            let path = self.get_chain_path(Some(bank_id), OWNER_FILE);
            let read_owner = || Owner::read_file(&path).ok();
            match read_owner() {
                Some(stored) if stored == *owner => {}
                // The key's file has moved. That must not fail in a read-only directory.
                Some(stored) if stored.key == owner.key => {
                    _ = owner.write_file(&path, IfExists::Replace)
                }
                _ => {
                    let _lock = lock_path(&path)?;
                    if read_owner().is_none_or(|stored| stored.key != owner.key) {
                        let migration = Migration {
                            source: &self.state_directory,
                            target: &self.get_directory(Some(bank_id)),
                            chain_directory: &self.chain_directory,
                            bank_id,
                        };
                        migration.move_files(|header| self.classify_header(header, owner, &ids))?;
                        owner.write_file(&path, IfExists::Replace)?;
                    }
                }
            }
            let _ = ids.is_migrated.set(());
        }
        Ok(ids)
    }

    /// Fails if the directory with both the key and the state is gone. It has been moved to another process,
    /// and a write would create it again.
    fn check_presence(&self) -> Result<(), FileError> {
        let key_path = self.owner.as_ref().and_then(|owner| owner.key_path.as_deref());
        match key_path.and_then(|path| Path::new(path).parent()) {
            Some(directory) if !self.state_directory.exists() => {
                let is_inside = std::path::absolute(&self.state_directory)
                    .is_ok_and(|path| path.starts_with(directory));
                is_inside
                    .then(|| directory.metadata())
                    .transpose()
                    .map(drop)
                    .map_err(describe_io(directory))
            }
            _ => Ok(()),
        }
    }

    /// Returns the id of the bank that sent `header`, if a known configuration has its key.
    pub(crate) fn find_sender_id(&self, header: &Header) -> Option<BankId> {
        (self.reader.get_configuration(header.round).find_bank_id(&header.sender))
            .or_else(|| find_bank_id(&self.reader.get_chain(), &header.sender))
    }

    fn classify_header(&self, header: &Header, owner: &Owner, ids: &BankIds) -> Ownership {
        if header.chain_id != self.reader.get_chain().get_trusted().chain_id {
            return Ownership::Other;
        }
        match self.find_sender_id(header) {
            Some(id) if ids.earlier.contains(&id) => Ownership::Other,
            sender_id if sender_id == ids.current || header.sender == owner.key => Ownership::Own,
            Some(_) => Ownership::Other,
            None => Ownership::Unknown,
        }
    }

    /// Returns the ids that have a subdirectory.
    fn list_bank_ids(&self) -> BTreeSet<BankId> {
        let paths = list_directory(&self.state_directory.join(BANKS_DIRECTORY)).unwrap_or_default();
        paths.iter().filter_map(|path| path.file_name()?.to_str()?.parse().ok()).collect()
    }

    fn read_owner(&self, bank_id: BankId) -> Option<Owner> {
        Owner::read_file(&self.get_chain_path(Some(bank_id), OWNER_FILE)).ok()
    }

    fn is_successor(&self, bank_id: BankId) -> bool {
        self.read_owner(bank_id).zip(self.owner.as_ref()).is_some_and(|(stored, own)| {
            stored.key == own.key || (own.key_path.is_some() && stored.key_path == own.key_path)
        })
    }
}

/// Returns the id of the bank that has, or has had, `key` in `chain`.
pub(crate) fn find_bank_id(chain: &ConfigurationChain, key: &PublicKey) -> Option<BankId> {
    let find_earlier = || chain.iterate_configurations().find_map(|known| known.find_bank_id(key));
    let newest = chain.get_newest();
    let find_former = || Some(FormerMembers::default().find_member(key, newest)?.bank_id);
    let next = chain.get_members().map(|known| &known.configurations[0]);
    (newest.find_bank_id(key).or_else(|| newest.find_frozen_bank_id(key)))
        .or_else(|| next?.find_bank_id(key))
        .or_else(find_former)
        .or_else(find_earlier)
}
