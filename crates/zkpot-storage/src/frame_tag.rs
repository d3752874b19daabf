//! The *tag* that tells a frame from stored bytes that imitate one, such as those of a bank's proof.
//!
//! It is the frame's first item, and has the key of a header that no ledger has. Earlier releases
//! therefore read a tagged log. See `journal/bug-forged-log-frames.md`.

use std::fmt;

use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use zkpot_ledger::SecretKey;

const MAC_LENGTH: usize = 16;
/// The encoding of `Key::Header(0)` and of the value's length.
pub(super) const TAG_PREFIX: [u8; 13] = [4, 0, 0, 0, 0, 0, 0, 0, 0, MAC_LENGTH as u8, 0, 0, 0];
pub(super) const TAG_LENGTH: usize = TAG_PREFIX.len() + MAC_LENGTH;

/// The secret of the tags. It is derived from the validator's key, so no damage can destroy it.
#[derive(Clone)]
pub struct FrameKey(Hmac<Sha256>);

impl FrameKey {
    pub fn new(secret_key: &SecretKey) -> Self {
        let mac = Hmac::new_from_slice(secret_key.expose_seed()).expect("HMAC accepts any key");
        Self(Mac::chain_update(mac, b"zkpot/log-frame"))
    }

    /// Returns the first item of the frame at `offset`, whose payload has `payload_length` bytes.
    pub(super) fn compute_tag(&self, offset: u64, payload_length: u64) -> Vec<u8> {
        let mac = self.0.clone().chain_update(offset.to_le_bytes());
        let mac = mac.chain_update(payload_length.to_le_bytes()).finalize().into_bytes();
        [&TAG_PREFIX[..], &mac[..MAC_LENGTH]].concat()
    }
}

impl fmt::Debug for FrameKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("FrameKey").finish_non_exhaustive()
    }
}
