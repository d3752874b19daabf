//! `zkpot encrypt` and `zkpot decrypt`: add, change or remove the passphrase of secret files.

use std::fmt;
use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use clap::Args;
use serde::Serialize;
use zeroize::Zeroizing;
use zkpot_client::prepare_output_path;
use zkpot_files::{Access, FileError, FileFormat, IfExists, attach_path, write_atomically};
use zkpot_ledger::SecretKey;
use zkpot_output::Output;
use zkpot_secrets::{Passphrase, SecretDirectory};
use zkpot_train::ModelFile;

use crate::arguments::get_keyring;

#[derive(Args)]
pub struct EncryptArguments {
    /// Key files, model files or a state directory's models/identity.age. Each is replaced atomically.
    #[arg(required = true, value_name = "FILE")]
    paths: Vec<PathBuf>,
    /// The file with the new passphrase [default: a prompt, or --passphrase-file if all files are plain].
    #[arg(long, value_name = "FILE")]
    new_passphrase_file: Option<PathBuf>,
}

impl EncryptArguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        let keyring = get_keyring();
        let passphrase =
            self.new_passphrase_file.as_deref().map(Passphrase::read_file).transpose()?;
        let mut plaintexts = Vec::new();
        for path in &self.paths {
            plaintexts.push(read_plaintext(path)?);
            let link_count = fs::metadata(path)?.nlink();
            ensure!(
                link_count == 1,
                "{}: the file has {link_count} hard links, and the others would keep the old content",
                path.display()
            );
        }
        let passphrase = match passphrase {
            Some(passphrase) => passphrase,
            None if keyring.has_passphrase() => Passphrase::prompt_new(&self.paths[0])?,
            None => keyring.obtain_new_passphrase(&self.paths[0])?,
        };
        for (path, plaintext) in self.paths.iter().zip(plaintexts) {
            replace_file(path, |path| passphrase.write_bytes(&plaintext, path, IfExists::Replace))?;
        }
        output.print_report(&Report { is_encrypted: true, files: self.paths })?;
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Args)]
pub struct DecryptArguments {
    /// The encrypted key or model file.
    #[arg(value_name = "FILE")]
    path: PathBuf,
    /// The plain file to create, with mode 0600 [default: replace FILE atomically].
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

impl DecryptArguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        self.output.as_deref().map(prepare_output_path).transpose()?;
        let plaintext = read_plaintext(&self.path)?;
        let write_file = |path: &Path, if_exists| {
            write_atomically(path, &plaintext, Access::OwnerOnly, if_exists)
        };
        match &self.output {
            Some(path) => write_file(path, IfExists::Fail)?,
            None => replace_file(&self.path, |path| write_file(path, IfExists::Replace))?,
        }
        let files = vec![self.output.unwrap_or(self.path)];
        output.print_report(&Report { is_encrypted: false, files })?;
        Ok(ExitCode::SUCCESS)
    }
}

/// Refuses a file that no command could read if it were encrypted.
fn read_plaintext(path: &Path) -> anyhow::Result<Zeroizing<Vec<u8>>> {
    let bytes = get_keyring().read_bytes(path, ModelFile::MAX_LENGTH)?;
    if bytes.starts_with(&SecretKey::MAGIC) {
        attach_path(path, || SecretKey::decode_file(&bytes))?;
    } else if bytes.starts_with(&ModelFile::MAGIC) {
        attach_path(path, || ModelFile::decode_file(&bytes))?;
    } else {
        let is_identity = bytes.starts_with(SecretDirectory::IDENTITY_PREFIX);
        ensure!(is_identity, "{}: not a zkpot key or model file", path.display());
    }
    Ok(bytes)
}

/// Replaces the target of `path`, and keeps the access of its owner and group.
fn replace_file(
    path: &Path,
    write_file: impl FnOnce(&Path) -> Result<(), FileError>,
) -> anyhow::Result<()> {
    let path = fs::canonicalize(path)?;
    let metadata = fs::metadata(&path)?;
    write_file(&path)?;
    chown(&path, Some(metadata.uid()), Some(metadata.gid()))
        .and_then(|()| fs::set_permissions(&path, Permissions::from_mode(metadata.mode() & 0o660)))
        .with_context(|| format!("{} is replaced, but its owner is not restored", path.display()))
}

#[derive(Serialize)]
struct Report {
    is_encrypted: bool,
    files: Vec<PathBuf>,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let paths: Vec<_> = self.files.iter().map(|path| path.to_string_lossy()).collect();
        let action = if self.is_encrypted { "Encrypted" } else { "Decrypted" };
        write!(formatter, "{action} {}", paths.join(", "))
    }
}
