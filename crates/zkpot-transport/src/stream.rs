//! The byte streams beneath TLS, which a test harness can replace.

use tokio::io::{AsyncRead, AsyncWrite};
use zkpot_ledger::PublicKey;

/// A reliable, ordered byte stream.
pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for T {}

/// Wraps each connection between validators, beneath TLS.
pub trait StreamDecorator: Send + Sync {
    /// Returns the stream that replaces `stream`. It is called inside a Tokio runtime, on both ends
    /// of a connection. Like TCP, the result may delay bytes or fail, but must not skip any.
    fn decorate_stream(&self, peer: PublicKey, stream: Box<dyn ByteStream>) -> Box<dyn ByteStream>;
}
