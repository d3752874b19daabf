//! The options that concern encrypted key and model files.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use clap::Args;
use zkpot_bank::{BankError, read_model_file_with_keyring};
use zkpot_client::prepare_output_path;
use zkpot_files::{FileError, FileFormat, IfExists};
use zkpot_secrets::{Keyring, Passphrase};
use zkpot_train::ModelFile;

/// All files of a command share it, so that it asks for each passphrase once.
static KEYRING: OnceLock<Keyring> = OnceLock::new();

pub fn get_keyring() -> &'static Keyring {
    KEYRING.get_or_init(Keyring::default)
}

pub fn read_model_file(path: &Path) -> Result<ModelFile, BankError> {
    read_model_file_with_keyring(path, get_keyring())
}

#[derive(Args)]
pub struct PassphraseArgument {
    /// The file with the passphrase of key and model files, including new ones [default:
    /// $ZKPOT_PASSPHRASE_FILE, the systemd credential zkpot-passphrase, or a prompt].
    #[arg(long, global = true, value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
}

impl PassphraseArgument {
    pub fn initialize_keyring(self) {
        KEYRING.get_or_init(|| Keyring::new(self.passphrase_file, true));
    }
}

/// Creates a key or model file.
#[derive(Args)]
pub struct EncryptArgument {
    /// Encrypt the output with a passphrase. A passphrase file implies this.
    #[arg(long)]
    encrypt: bool,
    #[arg(skip)]
    passphrase: OnceLock<Option<Passphrase>>,
}

impl EncryptArgument {
    /// Refuses an existing file and obtains the passphrase, before any long work.
    pub fn prepare_output(&self, path: &Path) -> Result<Option<&Passphrase>, FileError> {
        prepare_output_path(path)?;
        if let Some(passphrase) = self.passphrase.get() {
            return Ok(passphrase.as_ref());
        }
        let is_encrypted = self.encrypt || get_keyring().has_passphrase_file();
        let passphrase =
            is_encrypted.then(|| get_keyring().obtain_new_passphrase(path)).transpose()?;
        Ok(self.passphrase.get_or_init(|| passphrase).as_ref())
    }

    pub fn write_file(&self, value: &impl FileFormat, path: &Path) -> Result<(), FileError> {
        match self.prepare_output(path)? {
            Some(passphrase) => passphrase.write_file(value, path, IfExists::Fail),
            None => value.write_file(path, IfExists::Fail),
        }
    }
}
