//! `links = "tcp"`: network conditions beneath the kernel's TCP, which thus has its slow start, its
//! retransmissions and packets of 1,500 bytes.

mod addresses;
mod namespace;
mod switch;
#[cfg(test)]
mod tests;

use std::io;
use std::net::Ipv4Addr;

use futures::future::BoxFuture;
use zkpot_client::{ByteStream, Connector, TcpConnector};
use zkpot_ledger::Validator;

use self::addresses::get_client_address;
pub use self::addresses::get_validator_address;
pub use self::namespace::enter_namespace;
pub use self::switch::Switch;

/// The product's connector, on one bank's path through the [`Switch`].
#[derive(Debug)]
pub struct SwitchedConnector(Ipv4Addr);

impl SwitchedConnector {
    /// Creates the connector of a bank, or of any other client.
    pub fn new(bank: Option<usize>) -> Self {
        Self(get_client_address(bank))
    }
}

impl Connector for SwitchedConnector {
    fn connect<'a>(
        &'a self,
        validator: &'a Validator,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn ByteStream>>> {
        Box::pin(async move {
            let (_, port) = address.rsplit_once(':').ok_or(io::ErrorKind::InvalidInput)?;
            TcpConnector.connect(validator, &format!("{}:{port}", self.0)).await
        })
    }
}
