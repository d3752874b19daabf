//! The routes that admit transactions.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::response::Response as HttpResponse;
use borsh::BorshDeserialize;
use futures::future::{poll_fn, ready};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use zkpot_api::{AdmissionProof, ApiError, AttemptRequest, ErrorCode, paths};
use zkpot_consensus::{Event, Response};
use zkpot_ledger::{
    Attempt, DirectRequest, DirectResponse, InclusionProof, Progress, Receipt, Round, TransactionId,
};

use super::request::{STEP_TIMEOUT, read_body, refuse_malformed};
use super::response::{ApiResult, Failure, Responder};
use super::server::Client;
use super::{Api, ApiState, MEMORY_BUDGET};
use crate::lease::Lease;
use crate::requests::{Arrival, ClientRequest};
use crate::workers::check_requests;

/// The arrival of a request's body, and its share of the memory budget.
struct Reception {
    arrival: Arrival,
    length: u32,
    lease: Lease,
}

/// The body of a request that the replica answers.
trait RequestBody: BorshDeserialize {
    const MAX_LENGTH: usize;

    fn get_attempt(&self) -> Option<&Attempt>;
}

impl RequestBody for AttemptRequest {
    const MAX_LENGTH: usize = Self::MAX_ENCODED_LENGTH;

    fn get_attempt(&self) -> Option<&Attempt> {
        Some(&self.attempt.attempt)
    }
}

impl RequestBody for DirectRequest {
    const MAX_LENGTH: usize = Self::MAX_ENCODED_LENGTH;

    fn get_attempt(&self) -> Option<&Attempt> {
        if let Self::Attempt { attempt, .. } = self { Some(&attempt.attempt) } else { None }
    }
}

/// Admits a transaction, and answers once it is saved or refused.
#[utoipa::path(
    post,
    path = paths::ATTEMPTS,
    request_body(description = "A Borsh `AttemptRequest`", content_type = "application/octet-stream"),
    responses((status = 200, body = AdmissionProof), (status = "default", body = ApiError))
)]
pub(super) async fn post_attempt(
    State(api): ApiState,
    client: Client,
    responder: Responder,
    body: Body,
) -> ApiResult<HttpResponse> {
    let result = admit_attempt(&api, &client, body).await;
    let outcome = result.as_ref().map_or_else(|Failure(error)| error.code.into(), |_| "saved");
    api.metrics.attempts.get_or_create(&[("outcome", outcome)]).inc();
    Ok(responder.build_response(&result?))
}

/// Answers a sender that collects the votes and acks of its transaction itself.
#[utoipa::path(
    post,
    path = paths::DIRECT,
    request_body(description = "A Borsh `DirectRequest`", content_type = "application/octet-stream"),
    responses((status = 200, body = DirectResponse), (status = "default", body = ApiError))
)]
pub(super) async fn post_direct(
    State(api): ApiState,
    client: Client,
    responder: Responder,
    body: Body,
) -> ApiResult<HttpResponse> {
    let result = receive_direct(&api, &client, body).await;
    let outcome = match &result {
        Ok(DirectResponse::Progress(Progress::Vote { .. })) => "vote",
        Ok(DirectResponse::Progress(Progress::Pending)) => "pending",
        Ok(DirectResponse::Progress(Progress::Admitted(_))) => "admitted",
        Ok(DirectResponse::Progress(Progress::Ack { .. })) => "ack",
        Ok(DirectResponse::Saved(_) | DirectResponse::Included(_)) => "saved",
        Err(Failure(error)) => error.code.into(),
    };
    api.metrics.attempts.get_or_create(&[("outcome", outcome)]).inc();
    Ok(responder.build_response(&result?))
}

async fn admit_attempt(api: &Arc<Api>, client: &Client, body: Body) -> ApiResult<AdmissionProof> {
    api.check_member(client, ErrorCode::Unauthorized)?;
    let (AttemptRequest { attempt, transaction }, reception) =
        read_request(api, client, body).await?;
    // A refusal before the body is read would close the connection, and a new one costs more.
    client.quota.charge_attempt()?;
    let header = transaction.get_header().clone();
    let event = Event::Submit { request_id: reception.arrival.request_id, attempt, transaction };
    match query_replica(api, client, reception, event).await {
        Response::Saved(certificate) => {
            Ok(AdmissionProof::Receipt(Box::new(Receipt { header, certificate })))
        }
        Response::Refused(refusal) => Err(ApiError::from(refusal).into()),
        Response::RoundFinal(round) => {
            let proof = find_inclusion_proof(api, client, round, header.compute_id()).await?;
            Ok(AdmissionProof::Inclusion(proof))
        }
        Response::Unknown | Response::Progress(_) => Err(describe_unknown_outcome()),
    }
}

async fn receive_direct(api: &Arc<Api>, client: &Client, body: Body) -> ApiResult<DirectResponse> {
    // The body may be a poll, whose sender would take `recovering` for its attempt's refusal.
    api.check_member(client, ErrorCode::Unauthorized).map_err(|error| match error.code {
        ErrorCode::Recovering => ApiError { code: ErrorCode::OutcomeUnknown, ..error },
        _ => error,
    })?;
    let (request, reception): (DirectRequest, _) = read_request(api, client, body).await?;
    let Some(decorator) = &api.response_decorator else {
        return answer_direct(api, client, request, reception).await;
    };
    // A request that the decorator withholds has not arrived, so it does not delay sealing.
    let Reception { arrival, length, lease } = reception;
    let arrival = &Mutex::new(Some(arrival));
    let response = ready(request.clone()).then(move |request| {
        let stamp_now = || api.requests.insert_arrival(api.inbox.get_clock().get_timestamp());
        let arrival = arrival.lock().take().unwrap_or_else(stamp_now);
        answer_direct(api, client, request, Reception { arrival, length, lease })
    });
    let mut response =
        decorator.decorate_response(request, response.map_err(|failure| failure.0).boxed());
    let poll_response = poll_fn(|context| {
        let result = response.poll_unpin(context);
        arrival.lock().take();
        result
    });
    Ok(poll_response.await?)
}

async fn answer_direct(
    api: &Arc<Api>,
    client: &Client,
    request: DirectRequest,
    reception: Reception,
) -> ApiResult<DirectResponse> {
    if matches!(request, DirectRequest::Attempt { .. }) {
        client.quota.charge_attempt()?;
    }
    let id = request.get_transaction_id();
    let event = Event::Direct { request_id: reception.arrival.request_id, request };
    match query_replica(api, client, reception, event).await {
        Response::Progress(progress) => Ok(DirectResponse::Progress(progress)),
        Response::Saved(certificate) => Ok(DirectResponse::Saved(certificate)),
        Response::Refused(refusal) => Err(ApiError::from(refusal).into()),
        Response::RoundFinal(round) => {
            find_inclusion_proof(api, client, round, id).await.map(DirectResponse::Included)
        }
        Response::Unknown => Err(describe_unknown_outcome()),
    }
}

/// Reads and decodes a body, and stamps it with the time at which the kernel received it or its
/// notice (rule A1).
async fn read_request<T: RequestBody>(
    api: &Api,
    client: &Client,
    body: Body,
) -> ApiResult<(T, Reception)> {
    api.attempt_bytes.set_capacity(MEMORY_BUDGET * (1 + api.view.count_banks() / 2_048));
    let (bytes, lease) = read_body(body, T::MAX_LENGTH, &api.attempt_bytes, client).await?;
    let request: T = borsh::from_slice(&bytes)
        .map_err(|error| refuse_malformed(format!("the body cannot be decoded: {error}")))?;
    let (socket, clock) = (&client.socket, api.inbox.get_clock());
    // The checker refuses an attempt that names another transaction than the request's.
    let is_named = |notice| request.get_attempt().map(Attempt::compute_notice) == Some(notice);
    let arrival = api.requests.insert_arrival(socket.get_arrival_time(is_named, clock));
    socket.set_notice(None, clock);
    Ok((request, Reception { arrival, length: bytes.len() as u32, lease }))
}

async fn query_replica(api: &Api, client: &Client, reception: Reception, event: Event) -> Response {
    let Reception { arrival, length, lease } = reception;
    let arrival_time = arrival.time.monotonic;
    let (quota, is_demoted) = (Arc::clone(&client.quota), client.socket.demoted.is_cancelled());
    let queue_slot = quota.acquire_queue_slot().await;
    let queue_bytes = Arc::clone(&api.queued_request_bytes[usize::from(is_demoted)]);
    let queue_bytes = queue_bytes.acquire_many_owned(length).await.expect("it is never closed");
    // Until here, an eviction of the connection frees the request.
    drop(lease);
    let (_permits, (responder, response)) = ([queue_slot, queue_bytes], oneshot::channel());
    let request = ClientRequest { arrival, responder, quota, is_demoted, _permits };
    // A certificate costs a third as much in a batch. An attempt would only wait for a worker twice.
    if is_demoted || matches!(event, Event::Direct { request: DirectRequest::Admission(_), .. }) {
        api.workers.queue_request(event, request);
    } else {
        check_requests(&api.checker, vec![(event, request)], &api.inbox);
    }
    let response = response.await.unwrap_or(Response::Unknown);
    let histogram = match response {
        Response::Saved(_) => &api.metrics.receipt_seconds,
        Response::Progress(Progress::Vote { .. }) => &api.metrics.vote_seconds,
        Response::Progress(Progress::Ack { .. }) => &api.metrics.ack_seconds,
        _ => return response,
    };
    let now = api.inbox.get_clock().get_timestamp().monotonic;
    histogram.observe(now.saturating_sub(arrival_time).as_secs_f64());
    response
}

/// Settles a request from its round's final record.
async fn find_inclusion_proof(
    api: &Arc<Api>,
    client: &Client,
    round: Round,
    id: TransactionId,
) -> ApiResult<Box<InclusionProof>> {
    if api.view.wait_for_report(round, STEP_TIMEOUT).await < Some(round) {
        return Err(describe_unknown_outcome());
    }
    let proof = api.run_read(client, move |api| api.prove_inclusion(round, id)).await?;
    proof.map(Box::new).ok_or_else(|| {
        Failure::new(ErrorCode::Late, format!("round {round} is final without this transaction"))
    })
}

fn describe_unknown_outcome() -> Failure {
    let message = "the transaction may be in the record; send it again or read the record";
    Failure::new(ErrorCode::OutcomeUnknown, message)
}
