//! TLS 1.3 between parties that know each other's Ed25519 keys.
//!
//! There is no certificate authority. Each party wraps its ledger key in a self-signed certificate,
//! so that ordinary tools such as curl can connect. The other party ignores everything in that
//! certificate except the public key, and checks the handshake signature against that key.
//!
//! Session resumption is disabled, so every connection proves possession of the key again.

mod external;
mod kernel_settings;
mod signer;
mod tcp;
mod tcp_info;
#[cfg(test)]
mod tests;
mod verifier;
mod warming;

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use rcgen::{CertificateParams, KeyPair, PKCS_ED25519};
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{DnsName, PrivatePkcs8KeyDer, ServerName};
use rustls::server::{ClientHello, NoServerSessionStorage};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::TLS13;
use rustls::{CipherSuite, ClientConfig, CommonState, NamedGroup, ServerConfig};
use zeroize::Zeroizing;

pub use rustls;

pub use crate::kernel_settings::{
    can_keep_congestion_window, check_sender_settings, is_idle_window_reset,
    keep_congestion_window, read_kernel_setting,
};
use crate::signer::HandshakeSigner;
pub use crate::tcp::connect_tcp;
pub use crate::tcp_info::{SendWindow, TcpInfo, read_send_window, read_tcp_info};
use crate::verifier::{ClientKeyVerifier, ServerKeyVerifier, parse_public_key};
pub use crate::warming::Warming;

/// An encoded Ed25519 public key.
pub type PublicKeyBytes = [u8; 32];

/// The ALPN entry with which any client lets a validator's peer port prove its key. No data follows.
pub const KEY_PROBE_PROTOCOL: &[u8] = b"zkpot-key-probe";

/// The subject name of every certificate. It is not checked.
const SUBJECT_NAME: &str = "zkpot.invalid";

/// The DER encoding of an Ed25519 PKCS #8 document, up to the seed (RFC 8410, section 7).
const PKCS8_PREFIX: [u8; 16] = [
    0x30, 0x2e, 0x02, 0x01, 0x00, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x04, 0x22, 0x04, 0x20,
];

/// A secret key with its self-signed certificate.
#[derive(Clone)]
pub struct Identity {
    certified_key: Arc<CertifiedKey>,
}

impl Identity {
    /// Creates the identity of the Ed25519 key with the given secret seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let (_, certificate) = create_certificate(seed);
        let signer = Arc::new(HandshakeSigner::from_seed(seed));
        let certified_key = CertifiedKey::new(vec![certificate.into()], signer);
        Self { certified_key: Arc::new(certified_key) }
    }

    /// Returns the public key that peers see.
    pub fn get_public_key(&self) -> PublicKeyBytes {
        parse_public_key(&self.certified_key.cert[0]).expect("the certificate has an Ed25519 key")
    }

    fn create_resolver(&self) -> Arc<SingleCertAndKey> {
        Arc::new(Arc::clone(&self.certified_key).into())
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Identity({})", hex::encode(self.get_public_key()))
    }
}

/// Returns the certificate and the secret key as one PEM document, as `curl --cert` reads it.
pub fn encode_identity_pem(seed: &[u8; 32]) -> Zeroizing<String> {
    let (key_pair, certificate) = create_certificate(seed);
    Zeroizing::new(certificate.pem() + &key_pair.serialize_pem())
}

/// Which clients complete a handshake with a server.
#[derive(Clone)]
pub enum ClientPolicy {
    /// Every client. One that sends a certificate must hold its key, and the application decides
    /// what that key may do with [`get_peer_key`].
    Optional,
    /// Only clients that hold a key for which the predicate returns true during the handshake.
    Required(Arc<dyn Fn(&PublicKeyBytes) -> bool + Send + Sync>),
}

/// Creates the configuration of a client that accepts only the server with `server_key`.
///
/// In TLS 1.3 a client learns that the server rejected its `identity` on its first read.
pub fn create_client_config(
    identity: Option<&Identity>,
    server_key: PublicKeyBytes,
) -> ClientConfig {
    let provider = create_provider();
    let verifier = ServerKeyVerifier::new(server_key);
    let builder = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])
        .expect("the ring provider supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier));
    let mut config = match identity {
        Some(identity) => builder.with_client_cert_resolver(identity.create_resolver()),
        None => builder.with_no_client_auth(),
    };
    config.resumption = Resumption::disabled();
    config
}

/// Creates the configuration of a server.
pub fn create_server_config(identity: &Identity, client_policy: ClientPolicy) -> ServerConfig {
    let provider = create_provider();
    let verifier = ClientKeyVerifier::new(client_policy);
    let mut config = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])
        .expect("the ring provider supports TLS 1.3")
        .with_client_cert_verifier(Arc::new(verifier))
        .with_cert_resolver(identity.create_resolver());
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config
}

/// Returns a server name for APIs that require one. Only the key identifies a server.
pub fn get_server_name() -> ServerName<'static> {
    ServerName::try_from(SUBJECT_NAME).expect("SUBJECT_NAME is a valid DNS name")
}

/// Returns the server name for `host`, by which a load balancer may route. An IP address is no valid
/// name, and gets that of [`get_server_name`].
pub fn derive_server_name(host: &str) -> ServerName<'static> {
    DnsName::try_from(host.to_owned()).map_or_else(|_| get_server_name(), ServerName::DnsName)
}

/// Parses what follows `prefix` in the first ALPN entry that begins with it. No server selects such
/// an entry; it carries a value before the handshake.
pub fn parse_alpn_value<T: FromStr>(client_hello: &ClientHello, prefix: &str) -> Option<T> {
    parse_alpn_values(client_hello, prefix).next()
}

/// Like [`parse_alpn_value`], for all entries up to the first malformed one.
pub fn parse_alpn_values<T: FromStr>(
    client_hello: &ClientHello,
    prefix: &str,
) -> impl Iterator<Item = T> {
    let entries = client_hello.alpn().into_iter().flatten();
    let values = entries.filter_map(|entry| entry.strip_prefix(prefix.as_bytes()));
    values.map_while(|value| str::from_utf8(value).ok()?.parse().ok())
}

/// Returns the key that the other party proved to hold, or `None` for an anonymous client or an
/// incomplete handshake.
pub fn get_peer_key(connection: &CommonState) -> Option<PublicKeyBytes> {
    if connection.is_handshaking() {
        return None;
    }
    parse_public_key(connection.peer_certificates()?.first()?).ok()
}

#[allow(
    deprecated,
    reason = "only for lack of post-quantum algorithms; see journal/safety-review.md"
)]
fn create_provider() -> Arc<CryptoProvider> {
    let mut provider = rustls::crypto::ring::default_provider();
    // A rustls server selects P-384 whenever both sides offer it, which costs a round trip and four
    // times the CPU time. X25519 has the same security level as the Ed25519 keys.
    provider.kx_groups.retain(|group| group.name() == NamedGroup::X25519);
    // The default suite derives its keys with SHA-384, for which processors have no instructions.
    provider
        .cipher_suites
        .sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

fn create_certificate(seed: &[u8; 32]) -> (Zeroizing<KeyPair>, rcgen::Certificate) {
    let document = Zeroizing::new([&PKCS8_PREFIX[..], seed].concat());
    let key_pair = KeyPair::from_pkcs8_der_and_sign_algo(
        &PrivatePkcs8KeyDer::from(&document[..]),
        &PKCS_ED25519,
    )
    .expect("every 32-byte seed is an Ed25519 key");
    let certificate = CertificateParams::new([SUBJECT_NAME.to_owned()])
        .and_then(|parameters| parameters.self_signed(&key_pair))
        .expect("the certificate parameters are constant and valid");
    (Zeroizing::new(key_pair), certificate)
}
