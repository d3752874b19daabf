//! What all client tasks of a run share.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{OnceCell, watch};
use zkpot_api::AdmissionProof;
use zkpot_client::{
    Answer, ConnectionSet, Connector, LedgerReader, RequestError, RoundSelector, SubmissionMachine,
    SubmitOptions, SubmitOutcome, Submitter, TcpConnector,
};
use zkpot_history::{
    AttemptAnswer, AttemptEvent, History, ReadAnswer, ReadEvent, SubmissionEvent,
    SubmissionOutcome, TimeRange,
};
use zkpot_ledger::{
    Body, Configuration, DirectRequest, DirectResponse, Nonce, Progress, RecordHash, Round,
    SecretKey, Transaction, Validator, VoteRequest,
};

use super::Shard;
use super::agent::Agent;
use crate::clock::{convert_instant, get_duration_until, get_time_us};
use crate::network::{BankLink, ByteCounter, MeteredLink, SharedLinks, WriteTimes};
use crate::scenario::Scenario;

/// The most that the clocks of separate, synchronized hosts are assumed to differ.
const REMOTE_CLOCK_TOLERANCE_US: u64 = 250_000;

/// How much of a record a read asks for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReadScope {
    Header,
    Record,
}

/// One finished call of the client's submit function.
pub struct SubmitResult {
    pub outcome: SubmitOutcome,
    pub end_us: u64,
    /// The index in the history's submissions.
    pub submission_index: usize,
}

pub struct Session {
    pub scenario: Arc<Scenario>,
    pub genesis: Arc<Configuration>,
    /// Indexed by process index.
    pub validators: Vec<Validator>,
    pub is_remote: bool,
    pub shard: Shard,
    pub links: Arc<SharedLinks>,
    /// The client of all reads that are not a bank's.
    pub auditor: LedgerReader,
    /// The highest round that each validator has shown.
    pub shown_rounds: watch::Sender<Vec<Round>>,
    history: Mutex<History>,
    /// By bank and key generation.
    agents: Mutex<BTreeMap<(usize, usize), Agent>>,
    /// By the first round of each holdout.
    cutoff_record_hashes: BTreeMap<Round, OnceCell<Option<RecordHash>>>,
}

impl Session {
    pub fn new(
        scenario: Arc<Scenario>,
        genesis: Arc<Configuration>,
        validators: Vec<Validator>,
        is_remote: bool,
        shard: Shard,
    ) -> Self {
        let mut history = History::new(Arc::clone(&genesis), scenario.workload.last_round);
        history.validator_keys = validators.iter().map(|validator| validator.public_key).collect();
        history.bank_round_trip_us = scenario.workload.get_bank_round_trip().as_micros() as u64;
        if is_remote {
            history.clock_tolerance_us = REMOTE_CLOCK_TOLERANCE_US;
        }
        let link_mbit_s = (scenario.workload.validator_link_mbit_s)
            .filter(|_| !scenario.workload.has_real_validator_links)
            .map(|rate| rate / shard.count as f64);
        Self {
            links: Arc::new(SharedLinks::new(&validators, link_mbit_s)),
            auditor: LedgerReader::new(
                Arc::clone(&genesis),
                ConnectionSet::new(Some(&scenario.consortium.auditor_key)),
            ),
            shown_rounds: watch::Sender::new(vec![0; validators.len()]),
            history: Mutex::new(history),
            agents: Mutex::default(),
            cutoff_record_hashes: scenario
                .holdouts
                .keys()
                .map(|&round| (round, OnceCell::new()))
                .collect(),
            scenario,
            genesis,
            validators,
            is_remote,
            shard,
        }
    }

    /// Returns the record hash that submissions to `round` sign. It is read once for all banks,
    /// because a bank reads it before it proves, outside the measured wait.
    pub async fn fetch_cutoff_record_hash(&self, round: Round) -> Option<RecordHash> {
        let (&first_round, cell) = self.cutoff_record_hashes.range(..=round).next_back()?;
        let fetch_hash = || async {
            let result = self.auditor.fetch_round_benchmark(first_round).await;
            result.map(|benchmark| benchmark?.cutoff_record_hash)
        };
        *cell.get_or_try_init(fetch_hash).await.ok()?
    }

    pub fn lock_history(&self) -> MutexGuard<'_, History> {
        self.history.lock().expect("no holder panics")
    }

    /// Returns the time that is `offset_us` after the opening of round 1.
    pub fn get_time_us(&self, offset_us: i64) -> u64 {
        (self.genesis.timing.start_time_ms * 1000).saturating_add_signed(offset_us)
    }

    /// Returns the time that is `seconds` after the deadline of `round`.
    pub fn get_round_time_us(&self, round: Round, seconds: f64) -> u64 {
        self.get_time_us(self.scenario.workload.get_offset_us(round, seconds))
    }

    pub async fn sleep_until(&self, round: Round, seconds: f64) {
        tokio::time::sleep(get_duration_until(self.get_round_time_us(round, seconds))).await;
    }

    /// Returns a client with no connection and no knowledge of any validator's state.
    ///
    /// It has the configurations that the auditor knows, as a bank has them in its state directory.
    /// Otherwise this one process would validate every member's key again for every request.
    pub fn create_client(&self, key: &SecretKey) -> Submitter {
        self.create_client_with_transitions(key, usize::MAX, &ByteCounter::default()).client
    }

    /// Returns a new client with the key that `bank` has in the open round.
    pub fn create_bank_client(&self, bank: usize, counter: &ByteCounter) -> Submitter {
        let generation = self.scenario.get_key_generation(bank, self.auditor.get_open_round());
        let key = self.scenario.get_bank_key(bank, generation);
        self.create_client_with_transitions(&key, usize::MAX, counter).client
    }

    /// Returns the agent that has the key of `bank` in `round`.
    pub fn get_agent(&self, bank: usize, round: Round) -> Agent {
        let generation = self.scenario.get_key_generation(bank, round);
        let create_agent = || {
            let key = self.scenario.get_bank_key(bank, generation);
            self.create_returning_client(&key, round, &ByteCounter::default())
        };
        let mut agents = self.agents.lock().expect("no holder panics");
        agents.entry((bank, generation)).or_insert_with(create_agent).clone()
    }

    /// Drops the agents, whose connections would leave the final reads no file descriptors.
    pub fn drop_agents(&self) {
        self.agents.lock().expect("no holder panics").clear();
    }

    /// Returns the client of a bank that was last online in the round before `round`. If a
    /// configuration activates in `round`, the client has to find it, as each real bank does once.
    pub fn create_returning_client(
        &self,
        key: &SecretKey,
        round: Round,
        counter: &ByteCounter,
    ) -> Agent {
        let known_count = self.scenario.workload.iterate_active_changes(round - 1).count();
        self.create_client_with_transitions(key, known_count, counter)
    }

    fn create_client_with_transitions(
        &self,
        key: &SecretKey,
        max_count: usize,
        counter: &ByteCounter,
    ) -> Agent {
        let workload = &self.scenario.workload;
        let (round_trip, uplink_mbit_s) =
            (workload.get_bank_round_trip(), workload.bank_uplink_mbit_s);
        let write_times = WriteTimes::default();
        let link = MeteredLink {
            connector: TcpConnector,
            links: Arc::clone(&self.links),
            counter: counter.clone(),
            write_times: write_times.clone(),
        };
        let connector: Arc<dyn Connector> = if round_trip.is_zero() && uplink_mbit_s.is_none() {
            Arc::new(link)
        } else {
            Arc::new(BankLink::new(link, round_trip, uplink_mbit_s))
        };
        let reader = LedgerReader::new(
            Arc::clone(&self.genesis),
            ConnectionSet::with_connector(Some(key), connector),
        );
        let mut history = self.auditor.get_chain().get_history().clone();
        history.truncate(max_count);
        reader.restore_history(history).expect("the auditor verified it");
        Agent { client: Submitter::new(reader), counter: counter.clone(), write_times }
    }

    /// Submits `transaction` through the real client until `should_stop`, and records the call.
    pub async fn submit_transaction(
        &self,
        client: &Submitter,
        key: &SecretKey,
        transaction: &Transaction,
        is_authentic: bool,
        should_stop: impl Fn(&SubmissionMachine) -> bool,
    ) -> anyhow::Result<SubmitResult> {
        let (start_us, has_crashed) = (get_time_us(), AtomicBool::new(false));
        let should_stop = |machine: &_| {
            has_crashed.store(should_stop(machine), Ordering::Relaxed);
            has_crashed.load(Ordering::Relaxed)
        };
        let options = SubmitOptions::default();
        let report = client.submit_until(key, transaction, &options, should_stop).await?;
        let convert_offset = |offset| convert_instant(report.start_time + offset);
        let attempts = report.requests.iter().map(|request| {
            let answer = match &request.answer {
                Answer::Saved => AttemptAnswer::Saved,
                Answer::Accepted => AttemptAnswer::Accepted,
                Answer::Refused(error) | Answer::Unknown(RequestError::Api(error)) => {
                    AttemptAnswer::Error(error.code)
                }
                Answer::Unknown(_) | Answer::Pending => AttemptAnswer::Unanswered,
            };
            // Without a receipt, the client waits for an accepted request until the call ends.
            let is_awaited = answer == AttemptAnswer::Accepted
                && !matches!(report.outcome, SubmitOutcome::Saved(_));
            let end_time = request.end_time.filter(|_| !is_awaited).unwrap_or(report.end_time);
            let [start_us, end_us] = [request.start_time, end_time].map(convert_offset);
            let mut validators = self.validators.iter();
            AttemptEvent {
                validator: validators
                    .position(|validator| validator.public_key == request.validator)
                    .expect("every validator has a process"),
                time: TimeRange { start_us, end_us },
                answer,
                vote_us: request.vote_time.map(convert_offset),
            }
        });
        let outcome = match &report.outcome {
            SubmitOutcome::Saved(proof) => SubmissionOutcome::Saved(proof.clone()),
            SubmitOutcome::Refused(_) if report.is_settled_by_record => SubmissionOutcome::Absent,
            SubmitOutcome::Refused(_) | SubmitOutcome::Unreachable(_) => SubmissionOutcome::Refused,
            SubmitOutcome::Unknown { .. } => SubmissionOutcome::Unknown,
        };
        let refusal = match &report.outcome {
            SubmitOutcome::Refused(error) | SubmitOutcome::Unknown { refusal: Some(error) } => {
                Some(error.code)
            }
            _ => None,
        };
        let event = SubmissionEvent {
            header: transaction.get_header().clone(),
            is_authentic,
            attempts: attempts.collect(),
            outcome,
            refusal,
            start_us: Some(start_us),
            notice_us: Some(convert_offset(Duration::ZERO)),
            certificate_us: report.certificate_time.map(convert_offset),
            has_disclosed_votes: report.requests.iter().any(|request| request.has_witnesses),
            has_crashed: has_crashed.into_inner(),
        };
        Ok(self.record_submission(event, report.outcome))
    }

    /// Asks one validator for its vote, and records the call. A single vote admits nothing, so the
    /// checker treats the call as refused unless the transaction was already admitted.
    pub async fn request_single_vote(
        &self,
        client: &Submitter,
        key: &SecretKey,
        transaction: &Transaction,
        validator: usize,
    ) -> SubmitResult {
        let (recipient, nonce) = (&self.validators[validator], Nonce(rand::random()));
        let request = VoteRequest::sign(key, transaction.clone(), nonce, recipient.public_key);
        let (request, start_us) = (DirectRequest::Vote(request), get_time_us());
        let result = client
            .get_reader()
            .get_connections()
            .get_endpoint(recipient)
            .send_direct_request(&request)
            .await;
        let time = TimeRange { start_us, end_us: get_time_us() };
        let mut event = SubmissionEvent {
            header: transaction.get_header().clone(),
            is_authentic: true,
            attempts: Vec::new(),
            outcome: SubmissionOutcome::Refused,
            refusal: result.as_ref().err().and_then(RequestError::get_code),
            start_us: None,
            notice_us: None,
            certificate_us: None,
            has_disclosed_votes: false,
            has_crashed: false,
        };
        let mut attempt =
            AttemptEvent { validator, time, answer: AttemptAnswer::Accepted, vote_us: None };
        let mut outcome = SubmitOutcome::Unknown { refusal: None };
        match result {
            Ok(DirectResponse::Included(proof)) => {
                let proof = AdmissionProof::Inclusion(proof);
                attempt.answer = AttemptAnswer::Saved;
                event.outcome = SubmissionOutcome::Saved(proof.clone());
                outcome = SubmitOutcome::Saved(proof);
            }
            Ok(DirectResponse::Progress(Progress::Admitted(_))) => {
                event.outcome = SubmissionOutcome::Unknown;
                event.certificate_us = Some(time.end_us);
            }
            Ok(_) => attempt.vote_us = Some(time.end_us),
            Err(error @ RequestError::NotSent(_)) => {
                return self.record_submission(event, SubmitOutcome::Unreachable(error));
            }
            Err(RequestError::Api(error)) => {
                attempt.answer = AttemptAnswer::Error(error.code);
                outcome = SubmitOutcome::Refused(error);
            }
            Err(_) => attempt.answer = AttemptAnswer::Unanswered,
        }
        event.attempts.push(attempt);
        self.record_submission(event, outcome)
    }

    fn record_submission(&self, event: SubmissionEvent, outcome: SubmitOutcome) -> SubmitResult {
        let (end_us, submissions) = (get_time_us(), &mut self.lock_history().submissions);
        submissions.push(event);
        SubmitResult { outcome, end_us, submission_index: submissions.len() - 1 }
    }

    /// Submits an operator's or curator's `body`. It is a failure of the run if that is not saved.
    pub async fn send_governance(
        &self,
        key: &SecretKey,
        round: Round,
        name: &str,
        body: Body,
    ) -> anyhow::Result<()> {
        let transaction = Transaction::sign(key, self.genesis.chain_id, round, body, Bytes::new());
        let client = self.create_client(key);
        let SubmitResult { outcome, .. } =
            self.submit_transaction(&client, key, &transaction, true, |_| false).await?;
        if !matches!(outcome, SubmitOutcome::Saved(_)) {
            let failure = format!("the {name} of round {round} was not saved: {outcome:?}");
            self.lock_history().failures.push(failure);
        }
        Ok(())
    }

    /// Reads a round, or the latest one, from one validator without verifying the answer, and
    /// records the read. Succeeds if the validator showed a final round.
    pub async fn read_round(
        &self,
        reader: &LedgerReader,
        validator: usize,
        round: Option<Round>,
        scope: ReadScope,
        wait: Duration,
    ) -> Result<(), RequestError> {
        let endpoint = reader.get_connections().get_endpoint(&self.validators[validator]);
        let selector = round.map_or(RoundSelector::Latest, RoundSelector::Number);
        let start_us = get_time_us();
        let result = match scope {
            ReadScope::Header => endpoint.fetch_header(selector, wait).await.map(|h| (h, None)),
            ReadScope::Record => {
                let result = endpoint.fetch_record(selector, wait).await;
                result.map(|entry| (entry.to_final_header(), Some(entry.record.entries)))
            }
        };
        let time = TimeRange { start_us, end_us: get_time_us() };
        let mut history = self.lock_history();
        let (answer, result) = match result {
            Ok((final_header, entries)) => {
                let shown_round = final_header.header.round;
                self.shown_rounds.send_if_modified(|rounds| {
                    let highest_round = rounds[validator].max(shown_round);
                    std::mem::replace(&mut rounds[validator], highest_round) != highest_round
                });
                (history.intern_answer(final_header, entries), Ok(()))
            }
            Err(RequestError::Api(error)) => (ReadAnswer::Error(error.code), Err(error.into())),
            Err(error) => return Err(error),
        };
        history.reads.push(ReadEvent { validator, round, time, answer });
        result
    }
}
