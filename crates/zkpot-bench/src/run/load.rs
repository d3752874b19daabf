//! Open-loop load: each request starts at its scheduled time, whatever became of the earlier ones.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use futures::future::{try_join_all, try_join3};
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use zkpot_api::ErrorCode;
use zkpot_client::{Client, RequestError, SubmissionMachine, SubmitOutcome};
use zkpot_ledger::Transaction;

use super::session::{ReadScope, Session, SubmitResult};
use super::transfers::{self, Transfer};
use super::{flood, get_connection_offsets_us};
use crate::clock::{get_duration_until, get_time_us};
use crate::network::ByteCounter;
use crate::requests::Request;
use crate::schedule::{Purpose, ScheduledRequest};
use crate::usage::Usage;
use crate::workload::{Connections, TrafficKind};

const SAVED: &str = "saved";

/// One finished request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Measurement {
    pub request: ScheduledRequest,
    pub scheduled_us: u64,
    /// When the client started. It is later than `scheduled_us` if this process is overloaded.
    pub start_us: u64,
    pub end_us: u64,
    /// `saved`, `answered`, `unknown`, `unreachable` or an error code.
    pub outcome: String,
    /// Why no validator, or no quorum, could be reached.
    pub failure_cause: Option<String>,
    pub is_refused: bool,
    /// The index in the history's submissions; `None` for a read.
    pub submission_index: Option<usize>,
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
    pub downloads: Vec<Transfer>,
    pub flood_connection_count: usize,
    /// Indexed by generator.
    pub generator_usages: Vec<Usage>,
    /// The limits of a load generator that make the run invalid.
    pub generator_errors: Vec<String>,
}

/// Sends `requests`, which are in ascending order of time, and the rest of this generator's load.
pub async fn generate_load(
    session: &Arc<Session>,
    requests: Vec<Request>,
) -> anyhow::Result<LoadRecord> {
    let mut usage = Usage::default();
    let load = try_join3(
        send_requests(session, requests),
        transfers::download_holdouts(session),
        flood::send_flood(session),
    );
    let (measurements, downloads, flood_connection_count) = tokio::select! {
        result = load => result?,
        never = usage.sample_own_process() => match never {},
    };
    usage.sample_process(std::process::id());
    let error_count = session.links.get_descriptor_error_count();
    let error = (error_count > 0).then(|| {
        format!(
            "{error_count} connections of generator {} failed at its limit of {} file descriptors; \
             raise the limit, or divide the banks with --generator-count",
            session.shard.index,
            getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX),
        )
    });
    let (generator_errors, generator_usages) = (Vec::from_iter(error), vec![usage]);
    Ok(LoadRecord {
        measurements,
        downloads,
        flood_connection_count,
        generator_usages,
        generator_errors,
    })
}

/// The client of one or more requests of a bank.
#[derive(Clone)]
struct Sender {
    client: Client,
    counter: ByteCounter,
    /// Whether it keeps its connections.
    is_lasting: bool,
}

impl Sender {
    fn new(session: &Session, Request { scheduled, key, .. }: &Request, is_lasting: bool) -> Self {
        let counter = ByteCounter::default();
        let client = match scheduled.purpose {
            Purpose::Extra(_) => session.create_client(key),
            _ => session.create_returning_client(key, scheduled.round, &counter),
        };
        Self { client, counter, is_lasting }
    }
}

/// Returns the bank, the key generation and whether it floods, if `request` has a lasting client.
fn find_lasting_key(session: &Session, request: &ScheduledRequest) -> Option<(usize, usize, bool)> {
    let is_connected = session.scenario.workload.connections == Connections::Connected
        && !matches!(request.purpose, Purpose::Extra(_));
    let key = (request.bank, request.key_generation, request.is_flood);
    (request.is_flood || is_connected).then_some(key)
}

async fn send_requests(
    session: &Arc<Session>,
    requests: Vec<Request>,
) -> anyhow::Result<Vec<Measurement>> {
    let (mut lasting_senders, mut connections) = (BTreeMap::new(), JoinSet::new());
    for request @ Request { scheduled, .. } in &requests {
        let Some(key) = find_lasting_key(session, scheduled) else { continue };
        let sender =
            lasting_senders.entry(key).or_insert_with(|| Sender::new(session, request, true));
        if scheduled.purpose == Purpose::Honest {
            // Like the agent, a bank completes its connections when a round opens.
            let (client, round) = (sender.client.clone(), scheduled.round);
            let workload = &session.scenario.workload;
            let should_read_results = workload.should_read_results();
            let offset_us = match round {
                1 => rand::random_range(get_connection_offsets_us(workload)),
                _ => workload.get_offset_us(round - 1, 0.0),
            };
            let start = tokio::time::sleep(get_duration_until(session.get_time_us(offset_us)));
            connections.spawn(async move {
                start.await;
                client.open_connections(round);
                // Later rounds open at a deadline, where the read of the result does this.
                if round == 1 && should_read_results {
                    let _ = client.synchronize().await;
                }
            });
        }
    }
    let (session, runtime) = (Arc::clone(session), Handle::current());
    let (task_sender, task_receiver) = oneshot::channel();
    // A thread wakes within microseconds of the scheduled time; a Tokio timer takes a millisecond.
    thread::spawn(move || {
        let lead_us = (session.scenario.workload.connect_ahead_seconds * 1e6) as i64;
        let tasks = requests.into_iter().map(|request| {
            let sender = match find_lasting_key(&session, &request.scheduled) {
                Some(key) => lasting_senders[&key].clone(),
                None => Sender::new(&session, &request, false),
            };
            let start_us = session.get_time_us(request.scheduled.offset_us - lead_us);
            thread::sleep(get_duration_until(start_us));
            runtime.spawn(send_request(Arc::clone(&session), sender, request))
        });
        // The receiver is gone only if the run was interrupted.
        let _ = task_sender.send(tasks.collect::<Vec<_>>());
    });
    try_join_all(task_receiver.await?).await?.into_iter().collect()
}

async fn send_request(
    session: Arc<Session>,
    Sender { client, counter, is_lasting }: Sender,
    request: Request,
) -> anyhow::Result<Measurement> {
    let (scheduled, workload) = (request.scheduled, &session.scenario.workload);
    let scheduled_us = session.get_time_us(scheduled.offset_us);
    if workload.connect_ahead_seconds > 0.0 {
        if scheduled.purpose == Purpose::Honest {
            client.open_connections(scheduled.round);
        }
        tokio::time::sleep(get_duration_until(scheduled_us)).await;
    }
    let start_us = get_time_us();
    let mut measurement = Measurement {
        request: scheduled,
        scheduled_us,
        start_us,
        end_us: start_us,
        outcome: "answered".into(),
        failure_cause: None,
        is_refused: false,
        submission_index: None,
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
    let SubmitResult { outcome, end_us, submission_index } =
        send_transaction(&session, &client, &request, transaction).await?;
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
        let (client, header) = (Some(client).filter(|_| is_lasting), transaction.get_header());
        let result = transfers::read_result(&session, scheduled.bank, client, &counter, header);
        measurement.result = Some(result.await);
    }
    Ok(Measurement { end_us, submission_index: Some(submission_index), ..measurement })
}

async fn send_transaction(
    session: &Session,
    client: &Client,
    request @ Request { scheduled, key, .. }: &Request,
    transaction: &Transaction,
) -> anyhow::Result<SubmitResult> {
    use TrafficKind::{Duplicate, RestartedBank, SingleValidator};
    if let Purpose::Extra(Duplicate | SingleValidator) = scheduled.purpose {
        let validator = get_process_index(session, scheduled);
        return Ok(session.request_single_vote(client, key, transaction, validator).await);
    }
    let should_stop = |machine: &_| has_bank_stopped(scheduled.purpose, machine);
    let is_authentic = request.is_authentic();
    let result =
        session.submit_transaction(client, key, transaction, is_authentic, should_stop).await?;
    if scheduled.purpose != Purpose::Extra(RestartedBank) {
        return Ok(result);
    }
    let client = session.create_client(key);
    session.submit_transaction(&client, key, transaction, is_authentic, |_| false).await
}

/// A crashing bank stops at its first vote, and a withholding one when it has the certificate.
fn has_bank_stopped(purpose: Purpose, machine: &SubmissionMachine) -> bool {
    match purpose {
        Purpose::Extra(TrafficKind::CrashedBank | TrafficKind::RestartedBank) => {
            machine.get_requests().iter().any(|request| request.vote_time.is_some())
        }
        Purpose::Extra(TrafficKind::WithheldCertificate) => {
            machine.get_certificate_time().is_some()
        }
        _ => false,
    }
}

/// Returns the recipient of a request that goes to only one validator.
fn get_process_index(session: &Session, request: &ScheduledRequest) -> usize {
    session.scenario.workload.get_committee_processes(request.round)[usize::from(request.validator)]
}

async fn send_read(
    session: &Session,
    client: &Client,
    request: &ScheduledRequest,
) -> Result<(), RequestError> {
    let validator = get_process_index(session, request);
    if request.purpose == Purpose::Extra(TrafficKind::Poll) {
        return client.get_endpoint(&session.validators[validator]).fetch_status().await.map(drop);
    }
    // Round 0 stands for the latest record.
    let round = Some(u64::from(request.nonce) % request.round).filter(|round| *round > 0);
    session.read_round(client, validator, round, ReadScope::Record, Duration::ZERO).await
}
