//! The page's assets, and who may request them and its data.

use axum::Router;
use axum::extract::Request;
use axum::http::uri::Authority;
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use zkpot_client::Session;

use super::api;

const JAVASCRIPT: &str = "text/javascript; charset=utf-8";
const ASSETS: [(&str, &str, &str); 17] = [
    ("/", "text/html; charset=utf-8", include_str!("assets/index.html")),
    ("/explorer.css", "text/css; charset=utf-8", include_str!("assets/explorer.css")),
    ("/banks.js", JAVASCRIPT, include_str!("assets/banks.js")),
    ("/chart.js", JAVASCRIPT, include_str!("assets/chart.js")),
    ("/dom.js", JAVASCRIPT, include_str!("assets/dom.js")),
    ("/explorer.js", JAVASCRIPT, include_str!("assets/explorer.js")),
    ("/format.js", JAVASCRIPT, include_str!("assets/format.js")),
    ("/governance.js", JAVASCRIPT, include_str!("assets/governance.js")),
    ("/header.js", JAVASCRIPT, include_str!("assets/header.js")),
    ("/health.js", JAVASCRIPT, include_str!("assets/health.js")),
    ("/history.js", JAVASCRIPT, include_str!("assets/history.js")),
    ("/leaderboard.js", JAVASCRIPT, include_str!("assets/leaderboard.js")),
    ("/lookup.js", JAVASCRIPT, include_str!("assets/lookup.js")),
    ("/panel.js", JAVASCRIPT, include_str!("assets/panel.js")),
    ("/request.js", JAVASCRIPT, include_str!("assets/request.js")),
    ("/rounds.js", JAVASCRIPT, include_str!("assets/rounds.js")),
    ("/timeline.js", JAVASCRIPT, include_str!("assets/timeline.js")),
];
const SECURITY_HEADERS: [(header::HeaderName, &str); 3] = [
    (header::CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:; frame-ancestors 'none'"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::CACHE_CONTROL, "no-store"),
];

/// Serves the page under the secret path `prefix`.
pub fn build_router(session: Session, prefix: &str) -> Router {
    let router = ASSETS.into_iter().fold(Router::new(), |router, (path, media_type, content)| {
        router.route(
            &format!("{prefix}{path}"),
            get(move || async move { ([(header::CONTENT_TYPE, media_type)], content) }),
        )
    });
    router
        .nest(&format!("{prefix}/api"), api::build_router(session))
        .fallback((StatusCode::NOT_FOUND, "Open the whole URL that `zkpot explorer` last printed."))
        .layer(middleware::from_fn(restrict_to_loopback_names))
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
