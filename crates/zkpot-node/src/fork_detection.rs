//! Compares the stored headers with those of validators that have no link to this one (rule R10).

use std::sync::Arc;

use parking_lot::Mutex;
use zkpot_consensus::History;
use zkpot_consensus::{HeaderComparison, compare_header};
use zkpot_ledger::{Configuration, FinalHeader, Round};

use crate::archive::retired::{FormerAddress, ValidatorHistory};
use crate::signatures::ValidatorScheme;
use crate::storage::Store;
use crate::view::ReplicaView;

pub(crate) struct ForkDetector {
    view: Arc<ReplicaView>,
    history: Box<dyn History + Send + Sync>,
    store: Arc<Store>,
    validator_history: Mutex<ValidatorHistory>,
}

impl ForkDetector {
    pub fn new(
        view: Arc<ReplicaView>,
        history: impl History + Send + Sync + 'static,
        store: Arc<Store>,
        genesis: &Configuration,
    ) -> Self {
        let validator_history = Mutex::new(ValidatorHistory::new(genesis));
        Self { view, history: Box::new(history), store, validator_history }
    }

    /// Returns the newest first. It blocks.
    pub fn list_former_addresses(&self) -> Vec<FormerAddress> {
        self.validator_history.lock().list_former_addresses(&self.store)
    }

    pub fn has_quorum(&self) -> bool {
        self.view.get_status().has_quorum
    }

    pub fn get_final_round(&self) -> Round {
        self.view.get_status().final_round
    }

    /// It blocks.
    pub fn read_header(&self, round: Round) -> Option<FinalHeader> {
        self.history.read_header(round)
    }

    /// Compares `other` with the stored header, and publishes it if it proves a fork. It blocks.
    pub fn check_header(&self, other: FinalHeader) -> Option<HeaderComparison> {
        let comparison = compare_header(&*self.history, other, &ValidatorScheme)?;
        if let HeaderComparison::Conflicting(header) = &comparison {
            self.view.record_conflict(Arc::clone(header));
        }
        Some(comparison)
    }
}
