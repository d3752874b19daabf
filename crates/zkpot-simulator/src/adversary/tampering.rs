//! Changes to what the Byzantine replicas send, and forged responses in catch-up and recovery.

use std::rc::Rc;

use bytes::Bytes;
use rand::RngExt;
use rand::seq::IndexedMutRandom;
use zkpot_consensus::{
    AnswerContext, CompactAnswer, Heartbeat, HistoryPage, InventoryHash, Message, RecoveryAnswer,
    RecoveryRequest, RoundMessage, RoundSummary,
};
use zkpot_ledger::{BootId, Digest, FinalRecord, Outcome, Round, Signer, TransactionId};

use super::{Adversary, Behavior};
use crate::consortium::find_validator;
use crate::{Counter, Coverage, HostIndex, HostSet, MessageKind, Random, get_validator_signer};

impl Adversary {
    /// Returns what `recipient` gets instead of a Byzantine replica's `message`.
    pub fn tamper_with_message(
        &mut self,
        recipient: HostIndex,
        message: &Rc<Message>,
        coverage: &mut Coverage,
    ) -> Option<Rc<Message>> {
        let (kind, attacker) = (MessageKind::from_message(message), &mut self.attacker);
        let (withheld_kinds, victims) = self.withheld;
        // A replica that cannot recover is suspected, and then nobody waits for it.
        let avoids_suspicion =
            matches!(**message, Message::Heartbeat(_) | Message::RecoveryRequest(_));
        if withheld_kinds.contains(kind) && victims.contains(recipient)
            || attacker.behaviors.contains(Behavior::Idle) && !avoids_suspicion
            || kind == MessageKind::Recovery && attacker.draw_behavior(Behavior::LieInRecovery, 0.7)
            || kind == MessageKind::Proposal
                && !attacker.behaviors.is_disjoint(Behavior::FORGE_PROPOSALS)
                && attacker.random.random_bool(0.8)
        {
            coverage.increment(Counter::MessageWithheld);
            return None;
        }
        if !attacker.behaviors.contains(Behavior::LieInCatchUp) {
            return Some(Rc::clone(message));
        }
        let random = &mut attacker.random;
        let (counter, altered) = match &**message {
            Message::Heartbeat(heartbeat) if random.random_bool(0.3) => (
                Counter::FalseHeartbeatSent,
                Message::Heartbeat(alter_heartbeat(*heartbeat, random)),
            ),
            Message::Records(records) if !records.is_empty() => {
                let mut records = records.clone();
                let index = random.random_range(0..records.len());
                alter_record(&mut records[index], random);
                (Counter::FalseRecordSent, Message::Records(records))
            }
            Message::Round(round, RoundMessage::Difference(difference)) => {
                let mut difference = difference.clone();
                if random.random() || difference.ids.pop().is_none() {
                    difference.ids.push(TransactionId(random.random()));
                }
                (
                    Counter::FalseDifferenceSent,
                    Message::Round(*round, RoundMessage::Difference(difference)),
                )
            }
            Message::StateSummary(challenge, _) if random.random_bool(0.3) => {
                (Counter::MessageWithheld, Message::StateSummary(*challenge, Vec::new()))
            }
            Message::Snapshot(snapshot) if !snapshot.is_empty() => {
                let old_snapshot = self.old_snapshot.get_or_insert_with(|| snapshot.clone());
                if old_snapshot != snapshot && random.random() {
                    (Counter::OldSnapshotSent, Message::Snapshot(old_snapshot.clone()))
                } else {
                    let mut bytes = snapshot.to_vec();
                    bytes[random.random_range(0..snapshot.len())] ^= 1;
                    (Counter::FalseSnapshotSent, Message::Snapshot(bytes.into()))
                }
            }
            Message::History(page) => {
                let mut page: HistoryPage =
                    borsh::from_slice(page).expect("a replica has encoded it");
                alter_record(page.records.choose_mut(random)?, random);
                let page = borsh::to_vec(&page).expect("a page has a Borsh encoding");
                (Counter::FalseHistorySent, Message::History(page.into()))
            }
            Message::Transactions(round, transactions) => {
                let mut transactions = transactions.clone();
                for transaction in &mut transactions {
                    if random.random() {
                        transaction.proof = Bytes::from_static(b"no proof");
                    } else {
                        transaction.signed_header.signature.0[0] ^= 1;
                    }
                }
                (Counter::FalseTransactionSent, Message::Transactions(*round, transactions))
            }
            _ => return Some(Rc::clone(message)),
        };
        coverage.increment(counter);
        Some(Rc::new(altered))
    }

    pub(super) fn observe_recovery_message(
        &mut self,
        sender: HostIndex,
        message: &Rc<Message>,
        coverage: &mut Coverage,
    ) {
        match &**message {
            Message::RecoveryRequest(request)
                if self.attacker.correct.contains(sender)
                    && self.attacker.draw_behavior(Behavior::LieInRecovery, 0.8) =>
            {
                self.forge_recovery_answers(*request);
                coverage.increment(Counter::FalseRecoveryAnswerSent);
            }
            Message::RecoveryAnswer(answer, _) => {
                let RecoveryRequest { requester, responder, .. } = answer.request;
                if let Some(key) = find_validator(&requester).zip(find_validator(&responder)) {
                    self.old_answers.entry(key).or_insert_with(|| Rc::clone(message));
                }
            }
            _ => {}
        }
    }

    /// Answers falsely in the name of each validator, repeats the answers to an earlier boot, and
    /// collects answers for the next one.
    fn forge_recovery_answers(&mut self, request: RecoveryRequest) {
        let attacker = &mut self.attacker;
        let requester = find_validator(&request.requester);
        let Some((requester, sender)) =
            requester.zip(attacker.byzantine.draw_host(&mut attacker.random))
        else {
            return;
        };
        let recipients = HostSet::of([requester]);
        for responder in ((attacker.byzantine | attacker.correct) - recipients).iter() {
            let request = RecoveryRequest {
                responder: get_validator_signer(responder).get_public_key(),
                ..request
            };
            let signer = if attacker.byzantine.contains(responder) { responder } else { sender };
            let answer = forge_answer(request, &mut attacker.random);
            if attacker.random.random() {
                let compact = forge_compact_answer(answer.clone(), &mut attacker.random);
                attacker.send_after(0, sender, recipients, Message::CompactAnswer(compact.into()));
            }
            let signature =
                get_validator_signer(signer).sign_digest(&answer.compute_digest(self.chain_id));
            attacker.send_after(
                0,
                sender,
                recipients,
                Message::RecoveryAnswer(answer.into(), signature),
            );
            if let Some(old_answer) = self.old_answers.get(&(requester, responder)) {
                attacker.send_after(0, sender, recipients, Message::clone(old_answer));
            } else if attacker.correct.contains(responder) {
                attacker.send_after(
                    0,
                    sender,
                    HostSet::of([responder]),
                    Message::RecoveryRequest(request),
                );
            }
        }
    }
}

fn forge_answer(request: RecoveryRequest, random: &mut Random) -> RecoveryAnswer {
    let mut active_rounds: [RoundSummary; 2] = Default::default();
    if random.random_bool(0.2) {
        active_rounds[0].admitted_ids = [TransactionId(random.random())].into_iter().collect();
    }
    let final_round = if random.random_bool(0.7) { 0 } else { draw_false_round(2, random) };
    RecoveryAnswer { request, final_round, active_rounds }
}

fn forge_compact_answer(answer: RecoveryAnswer, random: &mut Random) -> CompactAnswer {
    let inventory = InventoryHash { content_hash: Digest(random.random()), id_count: 9 };
    let context = AnswerContext { wall_ms: u64::MAX, is_provisional: false, is_legacy: false };
    CompactAnswer {
        answer,
        context,
        inventories: [random.random_bool(0.5).then_some(inventory), None],
    }
}

fn draw_false_round(true_round: Round, random: &mut Random) -> Round {
    [0, true_round + 1, true_round + 2, true_round + 1_000, Round::MAX][random.random_range(0..5)]
}

fn alter_heartbeat(mut heartbeat: Heartbeat, random: &mut Random) -> Heartbeat {
    match random.random_range(0..8) {
        0 => heartbeat.boot_id = BootId(random.random()),
        1 => heartbeat.sent_at_us = u64::MAX,
        2 => heartbeat.echo = heartbeat.echo.map(|(id, us)| (id, us.saturating_sub(1_900_000))),
        3 => heartbeat.backfilled_round = Round::MAX,
        _ => heartbeat.final_round = draw_false_round(heartbeat.final_round, random),
    }
    heartbeat
}

fn alter_record(FinalRecord { record, certificate }: &mut FinalRecord, random: &mut Random) {
    match (random.random_range(0..6), record.entries.first_mut()) {
        (0, Some(entry)) => entry.outcome = Outcome::Scored { bank: 0, rank: Some(1), reward: 7 },
        (1, Some(_)) => drop(record.entries.pop()),
        (2, _) => record.header.proposer_order.rotate_left(1),
        (3, _) => certificate.signatures.truncate(certificate.signatures.len() - 1),
        (4, _) => certificate.claim.view += 1,
        _ => {
            record.header.unallocated += 1;
            certificate.claim.record_hash = record.header.compute_hash();
        }
    }
}
