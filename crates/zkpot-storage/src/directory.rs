//! The layout of the data directory, and the checks that it is this validator's.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_files::{Access, FileFormat, IfExists, create_directory};
use zkpot_ledger::{ConfigurationHash, PublicKey, SecretKey};

use super::disk::{DiskFile, SegmentedFile, open_file};
use super::frame_tag::FrameKey;
use super::origin::{ORIGIN_FILE, Origin, OriginFile};
use super::packs::DiskDirectory;
use super::{StorageError, is_transient};

const SEGMENT_LENGTH: u64 = 1 << 30;
const LOG_DIRECTORY: &str = "log";
pub(super) const WATERMARK_FILE: &str = "watermark";
const PACK_DIRECTORY: &str = "packs";
const STATE_DIRECTORY: &str = "states";
const BENCHMARK_DIRECTORY: &str = "benchmarks";

/// The owner of a data directory. Its `VERSION` is that of the whole storage format.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct DirectoryIdentity {
    /// The hash of the ledger's genesis.
    pub genesis_hash: ConfigurationHash,
    /// The validator's key.
    pub public_key: PublicKey,
}

impl FileFormat for DirectoryIdentity {
    const NAME: &'static str = "data directory identity";
    const MAGIC: [u8; 8] = *b"ZKPOTDIR";
    const MAX_LENGTH: u64 = 1024;
}

/// The files of a [`Store`](super::Store).
#[derive(Clone, Debug)]
pub struct StoreFiles {
    /// The append-only log.
    pub log: Arc<dyn DiskFile>,
    /// Authenticates the log's frames.
    pub frame_key: FrameKey,
    /// Records a length of the log that is known to be durable.
    pub watermark: Arc<dyn DiskFile>,
    /// The database of the index.
    pub index: Arc<dyn DiskFile>,
    /// The directory of the packs and shards.
    pub packs: Arc<dyn DiskDirectory>,
}

/// A data directory that no other process can open while this value exists.
#[derive(Debug)]
pub struct DataDirectory {
    path: PathBuf,
    identity: DirectoryIdentity,
    _locks: [FileLock; 2],
}

impl DataDirectory {
    /// Locks the directory at `path`, and initializes it if it is missing or empty.
    pub fn open(path: &Path, expected: DirectoryIdentity) -> Result<Self, StorageError> {
        if path.symlink_metadata().is_ok() && !path.is_dir() {
            return Err(StorageError::NotDirectory(path.to_owned()));
        }
        create_directory(path, Access::OwnerOnly)?;
        let directory_lock = lock_file(File::open(path)?)?;
        let identity_path = path.join("identity");
        if !fs::exists(&identity_path)? {
            check_unused(path)?;
            OriginFile::new(path).write_origin(Origin::Empty, 0)?;
            expected.write_file(&identity_path, IfExists::Fail)?;
        }
        let actual = DirectoryIdentity::read_file(&identity_path)?;
        if actual.genesis_hash != expected.genesis_hash {
            let (expected, actual) = (expected.genesis_hash, actual.genesis_hash);
            return Err(StorageError::WrongGenesis { expected, actual });
        }
        if actual.public_key != expected.public_key {
            let (expected, actual) = (expected.public_key, actual.public_key);
            return Err(StorageError::WrongKey { expected, actual });
        }
        // NFS shares a lock between hosts only if it is on a regular file that is open for writing.
        let file_lock = lock_file(File::options().write(true).open(&identity_path)?)?;
        OriginFile::new(path).mark_partial_copy()?;
        for name in [LOG_DIRECTORY, PACK_DIRECTORY, STATE_DIRECTORY, BENCHMARK_DIRECTORY] {
            create_directory(&path.join(name), Access::OwnerOnly)?;
        }
        Ok(Self { path: path.to_owned(), identity: expected, _locks: [directory_lock, file_lock] })
    }

    /// Opens or creates the files of the store. `secret_key` derives the key of the frames.
    pub fn open_store_files(&self, secret_key: &SecretKey) -> Result<StoreFiles, StorageError> {
        Ok(StoreFiles {
            log: Arc::new(SegmentedFile::open(self.path.join(LOG_DIRECTORY), SEGMENT_LENGTH)?),
            frame_key: FrameKey::new(secret_key),
            watermark: Arc::new(open_file(&self.path.join(WATERMARK_FILE))?),
            index: Arc::new(open_file(&self.path.join("index.redb"))?),
            packs: Arc::new(self.path.join(PACK_DIRECTORY)),
        })
    }

    /// Returns the file that names the ledger and the validator.
    pub fn get_identity_file(&self) -> IdentityFile {
        IdentityFile { path: self.path.join("identity"), identity: self.identity }
    }

    /// Returns the file that records whether this directory was copied.
    pub fn get_origin_file(&self) -> OriginFile {
        OriginFile::new(&self.path)
    }

    /// Returns the directory of the periods' ledger states.
    pub fn get_state_directory(&self) -> PathBuf {
        self.path.join(STATE_DIRECTORY)
    }

    /// Returns the directory of the rounds' timelines, which may not exist.
    pub fn get_timeline_directory(&self) -> PathBuf {
        self.path.join("timelines")
    }

    /// Returns the directory of the records' indexes, which may not exist.
    pub fn get_record_index_directory(&self) -> PathBuf {
        self.path.join("record-indexes")
    }

    /// Returns the directory of the benchmark files.
    pub fn get_benchmark_directory(&self) -> PathBuf {
        self.path.join(BENCHMARK_DIRECTORY)
    }
}

/// The file without which no start accepts the directory.
pub struct IdentityFile {
    path: PathBuf,
    identity: DirectoryIdentity,
}

impl IdentityFile {
    /// Writes the file again unless it is intact, and returns whether it did.
    pub fn repair_file(&self) -> io::Result<bool> {
        let expected = self.identity.encode_file();
        match fs::read(&self.path) {
            Ok(actual) if actual == expected => return Ok(false),
            Err(error) if is_transient(&error) => return Err(error),
            _ => {}
        }
        // A replacement by renaming would not be locked.
        let file = open_file(&self.path)?;
        file.write_at(0, &expected)?;
        file.set_length(expected.len() as u64)?;
        file.sync().map(|()| true)
    }
}

/// Unlocks its file explicitly, because a child process shares the descriptor between fork and exec.
#[derive(Debug)]
struct FileLock(File);

impl Drop for FileLock {
    fn drop(&mut self) {
        // After a failure, closing the last descriptor releases the lock.
        let _ = self.0.unlock();
    }
}

fn lock_file(file: File) -> Result<FileLock, StorageError> {
    match file.try_lock() {
        Ok(()) => Ok(FileLock(file)),
        Err(TryLockError::WouldBlock) => Err(StorageError::Locked),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

/// Accepts only what a new file system or an interrupted first start leaves behind.
fn check_unused(path: &Path) -> Result<(), StorageError> {
    for entry in fs::read_dir(path)? {
        let name = entry?.file_name();
        if name != "lost+found" && name != ORIGIN_FILE && !name.as_encoded_bytes().starts_with(b".")
        {
            return Err(StorageError::ForeignDirectory);
        }
    }
    Ok(())
}
