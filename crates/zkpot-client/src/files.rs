//! Directories for state and output files.

use std::path::Path;
use std::{fs, io};

use zkpot_files::{Access, FileError, check_absent, describe_io};

/// Returns the directory of the file at `path`, which is empty for a bare file name.
pub fn get_directory(path: &Path) -> &Path {
    path.parent().unwrap_or(Path::new(""))
}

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

/// Calls [`zkpot_files::create_directory`], and attaches `path` to its error.
pub(crate) fn create_directory(path: &Path, access: Access) -> Result<(), FileError> {
    zkpot_files::create_directory(path, access).map_err(describe_io(path))
}

/// Removes a file, unless a concurrent process has.
pub fn remove_file(path: &Path) -> Result<(), FileError> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.map_err(describe_io(path)),
    }
}

/// Returns whether two paths lead to the same existing file or directory.
pub fn is_same_file(first: &Path, second: &Path) -> bool {
    first.canonicalize().is_ok_and(|path| second.canonicalize().is_ok_and(|other| other == path))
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
