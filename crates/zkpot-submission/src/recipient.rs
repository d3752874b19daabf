//! A submission's exchange with one validator (rules B1 to B3).

use std::time::Duration;

use zkpot_api::ErrorCode;
use zkpot_ledger::{PublicKey, SignedIntent, ValidatorIndex};

use crate::refusal::is_transient;
use crate::schedule::{MAX_CLOCK_SKEW, Retry, Schedule};
use crate::{RequestError, RequestKind};

/// No phase has a timeout. Only the driver can tell a dead connection from a slow validator, and a
/// repetition would add to the backlog of that validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// The next request is due.
    Ready,
    Connecting,
    /// The final response to a request is outstanding.
    Awaiting(RequestKind),
    /// It has returned a vote, and no request is outstanding.
    Voted,
    /// It has refused the vote request as late, and there are no witnesses yet.
    Late,
    /// Its last request failed, and may be repeated.
    Failed(Retry),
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
    /// Whether a quorum has voted, so that only verdicts are missing.
    pub has_vote_quorum: bool,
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
    /// Whether it has voted, and therefore stores the proof.
    pub has_vote: bool,
    has_verified_vote: bool,
    /// Whether it has refused a vote request as late.
    pub is_late: bool,
    /// Whether it has been told that the round need not wait for its vote.
    pub is_withdrawn: bool,
    /// The renewal of its vote. Signing all renewals again could take a token longer than their interval.
    pub renewal: Option<SignedIntent>,
    /// When its vote is renewed next.
    pub renewal_time: Duration,
    /// Why its last connection failed.
    pub connection_error: Option<RequestError>,
    /// When the first handshake or request after its last response or closure started.
    pub silence_start_time: Option<Duration>,
    /// When that silence has lasted for the request timeout.
    pub silence_end_time: Duration,
    /// When its last handshake or request started.
    request_time: Duration,
    failure_count: u32,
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
            has_vote: false,
            has_verified_vote: false,
            is_late: false,
            is_withdrawn: false,
            renewal: None,
            renewal_time: Duration::ZERO,
            connection_error: None,
            silence_start_time: None,
            silence_end_time: Duration::ZERO,
            request_time: Duration::ZERO,
            failure_count: 0,
        }
    }

    pub fn handle_input(&mut self, input: Input, context: &Context) -> Option<Command> {
        use Phase::*;
        use RequestKind::{Admission, Vote};
        let (now, schedule) = (context.now, &context.schedule);
        let is_due = self.get_due_time(context).is_some_and(|time| now >= time);
        let (phase, command) = match (self.phase, input) {
            (Ready | Late | Voted | Failed(_), Input::Poll) if is_due => {
                self.start_request(context)
            }
            (Connecting, Input::Connected) => {
                (self.is_connected, self.connection_error) = (true, None);
                (Ready, None)
            }
            (phase, Input::Closed(error)) => {
                (self.is_connected, self.connection_error) = (false, Some(error));
                self.may_have_arrival |= phase == Awaiting(Vote);
                // A voter needs a connection for the renewal of its vote.
                let is_needed = matches!(phase, Connecting | Awaiting(_) | Voted);
                (if is_needed { self.record_failure(context) } else { phase }, None)
            }
            (Awaiting(Vote), Input::Signature(Vote)) => {
                self.has_verified_vote = true;
                (Voted, None)
            }
            (Awaiting(Admission), Input::Signature(Admission)) => (Acked, None),
            (Awaiting(expected), Input::Error(kind, error)) if kind == expected => {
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
            (Awaiting(Vote) | Voted | Late | Excluded, Input::Certificate) => (Ready, None),
            (Failed(_), Input::Certificate) if self.is_connected => (Ready, None),
            (phase, _) => (phase, None),
        };
        self.phase = phase;
        if command.is_some() {
            self.request_time = now;
            if self.silence_start_time.is_none() {
                self.silence_start_time = Some(now);
                self.silence_end_time = now + schedule.request_timeout;
            }
        }
        command
    }

    /// Forgets the signatures that it has given under another committee.
    pub fn discard_signatures(&mut self) {
        (self.has_vote, self.has_verified_vote) = (false, false);
        if let Phase::Voted | Phase::Acked | Phase::Awaiting(RequestKind::Admission) = self.phase {
            self.phase = Phase::Ready;
        }
    }

    /// Forgets the connection to an address that the validator has left.
    pub fn abandon_connection(&mut self) {
        self.may_have_arrival |= self.phase == Phase::Awaiting(RequestKind::Vote);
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
                schedule.is_on_time_at(time + MAX_CLOCK_SKEW) && now >= self.silence_end_time
            })
    }

    /// Returns when a poll yields a command, unless another input comes first.
    pub fn get_due_time(&self, context: &Context) -> Option<Duration> {
        match self.phase {
            Phase::Ready => Some(Duration::ZERO),
            Phase::Late => context.has_witnesses.then_some(Duration::ZERO),
            Phase::Voted => self.needs_vote_request(context).then_some(Duration::ZERO),
            Phase::Failed(retry) => match self.get_signing_feasibility(context) {
                SigningFeasibility::NeedsWitnesses if !context.has_enough_votes => None,
                SigningFeasibility::Impossible => None,
                _ if context.has_pending_quorum => Some(retry.postponed_time),
                _ => Some(retry.time),
            },
            Phase::Connecting | Phase::Awaiting(_) | Phase::Excluded | Phase::Acked => None,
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
        matches!(self.phase, Phase::Ready | Phase::Connecting | Phase::Awaiting(_))
    }

    /// Returns whether its next request is a vote request. With a certificate, one still precedes the
    /// admission once, because the validator must verify the proof before it reports the round.
    pub fn needs_transaction(&self, context: &Context) -> bool {
        !context.has_certificate || self.request_index.is_none()
    }

    /// A voter is asked again only if the certificate waits for nothing but verdicts.
    fn needs_vote_request(&self, context: &Context) -> bool {
        !self.has_vote || !self.has_verified_vote && context.has_vote_quorum
    }

    fn start_request(&self, context: &Context) -> (Phase, Option<Command>) {
        let (phase, command) = if !self.is_connected {
            (Phase::Connecting, Command::Connect)
        } else if !context.has_certificate && !self.needs_vote_request(context) {
            return (Phase::Voted, None);
        } else if !context.has_certificate {
            (Phase::Awaiting(RequestKind::Vote), Command::Send(RequestKind::Vote))
        } else if self.needs_transaction(context) {
            (Phase::Ready, Command::Send(RequestKind::Vote))
        } else {
            (Phase::Awaiting(RequestKind::Admission), Command::Send(RequestKind::Admission))
        };
        (phase, Some(command))
    }

    fn record_failure(&mut self, context: &Context) -> Phase {
        self.failure_count += 1;
        let latency = context.now - self.request_time;
        Phase::Failed(context.schedule.plan_retry(self.failure_count, latency, context.now))
    }
}
