//! `validator.toml`: the settings that are one operator's own.

use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zkpot_consensus::Parameters;
use zkpot_files::{FileError, FormatVersion, read_toml};
use zkpot_ledger::PublicKey;

use crate::process::threads::CorePinning;
use crate::verification::WorkerSettings;
use crate::{NodeError, TrustedProxies};

/// More threads would outrun the single consensus and storage threads. See `journal/batched-admission.md`.
const MAX_DEFAULT_THREAD_COUNT: usize = 16;
/// A verifier then has a tenth of the weight of a thread that receives requests.
const DEFAULT_VERIFIER_NICENESS: u8 = 10;
const DEFAULT_UPLINK_MBIT_S: NonZeroU32 = NonZeroU32::new(1_000).unwrap();
const DEFAULT_SCRUB_INTERVAL_SECONDS: u32 = 24 * 60 * 60;
const DEFAULT_LOG_RETENTION_SECONDS: u32 = 7 * 24 * 60 * 60;

/// The content of `validator.toml`. Relative paths start at the directory of that file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorConfig {
    /// The format version.
    #[serde(default)]
    pub version: FormatVersion,
    /// The genesis file.
    pub genesis: PathBuf,
    /// The file with the validator's secret key.
    pub secret_key: PathBuf,
    /// The directory of the database. It is created if it does not exist.
    pub data_directory: PathBuf,
    /// The address that other validators connect to.
    pub peer_listen_address: SocketAddr,
    /// The address of the HTTP API.
    pub api_listen_address: SocketAddr,
    /// Public benchmark files to import at start. Any other scheduled benchmark is uploaded
    /// through the API or fetched from peers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub benchmarks: Vec<PathBuf>,
    /// The protection of the API. By default it is `members`, or `plaintext` if
    /// `api_listen_address` is a loopback address and the validator's `api_url` is known to be HTTP.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub api_access: Option<ApiAccess>,
    /// The load balancers that may name a connection's source with the PROXY protocol, on either port.
    #[serde(default, skip_serializing_if = "TrustedProxies::is_empty")]
    pub trusted_proxies: TrustedProxies,
    /// The rate at which this machine can send. Downloads use at most 80% of it, so that they do not
    /// delay votes. By default it is 1,000.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uplink_mbit_s: Option<NonZeroU32>,
    /// The number of threads that serve the API. By default it is the core count, at most 8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub api_threads: Option<NonZeroUsize>,
    /// The number of threads that verify proofs. By default it is the core count, at most 8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub verifier_threads: Option<NonZeroUsize>,
    /// What those threads add to the nice value of the process. By default it is 10.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub verifier_niceness: Option<u8>,
    /// The time between the starts of two checks of all stored history. By default it is a day.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scrub_interval_seconds: Option<NonZeroU32>,
    /// What this validator keeps of pruned rounds.
    #[serde(default, skip_serializing_if = "is_default")]
    pub retention: Retention,
    /// How long after a period its rounds stay in the log. By default it is seven days.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub log_retention_seconds: Option<u32>,
    /// Current validators to catch up from if those of the genesis have been replaced. What they
    /// send is verified like any other record.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub bootstrap_peers: Vec<PeerAddress>,
    /// Treats an empty data directory as new even after the deadline of round 1. By default it then
    /// counts as the replacement of a lost one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_late_start: bool,
    /// The protocol's local timeouts and limits.
    #[serde(default, skip_serializing_if = "is_default")]
    pub parameters: Parameters,
}

/// Who can read the ledger through the API.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ApiAccess {
    /// HTTPS; only keys in the configuration can read the ledger.
    Members,
    /// HTTPS; every client can read the ledger.
    Public,
    /// HTTP; every client can read the ledger.
    Plaintext,
}

impl ApiAccess {
    /// Returns the default of a validator with `api_url` that listens on a loopback address.
    pub(crate) fn from_loopback_url(api_url: &str) -> Self {
        if is_https_url(api_url) { Self::Members } else { Self::Plaintext }
    }
}

/// What a validator keeps of the proofs and holdouts of pruned rounds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Retention {
    /// Its own shard.
    #[default]
    Shards,
    /// All of them, so that it needs no other validator to read them.
    Full,
}

/// A validator and the `host:port` of its peer listener.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerAddress {
    /// The validator's key.
    pub public_key: PublicKey,
    /// The `host:port` to connect to.
    pub peer_address: String,
}

impl ValidatorConfig {
    /// Creates a configuration in which every optional setting has its default.
    pub fn new(
        genesis: PathBuf,
        secret_key: PathBuf,
        data_directory: PathBuf,
        peer_listen_address: SocketAddr,
        api_listen_address: SocketAddr,
    ) -> Self {
        Self {
            version: FormatVersion,
            genesis,
            secret_key,
            data_directory,
            peer_listen_address,
            api_listen_address,
            benchmarks: Vec::new(),
            api_access: None,
            trusted_proxies: TrustedProxies::default(),
            uplink_mbit_s: None,
            api_threads: None,
            verifier_threads: None,
            verifier_niceness: None,
            scrub_interval_seconds: None,
            retention: Retention::default(),
            log_retention_seconds: None,
            bootstrap_peers: Vec::new(),
            allow_late_start: false,
            parameters: Parameters::default(),
        }
    }

    /// Reads the file at `path` and resolves the paths in it.
    pub fn read_file(path: &Path) -> Result<Self, FileError> {
        let mut config: Self = read_toml(path)?;
        let directory = path.parent().unwrap_or(Path::new(""));
        let paths = [&mut config.genesis, &mut config.secret_key, &mut config.data_directory];
        for path in paths.into_iter().chain(&mut config.benchmarks) {
            *path = directory.join(&path);
        }
        Ok(config)
    }

    pub(crate) fn get_uplink_mbit_s(&self) -> NonZeroU32 {
        self.uplink_mbit_s.unwrap_or(DEFAULT_UPLINK_MBIT_S)
    }

    pub(crate) fn get_scrub_interval(&self) -> Duration {
        let seconds = self.scrub_interval_seconds.map(NonZeroU32::get);
        Duration::from_secs(seconds.unwrap_or(DEFAULT_SCRUB_INTERVAL_SECONDS).into())
    }

    pub(crate) fn get_log_retention_seconds(&self) -> u32 {
        self.log_retention_seconds.unwrap_or(DEFAULT_LOG_RETENTION_SECONDS)
    }

    pub(crate) fn get_api_thread_count(&self) -> usize {
        self.api_threads.map_or_else(get_default_thread_count, NonZeroUsize::get)
    }

    /// An explicit thread count, as from a launcher of several validators, implies a shared machine.
    fn is_machine_dedicated(&self) -> bool {
        self.api_threads.or(self.verifier_threads).is_none()
    }

    pub(crate) fn create_core_pinning(&self) -> CorePinning {
        match self.is_machine_dedicated() {
            true => CorePinning::new(get_default_thread_count()),
            false => CorePinning::default(),
        }
    }

    pub(crate) fn get_worker_settings(&self) -> WorkerSettings {
        WorkerSettings {
            thread_count: self
                .verifier_threads
                .map_or_else(get_default_thread_count, NonZeroUsize::get),
            niceness: self.verifier_niceness.unwrap_or(DEFAULT_VERIFIER_NICENESS),
            prefaults_heap: self.is_machine_dedicated(),
        }
    }

    /// Returns the protection of the API, given the validator's `api_url` in the configuration.
    pub(crate) fn resolve_api_access(&self, api_url: Option<&str>) -> Result<ApiAccess, NodeError> {
        let http_url = api_url.filter(|url| !is_https_url(url));
        let listen_address = self.api_listen_address;
        match (self.api_access, http_url) {
            (None, None) => Ok(ApiAccess::Members),
            (None, Some(_)) if listen_address.ip().is_loopback() => Ok(ApiAccess::Plaintext),
            (None, Some(url)) => Err(NodeError::HttpUrl { api_url: url.into(), listen_address }),
            (Some(access), _) => {
                // Not an error: after the loss of a disk, the known configuration is an old one.
                if api_url.is_some() && http_url.is_some() != (access == ApiAccess::Plaintext) {
                    tracing::warn!(
                        api_url,
                        ?access,
                        "the scheme of api_url differs from api_access"
                    );
                }
                Ok(access)
            }
        }
    }
}

fn is_https_url(url: &str) -> bool {
    url.to_ascii_lowercase().starts_with("https:")
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

fn get_default_thread_count() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get).min(MAX_DEFAULT_THREAD_COUNT)
}

#[cfg(test)]
mod tests {
    use super::*;

    const REQUIRED_KEYS: &str = r#"
        genesis = "../genesis.zkc"
        secret_key = "/etc/zkpot/validator.key"
        data_directory = "data"
        peer_listen_address = "127.0.0.1:7000"
    "#;

    fn read_config(more_keys: &str) -> (PathBuf, Result<ValidatorConfig, FileError>) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("validator.toml");
        std::fs::write(&path, format!("{REQUIRED_KEYS}\n{more_keys}")).unwrap();
        (directory.path().to_owned(), ValidatorConfig::read_file(&path))
    }

    fn resolve_access(listen_address: &str, api_url: &str) -> Option<ApiAccess> {
        let (_, config) = read_config(&format!("api_listen_address = {listen_address:?}"));
        config.unwrap().resolve_api_access(Some(api_url)).ok()
    }

    #[test]
    fn resolves_relative_paths_from_the_file() {
        let (directory, config) =
            read_config("api_listen_address = '127.0.0.1:7001'\nbenchmarks = ['rows.zkb']");
        let config = config.unwrap();
        assert_eq!(config.genesis, directory.join("../genesis.zkc"));
        assert_eq!(config.secret_key, Path::new("/etc/zkpot/validator.key"));
        assert_eq!(config.benchmarks, [directory.join("rows.zkb")]);
    }

    #[test]
    fn reads_a_parameter_and_keeps_the_other_defaults() {
        let (_, config) = read_config(
            "api_listen_address = '127.0.0.1:7001'\n[parameters]\nview_timeout = '2500ms'",
        );
        let view_timeout = std::time::Duration::from_millis(2_500);
        assert_eq!(
            config.unwrap().parameters,
            Parameters { view_timeout, ..Parameters::default() }
        );
    }

    #[test]
    fn refuses_an_unknown_key() {
        let (_, config) =
            read_config("api_listen_address = '127.0.0.1:7001'\napi_acces = 'public'");
        assert!(config.unwrap_err().to_string().contains("unknown field `api_acces`"));
    }

    #[test]
    fn restricts_the_api_to_members_unless_it_is_plain_http_on_loopback() {
        for (listen_address, api_url, expected) in [
            ("0.0.0.0:7001", "http://127.0.0.1:7001", None),
            ("[::]:7001", "https://validator.invalid", Some(ApiAccess::Members)),
            ("[::1]:7001", "https://[::1]:7001", Some(ApiAccess::Members)),
            ("127.0.0.1:7001", "http://127.0.0.1:7001", Some(ApiAccess::Plaintext)),
        ] {
            assert_eq!(resolve_access(listen_address, api_url), expected, "{api_url}");
        }
    }
}
