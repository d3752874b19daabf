//! Reads of the ledger state at the end of a period.

use std::sync::Arc;

use axum::extract::State;
use axum::response::Response;
use zkpot_api::{ApiError, ErrorCode, WaitQuery, paths};
use zkpot_ledger::{Digest, Round};

use super::client::Client;
use super::ledger::{ReportedRound, RoundPath};
use super::response::{ApiResult, Encoding, Failure, Responder};
use super::{Api, ApiState};
use crate::maintenance::states::StateFile;

impl Api {
    async fn load_period_state(
        self: &Arc<Self>,
        client: &Client,
        round: Round,
    ) -> ApiResult<StateFile> {
        let periods = self.genesis.get_periods();
        if !periods.is_last_round(round) {
            let round_count = periods.get_round_count();
            let message = format!(
                "round {round} ends no period; expected a positive multiple of {round_count}"
            );
            return Err(Failure::new(ErrorCode::NotFound, message));
        }
        let refuse_read = move || {
            let message = format!("this validator has not derived the state of round {round} yet");
            Failure::new(ErrorCode::NotFound, message)
        };
        self.run_read(client, move |api| api.states.read_state(round).ok_or_else(refuse_read)).await
    }
}

/// Returns the ledger state after the last round of a period, in Borsh.
#[utoipa::path(
    get,
    path = paths::STATE,
    params(RoundPath, WaitQuery),
    responses(
        (status = 200, content_type = "application/octet-stream"),
        (status = "default", body = ApiError)
    )
)]
pub(super) async fn get_state(
    State(api): ApiState,
    client: Client,
    ReportedRound(round): ReportedRound,
    responder: Responder,
) -> ApiResult<Response> {
    Ok(responder.wrap_bytes(Encoding::Borsh, api.load_period_state(&client, round).await?.encoding))
}

/// Returns the hash of that state. A header before rules version 3 does not contain it.
#[utoipa::path(
    get,
    path = paths::STATE_HASH,
    params(RoundPath, WaitQuery),
    responses((status = 200, body = Digest), (status = "default", body = ApiError))
)]
pub(super) async fn get_state_hash(
    State(api): ApiState,
    client: Client,
    ReportedRound(round): ReportedRound,
    responder: Responder,
) -> ApiResult<Response> {
    Ok(responder.build_response(&api.load_period_state(&client, round).await?.hash))
}
