//! A directory, its ports and its processes.

use std::fs::File;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use zkpot_api::{Availability, GatewayStatus};
use zkpot_client::Endpoint;
use zkpot_files::{FileFormat, check_absent};
use zkpot_ledger::{Configuration, SecretKey, Validator};
use zkpot_node::ValidatorConfig;

use crate::error::describe_io;
use crate::ports::parse_port;
use crate::{Consortium, DevnetError, Launcher, Layout, PortLease, Supervisor, ValidatorKeys};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The protocol of the validators' API.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ApiScheme {
    /// Plain HTTP, which any tool can read.
    Http,
    /// TLS with pinned keys, as in production.
    Https,
}

/// The validators of one consortium on loopback ports. Dropping it kills them.
#[derive(Debug)]
pub struct Devnet {
    /// The processes.
    pub supervisor: Supervisor,
    genesis: Arc<Configuration>,
    /// The validators of the genesis, then the added ones.
    validators: Vec<Validator>,
    api_scheme: ApiScheme,
    port_leases: Vec<PortLease>,
    _directory_lock: File,
}

impl Devnet {
    /// Gives the validators of `consortium` free ports, and writes the files of all parties.
    pub fn create(
        layout: Layout,
        consortium: &Consortium,
        api_scheme: ApiScheme,
        launcher: Launcher,
    ) -> Result<Self, DevnetError> {
        Self::create_on_ports(layout, consortium, api_scheme, launcher, None)
    }

    /// Like [`Self::create`]. With `first_port`, validator i has the API port `first_port + 2 * i`,
    /// and the next port for its peers.
    pub fn create_on_ports(
        layout: Layout,
        consortium: &Consortium,
        api_scheme: ApiScheme,
        launcher: Launcher,
        first_port: Option<u16>,
    ) -> Result<Self, DevnetError> {
        Self::create_with(
            layout,
            consortium,
            api_scheme,
            launcher,
            first_port,
            Layout::write_clients,
        )
    }

    /// Like [`Self::create`], for a caller that keeps the clients' keys in memory.
    pub fn create_without_clients(
        layout: Layout,
        consortium: &Consortium,
        api_scheme: ApiScheme,
        launcher: Launcher,
    ) -> Result<Self, DevnetError> {
        Self::create_with(layout, consortium, api_scheme, launcher, None, |_, _| Ok(()))
    }

    fn create_with(
        layout: Layout,
        consortium: &Consortium,
        api_scheme: ApiScheme,
        launcher: Launcher,
        first_port: Option<u16>,
        write_clients: fn(&Layout, &Consortium) -> Result<(), DevnetError>,
    ) -> Result<Self, DevnetError> {
        let mut settings = consortium.settings.clone();
        let mut port_leases = Vec::new();
        let mut ports = first_port.map(|first_port| first_port..=u16::MAX);
        let port_count = 2 * settings.validators.len();
        let mut acquire_port = || match &mut ports {
            Some(ports) => PortLease::acquire_port(
                ports.next().ok_or(DevnetError::PortOverflow { port_count })?,
            ),
            None => PortLease::acquire_any(),
        };
        for validator in &mut settings.validators {
            port_leases.extend(assign_ports(validator, api_scheme, &mut acquire_port)?);
        }
        let genesis = Arc::new(Configuration::try_from(settings)?);

        let layout = layout.share_machine(genesis.validators.len());
        layout.create_directory()?;
        let directory_lock = lock_directory(&layout)?;
        check_absent(&layout.get_genesis_path())?;
        layout.write_benchmark(consortium)?;
        for (index, (keys, validator)) in
            consortium.validator_keys.iter().zip(&genesis.validators).enumerate()
        {
            layout.write_validator(index, keys, validator, Ipv4Addr::LOCALHOST.into())?;
        }
        write_clients(&layout, consortium)?;
        layout.write_genesis(&genesis)?;
        Ok(Self { port_leases, ..Self::open(layout, launcher, genesis, directory_lock)? })
    }

    /// Reopens a devnet on its earlier ports, with the validators that were added to it.
    pub fn resume(layout: Layout, launcher: Launcher) -> Result<Self, DevnetError> {
        let directory_lock = lock_directory(&layout)?;
        let genesis = Arc::new(Configuration::read_file(&layout.get_genesis_path())?);
        let mut devnet = Self::open(layout, launcher, genesis, directory_lock)?;
        let (layout, validators) = (devnet.supervisor.get_layout(), &mut devnet.validators);
        while layout.get_validator_config_path(validators.len()).exists() {
            validators.push(read_validator(layout, validators.len(), devnet.api_scheme)?);
        }
        devnet.port_leases = validators
            .iter()
            .flat_map(|validator| [&validator.peer_address, &validator.api_url])
            .map(|address| PortLease::acquire_port(parse_port(address)?))
            .collect::<Result<_, _>>()?;
        Ok(devnet)
    }

    /// Returns a devnet of the validators in `genesis`. The caller leases their ports.
    fn open(
        layout: Layout,
        launcher: Launcher,
        genesis: Arc<Configuration>,
        directory_lock: File,
    ) -> Result<Self, DevnetError> {
        let is_https = genesis.validators[0].api_url.starts_with("https:");
        Ok(Self {
            supervisor: Supervisor::new(layout, launcher)?,
            validators: genesis.validators.clone(),
            genesis,
            api_scheme: if is_https { ApiScheme::Https } else { ApiScheme::Http },
            port_leases: Vec::new(),
            _directory_lock: directory_lock,
        })
    }

    /// Returns the paths.
    pub fn get_layout(&self) -> &Layout {
        self.supervisor.get_layout()
    }

    /// Returns the genesis, with the assigned addresses.
    pub fn get_genesis(&self) -> &Arc<Configuration> {
        &self.genesis
    }

    /// Returns the validators of the genesis, then the added ones.
    pub fn get_validators(&self) -> &[Validator] {
        &self.validators
    }

    /// Writes the files of a validator that is not in the genesis, and returns its index. A
    /// configuration change makes it a member, with its entry in [`Self::get_validators`].
    pub fn add_validator(&mut self, keys: &ValidatorKeys) -> Result<usize, DevnetError> {
        let index = self.validators.len();
        let mut validator = keys.describe_validator(index);
        self.port_leases.extend(assign_ports(
            &mut validator,
            self.api_scheme,
            PortLease::acquire_any,
        )?);
        self.get_layout().write_validator(index, keys, &validator, Ipv4Addr::LOCALHOST.into())?;
        self.validators.push(validator);
        Ok(index)
    }

    /// Starts every validator that is not running.
    pub fn start_validators(&mut self) -> Result<(), DevnetError> {
        (0..self.validators.len()).try_for_each(|index| self.supervisor.start_validator(index))
    }

    /// Waits until each validator in `indexes` admits transactions. Fails at once if one exits.
    pub async fn wait_until_ready(
        &mut self,
        indexes: impl IntoIterator<Item = usize>,
        timeout: Duration,
    ) -> Result<(), DevnetError> {
        let deadline = Instant::now() + timeout;
        for index in indexes {
            let endpoint = Endpoint::new(self.validators[index].clone(), None);
            let is_ready = |status: GatewayStatus| {
                // Only the curator can supply a holdout benchmark, once the devnet runs.
                matches!(status.availability, Availability::Ready | Availability::NoBenchmark)
            };
            while !endpoint.fetch_gateway_status().await.is_ok_and(is_ready) {
                self.supervisor.check_processes()?;
                if Instant::now() >= deadline {
                    let log_path = self.get_layout().get_log_path(index);
                    return Err(DevnetError::NotReady { index, timeout, log_path });
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }
}

fn lock_directory(layout: &Layout) -> Result<File, DevnetError> {
    let directory = layout.get_directory();
    let file = File::open(directory).map_err(describe_io("open", directory))?;
    file.try_lock().map_err(|_| DevnetError::DirectoryInUse(directory.to_owned()))?;
    Ok(file)
}

fn assign_ports(
    validator: &mut Validator,
    api_scheme: ApiScheme,
    mut acquire_port: impl FnMut() -> Result<PortLease, DevnetError>,
) -> Result<[PortLease; 2], DevnetError> {
    let api_lease = acquire_port()?;
    let leases = [acquire_port()?, api_lease];
    set_addresses(validator, api_scheme, leases.each_ref().map(PortLease::get_port));
    Ok(leases)
}

fn set_addresses(
    validator: &mut Validator,
    api_scheme: ApiScheme,
    [peer_port, api_port]: [u16; 2],
) {
    let scheme = match api_scheme {
        ApiScheme::Http => "http",
        ApiScheme::Https => "https",
    };
    validator.peer_address = format!("{}:{peer_port}", Ipv4Addr::LOCALHOST);
    validator.api_url = format!("{scheme}://{}:{api_port}", Ipv4Addr::LOCALHOST);
}

/// Returns the entry of a validator that [`Devnet::add_validator`] wrote.
fn read_validator(
    layout: &Layout,
    index: usize,
    api_scheme: ApiScheme,
) -> Result<Validator, DevnetError> {
    let config = ValidatorConfig::read_file(&layout.get_validator_config_path(index))?;
    let operator_key_path = layout.get_operator_config_path(index).with_extension("key");
    let keys = ValidatorKeys {
        validator_key: SecretKey::read_file(&config.secret_key)?,
        operator_key: SecretKey::read_file(&operator_key_path)?,
    };
    let mut validator = keys.describe_validator(index);
    let ports = [config.peer_listen_address.port(), config.api_listen_address.port()];
    set_addresses(&mut validator, api_scheme, ports);
    Ok(validator)
}
