//! The page's assets and data.

use std::sync::Arc;

use anyhow::Context;
use axum::body::Bytes;
use axum::extract::{Path, Request, State};
use axum::http::uri::Authority;
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::Serialize;
use zkpot_bank::{Explanation, explain_transaction};
use zkpot_client::{Session, StoredReceipt, get_time_ms, verify_admission};
use zkpot_files::FileFormat;
use zkpot_ledger::{BankId, ChainId, Round, Signer, Timing, TransactionId};

use super::history::{BankHistory, HistoryCache};
use crate::health;
use crate::record_report::RecordReport;

const ASSETS: [(&str, &str, &str); 4] = [
    ("/", "text/html; charset=utf-8", include_str!("assets/index.html")),
    ("/explorer.css", "text/css; charset=utf-8", include_str!("assets/explorer.css")),
    ("/explorer.js", "text/javascript; charset=utf-8", include_str!("assets/explorer.js")),
    ("/chart.js", "text/javascript; charset=utf-8", include_str!("assets/chart.js")),
];
const SECURITY_HEADERS: [(header::HeaderName, &str); 3] = [
    (header::CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:; frame-ancestors 'none'"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::CACHE_CONTROL, "no-store"),
];

struct Explorer {
    session: Session,
    history: HistoryCache,
}

type SharedExplorer = State<Arc<Explorer>>;

/// Serves the page under the secret path `prefix`.
pub fn build_router(session: Session, prefix: &str) -> Router {
    let router = ASSETS.into_iter().fold(Router::new(), |router, (path, media_type, content)| {
        router.route(
            &format!("{prefix}{path}"),
            get(move || async move { ([(header::CONTENT_TYPE, media_type)], content) }),
        )
    });
    let api = Router::new()
        .route("/consortium", get(describe_consortium))
        .route("/status", get(query_status))
        .route("/rounds/{round}", get(fetch_round))
        .route("/banks/{bank_id}", get(fetch_history))
        .route("/rounds/{round}/entries/{id}", get(explain_entry))
        .route("/receipts", post(explain_receipt));
    router
        .nest(&format!("{prefix}/api"), api)
        .fallback((StatusCode::NOT_FOUND, "open the whole URL that `zkpot explorer` printed"))
        .layer(middleware::from_fn(restrict_to_loopback_names))
        .with_state(Arc::new(Explorer { session, history: HistoryCache::default() }))
}

/// Refuses other host names, so that a website cannot read the scores by rebinding its own name to
/// the loopback address.
async fn restrict_to_loopback_names(request: Request, next: Next) -> Response {
    let host = request.headers().get(header::HOST);
    let authority = host.and_then(|host| Authority::try_from(host.as_bytes()).ok());
    if !authority.is_some_and(|authority| matches!(authority.host(), "127.0.0.1" | "localhost")) {
        return (StatusCode::FORBIDDEN, "the host must be 127.0.0.1 or localhost").into_response();
    }
    (SECURITY_HEADERS, next.run(request).await).into_response()
}

/// A failed look-up. The page shows its text.
struct LookupError(anyhow::Error);

impl<E: Into<anyhow::Error>> From<E> for LookupError {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for LookupError {
    fn into_response(self) -> Response {
        (StatusCode::UNPROCESSABLE_ENTITY, format!("{:#}", self.0)).into_response()
    }
}

#[derive(Serialize)]
struct Consortium {
    chain_id: ChainId,
    timing: Timing,
    time_ms: u64,
    /// Indexed by bank id.
    bank_names: Vec<String>,
    own_bank_id: Option<BankId>,
}

async fn describe_consortium(State(explorer): SharedExplorer) -> Json<Consortium> {
    let (session, chain) = (&explorer.session, explorer.session.get_client().get_chain());
    let (configuration, key) = (chain.get_newest(), session.get_key().ok());
    Json(Consortium {
        chain_id: configuration.chain_id,
        timing: configuration.timing,
        time_ms: get_time_ms(),
        bank_names: configuration.banks.iter().map(|bank| bank.name.clone()).collect(),
        own_bank_id: key.and_then(|key| configuration.find_bank_id(&key.get_public_key())),
    })
}

async fn query_status(State(explorer): SharedExplorer) -> Json<health::Report> {
    Json(health::collect_report(explorer.session.get_client()).await)
}

async fn fetch_round(
    State(explorer): SharedExplorer,
    Path(round): Path<Round>,
) -> Result<Json<RecordReport>, LookupError> {
    let client = explorer.session.get_client();
    let final_record = client.fetch_record(round).await?.into_inner();
    Ok(Json(RecordReport::new(&client.get_configuration(round), final_record)))
}

async fn fetch_history(
    State(explorer): SharedExplorer,
    Path(bank_id): Path<BankId>,
) -> Result<Json<BankHistory>, LookupError> {
    Ok(Json(explorer.history.fetch_history(explorer.session.get_client(), bank_id).await?))
}

async fn explain_entry(
    State(explorer): SharedExplorer,
    Path((round, id)): Path<(Round, TransactionId)>,
) -> Result<Json<Explanation>, LookupError> {
    let record = explorer.session.get_client().fetch_record(round).await?.into_inner().record;
    let index = record.find_entry_index(id);
    let index =
        index.with_context(|| format!("the record of round {round} does not contain {id}"))?;
    Ok(Json(explain_transaction(&explorer.session, &record.entries[index].header).await?))
}

async fn explain_receipt(
    State(explorer): SharedExplorer,
    file: Bytes,
) -> Result<Json<Explanation>, LookupError> {
    let StoredReceipt(proof) = StoredReceipt::decode_file(&file)?;
    let chain = explorer.session.get_client().get_chain();
    let header = verify_admission(&chain, &proof).context("the receipt is invalid")?;
    Ok(Json(explain_transaction(&explorer.session, header).await?))
}
