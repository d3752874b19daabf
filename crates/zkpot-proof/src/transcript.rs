//! The Fiat-Shamir transcript.
//!
//! The statement determines the length of every message, so messages need no framing.

use sha2::{Digest, Sha512};

use crate::field::{Field, ZERO, reduce_wide_bytes};
use crate::statement::{Instance, encode_value};

/// The hash of the instance and of every proof element so far.
#[derive(Clone)]
pub(crate) struct Transcript(Sha512);

impl Transcript {
    pub fn new(instance: &Instance) -> Self {
        let mut hasher = Sha512::new_with_prefix(b"zkpot/proof/v1");
        hasher.update(instance.benchmark.get_digest());
        hasher.update(encode_value(instance.statement));
        Self(hasher)
    }

    /// Absorbs one encoded point or scalar.
    pub fn absorb_element(&mut self, element: &[u8; 32]) {
        self.0.update(element);
    }

    /// Returns a nonzero challenge and restarts the hash from the digest that produced it.
    pub fn draw_challenge(&mut self) -> Field {
        loop {
            let digest: [u8; 64] = self.0.finalize_reset().into();
            self.0.update(digest);
            let challenge = reduce_wide_bytes(&digest);
            if challenge != ZERO {
                return challenge;
            }
        }
    }
}
