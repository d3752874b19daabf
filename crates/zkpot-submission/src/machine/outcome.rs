//! Decides when a submission ends without a receipt, and what it reports (rule B4).

use std::time::Duration;

use zkpot_api::{AdmissionProof, ApiError, ErrorCode};
use zkpot_ledger::{InclusionProof, Threshold};

use super::SubmissionMachine;
use crate::recipient::{Context, Phase, Recipient, SigningFeasibility};
use crate::refusal::{find_agreed_refusal, is_invalid, is_transient, select_refusal};
use crate::{Action, RequestError, SubmitOutcome};

/// Whether a quorum can still sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Feasibility {
    Feasible,
    /// A quorum has answered, with too few votes for witnesses. The others may be silent, or only slow.
    Unlikely,
    Infeasible,
}

impl SubmissionMachine {
    /// Handles the verified final record of the round: `entry` is `None` if it lacks the transaction.
    pub fn handle_record(&mut self, entry: Option<InclusionProof>, now: Duration) {
        let outcome = match entry {
            Some(proof) => SubmitOutcome::Saved(AdmissionProof::Inclusion(proof.into())),
            None => SubmitOutcome::Refused(self.select_cause(now).unwrap_or_else(|| {
                let is_on_time = self.schedule.is_on_time();
                let code = if is_on_time { ErrorCode::NoQuorum } else { ErrorCode::Late };
                ApiError::new(code, "the round is final without this transaction")
            })),
        };
        self.set_outcome(outcome, now);
    }

    /// Reports `outcome`, unless one has been reported. The validators that were slower than the quorum
    /// then get the certificate for as long again as the receipt took.
    pub(super) fn set_outcome(&mut self, outcome: SubmitOutcome, now: Duration) {
        if self.delivery_end_time.is_none() {
            let has_receipt = matches!(outcome, SubmitOutcome::Saved(AdmissionProof::Receipt(_)));
            let is_delivered = has_receipt && self.certificate.is_some();
            let end_time = if is_delivered { self.schedule.end_time.min(2 * now) } else { now };
            self.delivery_end_time = Some(end_time);
            self.actions.push_back(Action::Finish(outcome));
        }
    }

    /// Sets the outcome or starts to read the record, if no receipt can be expected any more.
    pub(super) fn check_failure(&mut self, context: &Context) -> Feasibility {
        let now = context.now;
        let invalidity = find_agreed_refusal(&self.requests, &self.committee, is_invalid);
        if let Some(refusal) = invalidity.filter(|_| self.certificate_time.is_none()) {
            self.set_outcome(SubmitOutcome::Refused(refusal.clone()), now);
        }
        if self.delivery_end_time.is_some() {
            return Feasibility::Infeasible;
        }
        let (feasibility, may_be_recorded) =
            (self.assess_feasibility(context), self.may_be_recorded());
        if feasibility == Feasibility::Infeasible && !may_be_recorded {
            self.set_outcome(self.describe_refusal(now), now);
        } else if now >= self.schedule.end_time
            || (feasibility == Feasibility::Infeasible
                && self.is_idle()
                && !self.is_round_closed(now))
        {
            self.set_outcome(SubmitOutcome::Unknown { refusal: self.select_refusal(now) }, now);
        } else if !self.is_reading_record
            && (may_be_recorded && now >= self.schedule.record_time
                || feasibility != Feasibility::Feasible && self.is_round_closed(now))
        {
            self.is_reading_record = true;
            self.actions.push_back(Action::ReadRecord);
        }
        feasibility
    }

    /// Rule B4 [M]: returns whether anyone else could build a certificate of this attempt.
    fn may_be_recorded(&self) -> bool {
        self.certificate_time.is_some() || self.requests.iter().any(|request| request.has_witnesses)
    }

    fn assess_feasibility(&self, context: &Context) -> Feasibility {
        let is_possible =
            |r: &Recipient| r.get_signing_feasibility(context) == SigningFeasibility::Possible;
        let may_sign =
            |r: &Recipient| r.get_signing_feasibility(context) != SigningFeasibility::Impossible;
        let is_feasible = self.have_recipients(Threshold::Quorum, may_sign)
            && self.have_recipients(Threshold::OneCorrect, is_possible);
        let is_timed_out = context.now >= self.schedule.settlement_time.min(self.schedule.end_time);
        if is_timed_out || (!is_feasible && self.is_refusal_determined()) {
            Feasibility::Infeasible
        } else if !context.has_certificate
            && !context.has_enough_votes
            && self.has_answered_quorum()
        {
            Feasibility::Unlikely
        } else {
            Feasibility::Feasible
        }
    }

    /// Returns whether the answers that are outstanding cannot change the reason for a failure.
    fn is_refusal_determined(&self) -> bool {
        let has_refused = |recipient: &Recipient| {
            recipient
                .request_index
                .is_some_and(|index| self.requests[index].get_refusal().is_some())
        };
        let is_permanent = |code| !is_transient(code) && code != ErrorCode::Late;
        self.is_idle()
            || self.have_recipients(Threshold::Quorum, has_refused)
            || find_agreed_refusal(&self.requests, &self.committee, is_permanent).is_some()
    }

    /// Returns whether the votes and the refusals as late make a quorum.
    pub(super) fn has_answered_quorum(&self) -> bool {
        let has_answered = |r: &Recipient| r.is_late || self.votes.find_value(r.index).is_some();
        self.recipients.iter().any(|recipient| recipient.is_late)
            && self.have_recipients(Threshold::Quorum, has_answered)
    }

    fn is_idle(&self) -> bool {
        !self.recipients.iter().any(Recipient::is_in_flight)
    }

    fn is_round_closed(&self, now: Duration) -> bool {
        now >= self.schedule.deadline || self.have_recipients(Threshold::OneCorrect, |r| r.is_late)
    }

    fn select_refusal(&self, now: Duration) -> Option<ApiError> {
        select_refusal(
            &self.requests,
            &self.committee,
            &self.schedule,
            now >= self.schedule.deadline,
        )
    }

    /// Returns the validators' refusal, or else their backlog if a quorum has voted without enough verdicts.
    fn select_cause(&self, now: Duration) -> Option<ApiError> {
        let lacks_verdicts = self.certificate_time.is_none()
            && self.votes.has_reached(&self.committee, Threshold::Quorum);
        let message =
            "a quorum of validators voted, but too few of them verified the proof in time";
        self.select_refusal(now)
            .or_else(|| lacks_verdicts.then(|| ApiError::new(ErrorCode::Overloaded, message)))
    }

    /// Returns the outcome of a submission that cannot be recorded.
    fn describe_refusal(&self, now: Duration) -> SubmitOutcome {
        let errors: Vec<_> =
            self.recipients.iter().filter_map(|r| r.connection_error.as_ref()).collect();
        let count_equal = |error| errors.iter().filter(|other| **other == error).count();
        let error = errors.iter().copied().max_by_key(|error| count_equal(*error));
        // Validators that accepted the connection of a late submission may be too busy to refuse it.
        let is_silent = |r: &Recipient| {
            r.phase == Phase::Connecting
                && now >= self.schedule.settlement_time.min(r.silence_end_time)
                || matches!(r.connection_error, Some(RequestError::Unanswered(_)))
        };
        let is_late = self.schedule.deadline.is_zero();
        if self.requests.is_empty() && !(is_late && self.recipients.iter().any(is_silent)) {
            let silence = || RequestError::NotSent("no validator answered".to_owned());
            return SubmitOutcome::Unreachable(error.cloned().unwrap_or_else(silence));
        }
        let mut refusal = self.select_cause(now).unwrap_or_else(|| {
            if is_late {
                return ApiError::new(ErrorCode::Late, "the submission started after the deadline");
            }
            let count =
                self.recipients.iter().filter(|r| self.votes.find_value(r.index).is_some()).count();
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
