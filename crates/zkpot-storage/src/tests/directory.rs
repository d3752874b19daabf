//! Which directories a validator accepts.

use std::fs;

use zkpot_ledger::{ConfigurationHash, PublicKey};

use crate::{DataDirectory, DirectoryIdentity, StorageError};

const IDENTITY: DirectoryIdentity =
    DirectoryIdentity { genesis_hash: ConfigurationHash([1; 32]), public_key: PublicKey([2; 32]) };

/// Initializes a directory for [`IDENTITY`], and opens it again as `identity`.
fn reopen_as(identity: DirectoryIdentity) -> Result<DataDirectory, StorageError> {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("missing/data");
    DataDirectory::open(&path, IDENTITY).unwrap();
    DataDirectory::open(&path, identity)
}

#[test]
fn reopens_its_own_directory() {
    assert!(reopen_as(IDENTITY).is_ok());
}

#[test]
fn refuses_the_directory_of_another_chain() {
    let result = reopen_as(DirectoryIdentity { genesis_hash: [3; 32].into(), ..IDENTITY });
    assert!(matches!(result, Err(StorageError::WrongGenesis { .. })), "{result:?}");
}

#[test]
fn refuses_the_directory_of_another_key() {
    let result = reopen_as(DirectoryIdentity { public_key: [3; 32].into(), ..IDENTITY });
    assert!(matches!(result, Err(StorageError::WrongKey { .. })), "{result:?}");
}

#[test]
fn refuses_a_directory_that_is_in_use() {
    let directory = tempfile::tempdir().unwrap();
    let _first = DataDirectory::open(directory.path(), IDENTITY).unwrap();
    let second = DataDirectory::open(directory.path(), IDENTITY);
    assert!(matches!(second, Err(StorageError::Locked)), "{second:?}");
}

#[test]
fn refuses_a_directory_with_other_files() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("notes.txt"), "text").unwrap();
    let result = DataDirectory::open(directory.path(), IDENTITY);
    assert!(matches!(result, Err(StorageError::ForeignDirectory)), "{result:?}");
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
}

#[test]
fn refuses_another_format_version() {
    let directory = tempfile::tempdir().unwrap();
    DataDirectory::open(directory.path(), IDENTITY).unwrap();
    let mut bytes = fs::read(directory.path().join("identity")).unwrap();
    bytes[8] = 99;
    fs::write(directory.path().join("identity"), bytes).unwrap();
    let error = DataDirectory::open(directory.path(), IDENTITY).unwrap_err();
    assert!(error.to_string().contains("format version 99 is not supported"), "{error}");
}

/// On NFS, only this lock reaches another host.
#[test]
fn refuses_a_directory_whose_identity_file_is_locked() {
    let directory = tempfile::tempdir().unwrap();
    DataDirectory::open(directory.path(), IDENTITY).unwrap();
    let file = fs::File::open(directory.path().join("identity")).unwrap();
    file.lock().unwrap();
    let result = DataDirectory::open(directory.path(), IDENTITY);
    assert!(matches!(result, Err(StorageError::Locked)), "{result:?}");
}

#[test]
fn names_a_symbolic_link_without_a_target() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("data");
    std::os::unix::fs::symlink("unmounted/data", &path).unwrap();
    let error = DataDirectory::open(&path, IDENTITY).unwrap_err();
    assert!(error.to_string().contains("data is not a directory"), "{error}");
}
