//! Attacks on admission: late, invalid, hidden and replayed attempts.

use std::collections::BTreeMap;

use rand::RngExt;
use zkpot_consensus::{Admission, RoundMessage};
use zkpot_ledger::claims::{Ack, Vote};
use zkpot_ledger::{
    Attempt, AttemptId, DirectRequest, Goal, Header, PublicKey, SignedAttempt, Signer, Token,
    Transaction, TransactionId,
};

use super::pool::SignaturePool;
use super::{Attack, Behavior, Forgery};
use crate::{Counter, HostIndex, HostSet, get_validator_signer};

#[derive(Default)]
pub(super) struct AdmissionKnowledge {
    /// The attempts whose votes the adversary collects.
    headers: BTreeMap<AttemptId, Header>,
    votes: SignaturePool<Vote>,
    /// The admissions that it can serve, some of them forged.
    pub admissions: BTreeMap<TransactionId, Admission>,
}

impl Attack<'_> {
    /// Acts as the gateway of an attempt, without checking it or the time.
    pub(super) fn forward_attempt(
        &mut self,
        gateway: HostIndex,
        attempt: SignedAttempt,
        transaction: &Transaction,
    ) {
        let (header, attempt_id) = (transaction.get_header().clone(), attempt.attempt.compute_id());
        self.coverage.increment(Counter::UncheckedAttemptForwarded);
        self.send_now(
            gateway,
            self.attacker.correct,
            RoundMessage::Attempt(attempt, transaction.clone()),
        );
        if self.attacker.random.random() {
            let ids = [header.compute_id()].into_iter().collect();
            self.send_selectively(gateway, RoundMessage::Pending(ids));
        }
        if self.attacker.random.random_bool(0.3) {
            let vote = Vote { transaction_id: header.compute_id(), attempt_id };
            let certificate = self.coalition.forge_certificate(vote, self.attacker.random.random());
            self.coverage.increment(Counter::ForgedCertificateSent);
            self.reveal_admission(Admission { header: header.clone(), certificate });
        }
        self.admission.headers.insert(attempt_id, header);
    }

    pub(super) fn observe_admission_message(&mut self, sender: HostIndex, message: &RoundMessage) {
        let is_correct = self.attacker.correct.contains(sender);
        match message {
            RoundMessage::Attempt(attempt, transaction) if is_correct => {
                if self.attacker.behaviors.contains(Behavior::SendGarbage) {
                    self.decline_attempt(sender, attempt.attempt);
                }
                self.misuse_attempt(sender, *attempt, transaction);
            }
            RoundMessage::ShortAttempt(attempt, bank_key) if is_correct => {
                if self.attacker.behaviors.contains(Behavior::SendGarbage) {
                    self.decline_attempt(sender, attempt.attempt);
                }
                self.misuse_short_attempt(sender, *attempt, *bank_key);
            }
            RoundMessage::Vote(vote) => {
                if let Some(header) = self.admission.headers.get(&vote.claim.attempt_id).cloned()
                    && let Some(certificate) =
                        self.admission.votes.add_signed(vote, self.coalition).certificate
                {
                    self.reveal_admission(Admission { header, certificate });
                }
            }
            RoundMessage::Admission(admission) if is_correct => {
                let transaction_id = admission.certificate.claim.transaction_id;
                // An ack that no manifest honors costs nothing.
                if self.attacker.draw_behavior(Behavior::Censor, 0.5) {
                    for (member, ack) in self.coalition.sign_claim(Ack { transaction_id }) {
                        self.send_now(member, HostSet::of([sender]), RoundMessage::Ack(ack));
                    }
                }
                self.admission.admissions.insert(transaction_id, admission.clone());
            }
            RoundMessage::AdmissionRequest(ids)
                if is_correct && self.attacker.random.random_bool(0.8) =>
            {
                let known = ids.iter().filter_map(|id| self.admission.admissions.get(id).cloned());
                let reply = RoundMessage::Admissions(known.collect());
                let member = self.draw_member();
                self.send_now(member, HostSet::of([sender]), reply);
            }
            _ => {}
        }
    }

    /// Tries to complete an attempt that its correct gateway may yet refuse.
    fn misuse_attempt(
        &mut self,
        gateway: HostIndex,
        attempt: SignedAttempt,
        transaction: &Transaction,
    ) {
        if !self.attacker.draw_behavior(Behavior::Replay, 0.5) {
            return;
        }
        self.coverage.increment(Counter::AttemptReplayed);
        self.admission
            .headers
            .insert(attempt.attempt.compute_id(), transaction.get_header().clone());
        let member = self.draw_member();
        let message = RoundMessage::Attempt(attempt, transaction.clone());
        self.send_now(member, self.attacker.correct - HostSet::of([gateway]), message);
        // The adversary has seen all of a standby's request, except for its token.
        let token = Token(self.attacker.random.random());
        let request = DirectRequest::Attempt {
            goal: Goal::Vote,
            token,
            attempt,
            transaction: transaction.clone(),
        };
        let delay_ms = self.attacker.draw_delay();
        self.attacker.forgeries.push((delay_ms, Forgery::Request(HostSet::of([gateway]), request)));
        for _ in 0..2 {
            let delay_ms = self.attacker.random.random_range(0..8_000);
            self.attacker
                .forgeries
                .push((delay_ms, Forgery::Resubmission(attempt, transaction.clone())));
        }
    }

    /// Asks for the transaction, poses as the gateway, and signs an attempt in place of the bank.
    fn misuse_short_attempt(
        &mut self,
        gateway: HostIndex,
        signed: SignedAttempt,
        bank_key: PublicKey,
    ) {
        if !self.attacker.draw_behavior(Behavior::Replay, 0.5) {
            return;
        }
        let (member, attempt) = (self.draw_member(), signed.attempt);
        let request = RoundMessage::AttemptRequest(attempt.transaction_id, attempt.compute_id());
        self.send_now(member, HostSet::of([gateway]), request);
        let signer = get_validator_signer(member);
        let own = Attempt { gateway: signer.get_public_key(), ..attempt }.sign(&signer);
        let forgeries = [(signed, bank_key), (own, bank_key), (own, signer.get_public_key())];
        let (signed, key) = forgeries[self.attacker.random.random_range(0..forgeries.len())];
        // An operator's key may be its validator's, and then the attempt is no forgery.
        if bank_key != signer.get_public_key() {
            self.send_selectively(member, RoundMessage::ShortAttempt(signed, key));
            self.coverage.increment(Counter::ForgedShortAttemptSent);
        }
    }

    /// Shows an admission to some validators, or keeps it for a manifest.
    fn reveal_admission(&mut self, admission: Admission) {
        let id = admission.certificate.claim.transaction_id;
        self.admission.admissions.insert(id, admission.clone());
        if self.attacker.random.random() {
            self.coverage.increment(Counter::AdmissionHidden);
        } else {
            let member = self.draw_member();
            self.send_selectively(member, RoundMessage::Admission(admission));
        }
    }
}
