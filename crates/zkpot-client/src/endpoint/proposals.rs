//! The requests for the operators' proposals.

use zkpot_api::{ProposalStatus, paths};
use zkpot_ledger::{Digest, Round};

use super::{Endpoint, REPORT_WAIT, RequestError, SMALL_RESPONSE};
use crate::read_error::check_answer;

impl Endpoint {
    /// Returns the hashes of the proposals that are open after `final_round` or a later round.
    pub(crate) async fn list_proposals(
        &self,
        final_round: Round,
    ) -> Result<Vec<Digest>, RequestError> {
        let request = self.build_get(paths::PROPOSALS, &[&final_round]);
        self.fetch_with_wait(request, REPORT_WAIT, SMALL_RESPONSE).await
    }

    /// Returns the status of the proposal `hash` after `final_round` or a later round.
    pub(crate) async fn fetch_proposal(
        &self,
        final_round: Round,
        hash: Digest,
    ) -> Result<Option<ProposalStatus>, RequestError> {
        let request = self.build_get(paths::PROPOSAL, &[&final_round, &hash]);
        let status = self.fetch_with_wait(request, REPORT_WAIT, SMALL_RESPONSE).await?;
        // An operator signs this content, and no number of validators may choose it.
        if let Some(ProposalStatus::Open(open)) = &status {
            check_answer(open.signed.proposal.compute_hash() == hash, "another proposal")?;
        }
        Ok(status)
    }
}
