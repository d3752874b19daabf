//! Connections, over in-memory streams and in virtual time.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, WriteHalf};
use tokio_rustls::TlsAcceptor;
use zkpot_api::{BenchmarkRelease, ErrorCode};
use zkpot_client::{ByteStream, Connector, Endpoint, RequestError, RoundSelector};
use zkpot_ledger::testing::{derive_key, describe_validator};
use zkpot_ledger::{BenchmarkDigest, SecretKey, Validator};
use zkpot_tls::{ClientPolicy, Identity, create_server_config};

const BODY_LENGTH: usize = 12_500;
const EMPTY_RESPONSE: &str = "HTTP/1.1 204 No Content\r\n\r\n";

/// A TLS server that answers each connection's requests with `responses`, and closes the connection
/// at the next request.
#[derive(Debug, Default)]
struct ScriptedServer {
    lookup_duration: Duration,
    responses: Vec<&'static str>,
    /// The length of each write of the client.
    write_lengths: Arc<Mutex<Vec<usize>>>,
}

impl Connector for ScriptedServer {
    fn connect<'a>(
        &'a self,
        _: &'a Validator,
        _: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn ByteStream>>> {
        Box::pin(async {
            tokio::time::sleep(self.lookup_duration).await;
            let (client_stream, server_stream) = tokio::io::duplex(1 << 20);
            tokio::spawn(serve_connection(server_stream, self.responses.clone()));
            let (reader, writer) = tokio::io::split(client_stream);
            let writer = RecordingWriter(writer, Arc::clone(&self.write_lengths));
            Ok(Box::new(tokio::io::join(reader, writer)) as Box<dyn ByteStream>)
        })
    }
}

async fn serve_connection(stream: DuplexStream, responses: Vec<&str>) -> io::Result<()> {
    let identity = Identity::from_seed(derive_server_key().expose_seed());
    let config = Arc::new(create_server_config(&identity, ClientPolicy::Optional));
    let mut stream = TlsAcceptor::from(config).accept(stream).await?;
    let mut request = vec![0; 2 * BODY_LENGTH];
    for response in responses {
        assert!(stream.read(&mut request).await? > 0);
        stream.write_all(response.as_bytes()).await?;
    }
    stream.read_u8().await.map(drop)
}

struct RecordingWriter(WriteHalf<DuplexStream>, Arc<Mutex<Vec<usize>>>);

impl AsyncWrite for RecordingWriter {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.1.lock().unwrap().push(slices.iter().map(|slice| slice.len()).sum());
        Pin::new(&mut self.0).poll_write_vectored(context, slices)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

fn derive_server_key() -> SecretKey {
    derive_key(1, "validator", 0)
}

fn create_endpoint(server: ScriptedServer) -> Endpoint {
    let identity = Identity::from_seed(&[7; 32]);
    let validator = describe_validator(0, &derive_server_key());
    Endpoint::with_connector(validator, Some(&identity), Arc::new(server))
}

async fn send_request(endpoint: &Endpoint) -> Result<(), RequestError> {
    let (release, body) = (BenchmarkRelease { signature: None }, vec![0; BODY_LENGTH]);
    endpoint.store_benchmark(BenchmarkDigest([0; 32]), release, body.into()).await
}

#[tokio::test(start_paused = true)]
async fn connects_after_a_name_lookup_that_takes_longer_than_a_response_may() {
    let endpoint = create_endpoint(ScriptedServer {
        lookup_duration: Duration::from_secs(11),
        responses: vec![
            "HTTP/1.1 503 \r\ncontent-length: 34\r\n\r\n{\"code\":\"recovering\",\"message\":\"\"}",
        ],
        ..ScriptedServer::default()
    });
    let error = endpoint.fetch_gateway_status().await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::Recovering), "{error}");
}

#[tokio::test(start_paused = true)]
async fn distinguishes_a_server_with_another_key() {
    let validator = describe_validator(0, &derive_key(1, "validator", 1));
    let endpoint = Endpoint::with_connector(validator, None, Arc::new(ScriptedServer::default()));
    let result = send_request(&endpoint).await;
    assert!(matches!(result, Err(RequestError::WrongKey(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn sends_the_end_of_the_handshake_and_the_first_request_in_one_write() {
    let server = ScriptedServer { responses: vec![EMPTY_RESPONSE; 2], ..ScriptedServer::default() };
    let write_lengths = Arc::clone(&server.write_lengths);
    let endpoint = create_endpoint(server);
    for _ in 0..2 {
        send_request(&endpoint).await.unwrap();
    }
    let write_lengths = write_lengths.lock().unwrap();
    let [client_hello, first, second] = write_lengths[..] else { panic!("{write_lengths:?}") };
    assert!(client_hello < 1_448 && second < first && first <= 10 * 1_448, "{write_lengths:?}");
}

#[tokio::test(start_paused = true)]
async fn repeats_an_idempotent_request_if_the_idle_connection_closes() {
    let server = ScriptedServer { responses: vec![EMPTY_RESPONSE], ..ScriptedServer::default() };
    let endpoint = create_endpoint(server);
    for _ in 0..3 {
        assert_eq!(send_request(&endpoint).await, Ok(()));
    }
}

/// A server whose first connection goes to `dropped_server`.
#[derive(Debug)]
struct DroppingNetwork {
    dropped_server: ScriptedServer,
    server: ScriptedServer,
    connection_count: Arc<AtomicUsize>,
}

impl Connector for DroppingNetwork {
    fn connect<'a>(
        &'a self,
        validator: &'a Validator,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn ByteStream>>> {
        match self.connection_count.fetch_add(1, Ordering::Relaxed) {
            0 => self.dropped_server.connect(validator, address),
            _ => self.server.connect(validator, address),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn repeats_a_read_on_a_second_connection_unless_its_response_has_started() {
    for (lookup_seconds, response, is_repeated) in [
        (3_600, "", true),
        (0, "", true),
        (0, "HTTP/1.1 200 OK\r\ncontent-length: 9\r\n\r\na", false),
    ] {
        let connection_count = Arc::new(AtomicUsize::new(0));
        let network = Arc::new(DroppingNetwork {
            dropped_server: ScriptedServer {
                lookup_duration: Duration::from_secs(lookup_seconds),
                responses: vec![response],
                ..ScriptedServer::default()
            },
            server: ScriptedServer { responses: vec![EMPTY_RESPONSE], ..ScriptedServer::default() },
            connection_count: Arc::clone(&connection_count),
        });
        let endpoint =
            Endpoint::with_connector(describe_validator(0, &derive_server_key()), None, network);
        let result = tokio::time::timeout(Duration::from_secs(4), endpoint.fetch_metrics()).await;
        assert_eq!(result.ok(), is_repeated.then(|| Ok(String::new())), "{response:?}");
        assert_eq!(connection_count.load(Ordering::Relaxed), 1 + usize::from(is_repeated));
    }
}

#[tokio::test(start_paused = true)]
async fn rejects_a_redirect_an_oversized_body_and_an_unfinished_body() {
    for (response, expected_text) in [
        ("HTTP/1.1 307 Redirect\r\nlocation: /other\r\ncontent-length: 0\r\n\r\n", "status 307"),
        ("HTTP/1.1 200 OK\r\ncontent-length: 1000000000\r\n\r\n", "exceeds the limit"),
        ("HTTP/1.1 500 Error\r\ncontent-length: 1000000000\r\n\r\n", "exceeds the limit"),
        ("HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n1\r\na\r\n", "timeout"),
    ] {
        let server = ScriptedServer { responses: vec![response], ..ScriptedServer::default() };
        let error = send_request(&create_endpoint(server)).await.unwrap_err();
        assert!(error.to_string().contains(expected_text), "{response:?}: {error}");
    }
}

#[tokio::test(start_paused = true)]
async fn repeats_an_idempotent_request_if_the_idle_connection_is_silent() {
    let server =
        ScriptedServer { responses: vec![EMPTY_RESPONSE, ""], ..ScriptedServer::default() };
    let endpoint = create_endpoint(server);
    // A proxy may drop a connection that has been idle for 30 s.
    for (idle_seconds, is_delayed) in [(0, false), (30, false), (1, true)] {
        tokio::time::sleep(Duration::from_secs(idle_seconds)).await;
        let start_time = tokio::time::Instant::now();
        assert_eq!(endpoint.fetch_metrics().await, Ok(String::new()));
        assert_eq!(!start_time.elapsed().is_zero(), is_delayed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_download_that_stalls_before_or_within_its_body_fails_within_half_a_minute() {
    for response in ["", "HTTP/1.1 200 OK\r\ncontent-length: 9\r\n\r\na"] {
        let server = ScriptedServer { responses: vec![response], ..ScriptedServer::default() };
        let (endpoint, start_time) = (create_endpoint(server), tokio::time::Instant::now());
        let result = endpoint.fetch_record(RoundSelector::Latest, Duration::ZERO).await;
        assert!(matches!(result, Err(RequestError::Unanswered(_))), "{result:?}");
        assert!(start_time.elapsed() <= Duration::from_secs(30), "{response:?}");
    }
}

/// A host whose first address belongs to another service, and accepts TCP first.
#[derive(Debug)]
struct TwoAddressHost {
    server: ScriptedServer,
    is_other_service_silent: bool,
}

impl Connector for TwoAddressHost {
    fn connect<'a>(
        &'a self,
        validator: &'a Validator,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn ByteStream>>> {
        if address == "127.0.0.1:2" {
            return self.server.connect(validator, address);
        }
        let (client_stream, mut server_stream) = tokio::io::duplex(1 << 20);
        if self.is_other_service_silent {
            tokio::spawn(async move { server_stream.read_to_end(&mut Vec::new()).await });
        }
        Box::pin(async { Ok(Box::new(client_stream) as Box<dyn ByteStream>) })
    }

    fn resolve_host<'a>(&'a self, _: &'a Validator, _: &'a str) -> BoxFuture<'a, Vec<SocketAddr>> {
        Box::pin(async { [1, 2].map(|port| ([127, 0, 0, 1], port).into()).into() })
    }
}

#[tokio::test(start_paused = true)]
async fn tries_the_other_addresses_of_a_host_after_a_failed_or_stalled_handshake() {
    for is_other_service_silent in [false, true] {
        let server =
            ScriptedServer { responses: vec![EMPTY_RESPONSE], ..ScriptedServer::default() };
        let host = Arc::new(TwoAddressHost { server, is_other_service_silent });
        let endpoint =
            Endpoint::with_connector(describe_validator(0, &derive_server_key()), None, host);
        assert_eq!(send_request(&endpoint).await.is_err(), is_other_service_silent);
        assert_eq!(send_request(&endpoint).await, Ok(()));
    }
}
