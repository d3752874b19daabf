//! HTTP/1.1 connections, with or without TLS, and their limits.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use futures::TryFutureExt;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::sync::CancellationToken;
use zkpot_api::CONFIGURATION_HEADER;
use zkpot_ledger::PublicKey;
use zkpot_tls::ClientPolicy;

use super::Api;
use super::quota::Quota;
use crate::lease::{Holder, Lease};
use crate::listener::accept_connection;
use crate::{ApiAccess, ByteStream};

/// A connection can hold about 45 KB, so the limit grows with the number of banks that need one.
pub(super) const MIN_CONNECTION_LIMIT: usize = 1_024;
const CONNECTIONS_PER_BANK: usize = 3;
const MAX_CONNECTION_LIMIT: usize = 16_384;
/// The file descriptors of peers, their handshakes, storage and benchmark downloads.
const RESERVED_FILE_DESCRIPTOR_COUNT: usize = 4_096;
const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a connection may be idle or take to send a request's header.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// The limit on a request's header, and on what a connection buffers in each direction.
const BUFFER_LENGTH: usize = 16 << 10;
/// Closing a socket with unread input resets it, which can destroy the last response. So after a
/// refusal the rest of the request is discarded, up to this time and length.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_LINGER_LENGTH: u64 = 64 << 20;
#[cfg(target_os = "linux")]
const CLOSED_FLAG: PollFlags = PollFlags::RDHUP;
#[cfg(not(target_os = "linux"))]
const CLOSED_FLAG: PollFlags = PollFlags::HUP;

/// The other end of a connection.
#[derive(Clone, Debug)]
pub(super) struct Client {
    /// The key that it proved to hold in the TLS handshake.
    pub public_key: Option<PublicKey>,
    pub holder: Holder,
    pub quota: Arc<Quota>,
    /// Cancelled by the first request past the quota. The connection then moves to the background
    /// runtime until it closes.
    pub demoted: CancellationToken,
}

pub(super) async fn accept_clients(api: &Arc<Api>, router: Router, listener: TcpListener) {
    let acceptor = (api.access != ApiAccess::Plaintext).then(|| {
        let tls_config = zkpot_tls::create_server_config(&api.identity, ClientPolicy::Optional);
        TlsAcceptor::from(Arc::new(tls_config))
    });
    loop {
        let (stream, address) = accept_connection(&listener).await;
        let holder = Holder::new(address.ip());
        api.connections.set_capacity(compute_connection_limit(api));
        let lease = api.connections.acquire_lease(&holder, 1);
        let demoted = CancellationToken::new();
        let client =
            Client { public_key: None, holder, quota: Arc::default(), demoted: demoted.clone() };
        let (evicted, background_runtime) =
            (client.holder.evicted.clone(), api.background_runtime.clone());
        let (api, acceptor, router) = (Arc::clone(api), acceptor.clone(), router.clone());
        let mut task = Box::pin(async move {
            let connection = serve_connection(&api, stream, acceptor, router, client, lease);
            match evicted.run_until_cancelled(connection).await {
                Some(Ok(())) => {}
                Some(Err(error)) => {
                    tracing::debug!(%address, %error, "a client's connection failed")
                }
                None => tracing::debug!(%address, "evicted a client"),
            }
        });
        tokio::spawn(async move {
            if demoted.run_until_cancelled(&mut task).await.is_none() {
                background_runtime.spawn(task);
            }
        });
    }
}

fn compute_connection_limit(api: &Api) -> usize {
    let bank_count = api.view.ledger.borrow().ledger.get_newest_configuration().get_member_count();
    let descriptor_limit = api.file_descriptor_limit;
    let available_count =
        descriptor_limit.saturating_sub(RESERVED_FILE_DESCRIPTOR_COUNT).max(descriptor_limit / 4);
    let needed_count = MIN_CONNECTION_LIMIT + CONNECTIONS_PER_BANK * bank_count;
    needed_count.min(MAX_CONNECTION_LIMIT).min(available_count)
}

async fn serve_connection(
    api: &Api,
    stream: TcpStream,
    acceptor: Option<TlsAcceptor>,
    router: Router,
    mut client: Client,
    lease: Lease,
) -> std::io::Result<()> {
    stream.set_nodelay(true)?;
    let (stream, public_key): (Box<dyn ByteStream>, _) = match acceptor {
        None => (Box::new(stream), None),
        Some(acceptor) => {
            let handshake = Box::pin(accept_unless_closed(acceptor, stream));
            let mut stream = timeout(TLS_HANDSHAKE_TIMEOUT, handshake).await??;
            stream.get_mut().1.set_buffer_limit(Some(BUFFER_LENGTH));
            let public_key = zkpot_tls::get_peer_key(stream.get_ref().1).map(PublicKey);
            (Box::new(stream), public_key)
        }
    };
    client.public_key = public_key;
    if let Some(key) = public_key.filter(|key| api.view.get_ledger_view().is_participant(key)) {
        client.quota = api.member_quotas.get_quota(key);
    }
    serve_requests(stream, router, client, &Mutex::new(lease), api).await
}

/// After a pause, the listen queue holds thousands of connections whose clients have given up. A
/// handshake with each would delay the clients behind them by seconds.
async fn accept_unless_closed(
    acceptor: TlsAcceptor,
    stream: TcpStream,
) -> std::io::Result<TlsStream<TcpStream>> {
    // Tokio's cached readiness does not yet include the close, so this asks the kernel.
    let mut descriptors = [PollFd::new(&stream, CLOSED_FLAG)];
    if poll(&mut descriptors, Some(&Timespec::default())).is_ok_and(|ready_count| ready_count > 0) {
        return Err(std::io::ErrorKind::ConnectionAborted.into());
    }
    acceptor.accept(stream).await
}

async fn serve_requests(
    mut stream: Box<dyn ByteStream>,
    router: Router,
    client: Client,
    lease: &Mutex<Lease>,
    api: &Api,
) -> std::io::Result<()> {
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: hyper::Request<_>| {
        if !client.quota.charge_request() {
            api.metrics.requests_past_quota.inc();
            client.demoted.cancel();
        }
        // Idle connections are evicted before those that wait for a receipt.
        lease.lock().renew();
        request.extensions_mut().insert(client.clone());
        router.call(request).map_ok(|mut response| {
            let hash = api.view.ledger.borrow().ledger.get_newest_configuration().get_hash();
            let value = hash.to_string().try_into().expect("hexadecimal digits are a valid value");
            response.headers_mut().insert(CONFIGURATION_HEADER, value);
            response
        })
    });
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        // Otherwise hyper discards a complete request as soon as its client closes.
        .half_close(true)
        .max_buf_size(BUFFER_LENGTH)
        .max_header_size(BUFFER_LENGTH)
        // hyper then holds a response's bytes, and so its lease, until they are written.
        .writev(true)
        .serve_connection(TokioIo::new(&mut stream), service)
        .await
        .map_err(std::io::Error::other)?;
    let linger = async {
        stream.shutdown().await?;
        tokio::io::copy(&mut stream.take(MAX_LINGER_LENGTH), &mut tokio::io::sink()).await
    };
    timeout(LINGER_TIMEOUT, linger).await?.map(drop)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::{ErrorKind, Write};

    use zkpot_tls::Identity;

    use super::*;

    #[tokio::test]
    async fn starts_no_handshake_with_a_client_that_has_closed() {
        let config =
            zkpot_tls::create_server_config(&Identity::from_seed(&[1; 32]), ClientPolicy::Optional);
        let acceptor = TlsAcceptor::from(Arc::new(config));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        // A handshake reads the bytes, and finds that they are not TLS.
        for (is_closed, expected) in
            [(false, ErrorKind::InvalidData), (true, ErrorKind::ConnectionAborted)]
        {
            let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            client.write_all(b"not a handshake").unwrap();
            let _open_client = (!is_closed).then_some(client);
            let (stream, _) = listener.accept().await.unwrap();
            let error = accept_unless_closed(acceptor.clone(), stream).await.unwrap_err();
            assert_eq!(error.kind(), expected);
        }
    }
}
