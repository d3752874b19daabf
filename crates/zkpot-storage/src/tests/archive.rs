//! A validator that packs and prunes like the archive job. Its shard file has a period's whole proofs.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use zkpot_consensus::Write;
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{
    BenchmarkDigest, Body, Change, Commitment, ConfigurationTransition, Edit, Evaluation,
    LedgerState, Period, Registration, Round, ScheduledBenchmark, SignedChange, Signer,
    Transaction, TransactionId,
};

use super::scenario::Scenario;
use crate::testing::SimulatedDisk;
use crate::{PruningHost, Repair, StorageError, Store, StoreWriter};

pub const ROUND_COUNT: Round = 11;
pub const PERIOD_ROUND_COUNT: u32 = 3;
/// The rounds whose record schedules a configuration. Round 3 ends a period.
pub const CHANGE_ROUNDS: [Round; 2] = [1, 3];
/// The first round of each holdout, which is also the byte that fills its digest. Holdout 6 spans two
/// periods, and holdout 9 is still in use.
pub const HOLDOUT_ROUNDS: [u8; 4] = [4, 5, 6, 9];
const SHARD_NAME: &str = "shards";

type Proofs = BTreeMap<TransactionId, Bytes>;

/// Has holdouts, configuration changes and registrations. One transaction of round 8 is backfilled
/// after the record of round 10.
pub fn create_scenario() -> Scenario {
    let mut consortium = TestConsortium::new(1, 1, 3);
    let curator = consortium.validator_keys[0].get_public_key();
    consortium.settings.period_round_count = Some(PERIOD_ROUND_COUNT);
    consortium.settings.schedule.extend(HOLDOUT_ROUNDS.map(|round| ScheduledBenchmark {
        first_round: round.into(),
        digest: BenchmarkDigest([round; 32]),
        evaluation: Evaluation::Holdout { cutoff_round: Round::from(round) - 2, curator },
    }));
    let create_others = |state: &LedgerState| {
        let (round, configuration) = (state.get_round() + 1, state.get_configuration());
        let registration = Registration { sequence_number: round, commitment: Commitment([1; 32]) };
        let mut bodies = vec![(&consortium.bank_keys[0], Body::Registration(registration))];
        if CHANGE_ROUNDS.contains(&round) {
            let (digest, evaluation) = (BenchmarkDigest([100; 32]), Evaluation::Public);
            let entry = ScheduledBenchmark { first_round: 100 + round, digest, evaluation };
            let edits = vec![Edit::ScheduleBenchmark(entry)].into();
            let change = Change { parent_hash: configuration.get_hash(), edits };
            let key = &consortium.validator_keys[0];
            let approvals = vec![change.create_approval(key)];
            bodies.push((key, Body::Change(Box::new(SignedChange { change, approvals }))));
        }
        let sign = |(key, body)| {
            Transaction::sign(key as &dyn Signer, configuration.chain_id, round, body, Bytes::new())
        };
        bodies.into_iter().map(sign).collect()
    };
    let mut scenario = Scenario::with_consortium(&consortium, ROUND_COUNT, create_others);
    let late_write = scenario.batches[3 * 8].remove(0);
    scenario.batches[3 * 10].insert(0, late_write);
    for (round, batch) in (0..).zip(scenario.batches.iter_mut().step_by(3)) {
        if let Some(Write::ReportingState(state)) = batch.last_mut() {
            state.backfilled_round = if (8..10).contains(&round) { 7 } else { round };
        }
    }
    scenario
}

/// Returns a transaction from the log, or from its pack and its shard file.
pub fn read_whole_transaction(
    store: &Store,
    round: Round,
    id: TransactionId,
) -> Result<Option<Transaction>, StorageError> {
    match store.read_transaction(round, id) {
        Err(StorageError::PrunedProof { .. }) => {}
        result => return result,
    }
    let period = store.get_genesis().get_periods().find_period(round);
    let file = store.get_packs().open_shard_file(period, SHARD_NAME)?.expect("a proof was lost");
    let mut bytes = vec![0; file.get_length()? as usize];
    file.read_at(0, &mut bytes)?;
    let proof = borsh::from_slice::<Proofs>(&bytes)?[&id].clone();
    let packed = store.read_packed_round(round)?.unwrap();
    Ok(Some(packed.build_transaction(packed.record.record.find_entry_index(id).unwrap(), proof)))
}

/// What outlives a validator's process, apart from its disk.
#[derive(Clone)]
pub struct Environment {
    pub holdouts: BTreeSet<u8>,
    /// The periods for which it has told its peers that it has its files.
    pub confirmed_periods: BTreeSet<Period>,
}

impl Default for Environment {
    fn default() -> Self {
        Self { holdouts: HOLDOUT_ROUNDS.into(), confirmed_periods: BTreeSet::new() }
    }
}

pub struct Archiver<'a> {
    pub store: Arc<Store>,
    /// `None` after a failed commit.
    pub writer: Option<StoreWriter>,
    environment: &'a mut Environment,
    /// Called at each pause. It returns `false` to interrupt.
    pub pause: Box<dyn FnMut(&Store) -> bool + 'a>,
}

impl<'a> Archiver<'a> {
    pub fn new(writer: StoreWriter, environment: &'a mut Environment) -> Self {
        let store = Arc::clone(writer.get_store());
        Self { store, writer: Some(writer), environment, pause: Box::new(|_| true) }
    }

    pub fn write_pack(&self, period: Period) -> Result<(), StorageError> {
        let mut pack = self.store.get_packs().create_pack(period)?;
        for round in self.store.get_genesis().get_periods().get_rounds(period) {
            pack.add_round(&self.store.read_packed_round(round)?.unwrap())?;
        }
        pack.finish()
    }

    /// Writes the files of `period` that do not exist.
    pub fn encode_period(&mut self, period: Period) -> Result<(), StorageError> {
        let (store, mut proofs) = (&self.store, Proofs::new());
        if !store.get_packs().has_pack(period) {
            self.write_pack(period)?;
        }
        if store.get_packs().open_shard_file(period, SHARD_NAME)?.is_none() {
            for round in store.get_genesis().get_periods().get_rounds(period) {
                for entry in store.read_record(round)?.unwrap().record.entries {
                    let id = entry.header.compute_id();
                    proofs.insert(id, store.read_transaction(round, id)?.unwrap().proof);
                }
            }
            let mut file = store.get_packs().create_shard_file(period)?;
            borsh::to_vec(&proofs)?.chunks(256).try_for_each(|bytes| file.append_bytes(bytes))?;
            file.finish(SHARD_NAME)?;
        }
        self.environment.confirmed_periods.insert(period);
        Ok(())
    }

    pub fn prune_periods(&mut self, last_period: Period) -> Result<(), StorageError> {
        Arc::clone(&self.store).prune_periods(last_period, self)
    }

    /// Encodes and prunes the first `period_count` periods, one at a time.
    pub fn archive_periods(&mut self, period_count: u64) -> Result<(), StorageError> {
        (0..period_count).try_for_each(|period| {
            self.encode_period(period)?;
            self.prune_periods(period)
        })
    }
}

impl PruningHost for Archiver<'_> {
    fn commit_checkpoint(&mut self) -> Option<()> {
        self.writer = Some(self.writer.take()?.commit_repair(Repair::ReplayCheckpoint).ok()?);
        Some(())
    }

    fn remove_holdout(&mut self, digest: BenchmarkDigest) -> io::Result<u64> {
        Ok(self.environment.holdouts.remove(&digest.0[0]).into())
    }

    fn pause_after(&mut self, _length: u64) -> bool {
        (self.pause)(&self.store)
    }
}

/// Asserts that `store` has all of `scenario`, that it reports no damage, and that each deleted
/// holdout is in a pruned period.
#[track_caller]
pub fn assert_complete(scenario: &Scenario, store: &Store, environment: &Environment) {
    let expected = scenario.compute_expected(scenario.batches.len());
    assert_eq!(scenario.read_content(store).unwrap(), expected);
    assert_eq!(store.get_activation_rounds(), CHANGE_ROUNDS.map(|round| round + 2));
    for round in CHANGE_ROUNDS {
        let transition: ConfigurationTransition = store.read_transition(round + 2).unwrap();
        let header = store.read_header(round).unwrap().unwrap().header;
        assert_eq!(header.scheduled_configuration_hash, Some(transition.configuration.get_hash()));
    }
    for first_round in HOLDOUT_ROUNDS.into_iter().filter(|r| !environment.holdouts.contains(r)) {
        let round = store.get_packs().find_holdout(BenchmarkDigest([first_round; 32])).unwrap();
        assert_eq!(round, Some(first_round.into()));
        let next_first_round = HOLDOUT_ROUNDS.into_iter().find(|other| *other > first_round);
        assert!(store.is_packed(Round::from(next_first_round.unwrap()) - 1));
    }
    for &period in &environment.confirmed_periods {
        assert!(store.get_packs().open_shard_file(period, SHARD_NAME).unwrap().is_some());
        for round in store.get_genesis().get_periods().get_rounds(period) {
            store.get_packs().verify_round(round).unwrap();
        }
    }
    assert_eq!(store.take_damaged_rounds(), BTreeSet::new());
    assert_eq!(store.get_packs().take_damaged_periods(), BTreeSet::new());
}

/// Returns the disk after all of `scenario` and the pruning of its first `period_count` periods.
pub fn build_pruned_disk(scenario: &Scenario, period_count: u64) -> (SimulatedDisk, Environment) {
    let (disk, mut environment) = (SimulatedDisk::default(), Environment::default());
    let writer = scenario.commit_batches(scenario.open_writer(&disk).unwrap(), ..);
    let mut archiver = Archiver::new(writer, &mut environment);
    archiver.archive_periods(period_count).unwrap();
    let disk = disk.copy_after_crash();
    drop(archiver);
    (disk, environment)
}
