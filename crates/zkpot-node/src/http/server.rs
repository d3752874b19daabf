//! One client's connection after its handshake, and its limits.

use std::io::{PipeReader, PipeWriter};
use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
use futures::{FutureExt, TryFutureExt};
use http_body_util::BodyExt;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;
use zkpot_api::CONFIGURATION_HEADER;
use zkpot_transport::budget::Reservation;
use zkpot_transport::listener::bind_listeners;

use super::client::Client;
use super::parse_failure::{ParseFailureFilter, ResponseTracker};
use super::request::STEP_TIMEOUT;
use super::short_reads::ShortReads;
use super::stream::serve_frames;
use super::{Api, MEMORY_BUDGET};
use crate::intake::arrival::SocketTable;
use crate::intake::clock::Clock;
use crate::intake::quota::IDLE_TIMEOUT;
use crate::{ByteStream, ClientProtocol};

/// The limit on a request's header, and on what a connection buffers in each direction.
pub(super) const BUFFER_LENGTH: usize = 16 << 10;

/// Each has a listen queue of `net.core.somaxconn` connections. During a pause, a bank leaves reads,
/// their repetitions and spares there beside the connection with its notice.
const LISTENER_COUNT: usize = if cfg!(target_os = "linux") { 8 } else { 1 };

/// Non-blocking listeners on one port, with the pipe whose closing stops their threads.
pub(crate) struct ApiListener {
    pub socket_table: Arc<SocketTable>,
    pub sampler_poll: mio::Poll,
    pub stop_reader: PipeReader,
    pub stop_writer: PipeWriter,
}

impl ApiListener {
    /// Listens on `address`.
    pub fn bind(address: SocketAddr, clock: Clock) -> std::io::Result<Self> {
        let listeners = bind_listeners(address, LISTENER_COUNT)?;
        listeners.iter().try_for_each(Self::set_socket_options)?;
        let (stop_reader, stop_writer) = std::io::pipe()?;
        let (socket_table, sampler_poll) = SocketTable::with_listeners(listeners, clock)?;
        Ok(Self { socket_table: Arc::new(socket_table), sampler_poll, stop_reader, stop_writer })
    }

    /// The accepted sockets inherit these options.
    fn set_socket_options(listener: &std::net::TcpListener) -> std::io::Result<()> {
        let options = socket2::SockRef::from(listener);
        options.set_tcp_nodelay(true)?;
        // Otherwise the kernel buffers up to 4 MiB, without a timeout, for a client that never reads.
        #[cfg(target_os = "linux")]
        {
            options.set_tcp_notsent_lowat(2 * BUFFER_LENGTH as u32)?;
            options.set_tcp_user_timeout(Some(IDLE_TIMEOUT))?;
        }
        // Acknowledgements then travel with the responses, instead of in packets of their own.
        #[cfg(target_os = "linux")]
        options.set_tcp_quickack(false)?;
        Ok(())
    }
}

/// Serves `protocol` on `stream`, and then closes it.
pub(super) async fn serve_connection(
    (mut stream, protocol): (Box<dyn ByteStream>, ClientProtocol),
    router: Router,
    client: Client,
    mut reservation: Reservation,
    api: &Arc<Api>,
) -> std::io::Result<()> {
    if let Some((decorator, key)) = api.client_stream_decorator.as_ref().zip(client.public_key) {
        stream = decorator.decorate_client_stream(key, protocol, stream);
    }
    if client.quota.member_key.is_some() || matches!(protocol, ClientProtocol::Frames) {
        client.socket.share_notices(&client.quota.detached_notices, client.get_notice_rules(api));
    }
    let result = match protocol {
        ClientProtocol::Http => {
            serve_requests(&mut stream, router, client, &mut reservation, api).await
        }
        ClientProtocol::Frames => serve_frames(&mut *stream, &client, &mut reservation, api).await,
    };
    // A client that has closed needs no TLS alert, which would cost a packet and a reset.
    if matches!(stream.read(&mut [0]).now_or_never(), Some(Ok(0) | Err(_))) {
        return result;
    }
    // Closing a socket with unread input resets it, which can destroy the last response. So after a
    // refusal the rest of the request is discarded.
    let linger = async {
        stream.shutdown().await?;
        tokio::io::copy(&mut stream.take(MEMORY_BUDGET as u64), &mut tokio::io::sink()).await
    };
    timeout(STEP_TIMEOUT, linger).await?.and(result)
}

async fn serve_requests(
    stream: &mut Box<dyn ByteStream>,
    router: Router,
    client: Client,
    reservation: &mut Reservation,
    api: &Api,
) -> std::io::Result<()> {
    let (router, reservation) = (TowerToHyperService::new(router), &Mutex::new(reservation));
    let tracker = &Arc::new(ResponseTracker::default());
    let service = service_fn(move |mut request: hyper::Request<_>| {
        let guard = tracker.begin_response();
        client.charge_request(api);
        client.record_notice(&request, api);
        // Idle connections and long polls are evicted before those that wait for a receipt.
        reservation.lock().renew();
        reservation.lock().set_pending(request.method() == hyper::Method::POST);
        request.extensions_mut().insert(client.clone());
        router.call(request).map_ok(move |mut response| {
            reservation.lock().set_pending(false);
            let hash = api.view.get_newest_configuration_hash();
            let value = hash.to_string().try_into().expect("hexadecimal digits are a valid value");
            response.headers_mut().insert(CONFIGURATION_HEADER, value);
            // Unlike `map_frame`, this keeps the body's length.
            response.map(|body| {
                body.map_err(move |error| {
                    let _ = &guard;
                    error
                })
            })
        })
    });
    let filter = ParseFailureFilter { stream: ShortReads(&mut *stream), tracker };
    let result = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        // Otherwise hyper discards a complete request as soon as its client closes.
        .half_close(true)
        .max_buf_size(BUFFER_LENGTH)
        .max_header_size(BUFFER_LENGTH)
        // hyper then holds a response's bytes, and so its reservation, until they are written.
        .writev(true)
        .serve_connection(TokioIo::new(filter), service)
        .without_shutdown()
        .await
        .map(drop);
    if let Err(error) = &result {
        timeout(STEP_TIMEOUT, tracker.write_failure(stream, error)).await??;
    }
    result.map_err(std::io::Error::other)
}
