//! Simulated network conditions on real TCP connections, beneath TLS.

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
mod metered_link;
mod peer_link;
mod transmitter;

pub use self::bank_link::BankLink;
pub use self::metered_link::{ByteCounter, MeteredLink, SharedLinks, WriteTimes};
pub use self::peer_link::{LinkConditions, Network};
