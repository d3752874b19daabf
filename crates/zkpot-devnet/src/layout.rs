//! The files of a devnet. All paths in them are relative, so the directory can be moved.
//!
//! ```text
//! genesis.zkc
//! benchmark.zkb
//! validator-I/   validator.toml, validator.key, validator.log, data/
//! operator-I/    operator.toml, operator.key
//! bank-I/        bank.toml, bank.key, and any recovery.key
//! auditor/       auditor.toml, auditor.key
//! curator/       curator.toml, curator.key
//! registrar/     registrar.toml, registrar.key
//! ```

use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use serde::Serialize;
use zkpot_client::ClientConfig;
use zkpot_files::{Access, FileFormat, IfExists, write_atomically};
use zkpot_ledger::{Configuration, SecretKey, Validator};
use zkpot_node::{ApiAccess, ValidatorConfig};

use crate::error::describe_io;
use crate::ports::parse_port;
use crate::{Consortium, DevnetError, ValidatorKeys};

const GENESIS_FILE: &str = "genesis.zkc";
const BENCHMARK_FILE: &str = "benchmark.zkb";
const DATA_DIRECTORY: &str = "data";
/// The cores of a production validator.
const MAX_THREAD_COUNT: usize = 4;
/// The verifiers must also yield to the clients' threads, or a burst is sent late.
const SHARED_VERIFIER_NICENESS: u8 = 15;

/// The paths under a devnet's directory.
#[derive(Clone, Debug)]
pub struct Layout {
    directory: PathBuf,
    local_validator_count: usize,
}

impl Layout {
    /// Describes `directory`, which need not exist.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self { directory: directory.into(), local_validator_count: 1 }
    }

    /// Makes the validators that are written later share this machine's cores among
    /// `local_validator_count` of them. A validator's own defaults assume a whole machine.
    pub fn share_machine(self, local_validator_count: usize) -> Self {
        Self { local_validator_count, ..self }
    }

    /// Returns the top directory.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the path of the genesis.
    pub fn get_genesis_path(&self) -> PathBuf {
        self.directory.join(GENESIS_FILE)
    }

    /// Returns the path of the public benchmark.
    pub fn get_benchmark_path(&self) -> PathBuf {
        self.directory.join(BENCHMARK_FILE)
    }

    /// Returns the path of a validator's `validator.toml`.
    pub fn get_validator_config_path(&self, index: usize) -> PathBuf {
        self.get_config_path("validator", Some(index))
    }

    /// Returns the path of a validator's log.
    pub fn get_log_path(&self, index: usize) -> PathBuf {
        self.get_validator_config_path(index).with_extension("log")
    }

    /// Returns a validator's data directory.
    pub fn get_data_directory(&self, index: usize) -> PathBuf {
        self.get_validator_config_path(index).with_file_name(DATA_DIRECTORY)
    }

    /// Returns the path of the `operator.toml` of a validator's operator.
    pub fn get_operator_config_path(&self, index: usize) -> PathBuf {
        self.get_config_path("operator", Some(index))
    }

    /// Returns the path of a bank's `bank.toml`.
    pub fn get_bank_config_path(&self, index: usize) -> PathBuf {
        self.get_config_path("bank", Some(index))
    }

    /// Returns the path of `auditor.toml`.
    pub fn get_auditor_config_path(&self) -> PathBuf {
        self.get_config_path("auditor", None)
    }

    /// Returns the path of `curator.toml`.
    pub fn get_curator_config_path(&self) -> PathBuf {
        self.get_config_path("curator", None)
    }

    /// Writes the public benchmark, which the configuration files written later refer to.
    pub fn write_benchmark(&self, consortium: &Consortium) -> Result<(), DevnetError> {
        self.create_directory()?;
        if let Some(benchmark) = &consortium.public_benchmark {
            let path = self.get_benchmark_path();
            // The user's benchmark file may already be at this path.
            if fs::read(&path).ok() != Some(benchmark.encode_file()) {
                benchmark.write_file(&path, IfExists::Fail)?;
            }
        }
        Ok(())
    }

    /// Writes the genesis. It goes last, because it marks the directory as complete.
    pub fn write_genesis(&self, genesis: &Configuration) -> Result<(), DevnetError> {
        Ok(genesis.write_file(&self.get_genesis_path(), IfExists::Fail)?)
    }

    /// Writes the files of a validator and of its operator. The validator listens on
    /// `listen_address`, at the ports that `validator` names.
    pub fn write_validator(
        &self,
        index: usize,
        keys: &ValidatorKeys,
        validator: &Validator,
        listen_address: IpAddr,
    ) -> Result<(), DevnetError> {
        let peer_address = SocketAddr::new(listen_address, parse_port(&validator.peer_address)?);
        let api_address = SocketAddr::new(listen_address, parse_port(&validator.api_url)?);
        let mut config = ValidatorConfig::new(
            Path::new("..").join(GENESIS_FILE),
            "validator.key".into(),
            DATA_DIRECTORY.into(),
            peer_address,
            api_address,
        );
        config.benchmarks = self.find_benchmark_paths();
        if self.local_validator_count > 1 {
            let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
            let thread_count = (core_count / self.local_validator_count).clamp(1, MAX_THREAD_COUNT);
            config.api_threads = NonZeroUsize::new(thread_count);
            config.verifier_threads = NonZeroUsize::new(thread_count.max(2));
            config.verifier_niceness = Some(SHARED_VERIFIER_NICENESS);
        }
        // On loopback the default follows the `api_url` in the ledger, which a validator that has
        // yet to join cannot know.
        if listen_address.is_loopback() {
            let is_https = validator.api_url.starts_with("https:");
            config.api_access =
                Some(if is_https { ApiAccess::Public } else { ApiAccess::Plaintext });
        }
        write_party(&self.get_validator_config_path(index), &keys.validator_key, &config)?;
        self.write_client(&self.get_operator_config_path(index), &keys.operator_key)
    }

    /// Writes the files of the banks, the auditor, the curator and the registrar.
    pub fn write_clients(&self, consortium: &Consortium) -> Result<(), DevnetError> {
        self.write_client(&self.get_auditor_config_path(), &consortium.auditor_key)?;
        self.write_client(&self.get_curator_config_path(), &consortium.curator_key)?;
        self.write_client(&self.get_config_path("registrar", None), &consortium.registrar_key)?;
        consortium.bank_keys.par_iter().enumerate().try_for_each(|(index, key)| {
            let path = self.get_bank_config_path(index);
            self.write_client(&path, key)?;
            let write_key = |key: &SecretKey| {
                key.write_file(&path.with_file_name("recovery.key"), IfExists::Fail)
            };
            Ok(consortium.recovery_keys.get(index).map_or(Ok(()), write_key)?)
        })
    }

    /// Writes a client's configuration to `config_path`, and its key beside it. The file's
    /// directory must be directly under the top directory.
    pub fn write_client(&self, config_path: &Path, key: &SecretKey) -> Result<(), DevnetError> {
        let key_file = config_path.with_extension("key").file_name().map(PathBuf::from);
        let config = ClientConfig {
            benchmarks: self.find_benchmark_paths(),
            ..ClientConfig::new(Path::new("..").join(GENESIS_FILE), key_file)
        };
        write_party(config_path, key, &config)
    }

    pub(crate) fn create_directory(&self) -> Result<(), DevnetError> {
        fs::create_dir_all(&self.directory).map_err(describe_io("create", &self.directory))
    }

    /// Returns the public benchmark's path relative to a party's directory, if there is one.
    fn find_benchmark_paths(&self) -> Vec<PathBuf> {
        let path = Path::new("..").join(BENCHMARK_FILE);
        self.get_benchmark_path().exists().then_some(path).into_iter().collect()
    }

    fn get_config_path(&self, role: &str, index: Option<usize>) -> PathBuf {
        let directory = index.map_or_else(|| role.to_owned(), |index| format!("{role}-{index}"));
        self.directory.join(directory).join(role).with_extension("toml")
    }
}

fn write_party(
    config_path: &Path,
    key: &SecretKey,
    config: &impl Serialize,
) -> Result<(), DevnetError> {
    let directory = config_path.with_file_name("");
    fs::create_dir_all(&directory).map_err(describe_io("create", &directory))?;
    let text = toml::to_string(config).expect("the paths in a configuration are UTF-8");
    key.write_file(&config_path.with_extension("key"), IfExists::Fail)?;
    Ok(write_atomically(config_path, text.as_bytes(), Access::Public, IfExists::Fail)?)
}
