//! Simulated network conditions on real TCP connections, beneath TLS.

mod bank_link;
mod peer_link;

pub use self::bank_link::BankLink;
pub use self::peer_link::{LinkConditions, Network};
