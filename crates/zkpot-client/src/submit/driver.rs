//! Performs the actions of a [`SubmissionMachine`] on the channels to the validators.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};
use zkpot_api::{ApiError, ErrorCode};
use zkpot_ledger::{
    ConfigurationHash, DirectResponse, InclusionProof, MemberSet, Notice, Progress, PublicKey,
    Round, Signer, Threshold, TransactionId,
};
use zkpot_submission::{
    Action, Event, ON_TIME_MARGIN, REQUEST_TIMEOUT, RequestKind, SubmissionMachine, is_invalid,
};

use super::relay::{Encoding, fall_back_to_uploads, plan_upload, wait_for_round_trips};
use crate::connection::{Attachment, Link, Message, Repetitions};
use crate::{Endpoint, LedgerReader, SubmitOptions, SubmitOutcome, SubmitReport};

/// The uploads of a longer proof could delay the last validators' notices, so all notices go first.
const MAX_SHORT_PROOF_LENGTH: usize = 16 << 10;
/// That costs a packet for each validator, and is needless if the uploads end before the deadline even at
/// this many bytes a second.
const MIN_UPLOAD_RATE: usize = 16_000;
/// The limit on writing a withdrawal.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);
/// The sender signs a handshake, a vote request and a renewal.
const SIGNATURES_PER_VALIDATOR: u32 = 3;
const RECORD_RETRY_DELAY: Duration = Duration::from_millis(500);

/// The result of a task.
enum Completion {
    /// A message whose configuration has been fetched, if its validator served that.
    Message(Box<Message>),
    /// A member's index, and its entry in the final record.
    Record(usize, Option<Box<InclusionProof>>),
}

/// The batch's connection to one validator.
struct OpenLink {
    link: Link,
    endpoint: Arc<Endpoint>,
    link_number: u64,
    has_intent: bool,
}

/// One batch. Dropping it sends nothing more.
pub(super) struct Driver {
    reader: LedgerReader,
    machine: SubmissionMachine,
    /// Whether a connection has been open. The first one starts the choice between a relay and uploads.
    has_connected: bool,
    has_planned_upload: bool,
    /// The machine is not polled before this has ended.
    encoding: Option<Encoding>,
    /// The time since `start_time` at which a relay without a certificate is replaced by uploads.
    fallback_time: Option<Duration>,
    /// The reader's newest configuration when the machine's committee was last updated.
    newest_configuration_hash: ConfigurationHash,
    start_time: Instant,
    /// The time since `start_time` from which nothing is repeated on a spare connection.
    retry_end_time: Duration,
    repetitions: Arc<Repetitions>,
    links: HashMap<PublicKey, OpenLink>,
    link_count: u64,
    message_sender: mpsc::UnboundedSender<Box<Message>>,
    messages: mpsc::UnboundedReceiver<Box<Message>>,
    tasks: JoinSet<Completion>,
    /// The members whose outcome the final record has decided.
    settled_members: MemberSet,
    vote_request_count: usize,
}

impl Driver {
    pub(super) fn new(
        reader: LedgerReader,
        machine: SubmissionMachine,
        options: &SubmitOptions,
    ) -> Self {
        let (message_sender, messages) = mpsc::unbounded_channel();
        Self {
            repetitions: Repetitions::new(machine.get_committee().get_validator_count()).into(),
            newest_configuration_hash: machine.get_committee().get_configuration_hash(),
            reader,
            machine,
            has_connected: false,
            has_planned_upload: false,
            encoding: None,
            fallback_time: None,
            start_time: Instant::now(),
            retry_end_time: options.retry_timeout.unwrap_or(Duration::MAX),
            links: HashMap::new(),
            link_count: 0,
            message_sender,
            messages,
            tasks: JoinSet::new(),
            settled_members: MemberSet::EMPTY,
            vote_request_count: 0,
        }
    }

    /// Runs the machine until a member has its outcome, and returns that member's index and report. It
    /// returns `None` as soon as `should_stop` holds, and is safe to cancel.
    pub(super) async fn obtain_report(
        &mut self,
        sender: &dyn Signer,
        should_stop: impl Fn(&SubmissionMachine) -> bool,
    ) -> Option<(usize, SubmitReport)> {
        self.repetitions.set_end_time(self.start_time.checked_add(self.retry_end_time));
        while !should_stop(&self.machine) {
            self.prepare_upload().await;
            self.extend_timeouts_for_trials();
            match self.poll_action(sender) {
                Action::Finish { member_index, outcome } => {
                    let outcome = self.apply_late_repetitions(outcome);
                    return Some((member_index, self.build_report(member_index, outcome)));
                }
                Action::Wait(time) => {
                    self.wait_for_input(time.min(self.fallback_time.unwrap_or(time))).await;
                }
                action => self.perform_action(action).await,
            }
        }
        None
    }

    /// Chooses between a relay and uploads once a connection is open, and again at the fallback time.
    async fn prepare_upload(&mut self) {
        let connections = self.reader.get_connections();
        if self.has_connected && !self.has_planned_upload {
            wait_for_round_trips(connections, &self.machine, self.start_time).await;
            self.encoding = plan_upload(connections, &self.machine, self.start_time.elapsed());
            self.has_planned_upload = true;
        }
        if self.fallback_time.take_if(|time| self.start_time.elapsed() >= *time).is_some() {
            self.fallback_time =
                fall_back_to_uploads(connections, &mut self.machine, self.start_time.elapsed());
        }
        let Some(encoding) = &mut self.encoding else { return };
        match (&mut encoding.task).await {
            Ok((plan, pieces)) => {
                self.machine.set_relay(plan, pieces);
                self.fallback_time = encoding.fallback_time;
            }
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(_) => {}
        }
        self.encoding = None;
    }

    /// Returns whether each member's report has been obtained.
    pub(super) fn is_finished(&self) -> bool {
        self.machine.is_finished()
    }

    pub(super) fn abandon_member(&mut self, member_index: usize) {
        self.machine.abandon_member(member_index, self.start_time.elapsed());
    }

    /// The machine does not see the refusals of repetitions. If f + 1 validators have refused one as late,
    /// the cause of a `no_quorum` is the deadline.
    fn apply_late_repetitions(&self, outcome: SubmitOutcome) -> SubmitOutcome {
        let (committee, count) = (self.machine.get_committee(), self.repetitions.get_late_count());
        match outcome {
            SubmitOutcome::Refused(error)
                if error.code == ErrorCode::NoQuorum
                    && committee.has_reached(Threshold::OneCorrect, count) =>
            {
                let message = format!(
                    "{count} validators did not answer on the first connection, and round {} had \
                     closed when a second one reached them",
                    committee.get_round()
                );
                SubmitOutcome::Refused(ApiError::new(ErrorCode::Overloaded, message))
            }
            outcome => outcome,
        }
    }

    /// Returns the machine's next action. The timeouts are for the validators, so they are extended by the
    /// time that `sender` needs for its first signatures. A token can take 200 ms for each.
    fn poll_action(&mut self, sender: &dyn Signer) -> Action {
        let now = self.start_time.elapsed();
        let action = self.machine.poll_action(sender, now);
        if let Action::Send { request, .. } = &action
            && RequestKind::from_request(request) == Some(RequestKind::Vote)
            && self.vote_request_count < self.machine.get_committee().get_validator_count()
        {
            self.vote_request_count += 1;
            self.extend_timeouts((self.start_time.elapsed() - now) * SIGNATURES_PER_VALIDATOR);
        }
        action
    }

    fn extend_timeouts(&mut self, duration: Duration) {
        self.machine.extend_timeouts(duration);
        if !self.retry_end_time.is_zero() {
            self.retry_end_time = self.retry_end_time.saturating_add(duration);
            self.repetitions.set_end_time(self.start_time.checked_add(self.retry_end_time));
        }
    }

    /// On a slow link, each trial takes at most one validator's share from the other uploads.
    fn extend_timeouts_for_trials(&mut self) {
        let validator_count = self.machine.get_committee().get_validator_count() as u32;
        if let trial_count @ 1.. = self.repetitions.take_trial_count() {
            self.extend_timeouts(REQUEST_TIMEOUT * trial_count / validator_count);
        }
    }

    /// Gets the certificate to the validators that were slower than the quorum, or the withdrawal to all.
    pub(super) async fn finish_deliveries(mut self) {
        while let Some(action) = self.machine.poll_delivery(self.start_time.elapsed()) {
            self.perform_action(action).await;
        }
        self.links.retain(|_, link| link.has_intent);
        let flushes = self.links.values().map(|link| link.link.flush_requests());
        let _ = timeout(FLUSH_TIMEOUT, join_all(flushes)).await;
    }

    pub(super) fn build_report(&self, member_index: usize, outcome: SubmitOutcome) -> SubmitReport {
        SubmitReport {
            outcome,
            is_settled_by_record: self.settled_members.contains(member_index),
            start_time: self.start_time.into_std(),
            certificate_time: self.machine.get_certificate_time(member_index),
            end_time: self.start_time.elapsed(),
            repair_count: self.machine.count_repairs(member_index),
            requests: self.machine.list_requests(member_index),
        }
    }

    async fn perform_action(&mut self, action: Action) {
        match action {
            Action::Connect { validator, notice } => self.open_link(validator, notice),
            Action::Send { validator, request } => {
                if let Some(link) = self.links.get_mut(&validator) {
                    link.has_intent = RequestKind::from_request(&request).is_none();
                    link.link.send_request(request);
                }
            }
            Action::Disconnect { validator } => drop(self.links.remove(&validator)),
            Action::ReadRecord(members) => members.iter().for_each(|index| self.read_entry(index)),
            Action::Wait(time) => self.wait_for_input(time).await,
            Action::Finish { .. } => {}
        }
    }

    fn read_entry(&mut self, member_index: usize) {
        let (reader, round) = (self.reader.clone(), self.get_round());
        let id = self.machine.get_attempt().get_batch().get_member_ids()[member_index];
        self.tasks.spawn(async move {
            Completion::Record(member_index, wait_for_entry(&reader, round, id).await)
        });
    }

    /// Returns whether a notice is sent at once, and not with its request.
    fn is_notice_early(&self) -> bool {
        let proof_length = self.machine.get_proof_length();
        let upload_length = proof_length * self.machine.get_committee().get_validator_count();
        let upload_time = Duration::from_secs(upload_length.div_ceil(MIN_UPLOAD_RATE) as u64);
        proof_length > MAX_SHORT_PROOF_LENGTH
            && self.start_time.elapsed() + upload_time + ON_TIME_MARGIN
                > self.machine.get_deadline()
    }

    fn open_link(&mut self, validator: PublicKey, notice: Option<Notice>) {
        let committee = self.machine.get_committee();
        let index = committee.find_index(&validator).expect("connections go to members");
        let endpoint = self
            .reader
            .get_connections()
            .get_endpoint(&committee.get_configuration().validators[usize::from(index)]);
        self.link_count += 1;
        let link = endpoint.open_link(Attachment {
            messages: self.message_sender.clone(),
            link_number: self.link_count,
            notice,
            is_notice_early: self.is_notice_early(),
            deadline: self.start_time + self.machine.get_deadline(),
            repetitions: Arc::clone(&self.repetitions),
        });
        let link = OpenLink { link, endpoint, link_number: self.link_count, has_intent: false };
        self.links.insert(validator, link);
    }

    /// Handles all input that has arrived, so that the machine acts on no timer before it has read that.
    async fn wait_for_input(&mut self, time: Duration) {
        tokio::select! {
            biased;
            Some(result) = self.tasks.join_next() => match result {
                Ok(Completion::Message(message)) => self.handle_message(*message),
                Ok(Completion::Record(index, entry)) => {
                    self.settled_members.insert(index);
                    let (entry, now) = (entry.map(|entry| *entry), self.start_time.elapsed());
                    self.machine.handle_record(index, entry, now);
                }
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                Err(_) => {}
            },
            Some(message) = self.messages.recv() => self.receive_message(message),
            () = sleep_until(self.start_time + time) => {}
        }
        // Later messages wait, so that a flood cannot keep the machine from acting.
        for _ in 0..self.messages.len() {
            let Ok(message) = self.messages.try_recv() else { break };
            self.receive_message(message);
        }
    }

    /// If the message suggests that another configuration governs the round, that is first fetched from
    /// the same validator. So a false hash delays only that validator's answer.
    fn receive_message(&mut self, message: Box<Message>) {
        let hash = match &message.event {
            Event::Response(_, Ok(response)) => find_signed_configuration(response),
            _ => None,
        };
        let unknown_hash = hash.or(message.newest_hash).filter(|hash| {
            *hash != self.newest_configuration_hash
                && !self.reader.configurations.is_known_configuration(*hash)
        });
        match unknown_hash.zip(self.links.get(&message.validator)) {
            Some((hash, link)) => {
                let (reader, endpoint) = (self.reader.clone(), Arc::clone(&link.endpoint));
                self.tasks.spawn(async move {
                    // Without the configuration, the machine rejects what is signed under it.
                    let _ = Box::pin(reader.configurations.follow_configurations(&endpoint, hash))
                        .await;
                    Completion::Message(message)
                });
            }
            None => self.handle_message(*message),
        }
    }

    fn handle_message(&mut self, message: Message) {
        let Message { validator, link_number, mut event, newest_hash } = message;
        if self.links.get(&validator).is_none_or(|link| link.link_number != link_number) {
            return;
        }
        match &mut event {
            Event::Closed(_) => drop(self.links.remove(&validator)),
            Event::Response(_, Ok(DirectResponse::Batch(response))) => {
                for refusal in &mut response.refusals {
                    self.translate_refusal(&mut refusal.error, newest_hash);
                }
            }
            Event::Response(_, Err(error)) => self.translate_refusal(error, newest_hash),
            _ => {}
        }
        self.update_committee();
        self.has_connected |= event == Event::Connected;
        self.machine.handle_event(validator, event, self.start_time.elapsed());
    }

    fn translate_refusal(&self, error: &mut ApiError, newest_hash: Option<ConfigurationHash>) {
        // The connection has the sender's key.
        if error.code == ErrorCode::Unauthorized {
            error.code = ErrorCode::UnknownBank;
        }
        // Such a validator may be correct, and yet not know the sender or the benchmark.
        let round = self.get_round();
        if (is_invalid(error.code) || error.code == ErrorCode::UnknownBank)
            && newest_hash.is_some_and(|hash| is_outdated(&self.reader, hash, round))
        {
            let message = format!("the validator lacks the configuration of round {round}");
            *error = ApiError::new(ErrorCode::Recovering, message);
        }
    }

    /// Passes the round's committee to the machine, if a request has learned a configuration.
    fn update_committee(&mut self) {
        let chain = self.reader.get_chain();
        let hash = chain.get_newest().get_hash();
        if std::mem::replace(&mut self.newest_configuration_hash, hash) != hash
            && let Ok(committee) = chain.get_committee(self.get_round())
        {
            // The pieces are those of the old validators.
            self.encoding = None;
            self.machine.set_committee(committee);
        }
    }

    fn get_round(&self) -> Round {
        self.machine.get_committee().get_round()
    }
}

fn find_signed_configuration(response: &DirectResponse) -> Option<ConfigurationHash> {
    Some(match response {
        DirectResponse::Progress(Progress::Pending) => return None,
        DirectResponse::Progress(
            Progress::Vote { configuration_hash, .. }
            | Progress::UnverifiedVote { configuration_hash, .. }
            | Progress::Ack { configuration_hash, .. },
        ) => *configuration_hash,
        DirectResponse::Progress(Progress::Admitted(certificate)) => certificate.configuration_hash,
        DirectResponse::Batch(response) => response.configuration_hash?,
        DirectResponse::Included(proof) => proof.final_header.certificate.configuration_hash,
    })
}

/// Returns whether `hash` is that of a configuration before the one of `round`.
fn is_outdated(reader: &LedgerReader, hash: ConfigurationHash, round: Round) -> bool {
    let chain = reader.get_chain();
    let changes = chain.get_history().iterate_hashes().take_while(|(first, _)| *first <= round);
    let hashes =
        std::iter::once(chain.get_trusted().get_hash()).chain(changes.map(|(_, hash)| hash));
    hashes.skip_while(|known| *known != hash).count() > 1
}

/// Waits, without a timeout, for the final record of `round`, and returns the entry of `id` in it.
async fn wait_for_entry(
    reader: &LedgerReader,
    round: Round,
    id: TransactionId,
) -> Option<Box<InclusionProof>> {
    loop {
        if reader.wait_for_round(round).await.is_ok()
            && let Ok(entry) = reader.fetch_inclusion_proof(round, id).await
        {
            return entry.map(|entry| entry.into_inner().into());
        }
        tokio::time::sleep(RECORD_RETRY_DELAY).await;
    }
}
