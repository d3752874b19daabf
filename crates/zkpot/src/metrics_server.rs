//! The `/metrics` endpoint of an agent or a curator.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Context;
use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use zkpot_api::OPENMETRICS_MEDIA_TYPE;

/// Serves `registry` on `address` until the runtime ends. Each request first calls `update_gauges`.
pub async fn start_metrics_server(
    address: SocketAddr,
    registry: Registry,
    update_gauges: impl Fn() + Clone + Send + Sync + 'static,
) -> anyhow::Result<()> {
    let listener = TcpListener::bind(address).await;
    let listener =
        listener.with_context(|| format!("cannot listen on --metrics-address {address}"))?;
    let registry = Arc::new(registry);
    let get_metrics = async move || {
        update_gauges();
        let mut text = String::new();
        encode(&mut text, &registry).expect("writing to a String cannot fail");
        ([(CONTENT_TYPE, OPENMETRICS_MEDIA_TYPE)], text)
    };
    let router = Router::new().route("/metrics", get(get_metrics));
    tokio::spawn(axum::serve(listener, router).into_future());
    Ok(())
}
