//! The route of a client's request to the replica and back, and `POST /v1/direct`, which adapts HTTP to it.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::response::Response as HttpResponse;
use prometheus_client::metrics::histogram::Histogram;
use tokio::sync::mpsc;
use zkpot_api::{ApiError, ErrorCode, paths};
use zkpot_consensus::{Event, Response, StreamId};
use zkpot_ledger::{
    BatchAttempt, BatchRequest, BatchResponse, DirectRequest, DirectResponse, Progress, Round,
    TransactionId,
};
use zkpot_transport::budget::{EvictingBudget, Reservation};

use super::client::Client;
use super::request::{STEP_TIMEOUT, decode_bytes, read_body};
use super::response::{ApiResult, Responder};
use super::{Api, ApiState, MEMORY_BUDGET};
use crate::intake::requests::{ClientRequest, RequestLabel, ResponseSender};

pub(super) type DirectResult = Result<DirectResponse, ApiError>;

/// A request that has just been read.
pub(super) struct ReceivedRequest {
    pub request: DirectRequest,
    /// The length of its encoding, for which it holds `reservation`.
    pub length: usize,
    pub reservation: Reservation,
    /// The stream that carried it, and its number there.
    pub origin: Option<(StreamId, u32)>,
}

/// Answers one request of a sender that collects the votes and acks of its transaction.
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
    api.check_member(&client, ErrorCode::Unauthorized)?;
    let budget = api.get_reception_budget(&client);
    let (bytes, reservation) =
        read_body(body, DirectRequest::MAX_ENCODED_LENGTH, budget, &client).await?;
    let (length, request) = (bytes.len(), decode_bytes(bytes)?);
    let (sender, mut responses) = mpsc::unbounded_channel();
    api.submit_request(
        &client,
        ReceivedRequest { request, length, reservation, origin: None },
        sender,
    )
    .await?;
    let (label, draft) = *responses.recv().await.ok_or_else(Response::describe_unknown_outcome)?;
    let response = draft.sign(&*api.signer);
    Ok(responder.build_response(&api.convert_response(&client, label, response).await?))
}

impl Api {
    /// Returns the budget for the bytes of a request of `client` that is being received.
    pub(super) fn get_reception_budget(&self, client: &Client) -> &EvictingBudget {
        let [foreground, background] = &self.received_request_bytes;
        if client.socket.moved_to_background.is_cancelled() {
            return background;
        }
        foreground.set_capacity(MEMORY_BUDGET * (1 + self.view.count_banks() / 2_048));
        foreground
    }

    /// Stamps a request with the time at which the kernel received it or its notice (rule A1), and
    /// queues it for the replica, whose responses go to `sender`.
    pub(super) async fn submit_request(
        &self,
        client: &Client,
        ReceivedRequest { request, length, reservation, origin }: ReceivedRequest,
        sender: ResponseSender,
    ) -> Result<(), ApiError> {
        // The request itself has paid for its first certificate.
        if let DirectRequest::Batch(BatchRequest::Admission(request)) = &request {
            request.admissions.iter().skip(1).for_each(|_| client.charge_request(self));
        }
        let attempt = match &request {
            DirectRequest::Vote(request) => Some(BatchAttempt::from(request.compute_attempt())),
            DirectRequest::Batch(BatchRequest::Vote(request)) => Some(request.attempt.clone()),
            _ => None,
        };
        let notice = attempt.as_ref().map(|attempt| attempt.compute_notice(self.public_key));
        let arrival_time = match notice {
            Some(notice) => {
                let round = request.get_round();
                client
                    .socket
                    .wait_for_arrival_time(notice, round, self.view.get_deadline_ms(round))
                    .await
            }
            None => client.socket.get_arrival_time(None),
        };
        let arrival = match client.socket.moved_to_background.is_cancelled() {
            true => self.requests.insert_background_arrival(arrival_time),
            false => self.requests.insert_arrival(arrival_time),
        };
        // The notice has kept the round open until the backlog does.
        client.socket.end_notices(notice, arrival_time, client.get_notice_rules(self));
        if let Some(attempt) = &attempt {
            for transaction_id in attempt.get_batch().get_member_ids() {
                tracing::debug!(
                    // `docs/workloads.md` names this target.
                    target: "zkpot_node::api::admission",
                    %transaction_id,
                    arrival_ms = arrival.time.wall_ms,
                    last_byte_ms = client.socket.get_arrival_time(None).wall_ms,
                    "read a vote request"
                );
            }
        }
        let (quota, is_background) =
            (Arc::clone(&client.quota), client.socket.moved_to_background.is_cancelled());
        let queue_bytes = Arc::clone(&self.queued_request_bytes[usize::from(is_background)]);
        let acquire_permits = async {
            let queue_slot = match is_background {
                true => quota.acquire_background_queue_slot().await,
                false => quota.acquire_queue_slot().await,
            };
            [
                queue_slot,
                queue_bytes.acquire_many_owned(length as u32).await.expect("it is never closed"),
            ]
        };
        let _permits = client.socket.pause_reading(acquire_permits).await;
        // The slots bound the requests that have passed this check and are not charged yet.
        if attempt.is_some() {
            quota
                .check_vote_rate()
                .inspect_err(|error| self.count_outcome(error.code.into(), 1))?;
        }
        let member_quotas = attempt.as_ref().map(|_| Arc::clone(&self.member_quotas));
        // Until here, an eviction of the connection frees the request.
        drop(reservation);
        let (stream_id, number) = origin.unzip();
        let label = RequestLabel {
            number: number.unwrap_or_default(),
            transaction_id: attempt.map_or_else(
                || request.get_transaction_id(),
                |a| a.get_batch().get_member_ids()[0],
            ),
            arrived_at: arrival.time.monotonic,
        };
        let event = Event::Request { request_id: arrival.request_id, request, stream_id };
        let received_at = (!is_background).then(|| client.socket.get_ready_time());
        let request =
            ClientRequest { arrival, received_at, label, sender, quota, member_quotas, _permits };
        if is_background {
            self.workers.queue_background_request(event, request);
        } else {
            self.checker.queue_request(event, request);
        }
        Ok(())
    }

    /// Returns what the client gets for the replica's `response`. It waits only for
    /// [`Response::RoundFinal`].
    pub(super) async fn convert_response(
        self: &Arc<Self>,
        client: &Client,
        label: RequestLabel,
        response: Response,
    ) -> DirectResult {
        let result = match response {
            Response::Progress(progress) => Ok(DirectResponse::Progress(progress)),
            Response::Batch(response) => Ok(DirectResponse::Batch(response)),
            Response::Refused(refusal) => Err(refusal.into()),
            Response::RoundFinal(round) => {
                Box::pin(self.settle_from_record(client, round, label.transaction_id)).await
            }
            Response::Unknown | Response::Superseded => Err(Response::describe_unknown_outcome()),
        };
        self.record_metrics(&result, label);
        result
    }

    fn record_metrics(&self, result: &DirectResult, label: RequestLabel) {
        let (metrics, now) = (&self.metrics, self.inbox.get_clock().get_timestamp().monotonic);
        let record = |outcome, histogram: &Histogram, member_count| {
            self.count_outcome(outcome, member_count);
            let seconds = now.saturating_sub(label.arrived_at).as_secs_f64();
            (0..member_count).for_each(|_| histogram.observe(seconds));
        };
        let record_votes = |count| record("vote", &metrics.vote_seconds, count);
        let record_unverified_votes =
            |count| record("unverified_vote", &metrics.unverified_vote_seconds, count);
        let record_acks = |count| record("ack", &metrics.ack_seconds, count);
        match result {
            Ok(DirectResponse::Progress(progress)) => match progress {
                Progress::Vote { .. } => record_votes(1),
                Progress::UnverifiedVote { .. } => record_unverified_votes(1),
                Progress::Ack { .. } => record_acks(1),
                Progress::Pending => self.count_outcome("pending", 1),
                Progress::Admitted(_) => self.count_outcome("admitted", 1),
            },
            Ok(DirectResponse::Batch(response)) => {
                let BatchResponse { vote, ack, certificates, refusals, .. } = &**response;
                vote.inspect(|vote| record_votes(vote.verified.len()));
                vote.inspect(|vote| record_unverified_votes((vote.stored - vote.verified).len()));
                ack.inspect(|ack| record_acks(ack.members.len()));
                self.count_outcome("admitted", certificates.len());
                for refusal in refusals {
                    self.count_outcome(refusal.error.code.into(), refusal.members.len());
                }
            }
            Ok(DirectResponse::Included(_)) => self.count_outcome("saved", 1),
            Err(error) => self.count_outcome(error.code.into(), 1),
        }
    }

    fn count_outcome(&self, outcome: &'static str, member_count: usize) {
        if member_count > 0 {
            let counter = self.metrics.attempts.get_or_create(&[("outcome", outcome)]);
            counter.inc_by(member_count as u64);
        }
    }

    /// Returns the inclusion proof of the transaction `id`, once the final `round` is reported.
    async fn settle_from_record(
        self: &Arc<Self>,
        client: &Client,
        round: Round,
        id: TransactionId,
    ) -> DirectResult {
        if self.view.wait_for_report(round, STEP_TIMEOUT).await < Some(round) {
            return Err(Response::describe_unknown_outcome());
        }
        let proof = self.run_read(client, move |api| api.prove_inclusion(round, id)).await;
        // A record that is still being fetched may contain the transaction.
        let proof = proof.map_err(|failure| match failure.0.code {
            ErrorCode::Recovering => Response::describe_unknown_outcome(),
            _ => failure.0,
        });
        let proof = proof?.ok_or_else(|| {
            ApiError::new(
                ErrorCode::Late,
                format!("round {round} is final without this transaction"),
            )
        })?;
        Ok(DirectResponse::Included(Box::new(proof)))
    }
}
