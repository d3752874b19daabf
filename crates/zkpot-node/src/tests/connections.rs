//! Which connections get a handshake at normal priority, and what a stalled one can hold.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use zkpot_ledger::SecretKey;
use zkpot_tls::Identity;
use zkpot_tls::rustls::{ClientConnection, StreamOwned};

use super::TIMEOUT;
use super::cluster::TestCluster;
use crate::ApiAccess;
use crate::metrics::Metrics;

pub trait BlockingStream: Read + Write + Send {}

impl<T: Read + Write + Send> BlockingStream for T {}

impl TestCluster {
    /// Opens a connection to the API of validator `index`. A TLS handshake runs at its first use.
    pub fn open_stream(&self, index: usize, key: Option<&SecretKey>) -> Box<dyn BlockingStream> {
        self.open_stream_with_alpn(index, key, Vec::new())
    }

    pub fn open_stream_with_alpn(
        &self,
        index: usize,
        key: Option<&SecretKey>,
        protocols: Vec<Vec<u8>>,
    ) -> Box<dyn BlockingStream> {
        let stream = TcpStream::connect(self.configs[index].api_listen_address).unwrap();
        self.wrap_stream(stream, index, key, protocols)
    }

    /// Connects to validator 0 as a load balancer does for a client at `source`.
    pub fn open_proxied_stream(
        &self,
        source: Ipv4Addr,
        key: Option<&SecretKey>,
    ) -> Box<dyn BlockingStream> {
        let mut stream = TcpStream::connect(self.configs[0].api_listen_address).unwrap();
        stream.write_all(encode_proxy_header(source).as_bytes()).unwrap();
        self.wrap_stream(stream, 0, key, Vec::new())
    }

    pub fn wrap_stream(
        &self,
        stream: TcpStream,
        index: usize,
        key: Option<&SecretKey>,
        protocols: Vec<Vec<u8>>,
    ) -> Box<dyn BlockingStream> {
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.set_nodelay(true).unwrap();
        if self.configs[index].api_access == Some(ApiAccess::Plaintext) {
            return Box::new(stream);
        }
        let identity = key.map(|key| Identity::from_seed(key.expose_seed()));
        let mut config =
            zkpot_tls::create_client_config(identity.as_ref(), self.validators[index].public_key.0);
        config.alpn_protocols = protocols;
        let connection = ClientConnection::new(Arc::new(config), zkpot_tls::get_server_name());
        Box::new(StreamOwned::new(connection.unwrap(), stream))
    }

    pub fn get_metrics(&self) -> &Metrics {
        &self.nodes[0].as_ref().unwrap().metrics
    }

    /// Returns a new connection on which a request has been answered, or `None` if it was refused.
    pub fn open_served_stream(&self, key: Option<&SecretKey>) -> Option<Box<dyn BlockingStream>> {
        request_health(self.open_stream(0, key))
    }
}

fn request_health(mut stream: Box<dyn BlockingStream>) -> Option<Box<dyn BlockingStream>> {
    stream.write_all(b"GET /health HTTP/1.1\r\nhost: a\r\n\r\n").ok()?;
    stream.read_exact(&mut [0]).ok().map(|()| stream)
}

pub fn encode_proxy_header(source: Ipv4Addr) -> String {
    format!("PROXY TCP4 {source} 192.0.2.2 50000 443\r\n")
}

pub fn trust_loopback(cluster: &mut TestCluster) {
    cluster.configs[0].trusted_proxies = vec!["127.0.0.1".to_owned()].try_into().unwrap();
}

pub fn start_with_tls() -> TestCluster {
    let mut cluster = TestCluster::new(1, ApiAccess::Members);
    cluster.start_nodes([0]);
    cluster
}

#[test]
fn runs_the_handshakes_of_anonymous_clients_in_the_background_and_not_those_of_members() {
    let cluster = start_with_tls();
    let count_background_handshakes = |count, key| {
        let initial_count = cluster.get_metrics().background_handshakes.get();
        assert!((0..count).all(|_| cluster.open_served_stream(key).is_some()));
        cluster.get_metrics().background_handshakes.get() - initial_count
    };
    assert!(count_background_handshakes(512 + 50, None) >= 45);
    // The first one restores the credit of the address.
    assert_eq!(count_background_handshakes(50, Some(&cluster.consortium.bank_keys[1])), 1);
}

#[test]
fn a_flood_through_a_trusted_proxy_moves_only_its_own_source_to_the_background() {
    let mut cluster = TestCluster::new(1, ApiAccess::Members);
    trust_loopback(&mut cluster);
    cluster.start_nodes([0]);
    let count_background_handshakes = |sources: Vec<Ipv4Addr>| {
        let initial_count = cluster.get_metrics().background_handshakes.get();
        let is_served =
            |source| request_health(cluster.open_proxied_stream(source, None)).is_some();
        assert!(sources.into_iter().all(is_served));
        cluster.get_metrics().background_handshakes.get() - initial_count
    };
    assert!(count_background_handshakes(vec![Ipv4Addr::new(192, 0, 2, 1); 512 + 50]) >= 45);
    assert_eq!(count_background_handshakes((1..=50).map(|n| [10, 0, 0, n].into()).collect()), 0);
    assert!(cluster.open_served_stream(None).is_some());
}

#[test]
fn refuses_a_proxy_header_from_an_untrusted_address() {
    let cluster = start_with_tls();
    assert!(request_health(cluster.open_proxied_stream([192, 0, 2, 1].into(), None)).is_none());
}

#[test]
fn a_member_that_exceeds_the_connection_limit_causes_few_handshakes_and_evicts_no_other() {
    let cluster = start_with_tls();
    let [first_key, second_key] = [1, 2].map(|index| Some(&cluster.consortium.bank_keys[index]));
    let mut other_stream = cluster.open_served_stream(first_key).unwrap();
    let start_time = Instant::now();
    let (mut streams, mut last_request_time) = (Vec::new(), start_time);
    for _ in 0..4_000 {
        // The validator closes a connection after 120 idle seconds. A request also postpones its
        // eviction, so the interval lets the quota of `second_key` replace every foreground slot.
        if last_request_time.elapsed() > Duration::from_secs(40) {
            other_stream = request_health(other_stream).unwrap();
            last_request_time = Instant::now();
        }
        streams.extend(cluster.open_served_stream(second_key));
    }
    // Beyond the 1,024 background connections, the key and the replacements each have a quota.
    let max_count = 1_024 + 2 * (128 + 32 * (start_time.elapsed().as_secs() as usize + 1)) * 2;
    assert!((1_024..max_count).contains(&streams.len()), "{} of {max_count}", streams.len());
    other_stream.write_all(b"GET /ready HTTP/1.0\r\n\r\n").unwrap();
    assert!(std::io::read_to_string(other_stream).unwrap().ends_with("ready\n"));
}

#[cfg(target_os = "linux")]
#[test]
fn the_kernel_buffers_little_for_a_client_that_never_reads() {
    let clock = crate::intake::clock::Clock::new(Arc::new(crate::SystemClock));
    let socket_table =
        crate::http::ApiListener::bind(([127, 0, 0, 1], 0).into(), clock).unwrap().socket_table;
    let listeners = socket_table.get_listeners();
    let _client = TcpStream::connect(listeners[0].local_addr().unwrap()).unwrap();
    let accept = || listeners.iter().find_map(|listener| listener.accept().ok());
    let mut stream = zkpot_devnet::testing::wait_for_value("a connection", TIMEOUT, accept).0;
    stream.set_nonblocking(true).unwrap();
    let length: usize = std::iter::from_fn(|| stream.write(&[0; 16 << 10]).ok()).sum();
    assert!(length < 512 << 10, "{length} bytes");
    assert!(stream.nodelay().unwrap());
    assert!(socket2::SockRef::from(&stream).tcp_user_timeout().unwrap().is_some());
}
