//! A submission's exchange with one validator.

use std::time::Duration;

use zkpot_api::{ApiError, ErrorCode};
use zkpot_ledger::{Goal, PublicKey, Token, ValidatorIndex};

use super::Answer;
use super::refusal::is_transient;
use super::schedule::{REQUEST_TIMEOUT, Schedule};

/// A request without its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RequestKind {
    Probe,
    Attempt(Goal),
    Poll(Goal),
    Admission,
}

/// What the requests to one validator have achieved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// It has not answered a probe yet.
    Unprobed,
    /// It has answered a probe. Until `timer`, it can get an attempt without another.
    Reachable,
    /// It holds an attempt, or one is in flight.
    Holding,
    /// It has acknowledged the admission.
    Acked,
    /// Its last request failed.
    Failed(Answer),
}

/// What the exchange with one validator depends on in the rest of the submission.
#[derive(Clone, Copy, Debug)]
pub(super) struct Demand {
    pub has_certificate: bool,
    /// Whether another validator should get the transaction.
    pub needs_holder: bool,
    /// Whether fewer than a quorum hold the transaction or its certificate, so that a validator that
    /// has failed is worth another connection or upload.
    pub needs_retry: bool,
    /// Whether a holder should be polled.
    pub needs_poll: bool,
    /// Whether a validator should be asked to collect the receipt.
    pub needs_gateway: bool,
}

#[derive(Debug)]
pub(super) struct Recipient {
    pub key: PublicKey,
    pub index: ValidatorIndex,
    pub phase: Phase,
    pub in_flight: Option<RequestKind>,
    /// The token of its latest attempt, and that attempt's index in the submission's records.
    pub attempt: Option<(Token, usize)>,
    /// When the request in flight times out, or else when the next poll or retry is due.
    pub timer: Duration,
    pub request_timeout: Duration,
    pub failure_count: u32,
    /// Whether it has sent a false signature, so that the quorum must be found among the others.
    pub is_faulty: bool,
}

impl Recipient {
    pub fn new(key: PublicKey, index: ValidatorIndex) -> Self {
        Self {
            key,
            index,
            phase: Phase::Unprobed,
            in_flight: None,
            attempt: None,
            timer: Duration::ZERO,
            request_timeout: REQUEST_TIMEOUT,
            failure_count: 0,
            is_faulty: false,
        }
    }

    /// Returns the request that is due now.
    pub fn select_request(
        &self,
        demand: Demand,
        schedule: &Schedule,
        now: Duration,
    ) -> Option<RequestKind> {
        let goal = if demand.needs_gateway { Goal::Receipt } else { Goal::Vote };
        let (kind, is_due) = match &self.phase {
            _ if self.in_flight.is_some() => return None,
            Phase::Failed(_) if now < self.timer => return None,
            Phase::Failed(Answer::NotSent(_)) if !demand.needs_retry => return None,
            Phase::Acked => (RequestKind::Poll(goal), demand.needs_gateway),
            // Even a validator that refused the attempt acknowledges a certificate (rule A8).
            _ if demand.has_certificate => (RequestKind::Admission, true),
            Phase::Unprobed => (RequestKind::Probe, demand.needs_holder),
            // Near the deadline, a new notice would replace one that is on time.
            Phase::Reachable
                if now >= self.timer
                    && (schedule.is_on_time_at(now) || schedule.deadline.is_zero()) =>
            {
                (RequestKind::Probe, demand.needs_holder)
            }
            Phase::Reachable => (RequestKind::Attempt(goal), demand.needs_holder),
            Phase::Holding => (
                RequestKind::Poll(goal),
                demand.needs_gateway || (demand.needs_poll && now >= self.timer),
            ),
            Phase::Failed(_) if !demand.needs_retry => return None,
            Phase::Failed(Answer::Unknown(_)) => {
                (RequestKind::Probe, demand.needs_holder && now < schedule.resend_end_time)
            }
            Phase::Failed(_) => {
                (RequestKind::Probe, demand.needs_holder && !self.is_exhausted(schedule, now))
            }
        };
        is_due.then_some(kind)
    }

    pub fn is_holder(&self) -> bool {
        self.phase == Phase::Holding
    }

    /// Returns whether it holds the transaction or its certificate, or an attempt is in flight.
    pub fn is_participating(&self) -> bool {
        matches!(self.phase, Phase::Holding | Phase::Acked) && !self.is_faulty
    }

    pub fn has_failed(&self) -> bool {
        matches!(self.phase, Phase::Failed(_))
    }

    /// Returns whether it is collecting the receipt for the sender.
    pub fn is_gateway(&self) -> bool {
        use RequestKind::{Attempt, Poll};
        matches!(self.in_flight, Some(Attempt(Goal::Receipt) | Poll(Goal::Receipt)))
    }

    /// Returns whether it has failed, and a new attempt would be refused or is no longer allowed.
    pub fn is_exhausted(&self, schedule: &Schedule, now: Duration) -> bool {
        let is_permanent = self.get_refusal_code().is_some_and(|code| !is_transient(code));
        is_permanent || (self.has_failed() && now >= schedule.retry_end_time)
    }

    pub fn get_refusal(&self) -> Option<&ApiError> {
        if let Phase::Failed(Answer::Refused(error)) = &self.phase { Some(error) } else { None }
    }

    pub fn get_refusal_code(&self) -> Option<ErrorCode> {
        self.get_refusal().map(|error| error.code)
    }
}
