//! Passes the results and timeouts of relays to their rounds, and to the backfill (rule A10).

use std::time::Duration;

use bytes::Bytes;
use zkpot_ledger::{RelayId, Round, Transaction, TransactionId};

use super::Replica;
use crate::relays::{Relay, RelayTimeout};

impl Replica {
    /// `decoded_at` is the monotonic time at which the host had the `proofs`.
    pub(super) fn handle_relay_ended(
        &mut self,
        round: Round,
        relay_id: RelayId,
        proofs: Vec<Option<Bytes>>,
        decoded_at: Duration,
    ) {
        // The result may be that of an abandoned relay, whose plan has since been sent for another round.
        if self.context.relays.find_round(relay_id) == Some(round)
            && let Some(relay) = self.context.relays.remove_relay(relay_id)
        {
            self.finish_relay(relay, proofs, decoded_at);
        }
    }

    pub(super) fn handle_relay_timeouts(&mut self) {
        while let Some(timeout) = self.context.poll_relay_timeout() {
            match timeout {
                RelayTimeout::Overdue(round, ids) => {
                    if let Some(round) = self.rounds.get_mut(round) {
                        round.handle_overdue_proofs(&ids, &mut self.context);
                    }
                    self.resume_backfill(round, &ids);
                }
                RelayTimeout::Abandoned(relay) => {
                    self.finish_relay(relay, Vec::new(), self.context.clock.get_time());
                }
            }
        }
    }

    /// Members beyond the end of `proofs` are not decoded.
    fn finish_relay(&mut self, relay: Relay, proofs: Vec<Option<Bytes>>, decoded_at: Duration) {
        let (ids, mut proofs) = (Vec::from_iter(relay.iterate_ids()), proofs.into_iter());
        let Relay { round, members, charges, .. } = relay;
        let results = members.into_iter().filter_map(|member| {
            let (proof, (id, signed_header)) = (proofs.next().flatten(), member?);
            Some((id, proof.map(|proof| Transaction { signed_header, proof })))
        });
        if let Some(round) = self.rounds.get_mut(round) {
            round.finish_relay(results.collect(), charges, decoded_at, &mut self.context);
        } else {
            let transactions = results.filter_map(|(id, transaction)| Some((id, transaction?)));
            self.backfill.start_jobs(round, transactions.collect(), false, &mut self.context);
        }
        self.resume_backfill(round, &ids);
    }

    /// The backfill skips a transaction while its pieces are expected (rule R6).
    fn resume_backfill(&mut self, round: Round, ids: &[TransactionId]) {
        for id in ids.iter().filter(|id| !self.context.verifications.is_pending(id)) {
            self.backfill.resume_transaction(round, *id);
        }
    }
}
