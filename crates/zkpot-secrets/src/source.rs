//! Where a passphrase or a PIN comes from: a file, a systemd credential or the terminal.

use std::path::{Path, PathBuf};
use std::{env, io};

use age::secrecy::SecretString;
use zeroize::Zeroizing;
use zkpot_files::{FileError, FileErrorKind, attach_path, check_no_world_access, read_bounded};

const MAX_SECRET_LENGTH: u64 = 4096;

/// Returns the path of the systemd credential `name`, if the unit has it.
pub(crate) fn find_credential(name: &str) -> Option<PathBuf> {
    Some(Path::new(&env::var_os("CREDENTIALS_DIRECTORY")?).join(name)).filter(|path| path.exists())
}

/// Returns the only line of a file, without its line ending.
pub(crate) fn read_secret_file(path: &Path) -> Result<SecretString, FileError> {
    attach_path(path, || {
        let bytes = Zeroizing::new(read_bounded(path, MAX_SECRET_LENGTH)?);
        check_no_world_access(path)?;
        let text = str::from_utf8(&bytes).map_err(io::Error::other)?;
        let line = text.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']);
        if line.contains('\n') {
            return Err(FileErrorKind::Encryption("expected one line, found several".into()));
        }
        Ok(line.into())
    })
}

/// Asks on the controlling terminal without echo. Returns `None` if there is no terminal.
pub(crate) fn prompt_secret(text: &str) -> Option<SecretString> {
    rpassword::prompt_password(format_args!("{text}: ")).ok().map(SecretString::from)
}
