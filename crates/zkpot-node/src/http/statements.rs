//! One bank's results in consecutive rounds, so that its statement needs no whole record.

use axum::extract::{Extension, State};
use axum::response::Response;
use zkpot_api::{ApiError, FormerMember, PageQuery, paths};
use zkpot_ledger::{BankId, BankResult};

use super::ApiState;
use super::client::Client;
use super::former_members::check_round_access;
use super::ledger::refuse_round;
use super::request::{PathParameters, QueryParameters};
use super::response::{ApiResult, Responder};

/// A page ends once the records that it has read have this many entries, or about 64 MB.
const MAX_ENTRY_COUNT: usize = 1 << 18;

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
    let (reported_round, ledger) = (api.get_reported_round()?, api.view.get_ledger_view().ledger);
    let rounds = query.select_rounds(reported_round);
    check_round_access(former_member.map(|member| member.0), *rounds.end())?;
    let bank_count = ledger.get_newest_configuration().banks.len();
    api.run_read(&client, move |api| {
        let (mut results, mut entry_count) = (Vec::new(), 0);
        for round in rounds {
            let final_record =
                api.check_read(api.store.read_record(round))?.ok_or_else(|| refuse_round(round))?;
            results.push(final_record.prove_bank_result(bank_id, bank_count));
            entry_count += final_record.record.entries.len();
            if entry_count >= MAX_ENTRY_COUNT {
                break;
            }
        }
        Ok(responder.build_response(&results))
    })
    .await
}
