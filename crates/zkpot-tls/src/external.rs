//! An identity whose secret key is outside the process, such as in a hardware token.

use std::cell::Cell;
use std::fmt;
use std::sync::Arc;

use rcgen::{CertificateParams, PKCS_ED25519, PublicKeyData};
use rustls::sign::CertifiedKey;

use crate::signer::HandshakeSigner;
use crate::{Identity, PublicKeyBytes, SUBJECT_NAME};

impl Identity {
    /// Creates the identity of `public_key`. `sign_message` returns its Ed25519 signatures: one now,
    /// for the certificate, and one in each handshake.
    pub fn from_signer<E: fmt::Display>(
        public_key: PublicKeyBytes,
        sign_message: impl Fn(&[u8]) -> Result<[u8; 64], E> + Send + Sync + 'static,
    ) -> Result<Self, E> {
        let key = CertificateKey { public_key, sign_message, failure: Cell::new(None) };
        let certificate = CertificateParams::new([SUBJECT_NAME.to_owned()])
            .and_then(|parameters| parameters.self_signed(&key))
            .map_err(|_| key.failure.take().expect("only the signature can fail"))?;
        let sign_message = key.sign_message;
        let signer = HandshakeSigner::new(move |message| {
            sign_message(message).map_err(|error| rustls::Error::General(error.to_string()))
        });
        let certified_key = CertifiedKey::new(vec![certificate.into()], Arc::new(signer));
        Ok(Self { certified_key: Arc::new(certified_key) })
    }
}

struct CertificateKey<F, E> {
    public_key: PublicKeyBytes,
    sign_message: F,
    /// rcgen's error type cannot carry it.
    failure: Cell<Option<E>>,
}

impl<F, E> PublicKeyData for CertificateKey<F, E> {
    fn der_bytes(&self) -> &[u8] {
        &self.public_key
    }

    fn algorithm(&self) -> &'static rcgen::SignatureAlgorithm {
        &PKCS_ED25519
    }
}

impl<F: Fn(&[u8]) -> Result<[u8; 64], E>, E> rcgen::SigningKey for CertificateKey<F, E> {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        (self.sign_message)(message).map(Vec::from).map_err(|error| {
            self.failure.set(Some(error));
            rcgen::Error::RemoteKeyError
        })
    }
}
