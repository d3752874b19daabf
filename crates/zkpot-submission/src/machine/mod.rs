//! The state of one submission, and its requests. `responses` checks what comes back, and `outcome`
//! decides when to stop.

mod outcome;
mod responses;

use std::collections::VecDeque;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use zkpot_ledger::{
    Admission, AdmissionCertificate, Attempt, Committee, DirectRequest, Intent, Nonce, PublicKey,
    SignedIntent, Signer, Threshold, Transaction, ValidatorSignature, VoteRequest, VoteSignature,
};

use self::outcome::Feasibility;
use crate::recipient::{Command, Context, Input, Phase, Recipient, SigningFeasibility};
use crate::schedule::{RENEWAL_INTERVAL, Schedule};
use crate::signatures::SignatureCollector;
use crate::{Action, Answer, RequestKind, RequestRecord, SubmitOptions};

/// Obtains the receipt of one transaction, or its refusal, whatever f validators do.
#[derive(Debug)]
pub struct SubmissionMachine {
    transaction: Transaction,
    attempt: Attempt,
    committee: Committee,
    schedule: Schedule,
    rng: StdRng,
    /// The members of `committee`, in random order, so that no validator is always last.
    recipients: Vec<Recipient>,
    requests: Vec<RequestRecord>,
    votes: SignatureCollector<VoteSignature>,
    acks: SignatureCollector<ValidatorSignature>,
    /// Empty, or f + 1 valid votes.
    witnesses: Vec<VoteSignature>,
    certificate: Option<AdmissionCertificate>,
    /// When the first certificate was obtained, under any committee.
    certificate_time: Option<Duration>,
    is_reading_record: bool,
    /// `Some` once the outcome is decided: until when slower validators get the certificate.
    delivery_end_time: Option<Duration>,
    /// The actions that have been decided and not polled.
    actions: VecDeque<Action>,
}

impl SubmissionMachine {
    /// Starts to submit `transaction` to the `committee` of its round, at the Unix time
    /// `wall_time_ms`. The nonce follows from `seed`, which must be secret and used once.
    pub fn new(
        transaction: Transaction,
        committee: Committee,
        options: &SubmitOptions,
        wall_time_ms: u64,
        seed: [u8; 32],
    ) -> Self {
        let (mut rng, header) = (StdRng::from_seed(seed), transaction.get_header());
        let (transaction_id, nonce) = (header.compute_id(), Nonce(rng.random()));
        let mut machine = Self {
            attempt: Attempt { transaction_id, sender: header.sender, nonce },
            schedule: Schedule::new(&transaction, &committee, options, wall_time_ms),
            recipients: Vec::new(),
            requests: Vec::new(),
            votes: SignatureCollector::default(),
            acks: SignatureCollector::default(),
            witnesses: Vec::new(),
            certificate: None,
            certificate_time: None,
            is_reading_record: false,
            delivery_end_time: None,
            actions: VecDeque::new(),
            transaction,
            committee,
            rng,
        };
        machine.select_recipients();
        machine
    }

    /// Returns the next action. The driver calls it after every action and event, until it returns
    /// `Finish`. `sender` holds the key that signed the transaction.
    pub fn poll_action(&mut self, sender: &dyn Signer, now: Duration) -> Action {
        let context = self.build_context(now);
        let feasibility = self.check_failure(&context);
        self.send_intent(sender, feasibility, now);
        if let Some(action) = self.actions.pop_front() {
            return action;
        }
        for recipient_index in 0..self.recipients.len() {
            let recipient = &mut self.recipients[recipient_index];
            let Some(command) = recipient.handle_input(Input::Poll, &context) else { continue };
            let validator = recipient.key;
            return match command {
                Command::Connect => {
                    let needs_notice = recipient.needs_transaction(&context);
                    let notice = needs_notice.then(|| self.attempt.compute_notice(validator));
                    Action::Connect { validator, notice }
                }
                Command::Send(RequestKind::Vote) => {
                    self.send_vote_request(recipient_index, sender, now)
                }
                Command::Send(RequestKind::Admission) => self.send_admission(validator),
            };
        }
        let times = (self.recipients.iter().filter_map(|r| r.get_due_time(&context)))
            .chain(self.schedule.list_times())
            .chain(self.list_renewal_times());
        Action::Wait(times.filter(|time| *time > now).fold(self.schedule.end_time, Duration::min))
    }

    /// Returns the next action after `Finish`, or `None` once there is nothing left to do.
    ///
    /// These are the withdrawals (rule B5), or the admissions for the validators that were slower than
    /// the quorum and the wait for their acks (rule B3).
    pub fn poll_delivery(&mut self, now: Duration) -> Option<Action> {
        if let Some(action) = self.actions.pop_front() {
            return Some(action);
        }
        let end_time = self.delivery_end_time.filter(|time| now < *time)?;
        let context = self.build_context(now);
        let is_served = |r: &Recipient| r.is_connected && !r.needs_transaction(&context);
        let mut recipients = self.recipients.iter_mut();
        if let Some(recipient) = recipients.find(|r| is_served(r) && r.phase == Phase::Ready) {
            recipient.handle_input(Input::Poll, &context);
            let validator = recipient.key;
            return Some(self.send_admission(validator));
        }
        let is_awaited = self.recipients.iter().any(|r| is_served(r) && r.is_in_flight());
        is_awaited.then_some(Action::Wait(end_time))
    }

    /// Continues with the round's actual committee, if the sender's was outdated.
    pub fn set_committee(&mut self, committee: Committee) {
        if committee.get_configuration_hash() == self.committee.get_configuration_hash()
            || self.delivery_end_time.is_some()
        {
            return;
        }
        let new_validators = &committee.get_configuration().validators;
        for recipient in &mut self.recipients {
            let old = &self.committee.get_configuration().validators[usize::from(recipient.index)];
            let new = new_validators.iter().find(|new| new.public_key == recipient.key);
            if new.is_some_and(|new| new.api_url != old.api_url) {
                recipient.abandon_connection();
                self.actions.push_back(Action::Disconnect { validator: recipient.key });
            }
        }
        self.committee = committee;
        (self.votes, self.acks, self.witnesses, self.certificate) = Default::default();
        self.select_recipients();
    }

    /// Adds `duration` to both limits of the [`SubmitOptions`], and to the time that validators may be
    /// silent. The driver calls it for time that the sender itself has lost.
    pub fn extend_timeouts(&mut self, duration: Duration) {
        let Schedule { retry_end_time, end_time, .. } = &mut self.schedule;
        *end_time = end_time.saturating_add(duration);
        if !retry_end_time.is_zero() {
            *retry_end_time = retry_end_time.saturating_add(duration);
        }
        for recipient in &mut self.recipients {
            recipient.silence_end_time += duration;
        }
    }

    /// Returns the committee that the requests go to.
    pub fn get_committee(&self) -> &Committee {
        &self.committee
    }

    /// Returns the attempt that validators vote on.
    pub fn get_attempt(&self) -> &Attempt {
        &self.attempt
    }

    /// Returns the round's deadline by the local clock, or zero if it had passed at the start.
    pub fn get_deadline(&self) -> Duration {
        self.schedule.deadline
    }

    /// Returns every vote request, in the order of sending.
    pub fn get_requests(&self) -> &[RequestRecord] {
        &self.requests
    }

    /// Returns when the sender obtained an admission certificate.
    pub fn get_certificate_time(&self) -> Option<Duration> {
        self.certificate_time
    }

    /// Sets `recipients` to the members. Those that were recipients keep their connections and their
    /// vote requests in flight, but are asked again for what they have signed.
    fn select_recipients(&mut self) {
        let mut previous = std::mem::take(&mut self.recipients);
        for (index, validator) in (0..).zip(&self.committee.get_configuration().validators) {
            let key = validator.public_key;
            let recipient_index = previous.iter().position(|recipient| recipient.key == key);
            let mut recipient = recipient_index.map_or_else(
                || Recipient::new(key, index),
                |recipient_index| previous.swap_remove(recipient_index),
            );
            recipient.index = index;
            recipient.discard_signatures();
            self.recipients.push(recipient);
        }
        self.recipients.shuffle(&mut self.rng);
    }

    fn build_context(&self, now: Duration) -> Context {
        Context {
            now,
            schedule: self.schedule,
            has_certificate: self.certificate.is_some(),
            has_enough_votes: self.votes.has_reached(&self.committee, Threshold::OneCorrect),
            has_witnesses: !self.witnesses.is_empty(),
            has_vote_quorum: self.votes.has_reached(&self.committee, Threshold::Quorum),
            has_pending_quorum: self.have_recipients(Threshold::Quorum, Recipient::is_pending),
        }
    }

    /// Returns whether the recipients that `is_counted` accepts reach `threshold`.
    fn have_recipients(
        &self,
        threshold: Threshold,
        is_counted: impl Fn(&Recipient) -> bool,
    ) -> bool {
        let count = self.recipients.iter().filter(|recipient| is_counted(recipient)).count();
        self.committee.has_reached(threshold, count)
    }

    fn send_admission(&self, validator: PublicKey) -> Action {
        let header = self.transaction.get_header().clone();
        let certificate = self.certificate.clone().expect("only a certificate enables the command");
        Action::Send {
            validator,
            request: DirectRequest::Admission(Admission { header, certificate }),
        }
    }

    fn send_vote_request(
        &mut self,
        recipient_index: usize,
        sender: &dyn Signer,
        now: Duration,
    ) -> Action {
        let recipient = &mut self.recipients[recipient_index];
        let witnesses = if recipient.is_late { self.witnesses.clone() } else { Vec::new() };
        (recipient.request_index, recipient.is_withdrawn) = (Some(self.requests.len()), false);
        self.requests.push(RequestRecord::new(recipient.key, !witnesses.is_empty(), now));
        let (transaction, nonce) = (self.transaction.clone(), self.attempt.nonce);
        let request = VoteRequest::sign(sender, transaction, nonce, recipient.key);
        Action::Send {
            validator: recipient.key,
            request: DirectRequest::Vote(VoteRequest { witnesses, ..request }),
        }
    }

    fn list_renewal_times(&self) -> impl Iterator<Item = Duration> {
        let voters = self.recipients.iter().filter(|r| r.has_vote && self.certificate.is_none());
        voters.map(|recipient| recipient.renewal_time)
    }

    /// Rule B5: renews the votes while they are expected to become a certificate, and otherwise withdraws
    /// them, so that the round does not wait.
    fn send_intent(&mut self, sender: &dyn Signer, feasibility: Feasibility, now: Duration) {
        let context = self.build_context(now);
        let is_awaited = |r: &Recipient| {
            r.get_signing_feasibility(&context) != SigningFeasibility::Impossible
                && !r.is_silent(&context)
        };
        let intent = match feasibility {
            _ if self.certificate.is_some() => return,
            Feasibility::Feasible if !self.have_recipients(Threshold::Quorum, is_awaited) => return,
            Feasibility::Feasible => Intent::Renew,
            Feasibility::Unlikely | Feasibility::Infeasible => Intent::Withdraw,
        };
        for recipient in self.recipients.iter_mut().filter(|recipient| recipient.is_connected) {
            let is_addressed = match recipient.request_index.map(|i| &self.requests[i].answer) {
                _ if intent == Intent::Withdraw && recipient.is_withdrawn => false,
                _ if intent == Intent::Renew && now < recipient.renewal_time => false,
                _ if recipient.has_vote => true,
                Some(Answer::Pending) => feasibility == Feasibility::Infeasible,
                _ => false,
            };
            if is_addressed {
                recipient.is_withdrawn = intent == Intent::Withdraw;
                recipient.renewal_time = now + RENEWAL_INTERVAL;
                let round = self.committee.get_round();
                let sign =
                    || SignedIntent::sign(sender, round, self.attempt, recipient.key, intent);
                let signed = match intent {
                    Intent::Renew => *recipient.renewal.get_or_insert_with(sign),
                    Intent::Withdraw => sign(),
                };
                let request = DirectRequest::Intent(signed);
                self.actions.push_back(Action::Send { validator: recipient.key, request });
            }
        }
    }
}
