//! Ed25519 keys and signatures under the ZIP 215 rules, where single and batch verification agree.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{SigningKey, VerificationKey};
use rand::RngExt;
use zkpot_files::{Access, FileFormat};

use crate::Digest;
use crate::byte_array::define_byte_array;
use crate::signature_batch::BatchEquation;

define_byte_array! {
    /// An Ed25519 public key.
    PublicKey[32];
    /// An Ed25519 signature.
    Signature[64];
}

impl PublicKey {
    /// Returns whether this is a curve point, and not one of small order, for which ZIP 215 lets
    /// anyone sign.
    pub fn is_well_formed(&self) -> bool {
        CompressedEdwardsY(self.0).decompress().is_some_and(|point| !point.is_small_order())
    }
}

/// Signs domain-separated digests.
pub trait Signer: Send + Sync {
    /// Returns the key that verifies the signatures.
    fn get_public_key(&self) -> PublicKey;
    /// Signs an output of [`compute_hash`](crate::compute_hash).
    fn sign_digest(&self, digest: &Digest) -> Signature;
}

/// Verifies what a [`Signer`] signs. The product uses [`Ed25519`]; a simulation uses a cheaper one.
pub trait SignatureScheme: fmt::Debug + Send + Sync {
    /// Returns whether `signature` is the signature of `key` on `digest`.
    fn is_valid(&self, digest: &Digest, key: &PublicKey, signature: &Signature) -> bool;

    /// Returns whether all `signatures` are valid. A large batch costs less per signature.
    fn are_all_valid(&self, signatures: &[SignedDigest]) -> bool {
        signatures.iter().all(|entry| self.is_valid(&entry.digest, &entry.key, &entry.signature))
    }

    /// Equals [`are_all_valid`](Self::are_all_valid), for the votes of admission certificates and the
    /// signatures of requests. A validator overrides it with faster arithmetic.
    fn are_votes_valid(&self, votes: &[SignedDigest]) -> bool {
        self.are_all_valid(votes)
    }
}

/// One signature, with all that is needed to verify it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SignedDigest {
    /// What was signed.
    pub digest: Digest,
    /// The signer.
    pub key: PublicKey,
    /// The signature.
    pub signature: Signature,
}

/// The signature scheme of [`SecretKey`].
#[derive(Clone, Copy, Debug)]
pub struct Ed25519;

impl SignatureScheme for Ed25519 {
    fn is_valid(&self, digest: &Digest, key: &PublicKey, signature: &Signature) -> bool {
        VerificationKey::try_from(key.0)
            .and_then(|key| key.verify(&signature.0.into(), &digest.0))
            .is_ok()
    }

    fn are_all_valid(&self, signatures: &[SignedDigest]) -> bool {
        BatchEquation::new(signatures).is_some_and(|equation| equation.is_satisfied())
    }
}

/// An Ed25519 secret key.
#[derive(Clone)]
pub struct SecretKey(SigningKey);

impl SecretKey {
    /// Draws a key from a generator that the operating system seeds.
    pub fn generate() -> Self {
        Self::from_seed(rand::rng().random())
    }

    /// Derives the key from its RFC 8032 seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from(seed))
    }

    /// Returns the RFC 8032 seed, for the TLS library.
    pub fn expose_seed(&self) -> &[u8; 32] {
        self.0.as_bytes()
    }
}

impl Signer for SecretKey {
    fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.verification_key().into())
    }

    fn sign_digest(&self, digest: &Digest) -> Signature {
        Signature(self.0.sign(&digest.0).into())
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("SecretKey").field(&self.get_public_key()).finish()
    }
}

impl BorshSerialize for SecretKey {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.expose_seed())
    }
}

impl BorshDeserialize for SecretKey {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        BorshDeserialize::deserialize_reader(reader).map(Self::from_seed)
    }
}

impl FileFormat for SecretKey {
    const NAME: &'static str = "secret key";
    const MAGIC: [u8; 8] = *b"ZKPOTKEY";
    const MAX_LENGTH: u64 = 1024;
    const ACCESS: Access = Access::OwnerOnly;
    const REFUSES_WORLD_ACCESS: bool = true;
}
