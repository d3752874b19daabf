//! Versioned, checksummed files that are written atomically.
//!
//! A binary file is an 8-byte magic value, a little-endian `u32` format version, the Borsh encoding
//! of its content, and the SHA-256 of all the preceding bytes.

mod file_id;
mod temporary;

use std::fmt::Display;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::thread;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

pub use self::file_id::compute_file_id;

/// The length of the SHA-256 hash that ends a binary file.
pub const CHECKSUM_LENGTH: usize = 32;
const MAX_TOML_LENGTH: u64 = 64 << 20;

/// Who may read a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Mode 0644, or 0755 for a directory.
    Public,
    /// Mode 0600, or 0700 for a directory.
    OwnerOnly,
}

/// What to do if the destination exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IfExists {
    /// Return [`FileErrorKind::AlreadyExists`].
    Fail,
    /// Replace it atomically.
    Replace,
}

/// A failed file operation.
#[derive(Debug, thiserror::Error)]
#[error("{}: {kind}", path.display())]
pub struct FileError {
    /// The file that was read or written.
    pub path: PathBuf,
    /// The cause.
    pub kind: FileErrorKind,
}

/// The cause of a [`FileError`].
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum FileErrorKind {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the file already exists; move it or choose another path")]
    AlreadyExists,
    #[error("the file exceeds the limit of {max_length} bytes")]
    TooLarge { max_length: u64 },
    #[error("not a zkpot {expected} file")]
    WrongFormat { expected: &'static str },
    #[error("format version {actual} is not supported; this release reads version {supported}")]
    UnsupportedVersion { actual: u32, supported: u32 },
    #[error("mode {mode:04o} lets every user read or replace this secret; run `chmod o= FILE`")]
    WorldAccessible { mode: u32 },
    #[error("checksum mismatch: the file is truncated or corrupted")]
    ChecksumMismatch,
    #[error("{0}")]
    Encryption(String),
    #[error(transparent)]
    Toml(Box<toml::de::Error>),
}

/// A type that is stored as a binary file.
pub trait FileFormat: BorshSerialize + BorshDeserialize {
    /// The name of the format in error messages.
    const NAME: &'static str;
    /// The first bytes of the file.
    const MAGIC: [u8; 8];
    /// The newest format version. Every version from 1 up to it is read.
    const VERSION: u32 = 1;
    /// The largest file that is read, in bytes.
    const MAX_LENGTH: u64;
    /// The permissions of a written file.
    const ACCESS: Access = Access::Public;
    /// Whether a file that every user can read or write is refused.
    const REFUSES_WORLD_ACCESS: bool = false;

    /// Returns the format version in which this value is written.
    fn get_version(&self) -> u32 {
        Self::VERSION
    }

    /// Returns the bytes of the file.
    fn encode_file(&self) -> Vec<u8> {
        let mut bytes = borsh::to_vec(&(Self::MAGIC, self.get_version(), self))
            .expect("stored types have a total Borsh encoding");
        let checksum = Sha256::digest(&bytes);
        bytes.extend_from_slice(&checksum);
        bytes
    }

    /// Parses the `content` of a file whose `version` is below [`Self::VERSION`].
    fn decode_older_version(version: u32, _content: &[u8]) -> Result<Self, FileErrorKind> {
        Err(FileErrorKind::UnsupportedVersion { actual: version, supported: Self::VERSION })
    }

    /// Parses the bytes of a file.
    fn decode_file(bytes: &[u8]) -> Result<Self, FileErrorKind> {
        let (version, remainder) = bytes
            .strip_prefix(&Self::MAGIC)
            .and_then(<[u8]>::split_first_chunk)
            .ok_or(FileErrorKind::WrongFormat { expected: Self::NAME })?;
        let actual = u32::from_le_bytes(*version);
        if !(1..=Self::VERSION).contains(&actual) {
            return Err(FileErrorKind::UnsupportedVersion { actual, supported: Self::VERSION });
        }
        match remainder.split_last_chunk::<CHECKSUM_LENGTH>() {
            Some((content, checksum))
                if Sha256::digest(&bytes[..bytes.len() - CHECKSUM_LENGTH])[..] == checksum[..] =>
            {
                if actual < Self::VERSION {
                    return Self::decode_older_version(actual, content);
                }
                let value: Self = borsh::from_slice(content)?;
                let is_of_version = value.get_version() == actual;
                is_of_version
                    .then_some(value)
                    .ok_or(FileErrorKind::WrongFormat { expected: Self::NAME })
            }
            _ => Err(FileErrorKind::ChecksumMismatch),
        }
    }

    /// Reads and parses the file at `path`.
    fn read_file(path: &Path) -> Result<Self, FileError> {
        attach_path(path, || {
            let value = Self::decode_file(&read_bounded(path, Self::MAX_LENGTH)?)?;
            if Self::REFUSES_WORLD_ACCESS {
                check_no_world_access(path)?;
            }
            Ok(value)
        })
    }

    /// Writes the file with [`write_atomically`], unless it is too large to be read again.
    fn write_file(&self, path: &Path, if_exists: IfExists) -> Result<(), FileError> {
        let (bytes, max_length) = (self.encode_file(), Self::MAX_LENGTH);
        if bytes.len() as u64 > max_length {
            return attach_path(path, || Err(FileErrorKind::TooLarge { max_length }));
        }
        write_atomically(path, &bytes, Self::ACCESS, if_exists)
    }
}

/// Verifies the checksum of a binary file that is read in parts.
#[derive(Debug)]
pub struct ChecksumStream {
    hasher: Sha256,
    /// The bytes before the checksum that are still to come.
    content_length: u64,
    checksum: Vec<u8>,
    remaining_length: u64,
}

impl ChecksumStream {
    /// Starts to verify a file of `length` bytes.
    pub fn new(length: u64) -> Self {
        let content_length = length.saturating_sub(CHECKSUM_LENGTH as u64);
        Self { hasher: Sha256::new(), content_length, checksum: vec![], remaining_length: length }
    }

    /// Adds the next `bytes`. Fails if they end the file and its checksum does not match.
    pub fn add_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        let (content, checksum) =
            bytes.split_at(self.content_length.min(bytes.len() as u64) as usize);
        self.hasher.update(content);
        self.checksum.extend(checksum);
        self.content_length -= content.len() as u64;
        self.remaining_length = self.remaining_length.saturating_sub(bytes.len() as u64);
        if self.remaining_length == 0 && self.hasher.clone().finalize()[..] != self.checksum[..] {
            return Err(io::Error::other(FileErrorKind::ChecksumMismatch));
        }
        Ok(())
    }
}

/// The `version` key of a TOML file. Only the version that this release reads can be decoded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct FormatVersion;

const FORMAT_VERSION: u32 = 1;

impl TryFrom<u32> for FormatVersion {
    type Error = String;

    fn try_from(actual: u32) -> Result<Self, String> {
        (actual == FORMAT_VERSION).then_some(Self).ok_or_else(|| {
            format!("format version {actual} is not supported, expected {FORMAT_VERSION}")
        })
    }
}

impl From<FormatVersion> for u32 {
    fn from(_: FormatVersion) -> Self {
        FORMAT_VERSION
    }
}

/// Reads and parses a TOML file.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    attach_path(path, || {
        toml::from_slice(&read_bounded(path, MAX_TOML_LENGTH)?)
            .map_err(|error| FileErrorKind::Toml(Box::new(error)))
    })
}

/// Writes `bytes` to `path`. After a crash the file is either complete or as it was before, and
/// after a successful return it is durable.
pub fn write_atomically(
    path: &Path,
    bytes: &[u8],
    access: Access,
    if_exists: IfExists,
) -> Result<(), FileError> {
    write_atomically_with(path, |_| Ok(bytes), access, if_exists)
}

/// Like [`write_atomically`], for content that depends on the metadata of the new file.
pub fn write_atomically_with<B: AsRef<[u8]>>(
    path: &Path,
    create_content: impl Fn(&File) -> io::Result<B>,
    access: Access,
    if_exists: IfExists,
) -> Result<(), FileError> {
    attach_path(path, || {
        let directory = get_parent(path);
        let file = temporary::write_temporary_file(directory, create_content, access)?;
        let persisted = match if_exists {
            IfExists::Fail => file.persist_noclobber(path),
            IfExists::Replace => file.persist(path),
        };
        persisted.map_err(|failure| match failure.error.kind() {
            io::ErrorKind::AlreadyExists => FileErrorKind::AlreadyExists,
            _ => failure.error.into(),
        })?;
        Ok(File::open(directory)?.sync_all()?)
    })
}

/// Replaces `path` atomically for other processes, without waiting for the disk. A power loss can damage
/// the file until [`sync_paths`] has returned for it and its directory.
pub fn write_without_sync(path: &Path, bytes: &[u8], access: Access) -> Result<(), FileError> {
    attach_path(path, || {
        let directory = get_parent(path);
        let file =
            temporary::fill_temporary_file(directory, access, |mut file| file.write_all(bytes))?;
        Ok(file.persist(path).map_err(|failure| failure.error)?)
    })
}

/// Makes the files and directories at `paths` durable. The calls overlap, so the disk is awaited once.
pub fn sync_paths(paths: &[&Path]) -> Result<(), FileError> {
    let sync_path = |path| File::open(path)?.sync_all();
    let Some((&first, others)) = paths.split_first() else { return Ok(()) };
    thread::scope(|scope| {
        let spawn_thread =
            |path| thread::Builder::new().spawn_scoped(scope, move || sync_path(path));
        let threads = Vec::from_iter(others.iter().map(|&path| (path, spawn_thread(path))));
        sync_path(first).map_err(describe_io(first))?;
        threads.into_iter().try_for_each(|(path, thread)| {
            let result = match thread {
                Ok(thread) => thread.join().expect("`sync_path` does not panic"),
                Err(_) => sync_path(path),
            };
            result.map_err(describe_io(path))
        })
    })
}

fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Creates the directory `path` and its missing ancestors, durably.
pub fn create_directory(path: &Path, access: Access) -> io::Result<()> {
    let mode = match access {
        Access::Public => 0o755,
        Access::OwnerOnly => 0o700,
    };
    let absolute_path = std::path::absolute(path)?;
    let missing_count = absolute_path.ancestors().take_while(|path| !path.exists()).count();
    DirBuilder::new().recursive(true).mode(mode).create(path)?;
    let mut parents = absolute_path.ancestors().skip(1).take(missing_count);
    parents.try_for_each(|parent| File::open(parent)?.sync_all())
}

/// Waits for the exclusive lock that guards changes of `path` among threads and processes. Dropping
/// the result releases it.
pub fn lock_path(path: &Path) -> Result<File, FileError> {
    if let Some(directory) = path.parent().filter(|parent| !parent.as_os_str().is_empty()) {
        create_directory(directory, Access::OwnerOnly).map_err(describe_io(directory))?;
    }
    let path = path.with_extension("lock");
    let file = File::options().create(true).append(true).open(&path);
    file.and_then(|file| file.lock().map(|()| file)).map_err(describe_io(&path))
}

/// Returns the path of the state file for the chain or configuration `owner`. That is `path`, unless
/// its content `is_foreign`: another `genesis` in the configuration file must not replace it.
pub fn select_owned_path<T: FileFormat>(
    path: PathBuf,
    owner: impl Display,
    is_foreign: impl FnOnce(T) -> bool,
) -> PathBuf {
    let extension = path.extension().unwrap_or_default().display();
    let owned_path = path.with_extension(format!("{owner:.16}.{extension}"));
    if owned_path.exists() || T::read_file(&path).is_ok_and(is_foreign) { owned_path } else { path }
}

/// Fails if `path` exists, so that a command can refuse its output path before any long work.
pub fn check_absent(path: &Path) -> Result<(), FileError> {
    attach_path(path, || if fs::exists(path)? { Err(FileErrorKind::AlreadyExists) } else { Ok(()) })
}

/// Fails if `path` is a regular file that every user can read or write.
pub fn check_no_world_access(path: &Path) -> Result<(), FileErrorKind> {
    let metadata = fs::metadata(path)?;
    let mode = metadata.permissions().mode() & 0o7777;
    if metadata.is_file() && mode & 0o006 != 0 {
        return Err(FileErrorKind::WorldAccessible { mode });
    }
    Ok(())
}

/// Reads the file at `path`, unless it has more than `max_length` bytes.
pub fn read_bounded(path: &Path, max_length: u64) -> Result<Vec<u8>, FileErrorKind> {
    let file = File::open(path)?;
    let mut bytes = Vec::new();
    // Only a regular file's length is that of its content, so the read is bounded as well.
    let metadata = file.metadata()?;
    if metadata.is_file() && metadata.len() > max_length
        || file.take(max_length + 1).read_to_end(&mut bytes)? as u64 > max_length
    {
        return Err(FileErrorKind::TooLarge { max_length });
    }
    Ok(bytes)
}

/// Runs `operation`, and attaches `path` to its error.
pub fn attach_path<T>(
    path: &Path,
    operation: impl FnOnce() -> Result<T, FileErrorKind>,
) -> Result<T, FileError> {
    operation().map_err(|kind| FileError { path: path.to_owned(), kind })
}

/// Returns a function that attaches `path` to an I/O error.
pub fn describe_io(path: &Path) -> impl Fn(io::Error) -> FileError {
    move |error| FileError { path: path.to_owned(), kind: error.into() }
}

/// Returns the entries of the directory `path`, or none if it does not exist.
pub fn list_directory(path: &Path) -> Result<Vec<PathBuf>, FileError> {
    match fs::read_dir(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries
            .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect())
            .map_err(describe_io(path)),
    }
}
