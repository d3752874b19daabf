//! Tunnels through an HTTP CONNECT proxy. TLS runs inside the tunnel, so keys stay pinned.

use std::net::IpAddr;
use std::time::Duration;
use std::{env, fmt, io};

use bytes::Bytes;
use futures::future::{BoxFuture, try_join};
use http_body_util::Empty;
use hyper::client::conn::http1;
use hyper::header::{HOST, PROXY_AUTHORIZATION};
use hyper::{Request, Uri};
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use hyper_util::rt::TokioIo;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use tokio_rustls::rustls::pki_types::DnsName;
use zkpot_ledger::Validator;
use zkpot_tls::connect_tcp;

use super::{ByteStream, Connector, TcpConnector};

/// Includes the proxy's name look-up, which takes 5 s if its first name server is down.
const TUNNEL_TIMEOUT: Duration = Duration::from_secs(7);
const EXPECTED_FORM: &str = "http://[USER:PASSWORD@]HOST:PORT, with percent-encoded credentials";

/// The URL of a proxy, or the empty string for none. `Debug` omits its credentials.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct ProxyUrl(String);

impl TryFrom<String> for ProxyUrl {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let url = Self(text);
        let proxy = url.create_matcher("").intercept(&Uri::from_static("https://validator"));
        // With an unescaped delimiter in the password, a part of it would be taken for the host.
        let has_host_after_credentials = |uri: &Uri| {
            let suffix = url.0.rsplit_once('@').map(|(_, suffix)| suffix.trim_end_matches('/'));
            suffix.is_none_or(|suffix| uri.authority().is_some_and(|host| host == suffix))
        };
        let is_valid = |uri: &Uri| {
            uri.scheme_str() == Some("http")
                && has_host_after_credentials(uri)
                && url::Url::parse(&uri.to_string()).is_ok()
        };
        if url.0.is_empty() || proxy.is_some_and(|proxy| is_valid(proxy.uri())) {
            return Ok(url);
        }
        Err(format!("the proxy URL is invalid, expected {EXPECTED_FORM}"))
    }
}

impl ProxyUrl {
    fn create_matcher(&self, no_proxy: &str) -> Matcher {
        Matcher::builder().all(&self.0).no(no_proxy).build_lossy()
    }
}

impl fmt::Debug for ProxyUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.create_matcher("").fmt(formatter)
    }
}

/// An entry of `no_proxy`.
#[derive(Debug)]
struct Exemption {
    /// A domain, IP address, CIDR block or `*`, as [`Matcher`] takes it.
    hosts: String,
    port: Option<u16>,
}

impl Exemption {
    fn parse_list(text: &str) -> impl Iterator<Item = Result<Self, String>> {
        text.split([',', ';']).flat_map(str::split_whitespace).map(|entry| {
            Self::parse_entry(entry).ok_or_else(|| {
                format!("no_proxy has {entry:?}, expected HOST[:PORT], a CIDR block or *")
            })
        })
    }

    fn parse_entry(entry: &str) -> Option<Self> {
        if entry == "*" || entry.parse::<ipnet::IpNet>().is_ok() || entry.parse::<IpAddr>().is_ok()
        {
            return Some(Self { hosts: entry.into(), port: None });
        }
        let address = entry.split_once("://").map_or(entry, |(_, address)| address);
        let address = address.trim_start_matches("*.").trim_start_matches('.');
        // The scheme `tcp` has no default port, which the parser would drop.
        let url = url::Url::parse(&format!("tcp://{address}")).ok()?;
        let hosts = normalize_host(url.host_str()?)?;
        matches!(url.path(), "" | "/").then_some(Self { hosts, port: url.port() })
    }
}

/// Returns the canonical form of `host`, or `None` if it is no DNS name or IP address.
pub fn normalize_host(host: &str) -> Option<String> {
    match url::Host::parse(host).ok()? {
        url::Host::Domain(name) => {
            DnsName::try_from(name.as_str()).is_ok().then(|| name.trim_end_matches('.').into())
        }
        url::Host::Ipv4(address) => Some(address.to_string()),
        url::Host::Ipv6(address) => Some(address.to_canonical().to_string()),
    }
}

/// Connects through a proxy, and directly to the hosts that are exempt from it.
#[derive(Debug)]
pub(crate) struct ProxyConnector {
    proxy: ProxyUrl,
    exemptions: Vec<Exemption>,
    /// An invalid `HTTPS_PROXY` or `no_proxy` fails only the connections that would use the proxy.
    setting_error: Option<String>,
    is_from_environment: bool,
}

impl ProxyConnector {
    /// Takes a client configuration's `proxy` and `no_proxy`. Without `proxy`, the environment
    /// supplies the proxy and further exempt hosts.
    pub(crate) fn new(proxy: Option<&ProxyUrl>, no_proxy: &[String]) -> Self {
        Self::with_environment(proxy, no_proxy, |name| env::var(name).ok())
    }

    fn with_environment(
        proxy: Option<&ProxyUrl>,
        no_proxy: &[String],
        read_variable: impl Fn(&str) -> Option<String>,
    ) -> Self {
        let no_proxy = no_proxy.join(",");
        let setting_error = Exemption::parse_list(&no_proxy).find_map(Result::err);
        let mut exemptions = Vec::from_iter(Exemption::parse_list(&no_proxy).flatten());
        if let Some(proxy) = proxy.cloned() {
            return Self { proxy, exemptions, setting_error, is_from_environment: false };
        }
        let read_first_variable = |names: [&str; 2]| {
            let mut values = names.into_iter().filter_map(&read_variable);
            values.find(|value| !value.is_empty()).unwrap_or_default()
        };
        // Other programs share the variable, so an entry in their syntax is no error.
        let no_proxy = read_first_variable(["NO_PROXY", "no_proxy"]);
        exemptions.extend(Exemption::parse_list(&no_proxy).flatten());
        let proxy = ProxyUrl::try_from(read_first_variable(["HTTPS_PROXY", "https_proxy"]));
        let url_error = proxy.as_ref().err().map(|cause| format!("HTTPS_PROXY: {cause}"));
        let proxy = proxy.unwrap_or_else(|_| ProxyUrl("proxy.invalid".into()));
        let setting_error = url_error.or(setting_error);
        Self { proxy, exemptions, setting_error, is_from_environment: true }
    }

    /// Returns the proxy for `api_url`, or `None` for a direct connection.
    fn select_proxy(&self, api_url: &str) -> io::Result<Option<Intercept>> {
        // The URL crate lowercases the host, and encodes an international name.
        let url = url::Url::parse(api_url).map_err(io::Error::other)?;
        let uri: Uri = url.as_str().parse().map_err(io::Error::other)?;
        if self.is_from_environment && (url.scheme() != "https" || is_loopback(&url)) {
            return Ok(None);
        }
        let port = url.port_or_known_default();
        let exemptions =
            self.exemptions.iter().filter(|entry| entry.port.is_none() || entry.port == port);
        let no_proxy = Vec::from_iter(exemptions.map(|entry| entry.hosts.as_str())).join(",");
        match (self.proxy.create_matcher(&no_proxy).intercept(&uri), &self.setting_error) {
            (Some(_), Some(cause)) => Err(io::Error::other(cause.clone())),
            (proxy, _) => Ok(proxy),
        }
    }
}

impl Connector for ProxyConnector {
    fn connect<'a>(
        &'a self,
        validator: &'a Validator,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn ByteStream>>> {
        Box::pin(async move {
            match self.select_proxy(&validator.api_url)? {
                Some(proxy) => open_tunnel(&proxy, address).await,
                None => TcpConnector.connect(validator, address).await,
            }
        })
    }

    fn resolve_host<'a>(
        &'a self,
        validator: &'a Validator,
        address: &'a str,
    ) -> BoxFuture<'a, Vec<std::net::SocketAddr>> {
        match self.select_proxy(&validator.api_url) {
            Ok(None) => TcpConnector.resolve_host(validator, address),
            // A proxy resolves the name itself.
            _ => Box::pin(async { Vec::new() }),
        }
    }

    fn describe_proxy(&self, validator: &Validator) -> Option<String> {
        let address = get_address(&self.select_proxy(&validator.api_url).ok()??);
        let origin = if self.is_from_environment { " from HTTPS_PROXY" } else { "" };
        Some(format!("proxy {address}{origin}"))
    }
}

fn is_loopback(url: &url::Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.to_canonical().is_loopback())
}

fn get_address(proxy: &Intercept) -> String {
    format!("{}:{}", proxy.uri().host().unwrap_or_default(), proxy.uri().port_u16().unwrap_or(80))
}

async fn open_tunnel(proxy: &Intercept, address: &str) -> io::Result<Box<dyn ByteStream>> {
    let mut request = Request::connect(address).header(HOST, address);
    if let Some(credentials) = proxy.basic_auth() {
        request = request.header(PROXY_AUTHORIZATION, credentials);
    }
    let request = request.body(Empty::<Bytes>::new()).map_err(io::Error::other)?;
    let stream = TokioIo::new(connect_tcp(&get_address(proxy)).await?);
    let (mut sender, driver) = http1::handshake(stream).await.map_err(io::Error::other)?;
    let exchange = async {
        let response = sender.send_request(request).await.map_err(io::Error::other)?;
        let status = response.status();
        if !status.is_success() {
            return Err(io::Error::other(format!("CONNECT {address} got HTTP status {status}")));
        }
        hyper::upgrade::on(response).await.map_err(io::Error::other)
    };
    // A driver that fails passes its error to `exchange`.
    let drive_connection = async { driver.with_upgrades().await.or(Ok(())) };
    let report_timeout = |_| {
        io::Error::other(format!("CONNECT {address} got no response within {TUNNEL_TIMEOUT:?}"))
    };
    let result = timeout(TUNNEL_TIMEOUT, try_join(exchange, drive_connection)).await;
    Ok(Box::new(TokioIo::new(result.map_err(report_timeout)??.0)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_connector(proxy: Option<&str>, variables: &[(&str, &str)]) -> ProxyConnector {
        let proxy = proxy.map(|text| ProxyUrl::try_from(text.to_owned()).unwrap());
        ProxyConnector::with_environment(proxy.as_ref(), &["own.test".into()], |name| {
            variables.iter().find(|(key, _)| *key == name).map(|(_, value)| value.to_string())
        })
    }

    fn select_address(connector: &ProxyConnector, api_url: &str) -> Option<String> {
        connector.select_proxy(api_url).unwrap().as_ref().map(get_address)
    }

    #[test]
    fn the_environment_applies_to_https_except_for_loopback_and_exempt_hosts() {
        let no_proxy = ("no_proxy", "bank.test, 10.0.0.0/8 <local>");
        let variables = [("HTTPS_PROXY", ""), ("https_proxy", "proxy.test:3128"), no_proxy];
        let connector = create_connector(None, &variables);
        for api_url in ["https://north.test:7001", "https://otherbank.test", "https://192.0.2.1"] {
            assert_eq!(select_address(&connector, api_url).unwrap(), "proxy.test:3128");
        }
        let invalid = create_connector(None, &[("HTTPS_PROXY", "socks5://proxy.test"), no_proxy]);
        for host in ["LOCALHOST", "127.0.0.2", "[::1]", "api.bank.test", "10.1.2.3", "own.test"] {
            assert_eq!(select_address(&connector, &format!("https://{host}:7001")), None);
            assert_eq!(select_address(&invalid, &format!("https://{host}:7001")), None);
        }
        assert_eq!(select_address(&connector, "http://north.test"), None);
        let error = invalid.select_proxy("https://north.test").unwrap_err();
        assert!(error.to_string().starts_with("HTTPS_PROXY: the proxy URL is invalid"), "{error}");
    }

    #[test]
    fn a_no_proxy_entry_takes_effect_or_is_reported() {
        let proxy = ProxyUrl("http://proxy.test".into());
        let select_proxy = |entry: &str, host: &str| {
            ProxyConnector::new(Some(&proxy), &[entry.into()])
                .select_proxy(&format!("https://{host}"))
        };
        for entry in [
            "a.test:443",
            "b.test a.test",
            "b.test;a.test",
            "https://A.test/",
            "*.a.test",
            ".a.test",
            "*",
        ] {
            assert!(select_proxy(entry, "api.a.test").unwrap().is_none(), "{entry}");
        }
        for host in ["[::1]:7001", "[::1]", "192.0.2.1:80", "bücher.test"] {
            assert!(select_proxy(host, host).unwrap().is_none(), "{host}");
        }
        assert!(select_proxy("a.test:7001", "a.test:7002").unwrap().is_some());
        for entry in ["10.*", "10.0.0.0/33", "a.test:70000", "a.test/v1", "<local>"] {
            let error = select_proxy(entry, "a.test").expect_err(entry).to_string();
            assert!(error.contains("no_proxy") && error.contains(entry), "{error}");
        }
    }

    #[test]
    fn the_configuration_overrides_the_environment() {
        let variables = [("HTTPS_PROXY", "http://other.test:1"), ("NO_PROXY", "localhost")];
        let connector = create_connector(Some("http://proxy.test"), &variables);
        assert_eq!(select_address(&connector, "http://localhost:1").unwrap(), "proxy.test:80");
        assert_eq!(select_address(&connector, "https://own.test"), None);
        let direct = create_connector(Some(""), &variables);
        assert_eq!(select_address(&direct, "https://north.test"), None);
    }

    #[test]
    fn refuses_an_ambiguous_url_and_prints_no_credentials() {
        for text in [
            "https://user:secret@proxy.test",
            "http://user:secret@secret@proxy.test",
            "http://user:1/secret@proxy.test",
            "http://user:#secret@proxy.test",
            "http://user:secret",
        ] {
            assert!(!ProxyUrl::try_from(text.to_owned()).expect_err(text).contains("secret"));
        }
        let url = ProxyUrl::try_from("http://user:secret@proxy.test:3128/".to_owned()).unwrap();
        let text = format!("{url:?} {:?}", ProxyConnector::new(Some(&url), &[]));
        assert!(text.contains("proxy.test:3128") && !text.contains("secret"), "{text}");
    }
}
