//! Finds, moves and copies inputs: regular files, Parquet directories, and symbolic links to either.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use zkpot_files::{
    Access, FileError, FileErrorKind, attach_path, create_directory, list_directory,
};

/// Ends the prefix of a file from `approved/`, so that the approval survives a kill.
pub(crate) const APPROVED_MARK: &str = ".approved";
/// The length of the Unix time in milliseconds that begins a prefix.
const TIME_DIGIT_COUNT: usize = 13;
/// A file that was modified more recently may still be being written.
pub(crate) const MIN_FILE_AGE: Duration = Duration::from_secs(2);
const TEMPORARY_SUFFIXES: [&str; 4] = [".tmp", ".part", ".partial", ".filepart"];

/// Returns the complete input with the first name that is none of `reserved_names`, and that was last
/// modified at least `min_age` ago.
pub(crate) fn find_first_file(
    directory: &Path,
    reserved_names: &[&str],
    min_age: Duration,
) -> Result<Option<PathBuf>, FileError> {
    let is_complete = |entry: &fs::DirEntry| {
        let (name, path) = (entry.file_name().to_string_lossy().into_owned(), entry.path());
        if name.starts_with('.') || is_temporary(&name) {
            return false;
        }
        if path.is_dir() {
            return !reserved_names.contains(&&*name) && is_complete_parquet(&path, &name, min_age);
        }
        // A dangling link is taken too, so that its refusal is reported.
        (path.is_file() || path.is_symlink() && !path.exists()) && is_settled(&path, min_age)
    };
    let entries = attach_path(directory, || Ok(fs::read_dir(directory)?))?;
    Ok(entries.flatten().filter(is_complete).map(|entry| entry.path()).min())
}

fn is_temporary(name: &str) -> bool {
    name == "_temporary" || TEMPORARY_SUFFIXES.iter().any(|suffix| name.ends_with(suffix))
}

/// Returns whether `path` was last modified at least `min_age` ago.
fn is_settled(path: &Path, min_age: Duration) -> bool {
    fs::metadata(path).or_else(|_| fs::symlink_metadata(path)).is_ok_and(|metadata| {
        let age = metadata.modified().ok().and_then(|time| time.elapsed().ok());
        age.is_none_or(|age| age >= min_age)
    })
}

/// Other directories may be the operator's own, such as one in which files are staged.
fn is_complete_parquet(path: &Path, name: &str, min_age: Duration) -> bool {
    let Ok(names) = list_names(path) else { return name.ends_with(".parquet") };
    let is_part = |name: &String| name.starts_with("part") && name.ends_with(".parquet");
    let is_parquet = name.ends_with(".parquet")
        || names.iter().any(|name| name == "_SUCCESS")
        || names.iter().all(is_part);
    is_parquet
        && !names.is_empty()
        && is_settled(path, min_age)
        && names.iter().all(|name| !is_temporary(name) && is_settled(&path.join(name), min_age))
}

/// Like [`move_file`], but a relative symbolic link keeps its target.
pub(crate) fn move_new_input(source: &Path, destination: &Path) -> Result<(), FileError> {
    if source.is_symlink() {
        let temporary_path = destination.with_file_name(".link");
        remove_input(&temporary_path)?;
        attach_path(source, || {
            let target = std::path::absolute(source.with_file_name(fs::read_link(source)?))?;
            Ok(symlink(target, &temporary_path)?)
        })?;
        move_file(&temporary_path, source)?;
    }
    match move_file(source, destination) {
        Err(FileError { kind: FileErrorKind::Io(error), .. })
            if error.kind() == io::ErrorKind::PermissionDenied && source.is_dir() =>
        {
            hide_and_link_directory(source, destination)
        }
        result => result,
    }
}

/// A directory needs write permission to move to another parent, but not to be renamed. After a kill
/// between the two steps, the dangling link is refused, and `source` is taken again.
fn hide_and_link_directory(source: &Path, destination: &Path) -> Result<(), FileError> {
    let file_name = destination.file_name().unwrap_or_default().to_string_lossy();
    let hidden_path = source.with_file_name(format!(".{file_name}"));
    attach_path(destination, || {
        symlink(std::path::absolute(&hidden_path)?, destination)?;
        Ok(File::open(destination.with_file_name(""))?.sync_all()?)
    })?;
    move_file(source, &hidden_path).or_else(|error| {
        if source.exists() {
            remove_input(destination)?;
        }
        Err(error)
    })
}

/// The move is durable, so a power loss cannot return a withdrawn or refused file to the intake.
pub(crate) fn move_file(source: &Path, destination: &Path) -> Result<(), FileError> {
    attach_path(source, || Ok(fs::rename(source, destination)?))?;
    [destination, source]
        .into_iter()
        .filter_map(Path::parent)
        .try_for_each(|directory| attach_path(directory, || Ok(File::open(directory)?.sync_all()?)))
}

/// Creates `destination` durably. The copy has an old modification time, because it is complete.
pub(crate) fn copy_file(source: &Path, destination: &Path) -> Result<(), FileError> {
    let temporary_path = destination.with_file_name(".copy");
    remove_input(&temporary_path)?;
    write_copy(source, &temporary_path)?;
    move_file(&temporary_path, destination)
}

fn write_copy(source: &Path, destination: &Path) -> Result<(), FileError> {
    let copy = if source.is_dir() {
        create_private_directory(destination)?;
        for path in list_directory(source)?.into_iter().filter(|path| path.is_file()) {
            write_copy(&path, &destination.join(path.file_name().unwrap_or_default()))?;
        }
        attach_path(destination, || Ok(File::open(destination)?))?
    } else {
        let mut original = attach_path(source, || Ok(File::open(source)?))?;
        attach_path(destination, || {
            let mut copy =
                File::options().write(true).create_new(true).mode(0o600).open(destination)?;
            io::copy(&mut original, &mut copy)?;
            Ok(copy)
        })?
    };
    attach_path(destination, || {
        copy.set_modified(SystemTime::now() - MIN_FILE_AGE)?;
        Ok(copy.sync_all()?)
    })
}

/// Removes `path` if it exists, without following a symbolic link.
pub(crate) fn remove_input(path: &Path) -> Result<(), FileError> {
    attach_path(path, || match fs::symlink_metadata(path) {
        Ok(metadata) if metadata.is_dir() => Ok(fs::remove_dir_all(path)?),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        _ => Ok(fs::remove_file(path)?),
    })
}

pub(crate) fn create_private_directory(path: &Path) -> Result<(), FileError> {
    attach_path(path, || Ok(create_directory(path, Access::OwnerOnly)?))
}

/// Returns the sorted names in `directory`, without the hidden ones of interrupted writes.
pub(crate) fn list_names(directory: &Path) -> Result<Vec<String>, FileError> {
    attach_path(directory, || {
        let names = fs::read_dir(directory)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.retain(|name| !name.starts_with('.'));
        names.sort();
        Ok(names)
    })
}

/// Returns `file_name`, and the name that the file had before each of its intakes.
pub(crate) fn iterate_earlier_names(file_name: &str) -> impl Iterator<Item = &str> {
    std::iter::successors(Some(file_name), |name| {
        let (prefix, suffix) = name.split_once('-')?;
        let time_ms = prefix.strip_suffix(APPROVED_MARK).unwrap_or(prefix);
        let is_time = time_ms.len() == TIME_DIGIT_COUNT && time_ms.parse::<u64>().is_ok();
        (is_time && !suffix.is_empty()).then_some(suffix)
    })
}
