//! Open-loop load: each request starts at its scheduled time, whatever became of the earlier ones.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use zkpot_client::admission::SubmissionMachine;
use zkpot_client::{Client, RequestError, SubmitOptions, SubmitOutcome};

use super::session::{ReadScope, Session, SubmitResult};
use crate::clock::{get_duration_until, get_time_us};
use crate::requests::Request;
use crate::schedule::{Purpose, ScheduledRequest};
use crate::workload::TrafficKind;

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
    pub is_refused: bool,
    /// The index in the history's submissions; `None` for a read.
    pub submission_index: Option<usize>,
}

impl Measurement {
    pub fn is_saved(&self) -> bool {
        self.outcome == SAVED
    }
}

/// Sends `requests`, which are in ascending order of time, and waits for all of them.
pub async fn send_requests(
    session: &Arc<Session>,
    requests: Vec<Request>,
) -> anyhow::Result<Vec<Measurement>> {
    let (session, runtime) = (Arc::clone(session), Handle::current());
    let (sender, receiver) = oneshot::channel();
    // A thread wakes within microseconds of the scheduled time; a Tokio timer takes a millisecond.
    thread::spawn(move || {
        let mut flooding_clients = BTreeMap::new();
        let lead_us = (session.scenario.workload.connect_ahead_seconds * 1e6) as i64;
        let tasks = requests.into_iter().map(|request| {
            let ScheduledRequest { offset_us, bank, key_generation, is_flood, .. } =
                request.scheduled;
            // A bank submits once in ten minutes, so it has no open connection, unless it floods.
            let create_client = || session.create_client(&request.key);
            let client = if is_flood {
                flooding_clients.entry((bank, key_generation)).or_insert_with(create_client).clone()
            } else if request.scheduled.purpose == Purpose::Honest {
                session.create_returning_client(&request.key, request.scheduled.round)
            } else {
                create_client()
            };
            thread::sleep(get_duration_until(session.get_time_us(offset_us - lead_us)));
            runtime.spawn(send_request(Arc::clone(&session), client, request))
        });
        // The receiver is gone only if the run was interrupted.
        let _ = sender.send(tasks.collect::<Vec<_>>());
    });
    try_join_all(receiver.await?).await?.into_iter().collect()
}

async fn send_request(
    session: Arc<Session>,
    client: Client,
    request: Request,
) -> anyhow::Result<Measurement> {
    let (scheduled, workload) = (request.scheduled, &session.scenario.workload);
    let scheduled_us = session.get_time_us(scheduled.offset_us);
    let uplink_mbit_s =
        workload.bank_uplink_mbit_s.and_then(|rate| NonZeroU32::new(rate.ceil() as u32));
    let mut options =
        SubmitOptions { route: workload.route, uplink_mbit_s, ..SubmitOptions::default() };
    if let Purpose::Extra(TrafficKind::Duplicate | TrafficKind::SingleGateway) = scheduled.purpose {
        options.allowed_gateways = vec![scheduled.validator];
        options.retry_timeout = Some(Duration::ZERO);
    }
    if workload.connect_ahead_seconds > 0.0 {
        if scheduled.purpose == Purpose::Honest {
            client.open_connections(scheduled.round, &options);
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
        is_refused: false,
        submission_index: None,
    };
    let Some(transaction) = request.transaction.clone() else {
        if let Err(error) = send_read(&session, &client, &scheduled).await {
            measurement.outcome = error.get_code().map_or("unreachable", Into::into).to_owned();
        }
        return Ok(Measurement { end_us: get_time_us(), ..measurement });
    };
    let cutoff_record_hash = session.fetch_cutoff_record_hash(scheduled.round).await;
    let transaction = &transaction.bind_to_cutoff(&request.key, cutoff_record_hash);
    let should_stop = |machine: &_| has_bank_stopped(scheduled.purpose, machine);
    let is_authentic = request.is_authentic();
    let SubmitResult { outcome, end_us, submission_index } = session
        .submit_transaction(&client, &request.key, transaction, &options, is_authentic, should_stop)
        .await?;
    measurement.is_refused = matches!(outcome, SubmitOutcome::Refused(_));
    measurement.outcome = match outcome {
        SubmitOutcome::Saved(_) => SAVED,
        SubmitOutcome::Refused(error) => error.code.into(),
        SubmitOutcome::Unreachable(_) => "unreachable",
        SubmitOutcome::Unknown { .. } => "unknown",
    }
    .to_owned();
    Ok(Measurement { end_us, submission_index: Some(submission_index), ..measurement })
}

/// A crashing bank stops at its first vote, and a withholding one when it has the certificate.
fn has_bank_stopped(purpose: Purpose, machine: &SubmissionMachine) -> bool {
    match purpose {
        Purpose::Extra(TrafficKind::CrashedBank) => {
            machine.get_attempts().iter().any(|attempt| attempt.vote_time.is_some())
        }
        Purpose::Extra(TrafficKind::WithheldCertificate) => {
            machine.get_certificate_time().is_some()
        }
        _ => false,
    }
}

async fn send_read(
    session: &Session,
    client: &Client,
    request: &ScheduledRequest,
) -> Result<(), RequestError> {
    let processes = session.scenario.workload.get_committee_processes(request.round);
    let validator = processes[usize::from(request.validator)];
    if request.purpose == Purpose::Extra(TrafficKind::Poll) {
        return client.get_endpoint(&session.validators[validator]).fetch_status().await.map(drop);
    }
    // Round 0 stands for the latest record.
    let round = Some(u64::from(request.nonce) % request.round).filter(|round| *round > 0);
    session.read_round(client, validator, round, ReadScope::Record, Duration::ZERO).await
}
