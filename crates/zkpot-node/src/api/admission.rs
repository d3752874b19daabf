//! The gateway's endpoint.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::response::Response as HttpResponse;
use tokio::sync::oneshot;
use zkpot_api::{AdmissionProof, ApiError, AttemptRequest, ErrorCode, paths};
use zkpot_consensus::{Refusal, Response};
use zkpot_ledger::{Header, Receipt, Round};

use super::request::{read_body, refuse_malformed};
use super::response::{ApiResult, Failure, Responder};
use super::server::Client;
use super::{Api, ApiState};
use crate::inbox::{Envelope, Input};

/// How long a resend for a final round waits for that round to be reported.
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);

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

async fn admit_attempt(api: &Arc<Api>, client: &Client, body: Body) -> ApiResult<AdmissionProof> {
    api.check_member(client, ErrorCode::UnknownBank)?;
    let max_length = AttemptRequest::MAX_ENCODED_LENGTH;
    let (bytes, lease) = read_body(body, max_length, &api.attempt_bytes, client).await?;
    let arrival_time = api.inbox.get_clock().get_timestamp();
    // A refusal before the body is read would close the connection, and a new one costs more.
    let client_slot = client.quota.acquire_attempt_slot().await?;
    let pending = api.admission_time.start_attempt();
    let permit = Arc::clone(&api.attempt_slots).acquire_owned().await.ok();
    let request: AttemptRequest = borsh::from_slice(&bytes)
        .map_err(|error| refuse_malformed(format!("the body is not an attempt: {error}")))?;
    drop((bytes, lease));

    let header = request.transaction.get_header().clone();
    let (sender, response) = oneshot::channel();
    let input = Input::Attempt(request, sender, client_slot);
    api.inbox.send_envelope(Envelope { arrival_time, input, permit });
    match response.await.unwrap_or(Response::Unknown) {
        Response::Saved(certificate) => {
            api.metrics.receipt_seconds.observe(pending.record_receipt().as_secs_f64());
            Ok(AdmissionProof::Receipt(Box::new(Receipt { header, certificate })))
        }
        Response::Refused(refusal) => Err(describe_refusal(refusal).into()),
        Response::RoundFinal(round) => consult_record(api, client, round, &header).await,
        Response::Unknown | Response::Progress(_) => Err(describe_unknown_outcome()),
    }
}

/// Settles an attempt from its round's final record.
async fn consult_record(
    api: &Arc<Api>,
    client: &Client,
    round: Round,
    header: &Header,
) -> ApiResult<AdmissionProof> {
    if api.view.wait_for_report(round, REPORT_TIMEOUT).await < Some(round) {
        return Err(describe_unknown_outcome());
    }
    let id = header.compute_id();
    let proof = api.run_read(client, move |api| api.prove_inclusion(round, id)).await?;
    proof.map(|proof| AdmissionProof::Inclusion(Box::new(proof))).ok_or_else(|| {
        Failure::new(ErrorCode::Late, format!("round {round} is final without this transaction"))
    })
}

fn describe_unknown_outcome() -> Failure {
    let message = "the transaction may be in the record; send it again or read the record";
    Failure::new(ErrorCode::OutcomeUnknown, message)
}

fn describe_refusal(refusal: Refusal) -> ApiError {
    let code = match refusal {
        Refusal::InvalidHeader(error) => return error.into(),
        Refusal::StaleBootId { current } => {
            let error = ApiError::new(ErrorCode::StaleBootId, refusal);
            return ApiError { boot_id: Some(current), ..error };
        }
        Refusal::Recovering => ErrorCode::Recovering,
        Refusal::WrongGateway { .. } | Refusal::NotMember { .. } => ErrorCode::WrongGateway,
        Refusal::ReplayedAttempt => ErrorCode::ReplayedAttempt,
        Refusal::RoundNotOpen { .. } => ErrorCode::RoundNotOpen,
        Refusal::Late { .. } => ErrorCode::Late,
        Refusal::NoQuorum { .. } => ErrorCode::NoQuorum,
        Refusal::InvalidProof => ErrorCode::InvalidProof,
        Refusal::BenchmarkUnavailable => ErrorCode::BenchmarkUnavailable,
        Refusal::SubmissionLimit => ErrorCode::SubmissionLimit,
        Refusal::AttemptLimit { .. }
        | Refusal::Overloaded
        | Refusal::Sealed { .. }
        | Refusal::VerifierFailed => ErrorCode::Overloaded,
        Refusal::WrongToken => ErrorCode::MalformedRequest,
        Refusal::InvalidCertificate(_) => ErrorCode::InvalidSignature,
    };
    ApiError::new(code, refusal)
}
