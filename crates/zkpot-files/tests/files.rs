//! The file container and atomic writes.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_files::{Access, FileErrorKind, FileFormat, IfExists, check_absent};

#[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct Secret(Vec<u8>);

impl FileFormat for Secret {
    const NAME: &'static str = "secret";
    const MAGIC: [u8; 8] = *b"TESTFILE";
    const MAX_LENGTH: u64 = 100;
    const ACCESS: Access = Access::OwnerOnly;
}

#[test]
fn writes_a_private_file_and_replaces_it_only_on_request() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("secret");
    check_absent(&path).unwrap();
    Secret(vec![1]).write_file(&path, IfExists::Fail).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);

    assert!(check_absent(&path).is_err());
    let error = Secret(vec![2]).write_file(&path, IfExists::Fail).unwrap_err();
    assert!(matches!(error.kind, FileErrorKind::AlreadyExists));
    assert_eq!(Secret::read_file(&path).unwrap(), Secret(vec![1]));

    Secret(vec![3]).write_file(&path, IfExists::Replace).unwrap();
    assert_eq!(Secret::read_file(&path).unwrap(), Secret(vec![3]));
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
}

#[test]
fn names_the_damaged_part_of_a_file() {
    let bytes = Secret(vec![1, 2, 3]).encode_file();
    for index in 0..bytes.len() {
        assert!(Secret::decode_file(&bytes[..index]).is_err());
        let mut edited = bytes.clone();
        edited[index] ^= 1;
        match (index, Secret::decode_file(&edited).unwrap_err()) {
            (..8, FileErrorKind::WrongFormat { .. })
            | (8..12, FileErrorKind::UnsupportedVersion { .. })
            | (12.., FileErrorKind::ChecksumMismatch) => {}
            (_, error) => panic!("byte {index}: {error}"),
        }
    }
}

#[test]
fn refuses_a_file_over_the_limit() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("secret");
    fs::write(&path, [0; 101]).unwrap();
    for path in [path.as_path(), "/dev/zero".as_ref()] {
        let error = Secret::read_file(path).unwrap_err();
        assert!(matches!(error.kind, FileErrorKind::TooLarge { max_length: 100 }));
    }
}

#[test]
fn names_a_directory_as_the_cause() {
    let directory = tempfile::tempdir().unwrap();
    let message = Secret::read_file(directory.path()).unwrap_err().to_string();
    assert!(message.contains("Is a directory"), "{message}");
}
