//! Rule B7: sends each validator one piece of the proofs, and repairs a failed relay by direct uploads.

use std::time::Duration;

use bytes::Bytes;
use zkpot_ledger::{Committee, MemberSet, Piece, RelayPlan, RelayedProofs, Threshold};

use super::SubmissionMachine;
use crate::member_counts::MemberCounts;
use crate::recipient::{Context, Phase, Recipient};
use crate::schedule::MAX_CLOCK_SKEW;

/// A repair starts once no new vote has arrived for this long. Until then the other validators may complete
/// the quorum, and those that lack the proofs may still decode them.
const VOTE_SILENCE: Duration = Duration::from_millis(500);
/// Further votes postpone it by at most this, because liars can add one member with each.
const MAX_REPAIR_DELAY: Duration = Duration::from_secs(2);
/// The interval between two waves of uploads.
const WAVE_INTERVAL: Duration = Duration::from_secs(1);
/// A liar may ignore its upload, so wave i, from 0, has `SURPLUS_BASE.pow(i) - 1` more than a quorum needs.
const SURPLUS_BASE: usize = 4;

/// The encoded proofs of a batch, and the progress of their repair.
#[derive(Debug)]
pub(super) struct Relay {
    plan: RelayPlan,
    /// By validator index.
    pieces: Vec<Piece>,
    /// Since when the next wave of uploads has been able to complete a quorum.
    shortage_time: Option<Duration>,
    wave_count: u32,
    /// When the next wave may start.
    wave_time: Duration,
}

impl Relay {
    pub fn get_members(&self) -> MemberSet {
        self.plan.members
    }

    pub fn build_relayed_proofs(&self, recipient: &Recipient) -> RelayedProofs {
        let piece = self.pieces[usize::from(recipient.index)].clone();
        RelayedProofs { plan: self.plan.clone(), piece }
    }
}

impl SubmissionMachine {
    /// Iterates over the members' proofs, in order of index. Only a submission's is not empty.
    pub fn iterate_proofs(&self) -> impl Iterator<Item = Bytes> {
        self.members.iter().map(|member| member.proof.clone().unwrap_or_default())
    }

    /// Relays the proofs of `plan.members`. `pieces` has one for each validator of the committee.
    ///
    /// # Panics
    ///
    /// If the batch is single, the plan is another batch's, or a vote request has been sent.
    pub fn set_relay(&mut self, plan: RelayPlan, pieces: Vec<Piece>) {
        let batch = self.attempt.get_batch();
        assert!(!batch.is_single() && plan.batch_id == batch.get_id(), "a foreign relay plan");
        assert!(self.unite_members(|r| r.requested).is_empty(), "a vote request precedes the plan");
        let validator_count = self.committee.get_validator_count();
        assert_eq!(pieces.len(), validator_count, "expected one piece for each validator");
        let length = self.get_proof_length() - plan.get_payload_length()
            + plan.get_piece_length(validator_count);
        self.schedule.set_upload_length(length * validator_count);
        let wave_time = Duration::ZERO;
        self.relay = Some(Relay { plan, pieces, shortage_time: None, wave_count: 0, wave_time });
        self.scan = None;
    }

    /// Returns how many validators the relayed proof at `member_index` was uploaded to, or `None` if it is
    /// not relayed.
    pub fn count_repairs(&self, member_index: usize) -> Option<usize> {
        self.relay.as_ref().filter(|relay| relay.plan.members.contains(member_index))?;
        Some(self.recipients.iter().filter(|r| r.repaired.contains(member_index)).count())
    }

    /// Returns the last time at which a direct upload can replace a relay, if it takes `receipt_time` until its
    /// receipt. That is `None` if it would end after the settlement interval even from the start.
    pub fn find_fallback_time(&self, receipt_time: Duration) -> Option<Duration> {
        let time = self.schedule.earliest_settlement_time.checked_sub(receipt_time)?;
        Some(time.saturating_sub(MAX_CLOCK_SKEW))
    }

    /// Returns whether a relayed member still lacks its certificate.
    pub fn is_relay_pending(&self) -> bool {
        !self.select_pending_relay().is_empty()
    }

    /// Uploads the proofs of such members to all validators that have not voted for them, because no time is
    /// left to wait for `missing_proof`. The relay continues, and may still be faster.
    pub fn fall_back_to_uploads(&mut self) {
        let members = self.select_pending_relay();
        self.recipients.iter_mut().for_each(|recipient| recipient.start_upload(members));
        self.scan = None;
    }

    fn select_pending_relay(&self) -> MemberSet {
        self.relay.as_ref().map_or(MemberSet::EMPTY, Relay::get_members) & self.select_uncertified()
    }

    /// Uploads directly from now on, unless each piece has the same validator in `committee`.
    pub(super) fn update_relay(&mut self, committee: &Committee) {
        let list_keys = |committee: &Committee| {
            Vec::from_iter(committee.get_configuration().validators.iter().map(|v| v.public_key))
        };
        let is_usable = committee.check_batches_admitted().is_ok()
            && list_keys(committee) == list_keys(&self.committee);
        if self.relay.take_if(|_| !is_usable).is_some() {
            let members = self.attempt.get_batch().get_members();
            self.recipients.iter_mut().for_each(|recipient| _ = recipient.start_repair(members));
        }
    }

    /// Starts the uploads that are due, and returns when further ones are.
    ///
    /// Only a validator that has answered `missing_proof` gets one, and only once those and the voters are
    /// a quorum. So f liars cause none while the correct validators vote.
    pub(super) fn repair_relay(&mut self, context: &Context) -> Option<Duration> {
        self.relay.as_ref()?;
        let mut members = self.unite_members(|r| r.select_members([Phase::Missing]));
        if !members.is_empty() {
            members &= self.select_uncertified()
                & self.select_members(Threshold::Quorum, Recipient::select_responded);
            // A validator's claim to store a proof is not enough, because its signature may be false.
            members -= self.votes.select_included(&self.committee, Threshold::Quorum);
        }
        let has_failed = !members.is_empty()
            && !(members & self.select_members(Threshold::Quorum, |r| r.missing)).is_empty();
        let (relay, now) = (self.relay.as_mut()?, context.now);
        if members.is_empty() {
            relay.shortage_time = None;
            return None;
        }
        let shortage_time = *relay.shortage_time.get_or_insert(now);
        let time = match self.vote_time {
            _ if has_failed && relay.wave_count == 0 => now,
            vote_time => (shortage_time.max(vote_time.unwrap_or_default()) + VOTE_SILENCE)
                .min(shortage_time + MAX_REPAIR_DELAY)
                .max(relay.wave_time),
        };
        let full_repair_time = self.schedule.full_repair_time;
        if now < time.min(full_repair_time) {
            return Some(time.min(full_repair_time));
        }
        let surplus = match now < full_repair_time {
            true => SURPLUS_BASE.saturating_pow(relay.wave_count) - 1,
            false => usize::MAX,
        };
        let target_count =
            self.committee.get_quorum_size().saturating_add(surplus).min(self.recipients.len());
        let mut counts = MemberCounts::from_iter(
            self.recipients.iter().map(|r| self.votes.get_members(r.index)),
        );
        for recipient in &mut self.recipients {
            let repaired = recipient.start_repair(members - counts.select_at_least(target_count));
            counts.add_members(repaired);
        }
        relay.wave_count += 1;
        (relay.shortage_time, relay.wave_time) = (Some(now), now + WAVE_INTERVAL);
        Some(relay.wave_time.min(full_repair_time))
    }

    /// Rule B5: returns those of `members` that get f + 1 votes if the validators that lack their proofs vote.
    /// One that is still decoding gets no withdrawal and keeps the round open itself, so it need not count.
    pub(super) fn select_undecoded(&self, members: MemberSet) -> MemberSet {
        if members.is_empty() {
            return members;
        }
        members
            & self.select_members(Threshold::OneCorrect, |recipient| {
                self.votes.get_members(recipient.index)
                    | recipient.missing & recipient.select_open_members()
            })
    }
}
