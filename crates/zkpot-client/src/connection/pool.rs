//! Opens and reuses the connections to one validator.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::{fmt, io};

use bytes::Bytes;
use futures::future::select_ok;
use hyper::header::{ACCEPT, CONTENT_TYPE, HOST};
use hyper::{Method, Request};
use rustix::io::Errno;
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsConnector;
use url::{Position, Url};
use zkpot_api::{
    BORSH_MEDIA_TYPE, NEWEST_STREAM_PROTOCOL, NOTICE_ALPN_PREFIX, SPARE_ALPN_ENTRY, STREAM_PROTOCOL,
};
use zkpot_ledger::{Notice, Validator};
use zkpot_submission::REQUEST_TIMEOUT;
use zkpot_tls::{Identity, create_client_config, derive_server_name, rustls};

use super::corked::CorkedStream;
use super::delivery::DeliveryProbe;
use super::{
    ByteStream, Connection, Connector, MAX_REUSABLE_SILENCE, Path, Uplink, describe_root_cause,
};
use crate::RequestError;
use crate::slack::timeout_with_slack;

const STREAM_PROTOCOLS: [&[u8]; 2] = [NEWEST_STREAM_PROTOCOL, STREAM_PROTOCOL];
const MAX_IDLE_CONNECTIONS: usize = 64;
/// The most IP addresses of one host that get a handshake at once.
const MAX_ADDRESS_COUNT: usize = 8;

pub(super) type TlsStream = tokio_rustls::client::TlsStream<CorkedStream<Box<dyn ByteStream>>>;

/// A new connection, by the protocol that the validator has selected.
pub(super) enum Socket {
    Http(Box<dyn ByteStream>),
    Stream(Box<TlsStream>),
}

/// What the ClientHello says, if the connection has one.
#[derive(Default)]
pub(super) struct Hello {
    pub offers_stream: bool,
    pub notices: Vec<Notice>,
    pub is_spare: bool,
}

pub(crate) struct ConnectionPool {
    validator: Validator,
    pub path: Path,
    url: Result<Url, url::ParseError>,
    tls_connector: TlsConnector,
    connector: Arc<dyn Connector>,
    idle_connections: Mutex<Vec<Connection>>,
    /// Whether a TLS handshake has failed or stalled, as one does at a stale address that accepts TCP.
    has_failed_handshake: AtomicBool,
}

impl ConnectionPool {
    pub(crate) fn new(
        validator: Validator,
        identity: Option<&Identity>,
        connector: Arc<dyn Connector>,
        uplink: Arc<Uplink>,
    ) -> Self {
        Self {
            path: Path::new(uplink),
            url: Url::parse(&validator.api_url),
            tls_connector: Arc::new(create_client_config(identity, validator.public_key.0)).into(),
            validator,
            connector,
            idle_connections: Mutex::default(),
            has_failed_handshake: AtomicBool::new(false),
        }
    }

    pub(crate) fn get_validator(&self) -> &Validator {
        &self.validator
    }

    pub(super) fn has_proxy(&self) -> bool {
        self.connector.describe_proxy(&self.validator).is_some()
    }

    pub(crate) fn is_encrypted(&self) -> bool {
        self.url.as_ref().is_ok_and(|url| url.scheme() == "https")
    }

    /// Returns a request for `path`, which may have a query, below the validator's `api_url`.
    pub(crate) fn build_request(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<Request<Bytes>, RequestError> {
        let url = self.get_url()?;
        let mut builder = Request::builder()
            .method(method)
            .uri([url.path().trim_end_matches('/'), path].concat())
            .header(HOST, &url[Position::BeforeHost..Position::AfterPort])
            .header(ACCEPT, BORSH_MEDIA_TYPE);
        if !body.is_empty() {
            builder = builder.header(CONTENT_TYPE, BORSH_MEDIA_TYPE);
        }
        builder.body(body).map_err(|error| RequestError::NotSent(error.to_string()))
    }

    /// Returns the most recently used connection that is still open.
    pub(crate) fn take_idle_connection(&self) -> Option<Connection> {
        loop {
            let mut connection = self.lock_idle_connections().pop()?;
            if connection.is_reusable() {
                return Some(connection);
            }
        }
    }

    pub(crate) fn release_connection(&self, connection: Connection) {
        let mut idle_connections = self.lock_idle_connections();
        if idle_connections.len() < MAX_IDLE_CONNECTIONS {
            idle_connections.push(connection);
        }
    }

    pub(crate) fn close_idle_connections(&self) {
        self.lock_idle_connections().clear();
    }

    pub(crate) async fn open_connection(&self) -> Result<Connection, RequestError> {
        match self.limit_connect_time(self.open_socket(Hello::default())).await? {
            Socket::Http(socket) => Connection::new(socket).await,
            Socket::Stream(_) => unreachable!("rustls rejects a protocol that was not offered"),
        }
    }

    /// The name look-up, in which each unresponsive name server takes 5 s, gets as long as a request.
    pub(super) async fn limit_connect_time<T>(
        &self,
        connect: impl Future<Output = Result<T, RequestError>>,
    ) -> Result<T, RequestError> {
        let duration = 2 * REQUEST_TIMEOUT;
        let report_timeout =
            || RequestError::NotSent(self.append_proxy(format!("timeout of {duration:?}")));
        timeout_with_slack(duration, connect).await.ok_or_else(report_timeout)?
    }

    /// Connects without a timeout.
    pub(super) async fn open_socket(
        &self,
        Hello { offers_stream, notices, is_spare }: Hello,
    ) -> Result<Socket, RequestError> {
        let url = self.get_url()?;
        let connect = async {
            let (host, port) = (url.host_str().unwrap_or_default(), url.port_or_known_default());
            let address = format!("{host}:{}", port.unwrap_or_default());
            if !self.is_encrypted() {
                return self.connector.connect(&self.validator, &address).await.map(Socket::Http);
            }
            let protocols = (STREAM_PROTOCOLS
                .iter()
                .filter(|_| offers_stream)
                .map(|name| name.to_vec()))
            .chain([b"http/1.1".to_vec()])
            .chain(is_spare.then(|| SPARE_ALPN_ENTRY.to_vec()))
            .chain(
                notices.iter().map(|notice| format!("{NOTICE_ALPN_PREFIX}{notice}").into_bytes()),
            );
            self.connect_tls(url, &address, &Vec::from_iter(protocols)).await
        };
        // The TLS state would otherwise enlarge the future of every request.
        Box::pin(connect).await.map_err(|error| {
            let cause = self.append_proxy(describe_root_cause(&error));
            match error.get_ref().and_then(|inner| inner.downcast_ref()) {
                Some(rustls::Error::InvalidCertificate(_)) => RequestError::WrongKey(cause),
                _ if Errno::from_io_error(&error) == Some(Errno::MFILE) => RequestError::NotSent(format!(
                    "{cause}: a submission needs one file descriptor for each validator, and this \
                     process has used all that `ulimit -n` allows"
                )),
                _ => RequestError::NotSent(cause),
            }
        })
    }

    /// Uses the IP address that accepts TCP first. Once a handshake has failed, it uses the one that
    /// completes TLS first.
    async fn connect_tls(
        &self,
        url: &Url,
        address: &str,
        protocols: &[Vec<u8>],
    ) -> io::Result<Socket> {
        let had_failed = self.has_failed_handshake.load(Ordering::Relaxed);
        if had_failed
            && let addresses @ [_, ..] =
                &self.connector.resolve_host(&self.validator, address).await[..]
        {
            return self.race_handshakes(url, addresses, protocols).await;
        }
        let stream = self.connector.connect(&self.validator, address).await?;
        let mut handshake = pin!(self.complete_handshake(url, stream, protocols.to_vec()));
        let result = match timeout(MAX_REUSABLE_SILENCE, &mut handshake).await {
            Ok(result) => result,
            // Only later connections race, because this one may hold an earlier notice (rule B1).
            Err(_) => {
                self.has_failed_handshake.store(true, Ordering::Relaxed);
                // A stale address acknowledges bytes too, so with several that shows nothing.
                let check_addresses = async {
                    if self.connector.resolve_host(&self.validator, address).await.len() > 1 {
                        DeliveryProbe::set_current_socket(Weak::new());
                    }
                    std::future::pending().await
                };
                tokio::select! {
                    biased;
                    result = handshake => result,
                    never = check_addresses => never,
                }
            }
        };
        let Err(error) = result else { return result };
        self.has_failed_handshake.store(true, Ordering::Relaxed);
        if !had_failed
            && let addresses @ [_, _, ..] =
                &self.connector.resolve_host(&self.validator, address).await[..]
        {
            return self.race_handshakes(url, addresses, protocols).await.or(Err(error));
        }
        Err(error)
    }

    /// Returns the first handshake that succeeds at any of `addresses`, which is not empty.
    async fn race_handshakes(
        &self,
        url: &Url,
        addresses: &[SocketAddr],
        protocols: &[Vec<u8>],
    ) -> io::Result<Socket> {
        let handshakes = addresses.iter().take(MAX_ADDRESS_COUNT).map(|address| {
            Box::pin(async move {
                let stream = self.connector.connect(&self.validator, &address.to_string()).await?;
                self.complete_handshake(url, stream, protocols.to_vec()).await
            })
        });
        select_ok(handshakes).await.map(|(socket, _)| socket)
    }

    fn append_proxy(&self, cause: String) -> String {
        match self.connector.describe_proxy(&self.validator) {
            Some(proxy) => format!("{cause} (through {proxy})"),
            None => cause,
        }
    }

    /// Only the pinned key identifies the server. A load balancer may route by the server name.
    async fn complete_handshake(
        &self,
        url: &Url,
        stream: Box<dyn ByteStream>,
        protocols: Vec<Vec<u8>>,
    ) -> io::Result<Socket> {
        let name = derive_server_name(url.host_str().unwrap_or_default());
        let connector = self.tls_connector.with_alpn(protocols);
        let start_time = Instant::now();
        let mut stream = connector.connect(name, CorkedStream::new(stream)).await?;
        self.path.record_answer(start_time, 0);
        stream.get_mut().0.uncork();
        let is_stream =
            stream.get_ref().1.alpn_protocol().is_some_and(|name| STREAM_PROTOCOLS.contains(&name));
        Ok(if is_stream {
            Socket::Stream(Box::new(stream))
        } else {
            Socket::Http(Box::new(stream))
        })
    }

    fn get_url(&self) -> Result<&Url, RequestError> {
        let url = self.url.as_ref().ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        url.ok_or_else(|| {
            let api_url = &self.validator.api_url;
            RequestError::NotSent(format!("api_url {api_url:?} is not an HTTP or HTTPS URL"))
        })
    }

    fn lock_idle_connections(&self) -> MutexGuard<'_, Vec<Connection>> {
        self.idle_connections.lock().expect("the lock is never held across a panic")
    }
}

impl fmt::Debug for ConnectionPool {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("ConnectionPool").field(&self.validator.api_url).finish()
    }
}
