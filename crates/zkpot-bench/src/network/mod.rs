//! Network conditions: simulated on the byte streams beneath TLS, or on the packets beneath TCP.

/// Implements the methods of `AsyncWrite` by those of the field `stream`. The method `$after_write`,
/// if given, is called after each attempt to write.
macro_rules! forward_writes {
    ($($after_write:ident)?) => {
        fn poll_write(
            mut self: Pin<&mut Self>,
            context: &mut Context<'_>,
            bytes: &[u8],
        ) -> Poll<io::Result<usize>> {
            let result = Pin::new(&mut self.stream).poll_write(context, bytes);
            $(self.$after_write();)?
            result
        }

        fn poll_write_vectored(
            mut self: Pin<&mut Self>,
            context: &mut Context<'_>,
            slices: &[io::IoSlice<'_>],
        ) -> Poll<io::Result<usize>> {
            let result = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
            $(self.$after_write();)?
            result
        }

        fn is_write_vectored(&self) -> bool {
            self.stream.is_write_vectored()
        }

        fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
            Pin::new(&mut self.stream).poll_flush(context)
        }

        fn poll_shutdown(
            mut self: Pin<&mut Self>,
            context: &mut Context<'_>,
        ) -> Poll<io::Result<()>> {
            Pin::new(&mut self.stream).poll_shutdown(context)
        }
    };
}

mod bank_link;
mod client_links;
mod isolated_link;
mod metered_link;
mod peer_link;
mod tcp;
mod transmitter;

pub use self::client_links::ClientLinks;
pub use self::metered_link::{ByteCounter, WriteTimes};
pub use self::peer_link::{LinkConditions, Network};
pub use self::tcp::{Switch, enter_namespace, get_validator_address};
use self::transmitter::Transmitter;
