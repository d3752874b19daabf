//! Moves one bank's files from the state directory itself into its subdirectory.
//!
//! Each step is one atomic rename, or a durable copy before a removal. So after a crash every file is in
//! at least one of the two directories, and the next run moves the rest. Other banks' files stay, because
//! those banks may still run an earlier release.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};

use zkpot_files::{
    Access, FileError, FileFormat, IfExists, describe_io, list_directory, write_atomically,
};
use zkpot_ledger::{BankId, Header, Transaction};

use crate::StoredReceipt;
use crate::files::{create_directory, get_directory, is_same_file, remove_file};

/// The directory of the models' copies, within a bank's directory.
pub const MODEL_DIRECTORY: &str = "models";
const TRANSACTION_DIRECTORIES: [&str; 2] = ["submissions", "registrations"];

/// Whose a stored transaction is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ownership {
    Own,
    /// It is of another bank or chain.
    Other,
    /// Its header is unreadable, or no known configuration has its sender. Every bank gets a copy.
    Unknown,
}

/// The files whose names start with one transaction's id.
struct FileGroup {
    /// Those with the header come last, so that the owner of the others is known until they have moved.
    paths: Vec<PathBuf>,
    ownership: Ownership,
}

pub(super) struct Migration<'a> {
    /// The state directory.
    pub source: &'a Path,
    /// The subdirectory of `bank_id`.
    pub target: &'a Path,
    /// The directory of the chain's transactions, relative to `source` and to `target`.
    pub chain_directory: &'a Path,
    pub bank_id: BankId,
}

impl Migration<'_> {
    /// Moves the transactions, and the models too unless the state directory is shared. Only their
    /// commitments tell the owners of shared models, so those are left to the bank.
    pub fn move_files(&self, classify: impl Fn(&Header) -> Ownership) -> Result<(), FileError> {
        let names = TRANSACTION_DIRECTORIES.map(|name| self.chain_directory.join(name));
        let mut groups = Vec::new();
        for name in names.iter().filter(|name| !self.is_linked(name)) {
            for directory in
                list_directory(&self.source.join(name))?.iter().filter(|path| path.is_dir())
            {
                groups.extend(list_groups(directory, &classify)?);
            }
        }
        if groups.iter().all(|group| group.ownership != Ownership::Other)
            && !self.has_other_user()?
        {
            for name in names.iter().map(PathBuf::as_path).chain([Path::new(MODEL_DIRECTORY)]) {
                self.move_directory(name)?;
            }
        }
        // These are left if the state directory is shared, or the subdirectory already had such a directory.
        let unmoved: Vec<_> = (names.iter().filter(|name| !self.is_linked(name)))
            .map(|name| self.source.join(name))
            .collect();
        groups
            .retain(|group| unmoved.iter().any(|directory| group.paths[0].starts_with(directory)));
        self.move_groups(&groups)
    }

    /// Returns whether `name` is the same directory in the source and the target.
    fn is_linked(&self, name: &Path) -> bool {
        is_same_file(&self.source.join(name), &self.target.join(name))
    }

    /// Returns whether another bank has a subdirectory or a model, or another chain has transactions.
    fn has_other_user(&self) -> Result<bool, FileError> {
        let get_name = |path: &PathBuf| path.file_name().unwrap_or_default().display().to_string();
        let own_suffix = format!("-bank-{}.zkm", self.bank_id);
        let is_other_model = |name: String| name.contains("-bank-") && !name.contains(&own_suffix);
        let mut chain_directories = list_directory(self.source)?;
        chain_directories.retain(|path| get_name(path).starts_with("chain-"));
        chain_directories.push(self.source.to_owned());
        chain_directories.retain(|path| *path != self.source.join(self.chain_directory));
        let has_transactions =
            |path: &PathBuf| TRANSACTION_DIRECTORIES.iter().any(|name| path.join(name).exists());
        Ok(list_directory(get_directory(self.target))?.iter().any(|path| path != self.target)
            || list_directory(&self.source.join(MODEL_DIRECTORY))?
                .iter()
                .map(get_name)
                .any(is_other_model)
            || chain_directories.iter().any(has_transactions))
    }

    /// Moves the whole directory `name`, unless the target has one, and leaves a symbolic link to it. The
    /// paths that programs have stored, and those that a lone bank types, then stay valid.
    fn move_directory(&self, name: &Path) -> Result<(), FileError> {
        let (source, target) = (self.source.join(name), self.target.join(name));
        for path in [&source, &target] {
            create_directory(get_directory(path), Access::OwnerOnly)?;
        }
        if source.exists() && !target.exists() {
            // A link or a mount point may lead to another file system, where the files must stay.
            if source.is_symlink() || fs::rename(&source, &target).is_err() {
                let link = source.canonicalize().and_then(|original| symlink(original, &target));
                link.map_err(describe_io(&source))?;
            }
            sync_directory(get_directory(&target))?;
        }
        if !source.exists() {
            create_directory(&target, Access::OwnerOnly)?;
            let parents = PathBuf::from_iter(get_directory(name).iter().map(|_| ".."));
            // Nothing here depends on the link, and some file systems have none.
            let _ = symlink(parents.join(strip_prefix(&target, self.source)), &source);
        }
        Ok(())
    }

    fn move_groups(&self, groups: &[FileGroup]) -> Result<(), FileError> {
        let mut target_directories = BTreeSet::new();
        for FileGroup { paths, ownership } in
            groups.iter().filter(|group| group.ownership != Ownership::Other)
        {
            let directory = self.target.join(strip_prefix(get_directory(&paths[0]), self.source));
            DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(&directory)
                .map_err(describe_io(&directory))?;
            for source in paths {
                let target = self.target.join(strip_prefix(source, self.source));
                if *ownership == Ownership::Unknown {
                    copy_file(source, &target)?;
                } else if fs::rename(source, &target).is_err() {
                    copy_file(source, &target)?;
                    remove_file(source)?;
                }
            }
            let ancestors = directory.ancestors().take_while(|path| path.starts_with(self.target));
            target_directories.extend(ancestors.map(Path::to_owned));
        }
        // On a journaling file system, only the first of these waits for the disk.
        target_directories.iter().try_for_each(|directory| sync_directory(directory))
    }
}

/// Returns the transactions in the `directory` of one round.
fn list_groups(
    directory: &Path,
    classify: impl Fn(&Header) -> Ownership,
) -> Result<Vec<FileGroup>, FileError> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for path in list_directory(directory)? {
        groups.entry(path.file_prefix().map(ToOwned::to_owned)).or_default().push(path);
    }
    let create_group = |paths: Vec<PathBuf>| {
        let mut files = Vec::from_iter(paths.into_iter().map(|path| (read_header(&path), path)));
        files.sort_by_key(|(header, _)| header.is_some());
        let header = files.last().and_then(|(header, _)| header.as_ref());
        let ownership = header.map_or(Ownership::Unknown, &classify);
        FileGroup { paths: files.into_iter().map(|(_, path)| path).collect(), ownership }
    };
    Ok(groups.into_values().map(create_group).collect())
}

/// Returns the header in the file of a transaction or a receipt.
fn read_header(path: &Path) -> Option<Header> {
    if let Ok(transaction) = Transaction::read_file(path) {
        return Some(transaction.signed_header.header);
    }
    Some(StoredReceipt::read_file(path).ok()?.0.get_header().clone())
}

/// Copies `source` durably, unless `target` exists, or another bank has moved `source` meanwhile.
fn copy_file(source: &Path, target: &Path) -> Result<(), FileError> {
    match fs::read(source) {
        Ok(_) if target.exists() => Ok(()),
        Ok(bytes) => write_atomically(target, &bytes, Access::Public, IfExists::Replace),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) => Err(describe_io(source)(error)),
    }
}

fn sync_directory(path: &Path) -> Result<(), FileError> {
    let result: io::Result<()> = File::open(path).and_then(|directory| directory.sync_all());
    result.map_err(describe_io(path))
}

fn strip_prefix<'a>(path: &'a Path, directory: &Path) -> &'a Path {
    path.strip_prefix(directory).expect("the path was built from the directory")
}
