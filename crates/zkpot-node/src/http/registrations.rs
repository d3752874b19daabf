//! Tells a bank which of its models a holdout round admits, so that it proves no other.

use axum::extract::State;
use axum::response::Response;
use zkpot_api::{ApiError, CommitmentQuery, ErrorCode, paths};
use zkpot_ledger::{BankId, Commitment, Ed25519, Round};

use super::request::{PathParameters, QueryParameters};
use super::response::{ApiResult, Failure, Responder};
use super::{ApiState, check_recovered};

/// Returns the commitment that a bank had registered by the cut-off of a round's holdout, or null.
/// The round is one of the two after the last final one.
#[utoipa::path(
    get,
    path = paths::ADMITTED_COMMITMENT,
    params(("round" = u64, Path), ("bank_id" = u32, Path)),
    responses((status = 200, body = Option<Commitment>), (status = "default", body = ApiError))
)]
pub(super) async fn get_admitted_commitment(
    State(api): ApiState,
    PathParameters((round, bank_id)): PathParameters<(Round, BankId)>,
    responder: Responder,
) -> ApiResult<Response> {
    let view = api.view.get_ledger_view();
    check_recovered(view.reported_round)?;
    let context = view.ledger.get_round_context(round, &Ed25519).ok_or_else(|| {
        let final_round = view.ledger.get_round();
        let message = format!("round {round} is not one of the two after round {final_round}");
        Failure::new(ErrorCode::NotFound, message)
    })?;
    Ok(responder.build_response(&context.get_cutoff_commitment(bank_id)))
}

/// Returns each commitment of a bank that a holdout can still admit, in ascending order. The answer
/// is as of the last final round, which is at least the given one.
#[utoipa::path(
    get,
    path = paths::ADMISSIBLE_COMMITMENTS,
    params(("round" = u64, Path), ("bank_id" = u32, Path), CommitmentQuery),
    responses((status = 200, body = Vec<Commitment>), (status = "default", body = ApiError))
)]
pub(super) async fn list_admissible_commitments(
    State(api): ApiState,
    PathParameters((round, bank_id)): PathParameters<(Round, BankId)>,
    QueryParameters(query): QueryParameters<CommitmentQuery>,
    responder: Responder,
) -> ApiResult<Response> {
    let view = api.view.get_ledger_view();
    check_recovered(view.reported_round)?;
    if view.ledger.get_round() < round {
        return Err(Failure::new(ErrorCode::NotFinal, format!("round {round} is not final")));
    }
    let commitments = match query.current_only {
        true => {
            Vec::from_iter(view.ledger.get_registration(bank_id).map(|(_, body)| body.commitment))
        }
        false => Vec::from_iter(view.ledger.list_admissible_commitments(bank_id)),
    };
    Ok(responder.build_response(&commitments))
}
