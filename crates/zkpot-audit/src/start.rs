//! The state from which an audit replays. See `journal/audits-from-a-state.md`.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt, stream};
use zkpot_client::{LedgerReader, ReadError, follow_change};
use zkpot_files::FileFormat;
use zkpot_ledger::{
    ACTIVATION_DELAY, ChainError, ChangeProof, Configuration, ConfigurationChain, Ed25519,
    FinalHeader, LedgerState, Round,
};

use crate::{AuditError, AuditErrorKind};

const CONCURRENT_RECORD_COUNT: usize = 8;

/// What an audit or export takes from the rounds before its range.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum StartPoint {
    /// Only the state that the last of them commits to. Before rules version 3 no record commits to
    /// a state, and this equals [`StartPoint::Genesis`].
    #[default]
    State,
    /// Every record, approval and registration.
    Genesis,
}

/// A state, and the approved configurations up to its newest one.
pub(crate) struct Start {
    pub state: LedgerState,
    pub chain: Arc<ConfigurationChain>,
}

impl Start {
    pub fn from_genesis(genesis: Arc<Configuration>) -> Self {
        let chain = Arc::new(ConfigurationChain::new(Arc::clone(&genesis), &Ed25519));
        Self { state: LedgerState::from_genesis(genesis), chain }
    }

    /// Returns the state before `first_round`, or `None` if the replay must start at the genesis.
    pub async fn fetch_before(
        reader: &LedgerReader,
        first_round: Round,
        start_point: StartPoint,
    ) -> Result<Option<Self>, AuditError> {
        if start_point == StartPoint::Genesis || first_round <= 1 {
            return Ok(None);
        }
        let round = first_round - 1;
        let describe_failure = |error| AuditError::new(round, error);
        if reader.fetch_header(round).await.map_err(describe_failure)?.header.commitments.is_none()
        {
            return Ok(None);
        }
        let mut state = reader.fetch_period_state(round).await.map_err(describe_failure)?;
        let mut records = stream::iter(state.get_round() + 1..=round)
            .map(|round| async move { (round, reader.fetch_record(round).await) })
            .buffered(CONCURRENT_RECORD_COUNT);
        while let Some((round, record)) = records.next().await {
            let record = record.map_err(|error| AuditError::new(round, error))?;
            // This also compares the new state's hash with the header's.
            let next = state.apply_record(&record.record);
            state = next.map_err(|error| AuditError::new(round, error))?;
        }
        reader.synchronize().await.map_err(describe_failure)?;
        // The replay from the genesis finds the round of a change that lacks approvals.
        Ok(Some(Self { state, chain: reader.get_chain() }).filter(Self::is_approved))
    }

    /// Returns whether operators approved the configurations of the next two rounds. A quorum of
    /// validator keys alone can certify a state with any configuration.
    fn is_approved(&self) -> bool {
        let configurations =
            [self.state.get_configuration(), self.state.get_newest_configuration()];
        (self.state.get_round() + 1..).zip(configurations).all(|(round, configuration)| {
            let committee = self.chain.get_committee(round);
            committee.is_ok_and(|known| known.get_configuration_hash() == configuration.get_hash())
        })
    }
}

/// A [`Start`] with all that verifies it from the genesis, without a network.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct ExportedState {
    /// Every applied change up to the state's round, oldest first.
    changes: Vec<ChangeProof>,
    final_header: FinalHeader,
    state: LedgerState,
}

impl FileFormat for ExportedState {
    const NAME: &'static str = "exported state";
    const MAGIC: [u8; 8] = *b"ZKPOTXST";
    const MAX_LENGTH: u64 = 4 << 30;
}

impl ExportedState {
    pub async fn fetch_evidence(
        reader: &LedgerReader,
        state: LedgerState,
    ) -> Result<Self, ReadError> {
        let round = state.get_round();
        let changes = reader.fetch_approved_changes(round + ACTIVATION_DELAY).await?;
        Ok(Self { changes, final_header: reader.fetch_header(round).await?.into_inner(), state })
    }

    /// Checks that this is the certified state after `round`.
    pub fn verify_from(
        self,
        genesis: Arc<Configuration>,
        round: Round,
    ) -> Result<Start, AuditErrorKind> {
        let (expected, actual) = (genesis.chain_id, self.final_header.header.chain_id);
        if actual != expected {
            return Err(AuditErrorKind::WrongChain(ChainError::WrongChain { expected, actual }));
        }
        let mut chain = ConfigurationChain::new(genesis, &Ed25519);
        for change in self.changes {
            follow_change(&mut chain, change).map_err(AuditErrorKind::InvalidChange)?;
        }
        self.state.verify_commitment(&chain.verify_header(self.final_header)?.header)?;
        if self.state.get_round() != round {
            return Err(ChainError::HashMismatch { part: "state", round }.into());
        }
        let start = Start { state: self.state, chain: Arc::new(chain) };
        Some(start).filter(Start::is_approved).ok_or(AuditErrorKind::UnapprovedConfiguration)
    }
}
