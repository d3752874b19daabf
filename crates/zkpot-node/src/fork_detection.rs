//! Compares the stored headers with those of validators that have no link to this one (rule R10).

use std::sync::Arc;

use zkpot_consensus::History;
use zkpot_consensus::{HeaderComparison, compare_header};
use zkpot_ledger::{FinalHeader, Round};

use crate::signatures::ValidatorScheme;
use crate::view::ReplicaView;

pub(crate) struct ForkDetector {
    view: Arc<ReplicaView>,
    history: Box<dyn History + Send + Sync>,
}

impl ForkDetector {
    pub fn new(view: Arc<ReplicaView>, history: impl History + Send + Sync + 'static) -> Self {
        Self { view, history: Box::new(history) }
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
