//! Loopback ports that stay reserved while the validator that listens on them is down.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use crate::DevnetError;

/// Below the ephemeral ranges of Linux (from 32768), macOS (from 49152) and some virtual machine
/// images (from 16384), so that no outgoing connection takes the port of a stopped validator.
const PORT_RANGE: Range<u16> = 10_000..16_000;

/// A TCP port that no other devnet on this machine selects until the lease is dropped.
///
/// The lease is a UDP socket with the same number. It does not block the TCP listener, and the
/// kernel releases it however the process ends.
#[derive(Debug)]
pub struct PortLease {
    port: u16,
    _socket: UdpSocket,
}

impl PortLease {
    /// Reserves a free port.
    pub fn acquire_any() -> Result<Self, DevnetError> {
        let Range { start, end } = PORT_RANGE;
        let first_candidate = rand::random_range(PORT_RANGE);
        (first_candidate..end)
            .chain(start..first_candidate)
            .find_map(|port| Self::acquire_port(port).ok())
            .ok_or(DevnetError::NoFreePort { first_port: start, last_port: end - 1 })
    }

    /// Reserves `port`.
    pub fn acquire_port(port: u16) -> Result<Self, DevnetError> {
        let address = (Ipv4Addr::LOCALHOST, port);
        UdpSocket::bind(address)
            .and_then(|socket| TcpListener::bind(address).map(|_| Self { port, _socket: socket }))
            .map_err(|_| DevnetError::PortInUse(port))
    }

    /// Returns the port number.
    pub fn get_port(&self) -> u16 {
        self.port
    }
}

/// Returns the port of a `host:port` address or of a base URL.
pub(crate) fn parse_port(address: &str) -> Result<u16, DevnetError> {
    address
        .rsplit_once(':')
        .and_then(|(_, port)| port.parse().ok())
        .ok_or_else(|| DevnetError::MissingPort(address.to_owned()))
}
