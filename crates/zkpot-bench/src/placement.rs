//! Validators at given addresses: on several hosts, or in the namespaces of one.

use std::fs;
use std::net::IpAddr;
use std::sync::Arc;

use anyhow::ensure;
use zkpot_devnet::Layout;
use zkpot_files::FileFormat;
use zkpot_ledger::{Configuration, Settings, Timing, Validator};

use crate::scenario::Scenario;

/// Where and when the validators of a run are.
pub struct Placement {
    pub genesis: Arc<Configuration>,
    /// Indexed by process index.
    pub validators: Vec<Validator>,
}

impl Placement {
    /// `get_address` returns the host of a process index, and the first of its two ports.
    pub fn new(
        scenario: &Scenario,
        start_time_ms: u64,
        get_address: impl Fn(usize) -> (String, usize),
    ) -> anyhow::Result<Self> {
        let validators = (0..scenario.workload.get_process_count()).map(|index| {
            let (host, port) = get_address(index);
            ensure!(port < u16::MAX.into(), "validator {index} would need the port {}", port + 1);
            Ok(Validator {
                peer_address: format!("{host}:{port}"),
                api_url: format!("https://{host}:{}", port + 1),
                ..scenario.get_validator_keys(index).describe_validator(index)
            })
        });
        let validators: Vec<_> = validators.collect::<Result<_, _>>()?;
        let settings = scenario.consortium.settings.clone();
        let settings = Settings {
            timing: Timing { start_time_ms, ..settings.timing },
            validators: validators[..scenario.workload.validator_count].to_vec(),
            ..settings
        };
        Ok(Self { genesis: Arc::new(settings.try_into()?), validators })
    }

    /// Writes the files of the validators in `indexes`, unless `layout` has those of this run.
    pub fn write_files(
        &self,
        scenario: &Scenario,
        layout: &Layout,
        indexes: impl Iterator<Item = usize>,
        listen_address: IpAddr,
    ) -> anyhow::Result<()> {
        if let Ok(file) = fs::read(layout.get_genesis_path()) {
            let directory = layout.get_directory().display();
            ensure!(
                file == self.genesis.encode_file(),
                "{directory} holds the files of another run"
            );
            return Ok(());
        }
        layout.write_benchmark(&scenario.consortium)?;
        for index in indexes {
            let keys = scenario.get_validator_keys(index);
            layout.write_validator(index, &keys, &self.validators[index], listen_address)?;
        }
        Ok(layout.write_genesis(&self.genesis)?)
    }
}
