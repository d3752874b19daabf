//! The directory operations that durability rests on, behind a trait so that tests can fail each one.

use std::fmt::Debug;
use std::fs::{self, File, OpenOptions};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use crate::disk::DiskFile;

/// Named files. A change of the names is durable only after [`DiskDirectory::sync`].
pub trait DiskDirectory: Debug + Send + Sync {
    fn list_names(&self) -> io::Result<Vec<String>>;
    /// Opens a file for reading.
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// Creates a file that does not exist.
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// Atomically replaces any file `new_name`.
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;
    fn remove_file(&self, name: &str) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
}

impl DiskDirectory for PathBuf {
    fn list_names(&self) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(self)?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(File::open(self.join(name))?))
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        // The directory may have been deleted, and its files are then being repaired.
        zkpot_files::create_directory(self, zkpot_files::Access::OwnerOnly)?;
        Ok(Arc::new(OpenOptions::new().write(true).create_new(true).open(self.join(name))?))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(self.join(old_name), self.join(new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        File::open(self)?.sync_all()
    }
}
