//! Reads the operators' proposals. No record lists them, so f + 1 validators must give the same answer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use zkpot_api::ProposalStatus;
use zkpot_ledger::{Digest, Round, Threshold};

use super::LedgerReader;
use crate::{Endpoint, QuorumRead, ReadError};

impl LedgerReader {
    /// Returns the hashes of the open proposals, as of `final_round` or a later round.
    pub async fn list_proposals(&self, final_round: Round) -> Result<Vec<Digest>, ReadError> {
        if final_round == 0 {
            return Ok(Vec::new());
        }
        let fetch = |endpoint: Arc<Endpoint>| async move {
            endpoint.list_proposals(final_round).await.map(BTreeSet::from_iter)
        };
        let read = self.get_validators().query_quorum("the open proposals", fetch).await?;
        let QuorumRead { value: answers, validator_count, .. } = read.require_quorum()?;
        let mut counts = BTreeMap::<Digest, usize>::new();
        answers.into_iter().flatten().for_each(|hash| *counts.entry(hash).or_default() += 1);
        counts.retain(|_, count| Threshold::OneCorrect.is_reached(*count, validator_count));
        Ok(counts.into_keys().collect())
    }

    /// Returns the status of the proposal `hash`, as of `final_round` or a later round. It is `None` if the
    /// proposal was never opened, or has expired.
    pub async fn fetch_proposal(
        &self,
        final_round: Round,
        hash: Digest,
    ) -> Result<Option<ProposalStatus>, ReadError> {
        if final_round == 0 {
            return Ok(None);
        }
        let fetch = |endpoint: Arc<Endpoint>| async move {
            endpoint.fetch_proposal(final_round, hash).await
        };
        let validators = self.get_validators();
        let query = || validators.query_agreement(format!("proposal {hash}"), fetch);
        match query().await {
            // The answers of correct validators differ while a record with approvals becomes final.
            Err(ReadError::Unconfirmed { .. }) => query().await,
            result => result,
        }
    }
}
