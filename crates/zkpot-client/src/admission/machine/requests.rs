//! Decides what to send (rules B1 and B2).
//!
//! A validator with a backlog looks like one that stalls. So while a quorum may still answer, a
//! waiting sender adds next to no load: one poll per interval, to one validator.

use std::time::Duration;

use rand::RngExt;
use zkpot_ledger::{Admission, Attempt, Certificate, DirectRequest, Goal, Notice, Signer, Token};

use super::SubmissionMachine;
use crate::RequestError;
use crate::admission::recipient::{Demand, Phase, Recipient, RequestKind};
use crate::admission::schedule::{get_gateway_time, get_poll_time};
use crate::admission::{Action, Answer, AttemptRecord, Request, Route};

impl SubmissionMachine {
    /// Abandons a request whose connection may be dead, if it can be repeated. That is unnecessary
    /// once f + 1 validators have accepted the transaction, because one of them completes it.
    pub(super) fn cancel_overdue_request(&mut self, now: Duration) -> Option<Action> {
        let is_idle_holder = |r: &Recipient| r.is_participating() && r.in_flight.is_none();
        let may_resend = now < self.schedule.resend_end_time
            && self.count_recipients(is_idle_holder) <= self.committee.get_fault_limit();
        let mut recipients = self.recipients.iter_mut();
        let recipient =
            recipients.find(|r| may_resend && r.in_flight.is_some() && now >= r.timer)?;
        let (validator, timeout) = (recipient.key, recipient.request_timeout);
        recipient.request_timeout *= 2;
        let error = RequestError::Unanswered(format!("timeout of {timeout:?}"));
        self.handle_reply(validator, Err(error), now);
        Some(Action::Cancel { validator })
    }

    pub(super) fn start_next_request(
        &mut self,
        sender: &dyn Signer,
        now: Duration,
    ) -> Option<Action> {
        let demand = self.compute_demand(now);
        let due_requests =
            self.recipients.iter().enumerate().filter_map(|(position, recipient)| {
                Some((position, recipient.select_request(demand, &self.schedule, now)?))
            });
        // Validators take turns, and one that has failed is the last to be asked again.
        let get_priority = |recipient: &Recipient| (recipient.failure_count, recipient.timer);
        let (position, mut kind) =
            due_requests.min_by_key(|(position, _)| get_priority(&self.recipients[*position]))?;
        let is_accepted =
            |(_, index): &(_, usize)| self.attempts[*index].answer == Answer::Accepted;
        let request = match (kind, self.recipients[position].attempt.filter(is_accepted)) {
            (RequestKind::Probe, _) => {
                let gateway = self.recipients[position].key;
                Request::Probe(Notice::compute(self.transaction_id, gateway, self.nonce))
            }
            (RequestKind::Admission, _) => self.build_admission(),
            (RequestKind::Poll(goal), Some((token, _))) => {
                let (round, transaction_id) = (self.committee.get_round(), self.transaction_id);
                Request::Direct(DirectRequest::Poll { goal, token, round, transaction_id })
            }
            (RequestKind::Poll(goal), None) | (RequestKind::Attempt(goal), _) => {
                kind = RequestKind::Attempt(goal);
                self.sign_attempt(position, goal, sender, now)
            }
        };
        let action = self.start_request(position, kind, request, now);
        if demand.has_certificate && self.recipients[position].is_gateway() {
            self.next_gateway_time = get_gateway_time(now);
        }
        if kind == RequestKind::Poll(Goal::Vote) {
            self.next_poll_time = self.next_poll_time.map(|_| get_poll_time(now));
        }
        Some(action)
    }

    pub(super) fn start_request(
        &mut self,
        position: usize,
        kind: RequestKind,
        request: Request,
        now: Duration,
    ) -> Action {
        let recipient = &mut self.recipients[position];
        let mut timer = now + recipient.request_timeout;
        // Rule B1 [M]: a queued probe holds the arrival time, which no repetition could obtain.
        if kind == RequestKind::Probe && self.schedule.is_last_probe(timer) {
            timer = timer.max(self.schedule.record_time);
        }
        (recipient.in_flight, recipient.timer) = (Some(kind), timer);
        Action::Send { validator: recipient.key, request }
    }

    pub(super) fn build_admission(&self) -> Request {
        let (certificate, _) = self.certificate.as_ref().expect("the caller has checked it");
        let header = self.transaction.get_header().clone();
        let admission = Admission { header, certificate: Certificate::clone(certificate) };
        Request::Direct(DirectRequest::Admission(admission))
    }

    fn compute_demand(&self, now: Duration) -> Demand {
        let holder_limit = match self.route {
            // Rule B1 [M].
            Route::Standby if now < self.schedule.broadcast_time => {
                self.committee.get_fault_limit() + 1
            }
            _ => self.committee.get_validator_count(),
        };
        let (has_certificate, quorum_size) =
            (self.certificate.is_some(), self.committee.get_quorum_size());
        // A probe that has taken longer than a quorum's votes is not expected to succeed.
        let may_sign =
            |r: &Recipient| !(r.has_failed() || has_certificate && r.phase == Phase::Unprobed);
        let lacks_quorum = self.count_recipients(may_sign).min(holder_limit) < quorum_size;
        Demand {
            has_certificate,
            needs_retry: self.count_recipients(Recipient::is_participating) < quorum_size,
            needs_poll: self.route == Route::Standby
                || self.next_poll_time.is_none_or(|time| now >= time),
            needs_holder: self.count_recipients(Recipient::is_holder) < holder_limit,
            needs_gateway: now >= self.next_gateway_time
                || (lacks_quorum && !self.recipients.iter().any(Recipient::is_gateway)),
        }
    }

    fn sign_attempt(
        &mut self,
        position: usize,
        goal: Goal,
        sender: &dyn Signer,
        now: Duration,
    ) -> Request {
        let (recipient, token) = (&mut self.recipients[position], Token(self.rng.random()));
        let attempt = Attempt::new_standby(self.transaction_id, recipient.key, &token, self.nonce);
        (recipient.phase, recipient.attempt) = (Phase::Holding, Some((token, self.attempts.len())));
        self.attempts.push(AttemptRecord {
            gateway: recipient.key,
            attempt_id: attempt.compute_id(),
            start_time: now,
            end_time: now,
            answer: Answer::Cancelled,
            vote_time: None,
            ack_time: None,
        });
        let (attempt, transaction) = (attempt.sign(sender), self.transaction.clone());
        Request::Direct(DirectRequest::Attempt { goal, token, attempt, transaction })
    }
}
