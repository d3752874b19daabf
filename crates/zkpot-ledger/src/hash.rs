//! Domain-separated hashing. Every identifier and every signed message is computed here.

use std::io;

use borsh::BorshSerialize;
use sha2::{Digest as _, Sha256};

use crate::byte_array::define_byte_array;

define_byte_array! {
    /// A hash that needs no type of its own.
    Digest[32];
    /// Distinguishes one consortium's ledger from every other.
    ChainId[32];
    /// The hash of a [`Configuration`](crate::Configuration).
    ConfigurationHash[32];
    /// The hash of a [`RecordHeader`](crate::RecordHeader).
    RecordHash[32];
    /// The hash of a transaction's [`Header`](crate::Header).
    TransactionId[32];
    /// The hash of an [`Attempt`](crate::Attempt) or a [`Batch`](crate::Batch).
    AttemptId[32];
    /// The hash of a [`RelayPlan`](crate::RelayPlan).
    RelayId[32];
    /// The digest of a benchmark's salt, schema, rows and labels.
    BenchmarkDigest[32];
    /// A hiding commitment to one bank's model.
    Commitment[32];
}

/// The purpose of a hash or signature. A value from one domain is never valid in another.
///
/// The discriminants are part of the stored formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
#[borsh(use_discriminant = true)]
#[allow(missing_docs, reason = "each variant is named after the type that it covers")]
pub enum Domain {
    Configuration = 0,
    Change = 1,
    Header = 2,
    Proof = 3,
    Attempt = 4,
    RecordHeader = 5,
    MerkleLeaf = 6,
    MerkleNode = 7,
    Balances = 8,
    BenchmarkRelease = 9,
    ManifestContent = 10,
    Proposal = 11,
    Rules = 12,
    BankLeaf = 13,
    BankNode = 14,
    Predecessor = 15,
    Members = 16,
    ConfigurationContent = 17,
    Recovery = 18,
    Validators = 19,
    State = 20,
    Registrations = 21,
    RankedBanks = 22,
    StateChallenge = 23,
    Intent = 29,
    Notice = 30,
    // 31 is reserved.
    Vote = 32,
    Ack = 33,
    Closed = 34,
    Manifest = 35,
    Notarize = 36,
    Nullify = 37,
    Finalize = 38,
    RecoveryAnswer = 39,
    UnverifiedVote = 48,
    MemberVotes = 49,
    MemberAcks = 50,
    BatchAttempt = 51,
    Batch = 52,
    BatchRequest = 53,
    BatchNotice = 54,
    BatchIntent = 55,
    Authorization = 56,
    RelayPlan = 57,
    RelayPiece = 58,
    RelayRequest = 59,
    Piece = 64,
    ShardManifest = 65,
    Inventory = 66,
    SourceKey = 80,
    SourceId = 81,
}

/// Returns the SHA-256 of `"zkpot/1"`, the byte of `domain` and the Borsh encoding of `value`.
pub fn compute_hash<T: From<[u8; 32]>>(
    domain: Domain,
    value: &(impl BorshSerialize + ?Sized),
) -> T {
    let mut writer = HashWriter(Sha256::new_with_prefix(b"zkpot/1"));
    (domain, value).serialize(&mut writer).expect("hashed types have a total Borsh encoding");
    T::from(writer.0.finalize().into())
}

struct HashWriter(Sha256);

impl io::Write for HashWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
