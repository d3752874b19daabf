//! One bank's results in consecutive rounds, so that its statement needs no whole record.

use axum::extract::{Extension, State};
use axum::response::Response;
use zkpot_api::{ApiError, FormerMember, PageQuery, paths};
use zkpot_ledger::{BankId, BankResult};

use super::ApiState;
use super::client::Client;
use super::former_members::check_round_access;
use super::request::{PathParameters, QueryParameters};
use super::response::{ApiResult, Responder};

/// A page ends once it has built the indexes of this many entries, which takes about 0.1 s.
const MAX_DECODED_COUNT: usize = 1 << 16;

/// Lists a bank's ranked entry, or the proof that it has none, for the first few of the selected
/// rounds.
#[utoipa::path(
    get,
    path = paths::BANK_RESULTS,
    params(("bank_id" = u32, Path), PageQuery),
    responses((status = 200, body = Vec<BankResult>), (status = "default", body = ApiError))
)]
pub(super) async fn list_bank_results(
    State(api): ApiState,
    client: Client,
    former_member: Option<Extension<FormerMember>>,
    PathParameters(bank_id): PathParameters<BankId>,
    QueryParameters(query): QueryParameters<PageQuery>,
    responder: Responder,
) -> ApiResult<Response> {
    let rounds = query.select_rounds(api.get_reported_round()?);
    check_round_access(former_member.map(|member| member.0), *rounds.end())?;
    api.run_read(&client, move |api| {
        let (mut results, mut decoded_count) = (Vec::new(), 0);
        for round in rounds {
            let read = api.read_indexed(round, |record| record.prove_bank_result(bank_id))?;
            results.push(read.value);
            decoded_count += read.decoded_count;
            if decoded_count >= MAX_DECODED_COUNT {
                break;
            }
        }
        Ok(responder.build_response(&results))
    })
    .await
}
