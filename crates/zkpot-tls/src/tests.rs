//! Handshakes between a client and a server in memory.

use rustls::{ClientConnection, Connection, Error, ServerConnection};

use super::*;

fn create_identity(seed_byte: u8) -> Identity {
    Identity::from_seed(&[seed_byte; 32])
}

/// Returns an identity that presents the certificate of `victim` and signs with another key.
fn create_impersonator(victim: &Identity) -> Identity {
    let signing_key = Arc::clone(&create_identity(9).certified_key.key);
    let certified_key = CertifiedKey::new(victim.certified_key.cert.clone(), signing_key);
    Identity { certified_key: Arc::new(certified_key) }
}

fn require_client(client: &Identity) -> ClientPolicy {
    let client_key = client.get_public_key();
    ClientPolicy::Required(Arc::new(move |key| *key == client_key))
}

fn transfer_records(sender: &mut Connection, receiver: &mut Connection) -> Result<(), Error> {
    let mut records = Vec::new();
    while sender.wants_write() {
        sender.write_tls(&mut records).unwrap();
    }
    let mut unread = &records[..];
    while !unread.is_empty() {
        receiver.read_tls(&mut unread).unwrap();
        receiver.process_new_packets()?;
    }
    Ok(())
}

/// Returns the client key that the server authenticated.
fn run_handshake(
    client_config: ClientConfig,
    server_config: ServerConfig,
) -> Result<Option<PublicKeyBytes>, Error> {
    let mut client = ClientConnection::new(Arc::new(client_config), get_server_name())?.into();
    let mut server = ServerConnection::new(Arc::new(server_config))?.into();
    // A client whose first key share is for another group needs the third exchange.
    for _ in 0..3 {
        transfer_records(&mut client, &mut server)?;
        transfer_records(&mut server, &mut client)?;
    }
    assert!(!client.is_handshaking() && !server.is_handshaking());
    let group = client.negotiated_key_exchange_group().unwrap();
    assert_eq!(group.name(), NamedGroup::X25519);
    Ok(get_peer_key(&server))
}

/// Connects `client` to a correct server with `policy`.
fn connect_client(
    client: Option<&Identity>,
    policy: ClientPolicy,
) -> Result<Option<PublicKeyBytes>, Error> {
    let server = create_identity(1);
    let client_config = create_client_config(client, server.get_public_key());
    run_handshake(client_config, create_server_config(&server, policy))
}

/// Connects to `server` with a client that expects the key of `expected_server`.
fn connect_to_server(server: &Identity, expected_server: &Identity) -> Result<(), Error> {
    let client_config = create_client_config(None, expected_server.get_public_key());
    run_handshake(client_config, create_server_config(server, ClientPolicy::Optional)).map(drop)
}

const BAD_SIGNATURE: Error = Error::InvalidCertificate(rustls::CertificateError::BadSignature);

#[test]
fn derives_the_public_key_of_rfc_8032_test_1() {
    let seed = hex::decode("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60");
    let identity = Identity::from_seed(&seed.unwrap().try_into().unwrap());
    assert_eq!(
        hex::encode(identity.get_public_key()),
        "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"
    );
}

#[test]
fn authenticates_a_listed_client() {
    let client = create_identity(2);
    let client_key = connect_client(Some(&client), require_client(&client));
    assert_eq!(client_key, Ok(Some(client.get_public_key())));
}

#[test]
fn rejects_an_unlisted_client() {
    let result = connect_client(Some(&create_identity(3)), require_client(&create_identity(2)));
    assert!(result.unwrap_err().to_string().contains("is not authorized"));
}

#[test]
fn rejects_an_anonymous_client_if_a_key_is_required() {
    let result = connect_client(None, require_client(&create_identity(2)));
    assert_eq!(result, Err(Error::NoCertificatesPresented));
}

#[test]
fn accepts_an_anonymous_client_if_a_key_is_optional() {
    assert_eq!(connect_client(None, ClientPolicy::Optional), Ok(None));
}

#[test]
fn rejects_a_client_with_a_copied_certificate() {
    let victim = create_identity(2);
    for policy in [ClientPolicy::Optional, require_client(&victim)] {
        assert_eq!(connect_client(Some(&create_impersonator(&victim)), policy), Err(BAD_SIGNATURE));
    }
}

#[test]
fn rejects_a_server_with_another_key() {
    let error = connect_to_server(&create_identity(3), &create_identity(1)).unwrap_err();
    assert!(error.to_string().contains("expected server key"), "{error}");
}

#[test]
fn rejects_a_server_with_a_copied_certificate() {
    let victim = create_identity(1);
    assert_eq!(connect_to_server(&create_impersonator(&victim), &victim), Err(BAD_SIGNATURE));
}

#[test]
fn encodes_the_certificate_and_the_key_as_pem() {
    use rustls::pki_types::CertificateDer;
    use rustls::pki_types::PrivateKeyDer;
    use rustls::pki_types::pem::PemObject;

    let pem = encode_identity_pem(&[2; 32]);
    let certificate = CertificateDer::from_pem_slice(pem.as_bytes()).unwrap();
    assert_eq!(parse_public_key(&certificate), Ok(create_identity(2).get_public_key()));
    let private_key = PrivateKeyDer::from_pem_slice(pem.as_bytes()).unwrap();
    // This key signs with ring, so the handshake also compares the two Ed25519 libraries.
    let key = CertifiedKey::from_der(vec![certificate], private_key, &create_provider()).unwrap();
    let server = Identity { certified_key: Arc::new(key) };
    assert_eq!(connect_to_server(&server, &server), Ok(()));
}

/// curl and Python offer P-256 and P-384 too. `run_handshake` asserts the group.
#[test]
fn selects_x25519_for_a_client_that_offers_every_group() {
    let server = create_identity(1);
    let kx_groups = rustls::crypto::ring::ALL_KX_GROUPS.to_vec();
    let provider = CryptoProvider { kx_groups, ..Arc::unwrap_or_clone(create_provider()) };
    let verifier = ServerKeyVerifier::new(server.get_public_key());
    let builder = ClientConfig::builder_with_provider(provider.into());
    let builder = builder.with_protocol_versions(&[&TLS13]).unwrap().dangerous();
    let config = builder.with_custom_certificate_verifier(Arc::new(verifier)).with_no_client_auth();
    assert!(run_handshake(config, create_server_config(&server, ClientPolicy::Optional)).is_ok());
}

#[test]
fn our_client_can_send_after_one_round_trip() {
    let identity = create_identity(1);
    let client_config = Arc::new(create_client_config(None, identity.get_public_key()));
    let server_config = Arc::new(create_server_config(&identity, ClientPolicy::Optional));
    let mut client = ClientConnection::new(client_config, get_server_name()).unwrap().into();
    let mut server = ServerConnection::new(server_config).unwrap().into();
    transfer_records(&mut client, &mut server).unwrap();
    transfer_records(&mut server, &mut client).unwrap();
    assert!(!client.is_handshaking());
}
