//! The interfaces through which the transport delivers messages and reads the ledger.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::OwnedSemaphorePermit;
use zkpot_consensus::{HeaderComparison, Message, Timestamp};
use zkpot_ledger::{
    CommitteeChange, Configuration, FinalHeader, Piece, PublicKey, RelayId, Round, SnapshotError,
};

use crate::messages::{ArchiveMessage, BenchmarkMessage};

/// A received message of the replica.
pub struct ConsensusDelivery {
    /// The decoded message.
    pub message: Message,
    /// When the last byte of its frame was read.
    pub arrival_time: Timestamp,
    /// Its share of the connection's receive window, which is held until the message is handled.
    pub permit: OwnedSemaphorePermit,
}

/// Consumes what arrives on the links. Its methods run on the network threads, and must not block.
///
/// Each `permit` is the message's share of the connection's receive window. While the handler holds the
/// whole window, the connection is not read.
pub trait MessageHandler: Send + Sync {
    /// Handles consecutive messages of one connection. Unless `is_urgent`, they are routine heartbeats
    /// that may wait. It calls `charge_cpu_time` with the cost of their signatures, before it queues them.
    fn handle_consensus_messages(
        &self,
        peer: PublicKey,
        deliveries: Vec<ConsensusDelivery>,
        is_urgent: bool,
        charge_cpu_time: &dyn Fn(Duration),
    );

    /// Handles a step of a benchmark's download.
    fn handle_benchmark_message(
        &self,
        peer: PublicKey,
        message: BenchmarkMessage,
        permit: OwnedSemaphorePermit,
    );

    /// Handles a request or a reply about old history.
    fn handle_archive_message(
        &self,
        peer: PublicKey,
        message: ArchiveMessage,
        permit: OwnedSemaphorePermit,
    );

    /// Handles what `peer` has sent as its own pieces. The handler must bound the memory that it keeps.
    fn handle_pieces(&self, peer: PublicKey, pieces: Vec<(RelayId, Piece)>);

    /// The link to the replica's peer `peer` can send the messages of `wire_version`, and may have dropped
    /// earlier ones.
    fn handle_connection(&self, peer: PublicKey, wire_version: u32);

    /// The link to `peer` has failed.
    fn handle_disconnection(&self, peer: PublicKey);
}

/// The changes of the validator set that this validator can prove, and those that were proven to it.
pub trait CommitteeChanges: Send + Sync {
    /// Returns whether the ledger has a configuration other than the genesis.
    fn has_changes(&self) -> bool;

    /// Returns whether `key` is a validator of one of the ledger's open rounds.
    fn is_ledger_validator(&self, key: &PublicKey) -> bool;

    /// Returns the change that follows the configuration of `known_round`. It blocks.
    fn read_change(&self, known_round: Round) -> Option<CommitteeChange>;

    /// Returns false while this validator reaches a quorum, and so needs no unknown dialer.
    fn is_accepting(&self) -> bool;

    /// Returns the newest configuration of the ledger or of a proven change.
    fn get_known_configuration(&self) -> Arc<Configuration>;

    /// Verifies `change`, so that its validators become peers. It blocks.
    fn adopt_change(&self, change: CommitteeChange) -> Result<(), SnapshotError>;
}

/// Compares the stored headers with those of validators that have no link to this one (rule R10).
pub trait ForkDetector: Send + Sync {
    /// Returns the addresses that validators have had, the newest first. It blocks.
    fn list_former_addresses(&self) -> Vec<FormerAddress>;

    /// Returns whether this validator reaches a quorum.
    fn has_quorum(&self) -> bool;

    /// Returns the last round whose record is stored.
    fn get_final_round(&self) -> Round;

    /// Returns the stored header of `round`. It blocks.
    fn read_header(&self, round: Round) -> Option<FinalHeader>;

    /// Compares `other` with the stored header, and publishes it if it proves a fork. It blocks.
    fn check_header(&self, other: FinalHeader) -> Option<HeaderComparison>;
}

/// A key and peer address that an earlier configuration has, and the newest lacks.
pub struct FormerAddress {
    /// The validator's key in that configuration.
    pub key: PublicKey,
    /// Its `host:port` in that configuration.
    pub address: String,
    /// The last round in which it had both.
    pub last_round: Round,
    /// The member that has `address` now.
    pub current_key: Option<PublicKey>,
}
