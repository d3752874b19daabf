//! Serves the operators' proposals, as of the last final round.

use axum::extract::State;
use axum::response::Response;
use serde::Deserialize;
use utoipa::IntoParams;
use zkpot_api::{ApiError, ProposalStatus, WaitQuery, paths};
use zkpot_ledger::Digest;

use super::ApiState;
use super::ledger::{ReportedRound, RoundPath};
use super::request::PathParameters;
use super::response::Responder;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct ProposalPath {
    /// The proposal's hash, in hexadecimal.
    #[param(value_type = String)]
    hash: Digest,
}

/// Returns the hashes of the proposals that are open after the given round or a later one.
#[utoipa::path(
    get,
    path = paths::PROPOSALS,
    params(RoundPath, WaitQuery),
    responses((status = 200, body = Vec<Digest>), (status = "default", body = ApiError))
)]
pub(super) async fn list_proposals(
    State(api): ApiState,
    _: ReportedRound,
    responder: Responder,
) -> Response {
    let view = api.view.get_ledger_view();
    responder.build_response(&Vec::from_iter(view.ledger.get_proposals().iterate_open_hashes()))
}

/// Returns the status of a proposal after the given round or a later one. It is null if the proposal
/// was never opened, or has expired.
#[utoipa::path(
    get,
    path = paths::PROPOSAL,
    params(RoundPath, ProposalPath, WaitQuery),
    responses((status = 200, body = Option<ProposalStatus>), (status = "default", body = ApiError))
)]
pub(super) async fn get_proposal(
    State(api): ApiState,
    PathParameters(ProposalPath { hash }): PathParameters<ProposalPath>,
    _: ReportedRound,
    responder: Responder,
) -> Response {
    let view = api.view.get_ledger_view();
    let proposals = view.ledger.get_proposals();
    let open = proposals.find_open(&hash).cloned().map(ProposalStatus::Open);
    responder.build_response(&open.or(proposals.find_closed(&hash).map(ProposalStatus::Closed)))
}
