//! Old proofs and holdouts as Reed-Solomon shards across the validators, without I/O.
//!
//! - A period's proofs and holdouts are its [`Blob`]s. The records say which they are, and
//!   authenticate their bytes.
//! - A [`Code`] turns the blobs into one shard per validator. Any f + 1 shards restore them.
//! - A [`Manifest`] has the hash of every piece of every shard, which exposes a wrong piece.
//! - Each validator signs an [`Inventory`] of its shards. A [`ShardAvailability`] combines them, and decides which shards
//!   to write, and what may be deleted.
//!
//! `docs/history.md` specifies the rules.

mod availability;
mod blob;
mod code;
mod inventory;
mod manifest;

pub use availability::{Encoding, Margin, ShardAvailability};
pub use blob::{Blob, BlobId, list_blobs};
pub use code::{Code, MAX_PIECE_LENGTH, ShardIndex};
pub use inventory::{Holding, Inventory, ShardId, SignedInventory};
pub use manifest::{Manifest, Stripe};
