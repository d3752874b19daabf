//! The page's data.

use std::sync::Arc;

use anyhow::{Context, bail};
use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use zkpot_bank::{Explanation, explain_transaction};
use zkpot_bank::{ReceiptReport, fetch_record_if_final, verify_receipt};
use zkpot_client::{LedgerReader, ReadError, Session, StoredReceipt, get_time_ms};
use zkpot_files::FileFormat;
use zkpot_ledger::{
    Bank, BankId, ChainError, ChainId, Digest, FinalRecord, Header, Outcome, Round, Timing,
};

use super::availability::{AvailabilityReport, fetch_availability};
use super::error::LookupError;
use super::history::{BankHistory, HistoryCache};
use super::id_prefix::IdPrefix;
use super::members::{BankNames, EditSummary, Governance, ServedMembers, describe_bank};
use super::membership::Member;
use super::timeline::Timeline;
use crate::edit_report::EditDescription;
use crate::health;
use crate::record_report::RecordReport;

struct Explorer {
    member: Member,
    history: HistoryCache,
    served_members: ServedMembers,
}

type SharedExplorer = State<Arc<Explorer>>;

pub fn build_router(session: Session) -> Router {
    Router::new()
        .route("/consortium", get(describe_consortium))
        .route("/status", get(query_status))
        .route("/validators", get(query_availability))
        .route("/final-round", get(fetch_final_round))
        .route("/rounds/{round}", get(fetch_round))
        .route("/rounds/{round}/entries", get(explain_entry))
        .route("/rounds/{round}/timeline", get(fetch_timeline))
        .route("/banks", get(list_bank_names))
        .route("/banks/{bank_id}", get(fetch_history))
        .route("/governance", get(fetch_governance))
        .route("/receipts", post(explain_receipt))
        .with_state(Arc::new(Explorer {
            member: Member::new(session),
            history: HistoryCache::default(),
            served_members: ServedMembers::default(),
        }))
}

#[derive(Serialize)]
struct Consortium {
    chain_id: ChainId,
    timing: Timing,
    time_ms: u64,
    /// The page fetches the banks' names only when this changes.
    members_hash: Digest,
    /// The banks that have not left.
    member_bank_count: usize,
    own_bank_id: Option<BankId>,
    /// Set if the own bank has left.
    last_readable_round: Option<Round>,
}

/// Asks no validator, so the page also uses it as a heartbeat.
async fn describe_consortium(State(explorer): SharedExplorer) -> Json<Consortium> {
    let chain = explorer.member.get_session().get_reader().get_chain();
    let (configuration, membership) = (chain.get_newest(), explorer.member.get_membership());
    Json(Consortium {
        chain_id: configuration.chain_id,
        timing: configuration.timing,
        time_ms: get_time_ms(),
        members_hash: configuration.compute_content_hash(),
        member_bank_count: configuration.get_member_count(),
        own_bank_id: membership.bank_id,
        last_readable_round: membership.last_round,
    })
}

#[derive(Deserialize)]
struct NameQuery {
    /// The `members_hash` of the names that the page has.
    known_hash: Option<Digest>,
}

async fn list_bank_names(
    State(explorer): SharedExplorer,
    Query(NameQuery { known_hash }): Query<NameQuery>,
) -> Json<BankNames> {
    let chain = explorer.member.get_session().get_reader().get_chain();
    Json(explorer.served_members.list_names(chain.get_newest(), known_hash))
}

async fn fetch_governance(
    State(explorer): SharedExplorer,
) -> Result<Json<Governance>, LookupError> {
    Ok(Json(Governance::fetch(&explorer.member).await?))
}

async fn query_availability(State(explorer): SharedExplorer) -> Json<AvailabilityReport> {
    Json(fetch_availability(explorer.member.get_session().get_reader()).await)
}

/// Unlike `query_status`, this does not wait for every validator.
async fn fetch_final_round(State(explorer): SharedExplorer) -> Result<Json<Round>, LookupError> {
    let final_round = explorer.member.get_session().get_reader().fetch_final_round().await?.value;
    explorer.member.follow_members().await;
    Ok(Json(final_round))
}

#[derive(Serialize)]
struct Status {
    #[serde(flatten)]
    health: health::Report,
    /// Whether too few validators answered to confirm the latest record.
    is_provisional: bool,
}

async fn query_status(State(explorer): SharedExplorer) -> Json<Status> {
    let health = explorer.member.collect_health().await;
    let is_provisional = explorer.member.get_session().get_reader().is_newest_record_provisional();
    Json(Status { health, is_provisional })
}

async fn fetch_final_record(reader: &LedgerReader, round: Round) -> anyhow::Result<FinalRecord> {
    match fetch_record_if_final(reader, round).await {
        Err(ReadError::Chain(error @ ChainError::BeforeCheckpoint { .. })) => {
            bail!("{error}; set `genesis` to the genesis file")
        }
        result => result?.with_context(|| format!("round {round} is not final yet")),
    }
}

#[derive(Serialize)]
struct RoundReport {
    #[serde(flatten)]
    record: RecordReport,
    /// The best rank whose score does not beat a constant classifier.
    first_ineligible_rank: Option<u32>,
    edit_summaries: Vec<EditSummary>,
}

async fn fetch_round(
    State(explorer): SharedExplorer,
    Path(round): Path<Round>,
) -> Result<Json<RoundReport>, LookupError> {
    let session = explorer.member.get_session();
    let reader = session.get_reader();
    explorer.member.check_access(round)?;
    let final_record = fetch_final_record(reader, round).await?;
    let metric = final_record.record.header.metric;
    let ineligible_ranks = final_record.record.entries.iter().filter_map(|entry| {
        let Outcome::Scored { rank, .. } = entry.outcome else { return None };
        let score = entry.header.get_submission()?.score;
        rank.filter(|_| !metric.beats_constant_classifier(&score))
    });
    let first_ineligible_rank = ineligible_ranks.min();
    let record = RecordReport::new(&*reader.fetch_configuration(round).await?, final_record);
    let summarize_row = |EditDescription { title, edits, approval_text }| {
        EditSummary::new(approval_text.into_iter().fold(title, |a, b| format!("{a}. {b}")), edits)
    };
    let edit_summaries = record.edits.describe_rows().map(summarize_row).collect();
    Ok(Json(RoundReport { record, first_ineligible_rank, edit_summaries }))
}

async fn fetch_timeline(
    State(explorer): SharedExplorer,
    Path(round): Path<Round>,
) -> Result<Json<Timeline>, LookupError> {
    explorer.member.check_access(round)?;
    Ok(Json(Timeline::fetch(explorer.member.get_session().get_reader(), round).await?))
}

#[derive(Serialize)]
struct BankReport {
    #[serde(flatten)]
    history: BankHistory,
    bank: Option<Bank>,
}

async fn fetch_history(
    State(explorer): SharedExplorer,
    Path(bank_id): Path<BankId>,
) -> Result<Json<BankReport>, LookupError> {
    let session = explorer.member.get_session();
    let last_round = explorer.member.get_membership().last_round;
    let history = explorer.history.fetch_history(session.get_reader(), bank_id, last_round).await?;
    explorer.member.follow_members().await;
    let bank = describe_bank(session.get_reader().get_chain().get_newest(), bank_id);
    Ok(Json(BankReport { history, bank }))
}

#[derive(Deserialize)]
struct EntryQuery {
    id: String,
}

/// The report of a transaction, with its sender's name if that is a bank.
#[derive(Serialize)]
struct Lookup<T> {
    #[serde(flatten)]
    report: T,
    #[serde(skip_serializing_if = "Option::is_none")]
    bank: Option<String>,
}

impl<T> Lookup<T> {
    async fn new(reader: &LedgerReader, header: &Header, report: T) -> Self {
        let mut configuration = reader.get_configuration(header.round);
        if reader.is_known_final(header.round) {
            // The sender's key may have been replaced since then.
            configuration = reader.fetch_configuration(header.round).await.unwrap_or(configuration);
        }
        let bank_id = configuration.find_bank_id(&header.sender);
        Self { report, bank: bank_id.map(|id| configuration.banks[id as usize].name.clone()) }
    }
}

async fn explain_entry(
    State(explorer): SharedExplorer,
    Path(round): Path<Round>,
    Query(EntryQuery { id }): Query<EntryQuery>,
) -> Result<Json<Lookup<Explanation>>, LookupError> {
    let prefix: IdPrefix = id.parse()?;
    explorer.member.check_access(round)?;
    let session = explorer.member.get_session();
    let entries = fetch_final_record(session.get_reader(), round).await?.record.entries;
    let index = (prefix.find_index(entries.iter().map(|entry| entry.header.compute_id()))?)
        .with_context(|| format!("the record of round {round} does not contain {prefix}"))?;
    let header = &entries[index].header;
    let explanation = explain_transaction(&session, header).await?;
    Ok(Json(Lookup::new(session.get_reader(), header, explanation).await))
}

async fn explain_receipt(
    State(explorer): SharedExplorer,
    file: Bytes,
) -> Result<Json<Lookup<ReceiptReport>>, LookupError> {
    let StoredReceipt(proof) = StoredReceipt::decode_file(&file).context("cannot read the file")?;
    let session = explorer.member.get_session();
    let report = ReceiptReport::explain_receipt(&session, &proof).await?;
    let reader = session.get_reader();
    Ok(Json(Lookup::new(reader, verify_receipt(reader, &proof)?, report).await))
}
