//! What packs cost on a real file system. The proofs and shards are filler bytes of the real lengths.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use bytes::Bytes;
use zkpot_consensus::{ReportingState, Write};
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{
    BenchmarkDigest, Domain, Ed25519, Evaluation, LedgerState, Period, Round, ScheduledBenchmark,
    Signer, compute_hash,
};

use crate::{DataDirectory, DirectoryIdentity, PruningHost, Repair, StoreWriter};

/// A 30-16-1 network on 50,000 rows.
const PROOF_LENGTH: usize = 11_520;
const HOLDOUT_LENGTH: usize = 3_050_777;
/// With 31 validators.
const DATA_SHARD_COUNT: usize = 11;

struct Validator {
    directory: tempfile::TempDir,
    consortium: TestConsortium,
    state: LedgerState,
    writer: Option<StoreWriter>,
    holdout_length: usize,
}

fn derive_holdout(round: Round, consortium: &TestConsortium) -> ScheduledBenchmark {
    let (cutoff_round, curator) = (round - 2, consortium.validator_keys[0].get_public_key());
    let evaluation = Evaluation::Holdout { cutoff_round, curator };
    ScheduledBenchmark {
        first_round: round,
        digest: compute_hash(Domain::Proof, &round),
        evaluation,
    }
}

/// Returns the allocated bytes, as `du` does.
fn measure_usage(path: &Path) -> u64 {
    let entries = fs::read_dir(path).into_iter().flatten();
    let own_usage = path.metadata().unwrap().blocks() * 512;
    own_usage + entries.map(|entry| measure_usage(&entry.unwrap().path())).sum::<u64>()
}

impl Validator {
    fn new(mut consortium: TestConsortium, period_round_count: u32, holdout_length: usize) -> Self {
        consortium.settings.period_round_count = Some(period_round_count);
        let state = LedgerState::from_genesis(consortium.build_genesis());
        let directory = tempfile::tempdir().unwrap();
        let mut validator = Self { directory, consortium, state, writer: None, holdout_length };
        validator.restart();
        validator
    }

    /// Returns the time until the store is open.
    fn restart(&mut self) -> Duration {
        self.writer = None;
        let genesis = self.consortium.build_genesis();
        let public_key = self.consortium.validator_keys[0].get_public_key();
        let identity = DirectoryIdentity { genesis_hash: genesis.get_hash(), public_key };
        let start = Instant::now();
        let files = DataDirectory::open(self.directory.path(), identity)
            .unwrap()
            .open_store_files(&zkpot_ledger::SecretKey::from_seed([1; 32]));
        self.writer = Some(StoreWriter::open(files.unwrap(), genesis).unwrap());
        start.elapsed()
    }

    fn get_store(&self) -> Arc<crate::Store> {
        Arc::clone(self.writer.as_ref().unwrap().get_store())
    }

    fn get_holdout_path(&self, digest: BenchmarkDigest) -> PathBuf {
        self.directory.path().join(format!("benchmarks/{digest}"))
    }

    /// Stores a period in which every bank submits in every round.
    fn commit_period(&mut self, proof_length: usize) {
        let mut writes = Vec::new();
        for _ in 0..self.consortium.settings.get_periods().get_round_count() {
            let (round, proof) = (self.state.get_round() + 1, Bytes::from(vec![1; proof_length]));
            let sign = |bank| self.consortium.sign_submission(bank, round, 50, proof.clone());
            let transactions = Vec::from_iter((0..self.consortium.bank_keys.len()).map(sign));
            let context = self.state.get_round_context(round, &Ed25519).unwrap();
            let headers = transactions.iter().map(|transaction| transaction.get_header());
            let (record, state) = self.state.build_record(headers).unwrap();
            if self.holdout_length > 0 {
                let path = self.get_holdout_path(record.header.benchmark.unwrap().digest);
                fs::write(path, vec![1; self.holdout_length]).unwrap();
            }
            let record = Arc::new(self.consortium.finalize_record(context.get_committee(), record));
            writes.extend(transactions.into_iter().map(|transaction| {
                Write::Transaction(round, transaction.get_header().compute_id(), transaction)
            }));
            self.state = state.clone();
            writes.push(Write::Record { record, state, discarded_transactions: Vec::new() });
            let (reported_round, backfilled_round) = (round, round);
            let state = ReportingState { reported_round, backfilled_round, ..Default::default() };
            writes.push(Write::ReportingState(state));
        }
        self.writer = Some(self.writer.take().unwrap().commit_writes(writes, || {}).unwrap());
        self.get_store().update_index().unwrap();
    }

    fn encode_period(&self, period: Period, shard_length: usize) {
        let store = self.get_store();
        let mut pack = store.get_packs().create_pack(period).unwrap();
        let mut shards = store.get_packs().create_shard_file(period).unwrap();
        for round in self.consortium.settings.get_periods().get_rounds(period) {
            let mut packed = store.read_packed_round(round).unwrap().unwrap();
            // A schedule cannot list five years of holdouts, and a pack's writer checks no hash.
            packed.record.record.header.benchmark =
                (round > 2).then(|| derive_holdout(round, &self.consortium));
            pack.add_round(&packed).unwrap();
            shards.append_bytes(&vec![1; shard_length]).unwrap();
        }
        pack.finish().unwrap();
        shards.finish("shards").unwrap();
    }

    fn measure_parts(&self) -> [u64; 4] {
        ["log", "index.redb", "benchmarks", "packs"]
            .map(|name| measure_usage(&self.directory.path().join(name)))
    }
}

impl PruningHost for Validator {
    fn commit_checkpoint(&mut self) -> Option<()> {
        self.writer = Some(self.writer.take()?.commit_repair(Repair::ReplayCheckpoint).unwrap());
        Some(())
    }

    fn remove_holdout(&mut self, digest: BenchmarkDigest) -> io::Result<u64> {
        if self.holdout_length > 0 {
            fs::remove_file(self.get_holdout_path(digest))?;
        }
        Ok(0)
    }

    fn pause_after(&mut self, _length: u64) -> bool {
        true
    }
}

/// Returns the growth per round in the second half of `period_count` periods, with a window of one.
fn measure_growth(bank_count: usize, period_round_count: u32, period_count: u64) -> u64 {
    let mut consortium = TestConsortium::new(1, 31, bank_count);
    let round_count = period_count * Round::from(period_round_count);
    let holdouts =
        Vec::from_iter((3..=round_count).map(|round| derive_holdout(round, &consortium)));
    consortium.settings.schedule.extend(holdouts);
    let mut validator = Validator::new(consortium, period_round_count, HOLDOUT_LENGTH);
    let shard_length = (bank_count * PROOF_LENGTH + HOLDOUT_LENGTH).div_ceil(DATA_SHARD_COUNT);
    let mut usages = Vec::new();
    for period in 0..period_count {
        validator.commit_period(PROOF_LENGTH);
        validator.encode_period(period, shard_length);
        if period > 0 {
            validator.get_store().prune_periods(period - 1, &mut validator).unwrap();
        }
        println!("log, index, benchmarks, packs: {:?}", validator.measure_parts());
        usages.push(measure_usage(validator.directory.path()));
    }
    let half = usages.len() / 2;
    (usages[2 * half - 1] - usages[half - 1]) / (round_count / 2)
}

#[test]
fn a_round_of_600_banks_adds_at_most_1_2_mb_after_the_window() {
    let growth = measure_growth(600, 4, 8);
    println!("{growth} bytes per round");
    assert!((1_000_000..=1_200_000).contains(&growth), "{growth}");
}

#[test]
#[ignore = "writes 3 GB, which spans several log segments; see .ci/checks/aged-ledger.sh"]
fn the_growth_stays_the_same_across_log_segments() {
    let growth = measure_growth(600, 24, 12);
    println!("{growth} bytes per round");
    assert!((1_000_000..=1_200_000).contains(&growth), "{growth}");
}

#[test]
#[ignore = "writes 263,000 rounds; see .ci/checks/aged-ledger.sh"]
fn five_years_of_packs_cost_no_start_time_index_space_or_open_files() {
    const PERIOD_COUNT: u64 = 5 * 365 + 1;
    const BACKLOG_COUNT: u64 = 365;
    let mut validator = Validator::new(TestConsortium::new(1, 1, 1), 144, 0);
    let count_open_files = || fs::read_dir("/proc/self/fd").unwrap().count();
    let mut costs = Vec::new();
    for period in 0..PERIOD_COUNT {
        validator.commit_period(100);
        validator.encode_period(period, 10);
        // The first year is the backlog of an upgraded directory.
        if period >= BACKLOG_COUNT {
            validator.get_store().prune_periods(period - 7, &mut validator).unwrap();
        }
        if [BACKLOG_COUNT - 1, BACKLOG_COUNT, BACKLOG_COUNT + 14, PERIOD_COUNT - 1]
            .contains(&period)
        {
            let start_time = (0..5).map(|_| validator.restart()).min().unwrap();
            let parts = validator.measure_parts();
            println!(
                "period {period}: start in {start_time:?}; log, index, benchmarks, packs: {parts:?}"
            );
            costs.push((start_time, parts, count_open_files()));
        }
    }
    let [(_, backlog_parts, file_count), _, (_, early_parts, _), (start_time, parts, _)] =
        costs[..]
    else {
        panic!("{costs:?}")
    };
    assert!(early_parts[1] < backlog_parts[1] / 4 && parts[1] < backlog_parts[1] / 4);
    assert!(parts[0] < 2 * early_parts[0] && start_time < Duration::from_millis(500));

    let (store, start) = (validator.get_store(), Instant::now());
    let find_holdout = |round| store.get_packs().find_holdout(compute_hash(Domain::Proof, &round));
    assert_eq!(find_holdout(3).unwrap(), Some(3));
    println!("first search for a holdout: {:?}", start.elapsed());
    let (rounds, start) =
        (BTreeSet::from_iter((3..PERIOD_COUNT * 144).step_by(263)), Instant::now());
    rounds.iter().for_each(|&round| assert_eq!(find_holdout(round).unwrap(), Some(round)));
    println!("later searches: {:?}", start.elapsed() / rounds.len() as u32);
    let start = Instant::now();
    for &round in &rounds {
        assert_eq!(store.read_header(round).unwrap().unwrap().header.round, round);
    }
    println!("a header: {:?}", start.elapsed() / rounds.len() as u32);
    assert_eq!(count_open_files(), file_count);

    drop(store);
    validator.writer = None;
    fs::remove_file(validator.directory.path().join("index.redb")).unwrap();
    println!("start without an index: {:?}", validator.restart());
    assert_eq!(validator.get_store().get_last_record().0, PERIOD_COUNT * 144);
}
