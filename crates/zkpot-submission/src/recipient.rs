//! A submission's exchange with one validator (rules B1 to B3).

use std::time::Duration;

use zkpot_api::ErrorCode;
use zkpot_ledger::{PublicKey, SignedIntent, ValidatorIndex};

use crate::refusal::is_transient;
use crate::schedule::{MAX_CLOCK_SKEW, SPARE_RETRY_DELAY, Schedule};
use crate::{RequestError, RequestKind};

/// A phase's time is when it times out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// The next request is due.
    Ready,
    Connecting(Duration),
    /// The final response to a request is outstanding.
    Awaiting(RequestKind, Duration),
    /// It has returned its verified vote.
    Voted,
    /// It has refused the vote request as late, and there are no witnesses yet.
    Late,
    /// Its last request failed, and may be repeated from this time on.
    Failed(Duration),
    /// It has refused permanently, or sent a false signature.
    Excluded,
    Acked,
}

#[derive(Debug)]
pub(crate) enum Input {
    /// The machine asks for the next command.
    Poll,
    Connected,
    Closed(RequestError),
    /// The validator has returned the signature that a request of this kind asks for.
    Signature(RequestKind),
    /// It has returned an error, or an invalid response.
    Error(RequestKind, RequestError),
    FalseSignature,
    /// The submission has obtained its admission certificate.
    Certificate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Command {
    Connect,
    Send(RequestKind),
    Disconnect,
}

/// What the exchange with one validator depends on in the rest of the submission.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Context {
    pub now: Duration,
    pub schedule: Schedule,
    pub has_certificate: bool,
    /// Whether f + 1 validators have voted, so that a request after the deadline can succeed.
    pub has_enough_votes: bool,
    pub has_witnesses: bool,
    /// Whether a quorum may answer without any retry.
    pub has_pending_quorum: bool,
}

/// Whether a validator can still contribute the signature that the submission needs next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SigningFeasibility {
    Possible,
    NeedsWitnesses,
    Impossible,
}

#[derive(Debug)]
pub(crate) struct Recipient {
    pub key: PublicKey,
    pub index: ValidatorIndex,
    pub phase: Phase,
    pub is_connected: bool,
    /// The index of its latest vote request in the submission's records.
    pub request_index: Option<usize>,
    /// Whether it may have recorded the arrival of a vote request, which makes a repetition on time
    /// (rule A1).
    pub may_have_arrival: bool,
    /// Whether it has refused a vote request as late.
    pub is_late: bool,
    /// Whether it has been told that the round need not wait for its vote.
    pub is_withdrawn: bool,
    /// The renewal of its vote. Signing all renewals again could take a token longer than their interval.
    pub renewal: Option<SignedIntent>,
    /// Why its last connection failed.
    pub connection_error: Option<RequestError>,
    /// When the first handshake or request after its last response or closure started.
    pub silence_start_time: Option<Duration>,
    failure_count: u32,
    timeout_count: u32,
}

impl Recipient {
    pub fn new(key: PublicKey, index: ValidatorIndex) -> Self {
        Self {
            key,
            index,
            phase: Phase::Ready,
            is_connected: false,
            request_index: None,
            may_have_arrival: false,
            is_late: false,
            is_withdrawn: false,
            renewal: None,
            connection_error: None,
            silence_start_time: None,
            failure_count: 0,
            timeout_count: 0,
        }
    }

    pub fn handle_input(&mut self, input: Input, context: &Context) -> Option<Command> {
        use Phase::*;
        use RequestKind::{Admission, Vote};
        let (now, schedule) = (context.now, &context.schedule);
        let is_due = self.get_due_time(context).is_some_and(|time| now >= time);
        let (phase, command) = match (self.phase, input) {
            (Ready | Late | Failed(_), Input::Poll) if is_due => self.start_request(context),
            (Connecting(_) | Awaiting(..), Input::Poll) if is_due => {
                let cause = format!("timeout of {} s", self.get_timeout(schedule).as_secs());
                self.timeout_count += 1;
                self.handle_input(Input::Closed(RequestError::Unanswered(cause)), context);
                (self.phase, Some(Command::Disconnect))
            }
            (Connecting(_), Input::Connected) => {
                (self.is_connected, self.connection_error) = (true, None);
                (Ready, None)
            }
            (phase, Input::Closed(error)) => {
                (self.is_connected, self.connection_error) = (false, Some(error));
                self.may_have_arrival |= matches!(phase, Awaiting(Vote, _));
                // A voter needs a connection for the renewal of its vote.
                let is_needed = matches!(phase, Connecting(_) | Awaiting(..) | Voted);
                (if is_needed { self.record_failure(context) } else { phase }, None)
            }
            (Awaiting(Vote, _), Input::Signature(Vote)) => (Voted, None),
            (Awaiting(Admission, _), Input::Signature(Admission)) => (Acked, None),
            (Awaiting(expected, _), Input::Error(kind, error)) if kind == expected => {
                let code = error.get_code();
                self.may_have_arrival |= !code.is_some_and(ErrorCode::is_refusal)
                    || (code == Some(ErrorCode::Overloaded) && !schedule.deadline.is_zero());
                match code {
                    Some(ErrorCode::Late)
                        if kind == Vote && !(self.is_late && context.has_witnesses) =>
                    {
                        self.is_late = true;
                        (Late, None)
                    }
                    Some(code) if !is_transient(code) => (Excluded, None),
                    _ => (self.record_failure(context), None),
                }
            }
            (Awaiting(..) | Voted | Acked, Input::FalseSignature) => (Excluded, None),
            // Even a validator that refused the vote request acknowledges a certificate (rule B3).
            (Awaiting(Vote, _) | Voted | Late | Excluded, Input::Certificate) => (Ready, None),
            (Failed(_), Input::Certificate) if self.is_connected => (Ready, None),
            (phase, _) => (phase, None),
        };
        self.phase = phase;
        if command.is_some() {
            self.silence_start_time.get_or_insert(now);
        }
        command
    }

    /// Forgets the connection to an address that the validator has left.
    pub fn abandon_connection(&mut self) {
        self.may_have_arrival |= matches!(self.phase, Phase::Awaiting(RequestKind::Vote, _));
        (self.is_connected, self.connection_error, self.silence_start_time) = (false, None, None);
        if !matches!(self.phase, Phase::Late | Phase::Excluded) {
            self.phase = Phase::Ready;
        }
    }

    /// Rule B5: returns whether it has not answered, within the timeout, what was on time by any correct
    /// clock. If it is only slow, it keeps the round open itself (rule S2), so no renewal has to.
    /// Until `first_contact_end_time`, a delayed request can still arrive and need witnesses (rule A2).
    pub fn is_silent(&self, context: &Context) -> bool {
        let Context { now, schedule, .. } = *context;
        now >= schedule.first_contact_end_time
            && self.silence_start_time.is_some_and(|time| {
                schedule.is_on_time_at(time + MAX_CLOCK_SKEW)
                    && now >= time + schedule.request_timeout
            })
    }

    /// Returns when a poll yields a command, unless another input comes first.
    pub fn get_due_time(&self, context: &Context) -> Option<Duration> {
        let may_retry = context.now < context.schedule.retry_end_time;
        match self.phase {
            Phase::Ready => Some(Duration::ZERO),
            Phase::Late => context.has_witnesses.then_some(Duration::ZERO),
            Phase::Connecting(time) | Phase::Awaiting(_, time) => may_retry.then_some(time),
            Phase::Failed(time) => match self.get_signing_feasibility(context) {
                SigningFeasibility::NeedsWitnesses if !context.has_enough_votes => None,
                SigningFeasibility::Impossible => None,
                _ if context.has_pending_quorum => Some(time + SPARE_RETRY_DELAY),
                _ => Some(time),
            },
            Phase::Voted | Phase::Excluded | Phase::Acked => None,
        }
    }

    pub fn get_signing_feasibility(&self, context: &Context) -> SigningFeasibility {
        let Context { now, schedule, .. } = *context;
        match self.phase {
            Phase::Excluded => SigningFeasibility::Impossible,
            Phase::Late => SigningFeasibility::NeedsWitnesses,
            Phase::Failed(_) if now >= schedule.retry_end_time => SigningFeasibility::Impossible,
            Phase::Failed(_)
                if now >= schedule.deadline
                    && !self.may_have_arrival
                    && !context.has_certificate =>
            {
                if self.request_index.is_some() || now < schedule.first_contact_end_time {
                    SigningFeasibility::NeedsWitnesses
                } else {
                    SigningFeasibility::Impossible
                }
            }
            _ => SigningFeasibility::Possible,
        }
    }

    /// Returns whether it has signed, or may do so without a retry.
    pub fn is_pending(&self) -> bool {
        !matches!(self.phase, Phase::Late | Phase::Failed(_) | Phase::Excluded)
    }

    pub fn is_in_flight(&self) -> bool {
        matches!(self.phase, Phase::Ready | Phase::Connecting(_) | Phase::Awaiting(..))
    }

    /// Returns whether its next request is a vote request. With a certificate, one still precedes the
    /// admission once, because the validator must verify the proof before it reports the round.
    pub fn needs_transaction(&self, context: &Context) -> bool {
        !context.has_certificate || self.request_index.is_none()
    }

    fn start_request(&self, context: &Context) -> (Phase, Option<Command>) {
        let timeout_time = context.now + self.get_timeout(&context.schedule);
        let (phase, command) = if !self.is_connected {
            let end_time = context.schedule.get_handshake_end_time(timeout_time);
            (Phase::Connecting(end_time), Command::Connect)
        } else if !context.has_certificate {
            (Phase::Awaiting(RequestKind::Vote, timeout_time), Command::Send(RequestKind::Vote))
        } else if self.needs_transaction(context) {
            (Phase::Ready, Command::Send(RequestKind::Vote))
        } else {
            let kind = RequestKind::Admission;
            (Phase::Awaiting(kind, timeout_time), Command::Send(kind))
        };
        (phase, Some(command))
    }

    fn get_timeout(&self, schedule: &Schedule) -> Duration {
        schedule.request_timeout * 2u32.saturating_pow(self.timeout_count)
    }

    fn record_failure(&mut self, context: &Context) -> Phase {
        self.failure_count += 1;
        Phase::Failed(context.schedule.get_retry_time(self.failure_count, context.now))
    }
}
