//! Withdrawals of rolling holdouts, from rules version 4 on.
//!
//! The state has only the latest withdrawn digests, so that it stays bounded. Each header lists its
//! round's withdrawals, so a curator that follows the headers learns of all of them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::scoring::Headers;
use crate::{BenchmarkDigest, Body, Configuration, Digest, HoldoutQueue, PublicKey, TransactionId};

/// The number of withdrawn digests whose announcement has no effect.
pub const MAX_WITHDRAWN_DIGEST_COUNT: usize = 256;

/// A curator's statement that a holdout must score no round. The holdout need not be announced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Withdrawal {
    /// The digest of the salted benchmark.
    pub digest: BenchmarkDigest,
    /// Identifies the holdout's file to a curator that reads it again and draws another salt.
    /// Validators do not interpret it.
    pub source_id: Option<Digest>,
}

impl HoldoutQueue {
    /// Returns whether a withdrawal of `digest` by `sender` can take effect in the round after this
    /// queue, which has `configuration`. It cannot for a released holdout, or for another curator's.
    pub fn is_withdrawable(
        &self,
        digest: BenchmarkDigest,
        sender: &PublicKey,
        configuration: &Configuration,
    ) -> bool {
        self.find_holdout(digest).is_none_or(|holdout| {
            holdout.first_round.is_none()
                && (holdout.curator == *sender || !configuration.is_curator(&holdout.curator))
        })
    }
}

/// Moves the holdouts that `headers` withdraw from `queue` to the end of `withdrawn_digests`, and
/// returns the withdrawals that took effect, in ascending order of id.
pub(crate) fn apply_withdrawals(
    queue: &mut HoldoutQueue,
    withdrawn_digests: &mut Vec<BenchmarkDigest>,
    configuration: &Configuration,
    headers: &Headers,
) -> Vec<(TransactionId, Withdrawal)> {
    let mut effective = Vec::new();
    for (&id, header) in headers {
        if let Body::Withdrawal(withdrawal) = header.body
            && queue.is_withdrawable(withdrawal.digest, &header.sender, configuration)
            && !withdrawn_digests.contains(&withdrawal.digest)
        {
            queue.0.retain(|holdout| holdout.digest != withdrawal.digest);
            withdrawn_digests.push(withdrawal.digest);
            effective.push((id, withdrawal));
        }
    }
    withdrawn_digests.drain(..withdrawn_digests.len().saturating_sub(MAX_WITHDRAWN_DIGEST_COUNT));
    effective
}
