//! What a load balancer in front of the peer port needs.

use tokio::net::TcpSocket;
use tokio_rustls::LazyConfigAcceptor;

use super::*;

const PROXY_HEADER: &[u8] = b"PROXY TCP4 192.0.2.1 192.0.2.2 50000 443\r\n";

#[test]
fn a_connection_begins_with_a_client_hello_that_names_the_host_and_the_protocol() {
    let network = TestNetwork::new();
    let dialer = network.start_peer(0, &[]);
    dialer.runtime.block_on(async {
        let listener = bind_listener(network.get_address(1)).unwrap();
        let address = format!("localhost:{}", network.get_address(1).port());
        dialer
            .transport
            .set_peers([(get_key(1), PeerEndpoint { name: "1".into(), address })].into());
        let (stream, _) = listener.accept().await.unwrap();
        let handshake = LazyConfigAcceptor::new(Default::default(), stream).await.unwrap();
        let client_hello = handshake.client_hello();
        assert_eq!(client_hello.server_name(), Some("localhost"));
        assert!(client_hello.alpn().unwrap().any(|protocol| protocol == b"zkpot/5"));
    });
}

#[test]
fn accepts_a_proxy_header_only_from_a_trusted_address() {
    let network = TestNetwork::new();
    let listener = network.start_peer(0, &[1]);
    let is_accepted = async |source: &str, prefix: &[u8]| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(SocketAddr::new(source.parse().unwrap(), 0)).unwrap();
        let mut stream = socket.connect(network.get_address(0)).await.unwrap();
        stream.write_all(prefix).await.unwrap();
        let protocols = list_dialer_protocols(get_key(1));
        complete_handshake(stream, 1, CONTROL_HELLO, protocols).await.is_ok()
    };
    listener.runtime.block_on(async {
        assert!(is_accepted(PROXY_ADDRESS, PROXY_HEADER).await);
        assert!(is_accepted(PROXY_ADDRESS, &[]).await);
        assert!(!is_accepted(PROXY_ADDRESS, &PROXY_HEADER.repeat(2)).await);
        assert!(!is_accepted("127.0.0.1", PROXY_HEADER).await);
    });
}

#[test]
fn a_health_check_is_no_refused_connection() {
    let network = TestNetwork::new();
    let listener = network.start_peer(0, &[1]);
    listener.runtime.block_on(async {
        for input in [&b""[..], b"", b"", b"GET / HTTP/1.0\r\n\r\n"] {
            let mut stream = TcpStream::connect(network.get_address(0)).await.unwrap();
            stream.write_all(input).await.unwrap();
            stream.shutdown().await.unwrap();
            // The close may be a reset.
            let _ = stream.read_to_end(&mut Vec::new()).await;
        }
    });
    let get_refusal_count = || listener.get_metrics().refused_connections.get();
    wait_until(|| get_refusal_count() > 0);
    assert_eq!(get_refusal_count(), 1);
}
