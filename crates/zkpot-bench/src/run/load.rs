//! Open-loop load: each request starts at its scheduled time, whatever became of the earlier ones.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use futures::future::{try_join_all, try_join3};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use zkpot_api::ErrorCode;
use zkpot_client::{RequestError, SubmitOutcome, Submitter};
use zkpot_ledger::Transaction;

use super::agent::spawn_agents;
use super::direct_requests::VoteRequester;
use super::downloads::{self, Download};
use super::flood;
use super::senders::Senders;
use super::session::{ReadScope, Session, StopCondition, SubmitResult};
use super::transfers::{self, Transfer};
use crate::breakdown::{GeneratorObservations, ReceiptPhases};
use crate::clock::{get_duration_until, get_time_us};
use crate::network::WriteTimes;
use crate::requests::Request;
use crate::sampling::MachineUsage;
use crate::schedule::{Purpose, ScheduledRequest};
use crate::stalls::StallLog;
use crate::workload::TrafficKind;

const SAVED: &str = "saved";

/// One finished request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Measurement {
    pub request: ScheduledRequest,
    /// For a bank that proves during the run, this is when it had the proof.
    pub scheduled_us: u64,
    pub proving_us: Option<u64>,
    pub proof_length: usize,
    /// When the client started. It is later than `scheduled_us` if this process is overloaded, or if the
    /// record that a submission to a holdout signs was not final yet.
    pub start_us: u64,
    pub end_us: u64,
    /// Only a bank's honest submission has them.
    pub phases: Option<ReceiptPhases>,
    /// `saved`, `answered`, `unknown`, `unreachable` or an error code.
    pub outcome: String,
    /// Why no validator, or no quorum, could be reached.
    pub failure_cause: Option<String>,
    pub is_refused: bool,
    /// The index in the history's submissions; `None` for a read.
    pub submission_index: Option<usize>,
    /// When the notice was written to a socket, by process index. It is empty for extra traffic and hosted banks.
    pub notice_times_us: Vec<Option<u64>>,
    /// Its length includes all that the bank received since its previous result, except holdouts.
    pub result: Option<Transfer>,
}

impl Measurement {
    pub fn is_saved(&self) -> bool {
        self.outcome == SAVED
    }
}

/// What the banks of one or more load generators did.
#[derive(Serialize, Deserialize)]
pub struct LoadRecord {
    pub measurements: Vec<Measurement>,
    pub downloads: Vec<Download>,
    pub flood_connection_count: usize,
    pub generators: Vec<GeneratorObservations>,
    /// The limits of a load generator that make the run invalid.
    pub generator_errors: Vec<String>,
}

impl LoadRecord {
    /// Adds the record of another generator, whose submissions start at `first_submission_index`.
    pub fn append_record(&mut self, mut other: Self, first_submission_index: usize) {
        let indexes = other.measurements.iter_mut().flat_map(|entry| &mut entry.submission_index);
        indexes.for_each(|index| *index += first_submission_index);
        self.measurements.extend(other.measurements);
        self.downloads.extend(other.downloads);
        self.flood_connection_count += other.flood_connection_count;
        self.generators.extend(other.generators);
        self.generator_errors.extend(other.generator_errors);
    }
}

/// Sends `requests`, which are in ascending order of time, and the rest of this generator's load.
pub async fn generate_load(
    session: &Arc<Session>,
    requests: Vec<Request>,
) -> anyhow::Result<LoadRecord> {
    let (stalls, _agents) = (StallLog::default(), spawn_agents(session));
    let load = try_join3(
        send_requests(session, requests),
        downloads::download_holdouts(session),
        flood::send_flood(session),
    );
    let (measurements, downloads, flood_connection_count) = tokio::select! {
        result = load => result?,
        never = stalls.probe_runtime() => match never {},
    };
    let generator = GeneratorObservations {
        index: session.shard.index,
        machine: MachineUsage { validators: Default::default(), ..session.sampler.collect_usage() },
        stalls: stalls.list_stalls(),
        switch_stalls: session
            .switch
            .iter()
            .flat_map(|switch| switch.stalls.list_stalls())
            .collect(),
    };
    Ok(LoadRecord {
        measurements,
        downloads,
        flood_connection_count,
        generators: vec![generator],
        generator_errors: session.links.shared.list_resource_errors(session.shard.index),
    })
}

async fn send_requests(
    session: &Arc<Session>,
    requests: Vec<Request>,
) -> anyhow::Result<Vec<Measurement>> {
    let (session, runtime) = (Arc::clone(session), Handle::current());
    let (task_sender, task_receiver) = oneshot::channel();
    // A thread wakes within microseconds of the scheduled time; a Tokio timer takes a millisecond.
    thread::spawn(move || {
        let lead_us = (session.scenario.workload.connect_ahead_seconds * 1e6) as i64;
        let mut senders = Senders::default();
        let tasks = requests.into_iter().map(|request| {
            let client = senders.select_client(&session, &request);
            let start_us = session.get_time_us(request.scheduled.offset_us - lead_us);
            thread::sleep(get_duration_until(start_us));
            runtime.spawn(send_request(Arc::clone(&session), client, request))
        });
        // The receiver is gone only if the run was interrupted.
        let _ = task_sender.send(tasks.collect::<Vec<_>>());
    });
    try_join_all(task_receiver.await?).await?.into_iter().collect()
}

async fn send_request(
    session: Arc<Session>,
    (client, write_times): (Submitter, Option<WriteTimes>),
    mut request: Request,
) -> anyhow::Result<Measurement> {
    let (scheduled, workload) = (request.scheduled, &session.scenario.workload);
    let scheduled_us = session.get_time_us(scheduled.offset_us);
    if workload.connect_ahead_seconds > 0.0 {
        if scheduled.purpose == Purpose::Honest {
            client.open_connections(scheduled.round);
        }
        tokio::time::sleep(get_duration_until(scheduled_us)).await;
    }
    if let Some(job) = &mut request.proving_job
        && let Some(prover) =
            downloads::wait_for_prover(&session, scheduled.bank, scheduled.round).await
    {
        job.set_prover(prover);
    }
    request.run_proving_job(&session.scenario).await?;
    let start_us = get_time_us();
    let proving_us =
        scheduled.is_proved_live(workload).then(|| start_us.saturating_sub(scheduled_us));
    let mut measurement = Measurement {
        request: scheduled,
        scheduled_us: scheduled_us + proving_us.unwrap_or(0),
        proving_us,
        proof_length: request.transaction.as_ref().map_or(0, |transaction| transaction.proof.len()),
        phases: None,
        start_us,
        end_us: start_us,
        outcome: "answered".into(),
        failure_cause: None,
        is_refused: false,
        submission_index: None,
        notice_times_us: Vec::new(),
        result: None,
    };
    let Some(transaction) = request.transaction.clone() else {
        if let Err(error) = send_read(&session, &client, &scheduled).await {
            measurement.outcome = error.get_code().map_or("unreachable", Into::into).to_owned();
        }
        return Ok(Measurement { end_us: get_time_us(), ..measurement });
    };
    let cutoff_record_hash = session.fetch_cutoff_record_hash(scheduled.round).await;
    let transaction = &transaction.bind_to_cutoff(&request.key, cutoff_record_hash);
    if let Some(write_times) = &write_times {
        // A lasting connection has earlier writes.
        write_times.take_times();
    }
    // The wait for the cut-off's record is lag too.
    measurement.start_us = get_time_us();
    let SubmitResult { outcome, end_us, submission_index, phases } =
        send_transaction(&session, &client, &request, transaction).await?;
    if let Some(times) = write_times.as_ref().map(WriteTimes::take_times) {
        let validators = session.validators.iter();
        measurement.notice_times_us =
            validators.map(|validator| times.get(&validator.public_key).copied()).collect();
    }
    measurement.phases = phases.filter(|_| scheduled.purpose == Purpose::Honest);
    measurement.is_refused = matches!(outcome, SubmitOutcome::Refused(_));
    measurement.outcome = match outcome {
        SubmitOutcome::Saved(_) => SAVED,
        SubmitOutcome::Refused(error) => {
            measurement.failure_cause =
                (error.code == ErrorCode::NoQuorum).then_some(error.message);
            error.code.into()
        }
        SubmitOutcome::Unreachable(error) => {
            measurement.failure_cause = Some(error.to_string());
            "unreachable"
        }
        SubmitOutcome::Unknown { .. } => "unknown",
    }
    .to_owned();
    if scheduled.purpose == Purpose::Honest
        && measurement.is_saved()
        && workload.should_read_results()
    {
        // This closes new connections.
        drop(client);
        let result = transfers::read_result(&session, scheduled.bank, transaction.get_header());
        measurement.result = Some(result.await);
    }
    Ok(Measurement { end_us, submission_index: Some(submission_index), ..measurement })
}

async fn send_transaction(
    session: &Session,
    client: &Submitter,
    request @ Request { scheduled, key, .. }: &Request,
    transaction: &Transaction,
) -> anyhow::Result<SubmitResult> {
    use TrafficKind::{Duplicate, RestartedBank, SingleValidator, StallingBank};
    let requester = VoteRequester::new(session, client.get_reader(), key, transaction);
    match scheduled.purpose {
        Purpose::Extra(Duplicate | SingleValidator) => {
            return Ok(requester.request_single_vote(get_process_index(session, scheduled)).await);
        }
        Purpose::Extra(StallingBank) => return Ok(requester.stall_round().await),
        _ => {}
    }
    let should_stop = find_stop_condition(scheduled.purpose);
    let is_authentic = request.is_authentic();
    let result =
        session.submit_transaction(client, key, transaction, is_authentic, should_stop).await?;
    if scheduled.purpose != Purpose::Extra(RestartedBank) {
        return Ok(result);
    }
    let client = session.create_client(Some(scheduled.bank), key);
    session.submit_transaction(&client, key, transaction, is_authentic, None).await
}

/// A crashing bank stops at its first vote, and a withholding one when it has the certificate.
fn find_stop_condition(purpose: Purpose) -> Option<StopCondition> {
    match purpose {
        Purpose::Extra(TrafficKind::CrashedBank | TrafficKind::RestartedBank) => {
            Some(|machine| machine.has_vote())
        }
        Purpose::Extra(TrafficKind::WithheldCertificate) => {
            Some(|machine| machine.get_certificate_time(0).is_some())
        }
        _ => None,
    }
}

/// Returns the recipient of a request that goes to only one validator.
fn get_process_index(session: &Session, request: &ScheduledRequest) -> usize {
    session.scenario.workload.get_committee_processes(request.round)[usize::from(request.validator)]
}

async fn send_read(
    session: &Session,
    client: &Submitter,
    request: &ScheduledRequest,
) -> Result<(), RequestError> {
    let validator = get_process_index(session, request);
    if request.purpose == Purpose::Extra(TrafficKind::Poll) {
        return client
            .get_reader()
            .get_connections()
            .get_endpoint(&session.validators[validator])
            .fetch_status()
            .await
            .map(drop);
    }
    // Round 0 stands for the latest record.
    let round = Some(u64::from(request.nonce) % request.round).filter(|round| *round > 0);
    session
        .read_round(client.get_reader(), validator, round, ReadScope::Record, Duration::ZERO)
        .await
}
