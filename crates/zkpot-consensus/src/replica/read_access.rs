//! Which requests of a retired validator are served (rule V3).

use zkpot_ledger::{PublicKey, Round};

use super::Replica;
use crate::Message;

impl Replica {
    pub(super) fn may_read_round(&self, peer: &PublicKey, round: Round) -> bool {
        round <= self.reporter.get_last_readable_round(peer, &self.ledger)
    }

    /// Returns whether `peer` may read every round that a reply to `message` can describe.
    pub(super) fn may_send(&self, peer: &PublicKey, message: &Message) -> bool {
        let final_round = self.ledger.get_round();
        match message {
            // A reply with records ends at the last readable round.
            Message::RecordRequest(round)
            | Message::HistoryRequest(_, round)
            | Message::TransactionRequest(round, _)
            | Message::Round(round, _) => self.may_read_round(peer, *round),
            Message::StateQuery(_) | Message::SnapshotRequest(_) => {
                self.may_read_round(peer, final_round)
            }
            Message::RecoveryRequest(request) => {
                [peer, &request.requester].iter().all(|key| self.may_read_round(key, final_round))
            }
            _ => true,
        }
    }
}
