//! Writes a file of `packs/` so that it is either complete and durable, or absent.

use std::io;
use std::sync::Arc;

use super::directory::DiskDirectory;
use crate::disk::DiskFile;

/// Starts the name of a file that is being written.
pub(super) const TEMPORARY_PREFIX: &str = ".tmp-";
/// A writer synchronizes after this many bytes, because a commit may have to wait for them.
const MAX_UNSYNCHRONIZED_LENGTH: usize = 1 << 20;

/// A file under a temporary name, which is removed unless [`Self::finish`] succeeds.
pub(super) struct StagedFile {
    directory: Arc<dyn DiskDirectory>,
    temporary_name: Option<String>,
    /// `None` after a failure: a later `fsync` would succeed without storing the earlier bytes.
    file: Option<Arc<dyn DiskFile>>,
    unsynchronized_length: usize,
}

impl StagedFile {
    pub fn create(directory: &Arc<dyn DiskDirectory>) -> io::Result<Self> {
        let name = format!("{TEMPORARY_PREFIX}{:016x}", rand::random::<u64>());
        Ok(Self {
            file: Some(directory.create_file(&name)?),
            directory: Arc::clone(directory),
            temporary_name: Some(name),
            unsynchronized_length: 0,
        })
    }

    pub fn write_at(&mut self, mut offset: u64, bytes: &[u8]) -> io::Result<()> {
        let file = self.take_file()?;
        for chunk in bytes.chunks(MAX_UNSYNCHRONIZED_LENGTH) {
            file.write_at(offset, chunk)?;
            offset += chunk.len() as u64;
            self.unsynchronized_length += chunk.len();
            if self.unsynchronized_length >= MAX_UNSYNCHRONIZED_LENGTH {
                file.sync()?;
                self.unsynchronized_length = 0;
            }
        }
        self.file = Some(file);
        Ok(())
    }

    /// Makes the file durable as `name`, atomically replacing any file of that name.
    pub fn finish(mut self, name: &str) -> io::Result<()> {
        self.take_file()?.sync()?;
        let temporary_name = self.temporary_name.as_ref().expect("only `finish` takes the name");
        self.directory.rename_file(temporary_name, name)?;
        self.temporary_name = None;
        self.directory.sync()
    }

    fn take_file(&mut self) -> io::Result<Arc<dyn DiskFile>> {
        self.file.take().ok_or_else(|| io::Error::other("an earlier write to this file failed"))
    }
}

impl Drop for StagedFile {
    fn drop(&mut self) {
        // After a failure, the next start removes it.
        let _ = self.temporary_name.take().map(|name| self.directory.remove_file(&name));
    }
}
