//! The state of one submission. `requests` decides what to send, `replies` checks what comes back,
//! and `outcome` decides when to stop.

mod outcome;
mod replies;
mod requests;

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use zkpot_ledger::claims::{Ack, Vote};
use zkpot_ledger::{
    Attempt, Certificate, Committee, Nonce, Signer, Transaction, TransactionId, Verified,
};

use self::outcome::RecordRead;
use super::recipient::{Recipient, RequestKind};
use super::schedule::Schedule;
use super::signatures::SignatureCollector;
use super::{Action, AttemptRecord, Route, SubmitOptions};
use crate::{SubmitError, SubmitOutcome};

/// Obtains the receipt of one transaction, or its refusal, whatever f validators do.
#[derive(Debug)]
pub struct SubmissionMachine {
    transaction: Transaction,
    transaction_id: TransactionId,
    committee: Committee,
    options: SubmitOptions,
    route: Route,
    schedule: Schedule,
    rng: StdRng,
    /// All attempts share it, so all direct votes are on one claim.
    nonce: Nonce,
    /// The allowed members of `committee`, in random order, so that no validator is always last.
    recipients: Vec<Recipient>,
    attempts: Vec<AttemptRecord>,
    votes: SignatureCollector<Vote>,
    acks: SignatureCollector<Ack>,
    /// The first admission certificate, and when it was obtained.
    certificate: Option<(Verified<Certificate<Vote>>, Duration)>,
    /// When one more holder is polled. `None` once a poll is refused: all holders are then polled.
    next_poll_time: Option<Duration>,
    /// When the acks are overdue, so that one more validator is asked to collect them.
    next_gateway_time: Duration,
    record_read: RecordRead,
    /// The outcome, and when it was decided.
    outcome: Option<(SubmitOutcome, Duration)>,
}

impl SubmissionMachine {
    /// Starts to submit `transaction` to the `committee` of its round, at the Unix time
    /// `wall_time_ms`. The tokens follow from `seed`, which must be secret and used once.
    pub fn new(
        transaction: Transaction,
        committee: Committee,
        options: &SubmitOptions,
        wall_time_ms: u64,
        seed: [u8; 32],
    ) -> Result<Self, SubmitError> {
        let validator_count = committee.get_validator_count();
        let mut allowed = options.allowed_gateways.iter().copied();
        if let Some(index) = allowed.find(|index| usize::from(*index) >= validator_count) {
            return Err(SubmitError::UnknownGateway { index, validator_count });
        }
        let mut rng = StdRng::from_seed(seed);
        let (header, nonce) = (transaction.get_header(), Nonce(rng.random()));
        let transaction_id = header.compute_id();
        let attempt_id = Attempt::new_direct(transaction_id, header.sender, nonce).compute_id();
        let mut machine = Self {
            route: options.select_route(&transaction),
            schedule: Schedule::new(&committee, options, wall_time_ms),
            options: options.clone(),
            recipients: Vec::new(),
            attempts: Vec::new(),
            votes: SignatureCollector::new(Vote { transaction_id, attempt_id }),
            acks: SignatureCollector::new(Ack { transaction_id }),
            certificate: None,
            next_poll_time: Some(Duration::ZERO),
            next_gateway_time: Duration::MAX,
            record_read: RecordRead::Unneeded,
            outcome: None,
            transaction,
            transaction_id,
            committee,
            rng,
            nonce,
        };
        machine.select_recipients();
        Ok(machine)
    }

    /// Returns the next action. The driver calls it until it returns `Wait` or `Finish`. `sender`
    /// signs the attempts, so it holds the key that signed the transaction.
    pub fn poll_action(&mut self, sender: &dyn Signer, now: Duration) -> Action {
        self.check_failure(now);
        if let Some((outcome, _)) = &self.outcome {
            return Action::Finish(outcome.clone());
        }
        (self.cancel_overdue_request(now))
            .or_else(|| self.start_next_request(sender, now))
            .or_else(|| self.start_record_read(now))
            .unwrap_or_else(|| Action::Wait(self.get_wake_time(now)))
    }

    /// Returns the next action after `Finish`, or `None` once there is nothing left to do.
    ///
    /// A validator that is slower than the quorum would forward its standby. So it gets the
    /// certificate too, for as long again as the receipt took (rule B2).
    pub fn poll_delivery(&mut self, now: Duration) -> Option<Action> {
        let Some((SubmitOutcome::Saved(_), receipt_time)) = self.outcome else { return None };
        let end_time = self.schedule.end_time.min(2 * receipt_time);
        if self.certificate.is_none() || now >= end_time {
            return None;
        }
        match self.recipients.iter().position(|r| r.is_holder() && r.in_flight.is_none()) {
            Some(position) => {
                let request = self.build_admission();
                Some(self.start_request(position, RequestKind::Admission, request, now))
            }
            None => {
                self.recipients.iter().any(Recipient::is_holder).then_some(Action::Wait(end_time))
            }
        }
    }

    /// Continues with the round's actual committee, if the sender's was outdated.
    pub fn set_committee(&mut self, committee: Committee) {
        if committee.get_configuration_hash() == self.committee.get_configuration_hash() {
            return;
        }
        self.committee = committee;
        self.votes.clear();
        self.acks.clear();
        (self.certificate, self.next_gateway_time) = (None, Duration::MAX);
        self.select_recipients();
    }

    /// Returns the committee that the requests go to.
    pub fn get_committee(&self) -> &Committee {
        &self.committee
    }

    /// Returns the round's deadline by the local clock, or zero if it had passed at the start.
    pub fn get_deadline(&self) -> Duration {
        self.schedule.deadline
    }

    /// Returns every attempt, in the order of sending.
    pub fn get_attempts(&self) -> &[AttemptRecord] {
        &self.attempts
    }

    /// Returns when the sender obtained an admission certificate.
    pub fn get_certificate_time(&self) -> Option<Duration> {
        self.certificate.as_ref().map(|(_, time)| *time)
    }

    /// Sets `recipients` to the allowed members. Those that were recipients keep their state.
    fn select_recipients(&mut self) {
        let mut previous = std::mem::take(&mut self.recipients);
        for (index, validator) in (0..).zip(&self.committee.get_configuration().validators) {
            let key = validator.public_key;
            match previous.iter().position(|recipient| recipient.key == key) {
                Some(position) => {
                    self.recipients.push(Recipient { index, ..previous.swap_remove(position) });
                }
                None if self.options.allows_gateway(index) => {
                    self.recipients.push(Recipient::new(key, index));
                }
                None => {}
            }
        }
        self.recipients.shuffle(&mut self.rng);
    }

    fn get_wake_time(&self, now: Duration) -> Duration {
        let Schedule { deadline, retry_end_time, resend_end_time, end_time, .. } = self.schedule;
        [deadline, retry_end_time, resend_end_time, self.next_gateway_time]
            .into_iter()
            .chain([self.schedule.record_time, self.schedule.broadcast_time])
            .chain(self.next_poll_time)
            .chain(self.record_read.get_due_time())
            .chain(self.recipients.iter().map(|recipient| recipient.timer))
            .filter(|time| *time > now)
            .fold(end_time, Duration::min)
    }

    fn count_recipients(&self, predicate: impl Fn(&Recipient) -> bool) -> usize {
        self.recipients.iter().filter(|recipient| predicate(recipient)).count()
    }
}
