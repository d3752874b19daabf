//! The `/metrics` endpoint of an agent or a curator.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use zkpot_api::OPENMETRICS_MEDIA_TYPE;

/// A further connection closes the oldest one, so that clients cannot use up the file descriptors.
const MAX_CONNECTION_COUNT: usize = 32;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Stops listening when it is dropped.
#[must_use]
pub struct MetricsServer(JoinHandle<()>);

impl Drop for MetricsServer {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Serves `registry` on `address`. Each request first calls `update_gauges`.
pub async fn start_metrics_server(
    address: SocketAddr,
    registry: Registry,
    update_gauges: impl Fn() + Clone + Send + Sync + 'static,
) -> anyhow::Result<MetricsServer> {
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
    Ok(MetricsServer(tokio::spawn(serve_connections(listener, router))))
}

async fn serve_connections(listener: TcpListener, router: Router) {
    let mut tasks = VecDeque::<JoinHandle<_>>::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        tasks.retain(|task| !task.is_finished());
        if tasks.len() == MAX_CONNECTION_COUNT
            && let Some(oldest) = tasks.pop_front()
        {
            oldest.abort();
            let _ = oldest.await;
        }
        let service = TowerToHyperService::new(router.clone());
        tasks.push_back(tokio::spawn(
            http1::Builder::new().serve_connection(TokioIo::new(stream), service),
        ));
    }
}
