//! Moves a hosted bank's old receipts into tar files.
//!
//! Each round otherwise leaves a directory and a file for each bank. A processor would run out of inodes
//! within weeks, and each listing of a bank's rounds would take longer than the last.

use std::fs;
use std::path::{Path, PathBuf};

use zkpot_files::{
    Access, FileError, FileErrorKind, IfExists, create_directory, describe_io, list_directory,
    lock_path, write_atomically,
};
use zkpot_ledger::Round;

/// The directory of the archives, beside that of the submissions.
const ARCHIVE_DIRECTORY: &str = "receipts";

/// Archives the rounds up to `last_round` in `submission_directory` that have only receipts left, once there
/// are `min_round_count` of them. The archive is durable before any file is removed.
pub(crate) fn archive_receipts(
    submission_directory: &Path,
    last_round: Round,
    min_round_count: usize,
) -> Result<(), FileError> {
    if list_rounds(submission_directory, last_round)?.len() < min_round_count {
        return Ok(());
    }
    let archive_directory = submission_directory.with_file_name(ARCHIVE_DIRECTORY);
    let _lock = lock_path(&archive_directory)?;
    let mut rounds = Vec::new();
    for (round, directory) in list_rounds(submission_directory, last_round)? {
        let paths = list_directory(&directory)?;
        if paths.iter().all(|path| path.extension().is_some_and(|name| name == "receipt")) {
            rounds.push((round, directory, paths));
        }
    }
    if rounds.len() < min_round_count {
        return Ok(());
    }
    let mut archive = tar::Builder::new(Vec::new());
    for path in rounds.iter().flat_map(|(.., paths)| paths) {
        let name = path.strip_prefix(submission_directory).expect("it was listed there");
        archive.append_path_with_name(path, name).map_err(describe_io(path))?;
    }
    let path =
        archive_directory.join(format!("{}-{}.tar", rounds[0].0, rounds[rounds.len() - 1].0));
    let bytes = archive.into_inner().map_err(describe_io(&path))?;
    create_directory(&archive_directory, Access::OwnerOnly).map_err(describe_io(&path))?;
    match write_atomically(&path, &bytes, Access::Public, IfExists::Fail) {
        // A run was killed during the removal. The next round's archive has another name.
        Err(FileError { kind: FileErrorKind::AlreadyExists, .. }) => return Ok(()),
        result => result?,
    }
    for (_, directory, paths) in rounds {
        paths.iter().try_for_each(|path| fs::remove_file(path).map_err(describe_io(path)))?;
        fs::remove_dir(&directory).map_err(describe_io(&directory))?;
    }
    Ok(())
}

/// Returns the rounds up to `last_round` with their directories, in ascending order.
fn list_rounds(directory: &Path, last_round: Round) -> Result<Vec<(Round, PathBuf)>, FileError> {
    let parse_round = |path: PathBuf| Some((path.file_name()?.to_str()?.parse().ok()?, path));
    let mut rounds = Vec::from_iter(list_directory(directory)?.into_iter().filter_map(parse_round));
    rounds.retain(|(round, _)| *round <= last_round);
    rounds.sort_unstable();
    Ok(rounds)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_archive_restores_the_removed_receipts_and_leaves_unsettled_rounds() {
        let directory = tempfile::tempdir().unwrap();
        let submissions = directory.path().join("submissions");
        let write_file = |name: &str| {
            fs::create_dir_all(submissions.join(name).parent().unwrap()).unwrap();
            fs::write(submissions.join(name), name).unwrap();
        };
        let archived = ["8/a.receipt", "8/b.receipt", "10/c.receipt"];
        archived.into_iter().for_each(write_file);
        ["9/d.transaction", "9/d.1.unanswered", "11/e.receipt"].into_iter().for_each(write_file);
        let list_remaining =
            || Vec::from_iter(list_rounds(&submissions, 99).unwrap().iter().map(|r| r.0));
        archive_receipts(&submissions, 10, 3).unwrap();
        assert_eq!(list_remaining(), [8, 9, 10, 11]);
        archive_receipts(&submissions, 10, 2).unwrap();
        assert_eq!(list_remaining(), [9, 11]);

        // This is the state after a kill during the removal.
        [archived[0], archived[2]].into_iter().for_each(write_file);
        archive_receipts(&submissions, 10, 2).unwrap();
        let file = fs::File::open(directory.path().join("receipts/8-10.tar")).unwrap();
        tar::Archive::new(file).unpack(directory.path().join("restored")).unwrap();
        for name in archived {
            assert_eq!(
                fs::read_to_string(directory.path().join("restored").join(name)).unwrap(),
                name
            );
        }
    }
}
