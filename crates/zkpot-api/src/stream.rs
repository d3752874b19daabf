//! The frames of a stream: a lasting connection on which a bank and a validator send at any time.
//!
//! A frame is its length as a little-endian `u32`, and then its Borsh encoding.

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_ledger::{ConfigurationHash, DirectRequest, DirectResponse, Notice};

use crate::ApiError;

/// The ALPN protocol that selects a stream instead of HTTP.
pub const STREAM_PROTOCOL: &[u8] = b"zkpot/3";

/// The same stream, at a validator that also decodes [`Intent::WithdrawFinally`](zkpot_ledger::Intent).
/// A client offers both.
pub const NEWEST_STREAM_PROTOCOL: &[u8] = b"zkpot/4";

/// The ALPN entry of a second connection beside a silent one. No validator selects it, and one that is
/// behind postpones the handshake.
pub const SPARE_ALPN_ENTRY: &[u8] = b"zkpot-spare";

/// What a client sends on a stream.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the frequent one")]
pub enum ClientFrame {
    /// Fixes the arrival time of the request that it names.
    Notice(Notice),
    /// A request, with a number of the client's choice that its responses repeat.
    Request(u32, DirectRequest),
    /// Asks for a [`ServerFrame::Configuration`], which shows that the connection works.
    Ping,
    /// Bytes that the validator discards. They open the windows of a new connection.
    Padding(Vec<u8>),
}

/// What a validator sends on a stream.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the frequent one")]
pub enum ServerFrame {
    /// A response to the request with this number. A request can have none, or several before its final one.
    Response(u32, Result<DirectResponse, ApiError>),
    /// The newest configuration that the validator knows. It precedes each error, and answers a ping.
    Configuration(ConfigurationHash),
}
