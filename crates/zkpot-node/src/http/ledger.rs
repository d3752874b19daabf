//! Reads of the ledger. They show only reported rounds, and none during recovery.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequestParts, State};
use axum::http::HeaderMap;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::Deserialize;
use utoipa::IntoParams;
use zkpot_api::{
    AdjacentEntries, ApiError, BalancesResponse, CONFIGURATION_PAGE_LENGTH, ConfigurationQuery,
    EntryQuery, ErrorCode, FormerMember, HeaderQuery, MAX_WAIT_MS, Manifest, PageQuery, WaitQuery,
    paths,
};
use zkpot_ledger::{
    ACTIVATION_DELAY, ChangeProof, ConfigurationTransition, EntryPage, FinalHeader, FinalRecord,
    InclusionProof, Round, Settings, TransactionId,
};

use super::client::Client;
use super::downloads::Part;
use super::former_members::check_round_access;
use super::request::{PathParameters, QueryParameters, refuse_malformed};
use super::response::{ApiResult, Encoding, Failure, Responder};
use super::{Api, ApiState, check_recovered};

/// The newest record that was read whole. Many clients ask for it at the same moment.
#[derive(Default)]
pub(super) struct RecordCache(Mutex<Option<Arc<CachedRecord>>>);

struct CachedRecord {
    final_record: FinalRecord,
    /// Indexed by [`Encoding`].
    encodings: [std::sync::OnceLock<Bytes>; 2],
    manifest: std::sync::OnceLock<Manifest>,
}

impl CachedRecord {
    fn get_round(&self) -> Round {
        self.final_record.record.header.round
    }
}

impl Api {
    /// Returns a record, and whether it is the cached one. It blocks.
    fn load_record(&self, round: Round) -> ApiResult<(Arc<CachedRecord>, bool)> {
        let read = || -> ApiResult<_> {
            let record = self.check_read(self.store.read_record(round))?;
            let final_record = record.ok_or_else(|| refuse_round(round))?;
            Ok(Arc::new(CachedRecord {
                final_record,
                encodings: Default::default(),
                manifest: Default::default(),
            }))
        };
        let mut cache = self.record_cache.0.lock();
        match &*cache {
            Some(cached) if cached.get_round() == round => Ok((Arc::clone(cached), true)),
            _ if Some(round) == self.view.get_ledger_view().reported_round => {
                Ok((Arc::clone(cache.insert(read()?)), true))
            }
            _ => {
                drop(cache);
                Ok((read()?, false))
            }
        }
    }

    pub(super) fn load_header(&self, round: Round) -> ApiResult<FinalHeader> {
        self.check_read(self.store.read_header(round))?.ok_or_else(|| refuse_round(round))
    }

    /// Returns the proof that a reported round contains the transaction, if it does. It blocks.
    pub(super) fn prove_inclusion(
        &self,
        round: Round,
        id: TransactionId,
    ) -> ApiResult<Option<InclusionProof>> {
        let read = self.read_indexed(round, |record| {
            record.find_id(id)?.map_or(Ok(None), |index| record.prove_entry(index))
        });
        Ok(read?.value)
    }

    /// Parses a round number or `latest`, and waits as the query asks until that round is reported.
    async fn resolve_round(&self, text: &str, query: WaitQuery) -> ApiResult<Round> {
        let round = match text {
            "latest" => None,
            _ => Some(text.parse().map_err(|_| {
                refuse_malformed(format!("the round is {text:?}, expected a number or \"latest\""))
            })?),
        };
        let timeout = Duration::from_millis(query.wait_ms.unwrap_or(0).min(MAX_WAIT_MS));
        let reported = self.view.wait_for_report(round.unwrap_or(1), timeout).await;
        let reported_round = check_recovered(reported)?;
        let round = round.unwrap_or(reported_round.max(1));
        if round > reported_round {
            let message = format!(
                "round {round} is not final here; the last reported round is {reported_round}"
            );
            return Err(Failure::new(ErrorCode::NotFinal, message));
        }
        Ok(round)
    }

    /// Returns the activation rounds after `after_round`, unless the list could have a gap.
    pub(super) fn list_activation_rounds(&self, after_round: Round) -> ApiResult<Vec<Round>> {
        self.store.list_activation_rounds_after(after_round).ok_or_else(|| {
            let message = format!("this validator is still fetching the configurations after round {after_round}; ask another");
            Failure::new(ErrorCode::Recovering, message)
        })
    }

    pub(super) fn get_reported_round(&self) -> Result<Round, ApiError> {
        check_recovered(self.view.ledger.borrow().reported_round)
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct RoundPath {
    /// A round number or `latest`.
    round: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct TransactionPath {
    /// The transaction's id.
    pub id: TransactionId,
}

/// The round of a [`ReportedHeaderRound`], if the client may also read its entries.
pub(super) struct ReportedRound(pub Round);

impl FromRequestParts<Arc<Api>> for ReportedRound {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> ApiResult<Self> {
        let ReportedHeaderRound { round, former_member } =
            ReportedHeaderRound::from_request_parts(parts, api).await?;
        check_round_access(former_member, round).map(|()| Self(round))
    }
}

/// The round of a [`RoundPath`], once it is reported within the time of the [`WaitQuery`].
pub(super) struct ReportedHeaderRound {
    round: Round,
    /// `None` if the client is a member.
    former_member: Option<FormerMember>,
}

impl FromRequestParts<Arc<Api>> for ReportedHeaderRound {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> ApiResult<Self> {
        let PathParameters(RoundPath { round }) =
            PathParameters::from_request_parts(parts, api).await?;
        let QueryParameters(query) = QueryParameters::from_request_parts(parts, api).await?;
        let first_open_round = api.view.ledger.borrow().ledger.get_round() + 1;
        let round = api.resolve_round(&round, query).await?;
        let mut former_member = parts.extensions.get().copied();
        // The check before the wait says nothing about the members of a later round.
        if round > first_open_round {
            let client = Client::from_request_parts(parts, api).await?;
            former_member = api.check_present_or_former_member(&client).await?;
        }
        Ok(Self { round, former_member })
    }
}

/// The store lacks a reported round only before an adopted state. `not_found` would deny its entries.
pub(super) fn refuse_round(round: Round) -> Failure {
    if round == 0 {
        return Failure::new(ErrorCode::NotFound, "round 0 has no record");
    }
    let message = format!("this validator is still fetching round {round}; ask another");
    Failure::new(ErrorCode::Recovering, message)
}

pub(super) fn refuse_transaction(round: Round, id: TransactionId) -> Failure {
    Failure::new(ErrorCode::NotFound, format!("round {round} is final without transaction {id}"))
}

/// Lists the headers of consecutive reported rounds.
#[utoipa::path(
    get,
    path = paths::RECORDS,
    params(PageQuery, HeaderQuery),
    responses((status = 200, body = Vec<FinalHeader>), (status = "default", body = ApiError))
)]
pub(super) async fn list_headers(
    State(api): ApiState,
    client: Client,
    QueryParameters(query): QueryParameters<PageQuery>,
    QueryParameters(header_query): QueryParameters<HeaderQuery>,
    responder: Responder,
) -> ApiResult<Response> {
    let rounds = query.select_rounds(api.get_reported_round()?);
    api.run_read(&client, move |api| {
        let headers = rounds.map(|round| Ok(header_query.select_parts(api.load_header(round)?)));
        Ok(responder.build_response(&headers.collect::<ApiResult<Vec<_>>>()?))
    })
    .await
}

/// Returns a round's record with its finality certificate, or the bytes of that response that a
/// `Range` header selects.
#[utoipa::path(
    get,
    path = paths::RECORD,
    params(RoundPath, WaitQuery),
    responses((status = 200, body = FinalRecord), (status = "default", body = ApiError))
)]
pub(super) async fn get_record(
    State(api): ApiState,
    client: Client,
    ReportedRound(round): ReportedRound,
    responder: Responder,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let quota = Arc::clone(&client.quota);
    api.run_read(&client, move |api| {
        let ((record, is_cached), encoding) = (api.load_record(round)?, responder.encoding);
        let encode = || encoding.encode_value(&record.final_record).into();
        let bytes = record.encodings[encoding as usize].get_or_init(encode);
        let response = Part::from_headers(&headers, bytes.len() as u64).map(|part| {
            let bytes = bytes.slice(part.range.start as usize..part.range.end as usize);
            let response = match is_cached {
                true => responder.wrap_shared_bytes(bytes),
                false => responder.wrap_bytes(encoding, bytes.to_vec()),
            };
            api.download_pacer.pace_response(&quota, &part, response)
        });
        Ok(response.into_response())
    })
    .await
}

/// Returns the length and the chunks' hashes of a record's Borsh encoding, without its certificate.
#[utoipa::path(
    get,
    path = paths::RECORD_MANIFEST,
    params(RoundPath, WaitQuery),
    responses((status = 200, body = Manifest), (status = "default", body = ApiError))
)]
pub(super) async fn get_record_manifest(
    State(api): ApiState,
    client: Client,
    ReportedRound(round): ReportedRound,
    responder: Responder,
) -> ApiResult<Response> {
    api.run_read(&client, move |api| {
        let (record, _) = api.load_record(round)?;
        Ok(responder.build_response(record.manifest.get_or_init(|| {
            let bytes = Encoding::Borsh.encode_value(&record.final_record.record);
            Manifest::from_reader(&bytes[..], bytes.len() as u64).expect("a record is under 4 GiB")
        })))
    })
    .await
}

/// Returns consecutive entries of a round's record, with the Merkle nodes that prove them.
#[utoipa::path(
    get,
    path = paths::ENTRIES,
    params(RoundPath, EntryQuery, WaitQuery),
    responses((status = 200, body = EntryPage), (status = "default", body = ApiError))
)]
pub(super) async fn list_entries(
    State(api): ApiState,
    client: Client,
    QueryParameters(EntryQuery { first_block, block_count }): QueryParameters<EntryQuery>,
    ReportedRound(round): ReportedRound,
    responder: Responder,
) -> ApiResult<Response> {
    let blocks = first_block as usize..first_block.saturating_add(block_count) as usize;
    let quota = Arc::clone(&client.quota);
    api.run_read(&client, move |api| {
        let page = api.read_indexed(round, |record| record.prove_page(blocks.clone()))?.value;
        Ok(api.download_pacer.pace_value(&quota, &responder, &page))
    })
    .await
}

/// Returns a round's record without its entries.
#[utoipa::path(
    get,
    path = paths::RECORD_HEADER,
    params(RoundPath, WaitQuery, HeaderQuery),
    responses((status = 200, body = FinalHeader), (status = "default", body = ApiError))
)]
pub(super) async fn get_header(
    State(api): ApiState,
    client: Client,
    ReportedHeaderRound { round, .. }: ReportedHeaderRound,
    QueryParameters(query): QueryParameters<HeaderQuery>,
    responder: Responder,
) -> ApiResult<Response> {
    let header = api.run_read(&client, move |api| api.load_header(round)).await?;
    Ok(responder.build_response(&query.select_parts(header)))
}

/// Returns the proof that a round's record contains a transaction.
#[utoipa::path(
    get,
    path = paths::INCLUSION_PROOF,
    params(RoundPath, TransactionPath, WaitQuery),
    responses((status = 200, body = InclusionProof), (status = "default", body = ApiError))
)]
pub(super) async fn get_inclusion_proof(
    State(api): ApiState,
    client: Client,
    PathParameters(TransactionPath { id }): PathParameters<TransactionPath>,
    ReportedRound(round): ReportedRound,
    responder: Responder,
) -> ApiResult<Response> {
    let proof = api.run_read(&client, move |api| api.prove_inclusion(round, id)).await?;
    Ok(responder.build_response(&proof.ok_or_else(|| refuse_transaction(round, id))?))
}

/// Returns the entries on both sides of a transaction id, which prove that a record lacks it.
#[utoipa::path(
    get,
    path = paths::ADJACENT_ENTRIES,
    params(RoundPath, TransactionPath, WaitQuery),
    responses((status = 200, body = AdjacentEntries), (status = "default", body = ApiError))
)]
pub(super) async fn get_adjacent_entries(
    State(api): ApiState,
    client: Client,
    PathParameters(TransactionPath { id }): PathParameters<TransactionPath>,
    ReportedRound(round): ReportedRound,
    responder: Responder,
) -> ApiResult<Response> {
    api.run_read(&client, move |api| {
        let read = api.read_indexed(round, |record| {
            let (lower_count, next_index) = match record.find_id(id)? {
                Ok(index) => (index, index + 1),
                Err(index) => (index, index),
            };
            let previous = lower_count.checked_sub(1).map(|index| record.prove_entry(index));
            let previous = previous.transpose()?.flatten();
            Ok(AdjacentEntries { previous, next: record.prove_entry(next_index)? })
        });
        Ok(responder.build_response(&read?.value))
    })
    .await
}

/// Returns every bank's cumulative reward, with the record that commits to them.
#[utoipa::path(
    get,
    path = paths::BALANCES,
    responses((status = 200, body = BalancesResponse), (status = "default", body = ApiError))
)]
pub(super) async fn get_balances(
    State(api): ApiState,
    client: Client,
    responder: Responder,
) -> ApiResult<Response> {
    let view = api.view.get_ledger_view();
    check_recovered(view.reported_round)?;
    let Some((round @ 1.., balances)) = view.balances else {
        return Err(Failure::new(ErrorCode::NotFinal, "no balances are final here yet"));
    };
    api.run_read(&client, move |api| {
        let (final_header, balances) = (api.load_header(round)?, Arc::unwrap_or_clone(balances));
        Ok(responder.build_response(&BalancesResponse { final_header, balances }))
    })
    .await
}

/// A `ConfigurationTransition` whose configuration is not validated again on decoding.
#[derive(borsh::BorshSerialize, borsh::BorshDeserialize, serde::Serialize)]
struct StoredTransition {
    final_header: FinalHeader,
    configuration: Settings,
}

/// Lists the next few configurations, each with the record that scheduled it.
#[utoipa::path(
    get,
    path = paths::CONFIGURATIONS,
    params(ConfigurationQuery),
    responses(
        (status = 200, body = Vec<ConfigurationTransition>),
        (status = "default", body = ApiError)
    )
)]
pub(super) async fn list_transitions(
    State(api): ApiState,
    client: Client,
    QueryParameters(query): QueryParameters<ConfigurationQuery>,
    responder: Responder,
) -> ApiResult<Response> {
    let reported_round = api.get_reported_round()?;
    let activation_rounds = api.list_activation_rounds(query.after_round.unwrap_or(0))?;
    api.run_read(&client, move |api| {
        let (mut transitions, mut page_length) = (Vec::new(), 0);
        for activation_round in activation_rounds {
            let transition = api.store.read_transition::<StoredTransition>(activation_round);
            let transition = api.check_read(transition)?;
            if transition.final_header.header.round > reported_round
                || page_length >= CONFIGURATION_PAGE_LENGTH
            {
                break;
            }
            page_length += borsh::object_length(&transition).unwrap_or(CONFIGURATION_PAGE_LENGTH);
            transitions.push(transition);
        }
        Ok(responder.build_response(&transitions))
    })
    .await
}

/// Lists the next few applied changes and proposals that made a configuration, with their approvals.
#[utoipa::path(
    get,
    path = paths::CHANGES,
    params(ConfigurationQuery),
    responses(
        (status = 200, description = "The changes, oldest first", body = Vec<ChangeProof>),
        (status = "default", description = "A failure", body = ApiError)
    )
)]
pub(super) async fn list_changes(
    State(api): ApiState,
    client: Client,
    QueryParameters(query): QueryParameters<ConfigurationQuery>,
    responder: Responder,
) -> ApiResult<Response> {
    let reported_round = api.get_reported_round()?;
    let rounds = (api.list_activation_rounds(query.after_round.unwrap_or(0))?.into_iter())
        .map(|activation_round| activation_round - ACTIVATION_DELAY)
        .take_while(move |round| *round <= reported_round);
    api.run_read(&client, move |api| {
        let (mut changes, mut page_length) = (Vec::new(), 0);
        for round in rounds {
            let change = api.read_indexed(round, |record| record.prove_applied_change())?.value;
            // Release 0.4 cannot decode a header of rules version 4, and would lose the whole page.
            let has_membership =
                |proof: &ChangeProof| proof.final_header.header.membership.is_some();
            if changes.last().is_some_and(|last| !has_membership(last))
                && change.as_ref().is_some_and(has_membership)
            {
                break;
            }
            page_length += borsh::object_length(&change).unwrap_or(CONFIGURATION_PAGE_LENGTH);
            changes.extend(change);
            if page_length >= CONFIGURATION_PAGE_LENGTH {
                break;
            }
        }
        Ok(responder.build_response(&changes))
    })
    .await
}
