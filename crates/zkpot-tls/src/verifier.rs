//! Certificate verifiers that trust a key instead of an issuer.
//!
//! rustls calls a verifier twice. `verify_*_cert` decides whether the certificate's key is
//! acceptable, and `verify_tls13_signature` checks that the other party holds that key. Both parse
//! the same end-entity certificate with the same parser.

use std::fmt;
use std::sync::Arc;

use ed25519_zebra::{Signature, VerificationKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, OtherError,
    PeerIncompatible, SignatureScheme,
};

use crate::{ClientPolicy, PublicKeyBytes};

/// The DER encoding of an Ed25519 SubjectPublicKeyInfo, up to the key (RFC 8410, section 4).
const SPKI_PREFIX: [u8; 12] =
    [0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00];

#[derive(thiserror::Error)]
enum KeyError {
    #[error("the certificate does not contain an Ed25519 key")]
    NotEd25519,
    #[error("expected server key {}, got {}", hex::encode(expected), hex::encode(actual))]
    UnexpectedServer { expected: PublicKeyBytes, actual: PublicKeyBytes },
    #[error("client key {} is not authorized", hex::encode(.0))]
    UnauthorizedClient(PublicKeyBytes),
}

/// rustls prints a custom certificate error with `Debug`.
impl fmt::Debug for KeyError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl From<KeyError> for Error {
    fn from(error: KeyError) -> Self {
        CertificateError::Other(OtherError(Arc::new(error))).into()
    }
}

pub(crate) fn parse_public_key(certificate: &CertificateDer<'_>) -> Result<PublicKeyBytes, Error> {
    let key_info = ParsedCertificate::try_from(certificate)?.subject_public_key_info();
    let key = key_info.strip_prefix(&SPKI_PREFIX).and_then(|key| key.try_into().ok());
    Ok(key.ok_or(KeyError::NotEd25519)?)
}

/// Checks a handshake signature with the ledger's Ed25519 library, which is a third faster than ring.
fn verify_signature(
    message: &[u8],
    certificate: &CertificateDer<'_>,
    signed: &DigitallySignedStruct,
) -> Result<HandshakeSignatureValid, Error> {
    let key = VerificationKey::try_from(parse_public_key(certificate)?);
    match (signed.scheme, key, Signature::from_slice(signed.signature())) {
        (SignatureScheme::ED25519, Ok(key), Ok(signature))
            if key.verify(&signature, message).is_ok() =>
        {
            Ok(HandshakeSignatureValid::assertion())
        }
        _ => Err(CertificateError::BadSignature.into()),
    }
}

/// Implements the handshake signature methods, which both verifier traits declare identically.
macro_rules! implement_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _certificate: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_signature(message, certificate, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }
    };
}

#[derive(Debug)]
pub(crate) struct ServerKeyVerifier {
    expected_key: PublicKeyBytes,
}

impl ServerKeyVerifier {
    pub(crate) fn new(expected_key: PublicKeyBytes) -> Self {
        Self { expected_key }
    }
}

impl ServerCertVerifier for ServerKeyVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let actual = parse_public_key(end_entity)?;
        if actual != self.expected_key {
            return Err(KeyError::UnexpectedServer { expected: self.expected_key, actual }.into());
        }
        Ok(ServerCertVerified::assertion())
    }

    implement_signature_methods!();
}

pub(crate) struct ClientKeyVerifier {
    policy: ClientPolicy,
}

impl ClientKeyVerifier {
    pub(crate) fn new(policy: ClientPolicy) -> Self {
        Self { policy }
    }
}

impl fmt::Debug for ClientKeyVerifier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ClientKeyVerifier").finish_non_exhaustive()
    }
}

impl ClientCertVerifier for ClientKeyVerifier {
    fn client_auth_mandatory(&self) -> bool {
        matches!(self.policy, ClientPolicy::Required(_))
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let key = parse_public_key(end_entity)?;
        match &self.policy {
            ClientPolicy::Required(is_authorized) if !is_authorized(&key) => {
                Err(KeyError::UnauthorizedClient(key).into())
            }
            _ => Ok(ClientCertVerified::assertion()),
        }
    }

    implement_signature_methods!();
}
