//! A validator process: the production node, in an environment that its parent controls.
//!
//! The parent writes [`Conditions`] to the standard input, one JSON value per line. The node
//! starts after the first line.

mod byzantine;
mod client_streams;
mod false_batch_responses;
mod false_responses;

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, SystemTime};
use std::{io, thread};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use zkpot_consensus::Parameters;
use zkpot_files::FileFormat;
use zkpot_ledger::{Configuration, PublicKey, SecretKey};
use zkpot_node::{Environment, LogFormat, ValidatorConfig, WallClock};

use self::byzantine::Adversary;
use self::client_streams::ClientStreams;
use self::false_responses::ResponseForger;
use crate::network::{LinkConditions, Network, enter_namespace};
use crate::workload::{Behavior, ClientBehavior};

/// The faults that apply inside one validator process.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    /// The conditions of the bytes that arrive from each peer.
    pub inbound_links: BTreeMap<PublicKey, LinkConditions>,
    /// Like the next four fields, it applies only when the process starts.
    pub has_single_core: bool,
    pub network_namespace: Option<PathBuf>,
    pub uplink_mbit_s: Option<NonZeroU32>,
    pub log_retention_seconds: Option<u32>,
    pub parameters: Parameters,
    pub clock_offset_ms: i64,
    pub behavior: Option<Behavior>,
    pub client_behavior: Option<ClientBehavior>,
}

#[derive(Default)]
struct SkewedClock {
    offset_ms: AtomicI64,
}

impl WallClock for SkewedClock {
    fn get_time(&self) -> SystemTime {
        let offset_ms = self.offset_ms.load(Ordering::Relaxed);
        let magnitude = Duration::from_millis(offset_ms.unsigned_abs());
        if offset_ms < 0 { SystemTime::now() - magnitude } else { SystemTime::now() + magnitude }
    }
}

/// Confines this thread, and those that it starts later, to one core.
fn restrict_to_current_core() -> anyhow::Result<()> {
    #[cfg(target_os = "linux")]
    {
        let mut cores = rustix::thread::CpuSet::new();
        cores.set(rustix::thread::sched_getcpu());
        Ok(rustix::thread::sched_setaffinity(None, &cores)?)
    }
    #[cfg(not(target_os = "linux"))]
    anyhow::bail!("single_core_validators needs Linux")
}

/// Runs the validator of `config_path` until it is signalled. Only if `may_be_byzantine` do its
/// messages pass through a decorator, which costs one encoding per recipient.
pub fn run_validator(
    config_path: &Path,
    may_be_byzantine: bool,
    allow_late_start: bool,
) -> anyhow::Result<()> {
    let log_queue = zkpot_node::initialize_logging(LogFormat::Text)?;
    let mut config = ValidatorConfig::read_file(config_path)?;
    config.allow_late_start |= allow_late_start;
    let clock = Arc::new(SkewedClock::default());
    let network = Arc::new(Network::default());
    let (mut adversary, mut forger) = (None, None);
    if may_be_byzantine {
        let genesis = Arc::new(Configuration::read_file(&config.genesis)?);
        let key = SecretKey::read_file(&config.secret_key)?;
        adversary = Some(Arc::new(Adversary::new(Arc::clone(&genesis), key.clone())));
        forger = Some(Arc::new(ResponseForger::new(genesis, key)));
    }
    let environment = Environment {
        clock: clock.clone(),
        stream_decorator: Some(network.clone()),
        message_decorator: adversary.clone().map(|adversary| adversary as _),
        archive_decorator: adversary.clone().map(|adversary| adversary as _),
        client_stream_decorator: forger.clone().map(|forger| Arc::new(ClientStreams(forger)) as _),
        ..Environment::default()
    };
    let apply_conditions = move |conditions: Conditions| {
        clock.offset_ms.store(conditions.clock_offset_ms, Ordering::Relaxed);
        network.set_conditions(conditions.inbound_links);
        adversary.iter().for_each(|adversary| adversary.set_behavior(conditions.behavior));
        forger.iter().for_each(|forger| forger.set_behavior(conditions.client_behavior));
    };
    let mut updates = serde_json::Deserializer::from_reader(io::stdin()).into_iter();
    let conditions: Conditions =
        updates.next().context("the standard input has no conditions")??;
    if conditions.has_single_core {
        restrict_to_current_core()?;
    }
    conditions.network_namespace.iter().try_for_each(|path| enter_namespace(path))?;
    let (uplink_mbit_s, parameters) = (conditions.uplink_mbit_s, conditions.parameters.clone());
    let log_retention_seconds = conditions.log_retention_seconds;
    let config = ValidatorConfig { uplink_mbit_s, log_retention_seconds, parameters, ..config };
    apply_conditions(conditions);
    thread::spawn(move || updates.map_while(Result::ok).for_each(apply_conditions));
    let result = zkpot_node::run_validator(&config, environment);
    log_queue.flush_lines();
    Ok(result?)
}
