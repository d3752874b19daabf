//! Attacks on relays: false pieces of the Byzantine validators, and false plans of colluding submitters.

use rand::RngExt;
use zkpot_ledger::{
    BatchAttempt, BatchMember, BatchRequest, BatchVoteRequest, Piece, RELAY_BASE_COST, RELAY_QUOTA,
    RelayedProofs, Signer,
};

use super::{Adversary, Attack, Behavior};
use crate::crypto::{PROOF_LENGTH, PlainSigner};
use crate::relaying::corrupt_piece;
use crate::{Counter, Coverage, Encoding, HostSet, get_validator_signer};

/// More plans than the quota of one bank allows.
const FLOOD_PLAN_COUNT: usize = RELAY_QUOTA / RELAY_BASE_COST + 2;

impl Adversary {
    /// Returns what a Byzantine validator sends to one peer instead of `piece`.
    pub fn tamper_with_piece(&mut self, piece: &Piece, coverage: &mut Coverage) -> Option<Piece> {
        let (attacker, mut piece) = (&mut self.attacker, piece.clone());
        if attacker.draw_behavior(Behavior::CorruptPieces, 0.7) {
            coverage.increment(Counter::FalsePieceSent);
            match attacker.random.random_range(0..4) {
                0 => piece.bytes.truncate(1),
                1 => piece.path.reverse(),
                _ => corrupt_piece(&mut piece),
            }
        } else if attacker.behaviors.contains(Behavior::Idle)
            || attacker.draw_behavior(Behavior::WithholdPieces, 0.8)
        {
            coverage.increment(Counter::PieceWithheld);
            return None;
        }
        Some(piece)
    }
}

impl Attack<'_> {
    /// Sends `members` to `hosts` in pieces: with one plan, with another for each host, or with more
    /// plans than the quota allows.
    pub(super) fn request_relays(
        &mut self,
        attempt: &BatchAttempt,
        members: &[BatchMember],
        hosts: HostSet,
        encoding: Encoding,
    ) {
        match self.attacker.random.random_range(0..6) {
            0 => {
                self.coverage.increment(Counter::ConflictingPlansSent);
                for (length, host) in hosts.iter().enumerate() {
                    let encoding = Encoding::WrongLength(PROOF_LENGTH + length);
                    self.send_plan(0, attempt, members, HostSet::of([host]), encoding);
                }
            }
            1 => {
                // Without the benchmark, a validator charges any length to the bank.
                let base_length = [PROOF_LENGTH, 50_000][self.attacker.random.random_range(0..2)];
                for index in 0..FLOOD_PLAN_COUNT {
                    let encoding = match self.attacker.random.random() {
                        true => Encoding::WrongLength(base_length + index),
                        false => Encoding::InconsistentPieces,
                    };
                    self.send_plan(20 * index as u64, attempt, members, hosts, encoding);
                }
            }
            _ => self.send_plan(0, attempt, members, hosts, encoding),
        }
    }

    fn send_plan(
        &mut self,
        delay_ms: u64,
        attempt: &BatchAttempt,
        members: &[BatchMember],
        hosts: HostSet,
        encoding: Encoding,
    ) {
        let (batch_id, validators) = (attempt.get_batch().get_id(), &self.coalition.log.hosts);
        let proofs = members.iter().map(|member| member.proof.clone().unwrap_or_default());
        let encoded =
            encoding.encode_proofs(batch_id, proofs, validators.len(), &mut self.attacker.random);
        let Some((plan, pieces)) = encoded else { return };
        let headers = members.iter().map(|member| BatchMember { proof: None, ..member.clone() });
        let (signer, round) = (PlainSigner(attempt.get_submitter()), self.coalition.get_round());
        for (&host, piece) in
            validators.iter().zip(pieces).filter(|(host, _)| hosts.contains(**host))
        {
            let request = BatchVoteRequest::sign_relayed(
                &signer,
                round,
                attempt.clone(),
                get_validator_signer(host).get_public_key(),
                Vec::from_iter(headers.clone()),
                Some(RelayedProofs { plan: plan.clone(), piece }),
            );
            let delay_ms = delay_ms + self.attacker.random.random_range(0..20);
            self.send_request(delay_ms, host, BatchRequest::Vote(request));
        }
    }
}
