//! Confirms each approved change of the validators in every round, until a record applies it.

use std::sync::Arc;

use zkpot_ledger::{ACTIVATION_DELAY, SecretKey, Signer};

use crate::view::{LedgerView, ReplicaView};
use crate::{ProposalConfirmer, WallClock};

/// Calls `confirmer` after each record, for each proposal that waits for confirmations.
pub(crate) async fn confirm_proposals(
    view: Arc<ReplicaView>,
    secret_key: Arc<SecretKey>,
    clock: Arc<dyn WallClock>,
    confirmer: ProposalConfirmer,
) {
    let (mut views, mut last_round) = (view.ledger.subscribe(), 0);
    loop {
        let is_new = |view: &LedgerView| {
            view.ledger.get_round() > last_round && view.reported_round.is_some()
        };
        let Ok(ledger) = views.wait_for(is_new).await.map(|view| Arc::clone(&view.ledger)) else {
            return;
        };
        last_round = ledger.get_round();
        let parent = ledger.get_newest_configuration();
        // A validator that catches up has outdated proposals. While a successor is pending, none applies.
        if clock.get_time_ms() > parent.timing.get_deadline_ms(last_round + ACTIVATION_DELAY)
            || parent.get_hash() != ledger.get_configuration().get_hash()
            || parent.find_validator_index(&secret_key.get_public_key()).is_none()
        {
            continue;
        }
        for open in ledger.get_proposals().iterate_open() {
            if !open.is_waiting || !open.signed.proposal.edits_validators() {
                continue;
            }
            let hash = open.signed.proposal.compute_hash();
            let confirmation =
                confirmer(Arc::clone(&secret_key), Arc::clone(parent), open.signed.clone());
            // The checks can outlast a round. If the next ones waited for them, the validators could
            // confirm in different rounds for ever.
            tokio::spawn(async move {
                match confirmation.await {
                    Ok(round) => {
                        tracing::info!(%hash, round, "confirmed a change of the validators")
                    }
                    Err(error) => {
                        tracing::warn!(%hash, %error, "did not confirm a change of the validators")
                    }
                }
            });
        }
    }
}
