//! Compares the stored headers with those of validators that have no link to this one (rule R10).

use std::sync::Arc;

use parking_lot::Mutex;
use zkpot_consensus::{HeaderComparison, HistoryReader, compare_header};
use zkpot_ledger::{Configuration, FinalHeader, Round};
use zkpot_storage::Store;
use zkpot_transport::{ForkDetector, FormerAddress};

use crate::maintenance::archive::retired::ValidatorHistory;
use crate::signatures::ValidatorScheme;
use crate::view::ReplicaView;

pub(crate) struct LedgerForkDetector {
    view: Arc<ReplicaView>,
    history: Box<dyn HistoryReader + Send + Sync>,
    store: Arc<Store>,
    validator_history: Mutex<ValidatorHistory>,
}

impl LedgerForkDetector {
    pub fn new(
        view: Arc<ReplicaView>,
        history: impl HistoryReader + Send + Sync + 'static,
        store: Arc<Store>,
        genesis: &Configuration,
    ) -> Self {
        let validator_history = Mutex::new(ValidatorHistory::new(genesis));
        Self { view, history: Box::new(history), store, validator_history }
    }
}

impl ForkDetector for LedgerForkDetector {
    fn list_former_addresses(&self) -> Vec<FormerAddress> {
        self.validator_history.lock().list_former_addresses(&self.store)
    }

    fn has_quorum(&self) -> bool {
        self.view.get_status().has_quorum
    }

    fn get_final_round(&self) -> Round {
        self.view.get_status().final_round
    }

    fn read_header(&self, round: Round) -> Option<FinalHeader> {
        self.history.read_header(round)
    }

    fn check_header(&self, other: FinalHeader) -> Option<HeaderComparison> {
        let comparison = compare_header(&*self.history, other, &ValidatorScheme)?;
        if let HeaderComparison::Conflicting(header) = &comparison {
            self.view.record_conflict(Arc::clone(header));
        }
        Some(comparison)
    }
}
