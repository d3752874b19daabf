//! Well-typed messages with meaningless or extreme contents.

use rand::RngExt;
use rand::seq::IteratorRandom;
use zkpot_consensus::{
    ClosingAnnouncement, DifferenceRequest, Heartbeat, IdSet, IdSetDifference, InventoryHash,
    Message, Proposal, RoundMessage, SignedBallot, StateQuery,
};
use zkpot_ledger::claims::{Closed, Manifest, Nullify, View};
use zkpot_ledger::{BootId, Claim, Digest, RecordHash, Round, Signed, TransactionId};

use super::Attack;
use crate::{Counter, HostIndex};

impl Attack<'_> {
    pub(super) fn send_garbage(&mut self) {
        let (sender, victims) = (self.draw_member(), self.attacker.draw_victims());
        let round = self.draw_round();
        let message = match self.attacker.random.random_range(0..16) {
            0 => Message::RecordRequest(round),
            1 => Message::TransactionRequest(round, self.draw_ids().as_slice().to_vec()),
            2 => Message::Transactions(round, Vec::new()),
            3 => Message::Heartbeat(self.draw_heartbeat()),
            4 => Message::SnapshotRequest(round),
            5 => Message::HistoryRequest(self.draw_round(), round),
            6 => Message::StateQuery(StateQuery {
                challenge: Digest([0; 32]),
                final_round: self.draw_number(0),
                record_hash: RecordHash([0; 32]),
                min_round: round,
            }),
            _ => Message::Round(round, self.draw_round_message(sender)),
        };
        self.attacker.send_after(0, sender, victims, message);
        self.coverage.increment(Counter::GarbageSent);
    }

    fn draw_round_message(&mut self, sender: HostIndex) -> RoundMessage {
        let (ids, view) = (self.draw_ids(), self.draw_number(0) as View);
        let content_hash = ids.compute_hash();
        match self.attacker.random.random_range(0..17) {
            0 => RoundMessage::Reopened,
            1 => RoundMessage::Candidate(content_hash),
            2 => RoundMessage::Candidate(Digest(self.attacker.random.random())),
            3 => RoundMessage::Inventory(ids),
            4 => RoundMessage::IdSet(ids),
            5 => RoundMessage::IdSetRequest(content_hash),
            6 => RoundMessage::AdmissionRequest(ids.as_slice().to_vec()),
            7 => RoundMessage::Proposal(view, Proposal::Notarized(RecordHash(content_hash.0))),
            8 => RoundMessage::Proposal(view, Proposal::Fresh(Vec::new())),
            9 => RoundMessage::Admissions(Vec::new()),
            10 => RoundMessage::Closed(self.draw_signed(sender, Closed)),
            11 => RoundMessage::Manifest(self.draw_signed(sender, Manifest { content_hash })),
            12 => RoundMessage::Announcement(ClosingAnnouncement {
                content_hash,
                is_exhaustive: view.is_multiple_of(2),
            }),
            13 => RoundMessage::InventoryHash(InventoryHash {
                content_hash,
                id_count: self.draw_number(5) as u32,
            }),
            14 => {
                let inventory_count = Some(self.draw_number(1) as u32);
                RoundMessage::DifferenceRequest(DifferenceRequest::new(
                    content_hash,
                    inventory_count,
                    &ids,
                ))
            }
            15 => RoundMessage::Difference(IdSetDifference {
                content_hash,
                bucket_indexes: vec![view],
                ids: ids.as_slice().to_vec(),
            }),
            _ => RoundMessage::Ballot(SignedBallot::Nullify(
                self.draw_signed(sender, Nullify { view }),
            )),
        }
    }

    /// Signs `claim`, and usually alters the signer or the round.
    fn draw_signed<C: Claim>(&mut self, sender: HostIndex, claim: C) -> Signed<C> {
        let mut signatures = self.coalition.sign_claim(claim).into_iter();
        let (_, mut signed) = signatures.find(|(host, _)| *host == sender).expect("it is a member");
        match self.attacker.random.random_range(0..3) {
            0 => signed.signer = self.draw_number(signed.signer.into()) as u16,
            1 => signed.round = self.draw_round(),
            _ => {}
        }
        signed
    }

    fn draw_heartbeat(&mut self) -> Heartbeat {
        Heartbeat {
            boot_id: BootId(self.attacker.random.random()),
            sequence_number: self.draw_number(1),
            link_epoch: self.draw_number(1),
            final_round: self.draw_round(),
            backfilled_round: self.draw_round(),
            is_unable_to_sign: self.attacker.random.random(),
            is_receiving: self.attacker.random.random(),
            sent_at_us: self.draw_number(1),
            echo: None,
        }
    }

    /// Draws some admitted ids, and sometimes ids that do not exist.
    fn draw_ids(&mut self) -> IdSet {
        let random = &mut self.attacker.random;
        let (known_count, fake_count) = (random.random_range(0..4), random.random_range(0..2));
        let known_ids = self.admission.admissions.keys().copied().sample(random, known_count);
        known_ids
            .into_iter()
            .chain((0..fake_count).map(|_| TransactionId(random.random())))
            .collect()
    }

    fn draw_round(&mut self) -> Round {
        self.draw_number(self.coalition.get_round())
    }

    /// Draws a number that is usually `plausible`, and otherwise near it or at a limit.
    fn draw_number(&mut self, plausible: u64) -> u64 {
        let others = [0, plausible + 1, plausible + 2, 31, u64::MAX - 1, u64::MAX];
        others.get(self.attacker.random.random_range(0..16)).copied().unwrap_or(plausible)
    }
}
