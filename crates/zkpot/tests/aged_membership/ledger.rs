//! Validator processes on data directories whose history is written directly.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tempfile::TempDir;
use zkpot_client::get_time_ms;
use zkpot_consensus::{ReportingState, Write};
use zkpot_devnet::testing::wait_for_value;
use zkpot_devnet::{ApiScheme, Consortium, Devnet, KeySource, Launcher, Layout};
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{Ed25519, LedgerState, MAX_BANK_COUNT, Round, Transaction};
use zkpot_model::Benchmark;
use zkpot_storage::{DataDirectory, DirectoryIdentity, Origin, StoreWriter};
use zkpot_train::SyntheticPopulation;

pub const KEY_SOURCE: KeySource = KeySource::Seed(1);
pub const TIMEOUT: Duration = Duration::from_secs(120);
const MAX_WRITES_PER_COMMIT: usize = 200;

/// Returns the measured program. `ZKPOT_PROGRAM` selects another build for a comparison.
pub fn get_program() -> PathBuf {
    std::env::var_os("ZKPOT_PROGRAM").unwrap_or(env!("CARGO_BIN_EXE_zkpot").into()).into()
}

pub fn get_population() -> SyntheticPopulation {
    SyntheticPopulation::new(3, 8).unwrap()
}

pub struct AgedLedger {
    pub consortium: Consortium,
    pub devnet: Devnet,
    /// The CPU time of computing all written records once.
    pub record_cpu_time: Duration,
    _directory: TempDir,
}

impl AgedLedger {
    /// Returns a consortium whose round `round_count + 1` opens now.
    pub fn generate_consortium(
        (validator_count, bank_count): (usize, usize),
        round_duration: Duration,
        round_count: Round,
    ) -> Consortium {
        let benchmark =
            Arc::new(get_population().generate_benchmark(0, 256, Benchmark::PUBLIC_SALT).unwrap());
        let mut consortium = Consortium::generate(
            KEY_SOURCE,
            validator_count,
            bank_count,
            round_duration,
            benchmark,
        );
        let timing = &mut consortium.settings.timing;
        timing.start_time_ms = get_time_ms() - round_count * timing.round_duration_ms;
        consortium
    }

    /// Like [`Self::generate_consortium`], with a registrar of all banks.
    pub fn generate_with_registrar(
        size: (usize, usize),
        round_duration: Duration,
        round_count: Round,
    ) -> Consortium {
        let mut consortium = Self::generate_consortium(size, round_duration, round_count);
        consortium.appoint_registrar();
        consortium.settings.registrars[0].max_bank_count = Some(MAX_BANK_COUNT as u32);
        // Each period costs each validator a state file.
        consortium.settings.period_round_count = Some(1_000);
        consortium
    }

    /// Writes the closed rounds of `consortium` to each validator's data directory.
    pub fn create(
        consortium: Consortium,
        mut create_transactions: impl FnMut(&Consortium, &LedgerState) -> Vec<Transaction>,
    ) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let (layout, launcher) = (Layout::new(directory.path()), Launcher::new(get_program()));
        let devnet =
            Devnet::create_without_clients(layout, &consortium, ApiScheme::Https, launcher)
                .unwrap();
        let genesis = devnet.get_genesis();
        let certifiers = TestConsortium {
            validator_keys: Vec::from_iter(
                consortium.validator_keys.iter().map(|keys| keys.validator_key.clone()),
            ),
            ..TestConsortium::new(1, 1, 0)
        };
        let open_writer = |(index, key)| {
            let public_key = zkpot_ledger::Signer::get_public_key(key);
            let identity = DirectoryIdentity { genesis_hash: genesis.get_hash(), public_key };
            let path = devnet.get_layout().get_data_directory(index);
            let directory = DataDirectory::open(&path, identity).unwrap();
            directory.get_origin_file().write_origin(Origin::Original, 0).unwrap();
            StoreWriter::open(directory.open_store_files(key).unwrap(), genesis.clone()).unwrap()
        };
        let mut writers =
            Vec::from_iter(certifiers.validator_keys.iter().enumerate().map(open_writer));
        let last_round = genesis.timing.get_round_at(get_time_ms()) - 1;
        let mut state = LedgerState::from_genesis(Arc::clone(genesis));
        let (mut writes, mut record_cpu_time) = (Vec::new(), Duration::ZERO);
        for round in 1..=last_round {
            let context = state.get_round_context(round, &Ed25519).unwrap();
            let transactions = create_transactions(&consortium, &state);
            let start_time = get_thread_cpu_time();
            let (record, next) =
                state.build_record(transactions.iter().map(Transaction::get_header)).unwrap();
            record_cpu_time += get_thread_cpu_time() - start_time;
            state = next;
            writes.extend(transactions.into_iter().map(|transaction| {
                Write::Transaction(round, transaction.get_header().compute_id(), transaction)
            }));
            let record = Arc::new(certifiers.finalize_record(context.get_committee(), record));
            writes.push(Write::Record {
                record,
                state: state.clone(),
                discarded_transactions: Vec::new(),
            });
            if writes.len() >= MAX_WRITES_PER_COMMIT || round == last_round {
                writes.push(Write::ReportingState(ReportingState {
                    reported_round: round,
                    backfilled_round: round,
                    ..ReportingState::default()
                }));
                let commit =
                    |writer: StoreWriter| writer.commit_writes(writes.clone(), || {}).unwrap();
                writers = writers.into_iter().map(commit).collect();
                writers.iter().for_each(|writer| writer.get_store().update_index().unwrap());
                writes.clear();
            }
        }
        Self { consortium, devnet, record_cpu_time, _directory: directory }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.devnet.get_layout().get_directory().join(name)
    }

    /// Waits until each validator has derived the state of the last complete period.
    pub fn wait_for_period_states(&self) {
        let genesis = self.devnet.get_genesis();
        let period_count =
            genesis.get_periods().count_complete(genesis.timing.get_round_at(get_time_ms()) - 1);
        for index in 0..genesis.validators.len() {
            let directory = self.devnet.get_layout().get_data_directory(index).join("states");
            wait_for_value("the states are derived", 5 * TIMEOUT, || {
                let file_count = fs::read_dir(&directory).map_or(0, Iterator::count);
                (file_count as u64 >= period_count).then_some(())
            });
        }
    }

    /// Starts the validators in `indexes`, and returns the time until they admit transactions.
    pub fn start_validators(&mut self, indexes: std::ops::Range<usize>) -> Duration {
        let start_time = Instant::now();
        indexes.clone().for_each(|index| self.devnet.supervisor.start_validator(index).unwrap());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(self.devnet.wait_until_ready(indexes, TIMEOUT)).unwrap();
        start_time.elapsed()
    }
}

fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// Returns the total length of the files under `path`.
pub fn count_bytes(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| count_bytes(&entry.unwrap().path())).sum(),
        Err(_) => path.metadata().map_or(0, |metadata| metadata.len()),
    }
}
