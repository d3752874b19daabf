//! A Byzantine validator: the correct node, with its outgoing messages rewritten and re-signed.

use std::sync::{Arc, RwLock};

use bytes::Bytes;
use zkpot_consensus::{ClosingAnnouncement, IdSet, Message, Proposal, RoundMessage, SignedBallot};
use zkpot_ledger::claims::{Closed, Finalize, Manifest, Notarize, Nullify};
use zkpot_ledger::{
    Claim, Committee, Configuration, Ed25519, Piece, PublicKey, RecordHash, Round, SecretKey,
    Signed, TransactionId, Verified,
};
use zkpot_node::{ArchiveDecorator, ArchiveRequest, BenchmarkMessage, MessageDecorator};

use crate::workload::Behavior;

/// How far ahead a forged heartbeat claims to be.
const FALSE_LEAD_ROUND_COUNT: Round = 5;

pub struct Adversary {
    /// It signs under the genesis, so after a configuration change its forgeries are invalid.
    genesis: Arc<Configuration>,
    key: SecretKey,
    behavior: RwLock<Option<Behavior>>,
}

impl Adversary {
    pub fn new(genesis: Arc<Configuration>, key: SecretKey) -> Self {
        Self { genesis, key, behavior: RwLock::new(None) }
    }

    pub fn set_behavior(&self, behavior: Option<Behavior>) {
        *self.behavior.write().expect("no holder panics") = behavior;
    }

    /// Returns the behavior, unless it concerns only pieces.
    fn get_message_behavior(&self) -> Option<Behavior> {
        let behavior = *self.behavior.read().expect("no holder panics");
        behavior.filter(|each| !matches!(each, Behavior::WithholdPieces | Behavior::CorruptPieces))
    }

    fn sign_claim<C: Claim>(&self, round: Round, claim: C) -> Option<Signed<C>> {
        let committee = Committee::new(round, Arc::clone(&self.genesis), &Ed25519);
        committee.sign_claim(&self.key, claim).map(Verified::into_inner)
    }

    /// Returns a manifest of `ids`, followed by its content.
    fn forge_manifest(&self, round: Round, ids: IdSet) -> Vec<RoundMessage> {
        let manifest = self.sign_claim(round, Manifest { content_hash: ids.compute_hash() });
        manifest.map(RoundMessage::Manifest).into_iter().chain([RoundMessage::IdSet(ids)]).collect()
    }

    /// Returns ballots for another record, and one against the view.
    fn forge_ballots(&self, round: Round, view: u32) -> Vec<RoundMessage> {
        let record_hash = RecordHash([0xee; 32]);
        let ballots = [
            self.sign_claim(round, Notarize { view, record_hash }).map(SignedBallot::Notarize),
            self.sign_claim(round, Finalize { view, record_hash }).map(SignedBallot::Finalize),
            self.sign_claim(round, Nullify { view }).map(SignedBallot::Nullify),
        ];
        ballots.into_iter().flatten().map(RoundMessage::Ballot).collect()
    }

    fn rewrite_round_message(
        &self,
        behavior: Behavior,
        round: Round,
        message: RoundMessage,
    ) -> Vec<RoundMessage> {
        use RoundMessage as M;
        match (behavior, message) {
            (Behavior::Censor, M::Admissions(_) | M::BatchAdmissions(_))
            | (Behavior::DelaySeal, M::Closed(_) | M::ClosedCertificate(_) | M::Manifest(_)) => {
                Vec::new()
            }
            (Behavior::Censor | Behavior::Equivocate, M::Manifest(_)) => {
                self.forge_manifest(round, IdSet::default())
            }
            (Behavior::FakeIds, M::Manifest(_)) => self.forge_manifest(round, create_fake_ids()),
            (Behavior::FakeIds, M::Inventory(_) | M::InventoryHash(_)) => {
                vec![M::Inventory(create_fake_ids())]
            }
            (Behavior::Equivocate, M::Ballot(SignedBallot::Notarize(signed))) => {
                self.forge_ballots(round, signed.claim.view)
            }
            (Behavior::Equivocate, M::Ballot(_)) => Vec::new(),
            (
                Behavior::Equivocate | Behavior::Censor,
                M::Proposal(view, Proposal::Fresh(mut manifests)),
            ) => {
                manifests.pop();
                vec![M::Proposal(view, Proposal::Fresh(manifests))]
            }
            (Behavior::FakeIds, M::Announcement(_)) => {
                let content_hash = create_fake_ids().compute_hash();
                let announcement = ClosingAnnouncement { content_hash, is_exhaustive: true };
                vec![M::Announcement(announcement), M::IdSet(create_fake_ids())]
            }
            (Behavior::CorruptData, M::Admissions(mut admissions)) => {
                let votes =
                    admissions.iter_mut().flat_map(|entry| &mut entry.certificate.signatures);
                votes.for_each(|vote| vote.signature.0[0] ^= 1);
                vec![M::Admissions(admissions)]
            }
            (Behavior::CorruptData, M::BatchAdmissions(mut admissions)) => {
                let votes = (admissions.iter_mut())
                    .flat_map(|entry| &mut Arc::make_mut(&mut entry.certificate).votes);
                votes.for_each(|vote| vote.signature.0[0] ^= 1);
                vec![M::BatchAdmissions(admissions)]
            }
            (_, message) => vec![message],
        }
    }
}

impl MessageDecorator for Adversary {
    /// Every adversary sends the correct manifest of a benchmark, and none supplies the file.
    fn decorate_benchmark_reply(&self, mut reply: BenchmarkMessage) -> Option<BenchmarkMessage> {
        match (self.get_message_behavior(), &mut reply) {
            (None, _) => {}
            (Some(Behavior::HeartbeatsOnly | Behavior::Withhold), _) => return None,
            (Some(_), BenchmarkMessage::Blocks(_, blocks)) => {
                blocks.iter_mut().for_each(|(_, block)| *block = invert_bytes(block).into());
            }
            (Some(_), _) => {}
        }
        Some(reply)
    }

    /// No adversary supplies its piece of a relay.
    fn decorate_piece(&self, piece: Piece) -> Option<Piece> {
        match *self.behavior.read().expect("no holder panics") {
            None => Some(piece),
            Some(Behavior::HeartbeatsOnly | Behavior::Withhold | Behavior::WithholdPieces) => None,
            Some(_) => Some(Piece { bytes: invert_bytes(&piece.bytes), ..piece }),
        }
    }

    fn decorate_message(&self, recipient: PublicKey, message: &Message) -> Vec<Message> {
        let behavior = self.get_message_behavior();
        // All adversaries agree on which half of the validators they deceive.
        let is_deceived = self.genesis.find_validator_index(&recipient).is_some_and(|i| i % 2 == 1);
        match (behavior, message.clone()) {
            (None, message) => vec![message],
            (Some(Behavior::Withhold | Behavior::Equivocate), message) if !is_deceived => {
                vec![message]
            }
            (Some(behavior), Message::Round(round, message))
                if !matches!(behavior, Behavior::HeartbeatsOnly | Behavior::Withhold) =>
            {
                let messages = self.rewrite_round_message(behavior, round, message);
                messages.into_iter().map(|message| Message::Round(round, message)).collect()
            }
            (Some(Behavior::CloseEarly), Message::Heartbeat(heartbeat)) => {
                let round = heartbeat.final_round + 1;
                let closed = self.sign_claim(round, Closed).map(RoundMessage::Closed);
                let closed = closed.map(|closed| Message::Round(round, closed));
                closed.into_iter().chain([Message::Heartbeat(heartbeat)]).collect()
            }
            (Some(Behavior::CorruptData), message) => vec![corrupt_history(message)],
            (Some(_), message @ Message::Heartbeat(_)) => vec![message],
            (Some(Behavior::HeartbeatsOnly | Behavior::Withhold), _) => Vec::new(),
            (Some(_), message) => vec![message],
        }
    }
}

/// Every adversary claims its shards, and none supplies them.
impl ArchiveDecorator for Adversary {
    fn decorate_reply(
        &self,
        request: ArchiveRequest,
        value: Option<Bytes>,
    ) -> Option<Option<Bytes>> {
        match (self.get_message_behavior(), request) {
            (None, _) | (_, ArchiveRequest::Inventory(_)) => Some(value),
            (Some(Behavior::HeartbeatsOnly | Behavior::Withhold), _) => None,
            (Some(_), _) => Some(value.map(|bytes| invert_bytes(&bytes))),
        }
    }
}

/// Forges the responses to a validator that is catching up.
fn corrupt_history(mut message: Message) -> Message {
    match &mut message {
        Message::Heartbeat(heartbeat) => heartbeat.final_round += FALSE_LEAD_ROUND_COUNT,
        Message::Records(records) => {
            records.iter_mut().for_each(|entry| entry.record.entries.truncate(1));
        }
        Message::Transactions(_, transactions) => {
            transactions.iter_mut().for_each(|entry| entry.proof = invert_bytes(&entry.proof));
        }
        _ => {}
    }
    message
}

fn create_fake_ids() -> IdSet {
    (0..=u8::MAX).map(|byte| TransactionId([byte; 32])).collect()
}

fn invert_bytes(bytes: &[u8]) -> Bytes {
    bytes.iter().map(|byte| !byte).collect()
}
