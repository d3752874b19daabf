//! A sequence of commits, and what `MemoryStorage`, the reference, holds after each.

use std::sync::Arc;

use bytes::Bytes;
use zkpot_consensus::{
    DurableState, HistoryCoverage, HistoryReader, JournalEntry, MemoryStorage, ReportingState,
    Write,
};
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{
    Configuration, Ed25519, FinalRecord, LedgerState, Round, Transaction, TransactionId,
};

use super::archive::read_whole_transaction;
use crate::testing::SimulatedDisk;
use crate::{StorageError, Store, StoreWriter};

/// Everything that a store shows.
#[derive(Debug, PartialEq)]
pub struct Content {
    ledger: LedgerState,
    coverage: HistoryCoverage,
    reporting_state: ReportingState,
    pub journal: Vec<(Round, JournalEntry)>,
    stored_transactions: Vec<(Round, TransactionId)>,
    pub records: Vec<Option<FinalRecord>>,
    transactions: Vec<Option<Transaction>>,
}

impl Content {
    #[track_caller]
    pub fn assert_same_history(&self, expected: &Self) {
        assert_eq!(
            (&self.records, &self.transactions),
            (&expected.records, &expected.transactions)
        );
    }

    /// Asserts that it differs from `expected` only by missing values of the open rounds.
    #[track_caller]
    pub fn assert_subset_of(&self, expected: &Self) {
        assert_eq!((&self.ledger, &self.records), (&expected.ledger, &expected.records));
        assert_eq!(self.reporting_state, expected.reporting_state);
        assert!(
            self.stored_transactions.iter().all(|id| expected.stored_transactions.contains(id))
        );
        assert!(self.journal.iter().all(|entry| expected.journal.contains(entry)));
        let mut pairs = self.transactions.iter().zip(&expected.transactions);
        assert!(pairs.all(|(actual, expected)| actual.is_none() || actual == expected));
    }
}

pub struct Scenario {
    pub genesis: Arc<Configuration>,
    pub batches: Vec<Vec<Write>>,
    round_count: Round,
    transaction_keys: Vec<(Round, TransactionId)>,
}

impl Scenario {
    /// In each round bank 0's transaction is stored before the record, bank 1's after it, and bank 2's is
    /// discarded. The next round's first writes precede the record.
    pub fn new(round_count: Round) -> Self {
        Self::with_consortium(&TestConsortium::new(1, 1, 3), round_count, |_| Vec::new())
    }

    /// The round after each state also records the result of `create_others`.
    pub fn with_consortium(
        consortium: &TestConsortium,
        round_count: Round,
        create_others: impl Fn(&LedgerState) -> Vec<Transaction>,
    ) -> Self {
        let genesis = consortium.build_genesis();
        let sign = |bank: usize, round: Round| {
            let proof = Bytes::from(format!("the proof of bank {bank} in round {round}"));
            consortium.sign_submission(bank, round, 50, proof)
        };
        let get_id = |transaction: &Transaction| transaction.get_header().compute_id();
        let write_transaction = |transaction: Transaction| {
            Write::Transaction(transaction.get_header().round, get_id(&transaction), transaction)
        };
        let write_ids = |round, transaction: Transaction| {
            Write::Journal(round, JournalEntry::IdSet([get_id(&transaction)].into_iter().collect()))
        };
        let mut state = LedgerState::from_genesis(Arc::clone(&genesis));
        let mut batches = vec![vec![write_transaction(sign(0, 1))]];
        let mut transaction_keys: Vec<_> = (1..=round_count + 1)
            .flat_map(|round| (0..3).map(move |bank| (round, bank)))
            .map(|(round, bank)| (round, get_id(&sign(bank, round))))
            .collect();
        for round in 1..=round_count {
            let context = state.get_round_context(round, &Ed25519).unwrap();
            let others = create_others(&state);
            let recorded = [&[sign(0, round), sign(1, round)], &others[..]].concat();
            transaction_keys.extend(others.iter().map(|transaction| (round, get_id(transaction))));
            let (record, next) =
                state.build_record(recorded.iter().map(|t| t.get_header())).unwrap();
            let record = Arc::new(consortium.finalize_record(context.get_committee(), record));
            let discarded_transactions = vec![get_id(&sign(2, round))];
            let reporting_state =
                ReportingState { reported_round: round, ..ReportingState::default() };
            state = next;
            batches.extend([
                [write_transaction(sign(2, round)), write_ids(round, sign(0, round))]
                    .into_iter()
                    .chain(others.into_iter().map(write_transaction))
                    .collect(),
                vec![
                    write_ids(round + 1, sign(1, round + 1)),
                    write_transaction(sign(0, round + 1)),
                    Write::Record { record, state: state.clone(), discarded_transactions },
                ],
                vec![write_transaction(sign(1, round)), Write::ReportingState(reporting_state)],
            ]);
        }
        Self { genesis, batches, round_count, transaction_keys }
    }

    pub fn open_writer(&self, disk: &SimulatedDisk) -> Result<StoreWriter, StorageError> {
        StoreWriter::open(disk.get_files(), Arc::clone(&self.genesis))
    }

    /// Commits the batches in `range`, without updating the index.
    pub fn commit_batches(
        &self,
        writer: StoreWriter,
        range: impl std::slice::SliceIndex<[Vec<Write>], Output = [Vec<Write>]>,
    ) -> StoreWriter {
        let mut batches = self.batches[range].iter().cloned();
        batches.try_fold(writer, |writer, batch| writer.commit_writes(batch, || {})).unwrap()
    }

    /// Returns the content after the first `batch_count` batches.
    pub fn compute_expected(&self, batch_count: usize) -> Content {
        let mut storage = MemoryStorage::new(Arc::clone(&self.genesis));
        self.batches[..batch_count].iter().flatten().for_each(|w| storage.apply_write(w.clone()));
        let records = (0..=self.round_count + 1).map(|round| storage.read_record(round));
        let records = records.map(|record| record.map(Arc::unwrap_or_clone)).collect();
        let transactions =
            self.transaction_keys.iter().map(|&(round, id)| storage.read_transaction(round, id));
        build_content(storage.load_state(), records, transactions.collect())
    }

    pub fn read_content(&self, store: &Store) -> Result<Content, StorageError> {
        let read_record = |round| {
            let record = store.read_record(round)?;
            assert_eq!(
                store.read_header(round)?,
                record.as_ref().map(FinalRecord::to_final_header)
            );
            Ok(record)
        };
        let records = (0..=self.round_count + 1).map(read_record);
        let records = records.collect::<Result<_, StorageError>>()?;
        let transactions = self
            .transaction_keys
            .iter()
            .map(|&(round, id)| read_whole_transaction(store, round, id));
        Ok(build_content(store.load_state()?, records, transactions.collect::<Result<_, _>>()?))
    }

    /// Opens `disk` and reads everything.
    pub fn recover_content(&self, disk: &SimulatedDisk) -> Result<Content, StorageError> {
        self.read_content(self.open_writer(disk)?.get_store())
    }
}

fn build_content(
    DurableState { ledger, coverage, reporting_state, journal, stored_transactions, .. }: DurableState,
    records: Vec<Option<FinalRecord>>,
    transactions: Vec<Option<Transaction>>,
) -> Content {
    Content {
        ledger,
        coverage,
        reporting_state,
        journal,
        stored_transactions,
        records,
        transactions,
    }
}
