//! Reads of this validator's timelines.

use axum::extract::State;
use axum::response::Response;
use zkpot_api::{ApiError, MAX_TIMELINE_PAGE_LENGTH, PageQuery, RoundTimeline, paths};
use zkpot_ledger::Round;

use super::ApiState;
use super::client::Client;
use super::request::QueryParameters;
use super::response::{ApiResult, Encoding, Responder};

/// Lists what this validator has recorded of up to 32 consecutive rounds, including unreported ones. The
/// response is always JSON.
#[utoipa::path(
    get,
    path = paths::TIMELINES,
    params(PageQuery),
    responses((status = 200, body = Vec<RoundTimeline>), (status = "default", body = ApiError))
)]
pub(super) async fn list_timelines(
    State(api): ApiState,
    client: Client,
    QueryParameters(query): QueryParameters<PageQuery>,
    responder: Responder,
) -> ApiResult<Response> {
    let limit = query.limit.unwrap_or(u32::MAX).min(MAX_TIMELINE_PAGE_LENGTH);
    let rounds = PageQuery { limit: Some(limit), ..query }.select_rounds(Round::MAX);
    let timelines = match api.timelines.get_recent(rounds.clone()) {
        Some(timelines) => timelines,
        None => api.run_read(&client, move |api| Ok(api.timelines.read_timelines(rounds))).await?,
    };
    let bytes = serde_json::to_vec(&timelines).expect("a timeline has a total JSON encoding");
    Ok(responder.wrap_bytes(Encoding::Json, bytes))
}
