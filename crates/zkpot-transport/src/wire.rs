//! The bytes on a peer connection.
//!
//! The dialer completes a mutually authenticated TLS handshake, sends a [`Hello`] and reads the
//! listener's boot id. Then it only sends frames: a little-endian `u32` length and a Borsh-encoded
//! [`PeerMessage`], or a [`RelayMessage`](crate::RelayMessage) on the relay connection.
//!
//! The handshake negotiates the wire version by ALPN. Another ALPN entry names the dialer's key, so
//! that the listener refuses an unknown one before any cryptography. TLS then proves the key.

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use zkpot_consensus::{NEWEST_WIRE_VERSION, TrafficClass, WIRE_VERSION};
use zkpot_ledger::{BootId, ConfigurationHash, PublicKey, Round};

use crate::messages::PeerMessage;

/// Precedes the dialer's hexadecimal key in an ALPN entry.
pub(crate) const DIALER_ALPN_PREFIX: &str = "zkpot-peer/";

/// The limit on everything from the TCP connection to the first frame.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A peer that accepts no byte for this long is disconnected, which frees its queues.
pub(crate) const WRITE_TIMEOUT: Duration = Duration::from_secs(15);
/// The path to a peer is down once an inbound connection receives no segment for this long, not
/// even the reply to a keepalive. Its link is then reset, because TCP's exponential backoff would
/// outlast a partition by as long again.
///
/// An outbound connection cannot use this timeout: Linux also applies it to a zero window.
pub(crate) const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(5);
/// Sends three keepalives within [`KEEPALIVE_TIMEOUT`].
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(2)).with_interval(Duration::from_secs(1));

/// Why a peer connection was refused or closed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ConnectionError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the {0} timed out")]
    Timeout(&'static str),
    #[error("the remote end does not speak the zkpot peer protocol")]
    WrongProtocol,
    #[error("a PROXY header is invalid, or its sender is not in trusted_proxies")]
    UnexpectedProxyHeader,
    #[error(
        "the peer offers no wire version from {WIRE_VERSION} to {NEWEST_WIRE_VERSION}; upgrade it"
    )]
    UnsupportedWireVersion,
    #[error("the peer has genesis {actual}, expected {expected}")]
    WrongGenesis { expected: ConfigurationHash, actual: ConfigurationHash },
    #[error("key {0} is not a peer's")]
    UnknownPeer(PublicKey),
    #[error("the peer does not hold key {0}")]
    WrongKey(PublicKey),
    #[error("a frame has {length} bytes, over the limit of {max_length}")]
    FrameTooLarge { length: usize, max_length: usize },
    #[error("no stored change of the validators follows the configuration of round {0}")]
    NoLaterChange(Round),
    #[error("the address is no longer the peer's")]
    Moved,
    #[error("the peer closed the connection")]
    Closed,
    #[error("the peer restarted")]
    Restarted,
    #[error("the peer has not answered TCP keepalives for {KEEPALIVE_TIMEOUT:?}")]
    Unreachable,
}

/// What a connection carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    Messages(TrafficClass),
    Relay,
}

impl Lane {
    pub const COUNT: usize = TrafficClass::ALL.len() + 1;

    pub fn get_index(self) -> usize {
        match self {
            Self::Messages(class) => class as usize,
            Self::Relay => TrafficClass::ALL.len(),
        }
    }
}

impl BorshSerialize for Lane {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.get_index() as u8).serialize(writer)
    }
}

impl BorshDeserialize for Lane {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            index if usize::from(index) == Self::Relay.get_index() => Ok(Self::Relay),
            index => borsh::from_slice(&[index]).map(Self::Messages),
        }
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Hello {
    pub genesis_hash: ConfigurationHash,
    pub boot_id: BootId,
    pub lane: Lane,
}

impl Hello {
    pub const LENGTH: usize = 49;
}

impl PeerMessage {
    pub(crate) fn get_class(&self) -> TrafficClass {
        match self {
            Self::Consensus(message) => message.get_class(),
            Self::Benchmark(_) | Self::Archive(_) => TrafficClass::CatchUp,
        }
    }

    pub(crate) fn get_wire_version(&self) -> u32 {
        match self {
            Self::Consensus(message) => message.get_wire_version(),
            Self::Benchmark(message) => message.get_wire_version(),
            Self::Archive(_) => WIRE_VERSION,
        }
    }

    /// Returns the frame, or an error if the recipient would refuse its length.
    pub(crate) fn encode_frame(&self) -> Result<Bytes, ConnectionError> {
        encode_frame(self, get_max_frame_length(self.get_class()))
    }
}

/// Returns the frame of `message`, or an error if its encoding is longer than `max_length`.
pub(crate) fn encode_frame(
    message: &impl BorshSerialize,
    max_length: usize,
) -> Result<Bytes, ConnectionError> {
    let length = borsh::object_length(message)?;
    check_frame_length(length, max_length)?;
    let mut frame = Vec::with_capacity(size_of::<u32>() + length);
    (length as u32, message).serialize(&mut frame)?;
    Ok(frame.into())
}

/// Returns the ALPN names of the wire versions, in descending order.
pub(crate) fn list_alpn_protocols() -> Vec<Vec<u8>> {
    (WIRE_VERSION..=NEWEST_WIRE_VERSION).rev().map(encode_alpn_protocol).collect()
}

/// Returns the ALPN entries of a dialer with `public_key`.
pub(crate) fn list_dialer_protocols(public_key: PublicKey) -> Vec<Vec<u8>> {
    [list_alpn_protocols(), vec![format!("{DIALER_ALPN_PREFIX}{public_key}").into_bytes()]].concat()
}

/// Returns the wire version of a connection that negotiated `alpn_protocol`.
pub(crate) fn parse_wire_version(alpn_protocol: Option<&[u8]>) -> Result<u32, ConnectionError> {
    let is_negotiated = |version: &u32| alpn_protocol == Some(&encode_alpn_protocol(*version));
    (WIRE_VERSION..=NEWEST_WIRE_VERSION)
        .find(is_negotiated)
        .ok_or(ConnectionError::UnsupportedWireVersion)
}

fn encode_alpn_protocol(wire_version: u32) -> Vec<u8> {
    format!("zkpot/{wire_version}").into_bytes()
}

pub(crate) fn get_max_frame_length(class: TrafficClass) -> usize {
    // One more byte holds the variant of the `PeerMessage`.
    class.get_max_message_length() + 1
}

pub(crate) fn check_frame_length(length: usize, max_length: usize) -> Result<(), ConnectionError> {
    if length > max_length {
        return Err(ConnectionError::FrameTooLarge { length, max_length });
    }
    Ok(())
}

pub(crate) async fn write_value(
    stream: &mut (impl AsyncWrite + Unpin),
    value: impl BorshSerialize,
) -> io::Result<()> {
    let bytes = borsh::to_vec(&value)?;
    stream.write_all(&bytes).await?;
    stream.flush().await
}

/// Reads a value whose encoding has exactly `length` bytes.
pub(crate) async fn read_value<T: BorshDeserialize>(
    stream: &mut (impl AsyncRead + Unpin),
    length: usize,
) -> io::Result<T> {
    let mut bytes = vec![0; length];
    stream.read_exact(&mut bytes).await?;
    borsh::from_slice(&bytes)
}

pub(crate) async fn run_with_timeout<T>(
    step: &'static str,
    timeout: Duration,
    operation: impl Future<Output = Result<T, ConnectionError>>,
) -> Result<T, ConnectionError> {
    tokio::time::timeout(timeout, operation).await.unwrap_or(Err(ConnectionError::Timeout(step)))
}

pub(crate) fn configure_inbound_socket(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    set_user_timeout(stream, KEEPALIVE_TIMEOUT)?;
    SockRef::from(stream).set_tcp_keepalive(&KEEPALIVE)
}

/// Fails the connection once data or keepalives stay unacknowledged or unsent for `timeout`.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables, reason = "only Linux has the option"))]
pub(crate) fn set_user_timeout(stream: &TcpStream, timeout: Duration) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    SockRef::from(stream).set_tcp_user_timeout(Some(timeout))?;
    Ok(())
}
