//! The PROXY protocol, versions 1 and 2, by which a load balancer names a connection's source.
//!
//! Only the limits per address and the logs use that source. See `journal/load-balancers.md`.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;

use ipnet::IpNet;
use proxy_header::{ParseConfig, ProxyHeader};
use rustix::net::{RecvFlags, recv};
use serde::{Deserialize, Serialize};

/// The specification keeps a header within one TCP segment.
const MAX_HEADER_LENGTH: usize = 1_536;

/// The addresses and networks whose connections may begin with a PROXY header.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<String>")]
pub struct TrustedProxies(Vec<IpNet>);

impl TryFrom<Vec<String>> for TrustedProxies {
    type Error = String;

    fn try_from(entries: Vec<String>) -> Result<Self, String> {
        let parse_entry = |entry: &String| {
            entry.parse().or_else(|_| entry.parse::<IpAddr>().map(IpNet::from)).map_err(|_| {
                format!("{entry:?} is not an IP address or a network such as \"10.0.0.0/24\"")
            })
        };
        entries.iter().map(parse_entry).collect::<Result<_, _>>().map(Self)
    }
}

impl TrustedProxies {
    /// Returns whether no proxy is trusted.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A listener on `[::]` reports an IPv4 `address` in its IPv6 form, so both forms match.
    pub fn contains(&self, address: IpAddr) -> bool {
        let forms = [address, address.to_canonical()];
        self.0.iter().any(|network| forms.iter().any(|form| network.contains(form)))
    }
}

/// Removes a PROXY header from the start of the input, and returns the source that it names. It fails
/// with `WouldBlock` until there is input.
///
/// Input that does not begin with a whole header stays unread, so the proxy's machine can also connect
/// directly. A proxy must send its header at once.
pub fn read_proxy_header(socket: impl AsFd) -> io::Result<Option<SocketAddr>> {
    let mut buffer = [0; MAX_HEADER_LENGTH];
    let (length, _) = recv(&socket, &mut buffer, RecvFlags::PEEK | RecvFlags::DONTWAIT)?;
    let Ok((header, length)) = ProxyHeader::parse(&buffer[..length], ParseConfig::default()) else {
        return Ok(None);
    };
    let source = header.proxied_address().map(|addresses| addresses.source);
    recv(&socket, &mut buffer[..length], RecvFlags::DONTWAIT)?;
    Ok(source)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn removes_exactly_the_header_of_either_version() {
        let signature = "\r\n\r\n\0\r\nQUIT\n";
        let cases = [
            ("PROXY TCP4 192.0.2.1 192.0.2.2 258 443\r\n".into(), Some("192.0.2.1:258")),
            ("PROXY TCP6 2001:db8::1 ::1 258 443\r\n".into(), Some("[2001:db8::1]:258")),
            ("PROXY UNKNOWN\r\n".into(), None),
            // A no-op extension of one byte follows the addresses.
            (
                format!("{signature}\x21\x11\0\x10\n\0\0\x01\n\0\0\x02\x01\x02\0\x50\x04\0\x01\0"),
                Some("10.0.0.1:258"),
            ),
            (format!("{signature}\x20\0\0\0"), None),
            (String::new(), None),
        ];
        for (header, expected) in cases {
            let (mut client, server) = UnixStream::pair().unwrap();
            assert_eq!(read_proxy_header(&server).unwrap_err().kind(), io::ErrorKind::WouldBlock);
            let request = "POST /v1/direct HTTP/1.1\r\n";
            client.write_all([&header, request].concat().as_bytes()).unwrap();
            drop(client);
            let source = read_proxy_header(&server).unwrap().map(|source| source.to_string());
            assert_eq!(source.as_deref(), expected, "{header:?}");
            assert_eq!(io::read_to_string(server).unwrap(), request, "{header:?}");
        }
    }

    #[test]
    fn trusts_only_the_listed_addresses_and_networks() {
        let entries = ["192.0.2.1", "10.1.0.0/16", "fd00::/8"].map(String::from).to_vec();
        let proxies = TrustedProxies::try_from(entries).unwrap();
        let is_trusted = |address: &str| proxies.contains(address.parse().unwrap());
        assert_eq!(["192.0.2.1", "::ffff:10.1.2.3", "fd00::7"].map(is_trusted), [true; 3]);
        assert_eq!(["192.0.2.2", "10.2.0.1", "::1"].map(is_trusted), [false; 3]);
        let error = TrustedProxies::try_from(vec!["proxy.example".into()]).unwrap_err();
        assert!(error.starts_with("\"proxy.example\" is not an IP address"), "{error}");
    }
}
