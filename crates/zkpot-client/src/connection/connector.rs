//! The transport below TLS.

use std::net::SocketAddr;
use std::{fmt, io};

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};
use zkpot_ledger::Validator;
use zkpot_tls::connect_tcp;

use super::socket::ResettingStream;

/// An ordered, reliable stream of bytes.
pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for T {}

/// Opens the streams that carry TLS and HTTP. A load generator implements it to shape its links.
pub trait Connector: fmt::Debug + Send + Sync {
    /// Connects to `validator`. `address` is the `host:port` of its `api_url`.
    fn connect<'a>(
        &'a self,
        validator: &'a Validator,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn ByteStream>>>;

    /// Returns the IP addresses of `address` that [`Self::connect`] can select from, if they are known.
    fn resolve_host<'a>(
        &'a self,
        _validator: &'a Validator,
        _address: &'a str,
    ) -> BoxFuture<'a, Vec<SocketAddr>> {
        Box::pin(async { Vec::new() })
    }

    /// Names the proxy on the route to `validator`, for error messages.
    fn describe_proxy(&self, _validator: &Validator) -> Option<String> {
        None
    }
}

/// The default [`Connector`]: [`connect_tcp`]. It ignores proxy settings.
#[derive(Clone, Copy, Debug)]
pub struct TcpConnector;

impl Connector for TcpConnector {
    fn connect<'a>(
        &'a self,
        _: &'a Validator,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn ByteStream>>> {
        Box::pin(async move {
            let stream = connect_tcp(address).await?;
            // Each response is followed by a request or the close, which can carry its ACK.
            #[cfg(target_os = "linux")]
            let _ = stream.set_quickack(false);
            Ok(Box::new(ResettingStream::new(stream)) as Box<dyn ByteStream>)
        })
    }

    fn resolve_host<'a>(
        &'a self,
        _: &'a Validator,
        address: &'a str,
    ) -> BoxFuture<'a, Vec<SocketAddr>> {
        Box::pin(
            async move { tokio::net::lookup_host(address).await.into_iter().flatten().collect() },
        )
    }
}
