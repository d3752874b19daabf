//! The requests for the operators' proposals.

use zkpot_api::{ProposalStatus, paths};
use zkpot_ledger::{Digest, Round};

use super::{Endpoint, REPORT_WAIT, RequestError, SMALL_RESPONSE};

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
        self.fetch_with_wait(request, REPORT_WAIT, SMALL_RESPONSE).await
    }
}
