//! The addresses of the switched network, and the path that a packet's header selects.
//!
//! All banks share one network namespace and the product's connector, which cannot choose a source
//! address. So a bank dials *its own* address, at the port of a validator, from [`EXCHANGE_ADDRESS`].
//! The switch swaps the two addresses, which leaves both checksums valid, and every validator also
//! has `EXCHANGE_ADDRESS`. The reply takes the same way back.

use std::net::Ipv4Addr;

pub const NETWORK: &str = "10.0.0.0/8";
pub const BANK_NETWORK: &str = "10.128.0.0/9";
/// The source of the reads that observe the validators. Its packets have no delay.
pub const OBSERVER_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
pub const EXCHANGE_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 2);
const FIRST_VALIDATOR_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 1, 0, 0);
/// That of every client that is no bank. Those of the banks follow.
const FIRST_CLIENT_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 128, 0, 1);
const FIRST_PORT: u16 = 1024;
const TCP_PROTOCOL: u8 = 6;

/// Returns the address of a validator, and the first of its two ports.
pub fn get_validator_address(process_index: usize) -> (Ipv4Addr, usize) {
    let address = FIRST_VALIDATOR_ADDRESS.to_bits() + process_index as u32;
    (address.into(), usize::from(FIRST_PORT) + 2 * process_index)
}

pub fn get_client_address(bank: Option<usize>) -> Ipv4Addr {
    (FIRST_CLIENT_ADDRESS.to_bits() + bank.map_or(0, |bank| bank as u32 + 1)).into()
}

/// The path of a packet. Validators are named by process index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Path {
    BankToValidator { bank: Option<usize>, validator: usize },
    ValidatorToBank { validator: usize, bank: Option<usize> },
    BetweenValidators { sender: usize, receiver: usize },
    ObserverToValidator { validator: usize },
    ValidatorToObserver,
}

impl Path {
    /// Returns the validator that receives the packet, or `None` for the load generator.
    pub fn get_receiver(self) -> Option<usize> {
        match self {
            Self::BankToValidator { validator, .. } | Self::ObserverToValidator { validator } => {
                Some(validator)
            }
            Self::BetweenValidators { receiver, .. } => Some(receiver),
            Self::ValidatorToBank { .. } | Self::ValidatorToObserver => None,
        }
    }
}

/// Returns the path of a `packet` from the validator `sender`, or else from the load generator, and
/// rewrites its addresses for the receiver. Only TCP over IPv4 has a path.
pub fn route_packet(packet: &mut [u8], sender: Option<usize>) -> Option<Path> {
    let header: &[u8; 20] = packet.first_chunk()?;
    (header[0] >> 4 == 4 && header[9] == TCP_PROTOCOL).then_some(())?;
    let destination = u32::from_be_bytes(*header.last_chunk()?);
    if let Some(client_index) = destination.checked_sub(FIRST_CLIENT_ADDRESS.to_bits()) {
        let bank = (client_index as usize).checked_sub(1);
        let tcp_header = packet.get(4 * usize::from(header[0] & 15)..)?;
        let port = u16::from_be_bytes(*tcp_header.get(2..)?.first_chunk()?);
        packet[12..20].rotate_left(4);
        return Some(match sender {
            Some(validator) => Path::ValidatorToBank { validator, bank },
            None => Path::BankToValidator {
                bank,
                validator: (port.checked_sub(FIRST_PORT)? / 2).into(),
            },
        });
    }
    let receiver = destination.checked_sub(FIRST_VALIDATOR_ADDRESS.to_bits());
    match (sender, receiver.map(|index| index as usize)) {
        (Some(sender), Some(receiver)) => Some(Path::BetweenValidators { sender, receiver }),
        (None, Some(validator)) => Some(Path::ObserverToValidator { validator }),
        (Some(_), None) => Some(Path::ValidatorToObserver),
        (None, None) => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_packet(source: Ipv4Addr, destination: Ipv4Addr, port: usize) -> Vec<u8> {
        let start = [0x45, 0, 0, 0, 0, 0, 0, 0, 0, TCP_PROTOCOL, 0, 0];
        [&start[..], &source.octets(), &destination.octets(), &(port as u32).to_be_bytes()].concat()
    }

    #[test]
    fn shows_a_validator_the_address_of_the_bank() {
        let (address, port) = (get_client_address(Some(300)), get_validator_address(5).1 + 1);
        for (sender, expected) in [
            (None, Path::BankToValidator { bank: Some(300), validator: 5 }),
            (Some(5), Path::ValidatorToBank { validator: 5, bank: Some(300) }),
        ] {
            let mut packet = build_packet(EXCHANGE_ADDRESS, address, port);
            assert_eq!(route_packet(&mut packet, sender), Some(expected));
            assert_eq!(packet, build_packet(address, EXCHANGE_ADDRESS, port));
            assert_eq!(route_packet(&mut packet[..19], sender), None);
        }
    }

    #[test]
    fn forwards_a_packet_between_validators_unchanged() {
        let [(source, _), (destination, port)] = [1, 256].map(get_validator_address);
        let mut packet = build_packet(source, destination, port);
        let expected = Path::BetweenValidators { sender: 1, receiver: 256 };
        assert_eq!(route_packet(&mut packet, Some(1)), Some(expected));
        assert_eq!(packet, build_packet(source, destination, port));
    }
}
