//! Decides when a member ends without a receipt, and what it reports (rule B4).

use std::time::Duration;

use zkpot_api::{AdmissionProof, ApiError, ErrorCode};
use zkpot_ledger::{InclusionProof, MemberSet, Threshold};

use super::{SubmissionMachine, unite_groups};
use crate::recipient::{Connection, Context, Phase, Recipient};
use crate::refusal::{find_agreed_refusal, is_invalid, is_permanent, is_transient, select_refusal};
use crate::{Action, RequestError, SubmitOutcome};

/// The undecided members that expect no receipt.
#[derive(Clone, Copy, Debug)]
pub(super) struct Prospects {
    /// A quorum has answered, with too few votes for witnesses. The others may be silent, or only slow.
    pub unlikely: MemberSet,
    /// No quorum can sign any more.
    pub infeasible: MemberSet,
}

impl SubmissionMachine {
    /// Handles the verified final record of the round: `entry` is `None` if it lacks the member at
    /// `member_index`.
    pub fn handle_record(
        &mut self,
        member_index: usize,
        entry: Option<InclusionProof>,
        now: Duration,
    ) {
        let outcome = match entry {
            Some(proof) => SubmitOutcome::Saved(AdmissionProof::Inclusion(proof.into())),
            None => {
                SubmitOutcome::Refused(self.select_cause(member_index, now).unwrap_or_else(|| {
                    let is_on_time = self.schedule.is_on_time();
                    let code = if is_on_time { ErrorCode::NoQuorum } else { ErrorCode::Late };
                    ApiError::new(code, "the round is final without this transaction")
                }))
            }
        };
        self.set_outcome(member_index, outcome, now);
    }

    /// Gives up the member at `member_index`, and withdraws its votes. Its outcome is unknown, because the
    /// other members' certificates may still certify it.
    pub fn abandon_member(&mut self, member_index: usize, now: Duration) {
        self.has_abandoned_member = true;
        self.set_outcome(member_index, SubmitOutcome::Unknown { refusal: None }, now);
    }

    /// Reports `outcome`, unless the member has one. The validators that were slower than the quorum
    /// then get the certificate for as long again as the receipt took.
    pub(super) fn set_outcome(
        &mut self,
        member_index: usize,
        outcome: SubmitOutcome,
        now: Duration,
    ) {
        if !self.undecided.contains(member_index) {
            return;
        }
        let has_receipt = matches!(&outcome, SubmitOutcome::Saved(proof) if !matches!(proof, AdmissionProof::Inclusion(_)));
        if has_receipt && unite_groups(&self.certificates).contains(member_index) {
            self.delivered.insert(member_index);
            self.delivery_end_time = self.schedule.end_time.min(2 * now);
        }
        self.undecided.remove(member_index);
        self.scan = None;
        self.actions.push_back(Action::Finish { member_index, outcome });
    }

    /// Adds those of `members` that f + 1 validators have refused alike to `rejected` and `invalid`.
    pub(super) fn find_agreed_refusals(&mut self, members: MemberSet) {
        for index in members.iter() {
            let requests = self.list_requests(index);
            if find_agreed_refusal(&requests, &self.committee, is_permanent).is_some() {
                self.rejected.insert(index);
            }
            if find_agreed_refusal(&requests, &self.committee, is_invalid).is_some() {
                self.invalid.insert(index);
            }
        }
    }

    /// Sets the outcome of each member that can expect no receipt, or looks it up in the record.
    pub(super) fn check_failures(&mut self, context: &Context) -> Prospects {
        let now = context.now;
        self.refuse_invalid_members(now);
        let prospects = self.assess_prospects(context);
        let Prospects { unlikely, infeasible } = prospects;
        // Rule B4 [M]: the certificate of a member that still collects votes may expose any other.
        if infeasible.contains_all(self.select_uncertified()) {
            for index in (infeasible - self.disclosure.exposed).iter() {
                (self.disclosure.is_closed, self.witnesses) = (true, Vec::new());
                self.set_outcome(index, self.describe_refusal(index, now), now);
            }
        }
        let (mut unknown, mut awaiting_record) = (MemberSet::EMPTY, self.referred);
        if !(unlikely | infeasible).is_empty() {
            let closed = self.select_closed(now);
            unknown = self.select_idle(infeasible & self.disclosure.exposed) - closed;
            awaiting_record |= (unlikely | infeasible) & closed;
        }
        if now >= self.schedule.end_time {
            unknown = self.undecided;
        }
        for index in unknown.iter() {
            let outcome = SubmitOutcome::Unknown { refusal: self.select_refusal(index, now) };
            self.set_outcome(index, outcome, now);
        }
        if now >= self.schedule.record_time {
            awaiting_record |= self.disclosure.exposed;
        }
        let members = (awaiting_record & self.undecided) - self.awaiting_record;
        if !members.is_empty() {
            self.awaiting_record |= members;
            self.actions.push_back(Action::ReadRecord(members));
        }
        prospects
    }

    fn refuse_invalid_members(&mut self, now: Duration) {
        let members = self.invalid & self.undecided;
        for index in members.filter(|index| self.certificate_times[index].is_none()).iter() {
            let requests = self.list_requests(index);
            if let Some(refusal) = find_agreed_refusal(&requests, &self.committee, is_invalid) {
                self.set_outcome(index, SubmitOutcome::Refused(refusal.clone()), now);
            }
        }
    }

    fn assess_prospects(&self, context: &Context) -> Prospects {
        let is_timed_out = context.now >= self.schedule.settlement_time.min(self.schedule.end_time);
        let infeasible =
            if is_timed_out { self.undecided } else { self.select_infeasible(context) };
        let lacking_votes = self.select_uncertified() - context.with_enough_votes;
        let answered = self.select_answered(lacking_votes - infeasible);
        Prospects { unlikely: answered - self.select_undecoded(answered), infeasible }
    }

    /// Returns the members for which no quorum can sign, if the answers that are outstanding cannot change
    /// the reason.
    fn select_infeasible(&self, context: &Context) -> MemberSet {
        let members = self.undecided - context.with_pending_quorum;
        if members.is_empty() {
            return members;
        }
        let may_sign = |r: &Recipient| members - r.find_obstacles(context).impossible;
        let is_possible = |r: &Recipient| may_sign(r) - r.find_obstacles(context).needing_witnesses;
        let feasible = self.select_members(Threshold::Quorum, may_sign)
            & self.select_members(Threshold::OneCorrect, is_possible);
        // Temporary refusals may be those of retired validators, and any outstanding answer may name the new ones.
        let awaited = self.unite_members(|r| {
            r.select_in_flight()
                .filter(|_| r.find_silence_end().is_some_and(|time| context.now < time))
        });
        let select_refused =
            |r: &Recipient| r.refused - (r.select_members([Phase::Failed]) & awaited);
        let refused = self.select_members(Threshold::Quorum, select_refused);
        (members - feasible) & (self.select_idle(members) | refused | self.rejected)
    }

    fn select_idle(&self, members: MemberSet) -> MemberSet {
        members - self.unite_members(Recipient::select_in_flight)
    }

    /// Returns the members for which the round has closed, by the local clock or at f + 1 validators.
    fn select_closed(&self, now: Duration) -> MemberSet {
        match now >= self.schedule.deadline {
            true => self.undecided,
            false => self.select_members(Threshold::OneCorrect, |recipient| recipient.late),
        }
    }

    fn select_refusal(&self, member_index: usize, now: Duration) -> Option<ApiError> {
        let (requests, has_deadline_passed) =
            (self.list_requests(member_index), now >= self.schedule.deadline);
        select_refusal(&requests, &self.committee, &self.schedule, has_deadline_passed)
    }

    /// Returns the validators' refusal, or else their backlog if a quorum has voted without enough verdicts.
    fn select_cause(&self, member_index: usize, now: Duration) -> Option<ApiError> {
        let lacks_verdicts = self.certificate_times[member_index].is_none()
            && self
                .votes
                .select_included(&self.committee, Threshold::Quorum)
                .contains(member_index);
        let message =
            "a quorum of validators voted, but too few of them verified the proof in time";
        self.select_refusal(member_index, now)
            .or_else(|| lacks_verdicts.then(|| ApiError::new(ErrorCode::Overloaded, message)))
    }

    /// Returns the outcome of a member that cannot be recorded.
    fn describe_refusal(&self, member_index: usize, now: Duration) -> SubmitOutcome {
        let errors: Vec<_> =
            self.recipients.iter().filter_map(|r| r.connection_error.as_ref()).collect();
        let count_equal = |error| errors.iter().filter(|other| **other == error).count();
        let error = errors.iter().copied().max_by_key(|error| count_equal(*error));
        // Validators that accepted the connection of a late submission may be too busy to refuse it.
        let is_silent = |r: &Recipient| {
            r.connection == Connection::Opening
                && now >= self.schedule.settlement_time.min(r.silence_end_time)
                || matches!(r.connection_error, Some(RequestError::Unanswered(_)))
        };
        let is_late = self.schedule.deadline.is_zero();
        if self.list_requests(member_index).is_empty()
            && !(is_late && self.recipients.iter().any(is_silent))
        {
            let silence = || RequestError::NotSent("no validator answered".to_owned());
            return SubmitOutcome::Unreachable(error.cloned().unwrap_or_else(silence));
        }
        let mut refusal = self.select_cause(member_index, now).unwrap_or_else(|| {
            if is_late {
                return ApiError::new(ErrorCode::Late, "the submission started after the deadline");
            }
            let has_voted = |r: &&Recipient| self.votes.get_members(r.index).contains(member_index);
            let count = self.recipients.iter().filter(has_voted).count();
            let expected = self.committee.get_quorum_size();
            let message = format!("{count} validators voted, and a certificate needs {expected}");
            ApiError::new(ErrorCode::NoQuorum, message)
        });
        if let Some(error) = error.filter(|_| is_transient(refusal.code)) {
            refusal.message += &format!("; {} connections failed, such as: {error}", errors.len());
        }
        SubmitOutcome::Refused(refusal)
    }
}
