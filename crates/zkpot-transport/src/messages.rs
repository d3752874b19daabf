//! The messages between validators. `zkpot-consensus` defines those of the replica.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use zkpot_archive::ShardId;
use zkpot_consensus::{Message, WIRE_VERSION};
use zkpot_ledger::{BenchmarkDigest, Digest, Round};

/// The content of a frame.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the frequent one")]
pub enum PeerMessage {
    /// A message between replicas.
    Consensus(Message),
    /// A step of a benchmark's download.
    Benchmark(BenchmarkMessage),
    /// A message about old history.
    Archive(ArchiveMessage),
}

/// A message about a benchmark's file.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BenchmarkMessage {
    /// Asks for an `Offer`.
    Query(BenchmarkDigest),
    /// The sender holds the benchmark.
    Offer(BenchmarkDigest),
    /// Asks for the chunk with this index.
    ChunkRequest(BenchmarkDigest, u32),
    /// The chunk with this index.
    Chunk(BenchmarkDigest, u32, Bytes),
    /// Asks for a `Manifest`, of the original file or of one with this encoding.
    ManifestRequest(BenchmarkDigest, FileEncoding),
    /// The sender holds the benchmark, and serves these blocks.
    Manifest(BenchmarkDigest, BlockManifest),
    /// Asks for the blocks with these indexes, of the file with this encoding.
    BlockRequest(BenchmarkDigest, FileEncoding, Vec<u32>),
    /// Requested blocks, each with its index.
    Blocks(BenchmarkDigest, Vec<(u32, Vec<u8>)>),
}

/// The form in which a benchmark's file is transferred.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum FileEncoding {
    /// The stored file.
    Original,
    /// The compressed file of `docs/api.md`.
    Compressed,
}

/// The hashes by which a file can be fetched from several peers at once.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockManifest {
    /// Which file the blocks are of.
    pub encoding: FileEncoding,
    /// The SHA-256 hash of each block.
    pub block_hashes: Vec<Digest>,
}

impl BlockManifest {
    /// The length of every block but the last.
    pub const BLOCK_LENGTH: usize = 64 << 10;
}

impl BenchmarkMessage {
    /// Returns whether it asks for data. A retired peer supplies benchmarks, but gets none.
    pub fn is_request(&self) -> bool {
        matches!(
            self,
            Self::Query(_)
                | Self::ChunkRequest(..)
                | Self::ManifestRequest(..)
                | Self::BlockRequest(..)
        )
    }

    /// Returns the first wire version that has this message.
    pub fn get_wire_version(&self) -> u32 {
        match self {
            Self::Query(_) | Self::Offer(_) | Self::ChunkRequest(..) | Self::Chunk(..) => {
                WIRE_VERSION
            }
            _ => 6,
        }
    }
}

/// What one validator asks another about old history. The sender verifies every reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum ArchiveRequest {
    /// The recipient's inventory, signed with this nonce.
    Inventory(Digest),
    /// The manifest that belongs to a shard.
    Manifest(ShardId),
    /// The bytes of a shard, given by their offset and length.
    Piece(ShardId, u64, u32),
    /// A round's record, with its senders' signatures.
    Round(Round),
}

/// A request or a reply, with the id that the requester has chosen.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ArchiveMessage {
    /// A request, which the recipient answers with the same id.
    Request(u64, ArchiveRequest),
    /// The encoded value, if the sender has it. A thread of low priority decodes it.
    Reply(u64, Option<Bytes>),
}
