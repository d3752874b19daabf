//! The state of one batch. `requests` builds what it sends, `responses` checks what comes back,
//! `relay` replaces proofs with pieces, `certificates` assembles and discloses signatures, and `outcome` decides when a member ends.

mod certificates;
mod intents;
mod outcome;
mod relay;
mod requests;
mod responses;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use zkpot_ledger::{
    Attempt, BatchAck, BatchAdmission, BatchAttempt, BatchCertificate, BatchError, BatchMember,
    BatchVote, Committee, MemberSet, Nonce, PublicKey, Signature, Signer, Threshold, Transaction,
};

use self::certificates::Disclosure;
use self::relay::Relay;
use self::requests::SharedList;
use crate::member_counts::MemberCounts;
use crate::recipient::{Context, Recipient};
use crate::request_log::RequestLog;
use crate::schedule::Schedule;
use crate::signatures::SignatureCollector;
use crate::starvation::StarvationMonitor;
use crate::{Action, RequestRecord, SubmitOptions};

/// Obtains the receipt or the refusal of each member of one batch, whatever f validators do. A lone
/// sender's transaction is a batch whose only member has index 0.
#[derive(Debug)]
pub struct SubmissionMachine {
    attempt: BatchAttempt,
    members: Vec<BatchMember>,
    relay: Option<Relay>,
    committee: Committee,
    schedule: Schedule,
    starvation: StarvationMonitor,
    rng: StdRng,
    /// The validators of `committee`, in random order, so that none is always last. Once there is a
    /// certificate, its voters are first.
    recipients: Vec<Recipient>,
    requests: RequestLog,
    /// By the members of a vote request, and those of them whose proofs it omits.
    shared_members: SharedList<(MemberSet, MemberSet), BatchMember>,
    shared_admissions: SharedList<MemberSet, BatchAdmission>,
    votes: SignatureCollector<BatchVote>,
    /// When the last vote arrived that included a further member.
    vote_time: Option<Duration>,
    acks: SignatureCollector<BatchAck>,
    /// Disjoint sets of members, each with f + 1 valid votes.
    witnesses: Vec<(MemberSet, Vec<BatchVote>)>,
    /// Disjoint sets of members, each with its certificate.
    certificates: Vec<(MemberSet, Arc<BatchCertificate>)>,
    /// When each member's first certificate was obtained, under any committee.
    certificate_times: Vec<Option<Duration>>,
    /// From when a certificate is assembled that leaves members uncertified.
    partial_certificate_time: Duration,
    disclosure: Disclosure,
    /// The members that f + 1 validators have refused with one permanent code.
    rejected: MemberSet,
    /// The members for which that code rules out a certificate.
    invalid: MemberSet,
    /// The members that could only get a receipt through validators that have proved faulty.
    waived: MemberSet,
    undecided: MemberSet,
    /// The members whose [`Action::Finish`] has not been polled.
    unreported: MemberSet,
    /// The members that f + 1 validators have referred to the record, or one in answer to their certificate.
    /// Only a lone request gets its entry as the response.
    referred: MemberSet,
    /// The members that are looked up in the record.
    awaiting_record: MemberSet,
    /// The members with a certificate and a receipt.
    delivered: MemberSet,
    /// Until when slower validators get those certificates.
    delivery_end_time: Duration,
    /// Whether a member has been abandoned since the last poll.
    has_abandoned_member: bool,
    /// The actions that have been decided and not polled.
    actions: VecDeque<Action>,
    /// The pass over the recipients that is in progress: its context, and the next index. An event ends it.
    scan: Option<(Context, usize)>,
}

impl SubmissionMachine {
    /// Starts to submit `transaction` alone to the `committee` of its round, at the Unix time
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
        let attempt = Attempt { transaction_id, sender: header.sender, nonce }.into();
        let members = vec![BatchMember::new(0, transaction, None)];
        Self::from_attempt(attempt, members, committee, options, wall_time_ms, rng)
    }

    /// Like [`Self::new`], but as a batch of one under rules version 4, whose proof can be relayed.
    pub fn for_lone_batch(
        transaction: Transaction,
        committee: Committee,
        options: &SubmitOptions,
        wall_time_ms: u64,
        seed: [u8; 32],
    ) -> Self {
        let (mut rng, header) = (StdRng::from_seed(seed), transaction.get_header());
        let attempt =
            BatchAttempt::new(header.sender, Nonce(rng.random()), vec![header.compute_id()]);
        let attempt = attempt.expect("one member is a valid batch");
        let members = vec![BatchMember::new(0, transaction, None)];
        Self::from_attempt(attempt, members, committee, options, wall_time_ms, rng)
    }

    /// Like [`Self::new`], for a batch under rules version 4. Each of `members` is a transaction of the
    /// committee's round, with its sender's authorization of the key `submitter`. Their lengths must sum
    /// to at most [`MAX_BATCH_LENGTH`](zkpot_ledger::MAX_BATCH_LENGTH).
    pub fn for_batch(
        submitter: PublicKey,
        members: Vec<(Transaction, Signature)>,
        committee: Committee,
        options: &SubmitOptions,
        wall_time_ms: u64,
        seed: [u8; 32],
    ) -> Result<Self, BatchError> {
        let mut rng = StdRng::from_seed(seed);
        let ids = members.iter().map(|(transaction, _)| transaction.get_header().compute_id());
        let attempt = BatchAttempt::new(submitter, Nonce(rng.random()), ids.collect())?;
        let members = (members.into_iter().enumerate())
            .map(|(index, (transaction, signature))| {
                BatchMember::new(index, transaction, Some(signature))
            })
            .collect();
        Ok(Self::from_attempt(attempt, members, committee, options, wall_time_ms, rng))
    }

    fn from_attempt(
        attempt: BatchAttempt,
        members: Vec<BatchMember>,
        committee: Committee,
        options: &SubmitOptions,
        wall_time_ms: u64,
        rng: StdRng,
    ) -> Self {
        let all_members = attempt.get_batch().get_members();
        let mut machine = Self {
            schedule: Schedule::new(measure_proofs(&members), &committee, options, wall_time_ms),
            starvation: StarvationMonitor::default(),
            relay: None,
            recipients: Vec::new(),
            requests: RequestLog::default(),
            shared_members: SharedList::default(),
            shared_admissions: SharedList::default(),
            votes: SignatureCollector::new(&committee),
            vote_time: None,
            acks: SignatureCollector::new(&committee),
            witnesses: Vec::new(),
            certificates: Vec::new(),
            certificate_times: vec![None; members.len()],
            partial_certificate_time: Duration::ZERO,
            disclosure: Disclosure::default(),
            rejected: MemberSet::EMPTY,
            invalid: MemberSet::EMPTY,
            waived: MemberSet::EMPTY,
            undecided: all_members,
            unreported: all_members,
            referred: MemberSet::EMPTY,
            awaiting_record: MemberSet::EMPTY,
            delivered: MemberSet::EMPTY,
            delivery_end_time: Duration::ZERO,
            has_abandoned_member: false,
            actions: VecDeque::new(),
            scan: None,
            attempt,
            members,
            committee,
            rng,
        };
        machine.select_recipients();
        machine
    }

    /// Returns the next action. The driver calls it after every action, and after the events that have
    /// arrived, until [`Self::is_finished`]. `submitter` holds the key of the attempt.
    pub fn poll_action(&mut self, submitter: &dyn Signer, now: Duration) -> Action {
        self.starvation.observe_poll(&mut self.schedule, now);
        // After the last `Finish`, no submitter key could sign the withdrawal of an abandoned member.
        if !std::mem::take(&mut self.has_abandoned_member)
            && let Some(action) =
                self.pop_action().or_else(|| self.continue_scan(Some(submitter), now))
        {
            return action;
        }
        self.assemble_certificates(now);
        let mut context = self.build_context(now);
        let prospects = self.check_failures(&context);
        context.undecided = self.undecided;
        self.send_intents(submitter, prospects, &context);
        let repair_time = self.repair_relay(&context);
        // On a slow uplink, no certificate for a silent validator delays those for the quorum.
        self.recipients.sort_by_key(|r| (r.stored & context.certified).is_empty());
        self.scan = Some((context, 0));
        if let Some(action) = self.pop_action().or_else(|| self.continue_scan(Some(submitter), now))
        {
            return action;
        }
        let retry_times = self.recipients.iter().filter_map(|r| Some(r.find_retry(&context)?.1));
        let time = (retry_times.chain(self.list_renewal_times(&context)))
            .chain(self.schedule.list_times())
            .chain(self.recipients.iter().filter_map(Recipient::find_silence_end))
            .chain(self.find_certificate_time())
            .chain(repair_time)
            .filter(|time| *time > now)
            .fold(self.schedule.end_time, Duration::min);
        self.starvation.observe_wait(time);
        Action::Wait(time)
    }

    /// Returns whether each member's [`Action::Finish`] has been polled.
    pub fn is_finished(&self) -> bool {
        self.unreported.is_empty()
    }

    /// Returns the next action once the machine is finished, or `None` if there is nothing left to do.
    ///
    /// These are the withdrawals (rule B5), or the admissions for the validators that were slower than
    /// the quorum and the wait for their acks (rule B3).
    pub fn poll_delivery(&mut self, now: Duration) -> Option<Action> {
        if let Some(action) = self.pop_action() {
            return Some(action);
        }
        let end_time = Some(self.delivery_end_time).filter(|time| now < *time)?;
        let context = self.build_context(now);
        self.scan = Some((context, 0));
        self.continue_scan(None, now).or_else(|| {
            let is_awaited = |r: &Recipient| !r.select_deliveries(&context).is_empty();
            self.recipients.iter().any(is_awaited).then_some(Action::Wait(end_time))
        })
    }

    /// Continues with the round's actual committee, if the submitter's was outdated.
    pub fn set_committee(&mut self, committee: Committee) {
        if committee.get_configuration_hash() == self.committee.get_configuration_hash()
            || self.undecided.is_empty()
        {
            return;
        }
        self.update_relay(&committee);
        let new_validators = &committee.get_configuration().validators;
        for recipient in &mut self.recipients {
            let old = &self.committee.get_configuration().validators[usize::from(recipient.index)];
            let new = new_validators.iter().find(|new| new.public_key == recipient.key);
            if new.is_some_and(|new| new.api_url != old.api_url) {
                recipient.abandon_connection();
                self.actions.push_back(Action::Disconnect { validator: recipient.key });
            }
        }
        (self.votes, self.acks) =
            (SignatureCollector::new(&committee), SignatureCollector::new(&committee));
        (self.witnesses, self.certificates, self.delivered, self.scan) = Default::default();
        (self.shared_admissions, self.committee) = (SharedList::default(), committee);
        self.select_recipients();
        (self.rejected, self.invalid) = Default::default();
        self.find_agreed_refusals(self.undecided);
    }

    /// Adds `duration` to both limits of the [`SubmitOptions`], and to the time that validators may be
    /// silent. The driver calls it for time that the submitter itself has lost.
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
    pub fn get_attempt(&self) -> &BatchAttempt {
        &self.attempt
    }

    /// Returns the length of all members' proofs, in bytes.
    pub fn get_proof_length(&self) -> usize {
        measure_proofs(&self.members)
    }

    /// Returns the round's deadline by the local clock, or zero if it had passed at the start.
    pub fn get_deadline(&self) -> Duration {
        self.schedule.deadline
    }

    /// Returns the end of the settlement interval by the local clock, or zero if it had passed at the start.
    pub fn get_earliest_settlement_time(&self) -> Duration {
        self.schedule.earliest_settlement_time
    }

    /// Returns every vote request for the member at `member_index`, in the order of sending.
    pub fn list_requests(&self, member_index: usize) -> Vec<RequestRecord> {
        self.requests.list_requests(member_index)
    }

    /// Returns whether any validator has voted.
    pub fn has_vote(&self) -> bool {
        self.vote_time.is_some()
    }

    /// Returns when the member at `member_index` obtained an admission certificate.
    pub fn get_certificate_time(&self, member_index: usize) -> Option<Duration> {
        self.certificate_times[member_index]
    }

    fn pop_action(&mut self) -> Option<Action> {
        let action = self.actions.pop_front()?;
        if let Action::Finish { member_index, .. } = action {
            self.unreported.remove(member_index);
        }
        Some(action)
    }

    /// Returns the action of the next recipient that has one. So a request to all validators takes one
    /// pass, and each is sent before the next one is signed.
    fn continue_scan(&mut self, submitter: Option<&dyn Signer>, now: Duration) -> Option<Action> {
        let (mut context, start_index) = self.scan.take()?;
        (context.now, context.schedule) = (now, self.schedule);
        let mut recipients = self.recipients.iter_mut().enumerate().skip(start_index);
        let (index, command) =
            recipients.find_map(|(index, r)| Some((index, r.poll_command(&context)?)))?;
        self.scan = Some((context, index));
        Some(self.execute_command(index, command, submitter, &context))
    }

    /// Sets `recipients` to the committee's validators. Those that were recipients keep their connections
    /// and their vote requests in flight, but are asked again for what they have signed.
    fn select_recipients(&mut self) {
        let mut previous = std::mem::take(&mut self.recipients);
        let members = self.attempt.get_batch().get_members();
        for (index, validator) in (0..).zip(&self.committee.get_configuration().validators) {
            let key = validator.public_key;
            let recipient_index = previous.iter().position(|recipient| recipient.key == key);
            let mut recipient = recipient_index.map_or_else(
                || Recipient::new(key, index, members),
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
            may_omit_proofs: self.committee.get_configuration().has_version_4_rules(),
            relayed: self.relay.as_ref().map_or(MemberSet::EMPTY, Relay::get_members),
            undecided: self.undecided,
            delivered: self.delivered,
            certified: unite_groups(&self.certificates),
            witnessed: unite_groups(&self.witnesses),
            with_enough_votes: self.votes.select_included(&self.committee, Threshold::OneCorrect),
            with_vote_quorum: self.votes.select_included(&self.committee, Threshold::Quorum),
            with_pending_quorum: self.select_members(Threshold::Quorum, Recipient::select_pending),
        }
    }

    /// Returns the members that `select` returns for `threshold` recipients.
    fn select_members(
        &self,
        threshold: Threshold,
        select: impl Fn(&Recipient) -> MemberSet,
    ) -> MemberSet {
        MemberCounts::from_iter(self.recipients.iter().map(select))
            .select_members(&self.committee, threshold)
    }

    /// Returns the members that `select` returns for any recipient.
    fn unite_members(&self, select: impl Fn(&Recipient) -> MemberSet) -> MemberSet {
        self.recipients.iter().map(select).fold(MemberSet::EMPTY, |union, set| union | set)
    }
}

fn unite_groups<T>(groups: &[(MemberSet, T)]) -> MemberSet {
    groups.iter().fold(MemberSet::EMPTY, |union, (members, _)| union | *members)
}

fn measure_proofs(members: &[BatchMember]) -> usize {
    members.iter().flat_map(|member| &member.proof).map(|proof| proof.len()).sum()
}
