//! What a validator takes from its surroundings. A test harness substitutes faulty versions.

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use futures::future::BoxFuture;
use zkpot_consensus::Message;
use zkpot_ledger::{Configuration, Piece, PublicKey, Round, SecretKey, SignedProposal};
use zkpot_secrets::Keyring;
use zkpot_transport::{ArchiveRequest, BenchmarkMessage, ByteStream, StreamDecorator};

/// The source of the time that deadlines are compared with.
pub trait WallClock: Send + Sync {
    /// Returns the current time. It may jump in either direction.
    fn get_time(&self) -> SystemTime;

    /// Returns the current time in Unix milliseconds.
    fn get_time_ms(&self) -> u64 {
        let elapsed = self.get_time().duration_since(UNIX_EPOCH).unwrap_or_default();
        elapsed.as_millis().try_into().unwrap_or(u64::MAX)
    }
}

/// The operating system's clock.
#[derive(Clone, Copy, Debug)]
pub struct SystemClock;

impl WallClock for SystemClock {
    fn get_time(&self) -> SystemTime {
        SystemTime::now()
    }
}

/// Rewrites what the consensus core sends, to make a validator Byzantine.
pub trait MessageDecorator: Send + Sync {
    /// Returns the messages that `recipient` gets instead of `message`.
    fn decorate_message(&self, recipient: PublicKey, message: &Message) -> Vec<Message>;

    /// Returns what a peer gets instead of the blocks or the chunk in `reply`, or `None` for silence.
    fn decorate_benchmark_reply(&self, reply: BenchmarkMessage) -> Option<BenchmarkMessage> {
        Some(reply)
    }

    /// Returns what the peers get instead of the own `piece` of a relay, or `None` for silence.
    fn decorate_piece(&self, piece: Piece) -> Option<Piece> {
        Some(piece)
    }
}

/// Rewrites the answers about old history, to make a validator Byzantine.
pub trait ArchiveDecorator: Send + Sync {
    /// Returns the reply that replaces `value`, or `None` for silence.
    fn decorate_reply(
        &self,
        request: ArchiveRequest,
        value: Option<Bytes>,
    ) -> Option<Option<Bytes>>;
}

/// The protocol that a client's connection has negotiated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientProtocol {
    /// HTTP/1.1.
    Http,
    /// The frames of [`zkpot_api::STREAM_PROTOCOL`].
    Frames,
}

/// Wraps each connection of a client that has presented a key, above TLS.
pub trait ClientStreamDecorator: Send + Sync {
    /// Returns the stream that replaces the decrypted `stream`. Arrival stamps stay right only if the
    /// result polls `stream` on the task that polls the result.
    fn decorate_client_stream(
        &self,
        client: PublicKey,
        protocol: ClientProtocol,
        stream: Box<dyn ByteStream>,
    ) -> Box<dyn ByteStream>;
}

/// Checks an approved change of the validators against the newest configuration, and confirms it with the
/// validator's key. It returns the confirmation's round, or why there is none.
pub type ProposalConfirmer = fn(
    Arc<SecretKey>,
    Arc<Configuration>,
    SignedProposal,
) -> BoxFuture<'static, Result<Round, String>>;

/// The surroundings of one validator. The default injects no fault.
#[derive(Clone)]
pub struct Environment {
    /// The most file descriptors that the validator plans to use, if the process allows more.
    pub max_descriptor_count: usize,
    /// The wall clock. Timeouts use the monotonic clock instead.
    pub clock: Arc<dyn WallClock>,
    /// The decorator of peer connections.
    pub stream_decorator: Option<Arc<dyn StreamDecorator>>,
    /// The decorator of outgoing consensus messages.
    pub message_decorator: Option<Arc<dyn MessageDecorator>>,
    /// The decorator of replies about old history.
    pub archive_decorator: Option<Arc<dyn ArchiveDecorator>>,
    /// The decorator of clients' connections.
    pub client_stream_decorator: Option<Arc<dyn ClientStreamDecorator>>,
    /// Decrypts the validator's key file.
    pub keyring: Keyring,
    /// The program supplies it, because it needs a client. Without it the validator confirms nothing.
    pub proposal_confirmer: Option<ProposalConfirmer>,
}

impl Default for Environment {
    fn default() -> Self {
        Self {
            max_descriptor_count: usize::MAX,
            clock: Arc::new(SystemClock),
            stream_decorator: None,
            message_decorator: None,
            archive_decorator: None,
            client_stream_decorator: None,
            keyring: Keyring::default(),
            proposal_confirmer: None,
        }
    }
}
