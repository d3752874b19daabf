//! What all client tasks of a run share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{OnceCell, watch};
use zkpot_client::{
    Answer, ConnectionSet, LedgerReader, RequestError, RequestRecord, RoundSelector,
    SubmissionMachine, SubmitOptions, SubmitOutcome, SubmitReport, Submitter,
};
use zkpot_history::{
    AttemptAnswer, AttemptEvent, History, ReadAnswer, ReadEvent, SubmissionEvent,
    SubmissionOutcome, TimeRange,
};
use zkpot_ledger::{
    Body, Configuration, PublicKey, RecordHash, Round, SecretKey, Transaction, Validator,
    get_fault_limit, get_quorum_size,
};
use zkpot_proof::Prover;

use super::agent::Agent;
use crate::breakdown::ReceiptPhases;
use crate::clock::{convert_instant, get_duration_until, get_time_us};
use crate::network::{ByteCounter, ClientLinks, Switch, WriteTimes};
use crate::placement::Placement;
use crate::sampling::Sampler;
use crate::scenario::Scenario;
use crate::shard::Shard;

/// The most that the clocks of separate, synchronized hosts are assumed to differ.
const REMOTE_CLOCK_TOLERANCE_US: u64 = 250_000;

/// The provers on the downloads of the banks that prove during the run, by agent and by first round.
pub type DownloadedProvers = watch::Sender<BTreeMap<(usize, Round), Option<Prover>>>;

/// How much of a record a read asks for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReadScope {
    Header,
    Record,
}

/// Whether a faulty bank sends nothing more.
pub type StopCondition = fn(&SubmissionMachine) -> bool;

/// One finished call of the client's submit function.
pub struct SubmitResult {
    pub outcome: SubmitOutcome,
    pub end_us: u64,
    /// The index in the history's submissions.
    pub submission_index: usize,
    pub phases: Option<ReceiptPhases>,
}

pub struct Session {
    pub scenario: Arc<Scenario>,
    pub genesis: Arc<Configuration>,
    /// Indexed by process index.
    pub validators: Vec<Validator>,
    process_indexes: BTreeMap<PublicKey, usize>,
    /// The name of each host and the address of its samples. It is empty if the validators run here.
    pub remote_hosts: Vec<(String, String)>,
    pub shard: Shard,
    pub links: ClientLinks,
    pub switch: Option<Arc<Switch>>,
    pub sampler: Sampler,
    /// The client of all reads that are not a bank's.
    pub auditor: LedgerReader,
    /// The highest round that each validator has shown.
    pub shown_rounds: watch::Sender<Vec<Round>>,
    pub downloaded_provers: DownloadedProvers,
    history: Mutex<History>,
    /// By bank and key generation.
    agents: Mutex<BTreeMap<(usize, usize), Agent>>,
    /// By the first round of each holdout.
    cutoff_record_hashes: BTreeMap<Round, OnceCell<Option<RecordHash>>>,
}

impl Session {
    pub fn new(
        scenario: Arc<Scenario>,
        Placement { genesis, validators }: Placement,
        remote_hosts: Vec<(String, String)>,
        shard: Shard,
        switch: Option<Arc<Switch>>,
    ) -> Self {
        let mut history = History::new(Arc::clone(&genesis), scenario.workload.last_round);
        history.validator_keys = validators.iter().map(|validator| validator.public_key).collect();
        history.bank_round_trip_us = scenario.topology.get_max_bank_round_trip().as_micros() as u64;
        if !remote_hosts.is_empty() {
            history.clock_tolerance_us = REMOTE_CLOCK_TOLERANCE_US;
        }
        Self {
            process_indexes: history.validator_keys.iter().copied().zip(0..).collect(),
            links: ClientLinks::new(
                Arc::clone(&scenario),
                &validators,
                shard.count,
                genesis.timing.start_time_ms * 1000,
            ),
            sampler: Sampler::start(true),
            auditor: LedgerReader::new(
                Arc::clone(&genesis),
                ConnectionSet::new(Some(&scenario.consortium.auditor_key)),
            ),
            shown_rounds: watch::Sender::new(vec![0; validators.len()]),
            downloaded_provers: DownloadedProvers::default(),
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
            remote_hosts,
            shard,
            switch,
        }
    }

    pub fn is_remote(&self) -> bool {
        !self.remote_hosts.is_empty()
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

    /// Returns a client, on the link of `bank` if it is one's, with no connection and no knowledge of any validator's state.
    ///
    /// It has the configurations that the auditor knows, as a bank has them in its state directory.
    /// Otherwise this one process would validate every member's key again for every request.
    pub fn create_client(&self, bank: Option<usize>, key: &SecretKey) -> Submitter {
        self.create_client_with_transitions(bank, key, usize::MAX, &ByteCounter::default()).client
    }

    /// Returns a new client with the key that `bank` has in the open round.
    pub fn create_bank_client(&self, bank: usize, counter: &ByteCounter) -> Submitter {
        let generation = self.scenario.get_key_generation(bank, self.auditor.get_open_round());
        let key = self.scenario.get_bank_key(bank, generation);
        self.create_client_with_transitions(Some(bank), &key, usize::MAX, counter).client
    }

    /// Returns the agent that serves `bank` in `round`.
    pub fn get_agent(&self, bank: usize, round: Round) -> Agent {
        let bank = self.scenario.topology.get_agent_bank(bank);
        let generation = self.scenario.get_key_generation(bank, round);
        let create_agent = || self.create_returning_client(bank, round, &ByteCounter::default());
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
        bank: usize,
        round: Round,
        counter: &ByteCounter,
    ) -> Agent {
        let chain = self.auditor.get_chain();
        let activations = chain.get_history().iterate_hashes();
        let known_count = activations.filter(|(first_round, _)| *first_round < round).count();
        let key = self.scenario.get_bank_key(bank, self.scenario.get_key_generation(bank, round));
        let mut agent = self.create_client_with_transitions(Some(bank), &key, known_count, counter);
        if self.scenario.topology.get_site(Some(bank)).processor.is_some() {
            agent.client = Submitter::for_processor(agent.client.get_reader().share_results());
        }
        agent
    }

    fn create_client_with_transitions(
        &self,
        bank: Option<usize>,
        key: &SecretKey,
        max_count: usize,
        counter: &ByteCounter,
    ) -> Agent {
        let write_times = WriteTimes::default();
        let connector = self.links.create_connector(bank, counter.clone(), write_times.clone());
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
        should_stop: Option<StopCondition>,
    ) -> anyhow::Result<SubmitResult> {
        let (start_us, has_crashed) = (get_time_us(), AtomicBool::new(false));
        let options = SubmitOptions::default();
        let report = match should_stop {
            Some(should_stop) => {
                let should_stop = |machine: &_| {
                    has_crashed.store(should_stop(machine), Ordering::Relaxed);
                    has_crashed.load(Ordering::Relaxed)
                };
                client.submit_until(key, transaction, &options, should_stop).await?
            }
            None => client.submit(key, transaction, &options).await?,
        };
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
            AttemptEvent {
                validator: self.process_indexes[&request.validator],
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
        let phases = self.measure_phases(&report);
        Ok(SubmitResult { phases, ..self.record_submission(event, report.outcome) })
    }

    /// Returns `None` unless the call collected votes and a certificate.
    fn measure_phases(&self, report: &SubmitReport) -> Option<ReceiptPhases> {
        // Returns the answer that made `count` distinct validators.
        let find_last = |count: usize, get_time: fn(&RequestRecord) -> Option<Duration>| {
            let answers =
                report.requests.iter().filter_map(|each| Some((get_time(each)?, each.validator)));
            let mut validators = BTreeSet::new();
            let mut answers =
                BTreeSet::from_iter(answers).into_iter().filter(|(_, key)| validators.insert(*key));
            answers.nth(count - 1)
        };
        let validator_count = self.scenario.workload.validator_count;
        let answers = [
            find_last(get_quorum_size(validator_count), |request| request.vote_time),
            find_last(get_fault_limit(validator_count) + 1, |request| request.verified_vote_time),
            find_last(get_quorum_size(validator_count), |request| request.ack_time),
        ];
        let certificate_time = report.certificate_time?;
        let vote_time = answers[0].map_or(certificate_time, |(time, _)| time.min(certificate_time));
        Some(ReceiptPhases {
            end_times_us: [vote_time, certificate_time, report.end_time]
                .map(|time| convert_instant(report.start_time + time)),
            last_validators: answers.map(|answer| Some(self.process_indexes[&answer?.1])),
            repair_count: report.repair_count,
        })
    }

    pub fn record_submission(
        &self,
        event: SubmissionEvent,
        outcome: SubmitOutcome,
    ) -> SubmitResult {
        let (end_us, submissions) = (get_time_us(), &mut self.lock_history().submissions);
        submissions.push(event);
        SubmitResult { outcome, end_us, submission_index: submissions.len() - 1, phases: None }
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
        let client = self.create_client(None, key);
        let SubmitResult { outcome, .. } =
            self.submit_transaction(&client, key, &transaction, true, None).await?;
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
