//! The file operations that durability rests on, behind a trait so that tests can fail each one.

use std::fmt::Debug;
use std::fs::{self, File, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;

const DESCRIPTOR_RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// A byte array on a disk. A change is durable only after [`DiskFile::sync`].
pub trait DiskFile: Debug + Send + Sync {
    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;
    /// Fills `buffer` with the bytes from `offset` on.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes all of `bytes` at `offset`.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Truncates the file to `length` bytes, or extends it with zeros.
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// Makes all earlier changes durable.
    fn sync(&self) -> io::Result<()>;
    /// Durably frees the space of the first `length` bytes, which are never read again.
    fn discard_prefix(&self, length: u64) -> io::Result<()>;
}

impl DiskFile for File {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    /// Frees nothing on a file system without sparse files.
    fn discard_prefix(&self, length: u64) -> io::Result<()> {
        match fallocate(self, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, length) {
            Err(Errno::OPNOTSUPP | Errno::NOSYS) => Ok(()),
            result => result.map_err(io::Error::from).and_then(|()| self.sync_data()),
        }
    }
}

/// Opens `path` for reading and writing, and creates it durably if it does not exist.
pub(super) fn open_file(path: &Path) -> io::Result<File> {
    let file = OpenOptions::new().read(true).write(true).create(true).truncate(false).open(path)?;
    sync_parent(path)?;
    Ok(file)
}

/// Makes the creation or removal of `path` durable.
fn sync_parent(path: &Path) -> io::Result<()> {
    let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
    File::open(parent.unwrap_or(Path::new(".")))?.sync_all()
}

/// Repeats `operation` while it fails for lack of a file descriptor. Only opening a file has that
/// error, so no failed write or `fsync` is repeated.
fn wait_for_descriptor<T>(operation: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let mut has_warned = false;
    loop {
        match operation() {
            Err(error) if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE)) => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(%error, "waiting for a file descriptor for a segment of the log");
                }
                std::thread::sleep(DESCRIPTOR_RETRY_INTERVAL);
            }
            result => return result,
        }
    }
}

/// One append-only byte array that is stored as a directory of files of `segment_length` bytes.
/// Only the last segment is shorter, is kept open and can have unsynchronized writes. Offsets do not
/// change when the first segments are discarded.
#[derive(Debug)]
pub(super) struct SegmentedFile {
    directory: PathBuf,
    segment_length: u64,
    last_segment: RwLock<(u64, Arc<File>)>,
}

impl SegmentedFile {
    pub fn open(directory: PathBuf, segment_length: u64) -> io::Result<Self> {
        let last_index = list_segments(&directory)?.into_iter().max().unwrap_or(0);
        let file = Arc::new(open_file(&get_segment_path(&directory, last_index))?);
        Ok(Self { directory, segment_length, last_segment: RwLock::new((last_index, file)) })
    }

    fn get_last_segment(&self) -> (u64, Arc<File>) {
        self.last_segment.read().clone()
    }

    /// Creates the segment and `directory` if they do not exist, but not a deleted data directory.
    fn open_segment(&self, index: u64) -> io::Result<File> {
        if !self.directory.try_exists()? {
            fs::DirBuilder::new().mode(0o700).create(&self.directory)?;
            wait_for_descriptor(|| sync_parent(&self.directory))?;
        }
        wait_for_descriptor(|| open_file(&get_segment_path(&self.directory, index)))
    }

    fn open_as_last_segment(&self, index: u64) -> io::Result<Arc<File>> {
        let file = Arc::new(self.open_segment(index)?);
        *self.last_segment.write() = (index, Arc::clone(&file));
        Ok(file)
    }

    /// Splits a byte range into a segment index, an offset in it and a range of the buffer.
    fn split_range(
        &self,
        offset: u64,
        length: usize,
    ) -> impl Iterator<Item = (u64, u64, Range<usize>)> {
        let mut start = 0;
        std::iter::from_fn(move || {
            let position = offset + start as u64;
            let segment_offset = position % self.segment_length;
            let range = start..length.min(start + (self.segment_length - segment_offset) as usize);
            start = range.end;
            (!range.is_empty()).then_some((position / self.segment_length, segment_offset, range))
        })
    }
}

fn list_segments(directory: &Path) -> io::Result<Vec<u64>> {
    let mut indexes = Vec::new();
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        indexes
            .extend(name.to_str().and_then(|name| name.strip_suffix(".log")?.parse::<u64>().ok()));
    }
    Ok(indexes)
}

fn get_segment_path(directory: &Path, index: u64) -> PathBuf {
    directory.join(format!("{index:06}.log"))
}

impl DiskFile for SegmentedFile {
    fn get_length(&self) -> io::Result<u64> {
        let (index, file) = self.get_last_segment();
        // A deleted file stays writable, but the next start finds nothing of it.
        let metadata = file.metadata()?;
        Ok(index * self.segment_length + if metadata.nlink() == 0 { 0 } else { metadata.len() })
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (last_index, last_file) = self.get_last_segment();
        self.split_range(offset, buffer.len()).try_for_each(|(index, offset, range)| {
            if index == last_index {
                return last_file.read_exact_at(&mut buffer[range], offset);
            }
            let file = File::open(get_segment_path(&self.directory, index))?;
            file.read_exact_at(&mut buffer[range], offset)
        })
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.split_range(offset, bytes.len()).try_for_each(|(index, offset, range)| {
            let (last_index, last_file) = self.get_last_segment();
            if index < last_index {
                let file = self.open_segment(index)?;
                return file.write_all_at(&bytes[range], offset).and_then(|()| file.sync());
            }
            if index > last_index {
                last_file.sync()?;
                return self.open_as_last_segment(index)?.write_all_at(&bytes[range], offset);
            }
            last_file.write_all_at(&bytes[range], offset)
        })
    }

    /// Also replaces a last segment that was deleted.
    fn set_length(&self, length: u64) -> io::Result<()> {
        let new_last_index = length / self.segment_length;
        for index in (new_last_index + 1..=self.get_last_segment().0).rev() {
            match fs::remove_file(get_segment_path(&self.directory, index)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?,
            }
        }
        self.open_as_last_segment(new_last_index)?.set_len(length % self.segment_length)
    }

    fn sync(&self) -> io::Result<()> {
        self.get_last_segment().1.sync()
    }

    /// Unlinks the segments before `length`, and punches a hole in the one that contains it.
    fn discard_prefix(&self, length: u64) -> io::Result<()> {
        let (first_index, offset) = (length / self.segment_length, length % self.segment_length);
        let old_indexes = list_segments(&self.directory)?.into_iter();
        for index in old_indexes.filter(|index| *index < first_index.min(self.get_last_segment().0))
        {
            let path = get_segment_path(&self.directory, index);
            fs::remove_file(&path)?;
            sync_parent(&path)?;
        }
        match File::options().write(true).open(get_segment_path(&self.directory, first_index)) {
            Ok(file) if offset > 0 => file.discard_prefix(offset),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_all(file: &SegmentedFile) -> Vec<u8> {
        let mut bytes = vec![0; file.get_length().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        bytes
    }

    #[test]
    fn appends_truncates_and_reopens_at_every_segment_boundary() {
        let bytes: Vec<u8> = (1..=25).collect();
        for length in 0..=bytes.len() {
            let directory = tempfile::tempdir().unwrap();
            let open = || SegmentedFile::open(directory.path().to_owned(), 8).unwrap();
            open().write_at(0, &bytes).unwrap();
            open().set_length(length as u64).unwrap();
            assert_eq!(read_all(&open()), bytes[..length]);
            open().write_at(length as u64, &bytes[length..]).unwrap();
            open().write_at(3, &bytes[3..]).unwrap();
            assert_eq!(read_all(&open()), bytes);
        }
    }

    #[test]
    fn restores_its_length_after_the_deletion_of_its_directory() {
        let parent = tempfile::tempdir().unwrap();
        let directory = parent.path().join("log");
        fs::create_dir(&directory).unwrap();
        let file = SegmentedFile::open(directory.clone(), 8).unwrap();
        file.write_at(0, &[1; 10]).unwrap();
        fs::remove_dir_all(&directory).unwrap();
        file.set_length(2).unwrap();
        file.write_at(2, &[3]).unwrap();
        assert_eq!(read_all(&SegmentedFile::open(directory, 8).unwrap()), [0, 0, 3]);
    }

    #[test]
    fn discards_every_prefix_and_keeps_the_later_bytes_at_their_offsets() {
        let bytes: Vec<u8> = (1..=24).collect();
        for length in 0..=bytes.len() {
            let directory = tempfile::tempdir().unwrap();
            let open = || SegmentedFile::open(directory.path().to_owned(), 8).unwrap();
            open().write_at(0, &bytes).unwrap();
            open().discard_prefix(length as u64).unwrap();
            let mut actual = vec![0; bytes.len() - length];
            open().read_at(length as u64, &mut actual).unwrap();
            assert_eq!((&actual[..], open().get_length().unwrap()), (&bytes[length..], 24));
            assert_eq!(list_segments(directory.path()).unwrap().len(), (3 - length / 8).max(1));
        }
    }
}
