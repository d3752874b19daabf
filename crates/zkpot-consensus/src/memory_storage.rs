//! The reference implementation of a host's storage.

use std::collections::BTreeMap;
use std::sync::Arc;

use zkpot_ledger::{
    Configuration, FinalHeader, FinalRecord, LedgerState, Round, Settings, Transaction,
    TransactionId,
};

use crate::{
    DataOrigin, DurableState, HistoryCoverage, HistoryReader, JournalEntry, ReportingState, Write,
};

/// Storage in memory, for simulations and as the reference for what each [`Write`] means.
#[derive(Clone, Debug)]
pub struct MemoryStorage {
    ledger: LedgerState,
    coverage: HistoryCoverage,
    /// By activation round.
    configurations: BTreeMap<Round, Arc<Configuration>>,
    reporting_state: ReportingState,
    journal: Vec<(Round, JournalEntry)>,
    records: BTreeMap<Round, Arc<FinalRecord>>,
    transactions: BTreeMap<(Round, TransactionId), Transaction>,
}

impl MemoryStorage {
    /// Creates an empty disk.
    pub fn new(genesis: Arc<Configuration>) -> Self {
        let DurableState { ledger, coverage, reporting_state, journal, .. } =
            DurableState::from_genesis(Arc::clone(&genesis));
        Self {
            ledger,
            coverage,
            configurations: [(genesis.activation_round, genesis)].into(),
            reporting_state,
            journal,
            records: BTreeMap::new(),
            transactions: BTreeMap::new(),
        }
    }

    /// Applies one write.
    pub fn apply_write(&mut self, write: Write) {
        match write {
            Write::Journal(round, entry) => self.journal.push((round, entry)),
            Write::Transaction(round, id, transaction) => {
                self.transactions.insert((round, id), transaction);
            }
            Write::Record { record, state, discarded_transactions } => {
                let final_round = state.get_round();
                self.journal.retain(|(round, _)| *round != final_round);
                for id in discarded_transactions {
                    self.transactions.remove(&(final_round, id));
                }
                let scheduled = state.get_scheduled_configuration().cloned();
                self.insert_record(record, scheduled);
                self.ledger = state;
            }
            Write::State(state) => {
                self.journal.retain(|(round, _)| *round > state.get_round());
                self.coverage.add_state(self.ledger.get_round(), &state);
                self.ledger = state;
            }
            Write::EarlierRecord { record, scheduled } => {
                let round = record.record.header.round;
                self.transactions.retain(|(other_round, id), _| {
                    *other_round != round || record.record.find_entry_index(*id).is_some()
                });
                self.coverage.add_record(round);
                self.insert_record(record, scheduled);
            }
            Write::SkippedRound(round) => self.coverage.skipped_round = round,
            Write::ReportingState(reporting_state) => self.reporting_state = reporting_state,
        }
    }

    /// Returns which final rounds it lacks.
    pub fn get_coverage(&self) -> &HistoryCoverage {
        &self.coverage
    }

    /// Returns what a replica starts from.
    pub fn load_state(&self) -> DurableState {
        let first_open_key = (self.ledger.get_round() + 1, TransactionId([0; 32]));
        DurableState {
            ledger: self.ledger.clone(),
            coverage: self.coverage.clone(),
            reporting_state: self.reporting_state.clone(),
            journal: self.journal.clone(),
            stored_transactions: self
                .transactions
                .range(first_open_key..)
                .map(|(key, _)| *key)
                .collect(),
            max_reported_round: self.reporting_state.reported_round,
            origin: DataOrigin::Original,
        }
    }

    fn insert_record(&mut self, record: Arc<FinalRecord>, scheduled: Option<Arc<Configuration>>) {
        self.configurations
            .extend(scheduled.map(|scheduled| (scheduled.activation_round, scheduled)));
        self.records.insert(record.record.header.round, record);
    }
}

impl HistoryReader for MemoryStorage {
    fn read_record(&self, round: Round) -> Option<Arc<FinalRecord>> {
        self.records.get(&round).cloned()
    }

    fn read_header(&self, round: Round) -> Option<FinalHeader> {
        self.records.get(&round).map(|record| record.to_final_header())
    }

    fn list_activation_rounds(&self) -> Vec<Round> {
        self.configurations.keys().copied().collect()
    }

    fn read_settings(&self, activation_round: Round) -> Option<Settings> {
        self.configurations
            .get(&activation_round)
            .map(|configuration| configuration.select_hashed())
    }

    fn read_transaction(&self, round: Round, id: TransactionId) -> Option<Transaction> {
        self.transactions.get(&(round, id)).cloned()
    }
}
