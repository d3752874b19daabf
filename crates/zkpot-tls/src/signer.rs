//! Signs handshakes with the ledger's Ed25519 library, which is a fifth faster than ring.

use std::fmt;
use std::sync::Arc;

use rustls::sign::{Signer, SigningKey};
use rustls::{Error, SignatureAlgorithm, SignatureScheme};

type SignMessage = dyn Fn(&[u8]) -> Result<[u8; 64], Error> + Send + Sync;

#[derive(Clone)]
pub(crate) struct HandshakeSigner(Arc<SignMessage>);

impl HandshakeSigner {
    pub(crate) fn from_seed(seed: &[u8; 32]) -> Self {
        let key = ed25519_zebra::SigningKey::from(*seed);
        Self::new(move |message| Ok(key.sign(message).to_bytes()))
    }

    pub(crate) fn new(
        sign_message: impl Fn(&[u8]) -> Result<[u8; 64], Error> + Send + Sync + 'static,
    ) -> Self {
        Self(Arc::new(sign_message))
    }
}

impl SigningKey for HandshakeSigner {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&self.scheme()).then(|| Box::new(self.clone()) as Box<dyn Signer>)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for HandshakeSigner {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        self.0(message).map(Vec::from)
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

impl fmt::Debug for HandshakeSigner {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("HandshakeSigner").finish_non_exhaustive()
    }
}
