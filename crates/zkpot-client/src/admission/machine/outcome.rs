//! Decides when a submission ends without a receipt, and what it reports (rule B3).

use std::time::Duration;

use zkpot_api::{AdmissionProof, ApiError, ErrorCode};
use zkpot_ledger::InclusionProof;

use super::SubmissionMachine;
use crate::admission::recipient::{Phase, Recipient};
use crate::admission::refusal::{is_invalid, select_refusal};
use crate::admission::schedule::get_poll_time;
use crate::admission::{Action, Answer};
use crate::{RequestError, SubmitOutcome};

/// The read of the round's final record, which settles what the validators' answers leave open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RecordRead {
    Unneeded,
    DueAt(Duration),
    Started,
}

impl RecordRead {
    pub(super) fn get_due_time(self) -> Option<Duration> {
        if let Self::DueAt(time) = self { Some(time) } else { None }
    }
}

impl SubmissionMachine {
    /// Handles the verified final record of the round: `entry` is `None` if it lacks the transaction.
    pub fn handle_record(&mut self, entry: Option<InclusionProof>, now: Duration) {
        let outcome = match entry {
            Some(proof) => SubmitOutcome::Saved(AdmissionProof::Inclusion(proof.into())),
            None => SubmitOutcome::Refused(self.select_refusal(now).unwrap_or_else(|| {
                let is_on_time = self.schedule.is_on_time();
                let code = if is_on_time { ErrorCode::NoQuorum } else { ErrorCode::Late };
                ApiError::new(code, "the round is final without this transaction")
            })),
        };
        self.set_outcome(outcome, now);
    }

    pub(super) fn set_outcome(&mut self, outcome: SubmitOutcome, now: Duration) {
        self.outcome.get_or_insert((outcome, now));
        for attempt in self.attempts.iter_mut().filter(|a| a.answer == Answer::Cancelled) {
            attempt.end_time = now;
        }
    }

    /// Sets the outcome if no receipt can be expected any more.
    pub(super) fn check_failure(&mut self, now: Duration) {
        if self.outcome.is_some() {
            return;
        }
        // Rule B3 [M]: an attempt that was not refused may be forwarded, even after a restart.
        let may_be_admitted =
            self.certificate.is_some() || self.attempts.iter().any(|a| a.answer.may_admit());
        let is_timed_out = now >= self.schedule.end_time;
        let outcome = if let Some(refusal) = self.find_invalidity() {
            SubmitOutcome::Refused(refusal)
        } else if may_be_admitted && (is_timed_out || self.is_abandoned(now)) {
            SubmitOutcome::Unknown { refusal: self.select_refusal(now) }
        } else if !may_be_admitted
            && (is_timed_out
                || self.is_quorum_exhausted(now) && !self.may_reach_punctual_validator())
        {
            self.select_refusal(now).map_or_else(|| self.describe_unsent(), SubmitOutcome::Refused)
        } else {
            return;
        };
        self.set_outcome(outcome, now);
    }

    /// Starts to read the record if the round has closed and a quorum has refused, or at
    /// `record_time`. The other validators first get as long again to answer, up to one poll
    /// interval, which usually makes the read unnecessary.
    pub(super) fn start_record_read(&mut self, now: Duration) -> Option<Action> {
        if self.record_read == RecordRead::Unneeded
            && self.is_round_closed(now)
            && (self.is_quorum_exhausted(now) || now >= self.schedule.record_time)
        {
            let elapsed = now.checked_sub(self.schedule.deadline).unwrap_or(now);
            self.record_read = RecordRead::DueAt(get_poll_time(now).min(now + elapsed));
        }
        self.record_read.get_due_time().filter(|due_time| now >= *due_time)?;
        self.record_read = RecordRead::Started;
        Some(Action::ReadRecord)
    }

    /// Returns the reason for which f + 1 members have found the transaction invalid.
    fn find_invalidity(&self) -> Option<ApiError> {
        let count_recipients = |code| self.count_recipients(|r| r.get_refusal_code() == Some(code));
        let is_proven = |refusal: &&ApiError| {
            is_invalid(refusal.code)
                && count_recipients(refusal.code) > self.committee.get_fault_limit()
        };
        let mut refusals = self.recipients.iter().filter_map(Recipient::get_refusal);
        refusals.find(is_proven).filter(|_| self.certificate.is_none()).cloned()
    }

    /// Returns whether every recipient is exhausted, or a quorum has refused for good.
    fn is_quorum_exhausted(&self, now: Duration) -> bool {
        let is_exhausted = |recipient: &Recipient| recipient.is_exhausted(&self.schedule, now);
        // A validator that lacks the route still votes for another validator's standby.
        let has_refused =
            |r: &Recipient| r.get_refusal_code().is_some_and(|code| code != ErrorCode::NotFound);
        self.recipients.iter().all(is_exhausted)
            || self.count_recipients(|r| is_exhausted(r) && has_refused(r))
                >= self.committee.get_quorum_size()
    }

    /// Rule B3 [M]: returns whether validators dispute that the round is open although the local clock
    /// says so, while another has yet to get the transaction. That one alone can get it admitted.
    fn may_reach_punctual_validator(&self) -> bool {
        let is_about_time = |r: &Recipient| {
            matches!(r.get_refusal_code(), Some(ErrorCode::Late | ErrorCode::RoundNotOpen))
        };
        let is_unsent = |r: &Recipient| matches!(r.phase, Phase::Unprobed | Phase::Reachable);
        self.schedule.opening_time.is_zero()
            && self.schedule.is_on_time()
            && self.recipients.iter().any(is_about_time)
            && self.recipients.iter().any(is_unsent)
    }

    /// Returns whether nothing more can be learned before the round closes.
    fn is_abandoned(&self, now: Duration) -> bool {
        let is_final = |recipient: &Recipient| match recipient.phase {
            Phase::Failed(Answer::Unknown(_)) => now >= self.schedule.resend_end_time,
            _ => recipient.is_exhausted(&self.schedule, now),
        };
        self.recipients.iter().all(is_final) && !self.is_round_closed(now)
    }

    fn is_round_closed(&self, now: Duration) -> bool {
        let late_count = self.count_recipients(|r| r.get_refusal_code() == Some(ErrorCode::Late));
        now >= self.schedule.deadline
            || late_count >= self.recipients.len().min(self.committee.get_fault_limit() + 1)
    }

    fn select_refusal(&self, now: Duration) -> Option<ApiError> {
        // A sender that allows fewer validators than a quorum has chosen to rely on them.
        let is_restricted = self.recipients.len() < self.committee.get_quorum_size();
        let min_count = if is_restricted { 1 } else { self.committee.get_fault_limit() + 1 };
        select_refusal(&self.attempts, min_count, &self.schedule, now)
    }

    /// Returns the outcome of a submission that made no attempt. Validators that accepted the
    /// connection of a late one may only have been too busy to refuse it.
    fn describe_unsent(&self) -> SubmitOutcome {
        let is_silent = |r: &Recipient| {
            matches!(r.phase, Phase::Failed(Answer::NotSent(RequestError::Unanswered(_))))
        };
        if self.schedule.deadline.is_zero() && self.recipients.iter().any(is_silent) {
            let message = "the submission started after the deadline, and no validator answered";
            return SubmitOutcome::Refused(ApiError::new(ErrorCode::Late, message));
        }
        SubmitOutcome::Unreachable(self.find_connect_error())
    }

    fn find_connect_error(&self) -> RequestError {
        let error = self.recipients.iter().find_map(|recipient| match &recipient.phase {
            Phase::Failed(Answer::NotSent(error)) => Some(error.clone()),
            _ => None,
        });
        error.unwrap_or_else(|| RequestError::NotSent("no validator answered".to_owned()))
    }
}
