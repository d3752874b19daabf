//! The client's configuration file, `bank.toml`. Auditors, curators and operators use the same one.

use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use zkpot_files::{FileError, FileErrorKind, FormatVersion, read_toml};
use zkpot_secrets::KeyLocation;

use crate::ProxyUrl;
use crate::files::get_directory;

/// Where a participant keeps its files. In the file, paths are relative to the file's directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    /// The format version.
    #[serde(default)]
    pub version: FormatVersion,
    /// The trusted configuration: the genesis, or a checkpoint.
    pub genesis: PathBuf,
    /// A trusted descendant of `genesis`, whose validators supply the changes between the two.
    pub checkpoint: Option<PathBuf>,
    /// The participant's secret key. A loopback API can be read without one.
    pub key: Option<KeyLocation>,
    /// Holds sent transactions, receipts, downloaded benchmarks and configuration changes.
    #[serde(default = "get_default_state_directory")]
    pub state_directory: PathBuf,
    /// Local benchmark files, which then need no download.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub benchmarks: Vec<PathBuf>,
    /// The HTTP CONNECT proxy. Without it, `HTTPS_PROXY` and `NO_PROXY` apply.
    pub proxy: Option<ProxyUrl>,
    /// The domains, IP addresses and CIDR blocks that are reached without a proxy.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub no_proxy: Vec<String>,
    /// Ignored. Files of release 0.2 may state the rate of the uplink.
    pub uplink_mbit_s: Option<NonZeroU32>,
    /// Ignored. Files of release 0.1 may name a first-choice gateway.
    pub gateway: Option<String>,
}

impl ClientConfig {
    /// Returns the defaults for the given files.
    pub fn new(genesis: impl Into<PathBuf>, key: Option<PathBuf>) -> Self {
        Self {
            version: FormatVersion,
            genesis: genesis.into(),
            checkpoint: None,
            key: key.map(KeyLocation::from),
            state_directory: get_default_state_directory(),
            benchmarks: Vec::new(),
            proxy: None,
            no_proxy: Vec::new(),
            uplink_mbit_s: None,
            gateway: None,
        }
    }

    /// Reads the file at `path`, and resolves the paths in it.
    pub fn read_file(path: &Path) -> Result<Self, FileError> {
        let mut config: Self = read_toml(path).map_err(remove_credentials)?;
        let directory = get_directory(path);
        let Self { genesis, checkpoint, key, state_directory, benchmarks, .. } = &mut config;
        key.iter_mut().for_each(|key| key.resolve_paths(directory));
        for path in [genesis, state_directory].into_iter().chain(checkpoint).chain(benchmarks) {
            *path = directory.join(&*path);
        }
        Ok(config)
    }
}

/// Removes the line that a TOML error quotes, if it may hold credentials.
fn remove_credentials(mut error: FileError) -> FileError {
    if let FileErrorKind::Toml(cause) = &mut error.kind
        && ["@", "proxy", "pin-value"].iter().any(|marker| cause.to_string().contains(marker))
    {
        cause.set_input(None);
    }
    error
}

fn get_default_state_directory() -> PathBuf {
    "state".into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_text(text: &str) -> (tempfile::TempDir, Result<ClientConfig, FileError>) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("bank.toml");
        std::fs::write(&path, text).unwrap();
        (directory, ClientConfig::read_file(&path))
    }

    #[test]
    fn resolves_paths_against_the_directory_of_the_file() {
        let written = ClientConfig::new("/etc/genesis.bin", Some("bank.key".into()));
        let (directory, config) = read_text(&toml::to_string(&written).unwrap());
        let config = config.unwrap();
        assert_eq!(config.genesis, Path::new("/etc/genesis.bin"));
        assert_eq!(config.key, Some(directory.path().join("bank.key").into()));
        assert_eq!(config.state_directory, directory.path().join("state"));
    }

    #[test]
    fn rejects_unknown_key() {
        let error = read_text("genesis = 'g'\ngatewy = 'a'").1.unwrap_err();
        assert!(error.to_string().contains("unknown field `gatewy`"), "{error}");
    }

    #[test]
    fn an_error_quotes_no_credentials() {
        for line in ["proxy = 'ftp://user:secret@host'", "prox = 'http://user:secret@host'"] {
            let message = read_text(&format!("genesis = 'g'\n{line}")).1.unwrap_err().to_string();
            assert!(message.contains("prox") && !message.contains("secret"), "{message}");
        }
    }

    #[test]
    fn rejects_other_version() {
        let error = read_text("version = 2\ngenesis = 'g'").1.unwrap_err();
        assert!(error.to_string().contains("version 2 is not supported"), "{error}");
    }
}
