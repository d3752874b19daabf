//! Directories for state and output files.

use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use zkpot_files::{Access, FileError, check_absent};

use crate::config::get_directory;

/// Fails if `path` exists, and otherwise creates its missing parent directories. A command calls it
/// before any long work.
pub fn prepare_output_path(path: &Path) -> Result<(), FileError> {
    check_absent(path)?;
    let directory = get_directory(path);
    if directory.as_os_str().is_empty() {
        return Ok(());
    }
    create_directory(directory, Access::Public)
}

/// Creates the directory `path` and its missing ancestors, durably.
pub(crate) fn create_directory(path: &Path, access: Access) -> Result<(), FileError> {
    let mode = match access {
        Access::Public => 0o755,
        Access::OwnerOnly => 0o700,
    };
    let create = || {
        let absolute_path = std::path::absolute(path)?;
        let missing_count = absolute_path.ancestors().take_while(|path| !path.exists()).count();
        DirBuilder::new().recursive(true).mode(mode).create(path)?;
        let mut parents = absolute_path.ancestors().skip(1).take(missing_count);
        parents.try_for_each(|parent| File::open(parent)?.sync_all())
    };
    create().map_err(describe_io(path))
}

/// Returns a function that attaches `path` to an I/O error.
pub(crate) fn describe_io(path: &Path) -> impl Fn(io::Error) -> FileError {
    move |error| FileError { path: path.to_owned(), kind: error.into() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn creates_missing_parents_and_refuses_an_existing_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("a/b/file");
        prepare_output_path(&path).unwrap();
        std::fs::write(&path, "content").unwrap();
        let error = prepare_output_path(&path).unwrap_err();
        assert!(error.to_string().contains("already exists"), "{error}");
    }
}
